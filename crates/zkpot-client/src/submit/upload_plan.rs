//! Rule B7: decides whether a batch's proofs are relayed or uploaded directly.
//!
//! A relay adds a hop between the validators, and costs each of them CPU time and upload, so it is chosen
//! only if it is faster. See `journal/relaying-submitter.md`.

use std::cmp::Reverse;
use std::time::Duration;

use zkpot_ledger::{Committee, get_fault_limit, get_quorum_size, get_required_piece_count};
use zkpot_tls::SendWindow;

use crate::connection::{Path, PathDelays};
use crate::{ConnectionSet, get_time_ms};

/// Assumed until the handshakes of a quorum have ended.
const UNKNOWN_ROUND_TRIP: Duration = Duration::from_millis(250);
/// An uplink is assumed to carry this many bytes a second (20 Mbit/s) unless it has shown more, or has
/// been full.
const MIN_ASSUMED_RATE: f64 = 2.5e6;
/// It is also assumed to carry this many bytes in a round trip, because nearby validators suggest a fast link.
const MIN_ASSUMED_ROUND_TRIP_LENGTH: f64 = 625e3;
/// Where a wrong assumption would cost the round, it carries only this many bytes a second (0.5 Mbit/s), or
/// [`MIN_SAFE_ROUND_TRIP_LENGTH`] in a round trip if that is more.
const MIN_SAFE_RATE: f64 = 62.5e3;
const MIN_SAFE_ROUND_TRIP_LENGTH: f64 = 625.0;
/// What a relay takes for encoding and decoding.
const CODING_TIME: Duration = Duration::from_millis(12);
/// A piece waits on average this long for its validator's next write, for each peer.
const FLUSH_WAIT_PER_VALIDATOR: Duration = Duration::from_micros(250);
const MIN_FLUSH_WAIT: Duration = Duration::from_millis(8);
/// The bytes of a plan and of a Merkle path in one request.
const PIECE_OVERHEAD: usize = 320;
/// The bytes of one vote in a certificate.
const VOTE_LENGTH: usize = 81;
/// Batches are this many times the upload of their certificates apart, so those take a quarter of the uplink.
const INTERVAL_PER_CERTIFICATE_TIME: u32 = 4;
/// Only a backlog causes a longer interval between batches, because the rate may be far too low.
const MAX_CERTIFICATE_INTERVAL: Duration = Duration::from_millis(250);
/// A backlog beyond this adds half of the excess to that interval. Direct uploads cause a shorter one.
const MIN_INTERVAL_BACKLOG: Duration = Duration::from_millis(100);
/// Uploads reserve the uplink for this multiple of their time, so direct ones take at most 80% of it.
const RESERVATION_FACTOR: f64 = 1.25;
/// A backlog delays the requests and the certificates of all later batches, so it counts this many times.
const BACKLOG_WEIGHT: u32 = 4;
/// An upload counts this many further times on an uplink that is fully loaded.
const LOAD_WEIGHT: f64 = 2.0;
/// A higher load only means that more batches are relayed.
const MAX_LOAD: f64 = 2.0;
/// Uploads at the estimated rate cause no longer queue, so one that pings find beyond this is congestion.
const MAX_PLANNED_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// A validator counts as silent if its pings wait this much longer than the uplink's queue explains.
const MIN_SILENCE: Duration = Duration::from_millis(500);

/// The measurements on which the decision depends.
#[derive(Clone, Debug)]
pub(super) struct UploadConditions {
    validator_count: usize,
    /// That of the farthest validator in the nearest quorum that answers.
    round_trip: Duration,
    /// In bytes per second.
    rate: f64,
    backlog: Duration,
    /// The most bytes that surely leave within half of the submitter timeout after the deadline.
    max_safe_length: usize,
    /// The share of the uplink that direct uploads of all recent proofs would take. It can exceed 1.
    load: f64,
}

impl UploadConditions {
    pub fn measure(connections: &ConnectionSet, committee: &Committee) -> Self {
        let (endpoints, uplink) =
            (connections.list_round_endpoints(committee), connections.get_uplink());
        let validator_count = endpoints.len();
        let paths =
            Vec::from_iter(endpoints.iter().filter_map(|each| each.get_path().measure_delays()));
        let (round_trip, queue_delay) = summarize_paths(&paths, validator_count);
        // The reservations only predict the backlog. If they are wrong, the pings show it.
        let excess_delay = queue_delay.saturating_sub(MAX_PLANNED_QUEUE_DELAY);
        if !excess_delay.is_zero() {
            uplink.record_congestion();
        }
        let rate = uplink.estimate_rate(compute_assumed_rate(round_trip));
        let load = uplink.get_proof_rate() * validator_count as f64 / rate;
        let configuration = committee.get_configuration();
        let end_ms = configuration.timing.get_deadline_ms(committee.get_round())
            + configuration.get_submitter_timeout_ms().unwrap_or(0) / 2;
        let safe_rate = uplink.estimate_rate(
            MIN_SAFE_RATE.max(MIN_SAFE_ROUND_TRIP_LENGTH / round_trip.as_secs_f64()),
        );
        let remaining_ms = end_ms.checked_sub(get_time_ms()).filter(|_| safe_rate < rate);
        Self {
            max_safe_length: remaining_ms
                .map_or(usize::MAX, |ms| (safe_rate * ms as f64 / 1e3) as usize),
            validator_count,
            round_trip,
            rate,
            backlog: uplink.get_backlog().max(excess_delay),
            load,
        }
    }

