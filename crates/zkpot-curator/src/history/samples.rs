//! Recognizes an earlier benchmark in a file whose rows have other hashes: because they are
//! rounded, have one changed column, or belong to another schema.
//!
//! Rows are compared on the coarsest grid on which few rows of the new file share a cell. That
//! share is also the probability that an unrelated row falls into an occupied cell.

use std::collections::{BTreeSet, HashMap};
use std::hash::{DefaultHasher, Hasher};

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::BenchmarkDigest;
use zkpot_model::{
    Benchmark, CODE_COUNT, FEATURE_BITS, FeatureColumn, FeatureSchema, MISSING_CODE, to_code,
};

use crate::row_matching::{self, is_same_column};
use crate::share::Share;
use crate::transposition::iterate_columns;

const SAMPLE_ROW_COUNT: usize = 64;
const MAX_COLLISION_SHARE: f64 = 0.15;
/// Chance exceeds this G statistic once in 10^11 comparisons. Five years have 10^6 for each file.
const MIN_MATCH_STATISTIC: f64 = 45.0;

/// The rows of a file that are looked up in a complete benchmark.
const PROBE_ROW_COUNT: usize = 4096;
/// The share of unrelated rows that can fall into a cell with exactly one row. It is at most 1/e at
/// any density, and about the collision share on a sparse grid.
const MAX_SINGLE_MATCH_SHARE: Share = Share { count: 368_000, total: 1_000_000 };
const MAX_SPARSE_SINGLE_MATCH_SHARE: Share = Share { count: 250_000, total: 1_000_000 };

/// Evenly spaced rows of one benchmark.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sample {
    pub name: String,
    pub schema_digest: [u8; 32],
    pub rows: Vec<Vec<i16>>,
}

impl Sample {
    pub fn new(name: String, benchmark: &Benchmark) -> Self {
        let step = benchmark.get_row_count().div_ceil(SAMPLE_ROW_COUNT);
        let rows = benchmark.iter_rows().step_by(step).map(Vec::from).collect();
        Self { name, schema_digest: benchmark.get_schema().get_digest(), rows }
    }
}

/// A column that the schemas of the samples and of the new file both have.
struct SharedColumn {
    sample_index: usize,
    file_index: usize,
    is_categorical: bool,
    /// The file's code for each code of a sample.
    file_codes: Vec<u16>,
}

struct Grid {
    /// Indexes into the shared columns.
    column_indexes: Vec<usize>,
    /// The low bits of a number's code that are ignored.
    ignored_bit_count: u32,
    /// The number of rows in each cell.
    row_counts: HashMap<u64, usize>,
    collision_share: Share,
}

impl Grid {
    fn is_sparse(&self) -> bool {
        self.collision_share.get_fraction() <= MAX_COLLISION_SHARE
    }
}

impl SharedColumn {
    fn read_file_code(&self, row: &[i16]) -> u16 {
        to_code(row[self.file_index])
    }

    fn read_sample_code(&self, row: &[i16]) -> u16 {
        self.file_codes[usize::from(to_code(row[self.sample_index]))]
    }
}

/// One of the two methods of [`SharedColumn`].
type CodeReader = fn(&SharedColumn, &[i16]) -> u16;

/// Describes the share of `file` that nearly repeats rows of `benchmark`, unless chance explains it.
///
/// A sample finds a benchmark that is mostly in the file. This also finds a file that is a small
/// part of the benchmark, and one with so few values that most of its rows share a cell.
pub fn describe_copied_rows(benchmark: &Benchmark, file: &Benchmark) -> Option<String> {
    let matcher = SampleMatcher::without_grids(benchmark.get_schema(), file);
    let step = file.get_row_count().div_ceil(PROBE_ROW_COUNT);
    matcher.build_grids(benchmark, SharedColumn::read_sample_code).find_map(|grid| {
        let cells = file.iter_rows().step_by(step);
        let cells = cells.map(|row| matcher.compute_cell(&grid, row, SharedColumn::read_file_code));
        let matches =
            BTreeSet::from_iter(cells.filter(|cell| grid.row_counts.get(cell) == Some(&1)));
        let share = Share { count: matches.len(), total: file.get_row_count().div_ceil(step) };
        let limit =
            if grid.is_sparse() { MAX_SPARSE_SINGLE_MATCH_SHARE } else { MAX_SINGLE_MATCH_SHARE };
        (share.get_fraction() > limit.get_fraction() && share.differs_from(limit)).then(|| {
            let digest = BenchmarkDigest::from(benchmark.get_digest());
            format!("at least {share} of its rows nearly repeat those of benchmark {digest}")
        })
    })
}

/// Finds the samples of one schema in a new file.
pub(super) struct SampleMatcher {
    columns: Vec<SharedColumn>,
    grids: Vec<Grid>,
}

