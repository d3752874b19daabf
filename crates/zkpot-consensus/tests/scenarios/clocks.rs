//! Wrong wall clocks (rules S1 and W1).

use std::ops::Range;
use std::time::Duration;

use zkpot_consensus::{Message, Refusal, Response};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{DirectRequest, TransactionId};

use crate::bank::{Bank, count_acks, extract_vote};
use crate::cluster::{Cluster, INVALID_PROOF, ROUND_DURATION, milliseconds, seconds};

const HOUR_MS: i64 = 3_600_000;

fn set_offsets(cluster: &mut Cluster, indexes: Range<usize>, offset_ms: i64) {
    cluster.nodes[indexes].iter_mut().for_each(|node| node.clock_offset_ms = offset_ms);
}

/// Checks that `round` becomes final just after its deadline, and not before.
#[track_caller]
fn assert_final_on_schedule(cluster: &mut Cluster, round: u32) {
    cluster.run_to(round * ROUND_DURATION - milliseconds(1));
    assert_eq!(cluster.get_status(3).final_round, u64::from(round) - 1);
    cluster.wait_for_report(round.into(), milliseconds(300));
}

#[test]
fn a_short_forward_jump_on_any_number_of_validators_closes_and_refuses_nothing() {
    for count in 1..=4 {
        let mut cluster = Cluster::start(4);
        cluster.run_for(seconds(10));
        save_during_jump(&mut cluster, 0..count, HOUR_MS, milliseconds(4_900));
        assert_final_on_schedule(&mut cluster, 1);
    }
}

/// Obtains a receipt for a submission that is sent `delay` into a jump of 4,950 ms.
#[track_caller]
fn save_during_jump(
    cluster: &mut Cluster,
    indexes: Range<usize>,
    offset_ms: i64,
    delay: Duration,
) -> TransactionId {
    let bank = Bank::new(cluster.sign_submission(0, 1));
    set_offsets(cluster, indexes.clone(), offset_ms);
    cluster.run_for(delay);
    let request_ids = bank.send_requests(cluster, 0..4);
    cluster.run_for(milliseconds(4_950) - delay);
    set_offsets(cluster, indexes, 0);
    let wait_for_vote = |id| extract_vote(&cluster.wait_for_response(id)).expect("a vote");
    let votes: Vec<_> = request_ids.into_iter().map(wait_for_vote).collect();
    let admission = bank.build_admission(&cluster.get_committee(1), votes).unwrap();
    assert_eq!(count_acks(cluster, &admission, 0..4), 4);
    bank.id
}

#[test]
fn a_round_waits_for_a_request_that_arrived_during_a_short_jump_across_its_deadline() {
    for (count, offset_ms) in [(2, 30_000), (4, 30_000), (2, HOUR_MS), (4, HOUR_MS)] {
        let mut cluster = Cluster::start(4);
        cluster.run_to(ROUND_DURATION - seconds(1));
        let id = save_during_jump(&mut cluster, 0..count, offset_ms, milliseconds(500));
        assert_eq!(cluster.wait_for_report(1, seconds(1)), [id]);
    }
}

#[test]
fn a_round_waits_for_such_a_request_beyond_a_short_settlement_interval() {
    for (count, offset_ms) in [(2, 30_000), (4, 30_000), (2, HOUR_MS), (4, HOUR_MS)] {
        let mut consortium = TestConsortium::new(1, 4, 4);
        consortium.settings.timing.round_duration_ms = 6_000;
        let mut cluster = Cluster::start_with(consortium, milliseconds(1));
        cluster.run_to(milliseconds(5_500));
        let id = save_during_jump(&mut cluster, 0..count, offset_ms, milliseconds(100));
        assert_eq!(cluster.wait_for_report(1, milliseconds(300)), [id]);
    }
}

