//! The `zkpot-bench` command line. `docs/workloads.md` is its manual.

mod clock;
mod commands;
mod faults;
mod population;
mod proof_cache;
mod requests;
mod run;
mod scenario;
mod schedule;
mod statistics;
mod usage;
mod validator;
mod workload;

use std::process::ExitCode;

use clap::Parser;
use zkpot_output::Output;

/// Measures zkpot under load and faults, and checks its promises.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// Print results and errors as JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let Arguments { json, command } = Arguments::parse();
    let output = Output::new(json);
    command.run(output).unwrap_or_else(|error| {
        output.print_error(&error);
        ExitCode::FAILURE
    })
}
