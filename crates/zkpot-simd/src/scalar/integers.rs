//! Linear combinations of integer rows, at a fifth of the cost of field multiplications.

use ark_ff::AdditiveGroup;

use super::Field;
use super::packed::{ProductSum, split_representation};
use crate::backend::{Backend, Lanes, MAX_LANE_COUNT, Word, build_array, dispatch};

/// The most terms between two reductions. Each adds less than 2^54 to a column.
const BLOCK_LENGTH: usize = 512;

/// Returns `sum weight * row` over `terms`, on the calling thread. A row with fewer than
/// `column_count` entries is padded with zeros, and a longer one is truncated.
///
/// # Panics
///
/// If an entry is not below 2^52, or `column_count` or the length of a row is not a multiple of 8.
pub fn combine_integer_rows<T: Copy + Into<u64>>(
    backend: Backend,
    terms: &[(&Field, &[T])],
    column_count: usize,
) -> Vec<Field> {
    assert_whole_words(column_count);
    let mut totals = vec![Field::ZERO; column_count];
    for block in terms.chunks(BLOCK_LENGTH) {
        dispatch!(backend, W => add_block::<W, T>(&mut totals, block));
    }
    totals
}

fn add_block<W: Word, T: Copy + Into<u64>>(totals: &mut [Field], terms: &[(&Field, &[T])]) {
    let mut sums = vec![ProductSum::<W>::zero(); totals.len() / W::LANE_COUNT];
    let entry_bits = W::run(
        #[inline(always)]
        || {
            let mut entry_bits = W::splat(0);
            for (weight, row) in terms {
                assert_whole_words(row.len());
                let weight = split_representation(weight);
                for (sum, entries) in sums.iter_mut().zip(row.chunks_exact(W::LANE_COUNT)) {
                    let lanes = build_array!(MAX_LANE_COUNT, |i| entries[i % W::LANE_COUNT].into());
                    let entries = W::load(&Lanes(lanes));
                    sum.add_integer_product(&weight, entries);
                    entry_bits = entry_bits | entries;
                }
            }
            entry_bits.to_lanes()
        },
    );
    assert!(entry_bits.0.iter().all(|bits| bits >> 52 == 0), "row entries must be below 2^52");
    let block_totals = sums.iter().flat_map(ProductSum::convert_integer_products);
    totals.iter_mut().zip(block_totals).for_each(|(total, sum)| *total += sum);
}

#[inline(always)]
fn assert_whole_words(length: usize) {
    assert!(
        length.is_multiple_of(MAX_LANE_COUNT),
        "length {length} is not a multiple of {MAX_LANE_COUNT}"
    );
}
