//! Pauses the background jobs around a deadline.

use std::time::Duration;

use zkpot_storage::Store;

use crate::intake::inbox::Inbox;

/// Nothing is checked within this fraction of a round from its deadline, when banks submit.
const DEADLINE_MARGIN_DIVISOR: u64 = 10;

/// Returns how long background work should wait, if banks are likely to submit now.
pub(crate) fn find_deadline_pause(store: &Store, inbox: &Inbox) -> Option<Duration> {
    let timing = store.get_genesis().timing;
    let deadline_ms = timing.get_deadline_ms(store.get_last_record().0 + 1);
    let time_ms = inbox.get_clock().get_timestamp().wall_ms;
    compute_pause(time_ms, deadline_ms, timing.round_duration_ms)
}

pub(super) fn compute_pause(
    time_ms: u64,
    deadline_ms: u64,
    round_duration_ms: u64,
) -> Option<Duration> {
    let margin_ms = round_duration_ms / DEADLINE_MARGIN_DIVISOR;
    (time_ms.abs_diff(deadline_ms) < margin_ms)
        .then(|| Duration::from_millis(deadline_ms + margin_ms - time_ms))
}
