//! `zkpot submit`: sends a submission until it has a receipt.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::Args;
use zkpot_api::{ApiError, ErrorCode};
use zkpot_bank::{Bank, ModelRefusal, SendReport};
use zkpot_client::SessionError;
use zkpot_files::FileFormat;
use zkpot_ledger::Transaction;
use zkpot_output::Output;

use crate::arguments::{ConfigArgument, SendArguments, read_model_file};
use crate::runtime::block_on;
use crate::terminal::print_outcome;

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
            (_, Some(path)) => block_on(self.submit_file(path, output)),
            (None, None) => unreachable!("clap requires --model or --submission"),
        }
    }

    async fn submit_file(&self, path: &Path, output: Output) -> anyhow::Result<ExitCode> {
        let (bank, transaction) = (self.config.open_bank()?, Transaction::read_file(path)?);
        let session = bank.get_session();
        let report = match self.send.to_options().send_transaction(session, &transaction).await {
            Err(error @ SessionError::WrongSender { .. }) => {
                let refusal = ApiError::new(ErrorCode::InvalidSignature, error);
                SendReport::refuse_file(session, transaction.get_header(), path, refusal)
            }
            result => result?,
        };
        finish_submission(&bank, &report, output).await
    }

    async fn submit_model(&self, path: &Path, output: Output) -> anyhow::Result<ExitCode> {
        let (model, bank) = (read_model_file(path)?.into_private_model(), self.config.open_bank()?);
        match bank.submit_model_or_copy(&model, &self.send.to_options()).await {
            Ok(report) => finish_submission(&bank, &report, output).await,
            Err(error) => {
                output.print_report(&ModelRefusal::from_error(&error).ok_or(error)?)?;
                Ok(ExitCode::FAILURE)
            }
        }
    }
}

/// Prints `report` at once, and returns when the slower validators have the certificate too.
async fn finish_submission(
    bank: &Bank,
    report: &SendReport,
    output: Output,
) -> anyhow::Result<ExitCode> {
    let exit_code = print_outcome(report, output)?;
    tokio::join!(bank.get_submitter().wait_for_deliveries(), bank.try_prune_state(report));
    Ok(exit_code)
}
