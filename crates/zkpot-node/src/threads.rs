//! The scheduling priority and the CPU time of the current thread.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Beside a thread of normal priority, a background thread gets a tenth of a core.
pub(crate) const BACKGROUND_NICENESS: u8 = 10;

/// Adds `niceness` to the nice value of the current thread. Only Linux has one per thread.
pub(crate) fn lower_thread_priority(niceness: u8) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(niceness.into())
    {
        tracing::debug!(%error, niceness, "cannot lower the thread priority");
    }
}

/// Returns the result of `run`, and the CPU time that it took on the current thread.
pub(crate) fn measure_cpu_time<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let start_time = clock_gettime(ClockId::ThreadCPUTime);
    let result = run();
    (result, (clock_gettime(ClockId::ThreadCPUTime) - start_time).try_into().unwrap_or_default())
}
