# A faster forest prover for proof version 3

## Problem

Proving was the longest phase of a bank's round. On 500,000 rows, version 2 took 216 CPU-s for 500 trained trees of 63 leaves with AVX-512, and 903 with AVX2.
2,000 trees took 676 s on four AVX2 cores. Its row factor depends on the tree, which forces a sumcheck of degree `D + 1` over all trees and rows. That sumcheck already
ran at 70 to 80% of the kernels' peak, so only fewer products could help. It also stored a bitmap for each distinct predicate, 7.6 GiB at 2,000 trees.

The targets on 500,000 rows, in CPU-s with AVX-512 and with AVX2, were 20 and 45 in 1 GiB for 500 trees of 63 leaves on 30 columns, and 90 and 270 in 2.5 GiB for
1,000 such trees on 433 columns, the *reference* case.

## Method

```sh
cargo build --release -p zkpot-proof --example profile_prover --example time_field_kernels
taskset -c 0 target/release/examples/profile_prover 3 500000 433 1000x63d12    # ZKPOT_DISABLE_SIMD=avx512 selects AVX2
```

The machine was a virtual Zen 5 whose other cores ran builds and provers, with a load average of 60 to 250 on 32 cores. The same binary varied by a factor of 1.5, and no
idle machine was available. So two versions were compared by running them *at the same time on one core*, which gives both the same conditions, and their ratio is
more reliable than either time. Every proof was verified. Forests and rows are synthetic unless they are called trained. Uniform codes are the worst case for the lookup tables.

## The protocol: one row factor for all trees

A prototype changed the protocol. Each level binds the global index `(code, feature)` instead of a tree's slots, so that all trees share one public row factor.
[The specification](../docs/tree-proof.md) has the result. Its figures are single runs, for version 2 → the prototype, on 30 columns:

| Model | AVX-512, CPU s | AVX2, CPU s | Peak heap, MiB |
| --- | --- | --- | --- |
| Trained 100×31, depth 18 | 24 → 20 | 117 → 60 | 1,219 → 907 |
| Trained 500×63, depth 27 | 216 → 33 | 903 → 88 | 1,394 → 1,184 |
| Trained 2,000×63, depth 12 | 587 → 102 | 2,694 → 173 | 1,572 → 1,687 |
| 2,000×63, depth 12 | 709 → 88 | | 7,608 → 1,716 |
| 1,000 oblivious trees of depth 6 | 36 → 49 | 173 → 98 | 807 → 1,345 |

| Change in the prototype | Gain by itself |
| --- | --- |
| Shared row factors | Levels and samples of the trained 500×63: 207 → 36 s |
| A branch that has most rows lists the others | Levels: 35 → 26 s |
| Predicates evaluated per block, and row lists in batches | Witness of 2,000×63: 6,564 → 266 MiB |
| One message per digit instead of per bit | 38.1 → 23.8 KB |
| Shared row weights, a half-size lookup table and smaller blocks | 16% of the phases that grow with columns × depth |

With the benchmark's table, the prototype took 25 and 50 s for the smaller target, and 142 and 444 s for the reference. The rest of this entry changes only the prover.

## Roofline

Peak rates of `time_field_kernels` in ns, on data in the L1 cache. One multiplication of `ark-ff` takes 13 ns.

| Backend | Multiplication | Unreduced product | Bucket addition | Addition |
| --- | --- | --- | --- | --- |
| AVX-512 | 3.0 | 1.3 | 0.8 | 0.2 |
| AVX2 | 16 | 5.9 | 1.2 | 0.4 |
| Portable | 32 | 15 | 2.0 | 1.0 |

The reference has 2.2e8 cells. Its branches list 1.6e9 rows: per row and from the root 0, 534, 801, 750, 536, 313, 151, 62, 22, 7, 2 and 1, and none on the four padding levels.
The limit is the counted operations at those rates.

