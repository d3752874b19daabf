# Who computes a benchmark's tables, and when

A proof of version 3 opens one of up to nine [tables](committed-benchmark.md). The prototype computed a table inside the first verification that needed it, once for each
waiting thread, so an invalid proof could start 10 CPU-seconds of work in the burst. Banks and auditors each computed theirs again.

On 500,000 × 512 with AVX-512, one table takes 9.6 CPU-s to compute and 1.5 to check against the rows. All nine take 53 and 12.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which tables does a validator compute? | All, together, once the rows are stored. No submission then selects work, and one file marks a complete set. | Only those that proofs open: cheaper for a rebuilt validator's history, but the first proof of each kind would wait. |
| Where? | For a round that is not open yet, on background threads, without keeping the rows in memory. A full-size validator computed those of 500,000 × 30 in 2.4 s. | In the verifier's cache, where the new rows could evict an open round's. |
| Are the files trusted? | No. Each load checks them against the rows, and computes them again if one is wrong. | A checksum would be faster, but a table of other rows makes false scores pass. |
| What if a proof comes first? | Its thread waits for that benchmark's lock. | Answering `benchmark_unavailable` would make banks retry in a burst. |
| Which threads compute? | A new pool that inherits the caller's nice value. | A shared pool, where the holder of the lock can steal a job that waits for the same lock. |
| How does a client get one? | From any validator, checked against the rows. After about the time that computing takes, it computes it. Faulty validators thus at most double the time. | A manifest of f + 1 validators: 34 requests per bank, and the client would still depend on them. |
| On small benchmarks? | Below 2^22 cells a client computes it, in about one round trip. | |

The client's threshold and timeout follow from the costs above. The download's gain was not timed through `submit`.
A table that is deleted under a running validator stays in its memory, but is not served until the next load.
