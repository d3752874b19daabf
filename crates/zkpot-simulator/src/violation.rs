//! The ways in which a run fails.

use std::fmt::Debug;

use zkpot_api::ApiError;
use zkpot_ledger::{AttemptId, RecordHash, Round, TransactionId};

use crate::{Counter, HostIndex};

/// A broken promise, a broken signing rule or a lack of progress. `host` is always a correct one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Violation {
    #[error("round {round} has two decisions, {first:.8} and {second:.8}")]
    Fork { round: Round, first: RecordHash, second: RecordHash },
    #[error("host {host} stored an invalid record of round {round}: {cause}")]
    InvalidRecord { host: HostIndex, round: Round, cause: String },
    #[error("host {host} adopted a state of round {round} that the records do not lead to")]
    InvalidState { host: HostIndex, round: Round },
    #[error("host {host} stored round {actual}, expected round {expected}")]
    Gap { host: HostIndex, expected: Round, actual: Round },
    #[error("a receipt exists for {id:.8}, but the record of round {round} lacks it")]
    SavedMissing { round: Round, id: TransactionId },
    #[error("the record of round {round} contains {id:.8}, which is {cause}")]
    WronglyRecorded { round: Round, id: TransactionId, cause: &'static str },
    #[error("{id:.8} has an admission certificate in round {round}, but {cause}")]
    WronglyAdmitted { round: Round, id: TransactionId, cause: &'static str },
    #[error("attempt {attempt_id:.8} refused {id:.8}, but its disclosed votes make a certificate")]
    RefusedAttemptAdmitted { attempt_id: AttemptId, id: TransactionId },
    #[error("host {host} reported round {round}, but {cause}")]
    InvalidReport { host: HostIndex, round: Round, cause: &'static str },
    #[error("host {host} signed conflicting claims in round {round}: {claims}")]
    Equivocation { host: HostIndex, round: Round, claims: String },
    #[error("host {host} released its signature on {claim} in round {round}, but {cause}")]
    InvalidSignature { host: HostIndex, round: Round, claim: String, cause: &'static str },
    #[error("host {host} stored or kept an invalid proof or signature of {id:.8}")]
    InvalidTransactionStored { host: HostIndex, id: TransactionId },
    #[error("host {host} broke the contract of its effects: {cause}")]
    InvalidEffect { host: HostIndex, cause: &'static str },
    #[error("healthy host {host} answered the on-time transaction {id:.8} with {error}")]
    ReceiptDenied { host: HostIndex, id: TransactionId, error: ApiError },
    #[error(
        "a quorum of manifests of round {round} lacks {id:.8}, in spite of the condition {condition}"
    )]
    AcceptedMissing { round: Round, id: TransactionId, condition: Counter },
    #[error("host {host} sealed round {round} after {actual_ms} ms, expected at most {max_ms} ms")]
    SlowSeal { host: HostIndex, round: Round, actual_ms: u64, max_ms: u64 },
    #[error("round {round} was final after {actual_ms} ms, expected at most {max_ms} ms")]
    SlowRecord { round: Round, actual_ms: u64, max_ms: u64 },
    #[error("bank process {index} ended {id:.8} with \"{outcome}\", but {cause}")]
    WrongOutcome { index: usize, id: TransactionId, outcome: String, cause: &'static str },
    #[error("round {round} was closed {early_ms} ms before its deadline, but {cause}")]
    ClosedEarly { round: Round, early_ms: u64, cause: &'static str },
    #[error("no progress towards {goal} for {stalled_ms} ms:\n{statuses}")]
    Stall { goal: &'static str, stalled_ms: u64, statuses: String },
    #[error("{task_count} inputs within {duration_ms} ms")]
    MessageStorm { task_count: usize, duration_ms: u64 },
    #[error("{0}")]
    Panic(String),
}

impl Violation {
    pub(crate) fn from_signature(
        host: HostIndex,
        round: Round,
        claim: &impl Debug,
        cause: &'static str,
    ) -> Self {
        Self::InvalidSignature { host, round, claim: format!("{claim:?}"), cause }
    }
}
