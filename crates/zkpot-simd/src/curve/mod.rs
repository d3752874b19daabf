//! Lists of ristretto255 points and the prover's bulk operations on them.
//!
//! Points enter and leave curve25519-dalek only through their canonical encodings.

mod buckets;
mod commitment;
mod constants;
mod coordinate;
mod fold;
mod msm;
mod point;
mod ristretto;

use std::ops::RangeInclusive;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use rayon::prelude::*;

pub use self::commitment::BlindingBase;
pub use self::msm::MsmTerm;
use self::point::{AffinePoints, Point};
use crate::backend::{Backend, LANE_COUNT, Word, dispatch};

/// An integer below 2^253, such as a canonical scalar, in little-endian 64-bit limbs.
pub type ScalarLimbs = [u64; 4];

/// The largest number of point vectors that share one inversion.
const MAX_NORMALIZATION_BATCH: usize = 32;

/// An immutable list of ristretto255 points, stored in the form that is cheapest to add.
#[derive(Clone)]
pub struct PointList {
    backend: Backend,
    len: usize,
    chunks: Vec<AffinePoints>,
}

impl PointList {
    /// Returns the list whose point `i` is `RistrettoPoint::from_uniform_bytes(&get_seed(i))`.
    pub fn from_uniform_bytes(
        backend: Backend,
        point_count: usize,
        get_seed: impl Fn(usize) -> [u8; 64] + Sync,
    ) -> Self {
        let get_seeds = |chunk: usize| {
            std::array::from_fn(|lane| get_seed((LANE_COUNT * chunk + lane).min(point_count - 1)))
        };
        Self::map_seeds(backend, point_count, &get_seeds)
    }

    /// Not generic, so that the curve code is compiled in this crate alone.
    fn map_seeds(
        backend: Backend,
        point_count: usize,
        get_seeds: &(dyn Fn(usize) -> [[u8; 64]; LANE_COUNT] + Sync),
    ) -> Self {
        dispatch!(backend, W => Self::build(backend, point_count, |chunk| {
            Point::<W>::from_uniform_bytes(&get_seeds(chunk))
        }))
    }

    /// Converts `points` from curve25519-dalek.
    pub fn from_points(backend: Backend, points: &[RistrettoPoint]) -> Self {
        dispatch!(backend, W => Self::build(backend, points.len(), |chunk| {
            Point::<W>::from_dalek(&points[LANE_COUNT * chunk..])
        }))
    }

    /// Returns the canonical encodings of the points.
    pub fn compress(&self) -> Vec<CompressedRistretto> {
        let compress_chunk =
            |chunk: &AffinePoints| dispatch!(self.backend, W => chunk.load_point::<W>().compress());
        let mut encodings: Vec<_> = self.chunks.par_iter().flat_map_iter(compress_chunk).collect();
        encodings.truncate(self.len);
        encodings
    }

    /// Returns the number of points.
    pub fn get_point_count(&self) -> usize {
        self.len
    }

    /// Collects `len` points, of which `compute_chunk(i)` returns the eight from index `8 i`.
    fn build<W: Word>(
        backend: Backend,
        len: usize,
        compute_chunk: impl Fn(usize) -> Point<W> + Sync,
    ) -> Self {
        let mut chunks = vec![AffinePoints::default(); len.div_ceil(LANE_COUNT)];
        let batch_length =
            (chunks.len() / (4 * rayon::current_num_threads())).clamp(1, MAX_NORMALIZATION_BATCH);
        chunks.par_chunks_mut(batch_length).enumerate().for_each(|(index, batch)| {
            let points: Vec<_> =
                (index * batch_length..).take(batch.len()).map(&compute_chunk).collect();
            batch.copy_from_slice(&AffinePoints::from_points(&points));
        });
        Self { backend, len, chunks }
    }
}

fn assert_scalar_range(scalar: &ScalarLimbs) {
    assert!(scalar[3] >> 61 == 0, "scalar must be below 2^253");
}

/// How a bucket method is divided into parallel tasks. A task has its own buckets, and adds one
/// slice of the points to them for one group of eight windows.
#[derive(Clone, Copy)]
struct Schedule {
    window_size: usize,
    group_count: usize,
    slice_count: usize,
}

impl Schedule {
    /// The cost of creating and summing one bucket, in point additions.
    const BUCKET_COST: usize = 3;

    /// Returns the schedule that finishes first on the current thread pool. `count_work` maps a
    /// window size to the number of groups and the number of buckets per lane.
    fn choose(
        window_sizes: RangeInclusive<usize>,
        point_count: usize,
        count_work: impl Fn(usize) -> (usize, usize),
    ) -> Self {
        let thread_count = rayon::current_num_threads();
        let candidates = window_sizes.flat_map(|window_size| {
            let (group_count, bucket_count) = count_work(window_size);
            (1..=thread_count).map(move |slice_count| {
                let task_cost =
                    point_count.div_ceil(slice_count) + Self::BUCKET_COST * bucket_count;
                let duration = (group_count * slice_count).div_ceil(thread_count) * task_cost;
                (duration, Self { window_size, group_count, slice_count })
            })
        });
        candidates.min_by_key(|(duration, _)| *duration).expect("window_sizes is not empty").1
    }
}
