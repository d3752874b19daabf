//! Obtains a round's submission, from the state directory or from the prover.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, anyhow};
use zkpot_client::{Session, SessionError, TransactionKind, prove_submission};
use zkpot_ledger::{Round, RoundBenchmark, Signer, Transaction};
use zkpot_model::PrivateModel;
use zkpot_proof::Prover;

use crate::bank::memory::check_prover_memory;
use crate::bank::model::find_commitment;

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

/// Proves the score of `model` on the benchmark of `round`.
pub async fn prove_model(
    session: &Session,
    round: Round,
    model: &PrivateModel,
) -> anyhow::Result<Transaction> {
    let RoundBenchmark { scheduled, cutoff_record_hash } =
        require_benchmark(session, round).await?;
    let (key, configuration) = (session.get_key()?, session.get_client().get_configuration(round));
    let benchmark = session.load_benchmark(scheduled.digest).await;
    let benchmark = benchmark.map_err(|error| match error {
        SessionError::Read(_) => anyhow!(
            "{error}; list the file under `benchmarks` in the configuration, or have it uploaded \
             with `zkpot benchmark release`"
        ),
        _ => error.into(),
    })?;
    check_prover_memory(model.model.get_architecture(), benchmark.get_row_count())?;
    eprintln!("Proving the score on {} rows for round {round}", benchmark.get_row_count());
    let (prover, start_time) = (Prover::new(Arc::new(benchmark)), Instant::now());
    let transaction = prove_submission(&prover, key, &configuration, round, model)?;
    eprintln!("Proved in {:.2} s", start_time.elapsed().as_secs_f64());
    Ok(transaction.bind_to_cutoff(key, cutoff_record_hash))
}

pub async fn require_benchmark(session: &Session, round: Round) -> anyhow::Result<RoundBenchmark> {
    let benchmark = session.get_client().fetch_round_benchmark(round).await?;
    benchmark.with_context(|| format!("no benchmark is scheduled for round {round}"))
}
