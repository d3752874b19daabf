//! A backlog of proofs costs time, but no on-time submission (rules A4, A5 and S2).

use std::collections::BTreeMap;
use std::time::Duration;

use zkpot_consensus::{Event, Refusal, Response};
use zkpot_ledger::testing::TestConsortium;

use crate::bank::{Bank, extract_vote};
use crate::burst::Burst;
use crate::cluster::{
    Cluster, INVALID_PROOF, ROUND_DURATION, SETTLEMENT_INTERVAL, milliseconds, seconds,
};

const BANK_COUNT: usize = 400;
const ROUND_TRIP: Duration = milliseconds(20);
const PROOF_COST: Duration = milliseconds(10);
/// How long one validator takes for the proofs of all banks.
const FULL_BACKLOG: Duration = PROOF_COST.saturating_mul(BANK_COUNT as u32);

/// Starts seven validators, of which the last two are down, 3 s before the deadline. Each has
/// verified a proof, and so knows that it holds the benchmark.
fn start_cluster(rules_version: u32, proof_cost: Duration) -> Cluster {
    let mut consortium = TestConsortium::new(1, 7, BANK_COUNT + 2);
    consortium.settings.rules_version = rules_version;
    let mut cluster = Cluster::start_with(consortium, ROUND_TRIP / 2);
    cluster.save(&cluster.sign_submission(BANK_COUNT, 1));
    (5..7).for_each(|index| cluster.stop(index));
    cluster.nodes.iter_mut().for_each(|node| node.verification_cost = proof_cost);
    cluster.run_to(ROUND_DURATION - seconds(3));
    cluster
}

/// Starts every bank's submission, evenly within `duration`.
fn start_burst(cluster: &mut Cluster, recipient_count: usize, duration: Duration) -> Burst {
    let mut burst = Burst::new(0..recipient_count, ROUND_TRIP);
    for index in 0..BANK_COUNT {
        burst.start_submission(cluster, cluster.sign_submission(index, 1));
        burst.run_to(cluster, cluster.now + duration / BANK_COUNT as u32);
    }
    burst
}

/// Returns the longest wait for a receipt in a burst of one second, after checking the record.
fn measure_longest_wait(cluster: &mut Cluster, recipient_count: usize) -> Duration {
    let mut burst = start_burst(cluster, recipient_count, seconds(1));
    assert_eq!(burst.wait_for_receipts(cluster, SETTLEMENT_INTERVAL), BANK_COUNT);
    assert_eq!(cluster.wait_for_report(1, seconds(600)).len(), BANK_COUNT + 1);
    burst.find_longest_wait()
}

/// Sends requests on a stream to validator 0 until its queue is long, and then `bank`'s. Returns the
/// responses to the last one that arrive within `duration`.
fn request_behind_backlog(cluster: &mut Cluster, bank: &Bank, duration: Duration) -> Vec<Response> {
    let mut request_id = 0;
    for other in (0..20)
        .map(|index| Bank::new(cluster.sign_submission(index, 1)))
        .chain([bank.clone()])
        .collect::<Vec<_>>()
    {
        request_id = cluster.stream_request(0, 0, other.build_request(cluster, 0), Duration::ZERO);
    }
    cluster.run_for(duration);
    let responses = cluster.take_new_responses().into_iter();
    responses.filter(|(id, _)| *id == request_id).map(|(_, response)| response).collect()
}

#[test]
fn each_validator_verifies_only_its_share_before_the_receipts() {
    let mut cluster = start_cluster(3, PROOF_COST);
    // Three of five validators verify each proof, of which the burst's second absorbs some.
    let least_wait = FULL_BACKLOG * 3 / 5 - seconds(1);
    let wait = measure_longest_wait(&mut cluster, 5);
    assert!((least_wait..least_wait * 5 / 4).contains(&wait), "{wait:?}");
    assert!(
        cluster.nodes[..5].iter().all(|node| node.verifier.undeferred_count < BANK_COUNT * 7 / 10)
    );
}

