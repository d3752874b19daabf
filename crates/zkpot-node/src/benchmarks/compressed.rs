//! The compressed files of the scheduled benchmarks, which all banks and peers download.
//!
//! Each is made once per process, on threads of low priority. It is a temporary file, so it needs no
//! repair and no format version.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tempfile::{NamedTempFile, TempPath};
use tokio::sync::watch;
use zkpot_api::{CompressedIndex, compress_file, is_compressible};
use zkpot_ledger::BenchmarkDigest;

use super::BenchmarkStore;
use super::reading::CheckedReader;
use crate::process::threads::{
    BACKGROUND_NICENESS, lower_thread_priority, run_at_current_priority,
};

const THREAD_NAME: &str = "benchmark-zstd";
/// A file that has left the schedule is kept this long after its last use, for running downloads.
const RETENTION: Duration = Duration::from_secs(60);
/// After this wait for a compression, a request gets the original.
const COMPRESSION_TIMEOUT: Duration = Duration::from_secs(15);

/// Dropping it deletes the file, which blocks.
pub(crate) struct CompressedFile {
    pub path: TempPath,
    pub index: CompressedIndex,
}

#[derive(Clone)]
enum Progress {
    Running,
    Incompressible,
    Finished(Arc<CompressedFile>),
}

struct Entry {
    /// Its sender is dropped while it is `Running` if the compression fails.
    progress: watch::Receiver<Progress>,
    last_use_time: Instant,
}

#[derive(Default)]
pub(super) struct CompressedFiles {
    entries: Mutex<BTreeMap<BenchmarkDigest, Entry>>,
    /// Held by the one compression that runs.
    compression_lock: Mutex<()>,
}

impl BenchmarkStore {
    /// Returns the compressed file of a benchmark that is stored, scheduled and compressible.
    pub async fn wait_for_compressed_file(
        self: &Arc<Self>,
        digest: BenchmarkDigest,
    ) -> Option<Arc<CompressedFile>> {
        let mut progress = self.follow_compression(digest)?;
        let end = progress.wait_for(|progress| !matches!(progress, Progress::Running));
        drop(tokio::time::timeout(COMPRESSION_TIMEOUT, end).await);
        self.find_compressed_file(digest)
    }

    /// Returns the compressed file of `digest` if it has been made. It does not block.
    pub(super) fn find_compressed_file(
        &self,
        digest: BenchmarkDigest,
    ) -> Option<Arc<CompressedFile>> {
        let mut entries = self.compressed_files.entries.lock();
        let entry = entries.get_mut(&digest)?;
        entry.last_use_time = Instant::now();
        match &*entry.progress.borrow() {
            Progress::Finished(file) => Some(Arc::clone(file)),
            _ => None,
        }
    }

    /// Compresses a stored and scheduled benchmark, unless that has been done. It does not block.
    pub(super) fn start_compression(self: &Arc<Self>, digest: BenchmarkDigest) {
        self.follow_compression(digest);
    }

    /// Blocks until the compression that runs, if any, has ended.
    pub(super) fn wait_for_running_compression(&self) {
        drop(self.compressed_files.compression_lock.lock());
    }

    /// Deletes the compressed files that nobody needs, and forgets the deleted and the failed ones, so that
    /// they are made again. It blocks.
    pub(super) fn remove_unused_compressed_files(&self) {
        let list_entry = |(digest, entry): (&BenchmarkDigest, &Entry)| {
            (*digest, entry.progress.clone(), entry.last_use_time)
        };
        let entries = Vec::from_iter(self.compressed_files.entries.lock().iter().map(list_entry));
        for (digest, receiver, last_use_time) in entries {
            let has_ended = receiver.has_changed().is_err();
            let progress = receiver.borrow().clone();
            let is_lost = match &progress {
                Progress::Running => has_ended,
                Progress::Incompressible => false,
                Progress::Finished(file) => !file.path.exists(),
            };
            let is_scheduled = self.inventory.borrow().scheduled.contains_key(&digest);
            if is_lost || !is_scheduled && last_use_time.elapsed() >= RETENTION {
                self.compressed_files.entries.lock().remove(&digest);
            }
        }
    }

    fn follow_compression(
        self: &Arc<Self>,
        digest: BenchmarkDigest,
    ) -> Option<watch::Receiver<Progress>> {
        let is_needed = self.inventory.borrow().scheduled.contains_key(&digest)
            && self.get_summary(digest).is_some();
        let mut entries = self.compressed_files.entries.lock();
        if is_needed && !entries.contains_key(&digest) {
            let ((sender, progress), store) = (watch::channel(Progress::Running), Arc::clone(self));
            entries.insert(digest, Entry { progress, last_use_time: Instant::now() });
            // The benchmark is served uncompressed after any failure, so the thread has no supervisor.
            let _ = std::thread::Builder::new().name(THREAD_NAME.into()).spawn(move || match store
                .compress_benchmark(digest)
            {
                Ok(progress) => drop(sender.send(progress)),
                Err(error) => tracing::warn!(%digest, %error, "cannot compress a benchmark"),
            });
        }
        entries.get(&digest).map(|entry| entry.progress.clone())
    }

    fn compress_benchmark(&self, digest: BenchmarkDigest) -> io::Result<Progress> {
        let original = File::open(self.get_path(digest))?;
        if !is_compressible(&original)? {
            return Ok(Progress::Incompressible);
        }
        lower_thread_priority(BACKGROUND_NICENESS);
        let (_guard, start_time) = (self.compressed_files.compression_lock.lock(), Instant::now());
        let length = original.metadata()?.len();
        self.check_disk_space(digest, length).map_err(io::Error::other)?;
        let (file, path) = NamedTempFile::new_in(self.create_staging_directory()?)?.into_parts();
        let mut writer = BufWriter::new(file);
        let compress = || compress_file(CheckedReader::new(original, length), length, &mut writer);
        let index = run_at_current_priority(THREAD_NAME, compress)?;
        writer.flush()?;
        let (compressed_length, duration_ms) =
            (index.get_compressed_length(), start_time.elapsed().as_millis());
        tracing::info!(%digest, length, compressed_length, duration_ms, "compressed a benchmark");
        Ok(Progress::Finished(Arc::new(CompressedFile { path, index })))
    }
}
