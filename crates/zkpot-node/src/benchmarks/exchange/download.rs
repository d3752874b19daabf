//! Chooses the peers that supply one benchmark. It does no I/O.
//!
//! Only a whole file can be checked, so each source has a copy of its own, and a slow source cannot be
//! told from a slow link. No source is therefore abandoned for being slow. Another one is tried beside
//! it, and stays only if it is over twice as fast.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::File;
use std::time::Duration;

use tokio::time::Instant;
use zkpot_ledger::PublicKey;

/// When the request for a chunk is first repeated. It doubles each time.
const MIN_CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
/// A source is abandoned once its timeout would exceed this.
const MAX_CHUNK_TIMEOUT: Duration = Duration::from_secs(80);
/// The least time between the starts of two sources, and before a source is compared with the others.
const TRIAL_DURATION: Duration = Duration::from_secs(5);
/// A peer that was no faster is tried again after this many times the duration of its trial.
const TRIAL_BACKOFF_FACTOR: u32 = 60;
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
    query_interval: Duration,
}

impl Source {
    fn get_due_time(&self) -> Instant {
        self.request_time.map_or(self.start_time, |time| time + self.timeout)
    }
}

impl Download {
    pub fn new(now: Instant) -> Self {
        let (offers, candidates, sources, backoff_end_times) = Default::default();
        let query_interval = MIN_QUERY_INTERVAL;
        Self { offers, candidates, sources, backoff_end_times, trial_time: now, query_interval }
    }

    /// Returns when [`Self::poll_request`] has something to do.
    pub fn get_due_time(&self) -> Instant {
        self.sources.values().map(Source::get_due_time).fold(self.trial_time, Instant::min)
    }

    pub fn poll_request(&mut self, now: Instant) -> Option<Request> {
        while let Some((&peer, source)) =
            self.sources.iter_mut().find(|(_, s)| s.get_due_time() <= now)
        {
            if source.request_time.replace(now).is_some() {
                tracing::warn!(%peer, timeout = ?source.timeout, "a benchmark's chunk has not arrived");
                source.timeout *= 2;
                // The other peers may have been compared with this one.
                if source.chunk_count > source.initial_max_count {
                    self.backoff_end_times.clear();
                }
            }
            if source.timeout <= MAX_CHUNK_TIMEOUT {
                return Some(Request::Chunk(peer, source.chunk_count));
            }
            self.abandon_source(peer, now);
        }
        if now < self.trial_time {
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
            request_time: Some(now),
        };
        self.sources.insert(peer, source);
        self.trial_time = now + TRIAL_DURATION;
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

    /// Returns the source `peer`, if its next chunk has `index`.
    pub fn find_source(&mut self, peer: PublicKey, index: u32) -> Option<&mut Source> {
        self.sources.get_mut(&peer).filter(|source| source.chunk_count == index)
    }

    /// Counts a chunk of `peer` that is not its last.
    pub fn count_chunk(&mut self, peer: PublicKey, now: Instant) {
        let max_count = self.find_max_count(peer);
        let Some(source) = self.sources.get_mut(&peer) else { return };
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
        let start_time = Instant::now();
        let (mut now, mut download) = (start_time, Download::new(start_time));
        let (mut arrivals, mut request_count) = (BTreeSet::new(), 0);
        loop {
            match download.poll_request(now) {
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
    fn equally_slow_peers_send_at_most_three_copies() {
        for delay_ms in [20, 500, 6_000, 30_000] {
            let (seconds, request_count) = simulate_download(&[delay_ms; 30]);
            assert_eq!(seconds, delay_ms / 10);
            assert!(request_count <= 3 * CHUNK_COUNT, "{request_count} for {delay_ms} ms");
        }
    }
}
