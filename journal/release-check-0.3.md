# Release check of 0.3: formats, old commands, the manual and speed

This is a model's own check, and no outside audit. It asked three questions: will later releases notice if they can no longer read what 0.3 stores, do the commands of
0.2's manual still work, and is today's manual true? It ends with a comparison of speed. Except there, the machine had 32 cores and a load average of 180 to 400, so wall times are upper bounds.

## The fixture of format 3

The script for format 2 would have stored none of what is new, because its ledger ends before its first period. Its periods now have two rounds.

| Part | What it holds |
| --- | --- |
| Validator 0 | Three pruned periods: packs, its shards, a pruned configuration and holdout, and a log with a hole |
| Validator 1 | The same with `retention = "full"` |
| Validator 2 | An adopted state and backfilled rounds, after the loss of its disk |
| Validator 3 | Packs and shards beside its whole log |
| Auditor | Exports from the genesis and from a state, an interrupted export, passed audits and a killed one |
| Curator | Released, uploaded, announced and withdrawn holdouts, with their row history |
| Banks | Receipts, registered models, an encrypted state directory and the agent's progress |

**Reading every round back is no longer a test.** A validator of 0.3 repairs a file that it cannot read, so a release that broke the format of packs would pass. The test also requires
that no pack, shard or state is replaced, and that no read error or repair is counted. One flipped bit in a pack, in a shard and in a state each made it fail. A second test deletes
validator 3's packs, shards and states, and requires the same bytes again, because validators of two releases must agree on shards.

Commit 7a00a0d fixes format 3. The final code (0e8f763) passes the tests of all three formats, and wrote a second archive with the same kinds of files, magic values and versions.
Of the fixture's 246 files, 240 had the same name and length in it, apart from random ids. The others are three logs, an encrypted model, and two files of a benchmark that another validator received.

Not covered: `origin`, whose content by design matches no copy; the curator's runs of hashes, which only large histories have; and the journal entries for an invalid or disputed proof.

Wrong guesses: a missing file makes the audit of an export `failed`, not `incomplete`, and so leaves no progress; a named pipe and a kill do. SIGXFSZ ended the export before its first round,
so the signal is ignored and the write fails. `origin` had the same magic value as a benchmark's unrounded values, and got its own while that was still free.

## The commands of release 0.2

The binary of 0.2 (d226f38) created the keys, the benchmark of card data, the genesis and a devnet. The configuration files were those of its `deploy/`, with the optional keys of its manual,
including the ignored `gateway` and `uplink_mbit_s`. Today's binary ran the rest, on four validators with TLS.

| From 0.2 | Result |
| --- | --- |
| The README's round, on the resumed devnet | It works. |
| The `zkpot` commands of the bank's, auditor's, operator's, governance, key and model pages | They work. So do the activation of rules version 3, and an audit across it. |
| `--help` of every command | Only `--gateway` is gone. |
| The `curl` example, and twelve routes | They work. `POST /v1/attempts` is gone. |
| Its minimal client | It gets and verifies a receipt under rules version 3. It fails for a transaction that is already admitted, because it then asks for the goal `Receipt`. |
| Its Python example, on today's wheel | It works. |
| Its 117 Python tests, without PyTorch's | 112 pass, one of them only after the changelog's step for a devnet's curator. The other five are below. |
| Imports of 16 model files | Both releases give the same true and false positives. |
| Its 37 workload files | All are accepted. The key `route`, which none of them has, is refused. |
| The validators' metrics in its dashboard and alerts | Only `receipt_seconds` is gone. |

| Python test that failed | Cause |
| --- | --- |
| An estimator that cannot predict gives a warning | It is now an error. |
| The outcome is unknown while validators are paused | It is now `refused`, because no validator can complete the submission. |
| A copied devnet resumes | Its validators take it for a restored backup. |
| XGBoost's `missing=-1` is refused | It is now imported. |
| The error without a benchmark names round 1 | It is the same exception, but names the schema. |

