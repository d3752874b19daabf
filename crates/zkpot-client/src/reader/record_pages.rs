//! Reads a large record from many validators at once, one page from each.
//!
//! TCP's slow start needs eight round trips for a record of 12,000 entries on one connection, and two or
//! three for a page. See `journal/following-edits.md`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, try_join};
use futures::stream::FuturesUnordered;
use tokio::time::Instant;
use zkpot_ledger::{
    ConfigurationChain, Ed25519, FinalHeader, FinalRecord, RECORD_BLOCK_LENGTH, Record, Round,
    Verified,
};

use super::LedgerReader;
use crate::endpoint::Responsiveness;
use crate::query::{HEDGE_DELAY, receive_until};
use crate::{Endpoint, ReadError, RequestError};

/// A record with fewer entries has under 250 KB, and is read in one request.
const MIN_PAGED_ENTRY_COUNT: usize = 1_000;
/// A shorter page saves no round trip.
const MIN_PAGE_LENGTH: usize = 2 * RECORD_BLOCK_LENGTH;

impl LedgerReader {
    /// Like [`Self::fetch_record`], in as few round trips as possible. It involves every validator, so it
    /// is for a read that a person waits for.
    pub async fn fetch_record_in_parallel(
        &self,
        round: Round,
    ) -> Result<Verified<FinalRecord>, ReadError> {
        self.get_chain().get_committee(round)?;
        if self.get_configuration(round).banks.len() < MIN_PAGED_ENTRY_COUNT {
            return self.fetch_record(round).await;
        }
        let is_linkable = || self.get_newest_record().is_some_and(|newest| newest.round >= round);
        if !is_linkable() {
            self.fetch_latest_header().await?;
        }
        if !is_linkable() {
            return self.fetch_record(round).await;
        }
        let fetch_unlinked_record = async {
            let header = match self.records.find_recent_header(round) {
                Some(header) => Some(header),
                None => self.records.fetch_certified_header(round).await.ok(),
            };
            let Some(header) = header else { return Ok(None) };
            Ok(self.download_record(header.into_inner()).await)
        };
        match try_join(self.fetch_record_hash(round), fetch_unlinked_record).await? {
            (hash, Some(record)) if record.certificate.claim.record_hash == hash => Ok(record),
            (hash, _) => self.fetch_whole_record(round, hash).await,
        }
    }

    /// Returns the record of a certified header, or `None` if it is small or no validator serves pages,
    /// as those up to release 0.4 do not.
    pub(super) async fn download_record(
        &self,
        FinalHeader { header, certificate }: FinalHeader,
    ) -> Option<Verified<FinalRecord>> {
        let entry_count = header.entry_count as usize;
        (entry_count >= MIN_PAGED_ENTRY_COUNT).then_some(())?;
        let endpoints = &self.get_validators().order_endpoints();
        // The others have no open connection, and may be down.
        let is_responsive =
            |endpoint: &&Arc<Endpoint>| endpoint.get_responsiveness() < Responsiveness::Unknown;
        let pages = split_entries(entry_count, endpoints.iter().filter(is_responsive).count());
        let fetch_page = async |source_index: usize, page_index: usize| {
            let (endpoint, indexes) = (&endpoints[source_index], &pages[page_index]);
            let page = endpoint.fetch_entry_page(header.round, indexes.clone()).await?;
            page.verify_entries(&header, indexes.clone()).map_err(RequestError::from_invalid)
        };
        let download = download_pages(pages.len(), endpoints.len(), &fetch_page);
        let (pages, configuration) = join(download, self.fetch_header_configuration(&header)).await;
        let record = Record { header, entries: pages?.into_iter().flatten().collect() };
        let chain = ConfigurationChain::new(configuration.ok()?, &Ed25519);
        chain.verify_record(FinalRecord { record, certificate }).ok()
    }
}

/// Returns at most `source_count` ranges of whole blocks, but at least one.
fn split_entries(entry_count: usize, source_count: usize) -> Vec<Range<usize>> {
    let length = entry_count.div_ceil(source_count.max(1)).max(MIN_PAGE_LENGTH);
    let length = length.next_multiple_of(RECORD_BLOCK_LENGTH);
    (0..entry_count).step_by(length).map(|start| start..entry_count.min(start + length)).collect()
}

