//! Reads labelled rows from CSV or Parquet into a [`Dataset`] or a [`QuantizedDataset`], fits their
//! feature schema, and defines when two texts are the same column, number or category.

mod categories;
mod cell;
mod columns;
mod csv;
mod dataset;
mod error;
pub mod float16;
mod names;
mod options;
mod original_values;
mod parquet;
mod reading;
mod rows;
mod schema_fitting;
mod spelling;

pub use cell::{DecimalMark, GROUP_SEPARATORS, is_same_label, parse_binary_label};
pub use csv::{TextColumns, TextRow};
pub use dataset::{Dataset, QuantizedDataset, view_features};
pub use error::{CellError, RowLocation, TableError, TableErrorKind};
pub use names::{ReboundFeature, check_input_columns, match_features, match_names};
pub use options::{TableOptions, TableSummary};
pub use original_values::OriginalValues;
pub use reading::{read_dataset, read_quantized_dataset, read_schema_dataset};
pub use schema_fitting::{STEPS_PER_DEVIATION, USUAL_SENTINELS, list_observed_values};
pub use spelling::{
    CategoryMatcher, MISSING_MARKERS, format_numeral, is_marker, to_canonical, to_key,
};
