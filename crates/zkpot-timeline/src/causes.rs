//! What delayed a round, and by how much.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use zkpot_api::{MAX_OPEN_VOTE_COUNT, RoundTimeline, Wait};

use crate::LATENESS_THRESHOLD_MS;
use crate::lateness::OWN_WAITS;
use crate::measurement::get_wait_ms;
use crate::report::{Cause, CauseKind, ValidatorReport};
use crate::round::RoundTimelines;
use crate::statistics::select_confirmed;

/// The waits for other validators, one for each step of a round.
const PEER_WAITS: [Wait; 5] =
    [Wait::Closed, Wait::Manifests, Wait::Proposal, Wait::Ballots, Wait::Stored];

/// Returns the causes in descending order of their delay.
pub(crate) fn find_causes(round: &RoundTimelines, validators: &[ValidatorReport]) -> Vec<Cause> {
    let peer_wait_ms = round.confirm_value(|timeline| {
        let step_ms = PEER_WAITS.map(|wait| get_wait_ms(timeline, wait)).into_iter().max();
        get_wait_ms(timeline, Wait::Quorum).saturating_add(step_ms.unwrap_or(0))
    });
    let mut causes = Causes::default();
    for row in validators {
        match row.lateness {
            // A quorum does not wait for a validator that it suspects.
            Some(CauseKind::Absent) if round.confirm_wait(Wait::Quorum) == 0 => {}
            Some(kind) => causes.add_validator(kind, row.delay_ms.min(peer_wait_ms), &row.name),
            None => {}
        }
    }
    let waits = [
        (Wait::Requests, CauseKind::RequestBacklog),
        (Wait::PreviousRound, CauseKind::PreviousRound),
        (Wait::Fetch, CauseKind::Fetch),
    ];
    let delays =
        OWN_WAITS.into_iter().chain(waits).map(|(wait, kind)| (kind, round.confirm_wait(wait)));
    let ack_latency_ms = round.confirm_value(|timeline| timeline.ack_latency.median_ms);
    for (kind, delay_ms) in delays.chain([(CauseKind::SlowAcks, ack_latency_ms)]) {
        if delay_ms >= LATENESS_THRESHOLD_MS {
            causes.add_delay(kind, delay_ms);
        }
    }
    add_view_timeouts(&mut causes, round, validators);
    add_banks(&mut causes, round, validators);
    add_held_validators(&mut causes, round, validators, peer_wait_ms);
    let mut causes: Vec<_> = causes.0.into_values().collect();
    causes.sort_by_key(|cause| Reverse(cause.delay_ms));
    causes
}

#[derive(Default)]
struct Causes(BTreeMap<CauseKind, Cause>);

impl Causes {
    fn add_delay(&mut self, kind: CauseKind, delay_ms: u32) -> &mut Cause {
        let create_cause = || Cause { kind, delay_ms, validators: Vec::new(), banks: Vec::new() };
        let cause = self.0.entry(kind).or_insert_with(create_cause);
        cause.delay_ms = cause.delay_ms.max(delay_ms);
        cause
    }

    fn add_validator(&mut self, kind: CauseKind, delay_ms: u32, name: &str) {
        self.add_delay(kind, delay_ms).validators.push(name.to_owned());
    }
}

/// Adds the views that timed out although their proposers cannot be shown to be late.
fn add_view_timeouts(causes: &mut Causes, round: &RoundTimelines, validators: &[ValidatorReport]) {
    let mut durations_ms = BTreeMap::<_, BTreeMap<usize, u32>>::new();
    for (observer, timeline) in round.iterate_timelines() {
        for view in timeline.views.iter().filter(|view| view.is_timed_out) {
            let duration_ms = view.ended_ms.saturating_sub(view.started_ms);
            durations_ms.entry(view.proposer).or_default().insert(observer, duration_ms);
        }
    }
    // Without a quorum, a view times out whatever its proposer does.
    if round.confirm_wait(Wait::Proposal) < LATENESS_THRESHOLD_MS {
        return;
    }
    for (proposer, durations_ms) in durations_ms {
        let delay_ms =
            select_confirmed(durations_ms.into_values(), round.committee.get_fault_limit());
        if let Some(row) = validators.get(usize::from(proposer))
            && delay_ms > 0
            && row.lateness.is_none()
        {
            causes.add_validator(CauseKind::ViewTimeout, delay_ms, &row.name);
        }
    }
}

/// Adds the banks for which f + 1 validators waited.
fn add_banks(causes: &mut Causes, round: &RoundTimelines, validators: &[ValidatorReport]) {
    // While more than f validators are late, a correct bank waits for them twice.
    let late_delays =
        validators.iter().filter(|row| row.lateness.is_some()).map(|row| row.delay_ms);
    let quorum_delay_ms = select_confirmed(late_delays, round.committee.get_fault_limit());
    let wait_ms = round.confirm_wait(Wait::Bank);
    if wait_ms.saturating_sub(quorum_delay_ms.saturating_mul(2)) >= LATENESS_THRESHOLD_MS {
        let votes = round.iterate_timelines().flat_map(|(_, timeline)| &timeline.open_votes);
        let senders: BTreeSet<_> = votes.map(|vote| vote.sender).collect();
        let get_wait_end = |timeline: &RoundTimeline, sender| {
            let vote = timeline.open_votes.iter().find(|vote| vote.sender == sender);
            vote.map_or(0, |vote| vote.until_ms)
        };
        let mut senders: Vec<_> = (senders.into_iter())
            .map(|sender| (Reverse(round.confirm_value(|each| get_wait_end(each, sender))), sender))
            .filter(|(Reverse(until_ms), _)| *until_ms >= LATENESS_THRESHOLD_MS)
            .collect();
        senders.sort_unstable();
        senders.truncate(MAX_OPEN_VOTE_COUNT);
        let names = senders.iter().map(|(_, sender)| round.get_sender_name(sender));
        causes.add_delay(CauseKind::Bank, wait_ms).banks.extend(names);
    }
}

/// Adds the validators that say that banks held them, each with the bank that it names.
fn add_held_validators(
    causes: &mut Causes,
    round: &RoundTimelines,
    validators: &[ValidatorReport],
    peer_wait_ms: u32,
) {
    for (index, row) in validators.iter().enumerate().filter(|(_, row)| row.is_held) {
        let cause = causes.add_delay(CauseKind::Held, row.delay_ms.min(peer_wait_ms));
        cause.validators.push(row.name.clone());
        let vote = round.get_timeline(index).and_then(|timeline| timeline.open_votes.first());
        let name = vote.map(|vote| round.get_sender_name(&vote.sender));
        cause.banks.extend(name.filter(|name| !cause.banks.contains(name)));
    }
}
