//! What became of a submission.

use std::time::{Duration, Instant};

use zkpot_api::{AdmissionProof, ApiError};
use zkpot_ledger::{ChainError, ValidatorIndex};

use crate::{AttemptRecord, RequestError};

/// Why a submission was not started.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SubmitError {
    #[error("gateway index {index} is out of range for {validator_count} validators")]
    UnknownGateway { index: ValidatorIndex, validator_count: usize },
    #[error(transparent)]
    Chain(#[from] ChainError),
}

/// What the sender knows about a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmitOutcome {
    /// It is in the round's record, as this verified evidence shows.
    Saved(AdmissionProof),
    /// Every attempt was refused, f + 1 validators found it invalid, or the final record lacks it.
    Refused(ApiError),
    /// No validator could be reached, so there was no attempt. The error is that of one of them.
    Unreachable(RequestError),
    /// An attempt may yet be admitted. Send the same transaction again, or read the final record.
    Unknown {
        /// Why the other attempts were refused, if any was.
        refusal: Option<ApiError>,
    },
}

/// The result of [`Client::submit`](crate::Client::submit).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SubmitReport {
    /// The outcome.
    pub outcome: SubmitOutcome,
    /// Whether the round's final record decided `outcome`.
    pub is_settled_by_record: bool,
    /// When the call started. All other times are offsets from it.
    pub start_time: Instant,
    /// When the sender obtained an admission certificate.
    pub certificate_time: Option<Duration>,
    /// When `outcome` was known.
    pub end_time: Duration,
    /// Every attempt, in the order of sending.
    pub attempts: Vec<AttemptRecord>,
}
