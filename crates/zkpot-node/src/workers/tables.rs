//! Loads benchmarks and builds the verifier's tables ahead of their first proof.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use rayon::{ThreadPool, ThreadPoolBuilder};
use zkpot_ledger::BenchmarkDigest;

use super::WorkerSettings;
use crate::NodeError;
use crate::benchmarks::BenchmarkStore;
use crate::supervisor::Supervisor;
use crate::threads::{BACKGROUND_NICENESS, lower_thread_priority};
use crate::view::View;

const THREAD_NAME: &str = "verifier-tables";

/// The handle of the thread, which ends when it is dropped.
pub(crate) struct TableService(Sender<BenchmarkDigest>);

struct TableBuilder {
    benchmarks: Arc<BenchmarkStore>,
    pool: ThreadPool,
    /// Runs the jobs that take seconds. Neither readiness nor a shutdown waits for them.
    background_pool: ThreadPool,
}

impl TableService {
    /// Prepares the benchmarks of the next rounds, and then marks `view` as warmed up.
    pub fn start(
        settings: WorkerSettings,
        benchmarks: Arc<BenchmarkStore>,
        view: Arc<View>,
        supervisor: &Supervisor,
    ) -> Result<Self, NodeError> {
        let first_digests = benchmarks.follow_schedule(&view.get_ledger_view().ledger);
        let background_pool =
            create_pool(WorkerSettings { thread_count: 1, niceness: BACKGROUND_NICENESS })?;
        let builder = TableBuilder { benchmarks, pool: create_pool(settings)?, background_pool };
        let (sender, digests) = mpsc::channel();
        supervisor.spawn_thread(THREAD_NAME, move || {
            first_digests.into_iter().for_each(|digest| builder.build_tables(digest));
            view.finish_warm_up();
            builder.run(&digests);
            Ok(())
        })?;
        Ok(Self(sender))
    }

    /// Prepares the verification of proofs on a benchmark, if it is stored.
    pub fn prepare_benchmark(&self, digest: BenchmarkDigest) {
        // The thread ends early only after it has reported its failure to the supervisor.
        let _ = self.0.send(digest);
    }
}

impl TableBuilder {
    fn run(&self, digests: &Receiver<BenchmarkDigest>) {
        digests.iter().for_each(|digest| self.build_tables(digest));
    }

    fn build_tables(&self, digest: BenchmarkDigest) {
        if let Some(verifier) = self.benchmarks.load_verifier(digest) {
            self.pool.install(|| verifier.warm_up());
            self.background_pool.spawn(move || verifier.warm_up_dalek());
        }
    }
}

fn create_pool(settings: WorkerSettings) -> Result<ThreadPool, NodeError> {
    ThreadPoolBuilder::new()
        .num_threads(settings.thread_count)
        .thread_name(|_| THREAD_NAME.into())
        .start_handler(move |_| lower_thread_priority(settings.niceness))
        .build()
        .map_err(|error| NodeError::Resources(std::io::Error::other(error)))
}
