//! `zkpot validator`.

use std::path::PathBuf;
use std::process::ExitCode;

use zkpot_node::{Environment, LogFormat, ValidatorConfig, initialize_logging, run_validator};
use zkpot_output::Output;

use crate::arguments::get_keyring;

#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's validator.toml.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let config = ValidatorConfig::read_file(&self.config)?;
        initialize_logging(if output.is_json() { LogFormat::Json } else { LogFormat::Text });
        let keyring = get_keyring().clone();
        run_validator(&config, Environment { keyring, ..Environment::default() })?;
        Ok(ExitCode::SUCCESS)
    }
}
