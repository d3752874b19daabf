//! The polynomials of sumcheck rounds. A round's variable is `t`.

use std::iter::Sum;
use std::ops::{Add, Mul};

use ark_ff::Field as _;

use crate::field::{Field, ONE, ZERO};
use crate::layout::COEFFICIENT_COUNT;

/// Coefficients in ascending order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Polynomial(pub [Field; COEFFICIENT_COUNT]);

impl Polynomial {
    pub fn new(coefficients: &[Field]) -> Self {
        let mut polynomial = Self::default();
        polynomial.0[..coefficients.len()].copy_from_slice(coefficients);
        polynomial
    }

    /// Returns the line through `(0, low)` and `(1, high)`.
    pub fn interpolate_line((low, high): (Field, Field)) -> Self {
        Self::new(&[low, high - low])
    }

    /// Returns `eq(coordinate, t)`.
    pub fn build_eq_line(coordinate: Field) -> Self {
        Self::interpolate_line((ONE - coordinate, coordinate))
    }

    /// Returns the quadratic with the given values at 0 and 1 and the given leading coefficient.
    pub fn interpolate_quadratic([at_zero, at_one, leading]: [Field; 3]) -> Self {
        Self::new(&[at_zero, at_one - at_zero - leading, leading])
    }
}

impl Add for Polynomial {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|degree| self.0[degree] + other.0[degree]))
    }
}

impl Sum for Polynomial {
    fn sum<I: Iterator<Item = Self>>(polynomials: I) -> Self {
        polynomials.fold(Self::default(), Add::add)
    }
}

impl Mul<Field> for Polynomial {
    type Output = Self;

    fn mul(self, factor: Field) -> Self {
        Self(self.0.map(|coefficient| coefficient * factor))
    }
}

/// No product in the protocol exceeds the degree of a round, so none is truncated.
impl Mul for Polynomial {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        Self(std::array::from_fn(|sum| (0..=sum).map(|k| self.0[k] * other.0[sum - k]).sum()))
    }
}

/// Iterates over the entries that differ in variable 0, padding `table` with a zero.
pub(crate) fn iter_pairs(table: &[Field]) -> impl Iterator<Item = (Field, Field)> {
    table.chunks(2).map(|pair| (pair[0], pair.get(1).copied().unwrap_or(ZERO)))
}

/// Returns `table` with variable 0 set to `challenge`.
pub(crate) fn bind_variable(table: &[Field], challenge: Field) -> Vec<Field> {
    iter_pairs(table).map(|(low, high)| low + challenge * (high - low)).collect()
}

/// Returns the round polynomial of `sum left * right`.
pub(crate) fn sum_products(left: &[Field], right: &[Field]) -> Polynomial {
    sum_weighted_products(left, right, std::iter::repeat(ONE))
}

/// Returns `sum_k weights[k] * left(t, k) * right(t, k)`.
pub(crate) fn sum_weighted_products(
    left: &[Field],
    right: &[Field],
    weights: impl Iterator<Item = Field>,
) -> Polynomial {
    let mut sums = [ZERO; 3];
    for ((left, right), weight) in iter_pairs(left).zip(iter_pairs(right)).zip(weights) {
        let (low, high) = (weight * left.0, weight * left.1);
        sums[0] += low * right.0;
        sums[1] += high * right.1;
        sums[2] += (high - low) * (right.1 - right.0);
    }
    Polynomial::interpolate_quadratic(sums)
}

/// Returns `sum_k weights[k] * P(d_k(t))` for the lines `d_k` through `pairs`, where
/// `P(d) = d (d - 1) (d - 2) (d - 3) = (d^2 - 3 d + 1)^2 - 1`.
pub(crate) fn sum_range_checks(
    pairs: impl Iterator<Item = (Field, Field)>,
    weights: &[Field],
) -> Polynomial {
    let three = Field::from(3);
    let mut products = [[ZERO; 3]; 3];
    let mut weight_sum = ZERO;
    for ((low, high), weight) in pairs.zip(weights) {
        let inner = [low * (low - three) + ONE, high * (high - three) + ONE, (high - low).square()];
        for (row, sums) in products.iter_mut().enumerate() {
            let weighted = inner[row] * weight;
            (row..3).for_each(|column| sums[column] += weighted * inner[column]);
        }
        weight_sum += weight;
    }
    let squares = (0..3).map(|row| {
        let unit = std::array::from_fn(|index| Field::from(index == row));
        let sums = std::array::from_fn(|column| products[row.min(column)][row.max(column)]);
        Polynomial::interpolate_quadratic(unit) * Polynomial::interpolate_quadratic(sums)
    });
    squares.sum::<Polynomial>() + Polynomial::new(&[-weight_sum])
}
