//! Chooses the peers that supply one benchmark. It does no I/O.
//!
//! Only a whole file can be checked, so each source has a copy of its own, and a slow source cannot be
//! told from a slow link. No source is therefore abandoned for being slow. Another one is tried beside
//! it, and stays only if it is over twice as fast. Sources may share one link, so trials become rarer once
//! they slow a source down, and timeouts grow with the number of sources. A requested chunk cannot be
//! cancelled, so the number of sources is limited, and a chunk that is arriving is not requested again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::File;
use std::time::Duration;

use tokio::time::Instant;
use zkpot_ledger::{PublicKey, get_fault_limit};

/// When the request for a chunk is first repeated. It doubles each time.
const MIN_CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
/// A source is abandoned once its timeout would exceed this.
const MAX_CHUNK_TIMEOUT: Duration = Duration::from_secs(80);
/// The least time between the starts of two sources, and before a source is compared with the others.
const TRIAL_DURATION: Duration = Duration::from_secs(5);
/// The time between the starts of two sources, if the link may be congested.
const CONGESTED_TRIAL_INTERVAL: Duration = Duration::from_secs(20);
/// A peer that was no faster is tried again after this many times the duration of its trial.
const TRIAL_BACKOFF_FACTOR: u32 = 120;
/// The least limit on the sources, whatever the number of peers.
const MIN_SOURCE_LIMIT: usize = 11;
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(5);

/// A message that is due.
pub(super) enum Request {
    /// Asks all peers for an offer.
    Query,
    /// Asks a peer for the chunk with this index.
    Chunk(PublicKey, u32),
}

/// A peer that is sending its copy.
pub(super) struct Source {
    /// The chunks so far, in a temporary file.
    pub file: Option<File>,
    chunk_count: u32,
    start_time: Instant,
    /// The most chunks that another source had at `start_time`.
    initial_max_count: u32,
    timeout: Duration,
    /// The most sources, this one included, since `last_chunk_time`.
    max_source_count: u32,
    /// When the last chunk arrived, or else `start_time`.
    last_chunk_time: Instant,
    min_chunk_duration: Duration,
    /// When the next chunk was last requested, if it has been.
    request_time: Option<Instant>,
}

pub(super) struct Download {
    /// The peers that have offered the file since the last query. Each gets one turn per query.
    offers: BTreeSet<PublicKey>,
    /// Those of them that have not been tried.
    candidates: VecDeque<PublicKey>,
    sources: BTreeMap<PublicKey, Source>,
    /// Until when the offers of the peers that were no faster are ignored, while there is a source.
    backoff_end_times: BTreeMap<PublicKey, Instant>,
    /// When to try the next candidate or, without one, to query the peers.
    trial_time: Instant,
    /// When the last source was started.
    last_start_time: Instant,
    query_interval: Duration,
    /// So many sources include a correct one. If all of them are slow, another trial would not help.
    source_limit: usize,
}

impl Source {
    fn get_due_time(&self) -> Instant {
        let shared_timeout = MAX_CHUNK_TIMEOUT.min(MIN_CHUNK_TIMEOUT * self.max_source_count);
        self.request_time.map_or(self.start_time, |time| time + self.timeout.max(shared_timeout))
    }
}

impl Download {
    pub fn new(peer_count: usize, now: Instant) -> Self {
        let (offers, candidates, sources, backoff_end_times) = Default::default();
        let query_interval = MIN_QUERY_INTERVAL;
        let source_limit = MIN_SOURCE_LIMIT.max(get_fault_limit(peer_count + 1) + 1);
        Self {
            offers,
            candidates,
            sources,
            backoff_end_times,
            trial_time: now,
            last_start_time: now,
            query_interval,
            source_limit,
        }
    }

    /// Returns when [`Self::poll_request`] has something to do.
    pub fn get_due_time(&self) -> Instant {
        self.sources.values().map(Source::get_due_time).fold(self.trial_time, Instant::min)
    }

