//! Breakdowns of constructed runs, whose causes are known.

use serde_json::{Value, json};
use zkpot_api::PhaseTimes;
use zkpot_history::{FaultEffect, TimeRange};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Committee, Ed25519};
use zkpot_timeline::RoundTimelines;

use super::*;
use crate::clock::SECOND_US;
use crate::sampling::{Counter, MachineUsage, ProcessUsage};
use crate::workload::FaultKind;

const DEADLINE_US: u64 = 100 * SECOND_US;

/// A host with 2 cores, which spends each second as `machine` and `validator` say, in percent.
fn create_host(
    index: usize,
    machine: &[(Counter, u64)],
    validator: &[(Counter, u64)],
) -> MachineUsage {
    let mut host = MachineUsage { core_count: 2, ..MachineUsage::default() };
    let mut usage = ProcessUsage::default();
    for time_us in (0..200).map(|second| second * SECOND_US) {
        let convert = |(counter, percent): &(Counter, u64)| (*counter, percent * 20_000);
        host.series.add_sample(time_us, machine.iter().map(convert));
        usage.series.add_sample(time_us, validator.iter().map(convert));
    }
    MachineUsage { validators: [(index, usage)].into(), ..host }
}

/// In the last 10 s, 1,000 banks get a receipt after 0.25 s from 4 validators, which report at T + 1 s.
fn create_observations() -> Observations {
    use Counter::*;
    let receipts = (0..1000).map(|index| {
        let scheduled_us = DEADLINE_US - 10_000 * (1000 - index);
        let end_times_us = [110_000, 130_000, 250_000].map(|offset_us| scheduled_us + offset_us);
        ReceiptObservation {
            round: 1,
            scheduled_us,
            dispatch_us: scheduled_us,
            end_us: end_times_us[2],
            phases: Some(ReceiptPhases {
                end_times_us,
                last_validators: [Some(index as usize % 4); 3],
                repair_count: None,
            }),
            proving_us: None,
            result_us: None,
            generator: index as usize % 10,
            sender: Sender { proof_length: 12_500, round_trip_us: 100_000, ..Sender::default() },
        }
    });
    let report_us = Some(DEADLINE_US + SECOND_US);
    let validators = (0..4).map(|index| ValidatorObservation {
        process_index: index,
        member_index: index,
        report_us,
    });
    let hosts = (0..4).map(|index| {
        let threads = [
            (Busy, 40),
            (Proofs, 20),
            (Signatures, 5),
            (Connections, 10),
            (Sockets, 4),
            (Consensus, 5),
        ];
        (
            format!("host-{index}"),
            create_host(index, &[(Busy, 47), (Idle, 48), (DiskWait, 2), (Steal, 3)], &threads),
        )
    });
    Observations {
        validator_count: 4,
        can_relay: false,
        verification_seconds: Some(0.002),
        peer_round_trip_us: 200_000,
        rounds: vec![RoundObservations {
            round: 1,
            deadline_us: DEADLINE_US,
            burst: TimeRange { start_us: DEADLINE_US - 10 * SECOND_US, end_us: DEADLINE_US },
            live_validators: validators.collect(),
            timeline: None,
        }],
        receipts: receipts.collect(),
        hosts: hosts.collect(),
        ..Observations::default()
    }
}

fn build_json(observations: &Observations) -> Value {
    serde_json::to_value(Breakdown::new(observations)).unwrap()
}

#[track_caller]
fn assert_contains(observations: &Observations, expected: &[&str]) {
    let text = Breakdown::new(observations).to_string();
    expected.iter().for_each(|part| assert!(text.contains(part), "no {part:?} in\n{text}"));
}

#[test]
fn prints_the_phases_limits_and_shares_of_a_healthy_run() {
    assert_contains(
        &create_observations(),
        &[
            "| A quorum of votes | 0.100 | 0.110 | 0.110 | 0.110 | 0.110 |",
            "| Then 2 verdicts | 0.001 | 0.020 |",
            "| Then a quorum of acks | 0.100 | 0.120 |",
            // The last request leaves at T − 0.01, and 1.5 and 3 round trips follow.
            "| **It reports, after T** | 0.740 | 1.00 |",
            "| T − 10 to T − 0.76, when 90% of the burst has a receipt | 20 | 5 | 6 | 5 | 4 | 7 | 3 | 2 | 48 |",
            "No generator or host was starved.",
        ],
    );
}

#[test]
fn counts_relays_in_the_limit_and_reports_their_repairs() {
    let mut observations = Observations { can_relay: true, ..create_observations() };
    for (index, receipt) in observations.receipts.iter_mut().enumerate() {
        (receipt.sender.processor, receipt.sender.uplink_mbit_s) = (Some(0), Some(15.0));
        receipt.phases.as_mut().unwrap().repair_count =
            [None, Some(0), Some(0), Some(2)][index % 4];
    }
    // Three pieces take 10 ms, so the uplink has no queue, and the hop takes 100 ms.
    assert_contains(
        &observations,
        &[
            "| **Receipt** | 0.310 |",
            "| Of a proof that was relayed |  | 0.250 |",
            "750 of 1000 proofs were relayed, and 250 of those were repaired, by 500 uploads.",
            "on average 37 KB of proofs and pieces for each, instead of 50 KB.",
        ],
    );
}

