//! Finds rows that one file repeats, as after a wrong join or an oversampling of frauds.

use std::collections::HashSet;

use zkpot_model::Benchmark;

use crate::share::Share;

/// The largest increase of the share of rows that repeat another.
const MAX_DUPLICATE_INCREASE: f64 = 0.25;
/// Half of the columns identify a row only if they are this many, even after rounding, and if the
/// benchmark has at most this share of duplicates in them.
const MIN_IDENTIFYING_COLUMN_COUNT: usize = 4;
const MAX_IDENTIFYING_DUPLICATE_SHARE: f64 = 0.05;

/// Describes an excess of duplicates. `stable_indexes` omits the columns such as a time, in which
/// copies of a row may differ. So may they in any one column, which one half of the columns lacks.
pub(super) fn compare_duplicate_shares(
    expected: &Benchmark,
    actual: &Benchmark,
    stable_indexes: &[usize],
) -> Option<String> {
    let column_count = expected.get_feature_count();
    let select_half = |start| stable_indexes.iter().copied().skip(start).step_by(2).collect();
    let subsets: [Vec<usize>; 4] =
        [(0..column_count).collect(), stable_indexes.into(), select_half(0), select_half(1)];
    subsets.iter().enumerate().find_map(|(subset_index, column_indexes)| {
        [("rows", false), ("positive rows", true)].into_iter().find_map(
            |(name, is_positive_only)| {
                let [expected, actual] = [expected, actual]
                    .map(|rows| count_duplicates(rows, column_indexes, is_positive_only));
                // The share of chance duplicates grows at most in proportion to the number of rows.
                let growth = (actual.total as f64 / expected.total as f64).max(1.0);
                let max_share = (expected.count + 1) as f64 / expected.total as f64 * growth;
                let is_identifying = subset_index < 2
                    || column_indexes.len() >= MIN_IDENTIFYING_COLUMN_COUNT
                        && max_share <= MAX_IDENTIFYING_DUPLICATE_SHARE;
                let is_gross = actual.get_fraction() > max_share + MAX_DUPLICATE_INCREASE;
                (is_identifying && is_gross && actual.differs_from(expected)).then(|| {
                format!(
                    "{actual} of its {name} repeat another in {} of {column_count} columns, and \
                     {expected} of the benchmark's",
                    column_indexes.len()
                )
            })
            },
        )
    })
}

/// Returns the share of the rows that equal an earlier one in the columns at `column_indexes`.
fn count_duplicates(rows: &Benchmark, column_indexes: &[usize], is_positive_only: bool) -> Share {
    let total = if is_positive_only { rows.get_positive_count() } else { rows.get_row_count() };
    let rows = rows.iter_rows().zip(rows.get_labels()).filter(|row| *row.1 || !is_positive_only);
    let keys = rows.map(|(row, _)| Vec::from_iter(column_indexes.iter().map(|index| row[*index])));
    Share { count: total - HashSet::<_>::from_iter(keys).len(), total }
}
