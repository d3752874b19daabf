//! Gathers a run's [`Observations`] from its history, its hosts and its validators.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use zkpot_api::{MAX_TIMELINE_PAGE_LENGTH, RoundTimeline};
use zkpot_history::{FaultEffect, History, TimeRange};
use zkpot_ledger::{Round, get_quorum_size};
use zkpot_timeline::{RoundReport, RoundTimelines};

use super::{LoadRecord, Measurement, Session};
use crate::breakdown::{
    FaultObservation, Observations, ReceiptObservation, RoundObservations, Sender,
    ValidatorObservation,
};
use crate::clock::SECOND_US;
use crate::faults::InjectedFault;
use crate::sampling::{MachineUsage, fetch_usage};
use crate::scenario::Scenario;
use crate::schedule::Purpose;
use crate::workload::{Arrival, Connections};

/// A validator is live in a round if it has had no fault since this long before the deadline.
const FAULT_FREE_MARGIN_US: u64 = 5 * SECOND_US;
const TIMELINE_TIMEOUT: Duration = Duration::from_secs(20);
/// One round trip for TCP, and one for TLS.
const HANDSHAKE_ROUND_TRIP_COUNT: u64 = 2;

/// Returns the samples of the validators' hosts. One that does not answer is left out, with a warning.
pub async fn fetch_host_usages(session: &Session) -> BTreeMap<String, MachineUsage> {
    if !session.is_remote() {
        return [("localhost".to_owned(), session.sampler.collect_usage())].into();
    }
    let fetch = async |(name, address): &(String, String)| {
        let result =
            fetch_usage(address).await.inspect_err(|error| eprintln!("warning: {error:#}"));
        Some((name.clone(), result.ok()?))
    };
    join_all(session.remote_hosts.iter().map(fetch)).await.into_iter().flatten().collect()
}

/// Returns the members of `round` that had no fault from shortly before the deadline to their report.
pub fn list_live_validators(
    history: &History,
    round: Round,
    members: &[usize],
) -> Vec<ValidatorObservation> {
    let start_us = history.get_deadline_us(round) - FAULT_FREE_MARGIN_US;
    let validators = members.iter().enumerate().filter_map(|(member_index, &process_index)| {
        let report_us = history.find_report_us(process_index, round, 0);
        let time = TimeRange { start_us, end_us: report_us.unwrap_or(u64::MAX) };
        let is_live = history.iterate_effects(process_index, time).next().is_none();
        is_live.then_some(ValidatorObservation { process_index, member_index, report_us })
    });
    validators.collect()
}

/// The session's history must have the `faults`.
pub async fn gather_observations(
    session: &Session,
    load: &LoadRecord,
    faults: &[InjectedFault],
    verification_seconds: Option<f64>,
) -> Observations {
    let (mut timelines, hosts) =
        tokio::join!(fetch_round_reports(session), fetch_host_usages(session));
    let (Scenario { workload, topology, .. }, history) =
        (&*session.scenario, session.lock_history());
    let get_density = |arrival: &&Arrival| {
        if arrival.from < 0.0 { arrival.share / (arrival.to - arrival.from).max(1e-3) } else { 0.0 }
    };
    let arrivals = workload.arrivals.iter();
    let burst = arrivals.max_by(|first, second| get_density(first).total_cmp(&get_density(second)));
    let burst = burst.expect("the shares of the arrivals add up to 1");
    let has_submissions =
        |round: &Round| workload.holdout.is_none_or(|each| each.has_submissions(*round));
    let rounds = (1..=workload.last_round).filter(has_submissions).map(|round| {
        let [start_us, end_us] =
            [burst.from, burst.to].map(|at| session.get_round_time_us(round, at));
        RoundObservations {
            round,
            deadline_us: history.get_deadline_us(round),
            burst: TimeRange { start_us, end_us },
            live_validators: list_live_validators(
                &history,
                round,
                &workload.get_committee_processes(round),
            ),
            timeline: timelines.remove(&round),
        }
    });
    let receipts = load
        .measurements
        .iter()
        .filter(|each| each.request.purpose == Purpose::Honest && each.is_saved());
    let mut receipts =
        Vec::from_iter(receipts.map(|measurement| observe_receipt(session, &history, measurement)));
    receipts.sort_by_key(|receipt| receipt.scheduled_us);
    let faults = faults.iter().map(|InjectedFault { kind, fault, .. }| FaultObservation {
        kind: *kind,
        effect: fault.effect,
        validators: fault.validators.clone(),
        time: fault.time,
    });
    let last_deadline_us = history.get_deadline_us(workload.last_round);
    let remaining = list_remaining_validators(&history, workload.validator_count, last_deadline_us);
    let peer_round_trips_us = remaining.iter().map(|&first| {
        let get_round_trip = |second| {
            if first == second {
                Duration::ZERO
            } else {
                topology.get_peer_round_trip(first, second)
            }
        };
        find_quorum_round_trip_us(workload.validator_count, &remaining, get_round_trip)
    });
    Observations {
        workload_name: workload.name.clone(),
        validator_count: workload.validator_count,
        can_relay: session.genesis.has_version_4_rules(),
        verification_seconds,
        peer_round_trip_us: peer_round_trips_us.min().unwrap_or(0),
        rounds: rounds.collect(),
        receipts,
        faults: faults.collect(),
        hosts,
        generators: load.generators.clone(),
    }
}

