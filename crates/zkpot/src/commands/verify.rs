//! `zkpot verify`: checks a submission file. Only a rolling holdout needs the network.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::Args;
use serde::Serialize;
use zkpot_bank::SubmissionReport;
use zkpot_client::verify_submission;
use zkpot_files::FileFormat;
use zkpot_ledger::{BenchmarkDigest, HeaderError, Transaction};
use zkpot_model::Benchmark;
use zkpot_output::Output;
use zkpot_proof::Verifier;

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
        let session = self.config.open_session()?;
        let transaction = Transaction::read_file(&self.submission)?;
        let submission = SubmissionReport::new(&session, &transaction)?;
        let round = transaction.get_header().round;
        let committee = session.get_client().get_chain().get_committee(round)?;
        let configuration = committee.get_configuration();
        // Only a record names a rolling holdout.
        let scheduled = if configuration.has_curators() {
            let benchmark =
                block_on(async { Ok(session.get_client().fetch_round_benchmark(round).await?) });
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
        if let Some(statement) =
            committee.get_configuration().build_statement(transaction.get_header())
        {
            verifier.warm_up_for(&statement);
        }
        verify_submission(&verifier, committee.get_configuration(), &transaction)?;
        output.print_report(&Report { submission })?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Serialize)]
#[serde(tag = "result", rename = "valid")]
struct Report {
    #[serde(flatten)]
    submission: SubmissionReport,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "The signature and the proof are valid.\n{}", self.submission)
    }
}
