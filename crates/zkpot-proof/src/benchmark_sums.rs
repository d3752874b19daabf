//! Sums over the benchmark's rows, weighted by `eq(point, row index)`.
//!
//! These are the verifier's only steps that read every row. The weight of a row is the product of
//! a weight within its block and a weight of the block, so the inner loops multiply no two field
//! elements.

use ark_ff::PrimeField;
use pulp::bytemuck::cast_slice;
use pulp::{Arch, Simd, WithSimd};
use zkpot_model::{Benchmark, FEATURE_BITS};

use crate::field::{Field, ZERO};
use crate::multilinear::build_eq_table;

const LABEL_BLOCK_BITS: usize = 8;
const FEATURE_BLOCK_BITS: usize = 11;
const LIMB_BITS: usize = 29;
const LIMB_COUNT: usize = 9;
/// The number of rows that are converted to `f64` at a time.
const TILE_LENGTH: usize = 64;

/// The integer `sum_k limbs[k] * 2^(29 k)`. Limbs are integers held in `f64`, whose vector
/// multiply-add is the widest that all processors have.
type Limbs = [f64; LIMB_COUNT];

// Limbs cover a field element, and every partial sum of a block is exact in `f64`.
const _: () = assert!(LIMB_COUNT * LIMB_BITS >= Field::MODULUS_BIT_SIZE as usize);
const _: () = assert!(
    LIMB_BITS + (FEATURE_BITS as usize - 1) + FEATURE_BLOCK_BITS <= f64::MANTISSA_DIGITS as usize
);

/// Returns the weighted sum of each feature.
pub(crate) fn sum_features(benchmark: &Benchmark, point: &[Field]) -> Vec<Field> {
    let (row_weights, block_weights) = build_weight_tables(point, FEATURE_BLOCK_BITS);
    let row_limbs: Vec<Limbs> = row_weights.iter().map(split_limbs).collect();
    let feature_count = benchmark.get_feature_count();
    let blocks = benchmark.get_features().chunks(row_weights.len() * feature_count);
    let radix = Field::from(1u128 << (3 * LIMB_BITS));
    let mut sums = vec![ZERO; feature_count];
    for (features, block_weight) in blocks.zip(block_weights) {
        let block = FeatureBlock { features, feature_count, row_limbs: &row_limbs };
        for (sum, limbs) in sums.iter_mut().zip(Arch::new().dispatch(block)) {
            let parts = limbs.as_chunks().0.iter().rev().map(join_limbs);
            *sum += block_weight * parts.fold(ZERO, |high, low| high * radix + low);
        }
    }
    sums
}

/// Returns the sum of the weights of the positive rows.
pub(crate) fn sum_labels(benchmark: &Benchmark, point: &[Field]) -> Field {
    let (row_weights, block_weights) = build_weight_tables(point, LABEL_BLOCK_BITS);
    let sum_block = |labels: &[bool]| -> Field {
        labels.iter().zip(&row_weights).filter(|(label, _)| **label).map(|(_, weight)| weight).sum()
    };
    let blocks = benchmark.get_labels().chunks(row_weights.len());
    blocks.zip(block_weights).map(|(labels, block_weight)| block_weight * sum_block(labels)).sum()
}

fn build_weight_tables(point: &[Field], block_bits: usize) -> (Vec<Field>, Vec<Field>) {
    let (low, high) = point.split_at(point.len().min(block_bits));
    (build_eq_table(low), build_eq_table(high))
}

/// Computes `sum_row row_limbs[row] * features[row][feature]` for each feature, without carries.
struct FeatureBlock<'a> {
    features: &'a [i16],
    feature_count: usize,
    row_limbs: &'a [Limbs],
}

impl WithSimd for FeatureBlock<'_> {
    type Output = Vec<Limbs>;

    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) -> Vec<Limbs> {
        let vector_count = self.feature_count.div_ceil(S::F64_LANES);
        let mut sums = vec![[simd.splat_f64s(0.0); LIMB_COUNT]; vector_count];
        // A row's last vector may extend into the next row. The sums of those lanes are not used.
        let mut tile = vec![0.0; TILE_LENGTH * self.feature_count + S::F64_LANES];
        let tiles = self.features.chunks(TILE_LENGTH * self.feature_count);
        for (features, row_limbs) in tiles.zip(self.row_limbs.chunks(TILE_LENGTH)) {
            let row_limbs = &row_limbs[..features.len() / self.feature_count];
            tile.iter_mut().zip(features).for_each(|(value, &feature)| *value = feature.into());
            for (index, stored_sums) in sums.iter_mut().enumerate() {
                let rows =
                    tile[index * S::F64_LANES..].windows(S::F64_LANES).step_by(self.feature_count);
                let mut sums = *stored_sums;
                for (row, limbs) in rows.zip(row_limbs) {
                    let vector = S::as_simd_f64s(row).0[0];
                    for (sum, &limb) in sums.iter_mut().zip(limbs) {
                        *sum = simd.mul_add_e_f64s(simd.splat_f64s(limb), vector, *sum);
                    }
                }
                *stored_sums = sums;
            }
        }
        let gather_limbs = |feature: usize| {
            let (index, lane) = (feature / S::F64_LANES, feature % S::F64_LANES);
            sums[index].map(|sum| cast_slice::<_, f64>(&[sum])[lane])
        };
        (0..self.feature_count).map(gather_limbs).collect()
    }
}

fn split_limbs(value: &Field) -> Limbs {
    let [a, b, c, d] = value.into_bigint().0.map(u128::from);
    let windows = [a | b << 64, b | c << 64, c | d << 64, d];
    std::array::from_fn(|index| {
        let start = index * LIMB_BITS;
        f64::from((windows[start / 64] >> (start % 64)) as u32 & ((1 << LIMB_BITS) - 1))
    })
}

fn join_limbs(limbs: &[f64; 3]) -> Field {
    limbs.iter().rev().fold(0, |high, &low| (high << LIMB_BITS) + i128::from(low as i64)).into()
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
