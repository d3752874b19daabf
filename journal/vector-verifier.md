# Verifying on our own vector arithmetic

## Problem

Every validator verifies every proof. At 5 to 10 ms each, `banks-12000` on separate machines lost 2,932 of 11,698 on-time
submissions. Release 0.1 kept the verifier on curve25519-dalek ([why](batch-verification.md)). We lifted that rule, and contain
the risk instead. The targets were ratios to 0.1 verifying one proof: 0.25 alone, 0.1 in a batch of 32, and 0.3 with a tenth
invalid; with AVX2 0.4, 0.18 and 0.5. [Proof performance](proof-measurements.md#verification) has the results.

Figures are CPU ms per proof for 30-16-1 on 50,000 rows. Those for Zen 5 (AVX-512) come from a machine with a load average of 30
to 80, where one build varies by a factor of two. Only pairs of passes that alternate on one core gave stable ratios; whole runs
that alternated gave 0.10 to 0.15 for the same code. The Zen 3 (AVX2) ran nothing else.

## What each step gains

Steps 1 to 6 were measured on the prototype (`experiments/verifier-variants`), on Zen 5 in batches of 64, from 3.6 ms.

| | Step | Gain |
| --- | --- | --- |
| 1 | Decode eight points at once | 1.59 ms |
| 2 | One vector Pippenger sum for the batch | 0.32 |
| 3 | A 128-bit hint secret in a constant-time vector sum | 0.63, and start-up from 1.0 to 0.13 s |
| 4 | Add the hints under sparse factors before applying the secret | 0.06 |
| 5 | Benchmark sums with 16-bit multiply-adds | 0.31 |
| 6 | Fewer scalar multiplications and inversions | 0.20 |
| 7 | Version 2: feature sums in the proof (prototype, alone: 1.22 times) and 64 hint points (1.12 times) | Zen 3: 2.37 to 1.70 |
| 8 | One assembly block per AVX2 limb product, column by column | Zen 3: a sum of 1,348 points from 3.24 to 2.30 |
| 9 | Join the AVX2 half limbs once per block of the feature check | 0.23 to 0.19 |

Step 8 was found by counting instructions: a third of a point addition's were spills. LLVM reassociates the integer additions,
so it computes all 25 products first. An empty assembly barrier after each addition made it worse (3.48).

## Decisions

- **One hint key for both versions.** A key per version would double the start-up. A version 1 hint is checked as two blocks of
  64 with independent factors. It costs a lone version 1 proof 512 more points.
- **Feature sums only up to 64 features.** We first sent them always. The exhaustive size test showed that the largest shapes
  then exceed the 1 MiB limit. With the rule, no proof is larger than in version 1. Wider benchmarks pay for the direct sums.
  We forgot the rule in the Python verifier; the [review](verifier-review.md) found that.
- **The sums are in the transcript**, although `tau` determines them, so that no element bypasses the reader.
- **No secret touches `ark-ff`**, whose reductions branch. The prototype's feature check did.
- **One differential module** serves the self-test, the tests and the fuzzer.
- **`.cargo/config.toml` stays.** The vector verifier does not need it. Removing it would make all installations equal by
  slowing curve25519-dalek in all of them.

## What failed or was rejected

| Option | Result |
| --- | --- |
| Square roots supplied by the prover | 1.14 times faster, but 24,896 bytes |
| 2^17 columns | 1.09 times faster, and a prover 65% slower |
| A hash-based commitment (`p3-whir`) | 2.2 to 3.0 ms and 182 KB, without the sumcheck |
| Pure bisection | 35% slower than a linear search when all proofs are invalid, so the search switches |
| Booth recoding | No change. The recoder's time was cache misses on the scalars, not its carry chain. |
| 8-bit windows, whose buckets fit the L2 cache | 1% slower, and 6% for 64,32 |
| `ring`'s SHA-512 | 1 to 2% slower |
| Assembly for the AVX2 scalar products | No change |
| Precomputed multiples of the key, by operation count | At most 14% of a lone proof's sum, for a 2.7 MB table. Not built. |

## Roofline

A batch of 32 needs, per proof, 1,060 vector additions into buckets and about 450 to sum them and apply the hint secret. Each
is seven or eight multiplications of 50 IFMA instructions. Decoding takes 11,700 squarings of 30, and the feature check 187,000
instructions. At two per cycle and 3.3 GHz that is 0.17 ms. SHA-512 and scalar work add about 0.05. We measure 0.42 at best:
carries, transpositions and additions share the vector pipes, and are more than half of a point addition's instructions.

A lone proof pays for the 1,024 points of the key by itself, which is most of the difference between 1.05 and 0.45 ms. Larger
proofs gain less in a batch (0.12 to 0.13), because almost all their time is decoding and summing rows, about 1 µs for each
against 7 in 0.1, while the hint, which gained the most, is constant.

## Admission votes

With proofs at 0.45 ms, one certificate of 21 signatures at 0.34 ms was the next largest cost. Minimums of 200 alternating runs on Zen 5:

| Certificates per batch | `ed25519-zebra` | Cached keys | Vector kernels | Kernels limited to AVX2 |
| --- | --- | --- | --- | --- |
| 1 | 0.34 | 0.25 | 0.16 | 0.28 |
| 8 | 0.17 | 0.16 | 0.05 | 0.10 |
| 32 | 0.14 | 0.14 | 0.035 | 0.08 |

On curve25519-dalek, decompressing each `R` is the floor. Only admission votes use the kernels, since no other signature is as
frequent. Unlike rewarded proofs, accepted votes are not checked again before a round is reported.

## Installed from a git URL

Four alternating runs of `zkpot-bench proof` on one shared Zen 5 virtual machine showed no difference beyond its noise. The clone's build verified in
1.4 to 2.5 ms alone and 0.68 to 0.90 in a batch, and that of `cargo install --git` in 2.0 to 2.4 and 0.51 to 0.87.
