//! One copy of a benchmark's file, and the peers that supply it. It does no I/O.

use std::collections::BTreeSet;
use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use zkpot_consensus::fetcher::{
    FetchQueue, FetchTiming, Fetcher, MAX_REQUEST_LENGTH, SourceLimits,
};
use zkpot_files::FileFormat;
use zkpot_ledger::PublicKey;
use zkpot_model::Benchmark;
use zkpot_transport::BlockManifest;

use super::CHUNK_LENGTH;

pub(super) const BLOCK_LIMITS: SourceLimits = SourceLimits {
    max_item_count: MAX_REQUEST_LENGTH / BlockManifest::BLOCK_LENGTH,
    max_request_count: 16,
};
/// The send queue of release 0.4.2 holds four chunks.
const CHUNK_LIMITS: SourceLimits = SourceLimits { max_item_count: 1, max_request_count: 3 };
/// A request for blocks is overdue after this long, plus two round trips.
const BLOCK_TIMEOUT: Duration = Duration::from_millis(200);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct FileCopy {
    /// The hashes of its blocks. Without them it has one source of wire version 5, which sends chunks.
    pub manifest: Option<Arc<BlockManifest>>,
    pub sources: BTreeSet<PublicKey>,
    /// It is created with the first bytes.
    pub file: Option<File>,
    /// The indexes of the missing blocks or chunks. The first short chunk removes the later ones.
    missing_indexes: BTreeSet<u32>,
    queue: FetchQueue<u32>,
    fetcher: Fetcher<u32>,
    pub received_length: usize,
    /// When it last received bytes, or was started.
    pub progress_time: Duration,
}

impl FileCopy {
    pub fn new(
        manifest: Option<Arc<BlockManifest>>,
        source: PublicKey,
        own_key: PublicKey,
        now: Duration,
    ) -> Self {
        let (count, item_length) = match &manifest {
            Some(manifest) => (manifest.block_hashes.len(), BlockManifest::BLOCK_LENGTH),
            None => (Benchmark::MAX_LENGTH as usize / CHUNK_LENGTH + 1, CHUNK_LENGTH),
        };
        Self {
            manifest,
            sources: [source].into(),
            file: None,
            missing_indexes: (0..count as u32).collect(),
            queue: (0..count as u32).collect(),
            fetcher: Fetcher::new(own_key, item_length),
            received_length: 0,
            progress_time: now,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.missing_indexes.is_empty()
    }

    pub fn is_missing(&self, index: u32) -> bool {
        self.missing_indexes.contains(&index)
    }

    /// Returns the source and the indexes of each request that is due.
    pub fn poll_requests(
        &mut self,
        now: Duration,
        round_trip: Duration,
        is_receiving: impl Fn(&PublicKey) -> bool,
    ) -> Vec<(PublicKey, Vec<u32>)> {
        let (limits, retry_interval) = match self.manifest {
            Some(_) => (BLOCK_LIMITS, BLOCK_TIMEOUT),
            None => (CHUNK_LIMITS, CHUNK_TIMEOUT),
        };
        let Self { sources, missing_indexes, queue, fetcher, .. } = self;
        let hedge_delay = retry_interval + 2 * round_trip;
        fetcher.advance_time(now, FetchTiming { round_trip, hedge_delay, retry_interval });
        // A reply cannot be cancelled, so one that is arriving on a slow link is not requested again.
        let sources = sources.iter().filter(|key| !(fetcher.is_overdue(key) && is_receiving(key)));
        let candidates = Vec::from_iter(sources.map(|key| (*key, limits)));
        let poll_request = || {
            fetcher.poll_request(candidates.iter().copied(), |_, count, requested| {
                queue.select_items(count, requested, |index| missing_indexes.contains(index))
            })
        };
        std::iter::from_fn(poll_request).collect()
    }

    pub fn poll_timeout(&self) -> Duration {
        self.fetcher.poll_timeout()
    }

    /// Notes that the parts with `indexes`, of `length` bytes in all, have come from `peer` and are stored.
    pub fn handle_parts(&mut self, peer: PublicKey, indexes: &[u32], length: usize, now: Duration) {
        self.fetcher.handle_reply(peer, indexes, length, now);
        if indexes.iter().filter(|index| self.missing_indexes.remove(index)).count() > 0 {
            (self.received_length, self.progress_time) = (self.received_length + length, now);
        }
        if let (None, [last_index]) = (&self.manifest, indexes)
            && length < CHUNK_LENGTH
        {
            self.missing_indexes.retain(|index| index < last_index);
        }
    }
}
