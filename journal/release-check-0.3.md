# Release check of 0.3: formats, old commands and the manual

This is a model's own check, and no outside audit. It asked three questions: will later releases notice if they can no longer read what 0.3 stores, do the commands of
0.2's manual still work, and is today's manual true? The machine had 32 cores and a load average of 180 to 400, so its wall times are upper bounds.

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
