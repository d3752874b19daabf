//! Decides which peer is asked for which items, and when (rule R13). It does no I/O, and its caller
//! verifies every item. See `journal/fetcher.md`.
//!
//! Each source has a window of bytes, which grows while its replies are prompt and shrinks once they
//! queue, so a faulty source changes only its own. The items of a request that is overdue are released to
//! other sources, but a late reply still counts. Replies need not name their request.

mod links;
mod queue;
mod source;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zkpot_ledger::PublicKey;

pub use self::queue::FetchQueue;
use self::source::{MIN_WINDOW, Request, Source};

/// A request asks for at most this many bytes, or for one item.
pub const MAX_REQUEST_LENGTH: usize = 1 << 20;
/// The bytes that are requested before the first reply, unless one item is longer.
const INITIAL_LENGTH: usize = 1 << 20;
/// So many sources share that, and may be asked at once. Slow replies lower the limit to the least.
const MAX_SOURCE_COUNT: usize = INITIAL_LENGTH / MIN_WINDOW;
const MIN_SOURCE_COUNT: usize = 4;
/// Slow replies lengthen the hedge delay by at most this factor.
const MAX_HEDGE_FACTOR: u32 = 16;

/// What one peer serves at once (rule R7).
#[derive(Clone, Copy, Debug)]
pub struct SourceLimits {
    /// The most items in one request.
    pub max_item_count: usize,
    /// The most requests without a reply.
    pub max_request_count: usize,
}

impl SourceLimits {
    /// One request for one item.
    pub const SINGLE: Self = Self { max_item_count: 1, max_request_count: 1 };
}

/// The durations by which a [`Fetcher`] judges its sources.
#[derive(Clone, Copy, Debug, Default)]
pub struct FetchTiming {
    /// The round trip to a quorum. A source with a longer one keeps the least window.
    pub round_trip: Duration,
    /// The least age at which a request is overdue.
    pub hedge_delay: Duration,
    /// A source that has failed is asked again this long, plus four round trips, after the failed
    /// request. It doubles with each of four further failures.
    pub retry_interval: Duration,
}

/// The items that await a reply which is not overdue.
#[derive(Debug)]
pub struct RequestedItems<K> {
    items: BTreeSet<K>,
    /// How many requests have ended, or become overdue, without all their items.
    release_count: u64,
}

impl<K: Ord> RequestedItems<K> {
    /// Returns whether `item` is among them.
    pub fn contains(&self, item: &K) -> bool {
        self.items.contains(item)
    }

    /// Returns their number.
    pub fn count_items(&self) -> usize {
        self.items.len()
    }

    fn release_request(&mut self, request: &mut Request<K>) {
        if !std::mem::replace(&mut request.is_released, true) {
            request.items.iter().for_each(|item| _ = self.items.remove(item));
            self.release_count += 1;
        }
    }
}

/// Schedules the requests for items of type `K`.
#[derive(Debug)]
pub struct Fetcher<K> {
    /// Sources of equal rank are asked in cyclic order from this key, so that validators differ.
    own_key: PublicKey,
    sources: BTreeMap<PublicKey, Source<K>>,
    requested: RequestedItems<K>,
    preferred_source: Option<PublicKey>,
    /// The estimated length of an item, in bytes.
    item_length: usize,
    /// The most sources with a request that is not overdue, and the least value of that limit.
    source_limit: usize,
    min_source_limit: usize,
    timing: FetchTiming,
    now: Duration,
}

impl<K: Ord + Copy> Fetcher<K> {
    /// `item_length` is the expected length of an item in bytes, until replies have measured it.
    pub fn new(own_key: PublicKey, item_length: usize) -> Self {
        let source_limit = (INITIAL_LENGTH / item_length.max(MIN_WINDOW)).max(1);
        Self {
            own_key,
            sources: BTreeMap::new(),
            requested: RequestedItems { items: BTreeSet::new(), release_count: 0 },
            preferred_source: None,
            item_length: item_length.max(1),
            source_limit,
            min_source_limit: source_limit.min(MIN_SOURCE_COUNT),
            timing: FetchTiming::default(),
            now: Duration::ZERO,
        }
    }

