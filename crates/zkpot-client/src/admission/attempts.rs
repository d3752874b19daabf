//! The record of each attempt, from which rule B3 decides the outcome.

use std::time::Duration;

use zkpot_api::ApiError;
use zkpot_ledger::{AttemptId, PublicKey};

use crate::RequestError;

/// The last thing that the sender learned about one attempt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The validator returned a receipt or an inclusion proof, which was verified.
    Saved,
    /// The validator holds the attempt as a standby.
    Accepted,
    /// The validator refused. If it is correct, this attempt puts nothing in the record.
    Refused(ApiError),
    /// The connection failed before anything was sent, so this is no attempt.
    NotSent(RequestError),
    /// There was no valid answer, or the validator does not know the outcome.
    Unknown(RequestError),
    /// The attempt is in flight, or was when the submission ended. Its outcome is unknown.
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

impl Answer {
    /// Returns whether the attempt can still put the transaction in the record.
    pub fn may_admit(&self) -> bool {
        !matches!(self, Self::Refused(_) | Self::NotSent(_))
    }
}

/// One attempt: one token, sent to one validator. Times are offsets from the submission's start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AttemptRecord {
    /// The validator's key.
    pub gateway: PublicKey,
    /// The attempt's id.
    pub attempt_id: AttemptId,
    /// When it was sent.
    pub start_time: Duration,
    /// When `answer` arrived, or the submission ended.
    pub end_time: Duration,
    /// The answer to the attempt, or to a later poll.
    pub answer: Answer,
    /// When the validator's vote arrived.
    pub vote_time: Option<Duration>,
    /// When the validator's ack arrived.
    pub ack_time: Option<Duration>,
}
