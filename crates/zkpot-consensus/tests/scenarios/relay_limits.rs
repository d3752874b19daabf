//! What banks can make a validator relay, and hold in memory (rule A11).

use std::ops::Range;
use std::time::Duration;

use zkpot_api::ErrorCode::{MissingProof, Overloaded};
use zkpot_ledger::testing::batches::TestBatch;
use zkpot_ledger::{MAX_RELAY_PROOF_COST, RELAY_TIMEOUT, RelayPlan, Round};

use crate::batches::{get_vote, list_refusals, request_vote};
use crate::cluster::{Cluster, ROUND_DURATION, VALID_PROOF, milliseconds, seconds};
use crate::relays::{build_plan, end_relay, expect_response, send_plan};

/// Returns a batch of the submitter `index`, in which each of `banks` has a proof of `length` bytes.
fn build_batch(
    cluster: &Cluster,
    index: usize,
    banks: Range<usize>,
    round: Round,
    length: usize,
) -> TestBatch {
    let mut proof = VALID_PROOF.to_vec();
    proof.resize(length, 0);
    let sign = |bank| cluster.consortium.sign_submission(bank, round, 50, proof.clone().into());
    TestBatch::new(&cluster.consortium, index, banks.map(sign))
}

/// Returns whether validator 0 relays `plan`. Its pieces then turn out to be inconsistent.
fn is_relayed(cluster: &mut Cluster, batch: &TestBatch, plan: RelayPlan) -> bool {
    let job_count = cluster.nodes[0].relay_jobs.len();
    send_plan(cluster, 0, batch, plan);
    let is_relayed = cluster.nodes[0].relay_jobs.len() > job_count;
    if is_relayed {
        end_relay(cluster, 0, batch, 0);
    }
    let response = expect_response(cluster, milliseconds(20));
    assert!(response.is_final() && list_refusals(&response).contains(&(0, MissingProof)));
    is_relayed
}

/// Returns how many plans validator 0 relays for `banks`, each in another submitter's batch.
fn count_relays(cluster: &mut Cluster, banks: Range<usize>, round: Round, length: usize) -> usize {
    let is_accepted = |index: &usize| {
        let batch = build_batch(cluster, *index, banks.clone(), round, length);
        is_relayed(cluster, &batch, build_plan(&batch, 0))
    };
    (0..40).filter(is_accepted).count()
}

#[test]
fn a_bank_has_two_relays_of_any_valid_proof_and_at_most_nine_in_a_round() {
    let mut cluster = Cluster::start(4);
    let lengths = [5, 25_000, MAX_RELAY_PROOF_COST, 1 << 20];
    let counts =
        [0, 1, 2, 3].map(|bank| count_relays(&mut cluster, bank..bank + 1, 1, lengths[bank]));
    assert_eq!(counts, [9, 5, 2, 2]);
    let batch = build_batch(&cluster, 0, 0..1, 1, 5);
    assert_eq!(get_vote(&request_vote(&mut cluster, 0, &batch)), (1, 1));
    cluster.run_to(ROUND_DURATION + seconds(1));
    assert_eq!(count_relays(&mut cluster, 0..1, 2, 5), 9);
}

#[test]
fn each_plan_of_one_batch_is_charged_once() {
    let mut cluster = Cluster::start(4);
    let batch = build_batch(&cluster, 0, 0..1, 1, MAX_RELAY_PROOF_COST);
    let results =
        [0, 0, 0, 1, 2].map(|root| is_relayed(&mut cluster, &batch, build_plan(&batch, root)));
    assert_eq!(results, [true, false, false, true, false]);
}

#[test]
fn colluding_banks_have_only_the_sum_of_their_quotas() {
    let mut cluster = Cluster::start(4);
    // Three quotas are 960 KiB, and each relay costs 32 KiB and three proofs.
    assert_eq!(count_relays(&mut cluster, 0..3, 1, 96 << 10), 3);
    assert_eq!(count_relays(&mut cluster, 1..2, 1, 5), 0);
}

#[test]
fn the_other_members_pay_for_one_without_a_quota_or_an_authorization() {
    let mut cluster = Cluster::start(4);
    assert_eq!(count_relays(&mut cluster, 1..2, 1, MAX_RELAY_PROOF_COST), 2);
    let mut batch = build_batch(&cluster, 0, 0..3, 1, 96 << 10);
    batch.members[2].authorization = None;
    assert!(is_relayed(&mut cluster, &batch, build_plan(&batch, 0)));
    assert_eq!([0, 2].map(|bank| count_relays(&mut cluster, bank..bank + 1, 1, 5)), [0, 9]);
}

#[test]
fn a_restart_restores_no_quota() {
    let mut cluster = Cluster::start(4);
    let batch = build_batch(&cluster, 0, 0..1, 1, MAX_RELAY_PROOF_COST);
    assert!(is_relayed(&mut cluster, &batch, build_plan(&batch, 1)));
    cluster.restart(0);
    cluster.run_for(seconds(2));
    assert_eq!(count_relays(&mut cluster, 0..1, 1, MAX_RELAY_PROOF_COST), 1);
}

