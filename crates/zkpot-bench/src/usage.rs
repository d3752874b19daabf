//! The CPU time and peak memory of the validators and the load generators.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::BufReader;
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, thread};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use zkpot_history::TimeRange;

use crate::clock::get_time_us;

/// The index of `utime` among the fields of `/proc/PID/stat` that follow the command name.
const USER_TIME_FIELD: usize = 11;
pub const SAMPLING_INTERVAL: Duration = Duration::from_millis(100);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);

/// What the successive processes of one validator consumed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub peak_rss_mib: f64,
    /// Times in ascending order, each with the CPU seconds until then.
    cpu_samples: Vec<(u64, f64)>,
    /// The process of the last sample, and its own CPU seconds.
    last_process: (u32, f64),
}

impl Usage {
    /// Adds a sample of a live process. It does nothing on a system without `/proc`.
    pub fn sample_process(&mut self, process_id: u32) {
        let Some((cpu_seconds, peak_rss_mib)) = read_process_usage(process_id) else { return };
        let (last_id, last_seconds) = self.last_process;
        let increase = cpu_seconds - if last_id == process_id { last_seconds } else { 0.0 };
        self.cpu_samples.push((get_time_us(), self.get_cpu_seconds() + increase));
        self.last_process = (process_id, cpu_seconds);
        self.peak_rss_mib = self.peak_rss_mib.max(peak_rss_mib);
    }

    /// Samples this process until it is cancelled.
    pub async fn sample_own_process(&mut self) -> Infallible {
        loop {
            self.sample_process(std::process::id());
            tokio::time::sleep(SAMPLING_INTERVAL).await;
        }
    }

    /// Adds the last sample of this process, which then counts as idle. Other load generators may
    /// still have requests in flight.
    pub fn finish_own_process(&mut self) {
        self.sample_process(std::process::id());
        self.cpu_samples.push((u64::MAX, self.get_cpu_seconds()));
    }

    pub fn get_cpu_seconds(&self) -> f64 {
        self.cpu_samples.last().map_or(0.0, |sample| sample.1)
    }

    /// Returns the CPU seconds during `time`, or `None` if the samples do not cover it.
    pub fn compute_cpu_seconds(&self, time: TimeRange) -> Option<f64> {
        let interpolate = |time_us: u64| {
            let index = self.cpu_samples.partition_point(|sample| sample.0 <= time_us);
            let (before, after) =
                (self.cpu_samples.get(index.checked_sub(1)?)?, self.cpu_samples.get(index)?);
            let fraction = (time_us - before.0) as f64 / (after.0 - before.0) as f64;
            Some(before.1 + fraction * (after.1 - before.1))
        };
        Some(interpolate(time.end_us)? - interpolate(time.start_us)?)
    }
}

/// Returns the CPU seconds and the peak resident MiB.
pub fn read_process_usage(process_id: u32) -> Option<(f64, f64)> {
    let stat = fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(USER_TIME_FIELD).take(2);
    let tick_count: f64 = times.map(|field| field.parse::<f64>().ok()).sum::<Option<_>>()?;
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    let peak_rss_kib = status.split_once("VmHWM:")?.1.split_whitespace().next()?;
    let cpu_seconds = tick_count / rustix::param::clock_ticks_per_second() as f64;
    Some((cpu_seconds, peak_rss_kib.parse::<f64>().ok()? / 1024.0))
}

/// The usage of the validators, by process index. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct UsageLog(Arc<Mutex<BTreeMap<usize, Usage>>>);

impl UsageLog {
    pub fn lock_entries(&self) -> MutexGuard<'_, BTreeMap<usize, Usage>> {
        self.0.lock().expect("no holder panics")
    }

    /// Starts a thread that writes the log as JSON to each connection of `listener`.
    pub fn serve_entries(&self, listener: TcpListener) {
        let log = self.clone();
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let bytes = serde_json::to_vec(&*log.lock_entries()).expect("the keys are numbers");
                // The reader reports a transfer that failed.
                let _ = stream.set_write_timeout(Some(TRANSFER_TIMEOUT));
                let _ = std::io::Write::write_all(&mut stream, &bytes);
            }
        });
    }

    /// Adds the log that the host at `address` serves.
    pub fn fetch_entries(&self, address: &str) -> anyhow::Result<()> {
        let fetch = || -> anyhow::Result<BTreeMap<_, _>> {
            let stream = TcpStream::connect(address)?;
            stream.set_read_timeout(Some(TRANSFER_TIMEOUT))?;
            Ok(serde_json::from_reader(BufReader::new(stream))?)
        };
        let entries = fetch().with_context(|| format!("cannot read the usage from {address}"))?;
        self.lock_entries().extend(entries);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn a_finished_generator_uses_no_cpu_time() {
        let mut usage = Usage::default();
        usage.finish_own_process();
        let time = TimeRange { start_us: get_time_us(), end_us: get_time_us() + 1_000_000 };
        assert_eq!(usage.compute_cpu_seconds(time), Some(0.0));
    }

    #[test]
    fn interpolates_the_samples_of_another_host() {
        let (host_log, log) = (UsageLog::default(), UsageLog::default());
        let cpu_samples = vec![(100, 1.0), (200, 3.0), (300, 4.0)];
        host_log.lock_entries().insert(5, Usage { cpu_samples, ..Usage::default() });
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        host_log.serve_entries(listener);
        log.fetch_entries(&address).unwrap();
        let usage = &log.lock_entries()[&5];
        let compute = |start_us, end_us| usage.compute_cpu_seconds(TimeRange { start_us, end_us });
        assert_eq!(
            [compute(150, 250), compute(99, 250), compute(150, 301)],
            [Some(1.5), None, None]
        );
    }
}
