# Floods of connections

## Problem

In 0.1 a handshake preceded every quota, so 900 default TLS connections a second per core pushed banks past the deadline (B2). Long polls
beyond the connection limit evicted each other without end, and unread downloads held 1.9 GB of socket buffers (B3). Direct admission makes
this worse: every bank now needs a handshake with every validator, at the same moment.

The goal: 20,000 connections a second from 256 addresses at most double the others' p99, and lose nothing. Their handshakes would take
six cores, so most must be refused before any cryptography.

## Options

| Rule | Why not |
| --- | --- |
| Serve all addresses in turn | The API threads stay saturated and starve the verifiers, and banks behind one address get a 257th of the handshakes. |
| A rate per address | Thousands of banks can share an address, and any burst allowance is multiplied by 256. |
| Prefer addresses that authenticated recently | One member's key, within its quota, marks all 256. |
| **Credits** | Chosen. A handshake costs one, and an authentication within the key's quota earns two, so a flood earns at most 64 a second per key. |

Only the last was built. Connections without credit wait per address, and the longest queue loses its oldest.

## Wrong guesses

- **One credit per new address is enough.** On 31 machines, with 600 banks behind 12 addresses, the first round's connections took up to
  773 ms, because they began on the background thread. All addresses now share an overdraft of 512.
- **The overdraft can run on all API threads.** A flood then spent it at once, and the slowest receipt at its start took 46 to 99 ms. It now
  runs in one task. That bounds it to one core, but the gain is within the noise: 24 to 121 ms.
- **Refusing is free.** As a task on the API's runtime, accepting and refusing cost about 35 µs per connection, 0.7 cores, because each
  socket was registered for readiness. A thread of its own now accepts, and registers nothing.

## Results

`.ci/checks/connection-load.sh`: one validator, which is the whole quorum, on four cores of a Zen 5; loopback; 100 submissions a second; phases
of 3 s that begin with the flood. The machine had a load average of 70, so the test's scheduling group got nice -15.

| Run | No flood: p50 / p99, ms | Anonymous flood | A member's flood | Slowest after the first 0.5 s: none; anonymous; member |
| --- | --- | --- | --- | --- |
| 1 | 11 / 27 | 9 / 20 | 11 / 58 | 41; 25; 29 |
| 2 | 12 / 24 | 11 / 43 | 11 / 31 | 26; 30; 30 |
| 3 | 11 / 17 | 7 / 22 | 7 / 99 | 23; 21; 28 |

Nothing was lost, and a running flood meets the goal. Its start does not in two of six phases: the first handshake of each address, the
overdraft and a member's burst add up to 100 ms once. The flood's clients offer only X25519, which is all that the server now supports.

After the threads were [pinned](worker-pool.md), at a load average of 120, four more runs gave p99s of 23, 33 and 82 ms (without the
raised priority); 47, 67 and 23; 31, 26 and 49; and 119, 215 and 101, where the flood reached only 14,000 a second. A quiet machine was not measured.

| Case, one run each | 0.1 | Now |
| --- | --- | --- |
| CPU time per connection of a client that offers every group | 1.41 ms, P-384 | 0.65 ms, X25519 |
| Handshakes in 6 s for 1,100 long polls | 15,337 | 1,100 |
| The same for 2,000 | 19,932 | 2,092 |
| Send queues of 500 unread downloads | 1,861 MiB, as reported | 19 MiB, and closed within 140 s |
| Peak memory with 12,000 open connections | not measured | 483 to 506 MiB, or 554 with a prefaulted heap, against 405 for bare rustls and hyper |
