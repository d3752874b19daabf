//! Tests the assumption that a model without column names takes the schema's columns in order.
//!
//! The file cannot prove that. So labels that can must support this order, and neither they nor a
//! forest's thresholds may favour another. `journal/import-refusals.md` has the measured rates.

use std::ops::Add;

use ndarray::{Array2, Axis, aview1};
use rayon::prelude::*;
use zkpot_model::Benchmark;

use super::assumptions::{ColumnSample, LabelledRows, UnstatedFact, sample_columns};
use crate::forest::SourceTest;
use crate::original_values::OriginalRows;
use crate::{SourceForest, SourceModel};

/// The rows on which each order is scored. At most half are positive.
const SAMPLE_ROW_COUNT: usize = 4096;
const BLOCK_ROW_COUNT: usize = 256;
/// The steps for one row that all swaps together may take, which bounds the time of a large model.
const MAX_STEP_COUNT: usize = 1 << 22;
/// The number of swaps is within this range, if there are as many pairs of columns.
const SWAP_COUNT_RANGE: (usize, usize) = (128, 2048);
/// The number of the best permutations that the search tries to combine.
const MAX_COMBINED_COUNT: usize = 24;
/// The standard deviations by which the assumed order must beat chance.
const MIN_SUPPORT: f64 = 2.0;
/// That is required only if one column alone reaches this. Otherwise right orders also miss it.
const MIN_COLUMN_SUPPORT: f64 = 8.0;
/// The standard deviations by which another order must beat the assumed one: the best of all
/// candidates, one that was chosen on other rows, and such a one if its gain is also large.
const MIN_CANDIDATE_GAIN: f64 = 4.0;
const MIN_VALIDATED_GAIN: f64 = 3.0;
const MIN_LARGE_GAIN: f64 = 1.5;
/// A large gain is this part of the assumed order's statistic. It counts only with so few positive
/// rows that no gain is significant.
const MAX_FEW_POSITIVE_COUNT: usize = 32;
const LARGE_GAIN_SHARE: f64 = 0.2;
/// A model whose margins all exceed this on one side has inputs of another scale.
const SATURATED_MARGIN: f64 = 20.0;
/// Fewer thresholds outside a column's range can be chance.
const MIN_OUTSIDE_COUNT: usize = 4;

/// Why the assumed order is not accepted.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum OrderEvidence {
    #[error(
        "{outside_count} of its {threshold_count} thresholds for column {name:?} lie outside that \
         column's values, and fit {other_name:?}"
    )]
    Thresholds { name: String, other_name: String, outside_count: usize, threshold_count: usize },
    #[error("it predicts the labels better with column {other_name:?} in the position of {name:?}")]
    BetterOrder { name: String, other_name: String },
    #[error("it predicts the labels no better than chance")]
    NoSupport,
    #[error("it predicts one class for every row, with certainty")]
    Saturation,
}

/// For each column that the model is assumed to read, the column that it reads instead.
type Permutation = Vec<usize>;

/// A forest's distinct thresholds for each column, in ascending order, and the values that they test.
struct ThresholdFit<'a> {
    thresholds: Vec<Vec<f64>>,
    columns: &'a [ColumnSample],
}

impl<'a> ThresholdFit<'a> {
    fn new(forest: &SourceForest, columns: &'a [ColumnSample]) -> Self {
        let thresholds = (0..columns.len()).map(|index| {
            let splits = forest.iter_number_splits(index);
            let mut values = Vec::from_iter(splits.filter_map(|split| match split.test {
                SourceTest::AtMost(threshold) => Some(threshold),
                SourceTest::InSet(_) => None,
            }));
            values.sort_unstable_by(f64::total_cmp);
            values.dedup();
            values
        });
        Self { thresholds: thresholds.collect(), columns }
    }

    /// Counts the thresholds of `feature_index` outside the range of the column at `column_index`.
    fn count_outside(&self, feature_index: usize, column_index: usize) -> usize {
        let (values, numbers) =
            (&self.thresholds[feature_index], &self.columns[column_index].numbers);
        let Some((min, max)) = numbers.first().zip(numbers.last()) else { return values.len() };
        values.partition_point(|value| value < min) + values.len()
            - values.partition_point(|value| value <= max)
    }

    fn is_mostly_outside(&self, feature_index: usize, column_index: usize) -> bool {
        2 * self.count_outside(feature_index, column_index) > self.thresholds[feature_index].len()
    }

    /// Returns whether `order` moves most thresholds of a column out of the range that they fit.
    fn contradicts_order(&self, order: &Permutation) -> bool {
        order.iter().enumerate().any(|(index, other)| {
            self.is_mostly_outside(index, *other) && !self.is_mostly_outside(index, index)
        })
    }
}

