//! Restores pruned proofs and holdouts for the API, and keeps the last ones for their next pages.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Once, mpsc};

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use parking_lot::Mutex;
use tempfile::{NamedTempFile, TempPath};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use zkpot_api::{ApiError, ErrorCode, HistoryStatus};
use zkpot_archive::{Blob, BlobId};
use zkpot_ledger::{BenchmarkDigest, Round, Transaction, TransactionId};

use super::Archive;
use crate::NodeError;
use crate::intake::quota::Quota;
use crate::process::supervisor::Supervisor;
use crate::process::threads::{BACKGROUND_NICENESS, lower_thread_priority};

/// They wait for peers most of the time.
const THREAD_COUNT: usize = 4;
/// The limit for members, and that for other clients, each of whose connections has a quota.
const MAX_PENDING_COUNT: usize = 32;
const MAX_CACHED_COUNT: usize = 32;
/// The bytes of the cached values, apart from the two that were used last.
const MAX_CACHED_LENGTH: usize = 128 << 20;
const MIN_CACHED_COUNT: usize = 2;

/// All transactions of a round.
pub(crate) type RestoredTransactions = BTreeMap<TransactionId, Transaction>;

#[derive(Clone)]
enum Value {
    Transactions(Arc<RestoredTransactions>),
    /// A temporary file, which is removed with the last reference.
    Holdout(Arc<TempPath>),
}

/// A value and its length, once a thread has restored it. It is cancelled if that has failed.
type SharedValue = Shared<oneshot::Receiver<(Value, usize)>>;

struct Task {
    round: Round,
    blob_id: BlobId,
    sender: oneshot::Sender<(Value, usize)>,
    /// Counts against the client that has caused the task, even after it has disconnected.
    _slot: OwnedSemaphorePermit,
    _pending_slot: OwnedSemaphorePermit,
}

/// The API's and the repairer's handle of the archive. Its threads end when it is dropped.
pub(crate) struct ArchiveReader {
    archive: Arc<Archive>,
    tasks: mpsc::Sender<Task>,
    /// The most recently used entry is last.
    cache: Mutex<Vec<(BlobId, SharedValue)>>,
    pending_slots: PendingSlots,
}

/// Indexed by whether the client is a member, so that other clients cannot have a member refused.
struct PendingSlots([Arc<Semaphore>; 2]);

impl PendingSlots {
    fn new() -> Self {
        Self([(); 2].map(|()| Arc::new(Semaphore::new(MAX_PENDING_COUNT))))
    }

    fn try_acquire_slot(&self, is_member: bool) -> Result<OwnedSemaphorePermit, ApiError> {
        Arc::clone(&self.0[usize::from(is_member)]).try_acquire_owned().map_err(|_| {
            let message = format!("{MAX_PENDING_COUNT} reads of pruned rounds are already waiting");
            ApiError::new(ErrorCode::Overloaded, message)
        })
    }
}

impl ArchiveReader {
    pub(super) fn start(archive: Arc<Archive>, supervisor: &Supervisor) -> Result<Self, NodeError> {
        thread_local!(static LOWER_PRIORITY: Once = const { Once::new() });
        let thread_archive = Arc::clone(&archive);
        let tasks =
            supervisor.spawn_workers("archive-reader", THREAD_COUNT, move |task: Task| {
                LOWER_PRIORITY
                    .with(|once| once.call_once(|| lower_thread_priority(BACKGROUND_NICENESS)));
                let value = match task.blob_id {
                    BlobId::Proofs(round) => thread_archive
                        .decode_transactions(round)
                        .map(|(all, length)| (Value::Transactions(Arc::new(all)), length)),
                    BlobId::Holdout(digest) => thread_archive.restore_holdout(task.round, digest),
                };
                let _ = value.map(|value| task.sender.send(value));
            })?;
        Ok(Self { archive, tasks, cache: Mutex::default(), pending_slots: PendingSlots::new() })
    }

    /// Returns what this validator knows about the completeness of the history.
    pub fn get_status(&self) -> Option<HistoryStatus> {
        self.archive.build_status()
    }

    /// Limits the replica's `backfilled_round` to the rounds for which no file is awaited.
    pub fn compute_complete_round(&self, replica: &zkpot_consensus::Status) -> Round {
        self.archive.compute_complete_round(replica)
    }

    /// Returns whether the period of `round` has a pack, so that shards may restore it.
    pub fn has_pack(&self, round: Round) -> bool {
        self.archive.has_pack(round)
    }

    /// Returns the transactions of `round`, which has a pack.
    pub async fn restore_transactions(
        &self,
        round: Round,
        quota: &Quota,
    ) -> Result<Arc<RestoredTransactions>, ApiError> {
        match self.restore_value(round, BlobId::Proofs(round), quota).await? {
            Value::Transactions(transactions) => Ok(transactions),
            Value::Holdout(_) => unreachable!("the blob id determines the variant"),
        }
    }

    /// Returns a file with the holdout `digest`, on which the packed `round` has a proof.
    pub async fn restore_holdout(
        &self,
        round: Round,
        digest: BenchmarkDigest,
        quota: &Quota,
    ) -> Result<Arc<TempPath>, ApiError> {
        match self.restore_value(round, BlobId::Holdout(digest), quota).await? {
            Value::Holdout(path) => Ok(path),
            Value::Transactions(_) => unreachable!("the blob id determines the variant"),
        }
    }

    /// Decodes the transactions of `round` on the calling thread, if its period has a pack.
    pub fn decode_transactions(&self, round: Round) -> Option<RestoredTransactions> {
        let restored = self.has_pack(round).then(|| self.archive.decode_transactions(round))?;
        restored.map(|(transactions, _)| transactions)
    }

