//! `zkpot model register`: commits to the model that holdout rounds will score.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use zkpot_output::Output;

use crate::arguments::{ConfigArgument, SendArguments, read_model_file};
use crate::runtime::block_on;
use crate::terminal::print_outcome;

#[derive(Args)]
pub struct Arguments {
    /// A file from `model train` or `model import`.
    model: PathBuf,
    #[command(flatten)]
    config: ConfigArgument,
    #[command(flatten)]
    send: SendArguments,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        let model_file = read_model_file(&self.model)?;
        block_on(async {
            let bank = self.config.open_bank()?;
            let report = bank.register_model(&model_file, &self.send.to_options()).await?;
            let round = report.header.round;
            let schema_round =
                bank.find_schema_round(round, model_file.get_private_model()).unwrap_or(round);
            match bank.find_next_holdout(schema_round) {
                _ if bank.get_reader().get_chain().get_newest().has_curators() => eprintln!(
                    "The registration counts for the holdouts announced from round {schema_round} on"
                ),
                Some(entry) => eprintln!(
                    "A registration in round {round} counts for the holdout benchmark of round {}",
                    entry.first_round
                ),
                None => {
                    eprintln!("No scheduled benchmark has its cut-off in round {round} or later")
                }
            }
            print_outcome(&report, output)
        })
    }
}
