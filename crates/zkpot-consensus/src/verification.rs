//! The proofs that await a verdict. This is the only place where a validator that is not the
//! gateway keeps a proof in memory.

use std::collections::BTreeMap;

use bytes::Bytes;
use zkpot_ledger::{BankId, BenchmarkDigest, Header, Outcome, Record, Round, TransactionId};
use zkpot_proof::{ProofContext, Statement};

use crate::outbox::Outbox;
use crate::{Effect, Priority, Verdict, VerificationJob};

/// A submission whose proof is to be verified.
#[derive(Clone, Debug)]
pub(crate) struct ProofTask {
    pub header: Header,
    pub bank_id: BankId,
}

impl ProofTask {
    /// Returns the submissions of `record` for which `is_stored` is false.
    pub fn list_missing(
        record: &Record,
        is_stored: impl Fn(TransactionId) -> bool,
    ) -> BTreeMap<TransactionId, Self> {
        let tasks = record.entries.iter().filter_map(|entry| {
            let Outcome::Scored { bank: bank_id, .. } = entry.outcome else { return None };
            let id = entry.header.compute_id();
            (!is_stored(id)).then(|| (id, Self { header: entry.header.clone(), bank_id }))
        });
        tasks.collect()
    }

    /// Takes every public input from the header that the bank signed (rule A5).
    fn build_job(&self, proof: Bytes, priority: Priority) -> Option<VerificationJob> {
        let Header { chain_id, round, sender, .. } = self.header;
        let submission = self.header.get_submission()?;
        let context =
            ProofContext { chain_id: chain_id.0, round, bank_id: self.bank_id, bank_key: sender.0 };
        Some(VerificationJob {
            transaction_id: self.header.compute_id(),
            benchmark_digest: submission.benchmark_digest,
            statement: Statement {
                context,
                architecture: submission.architecture.clone(),
                commitment: submission.commitment.0,
                score: submission.score,
            },
            proof,
            priority,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum JobState {
    Running,
    /// Running, but the benchmark arrived meanwhile, so `BenchmarkUnavailable` is out of date.
    RunningAfterRelease,
    AwaitingBenchmark,
}

#[derive(Debug, Default)]
pub(crate) struct Verifications {
    jobs: BTreeMap<TransactionId, (VerificationJob, JobState)>,
    proof_bytes: usize,
}

impl Verifications {
    pub fn get_count(&self) -> usize {
        self.jobs.len()
    }

    pub fn get_proof_bytes(&self) -> usize {
        self.proof_bytes
    }

    /// Counts the backfill jobs that the host is working on. This visits every job.
    pub fn count_running_backfill_jobs(&self) -> usize {
        let running_jobs =
            self.jobs.values().filter(|(_, state)| *state != JobState::AwaitingBenchmark);
        running_jobs.filter(|(job, _)| job.priority == Priority::Backfill).count()
    }

    pub fn is_pending(&self, id: &TransactionId) -> bool {
        self.jobs.contains_key(id)
    }

    pub fn is_awaiting_benchmark(&self, id: &TransactionId) -> bool {
        self.jobs.get(id).is_some_and(|(_, state)| *state == JobState::AwaitingBenchmark)
    }

    /// Starts verifying `proof`, whose hash the caller has checked, unless that is under way.
    pub fn start_job(
        &mut self,
        task: &ProofTask,
        proof: Bytes,
        priority: Priority,
        outbox: &mut Outbox,
    ) {
        let Some(job) = task.build_job(proof, priority) else { return };
        if !self.is_pending(&job.transaction_id) {
            self.proof_bytes += job.proof.len();

            outbox.emit(Effect::Verify(job.clone()));
            self.jobs.insert(job.transaction_id, (job, JobState::Running));
        }
    }

    /// Returns the round and the proof that `verdict` is about, or `None` if it is out of date.
    pub fn handle_verdict(
        &mut self,
        id: TransactionId,
        verdict: Verdict,
        outbox: &mut Outbox,
    ) -> Option<(Round, Bytes)> {
        let (job, state) = self.jobs.get_mut(&id)?;
        let result = (job.statement.context.round, job.proof.clone());
        if verdict != Verdict::BenchmarkUnavailable {
            self.remove_job(&id);
        } else if *state == JobState::RunningAfterRelease {
            *state = JobState::Running;
            outbox.emit(Effect::Verify(job.clone()));
            return None;
        } else {
            *state = JobState::AwaitingBenchmark;
        }
        Some(result)
    }

    pub fn handle_benchmark_available(&mut self, digest: BenchmarkDigest, outbox: &mut Outbox) {
        for (job, state) in self.jobs.values_mut().filter(|(job, _)| job.benchmark_digest == digest)
        {
            if *state == JobState::AwaitingBenchmark {
                *state = JobState::Running;
                outbox.emit(Effect::Verify(job.clone()));
            } else {
                *state = JobState::RunningAfterRelease;
            }
        }
    }

    /// Forgets the jobs for which `is_needed` is false. Their verdicts will be ignored.
    pub fn retain_jobs(&mut self, is_needed: impl Fn(Round, &TransactionId) -> bool) {
        let jobs = self.jobs.iter().map(|(id, (job, _))| (job.statement.context.round, *id));
        let unneeded: Vec<_> = jobs.filter(|(round, id)| !is_needed(*round, id)).collect();
        for (_, id) in unneeded {
            self.remove_job(&id);
        }
    }

    fn remove_job(&mut self, id: &TransactionId) {
        if let Some((job, _)) = self.jobs.remove(id) {
            self.proof_bytes -= job.proof.len();
        }
    }
}
