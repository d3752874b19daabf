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
    /// A benchmark with the consortium's feature schema. No holdout gets its rows. Repeat it for a
    /// schema change, and for each other benchmark that banks know.
    #[arg(long, value_name = "BENCHMARK", required = true)]
    schema_from: Vec<PathBuf>,
    /// Refuse a file with fewer rows.
    #[arg(long = "min-rows", value_name = "COUNT", default_value_t = 100)]
    min_row_count: usize,
    /// Exit once this round has closed [default: never].
    #[arg(long, value_name = "ROUND", value_parser = value_parser!(Round).range(1..))]
    last_round: Option<Round>,
    #[command(flatten)]
    table_arguments: TableArguments,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let benchmarks = self.schema_from.iter().map(|path| Benchmark::read_file(path));
        let benchmarks = benchmarks.collect::<Result<Vec<_>, _>>()?;
        let intake = Intake {
            input_directory: self.directory,
            schemas: benchmarks.iter().map(|benchmark| benchmark.get_schema().clone()).collect(),
            min_row_count: self.min_row_count,
            table_options: self.table_arguments.to_options(MAX_ROW_COUNT),
        };
        let mut curator = Curator::open(self.config.open_session()?, intake)?;
        benchmarks.iter().try_for_each(|benchmark| curator.exclude_rows(benchmark))?;
        curator.publish_benchmarks(benchmarks);
        let last_round = self.last_round.unwrap_or(Round::MAX);
        block_on(curator.run_rounds(last_round, |event| output.print_report(&event)))?;
        Ok(ExitCode::SUCCESS)
    }
}
