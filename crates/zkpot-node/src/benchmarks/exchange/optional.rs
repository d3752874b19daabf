//! Limits the downloads of past benchmarks that no proof needs. It does no I/O.
//!
//! Such a benchmark may never have been uploaded, so its download starts only after an offer, and ends
//! after a few queries.

use std::collections::{BTreeMap, BTreeSet};

use zkpot_ledger::{BenchmarkDigest, PublicKey};

use super::download::Download;

/// The downloads share the link with the protocol's messages.
const MAX_DOWNLOAD_COUNT: usize = 2;
const MAX_QUERY_COUNT: u32 = 8;

#[derive(Default)]
pub(super) struct OptionalDownloads {
    /// The offered benchmarks whose downloads have not started.
    queued: BTreeSet<BenchmarkDigest>,
    /// The running downloads, with the number of queries that have been due.
    query_counts: BTreeMap<BenchmarkDigest, u32>,
    /// The peers that have offered each running download.
    offering_peers: BTreeMap<BenchmarkDigest, BTreeSet<PublicKey>>,
}

impl OptionalDownloads {
    pub fn enqueue_digest(&mut self, digest: BenchmarkDigest) {
        self.queued.insert(digest);
    }

    /// Marks the next queued benchmark as running and returns it, unless too many are running.
    pub fn start_next(&mut self) -> Option<BenchmarkDigest> {
        if self.query_counts.len() >= MAX_DOWNLOAD_COUNT {
            return None;
        }
        let digest = self.queued.pop_first()?;
        self.query_counts.insert(digest, 0);
        self.offering_peers.insert(digest, BTreeSet::new());
        Some(digest)
    }

    /// Returns whether another kind of download has a source. If so, it removes the running optional
    /// ones from `downloads` and queues them again, because a round may be waiting for the other.
    pub fn suspend_if_link_is_needed(
        &mut self,
        downloads: &mut BTreeMap<BenchmarkDigest, Download>,
    ) -> bool {
        let is_needed = downloads
            .iter()
            .any(|(digest, download)| download.has_source() && !self.is_running(*digest));
        if is_needed {
            for digest in std::mem::take(&mut self.query_counts).into_keys() {
                downloads.remove(&digest);
                self.queued.insert(digest);
            }
        }
        is_needed
    }

    pub fn is_running(&self, digest: BenchmarkDigest) -> bool {
        self.query_counts.contains_key(&digest)
    }

    /// Forgets the running downloads for which `is_optional` returns false.
    pub fn retain_running(&mut self, is_optional: impl Fn(&BenchmarkDigest) -> bool) {
        self.query_counts.retain(|digest, _| is_optional(digest));
        self.offering_peers.retain(|digest, _| self.query_counts.contains_key(digest));
    }

    /// Counts a due query. Returns whether to send it, which is always so for another kind of download.
    pub fn count_query(&mut self, digest: BenchmarkDigest) -> bool {
        self.query_counts.entry(digest).and_modify(|count| *count = count.saturating_add(1));
        !self.is_exhausted(digest)
    }

    /// Returns whether to use an offer of `peer`. A faulty one could offer for ever, so after the last query
    /// only a first offer counts. That may be the holder's, which was busy while faulty ones stalled.
    pub fn accept_offer(&mut self, digest: BenchmarkDigest, peer: PublicKey) -> bool {
        let is_first = self.offering_peers.get_mut(&digest).is_some_and(|peers| peers.insert(peer));
        is_first || !self.is_exhausted(digest)
    }

    fn is_exhausted(&self, digest: BenchmarkDigest) -> bool {
        self.query_counts.get(&digest).is_some_and(|count| *count > MAX_QUERY_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn an_optional_download_waits_while_another_download_has_a_source() {
        let [past_digest, needed_digest] = [1, 2].map(|byte| BenchmarkDigest([byte; 32]));
        let create_entry = |digest| (digest, Download::new(PublicKey([0; 32]), Duration::ZERO));
        let mut downloads = BTreeMap::from([past_digest, needed_digest].map(create_entry));
        let mut optional = OptionalDownloads::default();
        optional.enqueue_digest(past_digest);
        assert_eq!(optional.start_next(), Some(past_digest));
        for (digest, expected) in [(past_digest, false), (needed_digest, true)] {
            let download = downloads.get_mut(&digest).unwrap();
            download.add_offer(PublicKey([3; 32]), None, Duration::ZERO);
            assert_eq!(optional.suspend_if_link_is_needed(&mut downloads), expected);
        }
        assert!(downloads.keys().eq([&needed_digest]));
        assert_eq!(optional.start_next(), Some(past_digest));
    }

    #[test]
    fn after_the_last_query_each_peer_has_had_one_turn() {
        let (digest, mut optional) = (BenchmarkDigest([1; 32]), OptionalDownloads::default());
        let [stalling_peer, holder] = [1, 2].map(|byte| PublicKey([byte; 32]));
        optional.enqueue_digest(digest);
        optional.start_next();
        while optional.count_query(digest) {
            assert!(optional.accept_offer(digest, stalling_peer));
        }
        let results =
            [stalling_peer, holder, holder].map(|peer| optional.accept_offer(digest, peer));
        assert_eq!(results, [false, true, false]);
    }

    #[test]
    fn limits_the_number_and_the_queries_of_optional_downloads_only() {
        let digests = [1, 2, 3].map(|byte| BenchmarkDigest([byte; 32]));
        let mut optional = OptionalDownloads::default();
        digests.into_iter().for_each(|digest| optional.enqueue_digest(digest));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| optional.start_next())), digests[..2]);
        assert_eq!((0..100).filter(|_| optional.count_query(digests[0])).count(), 8);
        optional.retain_running(|digest| *digest != digests[0]);
        assert!((0..100).all(|_| optional.count_query(digests[0])));
        assert_eq!(optional.start_next(), Some(digests[2]));
    }
}
