# Admission by one route on separate machines

## Problem

Lasting connections and f + 1 verdicts per receipt were expected to gain 2.4 times in a burst. At the p99 they gain at most 1.3 times.
[Performance](../docs/performance.md) has the machines and the method.

## All runs of `d4f19ad`

Receipt p99 in ms. No on-time submission was missing.

| Workload | Connected | 0.2 | New | 0.2 |
| --- | --- | --- | --- | --- |
| `churn-wan` | 211, 199 | 236 | 385, 364 | 383 |
| `lying-wan` | 250, 208 | 242 | 448, 383 | 433 |
| `spike` | 472, 476, 531 | 588, 485, 526 | 818, 760, 750 | 764, 735, 785 |
| `last-moment` | 341, 296, 327 | 343, 314, 373 | 661, 740, 655 | 626, 656, 703 |
| `spike-trees` | 514, 553, 541 | 636, 654, 719 | 847, 817, 831 | 898, 1,022, 920 |
| `spike-12000` | 2,162, 2,087, 2,098 | 2,607 | 3,062, 3,316, 2,857 | 3,718 |
| The same with AVX2 | 3,117 | | 3,904 | |

All twelve `spike-trees` runs reported unserved proofs, because our timetable stopped the validators during the final reads. One repeat
with more time, at `97b3874`, had no violation and a p99 of 601.

## What we tried

Connected banks. Each group of rows had its own machines.

| Build | `spike` | `spike-12000` |
| --- | --- | --- |
| Certificates take turns with batches of proofs | 489 | 2,558, 3,020 |
| `d4f19ad`: signatures on their own threads, among other changes | 472 to 531 | 2,087 to 2,162 |
| The same with `max_verify_first_count` 8; 0 | 369; 463 | 2,008 |
| `97b3874`: background verification waits for idle workers | 576 | |
| The same with `max_verify_first_count` 8 | 411 | |
| Alternative: the bank assigns the verifiers | 685 | 2,186 |
| Alternative: verdicts in the acks, without invalid proofs | 432 | |

On new connections the first build had 796 and 3,985. The second halved the p99 of the ack phase in `spike-12000`, from 2.2 s to 1.1 s.
A count of 8 won both of its `spike` runs by over a fifth. It was not tried on the other workloads.

## Roofline

Outside the proofs, a machine spends about 1 ms per submission of `spike-12000`, over half of it in the tunnel, the kernel and steal time. A verdict costs about
1 ms, and 11 of the 21 must give one. 5,100 submissions then need 1.9 s of four vCPUs, and arrive within 2 s, so the mean machine has no
slack, and the slowest one sets both phases. The 11th vote has a p99 of 380 ms, and the 21st one of 1,090. `spike` arrives at the same rate, with short batches that cost
1.8 ms per proof. Our wrong guess was that only verdicts wait for the slowest validator. The floor of light load is 160 ms, and its median is 178 to 186.

## Open problems

- In `split-15-16`, the checker found 14 answers, for two transactions, that were a vote where `minority_is_refused` expects a refusal. The checker was wrong.
  Those validators had voted just before they detected the split, a vote is a last answer, and the others refused at once. The missing submissions there were all refused with
  `no_quorum`, which that workload and `quorum-loss` intend.
- 12,000 agents that synchronize and read results at the deadline delay the record from 1.2 s to 6.7 s.
- Receipts took 3.3 s in the round of the downloads. The runner's downloading banks synchronize on new connections when that round opens, and we did not separate the two causes.
- With ten lying validators the record waits until their fault ends, 15 s after the deadline. Release 0.2 took 2.9 s. [Sealing has changed since](exhaustive-announcements.md).
- Result reads exhaust 20,000 file descriptors in one generator, which failed `disk-loss`, `holdout`, `rejoin` and `wipe-all` on one machine, without a violation or a missing submission.

`crashing-banks`, `lost-signers`, `lossy-wan`, `deadline-faults`, `kill-all`, `quorum-loss` and `weak-quorum` had no violation on separate machines, nor had `byzantine`, `bad-links`,
`mixed-faults`, `changes-under-faults`, `false-votes`, `byzantine-short-rounds` and those of CI on one. `reconfiguration`, `dead-proposers`, `flood`, `last-seconds-churn`,
`bad-downloads`, `validators-100` and `target-size` have no result.
