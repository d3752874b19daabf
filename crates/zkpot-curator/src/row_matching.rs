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
/// The known rows from which a share of matches is estimated.
const MAX_SAMPLE_SIZE: usize = 1 << 14;

/// The rows of a known benchmark that have one label, indexed for the rows of one schema.
pub(crate) struct RowIndex<'a> {
    columns: Vec<SharedColumn<'a>>,
    /// In order of their codes in `columns`. If all rows were copied equally often, only the originals.
    sorted_rows: Vec<&'a [i16]>,
    /// Those that differ in `columns`.
    distinct_rows: Vec<&'a [i16]>,
    /// The share of `distinct_rows` that `sorted_rows` has more than once.
    repeated: Share,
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
        let copy_count = if groups.len() >= MIN_COPIED_ROW_COUNT { copy_count } else { 1 };
        let count = groups.iter().filter(|group| group.len() > copy_count).count();
        let repeated = Share { count, total: groups.len() };
        let sorted_rows = sorted_rows.into_iter().step_by(copy_count).collect();
        Self { columns, sorted_rows, distinct_rows, repeated }
    }

    /// Returns the share of the rows of `other` that another row of this index matches.
    /// `other` indexes the same benchmark.
    pub fn estimate_matches(&self, other: &Self) -> Share {
        let total = other.sorted_rows.len();
        let sample = other.sorted_rows.iter().step_by(total.div_ceil(MAX_SAMPLE_SIZE).max(1));
        let sample_size = sample.len();
        let count = sample.filter(|row| self.contains_duplicate(row)).count();
        Share::from_fraction(Share { count, total: sample_size }.get_fraction(), total)
    }

    /// Returns the share of the distinct rows that occur more than once.
    pub fn get_repeated_share(&self) -> Share {
        self.repeated
    }

    /// Returns the codes of the distinct rows, for each shared column.
    pub fn list_distinct_columns(&self) -> Vec<Vec<u16>> {
        let mut columns = vec![Vec::new(); self.columns.len()];
        for row in &self.distinct_rows {
            for (codes, column) in columns.iter_mut().zip(&self.columns) {
                codes.push(to_code(row[column.known_index]));
            }
        }
        columns
    }

    /// Returns the known codes that match `row`, which has the query schema, for each shared column.
    pub fn list_code_ranges(&self, row: &[i16]) -> Vec<RangeInclusive<u16>> {
        let columns = self.columns.iter();
        columns.map(|column| column.get_known_codes(to_code(row[column.query_index]))).collect()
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
