//! The rows on which both forms of a model are scored.

use std::path::Path;

use zkpot_files::{Access, FileError, FileFormat, IfExists, write_atomically};
use zkpot_model::Benchmark;
use zkpot_tables::OriginalValues;
use zkpot_train::{Evaluation, FidelityError, ModelFile, SchemaMismatch, check_fidelity};

/// A benchmark or the bank's validation rows.
pub struct ScoringRows {
    /// The quantized rows.
    pub benchmark: Benchmark,
    /// Their unrounded values, if those are available.
    pub original_values: Option<OriginalValues>,
}

impl ScoringRows {
    /// Reads the benchmark at `path`, and the unrounded values that accompany it.
    pub fn read_benchmark(path: &Path) -> Result<Self, FileError> {
        let benchmark = Benchmark::read_file(path)?;
        Ok(Self { original_values: OriginalValues::read_beside(path, &benchmark)?, benchmark })
    }

    /// Writes the benchmark to `path`, owner-only if it is a holdout, and its unrounded values.
    pub fn write_benchmark(&self, path: &Path, if_exists: IfExists) -> Result<(), FileError> {
        if let Some(values) = &self.original_values {
            // This replaces the values that a deleted benchmark left behind, and no other file.
            let path = OriginalValues::get_path(path);
            let is_stale = OriginalValues::read_file(&path).is_ok();
            values.write_file(&path, if is_stale { IfExists::Replace } else { IfExists::Fail })?;
        }
        let access = if self.benchmark.is_salted() { Access::OwnerOnly } else { Access::Public };
        write_atomically(path, &self.benchmark.encode_file(), access, if_exists)
    }

    /// Returns whether a source model runs on an estimate of the unrounded values.
    pub fn is_estimated(&self) -> bool {
        self.original_values.is_none()
    }

    /// Scores both forms of the model.
    pub fn evaluate_model(&self, model_file: &ModelFile) -> Result<Evaluation, SchemaMismatch> {
        model_file.evaluate_on(&self.benchmark, self.original_values.as_ref())
    }

    pub(super) fn check_fidelity(
        &self,
        model_file: &ModelFile,
        evaluation: &Evaluation,
    ) -> Result<(), FidelityError> {
        let source_model = model_file.get_source_model();
        check_fidelity(source_model, evaluation, &self.benchmark, self.original_values.as_ref())
    }
}
