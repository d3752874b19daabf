//! The orders of scores. They are exact: floating point is used only for display.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::ConfusionMatrix;

/// The denominator of a false-positive rate.
const MILLION: u32 = 1_000_000;
const RATE_DECIMAL_COUNT: usize = MILLION.ilog10() as usize;
/// At a rate of 1, the constant classifier has the best score.
pub(crate) const MAX_FALSE_POSITIVES_PER_MILLION: u32 = MILLION - 1;

/// How confusion matrices on one benchmark are ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Metric {
    /// The share of correct predictions.
    Accuracy,
    /// The mean of the true-positive rate and the true-negative rate.
    BalancedAccuracy,
    /// The harmonic mean of precision and recall; 0 without a true positive.
    F1,
    /// The Matthews correlation coefficient; 0 if all predictions or all labels are equal.
    Mcc,
    /// The total price of the errors. Lower is better.
    Cost {
        /// The price of a false positive.
        false_alarm_price: u32,
        /// The price of a false negative.
        miss_price: u32,
    },
    /// The true-positive rate; 0 if the false-positive rate exceeds a maximum.
    RecallAtFpr {
        /// The maximum, in false positives per million negative rows.
        max_false_positives_per_million: u32,
    },
}

/// A fraction that increases with a score's merit. Only values of one metric on one benchmark are
/// comparable.
#[derive(Clone, Copy, Debug)]
pub struct MetricValue {
    is_negative: bool,
    numerator: u128,
    denominator: u128,
}

impl MetricValue {
    /// Every metric's numerator is 0 if its `denominator` is, and that fraction counts as 0.
    fn new(is_negative: bool, numerator: u128, denominator: u128) -> Self {
        Self {
            is_negative: is_negative && numerator > 0,
            numerator,
            denominator: denominator.max(1),
        }
    }
}

impl Ord for MetricValue {
    fn cmp(&self, other: &Self) -> Ordering {
        let cross_multiply = |left: &Self, right: &Self| {
            let (low, high) = left.numerator.carrying_mul(right.denominator, 0);
            (high, low)
        };
        let magnitude_order = cross_multiply(self, other).cmp(&cross_multiply(other, self));
        let sign_order = other.is_negative.cmp(&self.is_negative);
        sign_order.then(if self.is_negative { magnitude_order.reverse() } else { magnitude_order })
    }
}

impl PartialOrd for MetricValue {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for MetricValue {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for MetricValue {}

impl Metric {
    /// Returns the value that ranks `score`. Greater is better, also for [`Metric::Cost`].
    pub fn compute_value(self, score: &ConfusionMatrix) -> MetricValue {
        self.evaluate_counts(widen_counts(score))
    }

    /// Returns whether `score` is better than that of both constant classifiers.
    pub fn beats_constant_classifier(self, score: &ConfusionMatrix) -> bool {
        let positive_count = u128::from(score.get_positive_count());
        let negative_count = u128::from(score.get_negative_count());
        let all_positive = self.evaluate_counts([positive_count, 0, negative_count, 0]);
        let all_negative = self.evaluate_counts([0, negative_count, 0, positive_count]);
        self.compute_value(score) > all_positive.max(all_negative)
    }

    /// Returns the most false positives among `negative_count` rows that leave a score above 0, if the
    /// metric has such a limit.
    pub fn get_false_positive_limit(self, negative_count: u64) -> Option<u64> {
        let Self::RecallAtFpr { max_false_positives_per_million: rate } = self else { return None };
        let limit = u128::from(negative_count) * u128::from(rate) / u128::from(MILLION);
        Some(limit.try_into().unwrap_or(u64::MAX))
    }

    /// Returns whether `score` has more false positives than the metric allows.
    pub fn exceeds_false_positive_limit(self, score: &ConfusionMatrix) -> bool {
        self.get_false_positive_limit(score.get_negative_count())
            .is_some_and(|limit| u64::from(score.false_positives) > limit)
    }

    /// Returns the metric's usual value for display: a fraction, a correlation or a total price.
    pub fn compute_display_value(self, score: &ConfusionMatrix) -> f64 {
        let MetricValue { is_negative, numerator, denominator } = self.compute_value(score);
        let magnitude = numerator as f64 / denominator as f64;
        let class_product =
            (score.get_positive_count() as f64 * score.get_negative_count() as f64).max(1.0);
        match self {
            Self::Accuracy => score.compute_accuracy(),
            Self::BalancedAccuracy => magnitude / (2.0 * class_product),
            Self::F1 | Self::Cost { .. } => magnitude,
            Self::RecallAtFpr { .. } => magnitude / score.get_positive_count().max(1) as f64,
            Self::Mcc if is_negative => -(magnitude / class_product).sqrt(),
            Self::Mcc => (magnitude / class_product).sqrt(),
        }
    }

    /// Returns the text of [`Self::compute_display_value`].
    pub fn format_score(self, score: &ConfusionMatrix) -> String {
        let value = self.compute_display_value(score);
        match self {
            Self::Accuracy | Self::BalancedAccuracy | Self::RecallAtFpr { .. } => {
                format!("{:.3}%", 100.0 * value)
            }
            Self::F1 | Self::Mcc => format!("{value:.5}"),
            Self::Cost { .. } => format!("{value:.0}"),
        }
    }

