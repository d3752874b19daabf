//! The times in which a load generator was behind its schedule.

use std::convert::Infallible;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use zkpot_history::TimeRange;

use crate::clock::get_time_us;

/// A shorter delay is no stall.
pub const MIN_STALL_DURATION: Duration = Duration::from_millis(20);
const PROBE_INTERVAL: Duration = Duration::from_millis(10);

/// Disjoint ranges in ascending order.
#[derive(Debug, Default)]
pub struct StallLog(Mutex<Vec<TimeRange>>);

impl StallLog {
    /// Records that something which was due `delay` ago happens only now.
    pub fn record_delay(&self, delay: Duration) {
        if delay >= MIN_STALL_DURATION {
            let mut ranges = self.0.lock().expect("no holder panics");
            let end_us = get_time_us();
            let mut start_us = end_us - delay.as_micros() as u64;
            while let Some(earlier) = ranges.pop_if(|earlier| earlier.end_us >= start_us) {
                start_us = start_us.min(earlier.start_us);
            }
            ranges.push(TimeRange { start_us, end_us });
        }
    }

    /// Records how late a task of this runtime wakes, as those of the clients and the simulated links
    /// do. Runs until it is cancelled.
    pub async fn probe_runtime(&self) -> Infallible {
        loop {
            let due_time = Instant::now() + PROBE_INTERVAL;
            // This future may run outside the workers' queues, but a spawned one cannot.
            let _ = tokio::spawn(sleep_until(due_time)).await;
            self.record_delay(due_time.elapsed());
        }
    }

    pub fn list_stalls(&self) -> Vec<TimeRange> {
        self.0.lock().expect("no holder panics").clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_overlapping_stalls_and_ignores_short_delays() {
        let log = StallLog::default();
        log.record_delay(MIN_STALL_DURATION / 2);
        assert_eq!(log.list_stalls(), []);
        [10, 100, 20]
            .map(Duration::from_secs)
            .into_iter()
            .for_each(|delay| log.record_delay(delay));
        let durations = log.list_stalls().into_iter().map(TimeRange::get_duration_us);
        assert!(matches!(Vec::from_iter(durations)[..], [100_000_000..110_000_000]));
    }
}
