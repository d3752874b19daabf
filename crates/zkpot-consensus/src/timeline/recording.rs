//! The timeline of one round, while it is being recorded.

use std::collections::BTreeMap;

use zkpot_api::{
    AckLatency, MAX_OPEN_VOTE_COUNT, MAX_VIEW_COUNT, OpenVote, PeerTimes, ProposalState,
    RoundTimeline, ViewTimeline, Wait,
};
use zkpot_ledger::claims::View;
use zkpot_ledger::{Committee, PublicKey, Round};

use super::conflicts::ConflictDetector;
use crate::checker::{PeerStep, RoundInput};
use crate::peers::Peers;
use crate::round::{RoundProgress, ViewProgress};

/// The most acks whose latencies a round keeps.
const MAX_ACK_COUNT: usize = 1 << 17;

/// The arrivals of one validator's messages, and its state.
#[derive(Clone, Copy, Debug, Default)]
struct PeerRecording {
    closed_ms: Option<u32>,
    manifest_ms: Option<u32>,
    /// Its highest view.
    finalize: Option<(View, u32)>,
    decided_ms: Option<u32>,
    stored_ms: Option<u32>,
    round_trip_ms: Option<u32>,
    suspected_ms: Option<u32>,
    is_suspected: bool,
}

#[derive(Debug)]
pub(super) struct Recording {
    committee: Committee,
    deadline_ms: u64,
    own_key: PublicKey,
    /// The fields that the other ones below do not hold.
    pub timeline: RoundTimeline,
    /// What the round has waited for since the last observation.
    pub wait: Wait,
    /// The index of each validator in `peers`.
    indexes: BTreeMap<PublicKey, usize>,
    peers: Vec<PeerRecording>,
    /// When the suspicions were last read.
    scanned_ms: Option<u32>,
    pub has_quorum: bool,
    /// Until when the round has waited for each sender, which is a member.
    sender_waits_ms: BTreeMap<PublicKey, u32>,
    awaited_sender: Option<PublicKey>,
    /// Whether the last entry of the views was current at the last observation.
    is_in_view: bool,
    notarized: Option<(View, u32)>,
    decided_view: Option<View>,
    pub last_verdict_ms: u32,
    ack_latencies_ms: Vec<u32>,
    conflict_detector: ConflictDetector,
    /// The last publication: its time, whether the round was reported, and the number of conflicts.
    publication: (u32, bool, usize),
}

impl Recording {
    pub fn new(committee: Committee, own_key: PublicKey, wait: Wait) -> Self {
        let (round, configuration) = (committee.get_round(), committee.get_configuration());
        let keys = configuration.validators.iter().map(|validator| validator.public_key);
        Self {
            deadline_ms: configuration.timing.get_deadline_ms(round),
            own_key,
            timeline: RoundTimeline { round, ..RoundTimeline::default() },
            wait,
            indexes: keys.zip(0..).collect(),
            peers: vec![PeerRecording::default(); committee.get_validator_count()],
            scanned_ms: None,
            has_quorum: true,
            sender_waits_ms: BTreeMap::new(),
            awaited_sender: None,
            is_in_view: false,
            notarized: None,
            decided_view: None,
            last_verdict_ms: 0,
            ack_latencies_ms: Vec::new(),
            conflict_detector: ConflictDetector::default(),
            publication: (0, false, 0),
            committee,
        }
    }

    pub fn get_round(&self) -> Round {
        self.timeline.round
    }

    pub fn is_due(&self, wall_ms: u64) -> bool {
        wall_ms >= self.deadline_ms
    }

    /// Converts the wall time `wall_ms` to a time of the timeline.
    pub fn convert_time(&self, wall_ms: u64) -> u32 {
        wall_ms.saturating_sub(self.deadline_ms).try_into().unwrap_or(u32::MAX)
    }

    /// Charges `duration_ms` to `wait`, unless the round is reported.
    pub fn add_wait(&mut self, wait: Wait, duration_ms: u32) {
        if duration_ms > 0 && self.timeline.phases.reported_ms.is_none() {
            let total_ms = self.timeline.waits_ms.entry(wait).or_default();
            *total_ms = total_ms.saturating_add(duration_ms);
        }
    }

    pub fn add_ack_latency(&mut self, latency_ms: u32) {
        if self.ack_latencies_ms.len() < MAX_ACK_COUNT {
            self.ack_latencies_ms.push(latency_ms);
        }
    }

    pub fn compare_signatures(&mut self, input: &RoundInput) {
        self.conflict_detector.compare_input(input, &self.committee);
    }

