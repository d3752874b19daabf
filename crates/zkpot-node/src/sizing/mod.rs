//! Compares the validator's limits with what the consortium needs, at the start and after each round.
//!
//! A comparison reads a few counts and system files on a thread that may block. Its cost does not
//! depend on the size of the configuration.

mod formulas;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use zkpot_api::LowLimit;
use zkpot_tls::read_kernel_setting;

use self::formulas::{FORMULAS, Load};
use crate::benchmarks::BenchmarkStore;
use crate::metrics::Metrics;
use crate::view::ReplicaView;

/// A benchmark can arrive, and a limit can change, in the middle of a round.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct LimitMonitor {
    pub view: Arc<ReplicaView>,
    pub benchmarks: Arc<BenchmarkStore>,
    pub metrics: Arc<Metrics>,
    pub file_descriptor_limit: usize,
    pub uplink_mbit_s: NonZeroU32,
    pub retention_seconds: u32,
    /// The result of the last comparison.
    pub low_limits: Mutex<Vec<LowLimit>>,
}

impl LimitMonitor {
    /// Runs until the task is dropped.
    pub async fn monitor_limits(self: Arc<Self>) {
        loop {
            let round = self.view.get_ledger_view().reported_round.map_or(0, |round| round + 1);
            let (load, monitor) = (self.measure_load().await, Arc::clone(&self));
            self.benchmarks.run_blocking(move |_| monitor.compare_limits(&load)).await;
            self.view.wait_for_report(round, MAX_CHECK_INTERVAL).await;
        }
    }

    async fn measure_load(&self) -> Load {
        let (cell_count, download_length) = match self.benchmarks.find_largest_scheduled() {
            Some((digest, cell_count)) => {
                let file = self.benchmarks.wait_for_compressed_file(digest).await;
                let original_length = cell_count * size_of::<i16>() as u64;
                (
                    cell_count,
                    file.map_or(original_length, |file| file.index.get_compressed_length()),
                )
            }
            None => (0, 0),
        };
        let view = self.view.get_ledger_view();
        let configuration = view.ledger.get_newest_configuration();
        Load {
            bank_count: self.view.count_banks(),
            validator_count: configuration.validators.len(),
            round_seconds: configuration.timing.round_duration_ms as f64 / 1e3,
            retention_seconds: self.retention_seconds.into(),
            million_cell_count: cell_count as f64 / 1e6,
            download_megabytes: download_length as f64 / 1e6,
        }
    }

    /// Logs each limit that is too low, unless both of its numbers are unchanged. It blocks.
    fn compare_limits(&self, load: &Load) {
        let low_limits = list_low_limits(load, &self.metrics, |resource| self.read_limit(resource));
        let previous = std::mem::replace(&mut *self.low_limits.lock(), low_limits.clone());
        for limit in low_limits.iter().filter(|limit| !previous.contains(limit)) {
            tracing::warn!(bank_count = load.bank_count, "a limit is too low: {limit}");
        }
    }

    /// Returns the limit on `resource` in the unit of its formula, if this system states one.
    fn read_limit(&self, resource: &str) -> Option<u64> {
        match resource {
            "cores" => Some(std::thread::available_parallelism().ok()?.get() as u64),
            "memory" => Some(read_memory_limit()? >> 20),
            "disk" => {
                let disk = rustix::fs::statvfs(self.benchmarks.get_staging_directory()).ok()?;
                Some(disk.f_blocks.saturating_mul(disk.f_frsize) / 1_000_000)
            }
            "uplink" => Some(self.uplink_mbit_s.get().into()),
            "open_files" => Some(self.file_descriptor_limit as u64),
            setting => read_kernel_setting(setting)?.parse().ok(),
        }
    }
}

/// Returns the limits that `load` exceeds, and sets the gauges of all.
fn list_low_limits(
    load: &Load,
    metrics: &Metrics,
    read_limit: impl Fn(&str) -> Option<u64>,
) -> Vec<LowLimit> {
    let mut low_limits = Vec::new();
    for formula in &FORMULAS {
        let (label, required) =
            ([("resource", formula.resource)], formula.compute_requirement(load));
        let convert = |value: u64| value.try_into().unwrap_or(i64::MAX);
        metrics.resource_required.get_or_create(&label).set(convert(required));
        let Some(available) = read_limit(formula.resource) else { continue };
        metrics.resource_available.get_or_create(&label).set(convert(available));
        if available < required {
            let (resource, unit) = (formula.resource.into(), formula.unit.into());
            low_limits.push(LowLimit { resource, unit, available, required });
        }
    }
    low_limits
}

/// Returns the bytes of the machine's memory, or the limit of the process's control groups if that is lower.
fn read_memory_limit() -> Option<u64> {
    let (mut system, id) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory();
    let processes = ProcessesToUpdate::Some(&[id]);
    system.refresh_processes_specifics(processes, false, ProcessRefreshKind::nothing());
    let group = system.process(id).and_then(|process| process.cgroup_limits());
    let limits = group.map(|group| group.total_memory).into_iter().chain([system.total_memory()]);
    limits.filter(|limit| *limit > 0).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_a_kernel_setting_only_below_its_requirement() {
        let load = Load {
            bank_count: 12_000,
            validator_count: 100,
            round_seconds: 600.0,
            retention_seconds: 0.0,
            million_cell_count: 0.0,
            download_megabytes: 0.0,
        };
        for (setting, required) in [("net.core.somaxconn", 12_000), ("net.ipv4.tcp_rmem", 6 << 20)]
        {
            let list_limits = |value| {
                let limits = list_low_limits(&load, &Metrics::new(), |name| {
                    (name == setting).then_some(value)
                });
                Vec::from_iter(
                    limits
                        .into_iter()
                        .map(|limit| (limit.resource, limit.available, limit.required)),
                )
            };
            assert_eq!(list_limits(required - 1), [(setting.to_owned(), required - 1, required)]);
            assert_eq!(list_limits(required), []);
        }
    }
}
