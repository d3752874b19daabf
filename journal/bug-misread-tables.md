# Tables were silently misread

**Found by.** An independent, model-run test of the model commands and the Python package, on release 0.3.

**Symptom.** Numeric categories with a decimal comma or thousands separators became the unnamed category. A data row became the header. `48.137` became 48137 beside decimal commas.
The category `"Roma"` lost its quotes, and so matched no model's. fastparquet's index became a feature. `part.10` was read before `part.2`.

**Cause.** In that order: categories were parsed only with a decimal point; the widest record with the label's name won; one mark was inferred for all columns; a repair of CSV applied
to all text; only PyArrow's index names were known; names were sorted as text.

**Fix.** Categories follow the file's number format. An earlier header wins over a record that looks like data. A column of only ambiguous numbers needs `--decimal-mark`. Quotes are removed
only after a space, and still match an older schema that lacks them. The metadata of pandas identifies an index. Numbers in part names are compared by value.

**Tests.** The last five tests of `crates/zkpot-train/tests/csv.rs`, and the last three of `parquet.rs`.

**Cost.** A new schema from an affected file has another digest. Some files with thousands separators need `--decimal-mark`.

**Regressions of this fix,** found by an independent, model-run test. The text category `101,205` became 101205, which its own text did not match. Groups of three digits now stay text,
and a formatted numeral matches its plain one. Polars' hexadecimal part names were reordered, so names of one length now sort as text. `python/tests/test_table_formats.py` shows both.

**Later finds** of such tests:

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| One `1.234,50` made a column of `48.137` read as 48137. So did a `-999` in that column. | Grouping in one column counted for all. | The schema must also have the column in the thousands. Sentinels are no evidence. | `column_that_may_have_the_other_decimal_mark_is_ambiguous` |
| The category `1 234` had another digest from CSV than from Parquet. | Only CSV converted it. | Parquet does too, and CatBoost's hashes are tried with separators. | `test_category_like_a_grouped_number_matches_its_own_text` |
| A title with the label's name above numbered columns was refused. | It was taken for the header of a data row. | That needs the name in the same column, and labels that are words. | `title_with_the_label_name_is_not_the_header_of_numbered_columns` |
| A model's `1.000` or `1,500` from a file with decimal commas matched nothing: 459 of 538 flagged rows changed, and none was reported. | A model's text was read only with a decimal point. | The other mark is tried next. | `test_text_of_a_decimal_comma_file_matches_its_number` |
| CatBoost's `10` and `10,0` were one category in the benchmark. | The second hash was never tried. | It is, so the import is refused. | `test_hashes_of_one_number_with_and_without_a_decimal_comma_are_refused` |
| The Parquet text `1,500` became 1500, which its decimal-comma CSV file did not match: 436 of 520 flagged rows changed. | The second fix assumed a decimal point. | Such a column stays text, and a schema's numbers are tried with both marks. | `test_text_with_an_ambiguous_comma_matches_its_decimal_comma_file` |
| CatBoost's `2,500.00` was refused. | The second fix tried separators only without trailing zeros. | It tries both together. | `test_hash_of_a_grouped_number_with_trailing_zeros_is_found` |
| A file with an unnamed column was refused if a cell had the label's name. | The third fix took the header for a title. | A record of the same width is the header if it lacks only leading names, or has two classes below the name. | `cell_with_the_label_name_does_not_hide_a_header_with_unnamed_columns` |
| One cell `1` made a column of `1.085` read as 1085. | Any integer counted as a sign of grouping. | It does not if the schema makes the thousands outliers, or, for a new schema, if the integers are few and short. | `integer_does_not_show_that_a_point_groups_thousands` |
| The Parquet text `5,000` became a schema's category 5, in 249 of 1,000 rows. | The fix for `1,500` tried a decimal comma for every unnamed number. | It must give a fraction, or the schema must have a fraction and only numbers below 100. | `test_thousands_of_a_data_frame_do_not_match_units` |
| With a schema, `1.085` was still read as 1085 if 97% of the cells were `1`. | The outliers had to be over 5% of the cells. | That share is not needed if the integers have under three digits. | `test_rare_rate_with_a_point_is_refused_in_a_decimal_comma_file` |

## Removing the guesses

Each of those fixes moved a guess. A new schema still read `1.085` beside `150` as 1085, and Parquet's `1,500` was text, 1500 or 1.5, depending on the schema. An independent, model-run test found three more cases:
`1.085` was 1085 if it first occurred after record 200, `--decimal-mark` did not apply to Parquet's categories, and a model's `5,000` was bound to the schema's 5, which changed 427 of 623 flagged rows.

**Fix.** Each column has a `NumberFormat`, which says which readings its own cells, the delimiter, the schema or the user have established. Every cell is checked against it, and one with an open reading
is refused. Integers are no evidence any more. A model's categories in a column get one mark together (`resolve_numerals`), or the import is refused.
A stored schema keeps its codes. Its text `1,500` now also matches 1.5, and its `5,000` no longer matches a model's 5.

A generated comparison wrote seven sets of numbers in four styles, with both marks, as three kinds of CSV and as Parquet:

| Files | Count | Another benchmark: before, now | Refused: before, now |
| --- | --- | --- | --- |
| One mark, inferred | 1,120 | 50, 4 | 126, 202 |
| One mark, stated | 1,120 | 50, 0 | 0, 0 |
| A column with the other mark | 672 | 182, 56 | 250, 364 |

