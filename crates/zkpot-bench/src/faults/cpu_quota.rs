//! Limits the CPU time of a process with SIGSTOP and SIGCONT, which needs no privilege.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};

/// As with a cgroup's default period, a process can use this much time's quota at once.
const PERIOD: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The quota of one process. Dropping it leaves the process running.
pub struct CpuQuota {
    /// The share of one core.
    pub percent: f64,
    /// The thread ends when the sender is dropped.
    thread: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl CpuQuota {
    pub fn start(process_id: u32, percent: f64) -> anyhow::Result<Self> {
        let pid = Pid::from_raw(process_id.cast_signed()).context("the process id is 0")?;
        let (sender, receiver) = mpsc::channel();
        let mut previous = read_cpu_time(pid).map(|time| (Instant::now(), time));
        anyhow::ensure!(cfg!(target_os = "linux"), "cpu_quota needs Linux");
        let thread = thread::spawn(move || {
            let sleep =
                |duration| receiver.recv_timeout(duration) == Err(RecvTimeoutError::Timeout);
            let (rate, mut credit_seconds) = (percent / 100.0, 0.0);
            let max_credit_seconds = rate * PERIOD.as_secs_f64();
            let mut is_active = true;
            while is_active
                && let Some((previous_time, previous_cpu_time)) = previous
                && let Some(cpu_time) = read_cpu_time(pid)
            {
                let now = Instant::now();
                credit_seconds += rate * (now - previous_time).as_secs_f64()
                    - cpu_time.saturating_sub(previous_cpu_time).as_secs_f64();
                credit_seconds = max_credit_seconds.min(credit_seconds);
                previous = Some((now, cpu_time));
                if credit_seconds < 0.0 {
                    // A signal fails only if the process has ended, which also ends this loop.
                    let _ = kill_process(pid, Signal::STOP);
                    is_active = sleep(Duration::from_secs_f64(-credit_seconds / rate).max(PERIOD));
                    let _ = kill_process(pid, Signal::CONT);
                } else {
                    is_active = sleep(POLL_INTERVAL);
                }
            }
        });
        Ok(Self { percent, thread: Some((sender, thread)) })
    }
}

impl Drop for CpuQuota {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.thread.take() {
            drop(sender);
            thread.join().expect("the thread does not panic");
        }
    }
}

/// Returns the CPU time of all threads of a process, or `None` if it has ended.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "rustix has no clock of another process")]
fn read_cpu_time(pid: Pid) -> Option<Duration> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: each call writes one value, through a pointer to a local variable of its type.
    let is_read = unsafe {
        libc::clock_getcpuclockid(pid.as_raw_pid(), &raw mut clock) == 0
            && libc::clock_gettime(clock, &raw mut time) == 0
    };
    is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

#[cfg(not(target_os = "linux"))]
fn read_cpu_time(_: Pid) -> Option<Duration> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn limits_a_busy_process_until_it_is_dropped() {
        let mut process = Command::new("sh").args(["-c", "while :; do :; done"]).spawn().unwrap();
        let pid = Pid::from_child(&process);
        let measure_seconds = || {
            let end_cpu_time = read_cpu_time(pid).unwrap() + Duration::from_millis(100);
            let start_time = Instant::now();
            while read_cpu_time(pid).unwrap() < end_cpu_time && start_time.elapsed().as_secs() < 60
            {
                thread::sleep(POLL_INTERVAL);
            }
            start_time.elapsed().as_secs_f64()
        };
        let quota = CpuQuota::start(process.id(), 5.0).unwrap();
        let limited_seconds = measure_seconds();
        drop(quota);
        let free_seconds = measure_seconds();
        process.kill().and_then(|()| process.wait()).unwrap();
        // The quota allows those 100 ms in 2 s.
        assert!((1.0..60.0).contains(&limited_seconds), "{limited_seconds}");
        assert!(free_seconds < 60.0);
    }
}
