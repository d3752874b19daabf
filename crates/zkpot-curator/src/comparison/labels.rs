//! Compares the labels, and how they depend on the features. Each pair has the benchmark's figure,
//! then the file's.

use zkpot_model::{Benchmark, FeatureColumn, MISSING_CODE, OTHER_CATEGORY_CODE};

use crate::share::Share;

const MAX_ODDS_RATIO: f64 = 10.0;
const QUANTILE_BIN_COUNT: usize = 8;
const MISSING_BIN: usize = OTHER_CATEGORY_CODE as usize + 1;
/// A file must keep this part of the benchmark's AUC above 0.5.
const MIN_RETAINED_SIGNAL: f64 = 0.25;
/// A weaker association may vanish by drift: that of all columns together, and that of one column.
const MIN_TOTAL_AUC: f64 = 0.65;
const MIN_COLUMN_AUC: f64 = 0.85;
const MIN_STANDARD_ERROR_COUNT: f64 = 4.5;

pub(super) fn compare_positive_shares(expected: &Benchmark, actual: &Benchmark) -> Option<String> {
    let [expected, actual] = [expected, actual]
        .map(|rows| Share { count: rows.get_positive_count(), total: rows.get_row_count() });
    let get_odds = |share: Share| share.get_fraction() / (1.0 - share.get_fraction());
    let is_gross = (get_odds(actual) / get_odds(expected)).ln().abs() > MAX_ODDS_RATIO.ln();
    (is_gross && actual.differs_from(expected))
        .then(|| format!("{actual} of its labels are positive, and {expected} of the benchmark's"))
}

/// A naive Bayes classifier that is fitted to the benchmark. It fails on a file whose labels are
/// inverted or belong to other rows, and its term for one column fails if that is negated or swapped.
///
/// It has two folds, the even and the odd rows, so that no row is scored by its own label.
pub(super) struct Association<'a> {
    labels: [&'a [bool]; 2],
    total_scores: [Vec<f32>; 2],
}

impl<'a> Association<'a> {
    pub fn new(labels: [&'a [bool]; 2]) -> Self {
        Self { labels, total_scores: labels.map(|labels| vec![0.0; labels.len()]) }
    }

    /// Adds the term of `column`, and describes its deviation.
    pub fn add_column(&mut self, column: &FeatureColumn, codes: &[Vec<u16>; 2]) -> Option<String> {
        let get_bin = fit_bins(column, &codes[0]);
        let weights = [0, 1].map(|fold| {
            let rows = codes[0].iter().zip(self.labels[0]).skip(1 - fold).step_by(2);
            fit_weights(rows.map(|(code, label)| (get_bin(*code), *label)))
        });
        let scores = codes.each_ref().map(|codes| {
            let rows = codes.iter().enumerate();
            Vec::from_iter(rows.map(|(index, code)| weights[index % 2][get_bin(*code)]))
        });
        for (totals, scores) in self.total_scores.iter_mut().zip(&scores) {
            totals.iter_mut().zip(scores).for_each(|(total, score)| *total += score);
        }
        // With few frauds, the bins' weights are too noisy to show a negated column.
        let get_monotone_scores = |sign: f32| {
            codes
                .each_ref()
                .map(|codes| Vec::from_iter(codes.iter().map(|code| sign * f32::from(*code))))
        };
        let candidates = [get_monotone_scores(1.0), get_monotone_scores(-1.0), scores];
        let text =
            candidates.iter().find_map(|scores| self.compare_scores(scores, MIN_COLUMN_AUC))?;
        Some(format!("predicts {text}"))
    }

    pub fn compare_total_scores(&self) -> Option<String> {
        let text = self.compare_scores(&self.total_scores, MIN_TOTAL_AUC)?;
        Some(format!("a model of the benchmark predicts {text}"))
    }

    fn compare_scores(&self, scores: &[Vec<f32>; 2], min_auc: f64) -> Option<String> {
        let (expected, expected_variance) =
            compute_auc(&scores[0], self.labels[0]).filter(|(auc, _)| *auc > min_auc)?;
        let (actual, actual_variance) = compute_auc(&scores[1], self.labels[1])?;
        let sampling_error =
            MIN_STANDARD_ERROR_COUNT * (expected_variance + actual_variance).sqrt();
        let is_gross = expected - actual > sampling_error
            && actual - 0.5 < (expected - 0.5) * MIN_RETAINED_SIGNAL;
        is_gross.then(|| {
            format!("the labels with an AUC of {actual:.2}, and the benchmark's with {expected:.2}")
        })
    }
}

/// Returns the function from a code to its bin: its category, or its quantile among `codes`.
fn fit_bins(column: &FeatureColumn, codes: &[u16]) -> impl Fn(u16) -> usize {
    let is_categorical = column.get_categories().is_some();
    let mut sorted = Vec::from_iter(codes.iter().copied().filter(|code| *code != MISSING_CODE));
    sorted.sort_unstable();
    let indexes = (1..QUANTILE_BIN_COUNT).map(|bin| sorted.len() * bin / QUANTILE_BIN_COUNT);
    let bounds = Vec::from_iter(indexes.filter_map(|index| sorted.get(index).copied()));
    move |code| match code {
        MISSING_CODE => MISSING_BIN,
        _ if is_categorical => code.into(),
        _ => bounds.partition_point(|bound| *bound < code),
    }
}

/// Returns the logarithm of each bin's ratio of observed to expected rows, for the positive label
/// over the negative one. One added row keeps a rare bin's weight near 0.
fn fit_weights(rows: impl Iterator<Item = (usize, bool)>) -> Vec<f32> {
    let (mut bin_counts, mut totals) = (vec![[0f32; 2]; MISSING_BIN + 1], [0f32; 2]);
    for (bin, label) in rows {
        bin_counts[bin][usize::from(label)] += 1.0;
        totals[usize::from(label)] += 1.0;
    }
    let compute_weight = |counts: [f32; 2]| {
        let share = (counts[0] + counts[1]) / (totals[0] + totals[1]).max(1.0);
        let ratios = [0, 1].map(|label| (counts[label] + 1.0) / (totals[label] * share + 1.0));
        (ratios[1] / ratios[0]).ln()
    };
    bin_counts.into_iter().map(compute_weight).collect()
}

/// Returns the area under the ROC curve and its variance for random scores, if both labels occur.
fn compute_auc(scores: &[f32], labels: &[bool]) -> Option<(f64, f64)> {
    let select_scores = |expected: bool| {
        scores.iter().zip(labels).filter(move |(_, label)| **label == expected).map(|row| *row.0)
    };
    let mut positives = Vec::from_iter(select_scores(true));
    positives.sort_unstable_by(f32::total_cmp);
    let pair_count = (positives.len() * (labels.len() - positives.len())) as f64;
    // A tie counts half.
    let count_inversions_twice = |negative| {
        positives.partition_point(|positive| *positive < negative)
            + positives.partition_point(|positive| *positive <= negative)
    };
    let inversion_count =
        select_scores(false).map(count_inversions_twice).sum::<usize>() as f64 / 2.0;
    let variance = (labels.len() + 1) as f64 / (12.0 * pair_count);
    (pair_count > 0.0).then_some((1.0 - inversion_count / pair_count, variance))
}
