//! Labelled rows, from a user's file or from a DataFrame in an anonymous Parquet file.

use std::path::{Path, PathBuf};

use pyo3::prelude::*;
use zkpot_bank::creation::CreationError;
use zkpot_tables::{DecimalMark, TableOptions};

use crate::errors::Error;
use crate::memory_file::MemoryFile;

#[derive(FromPyObject)]
enum Source {
    DataFrame(MemoryFile),
    File(PathBuf),
}

/// The attributes of `zkpot._rows.Rows`.
#[derive(FromPyObject)]
pub struct RowArguments {
    source: Source,
    label_column: Option<String>,
    positive_label: Option<String>,
    ignore_columns: Vec<String>,
    categorical_columns: Vec<String>,
    fill_missing: bool,
    decimal_mark: Option<String>,
}

pub struct Rows {
    source: Source,
    pub label_name: Option<String>,
    pub options: TableOptions,
}

impl Rows {
    pub fn new(arguments: RowArguments) -> Result<Self, Error> {
        let decimal_mark = match arguments.decimal_mark.as_deref() {
            None => None,
            Some("point") => Some(DecimalMark::Point),
            Some("comma") => Some(DecimalMark::Comma),
            Some(mark) => Err(Error::from_input(format!(
                "decimal_mark is {mark:?}, expected \"point\" or \"comma\""
            )))?,
        };
        Ok(Self {
            source: arguments.source,
            label_name: arguments.label_column,
            options: TableOptions {
                ignored_names: arguments.ignore_columns,
                categorical_columns: arguments.categorical_columns,
                positive_label: arguments.positive_label,
                decimal_mark,
                fills_missing_values: arguments.fill_missing,
                ..TableOptions::default()
            },
        })
    }

    /// Calls `read` with the path of the rows.
    pub fn read_with<T>(
        &self,
        read: impl FnOnce(&Path) -> Result<T, CreationError>,
    ) -> Result<T, Error> {
        let path = match &self.source {
            Source::DataFrame(file) => file.get_path(),
            Source::File(path) => return Ok(read(path)?),
        };
        read(&path).map_err(|error| match error {
            CreationError::Table(error) => Error::from_input(format!("DataFrame: {}", error.kind)),
            error => error.into(),
        })
    }
}
