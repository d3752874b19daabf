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

## On 100 machines

With these changes and the submitter's, the spike's p99 was 1.57 to 1.64 s while no live host was badly starved. The earlier code took 1.68 s then, and [over 2 s beside a slower host](where-the-time-goes.md#the-spike). The changes were not timed separately there, and the wait for verdicts alone
shows no gain: its p99 was 0.5 to 0.7 s with either. Where one live host lost 42 to 65% of its time to its hypervisor, its votes made the p99 2.5 to 4.3 s. `SCHED_IDLE` for the verifiers gained nothing.

What stands in the way of 1 s is that host in an exact quorum, and otherwise CPU time: requests and the kernel take two of four cores. No single item of the requests' profile exceeds 1.5% of a host, so we cut none.

## A validator's other targets

These ran on six shared cores of a host whose load was 130 to 650. Equal builds differ by a third there.

| Target | Result |
| --- | --- |
| 260 µs of requests for each submission, 80% hosted | **Missed:** 334 µs in one run of [the spike at one validator](../experiments/validator-capacity), at a load of 600. The API's threads took 127, signatures 116, consensus 50 and storage 41. The time is [spread thin](batched-admission.md#the-cost-of-requests). |
| No more than before batches for lone banks | Met: 623 µs in one run, against 698 and 778. |
| Capacity grows with the cores up to 16 | Met, but less than in proportion. On an idle Zen 3, one validator got 20,000 cheap proofs in 0.1 s, 80% of them hosted. The median p99 of three runs was 4.7, 2.8, 2.0 and 1.4 s on 2, 4, 8 and 16 cores, which is at least 4,100, 6,800, 9,300 and 13,200 a second. |
| `churn-wan` is no slower | Met. In three alternating runs of its first round on that machine, the p99 was 191 to 195 ms, against 193 to 198 for 0.4.2. The busiest validator took 40 to 42 CPU-s, against 23 to 24. |
| Over 90% of the capacity in an overload, and at most 1.2 times the bytes | Met, [below](#overload). |
| A slow validator of an exact quorum loses nothing that fits | Met, [below](#overload). |
| Beside healthy validators, stalling banks delay a record by at most 15 s | Met while no validator has waits of 100 ms: 10.8 s in one run at 250 ms, and 14.8 s in one with relays. **Missed** beyond that. Ten such waits can precede an honest certificate, so [the cutoff must move](submitter-timeout.md#short-waits) by up to 10 s. |

The first two runs verified 56% and 51% of the proofs at the priority of a receipt, against the least of 51%, in batches of 30.

### Overload

This is `slow-quorum` with 3,000 banks. The loads of a series ran at the same time, so that they had the same noise. [Earlier runs](overload.md#a-slow-validator) one after another had shown 78 to 87% at three times the capacity.

| Offered, a second | 200 | 400 | 1,350 | Worst share of the rate at 200 |
| --- | --- | --- | --- | --- |
| Receipts a second | 157 | 152 | 156 | 97% |
| Second series | 165 | 158 | 168 | 96% |
| At a load of 590, where the generator lagged by 2 to 8 s | 106 | 101 | 116 | 95% |

In the first two series that is 1.2, 2.5 and 8.4 times the capacity. No request to the slow validator was repeated. Alone, a submission caused 21,634 bytes on all connections at 80 a second, and 25,235 at 1,350, or 1.17 times as many.

The loads that lost submissions in release 0.4.2 were registrations. These single runs have submissions, which cost more, and so start earlier: within 20 s from T − 55 s.

| Banks | Connections | The slow validator's share of a core | Lost with 0.4.2 | Lost now | Last receipt |
| --- | --- | --- | --- | --- | --- |
| 12,000 | New | 25% | 0 | 0 | T − 24 s |
| 12,000 | New | 15% | 7,014 | 0 | T + 30 s |
| 3,900 | New | 7% | 590 | 0 | T + 8 s |
| 3,900 | Opened in advance | 3% | 2,619 | 0 | T + 32 s |

The first and third run **failed the check `recovery`**: the slow validator stored the record in time, but reported it only with the next round. A test suite had started on the same cores and left none idle,
and the background verifiers got 1 to 3% of a core. That is [a known issue](../docs/known-issues.md#delayed-rounds). The other two runs preceded the suite and passed.

## The cost of a start

In `churn-wan` the busiest validator took 55 CPU-s and 260 MiB, against 33 and 210 with release 0.4.2. We started one idle validator of each, with 600 banks and 50,000 rows, on AVX-512:

| | Dalek's key, CPU-s | The first verifier's key and tables | All threads | Peak MiB |
| --- | --- | --- | --- | --- |
| 0.4.2 | 5.8 | 1.3 | 7.2 | 223 |
| Proof version 3 | 10.3 | 2.4 | 13.1 | 254 |

The widest model now has 2^19 columns on those rows instead of 2^18, and dalek's key costs 20 µs a column. That workload restarts validators, and two starts explain 12 of the 22 s, and 31 of the 50 MiB. The rest is not traced.

We kept it. The hourly renewal is about 0.3% of a core, at a low priority. A key that is built on first use would instead delay the first report after a start by up to 10 s, or 20 s on 500,000 rows,
and a registration does not reveal which widths will come.
