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

**Still open.** A rare sentinel does not make the ONNX export of a `Booster` ask for `--missing-value`. `test_rare_sentinel_requires_the_missing_value_of_an_onnx_booster` is expected to fail.
