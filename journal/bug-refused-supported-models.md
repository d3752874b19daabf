# Models that the manual supports were refused

**Found by.** An independent, model-run test of the model commands and the Python package, on release 0.3.

**Symptom.** A default LightGBM model on 450 categories per column exceeded a tree's 256 slots. Five kinds of estimator failed Python's comparison, and four kinds of pipeline its export.

**Cause.** Each part of a cut tree kept its whole path, and a set takes up to 16 slots. The comparison gave columns other types than in training, and read raw scores as labels.
skl2onnx's limits on names, unused inputs, `passthrough` steps and `LinearSVC` reached the user.

**Fix.** If no cut helps, each deep leaf gets its own trees, with one split per feature (`forest/leaf_paths.rs`). The comparison takes the category columns from the import.
The export selects columns by index, and omits unused inputs and steps.

**Tests.** `path_with_too_many_slots_is_merged_by_feature` in `forest/cutting.rs`; `test_estimator_gets_each_column_in_its_fitted_type` and
`test_pipeline_of_documented_steps_is_exported` in `python/tests/test_fitted_features.py`.

**Cost.** Such a forest has more trees than in training.

**CatBoost's labels.** An independent, model-run test found CatBoost in a pipeline refused with Boolean or float labels, which its ONNX export rejects. The exported copy now gets integer labels.
The test is `test_catboost_in_a_pipeline_takes_any_binary_labels`.

**Threshold wrappers.** `TunedThresholdClassifierCV` and `FixedThresholdClassifier` around `LinearSVC` were refused. skl2onnx compares their threshold with the second of two probabilities, whichever method
the wrapper calls. So `response_method="decision_function"`, the threshold `"auto"` on a raw score, and wrappers around a search failed too. The export now moves a raw score's threshold into the
linear model's intercept, or converts it to a probability (`_threshold_wrappers.py`). The test is `test_threshold_wrapper_applies_to_a_raw_score`.

**New categories.** An independent, model-run test found a right XGBoost import refused if 4% of the rows had a new category. XGBoost 3.2 reads one as the next in sorted order. The comparison now
gives it a missing value, as the manual says. The test is `test_new_category_is_missing_in_the_comparison_with_xgboost`.

**Calibration.** The same test found `CalibratedClassifierCV` refused around a pipeline with a `ColumnTransformer`, because skl2onnx gives it only one input. The export now calibrates the pipeline's last step.
A calibrated LightGBM was refused too: scikit-learn calibrates its raw score, and the export had its probability. The test is `test_calibration_of_a_column_transformer_is_exported`.

**A distant imputed value.** A network with a constant imputer of -999 on a narrow column was rightly refused, but told to regularize. The weight of the missing flag sets the step of all others,
and the error now says so (`test_refusal_names_a_distant_imputed_value`).
