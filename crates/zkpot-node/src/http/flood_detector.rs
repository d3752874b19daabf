//! Recognizes a sustained rate of handshakes that prove no member.

use std::time::{Duration, Instant};

/// A flood is recognized while the failed handshakes exceed the members' by over half of this.
pub(super) const MAX_FAILURE_COUNT: u32 = 512;
/// One failure expires in each such interval, so that health checks never accumulate. The rate is below
/// the 32 a second at which one address may replace its own connections.
const EXPIRY_INTERVAL: Duration = Duration::from_micros(1_000_000 / 16);

/// A leaky bucket of failed handshakes, from which each member's handshake also removes one.
pub(super) struct FloodDetector {
    /// When all failures will have expired.
    expiry_time: Instant,
}

impl FloodDetector {
    pub fn new(now: Instant) -> Self {
        Self { expiry_time: now }
    }

    pub fn record_handshake(&mut self, is_member: bool, now: Instant) {
        let remaining = self.expiry_time.saturating_duration_since(now);
        let remaining = match is_member {
            true => remaining.saturating_sub(EXPIRY_INTERVAL),
            false => (remaining + EXPIRY_INTERVAL).min(MAX_FAILURE_COUNT * EXPIRY_INTERVAL),
        };
        self.expiry_time = now + remaining;
    }

    pub fn is_flooded(&self, now: Instant) -> bool {
        self.expiry_time.saturating_duration_since(now) > MAX_FAILURE_COUNT / 2 * EXPIRY_INTERVAL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a detector after 10,000 failures at `rate` per second, and the time of the last one.
    fn record_failures(rate: u32) -> (FloodDetector, Instant) {
        let mut now = Instant::now();
        let mut detector = FloodDetector::new(now);
        for _ in 0..10_000 {
            now += Duration::from_secs(1) / rate;
            detector.record_handshake(false, now);
        }
        (detector, now)
    }

    #[test]
    fn health_checks_are_no_flood_but_the_replacements_of_one_address_are() {
        let results = [1, 10, 32, 8_000].map(record_failures).map(|(d, now)| d.is_flooded(now));
        assert_eq!(results, [false, false, true, true]);
    }

    #[test]
    fn a_flood_ends_after_16_seconds_or_256_handshakes_of_members() {
        let (mut detector, now) = record_failures(8_000);
        let is_flooded = |seconds| detector.is_flooded(now + Duration::from_secs(seconds));
        assert_eq!([15, 16].map(is_flooded), [true, false]);
        (0..255).for_each(|_| detector.record_handshake(true, now));
        assert!(detector.is_flooded(now));
        detector.record_handshake(true, now);
        assert!(!detector.is_flooded(now));
    }
}
