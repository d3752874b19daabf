# Removing work from a burst

## Problem

At `e24a6e9` every receipt target was missed ([the runs](burst-on-separate-machines.md)). With 10 validators down, a receipt needs the slowest
of the other 21, three times. We profiled validators on their own four-vCPU machines, and removed what the profiles showed.

The **small rig** is 4 validators and 2 load generators; the **full rig** is 31 and 8 to 16. The machines share their hosts, and one build
varies by 15% between runs, so each figure below is a guide and not a proof of a gain. Except for the final table, most builds were incremental,
with 256 code generation units.

## Result

Receipt p99 in ms, three runs each, on other machines than before. [Performance](../docs/performance.md) has the method.

| Workload | `e24a6e9` | `73e6274` | Target |
| --- | --- | --- | --- |
| `churn-wan` | 430, 431, 436 | 396, 417, 412 | 370 |
| `lying-wan` | 469, 433, 382 | 391, 477, 455 | 370 |
| `spike` | 821, 846, 938 | 783, 774, 720 | 600 |
| `last-moment` | 646, 651, 648 | 543, 551, 704 | 500 |
| `spike-12000` | 5,731, 5,514, 5,532 | 3,379, 3,674, 3,865 | 2,000 |
| The same, connected ahead | 8,650, 4,429, 3,513 | 2,330, 2,422, 2,392 | 800 |
| `banks-12000` on two cores | 1,422, 1,134, 1,106 | 792, 1,010, 822 | 600 |

