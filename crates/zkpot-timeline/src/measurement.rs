//! How late each peer was, by one validator's timeline.
//!
//! Faulty validators can delay a correct one's manifest, its first ballot and its copy of the record, so
//! those are not measured. `Closed` depends only on its sender and the banks, and the other measured messages
//! on certificates that the observer has forwarded.

use zkpot_api::{ProposalState, RoundTimeline, ViewTimeline, Wait};
use zkpot_ledger::get_fault_limit;

use crate::statistics::select_value;
use crate::{CauseKind, LATENESS_THRESHOLD_MS};

/// One measurement of a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Delay {
    /// Whether it reaches the threshold, or the expected message was invalid or never came.
    pub is_late: bool,
    /// Its duration.
    pub duration_ms: u32,
}

impl Delay {
    pub(crate) fn new(duration_ms: u32) -> Self {
        Self { is_late: duration_ms >= LATENESS_THRESHOLD_MS, duration_ms }
    }

    fn with_violation(self, is_violated: bool) -> Self {
        Self { is_late: self.is_late || is_violated, ..self }
    }
}

/// What one validator has measured of one peer in one round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerDelays {
    pub(crate) invalid_proposal: Delay,
    pub(crate) absence: Delay,
    pub(crate) round_trip: Delay,
    pub(crate) proposal: Delay,
    /// Of its `Finalize` or its finality certificate.
    pub(crate) agreement: Delay,
    pub(crate) closing: Delay,
}

impl PeerDelays {
    /// Returns the worst measurement.
    pub fn get_worst(&self) -> Delay {
        self.list_by_kind().into_iter().map(|(_, delay)| delay).max().unwrap_or_default()
    }

    /// Returns the measurements. Each explains the later ones.
    pub(crate) fn list_by_kind(&self) -> [(CauseKind, Delay); 5] {
        [
            (CauseKind::InvalidProposal, self.invalid_proposal),
            (CauseKind::Absent, self.absence),
            (CauseKind::SlowLink, self.round_trip),
            (CauseKind::LateProposal, self.proposal),
            (CauseKind::LateMessages, self.closing.max(self.agreement)),
        ]
    }
}

/// Returns what the validator `own_index` has measured of each of `validator_count` validators, or `None`
/// if it was itself paused or recovering, and so cannot tell when their messages arrived.
pub fn measure_peer_delays(
    timeline: &RoundTimeline,
    own_index: usize,
    validator_count: usize,
) -> Option<Vec<PeerDelays>> {
    if get_wait_ms(timeline, Wait::Stall) >= LATENESS_THRESHOLD_MS
        || get_wait_ms(timeline, Wait::Recovery) > 0
    {
        return None;
    }
    let RoundTimeline { phases, peers, observed_ms, .. } = timeline;
    let get_value = |column: &[Option<u32>], index: usize| column.get(index).copied().flatten();
    // Neither f early peers nor an early clock of the observer can advance a reference.
    let find_reference = |own_ms: Option<u32>, column: &[Option<u32>]| {
        let others = (0..validator_count).filter(|index| *index != own_index);
        let values = others.filter_map(|index| get_value(column, index));
        Some(own_ms?.max(select_value(values, get_fault_limit(validator_count))?))
    };
    let measure = |time_ms: Option<u32>, reference_ms: Option<u32>| {
        Delay::new(time_ms.zip(reference_ms).map_or(0, |(time, base)| time.saturating_sub(base)))
    };
    let closed_reference = find_reference(phases.closed_ms, &peers.closed_ms);
    let finalize_reference = find_reference(phases.notarized_ms, &peers.finalize_ms);
    let decided_reference = find_reference(phases.decided_ms, &peers.decided_ms);
    let round_trip_reference = find_reference(Some(0), &peers.round_trip_ms);
    let measure_peer = |index: usize| {
        let (closed_ms, suspected_ms) =
            (get_value(&peers.closed_ms, index), get_value(&peers.suspected_ms, index));
        let decided_ms = get_value(&peers.decided_ms, index).unwrap_or(*observed_ms);
        // Rule S4: the observer has waited for a `Closed` before it sealed without it.
        let is_straggler = closed_ms.is_none() && phases.sealed_ms.is_some();
        let views = timeline.views.iter().filter(|view| usize::from(view.proposer) == index);
        let invalid_views = views.clone().filter(|view| view.proposal == ProposalState::Invalid);
        let measure_view = |view: &ViewTimeline| {
            Delay::new(view.ended_ms.saturating_sub(view.started_ms)).with_violation(true)
        };
        PeerDelays {
            invalid_proposal: invalid_views.map(measure_view).max().unwrap_or_default(),
            absence: Delay::new(suspected_ms.unwrap_or(0))
                .with_violation(suspected_ms.is_some() && is_straggler),
            round_trip: measure(get_value(&peers.round_trip_ms, index), round_trip_reference),
            proposal: (views.map(|view| measure(find_proposal_time(view), view.due_ms)).max())
                .unwrap_or_default(),
            agreement: measure(get_value(&peers.finalize_ms, index), finalize_reference)
                .max(measure(Some(decided_ms), decided_reference)),
            closing: measure(closed_ms.or(Some(decided_ms)), closed_reference)
                .with_violation(is_straggler),
        }
    };
    let measure_any =
        |index| if index == own_index { Default::default() } else { measure_peer(index) };
    Some((0..validator_count).map(measure_any).collect())
}

/// Returns when the proposal of `view` arrived, or when the view timed out without one.
fn find_proposal_time(view: &ViewTimeline) -> Option<u32> {
    view.proposal_ms.or(view.is_timed_out.then_some(view.ended_ms))
}

pub(crate) fn get_wait_ms(timeline: &RoundTimeline, wait: Wait) -> u32 {
    timeline.waits_ms.get(&wait).copied().unwrap_or(0)
}