    /// `is_receiving` returns whether a message of a peer, which may be its chunk, has partly arrived.
    pub fn poll_request(
        &mut self,
        now: Instant,
        is_receiving: impl Fn(PublicKey) -> bool,
    ) -> Option<Request> {
        if self.sources.len() >= self.source_limit && now >= self.trial_time {
            self.trial_time = now + TRIAL_DURATION;
        }
        // A chunk that is arriving slowly may fill the link, unlike that of a silent peer. One such
        // source alone postpones nothing, because it may be paused, or its own link the slow one.
        let is_slow = |(peer, source): (&PublicKey, &Source)| {
            now - source.last_chunk_time >= TRIAL_DURATION && is_receiving(*peer)
        };
        if now >= self.trial_time
            && self.sources.keys().filter(|peer| is_receiving(**peer)).count() > 1
            && self.sources.iter().any(is_slow)
        {
            self.trial_time = self.trial_time.max(self.last_start_time + CONGESTED_TRIAL_INTERVAL);
        }
        // A trial starts first, because it lengthens the timeouts.
        let is_trial_due = now >= self.trial_time && !self.candidates.is_empty();
        while !is_trial_due
            && let Some((&peer, source)) =
                self.sources.iter_mut().find(|(_, s)| s.get_due_time() <= now)
        {
            if source.request_time.replace(now).is_some() {
                tracing::warn!(%peer, timeout = ?source.timeout, "a benchmark's chunk has not arrived");
                // The other peers may have been compared with this one.
                let is_arriving = is_receiving(peer);
                let shared_duration =
                    source.min_chunk_duration.saturating_mul(2 * source.max_source_count);
                let has_slowed = !is_arriving || now - source.last_chunk_time > shared_duration;
                if has_slowed && source.chunk_count > source.initial_max_count {
                    self.backoff_end_times.clear();
                }
                if is_arriving {
                    continue;
                }
                source.timeout *= 2;
            }
            if source.timeout <= MAX_CHUNK_TIMEOUT {
                return Some(Request::Chunk(peer, source.chunk_count));
            }
            self.abandon_source(peer, now);
        }
        if now < self.trial_time || self.sources.len() >= self.source_limit {
            return None;
        }
        let Some(peer) = self.candidates.pop_front() else {
            self.offers = self.sources.keys().copied().collect();
            self.trial_time = now + self.query_interval;
            self.query_interval = MAX_QUERY_INTERVAL.min(self.query_interval * 2);
            return Some(Request::Query);
        };
        let source = Source {
            file: None,
            chunk_count: 0,
            start_time: now,
            initial_max_count: self.find_max_count(peer),
            timeout: MIN_CHUNK_TIMEOUT,
            max_source_count: 1,
            last_chunk_time: now,
            min_chunk_duration: Duration::MAX,
            request_time: Some(now),
        };
        self.sources.insert(peer, source);
        let source_count = self.sources.len() as u32;
        for source in self.sources.values_mut() {
            source.max_source_count = source.max_source_count.max(source_count);
        }
        (self.trial_time, self.last_start_time) = (now + TRIAL_DURATION, now);
        Some(Request::Chunk(peer, 0))
    }

    pub fn add_offer(&mut self, peer: PublicKey, now: Instant) {
        let is_idle = self.sources.is_empty();
        let is_due = is_idle || self.backoff_end_times.get(&peer).is_none_or(|time| *time <= now);
        if is_due && self.offers.insert(peer) {
            self.candidates.push_back(peer);
            if is_idle {
                self.trial_time = now;
            }
        }
    }

    pub fn has_source(&self) -> bool {
        !self.sources.is_empty()
    }

    /// Returns the source `peer`, if its next chunk has `index`.
    pub fn find_source(&mut self, peer: PublicKey, index: u32) -> Option<&mut Source> {
        self.sources.get_mut(&peer).filter(|source| source.chunk_count == index)
    }

