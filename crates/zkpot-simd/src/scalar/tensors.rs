//! Tables of products of a few field elements, computed on the calling thread.

use ark_ff::{AdditiveGroup, Field as _};

use super::Field;
use super::packed::{
    MAX_TERM_COUNT, PackedField, ProductSum, convert_to_limbs, split_representation,
};
use crate::backend::{Backend, Word, dispatch};

/// The length of the first factor of each term of [`sum_outer_products`].
pub const OUTER_PRODUCT_WIDTH: usize = 32;

/// Returns the table of `eq(point, index)`, padded with zeros to one chunk. Its integers are below
/// `2 l`. Coordinate 0 belongs to the least significant bit of `index`.
pub(super) fn build_eq_chunks<W: Word>(point: &[Field]) -> Vec<PackedField<W>> {
    let lane_bits = point.len().min(W::LANE_COUNT.ilog2() as usize);
    let mut lanes = vec![Field::ONE];
    for coordinate in &point[..lane_bits] {
        for index in 0..lanes.len() {
            let high = lanes[index] * coordinate;
            lanes[index] -= high;
            lanes.push(high);
        }
    }
    let mut chunks = vec![PackedField::from_fields(&lanes); 1 << (point.len() - lane_bits)];
    for (bit, &coordinate) in point[lane_bits..].iter().enumerate() {
        let [low_factor, high_factor] = [Field::ONE - coordinate, coordinate].map(convert_to_limbs);
        let (low, high) = chunks.split_at_mut(1 << bit);
        for (low, high) in low.iter_mut().zip(high) {
            (*low, *high) =
                (low.multiply_by_limbs(&low_factor), low.multiply_by_limbs(&high_factor));
        }
    }
    chunks
}

/// Returns `eq(point, index)` for each index in `0..length`.
///
/// # Panics
///
/// If `length` exceeds `2^point.len()`.
pub(super) fn build_eq_prefix<W: Word>(point: &[Field], length: usize) -> Vec<Field> {
    assert!(length <= 1 << point.len(), "the point has too few coordinates for the row count");
    let mut table = Vec::with_capacity(length);
    table.extend(build_eq_chunks::<W>(point).iter().flat_map(|c| c.to_fields()).take(length));
    table
}

/// Returns the sum, over the pairs `(low, high)` in `terms`, of the table whose entry
/// `j * low.len() + i` is `low[i] * high[j]`. Shorter tables are padded with zeros.
pub fn sum_outer_products(
    backend: Backend,
    terms: &[(&[Field; OUTER_PRODUCT_WIDTH], &[Field])],
) -> Vec<Field> {
    let row_count = terms.iter().map(|(_, high)| high.len()).max().unwrap_or(0);
    let mut table = vec![Field::ZERO; row_count * OUTER_PRODUCT_WIDTH];
    for block in terms.chunks(MAX_TERM_COUNT) {
        dispatch!(backend, W => add_outer_products::<W>(&mut table, block));
    }
    table
}

fn add_outer_products<W: Word>(
    table: &mut [Field],
    terms: &[(&[Field; OUTER_PRODUCT_WIDTH], &[Field])],
) {
    for start in (0..OUTER_PRODUCT_WIDTH).step_by(W::LANE_COUNT) {
        let columns = start..start + W::LANE_COUNT;
        let chunks = terms.iter().map(|(low, _)| PackedField::from_fields(&low[columns.clone()]));
        let chunks: Vec<PackedField<W>> = chunks.collect();
        for (row_index, row) in table.chunks_mut(OUTER_PRODUCT_WIDTH).enumerate() {
            let sum = W::run(
                #[inline(always)]
                || {
                    let mut sum = ProductSum::zero();
                    for (&chunk, (_, high)) in chunks.iter().zip(terms) {
                        if let Some(factor) = high.get(row_index) {
                            sum.add_product(
                                chunk,
                                PackedField::splat(&split_representation(factor)),
                            );
                        }
                    }
                    sum
                },
            );
            let values = sum.convert_field_products();
            row[columns.clone()].iter_mut().zip(values).for_each(|(entry, value)| *entry += value);
        }
    }
}
