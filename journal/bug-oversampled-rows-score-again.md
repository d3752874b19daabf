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
`accepts_new_frauds_that_recur_exactly_and_resemble_no_other` is the expected failure.
