//! [`Word::sum_subsets`] with tables in registers, which needs a tenth of the loads.
//!
//! A register holds one byte of the entries of four tables, each for four rows. One permutation looks
//! up all four for 16 columns, and one dot product adds them to those columns' sums of that byte.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::IfmaWord;
use crate::backend::intrinsics::call_intrinsic;
use crate::backend::subset_sums::{BitTile, TILE_COLUMN_COUNT, TILE_ROW_COUNT, TileRow};
use crate::backend::{Lanes, Word, build_array};

/// The 32 bytes of a weight are summed in parts, whose tables fit the L1 cache.
const PART_COUNT: usize = 4;
const BYTES_PER_PART: usize = 8;

/// For each word of a tile's column, the tables of the low and of the high nibbles of its bytes.
type PartTables = [[[Lanes; BYTES_PER_PART]; 2]; TILE_ROW_COUNT / 32];
/// For each byte of a part, the 32-bit sums of the first and of the last 16 columns of a tile.
type PartSums = [[IfmaWord; 2]; BYTES_PER_PART];

pub(super) fn sum_with_permutations(rows: &[TileRow], sums: &mut [[Lanes; TILE_COLUMN_COUNT]]) {
    let mut tables = vec![PartTables::default(); PART_COUNT];
    let mut byte_sums = vec![[[[IfmaWord::splat(0); 2]; BYTES_PER_PART]; PART_COUNT]; sums.len()];
    for (tiles, weights) in rows {
        build_tables(&mut tables, weights);
        for (part, tables) in tables.iter().enumerate() {
            for (sums, tile) in byte_sums.iter_mut().zip(*tiles) {
                add_tile(&mut sums[part], tile, tables);
            }
        }
    }
    sums.iter_mut().zip(&byte_sums).for_each(|(sums, byte_sums)| join_bytes(sums, byte_sums));
}

/// Adds to each 32-bit lane of `sums` the products of its four bytes in `unsigned` and `signed`.
#[inline(always)]
fn add_byte_products(sums: IfmaWord, unsigned: IfmaWord, signed: IfmaWord) -> IfmaWord {
    IfmaWord(call_intrinsic!(_mm512_dpbusd_epi32, sums.0, unsigned.0, signed.0))
}

/// A sum of four weights is below 2^256, so the last byte has no carry.
fn build_tables(tables: &mut [PartTables], weights: &[Lanes; TILE_ROW_COUNT]) {
    // Byte `k` of 32-bit lane `subset` is bit `k` of `subset`.
    let spread_bits = |subset: usize| (subset as u64 * 0x20_4081) & 0x0101_0101;
    let subsets = Lanes(std::array::from_fn(|i| spread_bits(2 * i) | spread_bits(2 * i + 1) << 32));
    IfmaWord::run(
        #[inline(always)]
        || {
            for (group, weights) in weights.as_chunks::<4>().0.iter().enumerate() {
                // Entry `[b][k]` has byte `4 k + b` of each of the four weights.
                let bytes = build_array!(4, |b| {
                    let mut word = IfmaWord::splat(0);
                    for weight in weights.iter().rev() {
                        word = word << 8
                            | IfmaWord::load(weight) >> (8 * b as u32) & IfmaWord::splat(0xff);
                    }
                    word.to_lanes()
                });
                let (word, position, nibble) = (group / 8, group / 2 % 4, group % 2);
                let mut carry = IfmaWord::splat(0);
                for (part, tables) in tables.iter_mut().enumerate() {
                    for (offset, table) in tables[word][nibble].iter_mut().enumerate() {
                        let byte = part * BYTES_PER_PART + offset;
                        let addends = IfmaWord::splat_half(bytes[byte % 4].0[byte / 4 % 8] as u32);
                        let sums = add_byte_products(carry, addends, IfmaWord::load(&subsets));
                        carry = IfmaWord(call_intrinsic!(_mm512_srli_epi32::<8>, sums.0));
                        let entries = call_intrinsic!(_mm512_cvtepi32_epi8, sums.0);
                        // SAFETY: both types are 16 bytes without padding, and every bit pattern is
                        // valid in both.
                        table.0.as_chunks_mut().0[position] =
                            unsafe { transmute::<__m128i, [u64; 2]>(entries) };
                    }
                }
            }
        },
    );
}

#[inline(never)]
#[allow(clippy::needless_range_loop, reason = "each index selects from several arrays")]
fn add_tile(stored_sums: &mut PartSums, tile: &BitTile, tables: &PartTables) {
    IfmaWord::run(
        #[inline(always)]
        || {
            let [mask, table_indexes, ones] =
                [0x0f0f_0f0f, 0x3020_1000, 0x0101_0101].map(IfmaWord::splat_half);
            let mut sums = *stored_sums;
            for (words, tables) in tile.0.iter().zip(tables) {
                IfmaWord::prefetch_address(
                    words.as_ptr().cast::<u8>().wrapping_add(size_of::<BitTile>()),
                );
                IfmaWord::prefetch_address(
                    words.as_ptr().cast::<u8>().wrapping_add(size_of::<BitTile>() + 64),
                );
                // SAFETY: both types are 128 bytes without padding, and every bit pattern is valid in both.
                let words = unsafe { transmute::<[u32; TILE_COLUMN_COUNT], [__m512i; 2]>(*words) };
                for nibble in 0..2 {
                    let indexes = build_array!(2, |half| {
                        IfmaWord(words[half]) >> (4 * nibble as u32) & mask | table_indexes
                    });
                    for byte in 0..BYTES_PER_PART {
                        let table = IfmaWord::load(&tables[nibble][byte]);
                        for half in 0..2 {
                            let entries =
                                call_intrinsic!(_mm512_permutexvar_epi8, indexes[half].0, table.0);
                            sums[byte][half] =
                                add_byte_products(sums[byte][half], IfmaWord(entries), ones);
                        }
                    }
                }
            }
            *stored_sums = sums;
        },
    );
}

fn join_bytes(sums: &mut [Lanes; TILE_COLUMN_COUNT], byte_sums: &[PartSums; PART_COUNT]) {
    let byte_sums = byte_sums.as_flattened();
    IfmaWord::run(
        #[inline(always)]
        || {
            for (half, parity) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
                let limbs = build_array!(8, |limb| {
                    let mut sum = IfmaWord::splat(0);
                    for sums in byte_sums[4 * limb..][..4].iter().rev() {
                        sum = (sum << 8)
                            + (sums[half] >> (32 * parity as u32)
                                & IfmaWord::splat(u32::MAX.into()));
                    }
                    sum
                });
                IfmaWord::scatter(limbs, |lane, record| {
                    sums[16 * half + 2 * lane + parity] = record
                });
            }
        },
    );
}
