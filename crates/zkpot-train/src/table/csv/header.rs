//! Finds the delimiter and the header in the first bytes of a file.

use std::cmp::Reverse;
use std::io::Read;

use crate::names::match_names;
use crate::table::TableErrorKind;
use crate::table::cell::{
    DecimalMark, infer_decimal_mark, is_missing, parse_binary_label, parse_feature, trim_cell,
};
use crate::table::columns::{Columns, join_cells};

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
    pub fn find_header(prefix: &[u8], label_name: &str) -> Result<Self, TableErrorKind> {
        let splits = DELIMITERS.map(|delimiter| (delimiter, split_records(prefix, delimiter)));
        let has_label = |cells: &[String]| !match_names(cells, label_name).is_empty();
        let candidates = splits.iter().flat_map(|(delimiter, records)| {
            records.iter().enumerate().map(move |candidate| (*delimiter, records, candidate))
        });
        let best = candidates.min_by_key(|(_, _, (index, cells))| {
            let width = cells.iter().filter(|cell| !cell.is_empty()).count();
            (Reverse(has_label(cells) && width > 1), Reverse(width), *index)
        });
        let (delimiter, records, (header_index, cells)) = best.ok_or(TableErrorKind::NoRows)?;
        if cells.len() > 1 && has_label(cells) {
            Ok(Self { delimiter, header_index, records: records.clone() })
        } else if prefix.contains(&0) {
            Err(TableErrorKind::NotText)
        } else {
            let widest_row = join_cells(cells);
            Err(TableErrorKind::HeaderNotFound { label_name: label_name.to_owned(), widest_row })
        }
    }

    pub fn get_header(&self) -> &[String] {
        &self.records[self.header_index]
    }

    /// Returns whether record `index` has a label and a number in every numeric column. If the label
    /// is 0, 1 or a Boolean word, the numbers may be missing.
    pub fn is_data_row(&self, index: usize, columns: &Columns) -> bool {
        let get_cell = |column: usize| self.records[index].get(column).map(String::as_str);
        let label = get_cell(columns.label).unwrap_or_default();
        let is_binary = parse_binary_label(label).is_some();
        let is_number = |cell: &str| {
            let marks = [DecimalMark::Point, DecimalMark::Comma];
            is_binary && is_missing(cell)
                || marks.into_iter().any(|mark| parse_feature(cell, Some(mark)).is_ok())
        };
        (is_binary || !label.is_empty() && columns.categorical_flags.contains(&false))
            && columns.iter_features(true).all(|(_, column)| get_cell(column).is_some())
            && columns
                .iter_features(false)
                .all(|(_, column)| get_cell(column).is_some_and(is_number))
    }

    /// Returns the mark that most unambiguous feature cells use. If there are none, a comma as the
    /// delimiter implies a decimal point.
    pub fn infer_decimal_mark(&self, columns: &Columns) -> Option<DecimalMark> {
        let (points, commas): (Vec<_>, Vec<_>) = self.records[self.header_index + 1..]
            .iter()
            .flat_map(|cells| {
                columns.iter_features(false).filter_map(|(_, column)| cells.get(column))
            })
            .filter_map(|cell| infer_decimal_mark(cell))
            .partition(|&mark| mark == DecimalMark::Point);
        if commas.len() > points.len() {
            Some(DecimalMark::Comma)
        } else {
            (!points.is_empty() || self.delimiter == b',').then_some(DecimalMark::Point)
        }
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
