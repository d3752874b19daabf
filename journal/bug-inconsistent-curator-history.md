# An inconsistent history let released rows score again

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A slow backup of a running curator had old row hashes and a newer `scan-progress`. After its restore, a released holdout was announced again and paid rewards.
One zeroed block of a shard had a like effect: rows of a released holdout entered the next one.

**Cause.** `scan-progress` claimed that the hashes covered the ledger, and nothing checked that claim.

**Fix.** `history/manifest` has the scan progress together with a checksum of the whole set of hashes, the index's cursor and the number of schemas. An insertion first adds its hashes to the manifest, so a kill
is no mismatch. The curator verifies the set at each start, and then at intervals of 100 times the duration of a verification, at most once in a round. After a mismatch it keeps the readable hashes, reports an error and downloads the ledger's benchmarks again.
A start also recreates the fingerprint of a holdout that only the database has, because `curator withdraw` could not find it.

A checksum in each file was rejected, because every file of such a backup is intact.

**Tests.** `a_history_with_outdated_or_damaged_row_hashes_is_downloaded_again` and `withdraws_a_holdout_whose_fingerprint_a_backup_lacks` fail without the fix.
`detects_damage_to_any_file_and_completes_an_interrupted_insertion` covers the other files.

**A model-run test of that fix** copied `curator.redb` across commits, and the curator then failed to start. A start now checks the database's checksums, and replaces a damaged one with the files in `sources/`.
Those get new digests, and are compared with the ledger like any file. The same test restored a database that listed a released holdout whose file was gone, which gave an error in every round. Such a holdout is now retired.
`a_damaged_database_is_rebuilt_from_the_copies_of_its_files` and `a_released_holdout_is_retired_although_a_backup_lacks_its_file` show both.

A further model-run test truncated or removed `curator.redb`. The curator took it for a new database, and deleted the files in `sources/` without a report. It now reads them again, as for a damaged one.
A zeroed header, which made the curator exit, now counts as damage too. `an_empty_missing_or_zeroed_database_is_rebuilt_from_the_copies_of_its_files` shows this.

**Cost.** Each start reads all hashes, which grow by 21 GB a year at 50,000 rows in each ten-minute round, and holds the history's lock meanwhile. That took 3.3 s for 288 million hashes that had just been written, in one run on a loaded machine. An upgraded state directory rewrites its shards and downloads the ledger's benchmarks once,
because its progress cannot be verified.

**What remains.** `curator check` does not verify. The sampled rows have no such binding, so a backup can lack a file's sample, and then misses an edited copy of it.

## Damage between two verifications

**Found by** reading the code. **How it showed.** With a verification of 1 s, the next one was due after 100 s. The hashes were emptied meanwhile, and the curator released the public benchmark's rows as a holdout.

**Cause.** The comparison before an upload trusted the last periodic verification. **Fix.** A verification follows that comparison, and damage postpones the upload until the ledger is read again.

**Test.** `damage_between_periodic_verifications_does_not_release_known_rows` fails without the fix.
**Cost.** Each holdout's upload waits for one read of all hashes, which grow by 21 GB a year at the rate above. It was not timed again.

## An older database deleted waiting files

**Found by** an independent, model-run test of the operator's tools. **How it showed.** `curator.redb` opened at an earlier commit, and the start deleted the only copies of four files in `sources/`.

**Cause.** Each file that the database lacked counted as the remainder of a kill. **Fix.** The start returns it to `processing/`, unless the input directory marks it as uploaded or withdrawn.

**Test.** `a_file_that_an_older_database_lacks_is_read_again_unless_it_was_withdrawn` fails without the fix.

## Other files of the history stopped the curator

**Found by** the same test. **How it showed.** After one inverted bit in `samples/`, or a backup without empty directories, no start accepted a file.

**Cause.** Only the row hashes were repaired. **Fix.** A start creates the directories and rewrites a damaged fingerprint. Each verification renames a damaged file of samples, and reports it.

**Test.** `damaged_samples_or_fingerprints_and_missing_directories_do_not_stop_the_curator` fails without the fix.

**Cost.** Edited copies of the up to 32 files that it sampled are no longer recognized. Their exact rows still are. A new download would not restore the samples, because known rows get none.
`a_damaged_sample_is_restored_when_its_benchmark_is_read_again` is the expected failure.

A damaged version byte of `curator.redb` made the curator exit, and now counts as damage. The test of an empty database covers it.

**What remains.** A damaged `history/schemas` stops the start. The hashes depend on those schemas, so an empty list would hide known rows. `a_curator_starts_although_the_schemas_of_its_history_are_damaged` is the expected failure.

## `check` and `withdraw` failed before the first start on a backup

**Found by** an independent, model-run test of the curator. **How it showed.** Both commands failed on a backup without empty directories, or with one inverted bit in a sample or a fingerprint.

**Cause.** Only a start repaired the history. **Fix.** Both commands create the missing directories while they hold the history's lock. There is no cost.

**Test.** `check_and_withdraw_work_on_a_backup_without_empty_directories` fails without the fix.

**What remains.** A damaged fingerprint fails both commands, and a damaged sample fails `check`, until the curator has started. Three repairs were rejected on paper. Rewriting the fingerprint needs the database, whose lock would fail a starting curator.
Skipping it could withdraw the wrong one of two files with one name. Renaming the sample would keep the curator from reporting the loss. `withdraw_works_although_a_fingerprint_is_damaged` is the expected failure.

## `check` and `withdraw` as root stopped the curator

**Found by** an independent, model-run test of the previous fix. **How it showed.** Root ran either command on a backup without empty directories, and the service's curator could then not read them.

**Cause.** The commands created owner-only directories as the calling user. **Fix.** Each directory that they add to the history, and the input directory's `.withdrawn/`, gets the owner of `history/`. Existing ones are not changed. There is no cost.

**Test.** `check_and_withdraw_create_directories_with_the_owner_of_the_history` fails without the fix if it runs as root.

**Open, and no fix was tried for lack of time.** Files still get the calling user. `curator check` as root writes some if the history lacks a `--schema-from`, its lock file, or a first start.
That and the other open cases above [were fixed later](bug-damaged-curator-samples.md).
