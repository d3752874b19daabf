//! The scheduling priority, the cores and the CPU time of the current thread.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rayon::ThreadPoolBuilder;
use rustix::process::Pid;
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

/// Runs `operation` on a new rayon pool, whose threads inherit the caller's nice value. In a shared
/// pool, a thread that holds a lock could steal a job that waits for the same lock.
///
/// The pool uses all cores of the process, even if the caller is pinned to one.
pub(crate) fn run_at_current_priority<T: Send>(
    thread_name: &'static str,
    operation: impl FnOnce() -> T + Send,
) -> T {
    // The pool takes its size and its affinity from the thread that builds it.
    let (own_cores, process_cores) = (list_allowed_cores(), list_process_cores());
    set_allowed_cores(&process_cores);
    let pool = ThreadPoolBuilder::new().thread_name(move |_| thread_name.into()).build();
    set_allowed_cores(&own_cores);
    match pool {
        Ok(pool) => pool.install(operation),
        Err(_) => operation(),
    }
}

/// Returns the result of `run`, and the CPU time that it took on the current thread.
pub(crate) fn measure_cpu_time<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let start_time = clock_gettime(ClockId::ThreadCPUTime);
    let result = run();
    (result, (clock_gettime(ClockId::ThreadCPUTime) - start_time).try_into().unwrap_or_default())
}

/// Gives each thread of a pool a core of its own.
///
/// Once no core is idle, Linux wakes a thread on its waker's core. All API threads then share one
/// core while verifiers of low priority hold the others. See `journal/worker-pool.md`.
#[derive(Debug, Default)]
pub(crate) struct CorePinning {
    /// Empty if no thread is pinned.
    cores: Vec<usize>,
    pinned_count: AtomicUsize,
}

impl CorePinning {
    /// Pins only a pool that has exactly one thread for each core of the current thread.
    pub fn new(thread_count: usize) -> Self {
        let cores = Some(list_allowed_cores()).filter(|cores| cores.len() == thread_count);
        Self { cores: cores.unwrap_or_default(), ..Self::default() }
    }

    pub fn pin_current_thread(&self) {
        if let Some(&core) = self.cores.get(self.pinned_count.fetch_add(1, Ordering::Relaxed)) {
            set_allowed_cores(&[core]);
        }
    }

    /// Undoes the pinning that a new thread has inherited.
    pub fn unpin_current_thread(&self) {
        if !self.cores.is_empty() {
            set_allowed_cores(&self.cores);
        }
    }
}

fn list_allowed_cores() -> Vec<usize> {
    list_thread_cores(None)
}

/// Returns the cores of the main thread, which is never pinned.
fn list_process_cores() -> Vec<usize> {
    list_thread_cores(Some(rustix::process::getpid()))
}

#[cfg(target_os = "linux")]
fn list_thread_cores(thread_id: Option<Pid>) -> Vec<usize> {
    let Ok(set) = rustix::thread::sched_getaffinity(thread_id) else { return Vec::new() };
    (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
}

#[cfg(target_os = "linux")]
fn set_allowed_cores(cores: &[usize]) {
    let mut set = rustix::thread::CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    if let Err(error) = rustix::thread::sched_setaffinity(None, &set) {
        tracing::debug!(%error, ?cores, "cannot set the thread's cores");
    }
}

#[cfg(not(target_os = "linux"))]
fn list_thread_cores(_: Option<Pid>) -> Vec<usize> {
    Vec::new()
}

#[cfg(not(target_os = "linux"))]
fn set_allowed_cores(_: &[usize]) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_pool_of_a_pinned_thread_uses_all_cores() {
        let describe_pool = || (list_allowed_cores(), rayon::current_num_threads());
        let (cores, expected) =
            (list_allowed_cores(), run_at_current_priority("test", describe_pool));
        set_allowed_cores(&cores[..1]);
        assert_eq!(run_at_current_priority("test", describe_pool), expected);
        assert_eq!(list_allowed_cores(), cores[..1]);
        set_allowed_cores(&cores);
    }

    #[test]
    fn pins_each_thread_to_another_core_only_if_their_numbers_are_equal() {
        let cores = list_allowed_cores();
        CorePinning::new(cores.len() + 1).pin_current_thread();
        assert_eq!(list_allowed_cores(), cores);
        let pinning = CorePinning::new(cores.len());
        for &core in &cores {
            pinning.pin_current_thread();
            assert_eq!(list_allowed_cores(), [core]);
        }
        pinning.unpin_current_thread();
        assert_eq!(list_allowed_cores(), cores);
    }
}