/// Returns all pages, or `None` once each source has failed. Page i is first requested from source i.
///
/// A client cannot tell a faulty source from a busy one, so it abandons no request. A missing page is
/// requested again once it has taken half as long again as the median page, from a source that has finished.
async fn download_pages<T, F: Future<Output = Result<T, RequestError>>>(
    page_count: usize,
    source_count: usize,
    fetch_page: impl Fn(usize, usize) -> F,
) -> Option<Vec<T>> {
    let start_time = Instant::now();
    // For each missing page, its requests that have not failed, and when the last one started.
    let mut missing = BTreeMap::from_iter((0..page_count).map(|index| (index, (0, start_time))));
    let (mut idle_sources, mut unused_sources) = (VecDeque::new(), 0..source_count);
    let (mut requests, mut pages, mut hedge_delay) =
        (FuturesUnordered::new(), BTreeMap::new(), None::<Duration>);
    while !missing.is_empty() {
        let get_due_time = |(&index, &(count, time)): (&usize, &(u32, Instant))| match count {
            0 => Some((start_time, index)),
            _ => Some((time + hedge_delay? * count, index)),
        };
        let has_source = !(idle_sources.is_empty() && unused_sources.is_empty());
        let next = missing.iter().filter_map(get_due_time).min().filter(|_| has_source);
        if let Some((_, index)) = next.filter(|(time, _)| *time <= Instant::now()) {
            let source = idle_sources.pop_front().or_else(|| unused_sources.next())?;
            missing.entry(index).and_modify(|entry| *entry = (entry.0 + 1, Instant::now()));
            requests.push(fetch_page(source, index).map(move |result| (source, index, result)));
            continue;
        }
        (!requests.is_empty()).then_some(())?;
        match receive_until(&mut requests, next.map(|(time, _)| time)).await {
            Some((source, index, Ok(page))) => {
                idle_sources.push_back(source);
                missing.remove(&index);
                pages.insert(index, page);
                if missing.len() <= pages.len() {
                    hedge_delay = hedge_delay.or(Some(start_time.elapsed() * 3 / 2 + HEDGE_DELAY));
                }
            }
            Some((_, index, Err(_))) => _ = missing.entry(index).and_modify(|entry| entry.0 -= 1),
            None => {}
        }
    }
    Some(pages.into_values().collect())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const PAGE_TIME: Duration = Duration::from_millis(750);

    /// Returns the time and the request count of 67 pages from 100 sources. `get_fault` returns how long
    /// a faulty source takes to fail.
    async fn measure_download(
        get_fault: impl Fn(usize) -> Option<Duration>,
    ) -> Option<(Duration, usize)> {
        let (start_time, request_count) = (Instant::now(), Cell::new(0));
        let fetch_page = |source, page_index| {
            request_count.set(request_count.get() + 1);
            let fault = get_fault(source);
            async move {
                tokio::time::sleep(fault.unwrap_or(PAGE_TIME)).await;
                fault.map_or(Ok(page_index), |_| Err(RequestError::from_invalid("a wrong page")))
            }
        };
        assert_eq!(download_pages(67, 100, fetch_page).await?, Vec::from_iter(0..67));
        Some((start_time.elapsed(), request_count.get()))
    }

    #[tokio::test(start_paused = true)]
    async fn correct_sources_supply_each_page_once() {
        assert_eq!(measure_download(|_| None).await, Some((PAGE_TIME, 67)));
    }

    #[tokio::test(start_paused = true)]
    async fn faulty_sources_cost_one_more_request_each() {
        for fault_time in [Duration::ZERO, PAGE_TIME, Duration::from_secs(3_600)] {
            let get_fault = |source| (source < 33).then_some(fault_time);
            let (time, request_count) = measure_download(get_fault).await.unwrap();
            assert!(time < 3 * PAGE_TIME && request_count == 100, "{time:?}, {request_count}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_correct_source_suffices_and_none_fails() {
        let get_fault = |source| (source != 99).then_some(Duration::ZERO);
        assert!(measure_download(get_fault).await.is_some());
        assert_eq!(measure_download(|_| Some(PAGE_TIME)).await, None);
    }
}
