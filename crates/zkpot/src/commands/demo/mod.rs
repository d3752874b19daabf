//! `zkpot demo`: a rolling holdout on this machine, with generated data, cheats and failures.

mod banks;
mod plan;
mod report;
mod scenario;

use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, value_parser};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use zkpot_ledger::{MAX_BANK_COUNT, MAX_VALIDATOR_COUNT};
use zkpot_model::MAX_ROW_COUNT;
use zkpot_node::run_until_signal;
use zkpot_output::Output;

/// The cheats need a victim and three cheating banks.
const MIN_BANK_COUNT: u32 = 4;

#[derive(Args, Clone, Copy)]
pub struct Arguments {
    /// The number of validator processes. The largest tolerated number, f, is killed in the burst.
    #[arg(long, value_name = "N", default_value_t = 31)]
    #[arg(value_parser = value_parser!(u16).range(1..=MAX_VALIDATOR_COUNT as i64))]
    validators: u16,
    /// The number of banks [default: 20 per core, at most 600].
    #[arg(long, value_name = "N")]
    #[arg(value_parser = value_parser!(u32).range(i64::from(MIN_BANK_COUNT)..=MAX_BANK_COUNT as i64))]
    banks: Option<u32>,
    /// The number of rows in the benchmark.
    #[arg(long, value_name = "N", default_value_t = 50_000)]
    #[arg(value_parser = value_parser!(u32).range(1..=MAX_ROW_COUNT as i64))]
    rows: u32,
    /// The number of rounds with submissions.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    rounds: u16,
    /// Score on a rolling holdout, which a curator releases only after the banks have registered their models. This is the default.
    #[arg(long = "holdout")]
    _holdout: bool,
    /// Score on a fixed public benchmark instead. This takes four rounds less, but a bank could train on its rows.
    #[arg(long, conflicts_with = "_holdout")]
    public: bool,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        // Each submission in flight has a connection to every validator.
        let limit = getrlimit(Resource::Nofile);
        let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        let directory = tempfile::Builder::new().prefix("zkpot-demo-").tempdir()?;
        let runtime = tokio::runtime::Runtime::new()?;
        // Dropping the scenario kills the validators.
        let result =
            runtime.block_on(run_until_signal(scenario::run_scenario(self, directory.path())));
        // After an interruption, proofs may still be in progress.
        runtime.shutdown_background();
        output.print_report(&result?.context("interrupted")??)?;
        Ok(ExitCode::SUCCESS)
    }
}
