# Comparing an import with its source model

## Problem

Release 0.1 ran the "float" model on the benchmark's 14-bit features, and dropped imputers (A10). It reported 125 and 39 changed
rows for two models that differed from onnxruntime on 215 and 135 of 1,000. The comparison needs the original values, and a
benchmark does not have them.

## Options

| | For | Against |
| --- | --- | --- |
| 1. Put them in the benchmark, under its digest | Always there | 5 times the bytes on every validator (301 MB against 61 MB at 1,000,000 rows of 30 features); publishes exact amounts; new digests |
| 2. Append them to the file, outside the digest | One file | 0.1 cannot open it during an upgrade; whoever shares the file shares exact amounts; a fetched copy lacks them anyway |
| 3. A file beside the benchmark | The benchmark stays byte-identical to 0.1's | Not there after `benchmark fetch` |
| 4. Require the bank's own rows | Exact | Breaks the documented command |
| 5. Estimate them | Needs nothing | Approximate |

We built 3, with 4 as an option and 5 as the fallback, so that no import goes unchecked. 1 and 2 were not built.

The estimate draws each value uniformly from the interval that rounds to it. A column of integers is recovered exactly. Filled
missing values are counted as the excess of the code 0 over its neighbours.

| Changed rows | 0.1 reported | Estimate | Measured |
| --- | --- | --- | --- |
| Balances, logistic (269 flagged) | 125 | 157, refused | 215, refused |
| Balances, network (135 flagged) | 39 | 137, refused | 135, refused |
| Card data with gaps, constant imputer (145 flagged) | 1 | 136, refused | 63, refused |
| Card data with gaps, median imputer (106 flagged) | 2 | 1 | 6 |
| Card data, logistic (111 flagged) | 1 | 1 | 5 |
| Card data, balanced logistic (1,148 flagged) | 14 | 17 | 19 |
| Card data, 64,32 network (184 flagged) | 2 | 2 | 2 |

It reached the measurement's verdict on all 18 models that we compared. It cannot see clamped values, which is probably why it is
low for linear models on the card data. It overestimates imputers, because it cannot tell which rows at the code 0 were missing.
Ordinary linear models change up to 6% of the flagged rows, so the limit of 10% has less slack than we expected.

`model train` reports the same figures but is never refused. It fits the rounded features, so there is no other model that the
bank has tested.

## Cost

At 1,000,000 rows of 30 features, on 2 threads of a busy host, in three alternating runs:

| | 0.1 | Now |
| --- | --- | --- |
| `benchmark create`, gzipped CSV | 3.9, 4.1, 4.2 s; 309 MiB | 5.6, 7.1, 7.1 s; 544 MiB |
| `model import`, stored values | 1.5, 1.6, 1.7 s; 123 MiB | 2.3, 2.5, 2.7 s; 524 MiB |
| `model import`, estimate | 1.5, 1.5, 1.6 s; 123 MiB | 1.5, 1.7, 1.8 s; 124 MiB |

At 50,000 rows each takes under 0.4 s. Storing float32 would halve the file, but would not be exact for float64 models.
