//! Builds the genesis that continues an audited ledger under a new chain id.

use std::collections::BTreeSet;
use std::path::Path;

use zkpot_client::format_time;
use zkpot_ledger::{
    ACTIVATION_DELAY, BenchmarkDigest, Configuration, LedgerState, ScheduledBenchmark, Settings,
};

use crate::GovernanceError;
use crate::descriptions::{check_start_time, create_change};

/// Returns the successor of `state` with the edits of the change file at `change_path`, whose
/// rounds are those of the new chain. `used_digests` are the benchmarks of the audited rounds.
///
/// The chain id is a hash of all the rest, so members who pass the same inputs get the same genesis.
pub fn restore_genesis(
    state: &LedgerState,
    mut used_digests: BTreeSet<BenchmarkDigest>,
    start_time: jiff::Timestamp,
    change_path: Option<&Path>,
) -> Result<Configuration, GovernanceError> {
    let start_time_ms = start_time.as_millisecond().try_into().unwrap_or(0);
    let deadline_ms = state.get_configuration().timing.get_deadline_ms(state.get_round());
    if start_time_ms < deadline_ms {
        let (min, actual) = (format_time(deadline_ms), format_time(start_time_ms));
        return Err(GovernanceError::OverlappingStartTime { min, actual });
    }
    check_start_time(start_time)?;
    let mut genesis = Configuration::try_from(state.derive_successor(start_time_ms))?;
    let carried_entries = genesis.schedule.clone();
    if let Some(path) = change_path {
        genesis = create_change(path, &genesis, 1)?.apply_to(&genesis, 1)?;
    }
    // A lost round may have released any holdout that was still pending.
    let configurations = [state.get_configuration(), state.get_newest_configuration()];
    let schedules = configurations.into_iter().flat_map(|configuration| &configuration.schedule);
    used_digests.extend(schedules.map(|entry| entry.digest));
    used_digests.extend(state.get_holdout_queue().0.iter().map(|holdout| holdout.digest));
    let mut holdouts = genesis.schedule.iter().filter(|entry| entry.get_cutoff_round().is_some());
    if let Some(entry) = holdouts.find(|entry| used_digests.contains(&entry.digest)) {
        return Err(GovernanceError::ReleasedHoldout(entry.digest));
    }
    // No holdout could begin earlier, and the operators have chosen the round of a new entry.
    let is_timely = |entry: &ScheduledBenchmark| {
        entry.first_round <= 1 + ACTIVATION_DELAY || !carried_entries.contains(entry)
    };
    if !genesis.schedule.first().is_some_and(is_timely) && !genesis.has_curators() {
        let first_round = genesis.schedule.first().map(|entry| entry.first_round);
        return Err(GovernanceError::NoRestoredBenchmark { first_round });
    }
    Ok(Settings::from(genesis).into_restored_genesis().try_into()?)
}
