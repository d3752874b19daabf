//! The mapping between one column's raw values and their codes.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{MAX_NAME_LENGTH, SchemaError, decode_name};
use crate::decoding::decode_list;
use crate::{
    Knot, Knots, MAX_CATEGORY_COUNT, MAX_FEATURE_MAGNITUDE, MISSING_CODE, OTHER_CATEGORY_CODE,
    to_code, to_feature,
};

/// How a column's raw values become codes.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum ColumnEncoding {
    /// The encoding of format 1: [`FeatureColumn::quantize_value`], with no code for a missing value.
    Linear,
    /// Numbers, with more codes where the values are dense.
    Numeric {
        /// The mapping of a present value.
        knots: Knots,
        /// Whether a benchmark also stores each cell's fraction of a code, for wide networks.
        has_fractions: bool,
    },
    /// The distinct categories, in the order of their codes.
    Categorical(#[borsh(deserialize_with = "decode_categories")] Vec<String>),
}

fn decode_categories(reader: &mut impl io::Read) -> io::Result<Vec<String>> {
    decode_list(reader, MAX_CATEGORY_COUNT, decode_name)
}

/// The name and encoding of one feature.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct FeatureColumn {
    /// The column's name in a data file's header.
    #[borsh(deserialize_with = "decode_name")]
    pub name: String,
    /// The raw value that a network reads as 0.
    pub centre: f64,
    /// The raw difference that a network reads as 1; 0 for a constant or categorical column.
    pub step: f64,
    /// How raw values become codes.
    pub encoding: ColumnEncoding,
}

impl FeatureColumn {
    /// Returns a column of format 1.
    pub fn new_linear(name: impl Into<String>, centre: f64, step: f64) -> Self {
        Self { name: name.into(), centre, step, encoding: ColumnEncoding::Linear }
    }

    /// Returns a column with evenly spaced codes and with missing values.
    ///
    /// # Panics
    ///
    /// Panics unless `centre` and `step` give valid [`Knots`].
    pub fn new_numeric(name: impl Into<String>, centre: f64, step: f64) -> Self {
        let knots = [0, Knots::MAX_CODE]
            .map(|code| Knot { value: centre + step * f64::from(to_feature(code)), code });
        let knots = Knots::new(knots.into()).expect("step is positive and in range");
        let encoding = ColumnEncoding::Numeric { knots, has_fractions: false };
        Self { name: name.into(), centre, step, encoding }
    }

    /// Returns a column of `categories`, each of which is a result of [`normalize_category`].
    pub fn new_categorical(name: impl Into<String>, categories: Vec<String>) -> Self {
        let encoding = ColumnEncoding::Categorical(categories);
        Self { name: name.into(), centre: 0.0, step: 0.0, encoding }
    }

    pub(super) fn check_invariants(&self) -> Result<(), SchemaError> {
        let &Self { ref name, centre, step, .. } = self;
        if !(centre.is_finite() && step.is_finite() && step >= 0.0) {
            return Err(SchemaError::InvalidScale { name: name.clone(), centre, step });
        }
        let categories = self.get_categories().unwrap_or_default();
        if categories.len() > MAX_CATEGORY_COUNT
            || BTreeSet::from_iter(categories).len() < categories.len()
            || !categories.iter().all(|category| (1..=MAX_NAME_LENGTH).contains(&category.len()))
        {
            return Err(SchemaError::InvalidCategories { name: name.clone() });
        }
        Ok(())
    }

    /// Returns the categories in the order of their codes, or `None` for a column of numbers.
    pub fn get_categories(&self) -> Option<&[String]> {
        match &self.encoding {
            ColumnEncoding::Categorical(categories) => Some(categories),
            _ => None,
        }
    }

    /// Returns whether a benchmark stores a fraction for each cell of this column.
    pub fn has_fractions(&self) -> bool {
        matches!(self.encoding, ColumnEncoding::Numeric { has_fractions: true, .. })
    }

    /// Returns whether a cell of this column may have `code`.
    pub fn is_valid_code(&self, code: u16) -> bool {
        match &self.encoding {
            ColumnEncoding::Linear => code < MISSING_CODE,
            ColumnEncoding::Numeric { .. } => code <= MISSING_CODE,
            ColumnEncoding::Categorical(categories) => {
                usize::from(code) < categories.len()
                    || [OTHER_CATEGORY_CODE, MISSING_CODE].contains(&code)
            }
        }
    }

    /// Returns `(raw_value - centre) / step`, rounded half away from zero and clamped to
    /// [`MAX_FEATURE_MAGNITUDE`]. NaN and every value of a constant column give 0.
    pub fn quantize_value(&self, raw_value: f64) -> i16 {
        if self.step == 0.0 {
            return 0;
        }
        let limit = f64::from(MAX_FEATURE_MAGNITUDE);
        ((raw_value - self.centre) / self.step).round().clamp(-limit, limit) as i16
    }

