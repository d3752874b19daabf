//! Runs a [`Fetcher`] on a thread that blocks, for a few values that each of several peers may have.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use zkpot_consensus::fetcher::{FetchTiming, Fetcher, SourceLimits};
use zkpot_ledger::PublicKey;

/// A request without a reply is also sent to another peer after a second. No peer is asked twice for one
/// value, so none needs a backoff.
const TIMING: FetchTiming = FetchTiming {
    round_trip: Duration::ZERO,
    hedge_delay: Duration::from_secs(1),
    retry_interval: Duration::ZERO,
};
/// A peer that was slow or wrong gets another chance after this time.
const FETCHER_LIFETIME: Duration = Duration::from_secs(600);

/// Carries the requests of one call of [`FetcherPool::fetch_values`], and checks their replies.
pub(super) trait RequestChannel<K> {
    type Value;

    /// Returns `None` if the validator stops.
    fn send_request(&mut self, peer: PublicKey, request: K) -> Option<()>;

    /// Waits until `deadline` for a reply. Its value is `None` if it is empty or wrong.
    fn receive_reply(&mut self, deadline: Instant) -> Option<(PublicKey, K, Option<Self::Value>)>;

    /// Returns how long after it was sent a request is given up.
    fn get_timeout(&self, peer: PublicKey, request: K) -> Duration;
}

/// The idle fetchers, each with the time of its creation. They remember which peers deliver.
pub(super) struct FetcherPool<K> {
    own_key: PublicKey,
    fetchers: Mutex<Vec<(Instant, Fetcher<K>)>>,
}

impl<K: Ord + Copy> FetcherPool<K> {
    pub fn new(own_key: PublicKey) -> Self {
        Self { own_key, fetchers: Mutex::default() }
    }

    /// Returns the values of `count` distinct requests among `candidates`, each of which is sent at most once.
    pub fn fetch_values<C: RequestChannel<K>>(
        &self,
        candidates: Vec<(PublicKey, K)>,
        count: usize,
        channel: &mut C,
    ) -> Option<Vec<C::Value>> {
        let create_fetcher =
            || (Instant::now(), Fetcher::new(self.own_key, 1).with_source_count(usize::MAX));
        let idle = self.fetchers.lock().pop().filter(|(time, _)| time.elapsed() < FETCHER_LIFETIME);
        let (start_time, mut fetcher) = idle.unwrap_or_else(create_fetcher);
        let values = run_fetcher(&mut fetcher, start_time, candidates, count, channel);
        fetcher.cancel_requests(|_| true);
        self.fetchers.lock().push((start_time, fetcher));
        values
    }
}

/// The times of `fetcher` count from `start_time`.
fn run_fetcher<K: Ord + Copy, C: RequestChannel<K>>(
    fetcher: &mut Fetcher<K>,
    start_time: Instant,
    mut candidates: Vec<(PublicKey, K)>,
    count: usize,
    channel: &mut C,
) -> Option<Vec<C::Value>> {
    let (mut values, mut send_times) = (BTreeMap::new(), BTreeMap::new());
    while values.len() < count {
        fetcher.cancel_requests(|request| values.contains_key(request));
        fetcher.advance_time(start_time.elapsed(), TIMING);
        // A peer can hold several of the shards.
        let limits = SourceLimits { max_item_count: 1, max_request_count: count };
        let sources = Vec::from_iter(candidates.iter().map(|(peer, _)| (*peer, limits)));
        let request = fetcher.poll_request(sources, |peer, _, requested| {
            let is_needed = |(other, request): &mut (PublicKey, K)| {
                *other == peer
                    && values.len() + requested.count_items() < count
                    && !(values.contains_key(request) || requested.contains(request))
            };
            candidates.extract_if(.., is_needed).take(1).map(|(_, request)| request).collect()
        });
        if let Some((peer, requests)) = request {
            channel.send_request(peer, requests[0])?;
            send_times.insert((peer, requests[0]), Instant::now());
            continue;
        }
        send_times.retain(|(_, request), _| !values.contains_key(request));
        let end_times = send_times
            .iter()
            .map(|((peer, request), time)| *time + channel.get_timeout(*peer, *request));
        let (end_time, now) = (end_times.max()?, Instant::now());
        let wake_time =
            start_time + fetcher.poll_timeout().min(start_time.elapsed() + TIMING.hedge_delay);
        let Some((peer, request, value)) = channel.receive_reply(wake_time) else {
            // The hedge delay may have grown beyond the timeout.
            let has_timely_request = fetcher.get_requested().count_items() > 0;
            (now < end_time || has_timely_request).then_some(())?;
            continue;
        };
        send_times.remove(&(peer, request));
        match value {
            Some(value) => {
                fetcher.handle_reply(peer, &[request], 1, start_time.elapsed());
                values.insert(request, value);
            }
            None => fetcher.record_failure(peer, &request),
        }
    }
    Some(values.into_values().collect())
}
