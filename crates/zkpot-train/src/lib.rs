//! From a bank's rows or a source model to a provable integer model.
//!
//! [`train_model`] and [`train_forest`] produce a [`SourceModel`], as `zkpot-import` does with the
//! builders that this crate exports. [`ModelFile`] quantizes and blinds it, and [`check_fidelity`]
//! compares the result with its source. [`SyntheticPopulation`] generates a benchmark and a private data
//! set per bank from a seed.

mod batches;
mod category_binder;
mod fidelity;
mod float_model;
mod forest;
mod input_type;
mod model_file;
mod original_rows;
mod quantizer;
mod secret;
mod shared_codes;
mod source_model;
mod source_network;
mod synthetic;
mod threshold;
mod trainer;
mod value_ranges;

pub use category_binder::{
    ANY_NUMBER, CategoryBinder, CategoryBindings, CategoryError, MissingSupport, PLACEHOLDERS,
    is_placeholder,
};
pub use fidelity::{
    EstimatorComparison, FidelityError, TOLERATED_CHANGE_COUNT, UncomparedRows, check_fidelity,
};
pub use float_model::{FloatLayer, FloatModel, FloatModelError};
pub use forest::{
    Cell, ForestBuilder, ForestInput, ForestSize, Operation, SourceForest, SourceForestError,
    SourceSplit, SourceTest, SourceTree, find_known_hash, find_text_category, hash_category,
    list_spellings, train_forest,
};
pub use input_type::InputType;
pub use model_file::{Evaluation, ModelFile, SchemaMismatch, list_other_category_rows};
pub use original_rows::OriginalRows;
pub use quantizer::quantize_model;
pub use secret::generate_secret;
pub use source_model::{QuantizationError, SourceModel, list_original_rows};
pub use source_network::{CellFunction, ImportedInputs, SourceInput, SourceNetwork, Variable};
pub use synthetic::SyntheticPopulation;
pub use threshold::{Threshold, ThresholdError};
pub use trainer::{ClassWeight, TrainError, TrainingOptions, parse_hidden_widths, train_model};
