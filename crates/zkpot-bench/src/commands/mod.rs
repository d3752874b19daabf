//! One module per command. Each has an `Arguments` type whose `run` returns whether it passed.

mod check;
mod explain;
mod host;
mod options;
mod prepare;
mod proof;
mod run;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Subcommand;
use zkpot_output::{Output, get_exit_code};

use crate::validator::run_validator;

#[derive(Subcommand)]
pub enum Command {
    /// Run a workload and check its history. Fails on a violation.
    Run(run::Arguments),
    /// Make and cache a workload's proofs without running it.
    Prepare(prepare::Arguments),
    /// Run one host's validators of a workload that spans several hosts.
    Host(host::Arguments),
    /// Check a saved history again. Fails on a violation.
    Check(check::Arguments),
    /// Print where the time of a saved run went.
    Explain(explain::Arguments),
    /// Measure the prover and the verifier.
    Proof(proof::Arguments),
    /// One validator process of a run.
    #[command(hide = true)]
    Validator {
        #[arg(long)]
        may_be_byzantine: bool,
        #[arg(long)]
        allow_late_start: bool,
        #[arg(long)]
        config: PathBuf,
    },
}

impl Command {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let is_success = match self {
            Self::Run(arguments) => arguments.run(output)?,
            Self::Prepare(arguments) => arguments.run(output)?,
            Self::Host(arguments) => arguments.run(output)?,
            Self::Check(arguments) => arguments.run(output)?,
            Self::Explain(arguments) => arguments.run(output)?,
            Self::Proof(arguments) => arguments.run(output)?,
            Self::Validator { may_be_byzantine, allow_late_start, config } => {
                run_validator(&config, may_be_byzantine, allow_late_start).map(|()| true)?
            }
        };
        Ok(get_exit_code(is_success))
    }
}
