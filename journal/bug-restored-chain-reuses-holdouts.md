# A restored chain used the holdouts of the previous one

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A disaster took the validators' data and the curator's state directory. After `genesis restore`, a curator on a backup released a holdout of the export again, and it paid rewards.

**Cause.** The curator read only the current chain, and assumed that its state directory knew the previous one.

**Fix.** The history records up to which round of which chain it has the benchmarks. On a restored chain, the curator announces nothing until that round and the exports of `--previous-export` reach the
predecessor's last round. Rounds after the export are in no file of the ledger, so the curator also writes a marker to the input directory's `.uploaded/` before each upload. When it enters a restored chain, it retires each holdout that has one. It also refuses a file that returns from `accepted/` under a name that has one.

`benchmark release` had the same gap: with a new state directory it released the rows of the previous chain under a new salt. It keeps no record of covered rounds, so it needs the exports for each holdout.

A model-run test of that fix used a holdout again whose release was in the export, because an export had only the benchmarks of its proofs. It now also has those of rounds without a proof, and the uploaded holdouts that its last record lists.
For an older export, the curator retires the holdouts that this record shows as released. `a_holdout_that_an_export_shows_as_released_is_not_used_although_it_has_scored_no_round` covers both.

The same test found that an upgrade on a restored chain demanded exports if its first start failed on a mistyped option. The options are now checked after that step; only its script shows this.

The ledger also lacks an upload to an abandoned history, so each announcement checks the marker. `a_holdout_is_not_announced_after_an_upload_that_only_the_input_directory_shows` writes one; no test forks the ledger.

A further model-run test found that an export lacked an uploaded holdout whose announcement had expired, so a restored chain paid on it. Only the last record's queue was read.
An export now requests each benchmark in the first round that no longer lists it, unless it has the file. Up to 16 rounds do so concurrently, and a quorum's denial ends the request.
The same test found a regression: an export of no rounds failed, because it read its last record. `an_export_has_an_uploaded_holdout_whose_announcement_has_expired` and `an_export_of_no_rounds_succeeds` fail without these fixes.

A list of digests in the genesis was rejected. It changes the rules, and misses the same rows under a new salt.

**Tests.** `a_release_on_a_restored_chain_is_compared_with_the_exports_of_the_previous_one`, `a_backup_releases_no_holdout_of_the_previous_chain_on_a_restored_one` and `refuses_an_uploaded_file_that_returns_from_accepted_although_the_history_lacks_its_rows` fail without the fix.

**Cost.** On a restored chain, a new curator needs the option once. So does one that had stopped over two rounds before the export's end, or that release 0.3 last ran. Each `benchmark release` of a holdout on a restored chain needs it. An export has more benchmarks. With two of four validators paused, one of 11 rounds took 19 s instead of 6 s, in one run. Each upload adds an empty file.

**What remains.** If the input directory is from a backup too, nothing shows which files were released after the last export. The same holds for rows of those rounds that arrive in a new file, or in a scheduled holdout that `released/` lacks.
No record of those rounds survives, so no fix is possible. `a_holdout_that_was_released_after_the_last_export_is_not_used_if_both_directories_are_restored` is its expected failure.
Two consecutive exports lack an unreleased holdout that is uploaded after the first is written, and that no record of the second lists. An export also lacks a holdout without a proof that no reachable validator stores.

## Skipped rounds skipped the previous chain

**Found by** reading the code. **How it showed.** With `--compare-from-round 3`, meant for a lost benchmark of the current chain, a curator announced without any export, and `benchmark release` sent rows of the previous chain.

**Cause.** Every value above 1 also waived the exports. **Fix.** `--ignore-missing-exports` is that waiver. The value 2 still implies it, because the manual and the error named it for that purpose.

**Tests.** `skipping_rounds_of_a_restored_chain_does_not_skip_the_previous_chain` and `a_release_on_a_restored_chain_is_compared_with_the_exports_of_the_previous_one` fail without the fix.
**Cost.** Whoever waived lost exports with a later round must add the option.

## A holdout whose rows an export lacks

**Found by** an independent, model-run test of the curator. **How it showed.** A curator on a backup of both directories announced a holdout again that the export listed, but had no file of.

**Cause.** Only the released holdouts of the export's last record counted. **Fix.** The curator reads each exported record after its own last round. It adds the rows of each waiting holdout that one lists to the history,
so the file is refused. It no longer marks such a holdout as exposed, because one that the new chain already listed would then be released without a comparison.

**Tests.** `a_backup_does_not_use_a_holdout_that_an_export_shows_only_as_announced` and `a_backup_does_not_use_a_holdout_that_only_earlier_records_of_an_export_list` fail without the fix.

**Cost.** Up to eight holdouts that were announced and never uploaded are refused too. The first start reads those rounds' files with their proofs, which was not timed on a large export.

**What remains.** If the backup precedes the file's intake, only a digest with a lost salt survives, so nothing can recognize the rows. `a_holdout_that_an_export_lacks_is_not_used_if_the_backup_precedes_its_intake` is the expected failure.
A withdrawal leaves traces only in the curator's two directories, so a backup of both equals a curator that was never asked. Only a new kind of transaction could record it.

## An outage left holdouts out of an export

**Found by** an independent, model-run test of the operator's tools. **How it showed.** The auditor's link failed for 3 s. The export succeeded without some released holdouts, and passed its audit.

**Cause.** A failed download counted as an absence unless a quorum then confirmed the file, which the same outage prevented.

**Fix.** A failed download is repeated once. The holdout is left out only if a validator then denies having it, and none supplies it. Otherwise the export fails, and the next run continues it.

**Test.** `an_export_fails_and_resumes_if_the_download_of_a_holdout_without_a_proof_fails` fails without the fix. **Cost.** Each holdout that was never uploaded is requested twice.
A denial by a faulty validator still hides two consecutive failures of all others.

