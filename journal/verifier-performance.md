# Making the verifier fast

## Problem

Every validator verifies every proof before a bank gets its receipt. The target was 0.4 times Plonky3's
verification, for 50,000 rows and a 30-16-1 model, with all group operations on curve25519-dalek.

Figures are from `cargo run --release -p zkpot-proof --example measure -- 50000 16`: the median of three
alternating runs and their range, on an idle Zen 3 (AVX2) unless stated. The Zen 5 was loaded, so there we
compared minimums and profile shares.

## The matrix shape

A table of `T` digits has `rows * columns = T`. With a hint of `h` points, the verifier decompresses and
multiplies `rows` points, decompresses `h` points and multiplies them in constant time, and multiplies
`columns / h` stored points. The product of the three counts is `T`, so the best cost grows with the cube
root of `T`. On Zen 5 a point of each kind costs about 7.5, 12.6 and 2.3 us, which predicted 2^16 columns
and 128 hint points. The prototype had 2^15 and 64.

| Columns | Hint | Verify, ms | Bytes | Verifier start-up, s | Prove on 8 threads, portable, s |
| --- | --- | --- | --- | --- | --- |
| 2^15 | 64 | 9.84 (9.73 to 10.32) | 16,192 | 0.72 | 0.46 |
| 2^15 | 128 | 9.77 (9.69 to 9.87) | 18,240 | 0.74 | 0.47 |
| 2^16 | 64 | 10.28 (10.21 to 10.76) | 10,496 | 1.50 | 0.58 |
| **2^16** | **128** | **9.21 (8.99 to 9.64)** | 12,544 | 1.47 | 0.57 |
| 2^16 | 256 | 10.44 (10.31 to 10.66) | 16,640 | 1.47 | 0.56 |
| 2^17 | 128 | 10.46 (10.40 to 10.51) | 9,728 | 2.93 | 0.89 |

The minimum is shallow. Against the prototype's shape it gains 6% of the time and 23% of the bytes, and it
doubles the start-up and slows the prover. We chose it because a proof is made once and verified 31 times.
Above 2^16 columns the layout prefers more rows, so that ordinary models on one benchmark share one
start-up.

The hint has the same length for all column counts. The secret projections for fewer columns are then a
prefix of those for more, so one table per process serves any sequence of architectures. Small proofs pay
for that with 4 KB of hint.

## Each change

| Change | Before, ms | After, ms |
| --- | --- | --- |
| Feature sums as exact `f64` multiply-adds on 29-bit limbs | 16.4 (13.2 to 18.1) | 9.95 (9.70 to 10.05) |
| Converting inside the multiply-add loop, and summing labels with the same loop | 9.59 (9.52 to 9.64) | 9.04 (8.98 to 9.20) |
| dalek's AVX-512 backend (Zen 5, minimums of two runs) | 9.96, 9.98 | 6.00, 6.86 |

The hint's check is added to the main equation instead of being a second equation. The hint points then
enter one multi-scalar multiplication, not two, and the stored points join the rows in a larger one. That
saves 128 of 1,028 products by count; it was never built separately, so it has no timing.

### A second pass

A busy machine hid gains of a few percent. Running the builds at the same time on one core, and dividing each one's CPU time by
its proofs, repeats to about 1%. These are ratios to the build before this pass, on the loaded Zen 5: the median of three cores.
The first rows are cumulative.

| Change | Alone | In batches of 8 |
| --- | --- | --- |
| Each limb multiplies two vectors of columns (AVX-512 only) | 0.995 | 0.994 |
| Limbs are joined in Montgomery form: one sum of three products instead of seven multiplications | 0.984 | 0.974 |
| The folding tables take one multiplication per entry instead of three | 0.973 | 0.966 |
| **The features are prefetched 64 rows ahead** | **0.952** | **0.923** |
| The same with one vector of columns | 0.958 | 0.941 |
| Not adopted, by itself: one code generation unit | 0.996 | 1.000 |
| Not adopted, by itself: that and fat LTO, which would slow the link of every test program | 0.971 | 0.982 |
| Not adopted, by itself: `target-cpu=x86-64-v3`, which is not portable | 0.963 | 0.971 |
| Not adopted, by itself: `target-cpu=native` | 0.972 | 0.992 |

**On the idle Zen 3 we could not show a gain.** In seven alternating runs of `measure`, both builds ran either near 9 ms or near 13 ms.
The old build took 9.10 to 9.37 ms five times and 12.4 and 13.0 ms once each. The new one took 9.01, 9.03 and 9.95 ms, and 12.7 to
13.7 ms four times, so its median was the worse, 12.7 against 9.2 ms. The fastest batches were 6.43 against 6.34 ms per proof. We take
the two levels for the host's other guests, but did not confirm that. The published verification figures therefore stay as they were.

We had expected the loads of the limbs to limit the feature loop. The profile then showed 40% of it waiting for the features.

In a batch, decompression is now about 40% of the profile and the two multi-scalar multiplications about 35%, all inside dalek.
`subtle`'s optimization barrier is 2.7%. Its `core_hint_black_box` feature would inline it, but the standard library gives no
guarantee for constant-time code, so we did not try it.

## What failed

- **Auto-vectorization.** The first feature loop multiplied 32-bit limbs by features and was compiled for
  AVX-512. It took 41% of a verification, ten times our estimate.
- **Converting a tile to `f64` first.** Half of the loop's time was then cache misses on the 3 MB of
  features, with no arithmetic to overlap them. Smaller tiles barely helped (13.4% to 11.6% of the profile).
- **Branching on labels** was free for rare positives, but 5% of the time for balanced labels.
- **dalek's precomputed tables for the stored points.** They cost 2.1 us per point for 128 points, but 7.0
  for our 512, whose tables take 5 MB. Pippenger's method costs 2.5.
- **Thin LTO, fat LTO, one codegen unit and `target-cpu=native`** gave minimums of 5.7 to 6.8 ms, against
  6.0 and 6.9: nothing beyond the noise.

## Rejected

- **Variable-time multiplication of the hint** would save about 0.6 ms, but exposes the secret to cache
  attacks on every proof.
- **Storing the secret and its projections** would cut a restart from 1.5 CPU-seconds to milliseconds, but
  anyone with a backup could then forge proofs for that validator.
- **Embedding compressed generators** replaces an 11.6 us derivation with a 6 us decompression, under 30% of
  the start-up, for 2 MB of binary.
- **Our own vector decompression** is about eight times faster, but an error in it could accept a false proof.

## Result

The target is missed: 0.56 times Plonky3 on Zen 5 and 1.1 times on Zen 3. The Zen 5 profile is 40%
multi-scalar multiplication, 30% decompression, 12% benchmark sums, 9% page faults and copies, and 10% other.
The first two alone are 0.39 times Plonky3. By the cube root, halving them needs a witness eight times
smaller.

The target came from a run in which Plonky3 took 13 ms. Its medians were 8.5 and 9.9 ms in ours.
