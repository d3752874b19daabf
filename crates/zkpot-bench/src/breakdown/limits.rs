//! The least time that the round trips, uplinks and cores of a run allow.

use std::collections::BTreeMap;

use serde::Serialize;
use zkpot_history::{FaultEffect, TimeRange};
use zkpot_ledger::{get_fault_limit, get_quorum_size, get_required_piece_count};
use zkpot_timeline::Phase;

use super::format_seconds;
use super::observations::{Observations, RoundObservations, Sender};
use crate::statistics::Quantiles;

/// The round trips from a receipt's request until the validators have its certificate.
const CERTIFICATE_ROUND_TRIP_COUNT: f64 = 1.5;

/// In seconds. Those of receipts are the 99th percentiles of each receipt's own limit.
#[derive(Debug, Default, Serialize)]
pub struct Limits {
    pub votes: f64,
    pub verdicts: f64,
    pub acks: f64,
    pub receipt: f64,
    /// The parts of a receipt's limit. The two queues overlap, so only the longer one counts.
    pub receipt_round_trips: f64,
    /// With a relay, it includes the hop between the validators.
    pub receipt_uplink: f64,
    pub receipt_verification: f64,
    /// The next two are relative to the deadline, in the round that allows the least.
    pub last_certificate: f64,
    pub last_verification: f64,
    pub peer_round_trip: f64,
    pub bank_round_trip: f64,
    pub verification_per_proof: f64,
}

/// A server that works on one job after the other.
#[derive(Default)]
struct Queue {
    idle_time: f64,
}

impl Queue {
    /// Returns the time from a job's arrival to its end.
    fn add_job(&mut self, arrival_time: f64, duration: f64) -> f64 {
        self.idle_time = self.idle_time.max(arrival_time) + duration;
        self.idle_time - arrival_time
    }
}

impl Limits {
    pub fn new(observations: &Observations) -> Self {
        let Observations { validator_count, verification_seconds, receipts, rounds, .. } =
            observations;
        let proof_seconds = verification_seconds.unwrap_or(0.0);
        let (mut verifiers, mut uplinks) = (Queue::default(), BTreeMap::<_, [Queue; 2]>::new());
        let origin_us = receipts.first().map_or(0, |receipt| receipt.scheduled_us);
        let parts = receipts.iter().map(|receipt| {
            let Sender {
                proof_length,
                processor,
                uplink_mbit_s,
                round_trip_us,
                handshake_count,
                ..
            } = receipt.sender;
            let time = receipt.scheduled_us.saturating_sub(origin_us) as f64 / 1e6;
            let bit_count = 8.0 * proof_length as f64 * get_quorum_size(*validator_count) as f64;
            let upload = uplink_mbit_s.map_or(0.0, |rate| bit_count / (rate * 1e6));
            let mut uploads = [upload, upload / get_required_piece_count(*validator_count) as f64];
            if let Some(index) = processor {
                let queues = uplinks.entry(index).or_default();
                uploads = [0, 1].map(|index| queues[index].add_job(time, uploads[index]));
            }
            let relay = uploads[1] + observations.peer_round_trip_us as f64 / 2e6;
            let upload = if observations.can_relay { relay.min(uploads[0]) } else { uploads[0] };
            let work = proof_seconds * (get_fault_limit(*validator_count) + 1) as f64;
            let core_count = count_running_cores(observations, receipt.scheduled_us);
            let verification = verifiers
                .add_job(time, if core_count > 0 { work / core_count as f64 } else { 0.0 });
            let round_trip = round_trip_us as f64 / 1e6;
            [round_trip, round_trip * (1 + handshake_count) as f64, upload, verification]
        });
        let parts: Vec<_> = parts.collect();
        let compute_p99 = |combine: fn([f64; 4]) -> f64| {
            Quantiles::new(parts.iter().copied().map(combine))
                .map_or(0.0, |quantiles| quantiles.p99)
        };
        let find_least = |compute: &dyn Fn(&RoundObservations) -> f64| {
            rounds.iter().map(compute).reduce(f64::min).unwrap_or(0.0)
        };
        Self {
            votes: compute_p99(|[_, request, upload, _]| request + upload),
            verdicts: compute_p99(|[_, _, upload, verification]| (verification - upload).max(0.0)),
            acks: compute_p99(|[round_trip, ..]| round_trip),
            receipt: compute_p99(|[acks, request, upload, verification]| {
                request + upload.max(verification) + acks
            }),
            receipt_round_trips: compute_p99(|[acks, request, ..]| request + acks),
            receipt_uplink: compute_p99(|[_, _, upload, _]| upload),
            receipt_verification: compute_p99(|[.., verification]| verification),
            last_certificate: find_least(&|round| compute_last_certificate(observations, round)),
            last_verification: find_least(&|round| compute_last_verification(observations, round)),
            peer_round_trip: observations.peer_round_trip_us as f64 / 1e6,
            bank_round_trip: parts
                .iter()
                .map(|[round_trip, ..]| *round_trip)
                .reduce(f64::min)
                .unwrap_or(0.0),
            verification_per_proof: proof_seconds,
        }
    }

