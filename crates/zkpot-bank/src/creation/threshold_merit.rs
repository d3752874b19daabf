//! Orders the candidate thresholds of a new model by their scores on the validation rows.

use zkpot_ledger::{Metric, MetricValue};
use zkpot_model::{Benchmark, ConfusionMatrix};

/// Returns the function that orders thresholds for `benchmark` by their scores on `validation_rows`.
///
/// [`Metric::RecallAtFpr`] falls to 0 at its limit, which the best threshold on one sample exceeds on
/// up to half of other samples. So that metric is maximized in expectation, unless the validation
/// rows are the benchmark's own. See `journal/threshold-choice.md`.
pub(super) fn create_threshold_order(
    metric: Metric,
    validation_rows: &Benchmark,
    benchmark: &Benchmark,
) -> impl Fn(&ConfusionMatrix) -> (u64, MetricValue) + use<> {
    let negative_count = benchmark.get_labels().iter().filter(|label| !**label).count() as u64;
    let limit = (metric.get_false_positive_limit(negative_count))
        .filter(|_| validation_rows.get_digest() != benchmark.get_digest());
    move |score| {
        let expected_recall = limit.map_or(0.0, |limit| {
            metric.compute_display_value(score)
                * estimate_compliance_probability(score, negative_count, limit)
        });
        // The bits of a non-negative float have its order.
        (expected_recall.to_bits(), metric.compute_value(score))
    }
}

/// Estimates the probability that a threshold with `score` flags at most `limit` of `negative_count`
/// other negative rows. That count is beta-binomial, and is approximated as normal.
fn estimate_compliance_probability(
    score: &ConfusionMatrix,
    negative_count: u64,
    limit: u64,
) -> f64 {
    let (sample_count, row_count) = (score.get_negative_count() as f64, negative_count as f64);
    let rate = (f64::from(score.false_positives) + 1.0) / (sample_count + 2.0);
    let variance = row_count * rate * (1.0 - rate) * (1.0 + row_count / sample_count);
    let z_score = (limit as f64 + 0.5 - row_count * rate) / variance.sqrt();
    // This logistic curve is within 0.0002 of the normal distribution function.
    1.0 / (1.0 + (-1.5976 * z_score - 0.070566 * z_score.powi(3)).exp())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The expected values are those of `scipy.stats.betabinom(50_000, k + 1, 50_001 - k).cdf(50)`.
    #[test]
    fn the_estimate_is_close_to_the_beta_binomial_distribution() {
        for (false_positives, expected) in [(20, 0.9998), (30, 0.987), (40, 0.853), (50, 0.5)] {
            let true_negatives = 50_000 - false_positives;
            let score = ConfusionMatrix { false_positives, true_negatives, ..Default::default() };
            let actual = estimate_compliance_probability(&score, 50_000, 50);
            assert!((actual - expected).abs() < 0.025, "{false_positives}: {actual}");
        }
    }
}
