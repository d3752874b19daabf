//! Sets of benchmark rows, and the indexes that their bits spell.

use zkpot_simd::{TILE_LENGTH, TileBitmap};

use crate::forest::code_bitmaps::EMPTY_BITMAP;

/// Sets of rows, each as its tiles. Further tiles are empty.
#[derive(Default)]
pub(super) struct BitmapList<'a>(pub Vec<&'a [TileBitmap]>);

impl BitmapList<'_> {
    /// Fills `outputs` with `tile` of the sets from `first_index`.
    pub fn write_tile(&self, tile: usize, first_index: usize, outputs: &mut [TileBitmap]) {
        for (output, tiles) in outputs.iter_mut().zip(&self.0[first_index..]) {
            *output = *tiles.get(tile).unwrap_or(&EMPTY_BITMAP);
        }
    }

    /// Returns `tile` of the first `count` sets.
    pub fn load_tile(&self, tile: usize, count: usize) -> Vec<TileBitmap> {
        self.0[..count].iter().map(|tiles| tiles[tile]).collect()
    }
}

/// Shifts each row's index left, and sets its bit `k` if the row is in `bitmaps[k]`.
pub(super) fn append_bits(indexes: &mut [u16; TILE_LENGTH], bitmaps: &[TileBitmap]) {
    const LANE_BITS: [u16; 16] =
        [1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 2048, 4096, 8192, 16384, 32768];
    pulp::Arch::new().dispatch(
        #[inline(always)]
        || {
            for (word, stored) in indexes.as_chunks_mut::<16>().0.iter_mut().enumerate() {
                let mut lanes = *stored;
                for bitmap in bitmaps.iter().rev() {
                    let bits = u16::from_le_bytes(bitmap.as_chunks().0[word]);
                    for (lane, mask) in lanes.iter_mut().zip(LANE_BITS) {
                        *lane = *lane << 1 | u16::from(bits & mask != 0);
                    }
                }
                *stored = lanes;
            }
        },
    );
}

#[inline(always)]
pub(super) fn iter_set_bits(pattern: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(pattern), |pattern| Some(pattern & pattern.wrapping_sub(1)))
        .take_while(|&pattern| pattern != 0)
        .map(|pattern| pattern.trailing_zeros() as usize)
}
