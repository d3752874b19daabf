//! Replays the ledger with the rules that validators apply, and reports on it.
//!
//! An audit starts from the certified state before its range, or from the genesis. For every later
//! round it checks the finality certificate, the operators' approvals and the registrations, and
//! recomputes the record from the previous one: hash link, configuration, ranks, rewards and balances.
//! For the rounds in its range it also checks each submission and its proof, or only those that can
//! affect a payment.

mod checks;
mod evidence;
mod export;
mod export_contents;
mod log;
mod scope;
mod source;
mod start;
mod summary;
pub mod treasury;
mod unproved_benchmarks;

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use tokio::sync::OnceCell;
use zkpot_client::tasks::{spawn_blocking_task, spawn_task};
use zkpot_client::{ReadError, RecordReference, RequestError, SubmissionError};
use zkpot_files::FileError;
use zkpot_ledger::{
    BenchmarkDigest, ChainError, ChangeError, Configuration, Digest, LedgerState, Record,
    RecordError, RecordHash, Round, TransactionId, WrongSchema,
};

use self::checks::{ReplayedRound, SharedVerifier, replay_round};
pub use self::evidence::{Evidence, EvidenceError, TrustedRecord};
pub use self::export::{Export, ExportError, ExportOptions, export_rounds};
pub use self::export_contents::ExportContents;
use self::log::AuditLog;
pub use self::scope::ProofScope;
pub use self::source::Source;
use self::start::Start;
pub use self::start::StartPoint;
pub use self::summary::{AuditSummary, Trust, UnverifiedRegistration, UnverifiedRegistrations};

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
    #[error(
        "audits and exports need the genesis, but `genesis` names a checkpoint; set `genesis` to the \
         genesis file, and `checkpoint` to the checkpoint"
    )]
    NotGenesis,
    #[error(transparent)]
    AlteredGenesis(#[from] zkpot_ledger::AlteredGenesis),
    #[error("the hashes of earlier audits cannot be read; restore or move the file: {0}")]
    UnreadableLog(FileError),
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
    #[error(
        "the export has only the proofs that can affect a payment; audit it with --payments-only, or \
         export the range again without that option"
    )]
    PaymentsExport,
    #[error("the export starts from the state after this round; export with --from-genesis")]
    MissingRounds,
    #[error("a configuration change before the range is not authentic: {0}")]
    InvalidChange(RequestError),
    #[error("the state has a configuration that no approved change leads to")]
    UnapprovedConfiguration,
    #[error("the record applies proposal {proposal_hash}, but {cause}")]
    UnapprovedProposal { proposal_hash: Digest, cause: ChangeError },
    #[error(
        "the record is not {expected}, with which an earlier audit ended; compare hashes \
         with other members, and move {} if that audit was of the wrong history",
        path.display()
    )]
    ContradictsPassedAudit { expected: RecordHash, path: PathBuf },
    #[error(
        "the record has hash {actual}, but an interrupted run of this audit verified {expected}; \
         the next run checks the whole range"
    )]
    ContradictsUnfinishedAudit { expected: RecordHash, actual: RecordHash },
    #[error(transparent)]
    WrongSchema(#[from] WrongSchema),
    #[error(transparent)]
    Evidence(#[from] EvidenceError),
    #[error(
        "holdout {0} has a recorded release, but no reachable validator supplies it; run the export \
         again once one does. If it is lost, pass --allow-lost-holdouts, after which a restored chain \
         cannot recognize its rows"
    )]
    LostHoldout(BenchmarkDigest),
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
            | AuditErrorKind::PaymentsExport
            | AuditErrorKind::MissingRounds
            | AuditErrorKind::LostHoldout(_)
            | AuditErrorKind::UnreadableLog(_) => true,
            AuditErrorKind::Evidence(error) => matches!(
                error,
                EvidenceError::BeforeExport
                    | EvidenceError::NotInExport(_)
                    | EvidenceError::AfterExport
                    | EvidenceError::RetiredKeys
            ),
            _ => false,
        }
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
    /// Which of their proofs are verified.
    pub scope: ProofScope,
    /// What the ledger must agree with.
    pub evidence: Evidence,
    /// Where the replay starts. An export that has every round is replayed from the genesis.
    pub start_point: StartPoint,
    /// The file in which this auditor notes passed audits and the progress of unfinished ones.
    pub log_path: Option<PathBuf>,
}

/// Runs an [`Audit`] without evidence. `report_progress` is called after each round.
pub async fn audit_rounds(
    genesis: Arc<Configuration>,
    source: Source,
    rounds: RangeInclusive<Round>,
    report_progress: impl Fn(&AuditSummary),
) -> Result<AuditSummary, AuditError> {
    Audit::new(genesis, source, rounds).check_ledger(|summary, _, _| report_progress(summary)).await
}

impl Audit {
    /// Returns a full audit from the state before `rounds`, without evidence or a log.
    pub fn new(genesis: Arc<Configuration>, source: Source, rounds: RangeInclusive<Round>) -> Self {
        let (scope, evidence, start_point, log_path) = Default::default();
        Self { genesis, source, rounds, scope, evidence, start_point, log_path }
    }

    /// Replays the ledger, verifying proofs on the global rayon pool. `accept_round` gets each
    /// replayed round with its configuration. Only a passed audit confirms them.
    pub async fn check_ledger(
        self,
        accept_round: impl FnMut(&AuditSummary, &Arc<Configuration>, &Record),
    ) -> Result<AuditSummary, AuditError> {
        Ok(self.replay_ledger(accept_round).await?.0)
    }

