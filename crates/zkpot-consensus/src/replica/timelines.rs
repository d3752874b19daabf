//! The replica's steps that feed its timelines.

use zkpot_api::RoundTimeline;
use zkpot_ledger::Committee;

use super::Replica;
use crate::Timestamp;
use crate::timeline::ObservedState;

impl Replica {
    /// Records what each round waits for at the host's time `now`, and returns the timelines that the
    /// host should store in place of its earlier ones of those rounds, each with its round's validators.
    ///
    /// The host calls it each time that it has drained [`poll_effect`](Self::poll_effect). The protocol
    /// depends neither on that call nor on the result.
    pub fn poll_timelines(&mut self, now: Timestamp) -> Vec<(Committee, RoundTimeline)> {
        self.record_state(now);
        self.timeline_recorder.poll_timelines(self.poll_timeout())
    }

    pub(super) fn record_state(&mut self, now: Timestamp) {
        let Self { ledger, rounds, backfill, reporter, context, timeline_recorder, .. } = self;
        timeline_recorder
            .record_state(now, ObservedState { ledger, rounds, backfill, reporter, context });
    }
}
