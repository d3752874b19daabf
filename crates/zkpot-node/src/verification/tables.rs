//! Loads benchmarks and builds the verifier's tables ahead of their first proof, and renews the
//! secrets in those tables.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::time::{Duration, Instant};

use rayon::{ThreadPool, ThreadPoolBuilder};
use zkpot_ledger::BenchmarkDigest;
use zkpot_proof::ProofVersion;

use super::WorkerSettings;
use crate::NodeError;
use crate::benchmarks::BenchmarkStore;
use crate::process::allocator::BurstAllocator;
use crate::process::supervisor::Supervisor;
use crate::process::threads::{BACKGROUND_NICENESS, lower_thread_priority};
use crate::view::ReplicaView;

const THREAD_NAME: &str = "verifier-tables";
/// A connection with its proof takes about 55 KiB, and any burst about 80 MiB more.
const PREFAULT_LENGTH_PER_BANK: usize = 224 << 10;
/// Enough for 6,000 banks at once.
const MAX_PREFAULT_LENGTH: usize = 448 << 20;

/// The handle of the thread, which ends when it is dropped.
pub(crate) struct TableService(Sender<BenchmarkDigest>);

struct TableBuilder {
    benchmarks: Arc<BenchmarkStore>,
    pool: ThreadPool,
    /// Runs the jobs that take seconds. Neither readiness nor a shutdown waits for them.
    background_pool: ThreadPool,
    /// Wakes the thread that computes the tables of benchmarks whose rounds are not open yet.
    upcoming_requests: SyncSender<()>,
    renew_secrets: Arc<dyn Fn() + Send + Sync>,
}

impl TableService {
    /// Prepares the benchmarks of the next rounds, and then marks `view` as warmed up. It calls
    /// `renew_secrets` in the background, once per `renewal_interval`.
    pub fn start(
        settings: WorkerSettings,
        benchmarks: Arc<BenchmarkStore>,
        view: Arc<ReplicaView>,
        renewal_interval: Duration,
        renew_secrets: impl Fn() + Send + Sync + 'static,
        supervisor: &Supervisor,
    ) -> Result<Self, NodeError> {
        benchmarks.follow_schedule(&view.get_ledger_view().ledger);
        let first_digests = benchmarks.list_open();
        let background_pool = create_pool(WorkerSettings {
            thread_count: 1,
            niceness: BACKGROUND_NICENESS,
            ..settings
        })?;
        let ((upcoming_requests, requests), store) =
            (mpsc::sync_channel(1), Arc::clone(&benchmarks));
        supervisor.spawn_thread(THREAD_NAME, move || {
            lower_thread_priority(BACKGROUND_NICENESS);
            for () in requests {
                store.restore_deleted_tables();
                store.store_upcoming_tables();
            }
            Ok(())
        })?;
        let builder = TableBuilder {
            benchmarks,
            pool: create_pool(settings)?,
            background_pool,
            upcoming_requests,
            renew_secrets: Arc::new(renew_secrets),
        };
        let (sender, digests) = mpsc::channel();
        supervisor.spawn_thread(THREAD_NAME, move || {
            first_digests.into_iter().for_each(|digest| builder.build_tables(digest));
            if settings.prefaults_heap {
                let length = view.count_banks() * PREFAULT_LENGTH_PER_BANK;
                BurstAllocator::prefault_heap(length.min(MAX_PREFAULT_LENGTH));
            }
            view.finish_warm_up();
            lower_thread_priority(settings.niceness);
            builder.run(&digests, renewal_interval);
            Ok(())
        })?;
        Ok(Self(sender))
    }

    /// Prepares the verification of proofs on a benchmark, if it is stored and scheduled.
    pub fn prepare_benchmark(&self, digest: BenchmarkDigest) {
        // The thread ends early only after it has reported its failure to the supervisor.
        let _ = self.0.send(digest);
    }
}

impl TableBuilder {
    /// Runs until `digests` is closed.
    fn run(&self, digests: &Receiver<BenchmarkDigest>, renewal_interval: Duration) {
        let mut renewal_time = Instant::now() + renewal_interval;
        loop {
            match digests.recv_timeout(renewal_time.saturating_duration_since(Instant::now())) {
                Ok(digest) => self.build_tables(digest),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if Instant::now() >= renewal_time {
                renewal_time = Instant::now() + renewal_interval;
                self.renew_secrets();
            }
        }
    }

    fn build_tables(&self, digest: BenchmarkDigest) {
        if self.benchmarks.list_open().contains(&digest) {
            for version in self.benchmarks.list_open_proof_versions() {
                self.warm_up_verifier(digest, version);
            }
        }
        // A full channel already holds a request. The thread ends early only after it has panicked.
        let _ = self.upcoming_requests.try_send(());
    }

    fn warm_up_verifier(&self, digest: BenchmarkDigest, version: ProofVersion) {
        let Some(verifier) = self.benchmarks.load_verifier_for(digest, version) else { return };
        self.pool.install(|| verifier.warm_up(version));
        let warm_up_dalek = verifier.create_dalek_warm_up(version);
        self.background_pool.spawn(move || {
            if let Err(error) = warm_up_dalek() {
                tracing::error!(%digest, %error, "the second backend rejects a table");
            }
        });
    }

    fn renew_secrets(&self) {
        let renew_secrets = Arc::clone(&self.renew_secrets);
        self.background_pool.spawn(move || renew_secrets());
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

#[cfg(test)]
mod tests {
    use prometheus_client::metrics::counter::Counter;
    use zkpot_files::{FileFormat, IfExists};
    use zkpot_proof::testing::{ValueDistribution, generate_benchmark};

    use super::*;
    use crate::SystemClock;
    use crate::intake::clock::Clock;
    use crate::intake::inbox::Inbox;
    use crate::tests::wait_until;
    use crate::verification::testing::create_replica;

    #[test]
    fn finishes_the_warm_up_and_then_renews_the_secrets_repeatedly() {
        let (directory, supervisor) = (tempfile::tempdir().unwrap(), Supervisor::default());
        let (inbox, _envelopes) = Inbox::new(Clock::new(Arc::new(SystemClock)));
        let replica = create_replica(&inbox);
        let view = Arc::new(ReplicaView::new(replica.get_ledger(), replica.get_status()));
        let store = BenchmarkStore::open(directory.path().into(), inbox, &supervisor).unwrap();
        let (benchmark, path) = (
            generate_benchmark(64, 4, ValueDistribution::Uniform, 1),
            directory.path().join("rows"),
        );
        benchmark.write_file(&path, IfExists::Fail).unwrap();
        store.import_file(&path).unwrap();
        assert!(!view.is_warmed_up());

        let settings = WorkerSettings { thread_count: 1, niceness: 0, prefaults_heap: false };
        let (interval, counter) = (Duration::from_millis(500), Counter::<u64>::default());
        // A real renewal would rebuild the keys of all other tests in this process.
        let renewal_counter = counter.clone();
        let service = TableService::start(
            settings,
            store.into(),
            view.clone(),
            interval,
            move || _ = renewal_counter.inc(),
            &supervisor,
        )
        .unwrap();
        service.prepare_benchmark(benchmark.get_digest().into());
        wait_until(|| view.is_warmed_up() && counter.get() >= 2);
    }
}
