# The agent missed a change that became final late

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** If the record of a change was delayed into the change's first round, the agent missed that round.

**Cause.** One synchronization counted for the round, although round r - 2 was not final.

**Fix.** The step is repeated until it follows that record.

**Tests.** `learns_a_change_that_becomes_final_during_its_first_round`.

**Cost.** One header per round for an agent that had no result to read. In a stall, one synchronization every 10 s.