#[test]
fn under_rules_version_2_every_vote_follows_its_verdict() {
    let wait = measure_longest_wait(&mut start_cluster(2, PROOF_COST), 5);
    assert!(wait >= FULL_BACKLOG - seconds(1), "{wait:?}");
}

#[test]
fn the_others_take_over_from_a_slow_validator_that_the_quorum_needs() {
    let mut cluster = start_cluster(3, PROOF_COST);
    cluster.nodes[4].verification_cost = 10 * PROOF_COST;
    let wait = measure_longest_wait(&mut cluster, 5);
    assert!(wait < (FULL_BACKLOG * 3 / 4 - seconds(1)) * 5 / 4, "{wait:?}");
}

#[test]
fn queued_proofs_are_assigned_anew_before_silent_validators_are_suspected() {
    let mut cluster = start_cluster(3, PROOF_COST);
    (5..7).for_each(|index| cluster.restart(index));
    cluster.run_for(seconds(1));
    cluster.nodes.iter_mut().for_each(|node| node.verifier.is_busy = true);
    let send_requests = |cluster: &mut Cluster, bank_index| {
        let bank = Bank::new(cluster.sign_submission(bank_index, 1));
        for index in 0..5 {
            cluster.stream_request(index, 0, bank.build_request(cluster, index), Duration::ZERO);
        }
    };
    (0..20).for_each(|bank_index| send_requests(&mut cluster, bank_index));
    cluster.partition(0..5);
    cluster.run_for(milliseconds(400));
    assert!(cluster.get_status(0).peers.iter().all(|peer| !peer.is_suspected));
    send_requests(&mut cluster, 20);
    cluster.run_for(milliseconds(1));

    let mut assigned_counts = BTreeMap::new();
    for node in &mut cluster.nodes[..5] {
        let jobs = Vec::from_iter(std::iter::from_fn(|| {
            node.verifier.is_busy = false;
            node.verifier.start_next_job()
        }));
        for job in jobs.iter().filter(|job| job.due_at == jobs[0].due_at) {
            *assigned_counts.entry(job.transaction_id).or_insert(0) += 1;
        }
    }
    assert_eq!(Vec::from_iter(assigned_counts.into_values()), [3; 20]);
}

#[test]
fn unsuspected_validators_that_never_answer_cost_no_timeout() {
    let mut cluster = start_cluster(3, PROOF_COST);
    (5..7).for_each(|index| cluster.restart(index));
    cluster.run_for(seconds(1));
    let wait = measure_longest_wait(&mut cluster, 5);
    assert!(wait < (FULL_BACKLOG * 3 / 5 - seconds(1)) * 3 / 2, "{wait:?}");
}

#[test]
fn at_light_load_every_vote_is_verified() {
    let mut cluster = start_cluster(3, milliseconds(1));
    let burst = start_burst(&mut cluster, 5, seconds(2));
    let admissions = burst.submissions.iter().flat_map(|submission| &submission.admission);
    let votes: Vec<_> =
        admissions.flat_map(|admission| &admission.certificate.signatures).collect();
    assert!(votes.len() > 4 * BANK_COUNT && votes.iter().all(|vote| !vote.is_unverified));
}

#[test]
fn a_vote_waits_for_its_verdict_only_until_the_timeout() {
    // The round has had no verdict, so only the host can tell that the benchmark is stored.
    let mut cluster = Cluster::start(4);
    cluster.nodes[0].verification_cost = seconds(1);
    cluster.deliver(0, Event::BenchmarkAvailable(cluster.genesis.schedule[0].digest));
    let request = Bank::new(cluster.sign_submission(0, 1)).build_request(&cluster, 0);
    cluster.stream_request(0, 0, request, Duration::ZERO);
    let timeout = cluster.parameters.verdict_timeout;
    for (duration, expected) in
        [(timeout, &[][..]), (milliseconds(5), &[true]), (seconds(1), &[false])]
    {
        cluster.run_for(duration);
        let responses = cluster.take_new_responses();
        let votes = responses.iter().filter_map(|(_, response)| extract_vote(response));
        assert_eq!(Vec::from_iter(votes.map(|vote| vote.is_unverified)), expected);
    }
}

