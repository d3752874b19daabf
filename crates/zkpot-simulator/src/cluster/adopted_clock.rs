//! The monitor's model of which reading of its wall clock a replica has adopted (rule W1).

use std::ops::RangeInclusive;

use zkpot_consensus::{Parameters, Timestamp};

/// An offset is the wall time minus the monotonic time of a reading.
pub(super) struct AdoptedClock {
    max_step_ms: u64,
    jump_delay_ms: i64,
    offset_ms: i64,
    /// The monotonic time of the latest reading.
    monotonic_ms: i64,
    /// The monotonic time and the offset of the first reading of a jump that is not adopted.
    jump: Option<(i64, i64)>,
    /// The simulated times of the latest uninterrupted series of such jumps.
    jump_period_ms: Option<RangeInclusive<u64>>,
}

impl AdoptedClock {
    pub fn new(reading: Timestamp, parameters: &Parameters) -> Self {
        let (monotonic_ms, offset_ms) = split_reading(reading);
        Self {
            max_step_ms: parameters.max_clock_skew.as_millis() as u64,
            jump_delay_ms: parameters.clock_jump_delay.as_millis() as i64,
            offset_ms,
            monotonic_ms,
            jump: None,
            jump_period_ms: None,
        }
    }

    /// Follows a `reading` that the replica gets at `now_ms`, and returns whether it ends a jump.
    pub fn observe_reading(&mut self, reading: Timestamp, now_ms: u64) -> bool {
        let (monotonic_ms, offset_ms) = split_reading(reading);
        if monotonic_ms < self.monotonic_ms {
            return false;
        }
        self.monotonic_ms = monotonic_ms;
        let is_near = |other_ms: i64| offset_ms.abs_diff(other_ms) <= self.max_step_ms;
        let jump = self.jump.filter(|jump| is_near(jump.1)).unwrap_or((monotonic_ms, offset_ms));
        if is_near(self.offset_ms) || monotonic_ms >= jump.0 + self.jump_delay_ms {
            self.offset_ms = offset_ms;
            let has_ended = self.jump.take().is_some();
            if let Some(period) = self.jump_period_ms.as_mut().filter(|_| has_ended) {
                *period = *period.start()..=now_ms;
            }
            return has_ended;
        }
        if self.jump.replace(jump).is_none() {
            self.jump_period_ms = Some(now_ms..=u64::MAX);
        }
        false
    }

    /// Returns the wall time of `stamp`, without any jump that is not adopted.
    pub fn date_stamp(&self, stamp: Timestamp) -> u64 {
        let (monotonic_ms, offset_ms) = split_reading(stamp);
        if offset_ms.abs_diff(self.offset_ms) <= self.max_step_ms {
            stamp.wall_ms
        } else {
            (monotonic_ms + self.offset_ms) as u64
        }
    }

    pub fn is_jumping(&self) -> bool {
        self.jump.is_some()
    }

    /// Returns whether the replica has waited for a jump without interruption from `start_ms` to `end_ms`.
    pub fn has_jumped_throughout(&self, start_ms: u64, end_ms: u64) -> bool {
        let period = self.jump_period_ms.as_ref();
        period.is_some_and(|period| period.contains(&start_ms) && period.contains(&end_ms))
    }
}

/// Returns the monotonic time and the offset of `reading`, in milliseconds.
fn split_reading(reading: Timestamp) -> (i64, i64) {
    let monotonic_ms = reading.monotonic.as_millis() as i64;
    (monotonic_ms, reading.wall_ms as i64 - monotonic_ms)
}
