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
    /// `Some` if the proof was relayed: the number of validators that also got it directly.
    pub repair_count: Option<usize>,
    /// Every vote request, in the order of sending.
    pub requests: Vec<RequestRecord>,
}

impl SubmitReport {
    /// Makes all times offsets from `start_time`, which precedes the report's.
    pub(super) fn move_start(mut self, start_time: Instant) -> Self {
        let offset = std::mem::replace(&mut self.start_time, start_time) - start_time;
        let request_times = self.requests.iter_mut().flat_map(|request| {
            let RequestRecord { end_time, vote_time, verified_vote_time, ack_time, .. } = request;
            let times = [end_time, vote_time, verified_vote_time, ack_time];
            times.into_iter().flatten().chain([&mut request.start_time])
        });
        let times = request_times.chain(&mut self.certificate_time).chain([&mut self.end_time]);
        times.for_each(|time| *time += offset);
        self
    }
}