    /// Records that `sender`, which may be this validator, had taken `step` at `wall_ms`.
    pub fn record_step(&mut self, sender: &PublicKey, step: PeerStep, wall_ms: u64) {
        let time_ms = self.convert_time(wall_ms);
        let Some(peer) = self.indexes.get(sender).map(|index| &mut self.peers[*index]) else {
            return;
        };
        match step {
            PeerStep::Closed => _ = peer.closed_ms.get_or_insert(time_ms),
            PeerStep::Reopened => peer.closed_ms = None,
            PeerStep::Sealed => _ = peer.manifest_ms.get_or_insert(time_ms),
            PeerStep::Finalized(view) if peer.finalize.is_none_or(|(last, _)| last < view) => {
                peer.finalize = Some((view, time_ms));
            }
            PeerStep::Finalized(_) => {}
            PeerStep::Decided => _ = peer.decided_ms.get_or_insert(time_ms),
            PeerStep::Stored => {
                peer.decided_ms.get_or_insert(time_ms);
                peer.stored_ms.get_or_insert(time_ms);
            }
        }
    }

    /// Reads the failure detector, unless it has done so in the last `interval_ms`.
    pub fn scan_peers(&mut self, peers: &Peers, interval_ms: u32) {
        let now_ms = self.timeline.observed_ms;
        let elapsed_ms = self.scanned_ms.map(|scanned_ms| now_ms.abs_diff(scanned_ms));
        if elapsed_ms.is_some_and(|elapsed_ms| elapsed_ms < interval_ms) {
            return;
        }
        self.scanned_ms = Some(now_ms);
        let is_reported = self.timeline.phases.reported_ms.is_some();
        for (key, index) in self.indexes.iter().filter(|(key, _)| **key != self.own_key) {
            let peer = &mut self.peers[*index];
            let was_suspected = std::mem::replace(&mut peer.is_suspected, peers.is_suspected(key));
            if !is_reported && (was_suspected || peer.is_suspected) {
                let added_ms = elapsed_ms.filter(|_| was_suspected).unwrap_or(0);
                peer.suspected_ms = Some(peer.suspected_ms.unwrap_or(0).saturating_add(added_ms));
            }
            if elapsed_ms.is_none() && !peer.is_suspected {
                let round_trip = peers.get(key).and_then(|peer| peer.get_round_trip());
                peer.round_trip_ms = round_trip.map(|time| time.as_millis() as u32);
            }
        }
        let unsuspected_count = self.peers.iter().filter(|peer| !peer.is_suspected).count();
        self.has_quorum = unsuspected_count >= self.committee.get_quorum_size();
    }

    /// Records the state of the round while it is active.
    pub fn record_progress(&mut self, progress: RoundProgress) {
        let now_ms = self.timeline.observed_ms;
        self.wait = progress.wait;
        self.timeline.admitted_count = progress.admitted_count as u32;
        let previous_sender = std::mem::replace(&mut self.awaited_sender, progress.awaited_sender);
        self.sender_waits_ms.extend(previous_sender.map(|sender| (sender, now_ms)));
        if let Some(view) = progress.notarized_view
            && self.notarized.is_none_or(|(last_view, _)| last_view < view)
            && self.decided_view.is_none()
        {
            self.notarized = Some((view, now_ms));
        }
        self.record_view(progress.view);
        self.decided_view = progress.decided_view;
        let phases = &mut self.timeline.phases;
        for (is_reached, time_ms) in [
            (progress.has_answered, &mut phases.answered_ms),
            (progress.is_sealed, &mut phases.sealed_ms),
            (progress.decided_view.is_some(), &mut phases.decided_ms),
        ] {
            *time_ms = time_ms.or(is_reached.then_some(now_ms));
        }
        if phases.closed_ms.is_none() {
            let own = self.indexes.get(&self.own_key).map(|index| &self.peers[*index]);
            phases.closed_ms = own.and_then(|own| own.closed_ms).map(|_| now_ms);
        }
    }

    /// Returns whether a quorum has announced that it has stored the record. A faulty validator may have
    /// retracted its announcement since, so the report can still be waiting for a quorum.
    pub fn has_stored_quorum(&self) -> bool {
        let stored_count = self.peers.iter().filter(|peer| peer.stored_ms.is_some()).count();
        stored_count >= self.committee.get_quorum_size()
    }

    /// Returns whether every unsuspected validator has sent its last message of the round. A suspicion
    /// that began after the report counts only if `accepts_new_suspicions`.
    pub fn has_heard_all(&self, accepts_new_suspicions: bool) -> bool {
        self.peers.iter().all(|peer| {
            peer.stored_ms.is_some()
                || peer.is_suspected && (accepts_new_suspicions || peer.suspected_ms.is_some())
        })
    }

