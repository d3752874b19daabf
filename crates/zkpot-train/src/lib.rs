//! From a bank's data or saved model to a provable integer model.
//!
//! [`table`] reads rows into a [`Dataset`] or a [`QuantizedDataset`]. [`train_model`] produces a
//! [`FloatModel`], and [`import_model`] a [`SourceModel`]. [`ModelFile`] quantizes and blinds
//! either, and [`check_fidelity`] compares the result with its source. [`SyntheticPopulation`]
//! generates a benchmark and a private data set per bank from a seed.

mod batches;
mod categories;
mod dataset;
mod fidelity;
mod float16;
mod float_model;
mod forest;
mod import;
mod model_file;
mod names;
pub mod onnx;
mod original_values;
mod quantizer;
mod schema_fitting;
mod shared_codes;
mod source_model;
mod source_network;
mod synthetic;
pub mod table;
mod threshold;
mod trainer;
mod value_ranges;

pub use categories::{CategoryBindings, CategoryError, CategoryMatcher};
pub use dataset::{Dataset, QuantizedDataset, view_features};
pub use fidelity::{EstimatorComparison, FidelityError, UncomparedRows, check_fidelity};
pub use float_model::{FloatLayer, FloatModel, FloatModelError};
pub use forest::{ForestSize, SourceForest, SourceForestError, train_forest};
pub use import::{
    ImportError, ImportOptions, ImportedModel, OrderEvidence, UnstatedFact, find_positive_class,
    import_model, import_model_file, parse_category_lists,
};
pub use model_file::{Evaluation, ModelFile, SchemaMismatch, list_other_category_rows};
pub use names::{ReboundFeature, check_input_columns, match_names};
pub use original_values::{OriginalValues, list_original_rows};
pub use quantizer::quantize_model;
pub use source_model::{QuantizationError, SourceModel};
use source_network::InputType;
pub use source_network::SourceNetwork;
pub use synthetic::SyntheticPopulation;
pub use threshold::{Threshold, ThresholdError};
pub use trainer::{ClassWeight, TrainError, TrainingOptions, parse_hidden_widths, train_model};

/// Returns a blinding seed or a holdout salt.
///
/// # Panics
///
/// Panics if the operating system's random number generator fails.
pub fn generate_secret() -> [u8; 32] {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).expect("the operating system provides random bytes");
    secret
}
