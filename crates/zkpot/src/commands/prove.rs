//! `zkpot prove`: proves a model's score, and writes the signed submission.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Args, value_parser};
use zkpot_client::prepare_output_path;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::Round;
use zkpot_output::Output;

use crate::arguments::ConfigArgument;
use crate::bank::model::read_model;
use crate::bank::proving::prove_model;
use crate::bank::round_choice::prove_before_deadline;
use crate::bank::submission_report::SubmissionReport;
use crate::runtime::block_on;

/// The time that the default round leaves for a following `submit --submission`.
const SUBMIT_MARGIN_MS: u64 = 1_000;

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
        let model = read_model(&self.model)?;
        let (session, transaction) = block_on(async {
            let session = self.config.connect_session().await?;
            let prove = async |round| prove_model(&session, round, &model).await;
            let transaction = match self.round {
                Some(round) => prove(round).await?,
                None => {
                    let timing = session.get_client().get_chain().get_newest().timing;
                    prove_before_deadline(timing, SUBMIT_MARGIN_MS, prove).await?
                }
            };
            Ok((session, transaction))
        })?;
        transaction.write_file(&self.output, IfExists::Fail)?;
        output.print_report(&SubmissionReport::new(&session, &transaction)?)?;
        Ok(ExitCode::SUCCESS)
    }
}
