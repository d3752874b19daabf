# Imports refuse what they do not understand

## Problem

Releases 0.1 and 0.2 both imported other models than the bank's, and reported "changed 0". The check compared our parse of a file with our rounding of
that parse, so no misreading could fail it. With 0.2, an XGBoost model with `missing=-999` caught 39 frauds instead of 509, the country `NA` gave 519 true
positives in CSV and 833 in Parquet, and a model with unnamed categories caught 237 instead of 393.

## Options

| Option | Result |
| --- | --- |
| Require the library's own predictions with every import | It would catch everything, but a fetched benchmark has no original rows, and every existing command would stop working. Python does it. |
| Read the keys that were missed | That was the fix after 0.1. XGBoost 3.4 then moved the weights of dropout. |
| List the known keys and versions, and refuse all others | Chosen. A new release of a library is refused until CI has compared it. |
| Always ask for what a file may lack | Every XGBoost file would need `--missing-value`, and users would pass it unread. |
| Ask if the rows show that it matters | Chosen for missing values, ONNX category codes and the class order. It is evidence and not proof, and the manual says so. |

One matcher now decides when two texts are one category, for every table format and importer. Rows whose comparison cannot fail are counted apart.

`.ci/checks/library-releases.sh` compares 155 models of ten releases with their own predictions. Of the 45 for the newest releases, 0.2 passed 22.

## Wrong guesses

- **A better score does not show that zeros were missing.** The first test refused 3 of 105 ordinary models, because merely flagging more rows raises a
  weak model's F1. A gain now counts only if precision or accuracy rises too, and scikit-learn's trees are not tested.
- A split that separates -999 from all other values, and sends missing values with the others, shows that -999 was a number. On 45 generated tables,
  all 90 XGBoost models with such a number imported. Of 90 with `missing` or a sparse matrix, 83 were refused and 7 changed at most five predictions.
  Three further models were refused for a value in a column that they did not use, so such columns are now skipped.
- The `parquet` crate has no option to ignore an inapplicable annotation, so the reader removes it from the footer's schema.
  Two files of the Parquet project's test data that break the format, and that PyArrow tolerates, stay refused.
- Repairing skl2onnx's encoders setting by setting would repeat the mistake of a second implementation. The Python package runs the fitted encoder on
  each category, and exports that table.

## Columns without names

A [trial](independent-trial-0.3.md) imported models that were trained on reversed columns, and 468 to 894 of 3,000 rows changed. Requiring `--input-columns` would
refuse every PyTorch file. So the import tests the assumed order on the benchmark's rows.

### First rule: a search over orders

The labels had to support the assumed order, and no tried order could beat it.

Nine kinds of models (three boosting libraries, five stumps, a random forest, two logistic regressions, two networks) were trained on seven tables: the card data whole, with day 1
against day 2, and with 5,000 benchmark rows; scikit-learn's breast cancer and digits; and two generated ones. Wrong orders count if they change over five predictions.

| Order in training | Refused |
| --- | --- |
| The benchmark's | 2 of 63, both networks that were stopped after 10 epochs |
| Reversed | 61 of 62 |
| Shuffled, except the first and last column | 62 of 63 |
| The most predictive column swapped with a random one, on the card data | **2 of 19** |
| The same on the other tables | 33 of 35 |