    /// Counts a chunk of `peer` that is not its last.
    pub fn count_chunk(&mut self, peer: PublicKey, now: Instant) {
        let (max_count, source_count) = (self.find_max_count(peer), self.sources.len() as u32);
        let Some(newest_start_time) = self.sources.values().map(|s| s.start_time).max() else {
            return;
        };
        let Some(source) = self.sources.get_mut(&peer) else { return };
        let chunk_duration = now - source.last_chunk_time;
        source.min_chunk_duration = source.min_chunk_duration.min(chunk_duration);
        if source_count > 1 && chunk_duration > source.min_chunk_duration * 5 / 4 {
            self.trial_time = self.trial_time.max(newest_start_time + CONGESTED_TRIAL_INTERVAL);
        }
        (source.last_chunk_time, source.max_source_count) = (now, source_count);
        (source.chunk_count, source.request_time) = (source.chunk_count + 1, None);
        let (duration, added_count) =
            (now - source.start_time, max_count.saturating_sub(source.initial_max_count));
        if duration >= TRIAL_DURATION && source.chunk_count <= max_count.min(2 * added_count) {
            self.sources.remove(&peer);
            self.backoff_end_times.insert(peer, now + duration * TRIAL_BACKOFF_FACTOR);
        }
    }

    /// Discards the copy of `peer`, which has failed.
    pub fn abandon_source(&mut self, peer: PublicKey, now: Instant) {
        self.sources.remove(&peer);
        self.trial_time = if self.candidates.is_empty() { now + self.query_interval } else { now };
    }

