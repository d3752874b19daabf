//! The operations that read the whole digit table.

use std::ops::Range;

use curve25519_dalek::ristretto::CompressedRistretto;
use rayon::prelude::*;
use zkpot_simd::{Backend, FieldVector, combine_integer_rows};

use super::generators::commit_digit_rows;
use super::polynomial::Polynomial;
use super::range_rounds::HistogramRangeRounds;
use super::witness::Witness;
use crate::constraints::{Gate, Lanes, add_scaled};
use crate::field::{Field, ZERO};
use crate::layout::LANE_COUNT;
use crate::matrix::MatrixLayout;

/// The number of samples, or of columns, that one task sums. Its operands fit the L1 or L2 cache.
const SAMPLES_PER_TASK: usize = 512;
const COLUMNS_PER_TASK: usize = 256;
/// The most digits of a number that [`combine_integer_rows`] accepts.
const MAX_SUMMED_DIGIT_COUNT: usize = 26;

/// The table `D(lane, sample, plane)`. `V(., sample)` denotes the numbers that have their base-4
/// digits in a range of planes.
///
/// [`Witness`] is the prover's implementation. The tests have another that follows the definitions
/// and accepts any field elements as entries.
pub(crate) trait DigitTable: Sync {
    /// Returns `D(., sample, plane)`.
    fn get_lanes(&self, plane: usize, sample: usize) -> Lanes;

    /// Returns the Pedersen commitments to the rows of [`MatrixLayout::list_rows`].
    fn commit_rows(
        &self,
        layout: &dyn MatrixLayout,
        blindings: &[Field],
    ) -> Vec<CompressedRistretto>;

    /// Returns `sum_i weights[i] V(., i)`, with one weight for each sample.
    fn sum_values(&self, planes: Range<usize>, weights: &[Field]) -> Lanes;

    /// Returns `sum_k weights[k] D(., first_sample + k, plane)`.
    fn sum_lanes(&self, plane: usize, first_sample: usize, weights: &[Field]) -> Lanes;

    /// Returns the matrix of `sum_i weights[i] s(a, i) h(b, i)`, indexed by `[a][b]`.
    fn sum_gate_products(&self, gate: &Gate, weights: &[Field]) -> Vec<Vec<Field>>;

    /// Starts the lane rounds of the range check.
    fn start_range_rounds(
        &self,
        layout: &dyn MatrixLayout,
        tau: &[Field],
    ) -> Box<dyn RangeRounds + '_>;

    /// Returns the sum of the rows of [`MatrixLayout::list_rows`], weighted by `row_weights`.
    fn combine_rows(&self, layout: &dyn MatrixLayout, row_weights: &[Field]) -> Vec<Field>;
}

/// The range check's part of the four lane rounds.
pub(crate) trait RangeRounds {
    /// Returns `sum_x eq(tau, x) P(D(point, t, x))` over the variables after `t`.
    fn compute_round(&self, point: &[Field]) -> Polynomial;

    /// Returns `D(lane_point, ., plane)` for each plane.
    fn bind_lanes(&self, lane_point: &[Field]) -> Vec<FieldVector>;
}

impl Witness {
    fn list_rows(&self, layout: &dyn MatrixLayout) -> Vec<&[u8]> {
        let column_count = 1 << layout.get_column_bits();
        self.planes.iter().flat_map(|plane| plane.as_flattened().chunks(column_count)).collect()
    }

    /// Calls `sum_block(first_sample, terms)` on blocks of the terms `(weights[i], V(., i))`, and
    /// adds the vectors that it returns. They must be linear in `V`.
    fn sum_value_blocks(
        &self,
        planes: Range<usize>,
        weights: &[Field],
        sum_block: &(impl Fn(usize, &[(&Field, &[u64])]) -> Vec<Field> + Sync),
    ) -> Vec<Field> {
        if planes.len() > MAX_SUMMED_DIGIT_COUNT {
            let middle = planes.start + MAX_SUMMED_DIGIT_COUNT;
            let mut sums = self.sum_value_blocks(planes.start..middle, weights, sum_block);
            let high_sums = self.sum_value_blocks(middle..planes.end, weights, sum_block);
            let high_weight = Field::from(1u64 << (2 * MAX_SUMMED_DIGIT_COUNT));
            add_scaled(&mut sums, high_weight, high_sums.into_iter());
            return sums;
        }
        let blocks = weights.par_chunks(SAMPLES_PER_TASK).enumerate().map(|(block, weights)| {
            let start = block * SAMPLES_PER_TASK;
            let values = self.compose_values(planes.clone(), start..start + weights.len());
            sum_block(start, &weights.iter().zip(values.chunks(LANE_COUNT)).collect::<Vec<_>>())
        });
        let add_vectors = |left: Vec<Field>, right: Vec<Field>| {
            left.into_iter().zip(right).map(|(left, right)| left + right).collect()
        };
        blocks.reduce_with(add_vectors).expect("a benchmark has at least one row")
    }

