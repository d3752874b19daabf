//! Asks the peers for the past benchmarks that records or more than f peers list, and this validator lacks.
//!
//! No backfill fetches one that no proof is about, but curators must know its rows. The scan follows
//! the backfill, and each scrub repeats it. A peer offers only what banks can download from it.

use std::sync::Arc;
use std::time::Instant;

use zkpot_ledger::{
    BenchmarkDigest, Configuration, ConfigurationTransition, RecordHeader, Round, get_quorum_size,
};
use zkpot_transport::{BenchmarkMessage, PeerMessage};

use super::benchmark_scan::IdlePeers;
use super::{RepairSettings, Repairer};
use crate::benchmarks::PUBLIC_LIST_DIGEST;

/// One step scans at most this many rounds, and sends at most this many queries.
const MAX_STEP_ROUND_COUNT: usize = 1_000;
const MAX_STEP_QUERY_COUNT: usize = 64;

impl Repairer {
    /// Continues the scan by one step. The scrub reports and repairs the records that it cannot read.
    pub(super) fn query_past_benchmarks(&mut self) {
        let (settings, scan, now) = (&self.settings, &mut self.benchmark_scan, Instant::now());
        let (store, is_missing) = (&settings.store, |digest| settings.is_missing(digest));
        let (backfilled_round, skipped_round) =
            (store.get_backfilled_round(), store.get_skipped_round());
        let has_packs = skipped_round == 0 || settings.archive.has_pack(skipped_round);
        scan.postpone_unpacked_rounds(skipped_round, has_packs);
        for round in (scan.last_round + 1..=backfilled_round).take(MAX_STEP_ROUND_COUNT) {
            if settings.mailbox.is_stopped() || !store.has_record(round) {
                break;
            }
            let stored = store.read_header(round).ok().flatten();
            let header = stored.as_ref().map(|stored| &stored.header);
            let previous = self.scanned_configuration.take();
            self.scanned_configuration =
                header.and_then(|header| settings.load_header_configuration(header, previous));
            let schedule =
                self.scanned_configuration.as_ref().map(|each| each.get_benchmarks_from(round));
            scan.add_round(header, schedule.unwrap_or_default(), is_missing, now);
        }
        let reported_round = settings.view.get_ledger_view().reported_round;
        scan.finish_step(backfilled_round, reported_round);

        let idle_peers = settings.classify_idle_peers();
        let peers = Vec::from_iter(settings.transport.get_peer_names().into_keys());
        // Until the recovery ends, the validators may be those of an old configuration.
        if scan.public_query_count.is_some() && reported_round.is_some() {
            let mut silent_peers = settings.benchmarks.list_silent_validators();
            silent_peers.retain(|key| *key != settings.transport.get_public_key());
            if silent_peers.is_empty() || scan.count_public_query(idle_peers) {
                let mut digests = settings.benchmarks.take_confirmed_public();
                digests.retain(|digest| is_missing(*digest));
                scan.finish_public_search(digests, now);
            } else {
                let request = BenchmarkMessage::ChunkRequest(PUBLIC_LIST_DIGEST, 0);
                settings.transport.send_message(&silent_peers, &PeerMessage::Benchmark(request));
            }
        }
        for digest in scan.list_due_digests(MAX_STEP_QUERY_COUNT, now) {
            let answers = settings.benchmarks.take_answers(digest);
            if !is_missing(digest) {
                scan.remove_digest(digest);
            } else if scan.handle_answers(digest, answers, idle_peers, now) {
                settings.benchmarks.mark_optional(digest);
                let query = PeerMessage::Benchmark(BenchmarkMessage::Query(digest));
                settings.transport.send_message(&peers, &query);
            }
        }
        settings.benchmarks.set_round_limits(scan.get_round_limit(), scan.public_round_limit);
        settings.metrics.lost_holdouts.set(scan.count_lost_holdouts() as i64);
        let round = scan.get_complete_round().min(scan.public_round_limit.unwrap_or(Round::MAX));
        if std::mem::replace(&mut self.stored_complete_round, round) != round
            && let Err(error) = settings.benchmarks.store_complete_round(round)
        {
            tracing::warn!(%error, "cannot store how far the past benchmarks are complete");
        }
    }
}

impl RepairSettings {
    /// Returns the configuration that `header` names, unless it cannot be read. It may be `previous`.
    fn load_header_configuration(
        &self,
        header: &RecordHeader,
        previous: Option<Arc<Configuration>>,
    ) -> Option<Arc<Configuration>> {
        let mut known = previous.iter().chain([self.store.get_genesis()]);
        known.find(|each| each.get_hash() == header.configuration_hash).cloned().or_else(|| {
            let rounds = self.store.get_activation_rounds();
            let round = rounds.into_iter().rfind(|round| *round <= header.round)?;
            Some(self.store.read_transition::<ConfigurationTransition>(round).ok()?.configuration)
        })
    }

    /// A holdout that shards have replaced is not missing.
    fn is_missing(&self, digest: BenchmarkDigest) -> bool {
        !self.benchmarks.contains_benchmark(digest)
            && matches!(self.store.get_packs().find_holdout(digest), Ok(None))
    }

    /// An offer waits behind the other history that its peer sends.
    fn classify_idle_peers(&self) -> IdlePeers {
        let ledger = self.view.get_ledger_view().ledger;
        let configuration = ledger.get_configuration();
        let idle_peers = self.transport.list_connected_peers().into_iter().filter(|key| {
            configuration.find_validator_index(key).is_some()
                && !self.transport.is_receiving_catch_up(key)
        });
        match idle_peers.count() {
            count if count + 1 >= get_quorum_size(configuration.validators.len()) => {
                IdlePeers::Quorum
            }
            0 => IdlePeers::None,
            _ => IdlePeers::Minority,
        }
    }
}
