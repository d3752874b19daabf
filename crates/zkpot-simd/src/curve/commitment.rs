//! Pedersen commitments to many rows of base-4 digits over the same generators.
//!
//! Each lane takes a stack of `k` rows. A column's `k` digits select one of `4^k` buckets, and the
//! column's generator is added to it, so one point addition commits to `k` digits. Each row's
//! commitment is then a small linear combination of the buckets.

use std::ops::Range;

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rayon::prelude::*;

use super::PointList;
use super::buckets::{BucketUpdate, Buckets, MAX_BUCKET_COUNT};
use super::point::{AffineAddend, Point};
use super::schedule::{Schedule, TILE_LENGTH};
use crate::backend::{Backend, MAX_LANE_COUNT, Word, build_array, dispatch};

/// The number of base-4 digits in a blinding factor.
const BLINDING_DIGIT_COUNT: usize = 128;
const _: () = assert!(BLINDING_DIGIT_COUNT <= TILE_LENGTH);

/// The multiples `4^i H` of a blinding generator, which turn a blinding factor into 128 more digits.
pub struct BlindingBase(PointList);

impl BlindingBase {
    /// Computes the multiples of `generator`.
    pub fn new(backend: Backend, generator: &RistrettoPoint) -> Self {
        let multiples: Vec<_> = std::iter::successors(Some(*generator), |point| {
            let doubled = point + point;
            Some(doubled + doubled)
        })
        .take(BLINDING_DIGIT_COUNT)
        .collect();
        Self(PointList::from_points(backend, &multiples))
    }
}

impl PointList {
    /// Returns `sum_j rows[i][j] * self[j] + blindings[i] * H` for every row `i`, where `H` is the
    /// generator of `blinding_base`. A row may be shorter than the list.
    ///
    /// # Panics
    ///
    /// If a digit exceeds 3, a row is longer than the list, or `blindings.len() != rows.len()`.
    pub fn commit_rows(
        &self,
        rows: &[&[u8]],
        blinding_base: &BlindingBase,
        blindings: &[Scalar],
    ) -> Vec<CompressedRistretto> {
        assert_eq!(blindings.len(), rows.len(), "blindings must have one entry per row");
        let column_count = rows.iter().map(|row| row.len()).max().unwrap_or(0);
        assert!(column_count <= self.len, "row length {column_count} exceeds {} points", self.len);
        let blinding_digits: Vec<[u8; BLINDING_DIGIT_COUNT]> = blindings
            .iter()
            .map(|scalar| std::array::from_fn(|i| scalar.as_bytes()[i / 4] >> (2 * (i % 4)) & 3))
            .collect();
        let blinding_rows: Vec<&[u8]> = blinding_digits.iter().map(|row| &row[..]).collect();
        dispatch!(self.backend, W => {
            let digits = DigitMatrix { rows, generators: self.get_chunks::<W>() };
            let generators = blinding_base.0.get_chunks();
            commit_matrices(digits, DigitMatrix { rows: &blinding_rows, generators }, column_count)
        })
    }
}

#[derive(Clone, Copy)]
struct DigitMatrix<'a, W> {
    rows: &'a [&'a [u8]],
    generators: &'a [AffineAddend<W>],
}