| Phase of the reference | Operations | AVX-512, s: limit | prototype | now | AVX2, s: limit | prototype | now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Witness and row lists | 3e7 passes over 2,048-bit maps, 5e8 integer additions | 1 | 19 | 10 | 2 | 18 | 10 |
| Low code bits | 2.4e9 bucket additions | 2 | 16 | 12 | 3 | 16 | 14 |
| High code bits | 2.4e9 bucket additions, 1.4e9 multiplications | 6 | 25 | 17 | 24 | 70 | 41 |
| Low feature bits | 1.1e9 multiplications, 1.2e9 products, 1.2e10 additions | 7 | 24 | 17 | 29 | 75 | 55 |
| Middle feature bits | 2.5e8 multiplications, 2e9 products, 1.3e10 additions | 6 | 16 | 13 | 21 | 58 | 53 |
| Lookups for the row factors | 3.5e9 products | 5 | 8 | 7 | 21 | 34 | 43 |
| High feature bits and merges | 1e8 multiplications, 1.3e10 additions | 3 | 7 | 7 | 7 | 14 | 15 |
| Indicators | 1.3e9 multiplications, 2.4e9 products, 8e9 additions | 9 | 22 | 15 | 39 | 144 | 65 |
| Other sumchecks and the opening | not counted | | 9 | 8 | | 15 | 17 |
| Total | | 39 | 145 | 106 | 146 | 444 | 314 |

These are separate runs. The prototype's had less load: the lookups are the same work, and took longer with AVX2 in the later run.

## Each change

Seconds with AVX-512. The *small* case is 16 trees of 16 leaves on 500,000 × 30, in paired runs. The figures for the reference are from consecutive runs under similar load.

| Change | Phase | Gain by itself |
| --- | --- | --- |
| A feature whose branches list few rows multiplies only those | High code bits | Small: 0.41 → 0.23 |
| Few listed rows take one unreduced product each, with a feature in each lane | Low feature bits | Small: 0.68 → 0.35 |
| Both, and no second batch of lists that repeats the lookups | Both, and the middle bits | Reference: 64 → 43 |
| Stored lookups keep their memory from level to level | Lookups | Small: 0.42 → 0.25 |
| A merge updates the weights and the factor in place | Merges | Small: 0.50 → 0.21 |
| The indicator sumcheck looks its factors up from the columns, and its first round only adds | Indicators | Small: 1.55 → 1.14. Reference: 22 → 16, and 2,261 → 1,444 MiB. Small with AVX2: 10.6 → 4.0. |
| The trees run once. Each row's leaf rank then yields any branch's rows with two comparisons | Row lists | Reference: 8.1 → 2.4 |
| A list with over 1/16 of the rows is a bitmap, so one batch holds a level | Memory | Reference: 2,514 → 2,031 MiB, with the ranks |
| Predicates on 2,048 rows at once, from a compact form of the trees | Witness | Reference: 12.4 → 6 to 7.5 |
| The histogram of all rows has intervals instead of 16,384 buckets, and eight features share each load of the weights | Low code bits | Reference: 14 → 8 to 12 |
| A branch lists its rows once, not once per predicate | All passes | None for thresholds. It bounds the work by the depth instead of the slots, which [the delay](submission-time.md) needs. |

The first round of the indicator sumcheck multiplies five lines, one for each digit, between the codes of two cells. Each of the product's 32 terms takes every digit from one of the
two codes, so it is an entry of the table of `eq(r, code)`. That replaces 28 products and 12 reductions by 32 additions and 6 products, for half of all pairs.

## Results

CPU seconds of the prototype → now, at the same time on one core, on 500,000 × 30 unless stated. Each entry is one pair of runs.

| Forest | AVX-512 | AVX2 | Peak heap with the benchmark, MiB |
| --- | --- | --- | --- |
| Reference | 183 → 116 | | 2,556 → 2,021 |
| 500×63, depth 12 | 27 → 25; 32 → 30; 36 → 25 | 60 → 55 | 955 → 811 |
| 16×16, depth 8 | 6.5 → 4.5 | 21 → 12 | 422 → 359 |
| Trained 500×63, on the card data with noisy copies | 38 → 28 | | 921 → 791 |
| LightGBM's 100×31, on the same rows | 18 → 13 | | 619 → 557 |
| 1,000 oblivious trees of depth 6 | 60 → 54 | | 1,359 → 1,341 |
| 200×31 with sets and ranges | 16 → 11 | | 747 → 583 |
| 50×255, depth 40 | 26 → 17 | | 1,584 → 1,531 |
| 500×63 on 50,000 rows | 5.0 → 4.5 | | 141 → 125 |
| 1,000×63 on 50,000 × 433 | 27 → 21 | | 755 → 747 |

