# Python's comparison passed another model

**Found by.** An independent, model-run test of the model commands and the Python package, on release 0.3.

**Symptom.** Trees behind a scaler that was fitted on float32 differed on up to 44% of the flagged rows, and a lost offset on 56%, with no change reported.
A third import passed after the comparison had left out nine tenths of the rows.

**Cause.** The comparison shared the import's assumptions: float64 unless XGBoost was the pipeline's last step, a threshold that was fitted to the import's own
predictions, and floats for CatBoost's integer categories.

**Fix.** `list_float_types` counts the cells that lie on a split for float64, float32, and float32 values with float64 arithmetic, through any wrapper. The import must match
the estimator for every type that this leaves possible; `float_type` states one. A raw score is compared as log-odds. CatBoost gets integers, and the estimator must accept half
of the benchmark's rows or of the validation rows.

**Tests.** In `python/tests/test_fitted_features.py`: `test_float32_is_inferred_through_wrappers`, `test_columns_of_both_float_types_behind_a_scaler_are_refused`,
`test_raw_scores_are_log_odds_and_a_lost_offset_is_refused` and `test_comparison_on_a_minority_of_the_rows_needs_validation_rows`.

**Cost.** Up to three comparisons instead of one. Columns of both types behind one scaler are refused if the type matters.

**Later find** of an independent, model-run test. With `threshold`, the raw score s of an SGD classifier or a perceptron counted twice, because its export has the logits -s and s.
The Python export now halves it (`test_threshold_reads_an_sgd_score_as_log_odds`).
