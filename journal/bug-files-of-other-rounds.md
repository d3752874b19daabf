# Files of other rounds misled the bank's client

**Found by.** An independent, model-run test of the bank's and auditor's clients.

**Symptom.** After a submission for a later round, Python's second run drew a new seed, and for round 2^64 - 1 the agent panicked. A result
that a stopped agent owed was lost if a command pruned the submission.

**Cause.** The greatest round directory was taken for the last submission, `round + 1` overflowed, and results were listed from transaction
files alone.

**Fix.** Rounds after the next one are ignored, the addition saturates, and receipts count too.

**Tests.** `test_second_run_ignores_a_submission_for_a_later_round` and
`the_agent_reports_a_pruned_submission_beside_one_for_the_greatest_round`.

**Cost.** None.
