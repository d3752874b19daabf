//! Rule B7: decides whether a batch's proofs are relayed or uploaded directly.
//!
//! A relay adds a hop between the validators, and costs each of them CPU time and upload, so it is chosen
//! only if it is faster. See `journal/relaying-submitter.md`.

use std::time::Duration;

use zkpot_ledger::{Committee, get_required_piece_count};
use zkpot_tls::SendWindow;

use crate::ConnectionSet;

/// Assumed before any handshake has ended. It only makes a lone bank keep the option of a relay.
const UNKNOWN_ROUND_TRIP: Duration = Duration::from_millis(250);
/// An uplink is assumed to carry this many bytes a second (20 Mbit/s) unless it has shown more, or padding has
/// saturated it.
const MIN_ASSUMED_RATE: f64 = 2.5e6;
/// It is also assumed to carry this many bytes in a round trip, because nearby validators suggest a fast link.
const MIN_ASSUMED_ROUND_TRIP_LENGTH: f64 = 625e3;
/// What a relay takes for encoding and decoding.
const CODING_TIME: Duration = Duration::from_millis(12);
/// A piece waits on average this long for its validator's next write, for each peer.
const FLUSH_WAIT_PER_VALIDATOR: Duration = Duration::from_micros(250);
const MIN_FLUSH_WAIT: Duration = Duration::from_millis(8);
/// The bytes of a plan and of a Merkle path in one request.
const PIECE_OVERHEAD: usize = 320;
/// The bytes of one vote in a certificate.
const VOTE_LENGTH: usize = 81;
/// Uploads reserve the uplink for this multiple of their time, so direct ones take at most 80% of it.
const RESERVATION_FACTOR: f64 = 1.25;
/// A backlog delays the requests and the certificates of all later batches, so it counts this many times.
const BACKLOG_WEIGHT: u32 = 4;

/// The measurements on which the decision depends.
#[derive(Clone, Debug)]
pub(super) struct UploadConditions {
    validator_count: usize,
    quorum_size: usize,
    /// The median over the validators, which f of them cannot choose.
    round_trip: Duration,
    /// In bytes per second.
    rate: f64,
    backlog: Duration,
}

impl UploadConditions {
    pub fn measure(connections: &ConnectionSet, committee: &Committee) -> Self {
        let endpoints = connections.list_round_endpoints(committee);
        let round_trips = endpoints.iter().filter_map(|each| each.get_path().get_round_trip());
        let round_trip = find_median(round_trips).unwrap_or(UNKNOWN_ROUND_TRIP);
        let uplink = connections.get_uplink();
        // The reservations only predict the backlog. If they are wrong, most validators' answers show it.
        let queue_delays = endpoints.iter().map(|each| each.get_path().get_queue_delay());
        let queue_delay = find_median(queue_delays).unwrap_or_default();
        if !queue_delay.is_zero() {
            uplink.record_congestion();
        }
        let (validator_count, rate) = (committee.get_validator_count(), uplink.get_rate());
        let backlog = uplink.get_backlog().max(queue_delay);
        let conditions = Self::new(validator_count, round_trip, rate, backlog);
        if uplink.has_been_saturated() { Self { rate, ..conditions } } else { conditions }
    }

    fn new(validator_count: usize, round_trip: Duration, rate: f64, backlog: Duration) -> Self {
        let assumed_rate = MIN_ASSUMED_ROUND_TRIP_LENGTH / round_trip.as_secs_f64();
        Self {
            validator_count,
            quorum_size: zkpot_ledger::get_quorum_size(validator_count),
            round_trip,
            rate: rate.max(assumed_rate).max(MIN_ASSUMED_RATE),
            backlog,
        }
    }

    /// Returns whether a relay of `proof_length` bytes is faster than their direct upload. `read_windows`
    /// returns the windows that are known, and is called only if they can matter.
    pub fn is_relay_faster(
        &self,
        proof_length: usize,
        read_windows: impl FnOnce() -> Vec<SendWindow>,
    ) -> bool {
        let piece_length = self.get_piece_length(proof_length);
        if 3 * piece_length > 2 * proof_length {
            return false;
        }
        let flush_wait = MIN_FLUSH_WAIT.max(FLUSH_WAIT_PER_VALIDATOR * self.validator_count as u32);
        let relay_time =
            self.round_trip / 2 + CODING_TIME + flush_wait + self.get_upload_time(piece_length);
        let direct_time = self.get_upload_time(proof_length) + self.backlog * BACKLOG_WEIGHT;
        if direct_time > relay_time {
            return true;
        }
        let mut windows = read_windows();
        windows.extend(windows.is_empty().then_some(SendWindow::INITIAL));
        // A direct upload must leave room for as many bytes as are in flight, or later batches would wait.
        let saved_round_trips = windows.iter().map(|window| {
            count_extra_round_trips(window.length, 2 * window.used_length + proof_length)
                - count_extra_round_trips(window.length, piece_length)
        });
        let saved_time = self.round_trip * find_median(saved_round_trips).unwrap_or(0);
        direct_time + saved_time > relay_time
    }

