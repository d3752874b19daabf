# A load generator that explains its runs and sends like real banks

## Problem

The first run at the target size needed three scripts, a sampler on each of 125 machines, a shared directory that those machines did not have, and 16 minutes of proving on 600 cores.
Its table was assembled by hand. The generator also flattered the product: it had no processors, one round trip for everybody, and links without slow start.
A prototype with a separate delay line had shown that a proof above 14.5 KB costs a third round trip, and that batches on one connection take 2.3 s.

## Proofs

A cached proof was named by a hash of its model's weights. So each start trained or read every model, and a processor type that trained other weights missed the whole cache.
Each proof also had its own prover and verifier, which under proof version 3 would each have computed the benchmark's table, at 0.7 s.

| Option | Result |
| --- | --- |
| Name by the weights, and make training bit-exact | Not tried: every later change of the trainer would discard 15 core-hours |
| **Name by the inputs of training, and verify at each start** | 30 proofs on 500,000 rows that were made with AVX-512 are accepted with AVX2 in 3.2 s and 157 MB, including the rows and the table |
| Trust a format version instead of verifying | Not tried: an unreleased format changes without a new number |

Training takes about 12 ms of a proof's 4.8 s. Two proofs of one bank can now be of different weights, if they were made on different processors without the `models` directory. That matters only for a holdout's
registration, so the generator compares their commitments.

At the target's size, a host's validator has its tables 4.3 s after the command starts, on four cores. A generator with one forest is ready after 2.4 s with AVX2, and has 162 MB.

A proof's length follows the forest's padded shape. Two trained trees and 998 empty ones on 256 rows give 14.5 KB for 0.7 CPU-s.

## The breakdown

It is a pure function of a file of observations, so a mistake in the analysis costs no second run on 100 machines. That file is written before the final reads.

- **Shares are per host, and not per validator.** Idle and stolen time belong to a machine, and one definition then serves one machine and many.
- **"Kernel, other" is the remainder of the wall clock.** Threads' run times are exact, but `/proc/stat` samples busy time at timer ticks.
- **Sending** is the system time of the connection threads. Interrupts cannot be attributed.
- **The old sampler stopped with the faults,** at T + 30 s, before a slow round's report. It now has its own thread.
- **Send lag does not show a starved generator,** because the simulated links' timers can be late while requests start on time. A task that sleeps for 10 ms measures that directly.
- **The limit of a report** counts from the last saved request. Earlier tables assumed one at T, which gives 1.1 s at the target instead of 1.0.

Results are pushed to generator 0, which spares a list of 100 addresses. Each generator keeps an empty connection open, so a dead one costs 5 s instead of a timeout of minutes.

A rehearsal with 12,000 banks, 40 generators and 4 validators on loopback addresses of four cores had a receipt p99 of 0.62 s, and then showed the report at T + 152 s. That was the generators' fault. The reads of results exhausted the
28,232 local ports of their one address, and 60% of their time went to `__inet_hash_connect`. The breakdown named all 40 as starved. A lack of ports now invalidates a run, as a lack of descriptors does.

## A processor's uplink on several generators

| Option | Result |
| --- | --- |
| All banks of a processor on one generator | 1,200 banks need 120,000 connections today. It suits a client that shares them. |
| Divide the rate among the generators | With 100 generators, a submission of 1.5 MB would take 1.2 s on an idle link instead of 12 ms (calculated) |
| **Each adds the others' scheduled uploads to its queue** | Exact for first sends, because the load is open-loop. It misses the others' retries. |

## Real TCP

The kernel at hand has no `netem`. One namespace with an address-swapping delay line, as in the prototype, cannot tell which validator sent a packet, so it has no regions and no partitions. Each validator therefore has
its own namespace and TUN device. Banks still use the swap, which lets them keep the product's connector and gives each its own address.

Each row is a request and then a certificate, at 250 ms with CUBIC. The prototype's figures span three runs with TLS and a validator. The switch's are of plain TCP, from
`cargo test --release -p zkpot-bench -- --ignored --nocapture`, on four cores of a machine with a load average of about 100.

| p50 / p99, ms | Prototype | Switch |
| --- | --- | --- |
| 13.5 KB | 508 to 510 / 514 to 517 | 504 and 513, one request each |
| 15 KB | 759 to 760 / 767 to 772 | 756 and 762, one request each |
| 600 submissions in 2 s, in batches of 10 on one connection | 1,574 to 2,340 / 2,342 to 3,218 | 1,779 / 2,541, the medians of 17 runs |

Fourteen of those 17 runs were within 20% of the prototype's range. The others had a p99 of 4.2, 9.5 and 10.7 s. With the product's client and four validators, `slow-start.toml` has a median of 515 ms for proofs of 4.6 KB,
and 771 ms for those of mostly 16.7 KB.

A repetition at a load average of 150 gave 508 ms, 753 ms, and 1,579 / 2,327 ms as the medians of nine runs. Seven of those were within 20%, and two had a p99 of 4.2 and 4.4 s.

- **Wrong guess:** that the slow runs were CUBIC leaving slow start because of the switch's jitter. A higher priority for its threads did not remove them. In three runs of 2.9 to 3.7 s, `ss` showed an untouched slow-start
  threshold, and the sender limited by the *receive* window for 39 to 62% of the time. So a processor's shared connection also needs a large receive buffer at the validator from the start. The slowest runs were not inspected.
- **Wrong guess:** that a new namespace uses CUBIC. It inherits the machine's algorithm, which was BBR. With it, those proofs of 16.7 KB had a median of only 567 ms. The routes now name the algorithm.

## Two false alarms

**A slow backfill counted as a lost proof** after 30 s, although 12,000 proofs take 32 s at 250 ms. A longer timeout would move the false alarm and delay every true one. The 30 s now restart while the validator's count of verified proofs or its
backfilled round advances. They do not restart once it claims to be complete, or after as many steps as the ledger has transactions.

**A request to a single validator recorded any inclusion proof as `saved`,** so a liar's corrupted one was a violation of the client. Ignoring bad evidence would have hidden a correct validator that serves it. It is now
recorded as `false_evidence`, which is a violation unless that validator is Byzantine. An `Admitted` certificate, which had excused the call from the check of refusals, is verified too.

| One run each, on four validators | Violations with release 0.4.2 | Now |
| --- | --- | --- |
| One misses a round of 6,000 proofs, and backfills it at a round trip of 1 s | 4 | 0, after final reads of 62 s |
| 200 duplicates after the record is final, of which 50 reach a validator with `corrupt_reads` | 50 | 0 |

## CPU quota

Cgroups need privileges, and a process that changes its cgroup escapes some supervisors. A fixed cycle of SIGSTOP and SIGCONT gives a process with four threads four times its quota, and stops an idle one. The fault reads the process's CPU clock
every millisecond, and stops it only when its credit is spent.
