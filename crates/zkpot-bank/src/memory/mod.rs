//! Refuses a proof that cannot fit in memory, before the kernel would kill the process.

mod cgroup;

use std::hint::black_box;
use std::path::Path;

use procfs_core::FromRead;
use procfs_core::process::Status;
use rustix::process::{Resource, getrlimit};
use sysinfo::System;

use crate::BankError;
use crate::proof_queue::ProofSize;

/// Longer blocks have their own mapping, which a `free` returns to the system.
#[cfg(target_env = "gnu")]
const MMAP_THRESHOLD_BYTES: libc::c_int = 1 << 20;
/// The heap of an arena shrinks once this much of its end is free.
#[cfg(target_env = "gnu")]
const TRIM_THRESHOLD_BYTES: libc::c_int = 2 << 20;
/// The threads whose stacks and arenas [`ProofSize::get_required_bytes`] covers.
const COVERED_THREAD_COUNT: usize = 8;
/// The buckets of a further thread's commitments, and the free blocks that its arena keeps.
const BYTES_PER_THREAD: u64 = 4 << 20;

/// Makes the allocator return a finished proof's memory, which would otherwise count as used. By default
/// glibc raises both thresholds after each large `free`, up to 32 and 64 MiB.
pub(crate) fn fix_allocator_thresholds() {
    #[cfg(target_env = "gnu")]
    #[allow(unsafe_code, reason = "glibc has no safe interface for this")]
    // SAFETY: `mallopt` takes no pointer, and any values of these two parameters are valid.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, MMAP_THRESHOLD_BYTES);
        libc::mallopt(libc::M_TRIM_THRESHOLD, TRIM_THRESHOLD_BYTES);
    }
}

/// Fails if a proof of `size` on the current thread pool needs more memory than is available.
pub(crate) fn check_prover_memory(size: &ProofSize) -> Result<(), BankError> {
    // Each thread reserves its stack and its allocator arena when it first allocates.
    rayon::broadcast(|_| black_box(Box::new(0)));
    let further_count = rayon::current_num_threads().saturating_sub(COVERED_THREAD_COUNT) as u64;
    let (row_count, required_bytes) =
        (size.row_count, size.get_required_bytes() + further_count * BYTES_PER_THREAD);
    let available_bytes = read_available_memory();
    if required_bytes > available_bytes {
        return Err(BankError::OutOfMemory { row_count, required_bytes, available_bytes });
    }
    Ok(())
}

/// Returns the bytes that this process can still allocate.
pub(crate) fn read_available_memory() -> u64 {
    let process_directory = Path::new("/proc/self");
    let status = Status::from_file(process_directory.join("status")).ok();
    let read_remainder = |resource, get_used_kib: fn(&Status) -> Option<u64>| {
        let used_bytes = 1024 * status.as_ref().and_then(get_used_kib).unwrap_or(0);
        Some(getrlimit(resource).current?.saturating_sub(used_bytes))
    };
    let remainders = [
        read_machine_bytes(),
        cgroup::read_available_bytes(process_directory),
        read_remainder(Resource::As, |status| status.vmsize),
        read_remainder(Resource::Data, |status| status.vmdata),
    ];
    remainders.into_iter().flatten().min().unwrap_or(u64::MAX)
}

/// Returns the machine's available memory and free swap.
fn read_machine_bytes() -> Option<u64> {
    let mut system = System::new().ok()?;
    system.refresh_memory();
    let available_bytes = Some(system.available_memory()).filter(|bytes| *bytes > 0)?;
    Some(available_bytes + system.free_swap())
}