    /// Returns the heading of a column of scores.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Accuracy => "Accuracy",
            Self::BalancedAccuracy => "Balanced accuracy",
            Self::F1 => "F1",
            Self::Mcc => "MCC",
            Self::Cost { .. } => "Cost",
            Self::RecallAtFpr { .. } => "Recall at FPR",
        }
    }

    /// Returns the first rules version that has this metric.
    pub(crate) fn get_required_rules_version(self) -> u32 {
        match self {
            Self::Accuracy | Self::BalancedAccuracy => 1,
            Self::F1 | Self::Mcc | Self::Cost { .. } => 2,
            Self::RecallAtFpr { .. } => 4,
        }
    }

    /// Factors that depend on the benchmark alone are left out, and the correlation is squared.
    fn evaluate_counts(self, counts: [u128; 4]) -> MetricValue {
        let [true_positives, true_negatives, false_positives, false_negatives] = counts;
        match self {
            Self::Accuracy => MetricValue::new(false, true_positives + true_negatives, 1),
            Self::BalancedAccuracy => {
                let sum = true_positives * (true_negatives + false_positives)
                    + true_negatives * (true_positives + false_negatives);
                MetricValue::new(false, sum, 1)
            }
            Self::F1 => {
                let denominator = 2 * true_positives + false_positives + false_negatives;
                MetricValue::new(false, 2 * true_positives, denominator)
            }
            Self::Mcc => {
                let concordant = true_positives * true_negatives;
                let discordant = false_positives * false_negatives;
                let denominator =
                    (true_positives + false_positives) * (true_negatives + false_negatives);
                let numerator = concordant.abs_diff(discordant).pow(2);
                MetricValue::new(concordant < discordant, numerator, denominator)
            }
            Self::Cost { false_alarm_price, miss_price } => {
                let total_price = false_positives * u128::from(false_alarm_price)
                    + false_negatives * u128::from(miss_price);
                MetricValue::new(true, total_price, 1)
            }
            Self::RecallAtFpr { max_false_positives_per_million: rate } => {
                let is_within_limit = false_positives * u128::from(MILLION)
                    <= (false_positives + true_negatives) * u128::from(rate);
                MetricValue::new(false, if is_within_limit { true_positives } else { 0 }, 1)
            }
        }
    }
}

fn widen_counts(score: &ConfusionMatrix) -> [u128; 4] {
    [score.true_positives, score.true_negatives, score.false_positives, score.false_negatives]
        .map(u128::from)
}

/// Formats the text that [`FromStr`] parses, such as `f1`, `cost:5:200` or `recall_at_fpr:0.001`.
impl fmt::Display for Metric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Accuracy => formatter.pad("accuracy"),
            Self::BalancedAccuracy => formatter.pad("balanced_accuracy"),
            Self::F1 => formatter.pad("f1"),
            Self::Mcc => formatter.pad("mcc"),
            Self::Cost { false_alarm_price, miss_price } => {
                formatter.pad(&format!("cost:{false_alarm_price}:{miss_price}"))
            }
            Self::RecallAtFpr { max_false_positives_per_million: rate } => {
                formatter.pad(&format!("recall_at_fpr:{}", f64::from(*rate) / f64::from(MILLION)))
            }
        }
    }
}

impl FromStr for Metric {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_price = |price: &str| price.parse().ok().filter(|price| *price > 0);
        let parse_cost = || {
            let (false_alarm_price, miss_price) = text.strip_prefix("cost:")?.split_once(':')?;
            Some(Self::Cost {
                false_alarm_price: parse_price(false_alarm_price)?,
                miss_price: parse_price(miss_price)?,
            })
        };
        let parse_recall = || {
            let rate = parse_rate(text.strip_prefix("recall_at_fpr:")?)?;
            Some(Self::RecallAtFpr { max_false_positives_per_million: rate })
        };
        let mut metrics = [Self::Accuracy, Self::BalancedAccuracy, Self::F1, Self::Mcc].into_iter();
        let metric = metrics.find(|metric| metric.to_string() == text);
        metric.or_else(parse_cost).or_else(parse_recall).ok_or_else(|| {
            format!(
                "the metric is {text:?}, expected accuracy, balanced_accuracy, f1, mcc, \
                 cost:FALSE_ALARM_PRICE:MISS_PRICE with positive integer prices, or \
                 recall_at_fpr:RATE with a rate below 1 of at most {RATE_DECIMAL_COUNT} decimals"
            )
        })
    }
}

/// Converts a decimal fraction below 1, such as `0.001`, to millionths without rounding.
fn parse_rate(text: &str) -> Option<u32> {
    let decimals = if text == "0" { "" } else { text.strip_prefix("0.")?.trim_end_matches('0') };
    let is_valid =
        decimals.len() <= RATE_DECIMAL_COUNT && decimals.bytes().all(|byte| byte.is_ascii_digit());
    format!("{decimals:0<RATE_DECIMAL_COUNT$}").parse().ok().filter(|_| is_valid)
}
