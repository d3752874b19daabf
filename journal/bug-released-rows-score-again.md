# Released rows scored a later holdout

**Found by** independent, model-run tests of the rewards, the clients and the operator's tools.

**How it showed.** A bank fitted a forest to rows that it could download, and won a later holdout round that had the same rows. There were six ways: a curator restored
from a backup, a second curator, a `--schema-from` benchmark added while a holdout waited, a schema without one column, `benchmark create --holdout` on a used file, and a change that
scheduled a used digest.

**Cause.** Each command trusted its own state directory, or no state at all, and compared a file only once, at its intake. `change` skipped the newest configuration and all rolling holdouts.

**Fix.** The ledger decides what is known.

- `ledger_scan.rs` follows the headers' hash chain, and adds every benchmark that validators store to the history. That includes holdouts that were uploaded and never released. An absence
  needs a quorum's answers, and a benchmark that paid a reward is never absent.
- The curator compares each holdout again before its announcement, and before its upload, when the cut-off round is final. It reads the file again if any row is known.
- `benchmark release` cannot leave rows out. It downloads every benchmark, and matches rows by the intervals that their codes stand for, so the schemas may differ. For each label it refuses significantly more
  matches than a hundredth plus twice that benchmark's own duplicates.
- The history also hashes each row by the columns that each other schema has. Those hashes have a prefix, so a projection with few values cannot refuse files under another schema.
- `change` refuses a digest that any configuration lets anyone release, that the queue lists, or that validators store. `genesis restore --change` refuses every digest of the old chain.

**The first fix was incomplete.** An independent, model-run test of it found seven faults, and a test of the operator's tools found the restore.

- `benchmark release` used the hash index, and estimated chance from rows that take each cell from another row. That refused 86 chance matches among 2,000 new one-hot rows, and a secret holdout that
  had been a `--schema-from` file. It accepted a holdout whose 18 frauds were all public, and public rows under another schema.
- A backup under another key skipped its own digests, and the scan skipped the benchmark of a replaced schema.
- A holdout of release 0.3 without its file counted as known.

A test of the second fix found that new frauds were refused for matching known rows of the other label, and that a second restore released the first chain's holdout. Rows now match only within a label,
and each copy in `released/` has its chain id.

A test of the third fix released known frauds, because the public benchmark had each of them twice and so seemed to explain any match by chance. Reading found two more gaps in the sum over several benchmarks.

- Rows that a benchmark has all equally often count once, if at least 16 are distinct.
- The holdout's rarest distinct rows of the minority label are checked separately. For them, a benchmark's duplicates count as chance only up to the largest of 5%, the majority label's duplicates,
  and the chance that independent columns would give. Frauds that follow a few patterns repeat within the holdout too, so they are not among those rows.
- The sum was compared with a sample as small as the holdout's frauds, so nine or fewer were never significant. It now has the benchmarks' mean sample size.
- A benchmark with few shared columns matched every row, and saturated the sum. There are now three sums, over the benchmarks whose majority label has at most 1%, 10% and any share of duplicates.

The first estimate for independent columns used all distinct rows, and refused new frauds that mix a dense region with a sparse one. It now also uses the repeated rows alone.

A test of the operator's tools released the rows of a public benchmark that had inverted labels. If a quarter of a benchmark's distinct rows have the holdout's minority label, it is now compared a second
time with its labels swapped. Matches between its own two labels then count as chance too. `refuses_the_rows_of_a_benchmark_with_inverted_labels` fails without that.

A test of the fourth fix released half of a file that was oversampled before its split, because its rarest frauds were too few to be significant. It also refused new frauds that recur at the same merchants.
Both holdouts match the benchmark as often as that matches itself, so no rule on counts can separate them. What differs is that rows recur by chance only where similar rows occur too. That rule replaced the rarest rows:

- All distinct rows of each label are compared, and the chance is bounded by the benchmark's distinct rows, which no oversampling changes.
- For up to 64 repeated rows, `RowIndex::estimate_density` finds the nearest other rows. The minority label's chance is that of combining the cells shared with such a row and the remaining cells of another fraud.
- The majority label's duplicates count as far as they have a row that differs in at most half of the columns. So a file that was resampled as a whole is found too.

`refuses_one_half_of_a_file_that_was_oversampled_before_its_split` and `distinguishes_frauds_that_recur_at_a_merchant_from_oversampled_ones` fail on the fourth fix.
`zkpot curator` has no such gap, by reading: it leaves out every row with a known hash, whatever its label or count.

A rule in the validators was rejected: it would put 8 bytes for every row ever used into the replicated state.

**Tests.** Those of `curator::released_rows` in `client_commands` fail against the binary of 642c637.
`recognizes_rows_without_a_dropped_column_unless_the_other_columns_identify_no_row` fails without the projection. `tests/scheduled.rs` and
`a_holdout_without_a_copy_of_its_file_is_compared_under_its_own_schema` repeat the cases whose scripts failed on the first fix; they were not run against it.
Three more tests of `tests/scheduled.rs`, of oversampling, of one fraud from each of four benchmarks and of unshared columns, fail on the third fix.

**Cost.** A new or upgraded state directory downloads every benchmark of the ledger once, and again after a schema drops a column. It announces nothing meanwhile. That time was not measured
on an old ledger. Each round needs a few more reads of a quorum, and a holdout's hashes are now written before its upload. Each `benchmark release` of a holdout downloads
every benchmark, and keeps a copy in `released/` of a writable state directory. `history/` gains `scan-progress`. A benchmark with over 5% duplicates is searched for neighbours, which was not timed on a large one.

**Recurring payments.** A model-run test of the neighbour rule found that it refused a new month in which 15% of the legitimate rows were monthly payments. A fifth of the majority label's duplicates now counts as chance
without neighbours, so up to 41% of that label's rows can be known if the benchmark has that many duplicates. The limit of the minority label is unchanged. `accepts_a_month_with_recurring_legitimate_payments` fails without that.

**What remains.** Rows that were edited are recognized only statistically. [A later fix](bug-oversampled-rows-score-again.md) replaced the rule for scheduled holdouts, and lists its limits.
[A restored chain](bug-restored-chain-reuses-holdouts.md) has its own limits.
