# Proving tree ensembles

## Problem

Fraud teams use gradient-boosted trees. Published tree proofs commit to something for every row and tree, which at 50,000 rows
and 1,000 trees means megabytes or minutes. Every validator verifies every proof before it gives a receipt, so verification
matters most. [The specification](../docs/tree-proof.md) has the result, and [proof performance](proof-measurements.md#forests) the figures.

## The argument

We started from a prototype that commits only to the model and the margins. It took 3.3, 1.8, 7.3 and 29 s for the four target models, verified in 6 to 9 ms,
had 12 to 16 KB, and had once accepted a sign digit of 2. We derived the argument again, and changed this:

| Change | Why |
| --- | --- |
| The level digits appear in `F_d` only | The constant term needs them once. `G_d` becomes linear in the digits, which removes a product check. |
| `G_d` is reversed, and slot `s` has the power `s + 1` | No inverses, and no constant slot with its special case on padding rows. |
| One sumcheck over (code, feature) replaces two over the predicate's bits and the code | 16 fewer rounds, and a mask is one linear form whatever its width. |
| A threshold is "all lower blocks, and a mask in one block" | Thresholds and sets are one formula. Blocks have 32 codes instead of 8, so a set needs a quarter of the slots. |
| One polynomial check serves products, the slot polynomial and the range | Inputs, masks and coefficients share one message. |
| Every dimension is a power of two, and margins have their own half of the table | No form can reach the margins, so none needs truncating. The prototype had to. |
| Model rows have their own width | The commitment stays the same while the column count grows with the benchmark. |

The range check on the model is not needed for soundness: any field elements define one function of a row. We kept it, because the table is then uniform and shares the networks' code.
An oblivious tree needs no case of its own: its slots are deduplicated by level.

## Verification

The verifier must evaluate the benchmark's 21 million bits (30 columns) at a fresh point for each proof. Times are the kernel's, on a Zen 5 whose
cores were all shared with other load.

| Kernel | ms | |
| --- | --- | --- |
| Four Russians, 6-bit tables in L1 | 2.0 | We had estimated 0.55. It took 45 instructions per 48 bits. |
| 5-bit tables, offsets stored as bytes | 1.8 | Two instructions per lookup, but both are loads. |
| Tables in registers: `vpermb` and `vpdpbusd` | 0.8 | Chosen. Its 5.7 million vector operations need 0.4 ms on a core of its own. |
| AVX2, 5-bit tables in L1 | 5.1 | Half of it was cache misses on the tiles. |
| The same with prefetching | 2.4 | Chosen. Two loads per lookup bound it at about 1.3. By count, `vpshufb` is no better. |

Options that we only estimated:

- **Freivalds' check**, as for the networks' feature sums, replaces bits by 128-bit entries. It gains only once the proof carries more than 130 sums.
- **Base-4 or base-16 planes** save nothing with table lookups, and raise the prover's degree to 21 or 60.
- **Committing to the benchmark's bits** makes the step almost free in a batch, for any column count: the verifier holds one point per column and bit, and the opening proves
  the evaluation. It costs about 0.25 s per benchmark on the vector backend and 1 s on curve25519-dalek (2.6 and 6 s at 512 columns), which every rolling holdout, audit and `zkpot verify` would pay,
  and it puts the commitment kernel into the trusted code. At 30 columns that equals the direct cost of 300 proofs. It is the next step if wide benchmarks become common, and it needs a new proof version.

Recorded equations now hold geometric runs instead of one term per coefficient, because a forest has up to 37,000 hidden values.

## Proving

Half of the time is the product of `D` lines for each row and pair of trees, and of 14 lines for each row and pair of columns. At depth 14 the balanced schoolbook tree has 160 products and
54 reductions, or 10,400 IFMA instructions per 8 rows. It takes 2.0 µs, which is 5.1 instructions per ns against about 7.2 for two multipliers at 3.6 GHz.

| Tried | Result at depth 14, or share of the profile |
| --- | --- |
| Each distinct predicate's bitmap computed once, not in every round | Kept: predicates fell from 16% to 1%, for `N / 8` bytes each. Recomputing read 14 cache lines instead of one. |
| Merging the rows that a pair of shallow trees cannot tell apart | Kept: it removes most of the first round for oblivious trees, which is half of their products. |
| Karatsuba at the root, recombined after all rows | 2% with IFMA and 8% with AVX2, although it removes 18% of the multiplications. Dropped. |
| Shifts for the top limb of the Montgomery reduction | 6% slower. |
| Reducing a step's coefficients in a separate loop | No change. |
| Unrolled products of short polynomials | 12% slower. |

So our guess that the multipliers alone bound the kernel was wrong, at least on a shared core.

The level rounds need each row's product of the bound factors. The prototype hashed rows into classes, which took 1.9 GB for 500 trees and grows with the rows. We keep the
products of trees deeper than 8, up to 1 GiB, recompute the others, and merge rows once at most 10 slots are unbound.

## On machines of their own

`zkpot-bench proof --model` at `5de1b0e`, with the real models, on one 8-vCPU Zen 5 virtual machine per cell. These share their hosts too: a ninth proved 30-16-1 in 0.40 to 0.67 s
and verified it in 1.4 to 2.5 ms alone, against 0.39 and 1.05 on a free core.

| Model | Prove, s: 1 thread (target); 8 threads | Verify alone, ms, on the two machines (target) | Batched (target) | Peak MiB, 1 thread |
| --- | --- | --- | --- | --- |
| LightGBM 100 × 31 | 3.40 (2); 0.66 | 2.5, 3.0 (3) | 3.0, 2.4 (1.5) | 295 |
| XGBoost | 2.07 (1.3); 0.37 | 3.3, 3.4 (3) | 1.5, 1.7 (1.5) | 82 |
| CatBoost | 6.22 (5); 1.19 | 3.0, 3.3 (3) | 1.9, 2.0 (1.5) | 149 |
| LightGBM 500 × 63 | 17.9 (18); 3.35 | 4.7, 3.7 (4) | 2.0, 3.1 (2) | 1,585 |

Eight threads are 5.2 to 5.6 times faster. LightGBM's 295 MiB are 309 MB, over the target of 300.

**Roofline.** The prover's main kernel runs at 5.1 of about 7.2 multiplier instructions per ns and takes half of the time. At the hardware's limit the first model would
still take 2.9 s, so 2 s needs fewer products, and not a better kernel. A batched verification needs 0.4 ms for the benchmark's bits and about 0.35 for the proof's points,
half of the target; the bit kernel reaches half of its limit on a shared core.

## Misses

- Proving misses its targets, by most for LightGBM's 100 trees. We had no idle AVX-512 machine; in the same runs the reference network took 6 to 20% longer than its published time.
- Batched verification is near its target at best, and grows linearly with the columns.
- AVX2 proves about six times slower than IFMA, because a 52-bit product takes four multiplications and its sums do not fit the registers.
- The memory estimate knows only the size classes, so it is too high for a forest with few distinct predicates on many rows.

## Testing

The first run of the honest prover verified, and so did the Python verifier, which was written from the specification alone. The adaptive prover numbers the equations that it breaks, and the test requires
the numbers 1, 2, 3 and so on without a gap. One weakened verifier seemed undetected only because its test filter also selected a passing test of the networks.
