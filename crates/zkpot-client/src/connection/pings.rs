//! The pings of one stream, which a validator answers in order, and ahead of the requests in its queues.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::Instant;

use super::delivery::lock_mutex;

/// What a ping follows, so what its answer confirms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PingKind {
    Plain,
    Padding,
    /// A batch's proofs or piece.
    Upload,
}

/// Clones share it.
#[derive(Clone, Default)]
pub(super) struct PingLog(Arc<Mutex<PingState>>);

#[derive(Default)]
struct PingState {
    /// With the times at which they were queued.
    unanswered_pings: VecDeque<(PingKind, Instant)>,
    /// When the last answer arrived, and how long it took.
    last_answer: Option<(Instant, Duration)>,
}

impl PingLog {
    pub fn record_ping(&self, kind: PingKind) {
        lock_mutex(&self.0).unanswered_pings.push_back((kind, Instant::now()));
    }

    /// Removes the oldest unanswered ping, and returns it with the time at which it was queued.
    pub fn record_answer(&self) -> Option<(PingKind, Instant)> {
        let state = &mut *lock_mutex(&self.0);
        let (kind, send_time) = state.unanswered_pings.pop_front()?;
        state.last_answer = Some((Instant::now(), send_time.elapsed()));
        Some((kind, send_time))
    }

    /// Estimates how long a ping takes now. The queue that the last one met has drained since its answer.
    pub fn estimate_response_time(&self) -> Duration {
        let state = lock_mutex(&self.0);
        let age = state.unanswered_pings.front().map(|(_, send_time)| send_time.elapsed());
        let last =
            state.last_answer.map(|(time, duration)| duration.saturating_sub(time.elapsed()));
        age.max(last).unwrap_or_default()
    }
}
