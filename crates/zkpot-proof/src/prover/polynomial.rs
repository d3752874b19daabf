//! The polynomials of sumcheck rounds. A round's variable is `t`.

use std::iter::Sum;
use std::ops::{Add, Mul};

use ark_ff::Field as _;
use rayon::prelude::*;
use zkpot_simd::{Backend, FieldVector};

use super::MIN_TASK_LENGTH;
use crate::field::{Field, ONE, ZERO};
use crate::layout::COEFFICIENT_COUNT;
use crate::multilinear::build_eq_table;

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

/// Returns two short tables whose outer product covers the first `length` entries of `eq(point, .)`.
fn factor_eq_table(point: &[Field], length: usize) -> (Vec<Field>, Vec<Field>) {
    let (low_point, high_point) = point.split_at(point.len().min(8));
    let (low, mut high) = (build_eq_table(low_point), build_eq_table(high_point));
    high.truncate(length.div_ceil(low.len()));
    (low, high)
}

/// Returns the first `length` entries of `eq(point, .)`, computed in parallel.
pub(crate) fn build_long_eq_table(point: &[Field], length: usize) -> Vec<Field> {
    let (low, high) = factor_eq_table(point, length);
    let indices = (0..length).into_par_iter().with_min_len(MIN_TASK_LENGTH);
    indices.map(|index| low[index % low.len()] * high[index / low.len()]).collect()
}

/// Returns at least the first `length` entries of `eq(point, .)`.
pub(crate) fn build_packed_eq_table(point: &[Field], length: usize) -> FieldVector {
    let (low, high) = factor_eq_table(point, length);
    FieldVector::from_outer_product(Backend::select(), &low, &high)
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
    let mut sums = [ZERO; 3];
    for (left, right) in iter_pairs(left).zip(iter_pairs(right)) {
        sums[0] += left.0 * right.0;
        sums[1] += left.1 * right.1;
        sums[2] += (left.1 - left.0) * (right.1 - right.0);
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
