//! The source of arrival stamps.

use std::sync::Arc;
use std::time::Instant;

use zkpot_consensus::Timestamp;

use crate::WallClock;

/// The monotonic and the wall clock together.
#[derive(Clone)]
pub(crate) struct Clock {
    origin: Instant,
    wall_clock: Arc<dyn WallClock>,
}

impl Clock {
    pub fn new(wall_clock: Arc<dyn WallClock>) -> Self {
        Self { origin: Instant::now(), wall_clock }
    }

    pub fn get_timestamp(&self) -> Timestamp {
        Timestamp { monotonic: self.origin.elapsed(), wall_ms: self.wall_clock.get_time_ms() }
    }
}
