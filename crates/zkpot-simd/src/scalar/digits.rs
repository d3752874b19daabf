//! The first sumcheck rounds, which read base-4 digits instead of a table of field elements.
//!
//! Digits are packed four to a byte, the first in the least significant bits.

use ark_ff::AdditiveGroup;
use rayon::prelude::*;

use super::packed::{Limbs, PackedField, ProductSum, convert_to_limbs};
use super::rounds::compute_range_round;
use super::{Field, FieldVector};
use crate::backend::{Backend, LANE_COUNT, Lanes, Word, build_array, dispatch, propagate_carries};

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
        dispatch!(self.backend, W => FieldVector::build::<W>(
            self.backend,
            packed_digits.len().div_ceil(LANE_COUNT * self.tables.len()),
            #[inline(always)]
            |index| self.look_up_groups(packed_digits, LANE_COUNT * index, 1),
        ))
    }

    /// Equals `self.evaluate_groups(packed_digits).compute_range_round(weights)`, but does not store
    /// the values.
    pub fn compute_range_round(&self, packed_digits: &[u8], weights: &FieldVector) -> [Field; 5] {
        dispatch!(self.backend, W => compute_range_round::<W>(
            packed_digits.len().div_ceil(2 * LANE_COUNT * self.tables.len()),
            weights,
            #[inline(always)]
            |index| {
                let first_group = 2 * LANE_COUNT * index;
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
        let mut sums = [W::splat(0); LANE_COUNT];
        for (offset, table) in self.tables.iter().enumerate() {
            for (lane, sum) in sums.iter_mut().enumerate() {
                let index = (first_group + stride * lane) * self.tables.len() + offset;
                *sum = *sum + W::load(&table[usize::from(bytes.get(index).copied().unwrap_or(0))]);
            }
        }
        let limbs = W::transpose(sums);
        PackedField(propagate_carries(build_array!(5, |i| limbs[i])))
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
                let get_boundary = |task| plane.len().div_ceil(LANE_COUNT) * task / task_count;
                let chunks = get_boundary(task)..get_boundary(task + 1);
                histogram.add_samples::<W>(plane, chunks, weights.map(convert_to_limbs), sample_weights);
            }
            histogram
        };
        let histograms: Vec<_> = (0..task_count).into_par_iter().map(build_histogram).collect();
        let starts = (0..PATTERN_COUNT).into_par_iter().step_by(LANE_COUNT);
        starts.map(|start| merge_entries::<W>(&histograms, start)).collect::<Vec<_>>().into_flattened()
    })
}

/// One word per pattern, with a sum in eight limbs of radix 2^32. An update is then one addition.
struct Histogram(Vec<Lanes>);

impl Histogram {
    fn add_samples<W: Word>(
        &mut self,
        plane: &[[u8; 4]],
        chunks: std::ops::Range<usize>,
        half_weights: [Limbs; 2],
        sample_weights: &FieldVector,
    ) {
        let get_pattern = |sample: &[u8; 4], half: usize| {
            usize::from(u16::from_le_bytes([sample[2 * half], sample[2 * half + 1]]))
        };
        W::run(
            #[inline(always)]
            || {
                for index in chunks {
                    let samples = &plane[LANE_COUNT * index..];
                    for (half, half_weight) in half_weights.iter().enumerate() {
                        for later_sample in samples.iter().skip(2 * LANE_COUNT).take(LANE_COUNT) {
                            W::prefetch(&self.0[get_pattern(later_sample, half)]);
                        }
                        let weights =
                            sample_weights.load_chunk::<W>(index) * PackedField::splat(half_weight);
                        let weights = W::transpose(change_radix(&weights.0, 52, 32));
                        for (sample, weight) in samples.iter().zip(weights) {
                            let entry = &mut self.0[get_pattern(sample, half)];
                            *entry = (W::load(entry) + weight).to_lanes();
                        }
                    }
                }
            },
        );
    }
}

/// Returns the totals over `histograms` of the eight patterns from `start`.
fn merge_entries<W: Word>(histograms: &[Histogram], start: usize) -> [Field; LANE_COUNT] {
    let columns = W::run(
        #[inline(always)]
        || {
            let mut entries = [W::splat(0); LANE_COUNT];
            for histogram in histograms {
                entries =
                    build_array!(LANE_COUNT, |i| entries[i] + W::load(&histogram.0[start + i]));
            }
            let mut limbs = [W::splat(0); LANE_COUNT + 1];
            for (i, limb) in W::transpose(entries).into_iter().enumerate() {
                let sum = limbs[i] + limb;
                (limbs[i], limbs[i + 1]) = (sum & W::splat(u32::MAX.into()), sum >> 32);
            }
            change_radix(&limbs, 32, 52)
        },
    );
    ProductSum(columns).convert_elements()
}

/// Regroups limbs of `input_bits` bits into the first `N` limbs of `output_bits` bits.
#[inline(always)]
fn change_radix<W: Word, const N: usize>(limbs: &[W], input_bits: u32, output_bits: u32) -> [W; N] {
    let mut output = [W::splat(0); N];
    for (output_limb, output_start) in output.iter_mut().zip((0..).map(|i| i * output_bits)) {
        for (&limb, start) in limbs.iter().zip((0..).map(|i| i * input_bits)) {
            if start <= output_start && output_start < start + input_bits {
                *output_limb = *output_limb | limb >> (output_start - start);
            } else if output_start < start && start < output_start + output_bits {
                *output_limb = *output_limb | limb << (start - output_start);
            }
        }
        *output_limb = *output_limb & W::splat((1 << output_bits) - 1);
    }
    output
}
