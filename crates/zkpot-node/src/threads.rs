//! The scheduling priority and the CPU time of the current thread.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// A background thread has a third of the default weight of a verifier.
pub(crate) const BACKGROUND_NICENESS: u8 = 15;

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
