# Overload adds no work

## Problem

Two loads cost on-time banks their round, although the hardware could have served them.

- **A slow validator in an exact quorum.** In a stress test of release 0.4.2, with 15% of a core and 12,000 banks, 7,014 were lost, and 255,000 connections were opened instead of 36,000.
- **A starved sender.** At full size, a machine with 480 banks whose hypervisor took half its time opened 600,000 connections instead of 75,000.

Both had one cause. Timeouts measured wall time, and each one abandoned a connection and sent the proof again. A processor also needed one connection for each submission and validator.

## Design

| Decision | Why | Rejected |
| --- | --- | --- |
| Links share three streams: proofs, certificates, notices | TCP cannot reorder, so small frames need their own connection. The third lets the notices' stream stay unwritten across the deadline. | One stream with priorities: the kernel's buffer still holds megabytes. |
| A request is encoded 48 KB at a time | The proofs stay shared, and a paused validator pins one chunk and a queue of 16 MiB of shared bytes. | A whole frame for each validator is 118 MB for one batch. |
| A notice that a ping follows applies to the key's other streams | Release 0.4 reads the same two frames, and ignores the notice. | A new frame would close its stream. |
| Silence opens one spare, and closes nothing | The first connection holds the arrival time and the position in the validator's queue. | Timeouts that double still repeat the proof. |
| No spare while the kernel shows acknowledgements | That separates a slow validator from a dropped connection at no cost to either. | Progress frames cost a slow validator a packet for each waiting bank. |
| The client's clock stands still while its timer is overdue | It needs no global state, and a healthy process sees no difference. | Limiting handshakes in the process: paused validators would hold the permits. |
| A validator that is behind starts four handshakes in each turn of its scheduler | Otherwise a backlog advances in lockstep, and nothing completes until nearly everything does. | Refusing them loses their arrival times. |

## Measurements

All runs are on a shared 32-core machine that was also compiling, so the same CPU time did up to a third more work in one run than in another.
*Before* is the commit before this work, because the load generator of release 0.4.2 has no `cpu_quota`. A run's validators had two cores, and its generator one.

### A slow validator

This is `workloads/slow-quorum.toml`, with 3,000 banks that start 40 s before the deadline. Each cell has two runs, and the two versions ran at the same time. No run lost a submission.
The capacity was about 130 to 155 a second. The bytes are those that the slow validator received.

| Offered, a second | Receipts a second, before | After | Bytes per submission, before | After |
| --- | --- | --- | --- | --- |
| 91 | 89, 91 | 90, 91 | 5,502, 5,503 | 5,502, 5,503 |
| 195 | 108, 155 | 133, 157 | 5,985, 5,501 | 5,502, 5,501 |
| 390 | 63, 105 | 103, 136 | 7,139, 6,903 | 5,501, 5,512 |
| 1,300 | 86, 115 | 120, 146 | 6,378, 6,078 | 5,511, 5,511 |

Against the same series' rate at 195 a second, the throughput is now 78 and 87% at three times the capacity, and 90 and 93% at ten times. It was 58 and 68%, and 80 and 74%.
The aim of 90% is not shown. The noise is as large as the gap, and the bytes show no repeated work. [Simultaneous runs](burst-sharing.md#overload) later met it.

Single runs with 7% of a core, and all banks within 6 s, show the steps. That work does not fit before the quota ends, 30 s after the deadline.

| Version | Lost | Receipt p50, s | Connections, with the refused ones of the dead validator |
| --- | --- | --- | --- |
| Before | 0 | 42.8 | 67,815 |
| No timeouts, a spare after 4 s, postponed by the validator | **429 and 294** | 43.0 | 58,845 |
| No spare while the bytes are acknowledged | 0 | 43.1 | 54,862 |
| Four handshakes in a turn, and a scan that stops at 16 waiting sockets | 0 | 30.7 | 41,731 |

The last two changes were not measured separately. In a profile before them, the consensus thread took 18% of the slow validator's time, mostly for the scan.

### A starved sender

This is `workloads/starved-sender.toml`: 400 banks with 8,800 lasting connections, on a share of one core. Each row is one run.

| Share | Version | Lost | Receipt p50, s | Connections | Record, s after the deadline | Generator's CPU time for a receipt |
| --- | --- | --- | --- | --- | --- | --- |
| 6% | Before | 127 | 75.7 | 51,455 | 61.1 | 39.9 ms |
| 6% | After | 5 | 19.2 | 17,140 | 11.4 | 7.6 ms |
| 3% | Before | 350 | 78.5 | 50,468 | 60.6 | |
| 3% | After, but without slack for reads | 141 | 44.4 | 21,234 | 40.9 | 15.8 ms |

The profile at 3% is flat. The banks that are still lost are slower than the submitter timeout, which the record no longer waits for. The checker reports them under `delivered_is_recorded`.
The banks' submissions still advance in lockstep, and their results arrived only after 47 s. That is not traced.

### Slow start

This is `workloads/processor-slow-start.toml`, with real TCP at 250 ms. Each cell is the receipt's p99 in one run, against a limit of 0.5 s.

| Sender | 600 proofs in 2 s | In 27 s |
| --- | --- | --- |
| CUBIC, no padding | 1.58 s | |
| CUBIC, padding | 1.61 s | 0.54 s |
| BBR, padding | 0.73 s | 0.82 s |
| CUBIC, padding, `tcp_slow_start_after_idle=0` | 0.56 s | 0.54 s |

Padding alone gains nothing, because Linux resets an idle window. In a prototype, BBR alone gained nothing either (2.33 s against 2.34), and 16 connections gave 1.3 to 1.5 s.
Four warmed connections gave 0.55 s there, which one now reaches. BBR's slower steady state is probably its probe of the round trip every 10 s.
A program can select BBR, and cannot change the setting. So a processor selects BBR only if the setting is wrong, which lowers the worse of the two figures, and prints a warning.
The runs selected BBR by route; the socket option was not measured. Lone banks keep the host's algorithm, because BBR paces short proofs.

The padding doubles with each answered ping, and stops once a burst takes three round trips. A fixed 8 MiB for each of 100 validators would occupy 1 Gbit/s for 7 s.

## Wrong guesses

- **One spare seemed harmless,** since a validator that is behind postpones its handshake. But the spares, and the closed ones that they replaced, filled the queue before their ClientHello was read.
  It evicted 1,088 connections, and the run lost more banks than the old client. Work is best not sent at all.
- **A detached notice seemed to protect a request from a pause.** An independent, model-run test showed that it does not: the pause looks like the client's delay, and the request can be read before its notice.
  The stream of the proofs must not be written after the deadline either.
- **A second trial after 4 s** would have hidden a validator that ignores the first, but sent two more proofs on a slow link with four validators. Its delay now depends on their number: 8 s with four, and 1 s from 32 on.

## Open

- Beyond `max_pending_proof_bytes` a validator still answers `overloaded`, and the proof comes again. Pausing the streams would let invalid proofs block valid ones.
- The pause of streams before an eviction (`http/backpressure.rs`) has a unit test, and no measurement. HTTP requests are still evicted.
- A stuck bank reconnects to a dead validator once a second. Those are most of the connections beyond one for each validator.
