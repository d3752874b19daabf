//! A backlog costs time, but no on-time submission (rules A12, S4 and S6).

use std::time::Duration;

use zkpot_consensus::{Refusal, RequestId, Response, RoundMessage};
use zkpot_ledger::DirectRequest;
use zkpot_ledger::testing::TestConsortium;

use crate::bank::Bank;
use crate::cluster::{Cluster, INVALID_PROOF, ROUND_DURATION, milliseconds, seconds};

const BANK_COUNT: usize = 40;
const SEALED: Response = Response::Refused(Refusal::Sealed { round: 1 });

/// Starts four validators, 80 ms of round trip apart, and runs until 1 s before the deadline.
fn start_cluster(bank_count: usize) -> Cluster {
    let mut cluster = Cluster::start_with(TestConsortium::new(1, 4, bank_count), milliseconds(40));
    cluster.run_to(ROUND_DURATION - seconds(1));
    cluster
}

/// Makes the validators of `indexes` take `backlog` for the proofs of all banks.
fn set_backlog(cluster: &mut Cluster, indexes: &[usize], backlog: Duration) {
    for index in indexes {
        cluster.nodes[*index].verification_cost = backlog / BANK_COUNT as u32;
    }
}

fn send_through_one_gateway(cluster: &mut Cluster) -> Vec<RequestId> {
    (0..BANK_COUNT).map(|index| cluster.send(0, &cluster.sign_submission(index, 1))).collect()
}

#[test]
fn a_backlog_beyond_the_drain_timeout_costs_no_receipt() {
    for (slow_indexes, stopped_index) in
        [(&[0, 1, 2, 3][..], None), (&[2], Some(3)), (&[2, 3], None)]
    {
        let mut cluster = start_cluster(BANK_COUNT);
        stopped_index.into_iter().for_each(|index| cluster.stop(index));
        set_backlog(&mut cluster, slow_indexes, seconds(25));
        for request_id in send_through_one_gateway(&mut cluster) {
            let response = cluster.wait_for_response(request_id);
            assert!(matches!(response, Response::Saved(_)), "{slow_indexes:?}: {response:?}");
        }
        assert_eq!(cluster.wait_for_report(1, seconds(1)).len(), BANK_COUNT);
    }
}

#[test]
fn standbys_that_are_forwarded_long_after_the_deadline_are_recorded() {
    let backlog = seconds(25);
    for stopped_index in [Some(3), None] {
        let mut cluster = start_cluster(BANK_COUNT);
        stopped_index.into_iter().for_each(|index| cluster.stop(index));
        set_backlog(&mut cluster, &[0], backlog);
        for index in 0..BANK_COUNT {
            Bank::new(cluster.sign_submission(index, 1)).send_standbys(&mut cluster, [0]);
        }
        assert_eq!(cluster.wait_for_report(1, backlog + seconds(1)).len(), BANK_COUNT);
    }
}

#[test]
fn after_half_a_round_the_remaining_attempts_are_refused_as_sealed() {
    let mut cluster = start_cluster(BANK_COUNT);
    set_backlog(&mut cluster, &[0, 1, 2, 3], seconds(40));
    let request_ids = send_through_one_gateway(&mut cluster);
    assert_eq!(cluster.wait_for_report(1, seconds(32)).len(), 30);
    assert!(request_ids[30..].iter().all(|id| cluster.wait_for_response(*id) == SEALED));
}

#[test]
fn demoted_proofs_and_a_stuck_verifier_do_not_extend_the_round() {
    for (is_demoted, backlog) in [(true, seconds(25)), (false, seconds(3_600))] {
        let mut cluster = start_cluster(BANK_COUNT);
        for index in (0..BANK_COUNT).filter(|_| is_demoted) {
            cluster.send(0, &cluster.consortium.sign_submission(index, 1, 99, INVALID_PROOF));
        }
        cluster.run_for(milliseconds(100));
        set_backlog(&mut cluster, &[0, 1, 2, 3], backlog);
        let request_ids = send_through_one_gateway(&mut cluster);
        cluster.run_until(seconds(13), |cluster| cluster.get_status(0).final_round == 1);
        assert_eq!(cluster.wait_for_response(request_ids[BANK_COUNT - 1]), SEALED);
    }
}

#[test]
fn standbys_at_every_validator_are_forwarded_less_than_twice_each() {
    let bank_count = 500;
    let mut cluster = start_cluster(bank_count);
    let message_count =
        cluster.count_messages(|message| matches!(message, RoundMessage::ShortAttempt(..)));
    for index in 0..bank_count {
        Bank::new(cluster.sign_submission(index, 1)).send_standbys(&mut cluster, 0..4);
    }
    assert_eq!(cluster.wait_for_report(1, seconds(3)).len(), bank_count);
    assert!(message_count.get() / 3 < 2 * bank_count, "{message_count:?}");
}

/// Returns how many standbys five validators forward for 400 banks that send at `start`, if one
/// validator delays their certificates by up to 2 s.
fn count_forwards_for_live_banks(start: Duration) -> usize {
    let bank_count = 400;
    let mut cluster = Cluster::start_with(TestConsortium::new(1, 7, bank_count), milliseconds(40));
    (5..7).for_each(|index| cluster.stop(index));
    cluster.run_to(start);
    cluster.nodes[4].verification_cost = milliseconds(5);
    let message_count =
        cluster.count_messages(|message| matches!(message, RoundMessage::ShortAttempt(..)));
    let banks: Vec<_> =
        (0..bank_count).map(|index| Bank::new(cluster.sign_submission(index, 1))).collect();
    let requests: Vec<_> =
        banks.iter().map(|bank| bank.send_standbys(&mut cluster, 0..5)).collect();
    for (bank, request_ids) in banks.iter().zip(requests) {
        let admission = bank.build_admission(&mut cluster, request_ids);
        for index in 0..5 {
            cluster.send_request(index, DirectRequest::Admission(admission.clone()));
        }
    }
    message_count.get() / 4
}

#[test]
fn few_standbys_are_forwarded_while_a_slow_validator_delays_every_certificate() {
    assert_eq!(count_forwards_for_live_banks(seconds(3)), 0);
    let forward_count = count_forwards_for_live_banks(ROUND_DURATION - milliseconds(500));
    assert!(forward_count <= 5 * 16, "{forward_count}");
}
