# XGBoost's number for a missing value was lost

**Found by.** An independent, model-run test of the model commands and the Python package, on release 0.3.

**Symptom.** With `missing=-999`, 280 of 701 flagged rows of a later holdout differed from XGBoost. It happened if the user stated the number and the schema's benchmark lacked it,
or if the user did not state it and few rows had it.

**Cause.** The number was replaced by equality, but its code was represented by another number. The import asked for it only if over five predictions of the present rows changed.

**Fix.** A replaced number is a [known value](bug-threshold-value-changes-sides.md), and represents its code. For an XGBoost file, one usual sentinel in a tested column makes the user state
the number. So do learned directions of missing values, if the rows have no missing cell in those columns. One of 4,958 splits had the other direction after training without missing
values, so that takes over one in 50 of a column's splits. A number that leaves neither sign still cannot be detected.

**Tests.** `stated_missing_value_applies_although_the_schema_has_no_exact_code_for_it`, `one_usual_sentinel_in_the_rows_requires_the_missing_value` and
`missing_values_in_training_but_not_in_the_rows_require_the_missing_value` in `crates/zkpot/tests/model_commands/stumps.rs`.

**Cost.** Some right imports need `--missing-value=nan`. Other numbers that share the sentinel's code are read as missing, which the comparison counts.

**ONNX.** The export of a `Booster` was asked about only if the labels showed a sentinel. An XGBoost graph now follows the rules of the JSON, unless skl2onnx wrote it: that converts
only a classifier, and refuses one with such a number. Some right imports from onnxmltools therefore need `--missing-value=nan`. The test is `test_rare_sentinel_requires_the_missing_value_of_an_onnx_booster`.

**Categorical columns.** Python's comparison gave a `Booster` the stated number as a plain category, and so refused a right import. If the schema did not name the number, it got the code of all
other categories, which stood for a huge number: 130 of 2,000 later rows changed. That code is now missing if the column's thresholds have learned missing values.
The test is `test_stated_missing_value_applies_to_a_categorical_column`.

An independent, model-run test then found that a new category was missing although the benchmarks had empty cells and no -999: 88 of 324 flagged rows changed, and 27 before. Missing cells in the
benchmark's column now leave the code unseen (`test_new_category_is_not_missing`). Without such cells, a new category there is still read as missing.

**The guess was removed.** A split on a set of categories does not show whether training had missing values, so an unnamed sentinel stayed unseen there. Under thresholds, an independent,
model-run test showed that one empty cell in the import's benchmark left a later -999 unseen: 110 of 354 flagged rows changed.

The sentinel and every new category have one code, and no benchmark shows which of them later rows will have. If any split separates the two, the import now asks for
`--missing-category COLUMN=-999` or `--missing-category COLUMN` (`forest/unnamed_missing_values.rs`). The check reads the forest's operations, so it also covers XGBoost in a pipeline, an imputer with
`missing_values=-999` and LightGBM's `zero_as_missing`, which had the same fault.

The tests are `test_unnamed_missing_value_applies_to_thresholds`, `test_unnamed_missing_value_applies_to_a_set_of_categories` and `test_new_category_is_not_missing`.
The cost is one more option for such imports. A benchmark with both the sentinel and new categories still gives them one code, which the comparison counts.

**A sentinel as a category.** An independent, model-run test found that a one-hot encoder's category -999 was still read as unseen if the schema did not name it: 355 of 4,000 later rows differed.
`--missing-category` changed only empty cells, and behind an encoder of numbers not even those. The check above looks for a replacement, and an encoder has none.

The import now refuses a negative usual sentinel among a model's unnamed categories, unless its imputer produces it (`import/unnamed_sentinels.rs`). The stated number applies to every unnamed category.
A network has no input for those, so the category's weights move into the bias and are subtracted from all other categories. A user who filled empty cells with -999 needs new categories to stay
unseen, and adds `--missing-value=nan`. Rows with empty cells are refused without it, so that this earlier meaning of the option does not change unnoticed for them.

