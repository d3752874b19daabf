//! One module per command. Each has an `Arguments` type with a `run` method.

mod benchmark;
mod csv_arguments;
mod devnet;
mod model;
mod validator;

use std::process::ExitCode;

use clap::Subcommand;

use crate::output::Output;

#[derive(Subcommand)]
pub enum Command {
    /// Create the labelled rows on which models are scored.
    Benchmark(benchmark::Arguments),
    /// Train, import or evaluate a bank's model.
    Model(model::Arguments),
    /// Run a validator until SIGTERM or SIGINT.
    Validator(validator::Arguments),
    /// Run a consortium on this machine, one process per validator.
    Devnet(devnet::Arguments),
}

impl Command {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        match self {
            Self::Benchmark(arguments) => arguments.run(output),
            Self::Model(arguments) => arguments.run(output),
            Self::Validator(arguments) => arguments.run(output),
            Self::Devnet(arguments) => arguments.run(output),
        }
    }
}
