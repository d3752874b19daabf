# Reads that do not grow with the record

## The problem

A stress test of release 0.4.2 found that each result decoded its record and built its Merkle tree, and that each page of 64 transactions decoded the record too. So one bank's result took 9 ms with 12,000 banks
and 44 ms with 65,536, and an export was quadratic. The client made it worse: it shortened its pages whenever one took over 0.5 s, and counted the round trip in that time.

## Options for the validator

A month has 4,320 rounds, and every bank reads each of them for its statement. Only the last option was built. The others' figures are calculations for 12,000 banks.

| Option | Verdict |
| --- | --- |
| Cache decoded records | About 6 MB a round, or 26 GB a month. A statement reads them in order, so a smaller cache never hits. |
| Keep only offsets and upper Merkle nodes in memory | 155 MB a month with blocks of 64, and each restart costs 39 CPU-s for each month. |
| Store each bank's finished result | More than three times the record, for ever. |
| An index in the log and the packs | A new storage format, with a migration, repair and pruning, for data that takes 12 ms to derive. |
| An index in a cache file | Chosen. 3% of the record, and the only memory is the newest round's index. |

The entries form blocks of 32, which are subtrees of the record's Merkle tree. The index has each block's offset, the tree above the blocks, and each bank's entry. A result reads one block of the stored record, hashes it, and
checks it against the header, so a partial read needs no checksum. Any failure falls back to the whole record, which reports damage as before, and builds the index again.

The file is written at the first read, without `fsync`. Each page of 512 bytes has a checksum that also covers the record's hash, so a torn, stale or foreign file is only a cache miss. One checksum for the whole file would have made a result
linear again, with 475 KB at 65,536 banks.

The store also cached the transactions' locations of only one round, so two concurrent audits would have decoded a round's locations for each transaction. It now has one for each reading thread. That was found by reading, and not measured.

## The client

Exports of one round with proofs of 3.9 KB, and of four rounds with 17 KB, each of 12,000 banks, at 250 ms and 1 Gbit/s:

| Change | Effect |
| --- | --- |
| The index, pages of up to 1 MiB in 48 requests, sized by the time beyond the round trip, and signatures in batches | The one round: 22.5 s to 7.8 s. The four rounds: 22.5 s. These were not timed separately. |
| Consecutive large rounds keep their validator for 60 s, and records are read ahead | The four rounds: 22.5 s to 17.4 and 17.8 s. Each round had started 48 connections in slow start. |

That export takes 5 s to start, and then receives 630 to 840 Mbit/s. So it **uses three quarters of the link**, with the client, four validators and the link's emulator on three cores. We did not find out whether more cores close that gap.
One round of 50 MB never leaves slow start. A single round's audit also starts to verify only after its download.

## Every command and route

[The experiment](../experiments/reads) has real TCP with BBR at 250 ms and 1 Gbit/s, and four validators, all on three shared cores with AVX-512. Both releases read the same data directories: one round of logistic regressions on 64 rows,
with proof version 2. Each figure is one run, the releases did not alternate, and other builds used the machine. Each cell has release 0.4.2, then the new code.

