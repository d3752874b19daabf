//! Whether the validator is *behind* its clients (rule S8).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use zkpot_consensus::{MAX_CLIENT_WAIT, MIN_CLIENT_WAIT};

use crate::intake::clock::Clock;

/// Waits below [`MAX_CLIENT_WAIT`] are distinguished in this many steps of [`MIN_CLIENT_WAIT`].
const STEP_COUNT: usize = (MAX_CLIENT_WAIT.as_millis() / MIN_CLIENT_WAIT.as_millis()) as usize;

/// Every stage between the kernel and the replica reports to it. Clones share the state.
#[derive(Clone)]
pub(crate) struct LagMonitor {
    clock: Clock,
    /// The monotonic time until which the validator is behind.
    end_time_ms: Arc<AtomicU64>,
    /// For each number of whole steps, the time until which a wait of that length is recent.
    short_wait_end_times_ms: Arc<[AtomicU64; STEP_COUNT]>,
}

impl LagMonitor {
    pub(super) fn new(clock: Clock) -> Self {
        Self { clock, end_time_ms: Arc::default(), short_wait_end_times_ms: Arc::default() }
    }

    /// Notes that input has waited for the validator for `duration`.
    pub fn record_wait(&self, duration: Duration) {
        if duration >= MIN_CLIENT_WAIT {
            let step_count = (duration.as_millis() / MIN_CLIENT_WAIT.as_millis()) as usize;
            self.extend_time(
                self.short_wait_end_times_ms.get(step_count).unwrap_or(&self.end_time_ms),
            );
        }
    }

    /// Notes that input has waited too long, or has been discarded for load.
    pub fn record_overload(&self) {
        self.extend_time(&self.end_time_ms);
    }

    /// Returns the longest wait within the last [`MAX_CLIENT_WAIT`], rounded up to the end of its step.
    pub fn get_recent_wait(&self) -> Duration {
        if self.is_behind() {
            return MAX_CLIENT_WAIT;
        }
        let now_ms = self.clock.get_timestamp().monotonic.as_millis() as u64;
        let is_recent = |time_ms: &AtomicU64| now_ms < time_ms.load(Ordering::Relaxed);
        let step_count = self.short_wait_end_times_ms.iter().rposition(is_recent);
        step_count.map_or(Duration::ZERO, |count| {
            MIN_CLIENT_WAIT * (count as u32 + 1) - Duration::from_millis(1)
        })
    }

    /// Returns whether input has waited too long or been discarded within the last [`MAX_CLIENT_WAIT`].
    pub fn is_behind(&self) -> bool {
        !self.get_remaining_duration().is_zero()
    }

    /// Returns whether the validator would soon stop being behind without another report.
    pub(super) fn needs_report(&self) -> bool {
        self.get_remaining_duration() < MAX_CLIENT_WAIT * 9 / 10
    }

    fn extend_time(&self, end_time_ms: &AtomicU64) {
        let end_time = self.clock.get_timestamp().monotonic + MAX_CLIENT_WAIT;
        end_time_ms.fetch_max(end_time.as_millis() as u64, Ordering::Relaxed);
    }

    fn get_remaining_duration(&self) -> Duration {
        let end_time = Duration::from_millis(self.end_time_ms.load(Ordering::Relaxed));
        end_time.saturating_sub(self.clock.get_timestamp().monotonic)
    }
}
