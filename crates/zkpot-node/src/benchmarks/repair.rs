//! Finds damaged and deleted benchmark files, and fetches them again.

use std::sync::atomic::Ordering;
use std::{fs, io};

use zkpot_ledger::BenchmarkDigest;
use zkpot_storage::{StorageError, is_transient};

use super::reading::verify_checksum;
use super::{BenchmarkStore, list_digests};

impl BenchmarkStore {
    /// Returns the benchmarks that have a file, which may be damaged.
    pub fn list_stored(&self) -> Result<Vec<BenchmarkDigest>, StorageError> {
        let directory = self.inventory.borrow().directory.clone();
        Ok(list_digests(&directory)?)
    }

    /// Reads the file of `digest` even if it is cached, and returns its length if its checksum is right.
    /// Otherwise the benchmark is fetched again. Only a transient failure is an error.
    pub fn verify_file(&self, digest: BenchmarkDigest) -> Result<Option<u64>, StorageError> {
        self.verify_opened_file(digest, fs::File::open(self.get_path(digest)))
    }

    /// Like [`Self::verify_file`], but a missing file is no damage, because shards may have replaced it.
    pub fn verify_file_if_present(
        &self,
        digest: BenchmarkDigest,
    ) -> Result<Option<u64>, StorageError> {
        match fs::File::open(self.get_path(digest)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => self.verify_opened_file(digest, file),
        }
    }

    fn verify_opened_file(
        &self,
        digest: BenchmarkDigest,
        file: io::Result<fs::File>,
    ) -> Result<Option<u64>, StorageError> {
        if self.inventory.borrow().unavailable.contains(&digest) {
            return Ok(None);
        }
        match file.and_then(|file| verify_checksum(&file)) {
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

    /// Fetches the scheduled benchmarks whose files have been deleted, or have not fitted the disk.
    pub fn fetch_deleted_files(&self) -> io::Result<()> {
        self.create_staging_directory()?;
        self.update_summaries();
        self.inventory.send_modify(|inventory| inventory.postponed.clear());
        Ok(())
    }

    /// Makes a benchmark whose file is damaged count as missing, and fetches it.
    pub fn refetch_benchmark(&self, digest: BenchmarkDigest) {
        self.inventory.send_modify(|inventory| {
            inventory.unavailable.insert(digest);
            inventory.required.insert(digest);
            inventory.mark_historical(digest);
        });
    }
}