#[test]
fn the_limits_include_the_queues_of_a_shared_uplink_and_of_the_running_cores() {
    let get_limit = |observations: &_, name: &str| {
        (build_json(observations)["limits"][name].as_f64().unwrap() * 100.0).round() / 100.0
    };
    let mut observations = create_observations();
    // Each upload takes 20 ms, and one arrives every 10 ms.
    observations.receipts.iter_mut().for_each(|receipt| receipt.sender.uplink_mbit_s = Some(15.0));
    assert_eq!(get_limit(&observations, "receipt"), 0.22);
    observations.receipts.iter_mut().for_each(|receipt| receipt.sender.processor = Some(0));
    assert_eq!(get_limit(&observations, "receipt"), 10.11);

    let mut observations = create_observations();
    // Two verifications of 60 ms take 15 ms on 8 cores, and 20 ms on 6.
    observations.verification_seconds = Some(0.06);
    assert_eq!(get_limit(&observations, "receipt_verification"), 4.96);
    assert_eq!(get_limit(&observations, "last_verification"), 20.05);
    let time = TimeRange { start_us: 0, end_us: u64::MAX };
    observations.faults.push(FaultObservation {
        kind: FaultKind::Pause,
        effect: FaultEffect::Stopped,
        validators: vec![0],
        time,
    });
    assert_eq!(get_limit(&observations, "receipt_verification"), 9.91);
}

#[test]
fn names_the_phase_generator_and_validator_of_the_slowest_receipts() {
    let mut observations = create_observations();
    for receipt in observations.receipts.iter_mut().skip(7).step_by(100) {
        receipt.end_us += 3 * SECOND_US;
        let phases = receipt.phases.as_mut().unwrap();
        (phases.end_times_us[2], phases.last_validators[2]) = (receipt.end_us, Some(2));
    }
    assert_contains(
        &observations,
        &[
            "waited 3.00 s longer than the median for the acks",
            "100% came from generator 7, against 10%",
            "100% waited last for validator 2",
        ],
    );
}

#[test]
fn classifies_the_last_validator_by_its_wait_and_its_machine() {
    let classify = |wait: Wait, machine: &[(Counter, u64)], busy_percent| {
        let mut observations = create_observations();
        observations
            .hosts
            .insert("host-3".into(), create_host(3, machine, &[(Counter::Busy, busy_percent)]));
        let committee = Committee::new(1, TestConsortium::new(1, 4, 1).build_genesis(), &Ed25519);
        let mut report = RoundTimelines::new(committee).build_report();
        for (validator, delay_ms) in report.validators.iter_mut().zip([0, 0, 0, 4000]) {
            let reported_ms = Some(1000 + delay_ms);
            validator.phases = Some(PhaseTimes { reported_ms, ..PhaseTimes::default() });
            validator.waits_ms = [(Wait::Ballots, 1000), (wait, delay_ms)].into();
        }
        observations.rounds[0].timeline = Some(report);
        let last = build_json(&observations)["last_validator"].take();
        assert_eq!(
            (&last["validator"], &last["report"]),
            (&json!(3), &json!({ "own": 5.0, "median": 1.0 }))
        );
        last["reason"].clone()
    };
    let (normal, stolen) = (&[(Counter::Busy, 100)], &[(Counter::Busy, 85), (Counter::Steal, 15)]);
    assert_eq!(classify(Wait::Verifier, stolen, 40), "slower_machine");
    assert_eq!(classify(Wait::Verifier, normal, 90), "more_work");
    assert_eq!(classify(Wait::Verifier, normal, 40), "own_queues");
    assert_eq!(classify(Wait::Manifests, stolen, 90), "waiting_for_others");
}

#[test]
fn names_only_the_starved_generator_and_host() {
    let mut observations = create_observations();
    observations
        .hosts
        .insert("host-1".into(), create_host(1, &[(Counter::Busy, 70), (Counter::Steal, 30)], &[]));
    // The first stall precedes the burst, and the second is short.
    for (index, (start_second, duration_us)) in
        [(50, SECOND_US), (95, 30_000), (95, SECOND_US)].into_iter().enumerate()
    {
        let start_us = start_second * SECOND_US;
        let stalls = vec![TimeRange { start_us, end_us: start_us + duration_us }];
        observations.generators.push(GeneratorObservations {
            index,
            machine: MachineUsage::default(),
            stalls,
            switch_stalls: vec![],
        });
    }
    assert_contains(
        &observations,
        &["Generator 2 was starved", "Host host-1 was starved", "took 30%", "in all: 2."],
    );
}

#[test]
fn explains_a_run_without_receipts_or_samples() {
    let observations =
        Observations { receipts: vec![], hosts: BTreeMap::new(), ..create_observations() };
    assert_contains(
        &observations,
        &["| **It reports, after T** | 0.600 |", "No host with a live validator has samples"],
    );
}