    /// Lets at least `count` sources be asked at once.
    pub fn with_source_count(self, count: usize) -> Self {
        Self { source_limit: count, min_source_limit: count, ..self }
    }

    /// Returns the items that need no further request at present.
    pub fn get_requested(&self) -> &RequestedItems<K> {
        &self.requested
    }

    /// Returns the estimated length of an item in bytes, which is at least 1.
    pub fn get_item_length(&self) -> usize {
        self.item_length
    }

    /// Returns whether `source` owes a reply with `item`, overdue or not.
    pub fn is_awaiting_item(&self, source: &PublicKey, item: &K) -> bool {
        self.iterate_requests(source).any(|request| request.items.contains(item))
    }

    /// Returns the first item of the last request to `source` that has no reply.
    pub fn find_awaited_item(&self, source: &PublicKey) -> Option<K> {
        self.iterate_requests(source).last().map(|request| request.items[0])
    }

    /// Returns whether `source` owes a reply that is overdue.
    pub fn is_overdue(&self, source: &PublicKey) -> bool {
        self.iterate_requests(source).any(|request| request.is_released)
    }

    /// Releases the items of the requests that are overdue at `now`. It precedes
    /// [`Self::poll_request`].
    pub fn advance_time(&mut self, now: Duration, timing: FetchTiming) {
        (self.now, self.timing) = (now, timing);
        if self.requested.items.is_empty() {
            return;
        }
        let hedge_delay = self.compute_hedge_delay();
        for source in self.sources.values_mut() {
            let mut last_sent_at = None;
            for request in source.requests.iter_mut().filter(|request| !request.is_released) {
                if now >= request.sent_at + hedge_delay {
                    self.requested.release_request(request);
                    last_sent_at = Some(request.sent_at);
                }
            }
            last_sent_at.inspect(|sent_at| source.record_timeout(*sent_at, timing));
        }
    }

    /// Returns when a request becomes overdue, or a failed source may be asked again.
    pub fn poll_timeout(&self) -> Duration {
        let requests = self.sources.values().flat_map(Source::iterate_timely_requests);
        let overdue_at = requests.map(|request| request.sent_at).min();
        let overdue_at = overdue_at.map(|sent_at| sent_at + self.compute_hedge_delay());
        let retry_times = self.sources.values().map(|source| source.retry_at);
        retry_times.filter(|time| *time > self.now).chain(overdue_at).min().unwrap_or(Duration::MAX)
    }

    /// Returns the next request to send, if one is due. `select_items` returns up to the given number of
    /// items that a source can serve and that are not requested.
    pub fn poll_request(
        &mut self,
        candidates: impl IntoIterator<Item = (PublicKey, SourceLimits)>,
        mut select_items: impl FnMut(PublicKey, usize, &RequestedItems<K>) -> Vec<K>,
    ) -> Option<(PublicKey, Vec<K>)> {
        let candidates = Vec::from_iter(candidates);
        let source_count = self.source_limit.min(candidates.len()).max(1);
        let untried = Source::new(INITIAL_LENGTH / source_count);
        let may_add_source = self.count_active_sources() < self.source_limit;
        let rank_candidate = |(key, limits): (PublicKey, SourceLimits)| {
            let source = self.sources.get(&key).unwrap_or(&untried);
            let is_preferred = Some(key) == self.preferred_source && source.failure_count == 0;
            // A source that is slow even with the least window makes room for another.
            let is_allowed =
                may_add_source || is_preferred || source.is_active() && !source.is_replaceable();
            (is_allowed && self.now >= source.retry_at).then_some(())?;
            let item_count = source.compute_request_size(self.item_length, limits)?;
            Some((Reverse(is_preferred), source.get_rank(), key <= self.own_key, key, item_count))
        };
        let mut ranked: Vec<_> = candidates.into_iter().filter_map(rank_candidate).collect();
        ranked.sort_unstable();
        let (key, items) = ranked.into_iter().find_map(|(.., key, item_count)| {
            Some((key, select_items(key, item_count, &self.requested))).filter(|r| !r.1.is_empty())
        })?;
        self.requested.items.extend(&items);
        let request = Request { items: items.clone(), sent_at: self.now, is_released: false };
        self.sources.entry(key).or_insert(untried).add_request(request);
        Some((key, items))
    }

