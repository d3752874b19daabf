# Distributing a holdout of 500,000 × 433

## Problem

Such a file has 433 to 455 MB. In a simulation of the product's two schedulers, with 67 live validators at 1 Gbit/s and 33 silent ones, the last of 12,000 banks had it after 854 s, and 80% were late for a round of 600 s.
The curator uploaded 6.8 GB. Agents also waited for up to 330 s before they started, whatever the file's size.

## The codec

These were measured on one core, on real rows in independent chunks. Speeds are decoded MB/s.

| Codec | Ratio: IEEE-CIS, 20,000 × 433, in time order | A sample of it | Card data, 120,000 × 30 | Encode | Decode |
| --- | --- | --- | --- | --- | --- |
| The file's layout, zstd 3 | 13.7 | 10.5 | 1.10 | 417 | 1,614 |
| **The file's layout, zstd 9** | **16.4** | **12.2** | 1.10 | 97 | 1,948; `ruzstd`: 665 |
| The file's layout, zstd 19 | 19.3 | 14.1 | 1.12 | 2.4 | 1,224 |
| Byte-split columns, zstd 9 | 7.4 | 5.6 | 1.12 | 49 | 638 |
| `pco` 1.1, level 8 | 13.8 | 10.4 | 1.25 | 125 | 541 |
| Parquet with dictionaries and zstd 9 | 8.9 | 6.9 | 0.73 | 41 | 239 |

- **Hashes cover the decoded bytes.** zstd 1.5.4 and 1.6.0 encoded one chunk differently, and a transfer encoding changes no digest or manifest.
- **The manifest bounds the decoder.** A frame of 1 GiB was refused in 0.14 ms. Of 1,000 corrupted frames, 670 failed, none panicked, and 330 decoded to wrong rows, which only the hash detects.
- **The C library decodes,** although unverified bytes of members reach it. The Parquet reader already links it, and it decodes in one call into a buffer of the chunk's length, without its legacy formats.
  `ruzstd` is memory-safe, but a download decodes twice, so it would add 0.9 s to each.

## The options, in simulation

| Design | Downloads | Upload to all live validators, s | Last bank, s | Without the random delay, s |
| --- | --- | --- | --- | --- |
| Release 0.4.2 | 12,000 × 455 MB | 160 | 854 | 842 |
| Compression, ratio 12 | 12,000 × 38 MB | 31 | 351 | 79 |
| One download for each processor | 3,030 × 455 MB | 160 | 354 | 208 |
| **Both** | 3,030 × 38 MB | 31 | 339 | **40** |
| Rows encrypted and sent a day ahead, by estimate | 32 bytes each | | | 10 to 25 |

Encryption would save 20 s more, and help incompressible rows. It was not built. It needs a separate cut-off round, and a key that does not yield the digest shows only at the release.
A leak then takes 32 bytes, any mirror's ciphertext publishes even withdrawn rows, and compressed lengths hint at the number of frauds before the cut-off.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who compresses? | Each validator, once, into a temporary file. | Keeping the received bytes saves that time, but a faulty first recipient could encode them badly, and every validator would serve that. A durable file would need repair and pruning. |
| What do peers fetch? | Blocks of 64 KiB of the compressed file, by the unchanged fetcher. Two versions of zstd make two copies. | Compressing each block, which has only 75 rows. Whole chunks as items, which are up to 14 MB. |
| A false compressed file of 20 KB takes about a second to refute. | Its digest is checked before anything is written, and its sources must then send the original. So each faulty peer costs that once for each holdout. | A limit on the ratio, which would refuse honest files, and still allow most of that cost. |
| How does a client ask? | A query parameter beside `Range`. Release 0.4.2 ignores it, and the length tells the answers apart. | `Accept-Encoding`, under which a range selects encoded bytes, which differ between validators. |
| What does a client hold? | The verified frames, which it decodes again straight into the benchmark. | The decoded chunks, their concatenation and the benchmark, as before: twice the memory. |
| Which validators does it ask first? | The f + 1 that have sent the manifest. | Any. Beside 33 silent validators, one of 2,200 banks draws seven in a row, and their hedge delays add up to 84 s. Validators that send the manifest and then stall can still cause that. |
| The random delay | The time in which all validators can send the rows and a table to every bank, from a size on which f + 1 agree. | One validator's size, by which a liar decides a third of the delays. The manifest's length, which is 12 times too long. |
| Incompressible rows | Four samples of 256 KiB decide, in about 10 ms. | Compressing all, and discarding the result. |

