//! How a machine, its validators and its load generator spend their time.

mod machine;
mod process;
mod series;
mod server;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zkpot_history::TimeRange;

use self::machine::{MachineReader, list_allowed_cores};
pub use self::process::ProcessReader;
pub use self::series::{Counter, Series};
pub use self::server::{fetch_usage, serve_usage};
use crate::clock::{get_thread_cpu_time, get_time_us};

const MIN_INTERVAL: Duration = Duration::from_millis(100);
const MAX_INTERVAL: Duration = Duration::from_millis(500);
/// With many validators, the interval grows to this multiple of a sample's CPU time.
const INTERVAL_COST_RATIO: u32 = 25;

/// What the successive processes of one validator consumed, or one load generator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProcessUsage {
    pub peak_rss_mib: f64,
    pub series: Series,
}

impl ProcessUsage {
    pub fn get_cpu_seconds(&self) -> f64 {
        self.series.get_total(Counter::Busy) as f64 / 1e6
    }

    pub fn compute_cpu_seconds(&self, time: TimeRange) -> f64 {
        self.series.compute_increase(Counter::Busy, time) / 1e6
    }

    fn add_sample(&mut self, reader: &mut ProcessReader, thread_increases: Vec<(Counter, u64)>) {
        if let Some(increase) = reader.read_busy_increase() {
            self.series.add_sample(get_time_us(), thread_increases.into_iter().chain([increase]));
            self.peak_rss_mib = self.peak_rss_mib.max(reader.read_peak_rss_mib().unwrap_or(0.0));
        }
    }
}

/// The samples of one machine. They are empty on a system without `/proc`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MachineUsage {
    /// The cores that the run may use. The CPU times in `series` are those of these cores.
    pub core_count: usize,
    pub series: Series,
    /// By process index.
    pub validators: BTreeMap<usize, ProcessUsage>,
    pub generator: Option<ProcessUsage>,
}

impl MachineUsage {
    /// Returns the time of all cores during `time`, in microseconds, as the kernel has counted it.
    pub fn compute_core_time_us(&self, time: TimeRange) -> f64 {
        let counters = [Counter::Busy, Counter::Idle, Counter::DiskWait, Counter::Steal];
        counters.into_iter().map(|counter| self.series.compute_increase(counter, time)).sum()
    }

    /// Returns the percentage of the cores' time during `time` that is in `counter`.
    pub fn compute_percent(&self, counter: Counter, time: TimeRange) -> Option<f64> {
        let total_us = Some(self.compute_core_time_us(time)).filter(|total_us| *total_us > 0.0)?;
        Some(100.0 * self.series.compute_increase(counter, time) / total_us)
    }
}

#[derive(Default)]
struct SamplerState {
    usage: MachineUsage,
    machine: MachineReader,
    /// Each with the id of its process.
    validators: BTreeMap<usize, (u32, ProcessReader)>,
    generator: Option<ProcessReader>,
}

impl SamplerState {
    fn add_samples(&mut self) {
        let (start_time, increases) = (get_thread_cpu_time(), self.machine.read_increases());
        if !increases.is_empty() {
            self.usage.series.add_sample(get_time_us(), increases);
        }
        for (index, (_, reader)) in &mut self.validators {
            let increases = reader.read_thread_increases();
            self.usage.validators.entry(*index).or_default().add_sample(reader, increases);
        }
        if let Some(reader) = &mut self.generator {
            reader.exclude_time(get_thread_cpu_time() - start_time);
            self.usage.generator.get_or_insert_default().add_sample(reader, Vec::new());
        }
    }
}

/// Samples this machine on its own thread, until the last clone is dropped.
#[derive(Clone)]
pub struct Sampler(Arc<Mutex<SamplerState>>);

impl Sampler {
    /// With `is_generator`, it also samples this process, without the time of the samples.
    pub fn start(is_generator: bool) -> Self {
        let state = SamplerState {
            usage: MachineUsage { core_count: list_allowed_cores().len(), ..Default::default() },
            generator: is_generator.then(|| ProcessReader::new(std::process::id())),
            ..SamplerState::default()
        };
        let state = Arc::new(Mutex::new(state));
        let weak_state = Arc::downgrade(&state);
        thread::spawn(move || {
            while let Some(sampler) = weak_state.upgrade().map(Self) {
                let start_time = get_thread_cpu_time();
                sampler.lock_state().add_samples();
                let interval = (get_thread_cpu_time() - start_time) * INTERVAL_COST_RATIO;
                thread::sleep(interval.clamp(MIN_INTERVAL, MAX_INTERVAL));
            }
        });
        Self(state)
    }

    /// Names the process of a validator, or none while it is killed.
    pub fn set_validator_process(&self, index: usize, process_id: Option<u32>) {
        let validators = &mut self.lock_state().validators;
        match process_id {
            Some(id) if validators.get(&index).is_some_and(|(known_id, _)| *known_id == id) => {}
            Some(id) => drop(validators.insert(index, (id, ProcessReader::new(id)))),
            None => drop(validators.remove(&index)),
        }
    }

    /// Returns all samples, of which the last is taken now.
    pub fn collect_usage(&self) -> MachineUsage {
        let mut state = self.lock_state();
        state.add_samples();
        state.usage.clone()
    }

    fn lock_state(&self) -> MutexGuard<'_, SamplerState> {
        self.0.lock().expect("no holder panics")
    }
}

fn convert_ticks(tick_count: u64) -> u64 {
    tick_count * 1_000_000 / rustix::param::clock_ticks_per_second()
}
