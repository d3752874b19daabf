//! The benchmarks that this validator holds durably, and their verifiers.

mod cache;
mod compressed;
mod disk_space;
mod error;
mod exchange;
mod import;
mod inventory;
mod lookup;
mod past;
mod public;
mod reading;
mod repair;
mod schedule;
mod schemas;
mod tables;
mod verifiers;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::{fs, io};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use zkpot_consensus::Event;
use zkpot_files::{Access, create_directory};
use zkpot_ledger::{BenchmarkDigest, Round};
use zkpot_model::Benchmark;
use zkpot_proof::{ProofVersion, Verifier};
use zkpot_storage::is_transient;

use self::cache::VerifierCache;
use self::compressed::CompressedFiles;
pub(crate) use self::disk_space::{DiskSpace, SHARD_RESERVE};
pub(crate) use self::error::ImportError;
pub(crate) use self::exchange::{BenchmarkDelivery, exchange_benchmarks};
pub(crate) use self::import::Origin;
pub(crate) use self::inventory::Answers;
use self::inventory::Inventory;
use self::lookup::FileSummary;
pub(crate) use self::lookup::Lookup;
pub(crate) use self::public::PUBLIC_LIST_DIGEST;
pub(crate) use self::reading::CheckedReader;
pub(crate) use self::schemas::check_schema_benchmark;
use crate::intake::inbox::{Inbox, Input};
use crate::process::supervisor::Supervisor;

/// Holds the files that are being written, so that a start need not list the stored benchmarks.
const STAGING_DIRECTORY: &str = "staging";

pub(crate) struct BenchmarkStore {
    staging_directory: PathBuf,
    inventory: watch::Sender<Inventory>,
    cache: Mutex<VerifierCache<Verifier>>,
    /// Those of the scheduled benchmarks, as far as their files have been read.
    summaries: Mutex<BTreeMap<BenchmarkDigest, FileSummary>>,
    compressed_files: CompressedFiles,
    /// Keeps concurrent jobs from loading one file several times.
    load_lock: Mutex<()>,
    /// The same for each benchmark's tables, which take too long for one shared lock.
    table_locks: Mutex<BTreeMap<BenchmarkDigest, Arc<Mutex<()>>>>,
    /// Those that the two open rounds admit.
    open_proof_versions: Mutex<BTreeSet<ProofVersion>>,
    /// Keeps an upload and a download from both storing one benchmark.
    import_lock: Mutex<()>,
    /// Held while an upload or a download is in memory.
    upload_lock: Arc<tokio::sync::Mutex<()>>,
    /// Tests replace it.
    read_disk_space: fn(&Path) -> io::Result<DiskSpace>,
    damage_count: AtomicU64,
    has_transient_failure: AtomicBool,
    inbox: Inbox,
    supervisor: Supervisor,
}

impl BenchmarkStore {
    pub fn open(directory: PathBuf, inbox: Inbox, supervisor: &Supervisor) -> io::Result<Self> {
        let staging_directory = directory.join(STAGING_DIRECTORY);
        create_directory(&staging_directory, Access::OwnerOnly)?;
        // The files of interrupted writes.
        fs::read_dir(&staging_directory)?.try_for_each(|entry| fs::remove_file(entry?.path()))?;
        let inventory = Inventory { directory, ..Inventory::default() };
        Ok(Self {
            staging_directory,
            inventory: watch::Sender::new(inventory),
            cache: Mutex::new(VerifierCache::new()),
            summaries: Mutex::default(),
            compressed_files: CompressedFiles::default(),
            load_lock: Mutex::default(),
            table_locks: Mutex::default(),
            open_proof_versions: Mutex::default(),
            import_lock: Mutex::default(),
            upload_lock: Arc::default(),
            read_disk_space: DiskSpace::read_from,
            damage_count: 0.into(),
            has_transient_failure: false.into(),
            inbox,
            supervisor: supervisor.clone(),
        })
    }

    /// It blocks, but holds no lock meanwhile.
    pub fn contains_benchmark(&self, digest: BenchmarkDigest) -> bool {
        // In this order, a file that is not durable yet does not count.
        self.get_path(digest).exists() && !self.inventory.borrow().unavailable.contains(&digest)
    }

    /// Returns the path of the benchmark's file if it is stored.
    pub fn find_path(&self, digest: BenchmarkDigest) -> Option<PathBuf> {
        self.contains_benchmark(digest).then(|| self.get_path(digest))
    }

    /// Returns whether `digest` is stored, with the schema that it is scheduled with.
    pub async fn is_stored(self: &Arc<Self>, digest: BenchmarkDigest) -> bool {
        self.run_blocking(move |store| store.is_usable(digest, Round::MAX)).await
    }

    /// Never ends for a benchmark that has another schema than it is scheduled with.
    pub async fn wait_until_stored(self: &Arc<Self>, digest: BenchmarkDigest) {
        let mut inventory = self.inventory.subscribe();
        while !self.is_stored(digest).await {
            inventory.changed().await.expect("the store owns the sender");
        }
    }

    pub fn get_staging_directory(&self) -> &Path {
        &self.staging_directory
    }

    /// Returns that directory after creating it, because it may have been deleted.
    pub fn create_staging_directory(&self) -> io::Result<&Path> {
        create_directory(&self.staging_directory, Access::OwnerOnly)?;
        Ok(&self.staging_directory)
    }

    /// Waits until the replica knows that `digest` is stored. Requests and events have separate
    /// queues, so a later request could otherwise overtake that event.
    pub async fn notify_replica(&self, digest: BenchmarkDigest) {
        let semaphore = Arc::new(Semaphore::new(1));
        let permit = Arc::clone(&semaphore).try_acquire_owned().ok();
        self.inbox.send_input(Input::Event(Event::BenchmarkAvailable(digest)), permit);
        drop(semaphore.acquire().await);
    }

