# Arrival stamps and eviction on lasting connections

## Problem

The kernel keeps one time per socket: that of its newest data. With one request at a time, [that was the request's arrival](arrival-stamps.md). On a stream, a
frame that follows the deadline would make an earlier, unread one late. A test blocks the API's threads from 2 s before the deadline until 3 s after it, and
sends three on-time and two late requests on two streams. With only the kernel's time, all five were `late`.

## Options

| Option | Result |
| --- | --- |
| `SO_TIMESTAMP` | Rejected by reasoning. TCP merges queued segments, and keeps the newer time. |
| Forbid a second frame before the answer | Rejected by reasoning. A notice and its request are already two frames. |
| One sample of all sockets at the deadline | Rejected by reasoning. It depends on a punctual timer on the busiest thread, and on the wall clock. |
| **A thread that samples unread input every 10 ms** | Kept. It has an edge-triggered poll of its own, which skips the sockets that the API has already read. A sample is a length and a time, and no read crosses its end. |

The test now gets three votes and two refusals. A process that is paused as a whole takes no samples, so it behaves as before.

A stream also stops reading while its client has four requests in the replica's queue. Its task then neither runs nor waits for the socket, so the scan at the
deadline would skip it. The socket now records that pause.

**Mistakes:**

- A short read used to prove that the socket was empty, which saved a system call. A read that ends at a sample is short too, so connections stalled under load.
- Our first draft kept a notice's time as that of the last read. A late request in the same TLS record would have inherited it. The test has that case.

## Eviction

Connections counted by source address, in one budget with the handshakes at normal priority. Stalled handshakes from an address that banks share therefore evicted
its oldest connections, which are now exactly the valuable ones: 1,200 of them closed a member's stream in a test. Handshakes now have a budget of their own, and
an authenticated connection counts by its key.

**Mistake:** holding the handshake's slot while taking the connection's left the background budget one short of full. The limit on replacements applies only to a full
one, so one member got 4,000 handshakes where a test allows 2,048.

A connection in the background stays there. On a lasting connection that would outlive its cause, such as a key that the validator had not yet seen, so a
background stream is closed at its next ping.
