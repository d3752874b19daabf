//! Finds negated and misplaced columns, whose differences are too small for the other limits.
//!
//! Drift can make a column differ from the benchmark's. It almost never makes it match the negation
//! of that column, or another column, many times better.

use std::collections::BTreeMap;

use ndarray::{Array1, Array2};
use zkpot_model::{Benchmark, CODE_COUNT, FeatureColumn};

use crate::share::compute_g_statistic;
use crate::transposition::iterate_columns;

/// The quantile bins of the negative rows, and of the positive ones.
const BIN_COUNTS: [usize; 2] = [16, 4];
const MAX_CORRELATION_ROW_COUNT: usize = 8192;
/// The least decrease of the fit error, beyond the fit error that sampling error alone gives.
const MIN_MISFIT_DECREASE: f64 = 40.0;
/// The negative rows' fit error for one row after a shift by 0.4 standard deviations. Drift often gives
/// a smaller one that happens to fit an edit, so that is no evidence.
const MIN_MISFIT_PER_ROW: f64 = 0.15;
/// The largest increase of the positive rows' fit error.
const MAX_POSITIVE_MISFIT_INCREASE: f64 = 10.0;
/// Each view has the weights of a [`FitError`], and the factor by which their sum must fall. See
/// `journal/holdout-checks.md` for the factors that drift reached.
const VIEWS: [([f64; 3], f64); 3] =
    [([1.0, 1.0, 0.0], 25.0), ([0.0, 1.0, 0.0], 10.0), ([1.0, 1.0, 1.0], 10.0)];

/// The chi-squared statistics of a column's values in the negative rows, of those in the positive
/// rows, and of its correlations with the other columns.
type FitError = Array1<f64>;

/// The values of one column in the rows with one label.
struct Distribution {
    sorted_values: Vec<f64>,
    missing_count: usize,
}

impl Distribution {
    /// Returns the inclusive upper bounds of `bin_count` quantile bins, without the last.
    fn list_bounds(&self, bin_count: usize) -> Vec<f64> {
        let values = &self.sorted_values;
        let bounds = (1..bin_count).filter_map(|bin| values.get(values.len() * bin / bin_count));
        bounds.copied().collect()
    }

    /// Returns the number of values times `sign` in each bin, and then that of the missing ones.
    fn count_values(&self, bounds: &[f64], sign: f64) -> Vec<usize> {
        let values = &self.sorted_values;
        let count_up_to = |bound: &f64| match sign > 0.0 {
            true => values.partition_point(|value| value <= bound),
            false => values.len() - values.partition_point(|value| *value < -bound),
        };
        let ends = bounds.iter().map(count_up_to).chain([values.len()]);
        let counts = ends.scan(0, |start, end| Some(end - std::mem::replace(start, end)));
        counts.chain([self.missing_count]).collect()
    }
}

/// The compared columns of a benchmark or of a file.
struct Profile {
    /// For each column, those of the negative and of the positive rows.
    distributions: Vec<[Distribution; 2]>,
    /// Spearman's coefficients.
    correlations: Array2<f64>,
    correlation_row_count: usize,
    negative_row_count: usize,
}

impl Profile {
    fn new(rows: &Benchmark, column_indexes: &[usize], code_values: &[Vec<f64>]) -> Self {
        let step = rows.get_row_count().div_ceil(MAX_CORRELATION_ROW_COUNT);
        let correlation_row_count = rows.get_row_count().div_ceil(step);
        let mut ranks = Array2::zeros((column_indexes.len(), correlation_row_count));
        let mut distributions = Vec::new();
        for ((codes, code_values), mut ranks) in
            iterate_columns(rows, column_indexes).zip(code_values).zip(ranks.rows_mut())
        {
            let values = Vec::from_iter(codes.iter().map(|code| code_values[usize::from(*code)]));
            let pair = [false, true].map(|expected| {
                let cells = values.iter().zip(rows.get_labels());
                let mut values =
                    Vec::from_iter(cells.filter(|cell| *cell.1 == expected).map(|cell| *cell.0));
                let missing_count = values.extract_if(.., |value| value.is_nan()).count();
                values.sort_unstable_by(f64::total_cmp);
                Distribution { sorted_values: values, missing_count }
            });
            // The values below minus those above, which is 0 for a missing value.
            let sorted = &pair[0].sorted_values;
            for (rank, value) in ranks.iter_mut().zip(values.iter().step_by(step)) {
                let above_count =
                    sorted.len() - sorted.partition_point(|other| other <= value || value.is_nan());
                *rank = sorted.partition_point(|other| other < value) as f64 - above_count as f64;
            }
            ranks -= ranks.mean().unwrap_or_default();
            ranks /= ranks.dot(&ranks).sqrt().max(1.0);
            distributions.push(pair);
        }
        let correlations = ranks.dot(&ranks.t());
        let negative_row_count = rows.get_row_count() - rows.get_positive_count();
        Self { distributions, correlations, correlation_row_count, negative_row_count }
    }
}

struct ProfilePair {
    expected: Profile,
    actual: Profile,
}

impl ProfilePair {
    /// Compares the file's column `actual_index`, times `sign`, with the benchmark's `expected_index`.
    fn compute_fit_error(&self, actual_index: usize, expected_index: usize, sign: f64) -> FitError {
        let [negative, positive] = [0, 1].map(|label| {
            let expected = &self.expected.distributions[expected_index][label];
            let actual = &self.actual.distributions[actual_index][label];
            let bounds = expected.list_bounds(BIN_COUNTS[label]);
            compute_g_statistic(
                &expected.count_values(&bounds, 1.0),
                &actual.count_values(&bounds, sign),
            )
        });
        let mut differences = sign * &self.actual.correlations.row(actual_index)
            - self.expected.correlations.row(expected_index);
        (differences[actual_index], differences[expected_index]) = (0.0, 0.0);
        let variance: f64 = [&self.expected, &self.actual]
            .map(|profile| (profile.correlation_row_count as f64).recip())
            .iter()
            .sum();
        FitError::from(vec![negative, positive, differences.dot(&differences) / variance])
    }

