//! `zkpot model`: creates and scores a bank's model.

mod create;
mod metric;
mod register;

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, Subcommand, value_parser};
use zkpot_bank::creation::{ModelReport, NewModel, ScoringRows, TableReport};
use zkpot_client::prepare_output_path;
use zkpot_files::{Access, IfExists, write_atomically};
use zkpot_import::{ImportOptions, import_model_file, parse_category_lists};
use zkpot_model::{Architecture, InputOptions};
use zkpot_output::Output;
use zkpot_tables::read_quantized_dataset;
use zkpot_train::{
    ClassWeight, ForestSize, SourceModel, SourceNetwork, TrainingOptions, parse_hidden_widths,
    train_forest, train_model,
};

use self::create::CreateArguments;
use self::metric::MetricArguments;
use crate::arguments::read_model_file;

/// With 128 features, this many rows take 4 GiB.
const MAX_TRAINING_ROW_COUNT: usize = 1 << 24;

#[derive(Subcommand)]
pub enum Arguments {
    /// Train and quantize a model on a labelled CSV or Parquet file.
    Train(TrainArguments),
    /// Quantize a classifier from LightGBM, XGBoost, CatBoost or ONNX.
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

#[derive(Args)]
pub struct TrainArguments {
    /// The bank's labelled rows, as CSV, gzipped CSV, Parquet or a directory of Parquet files. Columns are matched by name.
    rows: PathBuf,
    /// The units in each hidden layer, such as 32,16. An empty list is logistic regression.
    #[arg(long, value_name = "WIDTHS", default_value = "", value_parser = parse_hidden_widths)]
    hidden: Box<[usize]>,
    /// Train this many gradient-boosted trees instead of a network.
    #[arg(long, value_name = "COUNT", conflicts_with_all = ["hidden", "epochs", "seed"], value_parser = value_parser!(u16).range(1..))]
    trees: Option<u16>,
    /// The most leaves in a tree.
    #[arg(long, value_name = "COUNT", requires = "trees", default_value_t = ForestSize::DEFAULT_LEAF_COUNT)]
    leaves: usize,
    /// The most splits on a path of a tree.
    #[arg(long, value_name = "COUNT", requires = "trees", default_value_t = ForestSize::DEFAULT_DEPTH)]
    depth: usize,
    /// The weight of a positive row relative to a negative one, or "balanced".
    #[arg(long, value_name = "WEIGHT", default_value = "1")]
    class_weight: ClassWeight,
    /// The passes over the data [default: 20, more for a small file and fewer for a large one].
    #[arg(long, value_name = "COUNT")]
    epochs: Option<NonZeroU32>,
    /// Determines the initial weights and the order of the rows.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    create: CreateArguments,
}

impl TrainArguments {
    fn train_model(self) -> anyhow::Result<ModelReport> {
        let mut inputs = self.create.read_inputs()?;
        self.create.read_validation_rows(&mut inputs, None, None)?;
        let schema = inputs.get_schema();
        let forest_size = self.trees.map(|count| ForestSize {
            tree_count: count.into(),
            leaf_count: self.leaves,
            depth: self.depth,
        });
        if let Some(size) = forest_size {
            size.to_shape(schema.get_feature_count())?;
        } else {
            Architecture::for_schema(schema, &self.hidden, InputOptions::default())?;
        }
        let label_name = self.create.get_label_name(schema);
        let table_options = self.create.table_arguments.to_options(MAX_TRAINING_ROW_COUNT);
        let (rows, summary) =
            read_quantized_dataset(&self.rows, schema, label_name, &table_options)?;
        let options = TrainingOptions {
            hidden_widths: self.hidden.into(),
            class_weight: self.class_weight,
            epoch_count: self.epochs,
            seed: self.seed,
        };
        let threshold = self.create.threshold.unwrap_or_default();
        let model: SourceModel = match forest_size {
            Some(size) => train_forest(&rows, schema, size, self.class_weight, threshold)?.into(),
            None => SourceNetwork::from_trained(train_model(&rows, &options)?)
                .with_min_logit(threshold.to_logit())
                .into(),
        };
        let training_data = Some(TableReport::from_training_rows(&rows, summary));
        Ok(ModelReport {
            training_data,
            ..self.create.save_model(NewModel::Trained(model), inputs)?
        })
    }
}

#[derive(Args)]
pub struct ImportArguments {
    /// The model as LightGBM text, XGBoost JSON, CatBoost JSON or ONNX, plain or gzipped. It takes
    /// the benchmark's columns in their original units.
    model: PathBuf,
    /// The columns that the model takes, in its order [default: the model's own names].
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    input_columns: Vec<String>,
    /// State that a model without column names takes all columns, in the benchmark's order.
    #[arg(long, conflicts_with = "input_columns")]
    benchmark_column_order: bool,
    /// The label of the positive class in the validation rows, if the model has another name for it.
    #[arg(long, value_name = "VALUE", requires = "validation", allow_hyphen_values = true)]
    validation_positive_label: Option<String>,
    /// A JSON object for a model whose file lacks its categories: for each column, their list in the
    /// order of their codes, or null if the model takes the column's own integers.
    #[arg(long, value_name = "FILE")]
    categories: Option<PathBuf>,
    /// The category that stood for a missing cell of a column in training. Without `=TEXT`, none
    /// did. Repeat it for several columns.
    #[arg(long, value_name = "COLUMN[=TEXT]")]
    missing_category: Vec<String>,
    /// The number that trees read as missing: XGBoost's `missing` parameter, 0 after training on a
    /// sparse matrix, or nan for none.
    #[arg(long, value_name = "NUMBER", allow_hyphen_values = true)]
    missing_value: Option<f64>,
    /// The number of an XGBoost model's boosting iterations that predict.
    #[arg(long, value_name = "COUNT")]
    iterations: Option<usize>,
    #[command(flatten)]
    create: CreateArguments,
}

impl ImportArguments {
    fn import_model(self) -> anyhow::Result<ModelReport> {
        let mut inputs = self.create.read_inputs()?;
        inputs.has_benchmark_column_order = self.benchmark_column_order;
        let categories = self.categories.as_ref().map(|path| {
            let read_lists = || anyhow::Ok(parse_category_lists(&std::fs::read(path)?)?);
            read_lists().with_context(|| format!("--categories {}", path.display()))
        });
        let missing_categories =
            self.missing_category.iter().map(|text| match text.split_once('=') {
                Some((name, category)) => (name.into(), Some(category.into())),
                None => (text.clone(), None),
            });
        let options = ImportOptions {
            input_columns: self.input_columns,
            positive_label: self.create.table_arguments.positive_label.clone(),
            classes: None,
            threshold: self.create.threshold,
            categories: categories.transpose()?.unwrap_or_default(),
            missing_categories: missing_categories.collect(),
            missing_value: self.missing_value,
            iteration_count: self.iterations,
        };
        let model = import_model_file(&self.model, inputs.get_schema(), &options)
            .with_context(|| self.model.display().to_string())?;
        self.create.read_validation_rows(
            &mut inputs,
            self.validation_positive_label,
            Some(&model),
        )?;
        self.create.save_model(NewModel::Imported(model.into()), inputs)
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
    #[command(flatten)]
    metric_arguments: MetricArguments,
}

impl EvaluateArguments {
    fn evaluate_model(self) -> anyhow::Result<ModelReport> {
        // The session encrypts the stored copies only if a file has already needed the passphrase.
        let model_file = read_model_file(&self.model)?;
        let metric = self.metric_arguments.fetch_metric()?;
        let rows = ScoringRows::read_benchmark(&self.benchmark)?;
        let evaluation = rows.evaluate_model(&model_file)?;
        if let Some(path) = &self.predictions {
            let mut text = String::from("prediction\n");
            text.extend(
                evaluation.predictions.iter().map(|&label| if label { "1\n" } else { "0\n" }),
            );
            prepare_output_path(path)?;
            write_atomically(path, text.as_bytes(), Access::OwnerOnly, IfExists::Fail)?;
        }
        Ok(ModelReport::new(&model_file, &evaluation, &rows).with_metric(metric))
    }
}
