//! The linear forms of a table that a proof states and its opening proves.

use super::layout::{DIGIT_WIDTHS, TableLayout};
use crate::field::{Field, ONE, ZERO};
use crate::multilinear::{build_eq_table, build_folding_table, evaluate_tensor};

/// The sum over all series `s` and benchmark rows `i` of the table's entry times
/// `series_weights[s % n] eq(series_point, s / n) eq(sample_point, i)`, for `n = series_weights.len()`.
/// If `series_point` has coordinates, `n` is a power of two.
#[derive(Clone, Default)]
pub(crate) struct TableForm {
    pub series_weights: Vec<Field>,
    pub series_point: Vec<Field>,
    pub sample_point: Vec<Field>,
}

impl TableForm {
    pub fn get_column_point(&self, layout: &TableLayout) -> &[Field] {
        &self.sample_point[layout.block_bits..]
    }

    pub(super) fn expand_series_weights(&self, layout: &TableLayout) -> Vec<Field> {
        let high = build_eq_table(&self.series_point).into_iter();
        let weights = high.flat_map(|high| self.series_weights.iter().map(move |low| high * low));
        let mut weights: Vec<_> = weights.collect();
        weights.resize(weights.len().max(layout.series_count), ZERO);
        weights
    }

    /// Returns the weight of each table row, including the zero rows that `series_point` selects.
    pub fn expand_row_weights(&self, layout: &TableLayout) -> Vec<Field> {
        let blocks = &build_eq_table(&self.sample_point[..layout.block_bits]);
        let series = self.expand_series_weights(layout).into_iter();
        series.flat_map(|weight| blocks.iter().map(move |block| weight * block)).collect()
    }

    /// Returns the sum of each row's weight times the product of `factors` over its index's set bits.
    pub fn fold_row_weights(&self, layout: &TableLayout, factors: &[Field]) -> Field {
        let (block_factors, factors) = factors.split_at(layout.block_bits);
        let low_bits = self.series_weights.len().next_power_of_two().ilog2() as usize;
        fold_eq(&self.sample_point[..layout.block_bits], block_factors)
            * evaluate_tensor(&self.series_weights, factors, build_folding_table)
            * fold_eq(&self.series_point, &factors[low_bits..])
    }
}

/// Returns the sum of `eq(point, index)` times the product of `factors` over the set bits of `index`.
pub(crate) fn fold_eq(point: &[Field], factors: &[Field]) -> Field {
    assert!(point.len() <= factors.len(), "point has more coordinates than there are factors");
    point.iter().zip(factors).map(|(r, factor)| ONE - r + *factor * r).product()
}

/// Returns `eq(code_point, code)` as one factor for each digit of `DIGIT_WIDTHS`. A factor is its
/// value at the digit 0, plus a weight for the series of each nonzero value.
pub(crate) fn list_digit_factors(
    mut code_point: &[Field],
) -> [(Field, Vec<Field>); DIGIT_WIDTHS.len()] {
    DIGIT_WIDTHS.map(|width| {
        let values =
            build_eq_table(code_point.split_off(..width).expect("a coordinate for each bit"));
        (values[0], values[1..].iter().map(|value| *value - values[0]).collect())
    })
}
