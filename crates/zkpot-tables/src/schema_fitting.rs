//! Derives a column's encoding from its values. `journal/table-encoding.md` compares the options.

use zkpot_model::{ColumnEncoding, FeatureColumn, INPUT_UNIT, Knot, Knots, MAX_FEATURE_MAGNITUDE};

/// The share of values at each end of a column that is clamped before its moments are taken.
const WINSORIZED_SHARE: f64 = 0.001;
/// A network's input for a value that is one standard deviation above its centre: about
/// [`INPUT_UNIT`], so that narrow inputs reach 32 standard deviations.
pub const STEPS_PER_DEVIATION: f64 = MAX_FEATURE_MAGNITUDE as f64 / 32.0;
const _: () = assert!((STEPS_PER_DEVIATION - INPUT_UNIT as f64).abs() < 0.5);

/// The number of quantiles that become knots. A column with no more distinct values keeps them all.
const QUANTILE_COUNT: usize = 256;
/// The knots reach this many times further from the median than any value does.
const RANGE_FACTOR: f64 = 1024.0;
/// The most doublings of the distance from the median that get a knot on each side.
const MAX_DOUBLING_COUNT: i32 = 64;
/// The density of codes beyond the observed values, relative to that within.
const UNOBSERVED_DENSITY: f64 = 0.125;
/// A column is heavy-tailed if its standard deviation is this many times its typical deviation.
const HEAVY_TAIL_RATIO: f64 = 16.0;

/// Returns the column that encodes `values`, in which NaN is a missing value.
pub(crate) fn fit_numeric_column(name: &str, mut values: Vec<f64>) -> FeatureColumn {
    values.retain(|value| !value.is_nan());
    // Adding 0 turns -0 into 0. Sorting makes the schema independent of the row order.
    values.iter_mut().for_each(|value| *value += 0.0);
    values.sort_unstable_by(f64::total_cmp);
    if values.is_empty() {
        values.push(0.0);
    }
    let (centre, deviation) = compute_winsorized_moments(&values);
    let distribution = Distribution::new(&values);
    let encoding = ColumnEncoding::Numeric {
        knots: distribution.assign_codes(&distribution.list_knot_values()),
        has_fractions: deviation > HEAVY_TAIL_RATIO * distribution.typical_deviation,
    };
    FeatureColumn { name: name.into(), centre, step: deviation / STEPS_PER_DEVIATION, encoding }
}

/// Returns the values of its first benchmark that `column` publishes: its categories that are numbers,
/// or its knots without those that [`Distribution::list_knot_values`] has computed. One computed
/// knot remains, because it mirrors the value that is furthest from the median.
pub fn list_observed_values(column: &FeatureColumn) -> Vec<f64> {
    let knots = match &column.encoding {
        ColumnEncoding::Linear => return Vec::new(),
        ColumnEncoding::Categorical(names) => {
            let numbers = names.iter().filter_map(|name| name.parse().ok());
            return numbers.filter(|number: &f64| number.is_finite()).collect();
        }
        ColumnEncoding::Numeric { knots, .. } => knots,
    };
    let [min, max] = [0, Knots::MAX_CODE].map(|code| knots.interpolate_value(code, 0));
    let (median, max_distance) = (min.midpoint(max), (max - min) / 2.0);
    let is_computed = |value: f64| {
        let doubling_count = (max_distance / (value - median).abs()).log2();
        (doubling_count - doubling_count.round()).abs() < 1e-6
    };
    let codes = (0..=Knots::MAX_CODE).filter(|&code| knots.get_step(code) == 0.0);
    let values = Vec::from_iter(codes.map(|code| knots.interpolate_value(code, 0)));
    // The value that is furthest from the median coincides with a computed knot.
    let is_furthest =
        |value: f64| ((value - median).abs() * RANGE_FACTOR / max_distance - 1.0).abs() < 1e-6;
    let observed = values.iter().filter(|&&value| !is_computed(value) || is_furthest(value));
    observed.copied().collect()
}

