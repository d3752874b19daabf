//! `zkpot validator`.

use std::fmt;
use std::path::PathBuf;
use std::process::ExitCode;

use serde::Serialize;
use zkpot_governance::confirm_proposal;
use zkpot_ledger::Round;
use zkpot_node::{
    Environment, LogFormat, ValidatorConfig, confirm_ledger, initialize_logging, run_validator,
};
use zkpot_output::Output;

use crate::arguments::get_keyring;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The validator's validator.toml.
    #[arg(long, value_name = "FILE", required = true)]
    config: Option<PathBuf>,
    /// Sets `allow_late_start`, for the first start of a local consortium.
    #[arg(long, hide = true)]
    allow_late_start: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Let a stopped validator that may have forgotten rounds continue the ledger.
    ///
    /// Any later round that was reported will be decided again, and its receipts are void.
    Confirm {
        /// The validator's validator.toml.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The last round that any member has seen. The validator signs nothing until it has it.
        #[arg(long, value_name = "ROUND")]
        last_round: Round,
    },
}

#[derive(Serialize)]
struct Confirmation {
    last_round: Round,
}

impl fmt::Display for Confirmation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let round = self.last_round;
        writeln!(
            formatter,
            "Confirmed that the ledger ends with round {round}. Start the validator."
        )
    }
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let environment = Environment {
            keyring: get_keyring().clone(),
            proposal_confirmer: Some(|key, parent, signed| {
                Box::pin(async move {
                    confirm_proposal(&key, parent, signed).await.map_err(|error| error.to_string())
                })
            }),
            ..Environment::default()
        };
        if let Some(Command::Confirm { config, last_round }) = self.command {
            confirm_ledger(&ValidatorConfig::read_file(&config)?, &environment, last_round)?;
            output.print_report(&Confirmation { last_round })?;
            return Ok(ExitCode::SUCCESS);
        }
        let mut config = ValidatorConfig::read_file(&self.config.expect("clap requires --config"))?;
        config.allow_late_start |= self.allow_late_start;
        let log_queue =
            initialize_logging(if output.is_json() { LogFormat::Json } else { LogFormat::Text })?;
        let result = run_validator(&config, environment);
        // Printing the error to a blocked standard error would keep the process from exiting.
        if !log_queue.flush_lines() && result.is_err() {
            return Ok(ExitCode::FAILURE);
        }
        result?;
        Ok(ExitCode::SUCCESS)
    }
}
