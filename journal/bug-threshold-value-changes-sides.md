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

## Several values in one code

**Symptom.** With 1,500 postal codes in clusters, the report had 0 to 6 changed rows where 65 to 67 of 529 to 606 flagged rows changed. LightGBM's midpoints were understated as much.

**Cause.** The estimate gave every row of a code the known value or the shortest decimal, which is also what the quantizer takes, so the two could not differ.
Dropping the known value of a code with many rows had failed for that reason: the decimal took its place.

**Fix.** A knot is a typical value with its own code, so the codes beside the knots show how many rows lie close to a typical value. `shared_codes.rs` derives from the nearest 48 knots
the share of a code's rows that have other values, and puts them at the code's two ends, at the column's resolution. A main value that is not known is drawn at random.

Drawing the other values uniformly still gave half of LightGBM's count, because its thresholds lie between frequent values. The ends and a factor of 1.5 correct that.
A forest's estimate is limited to a fifteenth of the flagged rows, and the refusal names `--validation`. These are changed rows of 10,000, for one seed:

| Values | XGBoost: actual, before, now | LightGBM: actual, before, now |
| --- | --- | --- |
| 150 clusters of 10 | 65, 6, 75 | 30, 2, 31 |
| 500 clusters of 3 | 67, 0, 88 | 26, 4, 30 |
| 100 clusters of 5 | 1, 0, 40 | 0, 0, 0 |
| The same, with skewed frequencies | 30, 0, 43 | 39, 18, 32 |
| 1,500 scattered | 9, 0, 8 | 3, 0, 4 |
| 1,000 real numbers, skewed | 0, 1, 8 | 12, 5, 7 |
| 1,500 consecutive | 0, 0, 0 | 0, 0, 0 |

An independent, model-run test then had 6 changed rows reported where 55 of 360 changed, with LightGBM on seven-digit identifiers in runs of 4. The end of a code was searched in strides
wider than a run, so it missed the value next to a knot. Values between two thresholds in one code were never drawn. Both are drawn now, and that import is refused with an estimate of 30.
The table is from before this change.

On 48 further seeds of that test, 2 of 85 accepted imports still exceeded the limit, each with 23 changed rows of about 200. One value had 12 or 17 of them, and a fetched benchmark
does not show how a code's rows divide among its values. That led to the [bound](#an-upper-bound).

**Tests.** `test_estimate_shows_values_that_share_a_code` and `test_estimate_shows_values_between_two_thresholds_in_one_code`.

**Cost.** It is an estimate, not a bound. A forest whose estimate is between a fifteenth and a tenth needs `--validation`, and some estimates are too high, as the third row shows.

## Training values with more decimals

**Found by** an independent, model-run test of the bank's clients. If 40% of the training amounts had four decimals and the benchmark's had two, the thresholds of `hist` were taken for
midpoints, and the first bug returned.

**Fix.** Only an extra digit 5 now indicates a midpoint. A threshold with more decimals than the benchmark's values is dropped by itself.
The test is `test_training_values_with_more_decimals_do_not_hide_changed_rows`.

## An upper bound

**Fix.** `value_ranges.rs` finds the rows whose source prediction can differ from the integer model's for any values with their codes. A forest follows both sides of a split within a cell's
interval, and sums each tree's least and greatest leaf. A network uses interval arithmetic. On a fetched benchmark, `changed_row_count` is now that bound.

**Refusing by the bound was rejected.** XGBoost's thresholds are values, and the codes do not exclude a smaller value in the same code. On 400 scattered postal codes, the bound was 144 to 216 of
482 to 712 flagged rows, and no row had changed. Two tables can have the same codes, with a right import on one and a wrong one on the other, so no rule can accept exactly the right ones.

A forest is instead refused if the limit is exceeded in the worst plausible case: values have the schema's resolution, and a known value is alone in its code unless the estimate gives other values
half of the code's rows. With a quarter instead of half, 13 of 20 right XGBoost imports on runs of identifiers were refused, instead of 1.

On 192 new imports of XGBoost and LightGBM, over eight distributions that put many values into few codes, the actual count never exceeded the bound. All 11 imports above the limit were refused.
On the card data, the bound of five forests was 0 to 3 of about 74 flagged rows.

**Cost.** Of the 181 imports within the limit, 15 more than before need `--validation`, and one of those had no changed row. Importing a card-data forest on a fetched benchmark took 8 to 15 s of processor time
instead of 7 to 11, in one run of each. An accepted import can still exceed the limit if a value that the forest does not show shares a code with one that it does; the bound then includes those rows.

**Tests.** `test_import_is_refused_if_one_value_of_a_code_can_exceed_the_limit` and `test_changed_row_count_of_a_fetched_benchmark_is_an_upper_bound`.

**No exact count is possible** on a fetched benchmark. Moving a value across a threshold within its code changes the source model's prediction, and no byte of the benchmark.
`test_changed_row_count_of_a_fetched_benchmark_is_exact` is the expected failure.
