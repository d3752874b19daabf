//! What became of a submission, and of each of its vote requests.

use std::time::Duration;

use zkpot_api::{AdmissionProof, ApiError};
use zkpot_ledger::PublicKey;

use crate::RequestError;

/// What the sender knows about a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmitOutcome {
    /// It is in the round's record, as this verified evidence shows.
    Saved(AdmissionProof),
    /// This submission puts nothing in the record, whatever f validators do (rule B4).
    Refused(ApiError),
    /// No validator could be reached, so nothing was sent. The error is the most frequent one.
    Unreachable(RequestError),
    /// It may be in the record. Send the same transaction again, or read the final record.
    Unknown {
        /// Why validators refused it, if any did.
        refusal: Option<ApiError>,
    },
}

/// The last thing that the sender learned about one vote request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Nothing yet.
    Pending,
    /// The validator returned a vote or an admission certificate.
    Accepted,
    /// The validator returned an inclusion proof, which was verified.
    Saved,
    /// The validator refused.
    Refused(ApiError),
    /// There was no valid answer, or the validator does not know the outcome.
    Unknown(RequestError),
}

impl From<RequestError> for Answer {
    fn from(error: RequestError) -> Self {
        match error {
            RequestError::Api(error) if error.code.is_refusal() => Self::Refused(error),
            _ => Self::Unknown(error),
        }
    }
}

/// One vote request to one validator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestRecord {
    /// The validator's key.
    pub validator: PublicKey,
    /// Whether it disclosed votes (rule B2).
    pub has_witnesses: bool,
    /// When it was sent.
    pub start_time: Duration,
    /// When `answer` arrived, or `None` while it is pending.
    pub end_time: Option<Duration>,
    /// The answer.
    pub answer: Answer,
    /// When the validator's first vote arrived.
    pub vote_time: Option<Duration>,
    /// When its verified vote arrived.
    pub verified_vote_time: Option<Duration>,
    /// When its ack arrived.
    pub ack_time: Option<Duration>,
}

impl RequestRecord {
    pub(crate) fn new(validator: PublicKey, has_witnesses: bool, start_time: Duration) -> Self {
        Self {
            validator,
            has_witnesses,
            start_time,
            end_time: None,
            answer: Answer::Pending,
            vote_time: None,
            verified_vote_time: None,
            ack_time: None,
        }
    }

    pub(crate) fn get_refusal(&self) -> Option<&ApiError> {
        if let Answer::Refused(error) = &self.answer { Some(error) } else { None }
    }
}
