//! The failures of requests, with stable codes.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ChangeError, HeaderError};

/// The stable identifier of a failure.
///
/// A stream encodes a code as its index in this list, so new codes go to the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[derive(strum::Display, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ErrorCode {
    /// The round's deadline has passed.
    Late,
    /// The round has not opened yet.
    RoundNotOpen,
    /// The validator cannot reach a quorum.
    NoQuorum,
    /// The validator is recovering or catching up.
    Recovering,
    /// The request names another validator, or this one is not in the round's committee.
    WrongGateway,
    /// No validator sends this. It keeps the indexes of the later codes.
    Reserved,
    /// The proof does not prove the header's statement.
    InvalidProof,
    /// The sender's or curator's signature is invalid.
    InvalidSignature,
    /// The sender is not a member bank.
    UnknownBank,
    /// The sender of a configuration change is not an operator.
    UnknownOperator,
    /// The sender has used up its transactions for the round.
    SubmissionLimit,
    /// The request or the model exceeds a size limit.
    TooLarge,
    /// The validator's queues are full, the client exceeds its rate, or the round has been sealed.
    Overloaded,
    /// The transaction is for another ledger.
    WrongChain,
    /// The benchmark is not the scheduled one.
    WrongBenchmark,
    /// The round has no benchmark, or its rows have not been released.
    BenchmarkUnavailable,
    /// The round is a holdout round, and the bank had not registered this model by the cut-off.
    UnregisteredCommitment,
    /// The benchmark's cut-off round is not final yet.
    ReleaseTooEarly,
    /// The change lacks a quorum of valid approvals.
    InsufficientApprovals,
    /// The change edits a configuration that is not the current one.
    StaleConfiguration,
    /// The change does not yield a valid configuration.
    InvalidChange,
    /// The request cannot be decoded.
    MalformedRequest,
    /// The connection's key is not in the configuration.
    Unauthorized,
    /// The round is not final yet on this validator.
    NotFinal,
    /// There is no such resource.
    NotFound,
    /// The transaction may be in the record. Send it again, or read the record.
    OutcomeUnknown,
    /// The validator failed.
    Internal,
    /// The `Range` header selects no byte.
    UnsatisfiableRange,
    /// The request omits a member's proof, which the validator lacks.
    MissingProof,
}

impl ErrorCode {
    /// Returns whether a request that got this code has certainly not been accepted.
    pub fn is_refusal(self) -> bool {
        !matches!(self, Self::OutcomeUnknown | Self::Internal)
    }

    /// Returns the HTTP status of a response with this code.
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::MalformedRequest => 400,
            Self::Unauthorized | Self::UnknownBank | Self::UnknownOperator => 403,
            Self::NotFound | Self::NotFinal => 404,
            Self::Late
            | Self::RoundNotOpen
            | Self::WrongGateway
            | Self::Reserved
            | Self::BenchmarkUnavailable
            | Self::ReleaseTooEarly
            | Self::MissingProof
            | Self::StaleConfiguration => 409,
            Self::TooLarge => 413,
            Self::UnsatisfiableRange => 416,
            Self::InvalidProof
            | Self::InvalidSignature
            | Self::WrongChain
            | Self::WrongBenchmark
            | Self::UnregisteredCommitment
            | Self::InsufficientApprovals
            | Self::InvalidChange => 422,
            Self::SubmissionLimit => 429,
            Self::Internal => 500,
            Self::NoQuorum | Self::Recovering | Self::Overloaded => 503,
            Self::OutcomeUnknown => 504,
        }
    }
}

/// The body of every failed response.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[error("{code}: {message}")]
pub struct ApiError {
    /// The stable code.
    pub code: ErrorCode,
    /// The cause, for a person.
    pub message: String,
}

impl ApiError {
    /// Creates an error.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self { code, message: message.to_string() }
    }
}

impl From<HeaderError> for ApiError {
    fn from(error: HeaderError) -> Self {
        let code = match &error {
            HeaderError::WrongChain { .. } => ErrorCode::WrongChain,
            HeaderError::WrongRound { expected, actual } if actual < expected => ErrorCode::Late,
            HeaderError::WrongRound { .. } => ErrorCode::RoundNotOpen,
            HeaderError::TooLarge { .. }
            | HeaderError::ModelTooLarge { .. }
            | HeaderError::ExtendedShapeNotAdmitted
            | HeaderError::ForestNotAdmitted => ErrorCode::TooLarge,
            HeaderError::UnknownBank(_) | HeaderError::UnknownParticipant(_) => {
                ErrorCode::UnknownBank
            }
            HeaderError::UnknownOperator(_)
            | HeaderError::UnapprovedProposal(_)
            | HeaderError::UnknownCurator(_) => ErrorCode::UnknownOperator,
            HeaderError::InvalidSignature => ErrorCode::InvalidSignature,
            HeaderError::ProofHashMismatch | HeaderError::WrongProofVersion { .. } => {
                ErrorCode::InvalidProof
            }
            HeaderError::NoBenchmark(_) => ErrorCode::BenchmarkUnavailable,
            HeaderError::WrongBenchmark { .. }
            | HeaderError::WrongCutoffRecord { .. }
            | HeaderError::WrongSchema { .. }
            | HeaderError::UnscheduledSchema(_)
            | HeaderError::NotAnnounced(_) => ErrorCode::WrongBenchmark,
            HeaderError::UnregisteredCommitment { .. } => ErrorCode::UnregisteredCommitment,
            HeaderError::WithdrawalNotAdmitted(_) => ErrorCode::MalformedRequest,
            HeaderError::UnsupportedRules(_) => ErrorCode::Internal,
            HeaderError::InvalidChange(error) => match error {
                ChangeError::UnknownEditor(_) => ErrorCode::UnknownBank,
                ChangeError::StaleParent { .. } | ChangeError::StaleCommittee { .. } => {
                    ErrorCode::StaleConfiguration
                }
                ChangeError::TooFewApprovals { .. } | ChangeError::InvalidApproval(_) => {
                    ErrorCode::InsufficientApprovals
                }
                _ => ErrorCode::InvalidChange,
            },
        };
        Self::new(code, error)
    }
}
