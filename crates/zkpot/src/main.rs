//! The `zkpot` command line.

mod arguments;
mod bank;
mod commands;
mod configuration_report;
mod format;
mod health;
mod record_report;
mod runtime;
mod send;
mod terminal;

use std::process::ExitCode;

use clap::Parser;
use zkpot_output::Output;

use crate::commands::Command;

/// A Zero-Knowledge Proof of Training ledger.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(flatten)]
    output: Output,
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    let Arguments { output, command } = Arguments::parse();
    output.run_command(|output| command.run(output))
}
