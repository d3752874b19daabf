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

/// A timeout of a constant part and a part that follows the measured latency.
///
/// Users store when a wait began and evaluate its timeout afresh after each input. A wait that
/// began during congestion therefore shortens when the congestion ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeout {
    pub constant: Duration,
    pub latency: Duration,
}

impl Timeout {
    pub fn get_duration(self) -> Duration {
        self.compute_backoff(0)
    }

    /// Returns the duration after `failure_count` failures. Each of the first four doubles the
    /// constant part.
    pub fn compute_backoff(self, failure_count: usize) -> Duration {
        self.constant * (1 << failure_count.min(4)) + self.latency
    }
}

/// A periodic action whose interval backs off.
#[derive(Debug, Default)]
pub(crate) struct Backoff {
    started_at: Option<Duration>,
    count: usize,
}

impl Backoff {
    /// Returns whether the action is due. The first call starts the first `interval`.
    pub fn poll_due(&mut self, clock: &mut Clock, interval: Timeout) -> bool {
        let now = clock.get_time();
        let started_at = *self.started_at.get_or_insert(now);
        let is_due = clock.has_reached(started_at + interval.compute_backoff(self.count));
        if is_due {
            *self = Self { started_at: Some(now), count: self.count + 1 };
            clock.wake_at(now + interval.compute_backoff(self.count));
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
