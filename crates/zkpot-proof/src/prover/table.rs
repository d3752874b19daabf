//! The operations that read the whole digit table.

use std::ops::Range;

use curve25519_dalek::ristretto::CompressedRistretto;
use rayon::prelude::*;

use super::generators::commit_digit_rows;
use super::polynomial::{Polynomial, bind_variable, iter_pairs, sum_range_checks};
use super::witness::Witness;
use crate::constraints::{Gate, Lanes, add_scaled};
use crate::field::{Field, ZERO, compute_inner_product};
use crate::layout::{LANE_BITS, LANE_COUNT, Layout};
use crate::multilinear::build_eq_table;

/// The table `D(lane, sample, plane)`.
///
/// The provided methods follow the definitions and accept any field elements as entries.
pub(crate) trait DigitTable: Sync {
    /// Returns the number of samples of `plane`; the rest are zero.
    fn get_sample_count(&self, plane: usize) -> usize;

    /// Returns `D(., sample, plane)`.
    fn get_lanes(&self, plane: usize, sample: usize) -> Lanes;

    /// Returns the Pedersen commitments to the rows of [`Layout::iter_rows`].
    fn commit_rows(&self, layout: &Layout, blindings: &[Field]) -> Vec<CompressedRistretto>;

    /// Returns `V(., sample)`, the numbers that have their base-4 digits in `planes`.
    fn compose_values(&self, planes: Range<usize>, sample: usize) -> Lanes {
        planes.rev().fold([ZERO; LANE_COUNT], |high, plane| {
            let digits = self.get_lanes(plane, sample);
            std::array::from_fn(|j| high[j] + high[j] + high[j] + high[j] + digits[j])
        })
    }

    /// Returns `sum_i weights[i] V(., i)`.
    fn sum_values(&self, planes: Range<usize>, weights: &[Field]) -> Lanes {
        let samples = weights[..self.get_sample_count(planes.start)].par_iter().enumerate();
        samples
            .with_min_len(1024)
            .map(|(i, weight)| self.compose_values(planes.clone(), i).map(|value| value * weight))
            .reduce(Lanes::default, add_lanes)
    }

    /// Returns the matrix of `sum_i weights[i] s(a, i) h(b, i)`, indexed by `[a][b]`.
    fn sum_gate_products(&self, gate: &Gate, weights: &[Field]) -> [Lanes; LANE_COUNT] {
        const CHUNK_LENGTH: usize = 1024;
        let sum_chunk = |(chunk, weights): (usize, &[Field])| {
            let mut sums = vec![Lanes::default(); LANE_COUNT];
            for (i, weight) in (chunk * CHUNK_LENGTH..).zip(weights) {
                let magnitudes = self.compose_values(gate.magnitude_planes.clone(), i);
                for (sums, sign) in sums.iter_mut().zip(self.get_lanes(gate.sign_plane, i)) {
                    add_scaled(sums, sign * weight, magnitudes.into_iter());
                }
            }
            sums
        };
        let chunks = weights[..self.get_sample_count(gate.sign_plane)].par_chunks(CHUNK_LENGTH);
        let sums: Vec<Vec<Lanes>> = chunks.enumerate().map(sum_chunk).collect();
        std::array::from_fn(|a| sums.iter().map(|sum| sum[a]).fold(Lanes::default(), add_lanes))
    }

