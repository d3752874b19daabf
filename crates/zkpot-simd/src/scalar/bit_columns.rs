//! Multilinear extensions of columns of bits.
//!
//! Row `i` has the weight `eq(point, i) = low[i mod n] * high[i div n]`. Each block of `n` rows of a
//! column is summed with the `low` weights by table lookups, and then multiplied once.

use ark_ff::AdditiveGroup;

use super::Field;
use super::packed::{MAX_TERM_COUNT, PackedField, ProductSum};
use super::records::{join_records, split_into_records};
use super::tensors::{build_eq_chunks, build_eq_prefix};
use crate::backend::subset_sums::{BitTile, TILE_COLUMN_COUNT, TILE_ROW_COUNT};
use crate::backend::{Backend, Lanes, Word, dispatch};

/// The number of variables of `low`.
const BLOCK_BITS: usize = 12;
/// The number of groups whose sums share the lookup tables and, at a width of 14, fit the L2 cache.
const STRIP_LENGTH: usize = 7 * TILE_COLUMN_COUNT;

/// A copy of a bit matrix in the order in which the inner loop reads it. Its columns form groups of
/// equal width.
pub struct BitColumns {
    backend: Backend,
    row_count: usize,
    group_count: usize,
    group_width: usize,
    /// The blocks side by side, as rows of tiles. The last block is omitted where it has no rows.
    tile_rows: Vec<Vec<BitTile>>,
}

impl BitColumns {
    /// Copies the matrix in which `get_words(column, k)` has the rows from `512 k`, the first in the
    /// least significant bit of the first word. Bits from `row_count` on must be 0.
    pub fn new(
        backend: Backend,
        row_count: usize,
        [group_count, group_width]: [usize; 2],
        get_words: impl Fn(usize, usize) -> [u32; TILE_ROW_COUNT / 32],
    ) -> Self {
        let column_count = group_count * group_width;
        let build_tile_row = |first_row: usize| {
            let rows = (first_row..row_count).step_by(1 << BLOCK_BITS);
            let tile_count = (rows.len() * column_count).div_ceil(TILE_COLUMN_COUNT);
            let mut tiles = vec![BitTile(Default::default()); tile_count];
            let columns = rows.flat_map(|row| (0..column_count).map(move |column| (column, row)));
            for (index, (column, row)) in columns.enumerate() {
                let tile = &mut tiles[index / TILE_COLUMN_COUNT].0;
                for (words, word) in tile.iter_mut().zip(get_words(column, row / TILE_ROW_COUNT)) {
                    words[index % TILE_COLUMN_COUNT] = word;
                }
            }
            tiles
        };
        let first_rows = (0..row_count.min(1 << BLOCK_BITS)).step_by(TILE_ROW_COUNT);
        let tile_rows = first_rows.map(build_tile_row).collect();
        Self { backend, row_count, group_count, group_width, tile_rows }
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
        low.resize(self.tile_rows.len() * TILE_ROW_COUNT, Lanes::default());

        let (mut totals, mut sums) = (vec![Field::ZERO; self.group_width], Vec::new());
        for (strip, weights) in weights.chunks(STRIP_LENGTH).enumerate() {
            let start = strip * STRIP_LENGTH * self.group_width / TILE_COLUMN_COUNT;
            let tiles = self.tile_rows.iter().map(|tiles| tiles.get(start..).unwrap_or_default());
            let tile_count = (weights.len() * self.group_width).div_ceil(TILE_COLUMN_COUNT);
            sums.resize(tile_count, Default::default());
            W::sum_subsets(&Vec::from_iter(tiles.zip(low.as_chunks().0)), &mut sums);
            add_weighted_sums::<W>(&mut totals, sums.as_flattened(), weights);
        }
        totals
    }
}

fn convert_to_records<W: Word>(chunks: &[PackedField<W>]) -> Vec<Lanes> {
    let mut records = Vec::with_capacity(chunks.len() * W::LANE_COUNT);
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

/// Adds `weights[g] * sums[g * totals.len() + k]` to `totals[k]`, for the groups `g` of one strip.
fn add_weighted_sums<W: Word>(totals: &mut [Field], sums: &[Lanes], weights: &[Field]) {
    const { assert!(STRIP_LENGTH <= MAX_TERM_COUNT) };
    let (width, zero) = (totals.len(), Lanes::default());
    let mut products = vec![ProductSum::<W>::zero(); width];
    for (sums, weights) in sums.chunks(W::LANE_COUNT * width).zip(weights.chunks(W::LANE_COUNT)) {
        let weights = PackedField::from_fields(weights);
        W::run(
            #[inline(always)]
            || {
                for (column, product) in products.iter_mut().enumerate() {
                    let limbs = W::gather(|lane| sums.get(lane * width + column).unwrap_or(&zero));
                    product.add_product(join_records(limbs).reduce(), weights);
                }
            },
        );
    }
    for (total, product) in totals.iter_mut().zip(products) {
        *total += product.convert_elements().sum::<Field>();
    }
}
