//! Chooses the copies of one benchmark to download. It does no I/O.
//!
//! The ledger has only the digest of the whole file. So the peers that send the same manifest supply one
//! copy together, and each block is checked as it arrives. All correct peers send the same manifest, and a
//! false one delays nothing, because every copy runs at once.
//!
//! A peer of wire version 5 has no manifest, and needs a copy of its own. Correct ones would duplicate
//! each other, so only the fastest runs, beside one that is on trial.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use zkpot_ledger::PublicKey;
use zkpot_transport::{BlockManifest, FileEncoding};

use super::CHUNK_LENGTH;
use super::copy::FileCopy;

const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(5);
/// A running copy is discarded once nothing has arrived for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(155);
const TRIAL_DURATION: Duration = Duration::from_secs(5);
/// The time between the starts of two trials, if the first seems to have congested the link.
const CONGESTED_TRIAL_INTERVAL: Duration = Duration::from_secs(20);
/// A copy that has received over a chunk in one trial gets another trial after this long.
const TRIAL_BACKOFF: Duration = Duration::from_secs(600);

/// What to send to a peer.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Request {
    /// Asks the peers that are no source whether they have the file.
    Query,
    Blocks(PublicKey, FileEncoding, Vec<u32>),
    Chunk(PublicKey, u32),
}

struct ScheduledCopy {
    copy: FileCopy,
    is_running: bool,
    /// When its last trial began.
    trial_time: Option<Duration>,
    /// Its received bytes when the current trial began, and when a faster copy last replaced it.
    initial_length: usize,
    replaced_length: usize,
    /// The most bytes that it has received during one trial.
    max_trial_length: usize,
}

pub(super) struct Download {
    own_key: PublicKey,
    /// Only scheduled benchmarks have compressed files.
    is_compression_accepted: bool,
    /// By first source.
    copies: BTreeMap<PublicKey, ScheduledCopy>,
    /// The peers that have offered the file since the last query. Each gets one turn per query.
    offers: BTreeSet<PublicKey>,
    /// The peers that have supplied a wrong copy. A short compressed file can take a second to refute, so
    /// they must now send the original.
    refuted_peers: BTreeSet<PublicKey>,
    query_time: Duration,
    query_interval: Duration,
    /// When the copies were last compared.
    trial_start: Duration,
    /// No copy gets a trial before this time, because the last one has slowed another down.
    next_trial_time: Duration,
    due_time: Duration,
}

impl Download {
    pub fn new(own_key: PublicKey, now: Duration) -> Self {
        Self {
            own_key,
            is_compression_accepted: false,
            copies: BTreeMap::new(),
            offers: BTreeSet::new(),
            refuted_peers: BTreeSet::new(),
            query_time: now,
            query_interval: MIN_QUERY_INTERVAL,
            trial_start: now,
            next_trial_time: now,
            due_time: now,
        }
    }

    /// Lets the peers send compressed files.
    pub fn accept_compression(&mut self) {
        self.is_compression_accepted = true;
    }

    /// Returns when [`Self::poll_requests`] may have something to do.
    pub fn get_due_time(&self) -> Duration {
        self.due_time
    }

    pub fn has_source(&self) -> bool {
        !self.copies.is_empty()
    }

    /// Returns whether an offer of `peer` would be used.
    pub fn needs_offer(&self, peer: &PublicKey) -> bool {
        !self.offers.contains(peer)
    }

    /// Returns the encoding that `peer` may use instead of the original.
    pub fn get_accepted_encoding(&self, peer: &PublicKey) -> FileEncoding {
        match self.is_compression_accepted && !self.refuted_peers.contains(peer) {
            true => FileEncoding::Compressed,
            false => FileEncoding::Original,
        }
    }

    /// Makes `peer` a source, of the copy with `manifest` or else of its own.
    pub fn add_offer(&mut self, peer: PublicKey, manifest: Option<BlockManifest>, now: Duration) {
        let encoding = manifest.as_ref().map_or(FileEncoding::Original, |each| each.encoding);
        if encoding > self.get_accepted_encoding(&peer) || !self.offers.insert(peer) {
            return;
        }
        self.due_time = now;
        let has_manifest = |each: &&mut ScheduledCopy| {
            manifest.is_some() && each.copy.manifest.as_deref() == manifest.as_ref()
        };
        if let Some(scheduled) = self.copies.values_mut().find(has_manifest) {
            scheduled.copy.sources.insert(peer);
            return;
        }
        let is_running = manifest.is_some() || self.copies.is_empty();
        if self.copies.is_empty() {
            self.trial_start = now;
        }
        let copy = FileCopy::new(manifest.map(Arc::new), peer, self.own_key, now);
        let trial_time = is_running.then_some(now);
        self.copies.insert(
            peer,
            ScheduledCopy {
                copy,
                is_running,
                trial_time,
                initial_length: 0,
                replaced_length: 0,
                max_trial_length: 0,
            },
        );
    }

