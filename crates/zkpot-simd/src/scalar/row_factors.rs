//! Passes over row weights and row factors that allocate no table.

use rayon::prelude::*;

use super::packed::{PackedField, ProductSum, convert_to_limbs};
use super::rounds::sum_blocks;
use super::{Field, FieldVector, MIN_TASK_CHUNK_COUNT};
use crate::backend::{Lanes, MAX_LANE_COUNT, Word, build_array, dispatch};

impl FieldVector {
    /// Returns the sums of `self[row] * integers[row]` and of `self[row] * integers[row] * other[row]`.
    ///
    /// # Panics
    ///
    /// If the length of `integers` is not a multiple of 8.
    #[allow(clippy::modulo_one, reason = "the portable backend has one lane")]
    pub fn sum_integer_products(&self, integers: &[i32], other: &Self) -> [Field; 2] {
        assert!(integers.len().is_multiple_of(MAX_LANE_COUNT), "{} integers", integers.len());
        // A product with an integer lacks the Montgomery radix.
        let radix = ark_ff::Field::pow(&Field::from(2), [260]);
        let sums = dispatch!(self.backend, W => {
            let (weights, other) = (self.get_chunks::<W>(), other.get_chunks::<W>());
            sum_blocks(weights.0.len().min(integers.len() / W::LANE_COUNT), |block| {
                let mut sums = [ProductSum::<W>::zero(); 2];
                W::run(
                    #[inline(always)]
                    || {
                        for index in block {
                            let integers = &integers[index * W::LANE_COUNT..][..W::LANE_COUNT];
                            let magnitudes = build_array!(MAX_LANE_COUNT, |i| {
                                integers[i % W::LANE_COUNT].unsigned_abs().into()
                            });
                            let signs = integers.iter().rev().fold(0, |signs, &x| signs << 1 | u8::from(x < 0));
                            let weight = weights.0[index];
                            let negated = PackedField::splat(&[0; 5]) - weight;
                            let weight = build_array!(5, |i| weight.0[i].blend(signs, negated.0[i]));
                            let mut product = ProductSum::zero();
                            W::accumulate_product(&mut product.0, weight, [W::load(&Lanes(magnitudes))]);
                            let product = product.reduce();
                            sums[0].add_element(product);
                            sums[1].add_product(product, other.load_chunk(index));
                        }
                    },
                );
                [sums[0].convert_elements().sum(), sums[1].convert_products().sum()]
            })
        });
        sums.map(|sum| sum * radix)
    }

    /// Returns the sum of the entries.
    pub fn sum_entries(&self) -> Field {
        let [sum] = dispatch!(self.backend, W => {
            let chunks = self.get_chunks::<W>().0;
            sum_blocks(chunks.len(), |block| {
                let mut sum = ProductSum::<W>::zero();
                W::run(
                    #[inline(always)]
                    || chunks[block].iter().for_each(|&chunk| sum.add_element(chunk)),
                );
                [sum.convert_elements().sum()]
            })
        });
        sum
    }

    /// Replaces each entry by `1 + scale * entry`, and multiplies the same entry of `products` by the result.
    pub fn multiply_as_factor(&mut self, scale: Field, products: &mut Self) {
        let [scale, one] = [scale, Field::from(1)].map(convert_to_limbs);
        dispatch!(self.backend, W => {
            let factors = self.chunks.as_mut_vec::<PackedField<W>>();
            let products = products.chunks.as_mut_vec::<PackedField<W>>();
            assert_eq!(products.len(), factors.len(), "products must have one chunk per chunk of factors");
            let tasks = factors.par_chunks_mut(MIN_TASK_CHUNK_COUNT);
            tasks.zip(products.par_chunks_mut(MIN_TASK_CHUNK_COUNT)).for_each(|(factors, products)| {
                W::run(
                    #[inline(always)]
                    || {
                        for factor in &mut *factors {
                            *factor = *factor * PackedField::splat(&scale) + PackedField::splat(&one);
                        }
                        for (product, factor) in products.iter_mut().zip(factors) {
                            *product = *product * *factor;
                        }
                    },
                );
            });
        });
    }

    /// Sets the entries from `length` to zero.
    #[allow(clippy::modulo_one, reason = "the portable backend has one lane")]
    pub fn truncate(&mut self, length: usize) {
        dispatch!(self.backend, W => {
            let chunks = self.chunks.as_mut_vec::<PackedField<W>>();
            chunks.truncate(length.div_ceil(W::LANE_COUNT));
            if let Some(chunk) = chunks.get_mut(length / W::LANE_COUNT) {
                let padding_lanes = u8::MAX << (length % W::LANE_COUNT);
                W::run(
                    #[inline(always)]
                    || chunk.0 = build_array!(5, |i| chunk.0[i].blend(padding_lanes, W::splat(0))),
                );
            }
        });
    }
}
