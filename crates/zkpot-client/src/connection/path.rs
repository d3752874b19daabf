//! What the client has measured about its uplink, and about the path to each validator.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::Instant;
use zkpot_tls::SendWindow;

use super::delivery::{DeliveryProbe, lock_mutex};

/// A new interval starts with the first delivery of bytes that were sent this long after the last one's start.
const INTERVAL_SPACING: Duration = Duration::from_millis(100);
const MAX_INTERVAL_COUNT: usize = 16;
/// A round trip is known only within this fraction of itself, so each interval counts as that much longer.
const ROUND_TRIP_ERROR_DIVISOR: u32 = 16;

/// Padding that takes this much longer than a round trip has filled the uplink. Validators only discard it.
const MIN_SATURATION_DELAY: Duration = Duration::from_millis(250);
/// The delay of an answer counts for this long, and the rate is halved at most once in it.
const CONGESTION_INTERVAL: Duration = Duration::from_secs(1);

/// The link that all connections of a [`ConnectionSet`](crate::ConnectionSet) share.
#[derive(Debug, Default)]
pub(crate) struct Uplink(Mutex<UplinkState>);

#[derive(Debug, Default)]
struct UplinkState {
    /// In ascending order of start. They overlap, because all end with the latest delivery.
    intervals: VecDeque<Interval>,
    /// In bytes per second.
    max_rate: f64,
    is_saturated: bool,
    /// When `max_rate` was last halved.
    congestion_time: Option<Instant>,
    /// When it will have sent all that [`Uplink::reserve_time`] was called for.
    idle_time: Option<Instant>,
    /// When the last batch was relayed.
    relay_time: Option<Instant>,
}

/// The uplink has carried `length` bytes between the two times.
#[derive(Debug)]
struct Interval {
    start_time: Instant,
    end_time: Instant,
    length: usize,
}

impl Uplink {
    /// Returns a lower bound of its rate in bytes per second. A slow validator can only lower a sample, so
    /// this is the highest one.
    pub fn get_rate(&self) -> f64 {
        lock_mutex(&self.0).max_rate
    }

    /// Notes that requests queue, although the reservations allow for them. The rate is then too high: a
    /// sample was wrong, the link has become slower, or others use it. Later deliveries can raise it again.
    pub fn record_congestion(&self) {
        let UplinkState { max_rate, congestion_time, .. } = &mut *lock_mutex(&self.0);
        if congestion_time.is_none_or(|time| time.elapsed() >= CONGESTION_INTERVAL) {
            (*max_rate, *congestion_time) = (*max_rate / 2.0, Some(Instant::now()));
        }
    }

    /// Returns whether padding has ever filled it, so that [`Self::get_rate`] is near its real rate.
    pub fn has_been_saturated(&self) -> bool {
        lock_mutex(&self.0).is_saturated
    }

    /// Returns how long it is reserved from now on.
    pub fn get_backlog(&self) -> Duration {
        let idle_time = lock_mutex(&self.0).idle_time;
        idle_time.map_or(Duration::ZERO, |time| time.saturating_duration_since(Instant::now()))
    }

    /// Returns the time since a batch was last relayed.
    pub fn get_relay_age(&self) -> Option<Duration> {
        lock_mutex(&self.0).relay_time.map(|time| time.elapsed())
    }

    /// Adds the `duration` of a batch to the backlog.
    pub fn reserve_time(&self, duration: Duration, is_relayed: bool) {
        let UplinkState { idle_time, relay_time, .. } = &mut *lock_mutex(&self.0);
        let now = Instant::now();
        *relay_time = is_relayed.then_some(now).or(*relay_time);
        *idle_time = Some(idle_time.map_or(now, |time| time.max(now)) + duration);
    }

    /// Notes that `length` bytes, which were queued at `send_time`, have just been answered.
    fn record_delivery(&self, send_time: Instant, length: usize, round_trip: Duration) {
        let UplinkState { intervals, max_rate, .. } = &mut *lock_mutex(&self.0);
        if intervals.back().is_none_or(|last| send_time >= last.start_time + INTERVAL_SPACING) {
            intervals.drain(..(intervals.len() + 1).saturating_sub(MAX_INTERVAL_COUNT));
            intervals.push_back(Interval { start_time: send_time, end_time: send_time, length: 0 });
        }
        let departure_time = send_time + send_time.elapsed().saturating_sub(round_trip);
        let error = (round_trip / ROUND_TRIP_ERROR_DIVISOR).max(Duration::from_millis(1));
        for interval in intervals.iter_mut().take_while(|each| each.start_time <= send_time) {
            interval.length += length;
            interval.end_time = interval.end_time.max(departure_time);
            let duration = interval.end_time - interval.start_time + error;
            *max_rate = max_rate.max(interval.length as f64 / duration.as_secs_f64());
        }
    }
}

