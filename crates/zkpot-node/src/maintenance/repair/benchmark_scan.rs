//! Tracks the past benchmarks that records list and this validator lacks. It does no I/O.
//!
//! The history is *complete* up to a round once each such benchmark is stored, or no peer offers it. A
//! rebuild must wait for that, or rebuilding the holders in turn would lose the rows.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use zkpot_ledger::{BenchmarkDigest, RecordHeader, Round, ScheduledBenchmark};

use crate::benchmarks::Answers;

/// A benchmark is absent after this many queries in a row that a quorum has left without an offer.
const QUORUM_QUERY_COUNT: u32 = 3;
/// Or after this many that fewer peers have, as when a survivor of a fork completes its backfill.
const MAX_QUERY_COUNT: u32 = 30;
/// A failed download counts as this many queries, which it has sent meanwhile.
const DOWNLOAD_QUERY_COUNT: u32 = 8;
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// The interval while a peer offers the benchmark, whose download may be queued.
const OFFERED_QUERY_INTERVAL: Duration = Duration::from_secs(5);
/// The interval for an absent holdout that has a recorded release. Its holder may be down.
const ABSENT_QUERY_INTERVAL: Duration = Duration::from_secs(60);

/// The validators that could offer a benchmark at once.
#[derive(Clone, Copy)]
pub(super) enum IdlePeers {
    None,
    Minority,
    Quorum,
}

impl IdlePeers {
    /// Returns how much a query counts that these peers have left without an offer.
    fn get_query_weight(self) -> u32 {
        match self {
            Self::None => 0,
            Self::Minority => 1,
            Self::Quorum => MAX_QUERY_COUNT / QUORUM_QUERY_COUNT,
        }
    }
}

struct MissingBenchmark {
    /// The first round that was found to list it.
    round: Round,
    /// Whether a record has its release, for which a quorum had stored it.
    is_released: bool,
    /// Whether the history is incomplete without it.
    is_awaited: bool,
    /// A query of a quorum counts several times.
    unanswered_count: u32,
    /// The same for the queries of failed downloads, which no offer resets.
    failed_count: u32,
    next_query_time: Instant,
}

impl MissingBenchmark {
    fn new(round: Round, is_awaited: bool, next_query_time: Instant) -> Self {
        let (is_released, unanswered_count, failed_count) = Default::default();
        Self { round, is_released, is_awaited, unanswered_count, failed_count, next_query_time }
    }

    fn is_absent(&self) -> bool {
        self.unanswered_count > MAX_QUERY_COUNT
    }
}

pub(super) struct BenchmarkScan {
    /// The last round of the current pass.
    pub last_round: Round,
    /// The benchmarks that the record of `last_round` lists, and whether each is released.
    last_digests: BTreeMap<BenchmarkDigest, bool>,
    /// Every round up to this one has been scanned.
    scanned_round: Round,
    /// Whether `scanned_round` is behind the reported rounds, as after a start.
    is_catching_up: bool,
    /// Whether the scan returns to round 1 once it has reached the backfill.
    pub is_restart_due: bool,
    /// Whether it has omitted rounds because their packs were not written yet.
    is_awaiting_packs: bool,
    missing: BTreeMap<BenchmarkDigest, MissingBenchmark>,
    /// The weight of the queries in the current search for public benchmarks, which no record need name.
    pub public_query_count: Option<u32>,
    /// No later round is complete until the first search has ended, because the directory may be old.
    pub public_round_limit: Option<Round>,
}

impl BenchmarkScan {
    pub fn new(complete_round: Round) -> Self {
        Self {
            last_round: complete_round,
            last_digests: BTreeMap::new(),
            scanned_round: complete_round,
            is_catching_up: true,
            is_restart_due: false,
            is_awaiting_packs: false,
            missing: BTreeMap::new(),
            public_query_count: None,
            public_round_limit: None,
        }
    }

    /// Postpones the rounds up to `skipped_round` until `has_packs`. Only their packs show which
    /// holdouts the shards have replaced, and a peer with a longer retention time offers those too.
    pub fn postpone_unpacked_rounds(&mut self, skipped_round: Round, has_packs: bool) {
        if has_packs {
            self.is_restart_due |= std::mem::take(&mut self.is_awaiting_packs);
        } else if self.last_round < skipped_round {
            (self.last_round, self.is_awaiting_packs) = (skipped_round, true);
        }
    }

