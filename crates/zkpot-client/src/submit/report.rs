//! What became of a submission.

use std::time::{Duration, Instant};

use crate::{RequestRecord, SubmitOutcome};

/// The result of [`Submitter::submit`](crate::Submitter::submit).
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
    /// Every vote request, in the order of sending.
    pub requests: Vec<RequestRecord>,
}
