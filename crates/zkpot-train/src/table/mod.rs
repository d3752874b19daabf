//! Reads labelled rows from CSV or gzipped CSV as spreadsheets and data frames save it.
//!
//! The delimiter, the header's position and the decimal mark are inferred from the top of the
//! file. Below the header, every line that is not empty becomes a row or an error.

mod cell;
mod error;
mod header;
mod rows;
mod source;

use std::io::{Cursor, Read};
use std::path::Path;

use ndarray::Array2;
use zkpot_model::FeatureSchema;

pub use self::cell::DecimalMark;
pub(crate) use self::cell::{is_same_label, parse_binary_label};
pub use self::error::{CellError, CsvError, CsvErrorKind};
use self::header::{Columns, Sample, create_parser};
use self::rows::{RecordReader, RowParser};
use crate::dataset::quantize_feature;
use crate::{Dataset, QuantizedDataset};

/// The number of bytes in which the header and the decimal mark are searched.
const SAMPLE_LENGTH: u64 = 1 << 18;

/// How to interpret the cells of a file.
#[derive(Clone, Debug)]
pub struct CsvOptions {
    /// Columns that are not features.
    pub ignored_names: Vec<String>,
    /// The label of the positive class, if the labels are not 1 and 0 or Boolean words.
    pub positive_label: Option<String>,
    /// Overrides the inferred decimal mark.
    pub decimal_mark: Option<DecimalMark>,
    /// Whether a missing feature becomes its column's centre instead of an error.
    pub fills_missing_values: bool,
    /// The most rows that are accepted.
    pub max_row_count: usize,
}

impl Default for CsvOptions {
    fn default() -> Self {
        Self {
            ignored_names: Vec::new(),
            positive_label: None,
            decimal_mark: None,
            fills_missing_values: false,
            max_row_count: zkpot_model::MAX_ROW_COUNT,
        }
    }
}

/// The parts of a file that are not in its data set as they were written.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct CsvSummary {
    /// The named columns that are neither features nor the label.
    pub unused_columns: Vec<String>,
    /// The nonempty lines above the header.
    pub title_line_count: usize,
    /// The missing features that were filled.
    pub filled_cell_count: usize,
}

/// Which columns to read.
struct ColumnSelection<'a> {
    label_name: &'a str,
    /// `None` selects every column that is not the label or ignored, in the file's order.
    feature_names: Option<Vec<&'a str>>,
    ignored_names: &'a [String],
}

struct Table<T> {
    feature_names: Vec<String>,
    label_name: String,
    features: Array2<T>,
    labels: Vec<bool>,
    summary: CsvSummary,
}

/// Reads every column that is not the label or ignored as a feature.
pub fn read_dataset(
    path: &Path,
    label_name: &str,
    options: &CsvOptions,
) -> Result<(Dataset, CsvSummary), CsvError> {
    read_table(path, None, label_name, options, |_, value| value).map(Table::into_dataset)
}

/// Reads the features of `schema`, which the file may have in any order.
pub fn read_schema_dataset(
    path: &Path,
    schema: &FeatureSchema,
    label_name: &str,
    options: &CsvOptions,
) -> Result<(Dataset, CsvSummary), CsvError> {
    read_table(path, Some(schema), label_name, options, |_, value| value).map(Table::into_dataset)
}

/// Reads as [`read_schema_dataset`] does, and quantizes each row at once to save memory.
pub fn read_quantized_dataset(
    path: &Path,
    schema: &FeatureSchema,
    label_name: &str,
    options: &CsvOptions,
) -> Result<(QuantizedDataset, CsvSummary), CsvError> {
    let Table { features, labels, summary, .. } =
        read_table(path, Some(schema), label_name, options, |index, value| {
            quantize_feature(&schema.get_columns()[index], value)
        })?;
    Ok((QuantizedDataset { features, labels }, summary))
}

impl Table<f64> {
    fn into_dataset(self) -> (Dataset, CsvSummary) {
        let Self { feature_names, label_name, features, labels, summary } = self;
        (Dataset { feature_names, label_name, features, labels }, summary)
    }
}

/// `convert_feature` takes a feature's index and its value, which is NaN if it is missing.
fn read_table<T: Clone + Default + Send>(
    path: &Path,
    schema: Option<&FeatureSchema>,
    label_name: &str,
    options: &CsvOptions,
    convert_feature: impl Fn(usize, f64) -> T + Sync,
) -> Result<Table<T>, CsvError> {
    let feature_names = schema
        .map(|schema| schema.get_columns().iter().map(|column| column.name.as_str()).collect());
    let selection =
        ColumnSelection { label_name, feature_names, ignored_names: &options.ignored_names };
    read_csv(path, &selection, options, convert_feature)
        .map_err(|kind| CsvError { path: path.to_owned(), kind })
}

fn read_csv<T: Clone + Default + Send>(
    path: &Path,
    selection: &ColumnSelection,
    options: &CsvOptions,
    convert_feature: impl Fn(usize, f64) -> T + Sync,
) -> Result<Table<T>, CsvErrorKind> {
    let mut text = source::open_text(path)?;
    let mut prefix = Vec::new();
    text.by_ref().take(SAMPLE_LENGTH).read_to_end(&mut prefix)?;
    let sample = Sample::find_header(&prefix, selection.label_name)?;
    let header = sample.get_header();
    let columns = Columns::select_columns(header, selection)?;

    let mut reader =
        RecordReader::new(create_parser(Cursor::new(prefix).chain(text), sample.delimiter));
    let title_line_count = reader.skip_header(&sample, &columns)?;
    let decimal_mark = options.decimal_mark.or_else(|| sample.infer_decimal_mark(&columns));
    let parser =
        RowParser { header, columns: &columns, delimiter: sample.delimiter, decimal_mark, options };
    let rows = parser.parse_rows(reader, convert_feature)?;

    let is_unused = |index: &usize| {
        *index != columns.label && !columns.features.contains(index) && !header[*index].is_empty()
    };
    let get_name = |index: usize| header[index].clone();
    let dimensions = (rows.labels.len(), columns.features.len());
    Ok(Table {
        feature_names: columns.features.iter().copied().map(get_name).collect(),
        label_name: get_name(columns.label),
        features: Array2::from_shape_vec(dimensions, rows.features).expect("every row is complete"),
        labels: rows.labels,
        summary: CsvSummary {
            unused_columns: (0..header.len()).filter(is_unused).map(get_name).collect(),
            title_line_count,
            filled_cell_count: rows.filled_cell_count,
        },
    })
}
