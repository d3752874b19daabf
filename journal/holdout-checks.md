# Refusing broken holdouts

## Problem

Release 0.2's curator accepted five empty columns, inverted labels, amounts in cents, other letter case, and a released holdout rounded to two
decimals. The round with empty columns paid a model with 17% recall. It checked only the row count and exact row hashes.

## Comparing with the benchmark

A test of significance alone refuses every real file of 50,000 rows, and a limit on the effect alone refuses small files by chance. So a departure needs
both. Shares use the G-test, because a normal approximation puts 3 frauds in 100 rows about seven standard deviations from 0.17%.

One distance for each column was not enough. A column of zeros is only 0.5 from a centred one by Kolmogorov-Smirnov, and a later time is 1.0 from an
earlier one. Labels of other rows change no column at all. Hence the separate rules, a naive Bayes model of the benchmark, and the exemption of columns
that follow the row order. Comparing with the previous file was rejected: one approved mistake would become the reference.

The limits were chosen by argument, and then tried with `curator check` on the card data. Files came from its training part. There were four references:
the 50,000-row benchmark, the same shuffled, its first day, and 2,000 of its rows with 2 frauds.

| Files | Result |
| --- | --- |
| Samples, the second day, later times, two-hour slices by day and night, amounts times 1.5, over four times the frauds: 34 checks | 33 accepted |
| The other one: later times, with both the file and the reference shuffled | refused; it needs `--drifting-column` |
| Five empty columns, inverted labels, cents, logarithms, a column of zeros | refused against 50,000 and 2,000 rows |
| Shuffled labels, two swapped columns, a negated column | refused against 50,000 rows; **accepted** against the 2 frauds |

The negated column was first missed, because the weights of eight bins are noise with 43 frauds in a fold. Each column is now also tried as a monotone score.
That refused 5 of the 16 two-hour slices, in which a weak column reverses by ordinary drift. So only a column with an AUC over 0.85 counts.

## Near copies

Comparing the number of decimals would refuse harmless fresh files, and miss a shifted time. Hashes of consecutive rows would miss another row order. So the history
keeps 64 rows of each file, and looks them up on the coarsest grid on which at most 15% of the new file's rows share a cell. That share is also the rate
of chance matches, whatever the data. The samples hold codes rather than hashes, so they carry over to a schema with fewer columns.

Rounding to one decimal was first missed: over 30 columns, too many values crossed a cell's border. A sampled value now first moves to the nearest value that
the new file has in that column.

| A known file of 50,000 card rows | Sampled rows found, of 64 |
| --- | --- |
| Rounded to 0, 1, 2, 3 and 4 decimals, and shuffled | 64, 64, 63, 64 and 62 |
| With shifted times; and also rounded | 64 and 62 |
| A random half of it, rounded | 35 |
| 30% or 10% of it, rounded | too few: **accepted** |
| 70,000 other rows of the same two days | too few: accepted |

Files that release 0.2 had already released have only their exact hashes.

## Duplicates, parts of the benchmark, and rearranged columns

A [trial](independent-trial-0.3.md) got four more kinds of files accepted. None of the new checks stores anything, so the history's writes are unchanged.

- **Duplicates.** Nothing compared a file with itself. Its share of duplicates is now compared with the benchmark's: in all columns, without times, and in each half of the columns.
- **Rounded copies.** Samples find a benchmark in a file, but not a file in a larger benchmark, and they need a grid with few collisions. A `--schema-from` benchmark is at hand in full, so the
  file's rows are also looked up in it. Only cells with exactly one row count, because unrelated rows hit those with a probability of at most 1/e at any density.
- **Negated and swapped columns.** A lower limit on the AUC had refused ordinary drift. The new test asks whether undoing the edit explains the difference. In a prototype, drift
  improved the fit of the values by a factor of up to 12, and of values and correlations together by up to 4.3. The limits are 25 and 10.