#[test]
fn a_backlog_within_the_settlement_interval_costs_no_receipt() {
    for rules_version in [2, 3] {
        let mut cluster = start_cluster(rules_version, seconds(25) / BANK_COUNT as u32);
        measure_longest_wait(&mut cluster, 5);
    }
}

#[test]
fn nothing_extends_the_settlement_interval_and_the_remaining_requests_are_refused() {
    let mut cluster = start_cluster(3, seconds(1));
    let mut burst = start_burst(&mut cluster, 5, seconds(1));
    burst.run_to(&mut cluster, ROUND_DURATION + SETTLEMENT_INTERVAL + 4 * ROUND_TRIP);
    assert_eq!(cluster.get_status(0).final_round, 1);
    let (saved, others): (Vec<_>, Vec<_>) =
        burst.submissions.iter().partition(|s| s.receipt_time.is_some());
    let sealed = Response::Refused(Refusal::Sealed { round: 1 });
    assert!(
        others.len() > BANK_COUNT / 2
            && others.iter().all(|s| s.failures.contains(&sealed) || s.admission.is_some())
    );
    let ids = cluster.wait_for_report(1, seconds(600));
    assert!(saved.iter().all(|submission| ids.contains(&submission.bank.id)));
}

#[test]
fn an_invalid_proof_gets_an_unverified_vote_once_and_then_its_refusal() {
    let mut cluster = start_cluster(3, PROOF_COST);
    let sign = |cluster: &Cluster, score| {
        Bank::new(cluster.consortium.sign_submission(BANK_COUNT + 1, 1, score, INVALID_PROOF))
    };
    let (first, second, refusal) =
        (sign(&cluster, 1), sign(&cluster, 2), Response::Refused(Refusal::InvalidProof));
    let responses = request_behind_backlog(&mut cluster, &first, seconds(1));
    assert!(extract_vote(&responses[0]).is_some_and(|vote| vote.is_unverified));
    assert_eq!(responses[1..], *std::slice::from_ref(&refusal));
    for index in 20..40 {
        let request = Bank::new(cluster.sign_submission(index, 1)).build_request(&cluster, 0);
        cluster.stream_request(0, 0, request, Duration::ZERO);
    }
    assert_eq!(request_behind_backlog(&mut cluster, &second, seconds(1)), [refusal]);
}

#[test]
fn no_unverified_vote_leaves_without_the_benchmark_or_before_its_write() {
    for lacks_benchmark in [true, false] {
        let mut cluster = start_cluster(3, seconds(1));
        if lacks_benchmark {
            cluster.nodes[0].has_benchmark = false;
            cluster.restart(0);
            cluster.run_for(seconds(1));
        } else {
            cluster.nodes[0].is_disk_working = false;
        }
        let bank = Bank::new(cluster.sign_submission(BANK_COUNT + 1, 1));
        assert_eq!(request_behind_backlog(&mut cluster, &bank, milliseconds(500)), []);
    }
}

