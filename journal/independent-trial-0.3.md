# An independent trial of the fixes in 0.3

This is our own review, not an outside audit. A reviewer who wrote none of the fixes followed the manual with new inputs, because imports
had been silently wrong in two releases whose own tests passed.

## Imports

About 160 cases of 3,000 rows ran through the command for each of LightGBM 3.2.1, 4.3.0 and 4.7.0, XGBoost 1.6.2, 3.0.5 and 3.5.1, and CatBoost 1.2.2
and 1.2.10. They varied objectives, missing values, early stopping, labels, column names and order, the model file's encoding, and 26 sets of categories in CSV
and Parquet. The oracle was the library's prediction for each row. Every default model imported. Where rounding changed a few rows, the report
gave that count. XGBoost 3.1.2 saved no column names with pandas 3.1, so only its numeric cases count.

| Wrong result | Rows | Decision |
| --- | --- | --- |
| CatBoost categories with several trailing spaces, a plus sign or an exponent matched no hash. | 403 | Try more spellings. Ask for `--categories` if most hashes match nothing, and then refuse a spelling that cannot be matched. |
| XGBoost before 1.7.3 sends a code beyond a split's bit set in the default direction. 1.7.2 still does, and 1.7.3 does not. | 26 | Refuse. Imitating it would prove a defect that the library drops when it is upgraded. |
| With label 0 as fraud, a file that names its classes 0 and 1 skipped the check for inverted classes. | 3,000 | Check whenever `--positive-label` is absent. |

Refusing every unmatched hash was rejected, because a bank's rare category is often absent from a benchmark. Two differences remained, and were [addressed later](import-refusals.md#columns-without-names):

- One CatBoost category in an untried spelling (`1e-07`) changed 9 to 24 rows. The import does not refuse a single unmatched hash.
- A model that was trained on an array takes the benchmark's column order. With reversed columns, 468 to 894 rows changed. Requiring
  `--input-columns` would refuse every ordinary model of that kind.

## Restores

Seven validators with 4 s rounds were killed, and 16 combinations of directories were started: untouched, empty, moved, `cp -a`, hard links,
and `cp`, `tar` and `rsync` (also `--inplace`) onto existing files, for a minority, a quorum and all. Restored validators started twice, 51 s before
the others. Every record was compared on every validator.

In 15, no reported round changed. A kill of all needed no operator, also with two validators lost. Confirming a round that no validator held kept the
ledger stopped. In the last, five backups lacked the file `origin`, were taken for directories of release 0.2, and replaced rounds 4 to 8.

## Curator, launches and exports

- Four orders of starting validators, agents and a curator, up to 22 s apart, left no round empty once the agents ran. Validators that first start after
  round 1 has closed wait for confirmation, as intended.
