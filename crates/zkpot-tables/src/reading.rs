//! Reads labelled rows from CSV or Parquet. The format is recognized by the file's content.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use zkpot_model::{FeatureSchema, to_feature};

use crate::columns::ColumnSelection;
use crate::dataset::{Dataset, QuantizedDataset, encode_cell};
use crate::error::{TableError, TableErrorKind};
use crate::options::{TableOptions, TableSummary};
use crate::rows::Rows;
use crate::{csv, parquet};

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
