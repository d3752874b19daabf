# A withdrawn holdout scored rounds

**Found by** an independent, model-run test of the rewards.

**How it showed.** The curator was killed during an intake, `curator withdraw` succeeded, and after the restart the file paid a reward. Also, `curator check` refused a corrected file that
the curator then accepted.

**Cause.** A start deleted every pending fingerprint that the database lacked, with its withdrawal marker, and read the file in `processing/` again. `check` counted the rows of withdrawn fingerprints.

**Fix.** A marker now stays until the file is durably in `withdrawn/`, whether or not the database has the holdout. Every move syncs both directories, so a power loss cannot undo it.
A holdout whose file is in `withdrawn/` is withdrawn, which covers a restored backup. Rows enter the history when they are uploaded, so withdrawn fingerprints can be ignored.

An independent, model-run test of that fix found that a state directory from before a release let `withdraw` succeed. The command now asks the ledger first. If no quorum answers within 5 s, it withdraws
with a warning, because the curator would otherwise release the holdout after the outage. A second test withdrew while the release's round was still open, so an upload that the
state directory does not know now counts as a release. A backup can still give a false success during an outage, or in that round if it was made between the upload and the release.

**Tests.** The test of a restored curator in `curator::released_rows` has that withdrawal. `a_withdrawal_holds_after_a_kill_before_the_commit`, `a_withdrawal_holds_for_a_state_directory_from_before_it` and
`the_rows_of_a_withdrawn_holdout_are_new_before_the_curator_has_removed_it` fail with their part of the fix removed. No test cuts the power.

**Cost.** Two directory syncs for each move of a file.
