# A restored quorum could replace reported rounds

**Found by** model-run reviews and trials of rules R8 and R9. Release 0.3 listed these cases as known issues.

**Symptom.** A quorum started on old data, decided a reported round again, and lost its saved submissions.

## Fixed

| Case | Cause | Fix |
| --- | --- | --- |
| A backup without `origin` and `watermark` | Opening the store created the watermark, and the directory then looked like one of release 0.2. | Every release has written that file, so a start that lacks both marks the directory as a copy first. |
| A backup of release 0.2 | It has no `origin`, like a directory that is upgraded in place. | A copy of a record is created after that record's deadline. The directory is original only if its watermark is older than that, and not younger than its modification time. Otherwise it waits for all validators, or for f + 1 that run, without a timeout. |
| Exactly a quorum on copies, and the f others had missed the round | Rule R8 accepted f answers within 10 minutes. | It always needs f + 1. `Restored` is no longer sent, so a peer of release 0.3 needs f + 1 too. |

**Cost.** If exactly a quorum is restored, one operator must confirm the last round, as was already so after 10 minutes. Tests that expected such a quorum to continue by itself now expect it to wait, and then confirm.
A directory of release 0.2 that was created within its last round also counts as a copy, which does not delay an upgrade of one validator at a time.

**First attempt.** Such a copy was restored by rule R8. The tests of stored formats then failed, because a ledger of release 0.1 or 0.2 must open when all its directories are copied. Only the first case below therefore remains for it.

A backup of release 0.2 stays undetected if it is written into the existing files and leaves no `origin`, or if the file system has no creation times. It is then a snapshot.

**Tests.** `detects_each_way_of_copying_files_back`, `detects_a_backup_of_release_0_2`, `a_quorum_on_copies_of_release_0_2_waits_for_all_validators_without_a_timeout`, `a_restored_quorum_does_not_decide_a_round_again_that_all_others_missed`, and the mutant `r8-answer-count`.

## No fix is possible

In each case the validators have the same disks, clocks and messages as in a run in which nothing was lost, at most f have failed for good, and the ledger must continue. Any rule acts alike in both runs.

| Case | The identical run |
| --- | --- |
| All answer, and all that stored the round run on snapshots or lost it | Those on snapshots lost power when the snapshots were taken, and have just returned. |
| A quorum starts on snapshots within 10 minutes, and the others are unreachable | The quorum has rebooted while f are down. |
| A quorum resumes from snapshots of its memory within 10 minutes | Its machines were paused for that long while f are down. |
| Snapshots lack only receipts of an open round | The quorum has rebooted, and the bank never sent that transaction. |
| Byzantine validators are among the f + 1 that answer | They are correct, and the round was never decided. A signature proves that a round exists, but nothing proves the opposite. |

A longer wait only moves the limit of 10 minutes. An unlimited one makes every such reboot or pause need operators. What could tell the runs apart is a counter that no snapshot includes, such as a TPM's,
which not every machine has. `a_quorum_on_undetected_snapshots_does_not_decide_a_round_again` is expected to fail.
