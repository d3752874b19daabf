//! Keeps benchmarks from using the disk space that the log needs.
//!
//! A curator chooses their number and length, and a failed write to the log stops the validator. A
//! release needs a quorum that has stored the rows, so no release passes this limit.

use std::io;
use std::path::Path;

use zkpot_ledger::BenchmarkDigest;

use super::{BenchmarkStore, ImportError};

/// The free space that packs and shards leave to the log.
pub(crate) const SHARD_RESERVE: u64 = 256 << 20;
/// The same for a benchmark without which this validator cannot verify a round.
const NEEDED_RESERVE: u64 = 64 << 20;
/// Any other benchmark also leaves this much for each bank: its proofs of a day at 10 minutes a round.
const RESERVE_PER_BANK: u64 = 144 * (32 << 10);
const MAX_BANK_RESERVE: u64 = 4 << 30;

/// The bytes of a file system.
#[derive(Clone, Copy)]
pub(crate) struct DiskSpace {
    pub available_length: u64,
    total_length: u64,
}

impl DiskSpace {
    /// It blocks.
    pub fn read_from(path: &Path) -> io::Result<Self> {
        let disk = rustix::fs::statvfs(path)?;
        Ok(Self {
            available_length: disk.f_bavail.saturating_mul(disk.f_frsize),
            total_length: disk.f_blocks.saturating_mul(disk.f_frsize),
        })
    }

    /// A small disk keeps a fraction of its size instead.
    fn compute_reserve(self, is_needed: bool, bank_count: usize) -> u64 {
        if is_needed {
            return NEEDED_RESERVE.min(self.total_length / 16);
        }
        let bank_reserve = MAX_BANK_RESERVE.min(bank_count as u64 * RESERVE_PER_BANK);
        (SHARD_RESERVE + bank_reserve).min(self.total_length / 2)
    }
}

impl BenchmarkStore {
    /// Fails if `length` more bytes of the benchmark `digest` would use the reserve. Its download then
    /// pauses until the next check of the open rounds' data. It blocks.
    pub fn check_disk_space(
        &self,
        digest: BenchmarkDigest,
        length: u64,
    ) -> Result<(), ImportError> {
        let disk = (self.read_disk_space)(&self.staging_directory);
        // Some network file systems report no size.
        let Some(disk) = disk.ok().filter(|disk| disk.total_length > 0) else { return Ok(()) };
        let is_needed = self.inventory.borrow().is_needed(digest);
        let reserve = disk.compute_reserve(is_needed, self.inventory.borrow().bank_count);
        let available_length = disk.available_length;
        if available_length >= length.saturating_add(reserve) {
            return Ok(());
        }
        self.inventory.send_if_modified(|inventory| {
            inventory.postponed.insert(digest, is_needed) != Some(is_needed)
        });
        let error = ImportError::NoDiskSpace { length, available_length, reserve };
        tracing::warn!(%digest, %error, "cannot store a benchmark");
        Err(error)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::sync::Arc;

    use zkpot_files::FileFormat;
    use zkpot_proof::testing::{ValueDistribution, generate_benchmark};

    use super::*;
    use crate::SystemClock;
    use crate::benchmarks::Origin;
    use crate::intake::clock::Clock;
    use crate::intake::inbox::Inbox;
    use crate::process::supervisor::Supervisor;

    #[tokio::test]
    async fn only_a_benchmark_that_a_round_needs_may_use_the_reserve() {
        let directory = tempfile::tempdir().unwrap();
        let (inbox, _envelopes) = Inbox::new(Clock::new(Arc::new(SystemClock)));
        let store = BenchmarkStore::open(directory.path().into(), inbox, &Supervisor::default());
        let read_disk_space =
            |_: &Path| Ok(DiskSpace { available_length: SHARD_RESERVE, total_length: 1 << 40 });
        let store = Arc::new(BenchmarkStore { read_disk_space, ..store.unwrap() });
        let benchmark = generate_benchmark(3, 2, ValueDistribution::Uniform, 1);
        let digest = benchmark.get_digest().into();
        let import_benchmark = async || {
            let mut file = store.create_upload_file().unwrap();
            file.write_all(&benchmark.encode_file()).unwrap();
            store.import_upload(digest, Origin::Other, |_| Ok(None), file).await
        };
        assert!(matches!(import_benchmark().await, Err(ImportError::NoDiskSpace { .. })));
        assert!(store.list_stored().unwrap().is_empty());
        assert!(store.inventory.borrow().is_postponed(digest));

        store.require_benchmark(digest, 1);
        assert!(!store.inventory.borrow().is_postponed(digest));
        import_benchmark().await.unwrap();
        assert!(store.contains_benchmark(digest));
    }
}
