//! A machine's proof verifier: one worker of finite speed, behind a priority queue.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use zkpot_consensus::{Event, Priority, Verdict, VerificationJob};
use zkpot_ledger::TransactionId;

use super::{Cluster, Input};
use crate::consortium::HOLDOUT_DIGEST;
use crate::crypto::compute_proof;
use crate::{Behavior, Counter, HostIndex};

/// The jobs of one process that await a verdict.
#[derive(Default)]
pub(super) struct VerifierQueue {
    /// By priority, by due time if a receipt waits, and then by order of arrival.
    jobs: BTreeMap<(Priority, Duration, u64), VerificationJob>,
    arrival_count: u64,
    is_busy: bool,
}

impl VerifierQueue {
    /// Moves the job of `id`, if it is queued, behind those for which a client waits.
    pub fn defer_job(&mut self, id: TransactionId) {
        let deferred = self.jobs.extract_if(.., |_, job| job.transaction_id == id).next();
        if let Some(((.., arrival_index), job)) = deferred {
            self.jobs.insert((Priority::Backfill, Duration::ZERO, arrival_index), job);
        }
    }

    /// Gives the job of `id` another position, if a receipt waits for it and it is queued.
    pub fn reschedule_job(&mut self, id: TransactionId, due_at: Duration) {
        let is_awaited = |key: &(_, _, _), job: &mut VerificationJob| {
            key.0 == Priority::Receipt && job.transaction_id == id
        };
        let awaited = self.jobs.extract_if(.., is_awaited).next();
        if let Some(((.., arrival_index), job)) = awaited {
            self.jobs.insert((Priority::Receipt, due_at, arrival_index), job);
        }
    }
}

impl Cluster {
    pub(super) fn queue_verification(&mut self, index: HostIndex, job: VerificationJob) {
        let Some(process) = &mut self.hosts[index].process else { return };
        let (queue, coverage) = (&mut process.verifier, &mut self.monitor.coverage);
        coverage.increment_if(Counter::ProofQueued, queue.is_busy);
        coverage.increment_if(Counter::ProofDemoted, job.priority == Priority::Demoted);
        queue.arrival_count += 1;
        let due_at = if job.priority == Priority::Receipt { job.due_at } else { Duration::ZERO };
        queue.jobs.insert((job.priority, due_at, queue.arrival_count), job);
        if !queue.is_busy {
            self.start_verifications(index);
        }
    }

    pub(super) fn finish_verification(&mut self, index: HostIndex, job: &VerificationJob) {
        self.schedule_verdict(index, job);
        self.start_verifications(index);
    }

    /// Takes jobs until one occupies the worker.
    fn start_verifications(&mut self, index: HostIndex) {
        let cost_ms = self.hosts[index].verification_cost_ms;
        while let Some(process) = &mut self.hosts[index].process {
            let job = process.verifier.jobs.pop_first();
            process.verifier.is_busy = job.is_some();
            let Some((_, job)) = job else { return };
            if cost_ms > 0 {
                self.hosts[index].verifier_busy_until_ms = self.get_time_ms() + cost_ms;
                return self.schedule_input(cost_ms, index, Input::JobFinished(Box::new(job)));
            }
            self.schedule_verdict(index, &job);
        }
    }

    fn schedule_verdict(&mut self, index: HostIndex, job: &VerificationJob) {
        let host = &self.hosts[index];
        let verdict = if host.is_byzantine && self.setup.behaviors.contains(Behavior::SkipChecks) {
            Verdict::Valid
        } else if job.benchmark_digest == HOLDOUT_DIGEST && !host.has_holdout_rows {
            self.monitor.coverage.increment(Counter::BenchmarkUnavailable);
            Verdict::BenchmarkUnavailable
        } else if host.is_verifier_failing && self.random.random() {
            self.monitor.coverage.increment(Counter::VerifierFailed);
            Verdict::Failed
        } else if job.proof == compute_proof(&job.statement) {
            self.monitor.observe_verification(host.validator, job.transaction_id);
            Verdict::Valid
        } else {
            Verdict::Invalid
        };
        let delay_ms = self.random.random_range(0..=self.setup.max_verification_delay_ms);
        self.schedule_event(delay_ms, index, Event::ProofVerified(job.transaction_id, verdict));
    }
}
