//! The errors of the CSV and Parquet readers. Text from the file is printed quoted and escaped.

use std::io;
use std::path::PathBuf;

/// A file of rows that cannot be read.
#[derive(Debug, thiserror::Error)]
#[error("{}: {kind}", path.display())]
pub struct TableError {
    /// The file.
    pub path: PathBuf,
    /// The cause.
    pub kind: TableErrorKind,
}

/// The cause of a [`TableError`]. Lines and column numbers start at 1.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum TableErrorKind {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Parser(#[from] csv::Error),
    #[error("the file has no data rows")]
    NoRows,
    #[error("the file is neither text nor Parquet; save it as CSV in UTF-8")]
    NotText,
    #[error("the file is not text; save it as CSV in UTF-8")]
    NotCsv,
    #[error("the file exceeds the limit of {max} bytes")]
    TooLong { max: u64 },
    #[error(
        "the header has the unknown column {name:?}; remove it, or rename it to one of {expected}"
    )]
    UnknownColumn { name: String, expected: String },
    #[error(
        "found no header with the label column {label_name:?} and a feature column; the widest \
         row at the top of the file is {widest_row:?}"
    )]
    HeaderNotFound { label_name: String, widest_row: String },
    #[error("line {line} is a data row above the header; move the header to the top")]
    DataAboveHeader { line: u64 },
    #[error("the header has no column {name:?}; its columns are {columns:?}")]
    ColumnNotFound { name: String, columns: String },
    #[error("columns {first} and {second} both match the name {name:?}; rename one of them")]
    DuplicateColumn { name: String, first: usize, second: usize },
    #[error("column {name:?} matches two columns of the schema; use the schema's exact names")]
    SharedColumn { name: String },
    #[error("the name of column {column_number} is not UTF-8; save the file as CSV in UTF-8")]
    InvalidColumnName { column_number: usize },
    #[error("--ignore-column {name:?} names the label column or a feature of the schema")]
    RequiredColumnIgnored { name: String },
    #[error(
        "--categorical-column {name:?} names the label column, an ignored column, or a column that \
         the schema does not have as categorical"
    )]
    NotCategorical { name: String },
    #[error(
        "the file has {actual} feature columns, but 1 to {max} are supported; see --ignore-column"
    )]
    FeatureCount { actual: usize, max: usize },
    #[error("the file exceeds the limit of {max} rows")]
    TooManyRows { max: usize },
    #[error(
        "line {line} has {actual} cells, but the header has {expected}; complete or remove the \
         line, and quote any cell that contains the delimiter"
    )]
    CellCount { line: u64, expected: usize, actual: usize },
    #[error("line {line} opens a quoted cell that encloses later rows; close or remove the quote")]
    UnclosedQuote { line: u64 },
    #[error(
        "line {line} has a value in column {column_number}, which has no name; name the column, \
         or exclude it with --ignore-column \"\""
    )]
    UnnamedColumn { line: u64, column_number: usize },
    #[error("{location}, column {column:?}: {value:?} {cause}")]
    Cell { location: RowLocation, column: String, value: String, cause: CellError },
    #[error("column {column:?}: {value:?} {}", CellError::AmbiguousNumber)]
    AmbiguousCategory { column: String, value: String },
    #[error("no row has the label {label:?} that --positive-label names")]
    PositiveLabelNotFound { label: String },
    #[error(
        "the Parquet file cannot be decoded ({}); it is damaged or incomplete, has encrypted columns, \
         or departs from the format. Copy it again, or rewrite it with PyArrow", cause.escape_debug())]
    InvalidParquet { cause: String },
    #[error("the Parquet file is encrypted; write it without encryption")]
    EncryptedParquet,
    #[error("column {name:?} is compressed with LZO; write the file with snappy, zstd or gzip")]
    LzoCompression { name: String },
    #[error(
        "column {name:?} has the type {type_name}; convert it to a number, or exclude it from the \
         benchmark with --ignore-column"
    )]
    ColumnType { name: String, type_name: String },
    #[error(
        "it is a subdirectory; write the rows as plain Parquet, without partitions or a table log"
    )]
    Subdirectory,
    #[error("it is not a Parquet file; pass one CSV file, or a directory of Parquet files")]
    NotParquet,
    #[error("its columns differ from those of the directory's first file")]
    OtherColumns,
    #[error("{name:?}: {cause}")]
    Part { name: PathBuf, cause: Box<TableErrorKind> },
}

impl From<parquet::errors::ParquetError> for TableErrorKind {
    fn from(error: parquet::errors::ParquetError) -> Self {
        Self::InvalidParquet { cause: abbreviate_text(&error.to_string(), 200) }
    }
}

/// The position of a row in its file, from 1.
#[derive(Clone, Copy, Debug, strum::Display)]
pub enum RowLocation {
    /// The line of a CSV file on which the row starts.
    #[strum(to_string = "line {0}")]
    Line(u64),
    /// The row's number in a Parquet file.
    #[strum(to_string = "row {0}")]
    Row(usize),
}

/// Why a cell has no value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CellError {
    #[error(
        "is a missing value, for which a schema of format 1 has no code; pass --fill-missing to use \
         the column's mean for such cells"
    )]
    Missing,
    #[error(
        "is not a number; correct the cell, or name its column to `benchmark create` with \
         --categorical-column or --ignore-column"
    )]
    NotANumber,
    #[error("is not UTF-8; save the file in UTF-8")]
    NotUtf8,
    #[error("is binary data; convert the column to text, or exclude it with --ignore-column")]
    Binary,
    #[error(
        "exceeds the {max} bytes of a category; exclude a column of free text with --ignore-column"
    )]
    LongCategory { max: usize },
    #[error("is infinite or exceeds the float32 range; correct the cell")]
    OutOfRange,
    #[error(
        "is ambiguous, because its mark may separate decimals or thousands; give all columns one \
         decimal mark, and pass --decimal-mark point or --decimal-mark comma"
    )]
    AmbiguousNumber,
    #[error("does not use the file's decimal mark; correct the cell or pass --decimal-mark")]
    OtherDecimalMark,
    #[error(
        "is not the shortest decimal of a float16, but an earlier cell was read as one to match a \
         category of the schema; write the column's exact values as integers, or use Parquet"
    )]
    NotFloat16,
    #[error("is a missing label; label or remove the row")]
    MissingLabel,
    #[error(
        "is not 0, 1, true, false, yes or no; correct the cell, or name the positive class with \
         --positive-label"
    )]
    UnknownLabel,
    #[error("is a third class, after the positive label and {negative:?}")]
    ThirdLabel { negative: String },
}

/// Shortens text from the file for an error message.
pub(super) fn abbreviate_text(text: &str, max_character_count: usize) -> String {
    match text.char_indices().nth(max_character_count) {
        Some((index, _)) => format!("{}...", &text[..index]),
        None => text.to_owned(),
    }
}
