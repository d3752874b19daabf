//! The first sumcheck rounds, which read base-4 digits instead of a table of field elements.
//!
//! Digits are packed four to a byte, the first in the least significant bits.

use ark_ff::AdditiveGroup;
use rayon::prelude::*;

use super::packed::{Limbs, PackedField, ProductSum, convert_to_limbs};
use super::records::{join_records, split_into_records};
use super::rounds::compute_range_round;
use super::{Field, FieldVector, PaddedChunks};
use crate::backend::{Backend, Lanes, Word, build_array, dispatch, propagate_carries};

const DIGITS_PER_BYTE: usize = 4;

/// The sum of this many table entries is below `4 l`.
const MAX_GROUP_LENGTH: usize = 4;

/// The number of patterns of eight digits.
const PATTERN_COUNT: usize = 1 << 16;

/// A task has its own 4 MiB histogram, which must be cleared and merged. These limits bound that
/// work and memory.
const MIN_HISTOGRAM_TASK_SAMPLES: usize = 1 << 16;
const MAX_HISTOGRAM_TASK_COUNT: usize = 8;

/// Evaluates one linear form on each group of 1 to 4 bytes, with one table lookup per byte.
pub struct DigitLookup {
    backend: Backend,
    /// For each byte of a group and each of its values, the limbs of its share of the form.
    tables: Vec<[Lanes; 256]>,
}

impl DigitLookup {
    /// Prepares the form `sum_k digit_weights[k] * digit_k`. A group is the fewest bytes that hold
    /// those digits.
    ///
    /// # Panics
    ///
    /// Unless there are 1 to 16 weights.
    pub fn new(backend: Backend, digit_weights: &[Field]) -> Self {
        let (count, max_count) = (digit_weights.len(), DIGITS_PER_BYTE * MAX_GROUP_LENGTH);
        assert!(
            (1..=max_count).contains(&count),
            "{count} digit_weights, expected 1 to {max_count}"
        );
        let build_table = |weights: &[Field]| {
            let mut values = [Field::ZERO; 256];
            for byte in 1..256usize {
                let digit = byte.trailing_zeros() as usize / 2;
                values[byte] =
                    values[byte - (1 << (2 * digit))] + weights.get(digit).unwrap_or(&Field::ZERO);
            }
            values.map(|value| {
                let limbs = convert_to_limbs(value);
                Lanes(std::array::from_fn(|i| limbs.get(i).copied().unwrap_or(0)))
            })
        };
        Self { backend, tables: digit_weights.chunks(DIGITS_PER_BYTE).map(build_table).collect() }
    }

    /// Returns the value of each group of `packed_digits`, which is followed by zeros.
    pub fn evaluate_groups(&self, packed_digits: &[u8]) -> FieldVector {
        dispatch!(self.backend, W => FieldVector::collect_chunks::<W>(
            self.backend,
            packed_digits.len().div_ceil(W::LANE_COUNT * self.tables.len()),
            #[inline(always)]
            |index| self.look_up_groups(packed_digits, W::LANE_COUNT * index, 1),
        ))
    }

    /// Equals `self.evaluate_groups(packed_digits).compute_range_round(weights)`, but does not store
    /// the values.
    pub fn compute_range_round(&self, packed_digits: &[u8], weights: &FieldVector) -> [Field; 5] {
        dispatch!(self.backend, W => compute_range_round::<W>(
            packed_digits.len().div_ceil(2 * W::LANE_COUNT * self.tables.len()),
            weights.get_chunks(),
            #[inline(always)]
            |index| {
                let first_group = 2 * W::LANE_COUNT * index;
                let low = self.look_up_groups(packed_digits, first_group, 2);
                (low, self.look_up_groups(packed_digits, first_group + 1, 2))
            },
        ))
    }

    #[inline(always)]
    fn look_up_groups<W: Word>(
        &self,
        bytes: &[u8],
        first_group: usize,
        stride: usize,
    ) -> PackedField<W> {
        let mut limbs = [W::splat(0); 5];
        for (offset, table) in self.tables.iter().enumerate() {
            let entries = W::gather(|lane| {
                let index = (first_group + stride * lane) * self.tables.len() + offset;
                &table[usize::from(bytes.get(index).copied().unwrap_or(0))]
            });
            limbs = build_array!(5, |i| limbs[i] + entries[i]);
        }
        PackedField(propagate_carries(limbs))
    }
}

