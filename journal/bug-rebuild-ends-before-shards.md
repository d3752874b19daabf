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

## The margin was stale while a period was encoded

**Found by** an independent, model-run test of the operator's tools. **How it showed.** During the encoding for a fifth validator, one of the four holders stopped. `zkpot status` still reported the full margin 10 s later.

**Cause.** Only the start of a pass published the margin, and a pass works on a whole period, which can take hours.

**Fix.** A second thread queries the availability again while a pass runs, once the connected peers change and every minute. Doing so between the pass's steps was rejected, because one download can take minutes.

**Test.** `the_margin_follows_the_peers_while_a_shard_is_being_written` fails without the fix. **Cost.** One thread. The links to retired validators and the repair of a shard still wait for the pass.

## Inventories timed out on an old ledger

**Found by** the same test. **How it showed.** With 580 periods at 1 Mbit/s, `zkpot status` reported lost proofs after a rolling restart, although all shards existed.

**Cause.** Each peer's inventory is paced and lists all periods, while the asker waited 3 s and then asked again, which built up a backlog.

**Fix.** The timeout grows with the periods and the peers, so each asker has one request in a peer's queue. **Test.** `the_timeout_covers_the_inventories_of_all_peers_after_five_years` checks the formula against the pacer.

**Cost.** A silent peer delays a query longer: 13.5 s after five years with 31 validators at 16 Mbit/s. An inventory still grows by 48 bytes for each period, and a peer with a far slower uplink can still time out.
