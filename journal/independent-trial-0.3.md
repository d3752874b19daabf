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
