//! A network's inputs on all rows of a benchmark, a few inputs at a time.

use std::borrow::Cow;
use std::ops::Range;

use zkpot_model::{Architecture, Benchmark, InputOptions, NetworkInputs};

use crate::benchmark_sums::{BLOCK_BITS, BenchmarkSums, compute_input_limbs, sum_columns};
use crate::field::Field;

/// The most bytes of an [`InputCache`].
const MAX_CACHED_INPUT_LENGTH: usize = 1 << 30;
/// The number of inputs whose cells fill one cache line of each row.
const INPUT_STRIP_WIDTH: usize = 32;

/// The inputs of a network, in strips that are computed on demand unless the benchmark caches them.
pub(super) struct InputStrips<'a> {
    benchmark: &'a Benchmark,
    plain_inputs: Option<&'a [i16]>,
    pub strips: Vec<(Range<usize>, NetworkInputs)>,
}

impl<'a> InputStrips<'a> {
    /// With `uses_plain_inputs`, the benchmark may build and keep a copy of its inputs.
    pub fn new(benchmark: &'a Benchmark, options: InputOptions, uses_plain_inputs: bool) -> Self {
        let inputs = NetworkInputs::new(benchmark.get_schema(), options);
        let count = inputs.get_inputs().len();
        let is_plain = uses_plain_inputs || benchmark.get_schema().get_format_version() == 1;
        let plain_inputs =
            (is_plain && options.is_default()).then(|| benchmark.get_plain_inputs()).flatten();
        let width = if plain_inputs.is_some() { count } else { INPUT_STRIP_WIDTH };
        let ranges = (0..count).step_by(width).map(|start| start..count.min(start + width));
        let strips = ranges.map(|range| (range.clone(), inputs.select_inputs(range))).collect();
        Self { benchmark, plain_inputs, strips }
    }

    pub fn compute_limbs(&self, inputs: &NetworkInputs, rows: Range<usize>) -> Vec<Cow<'a, [i16]>> {
        let width = inputs.get_inputs().len();
        match self.plain_inputs {
            Some(values) => vec![values[rows.start * width..rows.end * width].into()],
            None => compute_input_limbs(self.benchmark, inputs, rows),
        }
    }
}

/// The inputs that a prover keeps between its two passes over them.
#[derive(Default)]
pub(crate) struct InputCache {
    /// Whether the benchmark itself keeps them.
    pub(super) has_plain_inputs: bool,
    /// Otherwise, the limbs of the first strips, on all rows.
    pub(super) strips: Vec<Vec<Cow<'static, [i16]>>>,
}

impl InputCache {
    /// Returns about the most bytes of the cache, and of one strip beyond its limit.
    pub fn bound_bytes(architecture: &Architecture, row_count: usize) -> usize {
        let limb_count = 1 + usize::from(architecture.get_input_options().is_wide);
        let (input_count, input_bytes) =
            (architecture.get_input_count(), size_of::<i16>() * limb_count * row_count);
        (input_count * input_bytes)
            .min(MAX_CACHED_INPUT_LENGTH + 3 * INPUT_STRIP_WIDTH * input_bytes)
    }

    /// Returns the cache, and the result of `BenchmarkSums::sum_features`.
    pub fn sum_features(
        benchmark: &Benchmark,
        options: InputOptions,
        point: &[Field],
    ) -> (Self, Vec<Field>) {
        let (source, row_count) =
            (InputStrips::new(benchmark, options, true), benchmark.get_row_count());
        if source.plain_inputs.is_some() {
            let cache = Self { has_plain_inputs: true, strips: Vec::new() };
            return (cache, benchmark.sum_features(options, point));
        }
        let (mut cache, mut sums) = (Self::default(), Vec::new());
        for (range, inputs) in &source.strips {
            let limbs = source.compute_limbs(inputs, 0..row_count);
            let blocks = (0..row_count).step_by(1 << BLOCK_BITS).map(|start| {
                select_rows(&limbs, range.len(), start..row_count.min(start + (1 << BLOCK_BITS)))
            });
            sums.extend(sum_columns(blocks, range.len(), point));
            if size_of::<i16>() * limbs.len() * range.end * row_count <= MAX_CACHED_INPUT_LENGTH {
                cache.strips.push(limbs.into_iter().map(|limb| limb.into_owned().into()).collect());
            }
        }
        (cache, sums)
    }
}

pub(super) fn select_rows<'a>(
    limbs: &'a [Cow<[i16]>],
    width: usize,
    rows: Range<usize>,
) -> Vec<Cow<'a, [i16]>> {
    limbs.iter().map(|limb| limb[rows.start * width..rows.end * width].into()).collect()
}
