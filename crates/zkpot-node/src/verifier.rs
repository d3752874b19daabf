//! The threads that verify proofs.
//!
//! A verification cannot be interrupted, so work that must not delay an ordinary receipt has its own
//! threads, and the operating system's scheduler does the preemption.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Instant;

use zkpot_consensus::{Event, Priority, Verdict, VerificationJob};
use zkpot_ledger::BenchmarkDigest;

use crate::benchmarks::BenchmarkStore;
use crate::inbox::Inbox;
use crate::metrics::Metrics;
use crate::supervisor::Supervisor;
use crate::thread_pool::{BACKGROUND_NICENESS, PoolSettings, RECEIPT_NICENESS, ThreadPool};

/// A model with more hidden units is verified on the threads for large models.
const MAX_SMALL_HIDDEN_UNIT_COUNT: usize = 32;
/// Where validators share cores, a short queue finishes sooner in order than in parallel. Elsewhere
/// it costs at most three verifications of a small model. See `journal/receipt-latency.md`.
const SMALL_JOBS_PER_THREAD: usize = 4;

pub(crate) struct VerifierPool {
    small_models: ThreadPool<Priority>,
    large_models: ThreadPool<Priority>,
    background: ThreadPool<Priority>,
    worker: Arc<Worker>,
}

struct Worker {
    benchmarks: Arc<BenchmarkStore>,
    inbox: Inbox,
    metrics: Arc<Metrics>,
}

impl VerifierPool {
    pub fn new(
        thread_count: usize,
        benchmarks: Arc<BenchmarkStore>,
        inbox: Inbox,
        metrics: Arc<Metrics>,
        supervisor: &Supervisor,
    ) -> Self {
        let large = PoolSettings {
            max_thread_count: thread_count,
            jobs_per_thread: 1,
            niceness: RECEIPT_NICENESS,
        };
        let small = PoolSettings { jobs_per_thread: SMALL_JOBS_PER_THREAD, ..large };
        let background = PoolSettings {
            max_thread_count: thread_count.div_ceil(8),
            niceness: BACKGROUND_NICENESS,
            ..large
        };
        Self {
            small_models: ThreadPool::new("verify-small", small, supervisor),
            large_models: ThreadPool::new("verify-large", large, supervisor),
            background: ThreadPool::new("verify-background", background, supervisor),
            worker: Arc::new(Worker { benchmarks, inbox, metrics }),
        }
    }

    /// Queues `job`. Its verdict arrives as [`Event::ProofVerified`].
    pub fn start_verification(&self, job: VerificationJob) {
        let priority = job.priority;
        let hidden_unit_count = job.statement.architecture.get_hidden_unit_count();
        let (worker, queue_time) = (Arc::clone(&self.worker), Instant::now());
        let run = move || worker.run_job(&job, queue_time);
        let pool = match priority {
            Priority::Demoted | Priority::Backfill => &self.background,
            _ if hidden_unit_count <= MAX_SMALL_HIDDEN_UNIT_COUNT => &self.small_models,
            _ => &self.large_models,
        };
        pool.spawn_job(priority, run);
    }

    /// Loads a stored benchmark ahead of its first proof.
    pub fn start_preload(&self, digest: BenchmarkDigest) {
        let worker = Arc::clone(&self.worker);
        let load = move || drop(worker.benchmarks.load_verifier(digest));
        self.large_models.spawn_job(Priority::Receipt, load);
    }
}

impl Worker {
    fn run_job(&self, job: &VerificationJob, queue_time: Instant) {
        self.metrics.verification_wait_seconds.observe(queue_time.elapsed().as_secs_f64());
        let verdict = self.compute_verdict(job);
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

    fn compute_verdict(&self, job: &VerificationJob) -> Verdict {
        let Some(verifier) = self.benchmarks.load_verifier(job.benchmark_digest) else {
            return Verdict::BenchmarkUnavailable;
        };
        let start = Instant::now();
        // Every validator verifies every proof, so a panic on one must not stop the process.
        let result = catch_unwind(AssertUnwindSafe(|| verifier.verify(&job.statement, &job.proof)));
        self.metrics.verification_seconds.observe(start.elapsed().as_secs_f64());
        let (transaction_id, bank_id) = (job.transaction_id, job.statement.context.bank_id);
        match result {
            Ok(Ok(())) => return Verdict::Valid,
            Ok(Err(error)) => tracing::info!(%transaction_id, bank_id, %error, "invalid proof"),
            Err(_) => tracing::error!(%transaction_id, bank_id, "the verifier panicked"),
        }
        self.metrics.invalid_proofs.inc();
        Verdict::Invalid
    }
}
