//! The threads that verify proofs.
//!
//! A verification cannot be interrupted, so work that must not delay an ordinary receipt has its own
//! threads, and the operating system's scheduler does the preemption.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use zkpot_consensus::{Event, Priority, Verdict, VerificationJob};
use zkpot_ledger::{BenchmarkDigest, TransactionId};
use zkpot_proof::{Statement, Verifier, VerifyError};

use crate::NodeError;
use crate::benchmarks::BenchmarkStore;
use crate::inbox::Inbox;
use crate::metrics::Metrics;
use crate::supervisor::Supervisor;
use crate::thread_pool::{BACKGROUND_NICENESS, Job, PoolSettings, RECEIPT_NICENESS, ThreadPool};

/// A model with more hidden units is verified on the threads for large models.
const MAX_SMALL_HIDDEN_UNIT_COUNT: usize = 32;
/// Where validators share cores, a short queue finishes sooner in order than in parallel. Elsewhere
/// it costs at most three verifications of a small model. See `journal/receipt-latency.md`.
const MAX_SMALL_PRIMARY_JOB_COUNT: usize = 4;
/// A redundant proof waits only behind those that arrive within this time after it. If it is not
/// admitted by then, the selected validators may have failed. See `journal/scaling.md`.
const REDUNDANT_DELAY: Duration = Duration::from_millis(250);

/// The order of the proofs that an ordinary receipt has waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// By the time at which the job is due.
    Awaited(Instant, TransactionId),
    Admitted,
}

impl Rank {
    fn from_job(id: TransactionId, priority: Priority, queue_time: Instant) -> Self {
        let delay = if priority == Priority::Redundant { REDUNDANT_DELAY } else { Duration::ZERO };
        Self::Awaited(queue_time + delay, id)
    }

    /// Returns the new rank after the admission of `admitted_id`, if that changes it.
    fn apply_admission(&self, admitted_id: TransactionId) -> Option<Self> {
        matches!(self, Self::Awaited(_, id) if *id == admitted_id).then_some(Self::Admitted)
    }
}

pub(crate) struct VerifierPool {
    small_models: ThreadPool<Rank, QueuedJob>,
    large_models: ThreadPool<Rank, QueuedJob>,
    background: ThreadPool<Priority, QueuedJob>,
    preloads: Sender<BenchmarkDigest>,
    worker: Arc<Worker>,
}

struct Worker {
    benchmarks: Arc<BenchmarkStore>,
    inbox: Inbox,
    metrics: Arc<Metrics>,
}

struct QueuedJob {
    worker: Arc<Worker>,
    job: VerificationJob,
    queue_time: Instant,
    /// Only the first verdict is sent if the job runs twice.
    has_verdict: AtomicBool,
}

impl Job for QueuedJob {
    /// Larger batches gain little, and delay their first proof. See `journal/batch-verification.md`.
    const MAX_BATCH_SIZE: usize = 8;

    /// Other threads wait while a benchmark is being loaded.
    fn is_preemptible(&self) -> bool {
        self.worker.benchmarks.find_cached_verifier(self.job.benchmark_digest).is_some()
    }

    fn run_batch(jobs: &[Arc<Self>]) {
        for jobs in jobs.chunk_by(|a, b| a.job.benchmark_digest == b.job.benchmark_digest) {
            jobs[0].worker.run_jobs(jobs);
        }
    }
}

impl VerifierPool {
    pub fn start(
        thread_count: usize,
        benchmarks: Arc<BenchmarkStore>,
        inbox: Inbox,
        metrics: Arc<Metrics>,
        supervisor: &Supervisor,
    ) -> Result<Self, NodeError> {
        let large = PoolSettings {
            max_thread_count: thread_count,
            max_primary_job_count: 1,
            niceness: RECEIPT_NICENESS,
        };
        let small = PoolSettings { max_primary_job_count: MAX_SMALL_PRIMARY_JOB_COUNT, ..large };
        let background = PoolSettings {
            max_thread_count: thread_count.div_ceil(8),
            max_primary_job_count: 0,
            niceness: BACKGROUND_NICENESS,
        };
        let store = Arc::clone(&benchmarks);
        let load = move |digest| drop(store.load_verifier(digest));
        Ok(Self {
            small_models: ThreadPool::start("verify-small", small, supervisor)?,
            large_models: ThreadPool::start("verify-large", large, supervisor)?,
            background: ThreadPool::start("verify-background", background, supervisor)?,
            preloads: supervisor.spawn_workers("benchmark-preload", 1, load)?,
            worker: Arc::new(Worker { benchmarks, inbox, metrics }),
        })
    }

    /// Queues `job`. Its verdict arrives as [`Event::ProofVerified`].
    pub fn start_verification(&self, job: VerificationJob) {
        let priority = job.priority;
        let hidden_unit_count = job.statement.get_architecture().get_hidden_unit_count();
        let (worker, queue_time) = (Arc::clone(&self.worker), Instant::now());
        let rank = Rank::from_job(job.transaction_id, priority, queue_time);
        let job = QueuedJob { worker, job, queue_time, has_verdict: AtomicBool::new(false) };
        match priority {
            Priority::Demoted | Priority::Backfill => self.background.queue_job(priority, job),
            _ if hidden_unit_count <= MAX_SMALL_HIDDEN_UNIT_COUNT => {
                self.small_models.queue_job(rank, job)
            }
            _ => self.large_models.queue_job(rank, job),
        }
    }

