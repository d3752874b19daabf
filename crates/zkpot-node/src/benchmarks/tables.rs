//! Computes and stores the tables that proofs of version 3 open.
//!
//! A benchmark's tables are always computed together, so no submission selects work. Their files are a
//! cache: each load checks them against the rows, and replaces them if one is missing or wrong.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;
use std::{fs, io};

use parking_lot::Mutex;
use zkpot_files::{Access, IfExists, create_directory, read_bounded, write_atomically};
use zkpot_ledger::BenchmarkDigest;
use zkpot_model::Benchmark;
use zkpot_proof::{BenchmarkTable, ProofVersion, TableKind, Verifier};
use zkpot_storage::is_transient;

use super::BenchmarkStore;
use crate::process::threads::run_at_current_priority;

const THREAD_NAME: &str = "verifier-tables";
/// Has one subdirectory per benchmark, with one file per kind.
const TABLE_DIRECTORY: &str = "tables";

impl BenchmarkStore {
    /// Returns the verifier of a stored benchmark, with all that proofs of `version` need. It blocks.
    pub fn load_verifier_for(
        &self,
        digest: BenchmarkDigest,
        version: ProofVersion,
    ) -> Option<Verifier> {
        let verifier = self.load_verifier(digest)?;
        // The codes are inserted last, and every schema has them.
        let is_complete = || verifier.get_table(TableKind::Codes).is_ok();
        if version.has_tables() && !is_complete() {
            self.lock_tables(digest, || {
                if !is_complete() {
                    for table in self.load_tables(verifier.get_benchmark()).into_iter().rev() {
                        verifier.insert_table(table.into()).expect("the digests are equal");
                    }
                }
            });
        }
        Some(verifier)
    }

    /// Stores the tables of the scheduled benchmarks whose first round is not open yet. It blocks, and
    /// keeps none of them in memory.
    pub fn store_upcoming_tables(&self) {
        for digest in self.list_scheduled() {
            let is_needed = || {
                self.list_open_proof_versions().iter().any(|version| version.has_tables())
                    && !self.list_open().contains(&digest)
                    && self.contains_benchmark(digest)
                    && !self.get_table_path(digest, TableKind::Codes).exists()
            };
            if is_needed() {
                self.lock_tables(digest, || {
                    let benchmark = is_needed().then(|| self.read_or_fetch(digest)).flatten();
                    // Peers and banks wait for the compression, which is far shorter.
                    self.wait_for_running_compression();
                    benchmark.map(|benchmark| self.load_tables(&benchmark))
                });
            }
        }
    }

    /// Stores the tables of the open rounds' benchmarks from memory, if a file is missing. It blocks.
    pub fn restore_deleted_tables(&self) {
        self.restore_open_tables(|path, _| !path.exists());
    }

    /// Like [`Self::restore_deleted_tables`], if a file has other bytes. Returns whether one had.
    pub fn repair_open_tables(&self) -> bool {
        self.restore_open_tables(|path, table| match fs::read(path) {
            Ok(bytes) => bytes != table.encode(),
            Err(error) => error.kind() != io::ErrorKind::NotFound && !is_transient(&error),
        })
    }

    fn restore_open_tables(&self, is_damaged: impl Fn(&Path, &BenchmarkTable) -> bool) -> bool {
        let mut has_damage = false;
        for digest in self.list_open() {
            let Some(verifier) = self.cache.lock().use_entry(digest) else { continue };
            let kinds = TableKind::list_for_schema(verifier.get_benchmark().get_schema());
            let tables = kinds.iter().map(|&kind| verifier.get_table(kind));
            if let Ok(tables) = tables.collect::<Result<Vec<_>, _>>()
                && (tables.iter())
                    .any(|table| is_damaged(&self.get_table_path(digest, table.get_kind()), table))
            {
                self.store_tables(digest, &tables);
                has_damage = true;
            }
        }
        has_damage
    }

