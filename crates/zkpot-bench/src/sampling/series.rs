//! Cumulative counters over time.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zkpot_history::TimeRange;

/// What a sample counts. Times are in microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Counter {
    /// The CPU time of a process, or of all processes and the kernel on a machine's cores.
    Busy,
    /// The time in which a core was idle, and no task of it waited for the disk.
    Idle,
    /// The time in which a core was idle while a task of it waited for the disk.
    DiskWait,
    /// The time in which the hypervisor withheld a core.
    Steal,
    /// The time in which a machine's busiest disk had a request in flight.
    DiskBusy,
    /// The traffic of a machine's busiest network interface.
    SentBytes,
    ReceivedBytes,
    /// The CPU time of a validator's threads, by their job.
    Proofs,
    Signatures,
    Connections,
    Consensus,
    /// The part of `Connections` that was spent in the kernel, which sends and receives.
    Sockets,
}

/// Counters that start at 0 and never fall.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Series {
    /// In ascending order.
    times_us: Vec<u64>,
    /// One value for each time.
    values: BTreeMap<Counter, Vec<u64>>,
}

impl Series {
    /// Appends a sample, in which each counter has grown by the sum of its `increases`.
    pub fn add_sample(
        &mut self,
        time_us: u64,
        increases: impl IntoIterator<Item = (Counter, u64)>,
    ) {
        self.times_us.push(time_us);
        self.values.values_mut().for_each(|column| column.extend(column.last().copied()));
        for (counter, increase) in increases {
            let column = self.values.entry(counter).or_insert_with(|| vec![0; self.times_us.len()]);
            *column.last_mut().expect("there is a sample") += increase;
        }
    }

    /// Returns whether there are samples before and after `time`.
    pub fn is_covering(&self, time: TimeRange) -> bool {
        self.times_us.first().is_some_and(|first| *first <= time.start_us)
            && self.times_us.last().is_some_and(|last| *last >= time.end_us)
    }

    /// Iterates over the times between consecutive samples.
    pub fn iterate_gaps(&self) -> impl Iterator<Item = TimeRange> {
        self.times_us.windows(2).map(|pair| TimeRange { start_us: pair[0], end_us: pair[1] })
    }

    /// Returns the growth of `counter` during `time`. It does not grow outside the samples.
    pub fn compute_increase(&self, counter: Counter, time: TimeRange) -> f64 {
        let Some(values) = self.values.get(&counter) else { return 0.0 };
        let interpolate = |time_us: u64| {
            let index = self.times_us.partition_point(|other| *other <= time_us);
            let get_sample = |index: usize| Some((*self.times_us.get(index)?, *values.get(index)?));
            match (get_sample(index.saturating_sub(1)), get_sample(index)) {
                (Some((start_us, before)), Some((end_us, after))) if start_us < end_us => {
                    let fraction =
                        time_us.saturating_sub(start_us) as f64 / (end_us - start_us) as f64;
                    before as f64 + fraction * (after as f64 - before as f64)
                }
                (sample, _) => sample.map_or(0.0, |(_, value)| value as f64),
            }
        };
        interpolate(time.end_us) - interpolate(time.start_us)
    }

    pub fn get_total(&self, counter: Counter) -> u64 {
        self.values.get(&counter).and_then(|column| column.last()).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interpolates_between_samples_and_is_constant_outside_them() {
        let mut series = Series::default();
        series.add_sample(100, [(Counter::Busy, 10)]);
        series.add_sample(200, [(Counter::Busy, 15), (Counter::Busy, 5), (Counter::Idle, 8)]);
        series.add_sample(300, [(Counter::Busy, 10)]);
        let ranges = [(150, 250), (0, 200), (250, 999)];
        let ranges = ranges.map(|(start_us, end_us)| TimeRange { start_us, end_us });
        let compute = |counter| ranges.map(|time| series.compute_increase(counter, time));
        assert_eq!(compute(Counter::Busy), [15.0, 20.0, 5.0]);
        assert_eq!(compute(Counter::Idle), [4.0, 8.0, 0.0]);
        assert_eq!(ranges.map(|time| series.is_covering(time)), [true, false, false]);
    }
}
