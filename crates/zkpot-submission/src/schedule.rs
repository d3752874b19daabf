//! Every time limit of a submission. None of them delays a receipt while a quorum answers.

use std::time::Duration;

use zkpot_ledger::{Committee, RELAY_TIMEOUT};

/// A submission that starts this long before the deadline is on time.
pub const ON_TIME_MARGIN: Duration = Duration::from_millis(400);
/// How long a validator may leave a request unanswered before it counts as silent (rule B5). Nothing
/// is retried if the round opens later than this by the local clock.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The interval between two renewals of the votes (rule B5).
pub(crate) const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);
/// Postpones a retry while a quorum of the other validators may still answer.
const QUORUM_RETRY_DELAY: Duration = Duration::from_millis(500);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(125);
/// The shortest interval between two retries at one validator, except before a deadline's last retry.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The validators' default `max_clock_skew`.
pub(crate) const MAX_CLOCK_SKEW: Duration = Duration::from_secs(2);

/// The limits on one submission.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SubmitOptions {
    /// How long failures are retried. `None` means for as long as a retry can succeed.
    pub retry_timeout: Option<Duration>,
    /// The limit on the whole submission. `None` means until the following round's deadline, and
    /// at least 20 s.
    pub timeout: Option<Duration>,
}

/// When a failed handshake or request is repeated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Retry {
    pub time: Duration,
    /// Replaces `time` while a quorum of the other validators may still answer.
    pub postponed_time: Duration,
}

/// The times of one submission, by the local clock. A time that has already passed is zero.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Schedule {
    pub deadline: Duration,
    /// From when witnesses no longer help at a validator that has received nothing (rule A2).
    pub first_contact_end_time: Duration,
    /// From when a repair goes at once to every validator that asks for it, because the submitter timeout runs.
    pub full_repair_time: Duration,
    /// From when a validator may have sealed the round, whatever it waits for.
    pub earliest_settlement_time: Duration,
    /// When every validator has sealed the round, so that no further vote is worth waiting for.
    pub settlement_time: Duration,
    /// From when the record is read, if the transaction may be in it.
    pub record_time: Duration,
    /// From when no failure is retried.
    pub retry_end_time: Duration,
    /// When the submission ends, whatever is in flight.
    pub end_time: Duration,
    /// [`REQUEST_TIMEOUT`], plus the time to upload the proofs to all validators at 1 MB/s.
    pub request_timeout: Duration,
}

impl Schedule {
    pub fn new(
        proof_length: usize,
        committee: &Committee,
        options: &SubmitOptions,
        wall_time_ms: u64,
    ) -> Self {
        let (settings, round) = (committee.get_configuration(), committee.get_round());
        let get_time = |round, offset_ms| {
            let time_ms = settings.timing.get_deadline_ms(round).saturating_add(offset_ms);
            Duration::from_millis(time_ms.saturating_sub(wall_time_ms))
        };
        let (retry_end_time, default_timeout) =
            if get_time(round.saturating_sub(1), 0) > REQUEST_TIMEOUT {
                (Duration::ZERO, Duration::ZERO)
            } else {
                let next_deadline = get_time(round.saturating_add(1), 0);
                (options.retry_timeout.unwrap_or(Duration::MAX), next_deadline)
            };
        let (deadline, skew_ms) = (get_time(round, 0), MAX_CLOCK_SKEW.as_millis() as u64);
        Self {
            deadline,
            first_contact_end_time: get_time(round, skew_ms),
            full_repair_time: get_time(round, skew_ms + RELAY_TIMEOUT.as_millis() as u64),
            earliest_settlement_time: get_time(round, settings.get_settlement_interval_ms()),
            settlement_time: get_time(round, settings.get_settlement_interval_ms() + skew_ms)
                .max(REQUEST_TIMEOUT),
            record_time: deadline + REQUEST_TIMEOUT,
            retry_end_time,
            end_time: options.timeout.unwrap_or(default_timeout.max(2 * REQUEST_TIMEOUT)),
            request_timeout: compute_request_timeout(
                proof_length * committee.get_validator_count(),
            ),
        }
    }

    /// Sets the bytes of proofs and pieces that all validators get together.
    pub fn set_upload_length(&mut self, upload_length: usize) {
        self.request_timeout = compute_request_timeout(upload_length);
    }

    /// Returns the times at which a decision can change without an event.
    pub fn list_times(&self) -> [Duration; 6] {
        [
            self.deadline,
            self.first_contact_end_time,
            self.settlement_time,
            self.record_time,
            self.retry_end_time,
            self.end_time,
        ]
    }

    pub fn is_on_time(&self) -> bool {
        self.is_on_time_at(Duration::ZERO)
    }

    pub fn is_on_time_at(&self, time: Duration) -> bool {
        time + ON_TIME_MARGIN <= self.deadline
    }

    /// Returns when to contact a validator again after its failure number `failure_count`, from 1.
    /// `latency` is how long the failed handshake or request took.
    pub fn plan_retry(&self, failure_count: u32, latency: Duration, now: Duration) -> Retry {
        let limit = [self.deadline, self.first_contact_end_time].into_iter().find(|t| *t >= now);
        let delay = match failure_count {
            1 => FIRST_RETRY_DELAY,
            2 => MIN_RETRY_INTERVAL,
            _ => (limit.map_or(MAX_RETRY_DELAY, |limit| (limit - now) / 2))
                .clamp(MIN_RETRY_INTERVAL, MAX_RETRY_DELAY),
        };
        // The notice of a new connection arrives after one and a half round trips.
        let margin = (latency * 3 / 2).clamp(FIRST_RETRY_DELAY, ON_TIME_MARGIN);
        let mut last_times = [self.deadline, self.first_contact_end_time]
            .into_iter()
            .map(|t| t.saturating_sub(margin));
        let last_time = last_times.find(|time| *time > now).unwrap_or(Duration::MAX);
        Retry {
            time: last_time.min(now + delay),
            postponed_time: last_time.min(now + delay + QUORUM_RETRY_DELAY),
        }
    }
}

fn compute_request_timeout(upload_length: usize) -> Duration {
    REQUEST_TIMEOUT + Duration::from_micros(upload_length as u64)
}
