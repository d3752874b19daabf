# An agent noticed another registration only when a holdout refused its model

**Found by** an independent, model-run test of the banks' clients.

**Symptom.** After a registration from another state directory under the same key, the bank missed the next holdout. That includes one which was sent earlier in the round, by a clock that was ahead.

**Cause.** A stored receipt counted until a refusal, which is after the cut-off.

**Fix.** While a cut-off lies ahead, an agent asks one validator after each round whether its commitment is the current one, and f + 1 if that says no. A hosted bank asks once after a start, and then only if a shared record has a registration that it did not send. Python's `submit` checks while it waits for a holdout. The query `current_only` is new; validators of 0.5 ignore it and list all admissible commitments, which can only delay the discovery.

**Tests.** `an_agent_registers_again_after_another_registration_under_its_key`, and `a_hosted_bank_registers_again_after_another_registration_under_its_key`.

**Cost.** One small read for each round and lone agent. Two lone agents with one key and different models now replace each other's registration in each round. A faulty validator that answers first can hide a replacement until the holdout's refusal.

**A changed test.** `an_agent_registers_again_in_the_first_round_of_a_new_key` failed once with this fix, because the agent now also replaces that test's other registration under the old key. It now counts the new key's registrations, and expects one.
