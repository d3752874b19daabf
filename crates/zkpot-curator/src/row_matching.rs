//! Finds the rows of one benchmark in another, which may have another schema.
//!
//! A code stands for an interval of values. Two rows match if their intervals meet in every column that
//! both schemas have, so an unedited row always matches itself.

use std::ops::RangeInclusive;

use zkpot_model::{
    Benchmark, FeatureColumn, FeatureSchema, MISSING_CODE, OTHER_CATEGORY_CODE, to_code,
};

use crate::share::Share;

/// The counts of this many distinct rows have a common divisor only if the rows were copied.
const MIN_COPIED_ROW_COUNT: usize = 16;
/// The repeated rows whose neighbours are searched. Each search reads the whole benchmark.
const MAX_SAMPLE_SIZE: usize = 64;
/// The nearest rows with which each of them is compared.
const NEIGHBOR_COUNT: usize = 8;

/// How closely distinct rows surround the repeated rows of a label. Rows recur by chance only where
/// similar rows occur too, and copies add no distinct row, so no oversampling raises either field.
pub(crate) struct Density {
    /// The fraction of them that differ from another row in at most half of the columns, rounded up.
    pub neighbor_fraction: f64,
    /// The mean probability that one of them arises from the cells that it shares with a near row,
    /// and the remaining cells of another row of its label. It is at least that of independent columns.
    pub recombination_chance: f64,
}

/// The rows of a known benchmark that have one label, indexed for the rows of one schema.
pub(crate) struct RowIndex<'a> {
    columns: Vec<SharedColumn<'a>>,
    /// In order of their codes in `columns`. If all rows were copied equally often, only the originals.
    sorted_rows: Vec<&'a [i16]>,
    /// Those that differ in `columns`.
    distinct_rows: Vec<&'a [i16]>,
}

struct SharedColumn<'a> {
    known_index: usize,
    known: &'a FeatureColumn,
    query_index: usize,
    query: &'a FeatureColumn,
    has_same_codes: bool,
}

impl<'a> RowIndex<'a> {
    pub fn new(benchmark: &'a Benchmark, query_schema: &'a FeatureSchema, label: bool) -> Self {
        let find_column = |(query_index, query): (usize, &'a FeatureColumn)| {
            let mut candidates = benchmark.get_schema().get_columns().iter().enumerate();
            let (known_index, known) =
                candidates.find(|(_, known)| is_same_column(known, query))?;
            Some(SharedColumn {
                known_index,
                known,
                query_index,
                query,
                has_same_codes: known == query,
            })
        };
        let columns =
            Vec::from_iter(query_schema.get_columns().iter().enumerate().filter_map(find_column));
        let get_codes = |row: &'a [i16]| columns.iter().map(|column| row[column.known_index]);
        let rows = benchmark.iter_rows().zip(benchmark.get_labels());
        let mut sorted_rows =
            Vec::from_iter(rows.filter(|(_, actual)| **actual == label).map(|(row, _)| row));
        sorted_rows.sort_unstable_by(|left, right| get_codes(left).cmp(get_codes(right)));
        let groups = Vec::from_iter(sorted_rows.chunk_by(|a, b| get_codes(a).eq(get_codes(b))));
        let distinct_rows = Vec::from_iter(groups.iter().map(|group| group[0]));
        let copy_count = groups.iter().map(|group| group.len()).fold(0, compute_gcd);
        if groups.len() >= MIN_COPIED_ROW_COUNT {
            sorted_rows = sorted_rows.into_iter().step_by(copy_count).collect();
        }
        Self { columns, sorted_rows, distinct_rows }
    }

    /// Returns the share of the known rows that another one matches.
    pub fn count_duplicates(&self) -> Share {
        self.count_matches(self)
    }

    /// Likewise for the rows of `other`, which indexes the same benchmark.
    pub fn count_matches(&self, other: &Self) -> Share {
        let count = other.sorted_rows.iter().filter(|row| self.contains_duplicate(row)).count();
        Share { count, total: other.sorted_rows.len() }
    }

