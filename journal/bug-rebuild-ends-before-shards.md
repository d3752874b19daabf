# A rolling rebuild lost the pruned proofs

**Found by** an independent, model-run test of recovery and storage.

**How it showed.** Three of four validators were rebuilt in turn, each until `/ready` answered and `backfilled_round` had reached `reported_round`, as the manual says. That took 3 to 4 s, and the shards took 13 s.
All 90 pruned proofs were lost, and `zkpot status` had succeeded before each rebuild.

**Cause.** The replica's backfill skips pruned periods, and the archive job writes their shards later. The reported `backfilled_round` was limited only by the scan of past benchmarks.

**Fix.** `Archive::compute_complete_round` is the one definition of how far a validator is complete: the transactions, or else the pack and the shard, and the benchmarks.
The metric, `missing_round_count`, `zkpot status` and the checks of a change of the validators all use it.

| Case | Counts as complete | Reason |
| --- | --- | --- |
| A shard of an earlier committee's code that can still be decoded | yes | Otherwise every addition or removal would make all validators incomplete at once. |
| Every member has pruned the period, and the shards are too few | yes | It is lost, `status` fails for that, and later rounds must not be hidden behind it. |
| Too few shards, while a member does not answer | no | That member, or the old directory, may have the missing one. |
| Before the first availability query | if the files exist | A restart must not look like a rebuild. |

**Test.** `a_rebuild_is_incomplete_until_the_shards_of_the_pruned_periods_are_written` fails without the fix.

**Cost.** A rebuild ends only after the pruned history has been downloaded, at a quarter of the uplink. `backfilled_round` also drops while a damaged shard is written again.

## A lost holdout stopped the backfill

**How it showed.** No validator had the file of a released holdout without proofs. A rebuilt validator's backfill stopped before the release for good, and `lost_holdouts` stayed 0.

**Cause.** The verdict on a release needs its rows, also in a final round. The scan that counts lost holdouts only follows the backfill.

**Fix.** Holding the rows is a condition of the vote. A release of a final round is valid without them, also if its job was already waiting. The scan then fetches the file, or counts it as lost.

**Test.** `a_rebuild_passes_the_release_of_a_lost_holdout_and_counts_it` fails without the fix. **Cost.** A validator can report the round of a release before it has the rows, which it needs two rounds later.
