//! A link with a limited rate.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// Transmits the bytes of several connections in the order of queueing.
#[derive(Debug)]
pub struct Transmitter {
    seconds_per_byte: f64,
    queue: Mutex<Queue>,
}

#[derive(Debug)]
struct Queue {
    /// When the last byte that was queued has been transmitted.
    idle_time: Instant,
    /// When other processes queue how many bytes, in ascending order of time.
    other_traffic: VecDeque<(Instant, usize)>,
}

impl Transmitter {
    /// Without `rate_mbit_s`, a transmission takes no time.
    pub fn new(rate_mbit_s: Option<f64>) -> Self {
        Self::with_other_traffic(rate_mbit_s, Vec::new())
    }

    /// Creates a link on which other processes queue the given lengths at the given times.
    pub fn with_other_traffic(
        rate_mbit_s: Option<f64>,
        mut traffic: Vec<(Instant, usize)>,
    ) -> Self {
        traffic.sort_unstable();
        let queue = Queue { idle_time: Instant::now(), other_traffic: traffic.into() };
        let seconds_per_byte = rate_mbit_s.map_or(0.0, |rate| 8e-6 / rate);
        Self { seconds_per_byte, queue: Mutex::new(queue) }
    }

    /// Queues `length` bytes, and returns when their transmission ends.
    pub fn queue_bytes(&self, length: usize) -> Instant {
        self.try_queue_bytes(length, Duration::MAX).expect("the queue has no limit")
    }

    /// Like [`Self::queue_bytes`], but drops bytes that would wait for longer than `max_wait`.
    pub fn try_queue_bytes(&self, length: usize, max_wait: Duration) -> Option<Instant> {
        let get_duration = |length| Duration::from_secs_f64(self.seconds_per_byte * length as f64);
        let mut queue = self.queue.lock().expect("no holder panics");
        let now = Instant::now();
        while let Some((time, length)) = queue.other_traffic.pop_front_if(|(time, _)| *time <= now)
        {
            queue.idle_time = time.max(queue.idle_time) + get_duration(length);
        }
        (queue.idle_time - now <= max_wait).then(|| {
            queue.idle_time = now.max(queue.idle_time) + get_duration(length);
            queue.idle_time
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn queues_behind_the_earlier_traffic_of_other_processes() {
        let start_time = Instant::now();
        let traffic = [3, 1].map(|seconds| (start_time + Duration::from_secs(seconds), 5_000_000));
        let link = Transmitter::with_other_traffic(Some(8.0), traffic.into());
        tokio::time::advance(Duration::from_secs(2)).await;
        assert_eq!(link.try_queue_bytes(1, Duration::from_secs(3)), None);
        assert_eq!((link.queue_bytes(1_000_000) - start_time).as_secs_f64().round(), 7.0);
    }
}
