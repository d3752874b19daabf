# The latency table of release 0.3

## Problem

[The last table](one-route-on-separate-machines.md) predates exhaustive announcements, `verdict_timeout` and the verifiers' throttle, and no run with 100 validators had ever given a summary.
[Performance](performance-0.3.md#receipts-and-finality) has the machines and the method. Of 27 machines for load generators we dropped five that were slow or had much steal time, before the first run. We kept every validator's machine.

## All runs of `6c324e0`

Receipt p99 in ms, in the order of the runs. The 32 runs of this build had 145,491 on-time submissions. None was missing, and the merged histories had no violation.

| Workload | Connected | 0.2 | New | 0.2 |
| --- | --- | --- | --- | --- |
| `spike` | 388, 615, 396 | 474, 514 | 632, 633, 879 | 694, 766 |
| `last-moment` | 453, 353, 351 | 439, 451 | 554, 669, 642 | 597, 577 |
| `spike-trees` | 449, 462, 420 | 782, 702 | 676, 704, 745 | 975, 1,004 |
| `spike-12000` | 1,440, 1,727, 1,483 | 2,786 | 3,622, 3,540, 3,895 | 5,050 |
| `target-size` | 750 | | | |
| AVX2: `spike`; `spike-12000` | 530; 1,682 | | | |
| Validator 0 on one core: the same two | 427; 1,839 | | | |
| `connection-flood`: none; at validator 0; at validator 1 | 281; 1,163; 237 | | | |

Forests and 12,000 connected banks gain 1.5 to 1.9 times. For `spike` and `last-moment` the two releases' ranges overlap. In the run with 615 ms, one validator's votes had a p99 of 480 ms, and the next slowest 264.
The AVX2 run of `spike-12000` was the only one that no later run overlapped, so it is not comparable with the others. Five further runs [tried variants of the throttle](receipt-misses.md#the-throttle).

| CPU ms per receipt, connected; new | Median validator | 0.2 | Load generator, with its simulated links |
| --- | --- | --- | --- |
| `spike` | 1.7 to 1.9; 2.1 to 2.2 | 1.9 to 2.0; 2.3 | 6.4 to 7.0; 13.5 to 14.3 |
| `spike-trees` | 2.3 to 2.4; 2.6 to 2.9 | 2.7 to 2.8; 3.1 | 7.0 to 7.3; 13.8 to 14.1 |
| `spike-12000` | 2.8 to 2.9; 3.1 | 3.4; 3.5 | 15 to 17; 18 |
| `target-size` | 3.8 | | 42 |

The last two generator figures are from one machine, and include a minute of idle connections. The summary lacked them, because it needed a sample from every generator after the last receipt. That is fixed.

## The misses, against the roofline

[Another entry](receipt-misses.md#the-misses-against-the-roofline) has those of the spikes and the CPU time.

| Target | Roofline | Why it is missed |
| --- | --- | --- |
| `target-size`, 650 ms | 500 ms of round trips. A live validator works about 40% of the time. | The median is 534 ms while any 67 of 100 suffice, and 600 once a receipt waits twice for the slowest of 67. Three of those lost 36 to 50% of their time to the host's other guests. |
| `spike-12000` final in 3 s | Every validator must verify the proofs that it deferred. | It is met with connected banks and AVX-512. On new connections requests occupy the slowest machine until 0.2 s after the deadline. AVX2 and one core verify more slowly. |
| A flood at most doubles the p99 | The flooded machine spends 48 to 52% of its time in the kernel, against about 11% otherwise. The tunnel alone has 25% of one profile, and the validator's handshakes 19%. | Both flooded machines peaked at 84 to 88%. One kept up, and the other's votes had a p99 of 620 ms. Only the first was profiled. |

## Why 100 validators gave no summary

We found no cause in the product. The logs of the earlier attempts are lost, but each of these can explain it:

| Cause | Remedy |
| --- | --- |
| On one machine, 100 validators are not ready within the default 10 s, because each builds its verifier's tables. | `--startup-seconds 45` |
| 12,000 connected banks need 1.2 million file descriptors, and a process had 20,000. | 84 generator processes on 21 machines |
| Generators retrained every model to find its cached proof, which takes about 300 CPU-seconds, and can outlast the start time. The final reads trained 800 more on one thread. | Models are now cached too. |

The summary of `target-size` still needs about a minute after the deadline. Its 33 paused validators caught up within 10.2 s. Of the 301 submissions of the last 1.4 s, 44 were refused as late.

`validators-100` ran once, on one 32-core machine with a load average of 150 to 250. None of 594 was missing, there was no violation, and the record was final after 1.8 s. The generator ran out of file descriptors, so the run counts as failed and its latency is invalid.

Three rehearsals of `target-size` on that machine, at load averages of 130 to 470, show what starvation does. In the first, all 100 validators together got about six cores.

| Submitting banks | Receipt p50 | Missing | Final after | Violations |
| --- | --- | --- | --- | --- |
| 1,044 | 24 s | 282 of 1,024 | 69 s | 192 unanswered late requests, and 213 of recovery, because our timetable stopped the validators after 70 s |
| 348 | 0.8 s | 0 | 65 s | 24, of late finality where we looked |
| 348 | 3.4 s | 0 | 46 s | 0 |

The generators started requests 4 to 6 s late. A profile of the third showed the verifier's tables during the first receipts, and background verification after the deadline. The unscaled workload on separate machines had none of this.

## Light loads on one machine

[Performance](performance-0.3.md#other-loads) has the method and the single runs of `churn-wan` and `lying-wan`. Their medians were 185 and 189 ms connected, against 193 and 198 in release 0.2, and a floor of 160.
There, 124 validators share 32 cores, and all verify a proof at the same moment, so the tails are not comparable with those of separate machines.

`slow-uplink` had a p99 of 1,342, 1,345 and 1,340 ms, against 1,344, 1,400 and 1,381. Its median is 30 ms worse than 0.2's, at 1,330 ms; we did not trace that.

## `lying-wan` still waits for the liars

On one busy machine its three rounds were final after 17.8, 20.9 and 17.0 s, and the fault ends at 15 s. Our first guess was starvation. But with a fault until 30 s, a round was final after 30.6 s.
No on-time submission was missing. The first run's audit failed for lack of file descriptors, since the generator kept the banks' connections; that is fixed, and the second had no violation.

We then ran seven validators, of which two stall until 15 s, with 100 banks and tiny proofs, once each:

| Further traffic | Final after |
| --- | --- |
| None; 50 duplicates; 5 corrupt proofs of one bank | 0.8 s each |
| 12 corrupt proofs of one bank, whose limit is 8 | 18.8 s |
| The same, and 5 duplicates | 26.4 s |

The workload's skewed traffic has a bank over its limit. A transaction that is refused for that was on time, and is neither admitted nor invalid, so we conclude that no announcement is [exhaustive](exhaustive-announcements.md).
The wait stays within S, as designed. We did not change the rule, and did not trace why the last two runs outlasted the fault.

## Our mistakes

- We assumed that a validator is idle 10 s after its start. Six that started together still saturated the machines, at low priority, during the first burst of a group.
  That burst belongs to the `spike` runs with 388, 396 and 632 ms, to the variant without the throttle, and to 0.2's `spike-trees` with 702 and 1,004.
- The timetable of `churn-wan`, `lying-wan` and `slow-uplink` named a binary that was not on the machines, and we saw that only after our machine time was spent.
  They have no result on separate machines for this build. `target-size` on new connections was stopped before its deadline, to save time for them.
