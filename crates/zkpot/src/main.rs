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
    /// Print results and errors as JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let output = Output::new(arguments.json);
    arguments.command.run(output).unwrap_or_else(|error| {
        output.print_error(&error);
        ExitCode::FAILURE
    })
}