    /// Returns the most chunks that a source other than `peer` has sent.
    fn find_max_count(&self, peer: PublicKey) -> u32 {
        let others = self.sources.iter().filter(|(key, _)| **key != peer);
        others.map(|(_, source)| source.chunk_count).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_COUNT: u32 = 100;

    /// Returns the seconds and the chunk requests that a download takes from peers that each need
    /// one of `delays_ms` for a chunk, and that offer the file in that order.
    fn simulate_download(delays_ms: &[u64]) -> (u64, u32) {
        simulate_separate_links(delays_ms, 0)
    }

    /// The chunks of the first `arriving_count` peers are arriving all the time.
    fn simulate_separate_links(delays_ms: &[u64], arriving_count: usize) -> (u64, u32) {
        let start_time = Instant::now();
        let (mut now, mut download) = (start_time, Download::new(delays_ms.len(), start_time));
        let (mut arrivals, mut request_count) = (BTreeSet::new(), 0);
        loop {
            match download.poll_request(now, |peer| usize::from(peer.0[0]) < arriving_count) {
                Some(Request::Query) => (0..delays_ms.len() as u8)
                    .for_each(|index| download.add_offer(PublicKey([index; 32]), now)),
                Some(Request::Chunk(peer, index)) => {
                    let delay = Duration::from_millis(delays_ms[usize::from(peer.0[0])]);
                    arrivals.insert((now + delay, peer, index));
                    request_count += 1;
                }
                None => {
                    now = arrivals.iter().map(|a| a.0).fold(download.get_due_time(), Instant::min)
                }
            }
            for (_, peer, index) in arrivals.extract_if(.., |arrival| arrival.0 <= now) {
                match download.find_source(peer, index) {
                    Some(_) if index + 1 == CHUNK_COUNT => {
                        return ((now - start_time).as_secs(), request_count);
                    }
                    Some(_) => download.count_chunk(peer, now),
                    None => {}
                }
            }
            assert!(now - start_time < Duration::from_secs(3_600));
        }
    }

    #[test]
    fn ten_silent_or_trickling_peers_each_delay_a_download_by_seconds() {
        for delay_ms in [2_000, 4_900, 60_000, 1_000_000] {
            let (seconds, _) = simulate_download(&[&[delay_ms; 10][..], &[20]].concat());
            assert!(seconds <= 60, "{seconds} s for {delay_ms} ms");
        }
    }

    #[test]
    fn peers_that_imitate_a_slow_link_each_delay_a_download_by_20_s_and_the_first_by_5_s() {
        for delay_ms in [6_000, 60_000, 1_000_000] {
            for (peer_count, max_seconds) in [(1, 7), (10, 187)] {
                let delays_ms = [vec![delay_ms; peer_count], vec![20]].concat();
                let (seconds, _) = simulate_separate_links(&delays_ms, peer_count);
                assert!(
                    seconds <= max_seconds,
                    "{seconds} s for {peer_count} peers, {delay_ms} ms"
                );
            }
        }
    }

    #[test]
    fn a_peer_that_is_paused_within_a_chunk_postpones_no_trial() {
        let (seconds, _) = simulate_separate_links(&[&[1_000_000; 10][..], &[20]].concat(), 1);
        assert!(seconds <= 60, "{seconds} s");
    }

    /// Returns the time that `chunk_count` chunks take from `peer_count` peers that share one link, on
    /// which a chunk takes `chunk_ms`.
    fn simulate_shared_link(peer_count: u8, chunk_count: u32, chunk_ms: u32) -> Duration {
        const STEP_MS: u32 = 20;
        let start_time = Instant::now();
        let mut download = Download::new(peer_count.into(), start_time);
        let mut queues = BTreeMap::<PublicKey, VecDeque<(u32, f64)>>::new();
        for elapsed_ms in (0..10 * chunk_count * chunk_ms).step_by(STEP_MS as usize) {
            let now = start_time + Duration::from_millis(elapsed_ms.into());
            while let Some(request) = download.poll_request(now, |peer| queues.contains_key(&peer))
            {
                match request {
                    Request::Query => (0..peer_count)
                        .for_each(|index| download.add_offer(PublicKey([index; 32]), now)),
                    Request::Chunk(peer, index) => {
                        queues.entry(peer).or_default().push_back((index, chunk_ms.into()));
                    }
                }
            }
            queues.retain(|_, queue| !queue.is_empty());
            let share_ms = f64::from(STEP_MS) / queues.len() as f64;
            for (&peer, queue) in &mut queues {
                queue[0].1 -= share_ms;
                let Some((index, _)) = queue.pop_front_if(|chunk| chunk.1 <= 0.0) else { continue };
                match download.find_source(peer, index) {
                    Some(_) if index + 1 == chunk_count => return now - start_time,
                    Some(_) => download.count_chunk(peer, now),
                    None => {}
                }
            }
        }
        Duration::MAX
    }

    #[test]
    fn trials_at_most_double_the_time_of_a_download_over_a_shared_link() {
        for (peer_count, chunk_count) in [(3, 7), (6, 7), (30, 7), (30, CHUNK_COUNT)] {
            for chunk_ms in [800, 2_000, 3_400, 4_900] {
                let duration = simulate_shared_link(peer_count, chunk_count, chunk_ms);
                let ratio = duration.as_secs_f64() * 1e3 / f64::from(chunk_count * chunk_ms);
                assert!(ratio <= 2.0, "{ratio} for {peer_count} peers and {chunk_ms} ms");
            }
        }
    }

    #[test]
    fn trials_at_most_double_the_time_of_a_download_over_a_shared_link_of_1_mbit_s() {
        let duration = simulate_shared_link(30, 7, 8_000);
        assert!(duration <= Duration::from_secs(2 * 7 * 8), "the link is congested");
    }

    /// A known issue: rarer trials would let faulty peers that imitate this link delay a file for longer.
    #[test]
    #[should_panic(expected = "the link is congested")]
    fn trials_at_most_double_the_time_of_a_download_over_a_shared_link_of_300_kbit_s() {
        let duration = simulate_shared_link(30, 7, 28_000);
        assert!(duration <= Duration::from_secs(2 * 7 * 28), "the link is congested");
    }

    /// Until a chunk has arrived, a slow link looks like ten trickling peers, whose delay must be bounded.
    #[test]
    fn trials_cost_one_chunk_for_each_peer_over_a_shared_link_of_any_rate() {
        for (peer_count, chunk_count) in [(3, 7), (6, 7), (30, 7), (30, CHUNK_COUNT)] {
            for chunk_ms in [8_000, 15_000, 30_000, 120_000] {
                let duration = simulate_shared_link(peer_count, chunk_count, chunk_ms);
                let count = duration.as_secs_f64() * 1e3 / f64::from(chunk_ms);
                let max_count = f64::from(chunk_count + u32::from(peer_count));
                assert!(count <= max_count, "{count} for {peer_count} peers and {chunk_ms} ms");
            }
        }
    }

    #[test]
    fn equally_slow_peers_send_at_most_three_copies() {
        for delay_ms in [20, 500, 6_000, 30_000] {
            let (seconds, request_count) = simulate_download(&[delay_ms; 30]);
            assert_eq!(seconds, delay_ms / 10);
            assert!(request_count <= 3 * CHUNK_COUNT, "{request_count} for {delay_ms} ms");
        }
    }
}