    /// Returns the code of `raw_value`, which is NaN if it is missing, and its fraction of a code.
    /// The raw value of a category is its index; an index beyond the column's is another category.
    pub fn encode_cell(&self, raw_value: f64) -> (u16, i16) {
        match &self.encoding {
            ColumnEncoding::Linear => (to_code(self.quantize_value(raw_value)), 0),
            _ if raw_value.is_nan() => (MISSING_CODE, 0),
            ColumnEncoding::Numeric { knots, .. } => knots.encode_value(raw_value),
            ColumnEncoding::Categorical(categories) => {
                let is_named = (0.0..categories.len() as f64).contains(&raw_value);
                (if is_named { raw_value as u16 } else { OTHER_CATEGORY_CODE }, 0)
            }
        }
    }

    /// Returns the code of [`Self::encode_cell`].
    pub fn encode_value(&self, raw_value: f64) -> u16 {
        self.encode_cell(raw_value).0
    }

    /// Returns the most likely number that has `code`, or NaN if no number has it.
    ///
    /// Data is mostly integers or short decimals, and a tree's threshold is often one of them. So a
    /// decimal that is the only one of its length with this code is preferred to the midpoint.
    pub fn decode_value(&self, code: u16) -> f64 {
        let (midpoint, step) = match &self.encoding {
            _ if code >= MISSING_CODE => return f64::NAN,
            ColumnEncoding::Linear => {
                (self.centre + self.step * f64::from(to_feature(code)), self.step)
            }
            ColumnEncoding::Numeric { knots, .. } => {
                (knots.interpolate_value(code, 0), knots.get_step(code))
            }
            ColumnEncoding::Categorical(categories) => {
                let number = categories.get(usize::from(code)).and_then(|name| name.parse().ok());
                return number.filter(|number: &f64| number.is_finite()).unwrap_or(f64::NAN);
            }
        };
        if step == 0.0 {
            return midpoint;
        }
        let exponent = step.log10().ceil() as i32;
        let scale = 10f64.powi(exponent.abs());
        let decimal = match exponent {
            0.. => (midpoint / scale).round() * scale,
            _ => (midpoint * scale).round() / scale,
        };
        if self.encode_value(decimal) == code { decimal } else { midpoint }
    }

    /// Returns how many codes of a numeric column pass `is_below_threshold`, a test that holds for
    /// all numbers up to some threshold and for no others. They are the codes from 0 up.
    pub fn count_codes_where(&self, is_below_threshold: impl Fn(f64) -> bool) -> u16 {
        let (mut start, mut end) = (0, MISSING_CODE);
        while start < end {
            let code = start.midpoint(end);
            if is_below_threshold(self.decode_value(code)) {
                start = code + 1;
            } else {
                end = code;
            }
        }
        start
    }
}

/// Returns the form in which a schema names the category `text`: trimmed, a Boolean in lower case,
/// and an integer without the zero fraction that a data frame with missing values gives it.
pub fn normalize_category(text: &str) -> Cow<'_, str> {
    let text = text.trim();
    if let Some(word) = ["true", "false"].into_iter().find(|word| text.eq_ignore_ascii_case(word)) {
        return word.into();
    }
    let is_integer = |integer: &str| {
        let digits = integer.strip_prefix('-').unwrap_or(integer);
        !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit())
    };
    match text.strip_suffix(".0").or_else(|| text.strip_suffix(",0")) {
        Some(integer) if is_integer(integer) => integer.into(),
        _ => text.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn linear_column_rounds_clamps_and_fills() {
        let raw_values = [10.0, 11.0, 9.0, 10.9, 1e300, f64::NEG_INFINITY, f64::NAN];
        let column = FeatureColumn::new_linear("a", 10.0, 2.0);
        let features = raw_values.map(|value| to_feature(column.encode_value(value)));
        assert_eq!(features, [0, 1, -1, 0, 8191, -8191, 0]);
        assert_eq!(FeatureColumn::new_linear("a", 10.0, 0.0).quantize_value(99.0), 0);
    }

    #[test]
    fn every_code_decodes_to_a_value_that_has_it() {
        for column in
            [FeatureColumn::new_linear("a", 3.0, 0.37), FeatureColumn::new_numeric("a", -5e6, 91.0)]
        {
            for code in 0..MISSING_CODE {
                assert_eq!(column.encode_value(column.decode_value(code)), code);
            }
        }
    }

    #[test]
    fn threshold_at_a_data_value_puts_that_value_on_the_side_of_the_source() {
        let column = FeatureColumn::new_numeric("amount", 20.0, 0.0073);
        for cents in 0..4000 {
            let value = f64::from(cents) / 100.0;
            let code = column.encode_value(value);
            assert_eq!(column.count_codes_where(|x| (x as f32) < value as f32), code);
            assert_eq!(column.count_codes_where(|x| x <= value), code + 1);
        }
        assert_eq!([false, true].map(|result| column.count_codes_where(|_| result)), [0, 16383]);
    }

    #[test]
    fn categories_match_in_normal_form() {
        let names = ["3", "true", "Visa", "007"].map(String::from);
        let column = FeatureColumn::new_categorical("a", names.into());
        let texts = ["3.0", " TRUE", "Visa", "007", "3.5"].map(normalize_category);
        assert_eq!(texts, ["3", "true", "Visa", "007", "3.5"]);
        assert_eq!([2.0, 4.0, f64::NAN].map(|index| column.encode_value(index)), [2, 511, 16383]);
        assert_eq!(column.decode_value(0), 3.0);
        assert!([2, 511, 16383].iter().all(|&code| column.decode_value(code).is_nan()));
    }
}