#[test]
fn a_request_to_a_recovering_validator_keeps_its_arrival_unless_a_suspension_made_it_late() {
    for suspension_ms in [0, 11_000] {
        let mut cluster = Cluster::start(4);
        cluster.run_to(ROUND_DURATION - seconds(10));
        cluster.partition([0]);
        cluster.restart(0);
        set_offsets(&mut cluster, 0..1, suspension_ms);
        let transaction = cluster.sign_submission(0, 1);
        assert_eq!(cluster.request_vote(0, &transaction), Response::Refused(Refusal::Recovering));
        // The round stays unsealed.
        cluster.run_for(seconds(9));
        cluster.drop_messages(|_, _, message| matches!(message, Message::Round(..)));
        cluster.run_for(seconds(5));
        match cluster.request_vote(0, &transaction) {
            Response::Refused(Refusal::Late { .. }) if suspension_ms > 0 => {}
            response if suspension_ms == 0 && extract_vote(&response).is_some() => {}
            response => panic!("{response:?} after a suspension of {suspension_ms} ms"),
        }
    }
}

/// The monotonic clock of a suspended machine stands still, so its wall clock seems to jump.
#[test]
fn a_suspension_across_the_deadline_admits_nothing_late() {
    let late = Response::Refused(Refusal::Late { round: 1, deadline_ms: 60_000 });
    for suspension_ms in [10_000, 11_000, 42_000, 300_000] {
        let mut cluster = Cluster::start(4);
        cluster.run_to(ROUND_DURATION - seconds(10));
        set_offsets(&mut cluster, 0..4, suspension_ms);
        // The longest jump also dates the start after the deadline (rule R9).
        let expected =
            if suspension_ms < 60_000 { &late } else { &Response::Refused(Refusal::Recovering) };
        for id in Bank::new(cluster.sign_submission(0, 1)).send_requests(&mut cluster, 0..4) {
            assert_eq!(&cluster.wait_for_response(id), expected, "{suspension_ms}");
        }
        assert_eq!(cluster.wait_for_report(1, seconds(1)), []);
    }
}

#[test]
fn a_suspension_across_a_deadline_refuses_nothing_of_the_next_round() {
    let mut cluster = Cluster::start(4);
    cluster.wait_for_report(1, ROUND_DURATION);
    cluster.run_to(ROUND_DURATION + seconds(10));
    // The validators resume 2 s before the deadline of round 3.
    set_offsets(&mut cluster, 0..4, 108_000);
    let id = cluster.save(&cluster.sign_submission(0, 3));
    assert_eq!(cluster.wait_for_report(3, seconds(1)), [id]);
}

#[test]
fn a_round_that_opened_during_a_longer_suspension_is_refused_as_recovering() {
    let mut cluster = Cluster::start(4);
    set_offsets(&mut cluster, 0..4, 150_000);
    for (round, expected) in [(3, Refusal::Recovering), (4, Refusal::RoundNotOpen { round: 4 })] {
        let transaction = cluster.sign_submission(0, round);
        assert_eq!(cluster.request_vote(0, &transaction), Response::Refused(expected));
    }
}

#[test]
fn a_suspension_that_ends_before_the_deadline_delays_no_receipt() {
    let mut cluster = Cluster::start(4);
    cluster.run_to(seconds(10));
    set_offsets(&mut cluster, 0..4, 30_000);
    cluster.save(&cluster.sign_submission(0, 1));
    assert!(cluster.now < seconds(11));
}

#[test]
fn one_sender_cannot_fill_the_requests_that_wait_for_a_jump() {
    let mut cluster = Cluster::start(4);
    set_offsets(&mut cluster, 0..1, 90_000);
    let request_ids = Bank::new(cluster.sign_submission(0, 1)).send_requests(&mut cluster, [0; 20]);
    let overloaded = Response::Refused(Refusal::Overloaded);
    assert_eq!(cluster.get_response(request_ids[19]), Some(&overloaded));
    let request_ids = Bank::new(cluster.sign_submission(1, 1)).send_requests(&mut cluster, [0]);
    set_offsets(&mut cluster, 0..1, 0);
    assert!(extract_vote(&cluster.wait_for_response(request_ids[0])).is_some());
}

#[test]
fn a_quorum_that_resumes_from_memory_snapshots_acks_and_decides_nothing() {
    for has_open_votes in [false, true] {
        let mut cluster = Cluster::start(4);
        cluster.stop(3);
        cluster.run_to(ROUND_DURATION - seconds(1));
        let bank = Bank::new(cluster.sign_submission(0, 1));
        let admission = has_open_votes.then(|| bank.collect_votes(&mut cluster, 0..3));
        set_offsets(&mut cluster, 0..3, HOUR_MS);
        if let Some(admission) = admission {
            let response = cluster.exchange_request(0, DirectRequest::Admission(admission));
            assert_eq!(response, Response::Refused(Refusal::Recovering));
        }
        cluster.run_for(seconds(30));
        assert!((0..3).all(|index| cluster.get_status(index).final_round == 0));
    }
}

