//! Refuses a proof that cannot fit in memory, before the kernel would kill the process.

use std::hint::black_box;

use rustix::process::{Resource, getrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

use crate::BankError;
use crate::proof_queue::ProofSize;

/// Fails if a proof of `size` on the current thread pool needs more memory than is available.
pub(crate) fn check_prover_memory(size: &ProofSize) -> Result<(), BankError> {
    // Each thread reserves its stack and its allocator arena when it first allocates.
    rayon::broadcast(|_| black_box(Box::new(0)));
    let (row_count, required_bytes) = (size.row_count, size.estimate_memory());
    let available_bytes = read_available_memory();
    if required_bytes > available_bytes {
        return Err(BankError::OutOfMemory { row_count, required_bytes, available_bytes });
    }
    Ok(())
}

/// Returns the bytes that this process can still allocate.
pub(crate) fn read_available_memory() -> u64 {
    read_limits().map_or(u64::MAX, |limits| limits.get_available_bytes())
}

/// A limit and how much of it is in use, in bytes.
#[derive(Clone, Copy, Debug)]
struct Quota {
    limit: u64,
    used: u64,
}

#[derive(Clone, Copy, Debug)]
struct MemoryLimits {
    /// The machine's available memory and free swap, in bytes.
    machine_bytes: Option<u64>,
    /// The control group may not be allowed to swap, so the machine's swap does not extend it.
    control_group: Option<Quota>,
    address_space: Option<Quota>,
}

impl MemoryLimits {
    fn get_available_bytes(&self) -> u64 {
        let quotas = [self.control_group, self.address_space].into_iter().flatten();
        let remaining = quotas.map(|quota| quota.limit.saturating_sub(quota.used));
        remaining.chain(self.machine_bytes).min().unwrap_or(u64::MAX)
    }
}

fn read_limits() -> Option<MemoryLimits> {
    let (mut system, id) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory();
    let kind = ProcessRefreshKind::nothing().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[id]), false, kind);
    let process = system.process(id);
    let available_memory = Some(system.available_memory()).filter(|bytes| *bytes > 0);
    // `rss` excludes the page cache, which the kernel reclaims.
    let control_group = process.and_then(|process| process.cgroup_limits());
    let used = process.map_or(0, |process| process.virtual_memory());
    Some(MemoryLimits {
        machine_bytes: available_memory.map(|bytes| bytes + system.free_swap()),
        control_group: control_group
            .map(|group| Quota { limit: group.total_memory, used: group.rss }),
        address_space: getrlimit(Resource::As).current.map(|limit| Quota { limit, used }),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_unused_part_of_the_tightest_limit_is_available() {
        let limits = MemoryLimits {
            machine_bytes: Some(1_000),
            control_group: Some(Quota { limit: 500, used: 200 }),
            address_space: Some(Quota { limit: 900, used: 500 }),
        };
        assert_eq!(limits.get_available_bytes(), 300);
        assert_eq!(MemoryLimits { control_group: None, ..limits }.get_available_bytes(), 400);
        assert_eq!(MemoryLimits { machine_bytes: Some(100), ..limits }.get_available_bytes(), 100);
    }
}
