//! Replays the ledger from the genesis, with the rules that validators apply.
//!
//! For every round, an audit checks the finality certificate, and recomputes the record from the
//! previous one: hash link, configuration, ranks, rewards and balances. For the rounds in its range
//! it also checks each transaction's signature, admission rules and proof.

mod export;
mod source;

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{StreamExt, stream};
use rayon::prelude::*;
use serde::Serialize;
use tokio::task::{spawn, spawn_blocking};
use zkpot_files::FileError;
use zkpot_ledger::{
    BenchmarkDigest, ChainError, Configuration, Ed25519, Entry, HeaderError, LedgerState, Outcome,
    RecordError, RecordHash, Round, RoundContext, Transaction, TransactionId,
};
use zkpot_proof::Verifier;

pub use self::export::{Export, ExportError, export_rounds};
use self::source::RoundData;
pub use self::source::Source;
use crate::{ReadError, SubmissionError, verify_submission};

/// The rounds that are loaded while an earlier one is checked.
const PREFETCHED_ROUND_COUNT: usize = 4;

/// The first round that an audit could not confirm.
#[derive(Debug, thiserror::Error)]
#[error("round {round}: {kind}")]
pub struct AuditError {
    /// The round.
    pub round: Round,
    /// What is wrong with it.
    pub kind: AuditErrorKind,
}

/// The cause of an [`AuditError`].
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AuditErrorKind {
    #[error("an audit starts at the genesis, but the trusted configuration is a checkpoint")]
    NotGenesis,
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error("the record is not authentic: {0}")]
    Certificate(#[from] ChainError),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error("the transactions are not those that the record lists")]
    WrongTransactions,
    #[error("the benchmark does not have the scheduled digest {0}")]
    WrongBenchmark(BenchmarkDigest),
    #[error("transaction {id}: {cause}")]
    Transaction { id: TransactionId, cause: SubmissionError },
}

/// What an audit has confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AuditSummary {
    /// The first round whose transactions were checked. Earlier records were recomputed as well.
    pub first_round: Round,
    /// The last round that was checked, or 0.
    pub last_round: Round,
    /// The hash of that round's record.
    pub record_hash: RecordHash,
    /// The transactions that were checked.
    pub transaction_count: u64,
    /// The proofs among them.
    pub proof_count: u64,
    /// The rewards of the range, in minor currency units.
    pub total_rewards: u128,
}

/// Audits `rounds`, verifying proofs on the global rayon pool. `report_progress` is called after
/// each round, from round 1 on.
pub async fn audit_rounds(
    genesis: Arc<Configuration>,
    source: Source,
    rounds: RangeInclusive<Round>,
    report_progress: impl Fn(&AuditSummary),
) -> Result<AuditSummary, AuditError> {
    if genesis.parent_hash.is_some() {
        return Err(AuditError { round: 1, kind: AuditErrorKind::NotGenesis });
    }
    let mut state = LedgerState::from_genesis(genesis);
    let mut summary = AuditSummary {
        first_round: *rounds.start(),
        last_round: 0,
        record_hash: state.get_record_hash(),
        transaction_count: 0,
        proof_count: 0,
        total_rewards: 0,
    };
    let mut verifier: Option<Arc<Verifier>> = None;
    let mut loaded_rounds = std::pin::pin!(load_rounds(&source, rounds));
    while let Some((round, data)) = loaded_rounds.next().await {
        let attach_round = |kind| AuditError { round, kind };
        let data = data.map_err(attach_round)?;
        if let Some(digest) = data.get_required_benchmark()
            && verifier.as_ref().is_none_or(|v| v.get_benchmark().get_digest() != digest.0)
        {
            let benchmark = source.load_benchmark(digest).await.map_err(attach_round)?;
            let warm_up = spawn_blocking(|| {
                let verifier = Verifier::new(Arc::new(benchmark));
                // Otherwise one thread builds the verifier's table while the others wait for it.
                verifier.warm_up();
                Arc::new(verifier)
            });
            verifier = Some(warm_up.await.expect("the warm-up does not panic"));
        }
        summary.add_round(&data);
        let verifier = verifier.clone();
        let check = spawn_blocking(move || check_round(&state, data, verifier.as_deref()));
        state = check.await.expect("the checks do not panic").map_err(attach_round)?;
        (summary.last_round, summary.record_hash) = (round, state.get_record_hash());
        report_progress(&summary);
    }
    Ok(summary)
}

/// Yields the rounds from 1 to the end of `rounds`; those in `rounds` have their transactions.
fn load_rounds(
    source: &Source,
    rounds: RangeInclusive<Round>,
) -> impl futures::Stream<Item = (Round, Result<RoundData, AuditErrorKind>)> + use<> {
    let source = source.clone();
    stream::iter(1..=*rounds.end())
        .map(move |round| {
            let task = spawn(source.clone().load_round(round, rounds.contains(&round)));
            async move { (round, task.await.expect("loading does not panic")) }
        })
        .buffered(PREFETCHED_ROUND_COUNT)
}

impl AuditSummary {
    fn add_round(&mut self, data: &RoundData) {
        let entries = data.transactions.iter().flat_map(|_| &data.final_record.record.entries);
        for Entry { outcome, .. } in entries {
            self.transaction_count += 1;
            if let Outcome::Scored { reward, .. } = outcome {
                self.proof_count += 1;
                self.total_rewards += u128::from(*reward);
            }
        }
    }
}

/// Checks the round after `state`, and returns the next state.
fn check_round(
    state: &LedgerState,
    RoundData { final_record, transactions }: RoundData,
    verifier: Option<&Verifier>,
) -> Result<LedgerState, AuditErrorKind> {
    let context = state
        .get_round_context(state.get_round() + 1, &Ed25519)
        .expect("a state has the context of its next round");
    let final_record = context.get_committee().verify_record(final_record)?;
    let next_state = state.apply_record(&final_record.record)?;
    if let Some(transactions) = transactions {
        let headers = final_record.record.entries.iter().map(|entry| &entry.header);
        if !headers.eq(transactions.iter().map(Transaction::get_header)) {
            return Err(AuditErrorKind::WrongTransactions);
        }
        transactions.into_par_iter().try_for_each(|transaction| {
            let id = transaction.get_header().compute_id();
            check_transaction(&context, transaction, verifier)
                .map_err(|cause| AuditErrorKind::Transaction { id, cause })
        })?;
    }
    Ok(next_state)
}

fn check_transaction(
    context: &RoundContext,
    transaction: Transaction,
    verifier: Option<&Verifier>,
) -> Result<(), SubmissionError> {
    let transaction = context.verify_transaction(transaction)?;
    if transaction.get_header().get_submission().is_none() {
        return Ok(());
    }
    let verifier = verifier.ok_or(HeaderError::NoBenchmark(context.get_round()))?;
    verify_submission(verifier, context.get_configuration(), &transaction)
}
