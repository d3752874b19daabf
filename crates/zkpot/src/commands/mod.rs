//! One module per command. Each has an `Arguments` type with a `run` method.

use std::process::ExitCode;

use clap::Subcommand;

use crate::output::Output;

#[derive(Subcommand)]
pub enum Command {}

impl Command {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        match self {}
    }
}
