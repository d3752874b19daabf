//! The `zkpot` command line.

mod arguments;
mod commands;
mod configuration_report;
mod format;
mod health;
mod receipt_report;
mod record_report;
mod runtime;
mod terminal;

use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use zkpot_output::{Output, parse_arguments};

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
    let Arguments { output, command } = parse_arguments();
    output.run_command(|output| {
        // A core dump would contain the secret key, and a bank's weights.
        setrlimit(Resource::Core, Rlimit { current: Some(0), ..getrlimit(Resource::Core) })?;
        command.run(output)
    })
}
