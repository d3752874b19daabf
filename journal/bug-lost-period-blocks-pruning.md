# A lost period blocked the pruning of all later ones

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After a loss of shards beyond the margin, the rebuilt validators never pruned again.

**Cause.** Periods are pruned in order, and each had to be secured. A lost one never is.

**Fix.** A period that the backfill has skipped, and of which the validator holds no proof or holdout, needs no census. Pruning it deletes nothing that a shard could be made from.

**Test.** `a_rebuilt_validator_prunes_the_periods_after_one_that_is_lost`.
