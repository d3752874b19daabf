//! From a bank's data or ONNX model to a provable integer model.
//!
//! [`csv`] reads rows into a [`Dataset`] or a [`QuantizedDataset`]. [`train_model`] or
//! [`onnx::import_model`] produces a [`FloatModel`], which [`ModelFile::create`] quantizes and
//! blinds. [`SyntheticPopulation`] generates a benchmark and a private data set per bank from a seed.

pub mod csv;
mod dataset;
mod float_model;
mod model_file;
mod names;
pub mod onnx;
mod quantizer;
mod synthetic;
mod trainer;

pub use dataset::{Dataset, QuantizedDataset, view_features};
pub use float_model::{FloatLayer, FloatModel, FloatModelError, Threshold};
pub use model_file::{Evaluation, ModelFile, SchemaMismatch};
pub use quantizer::quantize_model;
pub use synthetic::SyntheticPopulation;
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
