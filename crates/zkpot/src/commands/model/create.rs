//! The steps that `model train` and `model import` share.

use std::path::PathBuf;

use clap::Args;
use zkpot_bank::creation::{ModelInputs, ModelReport, NewModel, ScoringRows, WeightBits};
use zkpot_import::ImportedModel;
use zkpot_model::{FeatureSchema, MAX_ROW_COUNT};
use zkpot_train::Threshold;

use super::metric::MetricArguments;
use crate::arguments::{EncryptArgument, TableArguments};

#[derive(Args)]
#[command(mut_group(MetricArguments::GROUP, |group| group.requires("validation").conflicts_with("threshold")))]
pub struct CreateArguments {
    /// A benchmark with the consortium's feature schema.
    #[arg(long, value_name = "FILE")]
    benchmark: PathBuf,
    /// The model file to create. It is secret, and has mode 0600.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    encryption: EncryptArgument,
    /// Predict the positive class from this probability up [default: 0.5, or an imported model's own rule].
    #[arg(long, value_name = "PROBABILITY")]
    pub threshold: Option<Threshold>,
    /// The bank's own labelled rows, on which the integer model is compared with the float model.
    #[arg(long, value_name = "FILE")]
    validation: Option<PathBuf>,
    #[command(flatten)]
    metric_arguments: MetricArguments,
    /// The width of a network's weights: 8 or 16, which doubles the cost of proofs [default: 8,
    /// unless that changes too many predictions].
    #[arg(long, value_name = "BITS")]
    weight_bits: Option<WeightBits>,
    /// The column that holds the labels [default: the benchmark's].
    #[arg(long, value_name = "NAME")]
    label_column: Option<String>,
    #[command(flatten)]
    pub table_arguments: TableArguments,
}

impl CreateArguments {
    /// Refuses an existing output and invalid inputs before any long work.
    pub fn read_inputs(&self) -> anyhow::Result<ModelInputs> {
        self.encryption.prepare_output(&self.output)?;
        let mut inputs = ModelInputs::new(ScoringRows::read_benchmark(&self.benchmark)?.into());
        inputs.weight_bits = self.weight_bits;
        inputs.metric = self.metric_arguments.fetch_metric()?;
        Ok(inputs)
    }

    /// `positive_label` is that of the validation rows. Without it, `--positive-label` names it, or
    /// else the class of the imported `model`.
    pub fn read_validation_rows(
        &self,
        inputs: &mut ModelInputs,
        positive_label: Option<String>,
        model: Option<&ImportedModel>,
    ) -> anyhow::Result<()> {
        let Some(path) = &self.validation else { return Ok(()) };
        let model = model.filter(|_| positive_label.is_none());
        let mut options = self.table_arguments.to_options(MAX_ROW_COUNT);
        options.positive_label = positive_label.or(options.positive_label);
        Ok(inputs.read_validation_rows(path, self.label_column.as_deref(), &options, model)?)
    }

    pub fn get_label_name<'a>(&'a self, schema: &'a FeatureSchema) -> &'a str {
        self.label_column.as_deref().unwrap_or(schema.get_label_name())
    }

    pub fn save_model(&self, model: NewModel, inputs: ModelInputs) -> anyhow::Result<ModelReport> {
        let (model_file, report) = inputs.create_model(model)?;
        self.encryption.write_file(&model_file, &self.output)?;
        Ok(ModelReport { output: Some(self.output.display().to_string()), ..report })
    }
}