#[test]
fn validators_that_start_during_a_short_jump_close_nothing() {
    let mut cluster = Cluster::start(4);
    set_offsets(&mut cluster, 0..4, HOUR_MS);
    (0..4).for_each(|index| cluster.restart(index));
    cluster.run_for(milliseconds(4_900));
    set_offsets(&mut cluster, 0..4, 0);
    cluster.run_for(seconds(6));
    cluster.save(&cluster.sign_submission(0, 1));
    assert_final_on_schedule(&mut cluster, 1);
}

#[test]
fn a_lasting_jump_on_fewer_than_a_quorum_closes_nothing_early() {
    let mut cluster = Cluster::start(7);
    set_offsets(&mut cluster, 0..4, HOUR_MS);
    (1..=3).for_each(|round| assert_final_on_schedule(&mut cluster, round));
    set_offsets(&mut cluster, 0..4, 0);
    cluster.run_for(seconds(6));
    cluster.save(&cluster.sign_submission(0, 4));
    assert_final_on_schedule(&mut cluster, 4);
}

#[test]
fn a_short_backward_jump_admits_nothing_late() {
    let mut cluster = Cluster::start(4);
    cluster.run_to(ROUND_DURATION - seconds(1));
    set_offsets(&mut cluster, 0..4, -30_000);
    cluster.run_for(seconds(4));
    let late = Response::Refused(Refusal::Late { round: 1, deadline_ms: 60_000 });
    assert_eq!(cluster.request_vote(0, &cluster.sign_submission(0, 1)), late);
}

#[test]
fn a_lasting_jump_on_every_validator_is_adopted() {
    let mut cluster = Cluster::start(4);
    set_offsets(&mut cluster, 0..4, 180_000);
    cluster.run_for(seconds(6));
    assert_eq!(cluster.nodes[0].reported_round, 3);
    cluster.save(&cluster.sign_submission(0, 4));
}

#[test]
fn a_slow_clock_that_the_quorum_needs_delays_the_round_by_its_error() {
    let mut cluster = Cluster::start(4);
    cluster.stop(0);
    set_offsets(&mut cluster, 1..2, -1_900);
    cluster.run_to(ROUND_DURATION);
    cluster.wait_for_report(1, milliseconds(1_930));
}

#[test]
fn a_start_during_a_short_jump_closes_at_most_one_round_early() {
    for (restarted_indexes, offset_ms) in [(0..4, 117_000), (2..3, HOUR_MS)] {
        let mut cluster = Cluster::start(4);
        set_offsets(&mut cluster, 0..restarted_indexes.start, HOUR_MS);
        cluster.run_to(seconds(10));
        set_offsets(&mut cluster, restarted_indexes.clone(), offset_ms - 10_000);
        restarted_indexes.clone().for_each(|index| cluster.restart(index));
        cluster.run_for(seconds(4));
        set_offsets(&mut cluster, restarted_indexes, 0);
        cluster.run_for(seconds(10));
        assert!(cluster.get_status(3).final_round <= 1);
    }
}

#[test]
fn a_round_is_not_final_before_the_deadline_of_a_clock_within_the_skew() {
    let mut cluster = Cluster::start(4);
    set_offsets(&mut cluster, 0..3, 1_900);
    cluster.run_to(ROUND_DURATION - milliseconds(100));
    let transaction = cluster.consortium.sign_submission(0, 1, 50, INVALID_PROOF);
    assert_eq!(cluster.request_vote(3, &transaction), Response::Refused(Refusal::InvalidProof));
    assert_final_on_schedule(&mut cluster, 1);
}

#[test]
fn a_validator_with_its_own_heartbeat_interval_keeps_its_quorum() {
    for interval in [milliseconds(50), seconds(1)] {
        let mut cluster = Cluster::start(4);
        cluster.parameters.heartbeat_interval = interval;
        cluster.restart(0);
        cluster.run_for(seconds(2));
        for _ in 0..100 {
            cluster.run_for(milliseconds(37));
            assert!(cluster.get_status(0).has_quorum, "{interval:?}");
        }
    }
}
