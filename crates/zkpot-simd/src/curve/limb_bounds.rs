//! Compares the base field's arithmetic with `ark-ff` on given limbs, and checks the limb bounds
//! that the point formulas rely on.

use ark_curve25519::Fq;
use ark_ff::{AdditiveGroup, BigInteger, Field, PrimeField};

use super::coordinate::{Coordinate, Unreduced};
use crate::backend::{Backend, Lanes, Word, dispatch};
use crate::differential::{Comparison, require_match};

/// The largest limb, in radix 2^51, of an operand of a multiplication.
pub const MAX_COORDINATE_LIMB: u64 = (1 << 51) + (1 << 49) - 1;

/// The largest limb of a product before its carry pass.
const MAX_PRODUCT_LIMB: u64 = (267 << 52) - 1;

/// Compares the operations on each pair of `operands`, whose limbs must not exceed
/// [`MAX_COORDINATE_LIMB`].
pub fn compare_coordinate_arithmetic(backend: Backend, operands: &[[[u64; 5]; 2]]) -> Comparison {
    dispatch!(backend, W => operands.chunks(W::LANE_COUNT).try_for_each(compare_chunk::<W>))
}

fn compare_chunk<W: Word>(operands: &[[[u64; 5]; 2]]) -> Comparison {
    let [left, right] = [0, 1].map(|side| {
        Coordinate::<W>::load(&std::array::from_fn(|limb| {
            Lanes(std::array::from_fn(|lane| operands[lane % operands.len()][side][limb]))
        }))
    });
    let (product, square) = W::run(
        #[inline(always)]
        || (left.multiply(right), left.square()),
    );
    check_limb_bound(product, MAX_PRODUCT_LIMB)?;
    check_limb_bound(square, MAX_PRODUCT_LIMB)?;

    let values: Vec<_> = operands.iter().map(|pair| pair.map(evaluate_limbs)).collect();
    let compare_result = |actual: Coordinate<W>, compute_expected: fn(Fq, Fq) -> Fq| {
        check_limb_bound(actual.to_unreduced(), MAX_COORDINATE_LIMB)?;
        let is_equal = values.iter().zip(actual.to_encodings()).all(|(&[a, b], encoding)| {
            compute_expected(a, b).into_bigint().to_bytes_le() == encoding
        });
        require_match(is_equal, "coordinate arithmetic")
    };
    let encodings: Vec<_> = left.to_encodings().collect();
    compare_result(left, |a, _| a)?;
    compare_result(Coordinate::from_bytes(|lane| encodings[lane]), |a, _| a)?;
    compare_result(left + right, |a, b| a + b)?;
    compare_result(left - right, |a, b| a - b)?;
    compare_result(left * right, |a, b| a * b)?;
    compare_result(square.reduce(), |a, _| a * a)?;
    compare_result(left.invert(), |a, _| a.inverse().unwrap_or_default())?;
    // Five products, with the most subtractions, are the longest expression that `Unreduced` allows.
    let longest_expression = square - product - product - product - square;
    compare_result(longest_expression.reduce(), |a, b| -(a + a + a) * b)
}

fn check_limb_bound<W: Word>(value: Unreduced<W>, max_limb: u64) -> Comparison {
    let mut limbs = value.0.iter().flat_map(|word| word.to_lanes().0);
    require_match(limbs.all(|limb| limb <= max_limb), "limb bounds")
}

fn evaluate_limbs(limbs: [u64; 5]) -> Fq {
    limbs.iter().rev().fold(Fq::ZERO, |sum, &limb| sum * Fq::from(1u64 << 51) + Fq::from(limb))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reduces_limbs_of_64_bits() {
        let expected = evaluate_limbs([u64::MAX; 5]).into_bigint().to_bytes_le();
        for backend in Backend::list_supported() {
            dispatch!(backend, W => {
                let reduced = Unreduced([W::splat(u64::MAX); 5]).reduce();
                assert_eq!(check_limb_bound(reduced.to_unreduced(), MAX_COORDINATE_LIMB), Ok(()));
                assert!(reduced.to_encodings().all(|encoding| expected == encoding));
            });
        }
    }
}
