//! `zkpot genesis`: creates and shows a consortium's first configuration.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Subcommand;
use zkpot_client::governance::create_genesis;
use zkpot_client::prepare_output_path;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::Configuration;
use zkpot_output::Output;

use crate::configuration_report::ConfigurationReport;

#[derive(Subcommand)]
pub enum Arguments {
    /// Create a genesis from a TOML file of public keys, addresses and rules.
    Create {
        /// The description; see docs/governance.md.
        description: PathBuf,
        /// The genesis file to create.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Show a genesis or a checkpoint, with the hash that all members compare.
    Show {
        /// The genesis or checkpoint.
        file: PathBuf,
    },
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let configuration = match self {
            Self::Create { description, output } => {
                let genesis = create_genesis(&description)?;
                prepare_output_path(&output)?;
                genesis.write_file(&output, IfExists::Fail)?;
                genesis
            }
            Self::Show { file } => Configuration::read_file(&file)?,
        };
        output.print_report(&ConfigurationReport::new(&configuration))?;
        Ok(ExitCode::SUCCESS)
    }
}
