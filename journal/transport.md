# Peer transport and client limits

## Problem

A vote must not wait behind a proof, nor a proof behind catch-up. A paused peer must cost bounded memory and no latency. After a
partition or a restart a link must work again at once, because with exactly 21 validators up every link matters.

## Choices

These were decided by reasoning from the failures below; the alternatives were not built.

| Question | Options | Choice |
| --- | --- | --- |
| Priorities | One connection with interleaved chunks; QUIC streams; a connection per class | Three TCP connections. Interleaving cannot overtake bytes that are already in the socket buffer, nor a lost segment. QUIC took 83 µs for a 20 KB round trip against 35 µs for TLS over TCP in the measurement that preceded the design. |
| Direction | One connection per pair; one per direction | Per direction. It doubles the sockets (180 per validator, 594 with 100 validators), but needs no rule for simultaneous dials, and the sender alone knows what it may have lost. |
| Unit of failure | Each connection; all three | All three, so that one event makes the replica resend, and no resend is dropped because its connection is not open yet. |
| Full queue | Block; disconnect; drop and resend | Drop the new frame, and ask the replica to resend once the queue is half empty. Blocking let one slow peer stall Diem's others. Disconnecting would discard the progress that a slow peer has made. |
| Dead connections | Pings on every connection; the kernel | `TCP_USER_TIMEOUT` of 5 s and keepalives. The replica's heartbeats already detect a dead peer. The transport only has to keep TCP's backoff from outlasting a partition. A connection with a new boot id resets the link at once, which covers a power loss. |
| Large frames | A limit from the configuration; a fixed one | A fixed 256 MiB, since a validator that is behind does not know how large later records are. Only one frame above 4 MiB is received at a time, at 1 MiB/s or more. One faulty peer could hold that slot, so a budget with eviction [replaced it](safety-review.md). |

Each connection may have 32 messages or 4 MiB in the consensus thread's queue. Beyond that TCP slows the sender, so a flooding peer delays
the others by a bounded number of signature checks.

TLS uses self-signed certificates instead of raw public keys, so that the same code serves the API and curl can connect. rustls has
deprecated its ring provider for lacking a post-quantum key exchange. It was kept because the alternative was thought to need a larger C toolchain, and
every signature in the ledger is Ed25519 in any case. The first reason [was wrong](safety-review.md).

## Client limits

A semaphore on connections or buffered bytes bounds memory, but 64 stalled uploads of 1 MB would then block every bank. So every budget
admits the newcomer and evicts from the source address that holds the most.

The first limit was as many connections as the file descriptors allowed, 8,464 here. Opening 12,000 connections that stalled in the header
or the body took one validator from 27 MiB to 387 MiB, about 45 KB each, while a read still took under 8 ms. That is bounded, but above the
256 MiB target for 600 banks, so the limit now follows the number of banks. With 600 banks the same flood peaks at 168 MiB.

Reading the code again found a slow leak: the newest record is encoded once and shared, so it had no cost in the budget, and a client
that never finished reading could pin one more record each round. Responses now have the same time limit as uploads.

## Verifier threads

A verification cannot be interrupted, so a priority queue alone lets large models occupy every thread. Small models, large models and
catch-up have separate pools, the last at nice 5, and the kernel preempts. Threads start on demand: an idle validator has 8.

## Idle cost

One of 31 idle validators used 1.8% of a core and 31 MiB (20 s sample, on a machine with a load average of 69). About 70% of that was
in the network threads, for 120 heartbeats a second in each direction.

## Release 0.2

| Problem | Options | Choice |
| --- | --- | --- |
| The look-up and all addresses shared 3 s, so one unreachable address or a 5 s name server blocked a peer for good (A13). | Staggered attempts, as in RFC 8305; all at once | All at once, up to eight, and no timeout of our own on the look-up. A stagger would add 250 ms to every submission that meets a dead first address, and a surplus connection is closed before any cryptography. |
| `TCP_USER_TIMEOUT` also covers a zero window, so a peer that stopped reading was dropped after 5 s instead of 15 (B6). | 15 s everywhere; 5 s on the control connection only; 5 s on the inbound connections | Inbound. They send no data, so their keepalives measure the path alone, and their failure resets the link. With 15 s, TCP's backoff would outlast a partition of 7 s by 5 s. The control connection's window can fill too. |
| 0.1 refuses any other preamble. | A second dial with the old version; ALPN | ALPN, which 0.1 ignores on both sides. Two validators of each release finalized rounds with either kind stopped, for clients of both releases. |

A Borsh decoder refuses trailing bytes, so the status's new fields exist only in JSON.

The verifier threads are now one [worker pool](worker-pool.md), and handshakes have [their own queue](connection-floods.md).
