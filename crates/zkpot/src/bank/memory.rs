//! Refuses a proof that cannot fit in memory, before the kernel would kill the process.

use anyhow::ensure;
use indicatif::HumanBytes;
use rustix::process::{Resource, getrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use zkpot_model::Architecture;
use zkpot_proof::estimate_prover_memory;

/// Fails if a proof for `architecture` on `row_count` rows needs more memory than is available.
pub fn check_prover_memory(architecture: &Architecture, row_count: usize) -> anyhow::Result<()> {
    let required_bytes = estimate_prover_memory(architecture, row_count);
    let available_bytes = find_available_memory().unwrap_or(u64::MAX);
    ensure!(
        required_bytes <= available_bytes,
        "a proof for {} hidden units on {row_count} rows needs about {} of memory, but {} is \
         available to this process; use fewer hidden units or a larger machine",
        architecture.get_hidden_unit_count(),
        HumanBytes(required_bytes),
        HumanBytes(available_bytes)
    );
    Ok(())
}

/// Returns the lowest known limit of the machine, the control group and the address space.
fn find_available_memory() -> Option<u64> {
    let mut system = System::new().ok()?;
    system.refresh_memory();
    let machine_limit = Some(system.available_memory()).filter(|bytes| *bytes > 0);
    let group_limit = sysinfo::get_current_pid().ok().and_then(|id| {
        let (processes, kind) = (ProcessesToUpdate::Some(&[id]), ProcessRefreshKind::nothing());
        system.refresh_processes_specifics(processes, false, kind);
        // Its `free_memory` excludes the page cache, which the kernel reclaims.
        system.process(id)?.cgroup_limits().map(|limits| limits.total_memory)
    });
    let limits = [machine_limit, group_limit].map(|bytes| Some(bytes? + system.free_swap()));
    limits.into_iter().chain([getrlimit(Resource::As).current]).flatten().min()
}
