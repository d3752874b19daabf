//! Validators in one process, on loopback TCP, with real proofs.
//!
//! Most rounds last an hour and end when a test moves the validators' wall clock, independently of
//! the speed of the machine.

mod access;
mod aged_configuration;
mod aged_history;
mod aged_ledger;
mod archive;
mod archive_power_loss;
mod batches;
mod cluster;
mod connections;
mod direct;
mod downloads;
mod evictions;
mod faults;
mod holdout;
mod limits;
mod peer_addresses;
mod reads;
mod record_indexes;
mod relay_load;
mod relays;
mod repair;
mod restore;
mod saturation;
mod sizing;
mod state_sync;
mod streams;
mod tables;
mod time_to_vote;
mod uploads;

use std::time::Duration;

use zkpot_devnet::testing::wait_for_value;

/// The limit on every wait. A passing test never reaches it.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);

#[track_caller]
pub(crate) fn wait_until(mut is_met: impl FnMut() -> bool) {
    wait_for_value("the condition is met", TIMEOUT, || is_met().then_some(()));
}
