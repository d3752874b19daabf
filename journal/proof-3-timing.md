# Proof version 3 against release 0.4.2

Release 0.4.2 (`a6ae45b`, proof version 2) and commit `b9d79497` (proof version 3) ran alternately, three times each, without a warm-up run.
Cells give the median and the range of the three runs. The machine was an otherwise idle virtual machine with 32 cores of an AMD EPYC
(Zen 3: family 25, model 1, 2.45 GHz) and 128 GiB. **It has AVX2 and no AVX-512, so every figure is for AVX2.**

## Proving on 500,000 rows

| Trees × leaves, depth; columns | Version | Threads | CPU s | Wall s | Peak heap, MiB | Bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 500 × 63, 12; 30 | 0.4.2 | 16 | 868 (796 to 873) | 56.3 (51.9 to 57.0) | 3,212 | 16,096 |
| | Version 3 | 8 | 53.2 (51.7 to 54.8) | 7.9 (7.9 to 8.3) | 827 (825 to 829) | 19,488 |
| | Version 3 | 1 | 41.7 (41.0 to 43.4) | 41.7 (41.1 to 43.5) | 811 | 19,488 |
| 1,000 × 63, 12; 433 | Version 3 | 8 | 306 (304 to 309) | 41.1 (40.6 to 41.9) | 2,032 | 21,408 |
| 16 × 16, 8; 512 | Version 3 | 2 | 122 (121 to 122) | 61.7 (61.1 to 61.7) | 1,690 (1,690 to 1,691) | 13,504 |

CPU time is the sum over all threads, and grows with their number: eight threads take 28% more than one in the first case. The heap includes the benchmark.
Version 3's times exclude the benchmark's table, which is computed once: 2.2 CPU-s (1.8 to 2.5) for 30 columns on one thread, 32 (29 to 34) for 433
on eight, and 34 (31 to 35) for 512 on two. Release 0.4.2 was not run on the last two cases.

## Verifying, CPU ms per proof

The forest has 100 trees of 31 leaves and depth 14. Each case has one core.

| Rows × columns | Case | 0.4.2 | Version 3 |
| --- | --- | --- | --- |
| 50,000 × 30 | In a batch of 32 | 4.27 (4.17 to 6.28) | 2.19 (1.98 to 2.38) |
| | Alone | 5.98 (5.74 to 9.47) | 3.81 (3.39 to 4.86) |
| | curve25519-dalek, alone | 19.7 (17.2 to 26.7) | 9.3 (9.1 to 10.2) |
| | curve25519-dalek, in a batch of 32 | | 5.7 (5.6 to 6.4) |
| 500,000 × 30 | In a batch of 32 | 30.6 (27.6 to 33.3) | 2.20 (2.16 to 2.24) |
| | Alone | 31.6 (29.1 to 32.1) | 4.76 (4.74 to 4.85) |
| | curve25519-dalek, alone | 113 (108 to 125) | 12.4 (12.3 to 13.1) |
| | curve25519-dalek, in a batch of 32 | | 6.8 (6.5 to 7.0) |
| 500,000 × 512 | In a batch of 32 | 441 (420 to 444) | 2.16 (2.15 to 2.17) |
| | Alone | 455 (427 to 472) | 7.62 (7.33 to 7.72) |
| | curve25519-dalek, alone | 4,053 (3,644 to 4,083) | 19.8 (19.4 to 21.2) |
| | curve25519-dalek, in a batch of 32 | | 6.3 (6.2 to 6.4) |

Other forests, in version 3 on 500,000 rows, from the proving runs (process CPU time; the batch repeats one proof):

| Trees × leaves, depth; columns | In a batch of 32 | Alone |
| --- | --- | --- |
| 16 × 16, 8; 512 | 1.83 (1.76 to 2.12) | 7.79 (7.35 to 7.91) |
| 500 × 63, 12; 30 (the one-thread runs) | 2.28 (2.20 to 2.94) | 4.55 (4.51 to 5.01) |
| 1,000 × 63, 12; 433 | 2.64 (2.56 to 2.81) | 7.83 (7.41 to 8.38) |

## Targets

| Target | AVX-512 | AVX2, on Zen 3 |
| --- | --- | --- |
| Verify a forest in a batch, up to 512 columns: 0.9 ms; 1.8 ms | Not measured | **Missed**: 2.2 ms for 100 trees, 1.83 for 16, 2.6 for 1,000 |
| At most 1.3 times its cost on 50,000 × 30 | Not measured | **Met**: 0.99 times on 500,000 × 512 (0.90 to 1.10), and 0.99 on 500,000 × 30 (0.93 to 1.13) |
| Prove 500 trees on 30 columns: 20 CPU-s; 45 CPU-s | Not measured | **Met on one thread**: 41.7. Missed on eight: 53.2 |
| The same in 1 GiB | Not measured | **Met**: at most 829 MiB |
| Prove 1,000 trees on 433 columns: 90 CPU-s; 270 CPU-s | Not measured | **Missed** on eight threads: 306. One thread was not measured |
| The same in 2.5 GiB | Not measured | **Met**: 2,032 MiB |
| Audit 12,000 forests on 512 columns in 60 CPU-s | Not measured | Not measured |

The ratios are taken within each run. The targets were derived from measurements on one Zen 5 core, a newer processor than this one. The timed commit precedes two changes of the verifier, `37f6c438` and `5918d100`.

## Method

The rows and forests are synthetic, from the same generators and seeds in both commits. The cases of a run ran at the same time on disjoint cores (`taskset`),
so they shared caches and memory bandwidth: 19 cores for 0.4.2, and 22 for version 3. `ZKPOT_DISABLE_SIMD=avx512` selects AVX2 on a processor with AVX-512.

```sh
# b9d79497
cargo build --release -p zkpot-proof --example profile_prover --example time_verifier
taskset -c 0-7 target/release/examples/profile_prover 3 500000 30 500x63d12   # or 433 1000x63d12, or 512 16x16d8
PROOF_CACHE_DIRECTORY=. taskset -c 8 target/release/examples/time_verifier 3 500000x512 100x31d14 1 32 dalek1 dalek32   # or 50000x30, 500000x30

# a6ae45b
cargo build --release -p zkpot-proof --example time_forest_prover --example time_verifier
taskset -c 0-15 target/release/examples/time_forest_prover 500000 30 500x63d12 1
taskset -c 16 target/release/examples/time_verifier 2 500000x512 100x31d14 1 32
```

`time_verifier` reports thread CPU time, and checks every verdict. Its proofs were made before the timed runs. In version 3, a batch repeats 10 distinct proofs,
and a run's figure is the median of 15 passes. To shorten the runs, the example of 0.4.2 was changed to repeat 2 distinct stored proofs instead of making 32,
and to take the median of 3 passes instead of 15; its library was unchanged. Its figure for curve25519-dalek is one verification a run, after a first one that builds the keys.
