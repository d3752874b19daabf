# A pruned validator that lost its log never finished its backfill

**Found by** an independent, model-run test of storage on release 0.3.

**Symptom.** After the loss of `log/` and `index.redb`, `backfilled_round` stayed 0, the validator wrote no shard, and none of four validators pruned again.

**Cause.** The store counts pruned rounds as backfilled, but the replica started from round 0. The archive job compared the peers' pruned rounds with the store's round, so it
never told the replica to skip them.

**Fix.** The job compares them with the replica's round. There is no cost.

**Test.** `a_pruned_validator_finishes_its_backfill_after_losing_its_log_and_index`.
