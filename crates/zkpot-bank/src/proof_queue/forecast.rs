//! Predicts which queued proofs will end after their deadline.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tokio::time::Instant;
use zkpot_ledger::Round;

use super::{QueueState, get_cpu_time};

/// Before its first measurement, a proof is assumed to take this fraction of its bound.
const BOUND_DIVISOR: u32 = 6;
/// A measurement has this fraction of the weight in the mean.
const MEASUREMENT_DIVISOR: u32 = 8;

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

/// The mean CPU time of the proofs with each bound, which identifies their public size.
#[derive(Debug, Default)]
pub(super) struct Measurements(BTreeMap<Duration, Duration>);

impl Measurements {
    pub fn add_finished_proof(&mut self, bound: Duration, cpu_time: Duration) {
        let mean = self.0.entry(bound).or_insert(cpu_time);
        *mean = (*mean * (MEASUREMENT_DIVISOR - 1) + cpu_time) / MEASUREMENT_DIVISOR;
    }

    /// Notes that a proof needs more than `cpu_time`.
    pub fn add_unfinished_proof(&mut self, bound: Duration, cpu_time: Duration) {
        self.0.insert(bound, self.estimate_cpu_time(bound).max(cpu_time * 5 / 4));
    }

    fn estimate_cpu_time(&self, bound: Duration) -> Duration {
        self.0.get(&bound).copied().unwrap_or(bound / BOUND_DIVISOR)
    }
}

impl QueueState {
    /// Returns a warning for each round that is expected to have a late proof.
    pub(super) fn list_warnings(&self, now: Instant) -> Vec<DeadlineWarning> {
        let (mut warnings, mut busy_time) = (Vec::<DeadlineWarning>::new(), now);
        let mut previous_deadline = None;
        for (priority, job) in self.jobs.iter().filter(|(_, job)| job.result_sender.is_some()) {
            // The late proofs of the previous round are cancelled.
            if let Some((round, deadline)) =
                previous_deadline.replace((priority.round, job.deadline))
                && round < priority.round
            {
                busy_time = busy_time.min(deadline).max(now);
            }
            let execution = self.executions.get(priority);
            let remaining = (self.measurements.estimate_cpu_time(priority.bound))
                .saturating_sub(execution.map_or(Duration::ZERO, |e| get_cpu_time(e, now)));
            let thread_count = execution.map_or(usize::MAX, |execution| execution.thread_count);
            let own_time = remaining / self.capacity.limit_thread_count(thread_count) as u32;
            let start_time = busy_time;
            busy_time += remaining / self.capacity.get_throughput();
            let end_time = busy_time.max(start_time + own_time);
            if end_time <= job.deadline || job.deadline <= now {
                continue;
            }
            let mut warning =
                warnings.pop_if(|last| last.round == priority.round).unwrap_or(DeadlineWarning {
                    round: priority.round,
                    required_seconds: 0,
                    remaining_seconds: (job.deadline - now).as_secs(),
                    late_banks: Vec::new(),
                });
            warning.required_seconds = warning.required_seconds.max((end_time - now).as_secs() + 1);
            warning.late_banks.extend(job.bank_name.as_ref().map(Arc::to_string));
            warnings.push(warning);
        }
        warnings
    }
}