The changelog lacked the second and third of these, the key `route`, and the old client's limit. It gave a balancer's idle timeout as 30 s where the manual says 120 s.
Not run: the systemd units, a PyTorch export, and the commands for several hosts.

## Today's manual

The same walk, as a new operator, bank, curator and auditor on a new genesis, found these.

| Finding | Action |
| --- | --- |
| The procedure for restored backups takes the reason and the last round from `/ready`, which had neither. Its test read `/v1/status`. | Fixed, with a test. |
| A copied devnet waited without a message, for up to 15 minutes. | It now prints what its validators wait for. Confirming them automatically was rejected: the devnet would then hide the guard that users try out on it. |
| `status` called connected but recovering peers unreachable, which sends an operator to the network during a restore. | The label names both causes. |
| A curator with two announced files and no third released neither, although a new bank had registered. Their cut-off preceded that registration, and the ledger drops an announcement only once a later one is released. | Documented, not changed. With a third file, the uploaded one was dropped and the other was announced again. A curator that gets a file in every round does not wait. |
| A `settlement_interval_seconds` above half a round is refused, not capped. | The manual is corrected. |
| No independent auditor could be written: configurations, changes, states, Borsh responses and exports had no layout, three hash domains were missing, and the proposer order, the effect of a change and a network's verification cost had no exact rule. | Added. `reference/test_layouts.py` parses the layouts out of the page, decodes the fixture with them, and recomputes the hashes and the proposer order. Its author had read the Rust code, so it shows that the page is right, not that it suffices for a stranger. It decodes no request or response. |

Today's minimal client submits, resends and verifies under rules version 3 (`.ci/checks/minimal-client.sh`).

## Each command on a small and a large input

These are wall times in seconds, of one run with four threads. The rows have 30 generated features.

| Command | 10,000 rows | 1,000,000 rows |
| --- | --- | --- |
| `benchmark create` | 0.07 | 3.1 |
| `benchmark create --holdout`; `curator check` | 0.8; 1.1 | **37; 43** |
| `model train --hidden 16`; `--trees 100` | 0.2; 0.6 | 6.9; 30 |
| `model import` of 100 trees; `model evaluate` | 0.09; 0.07 | 3.3; 1.3 |
| `benchmark fetch` | 0.04 | 1.5 |
| `prove`; `verify` | 0.17; 0.09 | 2.2; 0.5 |
| `submit --submission`; `model register` | 0.08; 0.03 | 0.04; 0.03 |

The ledgers below have four validators, and their rounds are empty except for one submission.

| Command | 10 banks, 100 rounds | 12,000 banks | 10,000 rounds |
| --- | --- | --- | --- |
| The slowest of `genesis create`, `status`, `receipt explain`, `change`, and `ledger show`, `balances`, `configuration` and `checkpoint` | 0.04 | 0.25 | 0.05 |
| `ledger statement`; with `--bank` | 0.07; 0.03 | 0.21; 0.22 | 2.4; 0.10 |
| `ledger payouts`; `ledger export` | 0.11; 0.07 | 0.13; 0.16 | 1.9; 2.0 |
| `audit`; of the last rounds only | 0.40; 0.21 | 0.49; 0.34 | 2.2; 0.56 |
| `genesis restore` | 0.25 | 0.71 | 1.9 |

The one surprise is the comparison of a holdout with its benchmark. It is linear, but runs on one thread, and takes twelve times as long as reading the rows. It was left as it is:
20,000 card rows against 50,000 take 1.4 s, and the time of a million fits a ten-minute round.

## Against release 0.2 and the baseline

`experiments/release-comparison/measure_release.py` ran in the checkouts of two commits alternately, on an otherwise idle machine with 32 Zen 3 vCPUs, which has no AVX-512.
Each comparison had its own machine. Each commit used its own load generator and default settings. The model is 30-16-1 on 50,000 rows.

