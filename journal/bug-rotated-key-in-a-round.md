# A rotated key did not work until the next round

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** The agent called its new key a non-member until the round ended, and then resent the old key's registration.

**Cause.** A synchronization counted as complete although validators had denied the old key the change, and it was not repeated for the new
key.

**Fix.** A validator whose announced changes cannot be read does not count as an answer. A new key repeats the synchronization, and only its
own registrations are resent.

**Tests.** `the_agent_uses_a_rotated_key_that_it_gets_in_the_middle_of_a_round`.

**Cost.** An agent with a retired key synchronizes every second.
