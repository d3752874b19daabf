//! Every time limit of a submission. None of them delays a receipt while a quorum answers.

use std::time::Duration;

use zkpot_ledger::Committee;

use super::SubmitOptions;

/// The first interval between two polls of one validator, and the least delay of a standby.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The longest interval between polls or retries. A validator also counts as reachable for this long
/// after an answer (rule B1).
pub(crate) const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// When an unanswered request is repeated on a new connection. It doubles each time. Nothing
/// is retried if the round opens later than this by the local clock.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A submission that starts this long before the deadline is on time.
pub const ON_TIME_MARGIN: Duration = Duration::from_millis(400);

/// The times of one submission, by the local clock. A time that has already passed is zero.
#[derive(Clone, Copy, Debug)]
pub(super) struct Schedule {
    pub opening_time: Duration,
    pub deadline: Duration,
    /// From when every validator gets a large transaction that has no receipt yet. Its holders may be
    /// too busy to name it to the others in time for rule A4.
    pub broadcast_time: Duration,
    /// Until when a refused or unsent attempt is repeated.
    pub retry_end_time: Duration,
    /// Until when an unanswered attempt is repeated. The repetition joins the standby that the
    /// validator may hold, so it is useful after the deadline too.
    pub resend_end_time: Duration,
    /// When no backlog can delay sealing any more (rule S6), so the record is read in any case.
    pub record_time: Duration,
    /// When the submission ends, whatever is in flight.
    pub end_time: Duration,
}

impl Schedule {
    pub fn new(committee: &Committee, options: &SubmitOptions, wall_time_ms: u64) -> Self {
        let (timing, round) = (committee.get_configuration().timing, committee.get_round());
        let [opening_time, deadline, next_deadline] =
            [round.saturating_sub(1), round, round.saturating_add(1)].map(|round| {
                Duration::from_millis(timing.get_deadline_ms(round).saturating_sub(wall_time_ms))
            });
        let (retry_timeout, default_timeout) = if opening_time > REQUEST_TIMEOUT {
            (Duration::ZERO, Duration::ZERO)
        } else {
            (options.retry_timeout.unwrap_or(Duration::MAX), next_deadline)
        };
        let end_time = options.timeout.unwrap_or(default_timeout.max(2 * REQUEST_TIMEOUT));
        Self {
            opening_time,
            deadline,
            broadcast_time: match deadline {
                Duration::ZERO => Duration::MAX,
                _ => deadline.saturating_sub(ON_TIME_MARGIN).max(2 * POLL_INTERVAL),
            },
            retry_end_time: retry_timeout.min(deadline),
            resend_end_time: retry_timeout,
            record_time: ((deadline + next_deadline) / 2).max(REQUEST_TIMEOUT),
            end_time,
        }
    }

    pub fn is_on_time(&self) -> bool {
        self.is_on_time_at(Duration::ZERO)
    }

    pub fn is_on_time_at(&self, time: Duration) -> bool {
        time + ON_TIME_MARGIN <= self.deadline
    }

    /// Returns whether the repetition of a probe that times out at `timeout_time` could be late.
    pub fn is_last_probe(&self, timeout_time: Duration) -> bool {
        !self.is_on_time_at(timeout_time + MAX_REQUEST_INTERVAL)
    }

    /// Returns when to contact a validator again after its failure number `failure_count`, from 1.
    /// The delay is at most half the time left, so that a last retry precedes the deadline.
    pub fn get_retry_time(&self, failure_count: u32, now: Duration) -> Duration {
        let min_delay = POLL_INTERVAL / 4;
        let backoff = min_delay * 2u32.saturating_pow(failure_count - 1);
        let remaining = self.deadline.checked_sub(now).unwrap_or(Duration::MAX);
        now + backoff.min(remaining / 2).clamp(min_delay, MAX_REQUEST_INTERVAL)
    }
}

/// Returns the time of the next poll. Polls thin out, because a long wait suggests a backlog.
pub(super) fn get_poll_time(now: Duration) -> Duration {
    now + (now / 2).clamp(POLL_INTERVAL, MAX_REQUEST_INTERVAL)
}

/// Returns when a quorum's acks, requested at `now`, are overdue. A backlog that has delayed the
/// votes can delay the acks as much.
pub(super) fn get_gateway_time(now: Duration) -> Duration {
    2 * now + MAX_REQUEST_INTERVAL
}
