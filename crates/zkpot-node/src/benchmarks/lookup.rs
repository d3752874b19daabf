//! Answers questions about stored benchmarks on threads that must not wait for the file system.
//!
//! A network file system can hang in any call. So the consensus thread and the asynchronous tasks use
//! only the summaries in memory, or hand their question to a thread that may block.

use std::sync::{Arc, mpsc};

use zkpot_consensus::Event;
use zkpot_ledger::{BenchmarkDigest, Digest, Round, TransactionId};

use super::BenchmarkStore;
use super::schemas::read_preamble;
use crate::NodeError;

/// What is known of a benchmark whose file existed at the last look-up.
#[derive(Clone, Copy)]
pub(crate) struct FileSummary {
    pub schema_digest: Digest,
    pub row_count: usize,
    pub feature_count: usize,
}

/// A question of the consensus thread.
pub(crate) enum Lookup {
    /// Updates the summaries of the scheduled benchmarks.
    Schedule,
    /// Sends the verdict on this release of a benchmark.
    Release(TransactionId, BenchmarkDigest),
}

impl BenchmarkStore {
    /// Reads the summaries of the open rounds' benchmarks, and starts the thread, which runs until the
    /// result is dropped.
    pub fn start_lookups(self: &Arc<Self>) -> Result<mpsc::Sender<Lookup>, NodeError> {
        for digest in self.list_open() {
            self.read_summary(digest);
        }
        let store = Arc::clone(self);
        self.supervisor.spawn_workers("benchmark-lookup", 1, move |lookup| match lookup {
            Lookup::Schedule => {
                store.update_summaries();
                store.remove_unused_compressed_files();
            }
            Lookup::Release(id, digest) => store.send_verdict(id, digest),
        })
    }

    /// Runs `operation` on a thread that may block.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let store = Arc::clone(self);
        match tokio::task::spawn_blocking(move || operation(&store)).await {
            Ok(output) => output,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down.
            Err(_) => std::future::pending().await,
        }
    }

    /// Returns the summary of a scheduled benchmark that is known to be stored. It does not block.
    pub fn get_summary(&self, digest: BenchmarkDigest) -> Option<FileSummary> {
        let summary = self.summaries.lock().get(&digest).copied();
        summary.filter(|_| !self.inventory.borrow().unavailable.contains(&digest))
    }

    /// Returns the stored and scheduled benchmark with the most cells, and their number. It does not block.
    pub fn find_largest_scheduled(&self) -> Option<(BenchmarkDigest, u64)> {
        let summaries = self.summaries.lock();
        let counts =
            summaries.iter().map(|(digest, s)| (*digest, (s.row_count * s.feature_count) as u64));
        counts.max_by_key(|(_, cell_count)| *cell_count)
    }

    /// Like [`Self::is_usable`] as of the last look-up, for a scheduled benchmark. It does not block.
    pub fn is_known_usable(&self, digest: BenchmarkDigest, round: Round) -> bool {
        self.get_summary(digest)
            .is_some_and(|summary| self.is_schema_permitted(digest, round, summary.schema_digest))
    }

    /// Returns the summary of `digest`, from its file unless it is known.
    pub(super) fn read_summary(&self, digest: BenchmarkDigest) -> Option<FileSummary> {
        let known = self.summaries.lock().get(&digest).copied();
        known.or_else(|| {
            let summary = read_preamble(&self.get_path(digest)).ok()?.summary;
            Some(*self.summaries.lock().entry(digest).or_insert(summary))
        })
    }

    /// Notes the scheduled files that have appeared or been deleted, those of the open rounds first.
    pub(super) fn update_summaries(&self) {
        let open_digests = self.list_open();
        let scheduled = Vec::from_iter(self.inventory.borrow().scheduled.keys().copied());
        for &digest in open_digests.iter().chain(&scheduled) {
            let was_known = self.get_summary(digest).is_some();
            let is_stored = self.contains_benchmark(digest);
            if was_known && !is_stored {
                self.forget_file(digest);
            }
            let has_appeared = is_stored && !was_known && self.read_summary(digest).is_some();
            if has_appeared && self.list_open().contains(&digest) {
                self.inbox.send_event(Event::BenchmarkAvailable(digest));
            }
        }
    }

    /// Removes the summary of `digest`, unless an import has stored the file again.
    fn forget_file(&self, digest: BenchmarkDigest) {
        let _guard = self.import_lock.lock();
        if !self.contains_benchmark(digest) {
            self.summaries.lock().remove(&digest);
        }
    }
}
