//! The padding with which an idle channel opens its congestion windows, and measures the uplink.

use std::time::Duration;

use tokio::time::Instant;
use zkpot_tls::Warming;

use super::Usage;
use super::silence::Timer;
use super::stream::Stream;
use super::task::Task;
use crate::connection::pings::PingKind;
use crate::connection::transport::Frame;

/// The windows that a processor opens for its proofs and for its certificates, in bytes, by stream index.
const MAX_BURST_LENGTHS: [usize; 2] = [3 << 20, 384 << 10];
/// The most padding in one frame.
const MAX_PADDING_LENGTH: usize = 256 << 10;
/// A lone bank's first burst measures its uplink. This second one opens the window to 50 KB.
const MAX_LONE_BURST_LENGTH: usize = 24 << 10;
/// The interval between the two, in which the first one is answered on a fast uplink.
const LONE_BURST_INTERVAL: Duration = Duration::from_secs(1);
/// Below this many bytes a second, it relays any proof that would need the second burst.
const MIN_SECOND_BURST_RATE: f64 = 5e6;
/// Below this round trip, a lone bank uploads directly without a measurement.
const MIN_LONE_ROUND_TRIP: Duration = Duration::from_millis(20);

impl Task {
    /// Starts the next burst of the stream at `index` once it is due.
    pub(super) fn check_padding(&mut self, index: usize) -> Timer {
        match self.usage {
            Usage::SharedAndWarmed => self.check_processor_padding(index),
            _ if index == 0 => self.check_lone_padding(),
            _ => Timer::Unset,
        }
    }

    fn check_processor_padding(&mut self, index: usize) -> Timer {
        let (now, round_trip) = (self.now, self.pool.path.get_round_trip().unwrap_or_default());
        let Some((stream, max_length)) =
            self.find_idle_stream(index).zip(MAX_BURST_LENGTHS.get(index))
        else {
            return Timer::Unset;
        };
        // Simultaneous bursts would queue behind each other, and TCP ends its slow start at such a delay.
        let draw_time = || now + round_trip.mul_f64(rand::random());
        let time = *stream.warming_time.get_or_insert_with(draw_time);
        if now < time {
            return Timer::Due(time);
        }
        stream.warming.get_or_insert_with(|| {
            stream.probe.keep_congestion_window();
            Warming::new(*max_length)
        });
        if queue_burst(stream, now) { Timer::Fired } else { Timer::Unset }
    }

    /// All channels of a lone bank send their bursts at the same times, so that those fill its uplink.
    fn check_lone_padding(&mut self) -> Timer {
        let Some(time) = self.measurement_time else { return Timer::Unset };
        if Instant::now() < time {
            return Timer::Due(self.clock.convert_instant(time));
        }
        self.measurement_time = None;
        let (now, path) = (self.now, &self.pool.path);
        let is_distant = path.get_round_trip().is_some_and(|time| time >= MIN_LONE_ROUND_TRIP);
        let is_fast = path.get_uplink_rate() >= MIN_SECOND_BURST_RATE;
        if let Some(stream) = self.find_idle_stream(0).filter(|_| is_distant) {
            let is_first = stream.warming.is_none();
            stream.warming.get_or_insert_with(|| Warming::new(MAX_LONE_BURST_LENGTH));
            if is_first || is_fast && !stream.probe.is_idle_window_reset() {
                queue_burst(stream, now);
            }
            self.measurement_time = is_first.then(|| time + LONE_BURST_INTERVAL);
        }
        Timer::Fired
    }

    fn find_idle_stream(&mut self, index: usize) -> Option<&mut Stream> {
        let is_idle = self.is_unused() && !self.is_http;
        self.slots[index].stream.as_mut().filter(|stream| is_idle && stream.is_available())
    }
}

/// Queues the next burst, unless one is in flight or the last has been sent. Returns whether it has.
fn queue_burst(stream: &mut Stream, now: Duration) -> bool {
    let Some(length) = stream.warming.as_mut().and_then(|warming| warming.start_burst(now)) else {
        return false;
    };
    for offset in (0..length).step_by(MAX_PADDING_LENGTH) {
        stream.queue_frame(Frame::Padding(MAX_PADDING_LENGTH.min(length - offset)), now);
    }
    stream.queue_frame(Frame::Ping(PingKind::Padding), now);
    true
}
