//! The counters of one process and its threads, from `/proc`.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Read;
use std::mem::replace;
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::{Counter, convert_ticks};

/// The index of `utime` among the fields of a `stat` file that follow the command name.
const USER_TIME_FIELD: usize = 11;
/// The prefixes of the validator's thread names. All other threads count as consensus and storage.
const THREAD_JOBS: [(&str, Counter); 4] = [
    ("verifier", Counter::Proofs),
    ("signatures", Counter::Signatures),
    ("api", Counter::Connections),
    ("peer-network", Counter::Connections),
];

/// Turns the kernel's counters into increases since the previous reading, or since the start.
pub struct ProcessReader {
    directory: PathBuf,
    busy_us: u64,
    excluded_us: u64,
    /// By thread id.
    threads: BTreeMap<OsString, ThreadReader>,
}

/// It keeps no file open, because the threads of all validators would take a tenth of a generator's descriptors.
#[derive(Default)]
struct ThreadReader {
    busy_us: u64,
    system_us: u64,
}

/// The fields of a `stat` file.
struct Times {
    name: String,
    user_us: u64,
    system_us: u64,
}

impl ProcessReader {
    pub fn new(process_id: u32) -> Self {
        Self {
            directory: format!("/proc/{process_id}").into(),
            busy_us: 0,
            excluded_us: 0,
            threads: BTreeMap::new(),
        }
    }

    /// Omits `duration` from the CPU time of the process.
    pub fn exclude_time(&mut self, duration: Duration) {
        self.excluded_us += duration.as_micros() as u64;
    }

    /// Returns the CPU time of the process, or `None` if it has ended.
    pub fn read_busy_increase(&mut self) -> Option<(Counter, u64)> {
        let Times { user_us, system_us, .. } = read_times(&self.directory)?;
        // The kernel counts in ticks, so the difference can fall.
        let busy_us = (user_us + system_us).saturating_sub(self.excluded_us).max(self.busy_us);
        Some((Counter::Busy, take_increase(&mut self.busy_us, busy_us)))
    }

    /// Returns the CPU time of each thread, under the counter of its job.
    pub fn read_thread_increases(&mut self) -> Vec<(Counter, u64)> {
        let (mut previous_threads, mut increases) = (std::mem::take(&mut self.threads), Vec::new());
        for entry in fs::read_dir(self.directory.join("task")).into_iter().flatten().flatten() {
            let (id, directory) = (entry.file_name(), entry.path());
            let mut reader = previous_threads.remove(&id).unwrap_or_default();
            increases.extend(reader.read_increases(&directory).into_iter().flatten());
            self.threads.insert(id, reader);
        }
        increases
    }

    pub fn read_peak_rss_mib(&self) -> Option<f64> {
        let status = fs::read_to_string(self.directory.join("status")).ok()?;
        let peak_rss_kib = status.split_once("VmHWM:")?.1.split_whitespace().next()?;
        Some(peak_rss_kib.parse::<f64>().ok()? / 1024.0)
    }
}

impl ThreadReader {
    fn read_increases(&mut self, directory: &Path) -> Option<[(Counter, u64); 2]> {
        let mut buffer = [0; 64];
        let length = File::open(directory.join("schedstat")).ok()?.read(&mut buffer).ok()?;
        let busy_ns = str::from_utf8(&buffer[..length]).ok()?.split_whitespace().next()?;
        let busy_us =
            Some(busy_ns.parse::<u64>().ok()? / 1000).filter(|time| *time > self.busy_us)?;
        let Times { name, system_us, .. } = read_times(directory)?;
        let job = THREAD_JOBS.iter().find(|(prefix, _)| name.starts_with(prefix));
        let counter = job.map_or(Counter::Consensus, |(_, counter)| *counter);
        let system_us = take_increase(&mut self.system_us, system_us);
        let socket_us = if counter == Counter::Connections { system_us } else { 0 };
        Some([(counter, take_increase(&mut self.busy_us, busy_us)), (Counter::Sockets, socket_us)])
    }
}

fn take_increase(previous: &mut u64, value: u64) -> u64 {
    value.saturating_sub(replace(previous, value))
}

fn read_times(directory: &Path) -> Option<Times> {
    let text = fs::read_to_string(directory.join("stat")).ok()?;
    let (name, fields) = text.split_once('(')?.1.rsplit_once(')')?;
    let mut fields = fields.split_whitespace().skip(USER_TIME_FIELD);
    let mut read_time = || fields.next()?.parse().ok().map(convert_ticks);
    Some(Times { name: name.to_owned(), user_us: read_time()?, system_us: read_time()? })
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::thread;

    use super::*;
    use crate::clock::get_thread_cpu_time;

    #[test]
    fn keeps_no_file_of_the_process_open() {
        let mut child = std::process::Command::new("sleep").arg("60").spawn().unwrap();
        let mut reader = ProcessReader::new(child.id());
        reader.read_thread_increases();
        let files = fs::read_dir("/proc/self/fd").unwrap().flatten();
        let mut targets = files.filter_map(|entry| fs::read_link(entry.path()).ok());
        let open_file = targets.find(|target| target.starts_with(&reader.directory));
        child.kill().and_then(|()| child.wait()).unwrap();
        assert_eq!((reader.threads.len(), open_file), (1, None));
    }

    #[test]
    fn charges_a_threads_cpu_time_to_the_job_in_its_name() {
        let measure = || {
            while get_thread_cpu_time().as_millis() < 50 {}
            ProcessReader::new(std::process::id()).read_thread_increases()
        };
        let thread = thread::Builder::new().name("signatures".into()).spawn(measure).unwrap();
        let increases = thread.join().unwrap();
        let times_us = increases.iter().filter(|(counter, _)| *counter == Counter::Signatures);
        let times_ms = Vec::from_iter(times_us.map(|(_, time_us)| time_us / 1000));
        assert!(matches!(times_ms[..], [50..200]), "{increases:?}");
    }
}