The limits were set on these same models, so the first row is optimistic: [new models](independent-trial-0.3.md#columns-without-names) were refused far more often, and the rules changed. The card data's columns are redundant: after such a swap a model ranks the 86 frauds as well as
before, although up to 655 predictions change. Refusing whenever some swap is no worse would refuse the right order too. The files' leaf counts and scaler means
might separate these cases, but class weights and resampling distort both; that was not tried.

- The first version only searched an order on one half of the rows and tested it on the other. It missed 16 of the 126 reversed and shuffled models. With 8 frauds no gain reaches three
  standard deviations, so a gain of a fifth needs only 1.5. With 72 frauds that refused a naive Bayes model in the right order, so it applies up to 32.
- A good ranking does not show a right order. With an area in the position of a ratio, a logistic regression still ranked well, and flagged no row. Hence the test for saturation.
- Ranks ignore the threshold, and the log-rank statistic hardly sees the middle of balanced data. So a gain in both accuracy and balanced accuracy also counts.
- The test for an inverted class had covered only the three libraries' own formats. It now covers ONNX too.

### Present rule: only decisive evidence

The search still refused 21 of 160 new models in the right order, and took 78 s of processor time for a CatBoost model. It was replaced by [two narrow tests](../docs/models.md#columns-without-names).

A model that wrote neither rule then ran the command on seven kinds of models: default LightGBM 4.7.0, XGBoost 3.5.1 and CatBoost 1.2.10 (150 trees in the other orders), and scikit-learn 1.10's logistic regression, network,
random forest and single tree as ONNX. Four tables came from the card data. The generated ones had 3 to 150 columns, 30 to 20,000 benchmark rows, any signal from none to strong, categories,
missing values, lags and trends. A first set of 23 tables led to two changes:

- Nine forests in the right order were refused, all on tables with two complementary columns, such as elapsed and remaining days. Those exchange their ranges between training and a later benchmark. Anticorrelated columns are now exempt.
- The required correlation of 0.7 failed the rule's own test, whose network reaches 0.68. It is now 0.6.

The second set had new seeds and three more tables, and led to no change. Another 18 tables of growing counts, built to favour a shifted order, ran only in the right order.

| Order in training | Refused, first set | Refused, second set | Of those, card data |
| --- | --- | --- | --- |
| The benchmark's | 9 of 161 | **0 of 236** | 0 of 28 |
| Shuffled, with names or `--input-columns` | 0 of 322 | 0 of 364 | 0 of 56 |
| Reversed | 98 of 157 | 94 of 179 | 23 of 28 |
| Sorted by name | 72 of 150 | 73 of 147 | 10 of 28 |
| Shifted by one | 96 of 158 | 69 of 180 | 23 of 28 |
| Shuffled | 54 of 154 | 49 of 175 | 9 of 28 |
| The most predictive column swapped with a random one | 22 of 146 | 20 of 163 | **0 of 20** |

So 539 of 844 wrong orders import. Each report says that nothing confirms the order, and 311 say that the model predicts at chance. Of the 305 refusals, 24 name another cause,
such as inverted classes. The slowest import, of 1,000 CatBoost trees on 50,000 rows, took 2.9 s of processor time.

In 595 of the 600 imports with a right or stated order, the true and false positives equal the library's. The other five differ by one row: three because the trial gave LightGBM
float32 and the benchmark float64, and two at a random forest's tie.

## One unmatched hash

The same trial found that a CatBoost category `1e-07` matched no hash. More spellings cannot end that, and each raises the chance of a 32-bit collision. An unmatched hash is usually a rare
category that the benchmark lacks, so it cannot always be refused either. But the leaves' weights give its frequency in training. The import now gives the hash to each value without one, including
the missing cell, that is at most ten times as frequent. It refuses if that changes over five predictions and the labels do not rule it out.
That refused 1 of 105 ordinary models, for a city. A word has no untried spellings but odd white space, so for one the labels must favour the hash.

Stated categories no longer go through the list of spellings: each maps to the hash of its own text. That removed the refusal of an unknown spelling, and a list that omits a tested hash is now an error.

## The manuals' warnings

| Warning in 0.2 | Decision |
| --- | --- |
| XGBoost saves neither `missing` nor a sparse matrix's zeros | Fault. Refused until stated; Python reads the parameter. |
| ONNX loses LightGBM's categories | Fault: up to 2,095 of 3,000 predictions changed, and 1,691 for XGBoost. Refused until stated. |
| ONNX loses the categories of histogram boosting | Fault: 1,284 of 3,000. Refused, by the threshold 0 that the exporter writes for them. |
| The second class is positive | Fault for labels such as `fraud` and `genuine`. A model that is clearly worse than chance is refused until stated. |
| Words such as `unknown` stand for a missing category | Fault for LightGBM and XGBoost, where they are now categories. Elsewhere the choice is reported, and several candidates are refused. |
| `3.0` is `3` | Kept for stored schemas. A model that separates them is refused. |
| A classifier that accepts no row imports with a warning | Fault. Refused. |
| An export may differ from its classifier as much as rounding may | Fault. The limit beyond rounding is 1% of the flagged rows instead of 10%. |
| Pipelines support only default trees | Kept; the comparison with the classifier enforces it. |
| A wrong order of unnamed columns cannot be detected | Only partly fixed, because rows cannot decide an order. [Refused](#columns-without-names) on decisive evidence; otherwise the report says that the order is assumed. |
| Preprocessing outside the classifier is not seen | Kept as a requirement, for the same reason. |
| Rounding may change a tenth of the flagged rows; inputs are clamped; a fetched benchmark gives an estimate | Kept. Each is measured and printed. |
| A raw score is compared at its best threshold | Kept. It has no known scale, and another ranking still fails. |
| A share of votes is rounded; ONNX's rounding inside layers is not followed | Kept. Both concern only scores at the threshold. |
| XGBoost 3.2 garbles categories | Kept. The import follows the trained model, or refuses an ambiguous name. |
| A network without an imputer reads a missing number as the mean | Kept. Its source has no prediction for that row. |
| The schema publishes about 300 values of each column, and `.values` has all | Kept. Quantiles belong to no row, and a holdout gets no such file. |
