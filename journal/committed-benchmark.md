# A verifier that reads no benchmark row

## The problem

With 12,000 banks, 100 validators and 500,000 rows, a receipt took 46 s at the 99th percentile, and the validators were never idle. The verifier of
version 2 sums the whole benchmark for every forest. That was 8.7 of 9.6 ms on 30 columns, and 59 of 60 ms on 200. The cost limit ignored the benchmark's size.

| 100 trees in a batch, ms | Benchmark sums | Scalars | Point sum, hint | Decompression | Transcript |
| --- | --- | --- | --- | --- | --- |
| Version 2; 50,000 × 30 | 0.96 | 0.45 | 0.20 | 0.12 | 0.10 |
| Version 2; 500,000 × 30 | 8.7 | 0.62 | 0.24 | 0.15 | 0.11 |
| Version 2; 500,000 × 200 | 59 | 0.64 | 0.24 | 0.15 | 0.11 |
| With the table; 500,000 × 200 | 0 | 0.37 | 0.24 | 0.13 | 0.10 |

The last three columns, 0.47 ms, are the floor of this proof system.

## The design

The benchmark is committed once, without blinding. The prover states the few sums that the verifier computed, and its existing inner-product argument
also opens the benchmark's commitment. The prover folds the commitment's rows with the same challenges as the generators, so the existing 64-point hint
covers both, and the verifier's secret key has one more point for every 64 rows of the table. Model commitments are unchanged, no ledger record changes, and there is no trusted setup.
[The specification](../docs/proof.md#51-benchmark-tables) has the details.

## What it gains by itself

These figures are of a prototype that kept the forest protocol of version 2. The data is synthetic, and times are CPU times on one busy Zen 5 core, so differences
below 30% between rows are noise. Verification figures are medians of 11 alternating passes; a forest on 500,000 rows was proved once. Cells read version 2 → with the table.

| Model; rows × columns | Batch of 32, ms | Alone, ms | dalek, batch of 16, ms | Bytes | Prove, s |
| --- | --- | --- | --- | --- | --- |
| 100 trees; 50,000 × 30 | 1.8 → 0.77 | 2.5 → 1.5 | 14 → 3.2 | 10,816 → 11,136 | 4.1 → 3.8 |
| 100 trees; 500,000 × 30 | 9.6 → 0.82 | 10 → 1.9 | 99 → 4.2 | 14,304 → 14,624 | 38 → 34 |
| 100 trees; 500,000 × 200 | 60 → 0.85 | 61 → 2.2 | 506 → 3.4 | 14,112 → 14,432 | 65 → 45 |
| 100 trees; 500,000 × 512 | 143 → 0.77 | 135 → 2.8 | 1,354 → 2.8 | 14,208 → 12,640 | 117 → 67 |
| 16 units; 50,000 × 30 | 0.47 → 0.49 | 1.1 → 1.2 | 3.8 → 3.2 | 11,456 → 10,720 | 0.44, +2% |
| 16 units; 500,000 × 30 | 1.9 → 0.81 | 3.5 → 3.3 | 12 → 5.3 | 35,136 → 19,584 | 2.2, +16% |
| 16 units; 500,000 × 512 | 4.0 → 0.81 | 5.7 → 3.0 | 92 → 6.9 | 56,800 → 22,848 | 7.8, +16% |
| 64,32 units; 500,000 × 30 | 3.7 → 1.8 | 6.6 → 6.5 | 29 → 13 | 103,360 → 55,648 | 11.7, +7% |
| AVX2: 100 trees; 50,000 × 30 | 3.9 → 1.1 | 5.9 → 2.4 | | | 15.5 → 13.8 |

The networks' extra proving time is that of their wider rows, which shorten the proof. Version 3 also has the shared row factor, which makes a forest's proof
about 3 KB longer, and its verification 0.9 to 1.6 ms in a batch before any tuning.

| Invalid proofs among 32: ms per proof | 0 | 1 | 3 | 32 |
| --- | --- | --- | --- | --- |
| 100 trees; 500,000 × 512 | 0.77 | 1.3 | 1.9 | 2.6 |
| 16 units; 500,000 × 30 | 0.81 | 1.5 | 2.3 | 4.0 |

## Rejected options

| Option | Figures |
| --- | --- |
| A shared sum over the table, without the hint | Estimate at 512 columns: 25 ms per sum, so per lone proof and per bisection step, and 0.9 ms more per proof in a batch. |
| A second hint for the table | Estimate: 2 KB and 0.07 ms more. |
| 14 bit planes instead of the indicators of five digits | Measured on an earlier build: the same verification time, but the prover takes 106 instead of 67 s at 512 columns. |
| Each bank computes the table | Measured: 0.7 s beside a network's 2.2 s. It remains the fallback. |
| Other row widths for 30-16-1 on 500,000 rows | Measured: `c = 17` has 34,400 bytes, 1.1 ms and +1% proving. `c = 19` has 12,448 bytes and +50%. |
| `c = 20` for 64,32 | Measured: 30,624 bytes, 1.3 ms, 9.1 ms alone, +18% proving. |
| Fewer planes of a network | Estimates: deriving the lowest digit saves 7% of the rows. Base 8 saves a third, and lookups 70%, but either nearly doubles the proving time. |
| Accumulating a round's proofs for outsiders | Estimate: at most 20%, because only the hint can be deferred. Recursion would prove 5 million scalar multiplications. |
| Computing a table inside the first verification that needs it | The prototype did. A bank chooses the options, so nine invalid proofs could stall every verifying thread for minutes. |
| A table hash in the ledger, so that a verifier needs no rows | It would make the audit trust a quorum for the table. Checking against the rows takes seconds. |

## Computing and checking the tables

A benchmark has up to nine tables, because a network has three options. Their series overlap: flags and logarithms are the same in every table that has them, and their
wide forms are 1,024 times the narrow ones. Computing each group once, and all indicators of a column in one pass, leaves 11 passes over the cells where the prototype's code needs 50.
The check shares likewise: it compares a repeated group with its first occurrence.

These are single runs of `examples/time_tables.rs` on 500,000 rows of numeric columns, in CPU seconds on four busy Zen 5 cores. Cells read AVX-512; AVX2.

| | 30 columns | 512 columns |
| --- | --- | --- |
| Bytes of `codes`; of all nine | 245,807; 504,231 | 2,097,199; 6,308,263 |
| Compute `codes` | 0.75; 1.8 | 9.6; 25 |
| Compute `inputs-0` | 0.75; 1.5 | 10; 26 |
| Compute all nine | 3.6; 8.6 | 53; 166 |
| Check `codes` | 0.16; 0.20 | 1.5; 1.5 |
| Check `inputs-0` | 0.11; 0.10 | 2.9; 2.5 |
| Check all nine | 0.86; 1.1 | 12; 12 |
| Keys for `c = 20`, and for all tables | 2.0; 6.4 | 2.2; 8.9 |
| The same on dalek, with its own check of the tables | 22; 22 | 33; 38 |

The aim was 60 CPU s for all tables of 512 columns. AVX2 misses it, because each pass is one point addition per cell: 2.8 billion additions at about 55 ns.
Committing to a wide value's difference from the narrow one, and skipping columns without a missing value, would leave 8 or 9 passes, or about 125 s. That was not built:
validators compute a holdout's tables in the rounds before it scores, once, and four cores need 42 s.
