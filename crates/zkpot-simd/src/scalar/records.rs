//! Field elements as records of eight limbs of radix 2^32, which add up without carries.

use super::packed::{PackedField, ProductSum};
use crate::backend::{Lanes, Word, build_array};

/// Calls `store_record(lane, record)` for each lane of `chunk`, whose integers are below 2^256.
#[inline(always)]
pub(super) fn split_into_records<W: Word>(
    chunk: PackedField<W>,
    store_record: impl FnMut(usize, Lanes),
) {
    W::scatter(change_radix(&chunk.0, 52, 32), store_record);
}

/// Converts sums of fewer than 2^31 records, which [`Word::gather`] has transposed.
#[inline(always)]
pub(super) fn join_records<W: Word>(sums: [W; 8]) -> ProductSum<W> {
    let mut limbs = build_array!(9, |i| if i < 8 { sums[i % 8] } else { W::splat(0) });
    for i in 0..8 {
        limbs[i + 1] = limbs[i + 1] + (limbs[i] >> 32);
        limbs[i] = limbs[i] & W::splat(u32::MAX.into());
    }
    ProductSum(change_radix(&limbs, 32, 52))
}

/// Regroups `limbs` of `input_bits` bits into the first `N` limbs of `output_bits` bits.
#[inline(always)]
fn change_radix<W: Word, const N: usize>(
    limbs: &[W],
    input_bits: usize,
    output_bits: usize,
) -> [W; N] {
    let get_limb = |index: usize| limbs.get(index).copied();
    build_array!(N, |i| {
        let (first, skipped_bits) = (i * output_bits / input_bits, i * output_bits % input_bits);
        let mut bits = get_limb(first).unwrap_or(W::splat(0)) >> skipped_bits as u32;
        // Neither radix is twice the other, so an output limb overlaps at most three input limbs.
        for offset in 1..3 {
            let shift = offset * input_bits - skipped_bits;
            if shift < output_bits
                && let Some(limb) = get_limb(first + offset)
            {
                bits = bits | limb << shift as u32;
            }
        }
        bits & W::splat((1 << output_bits) - 1)
    })
}
