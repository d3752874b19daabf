//! `zkpot benchmark`: creates the rows on which models are scored.

mod holdout;

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::{Args, Subcommand};
use serde::Serialize;
use zkpot_client::prepare_output_path;
use zkpot_files::{Access, FileFormat, IfExists, write_atomically};
use zkpot_model::{Benchmark, MAX_ROW_COUNT};
use zkpot_output::Output;
use zkpot_train::table::{read_dataset, read_schema_dataset};
use zkpot_train::{OriginalValues, generate_secret};

use crate::arguments::{TableArguments, TableReport};

#[derive(Subcommand)]
pub enum Arguments {
    /// Quantize a labelled CSV or Parquet file into a benchmark.
    Create(CreateArguments),
    /// Publish a scheduled benchmark to the validators; a holdout once its cut-off round is final.
    Release(holdout::ReleaseArguments),
    /// Download a round's benchmark from the validators.
    Fetch(holdout::FetchArguments),
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        match self {
            Self::Create(arguments) => output.print_report(&arguments.create_benchmark()?)?,
            Self::Release(arguments) => return arguments.run(output),
            Self::Fetch(arguments) => return arguments.run(output),
        }
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Args)]
pub struct CreateArguments {
    /// The labelled rows, as CSV, gzipped CSV, Parquet or a directory of Parquet files.
    rows: PathBuf,
    /// The column that holds the labels [default with --schema-from: that benchmark's].
    #[arg(long, value_name = "NAME", required_unless_present = "schema_from")]
    label_column: Option<String>,
    /// Reuse this benchmark's feature schema, so that existing models can be scored on the new rows.
    #[arg(long, value_name = "BENCHMARK")]
    schema_from: Option<PathBuf>,
    /// Salt the digest and make the file owner-only, to keep the rows secret until their release.
    #[arg(long)]
    holdout: bool,
    /// The benchmark file to create.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    table_arguments: TableArguments,
}

impl CreateArguments {
    fn create_benchmark(self) -> anyhow::Result<CreateReport> {
        prepare_output_path(&self.output)?;
        let options = self.table_arguments.to_options(MAX_ROW_COUNT);
        let (schema, dataset, summary) = if let Some(path) = &self.schema_from {
            let schema = Benchmark::read_file(path)?.get_schema().clone();
            let label_name = self.label_column.as_deref().unwrap_or(schema.get_label_name());
            let (dataset, summary) =
                read_schema_dataset(&self.rows, &schema, label_name, &options)?;
            (schema, dataset, summary)
        } else {
            let label_name = self.label_column.expect("clap requires it without --schema-from");
            let (dataset, summary) = read_dataset(&self.rows, &label_name, &options)?;
            (dataset.fit_schema()?, dataset, summary)
        };
        let (salt, access) = if self.holdout {
            (generate_secret(), Access::OwnerOnly)
        } else {
            (Benchmark::PUBLIC_SALT, Access::Public)
        };
        let (benchmark, original_values) = dataset.into_benchmark(schema, salt)?;
        let data =
            TableReport::new(benchmark.get_features().iter(), benchmark.get_labels(), summary);
        // No bank imports against a secret benchmark, so its rows get no second copy.
        let values_path = (!self.holdout).then(|| OriginalValues::get_path(&self.output));
        if let Some(path) = &values_path {
            write_original_values(&original_values, path)?;
        }
        write_atomically(&self.output, &benchmark.encode_file(), access, IfExists::Fail)?;

        let schema = benchmark.get_schema();
        let constant_columns = schema.get_columns().iter().filter(|column| column.step == 0.0);
        Ok(CreateReport {
            data,
            constant_columns: constant_columns.map(|column| column.name.clone()).collect(),
            is_holdout: self.holdout,
            digest: hex::encode(benchmark.get_digest()),
            schema_digest: hex::encode(schema.get_digest()),
            output: self.output.display().to_string(),
            values_output: values_path.map(|path| path.display().to_string()),
        })
    }
}

/// Replaces the values that a deleted benchmark of the same name left behind, and no other file.
fn write_original_values(values: &OriginalValues, path: &Path) -> anyhow::Result<()> {
    let is_stale = OriginalValues::read_file(path).is_ok();
    Ok(values.write_file(path, if is_stale { IfExists::Replace } else { IfExists::Fail })?)
}

#[derive(Serialize)]
struct CreateReport {
    #[serde(flatten)]
    data: TableReport,
    constant_columns: Vec<String>,
    is_holdout: bool,
    digest: String,
    schema_digest: String,
    output: String,
    values_output: Option<String>,
}

impl fmt::Display for CreateReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.data)?;
        if !self.constant_columns.is_empty() {
            writeln!(
                formatter,
                "Constant columns, which models ignore: {:?}",
                self.constant_columns
            )?;
        }
        let kind = if self.is_holdout { "holdout" } else { "public" };
        writeln!(formatter, "Wrote the {kind} benchmark {}", self.output)?;
        if let Some(path) = &self.values_output {
            writeln!(
                formatter,
                "Wrote its unrounded values, which `model import` checks against, to {path}"
            )?;
        }
        writeln!(formatter, "Digest:        {}", self.digest)?;
        writeln!(formatter, "Schema digest: {}", self.schema_digest)
    }
}
