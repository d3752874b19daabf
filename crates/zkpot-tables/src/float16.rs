//! The two readings of a float16: its exact value, and the shortest decimal, which CSV has for it.

use std::collections::HashSet;
use std::sync::LazyLock;

use half::f16;
use zkpot_model::FeatureColumn;

use crate::schema_fitting::list_observed_values;

/// A float16 needs at most this many significant digits.
const MAX_DIGIT_COUNT: i32 = 5;

/// The shortest decimal of each finite float16 without a sign, by its bits.
static DECIMALS: LazyLock<Vec<f64>> = LazyLock::new(|| {
    (0..=f16::MAX.to_bits()).map(|bits| find_shortest_decimal(f16::from_bits(bits))).collect()
});

/// Of two decimals of one length, it takes the nearer, and then the even one, as NumPy does.
fn find_shortest_decimal(value: f16) -> f64 {
    let exact = f64::from(value);
    if exact == 0.0 {
        return exact;
    }
    let leading_exponent = exact.log10().floor() as i32;
    let mut decimals = (0..MAX_DIGIT_COUNT).flat_map(|index| {
        let exponent = leading_exponent - index;
        let scale = 10f64.powi(exponent.abs());
        let scaled = if exponent < 0 { exact * scale } else { exact / scale };
        let nearest = scaled.round_ties_even();
        // The interval that rounds to a power of 2 reaches further up than down.
        [nearest, nearest + 1.0]
            .map(|digits| if exponent < 0 { digits / scale } else { digits * scale })
    });
    decimals.find(|&decimal| f16::from_f64(decimal) == value).unwrap_or(exact)
}

/// Returns the shortest decimal that rounds to `value`.
pub fn to_shortest_decimal(value: f16) -> f64 {
    let decimal = DECIMALS.get(usize::from(value.to_bits() & 0x7fff));
    decimal.map_or(value.into(), |decimal| decimal.copysign(value.into()))
}

/// Returns whether `number` is, as a float32, the exact value of a float16, and whether it is the
/// shortest decimal of one.
pub fn classify_number(number: f64) -> (bool, bool) {
    let value = f16::from_f64(number);
    (f32::from(value) == number as f32, to_shortest_decimal(value) as f32 == number as f32)
}

/// Returns the float16 whose shortest decimal is `numeral`, if there is one.
pub(crate) fn parse_shortest_decimal(numeral: &str) -> Option<f16> {
    numeral.parse().ok().filter(|&number| classify_number(number).1).map(f16::from_f64)
}

/// Returns whether a float16 column of Parquet can have given `column` all its categories.
pub(crate) fn has_only_float16_categories(column: &FeatureColumn) -> bool {
    let is_float16 = |number: f64| {
        let (is_exact, is_decimal) = classify_number(number);
        is_exact || is_decimal && number.fract() != 0.0
    };
    (column.get_categories())
        .is_some_and(|names| names.iter().all(|name| name.parse().is_ok_and(is_float16)))
}

/// Returns whether `column` publishes more exact float16 values than shortest decimals. Release 0.3
/// read Parquet in that way, and the column's codes are for those values.
pub(crate) fn has_exact_values(column: &FeatureColumn) -> bool {
    let classes = list_observed_values(column).into_iter().map(classify_number);
    classes.map(|(is_exact, is_decimal)| i32::from(is_exact) - i32::from(is_decimal)).sum::<i32>()
        > 0
}

/// Returns the number that names the category `value`. That is the reading that `schema_values` has,
/// or else an integer's exact value, because 5912 is another code than its shortest decimal 5910.
pub(crate) fn to_category_number(value: f16, schema_values: &HashSet<u32>) -> f64 {
    let (exact, decimal) = (f64::from(value), to_shortest_decimal(value));
    let named =
        [exact, decimal].into_iter().find(|&number| schema_values.contains(&to_bits(number)));
    named.unwrap_or(if exact.fract() == 0.0 { exact } else { decimal })
}

/// Returns the bits of the values that `column` publishes, as float32.
pub(crate) fn list_value_bits(column: &FeatureColumn) -> HashSet<u32> {
    list_observed_values(column).into_iter().map(to_bits).collect()
}

fn to_bits(number: f64) -> u32 {
    (number as f32).to_bits()
}

/// Returns a model's category among `numbers` and a value of `column` that are the two readings of one
/// float16, if each side lacks the other's, and if all its numbers fit its reading.
pub fn find_other_reading(numbers: &[f64], column: &FeatureColumn) -> Option<[f64; 2]> {
    let numbers = Vec::from_iter(numbers.iter().copied().filter(|number| number.is_finite()));
    let model_bits = HashSet::<_>::from_iter(numbers.iter().copied().map(to_bits));
    let schema_bits = list_value_bits(column);
    // One of a numeric column's values is computed.
    let max_other_count = usize::from(column.get_categories().is_none());
    [true, false].into_iter().find_map(|is_model_exact| {
        let read_value = |number: f64, is_exact: bool| match f16::from_f64(number) {
            value if is_exact => value.into(),
            value => to_shortest_decimal(value),
        };
        let count_others = |bits: &HashSet<u32>, is_exact: bool| {
            let read_bits = |bits| to_bits(read_value(f32::from_bits(bits).into(), is_exact));
            bits.iter().filter(|&&bits| read_bits(bits) != bits).count()
        };
        if count_others(&model_bits, is_model_exact) > 0
            || count_others(&schema_bits, !is_model_exact) > max_other_count
        {
            return None;
        }
        let pairs = numbers.iter().map(|&number| [number, read_value(number, !is_model_exact)]);
        let pairs = pairs.filter(|&[number, other]| {
            !schema_bits.contains(&to_bits(number))
                && schema_bits.contains(&to_bits(other))
                && !model_bits.contains(&to_bits(other))
        });
        pairs.min_by(|first, second| first[0].total_cmp(&second[0]))
    })
}
