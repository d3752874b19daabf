//! Compares the values of one column. Each pair has the benchmark's figure, then the file's.

use zkpot_model::{CODE_COUNT, FeatureColumn, MISSING_CODE, OTHER_CATEGORY_CODE};

use crate::share::Share;

/// The largest change of the share of missing values, or of unknown categories.
const MAX_UNKNOWN_CHANGE: f64 = 0.25;
/// The largest increase of the share of one value.
const MAX_VALUE_INCREASE: f64 = 0.5;
/// A category with this share, or the missing value, must not all but disappear.
const MIN_FREQUENT_SHARE: f64 = 0.1;
const MAX_FREQUENT_DECREASE_FACTOR: f64 = 50.0;
const MAX_SCALE_FACTOR: f64 = 5.0;
/// The largest Kolmogorov-Smirnov distance.
const MAX_DISTRIBUTION_DISTANCE: f64 = 0.7;
/// A file at that distance can be a part of the benchmark's population, such as its nights. Then
/// the benchmark has this share beyond the file's median, and the file has some usual values.
const MIN_SUBPOPULATION_SHARE: f64 = 0.01;
const MIN_USUAL_SHARE: f64 = 0.005;
/// How much closer than the mean the next row's value is in a column such as a time.
const MIN_SEQUENCE_FACTOR: f64 = 10.0;

pub(super) struct ColumnPair<'a> {
    column: &'a FeatureColumn,
    /// The number of rows with each code.
    histograms: [Vec<usize>; 2],
    row_counts: [usize; 2],
    follows_row_order: [bool; 2],
}

impl<'a> ColumnPair<'a> {
    pub fn new(column: &'a FeatureColumn, codes: &[Vec<u16>; 2]) -> Self {
        let histograms = codes.each_ref().map(|codes| {
            let mut histogram = vec![0; CODE_COUNT];
            codes.iter().for_each(|code| histogram[usize::from(*code)] += 1);
            histogram
        });
        let follows_row_order = codes.each_ref().map(|codes| follows_row_order(codes));
        Self { column, histograms, row_counts: codes.each_ref().map(Vec::len), follows_row_order }
    }

    /// Returns whether this is a time or a counter, which has other values in every file.
    pub fn is_sequence(&self) -> bool {
        self.follows_row_order.contains(&true)
    }

    pub fn compare_missing_values(&self) -> Option<String> {
        self.compare_code(MISSING_CODE, |expected, actual| {
            (actual - expected).abs() > MAX_UNKNOWN_CHANGE
                || has_disappeared(expected, actual)
                || has_disappeared(1.0 - expected, 1.0 - actual)
        })
    }

    pub fn compare_values(&self) -> Option<String> {
        let is_categorical = self.column.get_categories().is_some();
        let deviation = if is_categorical {
            let is_gross = |expected, actual| actual - expected > MAX_UNKNOWN_CHANGE;
            self.compare_code(OTHER_CATEGORY_CODE, is_gross)
        } else {
            self.compare_scales().filter(|_| self.follows_row_order != [true; 2])
        };
        if deviation.is_some() || self.is_sequence() {
            return deviation;
        }
        let is_gross = |expected, actual| {
            actual - expected > MAX_VALUE_INCREASE
                || has_disappeared(1.0 - expected, 1.0 - actual)
                || is_categorical && has_disappeared(expected, actual)
        };
        let deviation = (0..MISSING_CODE).find_map(|code| self.compare_code(code, is_gross));
        deviation.or_else(|| self.compare_distributions().filter(|_| !is_categorical))
    }

    fn compare_code(&self, code: u16, is_gross: impl Fn(f64, f64) -> bool) -> Option<String> {
        let [expected, actual] = [0, 1].map(|index| Share {
            count: self.histograms[index][usize::from(code)],
            total: self.row_counts[index],
        });
        if !is_gross(expected.get_fraction(), actual.get_fraction())
            || !actual.differs_from(expected)
        {
            return None;
        }
        let value = match (code, self.column.get_categories()) {
            (MISSING_CODE, _) => "empty".to_owned(),
            (OTHER_CATEGORY_CODE, Some(_)) => "a category that the schema lacks".to_owned(),
            (_, Some(categories)) => format!("{:?}", categories[usize::from(code)]),
            (_, None) => format_number(self.column.decode_value(code)),
        };
        Some(format!("is {value} in {actual} of the rows, and in {expected} of the benchmark's"))
    }

