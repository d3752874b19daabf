//! Replays the ledger from the genesis, with the rules that validators apply.
//!
//! For every round, an audit checks the finality certificate, the operators' approvals and the
//! registrations, and recomputes the record from the previous one: hash link, configuration, ranks,
//! rewards and balances. For the rounds in its range it also checks each submission and its proof.

mod checks;
mod evidence;
mod export;
mod source;
pub mod treasury;

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use serde::Serialize;
use tokio::sync::OnceCell;
use zkpot_client::tasks::{spawn_blocking_task, spawn_task};
use zkpot_client::{ReadError, SubmissionError};
use zkpot_files::FileError;
use zkpot_ledger::{
    BenchmarkDigest, ChainError, Configuration, Entry, LedgerState, Outcome, PublicKey, Record,
    RecordError, RecordHash, Round, TransactionId, WrongSchema,
};

use crate::checks::{ReplayedRound, SharedVerifier, replay_round};
pub use crate::evidence::{Evidence, EvidenceError, TrustedRecord};
pub use crate::export::{Export, ExportError, export_rounds};
pub use crate::source::Source;

/// The submissions that are loaded ahead of the replay, and again those that are being verified.
const CONCURRENT_SUBMISSION_COUNT: usize = 8_192;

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
    #[error("the record cannot be checked: {0}")]
    WrongChain(ChainError),
    #[error("the record is not authentic: {0}")]
    Certificate(#[from] ChainError),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error("the transactions are not those that the record lists")]
    WrongTransactions,
    #[error("the export lacks signed transactions that the audit checks; export the range again")]
    MissingTransactions,
    #[error(transparent)]
    WrongSchema(#[from] WrongSchema),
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
            | AuditErrorKind::Evidence(EvidenceError::AfterExport | EvidenceError::RetiredKeys) => {
                true
            }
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
    /// What an export of release 0.1 cannot prove.
    #[serde(skip_serializing_if = "UnverifiedRegistrations::is_empty")]
    pub unverified_registrations: UnverifiedRegistrations,
}

/// The registrations before the range whose signatures an export of release 0.1 lacks. Only the
/// validators' certificates show that their senders made them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct UnverifiedRegistrations(pub Vec<UnverifiedRegistration>);

/// An entry of [`UnverifiedRegistrations`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct UnverifiedRegistration {
    /// The round whose record has it.
    pub round: Round,
    /// Its transaction id.
    pub id: TransactionId,
    /// The key that it names.
    pub sender: PublicKey,
}

impl UnverifiedRegistrations {
    /// Returns whether the audit verified the signature of every registration.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl fmt::Display for UnverifiedRegistrations {
    /// Writes one line, or nothing if the list is empty.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some((first, last)) = self.0.first().zip(self.0.last()) else { return Ok(()) };
        writeln!(
            formatter,
            "Not verified: the banks' signatures on {} registrations in rounds {} to {}, which \
             release 0.1 did not export. They decide which models a holdout round admits, and rest \
             on the validators' certificates alone. --json lists them",
            self.0.len(),
            first.round,
            last.round
        )
    }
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
        accept_round: impl FnMut(&AuditSummary, &Arc<Configuration>, &Record),
    ) -> Result<AuditSummary, AuditError> {
        Ok(self.replay_ledger(accept_round).await?.0)
    }

    /// Like [`Self::check_ledger`], but also returns the state after the last round.
    pub async fn replay_ledger(
        self,
        mut accept_round: impl FnMut(&AuditSummary, &Arc<Configuration>, &Record),
    ) -> Result<(AuditSummary, LedgerState), AuditError> {
        let Self { genesis, source, rounds, mut evidence } = self;
        if genesis.parent_hash.is_some() {
            return Err(AuditError::new(1, AuditErrorKind::NotGenesis));
        }
        let round_count = compute_concurrent_round_count(&genesis);
        let mut state = LedgerState::from_genesis(genesis);
        let mut summary = AuditSummary {
            first_round: *rounds.start(),
            last_round: 0,
            record_hash: state.get_record_hash(),
            transaction_count: 0,
            proof_count: 0,
            total_rewards: 0,
            unverified_registrations: UnverifiedRegistrations::default(),
        };
        let mut last_verifier: Option<(BenchmarkDigest, Arc<OnceCell<SharedVerifier>>)> = None;
        let start_checks = |(round, data): (Round, Result<source::RoundData, _>)| {
            let started = data.and_then(|data| {
                let verifier = data.get_required_benchmark().map(|digest| {
                    last_verifier.take_if(|(last_digest, _)| *last_digest != digest);
                    last_verifier.get_or_insert_with(|| (digest, Arc::default())).clone()
                });
                let replayed = replay_round(&mut state, data, rounds.contains(&round))?;
                Ok(spawn_task(check_transactions(source.clone(), replayed, verifier)))
            });
            async move { started?.await }
                .map(move |result| result.map_err(|kind| AuditError::new(round, kind)))
        };
        let loaded_rounds = source.load_rounds(rounds.clone(), round_count);
        let mut checked_rounds = Box::pin(loaded_rounds.map(start_checks).buffered(round_count));
        while let Some(checked) = checked_rounds.try_next().await? {
            let ReplayedRound { context, record, unverified_registrations, .. } = checked;
            summary.unverified_registrations.0.extend(unverified_registrations);
            let (round, configuration) = (context.get_round(), context.get_configuration());
            let result = evidence.check_record(configuration, &record);
            result.map_err(|error| AuditError::new(round, error))?;
            (summary.last_round, summary.record_hash) = (round, record.header.compute_hash());
            if rounds.contains(&round) {
                summary.add_record(&record);
            }
            accept_round(&summary, configuration, &record);
        }
        drop(checked_rounds);
        evidence.check_later_rounds(&source, &state).await?;
        Ok((summary, state))
    }
}

/// Checks the transactions of `round`. The rounds of one benchmark share its `verifier`.
async fn check_transactions(
    source: Source,
    mut round: ReplayedRound,
    verifier: Option<(BenchmarkDigest, Arc<OnceCell<SharedVerifier>>)>,
) -> Result<ReplayedRound, AuditErrorKind> {
    if let Some((digest, cell)) = &verifier {
        cell.get_or_try_init(|| source.load_benchmark(*digest).map_ok(SharedVerifier::new)).await?;
    }
    let check = spawn_blocking_task(move || {
        round.check_transactions(verifier.as_ref().and_then(|(_, cell)| cell.get()))?;
        Ok(round)
    });
    check.await
}

/// Returns how many rounds have about [`CONCURRENT_SUBMISSION_COUNT`] submissions.
fn compute_concurrent_round_count(configuration: &Configuration) -> usize {
    (CONCURRENT_SUBMISSION_COUNT / configuration.banks.len().max(1)).clamp(2, 32)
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
