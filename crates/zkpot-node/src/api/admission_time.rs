//! How long this gateway currently takes to obtain a receipt. Clients wait at least that long
//! before they try a second gateway, so that an overload does not multiply the traffic.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A new sample has a weight of one in this many, as in TCP's round-trip estimate.
const SMOOTHING_FACTOR: u32 = 8;
/// An older estimate says nothing about the present load.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct AdmissionTime(Mutex<State>);

#[derive(Default)]
struct State {
    /// The smoothed time, and when its last sample was taken.
    smoothed: Option<(Duration, Instant)>,
    /// The arrival time of each pending attempt, by sequence number.
    pending: BTreeMap<u64, Instant>,
    next_sequence_number: u64,
}

impl State {
    fn get_recent_time(&self) -> Option<Duration> {
        let (smoothed, sample_time) = self.smoothed?;
        (sample_time.elapsed() < MAX_SAMPLE_AGE).then_some(smoothed)
    }
}

/// An attempt that counts as pending until it is dropped.
pub(super) struct PendingAttempt<'a> {
    owner: &'a AdmissionTime,
    sequence_number: u64,
}

impl AdmissionTime {
    pub fn start_attempt(&self) -> PendingAttempt<'_> {
        let mut state = self.0.lock();
        let sequence_number = state.next_sequence_number;
        state.next_sequence_number += 1;
        state.pending.insert(sequence_number, Instant::now());
        PendingAttempt { owner: self, sequence_number }
    }

    pub fn get_estimate(&self) -> Duration {
        let state = self.0.lock();
        let oldest_age = state.pending.values().next().map(Instant::elapsed);
        state.get_recent_time().max(oldest_age).unwrap_or_default()
    }
}

impl PendingAttempt<'_> {
    /// Adds the attempt's duration to the estimate, and returns it.
    pub fn record_receipt(self) -> Duration {
        let mut state = self.owner.0.lock();
        let sample = state.pending[&self.sequence_number].elapsed();
        let previous = state.get_recent_time().unwrap_or(sample);
        let smoothed = (previous * (SMOOTHING_FACTOR - 1) + sample) / SMOOTHING_FACTOR;
        state.smoothed = Some((smoothed, Instant::now()));
        sample
    }
}

impl Drop for PendingAttempt<'_> {
    fn drop(&mut self) {
        self.owner.0.lock().pending.remove(&self.sequence_number);
    }
}