## A recent backup asked for no export

**Found by** an independent, model-run test of the curator. **How it showed.** A backup of both directories was two rounds older than the export. The curator asked for no export, and the restored chain paid on a holdout that the export had.

**Cause.** The two rounds after the last record that the curator had read counted as covered, because that record fixes their benchmarks. But a holdout can be announced and uploaded within them.

**Fix.** Only the records that the curator has read count. **Test.** `each_round_after_the_covered_one_requires_an_export`.

**Cost.** A curator that stopped one or two rounds before the restored export's end now needs `--previous-export` once, as one that stopped earlier did.

## The backup of an idle curator used an exported holdout

**Found by** an independent, model-run test of the curator. **How it showed.** A backup of both directories had read the export's last record, which listed a holdout. The curator uploaded it after the backup and before the export was written. The restored chain paid on it.

**Cause.** A record that the curator had read counted as covered, so it asked for no export, and it forgot its announcements on entering the chain.

**Fix.** On entering a restored chain, the curator first adds to the history the rows of each waiting holdout that it last announced up to the predecessor's last round. Those files are then refused as known.

**Test.** `an_idle_curator_does_not_announce_a_holdout_of_the_restored_records_again` fails without the fix.

**Cost.** Such holdouts are refused even if they were never uploaded, and also without a backup, because a backup of both directories equals the original.
A holdout that was last announced after that round is announced again, as before.

An independent, model-run test of that fix found that it also refused the corrected file of a holdout that was withdrawn while the curator was stopped. Withdrawn holdouts are now left out
(`a_restored_chain_accepts_the_rows_of_a_holdout_that_was_withdrawn_before_its_upload`).

## A backup whose database lacked the announcement

**How it showed.** If such a backup's `curator.redb` was damaged, or older than its history, the announcement rounds were lost while the covered round survived. The curator asked for no export, and reused the holdout.

**Fix.** If the history has a pending holdout that the database lacks, the covered round returns to 0 before that holdout is forgotten, so a second start still requires the exports. The next scan of a live chain restores it.
A holdout that the database has as unannounced counts as announced if the history's scan lists it. Refusing all files of a lost database was rejected: on a live chain most of them were never uploaded.

**Tests.** `an_idle_curator_with_a_damaged_database_requires_the_exports_of_the_previous_chain` and `a_database_that_precedes_the_announcements_does_not_repeat_them_on_a_restored_chain` fail without the fix.

## An export did not say what it had

**How it showed.** A benchmark file that was deleted from an export went unnoticed, and rows of the chain before the predecessor were never asked for.

**Fix.** An export has `contents.zki`, with its benchmarks' digests and its chain's predecessor. A missing benchmark is an error, and the check of the exports follows the predecessors until it reaches a chain that the history covers.

| Option | Result |
| --- | --- |
| Derive the files from the records | Not enough: an uploaded holdout has no recorded release until two rounds later, and a scheduled one never has. It remains the check of an export without the new file. |
| A new version of the manifest | Rejected: programs that read an export by its documented layout would stop working. |
| A separate file | Chosen. An export that loses this file too looks like one of release 0.4. |

**Tests.** `a_release_is_refused_if_the_file_with_its_rows_was_deleted_from_the_export` and `a_release_is_refused_if_its_rows_were_released_two_restores_earlier` were the expected failures.
`an_export_without_its_contents_must_have_the_benchmarks_of_its_proofs` covers older exports.

## A backup of the input directory

**Found by** the two expected failures above: rows that were released after the last export, or that it lacks, scored again from a backup of both directories.

**Cause.** No surviving file identifies those rows, and the curator used whatever it could not prove to be released.

**Fix.** It cannot recognize the rows, but it can recognize the backup. The input directory has a file `.origin` with its own creation time, as a validator's data directory does. On entering a restored chain with a copy, the curator refuses
every waiting holdout and file, and the operator moves back those that were not released. A backup from before the first start has no such file, and equals a new directory. It is treated as a copy if an export lists a holdout without having its rows.
Refusing all waiting files at every restore was rejected, because it would also stop curators that have lost nothing.

**Tests.** `a_holdout_that_was_released_after_the_last_export_is_not_used_if_both_directories_are_restored` and `a_holdout_that_an_export_lacks_is_not_used_if_the_backup_precedes_its_intake` were the expected failures.
`a_file_of_a_copied_input_directory_is_used_once_it_is_moved_back` covers the way back.

**Cost.** After a restore with a copied or moved input directory, its files need that step once. With a new one, the first start reads all exported headers.

**What remains.** A snapshot of the whole file system keeps creation times, and a backup that release 0.5 wrote has no `.origin`. Rows of the lost rounds that are delivered again later are unknown too.
`a_holdout_that_was_released_after_the_last_export_is_not_used_if_it_is_delivered_again` is the expected failure.

## Three ways to hide that backup

**Found by** an independent, model-run test of that fix. In each case, rows that the lost chain had released paid rewards again.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The restored curator started once with the lost chain's genesis. | Every start wrote `.origin` again. | It is written only after a scan up to a recent record, or after the files are refused. |
| The state directory was a backup, and the input directory was empty. | That looked like a first start. | An input directory without its hidden files is marked as a copy if it has `accepted/`, or the state directory has waiting holdouts. |
| The copy had new modification times. | The refusal skipped files under 2 s old, as the intake does. | It takes files of any age. |

**Tests.** `a_start_on_the_lost_chain_does_not_hide_a_copied_or_new_input_directory` and `refuses_the_files_of_a_copied_input_directory_although_they_are_recent` fail without the fixes.

**Cost.** A curator that enters a restored chain with a new input directory refuses its waiting holdouts once.
