//! Finds gross deviations of a file from a benchmark with the same schema.
//!
//! A deviation is both large, so that drift is none, and statistically significant, so that the
//! sampling error of a small file is none. `journal/holdout-checks.md` has the measured margins.

mod arrangement;
mod columns;
mod duplicates;
mod labels;

use zkpot_model::Benchmark;

use crate::transposition::iterate_columns;

/// Describes each deviation of `actual` from `expected`, with its figures.
pub fn find_deviations(
    expected: &Benchmark,
    actual: &Benchmark,
    drifting_columns: &[String],
) -> Vec<String> {
    let mut deviations = Vec::from_iter(labels::compare_positive_shares(expected, actual));
    let mut association = labels::Association::new([expected.get_labels(), actual.get_labels()]);
    let mut stable_indexes = Vec::new();
    let indexes = Vec::from_iter(0..expected.get_feature_count());
    let code_pairs = iterate_columns(expected, &indexes).zip(iterate_columns(actual, &indexes));
    for (index, codes) in code_pairs.map(<[_; 2]>::from).enumerate() {
        let column = &expected.get_schema().get_columns()[index];
        let pair = columns::ColumnPair::new(column, &codes);
        let mut deviation = pair.compare_missing_values();
        if !drifting_columns.contains(&column.name) {
            deviation = deviation.or_else(|| pair.compare_values());
            if !pair.is_sequence() {
                stable_indexes.push(index);
                deviation = deviation.or_else(|| association.add_column(column, &codes));
            }
        }
        deviations.extend(deviation.map(|text| format!("column {:?} {text}", column.name)));
    }
    deviations.extend(arrangement::find_rearrangements(expected, actual, &stable_indexes));
    deviations.splice(0..0, association.compare_total_scores());
    // Duplicates inflate every other statistic, and make most other findings misleading.
    duplicates::compare_duplicate_shares(expected, actual, &stable_indexes)
        .map_or(deviations, |text| vec![text])
}