    /// Returns the timeline if it is complete, has a new report or conflict, or is `interval_ms` old.
    pub fn poll_timeline(&mut self, interval_ms: u32) -> Option<(Committee, RoundTimeline)> {
        let RoundTimeline { observed_ms, is_complete, phases, .. } = self.timeline;
        let (is_reported, count) =
            (phases.reported_ms.is_some(), self.conflict_detector.get_count());
        let (published_ms, was_reported, published_count) = self.publication;
        let is_due = is_complete
            || (is_reported, count) != (was_reported, published_count)
            || observed_ms.abs_diff(published_ms) >= interval_ms;
        is_due.then(|| {
            self.publication = (observed_ms, is_reported, count);
            (self.committee.clone(), self.build_timeline())
        })
    }

    fn record_view(&mut self, progress: Option<ViewProgress>) {
        let (now_ms, views) = (self.timeline.observed_ms, &mut self.timeline.views);
        let current_view = progress.as_ref().map(|progress| progress.view);
        // The first observation outside a view ends it.
        if let Some(last) = views.last_mut().filter(|_| self.is_in_view) {
            last.ended_ms = now_ms;
            if self.notarized.is_some_and(|(view, _)| view == last.view) {
                last.proposal = ProposalState::Valid;
                last.proposal_ms.get_or_insert(now_ms);
            }
        }
        let Some(ViewProgress {
            view,
            proposer,
            proposal,
            is_fresh,
            has_equal_manifests,
            is_timed_out,
        }) = progress
        else {
            self.is_in_view = false;
            return;
        };
        if views.last().map(|last| last.view) != current_view {
            views.truncate(MAX_VIEW_COUNT - 1);
            let (started_ms, ended_ms) = (now_ms, now_ms);
            views.push(ViewTimeline { view, proposer, started_ms, ended_ms, ..Default::default() });
        }
        self.is_in_view = true;
        let last = views.last_mut().expect("the current view has an entry");
        (last.proposal, last.is_timed_out) = (proposal, is_timed_out);
        if proposal != ProposalState::Missing {
            last.proposal_ms.get_or_insert(now_ms);
        }
        let has_manifest = |peer: &PeerRecording| peer.manifest_ms.is_some();
        if last.due_ms.is_none()
            && is_fresh
            && has_equal_manifests
            && has_manifest(&self.peers[usize::from(proposer)])
            && self.peers.iter().all(|peer| peer.is_suspected || has_manifest(peer))
        {
            last.due_ms = Some(now_ms);
        }
    }

    fn build_timeline(&mut self) -> RoundTimeline {
        let get_decided_time = |entry: Option<(View, u32)>| {
            entry.filter(|(view, _)| Some(*view) == self.decided_view).map(|(_, time_ms)| time_ms)
        };
        let build_column = |get_value: &dyn Fn(&PeerRecording) -> Option<u32>| {
            self.peers.iter().map(get_value).collect()
        };
        let mut timeline = RoundTimeline {
            open_votes: self.list_open_votes(),
            peers: PeerTimes {
                closed_ms: build_column(&|peer| peer.closed_ms),
                manifest_ms: build_column(&|peer| peer.manifest_ms),
                finalize_ms: build_column(&|peer| get_decided_time(peer.finalize)),
                decided_ms: build_column(&|peer| peer.decided_ms),
                stored_ms: build_column(&|peer| peer.stored_ms),
                round_trip_ms: build_column(&|peer| peer.round_trip_ms),
                suspected_ms: build_column(&|peer| peer.suspected_ms),
            },
            conflicts: self.conflict_detector.list_conflicts(),
            ack_latency: summarize_latencies(&mut self.ack_latencies_ms),
            ..self.timeline.clone()
        };
        timeline.phases.notarized_ms = get_decided_time(self.notarized);
        // A notarization opens the next view before its own becomes final.
        timeline.views.retain(|entry| self.decided_view.is_none_or(|view| entry.view <= view));
        timeline
    }

    fn list_open_votes(&self) -> Vec<OpenVote> {
        let waits = self.sender_waits_ms.iter();
        let mut votes: Vec<_> =
            waits.map(|(&sender, &until_ms)| OpenVote { sender, until_ms }).collect();
        votes.sort_by_key(|vote| std::cmp::Reverse(vote.until_ms));
        votes.truncate(MAX_OPEN_VOTE_COUNT);
        votes
    }
}

fn summarize_latencies(latencies_ms: &mut [u32]) -> AckLatency {
    let count = latencies_ms.len();
    let mut select_percentile = |percent: usize| match count {
        0 => 0,
        _ => *latencies_ms.select_nth_unstable((count - 1) * percent / 100).1,
    };
    AckLatency {
        count: count as u32,
        median_ms: select_percentile(50),
        p99_ms: select_percentile(99),
    }
}
