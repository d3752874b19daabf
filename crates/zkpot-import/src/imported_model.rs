//! The result of an import, before it is checked against rows.

use zkpot_train::{CategoryBindings, SourceForest, SourceModel};

use crate::missing_value::MissingValueRecord;
use crate::unmatched_hash::HashedColumn;
use crate::unnamed_codes::UnnamedCodes;

/// A source model, and what its file has left to the importer.
#[derive(Debug)]
pub struct ImportedModel {
    /// The model as the importer has read it.
    pub source: SourceModel,
    /// The model's categories.
    pub categories: CategoryBindings,
    /// Whether neither the file nor the user names the model's columns.
    pub is_column_order_assumed: bool,
    /// Whether neither the file nor the user says at which score the classes divide.
    pub is_boundary_assumed: bool,
    /// The forest without the replacements that the options for missing values add, if any is stated.
    /// It shows which splits take a column's own numbers.
    pub(crate) file_forest: Option<Box<SourceForest>>,
    /// The model before its unnamed categories were read as those of `sentinel_columns`.
    pub(crate) source_without_sentinels: Option<Box<SourceModel>>,
    pub(crate) hashed_columns: Vec<HashedColumn>,
    pub(crate) missing_value_record: MissingValueRecord,
    /// The columns whose categories the file may have lost.
    pub(crate) unstated_column_indexes: Vec<usize>,
    /// Whether neither the file nor the user says which class is positive.
    pub(crate) is_class_order_assumed: bool,
    /// Whether the library may round the trees' inputs to float32, although the file does not.
    pub(crate) may_round_inputs: bool,
    /// The index of each column whose unnamed categories are read as a sentinel, and that number.
    pub(crate) sentinel_columns: Vec<(usize, f64)>,
    /// The same for each column in which a `missing_value` of NaN limits the sentinel to empty
    /// cells, although the user may have passed it only because the file omits that number.
    pub(crate) limited_sentinel_columns: Vec<(usize, f64)>,
    /// The same for each column whose stated number is no usual sentinel, and which only empty cells get
    /// unless the rows have none.
    pub(crate) unusual_sentinel_columns: Vec<(usize, f64)>,
    /// The index of each column whose stated category only empty cells get, and its text. A cell with
    /// that text is unseen in the source model too, so no comparison would count it.
    pub(crate) empty_cell_categories: Vec<(usize, String)>,
    pub(crate) unnamed_codes: Vec<UnnamedCodes>,
}

impl ImportedModel {
    /// Returns a model whose file leaves nothing open.
    pub(crate) fn new(categories: CategoryBindings, source: impl Into<SourceModel>) -> Self {
        Self {
            source: source.into(),
            categories,
            is_column_order_assumed: false,
            is_boundary_assumed: false,
            file_forest: None,
            source_without_sentinels: None,
            hashed_columns: Vec::new(),
            sentinel_columns: Vec::new(),
            limited_sentinel_columns: Vec::new(),
            unusual_sentinel_columns: Vec::new(),
            empty_cell_categories: Vec::new(),
            unnamed_codes: Vec::new(),
            missing_value_record: MissingValueRecord::Complete,
            unstated_column_indexes: Vec::new(),
            is_class_order_assumed: false,
            may_round_inputs: false,
        }
    }
}
