# 12,000 banks on 4-core machines

## Problem

`banks-12000` sends 320 submissions a second for 30 s, and pauses the 10 busiest validators halfway. The target was a receipt
p99 of 1 s and finality within 3 s. [Scaling](../docs/scaling.md) has the machines and the roofline. We sampled each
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

## What remains

The slowest machines are still a few percent short, so a backlog of 1 to 2 s builds up while exactly a quorum is left. The vector
verifier would close the gap, at the price of trusting it. The consensus thread decompresses all 21 keys of each certificate
again; by the profile, caching them would free about 1% of a machine.

Catch-up verifies singly on one thread, which is why a paused validator takes over 30 s to report the round. It could use batches.

## Wrong guesses and mistakes

- We expected the busiest gateway's consensus thread or egress to saturate first. The thread stayed under 0.35 cores
  ([hot gateway](hot-gateway.md)).
- The first runs of `validators-100` and `churn-wan` reported thousands of violations. They had started while the previous run's
  validators, with the same keys and ports, still served its ledger; in the first, the history has successful reads from before
  its own validators started. With separate ports, two runs of each had none. Their p99s were 267 and 262 ms, and 232 and 282 ms.
- The aged-ledger test first reported 136 bytes per round, because it did not descend into the log's directory.
