//! The CPU time of single threads.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Returns the CPU time of the current thread.
pub(crate) fn get_own_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// Lets other threads read [`get_own_cpu_time`] of one thread, to within a scheduler tick.
pub(super) struct CpuClock(Option<PathBuf>);

impl CpuClock {
    /// Returns the clock of the current thread.
    pub fn open_own() -> Self {
        Self(fs::canonicalize("/proc/thread-self/schedstat").ok())
    }

    /// Returns `None` on a system without Linux's scheduler statistics.
    pub fn read(&self) -> Option<Duration> {
        let text = fs::read_to_string(self.0.as_ref()?).ok()?;
        Some(Duration::from_nanos(text.split(' ').next()?.parse().ok()?))
    }
}