/// Refuses a forest if swapping two columns brings most thresholds of one into its range.
pub(super) fn check_thresholds(
    forest: &SourceForest,
    benchmark: &Benchmark,
    columns: &[ColumnSample],
) -> Result<(), UnstatedFact> {
    let fit = ThresholdFit::new(forest, columns);
    for index in (0..columns.len()).filter(|index| !columns[*index].is_sequence) {
        let outside_count = fit.count_outside(index, index);
        if outside_count < MIN_OUTSIDE_COUNT || !fit.is_mostly_outside(index, index) {
            continue;
        }
        let count_after_swap =
            |other: &usize| fit.count_outside(index, *other) + fit.count_outside(*other, index);
        if let Some(other) = (0..columns.len()).min_by_key(count_after_swap)
            && 4 * count_after_swap(&other) <= outside_count
        {
            let [name, other_name] = [index, other].map(|index| get_name(benchmark, index));
            let threshold_count = fit.thresholds[index].len();
            let evidence =
                OrderEvidence::Thresholds { name, other_name, outside_count, threshold_count };
            return Err(UnstatedFact::ColumnOrder(evidence));
        }
    }
    Ok(())
}

/// Refuses `model` if one of `row_sets` favours another order, or if none supports the assumed one
/// although one could.
pub(super) fn check_scores(
    model: &SourceModel,
    row_sets: &[LabelledRows],
) -> Result<(), UnstatedFact> {
    let (mut is_supported, mut expects_support) = (false, false);
    for &(benchmark, values) in row_sets {
        let scorer = OrderScorer::new(model, benchmark, OriginalRows::new(benchmark, values, None));
        let columns = sample_columns(benchmark, values);
        let saturation = scorer.is_saturated().then_some(OrderEvidence::Saturation);
        if let Some(evidence) = saturation.or_else(|| scorer.find_better_order(&columns)) {
            return Err(UnstatedFact::ColumnOrder(evidence));
        }
        is_supported |= scorer.measure_support(&scorer.assumed_scores) > MIN_SUPPORT;
        expects_support |= scorer.measure_column_support() > MIN_COLUMN_SUPPORT;
    }
    let has_both_classes = row_sets.iter().any(|(benchmark, _)| {
        (1..benchmark.get_row_count()).contains(&benchmark.get_positive_count())
    });
    match is_supported || has_both_classes && !expects_support {
        true => Ok(()),
        false => Err(UnstatedFact::ColumnOrder(OrderEvidence::NoSupport)),
    }
}

fn get_name(benchmark: &Benchmark, column_index: usize) -> String {
    benchmark.get_schema().get_columns()[column_index].name.clone()
}

/// A sum of independent terms, and its variance if their mean is 0.
#[derive(Clone, Copy, Default)]
struct Gain {
    sum: f64,
    variance: f64,
}

impl Gain {
    fn add_term(&mut self, term: f64) {
        *self = *self + Self { sum: term, variance: term * term };
    }

    fn count_deviations(self) -> f64 {
        if self.variance > 0.0 { self.sum / self.variance.sqrt() } else { 0.0 }
    }
}

impl Add for Gain {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { sum: self.sum + other.sum, variance: self.variance + other.variance }
    }
}

/// An order, and its gains over the assumed one.
#[derive(Clone, Default)]
struct Candidate {
    order: Permutation,
    /// In the log-rank statistic, on each fold.
    rank_gains: [Gain; 2],
    /// In the number of right predictions.
    accuracy_gain: Gain,
    /// The same with equal weights for the two classes.
    balanced_gain: Gain,
}

impl Candidate {
    /// Returns the standard deviations of its gain in ranks, or of that in both accuracies. One
    /// accuracy alone also rises with a mere shift of the threshold, and so can both if the ranks lose.
    fn count_deviations(&self) -> f64 {
        // A rare class can be unchanged by chance, so one of its rows always counts as noise.
        let balanced_gain = self.balanced_gain + Gain { sum: 0.0, variance: 1.0 };
        let label_deviations =
            self.accuracy_gain.count_deviations().min(balanced_gain.count_deviations());
        let rank_deviations = (self.rank_gains[0] + self.rank_gains[1]).count_deviations();
        if rank_deviations < 0.0 { rank_deviations } else { rank_deviations.max(label_deviations) }
    }
}

/// Scores an order by the log-rank statistic: the covariance of the labels with the logarithms of
/// the rows' ranks. It depends on no threshold or class weight, and stresses the flagged rows.
struct OrderScorer<'a> {
    model: &'a SourceModel,
    benchmark: &'a Benchmark,
    rows: OriginalRows<'a>,
    /// The sampled rows. The even ones are one fold, and the odd ones the other.
    values: Array2<f64>,
    /// Each label minus their mean.
    centred_labels: Vec<f64>,
    assumed_margins: Vec<f64>,
    assumed_scores: Vec<f64>,
}

