# Importing tree ensembles

## Problem

Four formats define a split in four ways: float32 or float64, strict or not, with their own rules for NaN, zero and categories. ONNX
adds arbitrary preprocessing. The proof knows only tests of 14-bit codes. A wrong rule gives a plausible model with a lower score, and
the fidelity report cannot see it, because both of its sides come from the same importer.

## One source forest, evaluated on each code

Each importer only translates. Its result is a source forest: trees of `input <= threshold` or `input in set`, where an input is a short
stack program on one cell (convert to float32, look a category up, impute, scale). The model file keeps that forest, and the report runs
it on the original values. The quantizer runs the same programs on the value of every code and reads off which codes go left, so it has
no rule of any library.

| Alternative, argued and not built | Why not |
| --- | --- |
| Invert the preprocessing, and map each threshold to a code | Needs an inverse for each step, with float32's rounding. One-hot encoders, imputers and clips have none. |
| Reuse the networks' affine forms before the trees | They hold no rounding, and a threshold often lies exactly on a value. They are reused after the trees, so calibrations and tuned thresholds need no new code. |

## Splits that are not thresholds

LightGBM's `zero_as_missing`, and a categorical split on a column that the benchmark has as numbers, send several ranges of codes left.
Expanding them into thresholds doubles the subtrees at every level. A leaf's literal is an affine form of the slots of its level, so the
alternating sum of k thresholds costs k slots and nothing new in the verifier. That is `SplitTest::InRanges`.

A tree with more than 256 leaves or slots is halved into the tree without one subtree, and that subtree below its path. The parts are
50% to 100% full, so an oblivious tree of depth 10 becomes 8 trees where 4 would hold its leaves.

## Ties

A random forest of pure leaves ties at exactly half of its votes, and scikit-learn gives a tie to the first class. In ONNX each vote is
a float32 such as 0.1, whose five-fold sum exceeds 0.5 in float64, and integer leaves add an error of their own. A tolerance on every
margin would harm diverged boosted models, whose unit is large. So only a share of votes is rounded, to 20,000 steps, before it is
compared. The leaves take 27 of the margin's 28 bits, so that a threshold chosen later always fits in the bias.

## What the comparison with the libraries found

The five card models matched their confusion matrices at once, from all eight files. Generated models did not:

| Finding | Effect | Resolution |
| --- | --- | --- |
| XGBoost 3.2 saves a pandas column's categories with offsets in characters, and cuts the UTF-8 bytes to that count | "Zürich" shifted every later name: 306 of 724 flagged rows were wrong, and the report said 0 | The unit that names more of the benchmark's categories is used. A cut name is restored if one category fits it, and refused if several do. |
| The garbled names can coincide, and XGBoost then recodes them wrongly when it predicts | 6 to 38 rows of 1,500 in 3 of 6 seeds | The import equals XGBoost's prediction on the codes, which is the model that was trained. |
| onnxruntime truncates a value before some set tests of opset 5, and ONNX's reference evaluator ends a set at the member 0 | Three different results | The importer follows the specification. The test uses sets on integers only. |
| skl2onnx rounds scalers to float32, which moves values that lie on a threshold | Against scikit-learn: 3 of 424, 3 of 56 and 0 of 1,769 flagged rows for random forests on the three public tables; at most 3 of 2,234 for boosting | The file no longer has the information. The reference for ONNX is onnxruntime. |

Afterwards 20 seeds gave 859 of 860 models without one changed row. The other had a share of votes within the rounding above.

Reading the code found one more silent error: a model trained on integer codes of a text column matched no category and imported
without complaint. It is now refused if none of its categories occurs. CatBoost saves only the hashes that its splits test, so there
the rule needs four unmatched hashes, or one that is a small integer's.

LightGBM lists the pandas categories without their columns. They are assigned by the first of four rules whose count fits, and then
checked against the benchmark's categories. Mixing an integer column of the category type with a plain integer that is declared
categorical can be ambiguous, and is then refused.

## Speed

Parsing and quantizing are a small part of an import; scoring both forms on the benchmark is the rest. Following each row's path
mispredicts a branch at about every second split. Partitioning a block of 2,048 rows at each split has no such branch. CPU seconds of
`model import` on 50,000 rows, in three alternating runs on a busy host:

| Model | Paths | Partitions |
| --- | --- | --- |
| LightGBM, 100 × 31 | 0.49, 0.57, 0.50 | 0.37, 0.34, 0.30 |
| LightGBM, 500 × 63 | 2.65, 3.29, 2.33 | 1.20, 1.17, 1.01 |
| CatBoost, 1,000 × depth 6 | 4.05, 4.49, 4.61 | 1.73, 1.87, 1.92 |

A vector kernel for oblivious trees would gain more, but one proof of the same model takes longer than the import.

## Training

The demo and the workloads need trees without Python, so `train_forest` is a histogram booster of 400 lines. With 100 trees it finds 69
of the card benchmark's 86 frauds with 6 false alarms, where LightGBM finds 64 with 12. It limits each Newton step, because the rare
class makes unlimited steps diverge: LightGBM without its L2 penalty raises 230 false alarms.

## Fidelity and times of the finished commands

`.ci/checks/tree-differential.sh` compares 42 kinds of model with their libraries on generated rows, where no prediction may differ.
It also trains LightGBM, XGBoost, CatBoost and two scikit-learn pipelines on three public tables with categories, gaps and amounts, which
`tree_tables.py` credits. None of those predictions differs either. For ONNX the reference is onnxruntime: the export's float32 scalers
changed up to 3 of a random forest's 56 flagged rows from scikit-learn's.

Wall time on the [card data](../docs/performance.md#models), as the median of 3 runs with `RAYON_NUM_THREADS=2` on a busy AMD EPYC host:

| Command | 50,000 rows | 1,000,000 rows |
| --- | --- | --- |
| `model import`, LightGBM with 100 trees of 31 leaves | 0.24 s | 2.7 s |
| CatBoost with 1,000 trees of depth 6 | 1.2 s | 20 s |
| CatBoost with 2,000 trees of depth 8 | 3.6 s | |
| `model train --trees 100` on 120,000 rows | 4.2 s | |
