# Bounding a proof's verification time

## The problem

The verification cost counts digits per benchmark row, and ignores the benchmark's size. In version 2 it bounded no time:

| Model; rows × columns | Cost | Version 2, ms | Prototype of version 3, ms (all invalid) |
| --- | --- | --- | --- |
| 100 × 31, depth 14; 500,000 × 512 | 19 | 143 | 0.77 (2.6) |
| 16 × 256, depth 64; 2,000 × 30 | 82 | 4.3 | 4.1 (5.5) |
| 128 units; 5,000 × 512 | 178 | 1.8 | 1.6 (3.1) |
| 128,96 units; 500,000 × 30 | 240 | 7.3 | 2.2 (10.8) |
| 2,048 × 256, depth 32; 2,000 × 30 | 242 | 4.5 | 4.3 (7.8) |

These times are in a batch, with AVX-512.

## Options

| Option | Result |
| --- | --- |
| `elements + hidden values / 10 + network slots / 16`, fitted to valid proofs in a batch | It gives 2,440 for the fourth model above, which takes 10.8 ms if it is invalid, and 39 ms on AVX2. A batch of valid proofs shares one sum over the key, which has up to 16,384 points. A bank decides whether its proof is valid, so the bound must include that sum. |
| The exact layout: points, hidden values and key length | The ledger would need the proof crate, or the layouts would move to the model crate. It would be at most twice as tight, since the column count is a power of two. |
| A smooth formula of the public dimensions, fitted to invalid proofs on AVX2 | Chosen. It has integers only, and fits on one line for each family. |

The verification cost stays as it is, so every admitted model stays admitted. In version 3 it does bound the time, because a benchmark has at most 2^20 rows:
an exhaustive test shows that a cost of 256 implies an estimate of at most 72 ms.

## The fit

`examples/time_extreme_shapes.rs` verifies well-formed random proofs, which execute every step and need no prover. It takes the slower of one proof alone and 32 in a batch, each the least of three passes.
The batch was nearly always the slower, by up to 80%. All runs used AVX2 on a busy Zen 5, with three or four at once on four cores.

The formulas were fitted to 82 cases on 2,000 × 1, 2,000 × 512, 50,000 × 30 and 500,000 × 30. Then they were checked on other benchmarks:

| Rows × columns | Time / estimate: 10 forests | 9 to 11 networks |
| --- | --- | --- |
| 1 × 1 | 0.59 to 0.89 | 0.45 to 0.82 |
| 20,000 × 200 | 0.56 to 0.87 | 0.50 to 1.00 |
| 130,000 × 8 | 0.46 to 0.73 | 0.56 to 1.09 |
| 500,000 × 512 | 0.83 to 0.94 | 0.53 to 1.07 |
| 1,048,576 × 300 | 0.75 to 0.81 | 0.74 to 0.87 |

The first guess for forests was wrong. It had `isqrt(N F) / 8` for the table's key, and was exceeded by 31% on 500,000 × 512, where both keys have 1,024 points.
The column above has the corrected divisor, 3, so it is no longer an independent check. Four networks exceed the estimate by up to 9%; the three over 1% have just reached `c = 20`. That is within the noise of these runs.

For version 2, the estimate only orders a queue. On 500,000 × 30 the ratio is 0.57 to 0.96, except 1.35 for the largest network.

## What it does not bound

The estimate is for one proof among others like it. When a batch fails, its bisection repeats the sum over the longest key of each part, so one wide proof among invalid ones can pay that sum
several times. dalek and processors without AVX2 are slower.
