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
Two consecutive exports lack an unreleased holdout that is uploaded after the first is written, and that no record of the second lists. Without a quorum, an export can lack a holdout that no proof is about.
Only the direct predecessor's exports are required, and a file that was deleted from an export is not missed.
