//! `zkpot prove`: proves a model's score, and writes the signed submission.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Args, value_parser};
use zkpot_bank::SubmissionReport;
use zkpot_client::prepare_output_path;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::Round;
use zkpot_output::Output;

use crate::arguments::{ConfigArgument, read_model_file};
use crate::runtime::block_on;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// A file from `model train` or `model import`.
    #[arg(long, value_name = "FILE")]
    model: PathBuf,
    /// The only round that can admit the submission [default: the open round, or the next one if
    /// less than a second would remain].
    #[arg(long, value_parser = value_parser!(Round).range(1..))]
    round: Option<Round>,
    /// The submission file to create. It holds no weights.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        prepare_output_path(&self.output)?;
        let model = read_model_file(&self.model)?.into_private_model();
        let bank = self.config.open_bank()?;
        let transaction = block_on(async { Ok(bank.prove_model(&model, self.round).await?) })?;
        transaction.write_file(&self.output, IfExists::Fail)?;
        output.print_report(&SubmissionReport::new(bank.get_session(), &transaction)?)?;
        Ok(ExitCode::SUCCESS)
    }
}
