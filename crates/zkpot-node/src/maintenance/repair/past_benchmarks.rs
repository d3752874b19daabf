//! Asks the peers for the past benchmarks that records list and this validator lacks.
//!
//! No backfill fetches one that no proof is about, but curators must know its rows. The scan follows
//! the backfill, and each scrub repeats it. A peer offers only what banks can download from it.

use std::collections::BTreeSet;

use zkpot_ledger::{BenchmarkDigest, RecordHeader, Round};
use zkpot_transport::{BenchmarkMessage, PeerMessage};

use super::Repairer;

/// One step ends after this many rounds, or after the round in which it reaches this many queries.
const MAX_STEP_ROUND_COUNT: usize = 1_000;
const MAX_STEP_QUERY_COUNT: usize = 16;

pub(super) struct BenchmarkScan {
    last_round: Round,
    /// Those that the record of `last_round` lists.
    last_digests: BTreeSet<BenchmarkDigest>,
    /// Whether the scan returns to round 1 once it has reached the backfill.
    pub is_restart_due: bool,
    /// Whether it has omitted rounds because their packs were not written yet.
    is_awaiting_packs: bool,
}

impl BenchmarkScan {
    pub fn new(last_round: Round) -> Self {
        let last_digests = BTreeSet::new();
        Self { last_round, last_digests, is_restart_due: false, is_awaiting_packs: false }
    }

    /// Postpones the rounds up to `skipped_round` until `has_packs`. Only their packs show which
    /// holdouts the shards have replaced, and a peer with a longer retention time offers those too.
    fn postpone_unpacked_rounds(&mut self, skipped_round: Round, has_packs: bool) {
        if has_packs {
            self.is_restart_due |= self.is_awaiting_packs;
        } else if self.last_round < skipped_round {
            (self.last_round, self.is_awaiting_packs) = (skipped_round, true);
        }
    }
}

impl Repairer {
    /// Continues the scan by one step. The scrub reports and repairs the records that it cannot read.
    pub(super) fn query_past_benchmarks(&mut self) {
        let backfilled_round = self.store.get_backfilled_round();
        let skipped_round = self.store.get_skipped_round();
        let has_packs = skipped_round == 0 || self.archive.has_pack(skipped_round);
        self.benchmark_scan.postpone_unpacked_rounds(skipped_round, has_packs);
        let first_round = self.benchmark_scan.last_round + 1;
        let mut query_count = 0;
        for round in (first_round..=backfilled_round).take(MAX_STEP_ROUND_COUNT) {
            if query_count >= MAX_STEP_QUERY_COUNT
                || self.mailbox.is_stopped()
                || !self.store.has_record(round)
            {
                return;
            }
            let header = self.store.read_header(round).ok().flatten();
            let digests = header.map(|stored| list_digests(&stored.header)).unwrap_or_default();
            let new_digests = digests.difference(&self.benchmark_scan.last_digests);
            query_count += new_digests.filter(|digest| self.query_if_missing(**digest)).count();
            (self.benchmark_scan.last_round, self.benchmark_scan.last_digests) = (round, digests);
        }
        if self.benchmark_scan.is_restart_due && self.benchmark_scan.last_round >= backfilled_round
        {
            self.benchmark_scan = BenchmarkScan::new(0);
        }
    }

    /// Returns whether it has sent a query. A holdout that shards have replaced is not missing.
    fn query_if_missing(&self, digest: BenchmarkDigest) -> bool {
        let is_missing = !self.benchmarks.contains_benchmark(digest)
            && matches!(self.store.get_packs().find_holdout(digest), Ok(None));
        if is_missing {
            self.benchmarks.mark_optional(digest);
            let peers = Vec::from_iter(self.transport.get_peer_names().into_keys());
            let query = PeerMessage::Benchmark(BenchmarkMessage::Query(digest));
            self.transport.send_message(&peers, &query);
        }
        is_missing
    }
}

/// Returns the benchmarks in `header` that are public or whose cut-off round is final.
fn list_digests(header: &RecordHeader) -> BTreeSet<BenchmarkDigest> {
    let queue = header.upcoming.iter().flat_map(|upcoming| &upcoming.holdouts.0);
    (header.benchmark.into_iter().chain(queue.map(|holdout| holdout.to_scheduled())))
        .filter(|entry| entry.get_cutoff_round().is_none_or(|cutoff| cutoff <= header.round))
        .map(|entry| entry.digest)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skipped_rounds_are_scanned_only_once_they_have_packs() {
        let mut scan = BenchmarkScan::new(0);
        let states = [(0, true), (8, false), (8, true)].map(|(skipped_round, has_packs)| {
            scan.postpone_unpacked_rounds(skipped_round, has_packs);
            (scan.last_round, scan.is_restart_due)
        });
        assert_eq!(states, [(0, false), (8, false), (8, true)]);
    }
}
