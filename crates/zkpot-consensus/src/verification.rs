//! The transactions that await a verdict. This is the only place where a validator that is not the
//! gateway keeps a proof in memory.

use std::collections::{BTreeMap, BTreeSet};

use zkpot_ledger::{BankId, BenchmarkDigest, Round, Transaction, TransactionId};

use crate::effects::{EffectQueue, LocalEvent};
use crate::{Effect, Priority, Verdict, VerificationJob};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum JobState {
    Running,
    /// Running, but a benchmark arrived meanwhile, so `BenchmarkUnavailable` is out of date.
    RunningAfterRelease,
    AwaitingBenchmark,
}

#[derive(Debug)]
struct Job {
    transaction: Transaction,
    bank_id: Option<BankId>,
    priority: Priority,
    state: JobState,
}

impl Job {
    /// Asks the host for a verdict, with every public input taken from the header that the bank
    /// signed (rule A5). A transaction without a proof is valid once the host holds any benchmark
    /// that it requires.
    fn request_verdict(&mut self, transaction_id: TransactionId, effects: &mut EffectQueue) {
        self.state = JobState::Running;
        let header = self.transaction.get_header();
        let Some(submission) = header.get_submission() else {
            return match header.body.get_required_benchmark() {
                Some(digest) => effects.emit_effect(Effect::CheckBenchmark(transaction_id, digest)),
                None => effects.notify_replica(LocalEvent::Verdict(transaction_id, Verdict::Valid)),
            };
        };
        let Some(statement) = self.bank_id.and_then(|id| header.build_statement(id)) else {
            return effects.notify_replica(LocalEvent::Verdict(transaction_id, Verdict::Invalid));
        };
        effects.emit_effect(Effect::Verify(VerificationJob {
            transaction_id,
            benchmark_digest: submission.benchmark_digest,
            statement,
            proof: self.transaction.proof.clone(),
            priority: self.priority,
        }));
    }

    fn uses_benchmark(&self, digest: BenchmarkDigest) -> bool {
        self.transaction.get_header().body.get_required_benchmark() == Some(digest)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Verifications {
    jobs: BTreeMap<TransactionId, Job>,
    proof_bytes: usize,
    running_backfill_ids: BTreeSet<TransactionId>,
}

impl Verifications {
    pub fn get_count(&self) -> usize {
        self.jobs.len()
    }

    pub fn get_proof_bytes(&self) -> usize {
        self.proof_bytes
    }

    /// Returns the number of backfill jobs that the host is working on.
    pub fn get_running_backfill_count(&self) -> usize {
        self.running_backfill_ids.len()
    }

    pub fn is_pending(&self, id: &TransactionId) -> bool {
        self.jobs.contains_key(id)
    }

    pub fn is_awaiting_benchmark(&self, id: &TransactionId) -> bool {
        self.jobs.get(id).is_some_and(|job| job.state == JobState::AwaitingBenchmark)
    }

    /// Starts to verify `transaction`, unless that is under way. The caller has checked its
    /// signature and its proof's hash. `bank_id` is that of its sender.
    pub fn start_job(
        &mut self,
        transaction: Transaction,
        bank_id: Option<BankId>,
        priority: Priority,
        effects: &mut EffectQueue,
    ) {
        let id = transaction.get_header().compute_id();
        if !self.is_pending(&id) {
            self.proof_bytes += transaction.proof.len();
            let job = Job { transaction, bank_id, priority, state: JobState::Running };
            self.running_backfill_ids.extend((priority == Priority::Backfill).then_some(id));
            self.jobs.entry(id).or_insert(job).request_verdict(id, effects);
        }
    }

    /// Returns the transaction that `verdict` is about, or `None` if the verdict is out of date.
    pub fn handle_verdict(
        &mut self,
        id: TransactionId,
        verdict: Verdict,
        effects: &mut EffectQueue,
    ) -> Option<Transaction> {
        if verdict != Verdict::BenchmarkUnavailable {
            let Job { transaction, .. } = self.jobs.remove(&id)?;
            self.running_backfill_ids.remove(&id);
            self.proof_bytes -= transaction.proof.len();
            return Some(transaction);
        }
        let job = self.jobs.get_mut(&id)?;
        if job.state == JobState::RunningAfterRelease {
            job.request_verdict(id, effects);
            return None;
        }
        job.state = JobState::AwaitingBenchmark;
        self.running_backfill_ids.remove(&id);
        Some(job.transaction.clone())
    }

    pub fn handle_benchmark_available(
        &mut self,
        digest: BenchmarkDigest,
        effects: &mut EffectQueue,
    ) {
        for (id, job) in self.jobs.iter_mut().filter(|(_, job)| job.uses_benchmark(digest)) {
            if job.state == JobState::AwaitingBenchmark {
                job.request_verdict(*id, effects);
                self.running_backfill_ids
                    .extend((job.priority == Priority::Backfill).then_some(*id));
            } else {
                job.state = JobState::RunningAfterRelease;
            }
        }
    }

    /// Forgets the jobs for which `is_needed` is false. Their verdicts will be ignored.
    pub fn retain_jobs(
        &mut self,
        is_needed: impl Fn(Round, &TransactionId) -> bool,
        effects: &mut EffectQueue,
    ) {
        for (id, job) in
            self.jobs.extract_if(.., |id, job| !is_needed(job.transaction.get_header().round, id))
        {
            if job.state != JobState::AwaitingBenchmark {
                effects.emit_effect(Effect::DeferVerification(id));
            }
        }
        self.running_backfill_ids.retain(|id| self.jobs.contains_key(id));
        self.proof_bytes = self.jobs.values().map(|job| job.transaction.proof.len()).sum();
    }
}