## One upload

f validators can discard whatever they get, so without any memory a third of all uploads are lost, however the file is divided or coded: 1.5 copies on average. The curator therefore uploads to one validator,
and starts the next file with the one that passed on the last. It makes another upload only when confirmations stop doubling, so that false ones postpone it by a few intervals.

With one holder, 66 peers would share one link, and by calculation all finish after 20 s, or 230 s with incompressible rows. So a holder admits eight peers, and further ones at the rate of its uplink.
The first eight then serve the others, which should take about 14 and 60 s. Faulty peers are charged once each.

## What the trials found

- **Concurrent checks of a table aborted the process.** Each level of rayon's recursion held 20 KiB of lookup tables on the stack, and 32 checks of 433 columns stole each other's work until a stack overflowed. Those tables are now built in a loop.
- The tables and the compression had the same priority, and started together. Peers waited for the compression, so the tables now wait for it.
- The generated rows first compressed 15 times. With more nonzero cells, 433,570,467 bytes become 36,699,481, a ratio of 11.8.

## At full size

Question, written before the run: does the holdout reach 3,000 banks within 90 s of its release while 33 of 100 validators fail, and can banks then prove 1,000 trees in its first round?
By calculation the load generators set the limit, and not the validators. The downloads are 110 GB, or 16 s of 67 uplinks. But each of 20 machines has eight cores for 150 banks, which need about 250 CPU-s and 5.5 GB.
The validators' tables need under a minute of four cores, and have two rounds.

This is one run of `target-holdout.toml`, on 100 machines with four cores and AVX-512, with a simulated round trip of 250 ms. 15 validators lied to peers and banks from before the upload, and 18 were paused from before the downloads.

| Phase, in seconds | Half | 99% | Last |
| --- | --- | --- | --- |
| From the curator's start until a quorum has stored the file | | | 30.1 |
| From the release's round until a bank has checked the rows | 39.1 | 68.4 | **74.5** |
| Until it has also checked a table | 74.2 | 123.8 | 141.2 |
| Each of 40 banks proves 1,000 trees of 63 leaves on four cores | 26 | | 61 |

No download failed, the traffic was 1.00 times the compressed file, all 40 banks read their verified result, and the checker found no violation. The busiest validator took 210 CPU-s and 1,665 MiB.
The tables' times are not those of real banks: a generator checks the tables of its 74 banks that do not prove only after all its rows, four at a time. We did not separate the generators' share of the rows' times.
The upload took twice the calculated time, which leaves out the curator's compression, two imports and the first holder's compression.

## Through the commands

These are single runs on generated Parquet of 500,000 × 433, on four cores of a host with a load average of 100 to 300, so they give CPU time.

`curator check` took 86 CPU-s and 2.8 GiB, which was the worst gap. A third of it was each column's AUC in the file, although it is compared only if the benchmark's is high. A fifth was
three passes over all rows for each column. With an early return, and 32 columns in each pass, it takes 52 CPU-s. The running curator and the agent were not timed again at this size.

With a file of 50,000 × 433, clients and validators of release 0.4.2 uploaded, fetched and downloaded beside new ones, and every download equalled the original.

## The real curator and agent

One run had `zkpot curator`, one `zkpot agent` with 100 trees, and one validator, with rounds of 75 s on four cores of a Zen 4 at a load average of up to 500. The holdout was a Parquet file of 51 MB with 500,000 × 433 generated cells.

| Step | Wall s | CPU s | Peak MiB |
| --- | --- | --- | --- |
| The curator reads, checks and stores the file | 64 | 57 | 2,687 |
| It announces, compresses, uploads and releases it, in three rounds | | 28 | |
| The agent downloads the rows and gets their table | 16 | | |
| It proves | 42; 45 in the next round | 176 for the download and both proofs | 1,741 |
| The validator stores the rows, computes their tables and verifies | | about 130 | 1,801 |

The agent had its verified result in the holdout's first round, and spent no time on the file in the second. Its first vote took 28 s instead of 34 ms. The validator was still using CPU time then,
presumably for the tables, whose threads have a low priority beside the agent's prover.
