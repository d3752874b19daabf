//! Downloads records and transactions in bulk, as fast as the link and the validators allow. See
//! `journal/record-indexes.md`.

use std::ops::{Range, RangeInclusive};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::stream::{self, FuturesOrdered};
use futures::{Stream, StreamExt, TryStreamExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use zkpot_api::{EntrySelection, MAX_INDEX_COUNT, TRANSACTION_PAGE_LENGTH};
use zkpot_ledger::{Ed25519, FinalRecord, Record, Round, Transaction, TransactionId};

use crate::query::BULK_HEDGE_DELAY;
use crate::read_error::check_answer;
use crate::round_source::RoundSource;
use crate::tasks::{spawn_blocking_task, spawn_task};
use crate::{Endpoint, LedgerReader, ReadError, RequestError};

/// Full pages in this many requests fill 1 Gbit/s at a round trip of 250 ms, and fit a validator's
/// budget for unsent responses.
const CONCURRENT_REQUEST_COUNT: usize = 48;
/// The records that are downloaded at once have about this many entries, or 45 MB.
const PREFETCHED_ENTRY_COUNT: usize = 200_000;
/// The transactions in the first page. Their sizes are not known before it.
const INITIAL_PAGE_LENGTH: usize = 2;
/// The bytes of each page after the first are low enough for a link of 10 Mbit/s.
const INITIAL_PAGE_SIZE: usize = 12 << 10;
/// Pages adapt so that each takes this much longer than the fastest one, which took a round trip.
const TARGET_QUEUE_TIME: Duration = Duration::from_millis(500);
/// A faulty validator can delay every page.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);
/// The hedge delay of a round's first page, for which a validator may have to decode its shards.
const RECONSTRUCTION_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// Consecutive rounds with this many transactions use one validator, because its connections have left
/// TCP's slow start. Smaller rounds are read many at once, and each may need a reconstruction.
const MIN_LARGE_ROUND_LENGTH: usize = 1_000;
/// The time after which large rounds get another random validator, so that a slow one has few of them.
const SOURCE_LIFETIME: Duration = Duration::from_secs(60);

/// The request slots that all rounds of one audit or export share, in the order of their requests.
#[derive(Debug)]
pub struct Downloader {
    reader: LedgerReader,
    request_slots: Arc<Semaphore>,
    page_sizer: Mutex<PageSizer>,
    /// The source of the last large round, and when the first of its predecessors was created.
    last_source: Mutex<Option<(Arc<RoundSource>, Instant)>>,
    /// Held while a round starts its pages, so that one round completes before the next.
    round_lock: tokio::sync::Mutex<()>,
}

impl Downloader {
    /// Creates a downloader that reads through `reader`.
    pub fn new(reader: LedgerReader) -> Self {
        let request_slots = Arc::new(Semaphore::new(CONCURRENT_REQUEST_COUNT));
        let (page_sizer, last_source, round_lock) = Default::default();
        Self { reader, request_slots, page_sizer, last_source, round_lock }
    }

    /// Yields the verified records of the final `rounds`, and downloads the next few meanwhile.
    pub fn stream_records(
        self: &Arc<Self>,
        rounds: RangeInclusive<Round>,
    ) -> impl Stream<Item = (Round, Result<FinalRecord, ReadError>)> + use<> {
        let bank_count = self.reader.get_chain().get_newest().banks.len().max(1);
        let round_count = (PREFETCHED_ENTRY_COUNT / bank_count).clamp(3, CONCURRENT_REQUEST_COUNT);
        let downloader = Arc::clone(self);
        let start_download = move |round| {
            let downloader = Arc::clone(&downloader);
            spawn_task(async move { (round, downloader.fetch_record(round).await) })
        };
        stream::iter(rounds).map(start_download).buffered(round_count)
    }

    async fn fetch_record(&self, round: Round) -> Result<FinalRecord, ReadError> {
        let _slot = self.acquire_slot().await;
        let hash = self.reader.fetch_record_hash(round).await?;
        Ok(self.reader.fetch_whole_record(round, hash).await?.into_inner())
    }

    /// Returns the authentic transactions of the selected entries of `record`, in their order.
    pub async fn fetch_transactions(
        self: &Arc<Self>,
        record: &Record,
        selection: EntrySelection,
    ) -> Result<Vec<Transaction>, ReadError> {
        let entries = selection.select_entries(record).into_iter();
        let ids: Vec<_> = entries.map(|entry| entry.header.compute_id()).collect();
        let (round, count) = (record.header.round, ids.len());
        if count == 0 {
            return Ok(Vec::new());
        }
        let hedge_delay = match selection {
            EntrySelection::NonSubmissions => BULK_HEDGE_DELAY,
            _ => RECONSTRUCTION_HEDGE_DELAY,
        };
        let source = self.create_source(count);
        let download = Arc::new(RoundDownload { round, selection, ids, source });
        let (slot, positions) = (self.acquire_slot().await, self.select_page(0..count));
        let start_time = Instant::now();
        let mut transactions = download.fetch_range(positions, hedge_delay).await?;
        self.lock_page_sizer().record_first_page(PageSample::new(&transactions, start_time));
        drop(slot);

        let (mut pages, guard) = (FuturesOrdered::new(), self.round_lock.lock().await);
        let mut remaining = transactions.len()..count;
        while !remaining.is_empty() {
            let (slot, positions) =
                (self.acquire_slot().await, self.select_page(remaining.clone()));
            let (downloader, download) = (Arc::clone(self), Arc::clone(&download));
            remaining.start = positions.end;
            pages.push_back(spawn_task(async move {
                let (_slot, start_time) = (slot, Instant::now());
                let page = download.fetch_range(positions, BULK_HEDGE_DELAY).await?;
                downloader.lock_page_sizer().record_page(PageSample::new(&page, start_time));
                Ok::<_, ReadError>(page)
            }));
        }
        drop(guard);
        transactions.extend(pages.try_concat().await?);
        Ok(transactions)
    }

    fn create_source(&self, transaction_count: usize) -> Arc<RoundSource> {
        let draw_source = || RoundSource::new(&self.reader.get_validators(), transaction_count);
        if transaction_count < MIN_LARGE_ROUND_LENGTH {
            return Arc::new(draw_source());
        }
        let mut last = self.last_source.lock().expect("the lock is never held across a panic");
        let (source, start_time) = match last.take() {
            Some((source, start_time)) if start_time.elapsed() < SOURCE_LIFETIME => {
                (source.create_successor(transaction_count), start_time)
            }
            _ => (draw_source(), Instant::now()),
        };
        Arc::clone(&last.insert((Arc::new(source), start_time)).0)
    }

    fn select_page(&self, remaining: Range<usize>) -> Range<usize> {
        remaining.start
            ..remaining.end.min(remaining.start + self.lock_page_sizer().get_page_length())
    }

    async fn acquire_slot(&self) -> OwnedSemaphorePermit {
        Arc::clone(&self.request_slots).acquire_owned().await.expect("the semaphore stays open")
    }

    fn lock_page_sizer(&self) -> MutexGuard<'_, PageSizer> {
        self.page_sizer.lock().expect("the lock is never held across a panic")
    }
}

