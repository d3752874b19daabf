//! When a submitter relays its proofs to 31 validators, by the round trip and its uplink.

use std::collections::BTreeMap;

use zkpot_api::AdmissionProof;

use super::delayed_network::DelayedNetwork;
use super::*;

const DISTANT: Duration = Duration::from_millis(250);
const NEAR: Duration = Duration::from_millis(2);
const SLOW_RATE: f64 = 2.5e6;
const FAST_RATE: f64 = 20e6;

#[tokio::test(start_paused = true)]
async fn a_distant_bank_on_a_slow_uplink_sends_pieces_that_restore_its_proof() {
    for is_connected in [true, false] {
        let (network, reader) = DelayedNetwork::create_reader(4, DISTANT, SLOW_RATE);
        let submitter = Submitter::new(reader);
        if is_connected {
            submitter.open_connections(1);
            sleep(Duration::from_secs(1)).await;
        }
        let report = network.submit_proof(&submitter, 0, 100_000).await;
        // A quorum's copies alone would take 840 ms.
        assert!(report.end_time < DISTANT * if is_connected { 3 } else { 4 }, "{report:?}");
        assert_eq!(report.repair_count, Some(0));
        let requests = network.relayed_requests.lock().unwrap();
        assert_eq!(requests.len(), 31);
        assert!(requests.iter().all(|(_, request)| request.members[0].proof.is_none()));
        let relays =
            requests.iter().map(|(index, request)| (*index, request.relay.clone().unwrap()));
        let pieces =
            BTreeMap::from_iter(relays.take(18).map(|(index, relay)| (index, relay.piece.bytes)));
        let (plan, transaction) =
            (&requests[0].1.relay.as_ref().unwrap().plan, network.sign_transaction(0, 100_000));
        let hash = zkpot_ledger::compute_hash(zkpot_ledger::Domain::Proof, &transaction.proof[..]);
        assert_eq!(
            zkpot_relay::decode(plan, 31, &pieces, &[Some(hash)]),
            [Some(transaction.proof)]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_bank_keeps_its_lone_request_if_a_relay_is_slower_or_not_admitted() {
    for (rules_version, round_trip, proof_length) in
        [(4, DISTANT, 5_000), (4, NEAR, 100_000), (3, DISTANT, 100_000)]
    {
        let (network, reader) = DelayedNetwork::create_reader(rules_version, round_trip, FAST_RATE);
        let submitter = Submitter::new(reader);
        submitter.open_connections(1);
        sleep(Duration::from_secs(1)).await;
        let report = network.submit_proof(&submitter, 0, proof_length).await;
        assert!(matches!(report.outcome, SubmitOutcome::Saved(AdmissionProof::Receipt(_))));
        assert_eq!(report.repair_count, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_connected_bank_measures_its_uplink_and_relays_only_on_a_slow_one() {
    for (rate, expected) in [(SLOW_RATE, Some(0)), (FAST_RATE, None)] {
        let (network, reader) = DelayedNetwork::create_reader(4, DISTANT, rate);
        let submitter = Submitter::new(reader);
        submitter.open_connections(1);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(network.submit_proof(&submitter, 0, 14_000).await.repair_count, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_measured_uplink_below_the_assumed_rate_relays_short_proofs_too() {
    for is_processor in [false, true] {
        let (network, reader) = DelayedNetwork::create_reader(4, DISTANT, SLOW_RATE / 10.0);
        let submitter =
            if is_processor { Submitter::for_processor(reader) } else { Submitter::new(reader) };
        submitter.open_connections(1);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(network.submit_proof(&submitter, 0, 5_000).await.repair_count, Some(0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_bank_without_measurements_uploads_directly_once_a_handshake_is_fast() {
    let (network, reader) = DelayedNetwork::create_reader(4, NEAR, FAST_RATE);
    let report = network.submit_proof(&Submitter::new(reader), 0, 100_000).await;
    assert_eq!(report.repair_count, None);
}

#[tokio::test(start_paused = true)]
async fn a_processor_relays_only_while_its_measured_uplink_is_saturated() {
    let (network, reader) = DelayedNetwork::create_reader(4, DISTANT, FAST_RATE);
    let submitter = Submitter::for_processor(reader);
    submitter.open_connections(1);
    sleep(Duration::from_secs(10)).await;
    // A direct upload takes 22 ms. A bank that had not measured its uplink would relay it.
    for (banks, interval_ms, expected_counts) in
        [(0..10, 100, 0..=0), (10..190, 5, 100..=180), (190..200, 100, 0..=0)]
    {
        let (network, submitter) = (&network, &submitter);
        let submit = |(count, bank): (u64, usize)| async move {
            sleep(Duration::from_millis(count * interval_ms)).await;
            network.submit_proof(submitter, bank, 14_000).await
        };
        let reports = join_all((0_u64..).zip(banks).map(submit)).await;
        let relayed_count = reports.iter().filter(|report| report.repair_count.is_some()).count();
        assert!(expected_counts.contains(&relayed_count), "{interval_ms}: {relayed_count}");
        let max_time = reports.iter().map(|report| report.end_time).max().unwrap();
        assert!(max_time < 3 * DISTANT, "{interval_ms}: {max_time:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_near_validator_does_not_make_a_slow_uplink_look_fast() {
    let round_trips = [vec![Duration::from_millis(1)], vec![DISTANT; 30]].concat();
    let (network, reader) = DelayedNetwork::create_regions(round_trips, SLOW_RATE);
    let report = network.submit_proof(&Submitter::new(reader), 0, 100_000).await;
    assert_eq!(report.repair_count, Some(0));
}

/// A known issue: the bank assumes 20 Mbit/s, and has 1. That costs only time.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the bank uploaded directly")]
async fn a_bank_without_measurements_relays_a_short_proof_on_a_very_slow_uplink() {
    let (network, reader) = DelayedNetwork::create_reader(4, DISTANT, SLOW_RATE / 20.0);
    let report = network.submit_proof(&Submitter::new(reader), 0, 10_000).await;
    assert!(report.repair_count.is_some(), "the bank uploaded directly: {:?}", report.end_time);
}

/// The validators never decode, and do not say so.
#[tokio::test(start_paused = true)]
async fn a_failed_relay_is_replaced_by_uploads_before_the_settlement_interval_ends() {
    // A short upload replaces the relay from the start if the interval is short. A long one follows it.
    for (settlement_seconds, proof_length, expected_count) in
        [(2, 20_000, None), (6, 20_000, Some(31)), (3, 100_000, Some(31))]
    {
        let mut consortium = TestConsortium::new(1, 31, 1);
        consortium.settings.settlement_interval_seconds = Some(settlement_seconds);
        let (network, reader) =
            DelayedNetwork::connect_consortium(consortium, 1_000, vec![DISTANT; 31], SLOW_RATE);
        network.lock_conditions().relay_delay = Duration::from_secs(100);
        let report = network.submit_proof(&Submitter::new(reader), 0, proof_length).await;
        assert_eq!(report.repair_count, expected_count, "{settlement_seconds}");
        let certificate_time = report.certificate_time.unwrap();
        assert!(
            certificate_time + DISTANT < Duration::from_secs(1 + u64::from(settlement_seconds)),
            "{report:?}"
        );
    }
}

/// The uplink has 0.5 Mbit/s, but lets the handshakes pass as a burst, so the round trip suggests 500. The submitter timeout is 10 s.
#[tokio::test(start_paused = true)]
async fn a_bank_without_measurements_does_not_risk_its_round_on_a_direct_upload() {
    let (consortium, round_trips) =
        (TestConsortium::new(1, 31, 1), vec![Duration::from_millis(10); 31]);
    let (network, reader) =
        DelayedNetwork::connect_consortium(consortium, 1_000, round_trips, FAST_RATE);
    let submitter = Submitter::new(reader);
    submitter.open_connections(1);
    sleep(Duration::from_secs(1)).await;
    network.lock_conditions().rate = 62.5e3;
    let report = network.submit_proof(&submitter, 0, 25_000).await;
    assert!(report.end_time < Duration::from_secs(5), "{:?}", report.end_time);
}

/// The first fallback leaves a backlog of over 0.5 s, which ends before the settlement interval does.
#[tokio::test(start_paused = true)]
async fn a_fallback_that_meets_a_backlog_follows_it() {
    let mut consortium = TestConsortium::new(1, 31, 2);
    consortium.settings.settlement_interval_seconds = Some(6);
    let (network, reader) =
        DelayedNetwork::connect_consortium(consortium, 1_000, vec![DISTANT; 31], SLOW_RATE);
    network.lock_conditions().relay_delay = Duration::from_secs(100);
    let submitter = Submitter::new(reader);
    for report in join_all([0, 1].map(|bank| network.submit_proof(&submitter, bank, 50_000))).await
    {
        assert!(report.certificate_time.unwrap() + DISTANT < Duration::from_secs(7), "{report:?}");
    }
}
