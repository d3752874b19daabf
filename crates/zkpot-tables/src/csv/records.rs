//! Converts the records below the header to features and labels.

use std::borrow::Cow;
use std::io::Read;

use csv::ByteRecord;
use rayon::prelude::*;

use super::header::Sample;
use crate::cell::{
    DecimalMark, NumberFormat, parse_binary_label, parse_feature, parse_plain_feature,
    trim_category, trim_cell,
};
use crate::columns::{ColumnSelection, Columns};
use crate::error::{CellError, RowLocation, TableErrorKind, abbreviate_text};
use crate::rows::Rows;

/// The number of bytes of cells that are read while the previous batch is parsed.
const BATCH_LENGTH: usize = 1 << 20;
/// The fewest cells for which a parallel task pays.
const MIN_TASK_CELL_COUNT: usize = 1 << 12;

#[derive(Default)]
pub(super) struct Record {
    pub cells: ByteRecord,
    /// The line on which the record starts.
    pub line: u64,
}

impl Record {
    pub fn get_cell(&self, index: usize) -> Cow<'_, str> {
        match String::from_utf8_lossy(self.cells.get(index).unwrap_or_default()) {
            Cow::Borrowed(cell) => trim_cell(cell).into(),
            Cow::Owned(cell) => trim_cell(&cell).to_owned().into(),
        }
    }

    fn parse_feature(&self, index: usize, format: NumberFormat) -> Result<f64, CellError> {
        if self.cells[index].is_empty() {
            return Err(CellError::Missing);
        } else if format.decimal_mark == Some(DecimalMark::Point)
            && (format.is_fraction_known && !format.has_bare_integers
                || !self.cells[index].contains(&b'.'))
            && let Some(value) = parse_plain_feature(&self.cells[index])
        {
            return Ok(value);
        }
        let cell = self.get_cell(index);
        if format.decimal_mark.is_some() && format.is_ambiguous(&cell) {
            return Err(CellError::AmbiguousNumber);
        }
        parse_feature(&cell, format.decimal_mark)
    }

    pub fn is_empty_from(&self, first_index: usize) -> bool {
        (first_index..self.cells.len()).all(|index| self.get_cell(index).is_empty())
    }
}

pub(super) struct RecordReader<R> {
    parser: csv::Reader<R>,
}

impl<R: Read> RecordReader<R> {
    pub fn new(parser: csv::Reader<R>) -> Self {
        Self { parser }
    }

    /// Advances past the header and returns the number of nonempty records above it.
    pub fn skip_header(
        &mut self,
        sample: &Sample,
        columns: &Columns,
    ) -> Result<usize, TableErrorKind> {
        let mut record = Record::default();
        let mut title_count = 0;
        for index in 0..sample.header_index {
            self.read_record(&mut record)?;
            if sample.is_data_row(index, columns) {
                return Err(TableErrorKind::DataAboveHeader { line: record.line });
            }
            title_count += usize::from(!record.is_empty_from(0));
        }
        self.read_record(&mut record)?;
        Ok(title_count)
    }

    pub fn read_record(&mut self, record: &mut Record) -> Result<bool, TableErrorKind> {
        let previous_line = self.parser.position().line();
        let is_present = self.parser.read_byte_record(&mut record.cells)?;
        let next_line = self.parser.position().line();
        // The record's own position is that of the empty lines before it, if there are any.
        record.line = if next_line == previous_line + 1 {
            previous_line
        } else {
            let line_count = 1 + count_bytes(record.cells.as_slice(), b'\n') as u64;
            previous_line.max(next_line.saturating_sub(line_count))
        };
        Ok(is_present)
    }

    /// Replaces the content of `batch` with the next nonempty records, reusing its allocations.
    fn read_batch(&mut self, batch: &mut Vec<Record>) -> Result<(), TableErrorKind> {
        let (mut record_count, mut length) = (0, 0);
        while length < BATCH_LENGTH {
            if record_count == batch.len() {
                batch.push(Record::default());
            }
            let record = &mut batch[record_count];
            if !self.read_record(record)? {
                break;
            }
            if !record.is_empty_from(0) {
                length += record.cells.as_slice().len() + size_of::<usize>() * record.cells.len();
                record_count += 1;
            }
        }
        batch.truncate(record_count);
        Ok(())
    }
}

pub(super) struct RowParser<'a> {
    pub header: &'a [String],
    /// The number of cells up to the last named column.
    pub cell_count: usize,
    pub columns: &'a Columns,
    pub delimiter: u8,
    /// The format of each feature.
    pub formats: Vec<NumberFormat>,
    pub selection: &'a ColumnSelection<'a>,
}

