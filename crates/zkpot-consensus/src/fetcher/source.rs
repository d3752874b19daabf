//! The window, the open requests and the failures of one source.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{FetchTiming, MAX_REQUEST_LENGTH, SourceLimits};
use crate::clock::Timeout;

/// The least window, and the least length of a request that has enough items.
pub(super) const MIN_WINDOW: usize = 64 << 10;
/// Linux's default buffers keep no more in flight on one connection.
const MAX_WINDOW: usize = 6 * MAX_REQUEST_LENGTH;
/// A window holds this many requests, so that their transfers and their checks overlap.
const REQUESTS_PER_WINDOW: usize = 6;
/// A reply is prompt if it has queued for at most this long, plus a quarter of a round trip.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(30);
/// The most requests that are remembered, including the overdue ones.
const MAX_STORED_REQUEST_COUNT: usize = 64;

#[derive(Debug)]
pub(super) struct Request<K> {
    /// At least one.
    pub items: Vec<K>,
    pub sent_at: Duration,
    /// Whether other sources may be asked for `items`.
    pub is_released: bool,
}

#[derive(Debug)]
pub(super) struct Source<K> {
    /// The requests without a reply, oldest first.
    pub requests: Vec<Request<K>>,
    /// The failures since its last delivery.
    pub failure_count: usize,
    /// It gets no request before this time.
    pub retry_at: Duration,
    /// Whether its last delivery was not prompt, or lacked most items.
    pub is_slow: bool,
    pub last_latency: Option<Duration>,
    min_latency: Duration,
    last_request_at: Duration,
    last_failure_request_at: Option<Duration>,
    window: usize,
}

impl<K: Ord> Source<K> {
    pub fn new(window: usize) -> Self {
        Self {
            requests: Vec::new(),
            failure_count: 0,
            retry_at: Duration::ZERO,
            is_slow: false,
            last_latency: None,
            min_latency: Duration::MAX,
            last_request_at: Duration::ZERO,
            last_failure_request_at: None,
            window: window.max(MIN_WINDOW),
        }
    }

    pub fn is_replaceable(&self) -> bool {
        self.is_slow && self.window == MIN_WINDOW
    }

    pub fn iterate_timely_requests(&self) -> impl Iterator<Item = &Request<K>> {
        self.requests.iter().filter(|request| !request.is_released)
    }

    pub fn is_active(&self) -> bool {
        self.iterate_timely_requests().next().is_some()
    }

    /// Returns a key by which the least is asked first: prompt sources, untried ones, slow ones by their
    /// latency, and then those that have failed.
    pub fn get_rank(&self) -> impl Ord + use<K> {
        let slow_latency = self.last_latency.filter(|_| self.is_slow);
        let (is_untried, request_count) =
            (self.last_latency.is_none(), self.iterate_timely_requests().count());
        (self.failure_count, slow_latency, is_untried, request_count, self.last_request_at)
    }

    /// Returns the most items for a further request, or `None` if the window is full.
    pub fn compute_request_size(&self, item_length: usize, limits: SourceLimits) -> Option<usize> {
        let has_room = self.iterate_timely_requests().count() < limits.max_request_count
            && self.count_timely_items() * item_length < self.window;
        let request_count = REQUESTS_PER_WINDOW.min(limits.max_request_count);
        let length = (self.window / request_count).clamp(MIN_WINDOW, MAX_REQUEST_LENGTH);
        has_room.then(|| (length / item_length).clamp(1, limits.max_item_count))
    }

    /// A window that is mostly unused says nothing about a larger one.
    pub fn is_window_used(&self, item_length: usize) -> bool {
        4 * self.count_timely_items() * item_length >= self.window
    }

    pub fn add_request(&mut self, request: Request<K>) {
        if self.requests.len() >= MAX_STORED_REQUEST_COUNT
            && let Some(index) = self.requests.iter().position(|request| request.is_released)
        {
            self.requests.remove(index);
        }
        self.last_request_at = request.sent_at;
        self.requests.push(request);
    }

    /// Removes the oldest request for any of the `delivered` items, and then those that they complete. An
    /// empty reply answers the oldest request that is not overdue, or else the oldest.
    pub fn take_answered_requests(&mut self, delivered: &BTreeSet<&K>) -> Vec<Request<K>> {
        let is_delivered = |item: &K| delivered.contains(item);
        let index = if delivered.is_empty() {
            let index = self.requests.iter().position(|request| !request.is_released);
            index.or((!self.requests.is_empty()).then_some(0))
        } else {
            self.requests.iter().position(|request| request.items.iter().any(is_delivered))
        };
        let mut answered = Vec::from_iter(index.map(|index| self.requests.remove(index)));
        answered.extend(self.requests.extract_if(.., |each| each.items.iter().all(is_delivered)));
        answered
    }

    pub fn record_timeout(&mut self, sent_at: Duration, timing: FetchTiming) {
        self.window = MIN_WINDOW.max(self.window / 2);
        self.record_failure(sent_at, timing);
    }

    /// Counts one failure for all the requests that were open together with the one of `sent_at`.
    pub fn record_failure(&mut self, sent_at: Duration, timing: FetchTiming) {
        if self.last_failure_request_at < Some(sent_at) || self.failure_count == 0 {
            self.last_failure_request_at = Some(self.last_request_at);
            self.failure_count += 1;
        }
        let timeout = Timeout { constant: timing.retry_interval, latency: 4 * timing.round_trip };
        self.retry_at =
            self.retry_at.max(sent_at + timeout.compute_backoff(self.failure_count - 1));
    }

    /// Adapts the window to a reply of `length` bytes. In one round trip it grows fourfold if nothing
    /// queues.
    pub fn record_delivery(
        &mut self,
        length: usize,
        latency: Duration,
        is_short: bool,
        is_window_used: bool,
        timing: FetchTiming,
    ) {
        (self.last_latency, self.min_latency) = (Some(latency), self.min_latency.min(latency));
        let round_trip = self.min_latency.min(timing.round_trip);
        let (queue_delay, max_delay) = (latency - round_trip, MIN_QUEUE_DELAY + round_trip / 4);
        self.is_slow = is_short || queue_delay > max_delay;
        let window = if is_short {
            MIN_WINDOW
        } else if self.is_slow {
            // Over a round trip, this scales the window to what the source has delivered promptly.
            let excess = (queue_delay - max_delay / 2).div_duration_f64(latency);
            self.window.saturating_sub((length as f64 * excess) as usize)
        } else if is_window_used {
            self.window + if 2 * queue_delay <= max_delay { 3 * length } else { length / 4 }
        } else {
            self.window
        };
        self.window = window.clamp(MIN_WINDOW, MAX_WINDOW);
        self.failure_count = 0;
        // Further overdue replies may be arriving.
        if latency <= timing.hedge_delay || self.requests.iter().all(|each| !each.is_released) {
            self.retry_at = Duration::ZERO;
        }
    }

    fn count_timely_items(&self) -> usize {
        self.iterate_timely_requests().map(|request| request.items.len()).sum()
    }
}