    /// Returns `V(lane, sample)` for each of `samples`, by sample and then by lane.
    fn compose_values(&self, planes: Range<usize>, samples: Range<usize>) -> Vec<u64> {
        let mut values = vec![0; samples.len() * LANE_COUNT];
        pulp::Arch::new().dispatch(
            #[inline(always)]
            || {
                for plane in self.planes[planes].iter().rev() {
                    let digits = plane[samples.clone()].as_flattened();
                    for (value, &digit) in values.iter_mut().zip(digits) {
                        *value = *value << 2 | u64::from(digit);
                    }
                }
            },
        );
        values
    }
}

impl DigitTable for Witness {
    fn get_lanes(&self, plane: usize, sample: usize) -> Lanes {
        use ark_ff::MontFp;
        const DIGITS: [Field; 4] = [MontFp!("0"), MontFp!("1"), MontFp!("2"), MontFp!("3")];
        self.planes[plane][sample].map(|digit| DIGITS[usize::from(digit)])
    }

    fn commit_rows(
        &self,
        layout: &dyn MatrixLayout,
        blindings: &[Field],
    ) -> Vec<CompressedRistretto> {
        commit_digit_rows(&self.list_rows(layout), blindings)
    }

    fn sum_values(&self, planes: Range<usize>, weights: &[Field]) -> Lanes {
        let sums = self.sum_value_blocks(planes, weights, &|_, terms| {
            combine_integer_rows(Backend::select(), terms, LANE_COUNT)
        });
        std::array::from_fn(|lane| sums[lane])
    }

    fn sum_lanes(&self, plane: usize, first_sample: usize, weights: &[Field]) -> Lanes {
        let samples = self.planes[plane][first_sample..].par_chunks(SAMPLES_PER_TASK);
        let blocks = weights.par_chunks(SAMPLES_PER_TASK).zip(samples).map(|(weights, samples)| {
            let terms: Vec<_> =
                weights.iter().zip(samples.iter().map(|lanes| &lanes[..])).collect();
            let sums = combine_integer_rows(Backend::select(), &terms, LANE_COUNT);
            std::array::from_fn(|lane| sums[lane])
        });
        blocks.reduce(Lanes::default, |left, right| {
            std::array::from_fn(|lane| left[lane] + right[lane])
        })
    }

    fn sum_gate_products(&self, gate: &Gate, weights: &[Field]) -> Vec<Vec<Field>> {
        let sums =
            self.sum_value_blocks(gate.magnitude_planes.clone(), weights, &|start, terms| {
                let signs = &self.planes[gate.sign_plane][start..];
                let mut active_terms = terms.to_vec();
                let sum_active_terms = |lane: usize| {
                    // A sign is 0 or 1. It is unpredictable, so this filter has no branch.
                    let mut count = 0;
                    for (term, signs) in terms.iter().zip(signs) {
                        active_terms[count] = *term;
                        count += usize::from(signs[lane]);
                    }
                    combine_integer_rows(Backend::select(), &active_terms[..count], LANE_COUNT)
                };
                (0..LANE_COUNT).flat_map(sum_active_terms).collect()
            });
        sums.chunks(LANE_COUNT).map(<[_]>::to_vec).collect()
    }

    fn start_range_rounds(
        &self,
        layout: &dyn MatrixLayout,
        tau: &[Field],
    ) -> Box<dyn RangeRounds + '_> {
        Box::new(HistogramRangeRounds::new(self, layout, tau))
    }

    fn combine_rows(&self, layout: &dyn MatrixLayout, row_weights: &[Field]) -> Vec<Field> {
        let rows = self.list_rows(layout);
        let mut sums = vec![ZERO; 1 << layout.get_column_bits()];
        sums.par_chunks_mut(COLUMNS_PER_TASK).enumerate().for_each(|(task, sums)| {
            let terms = row_weights.iter().zip(&rows);
            let terms: Vec<_> = terms
                .filter_map(|(weight, row)| Some((weight, row.get(task * COLUMNS_PER_TASK..)?)))
                .collect();
            sums.copy_from_slice(&combine_integer_rows(Backend::select(), &terms, sums.len()));
        });
        sums
    }
}
