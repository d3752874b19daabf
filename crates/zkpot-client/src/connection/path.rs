//! What the client has measured about the path to one validator.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::Instant;
use zkpot_tls::SendWindow;

use super::Uplink;
use super::delivery::{DeliveryProbe, lock_mutex};
use super::pings::PingLog;

/// Padding that takes this much longer than a round trip has filled the uplink. Validators only discard it.
const MIN_SATURATION_DELAY: Duration = Duration::from_millis(250);

/// The path to one validator.
pub(crate) struct Path {
    uplink: Arc<Uplink>,
    state: Mutex<PathState>,
}

#[derive(Default)]
struct PathState {
    round_trip: Option<Duration>,
    /// The socket of the stream that carries proofs.
    probe: DeliveryProbe,
    /// The longest burst of padding that a validator has answered, in bytes.
    max_padding_length: usize,
    /// Those of a shared channel's streams for notices and for proofs.
    ping_logs: Option<[PingLog; 2]>,
}

/// The parts of the time in which a validator answers a ping behind a batch's proofs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PathDelays {
    pub round_trip: Duration,
    /// What a notice waits too: in a queue that all connections share, or for a paused or starved validator.
    pub shared_delay: Duration,
    /// What only the stream for proofs waits, as in the send buffer of the kernel or of a proxy.
    pub stream_delay: Duration,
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

    /// Returns `None` until the validator has answered anything. Only a shared channel measures delays.
    pub fn measure_delays(&self) -> Option<PathDelays> {
        let state = lock_mutex(&self.state);
        let round_trip = state.round_trip?;
        let [notice_time, proof_time] = state.ping_logs.as_ref().map_or([round_trip; 2], |logs| {
            logs.each_ref().map(|log| log.estimate_response_time().max(round_trip))
        });
        let stream_delay = proof_time.saturating_sub(notice_time);
        Some(PathDelays { round_trip, shared_delay: notice_time - round_trip, stream_delay })
    }

    /// Returns the window of the stream that carries proofs. If the kernel does not report one, a shared channel
    /// relies on its padding, because its pings would show an error.
    pub fn read_send_window(&self) -> SendWindow {
        let state = lock_mutex(&self.state);
        state.probe.read_send_window().unwrap_or_else(|| {
            let padding_length = state.max_padding_length * usize::from(state.ping_logs.is_some());
            SendWindow { length: padding_length.max(SendWindow::INITIAL.length), used_length: 0 }
        })
    }

    pub(super) fn get_uplink_rate(&self) -> f64 {
        self.uplink.estimate_rate(0.0)
    }

    pub(super) fn set_streams(&self, probe: DeliveryProbe, ping_logs: Option<[PingLog; 2]>) {
        let state = &mut *lock_mutex(&self.state);
        (state.probe, state.ping_logs) = (probe, ping_logs);
    }

    /// Notes that the validator has just answered `length` bytes of padding that were queued at `send_time`.
    pub(super) fn record_padding(&self, send_time: Instant, length: usize) {
        self.record_answer(send_time, length);
        let state = &mut *lock_mutex(&self.state);
        state.max_padding_length = state.max_padding_length.max(length);
        if state.round_trip.is_some_and(|time| send_time.elapsed() >= time + MIN_SATURATION_DELAY) {
            self.uplink.record_saturation();
        }
    }

    /// Notes that the validator has just answered `length` bytes that were queued at `send_time`.
    pub(super) fn record_answer(&self, send_time: Instant, length: usize) {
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
