//! The library's arithmetic, without its fixed cost per decoding.
//!
//! The library evaluates the erasure locator polynomial at all 65,536 field elements, although a code of
//! 256 pieces reads at most 512 of the values. See `journal/relay-service.md`.

use reed_solomon_simd::engine::tables::get_exp_log;
use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut,
};

use crate::MAX_PIECE_COUNT;

/// The library pads either the data or the recovery pieces to a power of two.
const MAX_POSITION_COUNT: usize = 2 * MAX_PIECE_COUNT;

/// An engine for codes of at most [`MAX_PIECE_COUNT`] pieces.
#[derive(Default)]
pub(crate) struct ShortCodeEngine(DefaultEngine);

impl Engine for ShortCodeEngine {
    fn fft(&self, data: &mut ShardsRefMut, start: usize, size: usize, used: usize, skew: usize) {
        self.0.fft(data, start, size, used, skew);
    }

    fn ifft(&self, data: &mut ShardsRefMut, start: usize, size: usize, used: usize, skew: usize) {
        self.0.ifft(data, start, size, used, skew);
    }

    fn mul(&self, blocks: &mut [[u8; 64]], factor_logarithm: GfElement) {
        self.0.mul(blocks, factor_logarithm);
    }

    /// Replaces the flag of each used position i with the logarithm of the product of i + j, over the other
    /// erased positions j.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], truncated_size: usize) {
        const MODULUS: u32 = GF_MODULUS as u32;
        // A low-rate code also flags every unused position. The product of all nonzero elements is 1, so
        // the product over the erased positions is the inverse of that over the others.
        let is_inverted = truncated_size == GF_ORDER;
        let flags = &mut erasures[..truncated_size.min(MAX_POSITION_COUNT)];
        let factors = Vec::from_iter((0..flags.len()).filter(|&j| (flags[j] == 0) == is_inverted));
        // The decoder reads no value past its last received piece.
        let used_count = flags.iter().rposition(|&flag| flag == 0).map_or(0, |last| last + 1);
        let used_count = if is_inverted { used_count } else { flags.len() };
        // The table has `GF_MODULUS` for zero, so the factor j = i adds nothing.
        let logarithms = &get_exp_log().log[..MAX_POSITION_COUNT];
        for (i, value) in flags[..used_count].iter_mut().enumerate() {
            let sum = factors.iter().map(|j| u32::from(logarithms[i ^ j])).sum::<u32>() % MODULUS;
            *value = if is_inverted { MODULUS - sum } else { sum } as GfElement;
        }
    }
}
