//! Computes the commitments to the rows of tables. Tables that share series compute them once.

use std::collections::BTreeMap;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::Identity;
use rayon::prelude::*;
use zkpot_model::{
    Benchmark, CODE_COUNT, FEATURE_BITS, INPUT_UNIT, Input, InputGroup, InputKind, NetworkInputs,
    WIDE_INPUT_BITS, WIDE_INPUT_SCALE, to_code,
};
use zkpot_simd::PointList;

use super::TableKind;
use super::layout::{DIGIT_WIDTHS, LOW_CODE_BITS, SERIES_PER_FEATURE, TableLayout};
use crate::prover::generators::load_generators;

/// The number of series that the digits of a code's low part have.
const LOW_SERIES_COUNT: usize = 14;
/// An input is committed as several byte rows, with this many bits each.
const INPUT_PART_BITS: usize = 7;
/// The number of features or inputs that one task reads from each benchmark row.
const STRIP_WIDTH: usize = 16;
/// The number of benchmark rows whose inputs are computed together.
const TILE_ROW_COUNT: usize = 2048;

/// Returns the rows of the table of each of `layouts`.
pub(super) fn commit_tables(
    benchmark: &Benchmark,
    layouts: &[TableLayout],
) -> Vec<Vec<CompressedRistretto>> {
    let mut groups = BTreeMap::new();
    let commit_table = |layout: &TableLayout| {
        let committer = Committer::new(benchmark, layout);
        let mut rows = Vec::with_capacity(layout.count_rows());
        match layout.kind {
            TableKind::Codes => rows = committer.commit_codes(),
            TableKind::Inputs(options) => {
                rows.resize(1 << layout.block_bits, CompressedRistretto::identity());
                for group in options.iter_groups() {
                    // Only values are computed with more precision. Other wide inputs are multiples.
                    let is_wide = options.is_wide && group == InputGroup::Values;
                    let points = groups
                        .entry((group as u8, is_wide, layout.block_bits))
                        .or_insert_with(|| committer.commit_group(group, is_wide));
                    let scale = if options.is_wide == is_wide { 1 } else { WIDE_INPUT_SCALE };
                    let encode = |&point: &_| double_point(point, scale.ilog2()).compress();
                    rows.par_extend(points.par_iter().map(encode));
                }
            }
        }
        rows.resize(layout.count_rows(), CompressedRistretto::identity());
        let labels = committer.commit_labels();
        rows[layout.get_label_series() << layout.block_bits..][..labels.len()]
            .copy_from_slice(&labels);
        rows
    };
    layouts.iter().map(commit_table).collect()
}

/// Commits to series in the blocks of one layout. Results are ordered by series, then by block.
struct Committer<'a> {
    benchmark: &'a Benchmark,
    layout: &'a TableLayout,
    generators: &'static PointList,
}

/// For each block, a list of rows of bytes with one entry for each column.
struct ByteBlocks(Vec<Vec<Vec<u8>>>);

impl ByteBlocks {
    /// Each of `paddings` fills one byte row of each block.
    fn new(layout: &TableLayout, paddings: impl Iterator<Item = u8>) -> Self {
        let rows = paddings.map(|padding| vec![padding; layout.column_count]).collect();
        Self(vec![rows; 1 << layout.block_bits])
    }

    /// Writes the entries of benchmark row `row_index`, one to each byte row.
    fn write_entries(&mut self, row_index: usize, entries: impl Iterator<Item = u8>) {
        let block_bits = self.0.len().trailing_zeros();
        let mut rows = self.0[row_index % (1 << block_bits)].iter_mut();
        entries.for_each(|entry| {
            rows.next().expect("there is a byte row for each entry")[row_index >> block_bits] =
                entry;
        });
    }

    /// Returns the points that `commit` yields for each block, interleaved.
    fn commit_blocks<T: Copy + Send>(self, commit: impl Fn(&[Vec<u8>]) -> Vec<T> + Sync) -> Vec<T> {
        let blocks: Vec<_> = self.0.par_iter().map(|rows| commit(rows)).collect();
        (0..blocks[0].len())
            .flat_map(|index| blocks.iter().map(move |block| block[index]))
            .collect()
    }
}

impl<'a> Committer<'a> {
    fn new(benchmark: &'a Benchmark, layout: &'a TableLayout) -> Self {
        Self { benchmark, layout, generators: load_generators(layout.column_count) }
    }

    fn commit_labels(&self) -> Vec<CompressedRistretto> {
        let mut blocks = ByteBlocks::new(self.layout, [0].into_iter());
        for (row_index, &label) in self.benchmark.get_labels().iter().enumerate() {
            blocks.write_entries(row_index, [label.into()].into_iter());
        }
        self.generators.commit_byte_rows(&blocks.0.concat(), 1)
    }

