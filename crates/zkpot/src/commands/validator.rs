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
    /// Sets `allow_late_start`, for `zkpot devnet`.
    #[arg(long, hide = true)]
    allow_late_start: bool,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let mut config = ValidatorConfig::read_file(&self.config)?;
        config.allow_late_start |= self.allow_late_start;
        initialize_logging(if output.is_json() { LogFormat::Json } else { LogFormat::Text });
        let keyring = get_keyring().clone();
        run_validator(&config, Environment { keyring, ..Environment::default() })?;
        Ok(ExitCode::SUCCESS)
    }
}
