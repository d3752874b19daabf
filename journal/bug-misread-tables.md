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

**Tests.** The last five tests of `crates/zkpot-train/tests/csv.rs`, and the last three of `parquet.rs`. The float16 case of `test_every_format_gives_the_same_benchmark` is expected to fail.

**Cost.** A new schema from an affected file has another digest. Some files with thousands separators need `--decimal-mark`.

**Regressions of this fix,** found by an independent, model-run test. The text category `101,205` became 101205, which its own text did not match. Groups of three digits now stay text,
and a formatted numeral matches its plain one. Polars' hexadecimal part names were reordered, so names of one length now sort as text. `python/tests/test_table_formats.py` shows both.
**Still open,** with a test there that is expected to fail: one `1.234,50` makes a column of `48.137` read as 48137.