Files came from the card data's training part, and were checked by `benchmark create --holdout`. The limits were set on these same files, and [changed](independent-trial-0.3.md#holdouts) after a trial on other tables.

| Files | Refused |
| --- | --- |
| 24 two-hour slices, each day, eight hours and three samples, against four references (the benchmark, its first day, 2,000 rows, four hours of daytime) | 8 of 120, none by a new check |
| 3,000 rows with one column negated; with two adjacent ones swapped | 28 of 28 each; 7 each by the earlier checks |
| The same edits in 20,000 rows of day 2, which has drifted | **18 and 20 of 28**; 7 and 10 by the earlier checks |
| 500, 3,000 or 50,000 rows of the benchmark, rounded to 0 to 4 decimals and with other times | 12 of 12 |
| A file of which 50% is rounded rows of the benchmark | refused |
| The same with 10, 20 or 30% | **accepted** |
| 30 rows 100 times, also with new times; every row twice; every fraud three times | 4 of 4 |

The earlier trials had missed the slices from 2 to 6 at night. All 16 were refused, because V12 is then 0.86 from its usual distribution. Those values are a part of the benchmark's own, while an offset leaves
its range, so the distance now counts only then. Four of the remaining 8 are nights against a reference of daytime only. The other four are from 2 to 4 at night, and have ten times the benchmark's frauds,
partly because the training part has twice the true rate. V12 also stops predicting the labels there.

## Withdrawal and empty rounds

Release 0.2 announced up to eight files in one round and released them together. At a launch, four files got a cut-off before any registration, and a
file could be fixed nine rounds before it scored. The curator now announces one a round, and only if it will not have to wait after its release.

That also gives withdrawal without a ledger rule: the curator just never releases. A rule could gain less than a round, since admission to round r depends
only on the records up to r − 2. Pacing the releases instead of the announcements was rejected, because two curators would overtake each other's uploaded holdouts.

Demand is read from the records. "A submission in the last round" alone would deadlock at a launch, after an expiry, and for a bank that registered
after the cut-off. A first holdout as a probe was rejected: it wastes a file, and ends a public benchmark before any bank can use its successor. The
price is one round at a launch, whose first cut-off is now round 2. An outage of all banks still costs the two holdouts that were fixed before a record showed it.

## The hashes

| Stored hashes | Release 0.2's B-tree writes | Now: writes | Reads | Time |
| --- | --- | --- | --- | --- |
| none, or 50,000 | 0.6 to 2 MB | 2.8 MB | 4 MB | 0.04 s |
| 7.2 million, one day | 272 to 314 MB | 14.2 MB | 75 MB | 0.10 s |
| 72 million, ten days | 602 to 774 MB | 14.3 MB | 612 MB | 0.39 s |
| 288 million, 40 days | not run | 14.3 MB | 511 MB | 0.48 s |

Each new figure is the maximum for a lookup and an insertion of 50,000 hashes over a whole merge cycle, in one run of `measure_a_full_cycle_at_several_ages`
on a busy machine with a warm page cache. A holdout's pending copy adds 0.4 MB, and its batch of samples at most 0.13 MB with 30 columns.
A whole curator process on a devnet, with 72 million stored hashes, wrote 75 MB to disk for four holdouts of 50,000 x 30: 18.8 MB each, including the holdout's 3 MB.

Deleting old hashes, or keeping one in 256, would weaken the recognition. One append-only file would be simplest, but after five years each round would scan
105 GB. Tiered merges write rarely but without bound. So each insertion rewrites the next 32 times its own size of sorted shards, and a lookup
reads a 32nd of all hashes plus about 8 KB for each row: by calculation, 4 GB after five years.

The hashes are plain files, because redb's lock would keep `check` and `withdraw` from running beside the curator.

## Uploads

The curator sent the whole file to all 31 validators at once. It now sends to three, and polls the others with an empty upload, which a validator of
any release confirms if a peer has supplied the file. A validator that stalls an upload loses its slot after a timeout, which doubles in case the curator's own link is slow.
