# The verifier's speed in proof version 3

All figures are CPU time on a Zen 5 virtual machine at a load average of 60 to 130, which has no cycle counter. One binary's time varies by a factor of 1.7 there.
So an old and a new binary ran at the same time on one core, where noted. Data is synthetic. `ZKPOT_DISABLE_SIMD=avx512` selects AVX2.

```sh
cargo run --release -p zkpot-proof --example time_tables -- 1024 30
cargo run --release -p zkpot-proof --example time_verifier -- 3 500000 16x16d8 1 4 32 dalek1 dalek32
```

## A validator's start

`workloads/all-faults.toml` took 340 CPU s on 6 cores against 276 with release 0.4.2, and missed 8 submissions. Version 3 built both backends' hint keys for the largest forest,
2^16 columns on every benchmark. Release 0.4.2 built them for the largest network: 2^12 on 64 rows, 2^14 on 1,024 and 2^18 on 500,000.
The workload starts a validator at least 44 times, so 0.9 s each accounts for 40 of the 64 s.

Dalek's key now follows the benchmark's size again. Three alternating runs with 9 tables, and one on 500,000 rows, in CPU s:

| Rows | Vector key, AVX-512 | Dalek's key and table check, before | After |
| --- | --- | --- | --- |
| 64 | 0.13 to 0.15 | 1.09 to 1.20 | 0.10 to 0.11 |
| 1,024 | 0.14 to 0.15 | 1.19 to 1.33 | 0.38 to 0.43 |
| 500,000 | 2.3 | the same code | 23.7 |

The workload was not repeated, so it is not shown that this caused the missed submissions.

| Option | Verdict |
| --- | --- |
| Shrink the vector key too | It would save 0.1 s, and the first large forest would delay receipts by that much. |
| Build only what the cost limit admits | The default limit admits 2^16 columns on every benchmark, and 2^20 on 500,000 rows. |
| Build dalek's columns beyond 2^18 on demand | It would save 13 s per hour on a background thread, but a large network that wins at the deadline would delay the report by as much. |
| A 128-bit constant-time sum on dalek's public API | Estimate: 13 instead of 17 µs per generator, of which hashing to the group is about 6.5. |

## Profile and roofline

A forest of 16 trees on 500,000 × 30 has about 400 points and a key of 1,144. The network 30-16-1 has about 560 and 4,160. Shares are from `perf`, before the changes below.

| Part | Forest in a batch of 32, AVX-512 | With AVX2 | Network alone, AVX2 |
| --- | --- | --- | --- |
| Bucket additions | 19% | 28% | 68% |
| Square roots of decompression | 11% | 21% | 6% |
| Other vector kernels: bucket sums, recoding, hint, key weights | 13% | 16% | 13% |
| Transcript | 8% | 4% | 1% |
| Scalars and allocation | 49% | 31% | 12% |

With AVX2, an addition of four points has about 1,500 vector instructions, which take 375 cycles on four pipes, or 0.11 µs at an assumed 3.3 GHz. It takes 0.16 µs here.
A squaring has 136 instructions.

| AVX2 | Additions | Squarings | Their limit, ms | Measured total, ms |
| --- | --- | --- | --- | --- |
| Forest in a batch of 32 | 3,600 | 26,500 | 0.7 | 1.5 to 2.6 |
| Forest alone | 16,000 | 26,500 | 2.1 | 3.5 to 6.1 |
| Network alone | 41,000 | 37,000 | 5.0 | 7.6 to 11.6 |

The key's sum is the fixed cost of a batch: with AVX2 about 2.5 ms, or 6 to 9 ms if it has a network. So a batch of 4 costs 1.3 to 2 times as much per proof as one of 32.
Dalek takes 5.5, 3.8 and 3.3 ms per forest in batches of 1, 4 and 32, and 12.6, 6.8 and 5.1 per network. It verifies a tenth of the proofs, so it was left alone.

## Changes

Medians of three runs, both binaries on one core, in ms per proof with AVX2:

| Case | Before | After |
| --- | --- | --- |
| Network alone | 11.59, 10.56, 8.16 | 10.89, 9.76, 7.85 |
| Network, batch of 4 | 4.90, 4.42, 3.43 | 4.61, 4.13, 3.48 |
| Forest alone | 6.03, 4.12, 4.09 | 6.08, 3.95, 4.12 |
| Forest, batch of 32 | 2.63, 1.94, 1.67 | 2.65, 1.86, 1.64 |

The two changes were timed only together, but they serve different cases.

- **Two window sizes.** Equal windows on four lanes give 8 or 6 passes. Seven passes of 9 and 10 bits save 5% of a lone network's additions by count, and none of a lone forest's.
  Each scalar's offset is also added once instead of in every pass.
- **Fewer scalar products.** Weights of 0, 1 and -1 need none, `eq` needs one per coordinate, and 16 arrays share their high factor. The estimate for a forest in a batch was 3.5%; the runs gave -1 to 4%.

## What failed

**Precomputed multiples of the key** ([experiment](../experiments/fixed-base-key)). With 23 shifted copies of each key point, all windows share 1,024 buckets, and a lone network needs 31,000 additions
instead of 40,000. We expected to gain 18%. But each addition then reads new memory, 12 MB per sum, and took 0.26 µs instead of 0.16 with AVX2, and 0.28 instead of 0.10 with AVX-512.
That is 2 to 4 GB/s, so we take memory as the cause; no counter could confirm it.

| Alone, ms; three alternating runs | Plain key | Precomputed |
| --- | --- | --- |
| Network, AVX-512 | 3.5 to 3.6 | 4.9 to 5.2 |
| Forest, AVX-512 | 2.0 | 2.4 to 2.5 |
| Network, AVX2 | 9.8 to 11.1 | 8.7 to 10.6 |
| Forest, AVX2 | 4.3 to 5.0 | 4.0 to 4.8 |

| Not built | Estimate |
| --- | --- |
| One copy of the key per pass, 3 MB | 15% fewer additions for a lone network, and none for a forest |
| Chaining the high halves of two floating-point products | 6% of a multiplication, and it needs tighter limb bounds |
| Starting each column with its first product instead of zero | 5 to 7% of the AVX2 kernels |
| A hint of 256 points for networks | A quarter of the key's sum, for 6 KB more; it needs a new proof version |

## Targets

A forest of 100 trees in a batch of 32, in ms per proof: the fastest of 45 passes, then the range of three medians. The six cases ran at the same time on six shared cores.

| Rows × columns | AVX-512; target 0.9 | AVX2; target 1.8 |
| --- | --- | --- |
| 50,000 × 30 | 0.75; 0.82 to 0.93 | 1.45; 1.57 to 1.81 |
| 500,000 × 30 | 1.19; 1.27 to 1.30 | 1.68; 1.76 to 1.78 |
| 500,000 × 512 | 0.90; 1.10 to 1.25 | 1.62; 1.85 to 2.00 |

With AVX2 the cost on 500,000 rows is at most 1.3 times that on 50,000, and 1.8 ms is met on 30 columns and missed by up to 11% on 512. With AVX-512, 0.9 ms is missed,
and the ratio is 1.2 to 1.6. That 30 columns measured slower than 512 shows the size of the noise: the figures need an idle machine.

What stands in the way with AVX-512 is scalar arithmetic and allocation, half of the time. No function in it exceeds a tenth (`combine_equations`), so the next step is
to run the proofs of one batch in vector lanes. With AVX2 it is the point arithmetic, whose loop runs at 70% of its instruction limit. For small batches it is the key's sum,
which only a longer hint or larger batches reduce.