    /// Scans the round after `last_round`, whose `header` is `None` if it cannot be read. `schedule` is
    /// that of its configuration, from that round on.
    pub fn add_round(
        &mut self,
        header: Option<&RecordHeader>,
        schedule: &[ScheduledBenchmark],
        is_missing: impl Fn(BenchmarkDigest) -> bool,
        now: Instant,
    ) {
        let round = self.last_round + 1;
        let digests = header.map(|header| list_digests(header, schedule)).unwrap_or_default();
        // A validator that follows the ledger has missed no upload, so only an offer or a release counts.
        let is_catching_up = self.is_catching_up && round > self.scanned_round;
        let is_new =
            |(digest, is_released): &(&_, &_)| self.last_digests.get(digest) != Some(is_released);
        // Leaving the queue cancels a download, and the upload may have reached only one validator.
        let unlisted = self.last_digests.iter().filter(|(digest, _)| !digests.contains_key(digest));
        for (&digest, &is_released) in digests.iter().filter(is_new).chain(unlisted) {
            if !is_missing(digest) {
                continue;
            }
            let entry = self.missing.entry(digest).or_insert(MissingBenchmark::new(
                round,
                is_catching_up,
                now,
            ));
            if is_released && !entry.is_released {
                (entry.is_released, entry.is_awaited, entry.unanswered_count) = (true, true, 0);
            }
        }
        if round == self.scanned_round + 1 {
            self.scanned_round = round;
        }
        (self.last_round, self.last_digests) = (round, digests);
    }

    /// Counts a query for the peers' public benchmarks, and returns whether the silent ones had enough.
    pub fn count_public_query(&mut self, idle_peers: IdlePeers) -> bool {
        let count = self.public_query_count.get_or_insert(0);
        *count += idle_peers.get_query_weight();
        *count > MAX_QUERY_COUNT
    }

    /// Ends that search, which has found the `missing` benchmarks. Any round may have needed them.
    pub fn finish_public_search(&mut self, missing: Vec<BenchmarkDigest>, now: Instant) {
        (self.public_query_count, self.public_round_limit) = (None, None);
        for digest in missing {
            self.missing.entry(digest).or_insert(MissingBenchmark::new(1, true, now));
        }
    }

    /// Ends a step that could scan up to `backfilled_round`. `reported_round` is `None` during recovery.
    pub fn finish_step(&mut self, backfilled_round: Round, reported_round: Option<Round>) {
        self.is_catching_up = reported_round.is_none_or(|round| self.scanned_round < round);
        if self.is_restart_due && self.last_round >= backfilled_round {
            (self.last_round, self.is_restart_due) = (0, false);
            self.last_digests.clear();
        }
    }

    /// Returns up to `max_count` benchmarks whose next query is due, the most overdue first.
    pub fn list_due_digests(&self, max_count: usize, now: Instant) -> Vec<BenchmarkDigest> {
        let entries = self.missing.iter().map(|(digest, entry)| (entry.next_query_time, *digest));
        let mut due = Vec::from_iter(entries.filter(|(time, _)| *time <= now));
        due.sort_unstable();
        due.into_iter().take(max_count).map(|(_, digest)| digest).collect()
    }

    pub fn remove_digest(&mut self, digest: BenchmarkDigest) {
        self.missing.remove(&digest);
    }

    /// Updates the due `digest` with the answers to its last query, and returns whether to send another.
    pub fn handle_answers(
        &mut self,
        digest: BenchmarkDigest,
        answers: Answers,
        idle_peers: IdlePeers,
        now: Instant,
    ) -> bool {
        let Some(entry) = self.missing.get_mut(&digest) else { return false };
        let mut interval = QUERY_INTERVAL;
        match answers {
            Answers::Offer => {
                (entry.is_awaited, entry.unanswered_count) = (true, 0);
                interval = OFFERED_QUERY_INTERVAL;
            }
            // Faulty peers could otherwise offer for ever what was never uploaded.
            Answers::FailedDownload if !entry.is_released => {
                entry.failed_count += DOWNLOAD_QUERY_COUNT * idle_peers.get_query_weight();
                entry.unanswered_count = entry.failed_count;
            }
            Answers::FailedDownload => entry.unanswered_count = 0,
            Answers::None if entry.is_absent() => {}
            Answers::None => entry.unanswered_count += idle_peers.get_query_weight(),
        }
        if entry.is_absent() {
            if !entry.is_released {
                self.missing.remove(&digest);
                return false;
            }
            if std::mem::take(&mut entry.is_awaited) {
                tracing::error!(%digest, round = entry.round, "no peer has a released holdout");
            }
            interval = ABSENT_QUERY_INTERVAL;
        }
        entry.next_query_time = now + interval;
        true
    }

    /// Returns the round before the first one that is unscanned or lists an awaited benchmark.
    pub fn get_complete_round(&self) -> Round {
        let awaited = self.missing.values().filter(|entry| entry.is_awaited);
        awaited.map(|entry| entry.round - 1).fold(self.scanned_round, Round::min)
    }

    /// Returns the complete round, unless only the next step separates it from the backfill.
    pub fn get_round_limit(&self) -> Option<Round> {
        let round = self.get_complete_round();
        (self.is_catching_up || round < self.scanned_round).then_some(round)
    }

    pub fn count_lost_holdouts(&self) -> usize {
        self.missing.values().filter(|entry| entry.is_absent()).count()
    }
}

