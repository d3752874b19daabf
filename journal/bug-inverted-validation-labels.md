# `--positive-label 0` inverted the validation labels

**Found by.** An independent, model-run test of the model commands and the Python package, on release 0.3.

**Symptom.** A LightGBM model on `fraud` and `genuine` got a threshold for the inverted labels: an accuracy of 0.20 instead of 0.84.

**Cause.** One option named both the index of the model's class and a label of the rows.

**Fix.** Rows in which 0 means fraud are as valid as those in which 1 does, so no fixed reading is right. The option names the model's class, and the rows' label is the one
that this class scores higher, by a rank sum beyond three standard deviations. Otherwise the new `--validation-positive-label` must state it.

**Tests.** `positive_label_0_selects_the_models_class_for_any_labels_of_the_validation_rows` in `crates/zkpot/tests/model_commands/stumps.rs`, and
`test_validation_rows_may_have_other_labels_than_the_classifier` in `python/tests/test_fitted_features.py`.

**Cost.** With `--positive-label 0`, very few validation rows or a model at chance need the new option.
