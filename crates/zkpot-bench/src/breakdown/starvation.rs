//! Generators and hosts that lacked processor time, and so distorted the measurement.

use zkpot_history::TimeRange;

use super::observations::{GeneratorObservations, Observations};
use super::shares::{HostShares, list_host_shares};
use super::windows::Window;
use crate::sampling::{Counter, MachineUsage};
use crate::stalls::MIN_STALL_DURATION;

/// A generator is starved if its stalls cover this much of a window, or one lasts this long.
const MAX_STALLED_PERCENT: f64 = 5.0;
const MAX_STALL_US: u64 = 250_000;
/// A host is starved if the hypervisor takes this much of its time, or its sampler pauses this long.
const MAX_STEAL_PERCENT: f64 = 20.0;
const MAX_SAMPLE_GAP_US: u64 = 1_500_000;
/// So is one that several processes of the run share, or that others use this much, if it is this idle.
const MAX_OTHER_PERCENT: f64 = 40.0;
const MIN_IDLE_PERCENT: f64 = 10.0;
/// A shorter window has too few samples.
const MIN_WINDOW_US: u64 = 1_000_000;

/// Returns one sentence for each starved generator and host.
pub fn list_starvation(observations: &Observations, windows: &[Window]) -> Vec<String> {
    let is_long = |window: &&Window| sum_durations_us(&window.ranges) >= MIN_WINDOW_US;
    let mut findings = Vec::new();
    for GeneratorObservations { index, machine, stalls, switch_stalls } in &observations.generators
    {
        for (name, stalls) in
            [(format!("Generator {index}"), stalls), ("The packet switch".into(), switch_stalls)]
        {
            findings.extend(
                windows.iter().find_map(|window| describe_stalls(&name, machine, stalls, window)),
            );
        }
    }
    let shares = Vec::from_iter(
        windows
            .iter()
            .filter(is_long)
            .map(|window| (window, list_host_shares(observations, window))),
    );
    for (name, host) in &observations.hosts {
        findings.extend(shares.iter().find_map(|(window, hosts)| {
            let cause =
                find_host_cause(host, hosts.iter().find(|shares| shares.host == *name)?, window)?;
            Some(format!("Host {name} was starved from {}: {cause}.", window.describe()))
        }));
    }
    findings
}

fn sum_durations_us(ranges: &[TimeRange]) -> u64 {
    ranges.iter().map(|time| time.get_duration_us()).sum()
}

fn describe_stalls(
    name: &str,
    machine: &MachineUsage,
    stalls: &[TimeRange],
    window: &Window,
) -> Option<String> {
    let (mut total_us, mut longest) = (0, TimeRange { start_us: 0, end_us: 0 });
    for (stall, time) in
        stalls.iter().flat_map(|stall| window.ranges.iter().map(move |time| (stall, time)))
    {
        let overlap_us =
            stall.end_us.min(time.end_us).saturating_sub(stall.start_us.max(time.start_us));
        total_us += overlap_us;
        if overlap_us > 0 && stall.get_duration_us() > longest.get_duration_us() {
            longest = *stall;
        }
    }
    let window_us = sum_durations_us(&window.ranges);
    let percent = 100.0 * total_us as f64 / window_us as f64;
    let is_starved = longest.get_duration_us() >= MAX_STALL_US
        || percent >= MAX_STALLED_PERCENT && window_us >= MIN_WINDOW_US;
    let [busy, steal] = [Counter::Busy, Counter::Steal]
        .map(|counter| machine.compute_percent(counter, longest).unwrap_or(0.0));
    is_starved.then(|| {
        format!(
            "{name} was starved from {}: it ran at least {} ms late for {percent:.0}% of that time, and for {} ms \
             in a row, during which its machine was {busy:.0}% busy and {steal:.0}% stolen.",
            window.describe(),
            MIN_STALL_DURATION.as_millis(),
            longest.get_duration_us() / 1000,
        )
    })
}

fn find_host_cause(host: &MachineUsage, shares: &HostShares, window: &Window) -> Option<String> {
    let gaps = host
        .series
        .iterate_gaps()
        .filter(|gap| window.ranges.iter().any(|time| time.overlaps(*gap)));
    let gap_us = gaps.map(TimeRange::get_duration_us).max().unwrap_or(0);
    let process_count = host.validators.len() + usize::from(host.generator.is_some());
    let idle = shares.get_idle_percent();
    if shares.steal >= MAX_STEAL_PERCENT {
        Some(format!("the hypervisor took {:.0}% of its time", shares.steal))
    } else if gap_us >= MAX_SAMPLE_GAP_US {
        Some(format!("its sampler did not run for {} ms", gap_us / 1000))
    } else if idle < MIN_IDLE_PERCENT && shares.kernel_and_other >= MAX_OTHER_PERCENT {
        Some(format!(
            "the kernel and other processes took {:.0}% of its time",
            shares.kernel_and_other
        ))
    } else if idle < MIN_IDLE_PERCENT && process_count > 1 {
        Some(format!(
            "{process_count} processes shared {} cores, which were {idle:.0}% idle",
            host.core_count
        ))
    } else {
        None
    }
}
