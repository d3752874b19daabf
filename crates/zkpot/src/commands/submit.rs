//! `zkpot submit`: sends a submission until it has a receipt.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use zkpot_client::{Session, TransactionKind};
use zkpot_files::FileFormat;
use zkpot_ledger::{Round, Signer, Transaction};
use zkpot_model::PrivateModel;

use super::client_arguments::{ConfigArgument, block_on};
use super::prove::{find_commitment, get_next_round, prove_model, read_model};
use super::send::SendArguments;
use crate::output::Output;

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
        block_on(async {
            let (session, transaction) = self.prepare_transaction().await?;
            self.send.send_transaction(&session, &transaction).await?.print(output)
        })
    }

    async fn prepare_transaction(&self) -> anyhow::Result<(Session, Transaction)> {
        if let Some(path) = &self.submission {
            return Ok((self.config.open_session()?, Transaction::read_file(path)?));
        }
        let model = read_model(self.model.as_ref().expect("clap requires one of the two"))?;
        let session = self.config.connect_session().await?;
        let round = get_next_round(&session);
        let mut transaction = load_submission(&session, round, &model).await?;
        if get_next_round(&session) != round {
            eprintln!("Round {round} closed in the meantime");
            transaction = load_submission(&session, get_next_round(&session), &model).await?;
        }
        Ok((session, transaction))
    }
}

/// Returns the stored submission of `model` for `round`, or else proves one. Proofs are randomized,
/// so a second proof would be a second submission, and count against the round's limit.
pub async fn load_submission(
    session: &Session,
    round: Round,
    model: &PrivateModel,
) -> anyhow::Result<Transaction> {
    let (sender, commitment) =
        (session.get_key()?.get_public_key(), find_commitment(session, round, model)?);
    let stored = session.get_outbox().list_transactions(TransactionKind::Submission, round)?;
    let is_match = |transaction: &Transaction| {
        let header = transaction.get_header();
        header.sender == sender && header.get_submission().map(|body| body.commitment) == commitment
    };
    match stored.into_iter().find(is_match) {
        Some(transaction) => Ok(transaction),
        None => prove_model(session, round, model).await,
    }
}