    /// Like [`Self::check_ledger`], but also returns the state after the last round.
    pub async fn replay_ledger(
        mut self,
        accept_round: impl FnMut(&AuditSummary, &Arc<Configuration>, &Record),
    ) -> Result<(AuditSummary, LedgerState), AuditError> {
        check_genesis(&self.genesis)?;
        let (path, genesis_hash) = (self.log_path.take(), self.genesis.get_hash());
        let mut log = AuditLog::open(path, genesis_hash, &self.source, &self.rounds, self.scope)
            .map_err(|error| {
                AuditError::new(*self.rounds.start(), AuditErrorKind::UnreadableLog(error))
            })?;
        let mut result = self.replay_with_log(&mut log, accept_round).await;
        match &mut result {
            Ok((AuditSummary { first_round, last_round, record_hash, log_error, .. }, _)) => {
                let passed = (*first_round <= *last_round).then_some((*last_round, *record_hash));
                *log_error = log.finish_audit(passed).err().map(|error| error.to_string());
            }
            Err(error) if error.is_incomplete() => {}
            Err(_) => _ = log.finish_audit(None),
        }
        result
    }

    async fn replay_with_log(
        self,
        log: &mut AuditLog,
        mut accept_round: impl FnMut(&AuditSummary, &Arc<Configuration>, &Record),
    ) -> Result<(AuditSummary, LedgerState), AuditError> {
        let Self { genesis, source, rounds, scope, mut evidence, start_point, .. } = self;
        let start = source.load_start(&genesis, *rounds.start(), start_point).await?;
        evidence.check_start(&start)?;
        let Start { mut state, .. } = start;
        let start = RecordReference { round: state.get_round(), hash: state.get_record_hash() };
        log.check_record(start)?;
        let round_count = compute_concurrent_round_count(state.get_configuration());
        let mut summary = AuditSummary {
            first_round: *rounds.start(),
            last_round: start.round,
            record_hash: start.hash,
            scope,
            transaction_count: 0,
            proof_count: 0,
            member_edit_count: 0,
            applied_proposal_count: 0,
            frozen_count: 0,
            total_rewards: 0,
            trusted: Trust {
                genesis_hash: genesis.get_hash(),
                state: (start.round > 0).then_some(start),
                audited_since_round: log.get_audited_since_round(),
                record: None,
                resumed_round: log.get_resumed_round(),
                unverified_proof_count: (scope == ProofScope::Payments).then_some(0),
            },
            unverified_registrations: UnverifiedRegistrations::default(),
            log_error: None,
        };
        let first_unchecked = log.get_resumed_round().map_or(*rounds.start(), |round| round + 1);
        let mut last_verifier: Option<(BenchmarkDigest, Arc<OnceCell<SharedVerifier>>)> = None;
        let start_checks = |(round, data): (Round, Result<source::RoundData, _>)| {
            let started = data.and_then(|data| {
                let scope = (round >= first_unchecked).then_some(scope);
                let replayed = replay_round(&mut state, data, scope)?;
                let verifier = replayed.get_required_benchmark().map(|digest| {
                    last_verifier.take_if(|(last_digest, _)| *last_digest != digest);
                    last_verifier.get_or_insert_with(|| (digest, Arc::default())).clone()
                });
                Ok(spawn_task(check_transactions(source.clone(), replayed, verifier)))
            });
            async move { started?.await }
                .map(move |result| result.map_err(|kind| AuditError::new(round, kind)))
        };
        let loaded_rounds = source.load_rounds(
            start.round + 1..=*rounds.end(),
            first_unchecked,
            scope,
            round_count,
        );
        let mut checked_rounds = Box::pin(loaded_rounds.map(start_checks).buffered(round_count));
        while let Some(checked) = checked_rounds.try_next().await? {
            let checked_indexes = checked.select_entries(scope);
            let ReplayedRound { context, record, unverified_registrations, .. } = checked;
            summary.unverified_registrations.0.extend(unverified_registrations);
            let (round, configuration) = (context.get_round(), context.get_configuration());
            let result = evidence.check_record(configuration, &record);
            result.map_err(|error| AuditError::new(round, error))?;
            (summary.last_round, summary.record_hash) = (round, record.header.compute_hash());
            log.check_record(RecordReference { round, hash: summary.record_hash })?;
            if rounds.contains(&round) {
                log.add_round(&record.header).map_err(|kind| AuditError::new(round, kind))?;
                summary.add_record(&record, &checked_indexes);
            }
            accept_round(&summary, configuration, &record);
        }
        drop(checked_rounds);
        log.check_other_rounds(&source, start.round, &state).await?;
        summary.trusted.record = evidence.check_other_rounds(&source, start.round, &state).await?;
        Ok((summary, state))
    }
}

/// Fails if `trusted` is a checkpoint, or has other members than its hash stands for.
fn check_genesis(trusted: &Configuration) -> Result<(), AuditError> {
    trusted.check_genesis_members().map_err(|error| AuditError::new(1, error))?;
    trusted.parent_hash.map_or(Ok(()), |_| Err(AuditError::new(1, AuditErrorKind::NotGenesis)))
}

/// Checks the transactions of `round`. The rounds of one benchmark share its `verifier`.
async fn check_transactions(
    source: Source,
    mut round: ReplayedRound,
    verifier: Option<(BenchmarkDigest, Arc<OnceCell<SharedVerifier>>)>,
) -> Result<ReplayedRound, AuditErrorKind> {
    if let Some((digest, cell)) = &verifier {
        let create_verifier = || source.load_benchmark(*digest).map_ok(SharedVerifier::new);
        cell.get_or_try_init(create_verifier).await?.load_tables(&source, &round).await;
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
