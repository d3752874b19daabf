# A holdout of known frauds was released if its columns had few values

**Found by** an independent, model-run test of the [earlier fixes](bug-released-rows-score-again.md).

**How it showed.** Six card columns were rounded to integers, and the frauds oversampled before the split. `benchmark release` sent the holdout, although 363 of its 364 frauds were public.

**Cause.** One chance of a coincidence stood for all rows of a label, and twice that was allowed. Common rows raised the mean to a half, which explained every match of the rare ones.

**The question.** Would a lookup table of the released rows answer significantly more rows of one label than a hundredth, plus what two tables of unrelated rows would answer by coincidence?

**Fix.** `known_rows.rs` applies that one rule to the pairs of a row and a benchmark below each of six chances, for each benchmark and for their union. `coincidence.rs` estimates each row's chance from the benchmark's
distinct rows, without the row's own match, so neither copies nor reuse raise it. The share of duplicates remains as a second estimate, because it is exact without oversampling. The limits of 1%, 5% and 20% are unchanged.
If most distinct rows of a benchmark repeat, only the holdout's own duplicates are evidence of exact recurrence.

**Measurement.** `CORPUS_SEED=101 CARD_DATA=cards.csv` with the ignored test `reuse_corpus::measure_error_rates` generates 630 pairs of files, a third of them from the card data. The gain is the recall that a lookup
table has on the holdout beyond that on fresh rows. The design used seed 1.

| Seeds 101 and 202 | Pairs | Wrong before | Wrong now |
| --- | --- | --- | --- |
| fresh rows, refused | 420 | 0 | 2 |
| a gain from 50%, accepted | 325 | 122 | 1 |
| a gain from 20%, accepted | 238 | 133 | 61 |
| a gain from 5%, accepted | 219 | 171 | 154 |

One of the two fresh refusals treated a share of 240 frauds as one of all rows. That was corrected afterwards, without a new measurement.

Most remaining misses have 15 to 60 frauds, or columns so coarse that many fresh rows match too.

**Tried.** The first estimate for a rare code counted the row's own position, and refused fresh rows of a single full column. A holdout without duplicates first counted as proof of no recurrence, which refused 5 of 60 fresh card frauds.
Frauds that vary around fixed profiles were refused until a cell's frequency was also measured within its cluster.

**Tests.** `accepts_fresh_rows_and_refuses_reused_ones_of_each_population` and `refuses_a_twelfth_of_the_frauds_of_an_unevenly_oversampled_benchmark` fail without the fix.

**Cost.** There are 191 more lines. Samples of 16,384 rows and 512 distinct rows for each label bound the work, and all cores share it. A million payments with five categories take 3 s instead of 32 s.
With 30 columns and a million distinct rows, one core still needs 24 s if only frauds repeat and 71 s if all columns are coarse; before, it needed 28 s and 79 s.

**What remains.** Fresh frauds are refused if about half of them equal one of many unrelated profiles exactly. The earlier check accepted four of five such files, with 20 to 200 profiles and at most 5% changed cells. This one still refuses most files of three of those four kinds.
Without changed cells they have the distribution of a file that was unevenly oversampled before its split, so no rule can separate them, and a refusal is the safer error.
`accepts_new_frauds_that_recur_exactly_and_resemble_no_other` and `accepts_fresh_frauds_of_which_half_equal_fixed_profiles` are the expected failures.

## Dependent columns

**Found by** an independent, model-run test of this fix, and by a larger corpus.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Fresh one-hot rows were refused. | Such columns change only in pairs, so few rows had a neighbour's shared cells. | The chance is at least the share of rows for which the same substitution of cells gives a known row. |
| Reused frauds were accepted if each account had three. | The account's columns counted as a pattern that predicts the label. | They count only if they are at least as frequent as the shared cells. |
| A part of those accounts was still accepted. | Their rows raise each other's chance, and fresh rows diluted their tier. | For the minority label, the rule also applies between consecutive tiers. |
| Reused frauds with rare one-hot categories were accepted. | A rare 1 borrowed the frequency of the 0. | A smoothed count is at most 8. |
| Fresh card frauds were refused after an oversampled benchmark. | The half row for an unseen duplicate was a share of the benchmark, although the holdout is the sample. | It is a share of the smaller file. |

`accepts_fresh_rows_and_refuses_reused_ones_of_dependent_columns`, `refuses_a_part_of_the_accounts_or_rows_of_a_benchmark` and `a_small_holdout_without_duplicates_does_not_rule_out_recurring_frauds` fail without these fixes.
The substitution reads the benchmark up to twice more for each neighbour, which was not timed.

