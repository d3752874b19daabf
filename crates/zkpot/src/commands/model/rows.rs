//! The rows on which both forms of a model are scored.

use std::path::Path;

use zkpot_files::FileFormat;
use zkpot_model::Benchmark;
use zkpot_train::{Evaluation, ModelFile, OriginalValues, check_fidelity};

/// A benchmark or the bank's validation rows, with their unrounded values if those are available.
pub struct ScoringRows {
    pub benchmark: Benchmark,
    pub original_values: Option<OriginalValues>,
}

impl ScoringRows {
    pub fn read_benchmark(path: &Path) -> anyhow::Result<Self> {
        let benchmark = Benchmark::read_file(path)?;
        Ok(Self { original_values: OriginalValues::read_beside(path, &benchmark)?, benchmark })
    }

    pub fn is_estimated(&self) -> bool {
        self.original_values.is_none()
    }

    pub fn evaluate_model(&self, model_file: &ModelFile) -> anyhow::Result<Evaluation> {
        Ok(model_file.evaluate_on(&self.benchmark, self.original_values.as_ref())?)
    }

    pub fn check_fidelity(
        &self,
        model_file: &ModelFile,
        evaluation: &Evaluation,
    ) -> anyhow::Result<()> {
        let source_model = model_file.get_source_model();
        Ok(check_fidelity(
            source_model,
            evaluation,
            &self.benchmark,
            self.original_values.as_ref(),
        )?)
    }
}
