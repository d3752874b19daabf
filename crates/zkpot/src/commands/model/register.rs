//! `zkpot model register`: commits to the model that holdout rounds will score.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use zkpot_files::FileFormat;
use zkpot_output::Output;
use zkpot_train::ModelFile;

use crate::arguments::ConfigArgument;
use crate::bank::registration::{find_next_holdout, register_model};
use crate::runtime::block_on;
use crate::send::SendArguments;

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
        let model_file = ModelFile::read_file(&self.model)?;
        block_on(async {
            let session = self.config.connect_session().await?;
            let report = register_model(&session, &model_file, &self.send).await?;
            let round = report.header.round;
            match find_next_holdout(&session, round) {
                Some(entry) => eprintln!(
                    "A registration in round {round} counts for the holdout benchmark of round {}",
                    entry.first_round
                ),
                None => {
                    eprintln!("No scheduled benchmark has its cut-off in round {round} or later")
                }
            }
            report.print_outcome(output)
        })
    }
}
