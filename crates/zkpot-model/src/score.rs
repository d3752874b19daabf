//! The score of a binary classifier.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The row counts by label and prediction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ConfusionMatrix {
    /// Positive rows predicted positive.
    pub true_positives: u32,
    /// Negative rows predicted negative.
    pub true_negatives: u32,
    /// Negative rows predicted positive.
    pub false_positives: u32,
    /// Positive rows predicted negative.
    pub false_negatives: u32,
}

// The totals are `u64` because the counts may come from an untrusted header.
impl ConfusionMatrix {
    /// Counts `(label, prediction)` pairs.
    pub fn count_outcomes(outcomes: impl IntoIterator<Item = (bool, bool)>) -> Self {
        let mut matrix = Self::default();
        for outcome in outcomes {
            match outcome {
                (true, true) => matrix.true_positives += 1,
                (false, false) => matrix.true_negatives += 1,
                (false, true) => matrix.false_positives += 1,
                (true, false) => matrix.false_negatives += 1,
            }
        }
        matrix
    }

    /// Returns the number of rows with a positive label.
    pub fn get_positive_count(&self) -> u64 {
        u64::from(self.true_positives) + u64::from(self.false_negatives)
    }

    /// Returns the number of rows with a negative label.
    pub fn get_negative_count(&self) -> u64 {
        u64::from(self.true_negatives) + u64::from(self.false_positives)
    }

    /// Returns the number of correct predictions.
    pub fn get_correct_count(&self) -> u64 {
        u64::from(self.true_positives) + u64::from(self.true_negatives)
    }

    /// Returns the number of rows.
    pub fn get_row_count(&self) -> u64 {
        self.get_positive_count() + self.get_negative_count()
    }

    /// Returns the fraction of correct predictions, for display. Ranks use the exact counts.
    pub fn compute_accuracy(&self) -> f64 {
        self.get_correct_count() as f64 / self.get_row_count() as f64
    }

    /// Returns the fraction of positive predictions that are correct, or `None` if there are none.
    pub fn compute_precision(&self) -> Option<f64> {
        let predicted_count = f64::from(self.true_positives) + f64::from(self.false_positives);
        (predicted_count > 0.0).then(|| f64::from(self.true_positives) / predicted_count)
    }

    /// Returns the fraction of positive rows that are predicted positive, or `None` if there are
    /// none.
    pub fn compute_recall(&self) -> Option<f64> {
        let positive_count = self.get_positive_count();
        (positive_count > 0).then(|| f64::from(self.true_positives) / positive_count as f64)
    }
}
