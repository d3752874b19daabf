//! Sumcheck round polynomials.
//!
//! Pair `i` of a table `v` defines the line `v_i(t) = v[2i] + t (v[2i + 1] - v[2i])`. Polynomials in
//! `t` are returned as coefficients, the constant first.

use std::array;
use std::ops::Range;

use ark_ff::{AdditiveGroup, MontFp};
use rayon::prelude::*;

use super::packed::{MAX_TERM_COUNT, PackedField, ProductSum, convert_to_limbs};
use super::{Field, FieldVector, PaddedChunks};
use crate::backend::{Word, dispatch};

/// With `q = (d - 3/2)^2 - 5/4`, the range polynomial `d (d - 1) (d - 2) (d - 3)` is `q^2 - 1`.
const MINUS_THREE_HALVES: Field =
    MontFp!("3618502788666131106986593281521497120428558179689953803000975469142727125493");
const MINUS_FIVE_QUARTERS: Field =
    MontFp!("1809251394333065553493296640760748560214279089844976901500487734571363562746");

impl FieldVector {
    /// Returns `sum_i weights[i] * P(self_i(t))` for `P(d) = d (d - 1) (d - 2) (d - 3)`.
    pub fn compute_range_round(&self, weights: &Self) -> [Field; 5] {
        dispatch!(self.backend, W => {
            let values = self.get_chunks::<W>();
            compute_range_round(
                values.count_pair_chunks(),
                weights.get_chunks(),
                #[inline(always)]
                |index| values.load_pairs(index),
            )
        })
    }

    /// Returns `sum_i weights[i] * self_i(t) * other_i(t)`. Without `weights`, each is 1.
    pub fn compute_product_round(&self, other: &Self, weights: Option<&Self>) -> [Field; 3] {
        let [at_zero, at_one, leading] = dispatch!(self.backend, W => {
            let (left, right) = (self.get_chunks::<W>(), other.get_chunks());
            sum_blocks(left.count_pair_chunks().min(right.count_pair_chunks()), |block| {
                sum_product_block(left, right, weights.map(Self::get_chunks), block)
            })
        });
        [at_zero, at_one - at_zero - leading, leading]
    }

    /// Returns `sum_i weights[i] * self_i(t)`.
    pub fn compute_linear_round(&self, weights: &Self) -> [Field; 2] {
        let [at_zero, at_one] = dispatch!(self.backend, W => {
            let (values, weights) = (self.get_chunks::<W>(), weights.get_chunks());
            sum_blocks(values.count_pair_chunks(), |block| sum_linear_block(values, weights, block))
        });
        [at_zero, at_one - at_zero]
    }
}

fn sum_linear_block<W: Word>(
    values: PaddedChunks<W>,
    weights: PaddedChunks<W>,
    block: Range<usize>,
) -> [Field; 2] {
    let mut sums = [ProductSum::zero(); 2];
    W::run(
        #[inline(always)]
        || {
            for index in block {
                let (low, high) = values.load_pairs(index);
                sums[0].add_product(low, weights.load_chunk(index));
                sums[1].add_product(high, weights.load_chunk(index));
            }
        },
    );
    sums.map(|sum| sum.convert_products().sum())
}

fn sum_product_block<W: Word>(
    left: PaddedChunks<W>,
    right: PaddedChunks<W>,
    weights: Option<PaddedChunks<W>>,
    block: Range<usize>,
) -> [Field; 3] {
    let mut sums = [ProductSum::zero(); 3];
    W::run(
        #[inline(always)]
        || {
            for index in block {
                let (mut low, mut high) = left.load_pairs(index);
                if let Some(weights) = weights {
                    let weight = weights.load_chunk(index);
                    (low, high) = (low * weight, high * weight);
                }
                let (right_low, right_high) = right.load_pairs(index);
                sums[0].add_product(low, right_low);
                sums[1].add_product(high, right_high);
                // Each difference is below 12 l.
                sums[2].add_product(high - low, right_high - right_low);
            }
        },
    );
    sums.map(|sum| sum.convert_products().sum())
}

/// The range round of the pairs that `load_pairs` returns for `0..chunk_count`, all below `4 l`.
pub(super) fn compute_range_round<W: Word>(
    chunk_count: usize,
    weights: PaddedChunks<W>,
    load_pairs: impl Fn(usize) -> (PackedField<W>, PackedField<W>) + Sync,
) -> [Field; 5] {
    // q(t) = a (1 - t) + b t + c (t^2 - t), and `aa` is the weighted sum of a^2, and so on.
    let [aa, ab, ac, bb, bc, cc, weight_sum] =
        sum_blocks(chunk_count, |block| sum_range_block(block, weights, &load_pairs));
    // In the monomial basis, q(t) = a + m t + c t^2 with m = b - a - c.
    let (am, mc) = (ab - aa - ac, bc - ac - cc);
    let mm = (bb - ab - bc) - am - mc;
    [aa - weight_sum, am.double(), mm + ac.double(), mc.double(), cc]
}

fn sum_range_block<W: Word>(
    block: Range<usize>,
    weights: PaddedChunks<W>,
    load_pairs: &impl Fn(usize) -> (PackedField<W>, PackedField<W>),
) -> [Field; 7] {
    let [shift, offset] = [MINUS_THREE_HALVES, MINUS_FIVE_QUARTERS].map(convert_to_limbs);
    let (mut sums, mut weight_sum) = ([ProductSum::zero(); 6], ProductSum::zero());
    W::run(
        #[inline(always)]
        || {
            let (shift, offset) = (PackedField::splat(&shift), PackedField::splat(&offset));
            for index in block {
                let ((low, high), weight) = (load_pairs(index), weights.load_chunk(index));
                let a = (low + shift).square() + offset;
                let b = (high + shift).square() + offset;
                let c = (high - low).square();
                let (weighted_a, weighted_b, weighted_c) = (weight * a, weight * b, weight * c);
                sums[0].add_product(weighted_a, a);
                sums[1].add_product(weighted_a, b);
                sums[2].add_product(weighted_a, c);
                sums[3].add_product(weighted_b, b);
                sums[4].add_product(weighted_b, c);
                sums[5].add_product(weighted_c, c);
                weight_sum.add_element(weight);
            }
        },
    );
    array::from_fn(|index| match sums.get(index) {
        Some(sum) => sum.convert_products().sum(),
        None => weight_sum.convert_elements().sum(),
    })
}

/// Adds the results of `sum_block` over blocks of `0..chunk_count` that fit a [`ProductSum`].
pub(super) fn sum_blocks<const N: usize>(
    chunk_count: usize,
    sum_block: impl Fn(Range<usize>) -> [Field; N] + Sync,
) -> [Field; N] {
    (0..chunk_count)
        .into_par_iter()
        .step_by(MAX_TERM_COUNT)
        .map(|start| sum_block(start..chunk_count.min(start + MAX_TERM_COUNT)))
        .reduce(|| [Field::ZERO; N], |left, right| array::from_fn(|i| left[i] + right[i]))
}
