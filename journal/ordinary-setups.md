# Ordinary files, tokens and proxies

## Problem

We used release 0.2 as a new user would, and tried inputs from public bug reports of the libraries that it reads. Twelve kinds of ordinary case were refused or mishandled.

## Faults and their tests

Paths are under `crates/` unless they start with a top directory. "Reproducer" is the result of the trial's own script on release 0.3; a dash means that the trial had none.

| Fault in 0.2 | Test | Reproducer |
| --- | --- | --- |
| Categorical models of XGBoost 3.5, and custom objectives, were refused | `.ci/checks/library-releases.sh` | 0 of 1,500 predictions differ, for each |
| Parquet with an empty page, LZ4 or an inapplicable annotation was refused | `zkpot-train/tests/parquet.rs` | 4 of 4 rows |
| Documented preprocessing failed with messages about ONNX nodes | `python/tests/test_preprocessing.py` | All 11 pipelines import; at most 2 of 2,000 predictions differ |
| A PKCS #11 key with `CKA_ALWAYS_AUTHENTICATE`, and standard URI attributes, failed | `zkpot/tests/client_commands/token.rs` | The key opens |
| `no_proxy` entries and genesis addresses that can never work were accepted | `a_no_proxy_entry_takes_effect_or_is_reported`, `names_the_cause_of_each_mistake` | 0 of 3 entries ignored |
| [HAProxy](load-balancers.md) could neither route peers nor pass source addresses | `.ci/checks/haproxy.sh`, `zkpot-node/src/transport/tests/load_balancers.rs` | A ClientHello with the name, at offset 0 |
| Banks could not fetch a schema's benchmark early, a new agent proved in vain, and its errors raised no alert | `a_bank_fetches_the_schemas_benchmark_before_round_1`, `a_new_bank_neither_proves_nor_misses_a_round_whose_cutoff_has_passed`, `deploy/prometheus/alerts-test.yml` | – |
| The explorer omitted the open round's terms, the reason for an unpaid leader, and a lost quorum | `tests/browser/test_{metrics,leaderboard,outages}.py`, `names_the_first_rank_that_does_not_beat_a_constant_classifier` | – |
| The explorer's layout and keyboard use were poor, and its warnings untested | `tests/browser/test_{layout,leaderboard,lookup,outages}.py` | – |
| `devnet` had no option for its ports or metric, and no release had a wheel | `uses_the_given_ports_and_metric`, `scripts/check-wheel.sh` | – |
| [The time of a submission](submission-time.md) revealed a forest's size, and the agent's state grew for ever | `forests_of_one_shape_show_one_duration_unless_the_machine_is_too_slow`, `agent_proves_a_forest_before_its_round_opens`, `removes_the_copies_of_models_that_no_round_can_admit` | – |
| Submissions beyond the limit on file descriptors failed without a cause | `submissions_beyond_the_limit_on_file_descriptors_wait_for_earlier_ones`, `fails_a_run_whose_generator_lacks_file_descriptors` | – |

## A second trial with new inputs

A model that wrote none of the fixes tried each kind again with the built program, and found each named test in the tree.

| Kind | Input | Result |
| --- | --- | --- |
| Boosters | Nine XGBoost 3.5.1 models with categories in four scripts, two of them with a custom objective, and one such LightGBM model | True and false positives equal the library's. |
| Tables | 50 Parquet files from PyArrow, Polars, DuckDB and fastparquet, in six compressions, with empty row groups and ignored nested columns | All give the CSV file's digest. |
| | 64 respelled or damaged CSV files, against one schema | None was misread. Ten were refused with the cause, and 17 had other content on purpose. |
| Pipelines | Seven chains of preprocessing before five classifiers | 25 imported, with at most 9 of 3,000 predictions changed. Three have PCA before trees, which the manual excludes. See below for seven. |
| Tokens | Ten URIs for a key with `CKA_ALWAYS_AUTHENTICATE`, with escaped labels, ids and PINs | The seven valid ones open it. |
| Addresses | 21 forms in a genesis. New `no_proxy` entries were not run. | Two that work are accepted, and the others refused with the cause. |
| HAProxy | Four validators, each on one port, with PROXY versions 1 and 2, extensions and health checks | A receipt and a final round. |
| Agents | A new bank among rolling holdouts; six models in a row | No missed round; two copies of models remained. |
| Explorer | Chromium at 360 × 480 with the cost metric, an unpaid leader, and two of four validators paused | Each is explained. See below for the layout. |
| `devnet`, wheel | Used and invalid ports, a cost metric; Python 3.13 | Clear errors; the wheel installs. |
| Forests' timing | 33 and 64 trees of one size class, three submissions each, at a load average of 220 | 0.90 to 0.95 s, and 0.83 to 0.98 s. |
| File descriptors | One registration with a limit of 12, 16 and 20. The load of 1,300 submissions was not repeated. | The first two name the cause, and the third succeeds. |

| Defect | Decision |
| --- | --- |
| `log1p` after `SimpleImputer(add_indicator=True)` was refused before a network (2 pipelines). | Fixed: the logarithm of a flag is affine. |
| On a phone, a cost of 2,225 wrapped after its comma, because the column was as wide as its title. | Fixed. |
| One `OneHotEncoder` with `min_frequency` read categories and a Boolean that the benchmark has as a number (5 pipelines). | Still refused. The message now names that column instead of the node `Split`. The manual now says that encoders take categorical columns. |

## Checks that CI did not run

The independent checker, its workloads and the verifier's weakenings were in `experiments/`, where nothing ran them. All three had gone stale within one release:

| Check | What had broken |
| --- | --- |
| `check_history.py` | It read the field `gateway`, which histories no longer have. It also allowed a submission to be 4 s late after a Byzantine validator saw it, which the protocol now excludes. |
| `check_commands.py` | It passed `--gateway`. |
| The workloads | They used the old name `single_gateway`. Two tested the removed standby route, and were otherwise copies; they are deleted. |
| The weakenings | The edit `feature-renewal` no longer applied, which ended the script before all later cases. |

So a release script alone is not enough. CI now also runs the checker on one history, and checks that every weakening applies.

Two changes make `check_history.py` accept more, because release 0.3 withdrew those guarantees: a bank that crashes is promised nothing, and without f + 1 healthy
clocks that are not ahead, the deadline moves by the others' error. Before those changes it reported such cases in `changes`, `clocks` and `clock-limit`.

We then ran it under rules version 3, on a machine with a load average of 100 to 370 on 32 cores. That tests the checker, not the promises:

| Run | Result |
| --- | --- |
| `changes`, `rolling-trees`, `repair`, `clocks`, `clock-limit` | Neither checker reports a violation, and every planted one is detected. |
| `all-faults` | Both count the same 60 on-time submissions as missing, all `overloaded`. The built-in one also reports one late request that got no answer. |
| `outages` | Four rounds were not final before the next deadline. The built-in checker reports one submission that two validators of a minority did not answer. |
| `byzantine-behaviors`, `crashes`, `stamps`, `distant-banks`, `small-skew` | No history: a validator did not answer `/ready` within the runner's 10 s. |
| `check_commands.py`, seed 7 | One finding. An agent that was killed at every opening never reported one recorded round, because it checks only its last two after a restart. |
