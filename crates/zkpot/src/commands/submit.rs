//! `zkpot submit`: sends a submission until it has a receipt.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::Args;
use zkpot_api::{ApiError, ErrorCode};
use zkpot_client::SessionError;
use zkpot_files::FileFormat;
use zkpot_ledger::{Round, Transaction};
use zkpot_output::Output;

use crate::arguments::ConfigArgument;
use crate::bank::model::read_model;
use crate::bank::proving::load_submission;
use crate::bank::round_choice::prove_before_deadline;
use crate::runtime::block_on;
use crate::send::{ModelRefusal, SendArguments, SendReport};

/// `submit --model` fails after this many `late` refusals.
const MAX_LATE_COUNT: usize = 3;

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Prove this model for the open round, or resend its stored submission.
    #[arg(long, value_name = "FILE", required_unless_present = "submission")]
    model: Option<PathBuf>,
    /// Send this file from `prove`.
    #[arg(long, value_name = "FILE", conflicts_with = "model")]
    submission: Option<PathBuf>,
    #[command(flatten)]
    send: SendArguments,
}

impl Arguments {
    pub fn run(self, output: Output) -> anyhow::Result<ExitCode> {
        match (&self.model, &self.submission) {
            (Some(path), _) => block_on(self.submit_model(path, output)),
            (_, Some(path)) => block_on(self.submit_file(path))?.print_outcome(output),
            (None, None) => unreachable!("clap requires --model or --submission"),
        }
    }

    async fn submit_file(&self, path: &Path) -> anyhow::Result<SendReport> {
        let (session, transaction) = (self.config.open_session()?, Transaction::read_file(path)?);
        let result = self.send.send_transaction(&session, &transaction).await;
        result.or_else(|error| match error.downcast_ref() {
            Some(SessionError::WrongSender { .. }) => {
                let refusal = ApiError::new(ErrorCode::InvalidSignature, error.to_string());
                Ok(SendReport::refuse_file(&session, transaction.get_header(), path, refusal))
            }
            _ => Err(error),
        })
    }

    /// Submits in the open round, or in the next one if the open round closes first.
    async fn submit_model(&self, path: &Path, output: Output) -> anyhow::Result<ExitCode> {
        let (model, session) = (read_model(path)?, self.config.connect_session().await?);
        let round = session.get_next_round();
        let configuration = session.get_client().get_configuration(round);
        if let Err(error) =
            configuration.check_model_size(&model.model.get_architecture().clone().into())
        {
            output.print_report(&ModelRefusal::new(round, error.into()))?;
            return Ok(ExitCode::FAILURE);
        }
        let mut first_round = 1;
        let mut remaining_count = MAX_LATE_COUNT;
        loop {
            // A round can close at the validators before it does by the local clock.
            let prove = async |round: Round| {
                load_submission(&session, round.max(first_round), &model).await
            };
            let transaction = prove_before_deadline(configuration.timing, 0, prove).await?;
            let report = self.send.send_transaction(&session, &transaction).await?;
            remaining_count -= 1;
            if !report.is_late() || remaining_count == 0 {
                return report.print_outcome(output);
            }
            eprintln!("Round {} closed before the submission arrived", report.header.round);
            first_round = report.header.round + 1;
        }
    }
}
