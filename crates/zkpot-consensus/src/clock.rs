//! The replica's view of time.

use std::time::Duration;

use crate::parameters::Parameters;
use crate::timer::Timer;
use crate::timestamp::{Timestamp, convert_to_ms};

/// No input announces that a jump has been undone, so the clock is read at this interval during one.
const JUMP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The current time, and the earliest timer.
///
/// No timer is ever cancelled. Each input clears them all, and each part of the replica then sets those
/// of the state that it has reached.
#[derive(Debug)]
pub(crate) struct Clock {
    /// The latest reading, without any jump that has not been adopted.
    now: Timestamp,
    /// The wall clock of the latest reading as the host gave it.
    host_wall_ms: u64,
    /// The latest reading that was adopted.
    baseline: Timestamp,
    /// The first reading of a jump that has not lasted `jump_delay` yet.
    jump: Option<Timestamp>,
    /// A change of the wall clock by more than this is a jump.
    max_step_ms: u64,
    jump_delay: Duration,
    /// The start of the process, or of the first interval of `jump_delay` without a jump.
    stable_since: Duration,
    next_timer: Option<(Duration, Timer)>,
}

impl Clock {
    pub fn new(now: Timestamp, parameters: &Parameters) -> Self {
        Self {
            now,
            host_wall_ms: now.wall_ms,
            baseline: now,
            jump: None,
            max_step_ms: convert_to_ms(parameters.max_clock_skew),
            jump_delay: parameters.clock_jump_delay,
            stable_since: now.monotonic,
            next_timer: None,
        }
    }

    /// Moves to `reading`, unless that is in the past, and returns the monotonic time that passed.
    pub fn advance_to(&mut self, reading: Timestamp) -> Duration {
        if let Some((moment, timer)) = self.next_timer.take()
            && moment <= reading.monotonic
        {
            tracing::trace!(?timer, "a timer expired");
        }
        let Some(elapsed) = reading.monotonic.checked_sub(self.now.monotonic) else {
            return Duration::ZERO;
        };
        // Rule W2: the first reading may itself be part of a jump, which may recur.
        let previous = Timestamp { wall_ms: self.host_wall_ms, ..self.now };
        if !self.is_past(self.get_settling_time()) && !self.is_continuous(previous, reading) {
            self.stable_since = reading.monotonic;
        }
        // Rule W1: a jump is adopted only once it has lasted.
        let jump = self.jump.filter(|jump| self.is_continuous(*jump, reading)).unwrap_or(reading);
        if self.is_continuous(self.baseline, reading)
            || reading.monotonic >= jump.monotonic + self.jump_delay
        {
            (self.baseline, self.jump) = (reading, None);
        } else {
            self.jump = Some(jump);
        }
        (self.now, self.host_wall_ms) = (self.remove_jump(reading), reading.wall_ms);
        elapsed
    }

    /// Returns `reading` without any jump that has not been adopted.
    pub fn remove_jump(&self, reading: Timestamp) -> Timestamp {
        if self.is_continuous(self.baseline, reading) {
            return reading;
        }
        self.baseline.project_to(reading.monotonic)
    }

    /// Returns the host's wall clock while that has made a jump that is neither adopted nor undone.
    pub fn get_jumped_wall_ms(&self) -> Option<u64> {
        self.jump.map(|_| self.host_wall_ms)
    }

    /// Requests the next reading during such a jump.
    pub fn set_jump_timer(&mut self) {
        if self.jump.is_some() {
            self.set_timer(Timer::ClockJump, self.now.monotonic + JUMP_POLL_INTERVAL);
        }
    }

    /// Returns from when the process has run for too long to have started during a short jump that
    /// still continues.
    pub fn get_settling_time(&self) -> Duration {
        self.stable_since + self.jump_delay
    }

    pub fn get_timestamp(&self) -> Timestamp {
        self.now
    }

    pub fn get_time(&self) -> Duration {
        self.now.monotonic
    }

    pub fn get_wall_ms(&self) -> u64 {
        self.now.wall_ms
    }

    pub fn get_next_wakeup(&self) -> Duration {
        self.next_timer.map_or(Duration::MAX, |(moment, _)| moment)
    }

    /// Returns whether the monotonic clock has reached `moment`.
    pub fn is_past(&self, moment: Duration) -> bool {
        self.now.monotonic >= moment
    }

    /// Requests a wake-up at the monotonic time `moment`, unless that has passed.
    pub fn set_timer(&mut self, timer: Timer, moment: Duration) {
        if !self.is_past(moment) && moment < self.get_next_wakeup() {
            self.next_timer = Some((moment, timer));
        }
    }

    /// Returns the monotonic time by which the wall clock will have reached `wall_ms`, both with and
    /// without a jump that has not been adopted. It is never before the current time.
    pub fn convert_wall_time(&self, wall_ms: u64) -> Duration {
        let remaining_ms = wall_ms.saturating_sub(self.now.wall_ms.min(self.host_wall_ms));
        self.now.monotonic.saturating_add(Duration::from_millis(remaining_ms))
    }

    fn is_continuous(&self, first: Timestamp, second: Timestamp) -> bool {
        first.project_to(second.monotonic).wall_ms.abs_diff(second.wall_ms) <= self.max_step_ms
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
    /// Starts the next `interval` if the current one has ended, and returns whether it has. The first
    /// call starts the first one.
    pub fn advance_interval(&mut self, clock: &mut Clock, interval: Timeout) -> bool {
        let now = clock.get_time();
        let mut end = *self.started_at.get_or_insert(now) + interval.compute_backoff(self.count);
        let is_due = clock.is_past(end);
        if is_due {
            *self = Self { started_at: Some(now), count: self.count + 1 };
            end = now + interval.compute_backoff(self.count);
        }
        clock.set_timer(Timer::Resend, end);
        is_due
    }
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