    /// Returns the mean fit error of a column that differs only by sampling error.
    fn compute_noise(&self) -> FitError {
        // The few positive rows get no allowance for noise, or a drifted column would pass as moved.
        let degrees = [BIN_COUNTS[0] - 1, 0, self.actual.distributions.len()];
        FitError::from_iter(degrees.map(|count| count as f64))
    }

    /// Returns the fit errors of `column_count` columns before and after an edit, in a view in which
    /// the edit explains the file.
    fn compare_fit_errors(
        &self,
        before: &FitError,
        after: &FitError,
        column_count: f64,
    ) -> Option<[f64; 2]> {
        let noise = self.compute_noise() * column_count;
        let variance: f64 = [&self.expected, &self.actual]
            .map(|profile| (profile.negative_row_count as f64).recip())
            .iter()
            .sum();
        let mut evidence = before - after - &noise;
        if before[0] * variance < MIN_MISFIT_PER_ROW * column_count {
            evidence[0] = 0.0;
        }
        let views = VIEWS.iter().filter(|_| after[1] - before[1] <= MAX_POSITIVE_MISFIT_INCREASE);
        views.into_iter().find_map(|(weights, min_factor)| {
            let [before, after, noise, evidence] = [before, after, &noise, &evidence]
                .map(|fit_error| fit_error.dot(&ndarray::aview1(weights)));
            (evidence > MIN_MISFIT_DECREASE && before > min_factor * (after - noise))
                .then_some([before, after])
        })
    }
}

/// Describes each of the columns at `column_indexes` that is negated, or has another's values.
pub(super) fn find_rearrangements(
    expected: &Benchmark,
    actual: &Benchmark,
    column_indexes: &[usize],
) -> Vec<String> {
    let columns = Vec::from_iter(
        column_indexes.iter().map(|index| &expected.get_schema().get_columns()[*index]),
    );
    let code_values = list_code_values(&columns);
    let [expected, actual] =
        [expected, actual].map(|rows| Profile::new(rows, column_indexes, &code_values));
    let pair = ProfilePair { expected, actual };
    let fit_errors =
        Vec::from_iter((0..columns.len()).map(|index| pair.compute_fit_error(index, index, 1.0)));
    let is_categorical = |index: usize| columns[index].get_categories().is_some();
    let list_others = |index: usize| {
        let excess = (&fit_errors[index] - pair.compute_noise()).mapv(|value| value.max(0.0));
        let may_differ = excess.sum() > MIN_MISFIT_DECREASE / 2.0;
        (0..columns.len()).filter(move |other| {
            may_differ && *other != index && is_categorical(*other) == is_categorical(index)
        })
    };
    let compare_move = |index: usize, other: usize| {
        pair.compare_fit_errors(&fit_errors[index], &pair.compute_fit_error(index, other, 1.0), 1.0)
    };
    let mut targets = Vec::from_iter((0..columns.len()).map(|index| {
        Vec::from_iter(list_others(index).filter(|other| compare_move(index, *other).is_some()))
    }));
    // Columns can drift towards each other in a chain, but the moves of a permutation form cycles.
    let mut is_moved = vec![true; columns.len()];
    while let Some(end) =
        (0..columns.len()).find(|index| is_moved[*index] && targets[*index].is_empty())
    {
        is_moved[end] = false;
        targets.iter_mut().for_each(|others| others.retain(|other| *other != end));
    }
    let describe_column = |index: usize| {
        let negation = pair.compare_fit_errors(
            &fit_errors[index],
            &pair.compute_fit_error(index, index, -1.0),
            1.0,
        );
        let negation = negation.filter(|_| !is_categorical(index));
        let moves = list_others(index).filter_map(|other| {
            let after = pair.compute_fit_error(index, other, 1.0)
                + pair.compute_fit_error(other, index, 1.0);
            let swap =
                pair.compare_fit_errors(&(&fit_errors[index] + &fit_errors[other]), &after, 2.0);
            Some((
                swap.or_else(|| compare_move(index, other).filter(|_| is_moved[other]))?,
                Some(other),
            ))
        });
        let edits = moves.chain(negation.map(|fit_errors| (fit_errors, None)));
        let ([before, after], other) = edits
            .min_by(|left, right| (left.0[1] / left.0[0]).total_cmp(&(right.0[1] / right.0[0])))?;
        let cause = other.map_or("is negated".into(), |other| {
            format!("has the values of {:?}", columns[other].name)
        });
        Some(format!(
            "column {:?} {cause}: its chi-squared distance from the benchmark is {before:.0}, and \
             {after:.0} once that is undone",
            columns[index].name
        ))
    };
    (0..columns.len()).filter_map(describe_column).collect()
}

/// Returns for each column the number of each code. A text has the same number in all columns.
fn list_code_values(columns: &[&FeatureColumn]) -> Vec<Vec<f64>> {
    let mut text_ids = BTreeMap::new();
    let mut get_id = |text: &String| {
        let next_id = text_ids.len() as f64;
        *text_ids.entry(text.clone()).or_insert(next_id)
    };
    let list_values = |column: &&FeatureColumn| {
        let values = (0..CODE_COUNT).map(|code| match column.get_categories() {
            Some(categories) => categories.get(code).map_or(f64::NAN, &mut get_id),
            None => column.decode_value(code as u16),
        });
        values.collect()
    };
    columns.iter().map(list_values).collect()
}