    /// Returns for how long a batch reserves the uplink: for its proofs or pieces, and its certificates.
    pub fn compute_reservation(&self, proof_length: usize, is_relayed: bool) -> Duration {
        let length = if is_relayed { self.get_piece_length(proof_length) } else { proof_length };
        self.get_upload_time(length + self.quorum_size * VOTE_LENGTH).mul_f64(RESERVATION_FACTOR)
    }

    fn get_piece_length(&self, proof_length: usize) -> usize {
        proof_length / get_required_piece_count(self.validator_count) + PIECE_OVERHEAD
    }

    /// Returns the time to send `length` bytes to each validator.
    fn get_upload_time(&self, length: usize) -> Duration {
        Duration::from_secs_f64((length * self.validator_count) as f64 / self.rate)
    }
}

/// Returns the windows of the open streams that would carry proofs to `committee`.
pub(super) fn read_windows(connections: &ConnectionSet, committee: &Committee) -> Vec<SendWindow> {
    let endpoints = connections.list_round_endpoints(committee);
    endpoints.iter().filter_map(|endpoint| endpoint.get_path().read_send_window()).collect()
}

/// Returns the round trips that slow start adds to `length` bytes. It doubles the window in each.
fn count_extra_round_trips(window_length: usize, length: usize) -> u32 {
    length.div_ceil(window_length.max(1)).max(1).ilog2()
}

fn find_median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(index).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    const COLD: SendWindow = SendWindow::INITIAL;
    const WARM: SendWindow = SendWindow { length: 400_000, used_length: 0 };
    const FULL: SendWindow = SendWindow { used_length: 390_000, ..WARM };

    #[test]
    fn relays_only_what_a_link_or_a_window_would_delay_by_more_than_the_hop() {
        // Validators, round trip in ms, measured Mbit/s, window, KB of proofs, and whether they are relayed.
        let cases = [
            (100, 250, 0, COLD, 100, true),
            (100, 250, 0, COLD, 12, true),
            (100, 250, 0, COLD, 1, false),
            (100, 250, 200, COLD, 12, false),
            (100, 250, 1_000, COLD, 20, true),
            (100, 250, 1_000, WARM, 20, false),
            (100, 250, 1_000, FULL, 20, true),
            (100, 250, 1_000, WARM, 250, true),
            (100, 250, 10_000, WARM, 250, false),
            (31, 80, 0, COLD, 12, false),
            (31, 1, 0, COLD, 100, false),
            (4, 250, 0, COLD, 12, false),
            (4, 0, 0, COLD, 1_000, false),
            (3, 250, 0, FULL, 1_000, false),
        ];
        for case @ (validator_count, round_trip_ms, mbit_s, window, length_kb, expected) in cases {
            let (round_trip, rate) =
                (Duration::from_millis(round_trip_ms), 125e3 * f64::from(mbit_s));
            let conditions =
                UploadConditions::new(validator_count, round_trip, rate, Duration::ZERO);
            let is_relayed = conditions.is_relay_faster(1_000 * length_kb, || vec![window]);
            assert_eq!(is_relayed, expected, "{case:?}");
        }
    }

    /// Sends a batch of `member_count` proofs of 20 KB every 25 ms on 1 Gbit/s. Returns the percentage of
    /// relayed batches, and the longest backlog.
    fn run_processor(member_count: usize) -> (usize, Duration) {
        let mut conditions =
            UploadConditions::new(100, Duration::from_millis(250), 125e6, Duration::ZERO);
        let (mut relayed_count, mut max_backlog) = (0, Duration::ZERO);
        for _ in 0..100 {
            let length = 20_000 * member_count;
            let is_relayed = conditions.is_relay_faster(length, || vec![WARM]);
            relayed_count += usize::from(is_relayed);
            conditions.backlog += conditions.compute_reservation(length, is_relayed);
            conditions.backlog = conditions.backlog.saturating_sub(Duration::from_millis(25));
            max_backlog = max_backlog.max(conditions.backlog);
        }
        (relayed_count, max_backlog)
    }

    #[test]
    fn a_saturated_processor_relays_before_it_has_a_long_backlog() {
        for member_count in 1..=25 {
            let (relayed_percent, max_backlog) = run_processor(member_count);
            assert!(relayed_percent > 0, "{member_count}");
            assert!(max_backlog < Duration::from_millis(200), "{member_count}: {max_backlog:?}");
        }
        assert_eq!(run_processor(12), (100, Duration::ZERO));
    }
}
