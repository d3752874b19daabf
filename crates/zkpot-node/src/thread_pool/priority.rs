//! The scheduling priority of the current thread. Only Linux has one per thread.

/// A third of the CPU share of the threads that pass messages, whose work is short.
pub(crate) const RECEIPT_NICENESS: i32 = 5;
/// A third of that again: behind receipts, but never starved.
pub(crate) const BACKGROUND_NICENESS: i32 = 10;

/// Adds `niceness` to the nice value of the current thread.
pub(crate) fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(niceness)
    {
        tracing::debug!(%error, niceness, "cannot lower the thread priority");
    }
}

/// Moves the current thread to `SCHED_IDLE`, which an unprivileged thread cannot leave again.
pub(super) fn make_thread_preemptible() {
    #[cfg(target_os = "linux")]
    {
        use thread_priority::{NormalThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy};

        let policy = ThreadSchedulePolicy::Normal(NormalThreadSchedulePolicy::Idle);
        let id = thread_priority::thread_native_id();
        if let Err(error) =
            thread_priority::set_thread_priority_and_policy(id, ThreadPriority::Min, policy)
        {
            tracing::debug!(%error, "cannot move the thread to SCHED_IDLE");
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use thread_priority::{NormalThreadSchedulePolicy, ThreadSchedulePolicy};

    #[test]
    fn changes_the_policy_of_the_current_thread_only() {
        let get_policy = || {
            thread_priority::thread_schedule_policy_param(thread_priority::thread_native_id())
                .map(|(policy, _)| policy)
        };
        let original_policy = get_policy();
        let thread = std::thread::spawn(move || {
            super::make_thread_preemptible();
            get_policy()
        });
        let expected = ThreadSchedulePolicy::Normal(NormalThreadSchedulePolicy::Idle);
        assert_eq!((thread.join().unwrap(), get_policy()), (Ok(expected), original_policy));
    }
}
