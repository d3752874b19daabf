# A model's columns were guessed or rebound

**Found by.** An independent, model-run test of the model commands and the Python package, on release 0.3.

**Symptom.** A model without column names, trained on another order than the benchmark's, imported with 56% to 63% of its flagged rows changed.
A model with names did so too if `input_columns` listed another order, while Python's comparison reported no change.

**Cause.** The importer assumed the benchmark's order, and rows can refute only some wrong orders. `input_columns` replaced a model's own names by position,
and the comparison gave the estimator the same binding.

**Fix.** Unnamed columns need `--input-columns` or the new `--benchmark-column-order`. `check_input_columns` refuses a list that gives a feature
another column than the one of its name, for tree files, ONNX inputs and scikit-learn.

**Tests.** `unnamed_columns_require_a_stated_order` and `input_columns_rename_features_but_do_not_rebind_the_benchmarks_names` in
`crates/zkpot/tests/model_commands/stumps.rs`, and `test_columns_are_neither_guessed_nor_rebound` in `python/tests/test_fitted_features.py`.

**Cost.** Every import of a model without names, which includes all PyTorch networks, needs one more option.
