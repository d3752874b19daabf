//! `zkpot model`: creates and scores a bank's model.

mod register;
mod report;

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, Subcommand};
use zkpot_client::prepare_output_path;
use zkpot_files::{Access, FileFormat, IfExists, write_atomically};
use zkpot_model::{Architecture, Benchmark};
use zkpot_output::Output;
use zkpot_train::csv::read_quantized_dataset;
use zkpot_train::onnx::{ImportOptions, import_model};
use zkpot_train::{
    ClassWeight, FloatModel, ModelFile, Threshold, TrainingOptions, parse_hidden_widths,
    train_model,
};

use self::report::ModelReport;
use crate::arguments::{CsvArguments, CsvReport};
use crate::bank::model::read_model_file;

/// With 128 features, this many rows take 4 GiB.
const MAX_TRAINING_ROW_COUNT: usize = 1 << 24;

#[derive(Subcommand)]
pub enum Arguments {
    /// Train and quantize a model on a labelled CSV file.
    Train(TrainArguments),
    /// Quantize a linear or ReLU classifier that was exported to ONNX.
    Import(ImportArguments),
    /// Show the score that a proof of a model would state, next to the float model's score.
    Evaluate(EvaluateArguments),
    /// Commit to the model that holdout rounds will score, until another is registered.
    Register(register::Arguments),
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        output.print_report(&match self {
            Self::Train(arguments) => arguments.train_model()?,
            Self::Import(arguments) => arguments.import_model()?,
            Self::Evaluate(arguments) => arguments.evaluate_model()?,
            Self::Register(arguments) => return arguments.run(output),
        })?;
        Ok(ExitCode::SUCCESS)
    }
}

/// The options of the commands that create a model file.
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
    threshold: Option<Threshold>,
}

impl CreateArguments {
    /// Refuses an existing output before any long work.
    fn read_benchmark(&self) -> anyhow::Result<Benchmark> {
        prepare_output_path(&self.output)?;
        Ok(Benchmark::read_file(&self.benchmark)?)
    }

    fn save_model(&self, model: FloatModel, benchmark: &Benchmark) -> anyhow::Result<ModelReport> {
        let model_file = ModelFile::create(model, benchmark.get_schema());
        let evaluation = model_file.evaluate_on(benchmark)?;
        model_file.write_file(&self.output, IfExists::Fail)?;
        let output = Some(self.output.display().to_string());
        Ok(ModelReport { output, ..ModelReport::new(&model_file, &evaluation) })
    }
}

#[derive(Args)]
pub struct TrainArguments {
    /// The bank's labelled rows, as CSV or gzipped CSV. Columns are matched by name.
    csv: PathBuf,
    #[command(flatten)]
    create: CreateArguments,
    /// The units in each hidden layer, such as 32,16. An empty list is logistic regression.
    #[arg(long, value_name = "WIDTHS", default_value = "", value_parser = parse_hidden_widths)]
    hidden: Box<[usize]>,
    /// The weight of a positive row relative to a negative one, or "balanced".
    #[arg(long, value_name = "WEIGHT", default_value = "1")]
    class_weight: ClassWeight,
    /// The passes over the data [default: 20, more for a small file and fewer for a large one].
    #[arg(long, value_name = "COUNT")]
    epochs: Option<NonZeroU32>,
    /// Determines the initial weights and the order of the rows.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The column that holds the labels [default: the benchmark's].
    #[arg(long, value_name = "NAME")]
    label_column: Option<String>,
    #[command(flatten)]
    csv_arguments: CsvArguments,
}

impl TrainArguments {
    fn train_model(self) -> anyhow::Result<ModelReport> {
        let benchmark = self.create.read_benchmark()?;
        Architecture::new(benchmark.get_feature_count(), &self.hidden)?;
        let schema = benchmark.get_schema();
        let label_name = self.label_column.as_deref().unwrap_or(schema.get_label_name());
        let csv_options = self.csv_arguments.into_options(MAX_TRAINING_ROW_COUNT);
        let (rows, summary) = read_quantized_dataset(&self.csv, schema, label_name, &csv_options)?;
        let options = TrainingOptions {
            hidden_widths: self.hidden.into(),
            class_weight: self.class_weight,
            epoch_count: self.epochs,
            seed: self.seed,
        };
        let model =
            train_model(&rows, &options)?.with_threshold(self.create.threshold.unwrap_or_default());
        let report = self.create.save_model(model, &benchmark)?;
        Ok(ModelReport { training_data: Some(CsvReport::new(&rows, summary)), ..report })
    }
}

#[derive(Args)]
pub struct ImportArguments {
    /// The model, with its preprocessing. It takes the benchmark's columns in their original units.
    onnx: PathBuf,
    #[command(flatten)]
    create: CreateArguments,
    /// The columns that the model takes, in its order [default: all, in the benchmark's order, or by
    /// name if the model has one input per column].
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    input_columns: Vec<String>,
    /// The model's positive class, if its classes are not 1 and 0, true and false, or yes and no.
    #[arg(long, value_name = "VALUE", allow_hyphen_values = true)]
    positive_label: Option<String>,
}

impl ImportArguments {
    fn import_model(self) -> anyhow::Result<ModelReport> {
        let benchmark = self.create.read_benchmark()?;
        let options = ImportOptions {
            input_columns: self.input_columns,
            positive_label: self.positive_label,
            threshold: self.create.threshold,
        };
        let model = import_model(&self.onnx, benchmark.get_schema(), &options)
            .with_context(|| self.onnx.display().to_string())?;
        self.create.save_model(model, &benchmark)
    }
}

#[derive(Args)]
pub struct EvaluateArguments {
    /// A file from `model train` or `model import`.
    model: PathBuf,
    /// The benchmark to score the model on.
    #[arg(long, value_name = "FILE")]
    benchmark: PathBuf,
    /// Write the integer model's prediction for each row to this CSV file, with mode 0600.
    #[arg(long, value_name = "FILE")]
    predictions: Option<PathBuf>,
}

impl EvaluateArguments {
    fn evaluate_model(self) -> anyhow::Result<ModelReport> {
        let model_file = read_model_file(&self.model)?;
        let evaluation = model_file.evaluate_on(&Benchmark::read_file(&self.benchmark)?)?;
        if let Some(path) = &self.predictions {
            let mut text = String::from("prediction\n");
            text.extend(
                evaluation.predictions.iter().map(|&label| if label { "1\n" } else { "0\n" }),
            );
            prepare_output_path(path)?;
            write_atomically(path, text.as_bytes(), Access::OwnerOnly, IfExists::Fail)?;
        }
        Ok(ModelReport::new(&model_file, &evaluation))
    }
}
