//! One score, as every report presents it.

use std::fmt;

use serde::Serialize;
use zkpot_ledger::Metric;
use zkpot_model::ConfusionMatrix;

/// A confusion matrix with the value that ranks it, and its precision and recall.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ScoreReport {
    /// The row counts.
    #[serde(flatten)]
    pub counts: ConfusionMatrix,
    metric: Metric,
    /// The value of `metric`.
    ranking_score: f64,
    accuracy: f64,
    precision: Option<f64>,
    recall: Option<f64>,
}

impl ScoreReport {
    /// Evaluates `counts` under `metric`.
    pub fn new(metric: Metric, counts: ConfusionMatrix) -> Self {
        Self {
            counts,
            metric,
            ranking_score: metric.compute_display_value(&counts),
            accuracy: counts.compute_accuracy(),
            precision: counts.compute_precision(),
            recall: counts.compute_recall(),
        }
    }

    /// Returns the texts of the ranking score, the precision and the recall.
    pub fn format_values(&self) -> [String; 3] {
        let format_share = |share: Option<f64>| {
            share.map_or("undefined".to_owned(), |share| format!("{:.1}%", 100.0 * share))
        };
        [
            self.metric.format_score(&self.counts),
            format_share(self.precision),
            format_share(self.recall),
        ]
    }
}

impl fmt::Display for ScoreReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ([ranking_score, precision, recall], counts) = (self.format_values(), self.counts);
        write!(
            formatter,
            "{ranking_score} {}, {precision} precision, {recall} recall ({} of {} positive rows, {} \
             of {} negative rows)",
            self.metric.get_label().to_lowercase(),
            counts.true_positives,
            counts.get_positive_count(),
            counts.true_negatives,
            counts.get_negative_count()
        )
    }
}
