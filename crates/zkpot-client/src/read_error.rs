//! The errors of reads, and the classification of one validator's failure.

use zkpot_api::ErrorCode;
use zkpot_ledger::{ChainError, RecordHash, Round};

use crate::RequestError;

/// Why no validator supplied something.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ReadError {
    #[error("{resource} is not available: {cause}")]
    Absent { resource: String, cause: RequestError },
    #[error("no validator supplied {resource}; {validator}: {cause}")]
    Failed { resource: String, validator: String, cause: RequestError },
    #[error("the validators do not serve the ledger to the configured key: {0}")]
    Denied(RequestError),
    #[error(
        "only {answer_count} of {validator_count} validators gave a valid answer, and that many \
         may all be faulty"
    )]
    Unconfirmed { answer_count: usize, validator_count: usize },
    #[error(
        "only {answer_count} of {validator_count} validators gave a valid answer, which is no quorum"
    )]
    NoQuorum { answer_count: usize, validator_count: usize },
    #[error(
        "validators contradict this client's configurations; try again, or use a recent \
         checkpoint; {validator}: {cause}"
    )]
    Contradicted { validator: String, cause: RequestError },
    #[error(
        "a quorum of validator keys signed two histories: round {round} has record {first} in the \
         one verified first, and {second} in the other"
    )]
    Fork { round: Round, first: RecordHash, second: RecordHash },
    #[error("the record of round {round} does not link to the certified record before it")]
    BrokenLink { round: Round },
    #[error(transparent)]
    Chain(#[from] ChainError),
}

pub(crate) fn is_network_error(error: &RequestError) -> bool {
    matches!(error, RequestError::NotSent(_) | RequestError::Unanswered(_))
}

pub(crate) fn is_absence(error: &RequestError) -> bool {
    matches!(
        error.get_code(),
        Some(ErrorCode::NotFinal | ErrorCode::NotFound | ErrorCode::BenchmarkUnavailable)
    )
}

pub(crate) fn is_denial(error: &RequestError) -> bool {
    error.get_code() == Some(ErrorCode::Unauthorized)
}

/// Fails with an invalid answer that `actual` describes, unless `is_expected`.
pub(crate) fn check_answer(is_expected: bool, actual: &str) -> Result<(), RequestError> {
    is_expected.then_some(()).ok_or_else(|| RequestError::InvalidAnswer(format!("it is {actual}")))
}