`lying-wan` did not improve beyond the noise. One round of `churn-wan` on a smaller cluster, with four generators, had 372. Single runs on two-core
machines, of which these two shared seven, gave a p99 of 424 for `validators-100` (final after 774), and 1,073 for `lossy-wan` (worst final 4,249, where
[earlier runs](burst-on-separate-machines.md#fault-workloads) had 3,220). `dead-proposers` was not run.

**Not all of the gain is the product's.** The columns were not run alternately, and the runner changed between them:

- Its delay timers were each a millisecond too long, 4 ms per receipt. They now carry their rounding over.
- It allocates with mimalloc and prefaults its heap, which `zkpot submit` does not.
- It had 16 machines instead of 12, or two instead of one in the first two rows. In both `spike-12000` rows the old generators were saturated.
- It got IP addresses. Each name look-up had read a hosts file of 1,000 lines.

## What each change gained

One run per figure, on the small rig. "Backlog" is 3,000 banks in 1.2 s, and "spike" is 600 in 250 ms. CPU times are ms per submission.

| Change | Load | Before | After |
| --- | --- | --- | --- |
| mimalloc at both ends, with huge pages | backlog | p99 1,240; API 0.65 | 1,090; 0.55 |
| The last ACK of the TCP handshake travels with the ClientHello, and an answered connection closes with a reset | backlog | p99 1,090; 36.5 segments, the tunnel's included | 981; 30.5 |
| Commits overwrite a reserve of zeros | `fdatasync` of 12 KB, median | 2.1 to 3.2 ms | 1.0 to 1.3 ms |
| The whole heap is prefaulted at once | spike | p99 723, 658 | 600, 599 |
| Effects are performed in batches | spike | p99 551, 582, 565, 641; storage 0.06 | 509, 583, 607, 643; 0.05 |
| An attempt's signatures are checked on the API's thread | spike | 509, 583, 607, 643 | 561, 532, 611, 544 |
| One short batch of proofs at a time | 600 banks in 0.6 s | p99 510, 430; workers 1.76, 1.89 | 470, 419; 1.60, 1.61 |
| | spike | 602, 587 | 562, 553 |
| Reads stay below hyper's initial buffer size | 12,000 open connections, peak | 689 MiB | 526 MiB, all prefaulted |

The batches of effects gain nothing measurable here. They stay because a batch of verdicts then takes one commit, which matters on a slower disk.
The first row also spans other commits, and its old side confirmed leaders during the run.

`fallocate` does not replace the zeros: unwritten extents still need a journal commit (2.2 to 3.2 ms). `O_DIRECT` added nothing to them.

## What failed

| Guess | What happened |
| --- | --- |
| mimalloc can serve the whole executable. | The prover's peak grew by 45 to 60 MiB, and its first proof took up to 1 CPU-second more. So `BurstAllocator` switches when a validator starts. |
| mimalloc needs no more than glibc's prefault. | It touches 150 KB per bank in a spike, against 47. With the old prefault, the first spike on the full rig was slower than on glibc. |
| `SCHED_BATCH` spares the workers preemptions. | The first run had a p99 of 636 against 981. The repeats had 987 and 978 against 842 and 989: the host had been quiet. |
| Unpinned threads, `SCHED_IDLE` workers, or a smaller difference in niceness | Within the noise, or up to 20% worse without the difference. |
| One or two API threads batch their wake-ups. | 1,618 and 1,080 against 981. |
| Batches of 16 fit the L2 cache, or batches of 64 share more. | 1,152 and 977 against 981. |
| Heartbeats in one slot cause the tail of `churn-wan`. | With a phase per validator, 378 against 372. |
| The runner's delay adds ACKs that a real link lacks. | It does: with the delay in the network, a validator received 22 segments per submission instead of 32. Its CPU time did not fall. |

AWS-LC takes 44 µs for both X25519 operations against ring's 82, and 11 µs for a signature against 24. That is 3% of a validator's time and about a tenth
of a client's, for a second C library, 2 CPU-minutes of every build, and 43 ms at the first use of its generator. We did not adopt it.

## Roofline

**Light load.** The floor is 320 ms. On the full rig the median of `churn-wan` is 352 to 356: each of the four round trips also crosses the tunnel twice (2 to 3 ms),
the slowest validator takes 2.8 ms for a proof on cold caches and 2 ms for each commit, and the client makes 31 handshakes. The tail is the host's
scheduling of 21 idle machines, with up to 8 ms of steal time per submission.

**A backlog.** The p99 of `spike-12000` is 320 ms plus the work of 5,100 submissions on four vCPUs, minus the 2 s in which they arrive. Its 3.6 s mean 4.1 ms
each on the slowest machine, where the target allows 2.9. Connected ahead, the figures are 3.3 and 2.1. The mean machine of the small rig needs 2.3 ms, and the fastest of
the full rig keeps up. Over a third of the time is the tunnel, the kernel and steal. The profile of the rest is flat: the largest item after the proof's point additions is
X25519, at 3%. `spike` and `last-moment` follow from the same cost, on colder caches: their third rounds, in which the ten are only partitioned and still
vote at first, take 628 to 647 and 426 to 442 ms.

**Finality.** Sealing and agreement take three round trips and the reader's answer half of one: 280 ms, and 323 to 366 were measured when no submission was in progress.
A bank whose notice arrives just before the deadline needs up to two more round trips for its certificate, and a third if a standby must complete it. By that count
the floor of `churn-wan` is 440 to 520 ms in its worst round, which took 625 to 642. Before notices, such a bank was refused. In `spike`, two of nine rounds took
681 and 888 ms, both with ten validators partitioned. We did not trace those.

**Two cores.** At 320 submissions a second every two-core validator is nearly saturated, with short batches and 5.3 to 5.7 ms per submission, and the slowest loses 1 ms more
to steal. They set the tail, not the validator on one core, whose tunnel can use the other. Four runs shared twelve generators, which added up to 80 ms before the
first handshake ended. With AVX2 the one core cannot keep up: a proof in a batch takes about 1.4 ms of the 3.1 that it has.

**One machine.** One round of `churn` on an idle Zen 3, alternately with 0.1: a p99 of 58, 51 and 48 ms against 66, 62 and 68. The ratio is 0.77, and the target 0.5.
All 31 validators verify one proof alone at the same moment, which takes 3.4 ms on a free core of that processor, and the client's handshakes and 62 commits share the same cores and disk. We did not profile it.

**A flood.** Its p99 is set by the first half second, when 256 new addresses each get one handshake at normal priority, as new banks must. We changed nothing there.
One run at a load average of 48 had 22 ms without a flood, 28 with one, and 60 with a member's key, and the flood reached only 17,000 connections a second.

**The client** takes 15 to 16 ms per submission in the generators of `spike-12000`, with the runner's delays. We did not repeat the 13 ms of
`submission_cost`, and nothing but its packets changed. The roofline is 7 on a free core.

## A slow uplink

The direct route takes 593 ms at 10 Mbit/s, and the standby route 440 ([the runs](direct-client.md)). The client cannot measure its uplink before it uploads: 31 ClientHellos
take 7 ms there, which is less than the spread of the round trips. So a bank states `uplink_mbit_s`. The default is unchanged, and we did not time the new setting.

## Options that change the protocol

None was built.

| Option | Estimated gain | Cost |
| --- | --- | --- |
| A validator that is behind votes once f + 1 peers have verified the proof, and verifies it before it reports | The median machine sets the pace: `spike-12000` near 2 s | A certificate proves one correct verification instead of 11, and a stored proof is no longer a verified one |
| Validators exchange the direct votes, and answer with the ack | 40 ms, and the second request | n² messages, and rule B3 loses the bank's control of its certificate |
| QUIC | 80 ms | Twice the CPU time per connection, and no HTTP proxies |