| Seconds | 600 banks | 12,000 | 65,536 |
| --- | --- | --- | --- |
| `ledger export` | 4.9; 5.1 | 22.5; 8.4 | a fifth after 200; 15.6 |
| `audit` | 5.3; 5.6 | 26.1; 12.5 | stopped after 103, with an eighth downloaded; 36.9 |
| `ledger show` | 2.3; 2.3 | 15.2; 7.6 | 17.1; 9.0 |
| `ledger statement` | 2.3; 2.3 | 14.5; 3.5 | 16.3; 5.5 |
| `ledger payouts` | 2.3; 2.3 | 14.7; 3.5 | 16.4; 5.1 |
| `ledger statement --bank` | 1.5; 1.5 | 1.6; 1.7 | 2.1; 2.1 |
| `ledger balances` | 1.6; 1.6 | 2.5; 2.5 | 3.7; 3.7 |
| `ledger configuration`, `checkpoint` | 1.3; 1.3 | 1.4; 1.4 | 2.1; 2.1 |
| `status`, which had become slower before these changes | 2.0; 2.3 | 2.1; 2.4 | 2.6; 2.8 |
| Explorer: status | 1.3; 1.5 | 1.3; 1.5 | 1.3; 1.5 |
| Explorer: leaderboard | 1.0; 1.3 | 12.9; 6.5 | 14.3; 7.0 |
| Explorer: the first bank's chart | 1.5; 0.8 | 13.6; 1.8 | 14.1; 1.3 |
| Explorer: another bank's chart | 0.5; 0.8 | 1.0; 0.8 | 1.0; 0.8 |
| Python, new only, with its start: `fetch_leaderboard` | 3.1 | 8.1 | 8.9 |
| `fetch_statement`; for one bank | 3.0; 2.1 | 4.4; 2.3 | 6.8; 5.1 |

| A validator's CPU-ms for one request, with TLS and HTTP | 600 banks | 12,000 | 65,536 |
| --- | --- | --- | --- |
| A header, which shows the cost of any read | 0.16; 0.20 | 0.10; 0.24 | 0.25; 0.15 |
| A bank's result | 0.70; 0.25 | 8.7; 0.32 | 44; 0.20 |
| A page of one transaction | 0.44; 0.23 | 3.4; 0.34 | 17; 0.21 |
| An entry of the newest round | 0.24; 0.26 | 0.20; 0.34 | under 0.25; 0.20 |
| A transaction that the record lacks, with a handshake | 2.2; 1.8 | 8.4; 1.8 | 38; 1.4 |
| The balances | 0.22; 0.29 | 0.30; 0.44 | 1.5; 1.2 |

The old release got 40 to 500 requests, so its small figures are coarse. The new one got 2,000, which exceeds a client's quota and is served in the background.
A result costs 0.05 to 0.11 ms more than a header. In a page of 36 old rounds of 12,000 banks it costs **0.09 ms**, against 10 ms. As a request of its own it misses the target of 0.2 ms, because of the request.

| Each entry, new code | 12,000 | 65,536 | Ratio; the target is 1.3 |
| --- | --- | --- | --- |
| Export: client's and validators' CPU-ms | 0.17 | 0.15 | 0.9 |
| Audit: the same | 1.23 | 1.19 | 1.0 |
| Export; audit: ms | 0.70; 1.05 | 0.24; 0.56 | 0.3; 0.5 |

With 36 rounds of 12,000 banks, the whole statement took 17.5 s before and 7.9 s after.
Not timed: `receipt`, which reads the record as `ledger show` does, `ledger timeline` and `evidence`, the explorer's look-ups and timeline, states, changes, benchmarks, and pruned rounds.

## The same mistake elsewhere

- **The newest record arrived one chunk per request,** because its scheduler also counted the round trip as transfer time. Holdouts use that scheduler too. Statements now read records whole, which is the fastest for one reader.
  **Wrong guess:** allowing for the round trip changed nothing with 12,000 banks. BBR spreads a response of any size up to its estimate over 0.38 s, so only a longer request shows that the link has room. The count is now rounded up, which gave 7.6 s instead of 15.3.
  That is still twice the time of one plain request, and is the price of [bursts without duplicates](downloads.md).
- **The explorer's chart of one bank read 144 whole records,** which is 380 MB with 12,000 banks, and kept every bank's standings. It now reads that bank's results, and the bitmaps of the ranked banks. With 36 rounds that is 116 KB.
- **A statement asked for five rounds per page,** to bound the validator's time. It now asks for 256, and a validator that has to build indexes ends the page early.
- **A transaction that the record lacks** decoded the record, to tell that from damage.
- Not changed: a `Range` of an old record decodes all of it, and each command takes about 0.4 s to load a genesis of 65,536 banks. An export holds a round in memory about three times.
