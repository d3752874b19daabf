//! Replays the ledger from the genesis, with the rules that validators apply.
//!
//! For every round, an audit checks the finality certificate, the operators' approvals and the
//! registrations, and recomputes the record from the previous one: hash link, configuration, ranks,
//! rewards and balances. For the rounds in its range it also checks each submission and its proof.

mod evidence;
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
    BenchmarkDigest, Body, ChainError, Configuration, Digest, Ed25519, Entry, HeaderError,
    LedgerState, Outcome, Record, RecordError, RecordHash, Round, RoundContext, Transaction,
    TransactionId,
};
use zkpot_proof::Verifier;

pub use self::evidence::{Evidence, EvidenceError, TrustedRecord};
pub use self::export::{Export, ExportError, export_rounds};
pub use self::source::Source;
use self::source::{RoundData, needs_transaction};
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
    #[error("the export lacks signed transactions that the audit checks; export the range again")]
    MissingTransactions,
    #[error("the benchmark has feature schema {actual}, but the configuration has {expected}")]
    WrongSchema { expected: Digest, actual: Digest },
    #[error(transparent)]
    Evidence(#[from] EvidenceError),
    #[error("the benchmark does not have the scheduled digest {0}")]
    WrongBenchmark(BenchmarkDigest),
    #[error("transaction {id}: {cause}")]
    Transaction { id: TransactionId, cause: SubmissionError },
}

impl AuditError {
    fn new(round: Round, kind: impl Into<AuditErrorKind>) -> Self {
        match kind.into() {
            AuditErrorKind::Read(ReadError::BrokenLink { round }) => {
                Self { round, kind: RecordError::Mismatch { round }.into() }
            }
            kind @ AuditErrorKind::Read(ReadError::Fork { round, .. }) => Self { round, kind },
            kind => Self { round, kind },
        }
    }

    /// Returns whether data was unavailable, so that nothing was shown to be wrong.
    pub fn is_incomplete(&self) -> bool {
        match &self.kind {
            AuditErrorKind::Read(error) => !matches!(error, ReadError::Fork { .. }),
            AuditErrorKind::MissingTransactions
            | AuditErrorKind::Evidence(EvidenceError::AfterExport) => true,
            _ => false,
        }
    }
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

/// The inputs of one audit.
#[derive(Clone, Debug)]
pub struct Audit {
    /// The trusted first configuration.
    pub genesis: Arc<Configuration>,
    /// The ledger.
    pub source: Source,
    /// The rounds whose submissions are checked.
    pub rounds: RangeInclusive<Round>,
    /// What the ledger must agree with.
    pub evidence: Evidence,
}

/// Runs an [`Audit`] without evidence. `report_progress` is called after each round.
pub async fn audit_rounds(
    genesis: Arc<Configuration>,
    source: Source,
    rounds: RangeInclusive<Round>,
    report_progress: impl Fn(&AuditSummary),
) -> Result<AuditSummary, AuditError> {
    let audit = Audit { genesis, source, rounds, evidence: Evidence::default() };
    audit.check_ledger(|summary, _, _| report_progress(summary)).await
}

impl Audit {
    /// Replays the ledger, verifying proofs on the global rayon pool. `accept_round` gets each
    /// round that has passed, from round 1 on, with its configuration.
    pub async fn check_ledger(
        self,
        mut accept_round: impl FnMut(&AuditSummary, &Arc<Configuration>, &Record),
    ) -> Result<AuditSummary, AuditError> {
        let Self { genesis, source, rounds, mut evidence } = self;
        if genesis.parent_hash.is_some() {
            return Err(AuditError::new(1, AuditErrorKind::NotGenesis));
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
        let mut loaded_rounds = std::pin::pin!(load_rounds(&source, rounds.clone()));
        while let Some((round, data)) = loaded_rounds.next().await {
            let attach_round = |kind| AuditError::new(round, kind);
            let (data, is_in_range) = (data.map_err(attach_round)?, rounds.contains(&round));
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
            let (verifier, configuration) =
                (verifier.clone(), Arc::clone(state.get_configuration()));
            let check =
                spawn_blocking(move || check_round(&state, data, is_in_range, verifier.as_deref()));
            let record;
            (record, state) =
                check.await.expect("the checks do not panic").map_err(attach_round)?;
            evidence.check_record(&configuration, &record).map_err(|e| attach_round(e.into()))?;
            (summary.last_round, summary.record_hash) = (round, state.get_record_hash());
            if is_in_range {
                summary.add_record(&record);
            }
            accept_round(&summary, &configuration, &record);
        }
        evidence.check_later_rounds(&source, &state).await?;
        Ok(summary)
    }
}

/// Yields the rounds from 1 to the end of `rounds`; those in `rounds` have their submissions.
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
    fn add_record(&mut self, record: &Record) {
        for Entry { outcome, .. } in &record.entries {
            self.transaction_count += 1;
            if let Outcome::Scored { reward, .. } = outcome {
                self.proof_count += 1;
                self.total_rewards += u128::from(*reward);
            }
        }
    }
}

/// Checks the round after `state`, and returns its record and the next state.
fn check_round(
    state: &LedgerState,
    RoundData { final_record, transactions }: RoundData,
    is_in_range: bool,
    verifier: Option<&Verifier>,
) -> Result<(Record, LedgerState), AuditErrorKind> {
    let context = state
        .get_round_context(state.get_round() + 1, &Ed25519)
        .expect("a state has the context of its next round");
    let record = context.get_committee().verify_record(final_record)?.into_inner().record;
    let next_state = state.apply_record(&record)?;
    let headers = record.entries.iter().map(|entry| &entry.header);
    let (signed_headers, other_headers): (Vec<_>, Vec<_>) =
        headers.partition(|header| needs_transaction(header, is_in_range));
    for header in other_headers {
        if let Body::Change(change) = &header.body {
            change.verify_approvals(context.get_configuration(), &Ed25519).map_err(|cause| {
                let cause = HeaderError::from(cause).into();
                AuditErrorKind::Transaction { id: header.compute_id(), cause }
            })?;
        }
    }
    if transactions.is_none() && !signed_headers.is_empty() {
        return Err(AuditErrorKind::MissingTransactions);
    }
    let transactions = transactions.unwrap_or_default();
    if !signed_headers.into_iter().eq(transactions.iter().map(Transaction::get_header)) {
        return Err(AuditErrorKind::WrongTransactions);
    }
    transactions.into_par_iter().try_for_each(|transaction| {
        let id = transaction.get_header().compute_id();
        if let Some(verifier) = transaction.get_header().get_submission().and(verifier) {
            check_schema(context.get_configuration(), verifier)?;
        }
        check_transaction(&context, transaction, verifier)
            .map_err(|cause| AuditErrorKind::Transaction { id, cause })
    })?;
    Ok((record, next_state))
}

/// Only a bank that was told another schema in advance could have committed to it.
fn check_schema(configuration: &Configuration, verifier: &Verifier) -> Result<(), AuditErrorKind> {
    let expected = configuration.schema_digest;
    let actual = Digest(verifier.get_benchmark().get_schema().get_digest());
    if actual != expected {
        return Err(AuditErrorKind::WrongSchema { expected, actual });
    }
    Ok(())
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
