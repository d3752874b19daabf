//! Whether the validator is *behind* its clients (rule S8).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use zkpot_consensus::MAX_CLIENT_WAIT;

use crate::intake::inbox::Clock;

/// Every stage between the kernel and the replica reports to it. Clones share the state.
#[derive(Clone)]
pub(crate) struct LagMonitor {
    clock: Clock,
    /// The monotonic time until which the validator is behind.
    end_time_ms: Arc<AtomicU64>,
}

impl LagMonitor {
    pub(super) fn new(clock: Clock) -> Self {
        Self { clock, end_time_ms: Arc::default() }
    }

    /// Notes that input has waited for the validator for `duration`.
    pub fn record_wait(&self, duration: Duration) {
        if duration > MAX_CLIENT_WAIT {
            self.record_overload();
        }
    }

    /// Notes that input has waited too long, or has been discarded for load.
    pub fn record_overload(&self) {
        let end_time = self.clock.get_timestamp().monotonic + MAX_CLIENT_WAIT;
        self.end_time_ms.fetch_max(end_time.as_millis() as u64, Ordering::Relaxed);
    }

    /// Returns whether that has happened within the last [`MAX_CLIENT_WAIT`].
    pub fn is_behind(&self) -> bool {
        !self.get_remaining_duration().is_zero()
    }

    /// Returns whether the validator would soon stop being behind without another report.
    pub(super) fn needs_report(&self) -> bool {
        self.get_remaining_duration() < MAX_CLIENT_WAIT * 9 / 10
    }

    fn get_remaining_duration(&self) -> Duration {
        let end_time = Duration::from_millis(self.end_time_ms.load(Ordering::Relaxed));
        end_time.saturating_sub(self.clock.get_timestamp().monotonic)
    }
}
