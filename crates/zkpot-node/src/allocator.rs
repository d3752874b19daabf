//! Tunes glibc's allocator for bursts of connections.

/// Makes each heap grow in one step, and keep its pages after a burst.
///
/// By default a thread's heap grows by one `mprotect` per allocation, 2.5 for each new connection,
/// and each call locks the address space against the other threads.
pub(crate) fn configure_allocator() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // Setting the padding stops the threshold from adapting, so it gets its largest value.
    for (parameter, value) in [(libc::M_TOP_PAD, 64 << 20), (libc::M_MMAP_THRESHOLD, 32 << 20)] {
        #[allow(unsafe_code, reason = "no crate offers a safe mallopt")]
        // SAFETY: mallopt takes no pointer, validates both integers, and locks the main arena.
        let is_set = unsafe { libc::mallopt(parameter, value) } == 1;
        tracing::debug!(parameter, value, is_set, "configured the allocator");
    }
}
