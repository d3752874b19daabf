//! Which validators were late, and why.

use std::collections::BTreeMap;

use zkpot_api::{RoundTimeline, Wait};

use crate::LATENESS_THRESHOLD_MS;
use crate::measurement::{Delay, PeerDelays, get_wait_ms, measure_peer_delays};
use crate::report::{CauseKind, ValidatorReport};
use crate::round::RoundTimelines;
use crate::statistics::{Distribution, select_confirmed};

/// A validator misses a round's closing only if it is a `retry_interval` late, so a shorter wait for banks
/// and for the verdicts on their requests explains nothing.
const MIN_CLIENT_WAIT_MS: u32 = 100;

/// The waits for a validator's own machine. A bank's notice can lengthen that for requests.
pub(crate) const OWN_WAITS: [(Wait, CauseKind); 4] = [
    (Wait::Stall, CauseKind::Paused),
    (Wait::Recovery, CauseKind::Restarted),
    (Wait::Disk, CauseKind::SlowDisk),
    (Wait::Verifier, CauseKind::SlowVerifier),
];

pub(crate) fn assess_validators(round: &RoundTimelines) -> Vec<ValidatorReport> {
    let (count, fault_limit) =
        (round.committee.get_validator_count(), round.committee.get_fault_limit());
    let measurements: Vec<_> = (round.iterate_timelines())
        .filter_map(|(index, timeline)| measure_peer_delays(timeline, index, count))
        .collect();
    let baseline = Baseline::new(round);
    let assess_validator = |index: usize| {
        let timeline = round.get_timeline(index);
        let mut delays: Vec<_> = measurements.iter().map(|row| row[index]).collect();
        let confirm_worst = |delays: &[PeerDelays]| {
            select_confirmed(delays.iter().map(PeerDelays::get_worst), fault_limit)
        };
        let unexcused = confirm_worst(&delays);
        let closing = select_confirmed(delays.iter().map(|each| each.closing), fault_limit);
        if timeline.is_some_and(|timeline| is_closing_excused(closing, timeline)) {
            delays.iter_mut().for_each(|each| each.closing = Delay::default());
        }
        let witnessed = confirm_worst(&delays);
        let witnessed_kind = witnessed.is_late.then(|| find_witnessed_kind(&delays, fault_limit));
        let (own, own_kind) = timeline.map(|timeline| baseline.find_own_delay(timeline)).unzip();
        let own = own.unwrap_or_default();
        let lateness = match witnessed_kind {
            Some(CauseKind::InvalidProposal) => witnessed_kind,
            _ => own_kind.filter(|_| own.is_late).or(witnessed_kind),
        };
        let round_trips = round.iterate_timelines().filter(|(observer, _)| *observer != index);
        let round_trips =
            round_trips.filter_map(|(_, each)| *each.peers.round_trip_ms.get(index)?);
        ValidatorReport {
            name: round.get_validator_name(index),
            lateness,
            is_held: unexcused.is_late && lateness.is_none(),
            is_absent: select_confirmed(delays.iter().map(|each| each.absence), fault_limit)
                .is_late,
            delay_ms: unexcused.duration_ms.max(own.duration_ms),
            round_trip_ms: Distribution::from_values(round_trips).map(|each| each.median_ms),
            phases: timeline.map(|timeline| timeline.phases),
            waits_ms: timeline.map(|timeline| timeline.waits_ms.clone()).unwrap_or_default(),
            ack_latency: timeline.map(|each| each.ack_latency).filter(|latency| latency.count > 0),
            relays: timeline.and_then(|each| each.relays.clone()),
        }
    };
    (0..count).map(assess_validator).collect()
}

/// Returns whether the validator's own `timeline` attributes the delay of its `closing` to banks. Rule S2
/// lets a bank hold any one correct validator, so that claim cannot be refuted.
fn is_closing_excused(closing: Delay, timeline: &RoundTimeline) -> bool {
    let wait_ms =
        get_wait_ms(timeline, Wait::Bank).saturating_add(get_wait_ms(timeline, Wait::Requests));
    // A bank's slow upload also postpones the verification of its proof, which is charged to the verifiers.
    // Their waits after the closing explain nothing.
    let closed_ms = timeline.phases.closed_ms.or(timeline.phases.decided_ms).unwrap_or(u32::MAX);
    let verifier_ms = get_wait_ms(timeline, Wait::Verifier).min(closed_ms.saturating_sub(wait_ms));
    wait_ms > 0
        && wait_ms.saturating_add(verifier_ms) >= MIN_CLIENT_WAIT_MS
        && closing.duration_ms.saturating_sub(wait_ms) < LATENESS_THRESHOLD_MS
}

/// Returns the first kind of measurement by which more than `fault_limit` of `delays` are late.
fn find_witnessed_kind(delays: &[PeerDelays], fault_limit: usize) -> CauseKind {
    let mut counts = BTreeMap::<CauseKind, usize>::new();
    for (kind, delay) in delays.iter().flat_map(PeerDelays::list_by_kind) {
        *counts.entry(kind).or_default() += usize::from(delay.is_late);
    }
    let kind = counts.into_iter().find(|(_, count)| *count > fault_limit).map(|(kind, _)| kind);
    kind.unwrap_or(CauseKind::LateMessages)
}

/// The delays that the round's load has caused at more than f validators alike.
struct Baseline {
    verifier_wait_ms: u32,
    ack_latency_ms: u32,
}

impl Baseline {
    fn new(round: &RoundTimelines) -> Self {
        Self {
            verifier_wait_ms: round.confirm_wait(Wait::Verifier),
            ack_latency_ms: round.confirm_value(|timeline| timeline.ack_latency.median_ms),
        }
    }

    /// Returns the longest delay that `timeline` attributes to its own validator.
    fn find_own_delay(&self, timeline: &RoundTimeline) -> (Delay, CauseKind) {
        let delays = OWN_WAITS.into_iter().map(|(wait, kind)| {
            let baseline_ms = if wait == Wait::Verifier { self.verifier_wait_ms } else { 0 };
            (Delay::new(get_wait_ms(timeline, wait).saturating_sub(baseline_ms)), kind)
        });
        let wait = delays.max().expect("there are own waits");
        let acks = Delay::new(timeline.ack_latency.median_ms.saturating_sub(self.ack_latency_ms));
        // A late wait explains the slow acks.
        if wait.0.is_late { wait } else { wait.max((acks, CauseKind::SlowAcks)) }
    }
}
