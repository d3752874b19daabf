//! Estimates which codes of a numeric column hold several values.
//!
//! A knot is a typical value with a code of its own, so the codes beside it count the rows whose
//! values lie close to a typical one. Any other value shares its code with about as many rows.

use std::collections::{BTreeMap, HashMap};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use zkpot_model::{Knots, MISSING_CODE};

/// The number of knots on each side of a code that its estimate is based on.
const WINDOW_KNOT_COUNT: usize = 24;
/// Libraries put thresholds between frequent values, so the codes that matter are shared more often.
const PROBABILITY_FACTOR: f64 = 1.5;
/// About half of the draws lie in the code.
const MAX_DRAW_COUNT: usize = 16;
/// The distance between the fractions at which the end of a code is searched: 1/16 of a step.
const FRACTION_STRIDE: usize = 1 << 11;

/// The numbers of rows at one knot and around it.
struct KnotSample {
    /// Without the row from which the schema may have taken the knot.
    equal_count: f64,
    /// In the two adjacent codes, which span three steps.
    adjacent_count: f64,
    /// In the two codes beyond those, which span two steps.
    outer_count: f64,
    /// The power of 10 of the knot's last digit, if a row has that value.
    exponent: Option<i32>,
}

#[derive(Clone, Copy, Default)]
struct CodeEstimate {
    /// The probability that a row does not have the value that stands for its code.
    probability: f64,
    /// The power of 10 of which the values are multiples, if there is one.
    exponent: Option<i32>,
}

pub(crate) struct SharedCodes<'a> {
    knots: &'a Knots,
    /// By code.
    estimates: Vec<CodeEstimate>,
    /// By code, one value between each two adjacent thresholds in it.
    inner_values: HashMap<u16, Vec<f64>>,
}

impl<'a> SharedCodes<'a> {
    /// `row_counts` has the number of rows of each code. The forest's `thresholds` are ascending.
    pub fn new(knots: &'a Knots, row_counts: &[usize], thresholds: &[f64]) -> Self {
        let is_knot = |code: u16| knots.get_step(code) == 0.0;
        let count_rows = |code: u16, distance: i16| {
            let codes = [-distance, distance].map(|offset| code.checked_add_signed(offset));
            let codes = codes.into_iter().flatten().filter(|&code| code < MISSING_CODE);
            codes.filter(|&code| !is_knot(code)).map(|code| row_counts[usize::from(code)]).sum()
        };
        let knot_codes = Vec::from_iter((0..MISSING_CODE).filter(|&code| is_knot(code)));
        let samples = Vec::from_iter(knot_codes.iter().map(|&code| {
            let row_count = row_counts[usize::from(code)];
            let [adjacent_count, outer_count]: [usize; 2] =
                [1, 2].map(|distance| count_rows(code, distance));
            KnotSample {
                equal_count: row_count.saturating_sub(1) as f64,
                adjacent_count: adjacent_count as f64,
                outer_count: outer_count as f64,
                exponent: find_last_digit_exponent(knots.interpolate_value(code, 0))
                    .filter(|_| row_count > 0),
            }
        }));
        let mut estimates = vec![CodeEstimate::default(); usize::from(MISSING_CODE)];
        for (index, &[lower, upper]) in knot_codes.array_windows().enumerate() {
            let end = (index + 1 + WINDOW_KNOT_COUNT).min(samples.len());
            let window = &samples[(index + 1).saturating_sub(WINDOW_KNOT_COUNT)..end];
            let exponent = window.iter().filter_map(|sample| sample.exponent).min();
            for code in (usize::from(lower) + 1..upper.into()).filter(|&code| row_counts[code] > 0)
            {
                let probability = estimate_probability(window, row_counts[code] as f64);
                estimates[code] = CodeEstimate { probability, exponent };
            }
        }
        let mut inner_values = HashMap::<_, Vec<_>>::new();
        for &[lower, upper] in thresholds.array_windows() {
            let (code, midpoint) = (knots.encode_value(lower).0, lower.midpoint(upper));
            let exponent = estimates[usize::from(code)].exponent;
            let value = exponent.map_or(midpoint, |exponent| round_value(midpoint, exponent));
            if knots.encode_value(upper).0 == code && lower < value && value <= upper {
                inner_values.entry(code).or_default().push(value);
            }
        }
        Self { knots, estimates, inner_values }
    }

    /// Returns the probability that a row of `code` does not have the value that stands for it.
    pub fn get_probability(&self, code: u16) -> f64 {
        self.estimates.get(usize::from(code)).map_or(0.0, |estimate| estimate.probability)
    }