    /// Returns the path of a table's file, which may be missing or damaged.
    pub fn get_table_path(&self, digest: BenchmarkDigest, kind: TableKind) -> PathBuf {
        self.get_table_directory(digest).join(kind.to_string())
    }

    /// The caller holds `import_lock`.
    pub(super) fn remove_tables(&self, digest: BenchmarkDigest) -> io::Result<()> {
        match fs::remove_dir_all(self.get_table_directory(digest)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    fn get_table_directory(&self, digest: BenchmarkDigest) -> PathBuf {
        self.inventory.borrow().directory.join(TABLE_DIRECTORY).join(digest.to_string())
    }

    /// Runs `operation` while no other thread loads the tables of `digest`.
    fn lock_tables<T>(&self, digest: BenchmarkDigest, operation: impl FnOnce() -> T) -> T {
        let lock: Arc<Mutex<()>> = {
            let mut locks = self.table_locks.lock();
            locks.retain(|_, lock| Arc::strong_count(lock) > 1);
            Arc::clone(locks.entry(digest).or_default())
        };
        let _guard = lock.lock();
        operation()
    }

    /// Returns all tables of `benchmark`, with the codes first.
    fn load_tables(&self, benchmark: &Benchmark) -> Vec<BenchmarkTable> {
        let (digest, start_time) = (BenchmarkDigest(benchmark.get_digest()), Instant::now());
        let kinds = TableKind::list_for_schema(benchmark.get_schema());
        if let Some(tables) = self.read_tables(benchmark, &kinds) {
            return tables;
        }
        let tables = run_at_current_priority(THREAD_NAME, || {
            BenchmarkTable::compute_many(benchmark, &kinds)
        })
        .expect("the schema admits the kinds");
        let duration_ms = start_time.elapsed().as_millis();
        tracing::info!(%digest, duration_ms, "computed a benchmark's tables");
        self.store_tables(digest, &tables);
        tables
    }

    fn store_tables(
        &self,
        digest: BenchmarkDigest,
        tables: &[impl std::borrow::Borrow<BenchmarkTable>],
    ) {
        if let Err(error) =
            self.write_tables(digest, tables.iter().map(|table| table.borrow()).collect())
        {
            tracing::warn!(%digest, %error, "cannot store a benchmark's tables");
        }
    }

    fn read_tables(
        &self,
        benchmark: &Benchmark,
        kinds: &[TableKind],
    ) -> Option<Vec<BenchmarkTable>> {
        let digest = BenchmarkDigest(benchmark.get_digest());
        let max_length = BenchmarkTable::MAX_ENCODED_LENGTH as u64;
        let read_file = |&kind| read_bounded(&self.get_table_path(digest, kind), max_length).ok();
        let files: Vec<_> = kinds.iter().map(read_file).collect::<Option<_>>()?;
        let encodings: Vec<_> =
            kinds.iter().copied().zip(files.iter().map(Vec::as_slice)).collect();
        run_at_current_priority(THREAD_NAME, || BenchmarkTable::decode_many(benchmark, &encodings))
            .inspect_err(|error| tracing::warn!(%digest, %error, "a stored table is damaged"))
            .ok()
    }

    /// Writes the codes last, so that their file marks a complete set.
    fn write_tables(
        &self,
        digest: BenchmarkDigest,
        tables: Vec<&BenchmarkTable>,
    ) -> io::Result<()> {
        // A holdout that was pruned meanwhile must leave no tables.
        let _guard = self.import_lock.lock();
        if !self.contains_benchmark(digest) {
            return Ok(());
        }
        create_directory(&self.get_table_directory(digest), Access::OwnerOnly)?;
        tables.iter().rev().try_for_each(|table| {
            let path = self.get_table_path(digest, table.get_kind());
            write_atomically(&path, &table.encode(), Access::OwnerOnly, IfExists::Replace)
                .map_err(io::Error::other)
        })
    }
}
