//! Finds the delimiter and the header in the first bytes of a file.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::io::Read;

use zkpot_model::FeatureSchema;

use crate::cell::{
    DecimalMark, NumberFormat, has_certain_grouping, infer_decimal_mark, is_missing, list_numerals,
    parse_binary_label, parse_feature, trim_cell,
};
use crate::columns::{Columns, join_cells};
use crate::error::TableErrorKind;
use crate::float16::parse_shortest_decimal;
use crate::names::match_names;
use crate::schema_fitting::{USUAL_SENTINELS, list_observed_values};

pub(super) const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must be among this many records at the top of the file.
const SAMPLE_RECORD_COUNT: usize = 200;
/// The least number that has a thousands separator.
const MIN_GROUPED_NUMBER: f64 = 1000.0;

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
    /// Selects the delimiter and record with the most cells among those that name the label column,
    /// unless that record is a data row whose label equals the name.
    pub fn find_header(prefix: &[u8], label_name: &str) -> Result<Self, TableErrorKind> {
        let splits = DELIMITERS.map(|delimiter| (delimiter, split_records(prefix, delimiter)));
        let has_label = |cells: &[String]| !match_names(cells, label_name).is_empty();
        let candidates = splits.iter().flat_map(|(delimiter, records)| {
            records.iter().enumerate().map(move |candidate| (*delimiter, records, candidate))
        });
        let count_filled = |cells: &[String]| cells.iter().filter(|cell| !cell.is_empty()).count();
        let best = candidates.min_by_key(|(_, _, (index, cells))| {
            let width = count_filled(cells);
            (Reverse(has_label(cells) && width > 1), Reverse(width), *index)
        });
        let (delimiter, records, (index, cells)) = best.ok_or(TableErrorKind::NoRows)?;
        let is_name_repeated = match_names(cells, label_name).into_iter().any(|column| {
            records[index + 1..].iter().any(|other| other.get(column) == Some(&cells[column]))
        });
        let is_number = |cell: &String| !list_numerals(cell, &DecimalMark::ALL).is_empty();
        let label_columns = match_names(cells, label_name);
        // In a data row, the name is one of two words that the column has as labels.
        let has_binary_labels = label_columns.iter().any(|&column| {
            let next = records[index + 1..].iter().find(|other| count_filled(other) > 0);
            next.and_then(|other| parse_binary_label(other.get(column)?)).is_some()
        });
        let may_be_data = is_name_repeated || !has_binary_labels && cells.iter().any(is_number);
        // A data row may have an index column that its header does not name, or lacks.
        let is_its_header = |other: &Vec<String>| {
            let offset = usize::from(other.len() + 1 == cells.len());
            let is_aligned = |column: &usize| {
                [*column, column + offset].iter().any(|c| label_columns.contains(c))
            };
            count_filled(other) > 1
                && other.len() + 1 >= cells.len()
                && match_names(other, label_name).iter().any(is_aligned)
        };
        // A header with unnamed columns has fewer filled cells than its data rows, any of whose texts
        // may equal the name. Unlike a title, it lacks only index names, or is above two classes.
        let has_unnamed_columns = |&other_index: &usize| {
            let other = &records[other_index];
            let has_two_classes = |column: usize| {
                let labels = records[other_index + 1..].iter().filter_map(|row| row.get(column));
                HashSet::<_>::from_iter(labels.filter(|label| !is_missing(label))).len() <= 2
            };
            let mut names = other.iter().skip_while(|name| name.is_empty());
            other.len() == cells.len()
                && count_filled(other) > 1
                && has_label(other)
                && (names.all(|name| !name.is_empty())
                    || match_names(other, label_name).into_iter().any(has_two_classes))
        };
        let earlier_index = (records[..index].iter().position(is_its_header))
            .filter(|_| may_be_data)
            .or_else(|| {
                let has_values = is_name_repeated || cells.iter().any(is_number);
                (0..index).find(has_unnamed_columns).filter(|_| has_values)
            });
        let is_data =
            is_name_repeated && cells.iter().any(|cell| infer_decimal_mark(cell).is_some());
        let is_header = cells.len() > 1 && has_label(cells) && !is_data;
        if let Some(header_index) = earlier_index.or(is_header.then_some(index)) {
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
            is_binary && is_missing(cell)
                || DecimalMark::ALL.into_iter().any(|mark| parse_feature(cell, Some(mark)).is_ok())
        };
        (is_binary || !label.is_empty() && columns.categorical_flags.contains(&false))
            && columns.iter_features(true).all(|(_, column)| get_cell(column).is_some())
            && columns
                .iter_features(false)
                .all(|(_, column)| get_cell(column).is_some_and(is_number))
    }

    /// Returns whether every cell of `column` is a number or missing.
    pub fn has_only_numbers(&self, column: usize) -> bool {
        self.iter_cells(column).all(|cell| !list_numerals(cell, &DecimalMark::ALL).is_empty())
    }

    /// Returns whether every cell of `column` is missing or the shortest decimal of a float16.
    pub fn has_only_float16_decimals(&self, column: usize, format: NumberFormat) -> bool {
        self.iter_cells(column).all(|cell| {
            format
                .list_numerals(cell)
                .iter()
                .any(|numeral| parse_shortest_decimal(numeral).is_some())
        })
    }

    /// Returns whether `column` has an integer of two or three digits, and none of more. Sentinels
    /// and single digits do not count, because they often stand beside padded fractions.
    fn has_bare_integers(&self, column: usize) -> bool {
        let integers = self.iter_cells(column).filter_map(|cell| cell.parse::<i64>().ok());
        let integers = integers.map(|integer| integer as f64);
        let magnitudes = integers.filter(|value| !USUAL_SENTINELS.contains(value)).map(f64::abs);
        (10.0..MIN_GROUPED_NUMBER).contains(&magnitudes.fold(0.0, f64::max))
    }

    /// Iterates over the cells of `column` below the header that are not missing.
    fn iter_cells(&self, column: usize) -> impl Iterator<Item = &String> {
        let cells =
            self.records[self.header_index + 1..].iter().filter_map(move |cells| cells.get(column));
        cells.filter(|cell| !is_missing(cell))
    }

    /// Returns the format of each feature, with the file's decimal mark. The other mark is known to
    /// separate thousands only if it is the delimiter, or if the column's own cells or `schema` show it.
    /// `schema` can also contradict either reading.
    pub fn infer_feature_formats(
        &self,
        columns: &Columns,
        schema: Option<&FeatureSchema>,
    ) -> Vec<NumberFormat> {
        let decimal_mark = self.infer_decimal_mark(columns);
        let mut numbers =
            columns.iter_features(false).flat_map(|(_, column)| self.iter_cells(column));
        let has_grouping = numbers.any(|cell| has_certain_grouping(cell));
        let formats = columns.features.iter().enumerate().map(|(index, &column)| {
            let Some(mark) = decimal_mark else {
                return NumberFormat {
                    decimal_mark,
                    is_grouping_known: false,
                    is_fraction_known: false,
                    has_bare_integers: false,
                };
            };
            if self.iter_cells(column).any(|cell| infer_decimal_mark(cell) == Some(mark)) {
                return NumberFormat::new_known(mark);
            }
            let is_delimiter = mark.get_group_separator() == char::from(self.delimiter);
            let Some(feature) = schema.map(|schema| &schema.get_columns()[index]) else {
                return NumberFormat {
                    is_grouping_known: is_delimiter,
                    has_bare_integers: self.has_bare_integers(column),
                    ..NumberFormat::new_known(mark)
                };
            };
            let values = list_observed_values(feature);
            let has_fractions = values.iter().any(|value| value.fract() != 0.0);
            let has_thousands = values.iter().any(|value| value.abs() >= MIN_GROUPED_NUMBER);
            // Another column's grouping is no proof: coordinates and rates are often text with a point.
            let has_large_integers = has_thousands && !has_fractions;
            let (is_grouped, is_fraction_known) = match feature.get_categories() {
                Some(_) => (has_grouping && !has_fractions, false),
                None => (
                    has_large_integers
                        || has_grouping && feature.centre.abs() >= MIN_GROUPED_NUMBER,
                    !has_large_integers,
                ),
            };
            let is_grouping_known = is_grouped || is_delimiter && (has_thousands || !has_fractions);
            NumberFormat {
                decimal_mark,
                is_grouping_known,
                is_fraction_known,
                has_bare_integers: false,
            }
        });
        formats.collect()
    }

    /// Returns the mark that most unambiguous feature cells use. If there are none, a comma as the
    /// delimiter implies a decimal point.
    fn infer_decimal_mark(&self, columns: &Columns) -> Option<DecimalMark> {
        let (points, commas): (Vec<_>, Vec<_>) = columns
            .iter_features(false)
            .flat_map(|(_, column)| self.iter_cells(column))
            .filter_map(|cell| infer_decimal_mark(cell))
            .partition(|&mark| mark == DecimalMark::Point);
        if commas.len() > points.len() {
            Some(DecimalMark::Comma)
        } else {
            (!points.is_empty() || self.delimiter == b',').then_some(DecimalMark::Point)
        }
    }
}

pub(super) fn split_records(prefix: &[u8], delimiter: u8) -> Vec<Vec<String>> {
    let decode_cell = |cell: &[u8]| trim_cell(&String::from_utf8_lossy(cell)).to_owned();
    create_parser(prefix, delimiter)
        .byte_records()
        .take(SAMPLE_RECORD_COUNT)
        .map_while(Result::ok)
        .map(|record| record.iter().map(decode_cell).collect())
        .collect()
}
