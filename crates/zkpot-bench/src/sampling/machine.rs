//! The counters of a whole machine, from `/proc`.

use std::collections::BTreeMap;
use std::fs;

use super::{Counter, convert_ticks};

/// Turns the kernel's counters into increases since the previous reading.
#[derive(Default)]
pub struct MachineReader {
    /// By the name of the core, interface or disk.
    previous_values: BTreeMap<(Counter, String), u64>,
}

impl MachineReader {
    /// Returns nothing on a system without `/proc`.
    pub fn read_increases(&mut self) -> Vec<(Counter, u64)> {
        let [cores, interfaces, disks] = ["/proc/stat", "/proc/net/dev", "/proc/diskstats"]
            .map(|path| fs::read_to_string(path).unwrap_or_default());
        self.parse_increases(&cores, &interfaces, &disks, &list_allowed_cores())
    }

    fn parse_increases(
        &mut self,
        cores: &str,
        interfaces: &str,
        disks: &str,
        allowed_cores: &[usize],
    ) -> Vec<(Counter, u64)> {
        let mut increases = BTreeMap::new();
        let mut update = |counter, name: &str, value: u64, combine: fn(u64, u64) -> u64| {
            let previous = self.previous_values.insert((counter, name.to_owned()), value);
            let total = increases.entry(counter).or_insert(0);
            *total = combine(*total, value.saturating_sub(previous.unwrap_or(value)));
        };
        for (name, values) in cores.lines().filter_map(|line| parse_row(line.strip_prefix("cpu")?))
        {
            if let [user, nice, system, idle, disk_wait, irq, soft_irq, steal, ..] = values[..]
                && name.parse().is_ok_and(|core| allowed_cores.contains(&core))
            {
                for (counter, tick_count) in [
                    (Counter::Busy, user + nice + system + irq + soft_irq),
                    (Counter::Idle, idle),
                    (Counter::DiskWait, disk_wait),
                    (Counter::Steal, steal),
                ] {
                    update(counter, name, convert_ticks(tick_count), u64::saturating_add);
                }
            }
        }
        // A tunnel's bytes also pass its physical interface, and a partition's its disk.
        for (name, values) in interfaces.lines().filter_map(parse_row) {
            if let [received, _, _, _, _, _, _, _, sent, ..] = values[..] {
                update(Counter::ReceivedBytes, name, received, u64::max);
                update(Counter::SentBytes, name, sent, u64::max);
            }
        }
        for line in disks.lines() {
            let mut fields = line.split_whitespace();
            if let (Some(name), Some(Ok(busy_ms))) =
                (fields.nth(2), fields.nth(9).map(str::parse::<u64>))
            {
                update(Counter::DiskBusy, name, 1000 * busy_ms, u64::max);
            }
        }
        increases.into_iter().collect()
    }
}

/// Splits a name from the numbers that follow it. The sum over all cores has no name in `/proc/stat`.
fn parse_row(line: &str) -> Option<(&str, Vec<u64>)> {
    let (name, values) = line.split_once(':').or_else(|| line.split_once(' '))?;
    Some((name, values.split_whitespace().map(|field| field.parse().ok()).collect::<Option<_>>()?))
}

/// Returns the cores on which this thread may run.
pub fn list_allowed_cores() -> Vec<usize> {
    #[cfg(target_os = "linux")]
    if let Ok(cores) = rustix::thread::sched_getaffinity(None) {
        return (0..rustix::thread::CpuSet::MAX_CPU).filter(|core| cores.is_set(*core)).collect();
    }
    (0..std::thread::available_parallelism().map_or(1, Into::into)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_the_allowed_cores_and_takes_the_busiest_interface_and_disk() {
        let mut reader = MachineReader::default();
        let mut parse = |n: u64| {
            let row = format!("{n} {n} {n} {} {} {n} {n} {} 0 0", 2 * n, 3 * n, 4 * n);
            let cores = format!("cpu  1 {row}\ncpu0 {row}\ncpu1 {row}\ncpu2 {row}\nintr 5");
            let interfaces = format!(
                "Inter-| Receive\n eth0: {} 0 0 0 0 0 0 0 {n} 0\nlo:{n} 0 0 0 0 0 0 0 {} 0",
                7 * n,
                9 * n
            );
            let disks = format!(
                "254 0 vda 1 1 1 1 1 1 1 1 0 {} 1\n254 1 vda1 1 1 1 1 1 1 1 1 0 {n} 1",
                2 * n
            );
            reader.parse_increases(&cores, &interfaces, &disks, &[1, 2])
        };
        assert!(parse(10).iter().all(|(_, increase)| *increase == 0));
        let expected = [
            (Counter::Busy, convert_ticks(10)),
            (Counter::Idle, convert_ticks(4)),
            (Counter::DiskWait, convert_ticks(6)),
            (Counter::Steal, convert_ticks(8)),
            (Counter::DiskBusy, 2000),
            (Counter::SentBytes, 9),
            (Counter::ReceivedBytes, 7),
        ];
        assert_eq!(parse(11), expected);
    }
}
