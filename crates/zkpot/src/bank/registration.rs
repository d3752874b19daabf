//! Registers the model that holdout rounds will score, and finds it again.

use std::cmp::Reverse;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use zkpot_client::{Session, TransactionKind, get_time_ms};
use zkpot_ledger::{Body, Commitment, Registration, Round, ScheduledBenchmark};
use zkpot_train::ModelFile;

use crate::bank::model::find_commitment;
use crate::send::{SendArguments, SendReport};

/// Stores a copy of the model, which a later round needs even if the file has been replaced by
/// then, and registers its commitment.
pub async fn register_model(
    session: &Session,
    model_file: &ModelFile,
    send: &SendArguments,
) -> anyhow::Result<SendReport> {
    let (round, model) = (session.get_next_round(), model_file.get_private_model());
    let configuration = session.get_client().get_configuration(round);
    ensure!(
        model.schema_digest == configuration.schema_digest.0,
        "the model is for feature schema {}, but the consortium uses {}",
        hex::encode(model.schema_digest),
        configuration.schema_digest
    );
    configuration.check_model_size(&model.model.get_architecture().clone().into())?;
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
            if outbox.is_unanswered(header)? && round < session.get_next_round() {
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

/// Returns the first holdout benchmark whose cut-off is in `round` or later.
pub fn find_next_holdout(session: &Session, round: Round) -> Option<ScheduledBenchmark> {
    let chain = session.get_client().get_chain();
    chain
        .get_newest()
        .schedule
        .iter()
        .copied()
        .find(|entry| entry.get_cutoff_round() >= Some(round))
}