    /// Returns the least or the greatest value of `code`, or `None` for a row that has its main value.
    /// A threshold within the code then has half of the other rows on each side, wherever they cluster.
    /// Each interval between two thresholds in the code gets as many rows as an end.
    pub fn draw_value(&self, code: u16, rng: &mut ChaCha8Rng) -> Option<f64> {
        if !rng.random_bool(self.estimates.get(usize::from(code))?.probability) {
            return None;
        }
        if let Some(values) = self.inner_values.get(&code)
            && let Some(&value) = values.get(rng.random_range(0..values.len() + 2))
        {
            return Some(value);
        }
        let sign = if rng.random() { 1 } else { -1 };
        let fractions = (0..=i16::MAX).rev().step_by(FRACTION_STRIDE);
        self.find_knot_neighbour(code, sign)
            .or_else(|| self.find_value(code, fractions.map(|fraction| sign * fraction)))
    }

    /// Returns the value of `code` that is one unit of the column's resolution from a knot at the
    /// adjacent code in the direction of `sign`. The knot's cluster can be far narrower than a stride.
    fn find_knot_neighbour(&self, code: u16, sign: i16) -> Option<f64> {
        let exponent = self.estimates[usize::from(code)].exponent?;
        let knot_code = code.checked_add_signed(sign).filter(|&code| code < MISSING_CODE)?;
        let knot_value = self.knots.interpolate_value(knot_code, 0);
        let value = round_value(knot_value - f64::from(sign) * 10f64.powi(exponent), exponent);
        let is_valid = self.knots.has_value(knot_value)
            && value.is_finite()
            && self.knots.encode_value(value).0 == code;
        is_valid.then_some(value)
    }

    /// Returns a random value of `code`, for a main value that is not known.
    pub fn draw_main_value(&self, code: u16, rng: &mut ChaCha8Rng) -> Option<f64> {
        self.find_value(code, (0..MAX_DRAW_COUNT).map(|_| rng.random()))
    }

    /// Returns the first value at one of `fractions` that still has `code` at the column's resolution.
    /// Beside a knot, a code reaches a whole step from its midpoint.
    fn find_value(&self, code: u16, fractions: impl Iterator<Item = i16>) -> Option<f64> {
        let exponent = self.estimates.get(usize::from(code))?.exponent;
        let values = fractions.map(|fraction| self.knots.interpolate_value(code, fraction));
        let mut values = values.map(|value| exponent.map_or(value, |e| round_value(value, e)));
        values.find(|&value| value.is_finite() && self.knots.encode_value(value).0 == code)
    }
}

/// Returns the share of other values than the main one in a code with `row_count` rows.
fn estimate_probability(window: &[KnotSample], row_count: f64) -> f64 {
    let compute_sum = |count: &dyn Fn(&KnotSample) -> f64| window.iter().map(count).sum::<f64>();
    let adjacent_count = compute_sum(&|sample| sample.adjacent_count);
    let outer_count = compute_sum(&|sample| sample.outer_count);
    // The difference is one step's rows of evenly spread values, and all rows of a narrow cluster.
    let other_count = (adjacent_count - outer_count).max(outer_count / 2.0);
    // A few frequent values say nothing about a code with fewer rows.
    let equal_count = compute_sum(&|sample| sample.equal_count.min(row_count));
    // More rows than any knot has around it are those of one frequent value.
    let max_count = window.iter().map(|sample| sample.adjacent_count).fold(0.0, f64::max);
    let share = (other_count / (other_count + equal_count).max(1.0)).min(max_count / row_count);
    (PROBABILITY_FACTOR * share).min(1.0)
}

/// Rounds `value` to a multiple of 10 to the power of `exponent`.
pub(crate) fn round_value(value: f64, exponent: i32) -> f64 {
    let scale = 10f64.powi(exponent.abs());
    if exponent < 0 { (value * scale).round() / scale } else { (value / scale).round() * scale }
}

/// The distinct known values of a column, by their code. The last of a code stands for it.
pub(crate) type KnownValues = BTreeMap<u16, Vec<f64>>;

/// Returns the power of 10 of the last significant digit of `value`, or `None` if it is 0.
pub(crate) fn find_last_digit_exponent(value: f64) -> Option<i32> {
    let text = format!("{value:e}");
    let (mantissa, exponent) = text.split_once('e').filter(|_| value != 0.0)?;
    Some(exponent.parse::<i32>().ok()? - mantissa.split('.').nth(1).map_or(0, str::len) as i32)
}
