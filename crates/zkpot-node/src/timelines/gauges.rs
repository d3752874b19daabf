//! The metrics and log lines that a timeline yields.

use strum::VariantArray;
use zkpot_api::{Conflict, RoundTimeline, Wait};
use zkpot_ledger::{Committee, PublicKey};
use zkpot_timeline::{Phase, measure_peer_delays};

use crate::metrics::{Metrics, create_peer_label};

/// Counts and logs conflicts that were not known before.
pub(super) fn report_conflicts(conflicts: &[Conflict], committee: &Committee, metrics: &Metrics) {
    let validators = committee.get_configuration().validators.iter();
    for validator in validators.filter(|v| conflicts.iter().any(|c| c.public_key == v.public_key)) {
        let (round, peer) = (committee.get_round(), &validator.name);
        tracing::error!(round, peer, "a validator has made conflicting signatures");
        metrics.peer_conflicts.get_or_create(&create_peer_label(peer)).inc();
    }
}

/// Sets the gauges of the last round to the complete `timeline`.
pub(super) fn update_round_gauges(
    timeline: &RoundTimeline,
    committee: &Committee,
    own_key: &PublicKey,
    metrics: &Metrics,
) {
    let convert_to_seconds = |time_ms: u32| f64::from(time_ms) / 1000.0;
    for &phase in Phase::VARIANTS {
        let seconds = phase.get_time_ms(&timeline.phases).map_or(f64::NAN, convert_to_seconds);
        metrics.round_phase_seconds.get_or_create(&[("phase", phase.into())]).set(seconds);
    }
    for wait in Wait::VARIANTS.iter().filter(|wait| **wait != Wait::Other) {
        let seconds = timeline.waits_ms.get(wait).copied().map_or(0.0, convert_to_seconds);
        metrics.round_wait_seconds.get_or_create(&[("wait", wait.into())]).set(seconds);
    }
    let validators = &committee.get_configuration().validators;
    let delays = (committee.find_index(own_key))
        .and_then(|index| measure_peer_delays(timeline, index.into(), validators.len()));
    // A paused or recovering validator keeps the measurements of the previous round.
    let Some(delays) = delays else { return };
    metrics.peer_late.clear();
    metrics.peer_delay_seconds.clear();
    for (validator, delays) in
        validators.iter().zip(delays).filter(|(v, _)| v.public_key != *own_key)
    {
        let (label, delay) = (create_peer_label(&validator.name), delays.get_worst());
        metrics.peer_late.get_or_create(&label).set(delay.is_late.into());
        metrics.peer_delay_seconds.get_or_create(&label).set(convert_to_seconds(delay.duration_ms));
        // An alert on an increase needs each series from before it.
        metrics.peer_conflicts.get_or_create(&label).inc_by(0);
        metrics.peer_invalid_pieces.get_or_create(&label).inc_by(0);
    }
}
