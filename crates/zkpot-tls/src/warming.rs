//! Opens the congestion and receive windows of a connection before a burst needs them.
//!
//! TCP starts with 14 KB for each round trip, and doubles that once per round trip. The sender does the
//! same with padding while it is idle: each burst ends with a ping, whose answer starts the next one.

use std::time::Duration;

/// It fits TCP's initial window.
const FIRST_BURST_LENGTH: usize = 12 << 10;
/// Below this round trip, slow start costs less than the padding.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(20);
/// A burst that takes this many round trips has filled the link.
const MAX_BURST_ROUND_TRIPS: u32 = 3;

/// The bursts of one connection. Each `now` is a time of one monotonic clock.
pub struct Warming {
    burst_length: usize,
    max_burst_length: usize,
    /// `Some` until the ping after the last burst is answered.
    burst_start_time: Option<Duration>,
    round_trip: Duration,
}

impl Warming {
    /// All bursts together have less than twice `max_burst_length`.
    pub fn new(max_burst_length: usize) -> Self {
        let (burst_start_time, round_trip) = (None, Duration::MAX);
        Self { burst_length: FIRST_BURST_LENGTH, max_burst_length, burst_start_time, round_trip }
    }

    /// Returns the length of the next burst, unless one is in flight or the last has been sent.
    pub fn start_burst(&mut self, now: Duration) -> Option<usize> {
        (!self.is_in_burst() && self.burst_length <= self.max_burst_length).then(|| {
            self.burst_start_time = Some(now);
            self.burst_length
        })
    }

    /// Returns whether a burst awaits the answer to its ping.
    pub fn is_in_burst(&self) -> bool {
        self.burst_start_time.is_some()
    }

    /// Returns the duration and the length of the burst that the answer ends, if one is in flight.
    pub fn handle_ping_answer(&mut self, now: Duration) -> Option<(Duration, usize)> {
        let (duration, length) = (now - self.burst_start_time.take()?, self.burst_length);
        self.round_trip = self.round_trip.min(duration);
        self.burst_length *= 2;
        if self.round_trip < MIN_ROUND_TRIP || duration > MAX_BURST_ROUND_TRIPS * self.round_trip {
            self.max_burst_length = 0;
        }
        Some((duration, length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the padding that is sent on a link with `round_trip_ms` and `bytes_per_ms`.
    fn count_padding(round_trip_ms: usize, bytes_per_ms: usize) -> usize {
        let (mut warming, mut now, mut total) = (Warming::new(3 << 20), Duration::ZERO, 0);
        while let Some(length) = warming.start_burst(now) {
            assert!(warming.start_burst(now).is_none());
            now += Duration::from_millis((round_trip_ms + length / bytes_per_ms) as u64);
            warming.handle_ping_answer(now);
            total += length;
        }
        total >> 10
    }

    #[test]
    fn stops_at_the_limit_on_a_full_link_and_on_a_short_one() {
        assert_eq!(count_padding(250, 100_000), 2 * 3_072 - 12);
        assert_eq!(count_padding(250, 1_250), 2 * 768 - 12);
        assert_eq!(count_padding(2, 100_000), 12);
    }
}
