//! Keeps a submitter from mistaking its own slowness for the validators' silence.

use std::time::Duration;

use crate::schedule::Schedule;

/// A poll that is later than this after its time suggests that responses wait unread too.
const MAX_POLL_DELAY: Duration = Duration::from_millis(100);
/// A poll that is later than this makes the submitter starved, for `STARVATION_DURATION`.
const STARVATION_DELAY: Duration = Duration::from_secs(1);
const STARVATION_DURATION: Duration = Duration::from_secs(10);
/// The most time that one late poll gets for reading its input.
const MAX_READ_DURATION: Duration = Duration::from_secs(1);
/// Bounds the postponements, so that a submitter whose polls are all late still ends.
const MAX_POSTPONEMENT_COUNT: u32 = 3;

#[derive(Debug, Default)]
pub(crate) struct StarvationMonitor {
    /// The end of the driver's current wait.
    wait_time: Option<Duration>,
    starvation_end_time: Duration,
    postponement_count: u32,
}

impl StarvationMonitor {
    pub fn observe_wait(&mut self, end_time: Duration) {
        self.wait_time = Some(end_time);
    }

    /// If the poll at `now` is late, postpones the timeouts of `schedule` that have expired meanwhile.
    pub fn observe_poll(&mut self, schedule: &mut Schedule, now: Duration) {
        let Some(wait_time) = self.wait_time.take() else { return };
        let delay = now.saturating_sub(wait_time);
        if delay > STARVATION_DELAY {
            self.starvation_end_time = now + STARVATION_DURATION;
        }
        if delay > MAX_POLL_DELAY && self.postponement_count < MAX_POSTPONEMENT_COUNT {
            let read_end_time = now + delay.min(MAX_READ_DURATION);
            let times = [&mut schedule.settlement_time, &mut schedule.end_time];
            let expired = times.into_iter().filter(|time| (wait_time..=now).contains(time));
            let expired_count = expired.map(|time| *time = read_end_time).count();
            self.postponement_count += u32::from(expired_count > 0);
        }
    }

    pub fn is_starved(&self, now: Duration) -> bool {
        now < self.starvation_end_time
    }
}