/// Returns the total weight of each of the 2^16 patterns of eight digits. A plane has two patterns
/// per sample, and pattern `h` of sample `i` of plane `p` has the weight
/// `plane_weights[p][h] * sample_weights[i]`.
///
/// # Panics
///
/// If `plane_weights.len() != planes.len()` or there are 2^30 samples or more.
pub fn accumulate_pattern_weights(
    planes: &[&[[u8; 4]]],
    plane_weights: &[[Field; 2]],
    sample_weights: &FieldVector,
) -> Vec<Field> {
    assert_eq!(plane_weights.len(), planes.len(), "plane_weights must have one entry per plane");
    let sample_count: usize = planes.iter().map(|plane| plane.len()).sum();
    assert!(sample_count < 1 << 30, "sample_count {sample_count} would overflow the histogram");
    let task_count = (sample_count / MIN_HISTOGRAM_TASK_SAMPLES)
        .clamp(1, rayon::current_num_threads().min(MAX_HISTOGRAM_TASK_COUNT));
    dispatch!(sample_weights.backend, W => {
        let build_histogram = |task: usize| {
            let mut histogram = Histogram(vec![Lanes::default(); PATTERN_COUNT]);
            for (plane, weights) in planes.iter().zip(plane_weights) {
                let get_boundary = |task| plane.len().div_ceil(W::LANE_COUNT) * task / task_count;
                let chunks = get_boundary(task)..get_boundary(task + 1);
                histogram.add_samples::<W>(plane, chunks, weights.map(convert_to_limbs), sample_weights.get_chunks());
            }
            histogram
        };
        let histograms: Vec<_> = (0..task_count).into_par_iter().map(build_histogram).collect();
        let mut totals = vec![Field::ZERO; PATTERN_COUNT];
        totals.par_chunks_mut(W::LANE_COUNT).enumerate().for_each(|(index, totals)| {
            let sums = merge_entries::<W>(&histograms, index * W::LANE_COUNT).convert_elements();
            totals.iter_mut().zip(sums).for_each(|(total, sum)| *total = sum);
        });
        totals
    })
}

/// One sum per pattern, in eight limbs of radix 2^32, so that an update needs no carry.
struct Histogram(Vec<Lanes>);

impl Histogram {
    fn add_samples<W: Word>(
        &mut self,
        plane: &[[u8; 4]],
        chunks: std::ops::Range<usize>,
        half_weights: [Limbs; 2],
        sample_weights: PaddedChunks<W>,
    ) {
        let get_pattern = |sample: &[u8; 4], half: usize| {
            usize::from(u16::from_le_bytes([sample[2 * half], sample[2 * half + 1]]))
        };
        W::run(
            #[inline(always)]
            || {
                for index in chunks {
                    let samples = &plane[W::LANE_COUNT * index..];
                    for (half, half_weight) in half_weights.iter().enumerate() {
                        for later_sample in
                            samples.iter().skip(2 * W::LANE_COUNT).take(W::LANE_COUNT)
                        {
                            W::prefetch(&self.0[get_pattern(later_sample, half)]);
                        }
                        let weights =
                            sample_weights.load_chunk(index) * PackedField::splat(half_weight);
                        split_into_records(weights, |lane, weight| {
                            if let Some(sample) = samples.get(lane) {
                                let entry = &mut self.0[get_pattern(sample, half)];
                                *entry = W::add_lanes(entry, &weight);
                            }
                        });
                    }
                }
            },
        );
    }
}

/// Returns the totals over `histograms` of one chunk of patterns from `start`.
fn merge_entries<W: Word>(histograms: &[Histogram], start: usize) -> ProductSum<W> {
    W::run(
        #[inline(always)]
        || {
            let mut limbs = [W::splat(0); 8];
            for histogram in histograms {
                for (limb, entry) in
                    limbs.iter_mut().zip(W::gather(|lane| &histogram.0[start + lane]))
                {
                    *limb = *limb + entry;
                }
            }
            join_records(limbs)
        },
    )
}
