//! A monotone, piecewise linear mapping between numbers and codes.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{MISSING_CODE, decode_bounded, to_decoding_error};

/// The number of steps into which a fraction divides one code.
const FRACTION_SCALE: f64 = (1 << 15) as f64;

/// A value that shares its code with no other value.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Knot {
    /// The value in the column's original unit.
    pub value: f64,
    /// Its code.
    pub code: u16,
}

/// A list of knots that is not a valid [`Knots`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "expected 2 to {} knots with increasing values within ±{:e}, and with codes that increase by at \
     least 2 from 0 to {}",
    Knots::MAX_COUNT,
    Knots::MAX_MAGNITUDE,
    Knots::MAX_CODE
)]
pub struct KnotsError;

/// Maps a number to a code by linear interpolation between knots.
#[derive(Clone, Debug, PartialEq, BorshSerialize)]
pub struct Knots(Vec<Knot>);

impl Knots {
    /// The largest number of knots.
    pub const MAX_COUNT: usize = 1024;
    /// The largest magnitude of a knot's value, low enough that no interpolation overflows.
    pub const MAX_MAGNITUDE: f64 = 1e60;
    /// The code of the last knot.
    pub const MAX_CODE: u16 = MISSING_CODE - 1;

    /// Validates the count, the order and the range of `knots`.
    pub fn new(knots: Vec<Knot>) -> Result<Self, KnotsError> {
        let is_valid = (2..=Self::MAX_COUNT).contains(&knots.len())
            && [knots[0].code, knots[knots.len() - 1].code] == [0, Self::MAX_CODE]
            && knots.iter().all(|knot| knot.value.abs() <= Self::MAX_MAGNITUDE)
            && knots.array_windows().all(|[lower, upper]| {
                lower.value < upper.value && upper.code.saturating_sub(lower.code) >= 2
            });
        is_valid.then_some(Self(knots)).ok_or(KnotsError)
    }

    /// Returns whether `value` is that of a knot, and so has a code of its own.
    pub fn has_value(&self, value: f64) -> bool {
        self.0.binary_search_by(|knot| knot.value.total_cmp(&value)).is_ok()
    }

    /// Returns the code of `value`, which is not NaN, and the fraction of a code that remains. A
    /// value beyond the first or last knot has that knot's code.
    pub fn encode_value(&self, value: f64) -> (u16, i16) {
        let index = self.0.partition_point(|knot| knot.value <= value);
        let lower = self.0[index.saturating_sub(1)];
        let Some(upper) = self.0.get(index).filter(|_| value > lower.value) else {
            return (lower.code, 0);
        };
        let code_count = f64::from(upper.code - lower.code);
        let position = (value - lower.value) / (upper.value - lower.value) * code_count;
        let offset = (position + 0.5).clamp(1.0, code_count - 1.0) as u16;
        (lower.code + offset, ((position - f64::from(offset)) * FRACTION_SCALE) as i16)
    }

    /// Returns the value at `fraction` from `code`, which is at most [`Self::MAX_CODE`].
    ///
    /// Proofs depend on the result, so the order of the operations is part of their specification.
    pub fn interpolate_value(&self, code: u16, fraction: i16) -> f64 {
        let index = self.0.partition_point(|knot| knot.code <= code);
        let lower = self.0[index - 1];
        if code == lower.code {
            return lower.value;
        }
        let upper = self.0[index];
        let position = f64::from(code - lower.code) + f64::from(fraction) / FRACTION_SCALE;
        lower.value + (upper.value - lower.value) * (position / f64::from(upper.code - lower.code))
    }

    /// Returns the difference between the values of adjacent codes at `code`; 0 for a knot.
    pub fn get_step(&self, code: u16) -> f64 {
        2.0 * (self.interpolate_value(code, 1 << 14) - self.interpolate_value(code, 0))
    }
}

impl BorshDeserialize for Knots {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::new(decode_bounded::<{ Self::MAX_COUNT }, _>(reader)?).map_err(to_decoding_error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_knots(pairs: &[(f64, u16)]) -> Result<Knots, KnotsError> {
        Knots::new(pairs.iter().map(|&(value, code)| Knot { value, code }).collect())
    }

    #[test]
    fn knot_shares_its_code_with_no_neighbour() {
        let knots = build_knots(&[(-10.0, 0), (0.0, 10), (1e6, 16382)]).unwrap();
        let values = [-1e30, -10.0, -3.2, -1e-30, -0.0, 0.0, 1e-30, 1e6, f64::INFINITY];
        let codes = values.map(|value| knots.encode_value(value).0);
        assert_eq!(codes, [0, 0, 7, 9, 10, 10, 11, 16382, 16382]);
    }

    #[test]
    fn fraction_restores_the_value_within_a_code() {
        let knots = build_knots(&[(0.0, 0), (1e8, 16382)]).unwrap();
        for value in [1.0, 3100.0, 12_345_678.0, 1e8 - 1.0] {
            let (code, fraction) = knots.encode_value(value);
            assert!((knots.interpolate_value(code, fraction) - value).abs() < 0.2, "{value}");
        }
    }

    #[test]
    fn rejects_knots_that_are_unordered_adjacent_or_incomplete() {
        let invalid_lists: [&[(f64, u16)]; 8] = [
            &[],
            &[(0.0, 1), (1.0, 16382)],
            &[(0.0, 0), (1.0, 16383)],
            &[(0.0, 0), (0.0, 16382)],
            &[(0.0, 0), (f64::NAN, 16382)],
            &[(0.0, 0), (1e61, 16382)],
            &[(0.0, 0), (1.0, 1), (2.0, 16382)],
            &[(0.0, 0), (1.0, 20000), (2.0, 16382)],
        ];
        for pairs in invalid_lists {
            assert_eq!(build_knots(pairs), Err(KnotsError), "{pairs:?}");
        }
    }
}
