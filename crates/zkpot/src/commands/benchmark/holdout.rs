//! `zkpot benchmark release` and `zkpot benchmark fetch`: move rows to and from the validators.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Args, value_parser};
use serde::Serialize;
use zkpot_bank::{fetch_benchmark, fetch_current_benchmark, fetch_next_schema_benchmark};
use zkpot_client::{
    ReleaseError, ReleaseReport, check_release, prepare_output_path, upload_benchmark,
};
use zkpot_curator::{CuratorError, ReleaseCheck};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{BenchmarkDigest, Round};
use zkpot_model::Benchmark;
use zkpot_output::Output;

use crate::arguments::{ComparisonArgument, ConfigArgument};
use crate::runtime::block_on;

#[derive(Args)]
pub struct ReleaseArguments {
    /// The scheduled benchmark.
    benchmark: PathBuf,
    #[command(flatten)]
    config: ConfigArgument,
    /// Wait until the cut-off round is final, instead of failing before then.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    comparison: ComparisonArgument,
}

impl ReleaseArguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let benchmark = Benchmark::read_file(&self.benchmark)?;
        let digest = BenchmarkDigest(benchmark.get_digest());
        let ReleaseReport { scheduled, stored_count, validator_count } = block_on(async {
            let session = self.config.connect_session().await?;
            let (reader, key) = (session.get_reader(), session.get_key()?);
            let (first_round, exports) =
                (self.comparison.compare_from_round, self.comparison.open_exports()?);
            let ignores_missing = self.comparison.ignores_missing_exports();
            let mut check =
                ReleaseCheck::new(&session, &benchmark, first_round, exports, ignores_missing);
            loop {
                match check_release(reader, key, &benchmark).await {
                    Ok(entry) => {
                        if entry.get_cutoff_round().is_some() {
                            check.compare_benchmarks().await?;
                            check.store_holdout()?;
                        }
                        return Ok(upload_benchmark(reader, key, &benchmark, entry).await?);
                    }
                    Err(ReleaseError::TooEarly { cutoff_round, .. }) if self.wait => {
                        // This leaves time for another holdout. The release repeats a failed read.
                        if let Err(
                            error @ (CuratorError::KnownRows { .. }
                            | CuratorError::MissingPreviousRounds { .. }),
                        ) = check.compare_benchmarks().await
                        {
                            return Err(error.into());
                        }
                        eprintln!("Waiting until cut-off round {cutoff_round} is final");
                        reader.wait_for_round(cutoff_round).await?;
                    }
                    Err(error) => return Err(error.into()),
                }
            }
        })?;
        let first_round = scheduled.first_round;
        output.print_report(&Released { digest, first_round, stored_count, validator_count })?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Serialize)]
struct Released {
    digest: BenchmarkDigest,
    first_round: Round,
    stored_count: usize,
    validator_count: usize,
}

impl fmt::Display for Released {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { digest, first_round, stored_count, validator_count } = self;
        writeln!(formatter, "Released benchmark {digest}, which round {first_round} uses first")?;
        writeln!(formatter, "{stored_count} of {validator_count} validators have stored it")
    }
}

#[derive(Args)]
pub struct FetchArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The round whose benchmark to fetch [default: the open round or, if that has no benchmark, the
    /// public benchmark of its feature schema].
    #[arg(long, value_parser = value_parser!(Round).range(1..))]
    round: Option<Round>,
    /// Fetch the public benchmark of the feature schema that a later round adopts.
    #[arg(long, conflicts_with = "round")]
    next_schema: bool,
    /// The benchmark file to create.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl FetchArguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        prepare_output_path(&self.output)?;
        let report = block_on(async {
            let session = self.config.connect_session().await?;
            let (round, benchmark) = match self.round {
                Some(round) => (Some(round), fetch_benchmark(&session, round).await?),
                None if self.next_schema => (None, fetch_next_schema_benchmark(&session).await?),
                None => fetch_current_benchmark(&session).await?,
            };
            let digest = BenchmarkDigest(benchmark.get_digest());
            benchmark.write_file(&self.output, IfExists::Fail)?;
            Ok(Fetched { round, digest, row_count: benchmark.get_row_count(), output: self.output })
        })?;
        output.print_report(&report)?;
        Ok(ExitCode::SUCCESS)
    }
}

#[derive(Serialize)]
struct Fetched {
    /// `None` for the public benchmark of a feature schema.
    round: Option<Round>,
    digest: BenchmarkDigest,
    row_count: usize,
    output: PathBuf,
}

impl fmt::Display for Fetched {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { round, digest, row_count, output } = self;
        let source =
            round.map_or("the feature schema's benchmark".into(), |round| format!("round {round}"));
        writeln!(formatter, "Wrote the {row_count} rows of {source} to {}", output.display())?;
        writeln!(formatter, "Digest: {digest}")
    }
}