    /// Returns the limit of a validator's phase. Each message after `Closed` takes half a round trip.
    pub fn get_phase_limit(&self, phase: Phase) -> f64 {
        let add_round_trips = |count: f64| self.last_certificate + count * self.peer_round_trip;
        match phase {
            Phase::Answered => 0.0,
            Phase::Closed => add_round_trips(0.0),
            Phase::Sealed => add_round_trips(0.5),
            Phase::Notarized => add_round_trips(2.0),
            Phase::Decided | Phase::Stored => add_round_trips(2.5),
            Phase::Verified => self.last_verification,
            Phase::Reported => add_round_trips(3.0).max(self.last_verification),
        }
    }

    pub fn get_result_limit(&self) -> f64 {
        self.get_phase_limit(Phase::Reported) + self.bank_round_trip / 2.0
    }

    /// Returns how the limits were counted.
    pub fn explain(&self, validator_count: usize) -> Vec<String> {
        let [round_trips, uplink, verification, certificate, last_verification, peer_round_trip] =
            [
                self.receipt_round_trips,
                self.receipt_uplink,
                self.receipt_verification,
                self.last_certificate,
                self.last_verification,
                self.peer_round_trip,
            ]
            .map(format_seconds);
        let (quorum_size, verdict_count) =
            (get_quorum_size(validator_count), get_fault_limit(validator_count) + 1);
        let proof_ms = 1000.0 * self.verification_per_proof;
        vec![
            format!(
                "A receipt needs {round_trips} s of round trips to its nearest remaining quorum, and the longer of two \
                 queues: {uplink} s to send {quorum_size} copies of the proof over its uplink, or as many pieces \
                 and to relay them if that is faster, and {verification} s for {verdict_count} verifications on all cores of the running validators. \
                 Each is the 99th percentile for this run's arrivals. A verification costs {proof_ms:.2} ms in \
                 a full batch on generator 0."
            ),
            format!(
                "The last certificate can arrive at T + {certificate} s, {CERTIFICATE_ROUND_TRIP_COUNT} round \
                 trips after its request. A report needs 3 further round trips of {peer_round_trip} s, and the \
                 validator's own verification of every proof, which can end at T + {last_verification} s. A \
                 result needs half a round trip more. Signatures, connections and disks count as free."
            ),
        ]
    }
}

/// Returns the cores of the hosts on which a validator is not stopped at `time_us`.
fn count_running_cores(observations: &Observations, time_us: u64) -> usize {
    let time = TimeRange { start_us: time_us, end_us: time_us };
    let is_running = |validator: &usize| {
        observations
            .iterate_faults(*validator, time)
            .all(|fault| fault.effect != FaultEffect::Stopped)
    };
    let hosts = observations.hosts.values().filter(|host| host.validators.keys().any(is_running));
    hosts.map(|host| host.core_count).sum()
}

fn get_offset_seconds(round: &RoundObservations, time_us: u64) -> f64 {
    (time_us as f64 - round.deadline_us as f64) / 1e6
}

fn compute_last_certificate(observations: &Observations, round: &RoundObservations) -> f64 {
    let times = observations.iterate_receipts(round.round).map(|receipt| {
        let round_trip_count = receipt.sender.handshake_count as f64 + CERTIFICATE_ROUND_TRIP_COUNT;
        get_offset_seconds(round, receipt.scheduled_us)
            + round_trip_count * receipt.sender.round_trip_us as f64 / 1e6
    });
    times.fold(0.0, f64::max)
}

/// Returns when the live validator with the median share of cores can have verified every proof.
fn compute_last_verification(observations: &Observations, round: &RoundObservations) -> f64 {
    let core_counts = round.live_validators.iter().filter_map(|validator| {
        let host = observations.find_host(validator.process_index)?;
        let neighbors = round
            .live_validators
            .iter()
            .filter(|other| host.validators.contains_key(&other.process_index));
        Some(host.core_count as f64 / neighbors.count() as f64)
    });
    let Some((seconds, cores)) = observations.verification_seconds.zip(Quantiles::new(core_counts))
    else {
        return 0.0;
    };
    let mut queue = Queue { idle_time: f64::MIN };
    for receipt in observations.iterate_receipts(round.round) {
        let arrival_us = receipt.scheduled_us.saturating_add(receipt.sender.round_trip_us / 2);
        queue.add_job(get_offset_seconds(round, arrival_us), seconds / cores.p50);
    }
    queue.idle_time.max(0.0)
}
