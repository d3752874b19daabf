//! Adds to the result of the last availability query what is known without one, so that it is never stale.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use zkpot_api::HistoryStatus;
use zkpot_ledger::{ACTIVATION_DELAY, Configuration, Period, PublicKey, Round};

use super::Archive;

impl Archive {
    /// Returns the round up to which this validator holds all that it must, apart from what is lost:
    /// the transactions, or else their pack and its shard, and the benchmarks. This ends a rebuild.
    ///
    /// The `backfilled_round` of `replica` covers only the transactions, and skips pruned ones.
    pub(super) fn compute_complete_round(&self, replica: &zkpot_consensus::Status) -> Round {
        let round =
            self.benchmarks.limit_backfilled_round(replica.backfilled_round, replica.is_recovering);
        let archived_round = self.archived_round.load(Ordering::SeqCst);
        let unlogged_round = self.store.get_skipped_round().max(self.store.get_pruned_round());
        if archived_round < unlogged_round { round.min(archived_round) } else { round }
    }

    /// Sets `archived_round` from the names of the files, until the first availability query.
    pub(super) fn load_archived_round(&self) {
        let shards = self.shards.list_all().unwrap_or_default();
        let periods = BTreeSet::from_iter(shards.iter().map(|id| id.period));
        self.update_archived_round(Period::MAX, |period| {
            periods.contains(&period) && self.store.get_packs().has_pack(period)
        });
    }

    /// Sets `archived_round` to the end of the leading periods below `period_count` with `is_archived`.
    pub(super) fn update_archived_round(
        &self,
        period_count: u64,
        is_archived: impl Fn(Period) -> bool,
    ) {
        let count = (0..period_count).find(|period| !is_archived(*period)).unwrap_or(period_count);
        self.archived_round.store(self.get_last_round(count), Ordering::SeqCst);
    }

    /// Returns `None` during recovery, and before the first availability query unless history is incomplete.
    pub(super) fn build_status(&self) -> Option<HistoryStatus> {
        let (view, last_availability) = (self.view.get_ledger_view(), self.status.lock().clone());
        let (round, newest) = (view.reported_round?, view.ledger.get_newest_configuration());
        let replica = self.view.get_status();
        let backfilled_round = self.compute_complete_round(&replica);
        let lag = replica.reported_round.saturating_sub(backfilled_round + ACTIVATION_DELAY);
        let missing_round_count = lag + self.metrics.damaged_rounds.get().unsigned_abs();
        // A former validator stays a peer exactly while rule V3 or H9 needs it.
        let mut names = self.transport.get_peer_names();
        names.retain(|key, _| newest.find_validator_index(key).is_none());
        if last_availability.is_none() && missing_round_count == 0 && names.is_empty() {
            return None;
        }
        let is_current =
            last_availability.as_ref().is_some_and(|(_, old)| list_keys(old) == list_keys(newest));
        let mut status = HistoryStatus {
            missing_round_count,
            needed_retired_validators: names.into_values().collect(),
            ..last_availability.map(|(status, _)| status).unwrap_or_default()
        };
        if !is_current && view.ledger.get_configuration().has_version_3_rules() {
            status.incomplete_period_count = self.periods.count_complete(round);
        }
        Some(status)
    }
}

fn list_keys(configuration: &Configuration) -> Vec<PublicKey> {
    configuration.validators.iter().map(|validator| validator.public_key).collect()
}
