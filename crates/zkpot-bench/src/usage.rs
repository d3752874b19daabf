//! The CPU time and peak memory of a process.

use std::fs;

use serde::Serialize;

/// The index of `utime` among the fields of `/proc/PID/stat` that follow the command name.
const USER_TIME_FIELD: usize = 11;

/// What one process, or the successive processes of one validator, consumed.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub peak_rss_mib: f64,
}

impl Usage {
    /// Returns the usage of a live process, or `None` on a system without `/proc`.
    pub fn read(process_id: u32) -> Option<Self> {
        let stat = fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(USER_TIME_FIELD).take(2);
        let tick_count: f64 = times.map(|field| field.parse::<f64>().ok()).sum::<Option<_>>()?;
        let status = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
        let peak_rss_kib = status.split_once("VmHWM:")?.1.split_whitespace().next()?;
        Some(Self {
            cpu_seconds: tick_count / rustix::param::clock_ticks_per_second() as f64,
            peak_rss_mib: peak_rss_kib.parse::<f64>().ok()? / 1024.0,
        })
    }

    /// Includes a later process of the same validator.
    pub fn add_process(&mut self, other: Self) {
        self.cpu_seconds += other.cpu_seconds;
        self.peak_rss_mib = self.peak_rss_mib.max(other.peak_rss_mib);
    }
}
