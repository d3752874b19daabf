//! What became of a submission and of each of its attempts.

use std::collections::BTreeMap;
use std::time::Instant;

use zkpot_api::{AdmissionProof, ApiError};
use zkpot_ledger::{AttemptId, ValidatorIndex};

use super::failover::is_transient;
use crate::RequestError;

/// How one attempt ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The gateway returned a receipt or an inclusion proof, which was verified.
    Saved,
    /// The gateway refused. If it is correct, this attempt puts nothing in the record.
    Refused(ApiError),
    /// The connection failed before anything was sent, so this is no attempt.
    NotSent(RequestError),
    /// There was no valid answer, or the gateway does not know the outcome.
    Unknown(RequestError),
    /// The submission ended while this attempt was in flight. Its outcome is unknown.
    Cancelled,
}

impl From<RequestError> for Answer {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Api(error) if error.code.is_refusal() => Self::Refused(error),
            RequestError::NotSent(_) | RequestError::WrongKey(_) => Self::NotSent(error),
            _ => Self::Unknown(error),
        }
    }
}

/// One attempt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AttemptRecord {
    /// The gateway's index in the round's committee.
    pub gateway: ValidatorIndex,
    /// The attempt's id.
    pub attempt_id: AttemptId,
    /// When it was sent.
    pub start_time: Instant,
    /// When its answer had been verified, or it was cancelled.
    pub end_time: Instant,
    /// Its answer.
    pub answer: Answer,
}

/// What the sender knows about a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmitOutcome {
    /// It is in the round's record, as this verified evidence shows.
    Saved(AdmissionProof),
    /// Every attempt was refused. The error is the one that most gateways gave.
    Refused(ApiError),
    /// No gateway could be reached, so there was no attempt. The error is the last one.
    Unreachable(RequestError),
    /// An attempt is unanswered. Send the same transaction again, or read the final record.
    Unknown {
        /// The error that most of the other gateways refused with, if any did.
        refusal: Option<ApiError>,
    },
}

/// The result of [`Client::submit`](crate::Client::submit).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SubmitReport {
    /// The outcome.
    pub outcome: SubmitOutcome,
    /// Every attempt, in the order of sending.
    pub attempts: Vec<AttemptRecord>,
}

impl SubmitOutcome {
    /// Returns the outcome of `attempts` that yielded no receipt.
    pub(super) fn from_failures(
        attempts: &[AttemptRecord],
        connect_error: Option<RequestError>,
    ) -> Self {
        let is_unanswered = |attempt: &AttemptRecord| {
            matches!(attempt.answer, Answer::Unknown(_) | Answer::Cancelled)
        };
        match (select_refusal(attempts), connect_error) {
            (refusal, _) if attempts.iter().any(is_unanswered) => Self::Unknown { refusal },
            (Some(refusal), _) => Self::Refused(refusal),
            (None, error) => Self::Unreachable(
                error.unwrap_or_else(|| RequestError::NotSent("no gateway answered".to_owned())),
            ),
        }
    }
}

/// Returns the most frequent of the gateways' last refusals; in a tie, a permanent one.
fn select_refusal(attempts: &[AttemptRecord]) -> Option<ApiError> {
    let refusals: BTreeMap<_, _> = attempts
        .iter()
        .filter_map(|attempt| match &attempt.answer {
            Answer::Refused(error) => Some((attempt.gateway, error)),
            _ => None,
        })
        .collect();
    let count_gateways = |code| refusals.values().filter(|other| other.code == code).count();
    let refusal = refusals
        .values()
        .max_by_key(|error| (count_gateways(error.code), !is_transient(error.code)));
    refusal.copied().cloned()
}