Both memory targets are met. **The time targets are not**, under this load. These runs had a core each:

| Case | AVX-512: target | measured | AVX2: target | measured | Four threads with AVX-512, wall s |
| --- | --- | --- | --- | --- | --- |
| 500×63 on 30 columns | 20 | 26, 26, 27 | 45 | 43, 50, 50 | 7.3 |
| Reference | 90 | 106; earlier builds 91 to 109 | 270 | 314; an earlier build 292 | 30 |
| 16×16 on 30 columns | | | | | 1.8 |

The reference's ratio of 0.64 would give 92 s under the load at which the prototype took 145. The 500 trees gain only a tenth in most pairs, because they are bound by additions, whose number did not change.
Networks are unchanged.

## What stands in the way

- **Additions wait for the caches.** In a loop by itself under the same load, a bucket addition took 1.5 to 4 ns instead of 0.8, and eight additions from the L2 cache 1.9 ns. Within a proof of 500 trees, the
  pass over the low code bits takes 4 to 6 ns per listed row, and that over the high bits 2.5. No variant of the loop or of the blocking gained more than 15%. The machine has no performance
  counters, so the difference between the two passes is unexplained.
- **Five passes visit each listed row**, with 26 additions in total on 433 columns. Fewer passes need longer messages, which cost the verifier more.
- **The lookups are computed three times per level.** Storing the second set needs 0.9 GB.
- **The padding levels** still need their row factor, because zero knowledge hides the real depth.

## What failed, and wrong guesses

| Attempt | Result |
| --- | --- |
| Messages of 3, 3, 4 and 4 code bits instead of 6, 4 and 4, which halves a level's hidden values | Verification: 5% less with AVX-512, 2% more with AVX2, and 512 more bytes. The format stayed. |
| Batches of lists by feature instead of by tree | No lookup repeats, but each batch runs all trees whose ranks are not stored. Estimated at six times the passes for 8,192 trees, and reverted. |
| Loops over bitmaps left to the compiler | It vectorized across the iterations, with gather instructions: 3.4 instead of 1.8 s. The prototype met the same with additions. |
| An iterator's `map` inside a kernel | It was compiled without the backend's instructions, and 15 times slower. |
| Eight buckets for the class whose histogram is not needed | No gain |
| Finding eight buckets before their updates | Up to twice as fast in a C loop whose addends were all one zero page, and no gain in the prover. Four at a time gain up to a fifth in a corrected loop. |
| Steps of 2,048 rows, so that the buckets stay in the L2 cache | Slower: each step reloads them into the L1 cache. |
| Addends as 52-bit limbs, or two per load | 8 to 20% slower from the L2 cache |
| In the prototype: other digit widths, staged multiplications, a fused portable multiplication | Within the noise |

## Only estimated

| Idea | Estimate |
| --- | --- |
| Lookup tables that include a feature's scale, so that a lookup needs no product | 40 s of the reference with AVX2. With AVX-512 nothing, because eight tables exceed the L2 cache. |
| Toom-Cook products in the indicator sumcheck | 15% of its products with AVX-512, 22% with AVX2 |
| Caching a benchmark's columns, or a model's witness | 3% of the small case, and at most 10% otherwise. The rest depends on challenges. |
| A table with two digits of 7 bits, for an indicator sumcheck of degree 3 | Eight times the table's rows, and more work for the verifier |
| One transcript for all models of a processor | Up to 5 times for 100 trees; it needs a statement about several banks. |
| Committing to each row's leaf in each tree, for a lookup argument | 10^9 entries |