The tests are `test_unnamed_sentinel_category_applies_to_later_rows`, `test_sentinel_category_for_empty_cells_leaves_new_categories_unseen` and `test_imputed_sentinel_category_needs_no_statement`.
The cost is one or two more options. Positive codes such as 9999, and CatBoost's hashes, are only listed under `unnamed_categories`, like any other category.

**A stated sentinel was dropped.** An independent, model-run test found two more cases. `--missing-category COLUMN=-999` applied only if the model listed that category, which hashed and numeric
inputs do not: CatBoost differed on 317 of 1,093 flagged rows, and LightGBM with thresholds on 407. Both now give the number to unnamed categories, and a forest's numeric input gives any other stated
number to empty cells. A network that reads the column as a number is refused.

`--missing-value=nan` limited the sentinel to empty cells even if the import had demanded it for another column: XGBoost differed on 391 of 1,754 flagged rows. For a file that may omit its missing
value, the two options together are now refused unless the column has empty cells. With empty cells, the option keeps its documented meaning.

The tests are `test_stated_sentinel_applies_to_hashes_and_thresholds`, `test_named_sentinel_applies_to_empty_cells_under_thresholds`,
`test_stated_sentinel_is_refused_for_a_numeric_input_of_a_network` and `test_missing_value_of_xgboost_does_not_cancel_a_stated_sentinel`. The cost is that CatBoost with -999 for empty cells now
needs `--missing-value=nan` like other models, and that some XGBoost imports need a benchmark of the user's own rows.

**The options suppressed other questions.** An independent, model-run test found that `--missing-category` cancelled the questions about XGBoost's `missing` parameter and about an ONNX forest's category codes,
and that `--missing-value` cancelled the latter. Those checks examine only splits without preprocessing, and the options add a replacement. They now examine the forest as the file has it.
The tests are `test_missing_category_does_not_state_the_missing_parameter_of_xgboost` and `test_option_for_missing_values_does_not_state_the_categories_of_onnx`.

Rows with an unnamed -999 were then asked for `--missing-value=nan`, and refused with it. If they have that number and no empty cell, the sentinel now applies to every unnamed category
(`test_missing_value_of_xgboost_keeps_a_sentinel_that_the_rows_have`).

The same test found that a stated `-999` missed CatBoost's hash of `-999.0`. Its spellings are now tried like those of the schema's categories (`test_hash_of_another_spelling_of_the_stated_category_is_found`).

**A stated category had no effect.** The README listed three cases.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A numeric column; a network that reads a named or unusual number | Only unnamed sentinels of categorical columns were examined. | After all options, the import is refused if a numeric input separates a missing cell from the stated text. | `test_missing_category_of_a_numeric_input_is_refused` |
| A literal -999 beside empty cells | `--missing-value=nan` left it unseen in the source model too, so no changed row was counted. The import was refused without that option. | Rows that show both are refused with the option, and accepted without it. | `test_literal_sentinel_beside_empty_cells_is_applied_or_refused` |

A fetched benchmark has no texts for its unnamed cells, so the import relies on the statement there.

**Positive codes and hashes.** The import now also asks about 999, 9999 and so on, and tries the hash of each usual sentinel (`test_unnamed_code_of_either_sign_is_requested`). It does not ask about 999 beside 995, or in a column
with more categories than a schema names. The cost is one more option for such imports, and `--missing-value=nan` for those that state 9999 for empty cells.

An independent, model-run test found that the new question also stopped a model with the text `nan` beside a rare 9999, and that its answer `--missing-category COLUMN` discarded `nan`: 389 of 979
flagged rows changed. Such a model is not asked (`test_rare_code_beside_a_placeholder_is_not_requested`), and the message for -999 names the model's own text as an answer.

A code such as 99 was first left open. A model in which it means a missing value has the same file as one in which it is a rare category, and the schema has one code for all unnamed categories.
The last section reverses that.

