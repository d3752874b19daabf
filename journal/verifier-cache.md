# A validator's memory on the largest benchmarks

## Problem

The cache held the four most recently used benchmarks, whatever their size. With its tables, one of 500,000 rows and 512 numeric columns takes about 1.4 GiB,
for a file of 489 MiB. A validator that got a new one in each of four rounds peaked at 6,559 MiB. Backfill could also evict the open round's.

## Options

| Option | Result |
| --- | --- |
| Map the rows from their file | Not tried. It saves a third of an entry, but damage to the file would then change verdicts. |
| Build a forest's tables only on demand | Rejected by reasoning. The first forest of each round would wait for seconds. |
| **Limit the cache to 1 GiB of files** | Kept. The size is known before decoding, so eviction precedes the load. The earlier open round is never evicted, so backfill takes the later one's entry. |

Two entries leave room for only one more copy of the rows, so the other copies had to go:

- An import wrote the file by encoding the decoded rows again. It now writes the bytes that it received.
- A download from a peer grew in memory. It now goes to a temporary file.
- The scrub decoded every scheduled benchmark each minute. It now streams the checksum, so it no longer notices an intact file of another benchmark. A load still does.
- mimalloc never returns pages here, by [choice](burst-cpu-time.md). Blocks over 32 MiB now come from the system.

## Results

`scripts/run-long-tests.sh memory` runs one validator with 600 members and no submissions; one run each.

| Build | Peak, MiB |
| --- | --- |
| Four entries | 6,559 |
| The changes above, which were not measured separately | 4,000 |
| Also indexing a public benchmark by its schema without decoding its rows | 3,377 |
| The same on a loaded machine, where a queued job kept an evicted verifier | 4,190 |
| That job holds no table, and an import decodes from its file; each benchmark is now released a round earlier | 3,908 |

**Wrong guess:** we expected about 3,400 MiB from the second build, and suspected the allocator. Sampling the resident size each second showed a steady 2,920 MiB, and
spikes of a whole extra copy after each upload, which the schema index decoded only to read its first fields.

The last figure includes a third benchmark that is released while both open rounds have their own. Larger files are in [their own entry](bug-memory-at-the-largest-benchmark.md).
