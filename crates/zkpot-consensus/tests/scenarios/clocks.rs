//! Wrong wall clocks (rules S1 and W1).

use std::ops::Range;

use zkpot_consensus::{Refusal, Response};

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
        set_offsets(&mut cluster, 0..count, HOUR_MS);
        cluster.run_for(milliseconds(4_900));
        cluster.save(&cluster.sign_submission(0, 1));
        set_offsets(&mut cluster, 0..count, 0);
        assert_final_on_schedule(&mut cluster, 1);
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
