# Attempts on a saturated machine

## Problem

`last-seconds` sends 600 submissions between 3 s and 1 s before the deadline, several times what one machine can verify 31 times
over. Validators have 10 s after the deadline to verify, so only the arrival has to be on time. Yet up to 554 of 1,800 were refused
as late, because their first attempts left the client over a second after it started. [Receipt latency](receipt-latency.md) guessed
at the load generator's heap. That was wrong.

`/proc/*/task/*/schedstat` showed the cause. The threads that pass messages, at nice 0, waited 10 s for a core for each second that
they ran, while verifiers at nice 5 and 15 ran on 23 of the 32 cores. With one verifier per validator, the verifiers waited less than
the threads that outranked them. We infer that once no core is idle, the kernel wakes threads on a few cores, where they queue behind
each other. A TLS handshake takes about ten such wake-ups, and a slow probe causes more probes.

## Options

`short-last-seconds` on Zen 5, one run each. The delay is from the client's start to its first attempt.
`experiments/saturation/` has the variants.

| Verifier threads | Delay p50 / max (ms) | Receipt p50 (ms) | Missing of 600 |
| --- | --- | --- | --- |
| 8; the first at nice 5, the others at 15 (as it was) | 402 / 2,595 | 2,130 | 104 |
| 8 at nice 5 | 1,152 / 2,815 | 1,355 | 247 |
| 1 at nice 5 | 263 / 1,149 | 1,589 | 0 |
| 1 at nice 5, 20 ms slices | 593 / 2,513 | 1,382 | 116 |
| 1 at nice 10, 100 ms slices | 120 / 681 | 1,580 | 0 |
| 1 at nice 19 | 217 / 1,458 | 1,482 | 0 |
| 1 at nice 19, 20 ms slices | 97 / 856 | 1,623 | 0 |
| 8 at nice 19, 20 ms slices | 96 / 382 | 2,224 | 0 |
| 8; the first at nice 5, the others under `SCHED_IDLE` | 176 / 1,696 | 2,231 | 2 |
| 8 under `SCHED_IDLE` | **4 / 40** | 2,262 | 0 |
| 1 under `SCHED_IDLE` | **4 / 39** | **1,347** | 0 |

Only `SCHED_IDLE` for *all* busy verifiers removes the delay. Fewer threads also finish in order, which lowers the median receipt.
We rejected, without building them, sleeping between verifications (it gives up throughput) and pausing verification before the
deadline (it delays every receipt of the burst).

## Choice

A thread under `SCHED_IDLE` gets 0.3% of a core beside any busy process, and cannot leave that policy without privileges. So each
pool has one primary thread at normal priority, and overflow threads under `SCHED_IDLE`:

- The primary works until the backlog is deep (32 small proofs), and then only watches.
- It repeats the batch of a thread that got less than 30 ms of CPU time in a second, and works until one makes progress again.
- With nothing else to do, it repeats any batch that is 100 ms old.
- The number of overflow threads starts at one, and rises while each gets 40% of a core.

## Four versions that failed

| Commit | Rule | What happened |
| --- | --- | --- |
| `e2ad09e` | starved means a batch over 500 ms | Zen 3 lost 0, 0, 0, 4 of 600, against 2, 0, 47, 0 before it. A healthy batch took that long |
| `e2ad09e` | add a thread only above 70% of a core | on 4-core machines the count stuck below 4, and the p99 of `banks-12000` rose from 880 to 4,603 ms ([scaling](scaling.md)) |
| `3cf49f2` | starved means under 15 ms of CPU time in 250 ms | Zen 3 lost 11, 0, 0, 0. One validator's primary starved its neighbours' overflow threads, whose primaries then started too, until primaries had 18 of the 32 cores |
| `fc3778c` | the primary stops at 5 proofs | beside a busy loop on every core, the p99 of `churn` was 4,324 ms against 957 before any change |

With the last rule changed, `short-burst` beside 32 busy loops has a p99 of 331 ms, against 328 before any change (one run each).

The gain of the 1 s check and the start at one thread, with the hedge fix below: `f741038` and `2967c4d` alternately on Zen 3, on a host
whose other tenants took up to 85 CPU-seconds of a run.

| | Missing of 600 | Longest delay (ms) | CPU-seconds taken by other tenants |
| --- | --- | --- | --- |
| before | 44, 54, 88, 218 | 2,070, 2,326, 2,396, 4,673 | 4, 3, 24, 71 |
| after | 0, **38**, 0, 0 | 106, 1,873, 240, 670 | 0, 85, 9, 23 |

In the run that lost 38, handshakes and messages alone needed most of the cores that were left. No priority helps then.

## Gateways that fail during a backlog

`last-seconds-churn` fails the 10 busiest gateways inside such a burst. An attempt dies with its gateway, and receipts take 2 s, so
every bank depends on its hedges. On four 8-core machines, one run each:

| Change | On-time missing, of 1,620 |
| --- | --- |
| none: one hedge before the deadline, to a gateway that had answered a second earlier | 91 |
| new probes before each hedge, and a hedge at each half of the remaining time (`3cf49f2`) | 40 |
| and 150 ms more tolerance for heartbeats during a backlog, and the 1 s check (`fc3778c`) | 27 |
| and the probes of a hedge sent when it is due (`2967c4d`) | 0 |

The last was a plain bug: the next probe was chosen before the hedge had selected its gateways, so the second hedge left 500 ms late.
The model test had passed, because there a wave of unanswered probes happened to trigger it.

More hedges cost time. On Zen 5 about 1,600 attempts precede the deadline for 600 submissions, and the median receipt stays above 2 s.
We prefer that to a lost submission.

## What remains

A gateway that fails after the last hedge, or after the deadline, still loses the attempts that it has not certified. Closing that
gap needs a protocol change: a standby attempt that a second gateway stamps on arrival and forwards only if the first goes silent.
It was not built.
