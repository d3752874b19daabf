//! The results of all banks of a process, from one wait and one record per round.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use zkpot_ledger::{
    FinalHeader, FinalRecord, InclusionProof, MerkleTree, Round, TransactionId, Verified,
};

use super::LedgerReader;
use crate::ReadError;
use crate::tasks::SingleFlight;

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
    waits: SingleFlight<Round, Verified<FinalHeader>, ReadError>,
    headers: SingleFlight<Round, Verified<FinalHeader>, ReadError>,
    downloads: SingleFlight<Round, Arc<RoundResults>, ReadError>,
    records: Mutex<BTreeMap<Round, Arc<RoundResults>>>,
}

impl LedgerReader {
    /// Returns a reader for a process that hosts many banks. All calls of [`Self::wait_for_round`],
    /// [`Self::wait_for_result`], [`Self::fetch_result`] and [`Self::fetch_inclusion_proof`] on its
    /// clones share one wait and, for the last three rounds, one download of the record. Concurrent calls of
    /// [`Self::fetch_header`] share one read.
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

    /// Returns whether all calls for results of `round` share one download of its record.
    pub fn shares_round(&self, round: Round) -> bool {
        self.shared_results.is_some()
            && self.get_open_round().saturating_sub(round) <= SHARED_ROUND_COUNT as Round
    }

    /// Returns the results of the final `round`, or `None` if this reader does not share them.
    pub(super) async fn fetch_shared_results(
        &self,
        round: Round,
    ) -> Result<Option<Arc<RoundResults>>, ReadError> {
        match &self.shared_results {
            Some(shared) if self.shares_round(round) => {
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
        self.waits
            .run_operation(round, Box::pin(async move { reader.poll_header(round).await }))
            .await
    }

    pub async fn fetch_header(
        &self,
        reader: &LedgerReader,
        round: Round,
    ) -> Result<Verified<FinalHeader>, ReadError> {
        if let Some(header) = reader.records.find_recent_header(round) {
            return Ok(header);
        }
        let reader = reader.to_unshared();
        let download = Box::pin(async move { reader.download_header(round).await });
        self.headers.run_operation(round, download).await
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
        let download = Box::pin(async move { reader.download_results(round).await });
        let results = self.downloads.run_operation(round, download).await?;
        let mut records = lock_map(&self.records);
        records.insert(round, Arc::clone(&results));
        if records.len() > SHARED_ROUND_COUNT {
            records.pop_first();
        }
        Ok(results)
    }
}

fn lock_map<T>(map: &Mutex<T>) -> MutexGuard<'_, T> {
    map.lock().expect("the lock is never held across a panic")
}
