//! The `zkpot` command line.

mod commands;

use std::process::ExitCode;

use clap::Parser;
use zkpot_output as output;

use crate::commands::Command;
use crate::output::Output;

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