Both workloads have 31 validators and 600 banks on that one machine, with new connections and no added delay, because the baseline cannot delay a bank's links. In *steady*, 20 banks a
second submit, and the 10 busiest validators are killed. In *burst*, all submit within 2 s. No run had a violation. A cell has the median and the range.

| Four runs each | Release 0.2, d226f38 | 103d152 | Change |
| --- | --- | --- | --- |
| Proving, CPU s | 1.18 (1.16 to 1.21) | 1.17 (1.16 to 1.21) | none |
| Verification alone, ms | 3.5 (3.4 to 5.8) | 3.8 (3.6 to 5.4) | within the range |
| In a batch, ms | 1.40 (1.36 to 1.74) | 1.41 (1.36 to 2.18) | none |
| Audit of an export with 1,800 proofs on four cores, s | 1.51 (1.49 to 1.53) | 1.47 (1.45 to 1.66) | none |
| Steady: receipt p50, ms | 27 (25 to 30) | 22 (22 to 22) | 17% lower |
| Steady: receipt p99, ms | 60 (49 to 90) | 38 (36 to 40) | 36% lower |
| Steady: deadline to final, ms | 36 (34 to 38) | 53 (46 to 54) | **47% higher** |
| Steady: largest validator, MiB | 130 (128 to 132) | 171 (161 to 182) | **32% higher** |
| Steady: busiest validator, CPU s | 21.9 (21.1 to 23.9) | 20.5 (20.4 to 20.9) | 6% lower |
| Burst: receipt p50, ms | 1,631 (924 to 2,603) | 688 (582 to 799) | 58% lower |
| Burst: receipt p99, ms | 1,962 (1,236 to 2,855) | 1,057 (922 to 1,184) | 46% lower |
| Burst: deadline to final, ms | 1,747 (521 to 2,394) | 584 (432 to 766) | within the range |
| Burst: largest validator, MiB | 153 (146 to 154) | 191 (187 to 197) | **25% higher** |
| On-time submissions without a receipt | none | none | |

Every run of 0.3 had lower receipt times than every run of 0.2. The size of those gains is uncertain, because 0.2's own range is wider than the difference. Its slowest run also waited longest for the host's CPUs.

| Three runs each | Baseline, 6e4e0be | 25a6d78 | Change |
| --- | --- | --- | --- |
| Proving, CPU s | 1.43 (1.41 to 1.43) | 1.19 (1.18 to 1.21) | 17% lower |
| Verification alone, ms | 9.6 (9.2 to 9.8) | 3.6 (3.5 to 4.4) | 2.7 times faster |
| The same audit, s | 5.77 (5.67 to 5.81) | 1.59 (1.55 to 1.63) | 3.6 times faster |
| Steady: receipt p50, ms | 51 (50 to 52) | 21 (21 to 23) | 2.4 times faster |
| Steady: receipt p99, ms | 83 (81 to 85) | 39 (38 to 39) | 2.1 times faster |
| Steady: deadline to final, ms | 44 (42 to 47) | 57 (47 to 57) | **31% higher** |
| Steady: largest validator, MiB | 38 (38 to 38) | 165 (160 to 177) | **4.3 times as much** |
| Steady: busiest validator, CPU s | 14.4 (14.0 to 14.9) | 19.9 (19.8 to 20.4) | **38% higher** |
| Burst: submissions without a receipt, of 600 | 484 (481 to 491) | none | |
| Burst: receipt p99 of the others, ms | 3,789 (3,568 to 3,790) | 1,254 (1,092 to 1,396) | 3.0 times faster |

A validator's CPU time includes its start. In one profile of an idle validator on another machine, the verifier's tables took about 5 CPU-seconds, which was 95% of its first 15 s.
The causes of the later record and of the additional memory since 0.2 were not traced. Up to 0e8f763, later commits changed only one test and the simulator in `crates/`.
