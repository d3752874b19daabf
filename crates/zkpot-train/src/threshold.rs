//! The decision threshold: given as a probability, or chosen on validation rows.

use std::cmp::Reverse;
use std::str::FromStr;

use zkpot_model::{ConfusionMatrix, ForestError, ModelError};

use crate::model_file::SchemaMismatch;

/// Why no threshold can be chosen.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ThresholdError {
    #[error(transparent)]
    Schema(#[from] SchemaMismatch),
    #[error("choosing a threshold needs validation rows of both classes")]
    SingleClass,
    #[error("the model gives every validation row the same score, so no threshold separates them")]
    ConstantScore,
    #[error("the best threshold is outside the integer model's range: {0}")]
    Range(#[from] ModelError),
    #[error("the best threshold is outside the integer model's range: {0}")]
    ForestRange(#[from] ForestError),
}

/// The probability from which a row is predicted positive.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Threshold(f64);

impl Threshold {
    /// Returns the threshold as a probability.
    pub fn to_probability(self) -> f64 {
        self.0
    }

    /// Returns the nearest threshold that a float32 can hold.
    pub fn round_to_float32(self) -> Self {
        Self((self.0 as f32).clamp(f32::MIN_POSITIVE, 1f32.next_down()).into())
    }

    /// Returns the threshold as log-odds.
    pub fn to_logit(self) -> f64 {
        (self.0 / (1.0 - self.0)).ln()
    }
}

impl Default for Threshold {
    fn default() -> Self {
        Self(0.5)
    }
}

impl FromStr for Threshold {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.parse() {
            Ok(probability) if 0.0 < probability && probability < 1.0 => Ok(Self(probability)),
            _ => Err("expected a probability above 0 and below 1"),
        }
    }
}

/// Returns the least logit to predict positive that maximizes `compute_metric`, among the thresholds
/// that predict both classes. It lies halfway between two rows. Of equal ones, the highest wins.
pub(crate) fn choose_min_logit<MetricValue: Ord>(
    logits: &[i64],
    labels: &[bool],
    compute_metric: impl Fn(&ConfusionMatrix) -> MetricValue,
) -> Result<i64, ThresholdError> {
    let mut score = ConfusionMatrix::count_outcomes(labels.iter().map(|&label| (label, false)));
    if score.get_positive_count() == 0 || score.get_negative_count() == 0 {
        return Err(ThresholdError::SingleClass);
    }
    let mut rows = Vec::from_iter(logits.iter().copied().zip(labels.iter().copied()));
    rows.sort_unstable_by_key(|&(logit, _)| Reverse(logit));
    let candidates = rows.array_windows().filter_map(|&[(logit, label), (next_logit, _)]| {
        if label {
            score.true_positives += 1;
            score.false_negatives -= 1;
        } else {
            score.false_positives += 1;
            score.true_negatives -= 1;
        }
        (logit > next_logit).then(|| (compute_metric(&score), logit - (logit - next_logit) / 2))
    });
    candidates.max().map(|(_, min_logit)| min_logit).ok_or(ThresholdError::ConstantScore)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn chosen_threshold_is_as_good_as_the_best_of_an_exhaustive_search(
            rows in vec((-6i64..6, any::<bool>()), 1..12),
            miss_price in 1u32..5,
        ) {
            let (logits, labels): (Vec<_>, Vec<_>) = rows.iter().copied().unzip();
            let compute_metric = |score: &ConfusionMatrix| Reverse(score.false_positives + miss_price * score.false_negatives);
            let compute_metric_at = |min_logit| {
                compute_metric(&ConfusionMatrix::count_outcomes(rows.iter().map(|&(logit, label)| (label, logit >= min_logit))))
            };
            let thresholds = logits.iter().min().unwrap() + 1..=*logits.iter().max().unwrap();
            let expected = if labels.contains(&true) && labels.contains(&false) {
                thresholds.map(compute_metric_at).max().ok_or(ThresholdError::ConstantScore)
            } else {
                Err(ThresholdError::SingleClass)
            };
            prop_assert_eq!(choose_min_logit(&logits, &labels, compute_metric).map(compute_metric_at), expected);
        }
    }
}
