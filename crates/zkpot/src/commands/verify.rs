//! `zkpot verify`: checks a submission file. Without a network it uses the stored configurations.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::Args;
use serde::Serialize;
use zkpot_bank::SubmissionReport;
use zkpot_client::{Session, verify_submission};
use zkpot_files::FileFormat;
use zkpot_ledger::{BenchmarkDigest, HeaderError, Transaction};
use zkpot_model::Benchmark;
use zkpot_output::Output;
use zkpot_proof::{TableKind, Verifier};

use crate::arguments::ConfigArgument;
use crate::runtime::block_on;

#[derive(Args)]
pub struct Arguments {
    /// A file from `prove`, or a transaction in the state directory.
    submission: PathBuf,
    #[command(flatten)]
    config: ConfigArgument,
    /// The round's benchmark [default: a configured or downloaded one].
    #[arg(long, value_name = "FILE")]
    benchmark: Option<PathBuf>,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let transaction = Transaction::read_file(&self.submission)?;
        let report = block_on(async {
            let session = self.config.connect_session().await?;
            let is_configuration_confirmed = session.get_reader().has_synchronized();
            let mut result = self.verify_transaction(&session, &transaction).await;
            if !is_configuration_confirmed {
                result = result.context("no quorum answered, so the configuration may be outdated");
            }
            Ok(Report { submission: result?, is_configuration_confirmed })
        })?;
        output.print_report(&report)?;
        Ok(ExitCode::SUCCESS)
    }

    async fn verify_transaction(
        &self,
        session: &Session,
        transaction: &Transaction,
    ) -> anyhow::Result<SubmissionReport> {
        let (reader, round) = (session.get_reader(), transaction.get_header().round);
        let chain = reader.get_chain();
        let configuration = &match chain.get_members() {
            // The sender's key may have been replaced since then.
            Some(known) if round <= known.final_round && reader.has_synchronized() => {
                reader.fetch_configuration(round).await?
            }
            _ => Arc::clone(chain.get_committee(round)?.get_configuration()),
        };
        let submission = SubmissionReport::from_configuration(configuration, transaction)?;
        // Only a record names a rolling holdout.
        let scheduled = if configuration.has_curators() {
            session.get_reader().check_benchmark_source(round).await?;
            let benchmark = session.get_reader().fetch_round_benchmark(round).await;
            benchmark?.map(|benchmark| benchmark.scheduled)
        } else {
            configuration.get_benchmark(round)
        };
        let expected = scheduled.ok_or(HeaderError::NoBenchmark(round))?.digest;
        let benchmark = match &self.benchmark {
            Some(path) => Benchmark::read_file(path)?,
            None => session.find_benchmark(expected)?.with_context(|| {
                format!("benchmark {expected} is not on this machine; give it with --benchmark")
            })?,
        };
        let actual = BenchmarkDigest(benchmark.get_digest());
        ensure!(actual == expected, "the benchmark is {actual}, but round {round} uses {expected}");
        let verifier = Verifier::new(Arc::new(benchmark));
        if let Some(statement) = configuration.build_statement(transaction.get_header()) {
            if statement.context.proof_version.has_tables() {
                verifier.compute_missing_tables(&[TableKind::from_shape(&statement.shape)]);
            }
            verifier.warm_up_for(&statement);
        }
        verify_submission(&verifier, configuration, transaction)?;
        Ok(submission)
    }
}

#[derive(Serialize)]
#[serde(tag = "result", rename = "valid")]
struct Report {
    #[serde(flatten)]
    submission: SubmissionReport,
    /// Whether a quorum confirmed the configuration. Otherwise it may be outdated.
    is_configuration_confirmed: bool,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "The signature and the proof are valid.\n{}", self.submission)
    }
}
