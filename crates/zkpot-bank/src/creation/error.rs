//! Why a benchmark or a model was not created.

use zkpot_files::FileError;
use zkpot_import::UnstatedFact;
use zkpot_model::{BenchmarkError, SchemaError};
use zkpot_tables::TableError;
use zkpot_train::{
    FidelityError, FloatModelError, QuantizationError, SchemaMismatch, ThresholdError,
    UncomparedRows,
};

/// Why a benchmark or a model was not created.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CreationError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Table(#[from] TableError),
    #[error(transparent)]
    Schema(#[from] SchemaError),
    #[error(transparent)]
    Benchmark(#[from] BenchmarkError),
    #[error(transparent)]
    SchemaMismatch(#[from] SchemaMismatch),
    #[error(transparent)]
    FloatModel(#[from] FloatModelError),
    #[error(transparent)]
    Quantization(#[from] QuantizationError),
    #[error(transparent)]
    Threshold(#[from] ThresholdError),
    #[error(transparent)]
    UnstatedFact(#[from] UnstatedFact),
    #[error(transparent)]
    UncomparedRows(#[from] UncomparedRows),
    #[error(transparent)]
    Fidelity(FidelityError),
    #[error("on the validation rows: {0}")]
    ValidationFidelity(FidelityError),
}
