//! Sums over the benchmark's rows, weighted by `eq(point, row index)`.
//!
//! These are the verifier's only steps that read every row. The weight of a row is the product of
//! a weight within its block and a weight of the block, so the inner loops multiply no two field
//! elements.

use ark_ff::PrimeField;
use zkpot_model::{Benchmark, FEATURE_BITS};

use crate::field::{Field, ZERO, reduce_wide_bytes};
use crate::multilinear::build_eq_table;

const BLOCK_BITS: usize = 10;
const LIMB_COUNT: usize = 8;
/// Makes a feature nonnegative.
const FEATURE_OFFSET: i32 = 1 << (FEATURE_BITS - 1);

/// An integer `sum_k limbs[k] * 2^(32 k)` whose carries have not been propagated.
type Limbs = [u64; LIMB_COUNT];

// A block's sum of products of a 32-bit limb and an offset feature fits a limb.
const _: () = assert!(32 + FEATURE_BITS + BLOCK_BITS as u32 <= u64::BITS);

/// Returns the weighted sum of each feature.
pub(crate) fn sum_features(benchmark: &Benchmark, point: &[Field]) -> Vec<Field> {
    let (row_weights, block_weights) = build_weight_tables(point);
    let row_limbs: Vec<Limbs> = row_weights.iter().map(split_limbs).collect();
    let feature_count = benchmark.get_feature_count();
    let blocks = benchmark.get_features().chunks(row_weights.len() * feature_count);
    let mut sums = vec![ZERO; feature_count];
    for (block, block_weight) in blocks.zip(block_weights) {
        let mut block_sums = vec![[0; LIMB_COUNT]; feature_count];
        pulp::Arch::new().dispatch(
            #[inline(always)]
            || add_block_products(&mut block_sums, block, &row_limbs),
        );
        for (sum, block_sum) in sums.iter_mut().zip(&block_sums) {
            *sum += block_weight * reduce_limbs(block_sum);
        }
    }
    let weight_sum = crate::multilinear::sum_eq_prefix(point, benchmark.get_row_count());
    let offset = weight_sum * Field::from(FEATURE_OFFSET);
    sums.into_iter().map(|sum| sum - offset).collect()
}

/// Returns the sum of the weights of the positive rows.
pub(crate) fn sum_labels(benchmark: &Benchmark, point: &[Field]) -> Field {
    let (row_weights, block_weights) = build_weight_tables(point);
    let sum_block = |labels: &[bool]| -> Field {
        labels.iter().zip(&row_weights).filter(|(label, _)| **label).map(|(_, weight)| weight).sum()
    };
    let blocks = benchmark.get_labels().chunks(row_weights.len());
    blocks.zip(block_weights).map(|(labels, block_weight)| block_weight * sum_block(labels)).sum()
}

fn build_weight_tables(point: &[Field]) -> (Vec<Field>, Vec<Field>) {
    let (low, high) = point.split_at(point.len().min(BLOCK_BITS));
    (build_eq_table(low), build_eq_table(high))
}

/// The wrapping operations cannot wrap; they omit the overflow checks that prevent vectorization.
#[inline(always)]
fn add_block_products(sums: &mut [Limbs], block: &[i16], row_limbs: &[Limbs]) {
    for (row, limbs) in block.chunks_exact(sums.len()).zip(row_limbs) {
        for (sum, &feature) in sums.iter_mut().zip(row) {
            let factor = u64::from((i32::from(feature) + FEATURE_OFFSET) as u32);
            for (sum, &limb) in sum.iter_mut().zip(limbs) {
                *sum = sum.wrapping_add(u64::from(limb as u32) * factor);
            }
        }
    }
}

fn split_limbs(value: &Field) -> Limbs {
    let words = value.into_bigint().0;
    std::array::from_fn(|index| (words[index / 2] >> (32 * (index % 2))) & 0xffff_ffff)
}

fn reduce_limbs(limbs: &Limbs) -> Field {
    let mut bytes = [0; 64];
    let mut carry = 0;
    for (word, limb) in bytes.as_chunks_mut().0.iter_mut().zip(limbs.iter().chain([&0])) {
        carry += limb;
        *word = (carry as u32).to_le_bytes();
        carry >>= 32;
    }
    reduce_wide_bytes(&bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::field::iter_powers;
    use crate::multilinear::evaluate_table;
    use crate::testing::{ValueDistribution, generate_benchmark};

    #[test]
    fn sums_match_the_multilinear_extensions() {
        let point: Vec<Field> = iter_powers(-Field::from(u128::MAX)).skip(2).take(14).collect();
        for distribution in ValueDistribution::ALL {
            for (row_count, feature_count) in [(1, 1), (1024, 3), (9001, 30)] {
                let benchmark = generate_benchmark(row_count, feature_count, distribution, 1);
                for (feature, sum) in sum_features(&benchmark, &point).into_iter().enumerate() {
                    let column: Vec<_> = benchmark.iter_rows().map(|r| r[feature].into()).collect();
                    assert_eq!(sum, evaluate_table(&column, &point));
                }
                let labels: Vec<_> = benchmark.get_labels().iter().map(|&y| y.into()).collect();
                assert_eq!(sum_labels(&benchmark, &point), evaluate_table(&labels, &point));
            }
        }
    }
}
