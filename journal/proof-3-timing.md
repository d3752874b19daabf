# Proof version 3 against release 0.4.2

Release 0.4.2 (`a6ae45b`, proof version 2) and commit `b9d79497` (proof version 3) ran alternately, three times each, without a warm-up run.
Cells give the median and the range of the three runs. The machine was an otherwise idle virtual machine with 32 cores of an AMD EPYC
(Zen 3: family 25, model 1, 2.45 GHz) and 128 GiB. **It has AVX2 and no AVX-512, so every figure of this first series is for AVX2.**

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

## A second series

The first series kept 22 cores busy, and lacked one thread for 1,000 trees. Release 0.4.2 and commit `05a471e1` therefore ran alternately again, three times each, on the same kind of machine.
Version 3 ran five cases at a time, each on one thread. Release 0.4.2 ran one at a time on all 32 threads, which raises its CPU time: 500 trees took 868 s on 16 above.
No idle machine had AVX-512. That column is from a Zen 4 at a load average of 150 to 580, and was not alternated with 0.4.2.

| On 500,000 rows unless stated | 0.4.2, AVX2 | Version 3, AVX2 | Version 3, AVX-512, busy |
| --- | --- | --- | --- |
| Prove 500 × 63 on 30 columns, CPU s | 1,150 (971 to 1,155) | 36.1 (35.5 to 41.5), nine runs | 27.1 (24.2 to 28.1) |
| Its peak heap, MiB | 3,519 | 809 | 809 |
| Prove 1,000 × 63 on 433 columns, CPU s | 2,708 (2,532 to 2,817) | 221 (218 to 222) | 140 (130 to 147) |
| Its peak heap, MiB | 6,176 | 2,008 | 2,008 |
| Verify 100 trees in a batch of 32, ms: 50,000 × 30 | first series | 1.52 (1.48 to 1.58) | 1.26 (1.06 to 1.27) |
| 500,000 × 30 | first series | 1.81 (1.79 to 1.84) | 1.51 (1.49 to 1.51) |
| 500,000 × 512 | first series | 1.86 (1.86 to 1.89) | 1.48 (1.16 to 1.48) |
| The same three alone | first series | 2.8, 4.1, 6.9 | |
| The same three on curve25519-dalek, in a batch of 32 | | 4.6, 6.0, 5.7 | |

A batch repeats two distinct proofs with AVX2, and one with AVX-512. Most of the difference from the first series is probably its load: [the last changes](verifier-roofline.md) gain at most 4%.

## The audit

12,000 proofs on 500,000 × 512 would take well over 100 core-hours, so the figure is a sum of measured parts. The audits are real: `zkpot audit` against one validator on loopback, with a ledger from `zkpot-bench run`.
Cells are CPU seconds on the busy Zen 4, medians and ranges of three runs, of a build before `05a471e1`. Dalek keeps AVX-512 in both columns; on the Zen 3 it is no slower than here.

| Part | AVX-512 | AVX2 |
| --- | --- | --- |
| A: an audit of 12,000 distinct proofs on 500,000 × 30, those of `workloads/target-hosted.toml` | 33.9 (33.6 to 34.8) | 45.2 (41.0 to 46.7) |
| B: an audit of 96 of them | 9.3 (8.7 to 9.4) | 9.9 (9.8 to 9.9) |
| Each further proof, with its download, signature and share of dalek, in ms: (A − B) / 11,904 | 2.07 | 2.97 |
| C: an audit of 8 forests on 500,000 × 512 (`experiments/audit/forests.toml`), with the download of the rows and the table | 7.2 (7.0 to 8.0) | 8.2 (8.1 to 8.8) |
| D: dalek's keys and table check on 500,000 × 512, which C lacks because it rewarded nobody; one run of `time_verifier` | 7.4 | 7.4 |
| E: 12,000 times what 100 trees on 512 columns cost more in a batch than the proofs of A | 0.4 | 2.0 |
| **12,000 further proofs + C + D + E** | **40** | **53** |

By its verification time alone, release 0.4.2 would need 5,300 s with AVX2.

## Targets

| Target | AVX-512, on a busy Zen 4 | AVX2, on an idle Zen 3 |
| --- | --- | --- |
| Verify a forest in a batch, up to 512 columns: 0.9 ms; 1.8 ms | **Missed**: 1.5 ms | **Missed** by 3%: 1.86 ms for 100 trees. 16 trees on 30 columns take 1.53, and 1,000 on 433 take 2.2 |
| At most 1.3 times its cost on 50,000 × 30 | **Met** in the median: 1.17 (0.92 to 1.40) | **Met**: 1.25 (1.17 to 1.26) |
| Prove 500 trees on 30 columns: 20 CPU-s; 45 CPU-s | **Missed**: 27 | **Met** on one thread: 36. Eight took 53 in the first series |
| The same in 1 GiB | **Met**: 809 MiB | **Met**: 809 MiB |
| Prove 1,000 trees on 433 columns: 90 CPU-s; 270 CPU-s | **Missed**: 140 | **Met** on one thread: 221. Eight took 306 in the first series |
| The same in 2.5 GiB | **Met**: 2,008 MiB | **Met**: 2,008 MiB |
| Audit 12,000 forests on 512 columns in 60 CPU-s | **Met** as a sum of parts: 40 | **Met** as a sum of parts, on the busy Zen 4: 53 |

The ratios are taken within each run. The targets were derived from measurements on one Zen 5 core, a newer processor than these.

What stands in the verifier's way is [its point arithmetic](verifier-roofline.md#what-stands-in-the-way). With AVX-512, the passes over the code bits and the lower feature bits take 15 of 27 s for 500 trees, and 80 of 147 s for 1,000.
They are mostly additions that [wait for the caches](forest-prover.md#what-stands-in-the-way), so AVX-512 gains least there. With AVX2 on the same busy machine, the first pass took 6.5 s against 5.5, and the indicators 5.7 against 1.9.
We tried four more ways to relieve the caches, on 500 trees:

| Attempt | CPU s in three runs, AVX2 on the idle Zen 3 | The unchanged prover next to each |
| --- | --- | --- |
| A feature pass takes four digits at a time instead of eight, which halves its 512 KiB of products | 35.0, 35.9, 37.3 | 35.8, 36.7, 39.3 |
| Blocks of 1,024 rows instead of 2,048 | 35.4, 36.9, 42.6 | 35.5, 36.1, 41.5 |
| Steps of 4,096 rows instead of 8,192 | 35.7, 36.6, 43.5 | 35.5, 36.1, 41.5 |
| Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`); one pair with AVX-512, both on one core of the Zen 4 | 38.8 | 38.8 |

The first gains 2 to 5%, which is within the range of the unchanged prover. None was kept.

## Method of the first series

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
