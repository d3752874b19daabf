//! Bucket accumulation, the inner loop of row commitments and multi-scalar multiplication.
//!
//! Each lane has its own buckets, so one point can be added to eight of them without a conflict.

use super::coordinate::Unreduced;
use super::point::{AffinePoints, Point};
use crate::backend::{LANE_COUNT, LaneMask, Lanes, Word, build_array};

/// How many additions ahead of its use a bucket is prefetched.
const PREFETCH_DISTANCE: usize = 2;

/// The 20 limbs of one point, padded to whole words.
type Bucket = [Lanes; 3];

/// One addition of a point to a bucket of every lane.
#[derive(Clone, Copy)]
pub(super) struct BucketUpdate {
    pub bucket_indices: [u16; LANE_COUNT],
    pub point_index: u32,
    /// The lanes that subtract the point.
    pub negative_lanes: LaneMask,
}

pub(super) struct Buckets(Vec<[Bucket; LANE_COUNT]>);

impl Buckets {
    /// Creates `bucket_count` buckets per lane that hold the identity.
    pub fn new<W: Word>(bucket_count: usize) -> Self {
        let mut buckets = Self(vec![Default::default()]);
        buckets.store(&[0; LANE_COUNT], &Point::<W>::identity());
        buckets.0.resize(bucket_count, buckets.0[0]);
        buckets
    }

    /// Applies `updates`. If `IS_SIGNED` is false, their `negative_lanes` are not read.
    pub fn accumulate<W: Word, const IS_SIGNED: bool>(
        &mut self,
        points: &[AffinePoints],
        updates: &[BucketUpdate],
    ) {
        W::run(
            #[inline(always)]
            || {
                for (position, update) in updates.iter().enumerate() {
                    if let Some(later_update) = updates.get(position + PREFETCH_DISTANCE) {
                        self.prefetch::<W>(&later_update.bucket_indices);
                    }
                    let index = update.point_index as usize;
                    let addend = points[index / LANE_COUNT].load_lane::<W>(index % LANE_COUNT);
                    let negative_lanes = if IS_SIGNED { update.negative_lanes } else { 0 };
                    let sum = self.load(&update.bucket_indices).add_affine(&addend, negative_lanes);
                    self.store(&update.bucket_indices, &sum);
                }
            },
        );
    }

    /// Returns the bucket at `index` of every lane.
    pub fn get_bucket<W: Word>(&self, index: usize) -> Point<W> {
        W::run(
            #[inline(always)]
            || self.load(&[index as u16; LANE_COUNT]),
        )
    }

    #[inline(always)]
    fn prefetch<W: Word>(&self, indices: &[u16; LANE_COUNT]) {
        for (lane, &index) in indices.iter().enumerate() {
            for part in &self.0[usize::from(index)][lane] {
                W::prefetch(part);
            }
        }
    }

    #[inline(always)]
    fn load<W: Word>(&self, indices: &[u16; LANE_COUNT]) -> Point<W> {
        let buckets = build_array!(LANE_COUNT, |lane| &self.0[usize::from(indices[lane])][lane]);
        let limbs = build_array!(3, |part| {
            W::transpose(build_array!(LANE_COUNT, |lane| W::load(&buckets[lane][part])))
        });
        let limbs = limbs.as_flattened();
        let [x, y, z, t] =
            build_array!(4, |axis| Unreduced(build_array!(5, |i| limbs[5 * axis + i])));
        Point { x, y, z, t }
    }

    #[inline(always)]
    fn store<W: Word>(&mut self, indices: &[u16; LANE_COUNT], point: &Point<W>) {
        let limbs = [point.x.0, point.y.0, point.z.0, point.t.0, [W::splat(0); 5]];
        let limbs = limbs.as_flattened();
        let parts = build_array!(3, |part| {
            W::transpose(build_array!(LANE_COUNT, |i| limbs[LANE_COUNT * part + i]))
        });
        for (lane, &index) in indices.iter().enumerate() {
            self.0[usize::from(index)][lane] = build_array!(3, |part| parts[part][lane].to_lanes());
        }
    }
}
