//! How many transactions backfill may have requested or queued for a verdict.
//!
//! Fewer than the verifiers finish in a round trip would leave them idle. Many more would make the last
//! final round's proofs wait behind history.

use std::time::Duration;

/// The limit while no verdict has been measured.
const MIN_PIPELINE_LENGTH: usize = 256;
/// The limit is this many times the verdicts of one interval, by which it can also grow in each.
const INTERVALS_PER_PIPELINE: usize = 4;
/// An interval is this much longer than a round trip.
const MIN_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(super) struct VerdictRate {
    interval_start: Duration,
    /// The verdicts of the current interval, and of the previous one.
    counts: [usize; 2],
}

impl VerdictRate {
    pub fn add_verdicts(&mut self, count: usize) {
        self.counts[0] += count;
    }

    pub fn compute_pipeline_length(&mut self, now: Duration, round_trip: Duration) -> usize {
        if now >= self.interval_start + round_trip + MIN_INTERVAL {
            (self.interval_start, self.counts) = (now, [0, self.counts[0]]);
        }
        MIN_PIPELINE_LENGTH + INTERVALS_PER_PIPELINE * self.counts[0].max(self.counts[1])
    }
}
