# Restored quorums

## Problem

In release 0.2, recovery ended with the answers of any quorum. Five or seven of seven validators that started on copies from round 2 answered each other, and
decided rounds 3 to 6 again without their entries. `status` and a fresh audit passed. The only guard stopped a quorum of empty validators on a ledger over a day old, and
one old directory among them bypassed it.

A quorum stores each reported round, so any f + 1 validators that have forgotten nothing include one that holds it. The difficulty is for a validator to know whether it has forgotten.

## Detecting copied files

| Option | Result |
| --- | --- |
| A flag for a clean shutdown | A copy of a stopped validator has it, and a power loss does not. Not built. |
| A counter outside the data directory | The service can write nowhere else, and a TPM is not on every machine. Not built. |
| Inode numbers, the change time of `identity`, and a comparison of the watermark's two times | Built first. By inspection it misses a copy in place that skips unchanged files and sets no times. Worse, `chown -R`, `chmod -R` or a backup by hard links changes those times, so a container platform that resets ownership at each start would make every restart a restore. |
| A marker file that is renamed every second | A backup of a running validator would fail on the vanished name. Not built. |
| A file that contains its own creation time, and is replaced as the log grows | Chosen. |

No program can set a creation time, so a copy of `origin` does not match its content. An old version that is written in place does not match either, because the file has been replaced
since. The file also has the log's length, which exposes a restore that skips it. A directory of release 0.2 has no `origin`, and we first trusted every directory without one. A trial with backups that list only the older files then forked the
ledger, so a byte after the watermark now shows that the file once existed. A test covers 13 ways of copying or damaging files, and 5 harmless operations. The cost is two `fsync` calls at most once a second
while the log grows, on a thread for which no receipt waits.

## Snapshots of disks and machines

These keep creation times. A quorum on snapshots from time t is in exactly the state of a quorum that lost power at t, so no rule can continue in one case and wait in the other. The only
evidence is that a deadline has passed, and the only remedy is to ask the absent validators.

| Option | Cost |
| --- | --- |
| Never wait | A quorum on disk snapshots forks the ledger, although the others start seconds later. |
| Always wait for all validators after a missed deadline | One dead validator makes every reboot of the rest need operators. |
| Wait for as long as the ledger lags | Survivors that return after a day are too late for a restore that took an hour. |
| Always ask operators after a long outage | It alone covers snapshots of all validators, but an ordinary restart of all must need nobody. |

Rule R9 combines the second and third: up to a lag of 10 minutes it waits as long again, and beyond that without a timeout. A reboot takes less, and we expect that 21 operators need more to restore their machines. That figure is
a judgment, not a measurement. The rule gives up one liveness property of 0.2: a bare quorum no longer continues by itself after a long outage of all. The test of a week's
outage, which restarts 3 of 4 validators, now confirms them and keeps its time limit. [The security model](../docs/security.md#restored-validators) lists what stays undetected.

A machine that is resumed with its memory sees no start, only a leap of its clock, and so recovers again. Peers that were resumed with it adopt the leap up to 5 s later, and do not count until then.
At first that recovery also excused the last round from rule P2's verification, as a start does. The simulator caught it in 5 of 46,682 seeds.

## Other decisions

- With exactly a quorum restored, only f validators can answer, and they may all have missed the last rounds. Their answers sufficed within the same 10 minutes, until that [lost a round](bug-undetected-restores.md). It now takes one confirmation too.
- A late launch and the loss of all disks are identical. Release 0.2 chose the launch during the first day; now the operators must confirm round 0. `allow_late_start` also does that, but would stay in force.
- A confirmation names a round, and the validator answers nobody until it holds that round. Otherwise confirmed validators without the round would release the restored ones.
- The first version of R9 counted any f + 1 peers that had answered and were no longer recovering. In a simulation, three of four rolled-back validators caught up from the survivor, and the fourth
  ended its recovery on their earlier answers, one round short. A peer now counts only while it announces no later record.
- Two tests looked for `zkpot_conflicting_record 1` and `zkpot_rollback_suspected 1` in the metrics, which their help lines also contain. They now match the end of the line.
