//! Unix microseconds that advance with the monotonic clock, so that no interval is negative.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use rustix::time::{ClockId, clock_gettime};

static ANCHOR: LazyLock<(Instant, u64)> = LazyLock::new(|| {
    let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    (Instant::now(), since_epoch.as_micros() as u64)
});

pub const SECOND_US: u64 = 1_000_000;

/// Returns the current time.
pub fn get_time_us() -> u64 {
    convert_instant(Instant::now())
}

/// Returns the time of `instant`.
pub fn convert_instant(instant: Instant) -> u64 {
    let (anchor_instant, anchor_us) = *ANCHOR;
    anchor_us + instant.saturating_duration_since(anchor_instant).as_micros() as u64
}

/// Returns the time until `time_us`, or zero if it has passed.
pub fn get_duration_until(time_us: u64) -> Duration {
    Duration::from_micros(time_us.saturating_sub(get_time_us()))
}

/// Returns the milliseconds from `start_us` to `end_us`.
pub fn compute_interval_ms(start_us: u64, end_us: u64) -> f64 {
    (i128::from(end_us) - i128::from(start_us)) as f64 / 1000.0
}

/// Returns the CPU time of the calling thread.
pub fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
