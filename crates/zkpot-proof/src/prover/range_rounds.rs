//! The range check's lane rounds, without a field element for every digit.
//!
//! In round `k`, a pair of table entries depends on `2^(k+1)` adjacent digits only. For `k <= 2`
//! there are at most 2^16 such patterns, so a round sums over the patterns, each with the total
//! weight of its occurrences. The last round looks its entries up.

use rayon::prelude::*;
use zkpot_simd::{Backend, DigitLookup, FieldVector, accumulate_pattern_weights};

use super::polynomial::{Polynomial, build_packed_eq_table};
use super::table::RangeRounds;
use super::witness::Witness;
use crate::field::{Field, ONE, ZERO};
use crate::layout::LANE_COUNT;
use crate::matrix::MatrixLayout;
use crate::multilinear::build_eq_table;

/// A sample's digits, four to a byte.
type PackedSample = [u8; LANE_COUNT / 4];

pub(super) struct HistogramRangeRounds {
    planes: Vec<Vec<PackedSample>>,
    plane_weights: Vec<Field>,
    sample_weights: FieldVector,
    /// For rounds 0 to 2, the weight of each pattern of 2, 4 or 8 digits.
    histograms: [Vec<Field>; 3],
}

impl HistogramRangeRounds {
    pub fn new(witness: &Witness, layout: &dyn MatrixLayout, tau: &[Field]) -> Self {
        let (tau_lane, tau_sample, tau_plane) = layout.split_point(tau);
        let planes = witness.planes.par_iter();
        let planes: Vec<Vec<_>> =
            planes.map(|plane| plane.iter().map(pack_digits).collect()).collect();
        let plane_weights = build_eq_table(tau_plane)[..planes.len()].to_vec();
        let sample_count = planes.iter().map(Vec::len).max().unwrap_or(0);
        let sample_weights = build_packed_eq_table(tau_sample, sample_count);

        let split_weight = |weight: &Field| [(ONE - tau_lane[3]) * weight, tau_lane[3] * weight];
        let eight_digits = accumulate_pattern_weights(
            &planes.iter().map(Vec::as_slice).collect::<Vec<_>>(),
            &plane_weights.iter().map(split_weight).collect::<Vec<_>>(),
            &sample_weights,
        );
        let four_digits = split_patterns(&eight_digits, tau_lane[2]);
        let two_digits = split_patterns(&four_digits, tau_lane[1]);
        Self {
            planes,
            plane_weights,
            sample_weights,
            histograms: [two_digits, four_digits, eight_digits],
        }
    }
}

impl RangeRounds for HistogramRangeRounds {
    fn compute_round(&self, point: &[Field]) -> Polynomial {
        let lookup = DigitLookup::new(Backend::select(), &build_eq_table(point));
        if let Some(histogram) = self.histograms.get(point.len()) {
            let halves = (0..=u8::MAX).take(histogram.len().isqrt());
            let pairs: Vec<[u8; 2]> = halves
                .clone()
                .flat_map(|high| halves.clone().map(move |low| [low, high]))
                .collect();
            let weights = FieldVector::from_fields(Backend::select(), histogram);
            return Polynomial::new(&lookup.compute_range_round(pairs.as_flattened(), &weights));
        }
        let sum_plane = |(plane, &plane_weight): (&Vec<PackedSample>, &Field)| {
            let coefficients =
                lookup.compute_range_round(plane.as_flattened(), &self.sample_weights);
            Polynomial::new(&coefficients) * plane_weight
        };
        self.planes.par_iter().zip(&self.plane_weights).map(sum_plane).sum()
    }

    fn bind_lanes(&self, lane_point: &[Field]) -> Vec<FieldVector> {
        let lookup = DigitLookup::new(Backend::select(), &build_eq_table(lane_point));
        self.planes.par_iter().map(|plane| lookup.evaluate_groups(plane.as_flattened())).collect()
    }
}

fn pack_digits(digits: &[u8; LANE_COUNT]) -> PackedSample {
    std::array::from_fn(|byte| {
        let word = u32::from_le_bytes(digits.as_chunks().0[byte]);
        (word | word >> 6 | word >> 12 | word >> 18) as u8
    })
}

/// Returns the histogram of the patterns' halves. A low half has `1 - coordinate` of its pattern's
/// weight, and a high half has the rest.
fn split_patterns(histogram: &[Field], coordinate: Field) -> Vec<Field> {
    let half_count = histogram.len().isqrt();
    let sum_weights = |half: usize| {
        let as_low = histogram[half..].iter().step_by(half_count).fold(ZERO, |sum, w| sum + w);
        let as_high: Field = histogram[half * half_count..][..half_count].iter().sum();
        as_low + coordinate * (as_high - as_low)
    };
    (0..half_count).into_par_iter().map(sum_weights).collect()
}