    /// Starts the lane rounds of the range check.
    fn start_range_rounds(&self, layout: &Layout, tau: &[Field]) -> Box<dyn RangeRounds + '_> {
        let (tau_lane, tau_sample, tau_plane) = layout.split_point(tau);
        Box::new(DirectRangeRounds {
            table: self,
            tau_lane: tau_lane.to_vec(),
            sample_weights: build_eq_table(tau_sample),
            plane_weights: build_eq_table(tau_plane)[..layout.plane_count].to_vec(),
            point: Vec::new(),
        })
    }

    /// Returns the sum of the rows of [`Layout::iter_rows`], weighted by `row_weights`.
    fn combine_rows(&self, layout: &Layout, row_weights: &[Field]) -> Vec<Field> {
        let samples_per_row = layout.get_column_count() >> LANE_BITS;
        let mut sums = vec![ZERO; layout.get_column_count()];
        sums.par_chunks_mut(LANE_COUNT).enumerate().for_each(|(offset, sums)| {
            for ((plane, index), &weight) in layout.iter_rows().zip(row_weights) {
                let sample = index * samples_per_row + offset;
                if sample < self.get_sample_count(plane) {
                    add_scaled(sums, weight, self.get_lanes(plane, sample).into_iter());
                }
            }
        });
        sums
    }
}

/// The range check's part of the four lane rounds.
pub(crate) trait RangeRounds {
    /// Returns `sum_x eq(tau, x) P(D(bound challenges, t, x))` over the variables after `t`.
    fn compute_round(&self) -> Polynomial;

    fn bind_challenge(&mut self, challenge: Field);

    /// After four rounds, returns `D(lane_point, ., plane)` for each plane.
    fn take_planes(&mut self) -> Vec<Vec<Field>>;
}

fn add_lanes(left: Lanes, right: Lanes) -> Lanes {
    std::array::from_fn(|lane| left[lane] + right[lane])
}

struct DirectRangeRounds<'a, T: ?Sized> {
    table: &'a T,
    tau_lane: Vec<Field>,
    sample_weights: Vec<Field>,
    plane_weights: Vec<Field>,
    point: Vec<Field>,
}

impl<T: DigitTable + ?Sized> RangeRounds for DirectRangeRounds<'_, T> {
    fn compute_round(&self) -> Polynomial {
        let lane_weights = build_eq_table(&self.tau_lane[self.point.len() + 1..]);
        let weights: Vec<Field> =
            self.sample_weights.iter().flat_map(|e| lane_weights.iter().map(|w| *e * w)).collect();
        let sum_plane = |(plane, &plane_weight): (usize, &Field)| {
            let samples = 0..self.table.get_sample_count(plane);
            let lanes = samples.flat_map(|i| self.table.get_lanes(plane, i)).collect();
            let bound: Vec<Field> = self.point.iter().fold(lanes, |t, &r| bind_variable(&t, r));
            sum_range_checks(iter_pairs(&bound), &weights) * plane_weight
        };
        self.plane_weights.par_iter().enumerate().map(sum_plane).sum()
    }

    fn bind_challenge(&mut self, challenge: Field) {
        self.point.push(challenge);
    }

    fn take_planes(&mut self) -> Vec<Vec<Field>> {
        let lane_eq = build_eq_table(&self.point);
        let bind_plane = |plane| {
            let samples = 0..self.table.get_sample_count(plane);
            samples
                .map(|i| compute_inner_product(&self.table.get_lanes(plane, i), &lane_eq))
                .collect()
        };
        (0..self.plane_weights.len()).into_par_iter().map(bind_plane).collect()
    }
}

impl DigitTable for Witness {
    fn get_sample_count(&self, plane: usize) -> usize {
        self.planes[plane].len()
    }

    fn get_lanes(&self, plane: usize, sample: usize) -> Lanes {
        use ark_ff::MontFp;
        const DIGITS: [Field; 4] = [MontFp!("0"), MontFp!("1"), MontFp!("2"), MontFp!("3")];
        self.planes[plane][sample].map(|digit| DIGITS[usize::from(digit)])
    }

    fn commit_rows(&self, layout: &Layout, blindings: &[Field]) -> Vec<CompressedRistretto> {
        let column_count = layout.get_column_count();
        let rows = self.planes.iter().flat_map(|plane| plane.as_flattened().chunks(column_count));
        commit_digit_rows(&rows.collect::<Vec<_>>(), blindings)
    }
}
