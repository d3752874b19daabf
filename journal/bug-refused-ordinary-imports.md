# Ordinary models and frames were refused

**Found by** an independent, model-run test of imports. The tests are in `python/tests/test_own_preprocessing.py`.

| Input | Cause | Fix | Test |
| --- | --- | --- | --- |
| A float64 scaler before a forest | `CastLike` was read only for networks. | Both share `get_cast_type_code`. | `test_pipeline_of_a_forest_is_imported_from_onnx` |
| An ordinal encoder with missing values | Its constant NaN counted as a diverged weight. | A graph with a forest may have one. | the same |
| LightGBM with six-digit categories | Each zero word of a bit set counted towards the size. | Only members count. A tree may read its words once, which bounds the time. | `test_lightgbm_with_six_digit_categories_is_imported` |
| Over 256 categorical columns of 1,024 | The search's bound dated from 512 features. | It follows the limits on features. | `test_lightgbm_with_many_categorical_columns_is_imported` |
| CatBoost after `drop_unused_features()` | Indexes had to be consecutive. | They may have gaps, and splits find a feature by its index instead of its position. | `test_catboost_without_its_unused_features_is_imported` |
| Polars' `Categorical` and `Enum`; an ignored column of intervals or mixed types | PyArrow cannot write them. | The former are cast, and an ignored column keeps only its name. | `test_categorical_and_ignored_columns_of_any_frame_are_read` |

**What stays open.** skl2onnx exports a float64 ordinal encoder as a binary search of `Gather` nodes, which is refused. XGBoost's sets of four-digit plain integers still exceed the size,
because they list each unseen integer; they need a split on ranges in the model file. Both have an expected failure.

**Cost.** None.

**Review.** An independent, model-run test found that the newly accepted float64 pipeline differed from scikit-learn on 50 of 2,261 flagged rows, and equalled ONNX Runtime. skl2onnx omits scikit-learn's rounding to float32, which decides
a value midway between two training values. Such an export is now refused if that rounding changes over five predictions (`test_float64_export_that_differs_from_its_forest_is_refused`), also behind a `ColumnTransformer`, where 0.5.0
gave the same other model. A NaN bound of `Clip` is refused again; that has no test. Two further refusals that it found are known issues.
