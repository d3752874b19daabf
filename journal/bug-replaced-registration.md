# An agent noticed another registration only when a holdout refused its model

**Found by** an independent, model-run test of the banks' clients.

**Symptom.** After a registration from another state directory under the same key, the bank missed the next holdout. That includes one which was sent earlier in the round, by a clock that was ahead.

**Cause.** A stored receipt counted until a refusal, which is after the cut-off.

**Fix.** While a cut-off lies ahead, a lone agent asks one validator after each round whether its commitment is the current one, and f + 1 if that says no. Python's `submit` checks while it waits for a holdout. The query `current_only` is new; validators of 0.5 ignore it and list all admissible commitments, which can only delay the discovery.

**Test.** `an_agent_registers_again_after_another_registration_under_its_key`.

**Cost.** One small read for each round and lone agent. Of two overlapping lone agents with different models, the earlier one takes the registration back for a round or two. A faulty validator that answers first can hide a replacement until the holdout's refusal.

**A changed test.** `an_agent_registers_again_in_the_first_round_of_a_new_key` failed once with this fix, because the agent now also replaces that test's other registration under the old key. It now counts the new key's registrations, and expects one.

**Undone for hosted banks.** They had the same check at first. An independent, model-run test found that the earlier of two overlapping processors then took the registration back: the later one cannot submit its new model
before the next holdout, so it looked stopped. A hosted bank again waits for a holdout's refusal, and `a_hosted_bank_registers_again_after_another_registration_under_its_key` is the expected failure.
The same test found that two lone agents alternated in every round, and lost the next holdout once one had stopped. An agent now repeats a registration only once until it has stood for six checks, so the earlier one yields first.
That is `of_two_lone_agents_with_one_key_the_later_one_keeps_the_registration`.

**Without a submission,** the agent at first asked about a round that was not final yet, and got no answer. An independent, model-run test found that. It now asks about the round before; no test in the suites covers this.
