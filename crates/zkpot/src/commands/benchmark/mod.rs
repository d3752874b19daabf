//! `zkpot benchmark`: creates the rows on which models are scored.

mod holdout;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use clap::{Args, Subcommand};
use zkpot_bank::creation::{BenchmarkReport, SchemaSource, create_benchmark};
use zkpot_client::prepare_output_path;
use zkpot_curator::{describe_copied_rows, find_deviations};
use zkpot_files::{FileFormat, IfExists};
use zkpot_model::{Benchmark, MAX_ROW_COUNT};
use zkpot_output::Output;

use crate::arguments::TableArguments;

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
    /// Create the holdout even if its rows deviate grossly from those of --schema-from.
    #[arg(long, requires = "holdout")]
    approve: bool,
    /// The benchmark file to create.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    table_arguments: TableArguments,
}

impl CreateArguments {
    fn create_benchmark(self) -> anyhow::Result<BenchmarkReport> {
        prepare_output_path(&self.output)?;
        let options = self.table_arguments.to_options(MAX_ROW_COUNT);
        let template = self.schema_from.as_deref().map(Benchmark::read_file).transpose()?;
        let label_name = self.label_column.as_deref();
        let source = SchemaSource::new(template.as_ref().map(Benchmark::get_schema), label_name)
            .expect("clap requires --label-column without --schema-from");
        let (rows, report) = create_benchmark(&self.rows, source, self.holdout, &options)?;
        if let Some(template) = template.filter(|_| self.holdout && !self.approve) {
            let mut deviations = Vec::from_iter(describe_copied_rows(&template, &rows.benchmark));
            deviations.extend(find_deviations(&template, &rows.benchmark, &[]));
            let deviations = deviations.join("; ");
            ensure!(
                deviations.is_empty(),
                "{} deviates from --schema-from: {deviations}. If it is right, pass --approve",
                self.rows.display()
            );
        }
        rows.write_benchmark(&self.output, IfExists::Fail)?;
        Ok(report.with_output(&self.output))
    }
}
