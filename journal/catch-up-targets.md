# Catching up and reading, beside their targets

The [fetcher](fetcher.md), [early votes](early-votes.md), [differences of id sets](id-differences.md) and [record indexes](record-indexes.md) had been measured one at a time, partly with proof version 2, and some targets not at all.
These runs have rules version 4, proof version 3 and a round trip of 250 ms. All processes of a run shared four cores with AVX-512, at a load average of 120 to 590. [The scripts](../experiments/limits) have the commands.

| | Release 0.4.2 | Target | Measured | |
| --- | --- | --- | --- | --- |
| A validator returns to 24,000; 96,000 admissions, and votes | 26 s; 97 s | 3 s; 6 s | 1.13 s; 1.14 s. With 240,000 it is 1.3 s. It holds them after 3.0, 4.1 and 11.4 s. | met |
| Of 500 banks whose quorum needs it 3 s later, lost | 428; 500 | none | none in all three runs | met |
| Backfill beside f liars | 375 proofs a second | half of 1 Gbit/s, or verification's limit | 12,000 proofs of 17 KB in 8.3, 8.3 and 8.1 s from the start, or about 1,900 a second once they flow. The verifiers never ran out of proofs. | met |
| A holdout of 434 MB on 1 Gbit/s, beside f liars | 4 MB/s | 62.5 MB/s | 58, 66 and 66 | met in two of three |
| One of 130 MB | | 62.5 MB/s | 34, 39 and 40 | **missed** |
| An export's; an audit's CPU time for each entry, with 65,536 banks over that with 12,000 | 4 or more | 1.3 | 0.95; 1.10 | met |
| A validator's time for one bank's result, with 12,000; 65,536 banks | 9; 40 ms | 0.2 ms | 0.135; 0.185 ms. A header took 0.23 and 0.09, which shows the noise. | met |
| What a bank receives in a round besides rows, with 100 validators | 486 KB | 256 KB | 157 to 206 KB in eight runs of `target-hosted` and its spike on separate machines, also beside 33 liars | met |
| The same in the [overloads](next-limits.md) of 24,000 and 65,536 banks, with 100 validators | | | 282 and 366 KB | |
| What a validator sends its peers while 240,000 registrations are admitted | 380 MB | 25 MB | 15.6 to 15.9 MB in four minutes, heartbeats included | met |

## The small holdout

A fetch takes about 2.3 s more than its bytes do on the link, at either size. Half of the link allows 130 MB only 1.04 s for that, or four round trips. The handshake, the manifest and the first request take three of them,
and the windows need about three more to grow from 1 MiB to 31 MB. A larger first window would overload slow links, and TCP's own slow start, which this link lacks, takes longer than either. So we left it.

## Backfill

Seven validators ran, of which one corrupted its replies and one sent only heartbeats. The links had no limit, and the fetch reached at most 85 MB/s in a second. The proofs were padded, so each took only 0.35 ms to verify.

- **Wrong guess:** in the first runs a backfill took 14 s to over 26 s, and we suspected the liars. But runs without liars or delay were as slow, and hundreds of proofs were queued throughout.
  Backfill verifies at nice 19, and other processes had the cores. The figures above have `verifier_niceness = 0` on the fetching validator, which gives nice 9.
- The alternating runs without liars or delay then took 15.2, 11.2 and 4.1 s. We do not know why two of them were slower than those with liars; their queues never ran empty either.

## A bank's bytes

Two runs with a rolling holdout reported 314 and 329 KB. The load generator reset its count only when a bank read a result, so those are sums over five rounds, with a registration and the first handshakes. It now counts one round.
