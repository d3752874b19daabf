//! Multi-scalar multiplication by Pippenger's method, with one scalar window per lane.

use curve25519_dalek::RistrettoPoint;
use rayon::prelude::*;

use super::buckets::{BucketUpdate, Buckets, MAX_BUCKET_COUNT};
use super::point::{AffineAddend, Point};
use super::{PointList, ScalarLimbs, Schedule, assert_scalar_range};
use crate::backend::{MAX_LANE_COUNT, Word, dispatch};

/// Signed digits of a scalar below 2^253 need windows that cover this many bits.
const RECODED_BIT_COUNT: usize = 255;

/// The number of bucket updates that are prepared together.
const TILE_LENGTH: usize = 512;

/// A scalar and the index of the point that it multiplies.
pub type MsmTerm = (usize, ScalarLimbs);

impl PointList {
    /// Returns `sum scalar * self[index]` over each list of terms. Computing the sums in one call
    /// lets them share the threads.
    ///
    /// # Panics
    ///
    /// If an index is out of range or a scalar is not below 2^253.
    pub fn compute_msms<const N: usize>(&self, sums: [&[MsmTerm]; N]) -> [RistrettoPoint; N] {
        let term_count = sums.iter().map(|terms| terms.len()).max().unwrap_or(0);
        let results: Vec<_> = dispatch!(self.backend, W => {
            let max_window_bits = (2 * MAX_BUCKET_COUNT / W::LANE_COUNT).ilog2() as usize;
            let schedule = Schedule::choose(2..=max_window_bits, term_count, |window_bits| {
                (N * count_window_groups::<W>(window_bits), 1 << (window_bits - 1))
            });
            sums.par_iter().map(|terms| self.compute_msm::<W>(terms, schedule)).collect()
        });
        std::array::from_fn(|index| results[index])
    }

    fn compute_msm<W: Word>(&self, terms: &[MsmTerm], schedule: Schedule) -> RistrettoPoint {
        for (index, scalar) in terms {
            assert!(*index < self.len, "index {index} is out of range for {} points", self.len);
            assert_scalar_range(scalar);
        }
        let window_bits = schedule.window_size;
        let slice_length = terms.len().div_ceil(schedule.slice_count).max(1);
        let sum_group = |group: usize| {
            let windows = WindowGroup::new(window_bits, group * W::LANE_COUNT, W::LANE_COUNT);
            let slices = terms.par_chunks(slice_length);
            let sums: Vec<_> =
                slices.map(|terms| windows.sum_terms(self.get_chunks::<W>(), terms)).collect();
            Point::sum(sums)
        };
        let groups = (0..count_window_groups::<W>(window_bits)).into_par_iter();
        let group_sums: Vec<_> = groups.map(sum_group).collect();
        let lane_sums = Point::recompose(group_sums.into_iter(), W::LANE_COUNT * window_bits);
        let encoding = Point::recompose(lane_sums.split_lanes(), window_bits).compress().next();
        encoding.and_then(|encoding| encoding.decompress()).expect("lane 0 has a valid encoding")
    }
}

fn count_window_groups<W: Word>(window_bits: usize) -> usize {
    RECODED_BIT_COUNT.div_ceil(W::LANE_COUNT * window_bits)
}

/// Consecutive windows of the scalars, one for each lane. They span at most 128 bits.
struct WindowGroup {
    window_bits: usize,
    first_bit: usize,
    /// Has the top bit of every window set. A window of `scalar + offset`, minus that bit, is a
    /// signed digit of `scalar`.
    offset: [u64; 6],
}

impl WindowGroup {
    fn new(window_bits: usize, first_window: usize, window_count: usize) -> Self {
        let mut offset = [0; 6];
        for window in 0..first_window + window_count {
            let bit = (window + 1) * window_bits - 1;
            offset[bit / 64] |= 1 << (bit % 64);
        }
        Self { window_bits, first_bit: first_window * window_bits, offset }
    }

    fn get_max_magnitude(&self) -> usize {
        1 << (self.window_bits - 1)
    }

    #[inline(always)]
    fn recode_term<W: Word>(&self, (index, scalar): &MsmTerm) -> BucketUpdate {
        let (mut limbs, mut carry) = (self.offset, false);
        for (i, limb) in limbs.iter_mut().enumerate() {
            (*limb, carry) = limb.carrying_add(scalar.get(i).copied().unwrap_or(0), carry);
        }
        let (limb, shift) = (self.first_bit / 64, self.first_bit % 64);
        let bits = u128::from(limbs[limb] >> shift)
            | (u128::from(limbs[limb + 1]) | u128::from(limbs[limb + 2]) << 64) << (64 - shift);
        // Four windows fit 64 bits, and shifting those is faster.
        let halves = [bits as u64, (bits >> (4 * self.window_bits)) as u64];
        let bias = self.get_max_magnitude();
        let mut update = BucketUpdate {
            bucket_indices: [0; MAX_LANE_COUNT],
            point_index: *index as u32,
            negative_lanes: 0,
        };
        for lane in 0..W::LANE_COUNT {
            let window =
                (halves[lane / 4] >> (lane % 4 * self.window_bits)) as usize & (2 * bias - 1);
            update.bucket_indices[lane] = window.abs_diff(bias) as u16;
            update.negative_lanes |= u8::from(window < bias) << lane;
        }
        update
    }

    /// Returns `sum digit * point` over `terms` for the window of each lane.
    fn sum_terms<W: Word>(&self, points: &[AffineAddend<W>], terms: &[MsmTerm]) -> Point<W> {
        let mut buckets = Buckets::new(self.get_max_magnitude() + 1);
        let mut updates = Vec::with_capacity(TILE_LENGTH);
        for tile in terms.chunks(TILE_LENGTH) {
            updates.clear();
            W::run(
                #[inline(always)]
                || {
                    for term in tile {
                        updates.push(self.recode_term::<W>(term));
                    }
                },
            );
            buckets.accumulate::<true>(points, &updates);
        }
        let (mut suffix_sum, mut total) = (Point::identity(), Point::identity());
        for magnitude in (1..=self.get_max_magnitude()).rev() {
            suffix_sum = suffix_sum.add_point(&buckets.get_bucket(magnitude));
            total = total.add_point(&suffix_sum);
        }
        total
    }
}