/// The path to one validator.
pub(crate) struct Path {
    uplink: Arc<Uplink>,
    state: Mutex<PathState>,
}

#[derive(Default)]
struct PathState {
    round_trip: Option<Duration>,
    /// When the last request was answered, and how long that took.
    last_answer: Option<(Instant, Duration)>,
    /// The socket of the stream that carries proofs.
    probe: DeliveryProbe,
}

impl Path {
    pub fn new(uplink: Arc<Uplink>) -> Self {
        Self { uplink, state: Mutex::default() }
    }

    /// Returns the shortest time in which the validator's process has answered. The kernel's estimate would
    /// end at a proxy or a load balancer.
    pub fn get_round_trip(&self) -> Option<Duration> {
        lock_mutex(&self.state).round_trip
    }

    /// Returns by how much a recent answer took longer than its round trip, a relay and a verdict explain.
    pub fn get_queue_delay(&self) -> Duration {
        let state = lock_mutex(&self.state);
        let round_trip = state.round_trip.unwrap_or_default();
        let answer = state.last_answer.filter(|(time, _)| time.elapsed() < CONGESTION_INTERVAL);
        let (_, duration) = answer.unzip();
        let expected = round_trip + round_trip.max(MIN_SATURATION_DELAY);
        duration.unwrap_or_default().saturating_sub(expected)
    }

    /// Returns the window of the stream that carries proofs, if it is open and the kernel reports that.
    pub fn read_send_window(&self) -> Option<SendWindow> {
        lock_mutex(&self.state).probe.read_send_window()
    }

    pub(super) fn get_uplink_rate(&self) -> f64 {
        self.uplink.get_rate()
    }

    pub(super) fn set_probe(&self, probe: DeliveryProbe) {
        lock_mutex(&self.state).probe = probe;
    }

    /// Notes that the validator has answered `length` bytes of padding after `duration`.
    pub(super) fn record_padding(&self, duration: Duration, length: usize) {
        self.record_sample(Instant::now() - duration, length);
        if self.get_round_trip().is_some_and(|time| duration >= time + MIN_SATURATION_DELAY) {
            lock_mutex(&self.uplink.0).is_saturated = true;
        }
    }

    /// Notes that the validator has just answered `length` bytes that were queued at `send_time`.
    pub(super) fn record_answer(&self, send_time: Instant, length: usize) {
        self.record_sample(send_time, length);
        if length > 0 {
            lock_mutex(&self.state).last_answer = Some((Instant::now(), send_time.elapsed()));
        }
    }

    fn record_sample(&self, send_time: Instant, length: usize) {
        let duration = send_time.elapsed();
        let round_trip = {
            let round_trip = &mut lock_mutex(&self.state).round_trip;
            *round_trip.insert(round_trip.map_or(duration, |known| known.min(duration)))
        };
        if length > 0 {
            self.uplink.record_delivery(send_time, length, round_trip);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep_until};

    use super::*;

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
        uplink.get_rate()
    }

    #[tokio::test(start_paused = true)]
    async fn a_round_trip_that_is_slightly_too_long_does_not_raise_the_rate_above_the_real_one() {
        let (uplink, send_time) = (Uplink::default(), Instant::now());
        // 125 MB/s carry 3 MB in 24 ms.
        advance(ROUND_TRIP + Duration::from_millis(24)).await;
        uplink.record_delivery(send_time, 3_000_000, ROUND_TRIP + Duration::from_millis(10));
        assert!((60e6..=125e6).contains(&uplink.get_rate()), "{}", uplink.get_rate());
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_answer_is_a_queue_delay_and_congestion_halves_the_rate_once_in_an_interval() {
        let uplink = Arc::<Uplink>::default();
        let path = Path::new(Arc::clone(&uplink));
        for (duration_ms, expected_ms) in [(250, 0), (450, 0), (800, 300)] {
            let send_time = Instant::now();
            advance(Duration::from_millis(duration_ms)).await;
            path.record_answer(send_time, 20_000);
            assert_eq!(path.get_queue_delay(), Duration::from_millis(expected_ms));
        }
        let rate = uplink.get_rate();
        (0..2).for_each(|_| uplink.record_congestion());
        assert_eq!(uplink.get_rate(), rate / 2.0);
        advance(CONGESTION_INTERVAL).await;
        uplink.record_congestion();
        assert_eq!((uplink.get_rate(), path.get_queue_delay()), (rate / 4.0, Duration::ZERO));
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
