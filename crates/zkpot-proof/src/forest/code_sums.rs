//! The only sum over all cells of the benchmark that the verifier of a forest computes.

use ark_ff::{BigInt, MontFp};
use zkpot_model::{Benchmark, to_code};
use zkpot_simd::{Backend, BitColumns};

use super::code_bitmaps::CodeBitmaps;
use super::layout::CODE_BITS;
use crate::field::{Field, ZERO};
use crate::multilinear::build_eq_table;

/// Each half of a code selects a bucket.
const HALF_BITS: usize = CODE_BITS / 2;
/// The number of features whose buckets fit the L2 cache.
const STRIP_WIDTH: usize = 16;

/// A sum of Montgomery representations, in limbs of radix 2^32 without carries.
type Limbs = [u64; 8];

/// A benchmark's codes, in which row `i` has the weight `eq(point, i)`.
pub(crate) trait CodeSums {
    /// Returns, for each bit, the total weight of the cells whose code has that bit. A cell's weight
    /// is the product of those of its feature and its row.
    fn sum_code_bits(&self, feature_weights: &[Field], point: &[Field]) -> Vec<Field>;
}

/// The implementation of the prover and of the reference backend.
impl CodeSums for Benchmark {
    fn sum_code_bits(&self, feature_weights: &[Field], point: &[Field]) -> Vec<Field> {
        let row_weights = build_eq_table(point);
        let mut totals = vec![ZERO; CODE_BITS];
        for (strip, feature_weights) in feature_weights.chunks(STRIP_WIDTH).enumerate() {
            let mut buckets = vec![[[Limbs::default(); 1 << HALF_BITS]; 2]; feature_weights.len()];
            pulp::Arch::new().dispatch(
                #[inline(always)]
                || {
                    for (row, weight) in self.iter_rows().zip(&row_weights) {
                        let limbs = std::array::from_fn(|i| {
                            weight.0.0[i / 2] >> (i % 2 * 32) & 0xffff_ffff
                        });
                        for ([low, high], &cell) in
                            buckets.iter_mut().zip(&row[strip * STRIP_WIDTH..])
                        {
                            let code = usize::from(to_code(cell));
                            add_limbs(&mut low[code % (1 << HALF_BITS)], &limbs);
                            add_limbs(&mut high[code >> HALF_BITS], &limbs);
                        }
                    }
                },
            );
            for (halves, weight) in buckets.iter().zip(feature_weights) {
                for (bit, total) in totals.iter_mut().enumerate() {
                    let mut sum = Limbs::default();
                    let buckets = halves[bit / HALF_BITS].iter().enumerate();
                    let buckets = buckets.filter(|(index, _)| index >> (bit % HALF_BITS) & 1 == 1);
                    buckets.for_each(|(_, bucket)| add_limbs(&mut sum, bucket));
                    *total += join_limbs(&sum) * weight;
                }
            }
        }
        totals
    }
}

/// A sum of `2^20` limbs cannot wrap. The overflow check would prevent vectorization.
#[inline(always)]
fn add_limbs(sum: &mut Limbs, limbs: &Limbs) {
    *sum = std::array::from_fn(|i| sum[i].wrapping_add(limbs[i]));
}

fn join_limbs(limbs: &Limbs) -> Field {
    let radix: Field = const { MontFp!("4294967296") };
    limbs
        .iter()
        .rev()
        .fold(ZERO, |high, &low| high * radix + Field::new_unchecked(BigInt::from(low)))
}

/// Returns the bits of the codes of `benchmark` in the form that the vector kernel reads.
pub(crate) fn pack_code_bits(benchmark: &Benchmark) -> BitColumns {
    let bitmaps = CodeBitmaps::new(benchmark);
    let get_words = |column: usize, tile: usize| {
        let bitmap = bitmaps.get_bitmap(tile, column / CODE_BITS, column % CODE_BITS);
        std::array::from_fn(|word| u32::from_le_bytes(bitmap.as_chunks().0[word]))
    };
    let dimensions = [benchmark.get_feature_count(), CODE_BITS];
    BitColumns::new(Backend::select(), benchmark.get_row_count(), dimensions, get_words)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::field::iter_powers;
    use crate::multilinear::evaluate_table;
    use crate::testing::generate_code_benchmark;

    #[test]
    fn both_implementations_match_the_multilinear_extensions() {
        let values: Vec<Field> = iter_powers(-Field::from(u128::MAX)).skip(2).take(500).collect();
        for (row_count, feature_count, bits) in
            [(1, 1, 9), (512, 17, 9), (9001, 3, 14), (70, 450, 9)]
        {
            let benchmark = generate_code_benchmark(row_count, feature_count, 1);
            let (weights, point) = (&values[20..20 + feature_count], &values[..bits]);
            let evaluate_bit = |bit: usize| {
                let sum_row = |row: &[i16]| {
                    let cells = row.iter().zip(weights);
                    cells
                        .map(|(&cell, weight)| Field::from(to_code(cell) >> bit & 1) * weight)
                        .sum()
                };
                evaluate_table(&Vec::from_iter(benchmark.iter_rows().map(sum_row)), point)
            };
            let expected: Vec<_> = (0..CODE_BITS).map(evaluate_bit).collect();
            assert_eq!(benchmark.sum_code_bits(weights, point), expected);
            assert_eq!(pack_code_bits(&benchmark).evaluate_groups(weights, point), expected);
        }
    }
}