    /// Returns whether a relay of `proof_length` bytes is faster than their direct upload, or may be
    /// the only one to end in time. `read_windows`
    /// returns the validators' windows, and is called only if they can matter.
    pub fn is_relay_faster(
        &self,
        proof_length: usize,
        read_windows: impl FnOnce() -> Vec<SendWindow>,
    ) -> bool {
        let piece_length = self.get_piece_length(proof_length);
        if 3 * piece_length > 2 * proof_length {
            return false;
        }
        if proof_length * self.validator_count > self.max_safe_length {
            return true;
        }
        let flush_wait = MIN_FLUSH_WAIT.max(FLUSH_WAIT_PER_VALIDATOR * self.validator_count as u32);
        let relay_time =
            self.round_trip / 2 + CODING_TIME + flush_wait + self.get_upload_time(piece_length);
        // The requests and certificates of other batches wait behind the upload.
        let upload_cost =
            self.get_upload_time(proof_length).mul_f64(1.0 + LOAD_WEIGHT * self.load.min(MAX_LOAD));
        let direct_time = upload_cost + self.backlog * BACKLOG_WEIGHT;
        if direct_time > relay_time {
            return true;
        }
        // A direct upload must leave room for as many bytes as are in flight, or later batches would wait.
        let saved_round_trips = read_windows().into_iter().map(|window| {
            count_extra_round_trips(window.length, 2 * window.used_length + proof_length)
                - count_extra_round_trips(window.length, piece_length)
        });
        let saved_time = self.round_trip
            * find_vouched_maximum(saved_round_trips, self.validator_count).unwrap_or(0);
        direct_time + saved_time > relay_time
    }

    /// Returns the least time between two batches. Each sends every validator a certificate, whatever its number
    /// of members, and with 256 validators that takes 28 ms of 1 Gbit/s.
    pub fn compute_batch_interval(&self) -> Duration {
        let certificate_time = self.get_upload_time(self.get_certificate_length());
        (certificate_time * INTERVAL_PER_CERTIFICATE_TIME).min(MAX_CERTIFICATE_INTERVAL)
            + self.backlog.saturating_sub(MIN_INTERVAL_BACKLOG) / 2
    }

    /// Returns the time of a direct upload until its certificate has arrived, with witnesses.
    pub fn estimate_direct_time(&self, proof_length: usize) -> Duration {
        self.compute_reservation(proof_length, false) + self.round_trip * 5 / 2
    }

    /// Returns the time that a relay takes until its certificate, if nothing fails or waits.
    pub fn estimate_relay_time(&self, proof_length: usize) -> Duration {
        self.compute_reservation(proof_length, true) + self.round_trip * 2 + CODING_TIME
    }

    /// Returns for how long a batch reserves the uplink: for its proofs or pieces, and its certificates.
    pub fn compute_reservation(&self, proof_length: usize, is_relayed: bool) -> Duration {
        let length = if is_relayed { self.get_piece_length(proof_length) } else { proof_length };
        self.get_upload_time(length + self.get_certificate_length()).mul_f64(RESERVATION_FACTOR)
    }

    fn get_certificate_length(&self) -> usize {
        get_quorum_size(self.validator_count) * VOTE_LENGTH
    }

    fn get_piece_length(&self, proof_length: usize) -> usize {
        proof_length / get_required_piece_count(self.validator_count) + PIECE_OVERHEAD
    }

    /// Returns the time to send `length` bytes to each validator.
    fn get_upload_time(&self, length: usize) -> Duration {
        Duration::from_secs_f64((length * self.validator_count) as f64 / self.rate)
    }
}

/// Returns the round trip to a quorum, and the delay of the uplink's queue.
///
/// A shared queue delays the pings of all validators, so f + 1 prompt ones rule it out, however slow the others
/// are. The streams' own queues can spare the near validators, so f + 1 delayed ones show them.
fn summarize_paths(paths: &[PathDelays], validator_count: usize) -> (Duration, Duration) {
    let shared_delays = paths.iter().map(|path| path.shared_delay);
    let shared_delay =
        find_smallest(shared_delays, get_fault_limit(validator_count) + 1).unwrap_or_default();
    let stream_delay =
        find_vouched_maximum(paths.iter().map(|path| path.stream_delay), validator_count);
    let answering_paths =
        paths.iter().filter(|path| path.shared_delay < shared_delay + MIN_SILENCE);
    let round_trip = find_smallest(
        answering_paths.map(|path| path.round_trip),
        get_quorum_size(validator_count),
    );
    // The first handshakes are those of the nearest validators.
    let min_round_trip =
        UNKNOWN_ROUND_TRIP * u32::from(paths.len() < get_quorum_size(validator_count));
    (
        round_trip.unwrap_or_default().max(min_round_trip),
        shared_delay + stream_delay.unwrap_or_default(),
    )
}