**A second reading of the XGBoost test.** A model-run review found `test_missing_value_of_xgboost_does_not_cancel_a_stated_sentinel` weaker than the script that found the bug: its import never demands
`--missing-value`, so it can drop the option. `test_missing_value_for_another_column_does_not_cancel_a_stated_sentinel` has the demand, the refusal and the remedy, and compares every prediction.

**New categories read as the sentinel.** An independent, model-run test of imports found that `COLUMN=-999` gave new categories the prediction of -999 in the source model too, so the report counted 0
changed rows where 510 of 935 flagged rows differed. The import now keeps the model from before that mapping, and refuses if over five rows with a known new category get another prediction from it
(`test_new_categories_that_the_sentinel_changes_are_refused`, `test_new_categories_that_the_sentinel_of_xgboost_changes_are_refused`). It costs a copy of the model and two predictions of such rows' table.

The same test found that XGBoost rows with both the sentinel and empty cells were refused with and without `--missing-value=nan`, because the sentinel was widened only on rows without empty cells. It now
also is if it occurs over five times, and in each table that has empty cells (`test_missing_value_of_xgboost_keeps_a_sentinel_beside_empty_cells`).
`test_literal_sentinel_beside_empty_cells_is_applied_or_refused` expected the refusal for files that omit the missing value, and now compares every prediction for them.

**Sentinels in two columns.** An independent, model-run test of the clients found an exact import refused for 46 changes that did not exist. The count of one column compared with a model that lacked the
sentinels of all columns, so it included the effect of another column's -999. The reference now lacks only that column's mapping (`test_sentinel_of_another_column_is_not_counted_as_a_change`). A row with new
categories in several columns is also compared with the model without any, because each sentinel can mask the others' change; with three such columns that can still overcount. It costs another copy of the model.

**A sentinel only in the validation rows.** The same test found that an XGBoost import is refused with and without `--missing-value=nan` if the benchmark has empty cells and the validation rows have 9999
instead. The refusal stays, because both small fixes can be silently wrong, as reading the code shows. Giving 9999 to every unnamed category misreads the new categories of benchmarks that write a missing value as an
empty cell. Giving it only to empty cells scores the validation rows, which may choose the threshold, as a new category. The error now says to write the number as empty cells in the validation rows.
`test_sentinel_of_xgboost_only_in_validation_rows_is_imported` is the expected failure.

One limit stays, as an expected failure. A fetched benchmark has one code for -999 and a new category, so no check can tell them apart (`test_stated_sentinel_is_checked_on_a_fetched_benchmark`).

**Unusual codes.** A silently different model costs more than one option, so the import now asks about codes such as 99, 0 or `?` that the model distinguishes (`import/unnamed_codes.rs`).

| Option | Result |
| --- | --- |
| More usual sentinels | Rejected: 0, 7 and 88 are codes too. |
| Only numbers outside the schema's range | Rejected: a label encoder sorts `nan` between the others. |
| Only codes that were frequent in training | Rejected: ONNX files and networks have no frequencies. |
| Each unnamed number | Built and rejected: it stopped 2 of the 105 differential models and 15 Python tests. The latter had a rare category such as a merchant code, and the former an integer that XGBoost lists in a set without having seen it. |
| Each one that does not look like the named categories, and any in a small column | Chosen. It stops none of those. A code that looks like a rare category of a large column, such as 1234 among merchant codes, still passes. |

XGBoost was not asked about in the first tests, and rightly: its sets had the other categories, so 99, a new category and an empty cell all went one way. Reading that case showed two gaps. A category counted as imputed if every split
sent it to the side of a missing cell, which default directions do by chance; the inputs' values are now compared, also for the usual sentinels. And a category can equal a new one in every split, but differ from an empty cell.

A stated unusual number used to go only to empty cells, which left no way to import for benchmarks that write it. It now goes to every unnamed category unless the rows have empty cells, so imports with such rows need no new option.

`--missing-category COLUMN` discarded the model's `nan` when it was the answer about -999. No table has such a category, so the option now keeps it. If the model has -999 and a word such as `unknown`, the option could mean either, and is refused.
The tests are `test_unusual_code_*` and `test_ordinary_negative_code_*`.