    /// Another unit multiplies both the magnitude and the spread. A later time changes only one.
    fn compare_scales(&self) -> Option<String> {
        let magnitudes = self.histograms.each_ref().map(|counts| self.list_magnitudes(counts));
        let get_quantiles = |percent: usize| {
            let [expected, actual] =
                magnitudes.each_ref().map(|values| values.get(values.len() * percent / 100));
            Some([*expected?, *actual?])
        };
        let (lower, medians, upper) = (get_quantiles(5)?, get_quantiles(50)?, get_quantiles(95)?);
        let factors = [medians[1] / medians[0], (upper[1] - lower[1]) / (upper[0] - lower[0])];
        let is_gross = factors.iter().all(|factor| *factor > MAX_SCALE_FACTOR)
            || factors.iter().all(|factor| *factor < 1.0 / MAX_SCALE_FACTOR);
        let midpoint = (medians[0] * medians[1]).sqrt();
        let [expected, actual] = magnitudes.each_ref().map(|values| Share {
            count: values.partition_point(|value| *value < midpoint),
            total: values.len(),
        });
        (is_gross && actual.differs_from(expected)).then(|| {
            let [expected, actual] = medians.map(format_number);
            format!("has a median magnitude of {actual}, and of {expected} in the benchmark")
        })
    }

    /// Returns the sorted absolute values of the cells that are neither missing nor 0.
    fn list_magnitudes(&self, histogram: &[usize]) -> Vec<f64> {
        let zero_code = self.column.encode_value(0.0);
        let codes = (0..MISSING_CODE).zip(histogram).filter(|(code, _)| *code != zero_code);
        let mut values = Vec::from_iter(codes.flat_map(|(code, count)| {
            std::iter::repeat_n(self.column.decode_value(code).abs(), *count)
        }));
        values.sort_by(f64::total_cmp);
        values
    }

    fn compare_distributions(&self) -> Option<String> {
        let mut shares = [0, 1].map(|index| {
            let missing_count = self.histograms[index][usize::from(MISSING_CODE)];
            Share { count: 0, total: self.row_counts[index] - missing_count }
        });
        let cumulative_shares = (0..MISSING_CODE).map(|code| {
            for (share, histogram) in shares.iter_mut().zip(&self.histograms) {
                share.count += histogram[usize::from(code)];
            }
            ((shares[0].get_fraction() - shares[1].get_fraction()).abs(), code, shares)
        });
        let cumulative_shares = Vec::from_iter(cumulative_shares);
        let &(distance, code, [expected, actual]) =
            cumulative_shares.iter().max_by(|left, right| left.0.total_cmp(&right.0))?;
        let median = cumulative_shares.iter().find(|item| item.2[1].get_fraction() >= 0.5)?;
        let get_tail = |share: Share| share.get_fraction().min(1.0 - share.get_fraction());
        let is_subpopulation =
            get_tail(median.2[0]) >= MIN_SUBPOPULATION_SHARE && get_tail(actual) >= MIN_USUAL_SHARE;
        (distance > MAX_DISTRIBUTION_DISTANCE && !is_subpopulation && actual.differs_from(expected)).then(|| {
            let value = format_number(self.column.decode_value(code));
            format!(
                "is at most {value} in {actual} of the rows, and in {expected} of the benchmark's"
            )
        })
    }
}

fn has_disappeared(expected: f64, actual: f64) -> bool {
    expected >= MIN_FREQUENT_SHARE && actual < expected / MAX_FREQUENT_DECREASE_FACTOR
}

fn follows_row_order(codes: &[u16]) -> bool {
    let values = Vec::from_iter(
        codes.iter().filter(|code| **code != MISSING_CODE).map(|code| f64::from(*code)),
    );
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    let step_sum: f64 = values.array_windows().map(|[first, second]| (second - first).abs()).sum();
    step_sum * MIN_SEQUENCE_FACTOR < values.iter().map(|value| (value - mean).abs()).sum()
}

/// Rounds `value` to four significant digits.
fn format_number(value: f64) -> String {
    format!("{value:.3e}").parse().unwrap_or(value).to_string()
}
