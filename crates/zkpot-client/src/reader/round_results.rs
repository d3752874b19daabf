//! The results of all banks of a process, from one wait and one record per round.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};

use futures::future::OptionFuture;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::sync::CancellationToken;
use zkpot_ledger::{
    FinalHeader, FinalRecord, InclusionProof, MerkleTree, Round, TransactionId, Verified,
};

use super::LedgerReader;
use crate::ReadError;
use crate::tasks::SingleFlight;

/// The records of this many rounds before the open one are shared, however few banks read them.
const RECENT_ROUND_COUNT: Round = 3;
/// An older record is shared once this many reads wait for it. Fewer read only their entries, because the
/// banks' registrations can be in thousands of rounds.
const MIN_SHARING_READ_COUNT: usize = 8;
/// The records in memory. The one that was used least recently is dropped.
const CACHED_RECORD_COUNT: usize = 6;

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

    fn get_round(&self) -> Round {
        self.record.record.header.round
    }

    /// Returns the entry of `id`, or `None` if the record has none.
    pub fn prove_inclusion(&self, id: TransactionId) -> Option<Verified<InclusionProof>> {
        self.record.prove_verified_inclusion(id, &self.tree)
    }
}

/// Where a read takes an entry from.
pub(super) enum EntrySource<'a> {
    Record(Arc<RoundResults>),
    /// The read holds any permit until it has the answer.
    Validator(Option<SemaphorePermit<'a>>),
}

/// What the clones of a reader from [`LedgerReader::share_results`] have in common.
#[derive(Debug)]
pub(super) struct SharedResults {
    waits: SingleFlight<Round, Verified<FinalHeader>, ReadError>,
    headers: SingleFlight<Round, Verified<FinalHeader>, ReadError>,
    downloads: SingleFlight<Round, Arc<RoundResults>, ReadError>,
    /// The most recently used one comes first.
    records: Mutex<VecDeque<Arc<RoundResults>>>,
    /// Each read of an older round holds that round's token, which is cancelled once its record is shared.
    demands: Mutex<BTreeMap<Round, Weak<CancellationToken>>>,
    /// Each read of an entry needs a connection, so they take turns.
    entry_permit: Semaphore,
    /// The same for [`LedgerReader::to_background`].
    background_entry_permit: Semaphore,
    /// Held during the download of an older record.
    download_permit: Arc<Semaphore>,
}

impl Default for SharedResults {
    fn default() -> Self {
        let (waits, headers, downloads, records, demands) = Default::default();
        Self {
            waits,
            headers,
            downloads,
            records,
            demands,
            entry_permit: Semaphore::new(1),
            background_entry_permit: Semaphore::new(1),
            download_permit: Semaphore::new(2).into(),
        }
    }
}

impl LedgerReader {
    /// Returns a reader for a process that hosts many banks. All calls of [`Self::wait_for_round`],
    /// [`Self::wait_for_result`], [`Self::fetch_result`] and [`Self::fetch_inclusion_proof`] on its
    /// clones share one wait, and one download of a record that is recent or that many of them need. Concurrent
    /// calls of [`Self::fetch_header`] share one read.
    #[must_use]
    pub fn share_results(&self) -> Self {
        Self {
            shared_results: Some(self.shared_results.clone().unwrap_or_default()),
            ..self.clone()
        }
    }

    /// Returns a clone for reads that no round waits for. They delay none of this reader's.
    #[must_use]
    pub fn to_background(&self) -> Self {
        Self { is_background: true, ..self.clone() }
    }

    /// Waits, without a timeout, until `round` is final, and returns all of its results.
    pub async fn wait_for_record(&self, round: Round) -> Result<Arc<RoundResults>, ReadError> {
        self.wait_for_round(round).await?;
        match &self.shared_results {
            Some(shared) => shared.fetch_results(self, round).await,
            None => self.download_results(round).await,
        }
    }

    fn is_recent_round(&self, round: Round) -> bool {
        self.get_open_round().saturating_sub(round) <= RECENT_ROUND_COUNT
    }

    /// Waits until a read of an entry of the final `round` has the shared record, or may ask a validator.
    pub(super) async fn choose_entry_source(
        &self,
        round: Round,
    ) -> Result<EntrySource<'_>, ReadError> {
        let Some(shared) = &self.shared_results else { return Ok(EntrySource::Validator(None)) };
        let demand = shared.add_demand(round);
        if !self.is_recent_round(round) && shared.find_results(round).is_none() {
            let permits = match self.is_background {
                true => &shared.background_entry_permit,
                false => &shared.entry_permit,
            };
            if let Some(permit) = demand.run_until_cancelled(permits.acquire()).await {
                return Ok(EntrySource::Validator(permit.ok()));
            }
        }
        shared.fetch_results(self, round).await.map(EntrySource::Record)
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

    /// Counts a read of `round` until the result is dropped.
    fn add_demand(&self, round: Round) -> Arc<CancellationToken> {
        let mut demands = lock_map(&self.demands);
        let demand = demands.get(&round).and_then(Weak::upgrade).unwrap_or_else(|| {
            let demand = Arc::default();
            demands.retain(|_, other| other.strong_count() > 0);
            demands.insert(round, Arc::downgrade(&demand));
            demand
        });
        if Arc::strong_count(&demand) >= MIN_SHARING_READ_COUNT {
            demand.cancel();
        }
        demand
    }

    fn find_results(&self, round: Round) -> Option<Arc<RoundResults>> {
        let mut records = lock_map(&self.records);
        let index = records.iter().position(|results| results.get_round() == round)?;
        records.make_contiguous()[..=index].rotate_right(1);
        records.front().cloned()
    }

    async fn fetch_results(
        &self,
        reader: &LedgerReader,
        round: Round,
    ) -> Result<Arc<RoundResults>, ReadError> {
        // A provisional hash may have been replaced since the download.
        if let Some(results) = self.find_results(round)
            && reader.fetch_record_hash(round).await? == results.record.record.header.compute_hash()
        {
            return Ok(results);
        }
        let permits = (!reader.is_recent_round(round)).then(|| Arc::clone(&self.download_permit));
        let reader = reader.to_unshared();
        let download = Box::pin(async move {
            let _permit = OptionFuture::from(permits.map(Semaphore::acquire_owned)).await;
            reader.download_results(round).await
        });
        let results = self.downloads.run_operation(round, download).await?;
        let mut records = lock_map(&self.records);
        records.retain(|other| other.get_round() != round);
        records.push_front(Arc::clone(&results));
        records.truncate(CACHED_RECORD_COUNT);
        Ok(results)
    }
}

fn lock_map<T>(map: &Mutex<T>) -> MutexGuard<'_, T> {
    map.lock().expect("the lock is never held across a panic")
}
