//! `zkpot model register`: commits to the model that holdout rounds will score.

use std::cmp::Reverse;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use clap::Args;
use zkpot_client::{Session, TransactionKind, get_time_ms};
use zkpot_files::FileFormat;
use zkpot_ledger::{Body, Commitment, Registration, Round};
use zkpot_train::ModelFile;

use super::client_arguments::{ConfigArgument, block_on};
use super::prove::{find_commitment, get_next_round};
use super::send::{SendArguments, SendReport};
use crate::output::Output;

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
            let chain = session.get_client().get_chain();
            let round = report.header.round;
            let mut schedule = chain.get_newest().schedule.iter();
            match schedule
                .find(|entry| entry.get_cutoff_round().is_some_and(|cutoff| cutoff >= round))
            {
                Some(entry) => eprintln!(
                    "A registration in round {round} counts for the holdout benchmark of round {}",
                    entry.first_round
                ),
                None => {
                    eprintln!("No scheduled benchmark has its cut-off in round {round} or later")
                }
            }
            report.print(output)
        })
    }
}

/// Stores a copy of the model, which a later round needs even if the file has been replaced by
/// then, and registers its commitment.
pub async fn register_model(
    session: &Session,
    model_file: &ModelFile,
    send: &SendArguments,
) -> anyhow::Result<SendReport> {
    let (round, model) = (get_next_round(session), model_file.get_private_model());
    let configuration = session.get_client().get_configuration(round);
    ensure!(
        model.schema_digest == configuration.schema_digest.0,
        "the model is for feature schema {}, but the consortium uses {}",
        hex::encode(model.schema_digest),
        configuration.schema_digest
    );
    let (actual, max) =
        (model.model.get_architecture().get_hidden_unit_count(), configuration.max_hidden_units);
    ensure!(actual <= max as usize, "the model has {actual} hidden units, over the limit of {max}");
    let commitment = find_commitment(session, round, model)?.with_context(|| {
        format!("unknown_bank: the key is not a member bank's in round {round}")
    })?;
    session.store_file(&get_model_path(session, commitment), model_file)?;
    // The clock orders registrations even after the state directory is lost.
    let registration = Registration { sequence_number: get_time_ms(), commitment };
    send.send_body(session, Body::Registration(registration)).await
}

/// Returns where the copy of a registered model is stored.
pub fn get_model_path(session: &Session, commitment: Commitment) -> PathBuf {
    session.get_state_path(format!("models/{commitment}.zkm"))
}

/// Returns the commitment that stood at the end of `last_round`, among those registered from this
/// state directory.
pub async fn find_registration(
    session: &Session,
    last_round: Round,
) -> anyhow::Result<Option<Commitment>> {
    let outbox = session.get_outbox();
    let rounds = outbox.list_rounds(TransactionKind::Registration)?;
    for round in rounds.into_iter().rev().filter(|round| *round <= last_round) {
        let mut saved = Vec::new();
        for transaction in outbox.list_transactions(TransactionKind::Registration, round)? {
            let header = transaction.get_header();
            if outbox.is_unanswered(header)? && round < get_next_round(session) {
                outbox.settle_transaction(header).await?;
            }
            // The receipt was verified when it was stored, and may precede the trusted checkpoint.
            if let Body::Registration(body) = &header.body
                && outbox.get_receipt_path(header).exists()
            {
                saved.push((body.sequence_number, Reverse(header.compute_id()), body.commitment));
            }
        }
        if let Some((_, _, commitment)) = saved.into_iter().max() {
            return Ok(Some(commitment));
        }
    }
    Ok(None)
}