    /// The last series of each feature is zero.
    fn commit_codes(&self) -> Vec<CompressedRistretto> {
        let commit_strip = |start: usize| {
            let features = start..self.benchmark.get_feature_count().min(start + STRIP_WIDTH);
            let mut blocks = ByteBlocks::new(self.layout, (0..2 * features.len()).map(|_| 0));
            for (row_index, row) in self.benchmark.iter_rows().enumerate() {
                let codes = row[features.clone()].iter().map(|&cell| to_code(cell));
                let split_code =
                    |code: u16| [code as u8 % (1 << LOW_CODE_BITS), (code >> LOW_CODE_BITS) as u8];
                blocks.write_entries(row_index, codes.flat_map(split_code));
            }
            blocks.commit_blocks(|rows| {
                // The digits of the low part have the widths of the first two of the high part.
                let sums = self.generators.commit_indicators(rows, &DIGIT_WIDTHS[2..]);
                let join_parts = |[low, high]: &[Vec<_>; 2]| {
                    let mut series = [&low[..LOW_SERIES_COUNT], high].concat();
                    series.resize(SERIES_PER_FEATURE, CompressedRistretto::identity());
                    series
                };
                sums.as_chunks().0.iter().flat_map(join_parts).collect()
            })
        };
        let starts = (0..self.benchmark.get_feature_count()).into_par_iter().step_by(STRIP_WIDTH);
        starts.flat_map_iter(commit_strip).collect()
    }

    fn commit_group(&self, group: InputGroup, is_wide: bool) -> Vec<RistrettoPoint> {
        let inputs = NetworkInputs::from_group(self.benchmark.get_schema(), group, is_wide);
        if matches!(group, InputGroup::Categories | InputGroup::MissingFlags) {
            let columns = inputs.get_inputs().chunk_by(|a, b| a.column_index == b.column_index);
            let sets: Vec<_> = columns.flat_map(|column| column.chunks(u8::MAX.into())).collect();
            let strips = sets.par_chunks(STRIP_WIDTH);
            return strips.flat_map_iter(|sets| self.commit_indicators(sets)).collect();
        }
        let indexes = (0..inputs.get_inputs().len()).into_par_iter().chunks(STRIP_WIDTH);
        indexes
            .flat_map_iter(|indexes| self.commit_numbers(&inputs.select_inputs(indexes)))
            .collect()
    }

    /// Each of `sets` has indicators of distinct codes of one column, so they share a byte row.
    fn commit_indicators(&self, sets: &[&[Input]]) -> Vec<RistrettoPoint> {
        let number_codes = |set: &&[Input]| {
            let mut numbers = vec![0; CODE_COUNT];
            for (input, number) in set.iter().zip(1..=u8::MAX) {
                let InputKind::Indicator(code) = input.kind else {
                    unreachable!("the group has only indicators")
                };
                numbers[usize::from(code)] = number;
            }
            (set[0].column_index, numbers)
        };
        let columns: Vec<_> = sets.iter().map(number_codes).collect();
        let mut blocks = ByteBlocks::new(self.layout, sets.iter().map(|_| 0));
        for (row_index, row) in self.benchmark.iter_rows().enumerate() {
            let get_number =
                |(index, numbers): &(usize, Vec<u8>)| numbers[usize::from(to_code(row[*index]))];
            blocks.write_entries(row_index, columns.iter().map(get_number));
        }
        let number_bits = sets.iter().map(|set| set.len().ilog2() as usize + 1).fold(0, usize::max);
        blocks.commit_blocks(|rows| {
            let sums = self.generators.commit_indicators(rows, &[number_bits]);
            let sums = sums.iter().zip(sets).flat_map(|(sums, set)| &sums[..set.len()]);
            sums.map(|sum| double_point(decompress_point(sum), INPUT_UNIT.ilog2())).collect()
        })
    }

    /// Commits to each input plus an offset that makes it nonnegative, and subtracts the offset.
    fn commit_numbers(&self, inputs: &NetworkInputs) -> Vec<RistrettoPoint> {
        let offset_bits = if inputs.is_wide() { WIDE_INPUT_BITS } else { FEATURE_BITS - 1 };
        let part_count = (offset_bits as usize + 1).div_ceil(INPUT_PART_BITS);
        let split_input = |input: i32| {
            let value = input + (1 << offset_bits);
            let shifts = (0..part_count).map(|part| part * INPUT_PART_BITS);
            shifts.map(move |shift| (value >> shift) as u8 % (1 << INPUT_PART_BITS))
        };
        let (input_count, row_count) = (inputs.get_inputs().len(), self.benchmark.get_row_count());
        let mut blocks =
            ByteBlocks::new(self.layout, (0..input_count).flat_map(|_| split_input(0)));
        for start in (0..row_count).step_by(TILE_ROW_COUNT) {
            let rows = start..row_count.min(start + TILE_ROW_COUNT);
            let values = inputs.compute_benchmark_rows(self.benchmark, rows.clone());
            for (row_index, row) in rows.zip(values.chunks(input_count)) {
                blocks.write_entries(row_index, row.iter().flat_map(|&input| split_input(input)));
            }
        }
        let ones = [vec![1; self.layout.column_count]];
        let generator_sum = decompress_point(&self.generators.commit_byte_rows(&ones, 1)[0]);
        let offset = double_point(generator_sum, offset_bits);
        let join_parts = |parts: &[CompressedRistretto]| {
            let add_part = |sum, part| double_point(sum, INPUT_PART_BITS as u32) + part;
            parts.iter().rev().map(decompress_point).fold(RistrettoPoint::identity(), add_part)
                - offset
        };
        blocks.commit_blocks(|rows| {
            let parts = self.generators.commit_byte_rows(rows, INPUT_PART_BITS);
            parts.chunks(part_count).map(join_parts).collect()
        })
    }
}

fn decompress_point(point: &CompressedRistretto) -> RistrettoPoint {
    point.decompress().expect("a computed commitment has a valid encoding")
}

/// Returns `2^count point`.
pub(super) fn double_point(point: RistrettoPoint, count: u32) -> RistrettoPoint {
    (0..count).fold(point, |sum, _| sum + sum)
}
