//! Loads the verifiers of stored benchmarks.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use zkpot_files::FileFormat;
use zkpot_ledger::BenchmarkDigest;
use zkpot_model::Benchmark;
use zkpot_proof::Verifier;

use super::BenchmarkStore;
use crate::StorageError;

/// The pause after a transient failure of a load, which a waiting proof repeats at once.
const LOAD_RETRY_INTERVAL: Duration = Duration::from_millis(100);

impl BenchmarkStore {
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

    pub(super) fn read_or_fetch(&self, digest: BenchmarkDigest) -> Option<Benchmark> {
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
}
