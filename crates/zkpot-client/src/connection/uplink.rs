//! What the client has measured about the link that all its connections share.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

use super::delivery::lock_mutex;

/// A new interval starts with the first delivery of bytes that were sent this long after the last one's start.
const INTERVAL_SPACING: Duration = Duration::from_millis(100);
const MAX_INTERVAL_COUNT: usize = 16;
/// A round trip is known only within this fraction of itself, so each interval counts as that much longer.
const ROUND_TRIP_ERROR_DIVISOR: u32 = 16;
/// After congestion, the limit on the rate doubles in this time, because other traffic may have ended.
const LIMIT_DOUBLING_TIME: Duration = Duration::from_secs(10);
/// A batch counts toward the rate of proofs with a weight that decays with this time constant.
const PROOF_RATE_TIME_CONSTANT: Duration = Duration::from_millis(500);
/// Pings measure a longer backlog. Reservations at too low a rate would otherwise add up without bound.
const MAX_RESERVED_TIME: Duration = Duration::from_secs(1);

/// The link that all connections of a [`ConnectionSet`](crate::ConnectionSet) share.
#[derive(Debug, Default)]
pub(crate) struct Uplink(Mutex<UplinkState>);

/// Its rates are in bytes per second.
#[derive(Debug, Default)]
struct UplinkState {
    /// In ascending order of start. They overlap, because all end with the latest delivery.
    intervals: VecDeque<Interval>,
    /// A slow validator can only lower a sample, so the highest one is the best.
    max_rate: f64,
    /// Whether padding has ever filled the link, so that `max_rate` is near its real rate.
    is_saturated: bool,
    congestion: Option<Congestion>,
    /// When it will have sent all that [`Uplink::reserve_time`] was called for.
    idle_time: Option<Instant>,
    /// When the last batch was sent, and the rate of proofs then.
    proof_rate: Option<(Instant, f64)>,
}

/// The last time at which the uplink had a queue that the reservations did not allow for.
#[derive(Debug)]
struct Congestion {
    time: Instant,
    /// What the link delivered then.
    rate: f64,
    /// The highest sample since.
    later_rate: f64,
}

/// The uplink has carried `length` bytes in `duration` from `start_time` on.
#[derive(Debug)]
struct Interval {
    start_time: Instant,
    duration: Duration,
    length: usize,
}

impl Interval {
    fn compute_rate(&self) -> f64 {
        self.length as f64 / self.duration.as_secs_f64()
    }
}

impl Uplink {
    /// Returns its rate in bytes per second. That is at least `assumed_rate` unless the link has been full.
    pub fn estimate_rate(&self, assumed_rate: f64) -> f64 {
        let state = lock_mutex(&self.0);
        let rate =
            if state.is_saturated { state.max_rate } else { state.max_rate.max(assumed_rate) };
        state.congestion.as_ref().map_or(rate, |congestion| {
            let growth = congestion.time.elapsed().div_duration_f64(LIMIT_DOUBLING_TIME).exp2();
            rate.min(congestion.later_rate.max(congestion.rate * growth))
        })
    }

    /// Notes that bytes queue, although the reservations allow for them. The rate is then too high: a sample
    /// was wrong, the link has become slower, or others use it. A full link delivers at its real rate.
    pub fn record_congestion(&self) {
        let state = &mut *lock_mutex(&self.0);
        let rate = state.intervals.iter().map(Interval::compute_rate).reduce(f64::max);
        state.congestion =
            rate.map(|rate| Congestion { time: Instant::now(), rate, later_rate: 0.0 });
    }

    pub(super) fn record_saturation(&self) {
        lock_mutex(&self.0).is_saturated = true;
    }

    /// Returns how long it is reserved from now on.
    pub fn get_backlog(&self) -> Duration {
        let idle_time = lock_mutex(&self.0).idle_time;
        idle_time.map_or(Duration::ZERO, |time| time.saturating_duration_since(Instant::now()))
    }

    /// Returns the bytes of proofs that were recently submitted in a second.
    pub fn get_proof_rate(&self) -> f64 {
        lock_mutex(&self.0).proof_rate.map_or(0.0, |(time, rate)| {
            rate * (-time.elapsed().div_duration_f64(PROOF_RATE_TIME_CONSTANT)).exp()
        })
    }

    /// Adds the `duration` of a batch with `proof_length` bytes of proofs to the backlog.
    pub fn reserve_time(&self, duration: Duration, proof_length: usize) {
        let rate =
            self.get_proof_rate() + proof_length as f64 / PROOF_RATE_TIME_CONSTANT.as_secs_f64();
        let UplinkState { idle_time, proof_rate, .. } = &mut *lock_mutex(&self.0);
        let now = Instant::now();
        *proof_rate = Some((now, rate));
        let end_time = idle_time.map_or(now, |time| time.max(now)) + duration;
        *idle_time = Some(end_time.min(now + MAX_RESERVED_TIME));
    }