fn compute_assumed_rate(round_trip: Duration) -> f64 {
    MIN_ASSUMED_RATE.max(MIN_ASSUMED_ROUND_TRIP_LENGTH / round_trip.as_secs_f64())
}

/// Returns the windows of the streams that would carry proofs to the validators of `committee` that answer.
pub(super) fn read_windows(connections: &ConnectionSet, committee: &Committee) -> Vec<SendWindow> {
    let endpoints = connections.list_round_endpoints(committee);
    let is_silent = |path: &&Path| {
        path.measure_delays().is_some_and(|delays| delays.shared_delay >= MIN_SILENCE)
    };
    let paths = endpoints.iter().map(|endpoint| endpoint.get_path());
    paths.filter(|path| !is_silent(path)).map(Path::read_send_window).collect()
}

/// Returns the round trips that slow start adds to `length` bytes. It doubles the window in each.
fn count_extra_round_trips(window_length: usize, length: usize) -> u32 {
    length.div_ceil(window_length.max(1)).max(1).ilog2()
}

/// Returns the value of `rank`, from 1, in ascending order, or the last one if there are fewer.
fn find_smallest<T: Ord + Copy>(values: impl Iterator<Item = T>, rank: usize) -> Option<T> {
    let mut values = Vec::from_iter(values);
    let index = rank.min(values.len()).checked_sub(1)?;
    Some(*values.select_nth_unstable(index).1)
}

/// Returns the highest value that f + 1 validators reach, so that f faulty ones cannot raise it.
fn find_vouched_maximum<T: Ord + Copy>(
    values: impl Iterator<Item = T>,
    validator_count: usize,
) -> Option<T> {
    find_smallest(values.map(Reverse), get_fault_limit(validator_count) + 1).map(|value| value.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const COLD: SendWindow = SendWindow::INITIAL;
    const WARM: SendWindow = SendWindow { length: 400_000, used_length: 0 };
    const FULL: SendWindow = SendWindow { used_length: 390_000, ..WARM };

    fn create_conditions(
        validator_count: usize,
        round_trip: Duration,
        rate: f64,
    ) -> UploadConditions {
        let rate = rate.max(compute_assumed_rate(round_trip));
        UploadConditions {
            validator_count,
            round_trip,
            rate,
            backlog: Duration::ZERO,
            max_safe_length: usize::MAX,
            load: 0.0,
        }
    }

    #[test]
    fn silent_starved_and_lying_validators_neither_fake_nor_hide_a_queue() {
        // For 33, 34 and 33 validators at 30, 180 and 420 ms: the shared and the stream's delays. Then the
        // expected round trip and queue delay. All are in milliseconds.
        let cases = [
            ([0, 0, 0], [0, 0, 0], (180, 0)),
            ([9_000, 0, 0], [0, 0, 0], (420, 0)),
            ([9_000, 0, 400], [9_000, 0, 0], (420, 0)),
            ([0, 800, 800], [0, 0, 0], (180, 800)),
            ([9_000, 800, 800], [0, 0, 0], (420, 800)),
            ([20, 20, 20], [0, 800, 900], (180, 820)),
            ([9_000, 20, 20], [0, 800, 900], (420, 820)),
        ];
        for case @ (shared_delays, stream_delays, (round_trip, queue_delay)) in cases {
            let convert = Duration::from_millis;
            let regions = [0; 33].into_iter().chain([1; 34]).chain([2; 33]);
            let paths = Vec::from_iter(regions.map(|region| PathDelays {
                round_trip: convert([30, 180, 420][region]),
                shared_delay: convert(shared_delays[region]),
                stream_delay: convert(stream_delays[region]),
            }));
            let expected = (convert(round_trip), convert(queue_delay));
            assert_eq!(summarize_paths(&paths, 100), expected, "{case:?}");
        }
    }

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
            let conditions = create_conditions(validator_count, round_trip, rate);
            let is_relayed = conditions.is_relay_faster(1_000 * length_kb, || vec![window]);
            assert_eq!(is_relayed, expected, "{case:?}");
        }
    }

    /// Sends a batch of `member_count` proofs of 20 KB every 25 ms on 1 Gbit/s. Returns the percentage of
    /// relayed batches, and the longest backlog.
    fn run_processor(member_count: usize) -> (usize, Duration) {
        let mut conditions = create_conditions(100, Duration::from_millis(250), 125e6);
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
