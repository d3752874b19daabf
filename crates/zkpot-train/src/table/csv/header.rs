//! Finds the delimiter and the header in the first bytes of a file, and selects columns by name.

use std::cmp::Reverse;
use std::io::Read;

use zkpot_model::MAX_FEATURE_COUNT;

use super::cell::{DecimalMark, infer_decimal_mark, parse_feature, trim_cell};
use super::error::abbreviate_text;
use super::{ColumnSelection, CsvErrorKind};
use crate::names::match_names;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must be among this many records at the top of the file.
const SAMPLE_RECORD_COUNT: usize = 200;

pub(super) fn create_parser<R: Read>(text: R, delimiter: u8) -> csv::Reader<R> {
    csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .buffer_capacity(1 << 16)
        .from_reader(text)
}

/// The first records of a file, split at one delimiter.
pub(super) struct Sample {
    pub delimiter: u8,
    /// The index of the header in `records`.
    pub header_index: usize,
    records: Vec<Vec<String>>,
}

impl Sample {
    /// Selects the delimiter and record with the most cells among those that name the label column.
    pub fn find_header(prefix: &[u8], label_name: &str) -> Result<Self, CsvErrorKind> {
        let splits = DELIMITERS.map(|delimiter| (delimiter, split_records(prefix, delimiter)));
        let has_label = |cells: &[String]| !match_names(cells, label_name).is_empty();
        let candidates = splits.iter().flat_map(|(delimiter, records)| {
            records.iter().enumerate().map(move |candidate| (*delimiter, records, candidate))
        });
        let best = candidates.min_by_key(|(_, _, (index, cells))| {
            let width = cells.iter().filter(|cell| !cell.is_empty()).count();
            (Reverse(has_label(cells) && width > 1), Reverse(width), *index)
        });
        let (delimiter, records, (header_index, cells)) = best.ok_or(CsvErrorKind::NoRows)?;
        if cells.len() > 1 && has_label(cells) {
            Ok(Self { delimiter, header_index, records: records.clone() })
        } else if prefix.contains(&0) {
            Err(CsvErrorKind::NotText)
        } else {
            let widest_row = join_cells(cells);
            Err(CsvErrorKind::HeaderNotFound { label_name: label_name.to_owned(), widest_row })
        }
    }

    pub fn get_header(&self) -> &[String] {
        &self.records[self.header_index]
    }

    /// Returns whether record `index` has a number in every feature column and has a label.
    pub fn is_data_row(&self, index: usize, columns: &Columns) -> bool {
        let get_cell =
            |column: usize| self.records[index].get(column).filter(|cell| !cell.is_empty());
        let is_number = |cell: &String| {
            [DecimalMark::Point, DecimalMark::Comma]
                .into_iter()
                .any(|mark| parse_feature(cell, Some(mark)).is_ok())
        };
        get_cell(columns.label).is_some()
            && columns.features.iter().all(|&column| get_cell(column).is_some_and(is_number))
    }

    /// Returns the mark that most unambiguous feature cells use. If there are none, a comma as the
    /// delimiter implies a decimal point.
    pub fn infer_decimal_mark(&self, columns: &Columns) -> Option<DecimalMark> {
        let (points, commas): (Vec<_>, Vec<_>) = self.records[self.header_index + 1..]
            .iter()
            .flat_map(|cells| columns.features.iter().filter_map(|&column| cells.get(column)))
            .filter_map(|cell| infer_decimal_mark(cell))
            .partition(|&mark| mark == DecimalMark::Point);
        if commas.len() > points.len() {
            Some(DecimalMark::Comma)
        } else {
            (!points.is_empty() || self.delimiter == b',').then_some(DecimalMark::Point)
        }
    }
}

/// The role of each column, by index.
pub(super) struct Columns {
    pub label: usize,
    pub features: Vec<usize>,
    /// Columns that have no name and were not excluded. They must be empty.
    pub unnamed: Vec<usize>,
}

impl Columns {
    pub fn select_columns(
        header: &[String],
        selection: &ColumnSelection,
    ) -> Result<Self, CsvErrorKind> {
        let label = find_column(header, selection.label_name)?;
        let mut ignored = Vec::new();
        for name in selection.ignored_names {
            ignored.extend(match_columns(header, name)?);
        }
        let (features, unnamed): (Vec<_>, Vec<_>) = match &selection.feature_names {
            Some(names) => {
                let features = names.iter().map(|name| find_column(header, name));
                (features.collect::<Result<_, _>>()?, Vec::new())
            }
            None => (0..header.len())
                .filter(|index| *index != label && !ignored.contains(index))
                .partition(|&index| !header[index].is_empty()),
        };
        if !(1..=MAX_FEATURE_COUNT).contains(&features.len()) {
            let actual = features.len();
            return Err(CsvErrorKind::FeatureCount { actual, max: MAX_FEATURE_COUNT });
        }
        let required: Vec<usize> = features.iter().copied().chain([label]).collect();
        for (position, &index) in required.iter().enumerate() {
            let name = header[index].clone();
            if name.contains(char::REPLACEMENT_CHARACTER) {
                return Err(CsvErrorKind::InvalidColumnName { column_number: index + 1 });
            } else if ignored.contains(&index) {
                return Err(CsvErrorKind::RequiredColumnIgnored { name });
            } else if required[..position].contains(&index) {
                return Err(CsvErrorKind::SharedColumn { name });
            }
            find_column(header, &name)?;
        }
        Ok(Self { label, features, unnamed })
    }
}

fn split_records(prefix: &[u8], delimiter: u8) -> Vec<Vec<String>> {
    let decode_cell = |cell: &[u8]| trim_cell(&String::from_utf8_lossy(cell)).to_owned();
    create_parser(prefix, delimiter)
        .byte_records()
        .take(SAMPLE_RECORD_COUNT)
        .map_while(Result::ok)
        .map(|record| record.iter().map(decode_cell).collect())
        .collect()
}

fn match_columns(header: &[String], name: &str) -> Result<Vec<usize>, CsvErrorKind> {
    let indexes = match_names(header, name);
    if indexes.is_empty() {
        let columns = join_cells(header);
        return Err(CsvErrorKind::ColumnNotFound { name: name.to_owned(), columns });
    }
    Ok(indexes)
}

fn find_column(header: &[String], name: &str) -> Result<usize, CsvErrorKind> {
    let indexes = match_columns(header, name)?;
    if let [first, second, ..] = indexes[..] {
        let name = name.to_owned();
        return Err(CsvErrorKind::DuplicateColumn { name, first: first + 1, second: second + 1 });
    }
    Ok(indexes[0])
}

fn join_cells(cells: &[String]) -> String {
    abbreviate_text(&cells.join(", "), 400)
}
