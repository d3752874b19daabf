# Forests of the size that competitions' winners train

## Problem

Only two of eight published models of fraud competitions fitted the limits. The others had up to 3,669 trees of 256 leaves, unlimited depth, or over 512 columns. One tree deeper than 64 refused a whole model.
No command said whether a model proves in time, and the delay that hides a forest's size ended 10 s before the deadline.

All times are CPU time on a virtual Zen 4 whose 32 cores had a load average of 50 to 140, and briefly over 300. AVX2 means `ZKPOT_DISABLE_SIMD=avx512`.
The *large model* is LightGBM with 3,700 trees of 256 leaves and unlimited depth, trained on 40,000 generated rows of 1,024 columns: counts, amounts and flags, a quarter of them missing.
Its trees have a median depth of 36. The deepest has 83 levels, 49 exceed 64, and no path tests over 53 columns.

## The limits

A forest commits to `T L (S + D + 15) + T S (D + 52)` digits, which is 474 million for the large model. Each row of the commitment is a point that every validator decompresses and multiplies.

| Option | Rows of the large model | Verdict |
| --- | --- | --- |
| Raise the limits, and the default cost limit from 256 to 531 | 7,232, or 260 KB | Rejected. It also admits networks beyond the 72 ms on which a sender's weight rests. |
| Cut the trees to 64 leaves, since the digits grow with `L S` | About as many | Rejected by calculation. Each part repeats its path, and the trees' class grows eightfold. |
| Rows of 2^18 instead of 2^16 digits, for the shapes that no release admitted | 1,808, or 90 KB | Chosen. No commitment of such an *extended* shape exists, so no bytes change. The default limit stays 256. |
| Rows of 2^19 | 904 | Rejected. An invalid proof costs the whole key, which would be 8,192 points. |

So 3,700 trees have a shorter proof than 2,000. Those could gain the same, with a flag in the shape, but the importer does not know a ledger's rules, and rules version 3 would refuse the flag.

The cost of version 3 also lost a term for version 2's level polynomials, which had kept 2,048 trees of depth 64 over the limit: 306 is now 242. Depth classes go to 256, which holds every tree of 256 leaves.
Merging splits cannot replace that, because a path can test more than 64 different columns.

The verification time of extended shapes was compared with `time_extreme_shapes` on 2,000 × 513 and AVX2: a first formula gave ratios of 0.86 to 1.15 for 16 extended shapes. It then got a smaller term for the table
and a cap of 3,500 instead of 4,000 µs on the key's term, since both counted the same key and their sum exceeded 72 ms. That last form was not measured on a large benchmark.

| The large model on 500,000 × 1,024, with a new genesis and one validator on four cores | |
| --- | --- |
| `benchmark create` from Parquet | 54 CPU-s, 8.7 GiB; a file of 978 MiB |
| The validator until it is ready, with all tables | 310 CPU-s, 116 s, a peak of 2.2 GiB |
| `prove`, with AVX-512 | 1,734 CPU-s, 694 s, 9.7 GiB; 89,568 bytes |
| `submit` until the receipt | 0.1 s |

The prover kept ranks for only 1 GiB, which is 2,000 such trees, and ran the others again at every level. The cache is now 4 GiB. The digit sumcheck held a weight for each of 30 million samples in three forms,
and the forest was encoded twice. Neither change was measured by itself.

## Cutting

A deep subtree moves to a tree of its own, below its path with one split for each column. The cutter takes the highest subtree that then fits, so a deep tree usually gains one part.
A tree with too many leaves or slots is cut into the longest runs of consecutive leaves that fit. Halving gave 8 parts for 1,024 leaves, because 256 leaves and their path just exceed a tree.

Lowering the depth class is a separate step on the integer forest, after its threshold is chosen, so no margin changes and the load generator's models keep their shapes. The large model went from 128 levels to 64.

| Import; its threshold flags 3% | Shape | Rows | Predictions that differ from the library's |
| --- | --- | --- | --- |
| The large model | `1024-4096x256d64` | 50,000 | 0 |
| LightGBM, 60 trees of 1,000 leaves | `220-512x256d64` | 120,000 | 0 |
| LightGBM, 500 trees of 63 leaves | `220-512x64d32` | 120,000 | 0 |
| XGBoost, 400 trees of depth 12 | `220-512x256d16` | 120,000 | 0 |
| LightGBM with 300 and 900 trees, and XGBoost with 500, on the card data | | 50,000 | 1, 2 and 1, as the reports said; the columns' rounding causes them |

Importing the large model on 50,000 rows takes 110 CPU-s, three quarters of it to score both forms row by row. The prover's bitmaps would be several times faster, and were not tried there.

## The estimate

The time is a sum of 28 operation counts. A sample of 1,024 rows gives each branch's share of the rows, and from it the same choices between dense and sparse passes that the prover makes.
The bound that hides a forest's size is the same sum for the largest counts of its shape, times 1.5.

| Option for the machine's speed | Verdict |
| --- | --- |
| A table for each instruction set | The former bound. It needed a margin of 2 for slower processors. |
| Proving a part of the rows | Rejected. The large model takes 260 CPU-s on a tenth of its rows. |
| Two timed operations, a multiplication with and without vectors, in which each count has a price | Chosen. It takes 30 ms, and one set of prices serves all backends. |

