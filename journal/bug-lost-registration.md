# An agent trusted a registration that a restore had lost

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A restore from backups lost a registration of the open round. The agent ran for five more rounds before the cut-off without repeating it, and missed the holdout.

**Cause.** A stored receipt counted for good. Only a holdout's refusal refuted it, which is after the cut-off.

**Fix.** Once the round of its last saved registration is final, and once after each start, the agent looks it up in the record. If it is absent, the agent reports an error and registers again.

**Test.** `registers_again_if_the_record_lacks_its_saved_registration`.

**Cost.** One small read for each registration and start. Python's `submit` at first learned of such a loss only from the holdout's refusal.
It now makes the same lookup before it waits for a holdout, which `register_and_submit_registers_again_if_the_record_lacks_its_saved_registration` tests.
