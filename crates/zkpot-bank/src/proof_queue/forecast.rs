//! Predicts which queued proofs will end after their deadline.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tokio::time::Instant;
use zkpot_ledger::Round;

use super::{JobOrder, Priority, QueueState, get_cpu_time};

/// A measurement has this fraction of the weight in the mean.
const MEASUREMENT_DIVISOR: f64 = 8.0;
/// Closer to a deadline, a warning leaves no time to act, and the miss is reported anyway.
const MIN_WARNING_TIME: Duration = Duration::from_secs(1);

/// A round whose proofs will probably not all end in time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DeadlineWarning {
    /// The round.
    pub round: Round,
    /// The estimated time until its last proof would end.
    pub required_seconds: u64,
    /// The time until its deadline.
    pub remaining_seconds: u64,
    /// The hosted banks whose proofs would be late.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub late_banks: Vec<String>,
}

/// For the proofs with each bound, which identifies their public size, the mean ratio of the time for which
/// they occupied cores to their estimate. It corrects for other processes, and for the estimate's error.
#[derive(Debug, Default)]
pub(super) struct Measurements(BTreeMap<Duration, f64>);

impl Measurements {
    pub fn add_finished_proof(&mut self, bound: Duration, ratio: f64) {
        let mean = self.0.entry(bound).or_insert(ratio);
        *mean += (ratio - *mean) / MEASUREMENT_DIVISOR;
    }

    /// Notes that a proof needs more than `ratio` times its estimate.
    pub fn add_unfinished_proof(&mut self, bound: Duration, ratio: f64) {
        self.0.insert(bound, self.get_ratio(bound).max(1.25 * ratio));
    }

    /// Returns whether a proof with `bound` has been measured.
    pub fn has_bound(&self, bound: Duration) -> bool {
        self.0.contains_key(&bound)
    }

    fn get_ratio(&self, bound: Duration) -> f64 {
        self.0.get(&bound).copied().unwrap_or(1.0)
    }
}

impl QueueState {
    /// Returns the CPU time that a queued proof still needs, and its duration if nothing precedes it.
    pub(super) fn forecast_job(&self, priority: &Priority, now: Instant) -> (Duration, Duration) {
        let (execution, ratio) =
            (self.executions.get(priority), self.measurements.get_ratio(priority.bound));
        let remaining = (self.jobs[priority].cpu_time.mul_f64(ratio))
            .saturating_sub(execution.map_or(Duration::ZERO, |e| get_cpu_time(e, now)));
        let thread_count = execution.map_or(usize::MAX, |execution| execution.thread_count);
        (remaining, remaining / self.capacity.limit_thread_count(thread_count) as u32)
    }

    /// Returns a warning for each round that is expected to have a late proof.
    pub(super) fn list_warnings(&self, now: Instant) -> Vec<DeadlineWarning> {
        let mut busy_time = now;
        // Each warning has the time that its round's late proofs lack.
        let mut warnings = BTreeMap::<Round, (DeadlineWarning, Duration)>::new();
        let jobs = JobOrder::new(self, now).iterate_jobs(self);
        for (priority, job) in jobs.filter(|(_, job)| job.result_sender.is_some()) {
            let (remaining, own_time) = self.forecast_job(priority, now);
            let (start_time, shared_time) = (busy_time, remaining / self.capacity.get_throughput());
            // A late proof is cancelled.
            busy_time = (start_time + shared_time).min(job.deadline).max(start_time);
            let end_time = start_time + own_time.max(shared_time);
            if end_time <= job.deadline || job.deadline <= now + MIN_WARNING_TIME {
                continue;
            }
            let warning = DeadlineWarning {
                round: priority.round,
                required_seconds: 0,
                remaining_seconds: (job.deadline - now).as_secs(),
                late_banks: Vec::new(),
            };
            let (warning, deficit) =
                warnings.entry(priority.round).or_insert((warning, Duration::ZERO));
            let required_seconds = (end_time + *deficit - now).as_secs() + 1;
            warning.required_seconds = warning.required_seconds.max(required_seconds);
            warning.late_banks.extend(job.bank_name.as_ref().map(Arc::to_string));
            *deficit += start_time + shared_time - busy_time;
        }
        warnings.into_values().map(|(warning, _)| warning).collect()
    }
}
