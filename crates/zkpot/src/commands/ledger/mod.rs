//! `zkpot ledger`: verified reads and exports.

mod accounts;
mod balances;
mod configuration;
mod evidence;
mod export;
mod show;
mod timeline;

use std::process::ExitCode;

use clap::Subcommand;
use zkpot_audit::treasury::ReportKind;
use zkpot_output::Output;

use crate::runtime::block_on;

#[derive(Subcommand)]
pub enum Arguments {
    /// Show the ranks and rewards of a final round.
    Show(show::Arguments),
    /// Show where a round's time went and who was late, or the service levels of a range of rounds.
    Timeline(timeline::Arguments),
    /// Export or verify the evidence that a validator has made conflicting signatures.
    #[command(subcommand)]
    Evidence(evidence::Arguments),
    /// Show every bank's cumulative rewards.
    Balances(balances::Arguments),
    /// Show the current members, rules and benchmark schedule.
    Configuration(configuration::Arguments),
    /// Write each bank's rank and reward per round as CSV.
    Statement(accounts::Arguments),
    /// Write each bank's total reward for a range of rounds as CSV.
    Payouts(accounts::Arguments),
    /// Download a range of rounds with their proofs, for an offline audit.
    Export(export::RoundsArguments),
    /// Write the current configuration, which a client can trust in place of the genesis.
    Checkpoint(export::CheckpointArguments),
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        block_on(async {
            match self {
                Self::Show(arguments) => arguments.run(output).await,
                Self::Timeline(arguments) => arguments.run(output).await,
                Self::Evidence(arguments) => arguments.run(output).await,
                Self::Balances(arguments) => arguments.run(output).await,
                Self::Configuration(arguments) => arguments.run(output).await,
                Self::Statement(arguments) => arguments.run(ReportKind::Statement, output).await,
                Self::Payouts(arguments) => arguments.run(ReportKind::Payouts, output).await,
                Self::Export(arguments) => arguments.run(output).await,
                Self::Checkpoint(arguments) => arguments.run(output).await,
            }
        })?;
        Ok(ExitCode::SUCCESS)
    }
}
