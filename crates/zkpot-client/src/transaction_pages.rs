//! Downloads records and transactions in bulk, as fast as the link and the validators allow.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use zkpot_api::TransactionQuery;
use zkpot_ledger::{Ed25519, FinalRecord, Record, Round, Transaction, TransactionId};

use crate::query::is_absence;
use crate::reads::{BULK_HEDGE_DELAY, check_answer};
use crate::tasks::{spawn_blocking_task, spawn_task};
use crate::{Client, Endpoint, ReadError, RequestError};

const CONCURRENT_REQUEST_COUNT: usize = 32;
/// The transactions per page start low enough for a link of 10 Mbit/s, and adapt so that a page
/// takes about half of [`BULK_HEDGE_DELAY`].
const INITIAL_PAGE_LENGTH: usize = 2;
const MAX_PAGE_LENGTH: usize = 64;
/// The requests that replace one page at a validator of release 0.1.
const CONCURRENT_SINGLE_REQUEST_COUNT: usize = 4;

/// The request slots that all rounds of one audit or export share, in the order of their requests.
#[derive(Debug)]
pub struct Downloader {
    client: Client,
    request_slots: Arc<Semaphore>,
    page_length: AtomicUsize,
    /// Held while a round starts its pages, so that one round completes before the next.
    round_lock: tokio::sync::Mutex<()>,
}

impl Downloader {
    /// Creates a downloader that reads through `client`.
    pub fn new(client: Client) -> Self {
        let request_slots = Arc::new(Semaphore::new(CONCURRENT_REQUEST_COUNT));
        Self {
            client,
            request_slots,
            page_length: INITIAL_PAGE_LENGTH.into(),
            round_lock: Default::default(),
        }
    }

    /// Returns the verified record of the final `round`.
    pub async fn fetch_record(&self, round: Round) -> Result<FinalRecord, ReadError> {
        let _slot = self.acquire_slot().await;
        Ok(self.client.fetch_record(round).await?.into_inner())
    }

    /// Returns the authentic transactions of `record`, in the order of its entries.
    pub async fn fetch_transactions(
        self: &Arc<Self>,
        record: &Record,
        skip_submissions: bool,
    ) -> Result<Vec<Transaction>, ReadError> {
        let (round, mut query) =
            (record.header.round, TransactionQuery { skip_submissions, ..Default::default() });
        let mut ids: Vec<_> = query.select_ids(record).collect();
        let (mut pages, guard) = (FuturesOrdered::new(), self.round_lock.lock().await);
        while !ids.is_empty() {
            let (slot, downloader) = (self.acquire_slot().await, Arc::clone(self));
            let page_length = self.page_length.load(Ordering::Relaxed).min(ids.len());
            let page_ids: Vec<_> = ids.drain(..page_length).collect();
            pages.push_back(spawn_task(async move {
                let _slot = slot;
                downloader.fetch_range(round, query, &page_ids).await
            }));
            query.first_index += page_length;
        }
        drop(guard);
        pages.try_concat().await
    }

    async fn acquire_slot(&self) -> OwnedSemaphorePermit {
        Arc::clone(&self.request_slots).acquire_owned().await.expect("the semaphore stays open")
    }

    /// Returns the transactions `ids`, which start at `query.first_index`.
    async fn fetch_range(
        &self,
        round: Round,
        query: TransactionQuery,
        ids: &[TransactionId],
    ) -> Result<Vec<Transaction>, ReadError> {
        let (start_time, mut transactions) = (Instant::now(), Vec::new());
        while let remaining_ids @ [first_id, ..] = &ids[transactions.len()..] {
            let first_index = query.first_index + transactions.len();
            let query = TransactionQuery { first_index, limit: Some(remaining_ids.len()), ..query };
            let fetch = |endpoint| fetch_page(endpoint, round, query, remaining_ids.to_vec());
            let resource = format!("transaction {first_id} of round {round}");
            transactions.extend(self.client.query_any(resource, BULK_HEDGE_DELAY, fetch).await?);
        }
        let scale = (BULK_HEDGE_DELAY / 2).div_duration_f64(start_time.elapsed());
        let page_length = (ids.len() as f64 * scale) as usize;
        // A round's last page can be short, and says nothing about a longer one unless it was slow.
        match scale < 1.0 {
            true => self.page_length.fetch_min(page_length.max(1), Ordering::Relaxed),
            false => {
                self.page_length.fetch_max(page_length.min(MAX_PAGE_LENGTH), Ordering::Relaxed)
            }
        };
        Ok(transactions)
    }
}

/// Returns the authentic transactions of a prefix of `ids` that is not empty.
async fn fetch_page(
    endpoint: Arc<Endpoint>,
    round: Round,
    query: TransactionQuery,
    ids: Vec<TransactionId>,
) -> Result<Vec<Transaction>, RequestError> {
    let page: Vec<_> = match endpoint.fetch_transactions(round, query).await {
        // Release 0.1 lacks that route.
        Err(error) if is_absence(&error) => {
            let requests =
                stream::iter(ids.clone()).map(|id| endpoint.fetch_transaction(round, id));
            requests.buffered(CONCURRENT_SINGLE_REQUEST_COUNT).try_collect().await?
        }
        result => result?,
    };
    let check = spawn_blocking_task(move || {
        let is_authentic = (1..=ids.len()).contains(&page.len())
            && page.iter().zip(ids).all(|(transaction, id)| transaction.is_authentic(id, &Ed25519));
        check_answer(is_authentic, "another header, signature or proof").map(|()| page)
    });
    check.await
}
