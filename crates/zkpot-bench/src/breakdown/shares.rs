//! How the validators' machines divided their cores' time.

use serde::Serialize;
use zkpot_history::TimeRange;

use super::observations::Observations;
use super::windows::Window;
use crate::sampling::{Counter, MachineUsage, ProcessUsage};

/// A shorter window would lie between two samples.
const MIN_WINDOW_SECONDS: f64 = 0.2;

/// Percentages of one host's cores, which add up to 100.
#[derive(Clone, Debug, Serialize)]
pub struct HostShares {
    pub host: String,
    pub proofs: f64,
    pub signatures: f64,
    /// The API's and the peer links' threads, outside the kernel.
    pub connections: f64,
    pub consensus_and_storage: f64,
    /// Those threads inside the kernel, which sends and receives.
    pub sending: f64,
    /// A load generator on the same machine.
    pub generator: f64,
    pub kernel_and_other: f64,
    pub steal: f64,
    /// Idle while a thread waits for the disk.
    pub disk: f64,
    /// Idle otherwise.
    pub waiting: f64,
    /// The percentage of the time in which the disk had a request in flight.
    pub disk_busy_percent: f64,
    pub sent_mbit_s: f64,
    pub received_mbit_s: f64,
}

/// Of the hosts that have a validator without a fault.
#[derive(Debug, Serialize)]
pub struct WindowShares {
    #[serde(flatten)]
    pub window: Window,
    pub host_count: usize,
    pub median_host: HostShares,
    pub busiest_host: HostShares,
}

impl HostShares {
    /// Returns `None` if the kernel counted no time in `ranges`.
    fn new(name: &str, host: &MachineUsage, ranges: &[TimeRange]) -> Option<Self> {
        let sum_ranges = |get_value: &dyn Fn(TimeRange) -> f64| {
            ranges.iter().copied().map(get_value).sum::<f64>()
        };
        let core_us =
            Some(sum_ranges(&|time| host.compute_core_time_us(time))).filter(|time| *time > 0.0)?;
        let wall_us = sum_ranges(&|time| time.get_duration_us() as f64);
        let sum_machine = |counter| sum_ranges(&|time| host.series.compute_increase(counter, time));
        let sum_process = |usage: &ProcessUsage, counter| {
            sum_ranges(&|time| usage.series.compute_increase(counter, time))
        };
        let sum_validators = |counter| {
            host.validators.values().map(|usage| sum_process(usage, counter)).sum::<f64>()
        };
        let [proofs, signatures, connections, consensus] =
            [Counter::Proofs, Counter::Signatures, Counter::Connections, Counter::Consensus]
                .map(sum_validators);
        let sockets = sum_validators(Counter::Sockets).min(connections);
        let generator =
            host.generator.as_ref().map_or(0.0, |usage| sum_process(usage, Counter::Busy));
        let [idle, disk, steal] =
            [Counter::Idle, Counter::DiskWait, Counter::Steal].map(sum_machine);
        // The threads' times and the idle time are exact. The busy time is sampled at timer ticks, which
        // a short burst can miss, so the remainder comes from the wall clock.
        let attributed_us =
            proofs + signatures + connections + consensus + generator + idle + disk + steal;
        let total_us = (wall_us * host.core_count as f64).max(attributed_us).max(core_us);
        let to_percent = |time_us: f64| 100.0 * time_us / total_us;
        Some(Self {
            host: name.to_owned(),
            proofs: to_percent(proofs),
            signatures: to_percent(signatures),
            connections: to_percent(connections - sockets),
            consensus_and_storage: to_percent(consensus),
            sending: to_percent(sockets),
            generator: to_percent(generator),
            kernel_and_other: to_percent(total_us - attributed_us),
            steal: to_percent(steal),
            disk: to_percent(disk),
            waiting: to_percent(idle),
            disk_busy_percent: 100.0 * sum_machine(Counter::DiskBusy) / wall_us,
            sent_mbit_s: 8.0 * sum_machine(Counter::SentBytes) / wall_us,
            received_mbit_s: 8.0 * sum_machine(Counter::ReceivedBytes) / wall_us,
        })
    }

    pub fn get_idle_percent(&self) -> f64 {
        self.disk + self.waiting
    }
}

/// Returns the shares of each host, over the ranges in which it has a validator without a fault.
pub fn list_host_shares(observations: &Observations, window: &Window) -> Vec<HostShares> {
    let hosts = observations.hosts.iter().filter_map(|(name, host)| {
        let is_live = |time: &TimeRange| {
            host.series.is_covering(*time)
                && host
                    .validators
                    .keys()
                    .any(|index| observations.iterate_faults(*index, *time).next().is_none())
        };
        HostShares::new(name, host, &Vec::from_iter(window.ranges.iter().copied().filter(is_live)))
    });
    hosts.collect()
}

impl WindowShares {
    pub fn new(observations: &Observations, window: Window) -> Option<Self> {
        (window.end_seconds - window.start_seconds >= MIN_WINDOW_SECONDS).then_some(())?;
        let mut hosts = list_host_shares(observations, &window);
        hosts.sort_by(|first, second| {
            first.get_idle_percent().total_cmp(&second.get_idle_percent())
        });
        let (busiest_host, median_host) = (hosts.first()?.clone(), hosts[hosts.len() / 2].clone());
        Some(Self { window, host_count: hosts.len(), median_host, busiest_host })
    }
}
