//! The benchmarks that this validator holds durably, and their verifiers.

mod cache;
mod exchange;
mod lookup;
mod reading;
mod schemas;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Seek, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;
use std::{fs, io};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use zkpot_consensus::{Event, Verdict};
use zkpot_files::{
    Access, FileErrorKind, FileFormat, IfExists, create_directory, write_atomically_with,
};
use zkpot_ledger::{
    ACTIVATION_DELAY, BenchmarkDigest, Digest, LedgerState, PublicKey, Round, TransactionId,
};
use zkpot_model::Benchmark;
use zkpot_proof::Verifier;

use self::cache::VerifierCache;
pub(crate) use self::exchange::{BenchmarkMessage, exchange_benchmarks};
use self::lookup::FileSummary;
pub(crate) use self::lookup::Lookup;
use self::reading::{compute_file_digest, decode_benchmark, verify_checksum};
pub(crate) use self::schemas::check_schema_benchmark;
use crate::inbox::{Inbox, Input};
use crate::storage::is_transient;
use crate::supervisor::Supervisor;
use crate::{NodeError, StorageError};

/// Holds the files that are being written, so that a start need not list the stored benchmarks.
const STAGING_DIRECTORY: &str = "staging";
/// The pause after a transient failure of a load, which a waiting proof repeats at once.
const LOAD_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Why a benchmark was not stored.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ImportError {
    #[error(transparent)]
    Malformed(FileErrorKind),
    #[error("the file is benchmark {actual}, expected {expected}")]
    WrongDigest { expected: BenchmarkDigest, actual: BenchmarkDigest },
    #[error("the benchmark has feature schema {actual}, but the configuration has {expected}")]
    WrongSchema { expected: Digest, actual: Digest },
    #[error("the benchmark is a holdout that is not scheduled or announced")]
    UnscheduledHoldout,
    #[error("the validator cannot write to its data directory")]
    WriteFailed,
}

/// Which benchmarks are held, and which ones should be.
#[derive(Debug, Default)]
struct Inventory {
    /// Has one file per benchmark, named by digest. It can gain one per round, so it is never listed.
    directory: PathBuf,
    /// Those that count as missing until this process has stored them, even if their file exists.
    unavailable: BTreeSet<BenchmarkDigest>,
    /// Those of all later rounds whose rows may have been released, each with the schema that it must
    /// have from a round on.
    scheduled: BTreeMap<BenchmarkDigest, BTreeMap<Round, Digest>>,
    /// The scheduled ones that have turned out to have another schema, and so are not fetched.
    refused: BTreeSet<BenchmarkDigest>,
    /// The missing ones that earlier rounds need, whichever schema the next rounds have.
    historical: BTreeSet<BenchmarkDigest>,
    /// Those that a proof waits for.
    required: BTreeSet<BenchmarkDigest>,
    /// The missing ones that past records list. They are fetched only if a peer offers them.
    optional: BTreeSet<BenchmarkDigest>,
    /// The current and the next feature schema, each of which should have a public benchmark.
    schemas: BTreeSet<Digest>,
    /// The current validators, whose answers name those benchmarks.
    validator_keys: BTreeSet<PublicKey>,
    /// The files that this process has stored. A look-up is outdated once it changes.
    write_count: u64,
}

impl Inventory {
    /// Notes that a proof of `round` waits for the missing `digest`. Returns whether that is new.
    fn mark_required(&mut self, digest: BenchmarkDigest, round: Round) -> bool {
        // A file that the operator copies in meanwhile would wake no waiting proof.
        self.unavailable.insert(digest);
        let is_historical =
            self.find_expected_schema(digest, round).is_none() && round < Round::MAX;
        let is_refusal_lifted = is_historical && self.refused.contains(&digest);
        if is_historical {
            self.mark_historical(digest);
        }
        self.required.insert(digest) || is_refusal_lifted
    }

    /// Returns the schema that `digest` must have in `round`, unless its entry has left the schedule.
    fn find_expected_schema(&self, digest: BenchmarkDigest, round: Round) -> Option<Digest> {
        self.scheduled.get(&digest)?.range(..=round).next_back().map(|(_, schema)| *schema)
    }

    fn mark_historical(&mut self, digest: BenchmarkDigest) {
        self.historical.insert(digest);
        self.refused.remove(&digest);
    }

