//! The transactions that await a verdict. Only this and `relays` keep proofs in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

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

/// A transaction whose signature and proof hash have been checked.
#[derive(Clone, Debug)]
pub(crate) struct Job {
    pub transaction: Transaction,
    /// The id of its sender, if that is a bank.
    pub bank_id: Option<BankId>,
    pub priority: Priority,
    pub due_at: Duration,
    /// Whether its write has been issued.
    pub is_stored: bool,
}

impl Job {
    /// Asks the host for a verdict, with every public input taken from the header that the bank
    /// signed (rule A3). A transaction without a proof is valid once the host holds any benchmark
    /// that it requires. That is a condition of the vote, so it ends with `final_round`.
    fn request_verdict(
        &self,
        transaction_id: TransactionId,
        final_round: Round,
        effects: &mut EffectQueue,
    ) {
        let header = self.transaction.get_header();
        let Some(submission) = header.get_submission() else {
            return match header.body.get_required_benchmark().filter(|_| header.round > final_round)
            {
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
            due_at: self.due_at,
        }));
    }

    fn uses_benchmark(&self, digest: BenchmarkDigest) -> bool {
        self.transaction.get_header().body.get_required_benchmark() == Some(digest)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Verifications {
    jobs: BTreeMap<TransactionId, (Job, JobState)>,
    proof_bytes: usize,
    running_backfill_ids: BTreeSet<TransactionId>,
    final_round: Round,
}

impl Verifications {
    pub fn get_count(&self) -> usize {
        self.jobs.len()
    }

    pub fn get_proof_bytes(&self) -> usize {
        self.proof_bytes
    }

    pub fn count_backfill_bytes(&self) -> usize {
        let jobs = self.jobs.values().filter(|(job, _)| job.priority == Priority::Backfill);
        jobs.map(|(job, _)| job.transaction.proof.len()).sum()
    }

    /// Returns the number of backfill jobs that the host is working on.
    pub fn get_running_backfill_count(&self) -> usize {
        self.running_backfill_ids.len()
    }

    /// Returns whether the host is working on any job of `last_round` or an earlier round.
    pub fn has_running_job(&self, last_round: Round) -> bool {
        self.jobs.values().any(|(job, state)| {
            *state != JobState::AwaitingBenchmark
                && job.transaction.get_header().round <= last_round
        })
    }

    pub fn is_pending(&self, id: &TransactionId) -> bool {
        self.jobs.contains_key(id)
    }

    pub fn is_awaiting_benchmark(&self, id: &TransactionId) -> bool {
        self.jobs.get(id).is_some_and(|(_, state)| *state == JobState::AwaitingBenchmark)
    }

    /// Starts to verify the transaction `id`, unless that is under way.
    pub fn start_job(&mut self, id: TransactionId, job: Job, effects: &mut EffectQueue) {
        if !self.is_pending(&id) {
            self.proof_bytes += job.transaction.proof.len();
            self.running_backfill_ids.extend((job.priority == Priority::Backfill).then_some(id));
            job.request_verdict(id, self.final_round, effects);
            self.jobs.insert(id, (job, JobState::Running));
        }
    }

    /// Returns the job that `verdict` is about, or `None` if the verdict is out of date.
    pub fn handle_verdict(
        &mut self,
        id: TransactionId,
        verdict: Verdict,
        effects: &mut EffectQueue,
    ) -> Option<Job> {
        if verdict != Verdict::BenchmarkUnavailable {
            let (job, _) = self.jobs.remove(&id)?;
            self.running_backfill_ids.remove(&id);
            self.proof_bytes -= job.transaction.proof.len();
            return Some(job);
        }
        let (job, state) = self.jobs.get_mut(&id)?;
        if *state == JobState::RunningAfterRelease {
            *state = JobState::Running;
            job.request_verdict(id, self.final_round, effects);
            return None;
        }
        *state = JobState::AwaitingBenchmark;
        self.running_backfill_ids.remove(&id);
        Some(job.clone())
    }

    pub fn handle_benchmark_available(
        &mut self,
        digest: BenchmarkDigest,
        effects: &mut EffectQueue,
    ) {
        self.resume_jobs(|job| job.uses_benchmark(digest), effects);
    }

    /// Ends the wait of the releases up to `round` for their rows, which may be lost.
    pub fn handle_final_round(&mut self, round: Round, effects: &mut EffectQueue) {
        self.final_round = round;
        let is_recorded_release = |job: &Job| {
            let header = job.transaction.get_header();
            header.round <= round && header.get_submission().is_none()
        };
        self.resume_jobs(is_recorded_release, effects);
    }

    /// Asks again for the verdict of each job with `is_selected` that has lacked its benchmark.
    fn resume_jobs(&mut self, is_selected: impl Fn(&Job) -> bool, effects: &mut EffectQueue) {
        for (id, (job, state)) in self.jobs.iter_mut().filter(|(_, (job, _))| is_selected(job)) {
            if *state == JobState::AwaitingBenchmark {
                *state = JobState::Running;
                job.request_verdict(*id, self.final_round, effects);
                self.running_backfill_ids
                    .extend((job.priority == Priority::Backfill).then_some(*id));
            } else {
                *state = JobState::RunningAfterRelease;
            }
        }
    }

    /// Forgets the jobs for which `is_needed` is false. Their verdicts will be ignored.
    pub fn retain_jobs(
        &mut self,
        is_needed: impl Fn(Round, &TransactionId) -> bool,
        effects: &mut EffectQueue,
    ) {
        for (id, (_, state)) in self
            .jobs
            .extract_if(.., |id, (job, _)| !is_needed(job.transaction.get_header().round, id))
        {
            if state != JobState::AwaitingBenchmark {
                effects.emit_effect(Effect::DeferVerification(id));
            }
        }
        self.running_backfill_ids.retain(|id| self.jobs.contains_key(id));
        self.proof_bytes = self.jobs.values().map(|(job, _)| job.transaction.proof.len()).sum();
    }
}
