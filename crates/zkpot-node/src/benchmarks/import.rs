//! Checks and stores the benchmarks of the configuration, of uploads and of downloads.

use std::io::{BufReader, Write};
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use zkpot_consensus::Event;
use zkpot_files::{FileFormat, IfExists, write_atomically_with};
use zkpot_ledger::{ACTIVATION_DELAY, BenchmarkDigest, Digest, PublicKey};
use zkpot_model::Benchmark;

use super::BenchmarkStore;
use super::error::ImportError;
use super::inventory::Inventory;
use super::lookup::FileSummary;
use super::reading::{compute_file_digest, decode_benchmark, open_received};
use crate::{NodeError, StorageError};

/// What permits this validator to store a received benchmark.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// The queue of rolling holdouts lists it. Curators stop looking for it once that ends.
    Queue,
    /// A configuration schedules it as a holdout. Curators stop looking for it after its last round.
    Schedule,
    /// This curator has signed it, and it is not scheduled.
    Curator(PublicKey),
    /// A configuration schedules it as a public benchmark, or peers have it.
    Other,
}

impl BenchmarkStore {
    /// Stores a public benchmark that the operator's configuration names.
    pub fn import_file(&self, path: &Path) -> Result<(), NodeError> {
        let benchmark = Benchmark::read_file(path)?;
        if benchmark.is_salted() {
            return Err(NodeError::HoldoutImport { path: path.to_owned() });
        }
        let digest = BenchmarkDigest(benchmark.get_digest());
        if self.load_verifier(digest).is_none() {
            self.write_benchmark(&benchmark, Origin::Other, |_| Ok(benchmark.encode_file()))?;
        }
        Ok(self.index_by_schema(digest)?)
    }

    /// Returns a file without a name, on the file system of the data directory.
    pub fn create_upload_file(&self) -> io::Result<fs::File> {
        tempfile::tempfile_in(self.create_staging_directory()?)
    }

    /// Stores the benchmark in `file`, which may be compressed, if it has the `expected` digest, and the schema that
    /// `select_schema` returns for it, or else that of its round.
    ///
    /// A file with another digest is refused before it is decoded, and without waiting for other imports.
    pub async fn import_upload(
        self: &Arc<Self>,
        expected: BenchmarkDigest,
        origin: Origin,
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
            let (length, _) = open_received(&file).map_err(|_| ImportError::WriteFailed)?;
            store.check_disk_space(expected, length)?;
            let evicted = store.cache.lock().evict_entries(length, ACTIVATION_DELAY as usize);
            drop(evicted);
            let benchmark = decode_benchmark(&file).map_err(ImportError::Malformed)?;
            let copy_file = |mut target: &fs::File| {
                let mut original = BufReader::with_capacity(1 << 20, open_received(&file)?.1);
                io::copy(&mut original, &mut target).map(drop)
            };
            store.import_benchmark(
                expected,
                origin,
                select_schema(&benchmark)?,
                &benchmark,
                copy_file,
            )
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
        self.import_benchmark(expected, Origin::Other, schema_digest, &benchmark, |mut file| {
            file.write_all(bytes)
        })
    }

    /// Stores `benchmark`, whose bytes `write_file` writes, if it has the `expected` digest. It blocks.
    fn import_benchmark(
        &self,
        expected: BenchmarkDigest,
        origin: Origin,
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
        if let Some(&version) = self.list_open_proof_versions().last() {
            benchmark.check_size(version).map_err(ImportError::UnsupportedSize)?;
        }
        if self.contains_benchmark(expected) && self.load_verifier(expected).is_some() {
            return Ok(());
        }
        if let Origin::Curator(curator) = origin {
            self.count_unscheduled(curator, Digest(benchmark.get_schema().get_digest()), expected)?;
        }
        let create_content = |file: &fs::File| write_file(file).map(|()| Vec::new());
        let is_stored =
            self.write_benchmark(benchmark, origin, create_content).map_err(|error| {
                // Only the file's own write has failed, and removing it has freed the space again.
                match error.is_transient() || error.is_disk_full() {
                    true => tracing::warn!(%error, "cannot store a benchmark at present"),
                    false => self.supervisor.report_failure(error.into()),
                }
                ImportError::WriteFailed
            })?;
        is_stored.then_some(()).ok_or(ImportError::LeftQueue)?;
        drop(guard);
        self.repair_schema_index(expected);
        Ok(())
    }

    /// Stores the file of `benchmark`: what `create_content` writes, and then what it returns.
    /// Returns false if `origin` no longer permits that.
    fn write_benchmark(
        &self,
        benchmark: &Benchmark,
        origin: Origin,
        create_content: impl Fn(&fs::File) -> io::Result<Vec<u8>>,
    ) -> Result<bool, StorageError> {
        let digest = BenchmarkDigest(benchmark.get_digest());
        // The file's name is visible before it is durable.
        self.inventory.send_if_modified(|inventory| inventory.unavailable.insert(digest));
        let staged_path =
            self.create_staging_directory().map_err(StorageError::Io)?.join(digest.to_string());
        write_atomically_with(&staged_path, create_content, Benchmark::ACCESS, IfExists::Replace)
            .map_err(StorageError::File)?;
        let is_permitted = |inventory: &Inventory| match origin {
            // If a proof or a repair needs a past holdout, it has been stored before.
            Origin::Schedule if inventory.historical.contains(&digest) => true,
            Origin::Queue | Origin::Schedule => inventory.scheduled.contains_key(&digest),
            Origin::Curator(_) | Origin::Other => true,
        };
        if !is_permitted(&self.inventory.borrow()) {
            return fs::remove_file(staged_path).map(|()| false).map_err(StorageError::Io);
        }
        if !benchmark.is_salted() {
            // In this order, no kill leaves a file that the list lacks.
            self.mark_public(digest)?;
        }
        fs::rename(staged_path, self.get_path(digest))
            .and_then(|()| self.sync_directory())
            .map_err(StorageError::Io)?;
        let schema_digest = Digest(benchmark.get_schema().get_digest());
        let (row_count, feature_count) = (benchmark.get_row_count(), benchmark.get_feature_count());
        let summary = FileSummary { schema_digest, row_count, feature_count };
        self.summaries.lock().insert(digest, summary);
        // Under this lock, the file appears before the report of a round that unlists it, or never.
        let is_stored = self.inventory.send_if_modified(|inventory| {
            if !is_permitted(inventory) {
                return false;
            }
            inventory.write_count += 1;
            inventory.historical.remove(&digest);
            inventory.unavailable.remove(&digest);
            inventory.required.remove(&digest);
            inventory.optional.remove(&digest);
            true
        });
        if !is_stored {
            fs::remove_file(self.get_path(digest)).and_then(|()| self.sync_directory())?;
            return Ok(false);
        }
        tracing::info!(%digest, row_count, "stored a benchmark");
        self.inbox.send_event(Event::BenchmarkAvailable(digest));
        Ok(true)
    }
}
