# Who verifies which proof, and when

## Problem

A certificate needs 11 verdicts, so with 21 live validators each needs to verify only 52% of a burst before the receipts. They must share the proofs without a
message, while any ten may be silent and any one may be slow.

## Ranks

Each transaction id ranks the unsuspected validators. The first f + 1 are assigned, and each further rank orders the proof one step later in its queue. An admission moves
the proof to the background. Nothing waits for a timer, so an idle validator verifies everything.

| Step, in the scenario test of a burst whose ideal is 1.4 s | Longest wait |
| --- | --- |
| One step of 10 ms to the first backup | 1.88 s: backups repeated work whose admission was on its way |
| Two steps of 20 ms, each plus half a round trip | under 1.75 s |

At first certificates took turns with batches of proofs. A validator then acked only as fast as it verified, and [learned too late](request-path.md) which proofs it could defer.

## Alternatives

| Design | `spike`, ms | Decision |
| --- | --- | --- |
| Ranks | 576, or 411 with a short limit on verifying first | Shipped |
| The bank assigns by backlog | 685; `spike-12000` 2,186 against about 2,100 | No faster, and it adds a field, a request and state in the bank. |
| Verdicts in the acks | 432, without invalid proofs | No faster than ranks with the short limit, and an invalid proof halts it. |

These are single runs of `97b3874`. [The patches](../experiments/admission-alternatives) were not measured again.

## Method of the remaining sections

31 machines with 4 vCPUs, and 8 generators with 8; connected banks; 80 ms. `spike` has three bursts in a run. "Burst" is the peak of `spike-12000` alone: 5,100 banks in 2 s, with ten validators paused.
The variants of a group ran on the same machines at the same time, with their bursts 5 or 7 s apart. Each is one run, and identical builds differ by about 10%.
[A patch](../experiments/verification-order) has the variants.

## A vote waits 10 ms for its verdict

A validator used to verify first while fewer than `max_verify_first_count` proofs were queued. Every receipt needs the slowest validator's vote, and its low-priority verifier can take long for a few proofs. A count says nothing about
that time. Also, a round gave no unverified vote before its first verdict, which in `spike` is part of the burst. Now the host reports the stored benchmark, and a
timeout replaces both limits and the set of urgent proofs.

| `spike` | p50 | p99 |
| --- | --- | --- |
| Count 64, the former default | 359 | 491 |
| Count 8 | 371 | 439 |
| **Timeout 10 ms** | 336 | 438 |
| Timeout 0; 30 ms | 346; 363 | 462; 460 |

The timeout equals the better count here. We chose it because it is less code, and holds for any proof size or speed. The benchmark's report has no figure of its own.

## Validators verified 83% of a burst, not 52%

Counters showed that a validator verified 4,250 of the 5,100 proofs at the priority of a receipt. Verifiers at nice 10 took 1.3 of 4 cores even while requests waited for a second. Our wrong guess
was that a nice value is a priority. The likely cause: a request passes several threads that sleep in between, and each wakes on a core that a verifier holds. Late votes and admissions then let
all other validators verify what was no longer needed, which delayed the requests further.

| Variant | Burst: p50 / p99 | Proofs per validator | `spike`: p99 |
| --- | --- | --- | --- |
| *First machines; `spike` on others:* unchanged | 1,430 / 1,872 | | 411 |
| All verifiers pause while requests wait over 20 ms | 804 / 2,013 | | 368 |
| Two verifier threads | 821 / 1,850 | | 378 |
| Step of 15 ms; in the burst, also a later background | 1,063 / 1,926 | | 373 |
| `SCHED_IDLE` | | | 395 |
| Short batches up to 16 | | | 404 |
| *Second machines:* unchanged | 1,959 / 2,764 | 4,250 | 438 |
| Pause, two threads and a later background | 1,302 / 1,798 | 3,260 | 449 |
| `SCHED_IDLE`, a later background and batches of 16 | 961 / 2,255 | 3,500 | |
| Signatures every 10 ms, short batches up to 16, timeout 40 ms, a later background | 1,712 / 2,270 | 4,510 | |

One slow generator often set the p99. Under `SCHED_IDLE` seven generators had 1,408 to 1,585 ms, and the eighth 2,839; unchanged, six had about 2,230.

**Chosen: only half of the verifiers start batches while requests wait over 20 ms**, and the background waits too. A bank can cause that with a queue of its own requests, so the effect must be
bounded: a pause of all verifiers would let it stall verification. `SCHED_IDLE` would put receipts behind demoted proofs and anonymous reads. Two threads for good would halve a load of forests, whose requests do not queue.

This combination of two variants was [measured later](receipt-misses.md#the-throttle). The unchanged build had the first burst in both groups, so a cold start may account for part of the variants' gain.

With all changes, [one validator on two cores](request-path.md#method) of a busy Intel host ran alternately with release 0.2:

| Build | p50, ms | p99, ms | CPU µs per submission until the last receipt |
| --- | --- | --- | --- |
| 0.2 | 2,092, 1,415, 1,981 | 2,972, 1,968, 3,124 | 2,029, 1,605, 2,071 |
| Now | 477, 646, 370 | 1,576, 1,928, 1,377 | 1,436, 1,575, 1,375 |

The median CPU time is 71% of 0.2's. Verifiers take half as much, and requests as much as before.

## The misses, against the roofline

In the burst, requests take 1.0 of a machine's 4 vCPUs in user space. The kernel, with the test network's tunnel, takes 1.3, and 0.5 is stolen once the machine is saturated. That leaves 1.2 for proofs,
which cost 0.9 ms in full batches on these hyperthreads.

| Target | Roofline on these machines | Why it is missed |
| --- | --- | --- |
| `spike-12000`, 800 ms | 52% of 2,550 proofs a second need 1.2 vCPUs, so the mean machine has no slack even without waste. | Each further 10% of the proofs adds 0.4 s, and we verify at least 64%. Slower machines and generators add the rest. |
| `spike`, 250 ms | The same rate, but failures are undetected during its 250 ms. Ranks up to 21 of 31 are then needed, which is 68%: about 160 + 60 ms on the mean machine. | Batches are half full and cost 1.05 ms a proof, idle validators verify all proofs, and a receipt waits twice for the slowest of 21. |
| Half of 0.2's CPU time | [44%](request-path.md#the-miss-against-the-roofline) | The requests cost no less than in 0.2. On four cores, idle ones also verify the deferred proofs before the last receipt. |
| New connections | Two more round trips, and a handshake with every validator | Not profiled again. |
| A flood at most doubles the p99 | 20,000 connections a second are at least 100,000 packets, which by our estimate saturate the tunnel. | Not profiled; the vote's timeout no longer lets a starved verifier hold a vote. |

The profile of the request threads is flat. The largest items are signing, at about 3% of a machine, the signature cache and the page cache's first writes, at 1 to 4% each. We left them, because each is below the noise.
