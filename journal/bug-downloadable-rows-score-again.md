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

## A public benchmark that another had replaced

**How it showed.** A new curator released the rows of a schema's former public benchmark, which all validators still served.

**Cause.** No record names a published benchmark, and validators named only the last one of each schema.

**Fix.** `GET /v1/public-benchmarks` lists all, and curators read those that more than f validators name. The scrub lists the files of earlier releases.

An independent, model-run test of the operator's tools found that rebuilding all validators in turn lost the benchmark of a former schema, whose rows were then released.
A validator now asks its peers for the same list at each start and scrub, and fetches what more than f name. `backfilled_round` waits for those files, and in a rebuild also for the lists, or 3 s for a silent peer.

**Tests.** `a_new_curator_reads_a_public_benchmark_that_another_one_has_replaced` fails without the fix. `a_rebuild_waits_for_a_replaced_public_benchmark` uses the new route.

**Cost.** One more request to each validator in each round. `--compare-from-round` no longer skips a public benchmark that validators still store. Release 0.5 lists nothing, so the fix needs a quorum with more than f upgraded validators.
No export has such a benchmark, and a rebuild from at most f holders does not fetch it.

## A withdrawal from a backup

**How it showed.** `curator withdraw` succeeded on a restored state directory, and the file then paid rewards in four rounds.

**Cause.** After the backup, the curator had read the file again with a new salt. The command looked only for the backup's digest.

**Fix.** It fails if the input directory marks the file as uploaded while validators lack that digest. It also compares the holdout's fingerprint with each holdout of its key that the ledger has listed since the backup:
by row hashes under the same schema, and by the sampled rows under another.

**Test.** `a_backup_cannot_withdraw_a_file_that_was_released_under_another_digest` fails without the fix, and restores first one directory and then both.

**Cost.** On an old backup, the command downloads those holdouts. If both directories are restored, a damaged fingerprint hides the other digest, and so can a schema change of very coarse columns.
