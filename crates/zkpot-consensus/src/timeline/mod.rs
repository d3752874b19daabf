//! Records where each round's time goes. It only reads the replica's state, so it cannot change what
//! the protocol does. `docs/timeline.md` describes the result.

mod conflicts;
mod recording;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use zkpot_api::{RoundTimeline, Wait};
use zkpot_ledger::{Committee, LedgerState, Round};

use self::recording::Recording;
use crate::backfill::Backfill;
use crate::checker::{Input, PeerStep, Request};
use crate::context::Context;
use crate::event::{Effect, Event, RequestId};
use crate::message::Message;
use crate::reporting::Reporter;
use crate::round::ActiveRounds;
use crate::timestamp::{Timestamp, convert_to_ms};

/// A host that calls the replica this long after the requested time has stalled.
const MIN_STALL_DURATION: Duration = Duration::from_millis(200);
/// The failure detector is read at most this often.
const SCAN_INTERVAL_MS: u32 = 20;
/// The timeline of a round that takes longer is published at this interval.
const PUBLICATION_INTERVAL_MS: u32 = 1_000;
/// How long after its report a round waits for the messages of unsuspected peers.
const MAX_TRAILING_MS: u32 = 5_000;
/// The same for a peer that becomes suspected only after the report. It shows that peer to be late.
const MIN_TRAILING_MS: u32 = 1_000;
/// Beyond this many recordings, the oldest one keeps the timeline that was last published.
const MAX_RECORDING_COUNT: usize = 16;

/// The parts of a replica that its timelines describe.
#[derive(Clone, Copy)]
pub(crate) struct ObservedState<'a> {
    pub ledger: &'a LedgerState,
    pub rounds: &'a ActiveRounds,
    pub backfill: &'a Backfill,
    pub reporter: &'a Reporter,
    pub context: &'a Context,
}

#[derive(Debug)]
pub(crate) struct TimelineRecorder {
    recordings: BTreeMap<Round, Recording>,
    /// The wall time of the replica's start.
    started_at_ms: u64,
    /// The time of the last observation, without any jump of the clock that has not been adopted.
    now: Timestamp,
    /// The monotonic time by which the host owes the next call.
    next_call_at: Duration,
    /// The wall times of the host's last stall.
    last_stall_ms: Range<u64>,
    /// The round, the monotonic arrival time and the number of new admissions of each request that awaits
    /// its ack.
    unacked_requests: BTreeMap<RequestId, (Round, Duration, usize)>,
    /// The same for the acks that the host has taken since the last observation.
    acked_requests: Vec<(Round, Duration, usize)>,
}

impl TimelineRecorder {
    pub fn new(now: Timestamp) -> Self {
        Self {
            recordings: BTreeMap::new(),
            started_at_ms: now.wall_ms,
            now,
            next_call_at: Duration::MAX,
            last_stall_ms: 0..0,
            unacked_requests: BTreeMap::new(),
            acked_requests: Vec::new(),
        }
    }

    /// Records a request or message that arrived at the host at `arrival`, or that the replica sent itself.
    pub fn record_input(&mut self, input: &Input, arrival: Timestamp, context: &Context) {
        let (sender, rounds, step) = match input {
            Input::Request(requester, round, Request::Admission(Ok(admissions))) => {
                let count = admissions.iter().map(|admission| admission.new_members.len()).sum();
                if count > 0 {
                    let request = (*round, arrival.monotonic, count);
                    self.unacked_requests.insert(requester.request_id, request);
                }
                return;
            }
            Input::Round(sender, round, Ok(input)) => {
                self.recordings.entry(*round).and_modify(|entry| entry.compare_signatures(input));
                (sender, *round..=*round, PeerStep::from_input(input))
            }
            Input::InactiveRound(sender, round, step) => (sender, *round..=*round, *step),
            Input::Other(Event::Message(sender, Message::Heartbeat(heartbeat))) => {
                (sender, 0..=heartbeat.final_round, Some(PeerStep::Stored))
            }
            _ => return,
        };
        if let Some(step) = step {
            for (_, recording) in self.recordings.range_mut(rounds) {
                recording.record_step(sender, step, context.clock.remove_jump(arrival).wall_ms);
            }
        }
    }

    /// Records an effect that the host has just taken.
    pub fn record_effect(&mut self, effect: &Effect) {
        if let Effect::Respond(request_id, response) = effect
            && let Some(request) = self.unacked_requests.remove(request_id)
            && response.has_ack()
        {
            self.acked_requests.push(request);
        }
    }

    pub fn record_verdict(&mut self, round: Round, context: &Context) {
        if let Some(recording) = self.recordings.get_mut(&round) {
            recording.last_verdict_ms = recording.convert_time(context.clock.get_wall_ms());
        }
    }

