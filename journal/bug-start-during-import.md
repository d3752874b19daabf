# A new ledger stalled if round 1 opened during the import of its benchmark

**Found by** an independent, model-run test of proofs. Four validators that started 0.7 s before the start time, with a benchmark of 300,000 × 433, stayed `recovering` for good.

**Cause.** The start read the clock before the import, where the empty directory was not yet original, and again after it, where it was no longer provisional.

**Fix.** A validator that is launched before round 1 takes both decisions from one reading after the import. One that is launched during round 1 keeps the earlier reading, so a long import does not make it late.

**Test.** `a_new_validator_is_ready_if_round_1_opens_during_the_import_of_its_benchmark`. It costs nothing.

**A gap in that fix.** An independent, model-run review delayed the import beyond the whole of round 1. A validator launched before that round then stayed `recovering`, although one launched during it did not.
Such a directory now counts as used in round 1, unless the wall clock has outrun the monotonic one by more than `max_clock_skew`. That is the replica's own rule for a provisional directory.
The test is `an_import_that_outlasts_round_1_counts_for_it_unless_the_clock_has_jumped`.