What remained needs a column that is valid with the file's own mark and means the other, such as `1.085` for 1085 in a file with decimal points, and no schema that contradicts it.
[Padded fractions](#padded-fractions-beside-integers) expose some of those.

**Tests.** In `python/tests/test_table_formats.py`, those that use `read_with_stated_mark`, `test_reading_that_the_schema_contradicts_is_refused`, `test_schema_of_ambiguous_texts_matches_later_numbers`
and the three tests of a model's marks.

**Cost.** Files with grouped integers and Parquet text such as `1,205` need `--decimal-mark` more often. A new schema from such Parquet text has its CSV file's digest, and not the earlier one.

### Padded fractions beside integers

The comparison above found that a new schema read the amounts `75` and `12.500` as 75 and 12.5 in a file with decimal points. This entry had claimed that every such file equals a clean one.
But a format that pads fractions writes `75.000`, and one that does not writes `12.5`.

**Fix.** If the first 200 records of a column have integers of two or three digits and nothing that shows the mark, a cell such as `12.500` anywhere in it needs `--decimal-mark`.
One in ten grouped integers ends with a zero. Sentinels and single digits are no evidence, because `0`, `1` and `-999` often stand beside padded rates.

**Tests.** `test_padded_fraction_beside_integers_is_refused` and `test_ordinary_fractions_of_three_digits_need_no_stated_mark`. The generator of the comparison was not kept, so its counts were not measured again.

**Cost.** A column that really mixes `75` and `12.500` needs the option.

**No fix is possible** without such evidence. The amounts `48.137` and `52.520` have the bytes of two latitudes, and `150` and `1.085` those of two rates. Any rule refuses the clean file or misreads the other.
`test_column_of_only_grouped_integers_with_the_other_mark_is_read_or_refused` is the expected failure.

## float16

A float16 gave another digest from Parquet than from CSV, which has its shortest decimal. This entry first argued that no fix exists: XGBoost that was fitted on float16 differed on 72 of 488 flagged
rows with the decimals, and one digest means one prediction for both files. That overlooked two things. A model is fitted on one of the two readings, and shows which. And the exact reading
was as wrong for a model that was fitted on the CSV file, with no change reported.

**Fix.** Parquet gives the shortest decimal, which equals that of pandas for all 63,488 finite values. A schema that has exact values keeps that reading, so stored schemas give their old digests.
If a column has only such decimals and a forest's splits lie at the exact values, the forest rounds its input to float16 (`forest/float16_inputs.rs`). A scaler computes in float16 if all columns have
that type, which the Python package now infers. These are changed rows of 3,000, of which 300 to 470 are flagged, on a benchmark from Parquet:

| Model | Fitted on float16: before, now | Fitted on the CSV file: before, now |
| --- | --- | --- |
| XGBoost | 0, 0 | 116, 0 |
| StandardScaler and XGBoost | 91, 0 | 116, 0 |
| Random forest; histogram boosting | 0, 0 | 1, 0 |
| LightGBM; CatBoost | 0, 0 | 0, 0 |
| StandardScaler and logistic regression | 1, 1 | 1, 3 |

The first version missed two of four columns, because it took the knot that mirrors a column's extreme for a value. That changed 15 rows.

**Tests.** `test_every_float16_has_the_value_of_its_csv_file`, `test_schema_of_exact_float16_values_keeps_them` and `test_model_of_either_float16_file_is_exact_on_their_benchmark`.

**Cost.** A new schema from float16 Parquet has another digest than before. A network reads the decimal, which is within half a unit of the float16's last bit.

### Integer categories

An independent, model-run test found that this fix had renamed the float16 category 5912 to its shortest decimal, 5910. A model that was fitted on the integers matched nothing, and 241 of 734
flagged rows changed without a report. Matching 5912 to 5910 would be wrong wherever 5910 is a real code, so the renaming itself was removed.

A categorical float16 now takes the reading that the schema names, cell by cell, and otherwise an integer keeps its exact value. A CSV file and a numeric column still have 5910. The import refuses
a model if it has one reading of a category, the schema has only the other, and all numbers on both sides fit those readings.

The tests are `test_float16_integer_categories_match_their_exact_values`, `test_float16_categories_keep_their_codes_in_any_schema`, `test_other_reading_of_a_float16_category_is_refused`,
`test_float16_category_in_a_numeric_column_is_refused` and `test_category_is_not_bound_to_its_float16_decimal`.

The cost is that such categories give a new schema another digest from Parquet than from CSV, which has lost the value. With a given schema from the CSV file, both agree.
A model with a real 5912 is refused beside a schema with a real 5910, if neither has the other and every other category also fits float16.

### CSV under a schema from Parquet

An independent, model-run test found that a schema from float16 Parquet names the category 5912, while the same rows as CSV have 5910, which counted as unnamed: 371 of 1,093 flagged rows changed.
Only the Parquet reader tried both readings.

**Fix.** The CSV reader matches an unnamed 5910 to 5912 if the cell is written as a float, every category of the schema fits float16, and every cell of the column is the shortest decimal of a float16.
So one `5912.0` in the file rules it out. The first 200 records decide, and a later cell that contradicts a match stops the command.

**Tests.** `test_float16_categories_of_a_csv_file_match_a_schema_from_parquet`, `test_new_category_of_a_csv_file_is_not_read_as_float16` and `test_late_cell_that_contradicts_float16_is_refused`.

**Cost.** Such a CSV file gives another digest than before. A real new `5910.0` is read as 5912 if all those conditions hold by chance; that file equals the float16 one, and the report lists the merged spelling.
