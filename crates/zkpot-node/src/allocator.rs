//! Tunes glibc's allocator for bursts of connections.

/// Bounds the delay of a start to about a second.
const MAX_PREFAULT_LENGTH: usize = 112 << 20;
const PREFAULT_CHUNK_LENGTH: usize = 1 << 20;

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

/// Touches `length` bytes of the current thread's heap and frees them.
///
/// In a virtual machine, the first write to a page also faults on the host. That took a third of the
/// API's time in the first burst after a start.
pub(crate) fn prefault_heap(length: usize) {
    let chunk_count = length.min(MAX_PREFAULT_LENGTH) / PREFAULT_CHUNK_LENGTH;
    let chunks = (0..chunk_count).map(|_| vec![1_u8; PREFAULT_CHUNK_LENGTH]);
    std::hint::black_box(chunks.collect::<Vec<_>>());
}