    /// Returns the copy that `peer` supplies, for one of its replies.
    pub fn find_copy(&mut self, peer: &PublicKey) -> Option<&mut FileCopy> {
        self.due_time = Duration::ZERO;
        self.copies.values_mut().map(|each| &mut each.copy).find(|copy| copy.sources.contains(peer))
    }

    /// Discards the copy that `peer` supplies, which has failed.
    pub fn discard_copy(&mut self, peer: &PublicKey) {
        self.copies.retain(|_, each| !each.copy.sources.contains(peer));
        self.due_time = Duration::ZERO;
    }

    /// Discards the copy that `peer` supplies, which is not the benchmark.
    pub fn refute_copy(&mut self, peer: &PublicKey) {
        let sources = self.find_copy(peer).map(|copy| copy.sources.clone());
        self.refuted_peers.extend(sources.into_iter().flatten());
        self.discard_copy(peer);
    }

    /// `is_receiving` returns whether a message of a peer, which may be its reply, has partly arrived.
    pub fn poll_requests(
        &mut self,
        now: Duration,
        round_trip: Duration,
        is_receiving: impl Fn(&PublicKey) -> bool,
    ) -> Vec<Request> {
        let is_arriving = |each: &ScheduledCopy| each.copy.sources.iter().any(&is_receiving);
        self.copies.retain(|_, each| {
            !each.is_running
                || now < each.copy.progress_time + PROGRESS_TIMEOUT
                || is_arriving(each)
        });
        let running_copies = || self.copies.values().filter(|each| each.is_running);
        let is_slow = |each: &ScheduledCopy| now >= each.copy.progress_time + TRIAL_DURATION;
        let is_congested = running_copies().filter(|each| is_arriving(each)).count() > 1
            && running_copies().any(|each| is_arriving(each) && is_slow(each));
        let is_idle = running_copies().next().is_none();
        if now >= self.trial_start + TRIAL_DURATION || is_idle {
            if is_congested {
                self.next_trial_time = self.trial_start + CONGESTED_TRIAL_INTERVAL;
            }
            self.start_trial(now);
        }
        let mut requests = Vec::new();
        if now >= self.query_time {
            self.offers =
                self.copies.values().flat_map(|each| &each.copy.sources).copied().collect();
            self.query_time = now + self.query_interval + round_trip;
            self.query_interval = MAX_QUERY_INTERVAL.min(2 * self.query_interval);
            requests.push(Request::Query);
        }
        // No input announces that a reply has stopped arriving.
        self.due_time = self.query_time.min(now + TRIAL_DURATION / 5);
        for ScheduledCopy { copy, .. } in self.copies.values_mut().filter(|each| each.is_running) {
            for (peer, indexes) in copy.poll_requests(now, round_trip, &is_receiving) {
                requests.push(match &copy.manifest {
                    Some(manifest) => Request::Blocks(peer, manifest.encoding, indexes),
                    None => Request::Chunk(peer, indexes[0]),
                });
            }
            self.due_time = self.due_time.min(copy.poll_timeout());
        }
        requests
    }

    /// Pauses the copies without a manifest, except the most advanced of all and the next one in turn.
    fn start_trial(&mut self, now: Duration) {
        let get_trial_length =
            |each: &ScheduledCopy| each.copy.received_length - each.initial_length;
        let max_length = self.copies.values().map(get_trial_length).max().unwrap_or(0);
        for each in self.copies.values_mut().filter(|each| each.is_running) {
            let length = get_trial_length(each);
            if max_length > 2 * (length + CHUNK_LENGTH) {
                each.replaced_length = each.copy.received_length;
            } else if 3 * (length + CHUNK_LENGTH) <= 2 * each.max_trial_length {
                self.next_trial_time = self.trial_start + CONGESTED_TRIAL_INTERVAL;
            }
            each.max_trial_length = each.max_trial_length.max(length);
        }
        self.copies.values_mut().for_each(|each| each.initial_length = each.copy.received_length);
        self.trial_start = now;
        let get_lead = |each: &ScheduledCopy| {
            (
                each.copy.received_length - each.replaced_length,
                each.is_running,
                Reverse(each.trial_time),
            )
        };
        let leader = self.copies.iter().max_by_key(|(_, each)| get_lead(each)).map(|(key, _)| *key);
        let is_due = |(key, each): &(&PublicKey, &ScheduledCopy)| {
            let is_rested =
                |time| each.max_trial_length > CHUNK_LENGTH && now >= time + TRIAL_BACKOFF;
            let is_due = now >= self.next_trial_time && each.trial_time.is_none_or(is_rested);
            is_due && each.copy.manifest.is_none() && Some(**key) != leader
        };
        let next = self.copies.iter().filter(is_due).min_by_key(|(_, each)| each.trial_time);
        let next = next.map(|(key, _)| *key);
        for (key, each) in &mut self.copies {
            let is_running = each.copy.manifest.is_some() || [leader, next].contains(&Some(*key));
            if is_running && !each.is_running {
                (each.copy.progress_time, each.trial_time) = (now, Some(now));
            }
            each.is_running = is_running;
        }
    }
}

#[cfg(test)]
mod tests;
