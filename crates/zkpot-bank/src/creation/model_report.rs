//! The scores that every `zkpot model` command prints.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;
use zkpot_ledger::Metric;
use zkpot_model::{ConfusionMatrix, ModelShape, ProofVersion};
use zkpot_train::{Evaluation, ModelFile};

use super::{ProofReport, ScoringRows, TableReport};

/// The text report names this many of a column's unnamed categories. The JSON report names all.
const MAX_LISTED_CATEGORY_COUNT: usize = 10;

/// The scores of both forms of a model on a benchmark.
#[derive(Serialize)]
#[allow(missing_docs, reason = "docs/models.md documents the fields")]
pub struct ModelReport {
    #[serde(flatten)]
    pub shape: ModelShape,
    pub verification_cost: u32,
    pub proof: ProofReport,
    #[serde(flatten)]
    pub integer: Score,
    pub precision: Option<f64>,
    pub recall: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metric: Option<Metric>,
    /// The integer model's score by `metric`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ranking_score: Option<f64>,
    pub float: Score,
    /// An upper bound if `is_estimated`.
    pub changed_row_count: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub estimated_changed_row_count: Option<usize>,
    pub flagged_row_count: usize,
    /// Whether `float` and `flagged_row_count` rest on an estimate of the original values.
    pub is_estimated: bool,
    pub uncompared_row_count: usize,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub unnamed_categories: BTreeMap<String, BTreeSet<String>>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub missing_categories: BTreeMap<String, String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_column_order_assumed: bool,
    /// Whether the integer model's predictions are not significantly better than random ones.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_at_chance: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub validation: Option<ValidationReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub training_data: Option<TableReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub output: Option<String>,
}

impl ModelReport {
    /// Describes `evaluation`, the result of `model_file` on `rows`.
    pub fn new(model_file: &ModelFile, evaluation: &Evaluation, rows: &ScoringRows) -> Self {
        let model = &model_file.get_private_model().model;
        let (shape, is_estimated) = (model.get_shape(), rows.is_estimated());
        Self {
            proof: ProofReport::new(model, &rows.benchmark),
            verification_cost: shape.estimate_verification_cost(ProofVersion::NEWEST),
            shape,
            integer: Score::new(evaluation.integer_score),
            precision: evaluation.integer_score.compute_precision(),
            recall: evaluation.integer_score.compute_recall(),
            metric: None,
            ranking_score: None,
            float: Score::new(evaluation.source_score),
            changed_row_count: evaluation.max_changed_row_count,
            estimated_changed_row_count: is_estimated
                .then_some(evaluation.changed_row_indexes.len()),
            flagged_row_count: evaluation.flagged_row_count,
            is_estimated,
            uncompared_row_count: evaluation.uncompared_row_count,
            unnamed_categories: evaluation.unnamed_categories.clone(),
            missing_categories: BTreeMap::new(),
            is_column_order_assumed: false,
            is_at_chance: is_at_chance(&evaluation.integer_score),
            validation: None,
            training_data: None,
            output: None,
        }
    }

    /// Adds the score by `metric`.
    pub fn with_metric(self, metric: Option<Metric>) -> Self {
        let ranking_score = metric.map(|metric| metric.compute_display_value(&self.integer.counts));
        Self { metric, ranking_score, ..self }
    }
}

impl fmt::Display for ModelReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(training_data) = &self.training_data {
            write!(formatter, "{training_data}")?;
        }
        if let Some(validation) = &self.validation {
            write!(formatter, "{validation}")?;
        }
        if let Some(output) = &self.output {
            writeln!(formatter, "Wrote the model {output}\n")?;
        }
        writeln!(formatter, "{:<20}{:>18}{:>12}", self.shape, "integer (proven)", "float")?;
        for ((name, integer), (_, float)) in
            self.integer.format_rows().iter().zip(self.float.format_rows())
        {
            writeln!(formatter, "{name:<20}{integer:>18}{float:>12}")?;
        }
        let counts = &self.integer.counts;
        if let Some(metric) = self.metric
            && !matches!(metric, Metric::Accuracy | Metric::BalancedAccuracy)
        {
            let [integer, float] =
                [counts, &self.float.counts].map(|counts| metric.format_score(counts));
            writeln!(formatter, "{:<20}{integer:>18}{float:>12}", metric.to_string())?;
            if metric.exceeds_false_positive_limit(counts) {
                writeln!(
                    formatter,
                    "Its false-positive rate exceeds the maximum, so it scores 0."
                )?;
            }
        }
        let (changed_count, row_count) = (self.changed_row_count, counts.get_row_count());
        let compared_count = row_count - self.uncompared_row_count as u64;
        let majority_count = counts.get_positive_count().max(counts.get_negative_count());
        let qualifier = (self.estimated_changed_row_count)
            .map_or(String::new(), |count| format!("an estimated {count} and at most "));
        writeln!(
            formatter,
            "\nRounding the weights and features changed {qualifier}{changed_count} of {compared_count} \
             predictions; either model flags {} rows.",
            self.flagged_row_count
        )?;
        writeln!(
            formatter,
            "That compares two forms of the model in zkpot, and involves no other library."
        )?;
        if self.uncompared_row_count > 0 {
            writeln!(
                formatter,
                "Another {} rows have an unnamed category without its text, and could not be compared.",
                self.uncompared_row_count
            )?;
        }
        for (name, categories) in &self.unnamed_categories {
            let examples = Vec::from_iter(categories.iter().take(MAX_LISTED_CATEGORY_COUNT));
            writeln!(
                formatter,
                "The schema does not name {} of the model's categories in column {name:?}, which are proven as unseen ones: {examples:?}",
                categories.len()
            )?;
        }
        for (name, category) in &self.missing_categories {
            writeln!(
                formatter,
                "A missing cell in column {name:?} is the model's category {category:?}."
            )?;
        }
        if self.is_column_order_assumed {
            writeln!(
                formatter,
                "The model has no column names, so it takes the benchmark's order, as stated. No figure above \
                 confirms it. If the model was trained on another order, state that with --input-columns."
            )?;
        }
        if self.is_at_chance {
            writeln!(formatter, "On this benchmark, the model predicts no better than chance.")?;
        }
        if self.is_estimated {
            writeln!(
                formatter,
                "The float score is an estimate, because the benchmark has no readable .values file."
            )?;
        }
        writeln!(
            formatter,
            "The verification cost is {}; a consortium refuses a model above its \
             max_verification_cost.",
            self.verification_cost
        )?;
        write!(formatter, "{}", self.proof)?;
        let baseline = format_percentage(divide_counts(majority_count, row_count));
        writeln!(formatter, "The best constant classifier has an accuracy of {baseline}.")
    }
}