    pub fn get_distinct_count(&self) -> usize {
        self.distinct_rows.len()
    }

    /// Samples the repeated rows. `other` indexes the other label of the same benchmark.
    pub fn estimate_density(&self, other: &Self) -> Density {
        let mut repeated_rows = self.distinct_rows.clone();
        repeated_rows.retain(|row| self.contains_duplicate(row));
        let step = repeated_rows.len().div_ceil(MAX_SAMPLE_SIZE).max(1);
        let sample = repeated_rows.iter().step_by(step);
        let densities = Vec::from_iter(sample.map(|row| self.compute_row_density(row, other)));
        let compute_mean = |get_field: fn(&Density) -> f64| {
            densities.iter().map(get_field).sum::<f64>() / densities.len().max(1) as f64
        };
        Density {
            neighbor_fraction: compute_mean(|density| density.neighbor_fraction),
            recombination_chance: compute_mean(|density| density.recombination_chance)
                .max(self.estimate_independent_chance(&repeated_rows)),
        }
    }

    /// Returns the probability that a new row matches a known one if the columns are independent, among
    /// all rows or among the repeated ones. It does not depend on how often those are repeated.
    fn estimate_independent_chance(&self, repeated_rows: &[&[i16]]) -> f64 {
        let mut probability = self.compute_collision_probability(&self.distinct_rows);
        if repeated_rows.len() > 1 {
            probability = probability.max(self.compute_collision_probability(repeated_rows));
        }
        self.distinct_rows.len() as f64 * probability
    }

    /// Returns the probability that two rows are equal if each cell is drawn from one of `rows`.
    fn compute_collision_probability(&self, rows: &[&[i16]]) -> f64 {
        let compute_column_probability = |column: &SharedColumn| {
            let mut codes = Vec::from_iter(rows.iter().map(|row| column.get_query_code(row)));
            codes.sort_unstable();
            let groups = codes.chunk_by(u16::eq);
            groups.map(|group| (group.len() as f64 / rows.len() as f64).powi(2)).sum::<f64>()
        };
        self.columns.iter().map(compute_column_probability).product()
    }

    /// `row` is one of `distinct_rows`.
    fn compute_row_density(&self, row: &[i16], other: &Self) -> Density {
        // The query schema's intervals can join distinct rows.
        if has_match(&self.columns, &self.distinct_rows, &|column| column.get_query_code(row), row)
        {
            return Density { neighbor_fraction: 1.0, recombination_chance: 1.0 };
        }
        let indexes = Vec::from_iter(self.columns.iter().map(|column| column.known_index));
        let own_rows = self.distinct_rows.iter().filter(|known| !std::ptr::eq(**known, row));
        let all_rows = own_rows.clone().chain(&other.distinct_rows);
        let mut neighbors = Vec::from_iter(all_rows.clone().map(|known| {
            (indexes.iter().filter(|index| known[**index] != row[**index]).count(), *known)
        }));
        if neighbors.len() > NEIGHBOR_COUNT {
            neighbors.select_nth_unstable_by_key(NEIGHBOR_COUNT, |(distance, _)| *distance);
            neighbors.truncate(NEIGHBOR_COUNT);
        }
        let has_cells = |known: &[i16], indexes: &[usize]| {
            indexes.iter().all(|index| known[*index] == row[*index])
        };
        let chances = neighbors.iter().map(|(_, neighbor)| {
            let (shared, remaining): (Vec<_>, Vec<_>) =
                indexes.iter().partition(|index| neighbor[**index] == row[**index]);
            match own_rows.clone().filter(|known| has_cells(known, &remaining)).count() {
                0 => 0.0,
                count => {
                    let similar_rows = all_rows.clone().filter(|known| has_cells(known, &shared));
                    (similar_rows.count() * count) as f64 / self.distinct_rows.len() as f64
                }
            }
        });
        let has_neighbor =
            neighbors.iter().any(|(distance, _)| *distance <= indexes.len().div_ceil(2));
        Density {
            neighbor_fraction: f64::from(u8::from(has_neighbor)),
            recombination_chance: chances.fold(0.0, f64::max).min(1.0),
        }
    }