/// A page that has arrived.
#[derive(Clone, Copy)]
struct PageSample {
    transaction_count: usize,
    size: usize,
    duration: Duration,
}

impl PageSample {
    fn new(page: &[Transaction], start_time: Instant) -> Self {
        let size = borsh::object_length(page).unwrap_or(TRANSACTION_PAGE_LENGTH);
        Self { transaction_count: page.len(), size, duration: start_time.elapsed() }
    }
}

/// Chooses the length of the next page.
#[derive(Debug)]
struct PageSizer {
    /// The bytes that a page should have.
    page_size: usize,
    /// The mean bytes of a transaction, in which recent pages count most. `None` before the first page.
    transaction_size: Option<usize>,
    round_trip: Duration,
}

impl Default for PageSizer {
    fn default() -> Self {
        Self { page_size: INITIAL_PAGE_SIZE, transaction_size: None, round_trip: MAX_ROUND_TRIP }
    }
}

impl PageSizer {
    fn get_page_length(&self) -> usize {
        let length = self.transaction_size.map(|size| self.page_size / size);
        length.unwrap_or(INITIAL_PAGE_LENGTH).clamp(1, MAX_INDEX_COUNT)
    }

    /// A round's first page may have waited for a reconstruction, so a long time says nothing.
    fn record_first_page(&mut self, PageSample { transaction_count, size, duration }: PageSample) {
        let mean_size = size.div_ceil(transaction_count);
        let previous_size = self.transaction_size.unwrap_or(mean_size);
        self.transaction_size = Some((3 * previous_size + mean_size) / 4);
        self.round_trip = self.round_trip.min(duration);
    }

