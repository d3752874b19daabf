# One pipelined fetcher

## Problem

Fetching from untrusted peers was written several times, and each copy had a fixed number of requests open. That was measured with 600 entries and no delay. At a round trip of 250 ms:

| Data | Open requests in release 0.4.2 | Rate |
| --- | --- | --- |
| Admissions | one of 256 for each id set | 990 a second |
| Proofs | four of 32 | 375 a second |
| Benchmarks | one chunk of 1 MiB, from one peer | 4 MB/s |
| Records, states and history; repairs; shards | one each, with three ways to choose the peer | |

A link of 1 Gbit/s holds 31 MB in that round trip, and one TCP connection with Linux's default buffers holds 6 MiB. So half of the link needs at least three sources, each with many requests open.

## Design

`zkpot_consensus::fetcher` has no I/O and knows no message. The caller says which peers can serve, and picks the items once a peer is chosen. Replies are matched by their items, so the requests of wire version 5 serve unchanged.
Rule R13 has the numbers.

| Choice | Alternative | Why |
| --- | --- | --- |
| A window for each source, driven by queueing delay | One window from the delivery rate, as in BBR | A slow liar would occupy or shrink a shared window. Delay also covers the receiver's signature checks, and keeps short the queue that banks' requests share. |
| The caller picks the items | The fetcher owns one queue | A liar's false ids would be requested from correct peers, which would then rank as failing. |
| Overdue items go to the end of the queue | Request them again at once | On a slow link every request is overdue. Each further source then fetches other items, and only the end has duplicates. |
| Backfill follows the rate of verdicts | A limit in bytes | 32 MB of history would wait in front of the proofs that a report needs. |
| A benchmark has a manifest of 64 KiB blocks, and every manifest gets a copy | Wait until f + 1 peers agree on one, as clients do | One holder must suffice. A false copy takes no more of the link than a faulty peer can fill anyway. |

## What failed

The figures are from the simulated link in `fetcher/tests.rs`: 512 MiB at 1 Gbit/s and 250 ms, which ideally takes 4.3 s, with the 33 faulty of 99 sources first in the fetcher's order.

| Faulty sources | Four sources at first, with 256 KiB each | 16 with 64 KiB, and slow ones make room |
| --- | --- | --- |
| none | 5.2 s | 5.5 s |
| silent | 11.1 s | 7.3 s |
| reply just in time | 20.6 s | 6.7 s |
| reply with one item | 19.6 s | 7.4 s |

- The first version counted slow replies as congestion, and kept any source that still answered. Four liars then held all four slots. A first reply now says nothing about the link, and a source at the least window gives up its slot.
- Subtracting half of each slow reply from the window left 317 ms of queue at 100 Mbit/s. Scaling the window by the excess delay leaves 72 ms, and costs 7% of the rate.
- For peers of wire version 5, which need a copy each, we first let the copy with the most bytes in the last 5 s lead. On a slow link that number is 0 or 1 chunk, the lead changed at random, and one download never ended.
  The most advanced copy now leads, until another is over twice as fast.

Blocks also end a known issue: over a shared link of 300 kbit/s a file took 5.1 times the link's time, and now takes at most twice. It remains between peers of wire version 5.

## Limits

- At 10 Mbit/s four least windows already count as slow, so half of the link is used. At 1 Mbit/s and below, at least 87% is.
- Records are requested one reply at a time, because each needs the state before it. Beyond 16 rounds a state replaces them.

## The client's scheduler

It stays separate, because it has the opposite goal. A validator fills its own link from idle peers, so a late reply means a faulty source. Thousands of banks share the validators' uplinks, so a late reply means
that all are busy, and asking again adds to the queue. [This experiment](../experiments/client-fetcher) gives the fetcher to the 62 clients of [the burst in virtual time](downloads.md#slow-validators), with the client's own first hedge delay.

| Traffic over the payload, without faults | Links that need 0.5 s | 9.4 s | 94 s |
| --- | --- | --- | --- |
| The client's scheduler | 1.00 | 1.00 | 1.01 |
| The fetcher | 1.00 | 8.97 | abandoned at 10 |
| The fetcher with one source at first | 1.00 | 1.10 | abandoned at 10 |

Beside ten validators that send wrong bytes, the last row has 1.27 and 1.60, against 1.02 and 1.03. To serve both, the fetcher would need a hedge delay that grows with the open requests, cancellation, and no release of overdue items until the end.
That is all of the client's scheduler, behind a switch.

## Measurements

[The journal of early votes](early-votes.md) has the admissions.

All runs have a round trip of 250 ms and no limit on bandwidth, and all their processes share four cores of a busy machine. Each was made once.

| Transfer | Release 0.4.2, from an earlier run | Now |
| --- | --- | --- |
| 96,000 admissions, from three peers and then two | 990 a second | 32,000 a second, between the first vote and the last admission |
| Their transactions, which are registrations | | 9,700 a second, likewise |
| A holdout of 128 MB, from six peers of which one is silent and one corrupts its blocks | 4 MB/s | 47 MB/s: 2.75 s from the first link to the last block. Checking and storing it take 1.1 s more. |

The holdout misses half of a gigabit link, which is 62.5 MB/s. Its time includes the query for manifests and about three round trips in which the windows grow. On the simulated link, 512 MiB beside f liars reach at least 56%.

A later measurement has 433 incompressible columns, the same two liars and a load average of 115, and counts from the link's first byte. In three fetches each, 130 MB reached 34, 41 and 36 MB/s, and 434 MB reached 53, 69 and 69.
The traffic was 1.01 times the file. About 2 s of each fetch do not depend on its length, so a holdout of the target size reaches half of a gigabit link, and a smaller one does not.

[A later entry](catch-up-targets.md) has the holdout on 1 Gbit/s, and backfill beside liars.