impl<'a> OrderScorer<'a> {
    fn new(model: &'a SourceModel, benchmark: &'a Benchmark, rows: OriginalRows<'a>) -> Self {
        let sample_rows = |label: bool, max_count: usize| {
            let labels = benchmark.get_labels();
            let indexes = Vec::from_iter((0..labels.len()).filter(|index| labels[*index] == label));
            let count = indexes.len().min(max_count);
            Vec::from_iter((0..count).map(|position| indexes[position * indexes.len() / count]))
        };
        let mut row_indexes = sample_rows(true, SAMPLE_ROW_COUNT / 2);
        let positive_count = row_indexes.len();
        row_indexes.extend(sample_rows(false, SAMPLE_ROW_COUNT - positive_count));
        let mean = positive_count as f64 / row_indexes.len() as f64;
        let centred_labels =
            (0..row_indexes.len()).map(|index| f64::from(index < positive_count) - mean).collect();
        let values = rows.select_rows(&row_indexes);
        let assumed_margins = compute_margins(model, benchmark, &rows, &values);
        let assumed_scores = to_rank_scores(&assumed_margins);
        Self { model, benchmark, rows, values, centred_labels, assumed_margins, assumed_scores }
    }

    fn is_saturated(&self) -> bool {
        let margins = self.assumed_margins.iter();
        [-1.0, 1.0]
            .iter()
            .any(|sign| margins.clone().all(|margin| sign * margin > SATURATED_MARGIN))
    }

    fn compute_statistic(&self) -> f64 {
        self.centred_labels
            .iter()
            .zip(&self.assumed_scores)
            .map(|(label, score)| label * score)
            .sum()
    }

    /// Returns the statistic of `scores`, in standard deviations for unrelated labels.
    fn measure_support(&self, scores: &[f64]) -> f64 {
        let (scores, labels) = (aview1(scores), aview1(&self.centred_labels));
        // Equal scores have a variance of rounding errors.
        scores.dot(&labels) / (scores.var(0.0) * labels.pow2().sum()).sqrt().max(1e-6)
    }

    /// Returns the highest support of one column's values, or their negation, as the margins.
    fn measure_column_support(&self) -> f64 {
        let columns = self.values.columns().into_iter();
        let margins = columns.flat_map(|column| [column.to_vec(), (-&column).to_vec()]);
        margins.map(|margins| self.measure_support(&to_rank_scores(&margins))).fold(0.0, f64::max)
    }

    fn evaluate_order(&self, order: Permutation) -> Candidate {
        let model = self.model.permute_columns(&order);
        let margins = compute_margins(&model, self.benchmark, &self.rows, &self.values);
        let mut candidate = Candidate { order, ..Candidate::default() };
        for (index, score) in to_rank_scores(&margins).into_iter().enumerate() {
            let label = self.centred_labels[index];
            candidate.rank_gains[index % 2].add_term(label * (score - self.assumed_scores[index]));
            let [actual, assumed] =
                [&margins, &self.assumed_margins].map(|all| f64::from(all[index] >= 0.0));
            candidate.accuracy_gain.add_term(label.signum() * (actual - assumed));
            candidate.balanced_gain.add_term(label * (actual - assumed));
        }
        candidate
    }

    fn find_better_order(&self, columns: &[ColumnSample]) -> Option<OrderEvidence> {
        // A model that overfits a column gains from nearly any other in its position. So an order
        // counts only if it keeps a forest's thresholds in range.
        let fit = match self.model {
            SourceModel::Forest(forest) => Some(ThresholdFit::new(forest, columns)),
            SourceModel::Network(_) => None,
        };
        let orders = self.list_orders(columns).into_par_iter();
        let orders =
            orders.filter(|order| !fit.as_ref().is_some_and(|fit| fit.contradicts_order(order)));
        let candidates: Vec<_> = orders.map(|order| self.evaluate_order(order)).collect();
        let best = candidates
            .iter()
            .max_by(|left, right| left.count_deviations().total_cmp(&right.count_deviations()))?;
        // An order that is chosen on one fold is measured on the other, where it is the only one.
        let validate_fold =
            |fold: usize| self.combine_candidates(&candidates, fold).rank_gains[1 - fold];
        let (first, second) = rayon::join(|| validate_fold(0), || validate_fold(1));
        let is_large = self.benchmark.get_positive_count() <= MAX_FEW_POSITIVE_COUNT
            && (first + second).sum > LARGE_GAIN_SHARE * self.compute_statistic().abs();
        let min_gain = if is_large { MIN_LARGE_GAIN } else { MIN_VALIDATED_GAIN };
        if best.count_deviations() <= MIN_CANDIDATE_GAIN
            && (first + second).count_deviations() <= min_gain
        {
            return None;
        }
        let index = (0..best.order.len()).find(|index| best.order[*index] != *index).unwrap_or(0);
        let [name, other_name] =
            [index, best.order[index]].map(|index| get_name(self.benchmark, index));
        Some(OrderEvidence::BetterOrder { name, other_name })
    }

