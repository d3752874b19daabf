//! Finds a number that a forest may have been trained to read as missing.
//!
//! XGBoost saves neither its `missing` parameter nor that a sparse matrix's zeros were missing, and
//! an ONNX export also drops LightGBM's `zero_as_missing`. The rows show whether that matters, and
//! their labels usually show which reading the model was trained for. Later rows can have far more such
//! numbers, so any sign of one in an XGBoost model makes the user state it.

use zkpot_model::{Benchmark, ColumnEncoding, ConfusionMatrix, FeatureColumn};
use zkpot_tables::{OriginalValues, USUAL_SENTINELS};
use zkpot_train::{SourceForest, SourceSplit, SourceTest, TOLERATED_CHANGE_COUNT};

use crate::row_statistics::{ColumnSample, count_outcomes};
use crate::unstated_fact::UnstatedFact;

/// A column's extreme is a sentinel if it is this many times the others' range away from them.
const SENTINEL_DISTANCE_RATIO: f64 = 10.0;
/// The number of sentinels that are tried, most frequent first.
const MAX_SENTINEL_COUNT: usize = 8;

/// What a model's file says about a number that stands for a missing value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MissingValueRecord {
    /// The format or the user states it.
    Complete,
    /// The file is XGBoost's or the export of its booster, which omit it.
    Omitted,
    /// The file may have lost it, so only the labels can show one.
    Doubtful,
}

impl MissingValueRecord {
    /// Refuses a forest that predicts otherwise on `benchmark` if a number stood for a missing value,
    /// unless the labels rule that out. For zero, which is in most tables, it needs evidence.
    /// `file_forest` is `forest` before any option was applied.
    pub(super) fn check_forest(
        self,
        forest: &SourceForest,
        file_forest: &SourceForest,
        benchmark: &Benchmark,
        values: Option<&OriginalValues>,
        columns: &[ColumnSample],
        predictions: &[bool],
    ) -> Result<(), UnstatedFact> {
        if self == Self::Complete {
            return Ok(());
        }
        for (value, is_plausible) in list_candidates(file_forest, columns) {
            let alternatives =
                forest.clone().with_missing_value(value).predict_labels(benchmark, values);
            let changed_row_count = predictions
                .iter()
                .zip(&alternatives)
                .filter(|(first, second)| first != second)
                .count();
            let [as_number, as_missing] =
                [predictions, &alternatives].map(|labels| count_outcomes(benchmark, labels));
            // That of a sign test on the changed rows.
            let deviation = (changed_row_count as f64).sqrt();
            let is_open = if is_plausible && self == Self::Omitted {
                !is_significantly_better(&as_number, &as_missing, 2.0 * deviation)
            } else {
                is_significantly_better(&as_missing, &as_number, 3.0 * deviation)
            };
            if is_open && changed_row_count > TOLERATED_CHANGE_COUNT {
                return Err(UnstatedFact::MissingValue { value, changed_row_count });
            }
        }
        if self == Self::Omitted {
            check_omitted_value(file_forest, benchmark, columns, values.is_none())?;
        }
        Ok(())
    }
}

/// Refuses a forest if a column that it tests has a usual sentinel, or if it was trained with missing
/// values and the rows do not show how those are written.
fn check_omitted_value(
    forest: &SourceForest,
    benchmark: &Benchmark,
    samples: &[ColumnSample],
    is_estimated: bool,
) -> Result<(), UnstatedFact> {
    let columns = benchmark.get_schema().get_columns();
    let indexes =
        (0..columns.len()).filter(|&index| forest.iter_number_splits(index).next().is_some());
    for index in indexes.clone() {
        let column = &columns[index];
        if let Some(value) = find_usual_sentinel(column, &samples[index].numbers, is_estimated) {
            return Err(UnstatedFact::Sentinel { name: column.name.clone(), value });
        }
    }
    let indexes =
        Vec::from_iter(indexes.filter(|&index| forest.has_many_missing_directions(index)));
    match indexes.first() {
        Some(&index) if indexes.iter().all(|&index| !samples[index].has_missing_cells) => {
            Err(UnstatedFact::MissingInTraining { name: columns[index].name.clone() })
        }
        _ => Ok(()),
    }
}

/// Returns one of the [`USUAL_SENTINELS`] that is an extreme of the sorted `numbers`. -1 and -9 must
/// be the only negative value, and an exact -999 or lower counts anywhere.
fn find_usual_sentinel(column: &FeatureColumn, numbers: &[f64], is_estimated: bool) -> Option<f64> {
    let compares_codes = is_estimated && matches!(column.encoding, ColumnEncoding::Numeric { .. });
    USUAL_SENTINELS.into_iter().find(|&value| {
        let is_equal = |number: f64| {
            number == value
                || compares_codes && column.encode_value(number) == column.encode_value(value)
        };
        let start = numbers.partition_point(|&number| number < value && !is_equal(number));
        let end = numbers.partition_point(|&number| number < value || is_equal(number));
        let is_extreme = match value {
            0.0.. => end == numbers.len(),
            -9.0.. => start == 0 && numbers.get(end).is_none_or(|&next| next >= 0.0),
            _ => start == 0,
        };
        start < end && is_extreme || value <= -999.0 && numbers[start..end].contains(&value)
    })
}

