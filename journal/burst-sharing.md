# What a spike's receipts wait for

## Problem

In `target-hosted-spike` the receipt's p99 was [2.96 s](where-the-time-goes.md#run-12-target-hosted-spike), of which the wait for 34 verdicts took up to 1.4 s, and validators had no idle time.

## The least work

5,100 proofs arrive in 2 s, and each of 67 validators must verify 34/67 of them before the receipts: 2,600. In run 5, whose samples were kept, the median validator spent 1.75 ms on each proof of the spike, with the second verification,
against 0.82 ms for the first alone on the generator. Run 12 had 1.31 ms there, so we estimate 2.2 ms for a first verification on its saturated hosts, and 5.7 CPU-s for the share.

| Cores of the median host in run 5 | During the 2 s | Afterwards |
| --- | --- | --- |
| Proofs | 1.55 | 2.2 to 2.9 |
| The validator's other threads | 1.05 | 0.4 to 0.8 |
| The kernel and the test network's tunnel | 0.85 | 0.5 |
| Stolen | 0.4 | 0.3 |

So the share cannot end before 3 s, and the last verdicts wait about 0.9 s without any waste. By 4.1 s, when 90% had a receipt, run 12 had spent 8.2 CPU-s on proofs, or 1.4 times the share.

The late votes had another cause. In run 5, two hosts were the last voter for 91% of the spike's receipts. One of them lost 2.4 to 2.8 of its four cores to the hypervisor in the first second, and verified on only 0.3 to 0.5.
The p99 of an ack at the median validator was 45 ms. No order of verification shortens that wait.

## Options

[A model](../experiments/burst-sharing) has the workload's batches, the cores above, and 12% slow hosts. Each cell is the p99 of the wait for 34 verdicts in seconds, as the mean of three seeds.
The first three columns vary the cost of a proof in a full batch, and the others have 1.2 ms. These are the model's figures, not measurements.

| Policy | 1.9 ms | 1.2 ms | 0.8 ms | 33 adjacent validators fail | Votes 0.8 s late | 40% slow hosts | No failure |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 1.86 | 1.14 | 0.44 | 1.49 | 1.19 | 1.51 | 0.53 |
| Rendezvous hashing instead of a ring | 1.79 | 1.10 | 0.25 | 1.13 | 1.19 | 1.54 | 0.45 |
| And failures detected in 0.6 s instead of 2 | 1.91 | 1.25 | 0.24 | 1.25 | 1.31 | 1.65 | 0.45 |
| And queued proofs ranked again | 1.70 | 0.87 | 0.30 | 0.90 | 0.99 | 1.38 | 0.45 |
| **And steps of 57 ms instead of 29 with 67 validators** | 1.62 | 0.90 | 0.23 | 0.94 | 0.99 | 1.47 | 0.45 |
| That, but six steps of 29 ms and then 145 | 1.56 | 0.84 | 0.22 | 0.89 | 0.92 | 1.54 | 0.42 |
| That, and the submitter says when the verdicts suffice | 1.62 | 0.90 | 0.23 | 0.94 | 0.90 | 1.47 | 0.45 |
| That, and validators announce their verdicts to each other | 1.56 | 0.86 | 0.21 | 0.89 | 0.86 | 1.43 | 0.34 |

- **The ring** assigned a batch to 34 adjacent validators. If a region's validators have adjacent indices, its failure took almost all of them from some batches, which then needed their 33rd backup.
- **Early detection** needs no message: a peer whose heartbeat is a quarter of an interval overdue is left out of the ranks. A validator that misses half of its peers keeps its last set, because it is probably behind itself,
  and would otherwise assign itself everything. Alone this makes the tail worse, [as we had found](batched-admission.md#the-backups-step), so the queued proofs are ranked again.
- **Longer steps** gain 0.08 s in the deepest overload, and lose as much beside many slow hosts.
- **A knee in the steps** is not built. In a first version of the model it cost 0.25 s when the failed validators still sent heartbeats, as liars do.

**Wrong guess:** that late votes make the backups verify so much that it feeds itself. In a backlog a backup's proof waits behind newer assigned ones however late its certificate is, so late votes cost only 0.09 s.
Both new messages therefore gain under 0.15 s, and were not built. Liars could also abuse the second.

What remains is repeated work that no message prevents: about 0.4 s pass from the start of the last needed batch to the admission, and meanwhile further backups start. And the cost of a proof matters more than any order.

## Batches

An idle worker started a batch as soon as 8 proofs waited. On the proofs of `target-hosted`, one costs 3.0, 2.3, 1.7 and 1.5 ms in batches of 4, 8, 16 and 32, with AVX-512. The threshold is now 16.
In the model's spike that changes nothing, because the backups' proofs keep the batches full. It saves time below saturation, and was not measured in a validator.

Background batches were postponed for at most 2 s, and so began in the middle of a spike. They took 7% of the verifiers' time in a profile of one. The limit is now 4 s.

## Flushes

[A flush every 49 ms](relay-service.md#packets) added 25 ms to the mean relayed receipt at any load. But the common load is two or three processors with 20 batches a second each, and idle cores.

| State | Before | Now | By calculation, with 66 live peers |
| --- | --- | --- | --- |
| Idle cores | Every 49 ms | At once, up to 3,000 writes a second | Up to 45 relays a second wait for no flush, and more wait at most 22 ms. That costs up to 1,650 more writes a second. |
| Over two full batches of proofs queue for each worker | Every 49 ms | Every 99 ms | 680 fewer writes and reads a second, or 0.08 cores at 30 µs for each packet and acknowledgment. The verdicts wait longer than the pieces then. |

We also tried a longer time slice for the verifiers, so that any other thread preempts them. The test machine's load of 140 hid any effect, and it is not built.
