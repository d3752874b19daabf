//! Turns a trained or imported model into a provable one.

use std::path::Path;
use std::sync::Arc;

use zkpot_ledger::Metric;
use zkpot_model::{Benchmark, FeatureSchema};
use zkpot_train::table::{TableOptions, read_schema_dataset};
use zkpot_train::{ModelFile, SourceModel};

use super::{CreationError, ModelReport, ScoringRows, TableReport, ValidationReport};

/// A trained model is fitted to the rounded features, so only an imported one can differ from the
/// model that the bank tested.
#[derive(PartialEq, Eq)]
pub enum Origin {
    /// From [`zkpot_train::train_model`].
    Trained,
    /// From another library.
    Imported,
}

/// The rows on which a new model is checked and its threshold is chosen.
pub struct ModelInputs {
    benchmark_rows: Arc<ScoringRows>,
    validation: Option<(ScoringRows, TableReport)>,
    /// The metric that the threshold maximizes on the validation rows. `None` keeps the model's own.
    pub metric: Option<Metric>,
}

impl ModelInputs {
    /// Returns inputs without validation rows.
    pub fn new(benchmark_rows: Arc<ScoringRows>) -> Self {
        Self { benchmark_rows, validation: None, metric: None }
    }

    /// Returns the benchmark's feature schema.
    pub fn get_schema(&self) -> &FeatureSchema {
        self.benchmark_rows.benchmark.get_schema()
    }

    /// Reads the bank's own labelled rows. The default `label_name` is the benchmark's.
    pub fn read_validation_rows(
        &mut self,
        path: &Path,
        label_name: Option<&str>,
        options: &TableOptions,
    ) -> Result<(), CreationError> {
        let schema = self.get_schema();
        let label_name = label_name.unwrap_or(schema.get_label_name());
        let (dataset, summary) = read_schema_dataset(path, schema, label_name, options)?;
        let (benchmark, values) = dataset.into_benchmark(schema.clone(), Benchmark::PUBLIC_SALT)?;
        let data =
            TableReport::new(benchmark.get_features().iter(), benchmark.get_labels(), summary);
        self.validation = Some((ScoringRows { benchmark, original_values: Some(values) }, data));
        Ok(())
    }

    /// Quantizes `model`, chooses its threshold, and refuses an import that rounding has changed.
    pub fn create_model(
        self,
        model: impl Into<SourceModel>,
        origin: Origin,
    ) -> Result<(ModelFile, ModelReport), CreationError> {
        let mut model_file = ModelFile::from_source(model, self.get_schema())?;
        let mut validation = None;
        if let Some((rows, data)) = self.validation {
            if let Some(metric) = self.metric {
                model_file
                    .choose_threshold(&rows.benchmark, |score| metric.compute_value(score))?;
            }
            let evaluation = rows.evaluate_model(&model_file)?;
            if origin == Origin::Imported {
                rows.check_fidelity(&model_file, &evaluation)
                    .map_err(CreationError::ValidationFidelity)?;
            }
            validation = Some(ValidationReport::new(data, &evaluation, self.metric));
        }
        let rows = self.benchmark_rows;
        let evaluation = rows.evaluate_model(&model_file)?;
        // A measurement on the validation rows overrules an estimate on the benchmark.
        if origin == Origin::Imported && !(rows.is_estimated() && validation.is_some()) {
            rows.check_fidelity(&model_file, &evaluation).map_err(CreationError::Fidelity)?;
        }
        let report = ModelReport::new(&model_file, &evaluation, rows.is_estimated());
        Ok((model_file, ModelReport { validation, ..report }))
    }
}