- Each of an export's 13 files was deleted, emptied, halved, extended, replaced or had a bit flipped. All 78 audits failed with status 1 and no panic.
- `curator check` accepted 5 of 5 good files, and refused 11 of 15 broken ones. It accepted 30 rows repeated 100 times, the benchmark's own rows
  rounded to one decimal, a negated symmetric column, and two swapped columns of similar magnitude. [Later checks](holdout-checks.md#duplicates-parts-of-the-benchmark-and-rearranged-columns) cover those kinds.

## A second trial: the new refusals, and recovery from a state

Another model that wrote none of the code ran this trial. It is no outside audit either.

### Columns without names

Eight kinds of models were trained on NumPy arrays: three boosting libraries, two logistic regressions, a network, a random forest and one tree. Half used LightGBM 3.3.5,
XGBoost 1.7.6, CatBoost 1.2.2 and scikit-learn 1.3.2, and half the newest releases. Ten tables, seven generated and three from the card data, varied the signal, the share of
frauds, the row counts and the range of a time column. The oracle was each library's prediction for each row.

Release 0.2 imported all 320 models in the right order correctly, and **the new check refused 82**. Its limits had been set on strong models and on tables without a shifted time.

| Cause | Change |
| --- | --- |
| A weak model, or a benchmark of 200 rows, does not beat chance by two standard deviations. | That is required only if one column alone beats it by eight. |
| The bank's times cover another period, so their thresholds lie outside the benchmark's, and any swap that hides the time gains. | A column that follows the row order is exempt. |
| An overfitted forest gains from a swap that disables a useless split. | An order does not count if it moves thresholds out of range. |
| A swap raised both accuracies while the ranking got worse. | That no longer counts. |

These changes were chosen on those models, and then measured on 320 new ones. A wrong order counts if it changes over five predictions.

| Models | Before | After |
| --- | --- | --- |
| Right order, refused | 40 of 160 | **21 of 160** |
| Shuffled order, imported | 2 of 80 | 7 of 80 |
| One swapped pair, imported | 16 of 80 | **17 of 80** |

Of the 21, 12 were trained on 200 rows, and two are networks that a later time saturates. Six are card-data models, among them a default LightGBM on 20,000 rows: some swap
really does improve them. Requiring a larger gain would lose about as many true refusals as false ones. Labels cannot decide the order, so only names or `--input-columns` make an import certain.
The search also costs time: the example CatBoost model takes 78 s of processor time instead of 4.

`.ci/checks/library-releases.sh` passed with its ten releases, and all 16 example models imported, with and without the benchmark's unrounded values.

### Holdouts

Ten generated tables had flags, one-hot columns, sparse amounts, cumulative counts, repeated customers and a temperature. Files had 300 to 30,000 rows, and half had drifted mildly.
**31 of 117 good files were refused** as negated or swapped, four of them without any drift.

| Cause | Change |
| --- | --- |
| The required decrease of 40 ignored that the misfit's own noise grows with the number of columns. | It counts beyond that noise. |
| With enough rows, a mean that moves from 0.1 to -0.1 standard deviations is a perfect negation. | The values count as evidence only from a shift of 0.4. |
| Cumulative counts each drifted towards the next column. | Moves must form a cycle. |

Now 6 of 118 are refused, all for a temperature whose mean went from 2 to -2, which is a negation in every statistic; `--drifting-column` exempts it. These are the files on which the changes
were chosen. All 56 negations and swaps in 3,000 card rows are still refused. Seven of 76 broken files pass, before and after: duplicates and copies in tables of only flags or coarse values,
whose rows repeat anyway. With 512 columns, a check takes 13 s of processor time for 300 rows and 26 to 40 s for 20,000. Most of the 13 s builds tables of all 16,384 codes of each column.

### Restores

Seven validators with 3 s rounds ran 19 combinations: untouched, empty, moved, `cp`, `cp -a`, hard links, `tar`, `rsync` (also `--inplace`), only the log, without `origin`, and the original
files of an earlier time, as a disk snapshot leaves them. Gaps were 3 to 30 rounds. Restored validators started twice before the survivors, and each reported record was compared on every validator.

No reported round changed. In five, validators adopted a state; in three of those, only three stale validators could confirm it, and all still waited for the survivors. Confirming a round that no running
validator held kept the ledger stopped. The reproducers of release 0.2 passed too, with 5 and 7 restored validators and on a ledger of 1,441 rounds. Lags of over 10 minutes were not tried.

### Changed tests

| Change | Verdict |
| --- | --- |
| The simulator excused a host from rule P2 for the whole run once its clock had jumped by 10 minutes. | Weaker. It now excuses only rounds that were final when the host was last recovering. |
| The test of renewals replaced one in which validators wait for a slow verdict. | The old scenario was lost, and is restored. |
| The bounds for a seal, a record and progress grew, and a displaced request is owed no prompt receipt. | Looser, each by what the protocol permits. The bound for progress includes R9's wait even if no validator is absent. |
| The eviction test waits for the oldest connection to close. | As strict: it waits 60 s, and the idle timeout is 120 s. |
| The release test retries `benchmark_unavailable`. | It no longer shows that a release succeeds at once, which is not promised. Any other error still fails it. |
| The token test registers models, and the browser's validators allow a late start. | As strict. Only their set-up changed. |
| Untrained graphs state their columns, a holdout has other rows than its benchmark, and an intake test takes one file. | As strict for what each tests. |
| The ONNX differential always stated the columns. | It lost the default order. It now states them only when the import asks. |
