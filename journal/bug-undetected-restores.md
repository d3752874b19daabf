# A restored quorum could replace reported rounds

**Found by** model-run reviews and trials of rules R8 and R9. Release 0.3 listed these cases as known issues.

**Symptom.** A quorum started on old data, decided a reported round again, and lost its saved submissions.

## Fixed

| Case | Cause | Fix |
| --- | --- | --- |
| A backup without `origin` and `watermark` | Opening the store created the watermark, and the directory then looked like one of release 0.2. | Every release has written that file, so a start that lacks both marks the directory as a copy first. |
| A backup of release 0.2 | It has no `origin`, like a directory that is upgraded in place. | The first recovery on any such directory waits for all validators, or for f + 1 that run, without a timeout. Only the first case below remains for it. |
| Exactly a quorum on copies, and the f others had missed the round | Rule R8 accepted f answers within 10 minutes. | It always needs f + 1. `Restored` is no longer sent, so a peer of release 0.3 needs f + 1 too. |

**Cost.** If exactly a quorum is restored, one operator must confirm the last round, as was already so after 10 minutes. Tests that expected such a quorum to continue by itself now expect it to wait, and then confirm.
The same holds for new validators that are a quorum of a grown set, and start empty after their first deadline, as from one validator to four.
An upgrade from release 0.2 that stops a quorum at once needs all validators, or confirmations. One validator at a time is not delayed.

**Failed attempts for release 0.2.** The watermark's creation time was compared with the last record's deadline, and a later one made the directory restored.
The tests of stored formats failed, because such a ledger must open when all its directories are copied. An independent, model-run test then passed the comparison with a backup from round 1, and with one that had been refreshed in place.

A further test had such a backup release an empty validator by rule R8, which then released the backup. `AnswerContext` now marks its answer, which counts for R8 only once all validators have answered.
A requester of release 0.3 cannot read that mark.

**Tests.** `a_copy_of_release_0_2_releases_a_restored_validator_only_with_all_others`, `detects_each_way_of_copying_files_back`, `trusts_neither_a_directory_of_release_0_2_nor_its_backup`, `a_quorum_on_copies_of_release_0_2_waits_for_all_validators_without_a_timeout`, `a_restored_quorum_does_not_decide_a_round_again_that_all_others_missed`, and the mutant `r8-answer-count`.

## No fix keeps a reachable quorum running

In each case the validators have the same disks, clocks and messages as in a run in which nothing was lost, at most f have failed for good, and the ledger must continue. Any rule acts alike in both runs.

| Case | The identical run |
| --- | --- |
| All answer, and all that stored the round run on snapshots or lost it | Those on snapshots lost power when the snapshots were taken, and have just returned. |
| A quorum starts on snapshots within 10 minutes, and the others are unreachable | The quorum has rebooted while f are down. |
| A quorum resumes from snapshots of its memory within 10 minutes | Its machines were paused for that long while f are down. |
| Snapshots lack only receipts of an open round | The quorum has rebooted, and the bank never sent that transaction. |
| Byzantine validators are among the f + 1 that answer | They are correct, and the round was never decided. A signature proves that a round exists, but nothing proves the opposite. |

Asking 2f + 1 validators would outvote the Byzantine ones of the last case. But then one replaced disk would stop the ledger while f validators are down, because only 2f can answer.

For the other cases, a longer wait only moves the limit of 10 minutes. An unlimited one makes every such reboot or pause need operators. What could tell the runs apart is a counter that no snapshot includes, such as a TPM's,
which not every machine has. `a_quorum_on_undetected_snapshots_does_not_decide_a_round_again` is expected to fail.

## Two empty directories block an upgrade from release 0.2

**Found by** a model-run test that upgraded seven validators at once, two of them on empty directories. All wait for confirmations, where release 0.3 continued.

**Cause.** A marked answer counts only once all validators have answered, and an empty validator answers nobody. So two of them wait for each other.

**Tried and undone.** A restored validator gave a provisional answer that showed only its presence, and the marked answers counted once they were a quorum and all others were present. The upgrade continued.
An independent, model-run test then lost all seven disks, restored five backups of release 0.2 and started two validators empty. They decided reported rounds again, silently, where they had waited before.

**No fix is safe.** Release 0.2 wrote nothing that tells a directory from its backup. So five directories that are upgraded after an outage, and five backups from the start of that outage, have the same bytes.
The empty directories, the clocks and the messages are the same too, and any rule that continues in the first run replaces reported rounds in the second. Only an operator can tell them apart, with `validator confirm`.

**Removed.** Once release 0.4.2 was the oldest supported peer, the special wait went. Such a directory is now a copy like any other: it opens beside f + 1 running validators, or after `validator confirm`.
