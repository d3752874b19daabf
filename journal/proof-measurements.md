# Proof measurements for release 0.2

The runs behind the proof figures of [the performance page](performance-0.3.md#proofs), with their ranges, the comparison with release 0.1 and the targets.

## Machines and method

| Name | Processor | Vector code | Other load |
| --- | --- | --- | --- |
| Zen 5 | AMD EPYC virtual machine, 32 vCPUs | AVX-512 IFMA | builds and tests (load average 20 to 50); differences below 30% are noise |
| Zen 3 | AMD EPYC virtual machine, 32 vCPUs | AVX2 | none on the machine |

A figure is the median of at least three runs, followed by their range. zkpot is the portable release
binary, built with rustc 1.95, on synthetic data with 30 features. Proving includes the witness.
Verification runs from bytes to verdict, on one thread. Neither includes [start-up](#start-up). Proofs are of version 2.

## Verification

```sh
cargo run --release -p zkpot-proof --example time_verifier -- 2 50000 16 1 32 32:3
```

These are CPU ms per proof, on 32 different proofs. An invalid one fails only the last check. `zkpot-bench proof` reports the
first two columns as `verify_ms` and `batch_verify_ms`. The last column is one proof alone on release 0.1 (9688a88), in alternating runs.

| Machine | Rows, `--hidden` | Alone | Batch of 32 | 3 of 32 invalid | Release 0.1 |
| --- | --- | --- | --- | --- | --- |
| Zen 5 | 50,000, 16 | 1.05 (1.05 to 1.56) | 0.46 (0.44 to 0.66) | 0.97 (0.93 to 1.39) | 4.5 (4.5 to 6.3) |
| | 50,000, none | 0.69 | 0.34 | 0.64 | 3.3 |
| | 50,000, 64,32 | 2.7 | 1.8 | 3.1 | 13.9 |
| | 500,000, 16 | 4.9 | 2.6 | 4.5 | 22 |
| Zen 3 | 50,000, 16 | 3.41 (3.37 to 5.29) | 1.38 (1.36 to 1.40) | 3.05 (2.95 to 3.22) | 9.0 (8.9 to 9.6) |
| Zen 3, busy host | 50,000, 16 | 4.9 | 1.9 | 4.4 | 11.3 |
| | 50,000, none | 2.6 | 1.3 | 2.3 | 6.0 |
| | 50,000, 64,32 | 6.8 | 4.3 | 8.3 | 21 |
| | these three in turn | 4.1 | 2.2 | 4.9 | |
| | 500,000, 16 | 10.2 | 5.7 | 9.8 | 29 |

A batch of version 1 proofs takes about 1.4 times as long. With more than 64 features, version 2 has no
[feature sums](../docs/proof.md#23-versions) either.

## Forests

```sh
cargo run --release -p zkpot-bench -- proof --model FILE --benchmark FILE --threads 1
cargo run --release -p zkpot-proof --example profile_prover -- 2 50000 30 100x31d14
```

Zen 5 proves real models on 50,000 rows of the credit card data. `time_verifier` verifies synthetic forests of the same size classes. The load average was 60 to 130, and
the 30-16-1 network took 1.2 times its usual time. Zen 3 proves synthetic forests, including start-up. Targets are in parentheses.

| Model | Zen 5: prove, CPU s | Verify alone / batched, CPU ms | Bytes | Peak RSS, MiB | Zen 3: prove on 1 / 8 threads, s |
| --- | --- | --- | --- | --- | --- |
| LightGBM, 100 trees of 31 leaves | 3.1 (2) | 2.2 / 1.7 (3 / 1.5) | 10,816 | 286 | 18.0 / 2.4 |
| XGBoost, 100 of depth 6 | 1.7 (1.3) | 2.2 / 1.7 (3 / 1.5) | 9,920 | 82 | 10.2 / 1.6 |
| CatBoost, 1,000 of depth 6 | 5.6 (5) | 3.0 / 1.9 (3 / 1.5) | 10,240 | 157 | 24.7 / 3.9 |
| LightGBM, 500 of 63 leaves | 18.9 (18) | 4.2 / 3.1 (4 / 2) | 14,432 | 1,571 | |

So proving and batched verification **miss** their targets on that machine. Half of a batch's time is the sum over the benchmark's bits, which grows with
rows times columns: at 512 columns a proof takes about 15 ms in a batch and 10 CPU-s to make. With AVX2 alone, Zen 5 verifies a small forest in 6.9 ms, or 5.2 in a batch.

## Comparison with other proof systems

```sh
experiments/proof-systems/compare.py
```

The libraries are built for the host processor, and prove an easier statement with 8-bit features. The
Plonky3 version has no commitment to the weights, and 100 bits of conjectured security; "fast" and
"balanced" are two trace widths. Groth16 (arkworks, BN254) needs a trusted setup for each benchmark. The
systems alternate on one core.

| Zen 5, rows | System | Prove, CPU s | Verify, ms | Proof, bytes | Peak RSS, MiB |
| ---: | --- | ---: | ---: | ---: | ---: |
| 1,000 | **zkpot** | 0.04 (0.04 to 0.07) | | 5,792 | 17 |
| | Plonky3, fast | 0.44 (0.42 to 0.47) | 3.0 (3.0 to 3.5) | 247,276 | 128 |
| | Plonky3, balanced | 0.23 (0.19 to 0.24) | 2.0 (1.9 to 2.3) | 157,068 | 66 |
| | Groth16 | 6.71 (6.17 to 7.79) | 1.9 (1.5 to 2.0) | 128 | 551 |
| 10,000 | **zkpot** | 0.19 (0.17 to 0.22) | | 7,488 | 34 |
| | Plonky3, fast | 0.63 (0.59 to 0.64) | 5.3 (4.8 to 5.8) | 299,169 | 164 |
| | Plonky3, balanced | 0.63 (0.62 to 0.65) | 3.2 (3.1 to 3.2) | 215,192 | 189 |
| 50,000 | **zkpot** | 0.39 (0.37 to 0.47) | [above](#verification) | 11,456 | 80 |
| | Plonky3, fast | 1.46 (1.14 to 2.08) | 9.9 (9.2 to 13.0) | 556,085 | 361 |
| | Plonky3, balanced | 3.11 (2.71 to 3.41) | 4.0 (2.9 to 4.2) | 264,026 | 869 |
| 500,000 | **zkpot** | 2.12 (2.01 to 3.18) | above | 35,136 | 619 |
| | Plonky3, fast | 13.98 (13.92 to 14.99) | 13.9 (13.7 to 18.6) | 672,507 | 3,125 |

| Zen 3, rows | System | Prove, CPU s | Verify, ms |
| ---: | --- | ---: | ---: |
| 50,000 | **zkpot** | 1.43 (1.43 to 1.58) | above |
| | Plonky3, fast | 1.46 (1.45 to 1.54) | 8.5 (7.9 to 13.1) |
| | Plonky3, balanced (on another core) | 3.11 (2.93 to 3.19) | 2.9 (2.9 to 4.6) |
| 500,000 | **zkpot** | 7.75 (7.04 to 8.03) | above |

At 50,000 rows zkpot's proof is 49 times smaller than the fast Plonky3 proof. It is made 3.7 times
faster with IFMA, and equally fast without. The proving figures on this page were measured on release 0.1's prover.

## Threads, models and instruction sets

```sh
cargo run --release -p zkpot-bench -- proof --rows 50000 --hidden 16 --threads 1
```

| 50,000 rows | Zen 5 | Zen 3 |
| --- | --- | --- |
| Prove on 8 threads, wall s | 0.099 (0.095 to 0.100) | 0.36 (0.35 to 0.37) |
| Speed-up over one thread in the same runs | 4.8 | 4.0 |
| Peak RSS on 8 threads, MiB | 99 (86 to 99) | 119 (98 to 125) |
| `zkpot prove` as a process on 8 cores, wall s | 0.37 (0.24 to 0.42) | 0.45 (0.44 to 0.47) |
| Prove with `ZKPOT_DISABLE_SIMD=avx512`, CPU s | 1.55 (1.36 to 1.58) | |
| Prove with `ZKPOT_DISABLE_SIMD=1`, CPU s | 2.95 (2.72 to 3.33) | 3.67 (3.43 to 3.71) |
| Logistic regression (6,464 bytes): prove, CPU s | 0.09 (0.08 to 0.11) | |
| `--hidden 64,32` (46,688 bytes, 314 MiB): prove, CPU s | 1.43 (1.17 to 1.43) | 4.81 (4.75 to 4.99) |

The `zkpot prove` row includes start-up, and uses a local benchmark file made from the ULB credit card
data.

## Start-up

The first proof of a process derives the generators, which adds about 0.1 CPU-seconds on Zen 5 and 0.3 on
Zen 3. A verifier builds a secret table on several threads, which all architectures and benchmarks share. Its cost is
proportional to the [column count](../docs/proof.md#43-matrix): for the 2^16 columns of 30-16-1 on 50,000 rows, 0.14 CPU-seconds on
Zen 5 and 0.40 on Zen 3. A validator builds it for the largest model, at most 2^18 columns, at start and every hour. It builds
curve25519-dalek's table in the background. `zkpot verify` as a process takes 0.12 s (0.10 to 0.13) on Zen 5, or 0.28 s on one thread.

## Limits

The prover needs about 60 bytes for each row and [value plane](../docs/proof.md#42-value-planes), and 200 more for each row.
`prove`, `submit` and `agent` refuse a proof whose estimate exceeds the free memory and swap, the control group's limit or
`ulimit -v`. These are single runs of `zkpot prove` with 30 features, on 8 threads of a busy Zen 5 host:

| `--hidden` | Rows | Estimate, GiB | Peak RSS, GiB | Wall s | Proof, bytes |
| --- | --- | --- | --- | --- | --- |
| 16 | 1,000,000 | 1.02 | 1.09 | 1.3 | 65,536 |
| 128,128,128 | 1,000,000 | 27.6 | 27.6 | 70 | 982,336 |

| Target | Zen 5 | Zen 3 |
| --- | --- | --- |
| Prove in half the time of fast Plonky3 | met | **missed** |
| Verify in 0.4 of its time | met | about equal (0.40) |
| 6 times faster on 8 threads | **missed** | **missed** |
| Proof of 20 KB, prover memory of 128 MiB | met | met |
| `zkpot prove` in 0.5 s on 8 cores | met | met |
| `--hidden 64,32` in 6 CPU-s, 64 KB and 20 ms | met | met |
| 500,000 rows in 10 times the time and memory, and 4 times the bytes | met | met |

- **Verification** decodes and multiplies 322 points, and a batch shares 1,024 more. Their number grows with the cube root of
  the witness. The sums over the benchmark are about a tenth of a batch's time, and grow linearly with the rows.
- **Proving** is dominated by point additions, which IFMA does eight at a time. Half the columns save
  about 30% on the portable code, still short of the target, and cost every validator bytes and time.
- **Threads.** On Zen 5, eight independent provers each run 1.27 times slower than one, which bounds the
  speed-up at 6.3. About 8 ms of a proof are serial, which lowers the bound to about 5.7. Those runs,
  on the loaded machine, reached only 3.4.