    /// Deletes a holdout that shards have replaced, and returns the length of its file. It keeps a
    /// public benchmark, which [`Self::find_schema_benchmark`] may name, whatever its rounds called it,
    /// and one that has been scheduled again.
    pub fn remove_holdout(&self, digest: BenchmarkDigest) -> io::Result<u64> {
        let (_guard, path) = (self.import_lock.lock(), self.get_path(digest));
        let is_public = match schemas::read_preamble(&path) {
            Err(error) if is_transient(&error) => return Err(error),
            result => result.is_ok_and(|preamble| preamble.salt == Benchmark::PUBLIC_SALT),
        };
        if is_public || self.inventory.borrow().scheduled.contains_key(&digest) {
            return Ok(0);
        }
        self.cache.lock().remove_entry(digest);
        self.summaries.lock().remove(&digest);
        self.inventory.send_if_modified(|inventory| {
            inventory.unavailable.remove(&digest);
            inventory.required.remove(&digest) | inventory.optional.remove(&digest)
        });
        self.remove_tables(digest)?;
        let length = fs::metadata(&path).map_or(0, |metadata| metadata.len());
        match fs::remove_file(path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => self.sync_directory().map(|()| length),
        }
    }

    fn get_path(&self, digest: BenchmarkDigest) -> PathBuf {
        self.inventory.borrow().get_path(digest)
    }

    fn sync_directory(&self) -> io::Result<()> {
        let directory = self.inventory.borrow().directory.clone();
        fs::File::open(directory)?.sync_all()
    }
}

/// Returns the names in `directory` that are digests. A missing directory has none.
fn list_digests(directory: &Path) -> io::Result<Vec<BenchmarkDigest>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let parse_name = |entry: fs::DirEntry| entry.file_name().to_str()?.parse().ok();
    entries.filter_map(|entry| entry.map(parse_name).transpose()).collect()
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use zkpot_files::FileFormat;
    use zkpot_proof::testing::{ValueDistribution, generate_benchmark};

    use super::*;
    use crate::SystemClock;
    use crate::intake::clock::Clock;
    use crate::tests::{TIMEOUT, wait_until};
    use crate::verification::testing::{build_job, create_context};
    use crate::verification::{WorkerPool, WorkerSettings};

    /// A store that listed its directory when it was opened would miss the second benchmark.
    #[test]
    fn looks_benchmarks_up_by_name_and_removes_interrupted_writes() {
        let directory = tempfile::tempdir().unwrap();
        let (inbox, _envelopes) = Inbox::new(Clock::new(Arc::new(SystemClock)));
        let [first, second, required] = [1, 2, 3].map(|byte| BenchmarkDigest([byte; 32]));
        let create_file = |digest: BenchmarkDigest| {
            fs::write(directory.path().join(digest.to_string()), []).unwrap();
        };
        let staged_path = directory.path().join("staging/.tmp123456");
        fs::create_dir(staged_path.parent().unwrap()).unwrap();
        fs::write(&staged_path, []).unwrap();
        create_file(first);
        let store =
            BenchmarkStore::open(directory.path().into(), inbox, &Supervisor::default()).unwrap();
        assert!(store.contains_benchmark(first) && !store.contains_benchmark(second));
        store.require_benchmark(first, 1);
        store.require_benchmark(required, 1);
        [second, required].into_iter().for_each(create_file);
        let results = [first, second, required].map(|digest| store.contains_benchmark(digest));
        assert_eq!(results, [true, true, false]);
        assert!(!staged_path.exists());
    }

    /// The job keeps its priority when its round becomes final and its benchmark leaves the
    /// schedule, and the backfill waits for that job.
    #[test]
    fn requires_the_missing_benchmark_of_a_job_of_any_priority() {
        let (directory, supervisor) = (tempfile::tempdir().unwrap(), Supervisor::default());
        let (inbox, _envelopes) = Inbox::new(Clock::new(Arc::new(SystemClock)));
        let store = BenchmarkStore::open(directory.path().into(), inbox.clone(), &supervisor);
        let store = Arc::new(store.unwrap());
        let workers =
            WorkerPool::new(WorkerSettings { thread_count: 1, niceness: 0, prefaults_heap: false });
        workers
            .start_threads(
                create_context(Arc::clone(&store), inbox),
                Default::default(),
                &supervisor,
            )
            .unwrap();
        let job = build_job(1);
        workers.start_verifications(vec![job.clone()], 1);
        wait_until(|| store.inventory.borrow().required.contains(&job.benchmark_digest));
        workers.stop_threads();
    }

    #[tokio::test]
    async fn refuses_a_wrong_file_without_the_lock_that_valid_imports_wait_for() {
        let (directory, supervisor) = (tempfile::tempdir().unwrap(), Supervisor::default());
        let (inbox, _envelopes) = Inbox::new(Clock::new(Arc::new(SystemClock)));
        let store = BenchmarkStore::open(directory.path().into(), inbox, &supervisor);
        let store = Arc::new(store.unwrap());
        let _guard = store.upload_lock.lock().await;
        let other_file = generate_benchmark(3, 2, ValueDistribution::Uniform, 1).encode_file();
        for (bytes, expected) in [(Vec::new(), "benchmark file"), (other_file, "expected 0101")] {
            let mut file = store.create_upload_file().unwrap();
            file.write_all(&bytes).unwrap();
            let import =
                store.import_upload(BenchmarkDigest([1; 32]), Origin::Other, |_| Ok(None), file);
            let error = tokio::time::timeout(TIMEOUT, import).await.unwrap().unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