/// Returns the validators that have not failed at `time_us`, or all if those are no quorum.
fn list_remaining_validators(
    history: &History,
    validator_count: usize,
    time_us: u64,
) -> Vec<usize> {
    use FaultEffect::{Byzantine, Partitioned, Stopped};
    let time = TimeRange { start_us: time_us, end_us: time_us };
    let remaining = Vec::from_iter((0..validator_count).filter(|index| {
        !history
            .iterate_effects(*index, time)
            .any(|effect| matches!(effect, Stopped | Partitioned | Byzantine))
    }));
    if remaining.len() < get_quorum_size(validator_count) {
        (0..validator_count).collect()
    } else {
        remaining
    }
}

fn find_quorum_round_trip_us(
    validator_count: usize,
    remaining: &[usize],
    get_round_trip: impl Fn(usize) -> Duration,
) -> u64 {
    let mut round_trips = Vec::from_iter(remaining.iter().copied().map(get_round_trip));
    round_trips.select_nth_unstable(get_quorum_size(validator_count) - 1).1.as_micros() as u64
}

fn observe_receipt(
    session: &Session,
    history: &History,
    measurement: &Measurement,
) -> ReceiptObservation {
    let (scenario @ Scenario { workload, topology, .. }, bank) =
        (&*session.scenario, measurement.request.bank);
    let site = topology.get_site(Some(bank));
    let is_connected =
        workload.connections == Connections::Connected || workload.connect_ahead_seconds > 0.0;
    let remaining =
        list_remaining_validators(history, workload.validator_count, measurement.scheduled_us);
    let sender = Sender {
        model: workload.models[scenario.get_model_index(bank)].kind.to_string(),
        proof_length: measurement.proof_length,
        region: workload.regions.get(site.region).map(|region| region.name.clone()),
        processor: site.processor,
        uplink_mbit_s: site.uplink_mbit_s,
        round_trip_us: find_quorum_round_trip_us(
            workload.validator_count,
            &remaining,
            |validator| topology.get_bank_round_trip(site.region, validator),
        ),
        handshake_count: if is_connected { 0 } else { HANDSHAKE_ROUND_TRIP_COUNT },
    };
    ReceiptObservation {
        round: measurement.request.round,
        scheduled_us: measurement.scheduled_us,
        dispatch_us: measurement.start_us,
        end_us: measurement.end_us,
        phases: measurement.phases,
        proving_us: measurement.proving_us,
        result_us: measurement.result.and_then(|result| result.end_us),
        generator: session.shard.find_generator(topology, bank),
        sender,
    }
}

/// Returns the combined timeline of each round.
async fn fetch_round_reports(session: &Session) -> BTreeMap<Round, RoundReport> {
    let chain = session.auditor.get_chain();
    let committees = (1..=session.scenario.workload.last_round)
        .filter_map(|round| chain.get_committee(round).ok());
    let mut rounds =
        BTreeMap::from_iter(committees.map(|each| (each.get_round(), RoundTimelines::new(each))));
    let pages =
        join_all((0..session.validators.len()).map(|index| fetch_timelines(session, index))).await;
    for (validator, timelines) in session.validators.iter().zip(pages) {
        for timeline in timelines {
            if let Some(round) = rounds.get_mut(&timeline.round) {
                round.insert_timeline(&validator.public_key, timeline);
            }
        }
    }
    rounds.into_iter().map(|(round, timelines)| (round, timelines.build_report())).collect()
}

/// Returns those that `validator` supplies in time. A retired or faulty one may supply none.
async fn fetch_timelines(session: &Session, validator: usize) -> Vec<RoundTimeline> {
    let endpoint = session.auditor.get_connections().get_endpoint(&session.validators[validator]);
    let (last_round, mut timelines) = (session.scenario.workload.last_round, Vec::new());
    for first_round in (1..=last_round).step_by(MAX_TIMELINE_PAGE_LENGTH as usize) {
        let rounds =
            first_round..=last_round.min(first_round + Round::from(MAX_TIMELINE_PAGE_LENGTH) - 1);
        let Ok(Ok(page)) = timeout(TIMELINE_TIMEOUT, endpoint.fetch_timelines(rounds)).await else {
            break;
        };
        timelines.extend(page);
    }
    timelines
}
