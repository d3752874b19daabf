# Floods and rejoining validators

## Problem

A few flooding members must at most double the others' p99, and ten validators that rejoin must not delay receipts. `flood` had
shown 232 ms and `rejoin` 150 ms, on a loaded machine and without a control. Nothing limited a member's rate.

The workloads are in `experiments/receipt-path`. Unless a table says otherwise, a figure is one run on an otherwise idle Zen 5, with 320
receipts per round, so a p99 is the fourth slowest.

## What the floods cost

| Workload, before any change | Requests a second | Others' p50 / p99, ms | Where the time went |
| --- | --- | --- | --- |
| `short-flood` | 1,500 at 31 validators | 20 / 40 | nowhere: the 232 ms had been the machine's other load |
| `short-heavy-flood` | 12,300 at 31 validators | 22 / 252 | the flood's first 0.9 s; later receipts took at most 50 ms |
| `concentrated-flood` | 20,000 duplicates and their probes at 4 validators | 1,444 / 5,135, and 30 of 276 missing | not profiled; the load generator also fell 0.6 s behind |

A duplicate costs the gateway's consensus thread two signature checks and a hash of the proof. Attempts waited for that thread in order of
arrival, so an honest one waited behind the whole flood.

## Quotas

| Question | Options | Choice |
| --- | --- | --- |
| Whose quota | the transaction's sender; the source address; the TLS key | The key. The sender is unknown until the signature check that the quota must save, and banks can share an address. |
| Attempts past the rate | delay; close the connection; refuse | Refuse, after reading the body. A delay or a close makes an open-loop client connect again, and a handshake costs more than an attempt. |
| Polls and reads past the rate | refuse; delay; serve at a low priority | Move the connection's task to a runtime with one thread at nice 10. Refusing a poll costs as much as answering it, and an audit must not fail. |
| A flooding validator | ignore it after invalid messages; pace its connections; shrink its window | Shrink the window to one message once it exceeds a share of the thread's CPU time. Valid replays cost as much as invalid messages, and pacing would cap a hot gateway even on an idle peer. |

The rejected options were not built. The background runtime and the peers' share have tests but no figure of their own: no workload isolates them.

With the quota, `concentrated-flood` gave 13 / 26 ms and missed nothing, and its control 15 / 29 ms. Of the 200,000 duplicates, 192,300 were
refused. We took that for the solution, but a slower machine did not confirm it. These are alternating runs on Zen 3, and the later commit also has other changes:

| Three runs each | `9f39601`, before | `7709794`, after |
| --- | --- | --- |
| control, p99, ms | 55, 55, 49 | 49, 93, 52 |
| flood, others' p50, ms | 1,499, 945, 323 | 2,212, 89, 25 |
| flood, others' p99, ms | 5,099, 3,611, 3,208 | 7,920, 1,024, 656 |
| missing of 276 | 29, 33, 0 | 43, 0, 0 |
| load generator's lag, p99, ms | 494, 194, 84 | 751, 18, 2 |
| violations | 0, 0, 0 | 7, 0, 0 |

So the target is missed at this rate. The likely cause is the loop that the next section profiles: a late answer makes an open-loop flood open another
connection, and a TLS handshake precedes the quota, because it is what proves the key. The honest banks also share the overloaded generator's process.

The seven violations were not kept, so we repeated the workload on one 8-core machine at `0674a16`. At 4,000 and 5,000 duplicates a second the others' p99 was 502 and
350 ms. From 6,000 on the generator fell over a second behind and submissions were missed. Three of eleven runs had violations, 41 in all, and each was `late_is_refused`: a late
attempt had no answer within 5 s. In those runs, 3,348 of the 3,357 attempts that stayed unanswered that long were the flooders' own.

Not tried: moving handshakes to the background runtime once one source address exceeds a rate. Banks behind one address would share that rate, as all do in these workloads.

## The start of a heavy flood: not solved

| `short-heavy-flood` with | Others' p50 / p99, ms |
| --- | --- |
| no change | 22 / 252 |
| quotas | 21 / 145 |
| also background verification under `SCHED_IDLE` | 31 / 348 |

The differences are noise. In each run the slowest receipts began in the first 0.9 s, and the later ones took at most 67 ms. No quota acts here, because
each bank sends each validator only about 50 requests a second. A profile in steps of 250 ms showed three phases:

1. The ten banks' first proofs arrive together, and 31 validators verify them on the same cores: 11 cores. Each bank's duplicates reach all
   gateways, which each forward the proof and collect their own receipt: 10 more cores.
2. Answers are late, so the open-loop flood opens new connections. The handshakes take about 8 cores for half a second, and an honest
   bank's probe takes 100 to 250 ms.
3. The demoted proofs take 12 to 17 cores for a second, and delay nobody.

We had expected the third phase to be the cause. Two rules were aimed at the first, and together changed nothing in a 5 s version of the
workload (slowest receipt 408 ms before, 457 ms after):

- A proof is demoted while its sender's earlier one is unverified. It is kept, because it bounds what a bank can put in front of others to one proof.
- A gateway does not forward a proof that another gateway has already sent it until its own verdict. It also delays hedges, so it
  was dropped (`second-gateway.patch`).

The first phase is work that the limits allow, multiplied by 31 on one machine. Separate machines were not measured.

## Rejoining

| `short-rejoin` with | Second round's p50 / p99 / max, ms | Start to current, ms |
| --- | --- | --- |
| no change | 22 / 53 / 80 | 737 |
| the verifier's tables built on one thread, during recovery | 21 / 47 / 112 | 234 |
| also the first dials spread over 300 ms, and backfill under `SCHED_IDLE` | 23 / 56 / 80 | 290 |

The first round, with 21 validators, had a p99 of 31 to 37 ms. The two slowest receipts of each run came within 100 ms of the ten process starts, and the
next ones during warm-up and backfill. So catch-up still delays some receipts on a shared machine, and neither change has a measurable effect on that.

What did improve is the start. It used to wait for 1.3 CPU-seconds of tables that recovery does not need. In exchange, after a restart of
all validators the first receipt waits for one thread to build them instead of four. The same alternating runs on Zen 3:

| `short-rejoin` | Before | After |
| --- | --- | --- |
| start to current, ms | 1,201, 1,128, 1,315 | 268, 330, 378 |
| first round's p99, with 21 validators, ms | 93, 88, 79 | 97, 83, 75 |
| second round's p99, with the catch-up, ms | 80, 95, 114 | 86, 94, 122 |

## A wrong refusal

With exactly 21 validators up, a bank over its limit got `no_quorum` and retried until the deadline. The first decline left no quorum and ended the
attempt, but a gateway passed `submission_limit` on only after f + 1 declines, so that faulty validators could not invent it.

Waiting for more declines is not enough. A demoted bank's invalid proofs count only at their gateways, so as few as one validator may be at the limit.
A decline therefore carries the eight headers that the bank signed, and one proves the reason.

Reading that code showed the opposite error too. A gateway refused a sender's 65th attempt with `submission_limit`, and one Byzantine decliner
could make an honest bank use them all. That refusal is now `overloaded`.
