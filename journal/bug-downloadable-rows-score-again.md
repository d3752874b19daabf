# Rows that banks could download scored again

**Found by** an independent, model-run test of holdouts.

## An upload that ended after its holdout had left the queue

**How it showed.** A holdout was withdrawn or overtaken during its upload. One validator then stored and served it, and a second curator released the same rows under a later cut-off.

**Cause.** A validator checked the queue only before the body. Its peers stopped fetching an unlisted holdout. A curator treated a file with at most f holders as absent, and forgot an unlisted one.

**Fix.** A validator makes the file visible under the lock that also changes the queue, and refuses it if the holdout has left. Peers ask for a missing benchmark again in the round that unlists it.
A curator and `benchmark release` read a benchmark from any one holder. For an unlisted one, they first wait up to 2 s for each validator to report that round.

**Tests.** `an_upload_that_ends_after_the_withdrawal_is_refused` and `a_curator_reads_a_holdout_that_only_one_validator_stores` fail without the fix.

**Cost.** Each benchmark that was never uploaded costs further requests, and 0.5 s beside a silent validator. A false claim costs up to 2 s in each round that lists it, and up to 300 s once.

**What remains.** A sole holder that is unreachable at that moment is missed. So is one that lags behind the ledger and completes the upload later, if the uploading curator has not seen the record either.

## A scheduled holdout whose upload ended after its last round

**Found by** an independent, model-run test of that fix. **How it showed.** One validator stored and served the rows after the schedule's next entry had begun, and a running curator released them.

**Cause.** The check at the end of an upload covered only the queue, but curators also stop looking for a scheduled holdout.

**Fix.** The same check applies to it, unless a past proof or a damaged file needs the holdout. **Test.** `an_upload_that_ends_after_the_last_round_of_a_scheduled_holdout_is_refused` fails without the fix.

**Cost.** `benchmark release` of a holdout whose rounds are over now fails, unless validators store it.

**What remains.** A past public benchmark is still accepted, because it can be its schema's only one. Like an unscheduled one, curators read it only once more than f validators store it.

## A public benchmark that another had replaced

**How it showed.** A new curator released the rows of a schema's former public benchmark, which all validators still served.

**Cause.** No record names a published benchmark, and validators named only the last one of each schema.

**Fix.** `GET /v1/public-benchmarks` lists all, and curators read those that more than f validators name.

An independent, model-run test of the operator's tools found that rebuilding all validators in turn lost the benchmark of a former schema, whose rows were then released.
A validator now asks its peers for the same list at each start and scrub, and fetches what more than f name. `backfilled_round` waits for those files, and in a rebuild also for the lists, or 3 s for a silent peer.

**Tests.** `a_new_curator_reads_a_public_benchmark_that_another_one_has_replaced` fails without the fix. `a_rebuild_waits_for_a_replaced_public_benchmark` uses the new route.

**Cost.** One more request to each validator in each round. `--compare-from-round` no longer skips a public benchmark that validators still store. Release 0.5 lists nothing, so the fix needs a quorum with more than f upgraded validators.
No export has such a benchmark, and a rebuild from at most f holders does not fetch it.

### After an upgrade, and on an old directory

**Found by** an independent, model-run test of that fix. **How it showed.** After an upgrade from 0.5, no validator listed a replaced benchmark, and a new curator released its rows. Rebuilds in turn lost all four copies of a former schema's benchmark.
On an old data directory, `backfilled_round` reached `reported_round` without that benchmark.

**Cause.** Only the scrub marked the files of release 0.5 as public, which can take hours, and the list looked complete meanwhile. Only an empty directory waited for the peers' lists.

**Fix.** The first start reads the preamble of each stored benchmark, and then writes `benchmarks/public/complete`. Without that file, a request for the list repeats the work or fails. A new file's marker now precedes it.
After every start, `backfilled_round` stays at its stored value until the peers have answered.

**Tests.** `the_first_list_after_an_upgrade_has_a_replaced_public_benchmark` and `a_backfill_on_an_old_directory_waits_for_a_replaced_public_benchmark` fail without the fix.

**Cost.** The first start after the upgrade opens each benchmark file, which was not timed on a large directory. After a restart beside a silent peer or one of release 0.5, `backfilled_round` advances about 4 s later, or 30 s without a quorum. No vote waits for it.

A full test run then showed that the first fix kept the survivor of a fork from completing its backfill: it awaited lists, but asks for none during recovery, which it cannot leave beside one peer.
The wait now applies only outside recovery. `a_survivor_finishes_its_backfill_from_a_validator_of_the_abandoned_history` failed without that.

**What remains.** A file that release 0.5 stores during a downgrade is listed only after the next scrub, unless `benchmarks/public/` is deleted before the second upgrade.

## A withdrawal from a backup

**How it showed.** `curator withdraw` succeeded on a restored state directory, and the file then paid rewards in four rounds.

**Cause.** After the backup, the curator had read the file again with a new salt. The command looked only for the backup's digest.

**Fix.** It fails if the input directory marks the file as uploaded while validators lack that digest. It also compares the holdout's fingerprint with each holdout of its key that the ledger has listed since the backup:
by row hashes under the same schema, and by the sampled rows under another.

**Test.** `a_backup_cannot_withdraw_a_file_that_was_released_under_another_digest` fails without the fix, and restores first one directory and then both.

**Cost.** On an old backup, the command downloads those holdouts. If both directories are restored, a damaged fingerprint hides the other digest, and so can a schema change of very coarse columns.
