//! One validator's verifier: a single thread with the queue that the protocol asks of a host.

use std::collections::BTreeMap;
use std::time::Duration;

use zkpot_consensus::{Priority, VerificationJob};
use zkpot_ledger::TransactionId;

#[derive(Default)]
pub struct Verifier {
    jobs: BTreeMap<(Priority, Duration, u64), VerificationJob>,
    job_count: u64,
    pub is_busy: bool,
    /// How many jobs it has started before they were deferred.
    pub undeferred_count: usize,
}

impl Verifier {
    pub fn queue_job(&mut self, job: VerificationJob) {
        self.job_count += 1;
        self.jobs.insert((job.priority, job.due_at, self.job_count), job);
    }

    pub fn defer_job(&mut self, id: TransactionId) {
        let job = self.jobs.extract_if(.., |_, job| job.transaction_id == id).next();
        if let Some((_, job)) = job {
            self.queue_job(VerificationJob { priority: Priority::Backfill, ..job });
        }
    }

    pub fn reschedule_job(&mut self, id: TransactionId, due_at: Duration) {
        let job = self.jobs.extract_if(.., |_, job| job.transaction_id == id).next();
        if let Some((_, job)) = job {
            self.queue_job(VerificationJob { due_at, ..job });
        }
    }

    pub fn start_next_job(&mut self) -> Option<VerificationJob> {
        if self.is_busy {
            return None;
        }
        let (_, job) = self.jobs.pop_first()?;
        self.is_busy = true;
        self.undeferred_count += usize::from(job.priority != Priority::Backfill);
        Some(job)
    }
}