    /// Likewise decodes the benchmark `digest`, if it is a packed round's holdout, and stores it again.
    pub fn repair_holdout(&self, digest: BenchmarkDigest) -> Option<()> {
        self.archive.repair_holdout(digest)
    }

    /// Starts a scrub of the shards, because other data is damaged.
    pub fn request_scrub(&self) {
        self.archive.is_scrub_requested.store(true, Ordering::SeqCst);
    }

    /// Returns how often a shard has been found damaged.
    pub fn get_damage_count(&self) -> u64 {
        self.archive.shards.get_damage_count()
    }

    async fn restore_value(
        &self,
        round: Round,
        blob_id: BlobId,
        quota: &Quota,
    ) -> Result<Value, ApiError> {
        let cached = use_entry(&mut self.cache.lock(), blob_id);
        let shared = match cached {
            Some(shared) => shared,
            None => {
                let slot = quota.acquire_restore_slot().await;
                self.start_task(round, blob_id, slot, quota.member_key.is_some())?
            }
        };
        shared.await.map(|(value, _)| value).map_err(|_| {
            let message = format!(
                "round {round} is pruned, and this validator reaches too few of its shards; ask \
                 another"
            );
            ApiError::new(ErrorCode::Internal, message)
        })
    }

    fn start_task(
        &self,
        round: Round,
        blob_id: BlobId,
        slot: OwnedSemaphorePermit,
        is_member: bool,
    ) -> Result<SharedValue, ApiError> {
        let mut cache = self.cache.lock();
        if let Some(shared) = use_entry(&mut cache, blob_id) {
            return Ok(shared);
        }
        let _pending_slot = self.pending_slots.try_acquire_slot(is_member)?;
        let (sender, receiver) = oneshot::channel();
        // After a failure of the threads, the dropped task cancels the value.
        let _ = self.tasks.send(Task { round, blob_id, sender, _slot: slot, _pending_slot });
        let shared = receiver.shared();
        cache.push((blob_id, shared.clone()));
        Ok(shared)
    }
}

/// Returns the length of a restored value, `Some(None)` after a failure, or `None` if it is pending.
fn poll_value(shared: &SharedValue) -> Option<Option<usize>> {
    shared.clone().now_or_never().map(|result| result.ok().map(|(_, length)| length))
}

/// Evicts the failed and the least recently used entries, and returns that of `blob_id`.
fn use_entry(cache: &mut Vec<(BlobId, SharedValue)>, blob_id: BlobId) -> Option<SharedValue> {
    cache.sort_by_key(|(id, _)| *id == blob_id);
    let (mut count, mut total_length) = (0, 0);
    cache.reverse();
    cache.retain(|(_, shared)| match poll_value(shared) {
        None => true,
        Some(None) => false,
        Some(Some(length)) => {
            count += 1;
            total_length += if count > MIN_CACHED_COUNT { length } else { 0 };
            count <= MAX_CACHED_COUNT && total_length <= MAX_CACHED_LENGTH
        }
    });
    cache.reverse();
    cache.last().filter(|(id, _)| *id == blob_id).map(|(_, shared)| shared.clone())
}

impl Archive {
    pub(super) fn repair_holdout(&self, digest: BenchmarkDigest) -> Option<()> {
        let round = self.store.get_packs().find_holdout(digest).ok()??;
        let (_guard, period) = (self.holdout_lock.lock(), self.periods.find_period(round));
        let bytes = self.reconstruct_blob(period, &Blob::describe_holdout(digest))?;
        self.benchmarks.import_bytes(digest, None, &bytes).ok()
    }

    fn decode_transactions(&self, round: Round) -> Option<(RestoredTransactions, usize)> {
        let packed = self.store.read_packed_round(round).ok()??;
        let entries = &packed.record.record.entries;
        let (mut proofs, mut length) = (Vec::new(), borsh::object_length(&packed).ok()?);
        if entries.iter().any(|entry| entry.header.get_submission().is_some()) {
            let blob = Blob::describe_proofs(&packed.record.record);
            let bytes = self.reconstruct_blob(self.periods.find_period(round), &blob)?;
            (proofs, length) = (Blob::split_proofs(&bytes)?, length + bytes.len());
        }
        let mut proofs = proofs.into_iter();
        let transactions = entries.iter().enumerate().map(|(index, entry)| {
            let proof =
                entry.header.get_submission().map_or(Some(Bytes::new()), |_| proofs.next())?;
            Some((entry.header.compute_id(), packed.build_transaction(index, proof)))
        });
        Some((transactions.collect::<Option<_>>()?, length))
    }

    fn restore_holdout(&self, round: Round, digest: BenchmarkDigest) -> Option<(Value, usize)> {
        let (_guard, period) = (self.holdout_lock.lock(), self.periods.find_period(round));
        let bytes = self.reconstruct_blob(period, &Blob::describe_holdout(digest))?;
        let path = self
            .benchmarks
            .create_staging_directory()
            .and_then(NamedTempFile::new_in)
            .and_then(|mut file| file.write_all(&bytes).map(|()| file.into_temp_path()))
            .inspect_err(|error| tracing::error!(%error, "cannot write a restored holdout"));
        Some((Value::Holdout(Arc::new(path.ok()?)), bytes.len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_clients_cannot_take_the_pending_slots_of_members() {
        let slots = PendingSlots::new();
        let acquire_all = |is_member| {
            Vec::from_iter(std::iter::from_fn(|| slots.try_acquire_slot(is_member).ok()))
        };
        assert_eq!([false, true].map(acquire_all).map(|all| all.len()), [MAX_PENDING_COUNT; 2]);
    }
}
