//! The replica's view of time.

use std::time::Duration;

/// One reading of the host's two clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timestamp {
    /// The time since an arbitrary origin that is fixed for the replica's life. It drives timeouts.
    pub monotonic: Duration,
    /// Unix time in milliseconds, which may jump. It decides only who is on time.
    pub wall_ms: u64,
}

/// The current time, and the earliest moment at which any condition can change.
///
/// There are no timers to set or cancel. After each input the replica evaluates its conditions
/// again, and each one that finds its moment in the future thereby requests a wake-up.
#[derive(Debug)]
pub(crate) struct Clock {
    now: Timestamp,
    next_wakeup: Duration,
}

impl Clock {
    pub fn new(now: Timestamp) -> Self {
        Self { now, next_wakeup: now.monotonic }
    }

    /// Moves to `now`, unless that is in the past, and returns the monotonic time that passed.
    pub fn advance_to(&mut self, now: Timestamp) -> Duration {
        self.next_wakeup = Duration::MAX;
        let Some(elapsed) = now.monotonic.checked_sub(self.now.monotonic) else {
            return Duration::ZERO;
        };
        self.now = now;
        elapsed
    }

    pub fn get_time(&self) -> Duration {
        self.now.monotonic
    }

    pub fn get_wall_ms(&self) -> u64 {
        self.now.wall_ms
    }

    pub fn get_next_wakeup(&self) -> Duration {
        self.next_wakeup
    }

    /// Requests a wake-up at the monotonic time `moment`.
    pub fn wake_at(&mut self, moment: Duration) {
        self.next_wakeup = self.next_wakeup.min(moment);
    }

    /// Returns whether the monotonic clock has reached `moment`, and otherwise wakes up then.
    pub fn has_reached(&mut self, moment: Duration) -> bool {
        let is_reached = self.now.monotonic >= moment;
        if !is_reached {
            self.wake_at(moment);
        }
        is_reached
    }

    /// Returns whether the wall clock has reached `wall_ms`, and otherwise wakes up then.
    pub fn has_reached_wall_time(&mut self, wall_ms: u64) -> bool {
        let remaining = Duration::from_millis(wall_ms.saturating_sub(self.now.wall_ms));
        self.has_reached(self.now.monotonic.saturating_add(remaining))
    }
}

/// A periodic action whose interval doubles, up to 16 times the first.
#[derive(Debug, Default)]
pub(crate) struct Backoff {
    due_at: Option<Duration>,
    count: u32,
}

impl Backoff {
    /// Returns whether the action is due. The first call starts the first `interval`.
    pub fn poll_due(&mut self, clock: &mut Clock, interval: Duration) -> bool {
        let is_due = clock.has_reached(*self.due_at.get_or_insert(clock.get_time() + interval));
        if is_due {
            self.count = (self.count + 1).min(4);
            let due_at = clock.get_time() + interval * (1 << self.count);
            self.due_at = Some(due_at);
            clock.wake_at(due_at);
        }
        is_due
    }
}

/// Returns `duration` in the unit of the wall clock.
pub(crate) fn convert_to_ms(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

/// A smoothed latency. It follows a fall quickly and a rise slowly, so that a spike fades.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LatencyEstimate(Option<Duration>);

impl LatencyEstimate {
    /// A longer sample reflects a stalled process, not the network or the disk.
    const MAX_SAMPLE: Duration = Duration::from_secs(2);

    pub fn get(self) -> Option<Duration> {
        self.0
    }

    pub fn add_sample(&mut self, sample: Duration) {
        if sample <= Self::MAX_SAMPLE {
            let previous = self.0.unwrap_or(sample);
            let weight = if sample < previous { 2 } else { 8 };
            self.0 = Some((previous * (weight - 1) + sample) / weight);
        }
    }
}