#[test]
fn a_length_that_the_header_does_not_imply_brings_no_quota() {
    let mut cluster = Cluster::start(4);
    cluster.get_replica(0).set_proof_length_check(|_, _, length| length == 5);
    // Without the benchmark, the validator cannot tell, and charges every byte.
    assert_eq!(count_relays(&mut cluster, 0..1, 1, 200 << 10), 1);
    cluster.save(&cluster.sign_submission(9, 1));
    cluster.run_for(seconds(1));
    assert_eq!(count_relays(&mut cluster, 1..2, 1, 6), 0);
    let batch = build_batch(&cluster, 0, 2..4, 1, 5);
    for (length, expected) in [(300 << 10, false), (6, true)] {
        let plan = RelayPlan { proof_lengths: vec![5, length], ..build_plan(&batch, 0) };
        assert_eq!(is_relayed(&mut cluster, &batch, plan), expected);
    }
}

#[test]
fn decoded_proofs_of_late_requests_take_an_eighth_of_the_memory_until_their_round_is_final() {
    let mut cluster = Cluster::start(4);
    cluster.parameters.max_pending_proof_bytes = 4 << 20;
    cluster.restart(0);
    for round in [1, 2] {
        let mut batches =
            [0, 1].map(|bank| build_batch(&cluster, 0, bank..bank + 1, round, 300 << 10));
        cluster.run_to(round as u32 * ROUND_DURATION - seconds(1));
        for batch in &mut batches {
            batch.witnesses =
                [1, 2].map(|i| request_vote(&mut cluster, i, batch).vote.unwrap()).into();
        }
        cluster.run_for(seconds(2));
        for batch in &batches {
            let batch = &mut batch.clone();
            batch.witnesses.clear();
            send_plan(&mut cluster, 0, batch, build_plan(batch, 0));
            end_relay(&mut cluster, 0, batch, 1);
        }
        // The first proof stays retained in round 1, and is used in round 2.
        for (index, batch) in batches.iter().enumerate().skip(2 - round as usize) {
            send_plan(&mut cluster, 0, batch, build_plan(batch, 0));
            let response = expect_response(&mut cluster, milliseconds(20));
            assert_eq!(response.vote.is_some(), index == 0, "round {round}: {response:?}");
        }
    }
}

#[test]
fn undecoded_payloads_take_half_of_the_memory_and_lose_it_when_they_are_overdue() {
    let mut cluster = Cluster::start(4);
    cluster.parameters.max_pending_proof_bytes = 4 << 20;
    cluster.restart(0);
    cluster.run_for(seconds(2));
    let batches = [0, 1, 2, 3].map(|bank| build_batch(&cluster, 0, bank..bank + 1, 1, 1 << 20));
    for batch in &batches[..3] {
        send_plan(&mut cluster, 0, batch, build_plan(batch, 0));
    }
    assert_eq!(list_refusals(&expect_response(&mut cluster, Duration::ZERO)), [(0, Overloaded)]);
    // The peers still get its piece.
    assert_eq!((cluster.nodes[0].relay_jobs.len(), cluster.nodes[0].ended_relay_count), (3, 1));
    assert_eq!(get_vote(&request_vote(&mut cluster, 0, &batches[3])), (1, 1));
    cluster.run_for(RELAY_TIMEOUT);
    assert_eq!(cluster.nodes[0].ended_relay_count, 3);
    send_plan(&mut cluster, 0, &batches[2], build_plan(&batches[2], 1));
    end_relay(&mut cluster, 0, &batches[2], 1);
    assert_eq!(get_vote(&expect_response(&mut cluster, seconds(1))), (1, 1));
}

#[test]
fn one_plan_for_two_rounds_disables_no_timeout() {
    let mut cluster = Cluster::start(4);
    let sign = |round| cluster.consortium.sign_submission(0, round, 50, VALID_PROOF);
    let mut batch = TestBatch::new(&cluster.consortium, 0, [1, 2].map(sign));
    // The vote keeps round 1 active.
    cluster.run_to(ROUND_DURATION - milliseconds(700));
    cluster.request_vote(0, &cluster.sign_submission(2, 1));
    for round in [1, 2] {
        batch.round = round;
        send_plan(&mut cluster, 0, &batch, build_plan(&batch, 0));
        cluster.run_for(seconds(1));
    }
    cluster.run_for(seconds(15));
    assert_eq!(cluster.nodes[0].ended_relay_count, cluster.nodes[0].relay_jobs.len());
    let other_batch = build_batch(&cluster, 1, 1..2, 2, 5);
    send_plan(&mut cluster, 0, &other_batch, build_plan(&other_batch, 0));
    let response = expect_response(&mut cluster, RELAY_TIMEOUT + milliseconds(20));
    assert_eq!(list_refusals(&response), [(0, MissingProof)]);
}
