//! Reads labelled rows from CSV or Parquet. The format is recognized by the file's content.

mod categories;
mod cell;
mod columns;
mod csv;
mod error;
mod parquet;
mod rows;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use zkpot_model::{FeatureSchema, to_feature};

pub use self::cell::{DecimalMark, parse_binary_label};
pub(crate) use self::cell::{
    GROUP_SEPARATORS, infer_decimal_mark, is_same_label, list_category_numerals,
    list_formatted_numerals, list_numerals, parse_formatted_numeral,
};
use self::columns::ColumnSelection;
pub use self::error::{CellError, RowLocation, TableError, TableErrorKind};
use self::rows::Rows;
use crate::dataset::encode_cell;
use crate::{Dataset, QuantizedDataset};

/// How to interpret the cells of a file.
#[derive(Clone, Debug)]
pub struct TableOptions {
    /// Columns that are not features.
    pub ignored_names: Vec<String>,
    /// Columns of categories. With a schema, they must be categorical in it and may be omitted.
    pub categorical_columns: Vec<String>,
    /// The label of the positive class, if the labels are not 1 and 0 or Boolean words.
    pub positive_label: Option<String>,
    /// Overrides the inferred decimal mark.
    pub decimal_mark: Option<DecimalMark>,
    /// Whether a missing number becomes its column's centre. Otherwise it stays missing, or is an
    /// error under a schema of format 1.
    pub fills_missing_values: bool,
    /// The most rows of up to 256 features that are accepted. Longer rows share as many cells.
    pub max_row_count: usize,
}

impl Default for TableOptions {
    fn default() -> Self {
        Self {
            ignored_names: Vec::new(),
            categorical_columns: Vec::new(),
            positive_label: None,
            decimal_mark: None,
            fills_missing_values: false,
            max_row_count: zkpot_model::MAX_ROW_COUNT,
        }
    }
}

/// The parts of a file that are not in its data set as they were written.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct TableSummary {
    /// The named columns that are neither features nor the label.
    pub unused_columns: Vec<String>,
    /// The nonempty lines above the header.
    pub title_line_count: usize,
    /// The missing features that were filled.
    pub filled_cell_count: usize,
    /// The missing features that stay missing.
    pub missing_cell_count: usize,
    /// The cells whose category the schema does not name.
    pub other_category_cell_count: usize,
    /// The most frequent such category of each column that has one.
    pub other_categories: BTreeMap<String, String>,
    /// Two texts that were read as one category, for each column that has such.
    pub merged_categories: BTreeMap<String, [String; 2]>,
    /// The schema's categories that other programs read as missing, by column.
    pub marker_categories: BTreeMap<String, Vec<String>>,
}

/// Reads every column that is not the label or ignored as a feature.
pub fn read_dataset(
    path: &Path,
    label_name: &str,
    options: &TableOptions,
) -> Result<(Dataset, TableSummary), TableError> {
    read_table(path, None, label_name, options, |_, value| value)
        .map(|rows| rows.into_dataset(options))
}

/// Reads the features of `schema`, which the file may have in any order.
pub fn read_schema_dataset(
    path: &Path,
    schema: &FeatureSchema,
    label_name: &str,
    options: &TableOptions,
) -> Result<(Dataset, TableSummary), TableError> {
    read_table(path, Some(schema), label_name, options, |_, value| value)
        .map(|rows| rows.into_dataset(options))
}

/// Reads as [`read_schema_dataset`] does, and quantizes each row at once to save memory.
pub fn read_quantized_dataset(
    path: &Path,
    schema: &FeatureSchema,
    label_name: &str,
    options: &TableOptions,
) -> Result<(QuantizedDataset, TableSummary), TableError> {
    let convert_feature = |index: usize, value| {
        to_feature(encode_cell(&schema.get_columns()[index], value, options.fills_missing_values).0)
    };
    read_table(path, Some(schema), label_name, options, convert_feature)
        .map(|rows| rows.into_quantized_dataset(schema))
}

/// `convert_feature` takes a feature's index and its value, which is NaN if it is missing.
fn read_table<T: Clone + Default + Send>(
    path: &Path,
    schema: Option<&FeatureSchema>,
    label_name: &str,
    options: &TableOptions,
    convert_feature: impl Fn(usize, f64) -> T + Sync,
) -> Result<Rows<T>, TableError> {
    let selection = ColumnSelection { label_name, schema, options };
    let read_rows = || {
        let mut file = BufReader::with_capacity(1 << 16, File::open(path)?);
        let rows = if path.is_dir() || file.fill_buf()?.starts_with(parquet::FILE_PREFIX) {
            parquet::read_rows(path, &selection, options, convert_feature)
        } else {
            let is_encrypted = file.fill_buf()?.starts_with(parquet::ENCRYPTED_FILE_PREFIX);
            csv::read_rows(file, &selection, options, convert_feature).map_err(
                |error| match error {
                    TableErrorKind::NotText if is_encrypted => TableErrorKind::EncryptedParquet,
                    other => other,
                },
            )
        };
        rows?.check_categories()?.check_labels(options)
    };
    read_rows().map_err(|kind| TableError { path: path.to_owned(), kind })
}