/// Returns the mean and standard deviation of the clamped `values`, which are sorted, or of the
/// original ones if the clamped ones are constant.
fn compute_winsorized_moments(values: &[f64]) -> (f64, f64) {
    let get_bounds =
        |tail_length: usize| (values[tail_length], values[values.len() - 1 - tail_length]);
    let bounds = [(values.len() as f64 * WINSORIZED_SHARE) as usize, 0].map(get_bounds);
    let Some((low, high)) = bounds.into_iter().find(|(low, high)| low < high) else {
        return (values[0], 0.0);
    };
    let compute_mean = |function: &dyn Fn(f64) -> f64| {
        values.iter().map(|value| function(value.clamp(low, high))).sum::<f64>()
            / values.len() as f64
    };
    let mean = compute_mean(&|value| value);
    (mean, compute_mean(&|value| (value - mean) * (value - mean)).sqrt())
}

struct Distribution<'a> {
    /// Sorted and not empty.
    values: &'a [f64],
    median: f64,
    /// The median distance from the median, among the other values.
    typical_deviation: f64,
    max_deviation: f64,
}

impl<'a> Distribution<'a> {
    fn new(values: &'a [f64]) -> Self {
        let median = values[values.len() / 2];
        let distances = values.iter().map(|value| (value - median).abs());
        let mut distances = Vec::from_iter(distances.filter(|&distance| distance > 0.0));
        if distances.is_empty() {
            distances.push(median.abs().max(1.0));
        }
        let max_deviation = distances.iter().copied().fold(0.0, f64::max);
        let middle = distances.len() / 2;
        let typical_deviation = *distances.select_nth_unstable_by(middle, f64::total_cmp).1;
        Self { values, median, typical_deviation, max_deviation }
    }

    /// Returns the quantiles, denser ones in the tails, 0, and each doubling of the distance from the
    /// median. Without the last, an interval could span several orders of magnitude.
    fn list_knot_values(&self) -> Vec<f64> {
        let (values, last) = (self.values, self.values.len() - 1);
        let distinct_values = values.chunk_by(|first, second| first == second).map(|run| run[0]);
        let mut knots = Vec::from_iter(distinct_values.take(QUANTILE_COUNT + 1));
        if knots.len() > QUANTILE_COUNT {
            let quantiles = (0..=QUANTILE_COUNT).map(|index| index * last / QUANTILE_COUNT);
            let tail_ranks =
                (0..).map(|bits| 1 << bits).take_while(|rank| rank * QUANTILE_COUNT < last);
            let ranks = quantiles.chain(tail_ranks.flat_map(|rank| [rank, last - rank]));
            knots = ranks.map(|rank| values[rank]).collect();
        }
        knots.push(0.0);
        let mut distance = RANGE_FACTOR * self.max_deviation;
        for _ in 0..MAX_DOUBLING_COUNT {
            knots.extend([self.median - distance, self.median + distance]);
            if distance < self.typical_deviation {
                break;
            }
            distance /= 2.0;
        }
        knots.sort_unstable_by(f64::total_cmp);
        knots.dedup();
        knots
    }

    /// Gives the intervals between `knots` half of the codes by their share of the values, which
    /// trees need, and half by their relative width, which networks need.
    fn assign_codes(&self, knots: &[f64]) -> Knots {
        let (values, min, max) = (self.values, self.values[0], self.values[self.values.len() - 1]);
        let intervals = knots.array_windows().map(|&[lower, upper]| {
            let value_count = values.partition_point(|&value| value < upper)
                - values.partition_point(|&value| value <= lower);
            let distance = (lower.midpoint(upper) - self.median).abs();
            let width = ((upper - lower) / (self.typical_deviation + distance)).min(1.0);
            let density = if min <= lower && upper <= max { 1.0 } else { UNOBSERVED_DENSITY };
            [value_count as f64, width * density]
        });
        let intervals = Vec::from_iter(intervals);
        let totals =
            [0, 1].map(|index| intervals.iter().map(|weights| weights[index]).sum::<f64>());
        let mut positions = vec![0.0];
        for [value_count, width] in intervals {
            let weight = value_count / totals[0].max(1.0) + width / totals[1];
            positions.push(positions[positions.len() - 1] + weight);
        }
        // Each interval first gets one code for its knot and one for its other values.
        let free_code_count = f64::from(Knots::MAX_CODE) - 2.0 * (knots.len() - 1) as f64;
        let knots = knots.iter().zip(&positions).enumerate().map(|(index, (&value, position))| {
            let share = position / positions[positions.len() - 1];
            Knot { value, code: 2 * index as u16 + (share * free_code_count).round() as u16 }
        });
        Knots::new(knots.collect()).expect("the values are within the float32 range")
    }
}

