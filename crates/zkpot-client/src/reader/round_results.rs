//! The results of all banks of a process, from one wait and one record per round.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use zkpot_ledger::{
    FinalHeader, FinalRecord, InclusionProof, MerkleTree, Round, TransactionId, Verified,
};

use super::LedgerReader;
use crate::ReadError;

/// The records of this many rounds before the open one are shared. Few banks read an older one at the
/// same time, so each reads only its entry.
const SHARED_ROUND_COUNT: usize = 3;

/// A verified record, which proves each of its entries without a request or a signature check.
#[derive(Debug)]
pub struct RoundResults {
    record: Verified<FinalRecord>,
    tree: OnceLock<MerkleTree>,
}

impl RoundResults {
    /// Returns the record.
    pub fn get_record(&self) -> &Verified<FinalRecord> {
        &self.record
    }

    /// Returns the entry of `id`, or `None` if the record has none.
    pub fn prove_inclusion(&self, id: TransactionId) -> Option<Verified<InclusionProof>> {
        self.record.prove_verified_inclusion(id, &self.tree)
    }
}

/// What the clones of a reader from [`LedgerReader::share_results`] have in common.
#[derive(Debug, Default)]
pub(super) struct SharedResults {
    waits: SharedReads<Verified<FinalHeader>>,
    downloads: SharedReads<Arc<RoundResults>>,
    records: Mutex<BTreeMap<Round, Arc<RoundResults>>>,
}

impl LedgerReader {
    /// Returns a reader for a process that hosts many banks. All calls of [`Self::wait_for_round`],
    /// [`Self::wait_for_result`], [`Self::fetch_result`] and [`Self::fetch_inclusion_proof`] on its
    /// clones share one wait and, for the last three rounds, one download of the record.
    #[must_use]
    pub fn share_results(&self) -> Self {
        Self {
            shared_results: Some(self.shared_results.clone().unwrap_or_default()),
            ..self.clone()
        }
    }

    /// Waits, without a timeout, until `round` is final, and returns all of its results.
    pub async fn wait_for_record(&self, round: Round) -> Result<Arc<RoundResults>, ReadError> {
        self.wait_for_round(round).await?;
        match &self.shared_results {
            Some(shared) => shared.fetch_results(self, round).await,
            None => self.download_results(round).await,
        }
    }

    /// Returns the results of the final `round`, or `None` if this reader does not share them.
    pub(super) async fn fetch_shared_results(
        &self,
        round: Round,
    ) -> Result<Option<Arc<RoundResults>>, ReadError> {
        match &self.shared_results {
            Some(shared)
                if self.get_open_round().saturating_sub(round) <= SHARED_ROUND_COUNT as Round =>
            {
                shared.fetch_results(self, round).await.map(Some)
            }
            _ => Ok(None),
        }
    }

    async fn download_results(&self, round: Round) -> Result<Arc<RoundResults>, ReadError> {
        let record = self.fetch_whole_record(round, self.fetch_record_hash(round).await?).await?;
        Ok(Arc::new(RoundResults { record, tree: OnceLock::new() }))
    }

    /// A shared read must not own the [`SharedResults`] that refer to it.
    fn to_unshared(&self) -> Self {
        Self { shared_results: None, ..self.clone() }
    }
}

impl SharedResults {
    pub async fn wait_for_round(
        &self,
        reader: &LedgerReader,
        round: Round,
    ) -> Result<Verified<FinalHeader>, ReadError> {
        let reader = reader.to_unshared();
        self.waits.join_read(round, || async move { reader.poll_header(round).await }.boxed()).await
    }

    async fn fetch_results(
        &self,
        reader: &LedgerReader,
        round: Round,
    ) -> Result<Arc<RoundResults>, ReadError> {
        let cached = lock_map(&self.records).get(&round).cloned();
        // A provisional hash may have been replaced since the download.
        if let Some(results) = cached
            && reader.fetch_record_hash(round).await? == results.record.record.header.compute_hash()
        {
            return Ok(results);
        }
        let reader = reader.to_unshared();
        let download = || async move { reader.download_results(round).await }.boxed();
        let results = self.downloads.join_read(round, download).await?;
        let mut records = lock_map(&self.records);
        records.insert(round, Arc::clone(&results));
        if records.len() > SHARED_ROUND_COUNT {
            records.pop_first();
        }
        Ok(results)
    }
}

type Read<T> = BoxFuture<'static, Result<T, ReadError>>;

/// At most one read per round. It continues while any caller awaits it, and all get its result.
struct SharedReads<T>(Mutex<BTreeMap<Round, WeakShared<Read<T>>>>);

impl<T: Clone> SharedReads<T> {
    async fn join_read(
        &self,
        round: Round,
        start: impl FnOnce() -> Read<T>,
    ) -> Result<T, ReadError> {
        let read = {
            let mut reads = lock_map(&self.0);
            // A failed read is not reused, although its callers may not all have run yet.
            reads.retain(|_, read| {
                read.upgrade().is_some_and(|read| !matches!(read.peek(), Some(Err(_))))
            });
            reads.get(&round).and_then(WeakShared::upgrade).unwrap_or_else(|| {
                let read = start().shared();
                reads.extend(read.downgrade().map(|weak| (round, weak)));
                read
            })
        };
        read.await
    }
}

impl<T> Default for SharedReads<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> std::fmt::Debug for SharedReads<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(lock_map(&self.0).keys()).finish()
    }
}

fn lock_map<T>(map: &Mutex<T>) -> MutexGuard<'_, T> {
    map.lock().expect("the lock is never held across a panic")
}
