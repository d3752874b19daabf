# Four misreadings of a model's file gave another model

**Found by** an independent, model-run test of imports. Each import reported no changed row.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Fractional categories matched no cell: 815 of 1,616 flagged rows differed. | `serde_json` parses a float only to within a neighbour by default. | Its feature `float_roundtrip`. | `test_fractional_categories_are_parsed_exactly` |
| A derived feature `amount` read the column `Amount`: 185 of 908. | Each name was matched alone. | `match_features` matches all of a model's names at once, for the tree libraries, ONNX and Python. Of several that match a column, only the exact one gets it. | `test_derived_feature_does_not_get_the_column_of_another` |
| `binary:logitraw` of XGBoost 1.2.1: 200 of 400. | Before 1.3.1 the base score is a probability. | Its logit is added for those releases. | `test_base_score_of_raw_margins_depends_on_the_release` |
| `--iterations 5` with three parallel trees: 221 of 3,000 rows. | Before 1.6 the file lacks `num_parallel_tree`, and the import assumed 1. | It is taken from the classifier's parameters or an attribute of that name. Without either, the import is refused if the number of trees allows several. | `test_iterations_of_an_old_booster_need_its_parallel_trees` |

The tests edit the files of XGBoost 3.2. Real models of 1.0.2 gave 0 differences for both cases, and the script with a file of 1.2.1 gave none. Releases 1.2.1 and 1.4.2 themselves did not run under NumPy 2.

**Cost.** `--iterations` on such an old booster needs the attribute, also if it is 1.

**Review.** The first fix assumed that a classifier which stops early is no random forest. An independent, model-run test refuted that with `XGBRFClassifier` of 1.3.3, which imported as one tree. The classifier's
type now decides (`test_old_random_forest_of_xgboost_that_stopped_early_keeps_all_trees`).