    fn get_path(&self, digest: BenchmarkDigest) -> PathBuf {
        self.directory.join(digest.to_string())
    }
}

pub(crate) struct BenchmarkStore {
    staging_directory: PathBuf,
    inventory: watch::Sender<Inventory>,
    cache: Mutex<VerifierCache<Verifier>>,
    /// Those of the scheduled benchmarks, as far as their files have been read.
    summaries: Mutex<BTreeMap<BenchmarkDigest, FileSummary>>,
    /// Keeps concurrent jobs from loading one file several times.
    load_lock: Mutex<()>,
    /// Keeps an upload and a download from both storing one benchmark.
    import_lock: Mutex<()>,
    /// Held while an upload or a download is in memory.
    upload_lock: Arc<tokio::sync::Mutex<()>>,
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
            load_lock: Mutex::default(),
            import_lock: Mutex::default(),
            upload_lock: Arc::default(),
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

    /// Stores a public benchmark that the operator's configuration names.
    pub fn import_file(&self, path: &Path) -> Result<(), NodeError> {
        let benchmark = Benchmark::read_file(path)?;
        if benchmark.is_salted() {
            return Err(NodeError::HoldoutImport { path: path.to_owned() });
        }
        let digest = BenchmarkDigest(benchmark.get_digest());
        if self.load_verifier(digest).is_none() {
            self.write_benchmark(&benchmark, |_| Ok(benchmark.encode_file()))?;
        }
        Ok(self.index_by_schema(digest)?)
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

    /// Returns a file without a name, on the file system of the data directory.
    pub fn create_upload_file(&self) -> io::Result<fs::File> {
        tempfile::tempfile_in(self.create_staging_directory()?)
    }

    /// Stores the benchmark in `file` if it has the `expected` digest, and the schema that
    /// `select_schema` returns for it, or else that of its round.
    ///
    /// A file with another digest is refused before it is decoded, and without waiting for other imports.
    pub async fn import_upload(
        self: &Arc<Self>,
        expected: BenchmarkDigest,
        select_schema: impl FnOnce(&Benchmark) -> Result<Option<Digest>, ImportError> + Send + 'static,
        file: fs::File,
    ) -> Result<(), ImportError> {
        let check_digest = move || match compute_file_digest(&file) {
            Ok(actual) if actual == expected => Ok(file),
            Ok(actual) => Err(ImportError::WrongDigest { expected, actual }),
            Err(error) => Err(ImportError::Malformed(error)),
        };
        let check = tokio::task::spawn_blocking(check_digest);
        let file = check.await.unwrap_or(Err(ImportError::WriteFailed))?;
        let (store, guard) = (Arc::clone(self), Arc::clone(&self.upload_lock).lock_owned().await);
        let import = tokio::task::spawn_blocking(move || {
            let _guard = guard;
            let length = file.metadata().map_err(|_| ImportError::WriteFailed)?.len();
            let evicted = store.cache.lock().evict_entries(length, ACTIVATION_DELAY as usize);
            drop(evicted);
            let benchmark = decode_benchmark(&file).map_err(ImportError::Malformed)?;
            let copy_file = |mut target: &fs::File| {
                (&file).rewind()?;
                io::copy(&mut &file, &mut target).map(drop)
            };
            store.import_benchmark(expected, select_schema(&benchmark)?, &benchmark, copy_file)
        });
        import.await.unwrap_or(Err(ImportError::WriteFailed))
    }

    /// Stores the benchmark file `bytes` if it has the `expected` digest. It blocks.
    pub fn import_bytes(
        &self,
        expected: BenchmarkDigest,
        schema_digest: Option<Digest>,
        bytes: &[u8],
    ) -> Result<(), ImportError> {
        let benchmark = Benchmark::decode_file(bytes).map_err(ImportError::Malformed)?;
        self.import_benchmark(expected, schema_digest, &benchmark, |mut file| file.write_all(bytes))
    }

    /// Stores `benchmark`, whose bytes `write_file` writes, if it has the `expected` digest. It blocks.
    fn import_benchmark(
        &self,
        expected: BenchmarkDigest,
        schema_digest: Option<Digest>,
        benchmark: &Benchmark,
        write_file: impl Fn(&fs::File) -> io::Result<()>,
    ) -> Result<(), ImportError> {
        let guard = self.import_lock.lock();
        let actual = BenchmarkDigest(benchmark.get_digest());
        if actual != expected {
            return Err(ImportError::WrongDigest { expected, actual });
        }
        self.check_schema(benchmark, schema_digest)?;
        if self.contains_benchmark(expected) && self.load_verifier(expected).is_some() {
            return Ok(());
        }
        let create_content = |file: &fs::File| write_file(file).map(|()| Vec::new());
        self.write_benchmark(benchmark, create_content).map_err(|error| {
            match error.is_transient() {
                true => tracing::warn!(%error, "cannot store a benchmark at present"),
                false => self.supervisor.report_failure(error.into()),
            }
            ImportError::WriteFailed
        })?;
        drop(guard);
        self.repair_schema_index(expected);
        Ok(())
    }

    /// Returns whether `round` may use the benchmark `digest`, which has the schema `actual`. Only a
    /// bank that knew another schema in advance could prove a score on it.
    pub fn is_schema_permitted(
        &self,
        digest: BenchmarkDigest,
        round: Round,
        actual: Digest,
    ) -> bool {
        let expected = self.inventory.borrow().find_expected_schema(digest, round);
        expected.is_none_or(|expected| expected == actual)
    }

    /// Returns whether `digest` is stored, and `round` may use it. It blocks.
    pub fn is_usable(&self, digest: BenchmarkDigest, round: Round) -> bool {
        // The next load finds an unreadable file, and fetches it again.
        self.contains_benchmark(digest)
            && self
                .read_summary(digest)
                .is_none_or(|actual| self.is_schema_permitted(digest, round, actual.schema_digest))
    }

    /// Checks that an earlier round needs `benchmark`, or that it has the schema `expected`, by
    /// default that of a round which it is scheduled for.
    fn check_schema(
        &self,
        benchmark: &Benchmark,
        expected: Option<Digest>,
    ) -> Result<(), ImportError> {
        let digest = BenchmarkDigest(benchmark.get_digest());
        let (actual, inventory) =
            (Digest(benchmark.get_schema().get_digest()), self.inventory.borrow());
        let schemas = inventory.scheduled.get(&digest).into_iter().flat_map(BTreeMap::values);
        let expected = expected.or_else(|| schemas.copied().max_by_key(|schema| *schema == actual));
        let expected = expected.filter(|_| !inventory.historical.contains(&digest));
        drop(inventory);
        let Some(expected) = expected.filter(|expected| *expected != actual) else { return Ok(()) };
        tracing::error!(%digest, %expected, %actual, "refused a benchmark with another schema");
        self.inventory.send_if_modified(|inventory| {
            !inventory.historical.contains(&digest) && inventory.refused.insert(digest)
        });
        Err(ImportError::WrongSchema { expected, actual })
    }

    /// Returns the verifier of a stored benchmark. It blocks if the file is not in memory. A damaged
    /// file counts as missing, so it is fetched again.
    pub fn load_verifier(&self, digest: BenchmarkDigest) -> Option<Verifier> {
        if let Some(verifier) = self.cache.lock().use_entry(digest) {
            return Some(verifier);
        }
        let _guard = self.load_lock.lock();
        if let Some(verifier) = self.cache.lock().use_entry(digest) {
            return Some(verifier);
        }
        let file_length =
            fs::metadata(self.find_path(digest)?).map_or(0, |metadata| metadata.len());
        let evicted = self.cache.lock().evict_entries(file_length, 1);
        drop(evicted);
        let verifier = Verifier::new(Arc::new(self.read_or_fetch(digest)?));
        self.cache.lock().insert_entry(digest, file_length, verifier.clone());
        Some(verifier)
    }

    /// Reads the file of `digest` even if it is cached, and returns its length if its checksum is right.
    /// Otherwise the benchmark is fetched again. Only a transient failure is an error.
    pub fn verify_file(&self, digest: BenchmarkDigest) -> Result<Option<u64>, StorageError> {
        if self.inventory.borrow().unavailable.contains(&digest) {
            return Ok(None);
        }
        match fs::File::open(self.get_path(digest)).and_then(|file| verify_checksum(&file)) {
            Ok(length) => {
                self.repair_schema_index(digest);
                Ok(Some(length))
            }
            Err(error) if is_transient(&error) => Err(error.into()),
            Err(error) => {
                tracing::error!(%digest, %error, "cannot read a stored benchmark");
                self.damage_count.fetch_add(1, Ordering::Relaxed);
                self.refetch_benchmark(digest);
                Ok(None)
            }
        }
    }

    /// Returns whether a load has failed without any damage since the last call.
    pub fn take_transient_failure(&self) -> bool {
        self.has_transient_failure.swap(false, Ordering::Relaxed)
    }

    /// Returns how many damaged files this store has found since the last call.
    pub fn take_damage_count(&self) -> u64 {
        self.damage_count.swap(0, Ordering::Relaxed)
    }

    /// Fetches the scheduled benchmarks whose files have been deleted.
    pub fn fetch_deleted_files(&self) -> io::Result<()> {
        self.create_staging_directory()?;
        self.update_summaries();
        self.inventory.send_modify(|_| {});
        Ok(())
    }

    /// Returns the scheduled benchmarks whose file exists or is in use, in the order of their rounds.
    pub fn list_scheduled(&self) -> Vec<BenchmarkDigest> {
        let schemas = self.inventory.borrow().scheduled.clone();
        let mut scheduled: Vec<_> = schemas.keys().copied().collect();
        scheduled.sort_by_key(|digest| schemas[digest].keys().next());
        let is_cached = |digest| self.cache.lock().contains_entry(digest);
        scheduled.into_iter().filter(|d| self.contains_benchmark(*d) || is_cached(*d)).collect()
    }

    fn read_or_fetch(&self, digest: BenchmarkDigest) -> Option<Benchmark> {
        match Benchmark::read_file(&self.get_path(digest)).map_err(StorageError::File) {
            Ok(benchmark) if benchmark.get_digest() == digest.0 => return Some(benchmark),
            Ok(_) => tracing::error!(%digest, "a stored benchmark has another digest"),
            Err(error) if error.is_transient() => {
                tracing::warn!(%error, "cannot read a stored benchmark at present");
                self.has_transient_failure.store(true, Ordering::Relaxed);
                std::thread::sleep(LOAD_RETRY_INTERVAL);
                return None;
            }
            Err(error) => tracing::error!(%error, "cannot read a stored benchmark"),
        }
        self.damage_count.fetch_add(1, Ordering::Relaxed);
        self.refetch_benchmark(digest);
        None
    }

    /// Makes a benchmark whose file is damaged count as missing, and fetches it.
    pub fn refetch_benchmark(&self, digest: BenchmarkDigest) {
        self.inventory.send_modify(|inventory| {
            inventory.unavailable.insert(digest);
            inventory.required.insert(digest);
            inventory.mark_historical(digest);
        });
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
        let length = fs::metadata(&path).map_or(0, |metadata| metadata.len());
        match fs::remove_file(path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => self.sync_directory().map(|()| length),
        }
    }

    /// Returns the benchmarks of the two open rounds, the earlier round's first.
    pub fn list_open(&self) -> Vec<BenchmarkDigest> {
        self.cache.lock().open_digests.clone()
    }

    /// Starts to fetch the benchmarks of the rounds after `ledger`.
    pub fn follow_schedule(&self, ledger: &LedgerState) {
        let (round, newest) = (ledger.get_round(), ledger.get_newest_configuration());
        let open = (round + 1..=round + ACTIVATION_DELAY)
            .filter_map(|round| Some(ledger.get_benchmark(round)?.scheduled));
        let later = newest.get_benchmarks_from(round + ACTIVATION_DELAY).iter().copied();
        let rolling = ledger.get_holdout_queue().0.iter().map(|holdout| holdout.to_scheduled());
        let mut scheduled = BTreeMap::<_, BTreeMap<_, _>>::new();
        for entry in rolling.chain(later).chain(open.clone()) {
            if entry.get_cutoff_round().is_none_or(|cutoff| cutoff <= round) {
                let schemas = scheduled.entry(entry.digest).or_default();
                schemas.insert(entry.first_round, newest.get_benchmark_schema(&entry));
            }
        }
        self.summaries.lock().retain(|digest, _| scheduled.contains_key(digest));
        self.inventory.send_if_modified(|inventory| {
            inventory.refused.retain(|digest| {
                scheduled
                    .get(digest)
                    .is_some_and(|new| inventory.scheduled.get(digest) == Some(new))
            });
            std::mem::replace(&mut inventory.scheduled, scheduled.clone()) != scheduled
        });
        let next_schema = newest.get_next_schema(round + 1).map(|next| next.schema_digest);
        let schemas =
            next_schema.into_iter().chain([newest.get_schema_digest(round + 1)]).collect();
        let validators = ledger.get_configuration().validators.iter();
        let validator_keys = validators.map(|validator| validator.public_key).collect();
        self.inventory.send_if_modified(|inventory| {
            let is_modified =
                inventory.schemas != schemas || inventory.validator_keys != validator_keys;
            (inventory.schemas, inventory.validator_keys) = (schemas, validator_keys);
            is_modified
        });
        self.cache.lock().open_digests = open.map(|entry| entry.digest).collect();
    }

    /// Tells the replica whether it may vote for the release `id` of the benchmark `digest`.
    fn send_verdict(&self, id: TransactionId, digest: BenchmarkDigest) {
        let is_stored = self.contains_benchmark(digest);
        let is_valid = is_stored && self.is_usable(digest, Round::MAX);
        let verdict = if is_valid { Verdict::Valid } else { Verdict::BenchmarkUnavailable };
        self.inbox.send_event(Event::ProofVerified(id, verdict));
        if !is_stored {
            self.require_benchmark(digest, Round::MAX);
        }
    }

    /// Fetches the benchmark of a waiting proof of `round`, and tells the replica once it is stored.
    pub fn require_benchmark(&self, digest: BenchmarkDigest, round: Round) {
        loop {
            let write_count = self.inventory.borrow().write_count;
            if self.contains_benchmark(digest) {
                // It was stored meanwhile, and that event may have overtaken the proof's verdict.
                return self.inbox.send_event(Event::BenchmarkAvailable(digest));
            }
            let mut is_current = false;
            self.inventory.send_if_modified(|inventory| {
                is_current = write_count == inventory.write_count;
                is_current && inventory.mark_required(digest, round)
            });
            if is_current {
                return;
            }
        }
    }

    /// Makes an offer of the past benchmark `digest` start its download. Nothing waits for that.
    pub fn mark_optional(&self, digest: BenchmarkDigest) {
        self.inventory.send_if_modified(|inventory| {
            inventory.optional.insert(digest);
            false
        });
    }

    fn get_path(&self, digest: BenchmarkDigest) -> PathBuf {
        self.inventory.borrow().get_path(digest)
    }

    fn sync_directory(&self) -> io::Result<()> {
        let directory = self.inventory.borrow().directory.clone();
        fs::File::open(directory)?.sync_all()
    }

    /// Stores the file of `benchmark`: what `create_content` writes, and then what it returns.
    fn write_benchmark(
        &self,
        benchmark: &Benchmark,
        create_content: impl Fn(&fs::File) -> io::Result<Vec<u8>>,
    ) -> Result<(), StorageError> {
        let digest = BenchmarkDigest(benchmark.get_digest());
        // The file's name is visible before it is durable.
        self.inventory.send_if_modified(|inventory| inventory.unavailable.insert(digest));
        let staged_path =
            self.create_staging_directory().map_err(StorageError::Io)?.join(digest.to_string());
        write_atomically_with(&staged_path, create_content, Benchmark::ACCESS, IfExists::Replace)
            .map_err(StorageError::File)?;
        fs::rename(staged_path, self.get_path(digest))
            .and_then(|()| self.sync_directory())
            .map_err(StorageError::Io)?;
        tracing::info!(%digest, row_count = benchmark.get_row_count(), "stored a benchmark");
        let schema_digest = Digest(benchmark.get_schema().get_digest());
        let summary = FileSummary { schema_digest, row_count: benchmark.get_row_count() };
        self.summaries.lock().insert(digest, summary);
        self.inventory.send_modify(|inventory| {
            inventory.write_count += 1;
            inventory.historical.remove(&digest);
            inventory.unavailable.remove(&digest);
            inventory.required.remove(&digest);
            inventory.optional.remove(&digest);
        });
        self.inbox.send_event(Event::BenchmarkAvailable(digest));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use zkpot_proof::testing::{ValueDistribution, generate_benchmark};

    use super::*;
    use crate::SystemClock;
    use crate::inbox::Clock;
    use crate::tests::{TIMEOUT, wait_until};
    use crate::workers::testing::{build_job, create_context};
    use crate::workers::{WorkerPool, WorkerSettings};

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
        workers.start_verification(job.clone());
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
            let import = store.import_upload(BenchmarkDigest([1; 32]), |_| Ok(None), file);
            let error = tokio::time::timeout(TIMEOUT, import).await.unwrap().unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
