//! Multilinear extensions of columns of bits, by the method of Four Russians.
//!
//! Row `i` has the weight `eq(point, i) = low[i mod n] * high[i div n]`. A table holds the sum of
//! each subset of a few `low` weights, so one lookup and one addition serve that many bits.

use ark_ff::AdditiveGroup;

use super::Field;
use super::packed::{MAX_TERM_COUNT, PackedField, ProductSum};
use super::records::{join_records, split_into_records};
use super::tensors::{build_eq_chunks, build_eq_prefix};
use crate::backend::{Backend, Lanes, Word, dispatch};

/// The number of variables of `low`. The rows that share a `high` weight form a block.
const BLOCK_BITS: usize = 12;
/// The tables of one pass must fit the L1 cache.
const TABLE_BITS: usize = 6;
const TABLES_PER_PASS: usize = 8;
const ROWS_PER_PASS: usize = TABLE_BITS * TABLES_PER_PASS;
/// The number of sums that share the tables. They must fit the L2 cache.
const STRIP_LENGTH: usize = 6144;

/// A copy of a bit matrix in the order in which the inner loop reads it. Its columns form groups of
/// equal width.
pub struct BitColumns {
    backend: Backend,
    row_count: usize,
    group_count: usize,
    group_width: usize,
    /// For each pass, [`ROWS_PER_PASS`] rows of each block and column. The last block is omitted
    /// where it has no rows.
    passes: Vec<Vec<u64>>,
}

impl BitColumns {
    /// Copies the matrix in which `get_word(column, k)` has the rows from `64 k`, the first in its
    /// least significant bit. Bits from `row_count` on must be 0.
    pub fn new(
        backend: Backend,
        row_count: usize,
        [group_count, group_width]: [usize; 2],
        get_word: impl Fn(usize, usize) -> u64,
    ) -> Self {
        let column_count = group_count * group_width;
        let build_pass = |first_row: usize| {
            let mask = (1 << ROWS_PER_PASS.min((1 << BLOCK_BITS) - first_row)) - 1;
            let rows = (first_row..row_count).step_by(1 << BLOCK_BITS);
            let mut words = Vec::with_capacity(rows.len() * column_count);
            for row in rows {
                let has_next_word = (row / 64 + 1) * 64 < row_count;
                words.extend((0..column_count).map(|column| {
                    let high = if has_next_word { get_word(column, row / 64 + 1) } else { 0 };
                    let window = u128::from(high) << 64 | u128::from(get_word(column, row / 64));
                    (window >> (row % 64)) as u64 & mask
                }));
            }
            words
        };
        let first_rows = (0..row_count.min(1 << BLOCK_BITS)).step_by(ROWS_PER_PASS);
        let passes = first_rows.map(build_pass).collect();
        Self { backend, row_count, group_count, group_width, passes }
    }

    /// Returns, for each `k` below the group width, the sum of `group_weights[g] * eq(point, i)`
    /// over the groups `g` and rows `i` in which column `k` of the group is 1. It is computed on the
    /// calling thread.
    ///
    /// # Panics
    ///
    /// Unless there is one weight per group and `2^point.len()` is at least the row count.
    pub fn evaluate_groups(&self, group_weights: &[Field], point: &[Field]) -> Vec<Field> {
        assert_eq!(group_weights.len(), self.group_count, "one weight per group");
        dispatch!(self.backend, W => self.sum_strips::<W>(group_weights, point))
    }

    fn sum_strips<W: Word>(&self, group_weights: &[Field], point: &[Field]) -> Vec<Field> {
        let (low_point, high_point) = point.split_at(point.len().min(BLOCK_BITS));
        let high = build_eq_prefix::<W>(high_point, self.row_count.div_ceil(1 << low_point.len()));
        let weights = high.iter().flat_map(|high| group_weights.iter().map(move |w| *high * w));
        let weights: Vec<Field> = weights.collect();
        let mut low = convert_to_records(&build_eq_chunks::<W>(low_point));
        low.resize(self.passes.len() * ROWS_PER_PASS, Lanes::default());

        let mut totals = vec![Field::ZERO; self.group_width];
        let groups_per_strip = STRIP_LENGTH.div_ceil(self.group_width);
        let mut sums = Vec::new();
        for (strip, weights) in weights.chunks(groups_per_strip).enumerate() {
            let start = strip * groups_per_strip * self.group_width;
            sums.clear();
            sums.resize(weights.len() * self.group_width, Lanes::default());
            for (words, low) in self.passes.iter().zip(low.as_chunks().0) {
                add_pass::<W>(&mut sums, words.get(start..).unwrap_or_default(), low);
            }
            add_weighted_sums::<W>(&mut totals, &sums, weights);
        }
        totals
    }
}

fn convert_to_records<W: Word>(chunks: &[PackedField<W>]) -> Vec<Lanes> {
    let mut records = Vec::with_capacity(chunks.len() * W::LANE_COUNT + ROWS_PER_PASS);
    W::run(
        #[inline(always)]
        || {
            for &chunk in chunks {
                split_into_records(chunk, |_, record| records.push(record));
            }
        },
    );
    records
}

/// Adds to each of `sums` the `weights` of the set bits of its word.
fn add_pass<W: Word>(sums: &mut [Lanes], words: &[u64], weights: &[Lanes; ROWS_PER_PASS]) {
    W::run(
        #[inline(always)]
        || {
            let mut tables = [[Lanes::default(); 1 << TABLE_BITS]; TABLES_PER_PASS];
            for (table, weights) in tables.iter_mut().zip(weights.chunks(TABLE_BITS)) {
                for (bit, weight) in weights.iter().enumerate() {
                    for index in 0..1 << bit {
                        table[1 << bit | index] = W::add_lanes(&table[index], weight);
                    }
                }
            }
            for (stored_sum, &word) in sums.iter_mut().zip(words) {
                let mut sum = *stored_sum;
                for (index, table) in tables.iter().enumerate() {
                    let entry = &table[(word >> (index * TABLE_BITS)) as usize % table.len()];
                    sum = W::add_lanes(&sum, entry);
                }
                *stored_sum = sum;
            }
        },
    );
}

/// Adds `weights[g] * sums[g * totals.len() + k]` to `totals[k]`.
fn add_weighted_sums<W: Word>(totals: &mut [Field], sums: &[Lanes], weights: &[Field]) {
    let (width, zero) = (totals.len(), Lanes::default());
    let groups_per_block = MAX_TERM_COUNT * W::LANE_COUNT;
    for (sums, weights) in
        sums.chunks(groups_per_block * width).zip(weights.chunks(groups_per_block))
    {
        let mut products = vec![ProductSum::<W>::zero(); width];
        for (sums, weights) in sums.chunks(W::LANE_COUNT * width).zip(weights.chunks(W::LANE_COUNT))
        {
            let weights = PackedField::from_fields(weights);
            W::run(
                #[inline(always)]
                || {
                    for (column, product) in products.iter_mut().enumerate() {
                        let limbs =
                            W::gather(|lane| sums.get(lane * width + column).unwrap_or(&zero));
                        product.add_product(join_records(limbs).reduce(), weights);
                    }
                },
            );
        }
        for (total, product) in totals.iter_mut().zip(products) {
            *total += product.convert_elements().sum::<Field>();
        }
    }
}
