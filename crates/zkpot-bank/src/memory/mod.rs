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

/// Fails if a proof of `size` on the current thread pool needs more memory than is available.
pub(crate) fn check_prover_memory(size: &ProofSize) -> Result<(), BankError> {
    // Each thread reserves its stack and its allocator arena when it first allocates.
    rayon::broadcast(|_| black_box(Box::new(0)));
    let (row_count, required_bytes) = (size.row_count, size.get_required_bytes());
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
