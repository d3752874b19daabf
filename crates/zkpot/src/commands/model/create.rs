//! The steps that `model train` and `model import` share.

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Args;
use zkpot_client::prepare_output_path;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::Metric;
use zkpot_model::{Benchmark, FeatureSchema, MAX_ROW_COUNT};
use zkpot_train::table::read_schema_dataset;
use zkpot_train::{ModelFile, SourceModel, Threshold};

use super::report::{ModelReport, ValidationReport};
use super::rows::ScoringRows;
use crate::arguments::{ConfigArgument, TableArguments, TableReport};
use crate::runtime::block_on;

#[derive(Args)]
pub struct CreateArguments {
    /// A benchmark with the consortium's feature schema.
    #[arg(long, value_name = "FILE")]
    benchmark: PathBuf,
    /// The model file to create. It is secret, and has mode 0600.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Predict the positive class from this probability up [default: 0.5, or an imported model's own rule].
    #[arg(long, value_name = "PROBABILITY")]
    pub threshold: Option<Threshold>,
    /// The bank's own labelled rows, on which the integer model is compared with the float model.
    #[arg(long, value_name = "FILE")]
    validation: Option<PathBuf>,
    /// Choose the threshold that scores best on the validation rows by this metric: accuracy,
    /// balanced_accuracy, f1, mcc or cost:FALSE_ALARM_PRICE:MISS_PRICE.
    #[arg(long, requires = "validation", conflicts_with = "threshold")]
    metric: Option<Metric>,
    /// Choose the threshold likewise, by the metric of the open round. The file is the bank's bank.toml.
    #[arg(long, value_name = "FILE", requires = "validation", conflicts_with_all = ["threshold", "metric"])]
    config: Option<PathBuf>,
    /// The column that holds the labels [default: the benchmark's].
    #[arg(long, value_name = "NAME")]
    label_column: Option<String>,
    #[command(flatten)]
    pub table_arguments: TableArguments,
}

/// A trained model is fitted to the rounded features, so only an imported one can differ from the
/// model that the bank tested.
#[derive(PartialEq, Eq)]
pub enum Origin {
    Trained,
    Imported,
}

/// What [`CreateArguments`] refers to.
pub struct Inputs {
    benchmark_rows: ScoringRows,
    validation: Option<(ScoringRows, TableReport)>,
    metric: Option<Metric>,
}

impl Inputs {
    pub fn get_schema(&self) -> &FeatureSchema {
        self.benchmark_rows.benchmark.get_schema()
    }
}

impl CreateArguments {
    /// Refuses an existing output and invalid inputs before any long work.
    pub fn read_inputs(&self) -> anyhow::Result<Inputs> {
        prepare_output_path(&self.output)?;
        let benchmark_rows = ScoringRows::read_benchmark(&self.benchmark)?;
        let schema = benchmark_rows.benchmark.get_schema();
        let validation =
            self.validation.as_ref().map(|path| self.read_validation_rows(path, schema));
        Ok(Inputs {
            validation: validation.transpose()?,
            metric: self.fetch_metric()?,
            benchmark_rows,
        })
    }

    fn fetch_metric(&self) -> anyhow::Result<Option<Metric>> {
        let Some(path) = self.config.clone() else { return Ok(self.metric) };
        block_on(async {
            let session = ConfigArgument { config: path }.connect_session().await?;
            let client = session.get_client();
            Ok(Some(client.get_configuration(client.get_open_round()).reward_rule.metric))
        })
    }

    pub fn get_label_name<'a>(&'a self, schema: &'a FeatureSchema) -> &'a str {
        self.label_column.as_deref().unwrap_or(schema.get_label_name())
    }

    fn read_validation_rows(
        &self,
        path: &Path,
        schema: &FeatureSchema,
    ) -> anyhow::Result<(ScoringRows, TableReport)> {
        let options = self.table_arguments.to_options(MAX_ROW_COUNT);
        let (dataset, summary) =
            read_schema_dataset(path, schema, self.get_label_name(schema), &options)?;
        let (benchmark, values) = dataset.into_benchmark(schema.clone(), Benchmark::PUBLIC_SALT)?;
        let data =
            TableReport::new(benchmark.get_features().iter(), benchmark.get_labels(), summary);
        Ok((ScoringRows { benchmark, original_values: Some(values) }, data))
    }

    pub fn save_model(
        &self,
        model: SourceModel,
        origin: Origin,
        inputs: Inputs,
    ) -> anyhow::Result<ModelReport> {
        let mut model_file = ModelFile::from_source(model, inputs.get_schema())?;
        let mut validation = None;
        if let Some((rows, data)) = inputs.validation {
            if let Some(metric) = inputs.metric {
                model_file
                    .choose_threshold(&rows.benchmark, |score| metric.compute_value(score))?;
            }
            let evaluation = rows.evaluate_model(&model_file)?;
            if origin == Origin::Imported {
                rows.check_fidelity(&model_file, &evaluation).context("on the validation rows")?;
            }
            validation = Some(ValidationReport::new(data, &evaluation, inputs.metric));
        }
        let rows = inputs.benchmark_rows;
        let evaluation = rows.evaluate_model(&model_file)?;
        // A measurement on the validation rows overrules an estimate on the benchmark.
        if origin == Origin::Imported && !(rows.is_estimated() && validation.is_some()) {
            rows.check_fidelity(&model_file, &evaluation)?;
        }
        model_file.write_file(&self.output, IfExists::Fail)?;
        let output = Some(self.output.display().to_string());
        Ok(ModelReport {
            output,
            validation,
            ..ModelReport::new(&model_file, &evaluation, rows.is_estimated())
        })
    }
}