/// The numbers that tables commonly have for a missing value.
pub const USUAL_SENTINELS: [f64; 17] = [
    -1.0,
    -9.0,
    -99.0,
    -999.0,
    -9_999.0,
    -99_999.0,
    -999_999.0,
    -9_999_999.0,
    -99_999_999.0,
    -999_999_999.0,
    999.0,
    9_999.0,
    99_999.0,
    999_999.0,
    9_999_999.0,
    99_999_999.0,
    999_999_999.0,
];

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use rand_distr::LogNormal;
    use zkpot_model::MISSING_CODE;

    use super::*;

    fn fit_column(values: impl IntoIterator<Item = f64>) -> FeatureColumn {
        fit_numeric_column("amount", values.into_iter().collect())
    }

    fn draw_amounts(deviation: f64, seed: u64) -> Vec<f64> {
        let amounts =
            ChaCha8Rng::seed_from_u64(seed).sample_iter(LogNormal::new(8.0, deviation).unwrap());
        amounts.take(20_000).collect()
    }

    #[test]
    fn outliers_do_not_widen_the_range_of_network_inputs() {
        let column = fit_column((2..2000).map(|index| [9.0, 11.0][index % 2]).chain([-1e12, 1e12]));
        assert!((column.centre - 10.0).abs() < 1e-9, "{column:?}");
        assert_eq!([11.0, 42.0].map(|value| column.quantize_value(value)), [256, 8191]);
    }

    #[test]
    fn rare_flag_is_neither_constant_nor_heavy_tailed() {
        let column = fit_column((0..5000).map(|index| f64::from(index == 7)));
        assert!(column.quantize_value(1.0) > column.quantize_value(0.0) + 8000);
        assert!(!column.has_fractions());
    }

    #[test]
    fn constant_column_has_zero_step_and_codes_for_later_values() {
        let column = fit_column([0.1; 1001]);
        assert_eq!((column.centre, column.step), (0.1, 0.0));
        assert!(
            [-5.0, 0.0, 0.1, 0.2, 30.0]
                .map(|value| column.encode_value(value))
                .is_sorted_by(|a, b| a < b)
        );
    }

    #[test]
    fn missing_values_are_excluded() {
        let column = fit_column([f64::NAN, 4.0, 6.0]);
        assert_eq!((column.centre, column.encode_value(f64::NAN)), (5.0, MISSING_CODE));
    }

    #[test]
    fn later_amounts_keep_their_order_and_magnitude() {
        let column = fit_column(draw_amounts(3.0, 1));
        assert!(column.has_fractions() && !fit_column(draw_amounts(1.0, 1)).has_fractions());
        let mut counts = vec![0; MISSING_CODE.into()];
        draw_amounts(3.0, 2)
            .iter()
            .for_each(|&amount| counts[usize::from(column.encode_value(amount))] += 1);
        assert!(counts.iter().all(|&count| count < 20));
        for amount in draw_amounts(3.0, 2).iter().map(|amount| 100.0 * amount + 100.0) {
            let error = column.decode_value(column.encode_value(amount)) / amount - 1.0;
            assert!(error.abs() < 0.03, "{amount}");
        }
    }

    proptest! {
        #[test]
        fn any_values_give_monotone_codes(
            mut values in vec(prop_oneof![any::<f32>().prop_map(f64::from), -1e-300..1e-300, Just(5e-324), Just(1e9)], 0..700),
        ) {
            let column = fit_column(values.iter().copied());
            values.sort_by(f64::total_cmp);
            prop_assert!(values.iter().map(|&value| column.encode_value(value)).is_sorted());
            prop_assert!(zkpot_model::FeatureSchema::new(vec![column], "label".into()).is_ok());
        }
    }
}
