# Fixed workers over one queue

## Problem

Release 0.1 had three adaptive pools, which read `/proc` and repeated jobs because 31 validators shared one test machine
([saturation](saturation.md)). Direct admission added two jobs. Each validator checks a certificate of 21 signatures per submission,
which at 2,560 a second would fill the consensus thread by itself. And rewarded proofs are verified again on dalek, at ten times the cost.

Local figures are from a 32-core Zen 5 with a load average of 40 to 120, one run each, so only large differences mean anything.
"Cluster" is 31 machines with four hyperthreads each.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| Clients' signatures | on the API threads; their own threads; the proofs' workers | The workers. A signature costs 20 µs alone and 7 to 10 µs in a large batch, and requests accumulate only while the workers are busy, so no timer is needed. |
| Peers' signatures | the workers; the connection's task | The task. That keeps a connection's order for free, and no ballot waits behind a batch of proofs. |
| Order of awaited proofs | by size; by arrival | By arrival. A bank has at most one, and a quorum completes soonest if all validators use the same order. |
| Large models | a second pool; a bound on a batch | A bound of 416 KiB of proofs, because the time is linear in the length. |
| Background classes | strict priorities; turns | Turns. Demoted requests and backfill are both unbounded, and a starved request would delay `Closed`. |

The rejected options were not built. An attempt's signatures [later moved](burst-cpu-time.md) to the API threads.

## What the first version got wrong

On the cluster, `spike` had a p99 of 815 to 1,385 ms and `spike-12000` of 9 s. The API threads never had more than 0.96 cores, even with a
queue of 3 s, so on-time requests were stamped late.

- **Every early proof is a leader.** The first version confirmed the best k so far on all but one worker, about k (1 + ln(n / k)) proofs in
  random order. Now one proof is confirmed at a time, only while all workers are idle, and only among the best k m / n after m of n banks.
  The price is at the record: whatever remains takes about 5 ms per rewarded proof, and every tied winner is rewarded.
- **Strict priority for requests** lets one worker run tiny batches indefinitely. Requests and awaited proofs now alternate. This and the
  previous change have no figure of their own.
- **The API's share.** We suspected a lock. Scheduler statistics showed runnable threads instead. One validator on two shared cores got 3,000
  banks within 0.3 s:

| | API, cores | Workers, cores | API backlog lasts, s | Receipt p50 / p99, ms |
| --- | --- | --- | --- | --- |
| workers at nice 5 | 0.6 | 0.4 | 1.5 | 1,963 / 2,213 |
| nice 10, the allocator setting and the changes above | 1.2 | 0.13 | 0.6 | 1,259 / 1,647 |

That was not the whole cause. On the cluster the API threads still waited 3 s for a core each second while they used 0.8: the kernel had
put all four on one core. With 5,100 banks in 2 s, one run each, set from outside the process:

| Variant | 21st handshake, p50 / p99, ms | Receipt p99, ms |
| --- | --- | --- |
| unchanged | 970 / 2,269 | 4,492 |
| API threads pinned, one per core | 321 / 1,264 | 5,151 |
| workers under `SCHED_IDLE` | 582 / 1,559 | 4,941 |
| **API threads and workers pinned** | 290 / 959 | 4,504 |
| API threads pinned, workers under `SCHED_IDLE` | 254 / 1,014 | 4,524 |

Pinning more than halves the wait before the stamp, which is what loses a round; receipts are bound by throughput. `SCHED_IDLE` adds
nothing to it, and any busy process would starve those threads.

## CPU time per submission

One validator, a new TLS connection for each of 3,000 submissions, 128 rows:

| Threads | µs | Of which | Prototype's floor, µs |
| --- | --- | --- | --- |
| API | 340 to 460 | about a third each in curve arithmetic and the kernel, a tenth in the allocator | 270 to 410, for bare rustls and hyper |
| consensus | 100 to 125 | over a third for the two signatures | 52 |
| storage | 20 to 50 | | |
| workers | 640 to 720 | the proof, the signatures and the confirmations | |

| Finding | Change | Gain |
| --- | --- | --- |
| Each inclusion proof hashed the whole record. | Keep the newest record's tree. | It had been 39% of the API's samples after an overloaded round. |
| glibc grew each thread's heap by one `mprotect` per allocation. | `mallopt` | 30,548 calls became 8 for 12,000 connections. The local CPU time did not fall; the calls take the address space's write lock, and page faults are slow on the cluster. |
| First writes to a page took a third of the API's time on the cluster. | Each API thread prefaults its share of 56 KiB per bank at the start. | About 90,000 faults became 21,000 for 12,000 connections. An idle validator then holds that memory. |
| A TLS alert to a client that had closed drew a reset. | Skip it. | 1 of 16 packets per connection |
| The kernel acknowledged the ClientHello separately. | `TCP_QUICKACK` off | 1 packet on plain sockets. With both changes the workload saved only one in all. |

We did not try another allocator, because it would also change the prover's memory use. Nor did we stamp requests with the kernel's receive
time: the handshake's queue comes first, and `Closed` could precede a request that is still unread.

With the tables built before `/ready` (B4), the first `128,128,128` model after a start, on validators with one core each, left the other banks'
receipts at 49 to 64 ms, against 33 to 37 ms in the next round. That was one run, a minute after the start.

## A lost request

hyper drops a request whose client closes, if the end of the stream arrives with the last bytes of the body. That would lose a bank that
crashes after sending. Our first two tests passed without the fix, because they sent the header and the body together.
