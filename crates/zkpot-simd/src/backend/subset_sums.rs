//! Sums of the weights of a column's set bits, by the method of Four Russians: a table holds the sum
//! of each subset of a few rows' weights, so one lookup and one addition serve that many bits.

use super::{Lanes, Word};

pub(crate) const TILE_ROW_COUNT: usize = 512;
pub(crate) const TILE_COLUMN_COUNT: usize = 32;

/// Entry `[k][column]` has the rows from `32 k`, the first in its least significant bit.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(crate) struct BitTile(pub [[u32; TILE_COLUMN_COUNT]; TILE_ROW_COUNT / 32]);

/// Tiles of consecutive columns, and the weights of their rows in eight limbs of radix 2^32. The
/// weights are below 2^254.
pub(crate) type TileRow<'a> = (&'a [BitTile], &'a [Lanes; TILE_ROW_COUNT]);

/// The tables of 64 rows fit the L1 cache.
const TABLE_BITS: usize = 5;
const TABLE_COUNT: usize = 64usize.div_ceil(TABLE_BITS);

/// Implements [`Word::sum_subsets`] with tables in memory.
pub(super) fn sum_with_tables<W: Word>(rows: &[TileRow], sums: &mut [[Lanes; TILE_COLUMN_COUNT]]) {
    sums.as_flattened_mut().fill(Lanes::default());
    let mut tables = [[Lanes::default(); 1 << TABLE_BITS]; TABLE_COUNT];
    W::run(
        #[inline(always)]
        || {
            for (tiles, weights) in rows {
                for (pass, weights) in weights.chunks(64).enumerate() {
                    for (table, weights) in tables.iter_mut().zip(weights.chunks(TABLE_BITS)) {
                        for (bit, weight) in weights.iter().enumerate() {
                            for index in 0..1 << bit {
                                table[1 << bit | index] = W::add_lanes(&table[index], weight);
                            }
                        }
                    }
                    for (sums, tile) in sums.iter_mut().zip(*tiles) {
                        // A pass reads too little of each tile for the processor to prefetch the next.
                        let address = tile.0[2 * pass].as_ptr().cast::<u8>();
                        for offset in [0, 64, 128, 192] {
                            W::prefetch_address(
                                address.wrapping_add(2 * size_of::<BitTile>() + offset),
                            );
                        }
                        let words = tile.0[2 * pass].iter().zip(&tile.0[2 * pass + 1]);
                        for (stored_sum, (&low, &high)) in sums.iter_mut().zip(words) {
                            let (mut sum, word) =
                                (*stored_sum, u64::from(high) << 32 | u64::from(low));
                            for (index, table) in tables.iter().enumerate() {
                                let subset = (word >> (index * TABLE_BITS)) as usize % table.len();
                                sum = W::add_lanes(&sum, &table[subset]);
                            }
                            *stored_sum = sum;
                        }
                    }
                }
            }
        },
    );
}
