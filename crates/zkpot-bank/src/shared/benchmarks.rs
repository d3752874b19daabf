//! One copy of each benchmark and table, however many banks prove on it.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use zkpot_client::tasks::SingleFlight;
use zkpot_client::{Session, SessionError};
use zkpot_files::describe_io;
use zkpot_ledger::{BenchmarkDigest, Round};
use zkpot_model::Benchmark;
use zkpot_proof::{BenchmarkTable, TableKind};

use super::BlockingExecutor;

struct Entry {
    benchmark: Arc<Benchmark>,
    tables: BTreeMap<TableKind, Arc<BenchmarkTable>>,
    /// The last round for which it was loaded.
    last_round: Round,
}

/// The benchmarks that are being loaded, and those that an agent keeps between its rounds.
#[derive(Default)]
pub(crate) struct BenchmarkCache {
    /// Its threads are not those of the banks' steps, which would delay a download.
    executor: BlockingExecutor,
    entries: Mutex<BTreeMap<BenchmarkDigest, Entry>>,
    benchmark_loads: SingleFlight<BenchmarkDigest, Arc<Benchmark>, Arc<SessionError>>,
    table_loads: SingleFlight<(BenchmarkDigest, TableKind), Arc<BenchmarkTable>, ()>,
}

impl BenchmarkCache {
    /// Returns the benchmark with `digest`. With a `kept_round`, it stays in memory until
    /// [`Self::remove_unused`] names a later one.
    pub async fn load_benchmark(
        self: &Arc<Self>,
        session: &Arc<Session>,
        digest: BenchmarkDigest,
        kept_round: Option<Round>,
    ) -> Result<Arc<Benchmark>, SessionError> {
        if let Some(benchmark) = self.find_benchmark(digest, kept_round) {
            return Ok(benchmark);
        }
        let (cache, session) = (Arc::clone(self), Arc::clone(session));
        let load = async move {
            // Another load may have ended since the search above.
            if let Some(benchmark) = cache.find_benchmark(digest, kept_round) {
                return Ok(benchmark);
            }
            let benchmark = Arc::new(session.load_benchmark(digest).await?);
            if let Some(last_round) = kept_round {
                let (benchmark, tables) = (Arc::clone(&benchmark), BTreeMap::new());
                cache.lock_entries().insert(digest, Entry { benchmark, tables, last_round });
            }
            Ok(benchmark)
        };
        let load = self.executor.clone().run_future(load, || ());
        self.benchmark_loads.run_operation(digest, load).await.map_err(copy_error)
    }

    /// Returns the table of `kind`, or `None` if the schema of `benchmark` has none. It stays in memory
    /// as long as the benchmark.
    pub async fn load_table(
        self: &Arc<Self>,
        session: &Arc<Session>,
        benchmark: &Arc<Benchmark>,
        kind: TableKind,
    ) -> Option<Arc<BenchmarkTable>> {
        let digest = BenchmarkDigest(benchmark.get_digest());
        if let Some(table) = self.find_table(digest, kind) {
            return Some(table);
        }
        let (cache, session, benchmark) =
            (Arc::clone(self), Arc::clone(session), Arc::clone(benchmark));
        let load = async move {
            if let Some(table) = cache.find_table(digest, kind) {
                return Ok(table);
            }
            let table = Arc::new(session.load_table(&benchmark, kind).await.map_err(drop)?);
            if let Some(entry) = cache.lock_entries().get_mut(&digest) {
                entry.tables.insert(kind, Arc::clone(&table));
            }
            Ok(table)
        };
        let load = self.executor.clone().run_future(load, || ());
        self.table_loads.run_operation((digest, kind), load).await.ok()
    }

    /// Keeps only the benchmark with `digest`, and those that were loaded for `first_round` or later.
    pub fn remove_unused(&self, digest: BenchmarkDigest, first_round: Round) {
        self.lock_entries()
            .retain(|other, entry| *other == digest || entry.last_round >= first_round);
    }

    /// Returns whether any benchmark is being downloaded or read.
    pub fn is_loading(&self) -> bool {
        self.benchmark_loads.is_running()
    }

    /// Returns the bytes of the rows of the largest benchmark in memory, if there is any.
    pub fn find_max_length(&self) -> Option<u64> {
        let get_length = |Entry { benchmark, .. }: &Entry| {
            size_of_val(benchmark.get_features()) + size_of_val(benchmark.get_fractions())
        };
        self.lock_entries().values().map(get_length).max().map(|length| length as u64)
    }

    fn find_benchmark(
        &self,
        digest: BenchmarkDigest,
        round: Option<Round>,
    ) -> Option<Arc<Benchmark>> {
        let mut entries = self.lock_entries();
        let entry = entries.get_mut(&digest)?;
        entry.last_round = entry.last_round.max(round.unwrap_or(0));
        Some(Arc::clone(&entry.benchmark))
    }

    fn find_table(&self, digest: BenchmarkDigest, kind: TableKind) -> Option<Arc<BenchmarkTable>> {
        self.lock_entries().get(&digest)?.tables.get(&kind).cloned()
    }

    fn lock_entries(&self) -> MutexGuard<'_, BTreeMap<BenchmarkDigest, Entry>> {
        self.entries.lock().expect("the lock is never held across a panic")
    }
}

/// Returns an `error` of [`Session::load_benchmark`] for one of the callers that share it.
fn copy_error(error: Arc<SessionError>) -> SessionError {
    Arc::try_unwrap(error).unwrap_or_else(|error| match &*error {
        SessionError::Read(error) => error.clone().into(),
        SessionError::File(error) => {
            describe_io(&error.path)(io::Error::other(error.kind.to_string())).into()
        }
        error => describe_io("benchmark".as_ref())(io::Error::other(error.to_string())).into(),
    })
}