impl SampleMatcher {
    pub fn new(sample_schema: &FeatureSchema, file: &Benchmark) -> Self {
        let matcher = Self::without_grids(sample_schema, file);
        let grids = matcher.build_grids(file, SharedColumn::read_file_code).filter(Grid::is_sparse);
        Self { grids: grids.collect(), ..matcher }
    }

    fn without_grids(sample_schema: &FeatureSchema, file: &Benchmark) -> Self {
        let find_column = |(file_index, (column, codes)): (usize, (&FeatureColumn, Vec<u16>))| {
            let is_categorical = column.get_categories().is_some();
            let mut sample_columns = sample_schema.get_columns().iter().enumerate();
            let (sample_index, source) =
                sample_columns.find(|(_, source)| is_same_column(source, column))?;
            let mut is_present = vec![false; CODE_COUNT];
            codes.into_iter().for_each(|code| is_present[usize::from(code)] = true);
            let present_codes =
                (0..=MISSING_CODE).filter(|code| is_present[usize::from(*code)]).collect();
            let file_codes = (0..=MISSING_CODE)
                .map(|code| convert_code(source, column, &present_codes, code))
                .collect();
            Some(SharedColumn { sample_index, file_index, is_categorical, file_codes })
        };
        let indexes = Vec::from_iter(0..file.get_feature_count());
        let columns = file.get_schema().get_columns().iter().zip(iterate_columns(file, &indexes));
        let columns = columns.enumerate().filter_map(find_column);
        Self { columns: columns.collect(), grids: Vec::new() }
    }

    /// Returns how many rows of `sample` the file nearly has, unless chance explains them.
    pub fn match_sample(&self, sample: &Sample) -> Option<Share> {
        self.grids.iter().find_map(|grid| {
            let cells = sample
                .rows
                .iter()
                .map(|row| self.compute_cell(grid, row, SharedColumn::read_sample_code));
            let matches =
                BTreeSet::from_iter(cells.filter(|cell| grid.row_counts.contains_key(cell)));
            let share = Share { count: matches.len(), total: sample.rows.len() };
            let is_match = share.get_fraction() > MAX_COLLISION_SHARE
                && share.compute_g_statistic(grid.collision_share) > MIN_MATCH_STATISTIC;
            is_match.then_some(share)
        })
    }

    /// Returns grids over all, the even and the odd columns, so that one lacks a changed column.
    /// Each is the coarsest sparse one, or else the finest.
    fn build_grids(&self, rows: &Benchmark, read_code: CodeReader) -> impl Iterator<Item = Grid> {
        [(0, 1), (0, 2), (1, 2)].into_iter().map(move |(start, step)| {
            let mut grid = Grid {
                column_indexes: (start..self.columns.len()).step_by(step).collect(),
                ignored_bit_count: FEATURE_BITS,
                row_counts: HashMap::new(),
                collision_share: Share { count: 1, total: 1 },
            };
            while !grid.is_sparse() && grid.ignored_bit_count > 0 {
                grid.ignored_bit_count -= 1;
                grid.row_counts.clear();
                for row in rows.iter_rows() {
                    let cell = self.compute_cell(&grid, row, read_code);
                    *grid.row_counts.entry(cell).or_default() += 1;
                }
                let count = grid.row_counts.values().filter(|count| **count > 1).sum();
                grid.collision_share = Share { count, total: rows.get_row_count() };
            }
            grid
        })
    }

    fn compute_cell(&self, grid: &Grid, row: &[i16], read_code: CodeReader) -> u64 {
        let encode_code = |index: &usize| {
            let column = &self.columns[*index];
            let shift = if column.is_categorical { 0 } else { grid.ignored_bit_count };
            (read_code(column, row) >> shift).to_le_bytes()
        };
        let mut hasher = DefaultHasher::new();
        hasher.write(Vec::from_iter(grid.column_indexes.iter().map(encode_code)).as_flattened());
        hasher.finish()
    }
}

/// A number gets the nearest of `present_codes`, which rounds it as the file's values are rounded.
fn convert_code(
    source: &FeatureColumn,
    destination: &FeatureColumn,
    present_codes: &BTreeSet<u16>,
    code: u16,
) -> u16 {
    let (value, code) =
        (source.decode_value(code), row_matching::convert_code(source, destination, code));
    if source.get_categories().is_some() {
        return code;
    }
    let neighbours =
        [present_codes.range(..=code).next_back(), present_codes.range(code..MISSING_CODE).next()];
    let get_distance = |code: &u16| (destination.decode_value(*code) - value).abs();
    let nearest = neighbours
        .into_iter()
        .flatten()
        .min_by(|left, right| get_distance(left).total_cmp(&get_distance(right)));
    *nearest.unwrap_or(&code)
}
