//! A link with a limited rate.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// Transmits the bytes of several connections in the order of queueing.
#[derive(Debug)]
pub(super) struct Transmitter {
    seconds_per_byte: f64,
    /// When the last byte that was queued has been transmitted.
    idle_time: Mutex<Instant>,
}

impl Transmitter {
    /// Without `rate_mbit_s`, a transmission takes no time.
    pub fn new(rate_mbit_s: Option<f64>) -> Self {
        let seconds_per_byte = rate_mbit_s.map_or(0.0, |rate| 8e-6 / rate);
        Self { seconds_per_byte, idle_time: Mutex::new(Instant::now()) }
    }

    /// Queues `length` bytes, and returns when their transmission ends.
    pub fn queue_bytes(&self, length: usize) -> Instant {
        let mut idle_time = self.idle_time.lock().expect("no holder panics");
        let duration = Duration::from_secs_f64(self.seconds_per_byte * length as f64);
        *idle_time = Instant::now().max(*idle_time) + duration;
        *idle_time
    }
}
