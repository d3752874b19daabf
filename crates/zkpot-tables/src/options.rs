//! How a table is read, and what was changed in it.

use std::collections::BTreeMap;

use crate::cell::DecimalMark;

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
    /// The most rows of up to 512 features that are accepted. Longer rows share as many cells.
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