    /// Moves the job of an admitted transaction behind those for which a receipt still waits.
    pub fn defer_verification(&self, id: TransactionId) {
        self.small_models.reprioritize_job(|rank| rank.apply_admission(id));
        self.large_models.reprioritize_job(|rank| rank.apply_admission(id));
    }

    /// Loads a stored benchmark ahead of its first proof.
    pub fn start_preload(&self, digest: BenchmarkDigest) {
        // The thread ends early only after it has reported its failure to the supervisor.
        let _ = self.preloads.send(digest);
    }
}

impl Worker {
    /// `jobs` is not empty, and has one benchmark.
    fn run_jobs(&self, queued_jobs: &[Arc<QueuedJob>]) {
        for job in queued_jobs {
            self.metrics.verification_wait_seconds.observe(job.queue_time.elapsed().as_secs_f64());
        }
        let jobs: Vec<_> = queued_jobs.iter().map(|queued| &queued.job).collect();
        let verdicts = match self.benchmarks.load_verifier(jobs[0].benchmark_digest) {
            Some(verifier) => self.compute_verdicts(&verifier, &jobs),
            None => vec![Verdict::BenchmarkUnavailable; jobs.len()],
        };
        for (queued, verdict) in queued_jobs.iter().zip(verdicts) {
            if !queued.has_verdict.swap(true, Ordering::Relaxed) {
                self.send_verdict(&queued.job, verdict);
            }
        }
    }

    fn send_verdict(&self, job: &VerificationJob, verdict: Verdict) {
        self.inbox.send_event(Event::ProofVerified(job.transaction_id, verdict));
        if verdict == Verdict::BenchmarkUnavailable {
            if self.benchmarks.contains_benchmark(job.benchmark_digest) {
                // It was stored meanwhile, and that event may have overtaken the verdict.
                self.inbox.send_event(Event::BenchmarkAvailable(job.benchmark_digest));
            } else {
                // The job may outlast its round, and so the benchmark's entry in the schedule.
                self.benchmarks.require_benchmark(job.benchmark_digest);
            }
        }
    }

    fn compute_verdicts(&self, verifier: &Verifier, jobs: &[&VerificationJob]) -> Vec<Verdict> {
        let proofs: Vec<_> = jobs.iter().map(|job| (&job.statement, &job.proof[..])).collect();
        let start = Instant::now();
        let verdicts = compute_verdicts(&proofs, &|proofs| verifier.verify_batch(proofs));
        let seconds_per_proof = start.elapsed().as_secs_f64() / jobs.len() as f64;
        for &verdict in &verdicts {
            self.metrics.verification_seconds.observe(seconds_per_proof);
            self.metrics.invalid_proofs.inc_by((verdict == Verdict::Invalid).into());
        }
        verdicts
    }
}

/// A statement with its proof.
type Claim<'a> = (&'a Statement, &'a [u8]);

/// Returns the verdict of `verify` on each of `claims`. Every validator verifies every proof, so a
/// panic must not stop the process, and it is no evidence against the proof.
fn compute_verdicts(
    claims: &[Claim],
    verify: &impl Fn(&[Claim]) -> Vec<Result<(), VerifyError>>,
) -> Vec<Verdict> {
    let Ok(results) = catch_unwind(AssertUnwindSafe(|| verify(claims))) else {
        if let [(Statement { context, .. }, _)] = claims {
            tracing::error!(context.round, context.bank_id, "the verifier panicked");
            return vec![Verdict::Failed];
        }
        return claims.chunks(1).flat_map(|claim| compute_verdicts(claim, verify)).collect();
    };
    let get_verdict =
        |((Statement { context, .. }, _), result): (&Claim, Result<_, VerifyError>)| {
            let Err(error) = result else { return Verdict::Valid };
            tracing::info!(context.round, context.bank_id, %error, "invalid proof");
            Verdict::Invalid
        };
    claims.iter().zip(results).map(get_verdict).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_a_redundant_proof_for_a_bounded_time_and_an_admitted_one_until_last() {
        let jobs = [
            (Priority::Receipt, Duration::ZERO),
            (Priority::Redundant, Duration::ZERO),
            (Priority::Receipt, REDUNDANT_DELAY / 2),
            (Priority::Receipt, REDUNDANT_DELAY * 2),
        ];
        let (mut indexes, start) = ([0, 1, 2, 3], Instant::now());
        indexes.sort_by_key(|&index| {
            let (priority, offset) = jobs[usize::from(index)];
            let rank = Rank::from_job(TransactionId([index; 32]), priority, start + offset);
            rank.apply_admission(TransactionId([0; 32])).unwrap_or(rank)
        });
        assert_eq!(indexes, [2, 1, 3, 0]);
    }

    #[test]
    fn a_panic_is_no_verdict_and_leaves_those_of_the_other_proofs_unchanged() {
        let statement = {
            let consortium = zkpot_ledger::testing::TestConsortium::new(1, 1, 1);
            let transaction = consortium.sign_submission(0, 1, 50, Default::default());
            consortium.build_genesis().build_statement(transaction.get_header()).unwrap()
        };
        let claims = ["valid", "panic", "invalid"].map(|proof| (&statement, proof.as_bytes()));
        let verify = |(_, proof): &Claim| match *proof {
            b"valid" => Ok(()),
            b"invalid" => Err(VerifyError::ProofLength { expected: 5, actual: 7 }),
            _ => panic!("the verifier has a defect"),
        };
        let verdicts = compute_verdicts(&claims, &|claims| claims.iter().map(verify).collect());
        assert_eq!(verdicts, [Verdict::Valid, Verdict::Failed, Verdict::Invalid]);
    }
}