/// Returns the sentinels and then zero, each with whether it is plausible without the labels. Zero
/// is, if the forest has learned where missing values go in a column that has zeros instead.
fn list_candidates(forest: &SourceForest, columns: &[ColumnSample]) -> Vec<(f64, bool)> {
    let is_zero_plausible = columns.iter().enumerate().any(|(index, column)| {
        column.numbers.contains(&0.0)
            && !column.has_missing_cells
            && forest.has_learned_missing_values(index)
    });
    let tested_columns = columns
        .iter()
        .enumerate()
        .filter(|(index, _)| forest.iter_number_splits(*index).next().is_some());
    let mut sentinels =
        Vec::from_iter(tested_columns.flat_map(|(_, column)| list_sentinels(&column.numbers)));
    let numbers = Vec::from_iter(columns.iter().enumerate().filter_map(|(index, column)| {
        let min = *column.numbers.first()?;
        let next = *column.numbers.iter().find(|&&number| number > min)?;
        // Had `min` been missing, such a split would send every row to the right.
        let isolates_min = |split: &SourceSplit| {
            !split.is_missing_left && matches!(split.test, SourceTest::AtMost(threshold) if (min..next).contains(&threshold))
        };
        forest.iter_number_splits(index).any(isolates_min).then_some(min)
    }));
    sentinels.retain(|(value, _)| !numbers.contains(value));
    sentinels.sort_by_key(|&(_, cell_count)| std::cmp::Reverse(cell_count));
    let mut candidates = Vec::new();
    for (value, _) in sentinels {
        if candidates.len() < MAX_SENTINEL_COUNT && !candidates.contains(&(value, true)) {
            candidates.push((value, true));
        }
    }
    candidates.push((0.0, is_zero_plausible));
    candidates
}

/// Returns the repeated extremes of the sorted `numbers` that are the only negative value, consist of
/// nines, or lie far from all others, each with its number of cells.
fn list_sentinels(numbers: &[f64]) -> Vec<(f64, usize)> {
    let runs = Vec::from_iter(numbers.chunk_by(|first, second| first == second));
    let Some(last) = runs.len().checked_sub(1).filter(|&last| last > 0) else { return Vec::new() };
    let extremes = [[0, 1, last], [last, last - 1, 0]].into_iter().filter_map(|indexes| {
        let [value, nearest, farthest] = indexes.map(|index| runs[index][0]);
        let range = (nearest - farthest).abs();
        let has_only_nines = value.abs().to_string().bytes().all(|digit| digit == b'9');
        let is_sentinel = value < 0.0 && nearest >= 0.0
            || has_only_nines && !(-9.0..=99.0).contains(&value)
            || value != 0.0
                && range > 0.0
                && (value - nearest).abs() > SENTINEL_DISTANCE_RATIO * range;
        (is_sentinel && runs[indexes[0]].len() > 1).then(|| (value, runs[indexes[0]].len()))
    });
    extremes.collect()
}

/// Returns whether `first` beats `second` under any class weight, and by over `min_row_gain` rows.
fn is_significantly_better(
    first: &ConfusionMatrix,
    second: &ConfusionMatrix,
    min_row_gain: f64,
) -> bool {
    let compute_gain = |measure: fn(&ConfusionMatrix) -> f64| measure(first) - measure(second);
    let f1_gain = compute_gain(|counts| {
        let doubled_count = 2.0 * f64::from(counts.true_positives);
        doubled_count
            / (doubled_count + f64::from(counts.false_positives + counts.false_negatives)).max(1.0)
    });
    let balanced_gain = compute_gain(|counts| {
        f64::from(counts.true_positives) / counts.get_positive_count().max(1) as f64
            + f64::from(counts.true_negatives) / counts.get_negative_count().max(1) as f64
    });
    let precision_gain = compute_gain(|counts| {
        f64::from(counts.true_positives)
            / f64::from(counts.true_positives + counts.false_positives).max(1.0)
    });
    // Merely flagging more rows also gains true positives, but at a lower precision.
    let has_row_gain = compute_gain(|counts| counts.get_correct_count() as f64) > min_row_gain
        || precision_gain >= 0.0
            && compute_gain(|counts| counts.true_positives.into()) > min_row_gain;
    f1_gain > 0.0 && balanced_gain >= 0.0 && has_row_gain
}
