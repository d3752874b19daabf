# The validator's side of relays

A sender uploaded each proof 100 times, which limited a processor with 1 Gbit/s to about 80 proofs a second. With relays it uploads 1.7 copies, and the validators exchange the rest.
That moves work to machines that were [already 93% busy in a spike](where-the-time-goes.md): each now decodes about 500 lone proofs and 120 batches a second, and writes to 99 peers.
This entry is about making that cheap and bounded. [The architecture](../docs/architecture.md#relays) describes the result.

Unless stated otherwise, figures are from a shared 32-core AMD EPYC with SHA extensions and a load of 70 to 145. The same binary varied by a third between runs there.

## The code

A prototype with `reed-solomon-simd` spent 914 µs of a validator's time on a lone proof of 25 KB, against 101 µs on one in a batch. The library's field has 65,536 elements, and each decoding
evaluates the erasure locator at all of them, although a code of 100 pieces reads 128 values.

| Option | Verdict |
| --- | --- |
| Cache the locator for each erasure pattern | The pattern is whichever 60 pieces came first, which differs for almost every relay. |
| A Cauchy matrix over 256 elements | We estimated 10 µs per proof with AVX2, against the 20 that the library's transforms take. It needs our own kernels and a second code beside the archive's. Not built. |
| **Replace only that evaluation**, through the library's `Engine` trait | 40 lines that sum 60 logarithms for each position. The pieces stay the library's, so the archive shares the code. |

One decoding of 20 KB from 60 of 100 pieces takes 41 µs instead of 479, and one of 1.28 MB 1.5 ms instead of 1.9. Those are medians of 300 alternating calls, and include the reuse of the decoder's memory.

Pieces have any even length. The archive's multiple of 64 would have made a lone proof's piece 384 bytes instead of 334. The library promises stable output only for such multiples, so a test pins one root.

## Where pieces are hashed

Hashing each piece on arrival would run on the network threads, or wake another thread for each of 4,000 reads a second. Instead the network threads only store it. A `relay` thread wakes once k have arrived,
hashes them in order of arrival, and goes back to waiting if some were invalid. So later pieces are never hashed, and an invalid one costs one hash.

We considered decoding first, and hashing pieces only if a proof's hash is wrong. By the profile that saves about a tenth of the total. We rejected it, because each liar could then force a second decoding.

## Packets

The first version wrote each connection at once if it was idle, and otherwise every 16 ms. On 100 four-core machines it lost no submission and needed no repair, but at only 160 submissions a second a validator had
29,000 segments a second in each direction. Pieces took about 17% of its cores at any load, because a packet cost about 30 µs there, also a pure acknowledgment.

[Until the rate followed the load](burst-sharing.md#flushes), one task then flushed all connections every n/2 ms, which is 2,000 writes a second, and a piece leaves at once only if the whole validator was idle. At n = 100 that adds 25 ms on average, instead of 8.
The flushes are at multiples of the interval on the wall clock. With independent phases, the 60th of 67 pieces would wait nine tenths of the interval instead of half.

Sending both directions on one connection would not remove the acknowledgments: Linux acknowledges at once whatever exceeds one full segment. We did not measure that.

## CPU time

`relay_load` runs one real validator of 100, and 66 peers that are only transports, on loopback, whose packets have up to 64 KB. Proofs have 20 KB, and batches 16 members. It counts the threads `relay`, `peer-network` and `consensus`,
including their time in the kernel, less that of an idle validator. It excludes the requests, the verification and the storage. A test build has the system's allocator, which counts its bytes, and is slower than the product's.

```sh
cargo test --release -p zkpot-node --lib relay_load -- --ignored --nocapture
```

The two versions ran alternately three times. Each cell has the µs per submission of all three runs.

| Load per second | First version | Now | Cores now | Bytes out |
| --- | --- | --- | --- | --- |
| 10 lone proofs | 2,652; 3,351; 3,601 | 2,849; 2,596; 2,970 | 0.03 | 39,798 |
| 64 lone proofs | 1,759; 2,619; 2,854 | 1,756; 1,642; 1,721 | 0.11 | 39,798 |
| 500 lone proofs | 572; 890; 839 | 631; 644; 645 | 0.32 | 39,798 |
| 1,920 hosted proofs | 195; 218; 227 | 179; 169; 187 | 0.34 | 23,112 |
| Both: the spike | 247; 282; 299 | 235; 225; 244 | 0.57 | 26,560 |

The first run of the first version had the least loaded host. The second version has all of these changes, which were not timed separately:

- The common flush, and a task of its own for each connection. A wake-up had polled the link's three other connections and its timers.
- A buffer beneath TLS, which otherwise reads 4 KiB with each system call.
- A `PieceVerifier`, which hashes each inner node of the Merkle tree once: under 100 hashes instead of 400.
- The decoder's memory is reused, and the end of a relay no longer publishes the replica's status at once.

**Wrong guess:** that the third and fourth would cut the `relay` threads' time by a quarter. It did not change beyond the noise: 75 to 85 µs for a hosted proof before, and 77 to 81 after. All of the gain is on the network threads.

**The limit** for a hosted proof is about 65 µs on this host: 31 to hash it twice at the measured 1.3 GB/s, 20 for the code's transforms, 6 for AES in both directions, and 8 for the kernel's copies. We are at 2.7 times that.
A lone proof adds 66 pieces in each direction, each with its own allocations, queue entry and path, and is at 10 times that. The spike's profile is now flat:

| Percent of the spike's samples | SHA-256 | Transforms | Copies in user space | Kernel | AES | Allocator, queues, tasks and the rest |
| --- | --- | --- | --- | --- | --- | --- |
| | 16 | 12 | 12 | 23 | 3 | 34 |

What stands in the way is the number of packets at light load, where a lone relay costs 66 writes and 66 reads of about 18 µs each, and the handling of each piece otherwise. Larger batches remove both.

## Verifiers yield to pieces

In the first spike on 100 machines, the slowest host needed 2.5 s for even its unverified votes, while 45% of its cores verified. A receipt needs every vote of an exact quorum, but only half of its verdicts.
So a piece's wait for a thread now throttles the verifiers as a request's does, and either wait beyond 100 ms stops them. A token bucket limits that to 1.3 s and then a quarter of the time: otherwise a flood,
or a consensus thread that is the bottleneck, would starve the verdicts while cores idle. One machine cannot show the effect.

## Congestion windows

In a spike each connection carries 1 MB/s, which is a window of 240 KB at 250 ms. Linux starts at 14 KB, and by default returns to that after half a second without data.

Seven validators had real TCP with packets of 1,500 bytes and 250 ms, and 400 lone banks relayed 20 KB each in 2 s, which gives a connection the same rate. Each cell has the range over all validators of three alternating runs,
with a flush every 16 ms, in ms from a relay's start to its decoded proofs. The limit is 125.

| Validators' kernel | Median | p99 |
| --- | --- | --- |
| Default, CUBIC, padded half a minute earlier, so cold again | 572 to 601 | 887 to 907 |
| Default, with BBR selected for the socket, and padding | 137 to 143 | 157 to 201 |
| `tcp_slow_start_after_idle=0`, CUBIC, and padding | 133 to 137 | 149 to 231 |

One later run with BBR and the common flush, on six cores instead of 32, had medians of 141 to 147 and p99s of 189 to 274.

So a validator selects BBR unless the setting is 0, and pads as a processor does, with the same code. The unit loads the module, which an unprivileged process cannot.
Without either, only continuous padding would hold a window: half of it every 450 ms, or about 200 Mbit/s with 99 peers. The validator warns instead.

Padding is repeated a minute before each deadline, because a window that a loss has shrunk does not grow while it is unused. These runs had no loss, and waited only half a minute after the padding.

## Fairness and bounds

Two thousand faulty banks can fill every validator's link for seconds within their quotas. A round-robin by bank does not fit a batch, which has up to 64 banks and only one piece.
So each relay gets a priority when it starts: the mean of the bytes that its banks have relayed in that round. With the maximum, one heavy member would delay its whole batch.
Units of 32 KiB keep ordinary proofs in order of arrival. All validators compute about the same order, which matters because a payload needs k of them to choose it.

The kernel's send buffer would defeat that order, and hold megabytes of stale pieces for a paused peer, so `TCP_NOTSENT_LOWAT` limits it to 32 KiB.

Reserving a relay's memory at its start would let requests whose pieces never come displace honest ones. Only received pieces count.
A fixed buffer of 1 MiB for each peer's early pieces would hold just over a second of a spike, and no piece of the longest batch with three validators. The peers share one budget, and the heaviest loses first.

The relay connection opens after the other three. Opened with them, it would save three round trips once, but release 0.4.2 would log and count it as refused.
