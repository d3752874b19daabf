//! Recognizes an earlier benchmark in a file whose rows have other hashes: because they are
//! rounded, have one changed column, or belong to another schema.
//!
//! Rows are compared on the coarsest grid on which few rows of the new file share a cell. That
//! share is also the probability that an unrelated row falls into an occupied cell.

use std::collections::{BTreeSet, HashMap};
use std::hash::{DefaultHasher, Hasher};

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_model::{
    Benchmark, FEATURE_BITS, FeatureColumn, FeatureSchema, MISSING_CODE, OTHER_CATEGORY_CODE,
    to_code,
};

use crate::share::Share;

const SAMPLE_ROW_COUNT: usize = 64;
const MAX_COLLISION_SHARE: f64 = 0.15;
/// Chance exceeds this G statistic once in 10^11 comparisons. Five years have 10^6 for each file.
const MIN_MATCH_STATISTIC: f64 = 45.0;

/// Evenly spaced rows of one benchmark.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sample {
    pub name: String,
    pub schema_digest: [u8; 32],
    rows: Vec<Vec<i16>>,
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
    /// The number of the file's rows in each cell.
    row_counts: HashMap<u64, usize>,
    collision_share: Share,
}

/// Finds the samples of one schema in a new file.
pub(super) struct SampleMatcher {
    columns: Vec<SharedColumn>,
    /// Over all, the even and the odd columns, so that one lacks a changed column.
    grids: Vec<Grid>,
}

impl SampleMatcher {
    pub fn new(sample_schema: &FeatureSchema, file: &Benchmark) -> Self {
        let find_column = |(file_index, column): (usize, &FeatureColumn)| {
            let is_categorical = column.get_categories().is_some();
            let mut sample_columns = sample_schema.get_columns().iter().enumerate();
            let (sample_index, source) = sample_columns.find(|(_, source)| {
                source.name == column.name && source.get_categories().is_some() == is_categorical
            })?;
            let present_codes =
                BTreeSet::from_iter(file.iter_rows().map(|row| to_code(row[file_index])));
            let file_codes = (0..=MISSING_CODE)
                .map(|code| convert_code(source, column, &present_codes, code))
                .collect();
            Some(SharedColumn { sample_index, file_index, is_categorical, file_codes })
        };
        let columns = file.get_schema().get_columns().iter().enumerate().filter_map(find_column);
        let mut matcher = Self { columns: columns.collect(), grids: Vec::new() };
        for (start, step) in [(0, 1), (0, 2), (1, 2)] {
            let column_indexes = (start..matcher.columns.len()).step_by(step).collect();
            matcher.grids.extend(matcher.build_grid(column_indexes, file));
        }
        matcher
    }

    /// Returns how many rows of `sample` the file nearly has, unless chance explains them.
    pub fn match_sample(&self, sample: &Sample) -> Option<Share> {
        self.grids.iter().find_map(|grid| {
            let cells = sample.rows.iter().map(|row| {
                self.compute_cell(&grid.column_indexes, grid.ignored_bit_count, |column| {
                    column.file_codes[usize::from(to_code(row[column.sample_index]))]
                })
            });
            let matches =
                BTreeSet::from_iter(cells.filter(|cell| grid.row_counts.contains_key(cell)));
            let share = Share { count: matches.len(), total: sample.rows.len() };
            let is_match = share.get_fraction() > MAX_COLLISION_SHARE
                && share.compute_g_statistic(grid.collision_share) > MIN_MATCH_STATISTIC;
            is_match.then_some(share)
        })
    }

    /// Returns `None` if even exact codes of these columns do not tell the file's rows apart.
    fn build_grid(&self, column_indexes: Vec<usize>, file: &Benchmark) -> Option<Grid> {
        for ignored_bit_count in (0..FEATURE_BITS).rev() {
            let mut row_counts = HashMap::new();
            for row in file.iter_rows() {
                let get_code = |column: &SharedColumn| to_code(row[column.file_index]);
                let cell = self.compute_cell(&column_indexes, ignored_bit_count, get_code);
                *row_counts.entry(cell).or_default() += 1;
            }
            let count = row_counts.values().filter(|count| **count > 1).sum();
            let collision_share = Share { count, total: file.get_row_count() };
            if collision_share.get_fraction() <= MAX_COLLISION_SHARE {
                return Some(Grid {
                    column_indexes,
                    ignored_bit_count,
                    row_counts,
                    collision_share,
                });
            }
        }
        None
    }

    fn compute_cell(
        &self,
        column_indexes: &[usize],
        ignored_bit_count: u32,
        get_code: impl Fn(&SharedColumn) -> u16,
    ) -> u64 {
        let mut hasher = DefaultHasher::new();
        for column in column_indexes.iter().map(|index| &self.columns[*index]) {
            let shift = if column.is_categorical { 0 } else { ignored_bit_count };
            hasher.write_u16(get_code(column) >> shift);
        }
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
    if let Some(categories) = source.get_categories() {
        let Some(name) = categories.get(usize::from(code)) else { return code };
        let mut names = destination.get_categories().unwrap_or_default().iter();
        return names
            .position(|other| other == name)
            .map_or(OTHER_CATEGORY_CODE, |index| index as u16);
    }
    let value = source.decode_value(code);
    let code = destination.encode_value(value);
    let neighbours =
        [present_codes.range(..=code).next_back(), present_codes.range(code..MISSING_CODE).next()];
    let get_distance = |code: &u16| (destination.decode_value(*code) - value).abs();
    let nearest = neighbours
        .into_iter()
        .flatten()
        .min_by(|left, right| get_distance(left).total_cmp(&get_distance(right)));
    *nearest.unwrap_or(&code)
}