The corpus now has 27 populations. Seeds 300 to 304 each generated a fifth of them. A fresh refusal among those led to the last fix, so they are not independent of it.

| 810 pairs | Pairs | Wrong with one chance for each label | Wrong now |
| --- | --- | --- | --- |
| fresh rows, refused | 270 | 0 | 0 |
| a gain from 50%, accepted | 197 | 86 | 2 |
| a gain from 20%, accepted | 157 | 105 | 62 |
| a gain from 5%, accepted | 149 | 124 | 113 |

Of 972 further fresh holdouts of rounded card columns, 5 were refused, and the rule with one chance accepted those. All had six columns in steps of 2, and about 30% of their distinct frauds matched.

## Why the remaining misses stay

Of the 62 misses with a gain from 20%, 57 have an oversampled benchmark, whose duplicates do not show the chance. 46 have at most 60 frauds, and in 12 others over a tenth of fresh frauds match too.
Fresh card frauds give such counts as well: up to 9 of 60 equalled an earlier one. Oversampling cannot be a reason for refusal, because fresh holdouts follow such benchmarks too.

Lower thresholds were evaluated on seeds 100 to 104, with the first two fixes of the table:

| Rule | Fresh refused, of 270 | A gain from 20% accepted, of 152 |
| --- | --- | --- |
| a G statistic of 25 and twice the chance, as released | 0 | 55 |
| a G statistic of 16 | 2 | 44 |
| a G statistic of 9 | 5 | 36 |
| the chance only once | 0 | 51 |

The last gains little, and leaves no margin for an estimate that is too low, as that of one-hot rows was.
`refuses_a_few_reused_frauds_of_a_small_holdout` and `refuses_a_part_of_the_frauds_if_fresh_ones_often_match` are the expected failures.
An account that has most values of its one varying column was not tested again. Its reused rows look like new transactions of a known account.

**A regression that remains.** An independent, model-run test found that fresh frauds whose columns depend on the amount are refused in 4 of 6 seeds, which the former rule released. The former rule paid memorized models, which is worse,
so the new one stays. `tests/known_bugs/models/fresh_transfer_frauds_are_refused.py` shows it.

Its cause is the band of chances above a half. A fraud whose twin of the other `kind` is known gets a chance of 0.53, because distinct rows cannot count a popular amount twice. That allows 78%, and 82% to 84% matched.
Two changes were tried: no check of that band, and a limit of three tables instead of two in it. The first released the fresh holdout for all of the new seeds 11 to 16, of which the present rule refuses three.
Both miss reused accounts that the present rule finds, so neither was kept. The table counts refusals of 600 frauds, for seeds 900 to 905.

| Rows of each account | Values of its varying column | Reused | Present rule | No band | Three tables |
| --- | --- | --- | --- | --- | --- |
| 2 | 2 | 30% | 6 | 5 | 6 |
| 4 | 2 | 60% | 0 | 0 | 0 |
| 4 | 3 | 60% | 6 | 0 | 3 |
| 5 | 7 | 10% | 6 | 3 | 6 |
| 10 | 7 | 60% | 6 | 0 | 0 |

`accepts_fresh_frauds_of_very_coarse_columns` is the expected failure for coarse columns. It uses generated profiles instead of the card data.

## A narrower margin for many rows was tried

The rule allows twice the chance for any number of rows, so a third of a coarse holdout can be reused. The margin covers errors of the estimate, and those of single rows mostly cancel among many.
Two stricter rules were built. The table counts wrong verdicts of `measure_error_rates`. Seed 401 has no card data and chose between them; seed 402 has it, and ran afterwards.

| Rule | Seed | Fresh refused | Gain from 50% accepted | From 20% | From 5% |
| --- | --- | --- | --- | --- | --- |
| twice the chance | 401 | 0 of 200 | 6 of 145 | 49 of 111 | 93 of 111 |
| also a G-test that takes the chance as exact | 401 | 0 | 6 | 46 | 92 |
| 1.25 times from 300 rows on | 401 | 0 | 5 | 27 | 76 |
| twice the chance | 402 | 0 of 270 | 6 of 204 | 55 of 145 | 123 of 157 |
| 1.25 times from 300 rows on | 402 | 0 | 4 | 36 | 100 |

The G-test refused fresh rows in two of the tests. The narrower margin made both expected failures pass, and refused no fresh holdout of the corpus.
But it failed `accepts_a_month_with_recurring_legitimate_payments`: 656 of 2,000 fresh payments recur there, and their chance counts only up to 20%, so the wide margin is what admits them.
That is ordinary data, so neither rule was kept. The next attempt should narrow the margin only for rows whose chance is not capped. No other margin or row count was tried.
