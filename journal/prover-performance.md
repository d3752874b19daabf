# Making the prover fast

## Problem

The first prover followed the definitions, on curve25519-dalek and ark-ff, and took 8.5 s for 50,000
rows and a 30-16-1 model. The target was half the time of Plonky3 on the same core.

## Method

Two machines, both virtual. **Zen 5** has AVX-512 IFMA and was shared with other builds: identical
single-threaded runs took 386 to 627 ms, so its figures are the fastest of 2 to 19 runs of each phase,
from temporary timers. **Zen 3** has AVX2 only; its figures are medians of 7 proofs, in alternating
passes. `cargo run --release -p zkpot-proof --example measure -- 50000 16` gives the totals, and
`ZKPOT_DISABLE_SIMD=avx512` selects the AVX2 backend and `ZKPOT_DISABLE_SIMD=1` the portable one.

## Each change (Zen 5, one thread, ms)

Each row is a separate phase, so each gain stands alone.

| Phase | Change | Before | IFMA | Portable |
| --- | --- | --- | --- | --- |
| Witness | a block and a layer at a time, so that loops vectorize | 55 | 13 | 16 |
| Row commitments | five or six digits per point addition, through buckets | 1,880 | 49 | 354 |
| Sums over samples | field times integer, one reduction per block | 808 | 13 | 59 |
| Lane rounds | a histogram for three rounds, lookups for the fourth | 4,004 | 33 | 522 |
| Binding the lanes | four lookups per sample | 294 | 4 to 15 | 21 |
| Sample rounds | packed elements, unreduced products | 278 | 34 | 393 |
| Row combination | field times integer | 362 | 14 | 49 |
| Cross terms | Pippenger, one window per lane | 428 | 127 | 903 to 1,213 |
| Generator folding | Straus, one output per lane | 342 | 70 | 849 to 1,031 |
| **Proof** | | **8,481** | **371** | **3,694** |

"Before" used dalek's AVX-512 backend in the last two phases, which beats the portable backend there.
Deriving 2^16 generators adds about 85 ms once per process with IFMA.

Smaller changes:

- **One portable lane instead of eight:** 5.9 s to 3.8 s. The first portable backend emulated eight
  lanes, to keep one memory layout. More than half of its instructions were moves.
- **Dynamic division of bucket work:** cross terms on 8 threads, 36 and 37 ms to 29 and 31 ms. Equal
  slices waited for the slowest core, and each paid for its own buckets.
- **Two interleaved square roots in hash-to-group:** 47 ms to 41 ms per 2^15 points. We expected a
  factor of two, but half of the time is outside the squarings.
- **A table for `H`, variable-time hidden messages, freeing the tables on another thread, running on a
  pool worker, and serial late rounds** shorten the serial part. None was resolved above the noise alone.
  With the dynamic division, the first three and the last made no measurable difference on Zen 3.

## An AVX2 backend

Four lanes, behind the same trait. Coordinates are multiplied exactly with two `f64` fused multiply-adds
per limb product, which is 5 instructions against 8 for four 32-bit multiplications. The low part is signed,
which radix 2^51 absorbs with a multiple of `p`. Scalars use 26-bit halves, because Montgomery reduction
needs unsigned columns. On a heavily loaded Zen 5 (fastest of 2 runs, one thread, ms):

| Backend | Commitments | Lane rounds | Sample rounds | Cross terms | Folding | Proof |
| --- | --- | --- | --- | --- | --- | --- |
| Portable | 342 | 471 | 349 | 878 | 847 | 3,112 |
| AVX2 | 168 | 178 | 198 | 412 | 401 | 1,452 |

A bucket addition is 2,500 instructions, of which about 800 are moves, because there are only 16
registers. We tried computing the columns in order, with empty assembly statements to stop the compiler
from rearranging the sums. It spilled as much and gained nothing (1,332 and 1,378 ms against 1,344 and
1,415 ms), so it is not in the code. Untried: chaining the high parts in one `f64`, and coordinates that
stay in radix 2^25.5.

## Options

**Row commitments.** The prototype shared a window table per column pair among all rows. By operation
count, the best such table costs 11,000 additions per row of 2^15 digits, and buckets indexed by a stack
of five rows cost 7,000. Buckets also share their inner loop with Pippenger's method. Signed digits would
save another 11% but need a halving per row; not built.

**Rounds per generator fold** (Zen 3, portable, one thread, s, two undisturbed passes):

| 1 | 2 | 3 (chosen) | 4 |
| --- | --- | --- | --- |
| 4.57, 4.70 | 3.41, 3.41 | 3.28, 3.55 | 3.30, 3.29 |

128-bit challenges would save about 8% of the opening by operation count, which does not pay for a change
of protocol.

**Columns.** 2^15 columns instead of 2^16 took 2.32 and 2.45 s in the same passes. They cost proof bytes
and verification time, which validators pay for every bank, so the layout keeps 2^16.

**Buckets per task.** 2,048 instead of 8,192 made no difference on the portable backend (3.29, 3.23 s).

## Roofline (Zen 5, 2.9 GHz)

A 512-bit multiplication issues every 0.17 ns and a vector addition every 0.10 ns. A bucket addition has
392 multiplications among about 950 vector instructions, so its bounds are 66 ns and 95 ns. It takes about
140 ns; we attribute the rest to the transposes, which do not overlap the multiplications. A proof has about
1.1 million of them. A range pair needs 810 multiplications per eight, or 17 ns each, and takes about 25 ns.

## Result on Zen 3

On the idle Zen 3, the AVX2 backend alone took one thread from 3.39 s (3.31 to 3.47) to 1.56 s (1.45 to
1.58), in three alternating runs. That ties with Plonky3, and misses the target of half.

## Wrong guesses

- We tuned for IFMA and treated the other path as a fallback. The second machine has no AVX-512, and there
  the portable backend took 3.3 s against Plonky3's 1.35 s. The AVX2 backend came last.
- We estimated 85 ns per bucket addition from the multiplications alone.
- Eight threads gave 5.5 times (medians, loaded Zen 5) and 4.8 to 6.0 times (Zen 3). About 8 ms of an IFMA
  proof are serial, and binding the first sample variables is limited by memory bandwidth.