    /// Composes those of the best `candidates` on `fold` that make the gain there more significant.
    fn combine_candidates(&self, candidates: &[Candidate], fold: usize) -> Candidate {
        let mut gainers = Vec::from_iter(
            candidates.iter().filter(|candidate| candidate.rank_gains[fold].sum > 0.0),
        );
        gainers.sort_by(|left, right| {
            right.rank_gains[fold].sum.total_cmp(&left.rank_gains[fold].sum)
        });
        let mut best =
            Candidate { order: (0..self.values.ncols()).collect(), ..Candidate::default() };
        for Candidate { order, .. } in gainers.into_iter().take(MAX_COMBINED_COUNT) {
            let next = self.evaluate_order(order.iter().map(|index| best.order[*index]).collect());
            if next.rank_gains[fold].count_deviations() > best.rank_gains[fold].count_deviations() {
                best = next;
            }
        }
        best
    }

    /// Returns the orders that programs commonly produce, and the swaps of two columns.
    fn list_orders(&self, samples: &[ColumnSample]) -> Vec<Permutation> {
        let columns = self.benchmark.get_schema().get_columns();
        let edit_order = |edit: &dyn Fn(&mut Permutation)| {
            let mut order = Vec::from_iter(0..columns.len());
            edit(&mut order);
            order
        };
        let is_categorical = |index: &usize| columns[*index].get_categories().is_some();
        let mut orders = vec![
            edit_order(&|order| order.reverse()),
            edit_order(&|order| order.rotate_left(1)),
            edit_order(&|order| order.rotate_right(1)),
            edit_order(&|order| order.sort_by_key(|index| &columns[*index].name)),
            edit_order(&|order| order.sort_by_key(is_categorical)),
            edit_order(&|order| order.sort_by_key(|index| !is_categorical(index))),
        ];
        let (min_count, max_count) = SWAP_COUNT_RANGE;
        let swap_count =
            (MAX_STEP_COUNT / self.model.count_row_steps()).clamp(min_count, max_count);
        // A model that was trained on other times gains from any swap that hides the time.
        let mut indexes = self.sort_by_influence();
        indexes.retain(|index| !samples[*index].is_sequence);
        let pairs = (0..indexes.len())
            .flat_map(|first| (first + 1..indexes.len()).map(move |second| (first, second)));
        orders.extend(pairs.take(swap_count).map(|(first, second)| {
            edit_order(&|order| order.swap(indexes[first], indexes[second]))
        }));
        orders
    }

    /// Returns the columns' indexes, first those in which other rows' values move the ranks most.
    fn sort_by_influence(&self) -> Vec<usize> {
        let measure_influence = |column_index: usize| {
            let mut values = self.values.clone();
            values
                .column_mut(column_index)
                .assign(&self.values.slice(ndarray::s![..;-1, column_index]));
            let scores =
                to_rank_scores(&compute_margins(self.model, self.benchmark, &self.rows, &values));
            scores.iter().zip(&self.assumed_scores).map(|(left, right)| (left - right).abs()).sum()
        };
        let influences: Vec<f64> = (0..self.values.ncols()).map(measure_influence).collect();
        let mut indexes = Vec::from_iter(0..influences.len());
        indexes.sort_by(|left, right| influences[*right].total_cmp(&influences[*left]));
        indexes
    }
}

fn compute_margins(
    model: &SourceModel,
    benchmark: &Benchmark,
    rows: &OriginalRows,
    values: &Array2<f64>,
) -> Vec<f64> {
    let blocks = values.axis_chunks_iter(Axis(0), BLOCK_ROW_COUNT).into_par_iter();
    let blocks =
        blocks.map(|block| model.compute_margins(benchmark.get_schema(), rows, &block.to_owned()));
    blocks.collect::<Vec<_>>().concat()
}

/// Returns for each row the negative logarithm of the share of rows with a higher margin.
fn to_rank_scores(margins: &[f64]) -> Vec<f64> {
    let mut ranking = Vec::from_iter(margins.iter().copied().zip(0..));
    ranking.sort_unstable_by(|left, right| right.0.total_cmp(&left.0));
    let (mut scores, mut rank) = (vec![0.0; margins.len()], 0);
    for tie in ranking.chunk_by(|left, right| left.0.total_cmp(&right.0).is_eq()) {
        let share = (rank as f64 + tie.len() as f64 / 2.0) / margins.len() as f64;
        tie.iter().for_each(|(_, index): &(f64, usize)| scores[*index] = -share.ln());
        rank += tie.len();
    }
    scores
}
