//! Whether the validator is *behind* its clients (rule S8).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use zkpot_consensus::{MAX_CLIENT_WAIT, MIN_CLIENT_WAIT};

use crate::intake::clock::Clock;

/// Waits below [`MAX_CLIENT_WAIT`] are distinguished in this many steps of [`MIN_CLIENT_WAIT`].
const STEP_COUNT: usize = (MAX_CLIENT_WAIT.as_millis() / MIN_CLIENT_WAIT.as_millis()) as usize;

/// The sampler calls [`LagMonitor::record_tick`] at least this often.
pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// A backlog has ended once no long wait has been reported for this long.
const BACKLOG_GAP: Duration = Duration::from_secs(2);
/// The limit on [`LagMonitor::get_backlog_age`].
const MAX_BACKLOG_AGE: Duration = Duration::from_secs(120);

/// The monotonic times of the last period in which input has waited for the validator, or its process has
/// stood still. A thread of low priority reads them too, so there is no lock.
#[derive(Debug, Default)]
struct BacklogTimes {
    start_time_ms: AtomicU64,
    end_time_ms: AtomicU64,
    tick_time_ms: AtomicU64,
}

/// Every stage between the kernel and the replica reports to it. Clones share the state.
#[derive(Clone)]
pub(crate) struct LagMonitor {
    clock: Clock,
    /// The monotonic time until which the validator is behind.
    end_time_ms: Arc<AtomicU64>,
    /// For each number of whole steps, the time until which a wait of that length is recent.
    short_wait_end_times_ms: Arc<[AtomicU64; STEP_COUNT]>,
    backlog: Arc<BacklogTimes>,
}

impl std::fmt::Debug for LagMonitor {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("LagMonitor").field(&self.backlog).finish()
    }
}

impl LagMonitor {
    pub(super) fn new(clock: Clock) -> Self {
        let (end_time_ms, short_wait_end_times_ms) = Default::default();
        let tick_time_ms = (clock.get_timestamp().monotonic.as_millis() as u64).into();
        let backlog = Arc::new(BacklogTimes { tick_time_ms, ..BacklogTimes::default() });
        Self { clock, end_time_ms, short_wait_end_times_ms, backlog }
    }

    /// Notes that the process is running.
    pub(super) fn record_tick(&self) {
        let now_ms = self.get_time_ms();
        self.extend_backlog(self.measure_stall(now_ms), now_ms);
        self.backlog.tick_time_ms.store(now_ms, Ordering::SeqCst);
    }

    /// Returns how long ago the input that is read now may have arrived. The stamps cannot tell, because all
    /// bytes that a paused process has not read get the time of the last one.
    pub fn get_backlog_age(&self) -> Duration {
        let (now_ms, backlog) = (self.get_time_ms(), &self.backlog);
        // A resumed thread may get here before the sampler, which records the stall before its tick.
        let stall = Some(self.measure_stall(now_ms)).filter(|stall| *stall >= MAX_CLIENT_WAIT);
        let age = (now_ms < backlog.end_time_ms.load(Ordering::SeqCst)).then(|| {
            Duration::from_millis(
                now_ms.saturating_sub(backlog.start_time_ms.load(Ordering::SeqCst)),
            )
        });
        stall.max(age).unwrap_or_default().min(MAX_BACKLOG_AGE)
    }

    fn measure_stall(&self, now_ms: u64) -> Duration {
        Duration::from_millis(
            now_ms.saturating_sub(self.backlog.tick_time_ms.load(Ordering::SeqCst)),
        )
    }

    fn extend_backlog(&self, wait: Duration, now_ms: u64) {
        if wait < MAX_CLIENT_WAIT {
            return;
        }
        let (backlog, start_ms) = (&self.backlog, now_ms.saturating_sub(wait.as_millis() as u64));
        // The start of a backlog that has ended is replaced once, even if several threads race.
        let previous_ms = backlog.start_time_ms.load(Ordering::SeqCst);
        if backlog.end_time_ms.load(Ordering::SeqCst) < start_ms {
            let order = Ordering::SeqCst;
            let _ = backlog.start_time_ms.compare_exchange(previous_ms, start_ms, order, order);
        }
        backlog.start_time_ms.fetch_min(start_ms, Ordering::SeqCst);
        backlog.end_time_ms.fetch_max(now_ms + BACKLOG_GAP.as_millis() as u64, Ordering::SeqCst);
    }

    fn get_time_ms(&self) -> u64 {
        self.clock.get_timestamp().monotonic.as_millis() as u64
    }

    /// Notes that input has waited for the validator for `duration`.
    pub fn record_wait(&self, duration: Duration) {
        if duration >= MIN_CLIENT_WAIT {
            self.extend_backlog(duration, self.get_time_ms());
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
        let now_ms = self.get_time_ms();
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