    /// Returns whether a known row matches `row`, which has the query schema.
    pub fn contains_row(&self, row: &[i16]) -> bool {
        let get_code = |column: &SharedColumn| to_code(row[column.query_index]);
        has_match(&self.columns, &self.sorted_rows, &get_code, row)
    }

    /// Returns whether another known row would match the known `row`, if that had the query schema.
    /// An unrelated row matches with the same probability.
    fn contains_duplicate(&self, row: &[i16]) -> bool {
        has_match(&self.columns, &self.sorted_rows, &|column| column.get_query_code(row), row)
    }
}

fn compute_gcd(left: usize, right: usize) -> usize {
    if right == 0 { left } else { compute_gcd(right, left % right) }
}

/// Returns whether one of `sorted_rows` other than `own_row` matches the codes of `get_code`.
fn has_match(
    columns: &[SharedColumn],
    sorted_rows: &[&[i16]],
    get_code: &impl Fn(&SharedColumn) -> u16,
    own_row: &[i16],
) -> bool {
    let Some((column, later_columns)) = columns.split_first() else {
        return sorted_rows.iter().any(|row| !std::ptr::eq(*row, own_row));
    };
    let range = column.get_known_codes(get_code(column));
    let read_code = |row: &&[i16]| to_code(row[column.known_index]);
    let mut rows =
        &sorted_rows[sorted_rows.partition_point(|row| read_code(row) < *range.start())..];
    while let Some(code) = rows.first().map(read_code).filter(|code| range.contains(code)) {
        let (equal_rows, later_rows) =
            rows.split_at(rows.partition_point(|row| read_code(row) == code));
        if has_match(later_columns, equal_rows, get_code, own_row) {
            return true;
        }
        rows = later_rows;
    }
    false
}

impl SharedColumn<'_> {
    /// Returns the code that the value of `known_row` has in the query schema.
    fn get_query_code(&self, known_row: &[i16]) -> u16 {
        let code = to_code(known_row[self.known_index]);
        if self.has_same_codes { code } else { convert_code(self.known, self.query, code) }
    }

    /// Returns the codes that a value with `query_code` can have in the known benchmark.
    fn get_known_codes(&self, query_code: u16) -> RangeInclusive<u16> {
        let Self { known, query, has_same_codes, .. } = *self;
        if has_same_codes {
            return query_code..=query_code;
        }
        let convert = |code| convert_code(query, known, code);
        let is_categorical = query.get_categories().is_some();
        if is_categorical && query_code == OTHER_CATEGORY_CODE {
            return 0..=OTHER_CATEGORY_CODE;
        }
        if is_categorical || query_code == MISSING_CODE {
            return convert(query_code)..=convert(query_code);
        }
        // The first and the last code also stand for all values beyond them.
        let [min_code, max_code] = [f64::MIN, f64::MAX].map(|value| query.encode_value(value));
        let start = if query_code <= min_code { 0 } else { convert(query_code - 1) };
        let end = if query_code >= max_code { MISSING_CODE - 1 } else { convert(query_code + 1) };
        start..=end
    }
}

/// Returns whether two schemas' columns hold the same feature.
pub(crate) fn is_same_column(left: &FeatureColumn, right: &FeatureColumn) -> bool {
    left.name == right.name && left.get_categories().is_some() == right.get_categories().is_some()
}

/// Returns the code in `destination` of the most likely value that has `code` in `source`.
pub(crate) fn convert_code(source: &FeatureColumn, destination: &FeatureColumn, code: u16) -> u16 {
    let Some(categories) = source.get_categories() else {
        return destination.encode_value(source.decode_value(code));
    };
    let Some(name) = categories.get(usize::from(code)) else { return code };
    let mut names = destination.get_categories().unwrap_or_default().iter();
    names.position(|other| other == name).map_or(OTHER_CATEGORY_CODE, |index| index as u16)
}
