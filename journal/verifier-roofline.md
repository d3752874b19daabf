# How far a valid proof is from the verifier's roofline

## Problem

Verification is half of a validator's CPU time in the spike. The proofs are 70% forests of 16 trees and 30% networks of 16 units, on 500,000 × 30. Their bytes were fixed, and batches had only 4 to 16 of them.

```sh
F=16x16d8; cargo run --release -p zkpot-proof --example time_verifier -- 3 500000 $F/$F/16/$F/$F/16/$F/$F/16/$F 1 4 8 16 32 dalek32
```

## Roofline

The mean proof has about 450 points. A batch with at least one network also sums a key of about 4,200 points, and one of forests alone 1,144.
With AVX2, a point addition has 1,450 arithmetic instructions for four lanes and a squaring 136, on four pipes. With AVX-512 they have about 830 and 60 for eight lanes, on two pipes of a Zen 4.
The clock is an assumed 3.3 GHz. The counts of blocks and of scalar products are estimates from the layouts.

| Per proof | Count with AVX2: batch of 8; 32 | Limit, ms | Limit with AVX-512, ms | Measured share in a batch of 16: AVX2; AVX-512 |
| --- | --- | --- | --- | --- |
| Vector additions, with those of buckets and hints | 8,400; 4,400 | 0.92; 0.48 | 0.51; 0.28 | 48%; 45% |
| Decompression | 28,000 vector squarings and 3,400 products | 0.34 | 0.15 | 23%; 20% |
| SHA-512 | 330 blocks | 0.05 | 0.05 | 4%; 7% |
| Scalars, and their allocations | 6,000 products of 13 ns | 0.08 | 0.08 | 25%; 28%, with all the rest |
| Total | | 1.39; 0.95 | 0.79; 0.56 | |
| Measured | | 2.45; 1.69 on an idle Zen 3 | 2.1; 1.45 on a busy Zen 4 | |

So AVX2 is at 1.8 times its limit. The shares are from `perf` on the busy Zen 4. Nothing outside the point arithmetic and SHA-512 exceeds 6%: the fold of the hidden values has 5.7%,
the forest's sumchecks 4.4%, and recoding had 3.3%. We had expected half of the time in scalars, as [for forests alone](verifier-speed-v3.md); the networks' key changes that.

## The batch size decides

CPU ms per proof with AVX2 on an idle Zen 3: medians and ranges of six runs each, in the order old, new, new, old. The host slowed one run of the new build by half.

| Batch | Before the changes below | After |
| --- | --- | --- |
| 1 | 4.92 (4.88 to 5.28) | 5.03 (4.74 to 8.42) |
| 4 | 3.20 (3.18 to 3.25) | 3.26 (3.09 to 5.32) |
| 8 | 2.41 (2.37 to 2.47) | 2.45 (2.31 to 3.89) |
| 16 | 1.97 (1.95 to 2.02) | 1.94 (1.89 to 3.08) |
| 32 | 1.72 (1.70 to 1.74) | 1.69 (1.64 to 2.65) |
| 64, three runs | | 1.56 (1.54 to 1.61) |
| 32 on curve25519-dalek | 6.26 (6.14 to 6.48) | 6.01 (5.52 to 8.13) |

A batch costs about 7 ms more than its proofs, most of it for the key. Batches of 8 were no accident of the traffic: an idle worker started as soon as 8 proofs waited.
It now waits for 16 while another short batch runs, which saves a fifth. With AVX-512 on the busy Zen 4, batches of 4, 8, 16 and 32 took 3.0, 2.3, 1.7 and 1.5 ms.

Forests alone take 1.8 ms in a batch of 8 and 1.5 in one of 32. Separate batches for each family would save about 15% at 8 and 5% at 32, by counting points.
But a short batch takes the whole queue, so dividing it would pay the forests' key twice, and in a backlog it would change the order on which validators agree.

## Changes

**The medians above do not show a gain of the first verifier.** In the first, undisturbed round of four runs it gained 2 to 4% at every batch size, and dalek 10%.

| Change | Gain by itself |
| --- | --- |
| The scalars of a sum are recoded in vector lanes | 4 to 6% of a sum of 8,000 terms, in medians of 41 alternating passes on the busy Zen 4; with 19,000 terms 6% with AVX-512 and 1% with AVX2 |
| Short series of hidden values fold by Horner's rule, and an equation's terms share their scale | About 1% by count; not measurable |
| Dalek adds six or more hints with their public factors, and applies its secret once | Most of dalek's gain; it was timed only with the previous change |

## What failed

**A sum without buckets** ([experiment](../experiments/sorted-sum)). If a lane adds the points in the order of their digits' magnitudes, a magnitude costs one addition instead of two, and the sum needs no transposition.
That is 13% fewer additions for 8,000 terms, and we expected to gain as much. Medians of 41 alternating passes on the busy Zen 4, in ms:

| Terms | AVX-512: buckets | sorted | AVX2: buckets | sorted |
| --- | --- | --- | --- | --- |
| 8,000 | 7.7, 8.0 | 9.2, 9.2 | 13.9, 14.5 | 13.4, 16.1 |
| 19,000 | 16.6, 16.6 | 23.1, 22.2 | 29.9, 29.6 | 31.9, 36.5 |

In a first version, sorting and copying took 10 to 16% of the sum, and finding and loading the points a third of an AVX-512 addition. Preparing eight additions at once did not help.
The loss grows with the points, 1 to 2.4 MB in random order, so we take the caches as the cause.

| Option | Result |
| --- | --- |
| Aligning the kernels' stack, since the compiler spills vectors across cache lines | No change; the second figures above have it. |
| SHA-512 of several transcripts in vector lanes | Estimate: 3% with AVX2 and 5% with AVX-512, for an implementation of our own. Not built. |
| Assembly for scalar products | Estimate: 4%. Both backends would then share our own field arithmetic. Not built. |

## What stands in the way

Point arithmetic is two thirds of the time. An addition takes 1.2 to 1.3 times as long as its seven multiplications do at the rate of decompression, so only fewer points would help much,
and the format fixes their number. A hint of 256 points would remove three quarters of the key, and square roots in the proof the decompression; both need a new version and longer proofs.
