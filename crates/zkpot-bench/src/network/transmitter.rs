//! A link with a limited rate.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// Transmits the bytes of several connections in the order of queueing.
#[derive(Debug)]
pub struct Transmitter {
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
        self.try_queue_bytes(length, Duration::MAX).expect("the queue has no limit")
    }

    /// Like [`Self::queue_bytes`], but drops bytes that would wait for longer than `max_wait`.
    pub fn try_queue_bytes(&self, length: usize, max_wait: Duration) -> Option<Instant> {
        let mut idle_time = self.idle_time.lock().expect("no holder panics");
        let now = Instant::now();
        (*idle_time - now <= max_wait).then(|| {
            let duration = Duration::from_secs_f64(self.seconds_per_byte * length as f64);
            *idle_time = now.max(*idle_time) + duration;
            *idle_time
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn queues_behind_earlier_bytes_and_drops_those_that_would_wait_too_long() {
        let (start_time, link) = (Instant::now(), Transmitter::new(Some(8.0)));
        link.queue_bytes(6_000_000);
        tokio::time::advance(Duration::from_secs(2)).await;
        assert_eq!(link.try_queue_bytes(1, Duration::from_secs(3)), None);
        assert_eq!((link.queue_bytes(1_000_000) - start_time).as_secs_f64().round(), 7.0);
    }
}
