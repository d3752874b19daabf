//! Adds to the result of the last availability query what is known without one, so that it is never stale.

use zkpot_api::HistoryStatus;
use zkpot_ledger::{ACTIVATION_DELAY, Configuration, PublicKey};

use super::Archive;

impl Archive {
    /// Returns `None` during recovery, and before the first availability query unless history is incomplete.
    pub(super) fn build_status(&self) -> Option<HistoryStatus> {
        let (view, last_availability) = (self.view.get_ledger_view(), self.status.lock().clone());
        let (round, newest) = (view.reported_round?, view.ledger.get_newest_configuration());
        let replica = self.view.get_status();
        let backfilled_round = self.benchmarks.limit_backfilled_round(replica.backfilled_round);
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