/// Returns the benchmarks in `header` or `schedule` that are public or whose cut-off round is final, and
/// whether each has a recorded release. A change can replace a scheduled one before any header names it.
fn list_digests(
    header: &RecordHeader,
    schedule: &[ScheduledBenchmark],
) -> BTreeMap<BenchmarkDigest, bool> {
    let queue = header.upcoming.iter().flat_map(|upcoming| &upcoming.holdouts.0);
    let rolling = queue.map(|holdout| (holdout.to_scheduled(), holdout.first_round.is_some()));
    (schedule.iter().chain(&header.benchmark).map(|entry| (*entry, false)).chain(rolling))
        .filter(|(entry, _)| entry.get_cutoff_round().is_none_or(|cutoff| cutoff <= header.round))
        .map(|(entry, is_released)| (entry.digest, is_released))
        .collect()
}

#[cfg(test)]
mod tests {
    use zkpot_ledger::testing::TestConsortium;
    use zkpot_ledger::{AnnouncedHoldout, LedgerState, PublicKey};

    use super::*;

    const DIGEST: BenchmarkDigest = BenchmarkDigest([7; 32]);

    /// Returns a scan of three rounds, of which the second lists the missing holdout.
    fn scan_holdout(is_released: bool, is_catching_up: bool) -> BenchmarkScan {
        let state = LedgerState::from_genesis(TestConsortium::new(1, 1, 1).build_genesis());
        let mut header = state.build_record([]).unwrap().0.header;
        header.upcoming.as_mut().unwrap().holdouts.0.push(AnnouncedHoldout {
            digest: DIGEST,
            curator: PublicKey([1; 32]),
            cutoff_round: 1,
            first_round: is_released.then_some(5),
        });
        let mut scan = BenchmarkScan { is_catching_up, ..BenchmarkScan::new(0) };
        for header in [None, Some(&header), None] {
            scan.add_round(header, &[], |digest| digest == DIGEST, Instant::now());
        }
        scan.finish_step(3, Some(3));
        scan
    }

    /// Returns whether the last of ten steps with `answers` sends a query.
    fn repeat_answers(scan: &mut BenchmarkScan, answers: Answers, peers: IdlePeers) -> bool {
        [(); 10].map(|()| scan.handle_answers(DIGEST, answers, peers, Instant::now()))[9]
    }

    #[test]
    fn a_released_holdout_is_awaited_until_a_quorum_lacks_it_and_again_after_an_offer() {
        let mut scan = scan_holdout(true, false);
        for (answers, peers, expected) in [
            (Answers::None, IdlePeers::None, (Some(1), 0)),
            (Answers::None, IdlePeers::Minority, (Some(1), 0)),
            (Answers::FailedDownload, IdlePeers::Quorum, (Some(1), 0)),
            (Answers::None, IdlePeers::Quorum, (None, 1)),
            (Answers::Offer, IdlePeers::Quorum, (Some(1), 0)),
        ] {
            assert!(repeat_answers(&mut scan, answers, peers));
            assert_eq!((scan.get_round_limit(), scan.count_lost_holdouts()), expected);
        }
        scan.remove_digest(DIGEST);
        assert_eq!((scan.get_round_limit(), scan.get_complete_round()), (None, 3));
    }

    #[test]
    fn an_unreleased_holdout_is_awaited_only_during_a_rebuild_or_while_a_peer_offers_it() {
        for (is_catching_up, last_answers) in
            [(true, Answers::None), (false, Answers::FailedDownload)]
        {
            let mut scan = scan_holdout(false, is_catching_up);
            assert_eq!(scan.get_round_limit(), is_catching_up.then_some(1));
            assert!(repeat_answers(&mut scan, Answers::Offer, IdlePeers::Quorum));
            assert_eq!(scan.get_round_limit(), Some(1));
            assert!(!repeat_answers(&mut scan, last_answers, IdlePeers::Quorum));
            assert_eq!((scan.get_round_limit(), scan.count_lost_holdouts()), (None, 0));
        }
    }

    #[test]
    fn a_failed_download_ends_the_wait_only_once_the_holders_could_have_offered() {
        for (peers, expected) in
            [(IdlePeers::None, None), (IdlePeers::Minority, Some(4)), (IdlePeers::Quorum, Some(1))]
        {
            let mut scan = scan_holdout(false, true);
            let download_count = (1..100).find(|_| {
                assert!(scan.handle_answers(DIGEST, Answers::Offer, peers, Instant::now()));
                scan.handle_answers(DIGEST, Answers::FailedDownload, peers, Instant::now());
                scan.get_round_limit().is_none()
            });
            assert_eq!(download_count, expected);
        }
    }

    #[test]
    fn skipped_rounds_are_scanned_only_once_they_have_packs() {
        let mut scan = BenchmarkScan::new(0);
        let states = [(0, true), (8, false), (8, true)].map(|(skipped_round, has_packs)| {
            scan.postpone_unpacked_rounds(skipped_round, has_packs);
            scan.add_round(None, &[], |_| false, Instant::now());
            (scan.last_round, scan.get_complete_round(), scan.is_restart_due)
        });
        assert_eq!(states, [(1, 1, false), (9, 1, false), (10, 1, true)]);
    }
}