[The fit](../experiments/proof-estimate) used 36 models on both backends, phase by phase with nonnegative prices. Its errors were -23 to +18%, and +38% once. The first fit missed that the code tables of over 16 levels leave the cache, and was 33% low there.

| Models that it was not fitted to | Time, AVX-512 | Time, AVX2 | Heap |
| --- | --- | --- | --- |
| The six smaller imports above | -19, -4, +10, +10, +29, **+35%** | -11, -6, -4, 0, +1, +2% | +1 to +21% |
| Three networks and a generated forest | -16 to -4% | -14 to -1% | +9 to +21% |
| The large model on 500,000 rows | +27% | not run | -14% of the resident memory |

In the two worst runs, the timed multiplication took 6.2 ns instead of the usual 4.7. Another process on the same core changes it that much, and 30 ms do not represent minutes. Only this processor was measured.

A later check trained five new models on 120 generated columns, and proved them on 40,000 rows with AVX-512, at a load average of about 150. The measured time includes reading the benchmark and computing its table, which the estimate excludes.

| Model | Rows on which its rounding changes the prediction | Estimated; measured CPU s | Error of the time | Of the memory |
| --- | --- | --- | --- | --- |
| LightGBM, 700 trees of 47 leaves, twice | 1 | 7.9; 12.5, and 8.5; 10.3 | **-37%**, -17% | -9%, -10% |
| CatBoost, 600 trees of depth 8 | 0 | 10; 11.8 | -15% | -18% |
| XGBoost, 300 trees of depth 14 | 1 | 12; 13.7 | -12% | -18% |
| LightGBM, 40 trees of 1,500 leaves, which are cut | 1 | 13; 14.5 | -10% | -17% |
| LightGBM, 1,200 trees of 256 leaves | 0 | 51; 58.9 | -13% | -10% |

Before rounding, each import had exactly its library's confusion matrix. So the imports meet their target, and **the time misses its 30% in 2 of 27 runs**. The first model's import had estimated 12 s a minute earlier:
three estimates of one model on one machine differed by half, because the 30 ms that time the machine depend on the core's other thread.

`check_prover_bounds` ran 12 costly forests on both backends. They took 24 to 90% of the time bound, and 44 to 71% in most cases. The smallest took 104%, so the bound gained 150 ms. 256 levels exceeded the memory by 18%, which was a missing table.
Trained forests took 8 to 30% of their bound, and the large model 8%, because ordinary rows leave a tree early. A delay therefore still reaches its cap for the largest classes, and that cap is now three quarters of the round.

## Speed

**Prover.** A lookup was a product of a table's entry with its column's scale. Eight tables that include the scales of the first three feature bits leave one product for eight columns.
1,000 trees on 500,000 × 433 with AVX2, both builds at the same time, in one pair of runs:

| CPU s | Lookups | Middle feature bits | Total |
| --- | --- | --- | --- |
| Before | 50 | 58 | 332 |
| After | 29 | 42 | 294 |

That ratio would make the 306 s of an idle Zen 3 into 271, against a target of 270; that machine was not run. The indicators (65 s) and the low feature bits (59 s) are multiplications at the kernels' rate.

**Verifier.** In ms for each proof on 500,000 × 30, before the changes below:

| Trees × leaves, depth class | Bytes | AVX-512: alone | batch of 8 | of 32 | AVX2: alone | batch of 8 | of 32 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 500 × 63, 16 | 19,488 | 3.2 | 1.9 | 1.8 | 5.9 | 3.1 | 2.7 |
| 1,000 × 63, 16 | 22,112 | 3.2 | 2.2 | 1.8 | 5.6 | 3.2 | 2.8 |
| 1,000 × 63, 32 | 27,264 | 4.1 | 2.9 | 2.4 | 7.1 | 4.4 | 3.8 |
| 1,000 × 256, 32 | 70,400 | 6.2 | 4.7 | 4.5 | 11.7 | 8.7 | 8.2 |
| 2,000 × 256, 32 | 119,520 | 9.0 | 7.1 | 6.8 | 17.1 | 13.6 | 12.9 |
| The large model, on 50,000 × 1,024 | 88,512 | 10.3 | | 6.5 | | | |

The verifier expanded about 4,800 coefficients only to fold them. They are geometric series, and an aligned block of one folds in three products. A row's weight now takes one product instead of two or more, and the first product of each AVX2 column
no addition. The three were timed only together, with both builds on one core, as medians of six in a batch of 32:

| ms, before → after | AVX-512 | AVX2 |
| --- | --- | --- |
| 100 × 31 | 1.67 → 1.61 | 2.56 → 2.38 |
| 1,000 × 63 | 1.75 → 1.61 | 2.69 → 2.52 |
| 1,000 × 256 | 4.65 → 4.35 | 8.08 → 7.20 |

That gain of 7% does not reach the target of 1.8 ms from 2.2. What stands in the way: with AVX2, square roots were 25% and bucket additions 29% of 500 trees, and more for larger forests. SHA-512 was 5 to 8%, and no other function exceeded 4%.

| Not built | Estimate |
| --- | --- |
| Keeping the square roots of a model's rows from round to round | 7% of 1,000 × 63 and 23% of 1,000 × 256, for 600 MB with 12,000 of the latter, and nothing in a model's first round |
| Hashing eight transcripts in vector lanes | 5%, but it needs a second description of the order of messages |
| Smaller windows, whose buckets fit the L2 cache | At most 15% of each addition, for 21% more additions |