impl<W: Word> DigitMatrix<'_, W> {
    fn select_rows(self, rows: Range<usize>) -> Self {
        Self { rows: &self.rows[rows], ..self }
    }

    /// Adds the generators of `tile` to the buckets. Rows are assigned to lanes round-robin, and
    /// the `k`-th row of a lane is digit `k` of its bucket indices.
    fn accumulate_tile(self, buckets: &mut Buckets<W>, tile: Range<usize>) {
        let indices = W::run(
            #[inline(always)]
            || self.compute_bucket_indices(tile.clone()),
        );
        let build_update = |(offset, column): (usize, usize)| BucketUpdate {
            bucket_indices: build_array!(MAX_LANE_COUNT, |lane| indices[lane][offset]),
            point_index: column as u32,
            negative_lanes: 0,
        };
        let updates: Vec<_> = tile.enumerate().map(build_update).collect();
        buckets.accumulate::<false>(self.generators, &updates);
    }

    #[inline(always)]
    fn compute_bucket_indices(self, tile: Range<usize>) -> [[u16; TILE_LENGTH]; MAX_LANE_COUNT] {
        let mut indices = [[0; TILE_LENGTH]; MAX_LANE_COUNT];
        let mut max_digit = 0;
        for (row_index, row) in self.rows.iter().enumerate() {
            let digits = &row[tile.start.min(row.len())..tile.end.min(row.len())];
            for (index, &digit) in indices[row_index % W::LANE_COUNT].iter_mut().zip(digits) {
                *index |= u16::from(digit) << (2 * (row_index / W::LANE_COUNT));
                max_digit = max_digit.max(digit);
            }
        }
        assert!(max_digit <= 3, "digit {max_digit} exceeds 3");
        indices
    }
}

fn commit_matrices<W: Word>(
    digits: DigitMatrix<W>,
    blinding: DigitMatrix<W>,
    column_count: usize,
) -> Vec<CompressedRistretto> {
    // A level has one row per lane.
    let row_count = digits.rows.len();
    let level_count = row_count.div_ceil(W::LANE_COUNT);
    let max_height = (MAX_BUCKET_COUNT / W::LANE_COUNT).ilog(4) as usize;
    // The blinding digits go with the first tile, so there must be one.
    let schedule = Schedule::choose(1..=max_height, column_count.max(1), |height| {
        (level_count.div_ceil(height), 1 << (2 * height))
    });
    let partial_sums = schedule.run(|group, tiles| {
        let [start, end] =
            [group, group + 1].map(|group| level_count * group / schedule.group_count);
        let rows = W::LANE_COUNT * start..row_count.min(W::LANE_COUNT * end);
        let [digits, blinding] = [digits, blinding].map(|matrix| matrix.select_rows(rows.clone()));
        let index_bits = 2 * (end - start);
        let mut buckets = Buckets::new(1 << index_bits);
        for tile in tiles {
            if tile.start == 0 {
                blinding.accumulate_tile(&mut buckets, 0..BLINDING_DIGIT_COUNT);
            }
            digits.accumulate_tile(&mut buckets, tile.start..tile.end.min(column_count));
        }
        sum_buckets_by_index_bit(&buckets, 0, index_bits).1
    });
    let finish_group = |partial_sums: &Vec<Vec<Point<W>>>| {
        let sum_bit = |bit: usize| Point::sum(partial_sums.iter().map(|bit_sums| bit_sums[bit]));
        let low_bits = (0..partial_sums[0].len()).step_by(2);
        let levels = low_bits.map(|bit| Point::recompose((bit..bit + 2).map(sum_bit), 1));
        levels.flat_map(|level| level.compress()).collect::<Vec<_>>()
    };
    let mut commitments: Vec<_> = partial_sums.par_iter().flat_map_iter(finish_group).collect();
    commitments.truncate(row_count);
    commitments
}

/// For the `2^bit_count` buckets from `start`, returns their sum and, for each index bit, the sum of
/// those that have the bit set. It takes two additions per bucket.
fn sum_buckets_by_index_bit<W: Word>(
    buckets: &Buckets<W>,
    start: usize,
    bit_count: usize,
) -> (Point<W>, Vec<Point<W>>) {
    let Some(top_bit) = bit_count.checked_sub(1) else {
        return (buckets.get_bucket(start), Vec::new());
    };
    let (low_total, mut bit_sums) = sum_buckets_by_index_bit::<W>(buckets, start, top_bit);
    let (high_total, high_sums) =
        sum_buckets_by_index_bit(buckets, start + (1 << top_bit), top_bit);
    for (sum, high_sum) in bit_sums.iter_mut().zip(&high_sums) {
        *sum = sum.add_point(high_sum);
    }
    bit_sums.push(high_total);
    (low_total.add_point(&high_total), bit_sums)
}