impl RowParser<'_> {
    /// Parses each batch on the thread pool while one thread reads the next.
    pub fn parse_rows<T: Clone + Default + Send>(
        &self,
        mut reader: RecordReader<impl Read + Send>,
        rows: &mut Rows<T>,
        convert_feature: impl Fn(usize, f64) -> T + Sync,
    ) -> Result<(), TableErrorKind> {
        let (mut batch, mut next_batch) = (Vec::new(), Vec::new());
        reader.read_batch(&mut batch)?;
        while !batch.is_empty() {
            let (read_result, parse_result) = rayon::join(
                || reader.read_batch(&mut next_batch),
                || self.append_batch(&batch, rows, &convert_feature),
            );
            parse_result.and(read_result)?;
            std::mem::swap(&mut batch, &mut next_batch);
        }
        Ok(())
    }

    fn append_batch<T: Clone + Default + Send>(
        &self,
        batch: &[Record],
        rows: &mut Rows<T>,
        convert_feature: &(impl Fn(usize, f64) -> T + Sync),
    ) -> Result<(), TableErrorKind> {
        let (options, feature_count) = (self.selection.options, self.columns.features.len());
        let admits_missing_values = self.selection.admits_missing_values();
        rows.append_features(batch.len(), options)?;
        let results: Vec<_> =
            (rows.get_new_features().par_chunks_exact_mut(feature_count).zip(batch))
                .with_min_len(MIN_TASK_CELL_COUNT / feature_count)
                .map(|(features, record)| {
                    self.parse_numbers(record, features, admits_missing_values, convert_feature)
                })
                .collect();
        // A sequential pass numbers the categories and reports the first error of the file.
        let categorical_features = Vec::from_iter(self.columns.iter_features(true));
        for (record, missing_cell_count) in batch.iter().zip(results) {
            rows.count_missing_numbers(missing_cell_count?, options);
            for &(index, column) in &categorical_features {
                let value = str::from_utf8(record.cells.get(column).unwrap_or_default())
                    .map_err(|_| CellError::NotUtf8)
                    .and_then(|cell| rows.index_category(index, trim_category(cell)))
                    .map_err(|cause| self.describe_cell(record, column, cause))?;
                rows.get_new_features()[index] = convert_feature(index, value);
            }
            rows.append_label(&record.get_cell(self.columns.label), options)
                .map_err(|cause| self.describe_cell(record, self.columns.label, cause))?;
        }
        Ok(())
    }

    /// Sets the numeric `features`, and returns how many of them are missing.
    fn parse_numbers<T>(
        &self,
        record: &Record,
        features: &mut [T],
        admits_missing_values: bool,
        convert_feature: impl Fn(usize, f64) -> T,
    ) -> Result<usize, TableErrorKind> {
        self.check_layout(record)?;
        let mut missing_cell_count = 0;
        for (index, column) in self.columns.iter_features(false) {
            let value = match record.parse_feature(column, self.formats[index]) {
                Err(CellError::Missing) if admits_missing_values => f64::NAN,
                result => result.map_err(|cause| self.describe_cell(record, column, cause))?,
            };
            missing_cell_count += usize::from(value.is_nan());
            features[index] = convert_feature(index, value);
        }
        Ok(missing_cell_count)
    }

    /// Checks that the cells line up with the header. Only trailing delimiters may differ.
    fn check_layout(&self, record: &Record) -> Result<(), TableErrorKind> {
        let (line, expected) = (record.line, self.cell_count);
        if record.cells.as_slice().contains(&b'\n') && self.count_enclosed_rows(record) > 1 {
            return Err(TableErrorKind::UnclosedQuote { line });
        }
        let actual = record.cells.len();
        if actual < expected || !record.is_empty_from(self.header.len()) {
            return Err(TableErrorKind::CellCount { line, expected, actual });
        }
        match self.columns.unnamed.iter().find(|&&index| !record.get_cell(index).is_empty()) {
            Some(index) => Err(TableErrorKind::UnnamedColumn { line, column_number: index + 1 }),
            None => Ok(()),
        }
    }

    /// Returns how many lines of `record` would be data rows if its multi-line cells were not quoted.
    /// More than one means that a stray quote has joined rows.
    fn count_enclosed_rows(&self, record: &Record) -> usize {
        let (mut row_count, mut line) = (0, Record::default());
        for cell in &record.cells {
            if !cell.contains(&b'\n') {
                line.cells.push_field(cell);
                continue;
            }
            for (index, text) in cell.split(|&byte| byte == b'\n').enumerate() {
                if index > 0 {
                    row_count += usize::from(self.resembles_data_row(&line));
                    line.cells.clear();
                }
                line.cells.extend(text.split(|&byte| byte == self.delimiter));
            }
        }
        row_count + usize::from(self.resembles_data_row(&line))
    }

    /// Returns whether `record` has all cells, a possible label, and text in under half of its features.
    fn resembles_data_row(&self, record: &Record) -> bool {
        let Columns { label, features, .. } = self.columns;
        let is_text = |&(_, column): &(_, usize)| {
            parse_feature(&record.get_cell(column), None) == Err(CellError::NotANumber)
        };
        record.cells.len() >= self.cell_count
            && (self.selection.options.positive_label.is_some()
                || parse_binary_label(&record.get_cell(*label)).is_some())
            && 2 * self.columns.iter_features(false).filter(is_text).count() < features.len()
    }

    fn describe_cell(&self, record: &Record, column: usize, cause: CellError) -> TableErrorKind {
        let value = abbreviate_text(&record.get_cell(column), 60);
        TableErrorKind::Cell {
            location: RowLocation::Line(record.line),
            column: self.header[column].clone(),
            value,
            cause,
        }
    }
}

fn count_bytes(content: &[u8], target: u8) -> usize {
    content.iter().filter(|&&byte| byte == target).count()
}