#[test]
fn a_restarted_validator_verifies_its_stored_proofs_again_before_it_reports() {
    let mut cluster = start_cluster(3, milliseconds(1));
    cluster.nodes[0].verification_cost = seconds(3_600);
    let mut burst = start_burst(&mut cluster, 5, seconds(1));
    let saved_count = burst.wait_for_receipts(&mut cluster, seconds(1));
    assert!(saved_count > BANK_COUNT * 9 / 10);
    (cluster.nodes[0].verification_cost, cluster.nodes[0].has_benchmark) = (Duration::ZERO, false);
    cluster.restart(0);
    cluster.drop_messages(|_, _, message| {
        matches!(message, zkpot_consensus::Message::Transactions(..))
    });
    cluster.run_to(ROUND_DURATION + seconds(10));
    assert_eq!((cluster.get_status(0).final_round, cluster.nodes[0].reported_round), (1, 0));
    cluster.nodes[0].has_benchmark = true;
    cluster.deliver(0, Event::BenchmarkAvailable(cluster.genesis.schedule[0].digest));
    assert_eq!(cluster.wait_for_report(1, seconds(1)).len(), saved_count + 1);
}

#[test]
fn proofs_that_await_a_benchmark_do_not_delay_the_fetch_of_an_admitted_transaction() {
    const PROOF_LENGTH: usize = 1 << 20;
    let mut cluster = Cluster::start(4);
    cluster.parameters.max_pending_proof_bytes = 2 * PROOF_LENGTH;
    cluster.nodes[3].has_benchmark = false;
    cluster.restart(3);
    cluster.run_for(seconds(1));
    for bank_index in 0..2 {
        let proof = vec![0; PROOF_LENGTH].into();
        let transaction = cluster.consortium.sign_submission(bank_index, 1, 50, proof);
        let response = cluster.request_vote(3, &transaction);
        assert_eq!(response, Response::Refused(Refusal::BenchmarkUnavailable));
    }
    // Without `BenchmarkAvailable`, those two keep waiting, as if for a later round's benchmark.
    cluster.nodes[3].has_benchmark = true;
    let id = cluster.save_at(0..3, &cluster.sign_submission(2, 1));
    cluster.run_until(seconds(10), |cluster| cluster.has_transaction(3, 1, id));
}

#[test]
fn a_proof_of_the_wrong_length_is_not_stored() {
    let mut cluster = Cluster::start(4);
    cluster.save(&cluster.sign_submission(0, 1));
    cluster.get_replica(0).set_proof_length_check(|_, _, length| length == INVALID_PROOF.len());
    let actual = [(1, INVALID_PROOF), (2, vec![0; 1 << 20].into())].map(|(bank_index, proof)| {
        let bank = Bank::new(cluster.consortium.sign_submission(bank_index, 1, 50, proof));
        let request_id =
            cluster.stream_request(0, 1, bank.build_request(&cluster, 0), Duration::ZERO);
        assert_eq!(cluster.wait_for_response(request_id), Response::Refused(Refusal::InvalidProof));
        cluster.has_transaction(0, 1, bank.id)
    });
    assert_eq!(actual, [true, false]);
}

/// A known issue: only a request's arrival checks the quorum.
#[test]
#[should_panic(expected = "the isolated validator has not refused")]
fn a_validator_that_is_cut_off_refuses_the_requests_in_its_backlog() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[0].verification_cost = seconds(10);
    cluster.partition([0]);
    let request = Bank::new(cluster.sign_submission(0, 1)).build_request(&cluster, 0);
    let request_id = cluster.send_request(0, request);
    cluster.run_for(seconds(5));
    let response = cluster.get_response(request_id);
    assert!(
        matches!(response, Some(Response::Refused(Refusal::NoQuorum { .. }))),
        "the isolated validator has not refused: {response:?}"
    );
}

#[test]
fn a_partition_between_the_validators_costs_no_receipt_of_a_backlog() {
    let mut cluster = start_cluster(3, seconds(25) / BANK_COUNT as u32);
    let mut burst = start_burst(&mut cluster, 5, seconds(1));
    cluster.partition([0]);
    burst.run_to(&mut cluster, ROUND_DURATION + seconds(3));
    cluster.heal();
    assert_eq!(burst.wait_for_receipts(&mut cluster, SETTLEMENT_INTERVAL), BANK_COUNT);
    assert_eq!(cluster.wait_for_report(1, seconds(600)).len(), BANK_COUNT + 1);
}
