# Performance of release 0.1

Figures for 31 validators, 600 banks and the load generator on one machine, with the default settings. Every validator verifies
every proof and synchronizes its disk before it signs. [Workloads](../docs/workloads.md) defines each figure.
[Scaling](#scaling) covers separate machines, 12,000 banks, 100 validators and long ledgers, and
[proof performance](../docs/performance.md#proofs) the prover and verifier.

| Machine | Hardware | One verification |
| --- | --- | --- |
| Zen 5 | 32 virtual cores of an AMD EPYC with AVX-512, one ext4 virtual disk, on a shared host | about 6 ms |
| Zen 3 | the same without AVX-512 | 9 ms |

Times are in milliseconds, and a list has one value per run. Commit `546e201` is the release. `0674a16` differs from it in one
condition for skipping views, which no receipt depends on.

## Receipts and finality

```sh
cargo build --release -p zkpot-bench
scripts/measure-workloads.sh results workloads/{burst,churn,dead-proposers,churn-wan}.toml
```

Zen 5, three rounds per run. No run had a violation or missed an on-time submission, and no validator exceeded 48 MiB.

| Workload | Commit | Receipt p50 | p99 | max | Target p99 | Worst deadline to final | Target |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `burst` | `546e201` | 28, 21, 24 | **54, 35, 50** | 65, 42, 78 | 50 | **52, 34, 40** | 150 |
| `churn` | `546e201` | 27, 26, 23 | **67, 55, 41** | 108, 125, 53 | 200 | **51, 60, 40** | 300 |
| `dead-proposers` | `0674a16` | 22, 24, 27 | **37, 50, 57** | 76, 136, 82 | 200 | **756, 755, 784** | 1,500 |
| `churn-wan` | `0674a16` | 185, 188, 189 | **210, 229, 210** | 1,445, 601, 1,347 | 600 | **358, 368, 371** | 1,000 |

`burst` does not meet its target in every run, and on Zen 3 its rate gives 77 ms or more. The 31 verifications of each proof share the machine's cores,
so one submission in a hundred waits for two or three others ([roofline](receipt-latency.md#roofline)).

An idle validator uses 1.6% of a core, and the busiest of the 31 uses 1.7%; the target is 2%. `python3 scripts/measure_idle.py`
sums their scheduler time over 20 s, while each is polled twice a second.

## Comparison with the baseline

`churn` on Zen 3, with the tag `baseline` and `0674a16` alternately. Neither missed a submission.

```sh
ZKPOT_BENCH=path/to/zkpot-bench scripts/measure-workloads.sh results workloads/churn.toml
```

| Figure | Baseline | Current |
| --- | --- | --- |
| Receipt p50 | 54, 56, 55 | 37, 38, 38 |
| Receipt p99 | 125, 102, 98 | 74, 77, 78 |
| Slowest receipt | 232, 231, 228 | 154, 105, 99 |
| Worst deadline to final | 60, 73, 48 | 56, 50, 53 |

## Latency against load

![Receipt latency against the arrival rate](latency-against-load.png)

```sh
scripts/measure-load.sh results/load 16 32 64 128
python3 scripts/plot_load.py load.png current=results/load    # needs matplotlib
```

Zen 3, with `baseline` and `546e201` alternately; the plot has the median of three runs. The machine saturates near 60 submissions
a second. Beyond that, proofs queue and all are saved. The baseline's latencies leave out the submissions that it missed.

| Submissions a second | Baseline p99 | Missing of 600 | Current p99 | Missing |
| --- | --- | --- | --- | --- |
| 16 | 139, 93, 95 | none | 123, 91, 77 | none |
| 32 | 338, 179, 202 | none | 183, 124, 131 | none |
| 64 | 4,825, 4,093, 3,837 | 74, 45, 39 | 867, 672, 533 | none |
| 128 | 5,566, 5,359, 5,464 | 344, 360, 347 | 7,229, 2,956, 4,128 | none |

## Irregular traffic

Zen 5, commit `0674a16`. No run had a violation or missed an on-time submission. The controls are in `experiments/receipt-path/`.

| Workload | Receipt p99 | Compared with | Worst deadline to final |
| --- | --- | --- | --- |
| `last-seconds`: all banks 3 s to 1 s before the deadline | 3,360, 3,057, 3,436 | | 2,974, 2,725, 3,012 |
| `flood`: five banks send 1,500 requests a second | 33 for the others | 38 in `flood-control` | 35 |
| `rejoin`: ten validators catch up in the third burst | 39 in that round | 39 in `rejoin-control` | 29 |
| `mixed-models` | 43 for 16 hidden units, whose p50 is 21 | 51 for 64,32, whose p50 is 35 | 35 |
| `lossy-wan`: 250 ms round trips, 1% loss | 1,684 | | 3,786 |

These results have limits on one machine:

- `last-seconds` needs the cores to itself. On Zen 3, one of four runs lost 38 of 600 submissions, while other guests of the host took
  85 CPU-seconds from it ([saturation](saturation.md)).
- A flood of 12,000 requests a second raises the others' p99 to between 145 and 348 ms, all in its first second. One of 20,000 a second at
  four validators can delay them past the deadline ([flooding](flooding.md)).
- In `short-rejoin`, on three earlier builds, the round of the restart had a p99 of 47 to 56 ms, against 31 to 37 in the round before.

## Scaling

Receipts and finality with validators on separate machines, with more banks or validators, and on a long ledger.
The sections above have the figures for one machine.

### Separate machines

Each workload adds 80 ms between any two validators, and a third of them fail during the burst. No run had a violation or an
on-time submission without a receipt. All settings are the defaults.

| Workload | Receipt p50, ms | Receipt p99, ms (target) | Worst finality, ms (target) | Peak RSS, MiB |
| --- | --- | --- | --- | --- |
| `churn-wan` | 205 | 247 (600) | 485 (1,000) | 48 |
| `validators-100`, 3 or 4 per machine | 217 | 263 (1,000) | 522 (2,000) | 47 |
| `banks-12000`, three runs | 264 to 280 | 662, 780, 682 (1,000) | 1,081, 1,217, 1,116 (3,000) | 139 to 147 |

The first two rows are one run each. With 12,000 banks:

- While 10 validators are paused, every receipt needs the slowest of the other 21, which has 0.2 to 0.3 cores idle. Slower machines
  would miss the target.
- The slowest receipts, 1.8 to 1.9 s, were in flight at a gateway when it was paused.
- Of the 301 submissions sent in the last second, which do not count as on time, 13 to 17 got no receipt.
- A paused validator takes about 31 s to fetch and verify the 4,800 proofs that it missed, and reports the round only afterwards.

The validators ran on 31 virtual machines with 4 vCPUs of a shared AMD EPYC (Zen 5), and the banks on three with 8. Their
network is a tunnel that runs on the same vCPUs. Under this load the tunnel, the simulated delay, kernel threads and the host's other
guests take up to 1.1 of the 4. Speeds vary between machines and runs. Banks have no added delay.

```sh
options="workloads/banks-12000.toml --hosts $HOSTS --start-time $START"
zkpot-bench host $options --host-index $INDEX --directory /srv/zkpot-run                    # on each validator's machine
zkpot-bench run $options --generator-count 3 --generator-index $INDEX --generator-directory /srv/results    # on each generator
```

[Workloads](../docs/workloads.md#several-hosts) explains the options.

### Limits at 12,000 banks

The burst is 320 submissions a second, of which the busiest gateway is offered 90.

| Resource of one validator | Per submission | Needed | Measured |
| --- | --- | --- | --- |
| Proof verification | 6 to 8 ms alone, 22% less in a batch of 8 | 1.5 to 2.6 cores | 1.9 to 2.2 cores; **the limit** |
| Consensus thread | 2 signatures, 2 checks and a certificate: 0.5 ms; at the gateway 42 checks: 1.4 ms | 0.16 cores; 0.25 at the busiest gateway | 0.27 to 0.32 |
| Disk | 2 durable writes, grouped into commits; 15 KB | 4.8 MB/s | 130 to 300 commits a second |
| Egress of the busiest gateway | 30 copies of 14.4 KB | 310 Mbit/s | 225 Mbit/s, because some banks choose a gateway that answers sooner |
| Receipt | 2 round trips, a verification and 2 commits | 175 ms | 205 ms at 600 banks |

CPU and disk use are those of the 21 live validators during the fault. With its network threads a validator needs about 2.7 cores of
this processor, so give it at least 4. A gateway sends 3.5 Mbit for each submission.
If its uplink is full, banks move to others: `hot-gateway` (160 a second) has a p99 of 317 ms, and of 589 ms with every
validator limited to 100 Mbit/s.

### A long ledger

Four validators in one process, on 8 vCPUs of the same processor:

| Ledger | Start until ready, ms | Header read, median, ms | Peak heap of a start and 1,000 reads, MiB | An empty validator votes after |
| --- | --- | --- | --- | --- |
| 144 empty rounds | 38 | 0.26 | 2.1 | |
| 263,000 empty rounds | 35 | 0.27 | 5.8 | 33 s |
| 144 rounds of 600 submissions | 41 | 0.44 | 4.3 | 0.8 s (target 30 s) |

The heap grows only by the index's page cache, which is at most 8 MiB. The start excludes the
[verifier's table](../docs/performance.md#proofs), which every process builds once. A validator votes as soon as it has the records, and
fetches and verifies the old proofs in the background. The full rounds have real proofs on a 64-row benchmark.

```sh
cargo test --release -p zkpot-node --lib aged_ledger -- --ignored --nocapture --test-threads 1    # 8 minutes on 8 cores
```

| Round | Bytes on each validator's disk |
| --- | --- |
| empty, 4 validators | 1.2 KB |
| 600 submissions on 50,000 rows, 31 validators | 9.0 MB, or 15 KB per submission |
| a day of 144 such rounds | 1.3 GB |
