# Rows whose value is an XGBoost threshold changed sides

**Found by.** An independent, model-run test of the model commands and the Python package, on release 0.3.

**Symptom.** A default XGBoost model on 400 postal codes imported on a fetched benchmark with up to 21% of its flagged rows changed.
The report understated that up to six times.

**Cause.** XGBoost's threshold is a training value t, with the test x < t. The quantizer represented t's code by a decimal or the midpoint, which
is below t half of the time. The estimate of the original values used the same decimal, so it agreed with the wrong model.

**Fix.** `forest/known_values.rs` inverts each input's preprocessing to find the numbers that the forest shows to occur, and one of them represents its code.
It also covers integer categories of numeric columns, and the quantiles of histogram boosting. The estimate uses a known value only for a code with far more rows
than its neighbours, so that continuous columns still show their rounding. On the eight seeds of the report, 0 to 3 of 486 to 787 flagged rows now differ, and 0 to 4 are reported.

At first every threshold of `x <= t` counted as a value if an eighth of them lay on knots. That changed one row of a random forest in the differential
test, whose midpoint missed the value 0.04 by rounding. Such a number now counts only if it has no more decimals than most of those knots.

**Tests.** `value_of_a_threshold_stays_on_its_side_in_the_model_and_in_the_estimate` and `integer_categories_of_a_numeric_column_stay_in_their_set` in
`crates/zkpot/tests/model_commands/stumps.rs`, and `test_thresholds_at_repeated_values_hold_on_a_fetched_benchmark` in `python/tests/test_fitted_features.py`.

**Cost.** Importing a card-data forest took up to 0.22 s longer, in one run of each. No format changes. A model file keeps its old splits until it is imported again.

**Later finds** of an independent, model-run test. The midpoints of `tree_method="exact"` were taken for values, which changed up to 85 of about 1,180 flagged rows. Their extra decimals now
identify them (`test_midpoints_of_the_exact_method_are_not_values`).
**Still open:** the estimate hides several values in one code (`test_estimate_shows_values_that_share_a_code` is expected to fail). Dropping the known value of a code with far more rows
than a knot was tried, but imports beyond the limit still passed.
