# Comparing imports with a bank's own preprocessing

**Problem.** Imports gave another model in three releases, each time because the comparison shared the importer's assumptions.

**Test.** `python/tests/test_random_pipelines.py` draws one to three columns of words, small integers, merchant codes or fractions, with random fill values, ordered categories, unused levels, names and
column order. The benchmark has each as a category or a number. It trains LightGBM, XGBoost, CatBoost or a one-hot random forest, and takes the expected predictions from its own preprocessing and `predict`.
The command imports the saved file, first without options and then with more and more true statements. The first accepted import may differ on at most five unreported rows, and one must be accepted.

| Build | Seeds | Exact without options | Exact after a question | Unreported difference | Always refused |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 0 to 399 | 155 | 133 | 109 | 3 |
| With the fixes | 0 to 399 | 142 | 258 | 0 | 0 |

Of 5,000 further seeds from 1,000, one failed. In seed 2084 ten rows have a share of votes of 0.500011, which [is rounded to a tie](../docs/tree-models.md#importing) as documented.

**Cost.** Of the 288 models that 0.5.0 imported within the tolerance, 25 now need more options, and 4 fewer. Their files do leave the fact open, and 0.5.0 guessed right or harmlessly.

**Not covered.** Networks, columns with over 11 categories, validation rows, fetched benchmarks and `from_estimator`.

## Two cases that no check can decide

Both keep their expected failures, and are known issues again.

- A fetched benchmark gives every unnamed category one code. The file with a literal -999 and the file with a new category 7 are the same bytes, so nothing can check a stated sentinel against it.
  The labels do not help where both categories have the same risk, as in the test. Only a format with a code for each stated sentinel would.
- A CSV column with only cells such as `48.137` is the same file whether they are latitudes or grouped thousands. Asking would stop every file that has a column with three decimals.
