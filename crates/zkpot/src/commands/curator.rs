//! `zkpot curator`: announces and releases rolling holdouts, unattended.

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::Ordering;

use anyhow::{Context, anyhow};
use clap::{Args, Subcommand, value_parser};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::Serialize;
use zkpot_curator::{
    Curator, Event, Inspector, Intake, count_refused_files, open_history, withdraw_holdout,
};
use zkpot_files::FileFormat;
use zkpot_ledger::Round;
use zkpot_model::{Benchmark, MAX_ROW_COUNT};
use zkpot_node::LogQueue;
use zkpot_output::Output;

use crate::arguments::{ComparisonArgument, ConfigArgument, TableArguments};
use crate::event_queue::EventQueue;
use crate::metrics_server::start_metrics_server;
use crate::runtime::block_on;

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    config: Option<ConfigArgument>,
    /// The directory into which labelled CSV or Parquet files are moved. Each becomes one holdout. A
    /// file in its subdirectory approved/ may deviate from the benchmarks.
    #[arg(long, value_name = "DIR", required = true)]
    directory: Option<PathBuf>,
    /// Exit once this round has closed [default: never].
    #[arg(long, value_name = "ROUND", value_parser = value_parser!(Round).range(1..))]
    last_round: Option<Round>,
    /// Serve Prometheus metrics over HTTP at this IP address and port, such as 127.0.0.1:7003.
    #[arg(long, value_name = "ADDRESS")]
    metrics_address: Option<SocketAddr>,
    #[command(flatten)]
    comparison: ComparisonArgument,
    #[command(flatten)]
    inspection: InspectionArguments,
}

#[derive(Subcommand)]
enum Command {
    /// Check whether the curator would accept a file now. It needs no network, and does not use up the file.
    Check {
        /// The labelled CSV or Parquet file.
        file: PathBuf,
        #[command(flatten)]
        config: ConfigArgument,
        #[command(flatten)]
        inspection: InspectionArguments,
    },
    /// Ensure that an accepted file scores no round, and record that on the ledger. It fails once the
    /// release has been signed, and unless a quorum confirms that there is none.
    Withdraw {
        /// The file's name, its path in accepted/, or the holdout's digest.
        holdout: PathBuf,
        #[command(flatten)]
        config: ConfigArgument,
    },
}

#[derive(Args)]
struct InspectionArguments {
    /// A benchmark with the consortium's feature schema. A file must resemble one of them, and no
    /// holdout gets their rows. Repeat it for a schema change, and for each other benchmark that banks know.
    #[arg(long, value_name = "BENCHMARK", required = true)]
    schema_from: Vec<PathBuf>,
    /// Refuse a file with fewer rows.
    #[arg(long = "min-rows", value_name = "COUNT", default_value_t = 100)]
    min_row_count: usize,
    /// A column whose values need not resemble the benchmark's, such as a date. Repeat it for several columns.
    #[arg(long, value_name = "NAME")]
    drifting_column: Vec<String>,
    #[command(flatten)]
    table_arguments: TableArguments,
}

impl InspectionArguments {
    fn read_inspector(self) -> anyhow::Result<Inspector> {
        let benchmarks = self.schema_from.iter().map(|path| Benchmark::read_file(path));
        Ok(Inspector {
            benchmarks: benchmarks.collect::<Result<_, _>>()?,
            table_options: self.table_arguments.to_options(MAX_ROW_COUNT),
            min_row_count: self.min_row_count,
            drifting_columns: self.drifting_column,
        })
    }
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        match self.command {
            Some(command) => command.run(output)?,
            None => block_on(self.run_curator(output))?,
        }
        Ok(ExitCode::SUCCESS)
    }

    async fn run_curator(self, output: Output) -> anyhow::Result<()> {
        let (config, directory) =
            self.config.zip(self.directory).context("--config and --directory are required")?;
        let inspector = self.inspection.read_inspector()?;
        let intake = Intake { input_directory: directory.clone(), inspector };
        let exports = self.comparison.open_exports()?;
        let first_round = self.comparison.compare_from_round;
        let (session, ignores_missing) =
            (config.open_session()?, self.comparison.ignores_missing_exports());
        let curator = Curator::open(session, intake, first_round, exports, ignores_missing)?;
        let (errors, refused_files, failing): (Counter, Gauge, Gauge) = Default::default();
        let mut _server = None;
        if let Some(address) = self.metrics_address {
            let mut registry = Registry::with_prefix("zkpot_curator");
            registry.register("errors", "The reported failures", errors.clone());
            registry.register("refused_files", "The files in refused/", refused_files.clone());
            registry.register("failing", "1 while a step fails", failing.clone());
            let is_failing = curator.get_failure_flag();
            let update_gauges = move || {
                refused_files.set(count_refused_files(&directory) as i64);
                failing.set(is_failing.load(Ordering::Relaxed).into());
            };
            _server = Some(start_metrics_server(address, registry, update_gauges).await?);
        }
        let (events, log_queue) =
            (EventQueue::start_writer(output, std::io::stdout())?, LogQueue::start_writer()?);
        let report_event = |event| {
            errors.inc_by(matches!(event, Event::Error { .. }).into());
            events.push_event(&event)
        };
        let service = curator.run_rounds(self.last_round.unwrap_or(Round::MAX), report_event);
        events.run_service(service, &*log_queue).await
    }
}

impl Command {
    fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Check { file, config, inspection } => {
                let (inspector, session) = (inspection.read_inspector()?, config.open_session()?);
                let history = open_history(&session.get_state_path(""))?;
                inspector.prepare_history(&history)?;
                let round = session.get_next_round();
                let schema_digest =
                    session.get_reader().get_configuration(round).get_schema_digest(round);
                let result = inspector.inspect_file(&history, &file, schema_digest, false)?;
                for path in history.list_skipped_paths() {
                    eprintln!(
                        "Warning: {} is damaged, and was not compared; the curator repairs it",
                        path.display()
                    );
                }
                let rows = result
                    .map_err(|cause| anyhow!("{} would be refused: {cause}", file.display()))?;
                output.print_report(&CheckReport {
                    row_count: rows.benchmark.get_row_count(),
                    repeated_row_count: rows.repeated_row_count,
                })
            }
            Self::Withdraw { holdout, config } => {
                let name = holdout.file_name().unwrap_or_default().to_string_lossy();
                let report_wait = |round| {
                    eprintln!("Waiting until round {round} is final, which could have a release");
                };
                let event = block_on(async {
                    Ok(withdraw_holdout(&config.open_session()?, &name, report_wait).await?)
                })?;
                output.print_report(&event)
            }
        }
    }
}

#[derive(Serialize)]
struct CheckReport {
    row_count: usize,
    repeated_row_count: usize,
}

impl fmt::Display for CheckReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { row_count, repeated_row_count } = self;
        writeln!(
            formatter,
            "The file would be a holdout of {row_count} rows, without {repeated_row_count} repeated ones"
        )
    }
}