    /// Charges the time up to the host's reading `now` to the waits so far, and finds the new ones.
    pub fn record_state(&mut self, now: Timestamp, state: ObservedState) {
        let ObservedState { ledger, rounds, context, .. } = state;
        self.advance_time(context.clock.remove_jump(now));
        self.start_recordings(state);
        for (round, arrived_at, count) in self.acked_requests.drain(..) {
            let latency_ms = convert_to_ms(self.now.monotonic.saturating_sub(arrived_at));
            let latency_ms = latency_ms.try_into().unwrap_or(u32::MAX);
            self.recordings
                .entry(round)
                .and_modify(|entry| (0..count).for_each(|_| entry.add_ack_latency(latency_ms)));
        }
        for recording in self.recordings.values_mut() {
            let active_round = rounds.get(recording.get_round());
            if active_round.is_some() && !recording.is_due(self.now.wall_ms) {
                recording.wait =
                    if context.phase.is_recovering() { Wait::Recovery } else { Wait::Requests };
                continue;
            }
            recording.scan_peers(&context.peers, SCAN_INTERVAL_MS);
            match active_round {
                Some(round) => recording.record_progress(round.observe_progress(
                    ledger,
                    recording.has_quorum,
                    context,
                )),
                None => record_reporting(recording, self.now.wall_ms, state),
            }
        }
    }

    /// Returns the timelines that are due. The host calls the replica again by `next_call_at`.
    pub fn poll_timelines(&mut self, next_call_at: Duration) -> Vec<(Committee, RoundTimeline)> {
        self.next_call_at = next_call_at;
        let recordings = self.recordings.values_mut();
        let timelines: Vec<_> =
            recordings.filter_map(|entry| entry.poll_timeline(PUBLICATION_INTERVAL_MS)).collect();
        if !timelines.is_empty() {
            self.recordings.retain(|_, recording| !recording.timeline.is_complete);
        }
        timelines
    }

    fn advance_time(&mut self, now: Timestamp) {
        let Some(elapsed) = now.monotonic.checked_sub(self.now.monotonic) else { return };
        let overrun = elapsed.min(now.monotonic.saturating_sub(self.next_call_at));
        let stall_ms = if overrun >= MIN_STALL_DURATION { convert_to_ms(overrun) } else { 0 };
        if stall_ms > 0 {
            self.last_stall_ms = now.wall_ms.saturating_sub(stall_ms)..now.wall_ms;
        }
        let elapsed_ms = convert_to_ms(now.monotonic) - convert_to_ms(self.now.monotonic);
        self.now = now;
        for recording in self.recordings.values_mut() {
            let now_ms = recording.convert_time(now.wall_ms);
            let clamp_to_round = |duration_ms: u64| duration_ms.min(now_ms.into()) as u32;
            let (elapsed_ms, stall_ms) = (clamp_to_round(elapsed_ms), clamp_to_round(stall_ms));
            recording.add_wait(recording.wait, elapsed_ms.saturating_sub(stall_ms));
            recording.add_wait(Wait::Stall, stall_ms);
            recording.timeline.observed_ms = now_ms;
        }
    }

    /// Starts to record the active rounds of which this validator is a member, except those through
    /// which it is only catching up after its start.
    fn start_recordings(&mut self, ObservedState { rounds, context, .. }: ObservedState) {
        for scope in rounds.iter().map(|round| &round.scope) {
            let is_before_start = scope.get_deadline_ms() < self.started_at_ms;
            if self.recordings.contains_key(&scope.get_round())
                || !scope.is_in_committee()
                || is_before_start && context.phase.is_recovering()
            {
                continue;
            }
            let wait = if is_before_start { Wait::Recovery } else { Wait::PreviousRound };
            let mut recording =
                Recording::new(scope.get_committee().clone(), context.own_key, wait);
            let [now_ms, stall_start_ms, stall_end_ms] =
                [self.now.wall_ms, self.last_stall_ms.start, self.last_stall_ms.end]
                    .map(|wall_ms| recording.convert_time(wall_ms));
            let stall_ms = now_ms.min(stall_end_ms - stall_start_ms);
            recording.add_wait(Wait::Stall, stall_ms);
            recording.add_wait(wait, now_ms - stall_ms);
            recording.timeline.observed_ms = now_ms;
            self.recordings.insert(scope.get_round(), recording);
        }
        while self.recordings.len() > MAX_RECORDING_COUNT {
            self.recordings.pop_first();
        }
    }
}

/// Records the state of a final round.
fn record_reporting(recording: &mut Recording, wall_ms: u64, state: ObservedState) {
    let ObservedState { backfill, reporter, context, .. } = state;
    let (round, now_ms) = (recording.get_round(), recording.timeline.observed_ms);
    let is_stored = round <= reporter.stored_round;
    if is_stored {
        recording.record_step(&context.own_key, PeerStep::Stored, wall_ms);
    }
    let is_verified = backfill.is_verified(round);
    let phases = &mut recording.timeline.phases;
    phases.stored_ms = phases.stored_ms.or(is_stored.then_some(now_ms));
    phases.verified_ms = phases.verified_ms.or(is_verified.then_some(recording.last_verdict_ms));
    if round <= reporter.stored.reported_round {
        let trailing_ms = now_ms.abs_diff(*phases.reported_ms.get_or_insert(now_ms));
        recording.timeline.is_complete = trailing_ms >= MAX_TRAILING_MS
            || recording.has_heard_all(trailing_ms >= MIN_TRAILING_MS);
        return;
    }
    recording.wait = if !is_stored || round <= reporter.get_reportable_round() {
        Wait::Disk
    } else if context.phase.is_recovering() {
        Wait::Recovery
    } else if !is_verified && !context.verifications.has_running_job(round) {
        Wait::Fetch
    } else if !is_verified
        || reporter.is_blocked_by_verifier(round) && recording.has_stored_quorum()
    {
        Wait::Verifier
    } else if recording.has_quorum {
        Wait::Stored
    } else {
        Wait::Quorum
    };
}
