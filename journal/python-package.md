# The Python package

## Problem

A data scientist has a fitted model in a Python process. The old example wrote ONNX to a fixed path and called two commands, so its
second run failed on the existing model file, and it could not take part in a holdout round at all.

## Where the logic lives

`zkpot-bank` had proving and submitting, but the binary still had model and benchmark creation, date ranges, a former member's scope,
the leaderboard's rows and the receipt check. They moved into that library. The extension module converts arguments and errors, and
the Python files only call exporters and build DataFrames. Reports cross as the JSON that the commands print.

| Question | Options | Choice |
| --- | --- | --- |
| DataFrames | A third reader, over Arrow's C interface; Parquet in a memory file | Parquet. It reuses the names, labels, categories and errors of the file reader, and no row reaches a disk. The copy takes 0.5 s for 1,000,000 rows of 30 columns. |
| The command | A second binary in the wheel, through a build back end of our own; a script that calls the module | The script, as maturin recommends. It costs start-up time (below), and `devnet` must be told the script's path, because `current_exe` is Python. |
| No Python for `cargo test` | A Cargo feature; `PYO3_NO_PYTHON` with the stable ABI | The variable. Behind a feature, the workspace's clippy would not see the crate. |

## A second run

An import draws a new blinding seed, so the same weights have a new commitment. A second run would use up one of eight submissions,
or register again and wait four to eight rounds.

- *Derive the seed from the bank's key and the weights.* It needs no storage, but the saved model file would have another commitment
  than the ledger, a rotation would change it, and a stolen key could test guesses of the weights.
- *Store the model, and reuse the seed of an equal one* (chosen). Only the models of the last registration and submission rounds are
  compared, so the cost does not grow. It also keeps the opening of every submitted commitment after the process has ended.

## Ctrl-C

Dropping the future returned control at once, but left the proof running for up to a minute with the prover's lock. A flag parameter
would have touched every step of both provers, and `Result` every closure. Instead a cancellable proof has its own rayon pool, whose
threads hold the flag, and a check unwinds. The checks are at each challenge and after every 1,024 committed rows. A proof of 100
trees on 1,000,000 rows (about 20 s on 8 threads), interrupted at seven times from 1 to 14 s, used at most 0.62 more CPU-seconds.

## Timing against the executable

The card data resampled to each size, 4 validators on loopback, `RAYON_NUM_THREADS=8`, three alternating runs on a machine with a load
of 30 to 170. Each cell is the command's range of wall seconds, then Python's. Python already holds the benchmark and the model in
memory, which explains where it is faster. These compare interfaces, and are no claim of a gain.

| Call | 2,000 rows | 1,000,000 rows |
| --- | --- | --- |
| Benchmark from a file, saved | 0.03–0.05, 0.02–0.03 | 3.0–3.8, 2.6–2.7 |
| The same, from a DataFrame in Python | 0.04–0.05, 0.04–0.05 | 2.6–3.9, 2.9–3.0 |
| Import of 100 LightGBM trees | 0.04–0.06, 0.04 | 2.0–2.3, 1.2 |
| Import of a network of 16 units | 0.03–0.04, 0.02–0.04 | 1.2–1.3, 0.4–0.6 |
| Evaluating the trees | 0.01–0.02, 0.01 | 2.1–2.3, 1.2–1.3 |
| Submitting the trees | 0.35–0.39, 0.28–0.35 | 21–38, 19–32 |
| Submitting the network | 0.11–0.12, 0.07–0.09 | 2.1–2.7, 1.8–2.2 |
| Registering | 0.03, 0.01–0.02 | 0.07–0.08, 0.04–0.06 |
| Fetching the benchmark | 0.02, 0.01 | 0.7–0.8, 0.5–0.7 |
| Leaderboard | 0.01–0.03, 0.01–0.02 | |
| Statement of 30 rounds | 0.03–0.05, 0.02–0.03 | |

The first scikit-learn export also imports skl2onnx, for 0.6 s. The worst gap was the start of the wheel's own command. As the
median CPU time of 31 alternating runs of `--version`, it took 77 ms against the executable's 5. Loading the classes on demand made it
42, of which 22 are the interpreter's.

## Comparing with the estimator

The import's check compared the integer model with the export, so it reported 0 changes for whatever the export lost.
`from_estimator` now also runs the estimator on the validation rows and on the benchmark's original or estimated values, and Rust
applies the same limit. As before, validation rows overrule an estimate.

| Question | Options | Choice |
| --- | --- | --- |
| The rows | The user's DataFrame; the values that the importer read | The latter, because files and fetched benchmarks have no DataFrame. Names, category types and spellings come from the estimator. |
| A metric's threshold | Convert it to a probability; fit it | Fit the one threshold on the estimator's scores that agrees most. A conversion would need each model's link function. A lost constant offset goes unseen, but the metric has replaced it anyway. A raw score outside 0 to 1 is treated likewise, and there it does go unseen. |
| Rows that the estimator refuses | Fail; omit them | Omit them, found by bisecting each column's categories. If it accepts no row, a warning says that nothing was compared: the cause may be our reconstruction of its input, and an error would leave the user no remedy. |

The comparison then refused most pipelines of a scaler and XGBoost. There were three causes:

1. skl2onnx scales in float32 and multiplies by a reciprocal, while XGBoost splits exactly at training values. Scalers and imputers
   before trees are now exported with scikit-learn's own operations, and rounded once.
2. That alone left 19 of 151 for a `StandardScaler` fitted on float32, and the comparison, which also used float64, said 0. Its
   parameters do not show the type, so we take the one under which more of XGBoost's thresholds occur in the scaled benchmark.
3. Histogram boosting still differed on 10 of 108. Its float64 thresholds are now rounded to the nearest float32 before the export.

Rows that differ from `predict`, of those that either flags. The table is generated: 10,000 training rows and a benchmark of 5,000,
with integers and short decimals. It is not the review's table, whose 12 of 184 and 3 of 56 were not measured again.

| Pipeline | Before | After |
| --- | --- | --- |
| `RobustScaler`, XGBoost | 21 of 148 | 0 of 140 |
| `StandardScaler`, XGBoost | 32 of 156 | 0 of 140 |
| Encoder, imputer, `RobustScaler`, XGBoost | 22 of 148 | 0 of 140 |
| Encoder, imputer, `StandardScaler`, random forest | 1 of 43 | 0 of 42 |
| `StandardScaler`, histogram boosting | 12 of 108 | 0 of 102 |
| `StandardScaler`, CatBoost | 1 of 89 | 0 of 88 |

On the estimated values of that benchmark, the comparison counted at most 3 of 142. Still open: `model import` of a user's own export
has no estimator to compare with, preprocessing outside the estimator is not seen, and float32 training behind a `StandardScaler` is
detected only for a pipeline that ends in XGBoost.

## Wrong guesses

- `os.memfd_create` exists in every Linux Python: conda-forge's lacks it. The module now creates the file, and CI also runs on that build.
- A booster in a pipeline converts like one alone. Alone, it is read from its own format. In a pipeline it passes through onnxmltools,
  which ignores LightGBM's `linear_tree`: 107 of 5,000 predictions changed, and the fidelity check could not see it, because it
  compares with the graph. That setting and `zero_as_missing` are refused there. LightGBM's `rf` and XGBoost's `dart` and
  `num_parallel_tree` fail in a pipeline with the converter's or the importer's error.
- maturin would reuse the workspace's build. It compiled 20 crates again, for two features that other members enable. With those
  aligned, it compiles PyO3 and the module in about 13 s.