    /// Handles a reply of `peer` whose valid `items` have `length` bytes. A reply with none is a failure.
    pub fn handle_reply(&mut self, peer: PublicKey, items: &[K], length: usize, now: Duration) {
        let is_at_source_limit = self.count_active_sources() >= self.source_limit;
        let Some(source) = self.sources.get_mut(&peer) else { return };
        let delivered = BTreeSet::from_iter(items);
        let is_window_used = source.is_window_used(self.item_length);
        let mut requests = source.take_answered_requests(&delivered);
        for request in &mut requests {
            let release_count = self.requested.release_count;
            self.requested.release_request(request);
            if request.items.iter().all(|item| delivered.contains(item)) {
                self.requested.release_count = release_count;
            }
        }
        let Some(request) = requests.first() else { return };
        if items.is_empty() {
            return source.record_failure(request.sent_at, self.timing);
        }
        self.item_length = (self.item_length + length / items.len()).div_ceil(2).max(1);
        // A faulty source could otherwise claim items promptly, and deliver one of them each time.
        let is_short = 2 * items.len() < request.items.len() && 2 * length < MAX_REQUEST_LENGTH;
        let latency = now.saturating_sub(request.sent_at);
        // Faulty sources have a first reply each, but a congested link also slows the later ones.
        let is_first_reply = source.last_latency.is_none();
        source.record_delivery(length, latency, is_short, is_window_used, self.timing);
        if source.is_replaceable() && !is_first_reply {
            self.source_limit = self.min_source_limit.max(self.source_limit - 1);
        } else if !source.is_slow && is_at_source_limit && self.source_limit < MAX_SOURCE_COUNT {
            self.source_limit += 1;
        }
    }

    /// Handles an invalid reply of `peer` to its request for `item`.
    pub fn record_failure(&mut self, peer: PublicKey, item: &K) {
        if let Some(source) = self.sources.get_mut(&peer)
            && let Some(index) = source.requests.iter().position(|each| each.items.contains(item))
        {
            let mut request = source.requests.remove(index);
            self.requested.release_request(&mut request);
            source.record_failure(request.sent_at, self.timing);
        }
    }

    /// Asks `peer` first and at once, also for the items that other sources were asked for.
    pub fn prefer_source(&mut self, peer: PublicKey) {
        self.preferred_source = Some(peer);
        for (key, source) in &mut self.sources {
            if *key == peer {
                (source.failure_count, source.retry_at) = (0, Duration::ZERO);
            } else {
                source.requests.iter_mut().for_each(|each| self.requested.release_request(each));
            }
        }
    }

    /// Ends the requests whose items are no longer needed, and counts no failure for them.
    pub fn cancel_requests(&mut self, is_obsolete: impl Fn(&K) -> bool) {
        for source in self.sources.values_mut() {
            let is_cancelled = |request: &mut Request<K>| request.items.iter().all(&is_obsolete);
            for mut request in source.requests.extract_if(.., is_cancelled) {
                self.requested.release_request(&mut request);
            }
        }
    }

    fn iterate_requests(&self, source: &PublicKey) -> impl Iterator<Item = &Request<K>> {
        self.sources.get(source).into_iter().flat_map(|source| &source.requests)
    }

    fn count_active_sources(&self) -> usize {
        self.sources.values().filter(|source| source.is_active()).count()
    }

    /// If even the fastest source is slow, the own link or CPU is the cause, and duplicates add to it.
    fn compute_hedge_delay(&self) -> Duration {
        let sources = self.sources.values().filter(|source| source.failure_count == 0);
        let min_latency = sources.filter_map(|source| source.last_latency).min();
        let FetchTiming { hedge_delay, .. } = self.timing;
        (2 * min_latency.unwrap_or_default()).clamp(hedge_delay, MAX_HEDGE_FACTOR * hedge_delay)
    }
}
