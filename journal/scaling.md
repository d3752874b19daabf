# 12,000 banks on 4-core machines

## Problem

`banks-12000` sends 320 submissions a second for 30 s, and pauses the 10 busiest validators halfway. The target was a receipt
p99 of 1 s and finality within 3 s. [Scaling](performance-0.1.md#scaling) has the machines and the roofline. We sampled each
thread's CPU time and each validator's histograms every 5 s. Each row is one run, and the machines are shared, so only large
differences mean anything. No run had a violation.

| Run | Version | Generators | On-time missing, of 11,698 | Receipt p99, ms | Finality, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | first | 1 | 7,699 | 33,215 | 21,732 |
| 2 | X25519, later probes, rule A12 | 1 | 332 | 20,019 | 7,058 |
| 3 | 2 with the vector verifier (not shipped) | 1 | 0 | 742 | 968 |
| 4 | 2 with a bounded A12 and rule A13 | 1 | 232 | 10,461 | 6,048 |
| 5 | 4 with batches | 3 | 0 | 1,913 | 1,935 |
| 6 | 4 | 3 | 7 | 8,065 | 6,148 |
| 7 | 5 with fewer hedges under a backlog | 3 | 0 | 2,007 | 1,735 |
| 8 | the same | 3 | 0 | 1,297 | 1,299 |
| 9 | the same | 3 | 0 | 1,438 | 1,364 |

## The bottlenecks, in order

**TLS handshakes.** In run 1 the validators were half idle and saw 55 submissions a second. The load generator spent its
cores on P-384 handshakes, and lost 2 to 3 of 8 vCPUs to other guests in a later sample. Runs from 2
on used another machine for it, so the client's changes have no figure of their own here.

**Starved proofs.** Rule A12 queued a proof last at 9 of 31 validators. In run 2 the queues never emptied, so those proofs
never ran. That is harmless until 10 validators pause and the others' votes are needed: submissions from that moment waited 20 s
and got `no_quorum`. Run 3 had spare CPU and still a worst receipt of 12.5 s.

- Promoting those proofs when a validator becomes suspected would miss one that sends heartbeats but no votes.
- A bounded delay alone makes a slow validator verify in order of arrival, so it meets the fault with its whole backlog.
- We chose both a bounded delay and rule A13, which moves a proof last only once it is admitted. The two were not timed apart.

The worst receipt of a run then follows its backlog: 8.3 s in run 6 and about 2 s in runs 5 and 7 to 9.

**The load generator again.** In run 4 its probes slowed, which caused more probes, and first attempts left 3 s late before any
fault. Real banks do not share a processor, so `run` now splits them among machines. Run 6 repeats run 4's validators with three.

**Verification.** A machine had about 2.2 vCPUs left for it, and the slower ones needed 7 to 9 ms per proof. Batches
([batch verification](batch-verification.md)) are the change between runs 6 and 5.

## Closing the gap

We believed that the slowest machines were a few percent short of CPU. A second series, on one set of 31 new machines, added a
profile of each and the clients' trace. The rows are cumulative, with one run each; run 11 came first. None had a violation or an
on-time submission missing.

| Run | Version | Receipt p99, ms | Finality, ms | Missing of the 301 in the last second | Catch-up, s |
| --- | --- | --- | --- | --- | --- |
| 10 | as in 7 to 9 | 1,789 | 1,857 | 23 | 34 |
| 11 | [faster benchmark sums](verifier-performance.md#a-second-pass) | 880 | 1,089 | 35 | 35 |
| 12 | [overflow threads](saturation.md), and batches in catch-up | 4,603 | 4,928 | 67 | 27 |
| 13 | single hedges in the last second, and later probes | 986 | 1,187 | 16 | 32 |
| 14 | no dead band in the overflow thread limit | 591 | 896 | 9 | 29 |

The release, with further changes to the overflow threads, then had a p99 of 662, 780 and 682 ms on 31 other machines (runs 15 to 17).
Single runs on shared machines cannot apportion that: the verifier's few percent hardly explain all of the step from run 10 to 11.

**Hedges before the deadline.** In run 11 the live machines had 0.06 to 0.84 cores idle, and from the fault until the last second
no receipt took 700 ms, except those caught by the fault itself. The tail was the last second. The client hedges after a third of
the remaining time, which there is less than a healthy admission of 350 ms. So every bank raised its attempts to 11, each of which
is sent to 30 validators. The last half second averaged 12.9 attempts per submission, and 2.6 in run 14.

Such a submission now uses the single hedge of a backlog. One that starts 0.9 s or more before the deadline keeps its schedule,
because it has to reach f + 1 gateways in time. In run 10, where admission took 500 ms, the surge began among those.

The client also probed 10 more gateways 60 ms after every attempt. It now probes one, and the others when the attempt is overdue.
That showed no gain in the API threads during the fault (0.1 cores before and after), probably because most banks then find their
first choice paused and probe several anyway. The two client changes were not run apart.

**The overflow thread limit** fell below a CPU share of 0.4, and rose only above 0.7. In runs 12 and 13 machines with a growing
queue left 0.4 or more cores idle. Other threads take about 1.6 of the 4 cores, so by our estimate a third or fourth verifier gets
0.5 to 0.7 of one, and a limit that had fallen stayed low. It now rises at any share from 0.4.

**Not built.** All point decompression on the consensus thread is 0.07 cores, of which cached keys would save half: 1% of a machine.
No allocator or TLS cipher function reached 0.01 cores.

## What remains

Catch-up has one thread on 4 cores, so batches shortened it only from 34 s to about 30. More threads would compete with receipts when
validators rejoin during a burst. About 30 submissions that are in flight at the fault take 0.7 to 2 s, the slowest because their hedges go to
gateways that answered a probe just before they were paused.

## Wrong guesses and mistakes

- We attributed the tail of runs 7 to 9 to verification without looking at when the slow submissions started. In run 10, which
  repeats them, almost all started in the last 1.5 s.
- We expected the busiest gateway's consensus thread or egress to saturate first. The thread stayed under 0.35 cores
  ([hot gateway](hot-gateway.md)).
- The first runs of `validators-100` and `churn-wan` reported thousands of violations. They had started while the previous run's
  validators, with the same keys and ports, still served its ledger; in the first, the history has successful reads from before
  its own validators started. With separate ports, two runs of each had none. Their p99s were 267 and 262 ms, and 232 and 282 ms.
- The aged-ledger test first reported 136 bytes per round, because it did not descend into the log's directory.