    /// Notes that `length` bytes, which were queued at `send_time`, have just been answered.
    pub(super) fn record_delivery(&self, send_time: Instant, length: usize, round_trip: Duration) {
        let UplinkState { intervals, max_rate, congestion, .. } = &mut *lock_mutex(&self.0);
        if intervals.back().is_none_or(|last| send_time >= last.start_time + INTERVAL_SPACING) {
            intervals.drain(..(intervals.len() + 1).saturating_sub(MAX_INTERVAL_COUNT));
            intervals.push_back(Interval {
                start_time: send_time,
                duration: Duration::ZERO,
                length: 0,
            });
        }
        let departure_time = send_time + send_time.elapsed().saturating_sub(round_trip);
        let error = (round_trip / ROUND_TRIP_ERROR_DIVISOR).max(Duration::from_millis(1));
        for interval in intervals.iter_mut().take_while(|each| each.start_time <= send_time) {
            interval.length += length;
            interval.duration = interval.duration.max(departure_time - interval.start_time + error);
            *max_rate = max_rate.max(interval.compute_rate());
            if let Some(Congestion { later_rate, .. }) = congestion {
                *later_rate = later_rate.max(interval.compute_rate());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::time::{advance, sleep_until};

    use super::*;
    use crate::connection::Path;

    const ROUND_TRIP: Duration = Duration::from_millis(250);

    /// Sends `length` bytes to each of 100 validators at once, of which 33 never answer, and returns the
    /// estimated rate. The others take `answer_delay` to answer.
    async fn estimate_rate(rate: f64, length: usize, answer_delay: Duration) -> f64 {
        let (uplink, handshake_time) = (Arc::<Uplink>::default(), Instant::now());
        let paths = Vec::from_iter((0..100).map(|_| Path::new(Arc::clone(&uplink))));
        advance(ROUND_TRIP).await;
        paths.iter().for_each(|path| path.record_answer(handshake_time, 0));
        let send_time = Instant::now();
        for (count, path) in (1..).zip(&paths).filter(|(count, _)| count % 3 != 0) {
            let upload_time = Duration::from_secs_f64((count * length) as f64 / rate);
            sleep_until(send_time + upload_time + ROUND_TRIP + answer_delay).await;
            path.record_answer(send_time, length);
            assert_eq!(path.get_round_trip(), Some(ROUND_TRIP));
        }
        uplink.estimate_rate(0.0)
    }

    #[tokio::test(start_paused = true)]
    async fn a_round_trip_that_is_slightly_too_long_does_not_raise_the_rate_above_the_real_one() {
        let (uplink, send_time) = (Uplink::default(), Instant::now());
        // 125 MB/s carry 3 MB in 24 ms.
        advance(ROUND_TRIP + Duration::from_millis(24)).await;
        uplink.record_delivery(send_time, 3_000_000, ROUND_TRIP + Duration::from_millis(10));
        assert!(
            (60e6..=125e6).contains(&uplink.estimate_rate(0.0)),
            "{}",
            uplink.estimate_rate(0.0)
        );
    }

    #[tokio::test(start_paused = true)]
    async fn congestion_limits_the_rate_to_recent_deliveries_until_it_has_long_ended() {
        let uplink = Uplink::default();
        uplink.record_congestion();
        assert_eq!(uplink.estimate_rate(1e6), 1e6);
        for length in [1_000_000].into_iter().chain([1_000; MAX_INTERVAL_COUNT]) {
            let send_time = Instant::now();
            advance(ROUND_TRIP).await;
            uplink.record_delivery(send_time, length, ROUND_TRIP);
        }
        uplink.record_congestion();
        for (duration, expected) in [(0, 64e3), (1, 128e3), (20, 64e6)] {
            advance(LIMIT_DOUBLING_TIME * duration).await;
            assert_eq!(uplink.estimate_rate(1e6), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_rate_is_a_lower_bound_that_a_long_burst_approaches() {
        for (rate, length, delay_ms, min_share) in
            [(2.5e6, 4_500, 5, 0.55), (125e6, 400_000, 0, 0.6), (125e6, 4_500, 2_000, 0.0)]
        {
            let share = estimate_rate(rate, length, Duration::from_millis(delay_ms)).await / rate;
            assert!(min_share < share && share <= 1.0, "{rate} {length}: {share}");
        }
    }
}
