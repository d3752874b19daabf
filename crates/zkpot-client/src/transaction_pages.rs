//! Downloads records and transactions in bulk, as fast as the link and the validators allow.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use futures::stream::FuturesOrdered;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use zkpot_api::TransactionQuery;
use zkpot_ledger::{Ed25519, FinalRecord, Record, Round, Transaction, TransactionId};

use crate::query::BULK_HEDGE_DELAY;
use crate::read_error::check_answer;
use crate::round_source::RoundSource;
use crate::tasks::{spawn_blocking_task, spawn_task};
use crate::{Endpoint, LedgerReader, ReadError, RequestError};

const CONCURRENT_REQUEST_COUNT: usize = 32;
/// The transactions per page start low enough for a link of 10 Mbit/s, and adapt so that a page
/// takes about half of [`BULK_HEDGE_DELAY`].
const INITIAL_PAGE_LENGTH: usize = 2;
const MAX_PAGE_LENGTH: usize = 64;
/// The hedge delay of a round's first page, for which a validator may have to decode its shards.
const RECONSTRUCTION_HEDGE_DELAY: Duration = Duration::from_secs(3);

/// The request slots that all rounds of one audit or export share, in the order of their requests.
#[derive(Debug)]
pub struct Downloader {
    reader: LedgerReader,
    request_slots: Arc<Semaphore>,
    page_length: AtomicUsize,
    /// Held while a round starts its pages, so that one round completes before the next.
    round_lock: tokio::sync::Mutex<()>,
}

impl Downloader {
    /// Creates a downloader that reads through `reader`.
    pub fn new(reader: LedgerReader) -> Self {
        let request_slots = Arc::new(Semaphore::new(CONCURRENT_REQUEST_COUNT));
        Self {
            reader,
            request_slots,
            page_length: INITIAL_PAGE_LENGTH.into(),
            round_lock: Default::default(),
        }
    }

    /// Returns the verified record of the final `round`.
    pub async fn fetch_record(&self, round: Round) -> Result<FinalRecord, ReadError> {
        let _slot = self.acquire_slot().await;
        Ok(self.reader.fetch_record(round).await?.into_inner())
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
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let source = Arc::new(RoundSource::new(&self.reader.get_validators(), ids.len()));
        // The first page waits for any reconstruction, so its time says nothing about the link.
        let (slot, page_ids) = (self.acquire_slot().await, self.take_page_ids(&mut ids));
        let hedge_delay =
            if skip_submissions { BULK_HEDGE_DELAY } else { RECONSTRUCTION_HEDGE_DELAY };
        let start_time = Instant::now();
        let mut transactions = fetch_range(&source, round, query, &page_ids, hedge_delay).await?;
        self.page_length
            .fetch_max(estimate_page_length(page_ids.len(), start_time), Ordering::Relaxed);
        query.first_index += page_ids.len();
        drop(slot);

        let (mut pages, guard) = (FuturesOrdered::new(), self.round_lock.lock().await);
        while !ids.is_empty() {
            let (slot, page_ids) = (self.acquire_slot().await, self.take_page_ids(&mut ids));
            let (downloader, source, page_length) =
                (Arc::clone(self), Arc::clone(&source), page_ids.len());
            pages.push_back(spawn_task(async move {
                let (_slot, start_time) = (slot, Instant::now());
                let page = fetch_range(&source, round, query, &page_ids, BULK_HEDGE_DELAY).await?;
                downloader.adapt_page_length(page_length, start_time);
                Ok::<_, ReadError>(page)
            }));
            query.first_index += page_length;
        }
        drop(guard);
        transactions.extend(pages.try_concat().await?);
        Ok(transactions)
    }

    fn take_page_ids(&self, ids: &mut Vec<TransactionId>) -> Vec<TransactionId> {
        ids.drain(..self.page_length.load(Ordering::Relaxed).min(ids.len())).collect()
    }

    async fn acquire_slot(&self) -> OwnedSemaphorePermit {
        Arc::clone(&self.request_slots).acquire_owned().await.expect("the semaphore stays open")
    }

    fn adapt_page_length(&self, page_length: usize, start_time: Instant) {
        // A round's last page can be short, and says nothing about a longer one unless it was slow.
        match estimate_page_length(page_length, start_time) {
            estimate if estimate < page_length => {
                self.page_length.fetch_min(estimate, Ordering::Relaxed)
            }
            estimate => self.page_length.fetch_max(estimate, Ordering::Relaxed),
        };
    }
}

/// Returns the length that takes half of [`BULK_HEDGE_DELAY`], if `page_length` transactions have
/// taken the time since `start_time`.
fn estimate_page_length(page_length: usize, start_time: Instant) -> usize {
    let scale = (BULK_HEDGE_DELAY / 2).div_duration_f64(start_time.elapsed());
    ((page_length as f64 * scale) as usize).clamp(1, MAX_PAGE_LENGTH)
}

/// Returns the transactions `ids`, which start at `query.first_index`.
async fn fetch_range(
    source: &RoundSource,
    round: Round,
    query: TransactionQuery,
    ids: &[TransactionId],
    hedge_delay: Duration,
) -> Result<Vec<Transaction>, ReadError> {
    let mut transactions = Vec::new();
    while let remaining_ids @ [first_id, ..] = &ids[transactions.len()..] {
        let first_index = query.first_index + transactions.len();
        let query = TransactionQuery { first_index, limit: Some(remaining_ids.len()), ..query };
        let fetch = |endpoint| fetch_page(endpoint, round, query, remaining_ids.to_vec());
        let resource = format!("transaction {first_id} of round {round}");
        transactions.extend(source.query_pinned(resource, hedge_delay, fetch).await?);
    }
    Ok(transactions)
}

/// Returns the authentic transactions of a prefix of `ids` that is not empty.
async fn fetch_page(
    endpoint: Arc<Endpoint>,
    round: Round,
    query: TransactionQuery,
    ids: Vec<TransactionId>,
) -> Result<Vec<Transaction>, RequestError> {
    let page = endpoint.fetch_transactions(round, query).await?;
    let check = spawn_blocking_task(move || {
        let is_authentic = (1..=ids.len()).contains(&page.len())
            && page.iter().zip(ids).all(|(transaction, id)| transaction.is_authentic(id, &Ed25519));
        check_answer(is_authentic, "another header, signature or proof").map(|()| page)
    });
    check.await
}
