# Tables were silently misread

**Found by.** An independent, model-run test of the model commands and the Python package, on release 0.3.

**Symptom.** Numeric categories with a decimal comma or thousands separators became the unnamed category. A data row became the header. `48.137` became 48137 beside decimal commas.
The category `"Roma"` lost its quotes, and so matched no model's. fastparquet's index became a feature. `part.10` was read before `part.2`.

**Cause.** In that order: categories were parsed only with a decimal point; the widest record with the label's name won; one mark was inferred for all columns; a repair of CSV applied
to all text; only PyArrow's index names were known; names were sorted as text.

**Fix.** Categories follow the file's number format. An earlier header wins over a record that looks like data. A column of only ambiguous numbers needs `--decimal-mark`. Quotes are removed
only after a space, and still match an older schema that lacks them. The metadata of pandas identifies an index. Numbers in part names are compared by value.

**Not fixed: float16** gives another digest from Parquet than from CSV, which has its shortest decimal. Unlike a float32's, that decimal is another number for XGBoost.
A model that was fitted on float16 differed on 72 of 488 flagged rows with the decimals, and on none with the exact values. One digest would thus make right imports wrong.
Letting an existing schema choose the reading does not avoid that. One digest means one prediction for both files, whereas XGBoost predicts differently on them, so one of the two imports must
disagree with its library. Today each agrees on its own file. Rounding a forest's inputs to float16 would only move the disagreement to the CSV file.

**Tests.** The last five tests of `crates/zkpot-train/tests/csv.rs`, and the last three of `parquet.rs`. The float16 case of `test_every_format_gives_the_same_benchmark` is expected to fail.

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

A new schema from a file whose column has only grouped numbers needs `--decimal-mark`, and one from Parquet text such as `1 234` has another digest.
A new schema still reads `1.085` beside `150` in a decimal-comma file as 1085, because grouped integers look the same.
A decimal-comma file with integers below 100 and a rare real `1.200` needs `--decimal-mark` if the schema has that value as an outlier.

**Still open.** Parquet text does not show its decimal mark. A fix needs evidence from the whole column, or a schema that keeps both readings; neither was attempted.
An independent, model-run test found the first case. Each test is expected to fail.

| Case | Test |
| --- | --- |
| A schema from the text `1,500` does not match a later number 1.5: 613 of 900 cells were unseen, and reported as such. | `test_schema_of_ambiguous_texts_matches_later_numbers` |
| New schemas from the text `1,205` and from its CSV file have different digests. | `test_csv_and_data_frame_give_one_schema_for_a_grouped_number` |
| The text `1,000` with a decimal comma does not match the 1 of a schema of integers. | `test_text_with_an_ambiguous_comma_matches_its_decimal_comma_file` |

The thousands `5,000` still match 5 in a schema of small fractions, and `1,500` matches 1.5 in any schema that lacks 1500.