/// The comparison of both forms of a model on the bank's own rows.
#[derive(Serialize)]
pub struct ValidationReport {
    #[serde(flatten)]
    data: TableReport,
    /// The metric for which the threshold was chosen.
    metric: Option<Metric>,
    #[serde(flatten)]
    integer: Score,
    changed_row_count: usize,
    flagged_row_count: usize,
}

impl ValidationReport {
    pub(super) fn new(data: TableReport, evaluation: &Evaluation, metric: Option<Metric>) -> Self {
        Self {
            data,
            metric,
            integer: Score::new(evaluation.integer_score),
            changed_row_count: evaluation.changed_row_indexes.len(),
            flagged_row_count: evaluation.flagged_row_count,
        }
    }
}

impl fmt::Display for ValidationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { data, metric, integer, changed_row_count, flagged_row_count } = self;
        write!(formatter, "Validation: {data}")?;
        if let Some(metric) = metric {
            let score = metric.format_score(&integer.counts);
            let is_expectation = matches!(metric, Metric::RecallAtFpr { .. });
            let aim = if is_expectation { "to be expected from" } else { "on" };
            writeln!(
                formatter,
                "Chose the threshold with the best {metric} {aim} these rows, where it scores {score}."
            )?;
            if !metric.beats_constant_classifier(&integer.counts) {
                writeln!(
                    formatter,
                    "A constant classifier scores as well, so the model may earn nothing."
                )?;
            }
        }
        writeln!(
            formatter,
            "On these rows, rounding changed {changed_row_count} of the {flagged_row_count} \
             that either model flags."
        )
    }
}

/// A ratio is `None` if its denominator is 0.
#[derive(Serialize)]
pub struct Score {
    #[serde(flatten)]
    counts: ConfusionMatrix,
    accuracy: Option<f64>,
    balanced_accuracy: Option<f64>,
}

impl Score {
    fn new(counts: ConfusionMatrix) -> Self {
        let recall = counts.compute_recall();
        let specificity = divide_counts(counts.true_negatives.into(), counts.get_negative_count());
        Self {
            counts,
            accuracy: divide_counts(counts.get_correct_count(), counts.get_row_count()),
            balanced_accuracy: recall
                .zip(specificity)
                .map(|(first, second)| (first + second) / 2.0),
        }
    }

    fn format_rows(&self) -> [(&'static str, String); 8] {
        [
            ("true positives", self.counts.true_positives.to_string()),
            ("true negatives", self.counts.true_negatives.to_string()),
            ("false positives", self.counts.false_positives.to_string()),
            ("false negatives", self.counts.false_negatives.to_string()),
            ("accuracy", format_percentage(self.accuracy)),
            ("balanced accuracy", format_percentage(self.balanced_accuracy)),
            ("precision", format_percentage(self.counts.compute_precision())),
            ("recall", format_percentage(self.counts.compute_recall())),
        ]
    }
}

/// Returns whether the recall exceeds the false positive rate by at most two standard deviations of
/// that difference for random predictions. Labels of one class show nothing.
fn is_at_chance(counts: &ConfusionMatrix) -> bool {
    let [positive_count, negative_count] =
        [counts.get_positive_count(), counts.get_negative_count()].map(|count| count as f64);
    let [true_count, false_count] = [counts.true_positives, counts.false_positives].map(f64::from);
    let flagged_share = (true_count + false_count) / (positive_count + negative_count);
    let variance =
        flagged_share * (1.0 - flagged_share) * (positive_count.recip() + negative_count.recip());
    true_count / positive_count - false_count / negative_count <= 2.0 * variance.sqrt()
}

fn divide_counts(numerator: u64, denominator: u64) -> Option<f64> {
    (denominator > 0).then(|| numerator as f64 / denominator as f64)
}

fn format_percentage(ratio: Option<f64>) -> String {
    ratio.map_or_else(|| "undefined".to_owned(), |ratio| format!("{:.3}%", 100.0 * ratio))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn constant_random_and_inverted_predictions_are_at_chance() {
        // Each case has 100 positive and 1,000 negative rows.
        for (true_positives, false_positives, expected) in
            [(0, 0, true), (100, 1000, true), (55, 500, true), (10, 900, true), (10, 5, false)]
        {
            let (false_negatives, true_negatives) = (100 - true_positives, 1000 - false_positives);
            let counts = ConfusionMatrix {
                true_positives,
                false_positives,
                true_negatives,
                false_negatives,
            };
            assert_eq!(is_at_chance(&counts), expected, "{counts:?}");
        }
    }
}