    fn record_page(&mut self, sample: PageSample) {
        self.record_first_page(sample);
        let scale = (self.round_trip + TARGET_QUEUE_TIME).div_duration_f64(sample.duration);
        // The validator would split a page that exceeds its limit.
        let estimate =
            ((sample.size as f64 * scale) as usize).min(TRANSACTION_PAGE_LENGTH * 15 / 16);
        // A round's last page can be short, and says nothing about a longer one unless it was slow.
        self.page_size = match scale < 1.0 {
            true => self.page_size.min(estimate),
            false => self.page_size.max(estimate),
        };
    }
}

/// The selected transactions of one round.
struct RoundDownload {
    round: Round,
    selection: EntrySelection,
    ids: Vec<TransactionId>,
    source: Arc<RoundSource>,
}

impl RoundDownload {
    /// Returns the transactions at `positions` of the selection.
    async fn fetch_range(
        &self,
        mut positions: Range<usize>,
        hedge_delay: Duration,
    ) -> Result<Vec<Transaction>, ReadError> {
        let mut transactions = Vec::new();
        while !positions.is_empty() {
            let fetch = |endpoint| self.fetch_page(endpoint, positions.clone());
            let resource =
                format!("transaction {} of round {}", self.ids[positions.start], self.round);
            let page = self.source.query_pinned(resource, hedge_delay, fetch).await?;
            positions.start += page.len();
            transactions.extend(page);
        }
        Ok(transactions)
    }

    /// Returns the authentic transactions of a prefix of `positions` that is not empty.
    async fn fetch_page(
        &self,
        endpoint: Arc<Endpoint>,
        positions: Range<usize>,
    ) -> Result<Vec<Transaction>, RequestError> {
        let ids = self.ids[positions.clone()].to_vec();
        let page =
            endpoint.fetch_transactions(self.round, self.selection.build_query(positions)).await?;
        let check = spawn_blocking_task(move || {
            let is_authentic = (1..=ids.len()).contains(&page.len())
                && Transaction::are_authentic(&page, &ids[..page.len()], &Ed25519);
            check_answer(is_authentic, "another header, signature or proof").map(|()| page)
        });
        check.await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the share of the link that the pages use after eight round trips, and their duration.
    fn simulate_link(mbit_s: f64, round_trip_ms: u64, transaction_size: usize) -> (f64, Duration) {
        let (mut sizer, mut result) = (PageSizer::default(), Default::default());
        for _ in 0..8 {
            let transaction_count = sizer.get_page_length();
            let size = transaction_count * transaction_size;
            let transfer_seconds = (CONCURRENT_REQUEST_COUNT * size * 8) as f64 / mbit_s / 1e6;
            let duration =
                Duration::from_millis(round_trip_ms).max(Duration::from_secs_f64(transfer_seconds));
            sizer.record_page(PageSample { transaction_count, size, duration });
            result = (transfer_seconds / duration.as_secs_f64(), duration);
        }
        result
    }

    #[test]
    fn pages_fill_the_link_and_arrive_before_the_hedge_delay() {
        for mbit_s in [10.0, 100.0, 1_000.0] {
            for round_trip_ms in [1, 250, 400] {
                for transaction_size in [1_000, 17_000] {
                    let (share, duration) = simulate_link(mbit_s, round_trip_ms, transaction_size);
                    assert!(
                        share > 0.9 && duration < BULK_HEDGE_DELAY,
                        "{mbit_s} Mbit/s, {round_trip_ms} ms, {transaction_size} bytes: {share} in {duration:?}"
                    );
                }
            }
        }
    }
}
