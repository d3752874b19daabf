# Performance of release 0.3

These are the figures of proof version 2, beside those of release 0.2. The manual has [the current ones](../docs/performance.md).

Unless a section names another, all machines are AMD EPYC virtual machines: Zen 5 with AVX-512, or Zen 3 with AVX2. [Workloads](../docs/workloads.md#summary) defines the ledger's figures.

## Receipts and finality

Every link has an 80 ms round trip, and 10 of 31 validators fail during the burst. A receipt then needs at least 160 ms if the bank is *connected*, as the agent is,
and 320 ms on *new* connections. In `target-size`, 33 of 100 validators fail among 12,000 banks, and a round trip takes 250 ms.
A cell is the worst run's p99 in milliseconds, with release 0.2's in parentheses.

| Workload | Runs | Connected | Target | New | Target | Worst deadline to final: connected; new |
| --- | --- | --- | --- | --- | --- | --- |
| `spike` | 3 (2) | 615 (514) | 250 | 879 (766) | 550 | 730 (2,069); 690 (843) |
| `last-moment` | 3 (2) | 453 (451) | 220 | 669 (597) | 450 | 660 (1,328); 666 (1,099) |
| `spike-trees` | 3 (2) | 462 (782) | 350 | 745 (1,004) | 650 | 502 (1,859); 656 (977) |
| `spike-12000` | 3 (1) | 1,727 (2,786) | 800 | 3,895 (5,050) | 1,600 | 2,067 (1,576); 3,777 (3,641) |
| `target-size` | 1 | 750 | 650 | not run | 1,200 | 2,038 |

**Each of these receipt targets is missed**, and the worst runs of the first two rows are no faster than release 0.2's. The record's target of 1 s, or 3 s with 12,000 banks, is met except
in `spike-12000` on new connections. No run lost an on-time submission or broke a promise. [The journal](latency-table.md) has every run.

| One run, connected: receipt p99; worst deadline to final | `spike` | `spike-12000` |
| --- | --- | --- |
| AVX2 kernels | 530; 419 | 1,682; 3,403 |
| One live validator on one core | 427; 416 | 1,839; 4,325 |

Each validator had its own virtual machine with 4 vCPUs of a shared host with AVX-512, at commit `6c324e0`. The machines' speeds differ by up to a factor of two, and identical runs
by up to 60%. Both releases ran alternately on the same machines, with [the same load generator](../experiments/release-0.2-baseline); release 0.2 connected 2 s ahead.
The banks ran on 17 to 21 such machines, and read no results. Six runs with 600 banks shared the machines, with their bursts 5 s apart. During a burst of `spike-12000`, except with AVX2,
the next run took about a tenth of each machine.

```sh
options="workloads/spike.toml --set connections='connected' --set read_results=false --hosts $IP_ADDRESSES --start-time $START"
zkpot-bench host $options --host-index $INDEX --directory /srv/zkpot-run                    # on each validator's machine
zkpot-bench run $options --generator-count 17 --generator-index $INDEX --generator-directory /srv/results   # on each generator
```

## What limits a burst

With 10 validators down, every receipt needs a vote and an ack from each of the other 21, so the slowest machine sets the latency. In `spike-12000`, 5,100 banks arrive within 2 s and saturate
the machines, so requests queue, which costs only time. With connected banks, a machine's CPU time then divides as follows:

| Work | Median machine | Slowest machine |
| --- | --- | --- |
| Proofs | 35% | 22% |
| Connections, signatures and consensus | 20% | 29% |
| The kernel, with the test network's tunnel | 29% | 35% |
| The host's other guests | 8% | 13% |

Over that whole round, the median validator spends 2.8 to 2.9 ms per connected bank, against 3.4 in release 0.2, which misses the target of half. The largest uses 603 MiB, or 812 in `target-size`.
A connected client spends 4.1 to 4.3 ms per submission on an idle Zen 3, which misses the target of 4 ms, and 12.4 to 12.8 ms on new connections.
[The journal](receipt-misses.md) has the profiles and the rooflines.

## A bank's whole round

Each of 31 validators has its own machine with 2 vCPUs of a shared Zen 3, and a link of 100 Mbit/s that the downloads fill. The holdout has 3 MB with 600 banks. With 12,000 banks
it has 1 MB, or 0.67 MB beside faulty validators, and 600 of the banks submit. A *faulty* validator stalls, trickles or corrupts its answers to reads.
Each cell is one run, with release 0.2's in parentheses.

**The figures for 12,000 banks are from smaller workloads than the files in `workloads/`**, which have 50,000 rows of 30 features and have no such result. The download runs had rounds of 60 s,
links of 100 instead of 300 Mbit/s, and 16,384 rows, or 11,000 beside faulty validators. `bad-results-12000` had 64 rows of 4 features, and networks without a hidden layer.

| Banks, faulty validators | 600, none | 600, ten | 12,000, none | 12,000, ten | Target |
| --- | --- | --- | --- | --- | --- |
| Failed or unfinished reads | 0 (0) | 0 (0) | 0 | 0 (165) | 0 |
| Bytes received for each byte of rows | 1.01 (1.15) | 1.02 (1.30) | 1.03 | 1.06 (1.33) | 1.2 |
| Last bank has the rows, seconds after the opening | -7.4 (9.5) | -1.6 (13.3) | -12.9 | -6.5 (over 60) | below 0 |
| Receipt p99 in the round of the downloads, ms | disturbed (4,773) | 413 (6,989) | 518 | 294 (16,185) | twice the next row |
| Receipt p99 in the median earlier round, ms | 280 (287) | 236 (357) | 263 | 217 (311) | |
| Most that a bank received besides rows, KB | 69 (448) | 70 (797) | 68 | 84 | 256 |
| Deadline to last result, s | 0.6 (7.7) | 2.8 (12.0) | 4.2 | 11.4 | |

In `bad-results-12000` all 12,000 banks submit, and read their results beside ten faulty validators. No read failed, a bank received at most 60 KB, and the last had its result
17.6 s after the deadline. With release 0.2 a bank received up to 42 MB, and 9,099 had no result after 150 s. These machines are too small for that load: the slowest
reported the round after 16 s, which **misses** the target of 3 s.

[The journal](downloads.md#on-separate-machines) has every run with its build, and the runs that disturbed each other. The banks ran in up to 48 processes on twelve machines with 8 vCPUs.

```sh
# Also downloads-12000, bad-results-12000, and bad-downloads with or without --set faults=[].
options="workloads/bad-downloads-12000.toml --set real_validator_links=true --hosts $IP_ADDRESSES --start-time $START"
zkpot-bench host $options --host-index $INDEX --directory /srv/zkpot-run
zkpot-bench run $options --generator-count 48 --generator-index $INDEX --generator-directory /srv/results
```

The curator's index of used rows writes at most 14.3 MB for 50,000 new rows, with 50,000 to 288 million stored. A validator that gets a new benchmark of 500,000 rows and
512 features in every round, and no submissions, peaks at 3,908 MiB. Each is one run of a test in `scripts/run-long-tests.sh ignored`.

## Other loads

These ran on one otherwise idle machine with 32 cores and AVX2, at commit `9c8299b`, alternately with release 0.2. A release's four runs of the first two rows ran at the same time.
The cells read as above, and no run lost an on-time submission or broke a promise.

| Workload | Runs | Connected | Target | New | Target | Worst deadline to final |
| --- | --- | --- | --- | --- | --- | --- |
| `churn-wan` | 1 (1) | 226 (310) | 190 | 398 (474) | 360 | 469 (509) |
| `lying-wan` | 1 (1) | 248 (333) | 190 | 412 (510) | 360 | 18,916 (2,770) |
| `slow-uplink`: proofs of 35 KB at 20 Mbit/s and 250 ms | 3 (3) | not run | | 1,345 (1,400) | release 0.2's | 780 (780) |

The first two rows **miss** their receipt targets. In `lying-wan` a bank also exceeds its limit of submissions, which made that commit's record wait for the lying validators.
In one run of the current rule, the three rounds were final after 1.9 to 2.2 s.

In two runs of `connection-flood` on separate machines, 20,000 connections a second hit a validator that every receipt needs, and nothing was lost. The connected p99 was 237 ms, and 1,163 ms
with another machine as the flooded one, against 281 ms without a flood. The target of at most twice as long is missed.

`.ci/checks/connection-load.sh` floods one validator on loopback with 20,000 connections a second from 256 addresses, while 100 banks a second submit. In three
runs on an idle Zen 3 none was lost, and their p99 rose from 9 ms to at most 17 ms, or 26 ms if the flood used a member's key.

In one run of `.ci/checks/aged-ledger.sh` on 32 Zen 5 cores, a validator with 263,000 empty rounds started in 35 ms, without its verifier's tables, and read a header
in 0.35 ms. A submission on 50,000 rows takes at most 15 KB of each disk.

## An empty validator

This is the time from the start of a validator that has only its key and the genesis until it returns its vote for a proof, at an 80 ms round trip. Each cell has the
median and the range of three starts, or of nine in the first row.

| Validators | Banks | Entries per round | Rounds | At a tenth of that age | At that age |
| --- | --- | --- | --- | --- | --- |
| 4 | 600 | 600 | 4,320, a month | 0.59 s (0.54 to 1.06) | 0.56 s (0.50 to 0.89) |
| 4 | 600 | 1 | 263,000, five years | 0.74 s (0.73 to 0.94) | 0.57 s (0.55 to 0.60) |
| 4 | 12,000 | 600 | 4,320 | 1.20 s (1.11 to 1.31) | 1.39 s (1.36 to 1.61) |
| 31 | 600 | 6 | 4,320 | 0.94 s (0.74 to 1.00) | 0.93 s (0.81 to 0.96) |
| 4, replaying every record, as before rules version 3 | 600 | 600 | 4,320 | 4.1 s (4.1 to 4.2) | 39 s (37 to 42) |

```sh
TMPDIR=/dev/shm cargo test --release --workspace --lib time_to_vote -- --ignored --nocapture --test-threads 1
```

The last round has 600 real proofs, the earlier ones have signed registrations, and each day has a configuration change. All validators ran in one process, with their
data in memory, on a busy 32-core Intel Xeon. The links have a delay, but no limit on bandwidth and no TCP slow start.

## Old history

Each ledger has 600 banks and a rolling holdout, and is [pruned](../docs/history.md) completely before it is read. Its proofs are real. Bytes are those that the client received.

| Ledger | Figure | Young | Old |
| --- | --- | --- | --- |
| 31 validators, 600 proofs a round on 50,000 rows | Rounds with proofs | 1 | 10 |
| | Growth of packs and states per round, as `du` shows | 1.104 MB | 1.104 MB |
| 4 validators, 600 proofs a round on 64 rows | Rounds | 24 | 240 |
| | Audit of the last ten | 26.2 MB, 1.4 s (1.0 to 1.7) | 26.2 MB, 1.5 s (1.2 to 1.6) |
| | Their export | 26.2 MB, 0.41 s (0.39 to 0.51) | 26.2 MB, 0.68 s (0.40 to 0.73) |
| | An empty validator votes, at 80 ms | 0.77 s (0.71 to 0.88) | 0.76 s (0.73 to 0.85) |
| 4 validators, one proof a round in the last month, none before | Month | 1 | 60 |
| | Audit of that month | 39.1 MB, 16.8 s (12 to 21) | 39.1 MB, 18.5 s (11 to 23) |
| | Its export | 39.1 MB, 18.2 s (12 to 22) | 39.1 MB, 18.0 s (14 to 27) |
| | The audit with `--from-genesis` | 39.2 MB | 344 MB |

```sh
TMPDIR=/dev/shm cargo test --release --workspace --lib aged_history -- --ignored --nocapture --test-threads 1
```

Times are the median and range of three alternating runs, or of six for a month. All validators ran in one process, with their data in memory, on 32 cores that were about
eight times oversubscribed. So the times cannot resolve a difference of 10%, while the bytes differ by under 0.1%. The first ledger has periods of one round, and its figure counts one state in 144.

With 12,000 banks, one bank's statement for a month takes 8.8 to 11.1 MB if it is never ranked. If all banks submit, it takes 10.5 MB, against 11 GB of whole records. Those two are
scaled from one day on one validator, to 30 days and 21 signatures. A statement reads no proof, so these ledgers have none.

With validators on separate machines, the receipt p99 was 279 and 286 ms in two runs with packing, and 237, 256 and 299 ms in three without. The means differ by 7%,
which is within the noise. `workloads/packing-load.toml` generates such a load.

## Proofs

```sh
cargo run --release -p zkpot-bench -- proof --hidden 16 --threads 1          # or --model FILE --benchmark FILE
cargo run --release -p zkpot-proof --example time_verifier -- 2 50000 16 1 32
```

Unless stated, there are 50,000 rows of 30 features; 30-16-1 is a network with 16 hidden units. Networks are synthetic, and their figures are medians of at least three runs; their proving times are
from release 0.1's prover. Forests are trained on the [card data](#models), and their verification is timed on synthetic ones of equal size. The Zen 5 host was busy, so
differences below 30% are noise. [The journal](proof-measurements.md) has the ranges.

| Zen 5 | Prove, CPU s | Peak RSS, MiB | Verify alone / in a batch of 32, CPU ms | Bytes |
| --- | --- | --- | --- | --- |
| Logistic regression | 0.09 | | 0.69 / 0.34 | 6,464 |
| 30-16-1 | 0.39 | 80 | 1.05 / 0.46 | 11,456 |
| 30-16-1, 500,000 rows | 2.1 | 619 | 4.9 / 2.6 | 35,136 |
| 30-64-32-1 | 1.4 | 314 | 2.7 / 1.8 | 46,688 |
| LightGBM, 100 trees of 31 leaves | 3.1 | 286 | 2.2 / 1.7 | 10,816 |
| XGBoost, 100 of depth 6 | 1.7 | 82 | 2.2 / 1.7 | 9,920 |
| CatBoost, 1,000 of depth 6 | 5.6 | 157 | 3.0 / 1.9 | 10,240 |
| LightGBM, 500 of 63 leaves | 18.9 | 1,571 | 4.2 / 3.1 | 14,432 |

On an idle Zen 3, 30-16-1 takes 1.43 s to prove and 3.4 / 1.4 ms to verify, and the first three forests 18, 10 and 25 s to prove. Eight threads prove
30-16-1 4.8 times faster than one on Zen 5, and 4.0 times on Zen 3, and forests 5.2 to 7.4 times. A forest on 512 columns takes about 10 s to prove and 15 ms in a batch.

Start-up adds about 0.1 CPU-seconds on Zen 5, for the generators or the verifier's table. `zkpot prove` as a process takes 0.37 s on 8 cores. `zkpot audit` checks ten rounds of 600 proofs in 3.1 s on four,
or 4.1 s at an 80 ms round trip (`experiments/audit/measure_audit.py`).

A network's prover needs about 60 bytes for each row and [value plane](../docs/proof.md#42-value-planes): 27.6 GiB and 70 s on 8 threads for three layers of 128 units on a million rows.
A proof that would exceed the available memory is refused at once.

### Other proof systems

`experiments/proof-systems/compare.py` alternates the systems on one Zen 5 core, for 30-16-1. The others prove an easier statement with 8-bit features.
Plonky3 has no commitment to the weights and 100 bits of conjectured security, and Groth16 needs a trusted setup for each benchmark.

| System | Prove, CPU s | Verify, ms | Bytes |
| --- | --- | --- | --- |
| Plonky3, fast trace width | 1.46 | 9.9 | 556,085 |
| Plonky3, balanced | 3.11 | 4.0 | 264,026 |
| Groth16, only 1,000 rows | 6.71 | 1.9 | 128 |

Three targets are **missed**: proving twice as fast as Plonky3 on Zen 3, where the two tie; a sixfold speed-up on 8 threads; and forests' proving and
batched verification, by factors of up to 1.6.

## Models

The *card data* is a subset of the [Credit Card Fraud Detection](https://www.kaggle.com/datasets/mlg-ulb/creditcardfraud) database of Worldline and the
Université Libre de Bruxelles: 120,000 training rows, and a benchmark of 50,000 others with 86 frauds. "Never fraud" scores 99.828% on it, and
`--hidden 16` scores 99.928% to 99.944% over 64 seeds.

On the worst of six public tables, an import differs from its Python model on 0.2% of the flagged rows for LightGBM and XGBoost, 1.8% for logistic regression
and 3.6% for a 32,16 network, or 0.2% with 16-bit weights (`experiments/table-encoding/measure_fidelity.py`).

These are wall times of one run on generated Parquet, with 8 threads of a busy host:

| Rows, features | 50,000, 30 | 500,000, 512 |
| --- | --- | --- |
| `benchmark create` | 0.6 s | 26 s |
| `model train --hidden 16` | 1.5 s | 90 s |
| `model import` of a 64,32 network | 0.3 s | 20 s |
| `prove` of the trained model | 0.5 s | 15 s |
| Peak memory | 110 MiB | 4.5 GiB |

On the card data and 2 threads, training 100 trees takes 4.2 s, importing them from LightGBM 0.24 s, and importing 1,000 from CatBoost 1.2 s (medians of three runs).
