# Receipt latency

## Roofline

One submission, 31 validators on one 32-core machine, 16 submissions a second.

| Resource | On the critical path | In all | Bound |
| --- | --- | --- | --- |
| verifications | 1 | 31 | 9 ms alone on Zen 3 (6 on Zen 5), but 16 ms when all 31 run, as if two virtual cores shared a core |
| fsyncs | 2 | 62 | about 2 ms each |
| round trips | 4 to the gateway (TCP, TLS, probe, attempt), 2 to a quorum | 120 peer messages | 2 x 80 ms on the WAN workload |
| signature checks | 42 single, 2 batches of 21 | 33 batches | about 3 ms |
| gateway egress | 30 x 12.7 KB | 1.7 MB/s at the busiest gateway | negligible |

So an undisturbed receipt takes about 25 ms on Zen 3. Each submission also occupies the whole machine for about 19 ms, which bounds
the rate at about 53 a second. At 16 a second that is a queue with 30% utilization, in which one submission in a hundred waits
for two to three others: a p99 near 70 ms. **A p99 of 50 ms needs the faster verification of Zen 5, or a machine per validator.**

Measured on Zen 3: p50 31 ms, p99 64 to 103 ms depending on the run, saturation between 48 and 80 a second.

## Where the slowest 1% spent their time

Mean milliseconds in `short-burst` (320 submissions) on Zen 3. A stage ends when a quorum has passed it.

| | Probe | To the validators | Queue | Verify | Fsync, votes | Certificate, acks | Client | Total |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before, faster half | 5.0 | 2.8 | 2.3 | 19.8 | 2.9 | 5.2 | 6.7 | 45 |
| before, slowest 1% | 35.0 | 6.4 | 3.9 | 39.8 | 4.7 | 9.5 | 11.6 | 111 |
| after, faster half | 2.2 | 2.1 | 0.5 | 16.1 | 3.3 | 5.3 | 1.2 | 31 |
| after, slowest 1% | 7.8 | 4.8 | 22.3 | 29.0 | 14.4 | 25.7 | 3.5 | 107 |

The expected suspects, disk and signatures, were small. 40% of the tail was in the client. The "after" rows come from a host whose
other tenants took about 7% of the CPU time, against under 1% before, so their tail is not comparable.

## Each change by itself

Every cell is one run, with a p99 that is the fourth-slowest sample; two identical runs gave 97 and 103 ms. Only differences of p50,
of a stage, or of a count are reliable. `experiments/receipt-path/` has the code of every variant.

**Added alone to the untuned code** (quiet host), p50 / p99 in ms:

| Variant | Result | Decision |
| --- | --- | --- |
| none, twice | 50 / 103, 50 / 97 | |
| one verifier thread | 35 / 81 | kept, as one thread per 4 queued proofs, the same thread first |
| verifiers at nice 5 | 48 / 80 | kept |
| 9 validators verify at idle priority | 45 / 93 | became rule A12 |
| write while verifying | 40 / 100; its stage fell from 2.0 to 0.3 ms | dropped: the log would hold unverified proofs, and a restart would have to tell them apart |
| zero-filled log | 48 / 98; 0.6 ms per fsync | dropped |
| verifiers under `SCHED_IDLE` | 47 / 97 | dropped: it only moves the wait, and any other process starves them |
| 0.3 ms time slices for the other threads | 52 / 104 | dropped |
| one network thread | 50 / 109 | dropped |

**Removed alone from the tuned code** (noisy host):

| Variant | Result | What the change gains |
| --- | --- | --- |
| nothing removed | 36 / 103 | |
| P-384 instead of X25519 | 37 / 113 | the probe: 4.1 to 2.2 ms, and 28 to 8 ms in the slowest tenth |
| nice 0 | 37 / 140 | 9 ms in the slowest tenth |
| a thread per queued proof | 37 / 101 | nothing measurable, so the gain above probably came from reusing a warm thread, not from the order |
| no A12 | 35 / 94 | nothing at this load; it is meant for backlogs, see [scaling](scaling.md) |
| the other 10 probes at 30 ms instead of 60 | 34 / 101 | nothing once handshakes were cheap |

The lower priority of warm-up and backfill, and the larger descriptor table, were not measured by themselves. One code generation
unit for the curve library, and thin LTO, changed verification by less than the noise (5.2 to 7.4 ms on a loaded Zen 5).

**A wrong first fix.** A profile showed P-384 arithmetic in every handshake. Putting X25519 first made it no faster: a rustls server
selects P-384 whenever it is offered, and asked for a second hello. Our clients now offer nothing else.

## Trade-offs

**Verifying before forwarding** gave 48 / 109 ms against 36 / 103: one more verification on every receipt. It stays off.

**Hedging, or several gateways at once.** `short-partitions` cuts off the 10 busiest gateways five times in 20 s:

| Policy | p50 / p99 (ms) | Receipts over 100 ms | Attempts |
| --- | --- | --- | --- |
| hedge after 60 ms + twice the expected time | 41 / 242 | 52 | 418 |
| **the same, avoiding gateways with overdue heartbeats (rule F4)** | 39 / 219 | 19 | 348 |
| F4, and 20 ms instead of 60 | 37 / 158 | 9 | 358 |
| F4, and three attempts at once | 37 / 126 | 12 | 966 |

F4 costs no message, and shortens the time in which a cut-off gateway attracts banks from 750 ms to at most 280. With one partition
in three rounds, the remaining hedges are far under 1% of the receipts. Three at once win when partitions are frequent, and cost no
latency at 16 submissions a second (34 / 76 ms), but the next section shows what extra attempts do near saturation. The 20 ms
floor would also send 10 more probes for every ordinary receipt.

## 600 submissions in two seconds

That is five times the machine's capacity. The baseline lost 80% of them, although validators had time to verify all: slow probes
started further waves of probes, the near deadline raised every bank to 11 attempts, and 248 verifier threads starved the
handshakes. The first attempts left after the deadline.

| Variant, Zen 3 | Missing of 600 |
| --- | --- |
| baseline | 484, 484, 478 |
| the changes above | 432 |
| and verifiers at nice 15 | 324 |
| and one verifier thread instead | 249 |
| **nice 15 beyond the first thread; no new wave while f + 1 probes are unanswered; one hedge if every gateway has a backlog** | 0, 104, 0 |

The price: during a backlog a bank makes two attempts before the deadline, so two failed or Byzantine gateways in a row lose it the round.

That did not solve it. On Zen 5 the first of three rounds lost 38, whose first attempts left over a second late. We guessed at the
growth of the load generator's heap. The cause was the scheduler: see [saturation](saturation.md), which also replaced the overflow
threads' nice value and the single hedge.

## The release against the roofline

Three runs of `burst` on Zen 5 at `0674a16` had a p99 of 38, 49 and 56 ms, with a p50 of 22 to 25. The slowest receipts fall at the same
offsets in different runs, which points to clusters of arrivals: the queue of the roofline. Its length seems to
follow the speed of the shared host: the second run had its 18 slowest receipts all in one round. So the 50 ms target has
no margin. The remaining lever is verification itself; the vector verifier in `experiments/` is 37% faster, and is
not shipped because the verifier's group operations stay on one reviewed library.

At `546e201` the same machine gave 54, 35 and 50 ms. `churn` gave 36, 42 and 41 ms at `0674a16`, and 67, 55 and 41 at `546e201`; the first of
those followed a full build and overlapped other light work. The commits do not differ on the receipt path.

An earlier comparison with the baseline, at `cd1a562` on Zen 3, used `short-churn`: a p99 of 193, 192 and 184 ms against 90, 94 and 118.
