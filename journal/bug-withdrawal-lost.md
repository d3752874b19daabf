# A withdrawn holdout scored rounds

**Found by** an independent, model-run test of the rewards.

**How it showed.** The curator was killed during an intake, `curator withdraw` succeeded, and after the restart the file paid a reward. Also, `curator check` refused a corrected file that
the curator then accepted.

**Cause.** A start deleted every pending fingerprint that the database lacked, with its withdrawal marker, and read the file in `processing/` again. `check` counted the rows of withdrawn fingerprints.

**Fix.** A marker now stays until the file is durably in `withdrawn/`, whether or not the database has the holdout. Every move syncs both directories, so a power loss cannot undo it.
A holdout whose file is in `withdrawn/` is withdrawn, which covers a restored backup. Rows enter the history when they are uploaded, so withdrawn fingerprints can be ignored.

An independent, model-run test of that fix found that a state directory from before a release let `withdraw` succeed. The command now asks the ledger first. A second test withdrew while the release's round was still open,
so an upload that the state directory does not know counts as a release.

A backup still gave a false success during an outage, and in the release's round if it was made between the upload and the release. Success now always needs the ledger's answer:

- If no quorum answers within 5 s, the withdrawal is stored, because the curator would otherwise release the holdout after the outage, and the command fails.
- If the rows are uploaded and a release could be in a round that is not final, the withdrawal is stored, and the command waits for that round's record.

A test of that wait got "cannot be withdrawn" for a withdrawn holdout, which a later release had removed from the queue. The last record that lists the holdout now decides.
`a_withdrawal_succeeds_although_a_later_release_removes_the_holdout_from_the_queue` fails without that. It repeats its scenario until that release is in the round for which the command waits.

A model-run test of the operator's tools deleted the file from `accepted/`, so `withdrawn/` stayed empty, and a restored backup released the holdout. The command itself now writes a marker to the input directory's
`.withdrawn/`, whose path the history stores, so no curator need run in between. `a_withdrawal_holds_for_a_backup_although_no_curator_has_completed_it` fails without that. A withdrawal was still lost if both directories were restored, until [the ledger recorded it](holdout-withdrawals.md).
A later test ran the command as root, which created a `.withdrawn/` that the service could not write. The curator now creates it at its start.
The same test could not withdraw an approved file by its original name, because it had two prefixes. `withdraws_an_approved_file_by_the_name_with_which_it_arrived` shows that.

Recognizing a backup by its inodes was rejected. That misses a disk snapshot, and an original directory whose copy has run elsewhere.

**Tests.** The test of a restored curator in `curator::released_rows` has that withdrawal. `a_withdrawal_holds_after_a_kill_before_the_commit`, `a_withdrawal_holds_for_a_state_directory_from_before_it` and
`the_rows_of_a_withdrawn_holdout_are_new_before_the_curator_has_removed_it` fail with their part of the fix removed. No test cuts the power.
`a_backup_from_before_the_release_cannot_withdraw_in_its_round_or_during_an_outage` and `an_unconfirmed_withdrawal_prevents_the_release_and_succeeds_after_the_outage` fail on the second fix.

**Cost.** Two directory syncs for each move of a file. Without a quorum the command fails even on a current state directory, and for an uploaded holdout it can wait a round.
