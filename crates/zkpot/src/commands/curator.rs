//! `zkpot curator`: announces and releases rolling holdouts, unattended.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Args, value_parser};
use zkpot_curator::{Curator, Intake};
use zkpot_files::FileFormat;
use zkpot_ledger::Round;
use zkpot_model::{Benchmark, MAX_ROW_COUNT};
use zkpot_output::Output;

use crate::arguments::{ConfigArgument, TableArguments};
use crate::runtime::block_on;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The directory into which labelled CSV or Parquet files are moved. Each becomes one holdout.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// A benchmark with the consortium's feature schema. Repeat it for a schema change.
    #[arg(long, value_name = "BENCHMARK", required = true)]
    schema_from: Vec<PathBuf>,
    /// Exit once this round has closed [default: never].
    #[arg(long, value_name = "ROUND", value_parser = value_parser!(Round).range(1..))]
    last_round: Option<Round>,
    #[command(flatten)]
    table_arguments: TableArguments,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let read_schema = |path: &PathBuf| Ok(Benchmark::read_file(path)?.get_schema().clone());
        let intake = Intake {
            input_directory: self.directory,
            schemas: self.schema_from.iter().map(read_schema).collect::<anyhow::Result<_>>()?,
            table_options: self.table_arguments.to_options(MAX_ROW_COUNT),
        };
        let curator = Curator::open(self.config.open_session()?, intake)?;
        let last_round = self.last_round.unwrap_or(Round::MAX);
        block_on(curator.run_rounds(last_round, |event| output.print_report(&event)))?;
        Ok(ExitCode::SUCCESS)
    }
}
