# A category that stood for a missing value raised no question

**Found by** an independent, model-run test of imports. It continues [the earlier entry](bug-lost-missing-value.md).

**Symptom.** 51% to 58% of the flagged rows differed from the bank's predictions, and the report counted none.

| Case | Cause | Fix |
| --- | --- | --- |
| -999 in a column that the benchmark has as a number | Only categorical columns were examined. | So is each numeric column in which a forest tests categories, if it has empty cells. The rows' values count as named. A stated number now also reaches inputs that read plain integers there. |
| LightGBM's `missing` | A word among words was never asked about. | The usual placeholders are, and so is any category of a column that has empty cells and at most 20 categories. |
| Empty cells only in the validation rows | The check got only the benchmark. | It gets both tables. |
| `COLUMN=999` for a model with 99 | Any statement cancelled the question. | Only a category that the model or the schema has does. |
| 1234 among merchant codes | It looks like a rare category. | A forest is asked about if the labels of the rows with an empty cell favour that category. |

Integer one-hot encoders before a booster were treated like XGBoost's sets, which list unseen integers, so their negative codes were not asked about. That exemption now needs such a set.

**What stays open.** The last case still passes for a network, for a hash beyond ±9,999, and if the labels do not show it (`test_code_of_a_network_like_a_rare_category_is_requested`, an expected failure).
Asking about every unnamed category beside empty cells would close it. It was rejected without being built: nearly every model with a long tail of merchants and real missing values would be asked.

**Tests.** In `python/tests/test_own_preprocessing.py`: `test_code_for_empty_cells_of_a_numeric_column_is_requested`, `test_plain_integer_for_*`, `test_word_for_empty_cells_is_requested`, `test_empty_cells_of_the_validation_rows_raise_the_question`,
`test_stated_category_that_the_model_lacks_is_refused` and `test_code_like_a_rare_category_is_requested_if_the_labels_favour_it`.

**Cost.** More questions, and one more prediction of up to 8,192 rows of each table, if a column has unnamed categories and empty cells.

The comparison with the libraries' releases had a LightGBM model whose ordinary category `unknown` the benchmark lacks. It failed in CI, and now requires the question, and an exact import after the answer.

## Review

An independent, model-run test of these fixes found three faults.

| Fault | Fix | Test |
| --- | --- | --- |
| Validation rows with a literal -999 made it count as named beside the benchmark's empty cells: 466 of 970 flagged rows differed. | Each table is examined alone. | `test_code_for_empty_cells_of_a_numeric_column_is_requested` |
| The labels' test predicted all trees four times for each column: 21 CPU-s instead of 1.1 with 200 columns. With 1,200 tests it also asked about a model of random labels. | One pass follows a tree again only if its path meets an empty cell, which took 1.4 s. The limit grows with the logarithm of the number of tests. | The reviewer's script; no test is timed. |
| A true statement was refused if no split distinguished its category from a new one. | An encoder's keys and negative plain integers count, and only the labels can contradict a statement about XGBoost's plain integers. | `test_stated_category_that_only_an_encoder_lists_is_accepted` |
