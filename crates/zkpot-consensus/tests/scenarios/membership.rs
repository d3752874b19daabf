//! Changes of the validator set (rules V1 to V3).

use zkpot_consensus::{
    DataOrigin, History, MemoryStorage, Message, Refusal, Response, RollbackSuspicion,
};
use zkpot_ledger::testing::{derive_key, describe_validator};
use zkpot_ledger::{Body, Change, Edit, Round, SignedChange, Transaction};

use crate::cluster::{Cluster, ROUND_DURATION, seconds};
use crate::rollback::{assert_blocked, start_validators};

/// Has `round` admit a change of the genesis.
pub fn save_change(cluster: &mut Cluster, round: Round, edits: Vec<Edit>) {
    let change = Change { parent_hash: cluster.genesis.get_hash(), edits: edits.into() };
    let operators = &cluster.consortium.validator_keys;
    let approvals = operators.iter().map(|key| change.create_approval(key)).collect();
    let body = Body::Change(Box::new(SignedChange { change, approvals }));
    let chain_id = cluster.genesis.chain_id;
    cluster.save(&Transaction::sign(&operators[0], chain_id, round, body, Default::default()));
}

/// Starts a successor for each of the first `count` validators, and has round 1 admit the change.
fn replace_validators(cluster: &mut Cluster, count: usize) {
    let keys: Vec<_> = (0..count).map(|index| derive_key(2, "validator", index)).collect();
    let edits =
        keys.iter().enumerate().map(|(i, key)| Edit::ReplaceValidator(describe_validator(i, key)));
    save_change(cluster, 1, edits.collect());
    for key in keys {
        cluster.add_node(key);
    }
}

#[test]
fn a_new_validator_follows_the_ledger_and_signs_from_its_first_round() {
    let mut cluster = Cluster::start(4);
    replace_validators(&mut cluster, 1);
    cluster.wait_for_report(1, ROUND_DURATION + seconds(2));
    cluster.run_for(seconds(2));
    let response = cluster.request_vote(4, &cluster.sign_submission(0, 2));
    assert_eq!(response, Response::Refused(Refusal::NotMember { round: 2 }));

    cluster.wait_for_report(2, ROUND_DURATION);
    let response = cluster.request_vote(0, &cluster.sign_submission(0, 3));
    assert_eq!(response, Response::Refused(Refusal::NotMember { round: 3 }));
    cluster.stop(1);
    let id = cluster.save(&cluster.sign_submission(0, 3));
    assert_eq!(cluster.wait_for_report(3, ROUND_DURATION + seconds(1)), [id]);
}

#[test]
fn retired_validators_stay_peers_until_their_successors_hold_the_history() {
    let mut cluster = Cluster::start(4);
    let id = cluster.save(&cluster.sign_submission(0, 1));
    replace_validators(&mut cluster, 4);
    let retired_key = cluster.get_key(0);
    cluster.wait_for_report(3, 3 * ROUND_DURATION + seconds(1));
    cluster.restart(4);
    assert!(cluster.nodes[4].peer_keys.contains(&retired_key));
    cluster.run_to(4 * ROUND_DURATION + seconds(1));
    for node in &cluster.nodes[4..] {
        assert!(node.disk.read_transaction(1, id).is_some());
        assert!(!node.peer_keys.contains(&retired_key));
    }
}

#[test]
fn new_validators_that_miss_the_round_before_their_first_continue_the_ledger() {
    let mut cluster = Cluster::start(4);
    replace_validators(&mut cluster, 4);
    cluster.partition(4..8);
    start_validators(&mut cluster, 4..8, DataOrigin::Restored);
    cluster.run_to(20 * ROUND_DURATION);
    cluster.stop(0);
    cluster.heal();
    cluster.run_until(seconds(30), |cluster| cluster.nodes[4].reported_round >= 3);
}

/// The retired validators have missed round 3, so their answers cannot show that it was reported.
#[test]
fn new_validators_that_lose_their_first_record_do_not_decide_it_again() {
    let mut cluster = Cluster::start(4);
    replace_validators(&mut cluster, 4);
    cluster.wait_for_report(2, 3 * ROUND_DURATION);
    cluster.partition(4..8);
    cluster.run_until(2 * ROUND_DURATION, |cluster| cluster.nodes[7].reported_round == 3);
    (4..8).for_each(|index| cluster.stop(index));
    cluster.run_for(seconds(10));
    cluster.heal();
    // By these clocks, round 3 is still open.
    for node in &mut cluster.nodes[4..7] {
        (node.disk, node.clock_offset_ms) = (MemoryStorage::new(cluster.genesis.clone()), -30_000);
    }
    start_validators(&mut cluster, 4..7, DataOrigin::Restored);
    assert_blocked(&mut cluster, 4..7, seconds(300), RollbackSuspicion::Restored);
}

#[test]
fn a_restart_before_a_change_takes_effect_needs_only_the_quorum_of_each_round() {
    let mut cluster = Cluster::start(4);
    replace_validators(&mut cluster, 1);
    [3, 4].into_iter().for_each(|index| cluster.stop(index));
    cluster.wait_for_report(1, 2 * ROUND_DURATION);
    cluster.restart(1);
    cluster.run_for(seconds(1));
    let id = cluster.save(&cluster.sign_submission(0, 2));
    assert_eq!(cluster.wait_for_report(2, 2 * ROUND_DURATION), [id]);

    cluster
        .drop_messages(|_, to, message| to == 1 && matches!(message, Message::RecoveryAnswer(..)));
    cluster.restart(4);
    cluster.run_for(seconds(5));
    let transaction = cluster.sign_submission(0, 3);
    assert_eq!(cluster.request_vote(1, &transaction), Response::Refused(Refusal::Recovering));
    cluster.heal();
    cluster.run_for(seconds(5));
    cluster.save(&transaction);
}

/// A known issue: see `journal/bug-retired-peers-of-a-rebuild.md`.
#[test]
#[should_panic(expected = "the retired validator is a peer")]
fn a_rebuilding_validator_drops_a_retired_one_before_its_own_backfill_ends() {
    let mut cluster = Cluster::start(4);
    cluster.save(&cluster.sign_submission(0, 1));
    replace_validators(&mut cluster, 1);
    cluster.wait_for_report(2, 3 * ROUND_DURATION);
    cluster.stop(0);
    cluster.wait_for_report(5, 4 * ROUND_DURATION);
    cluster.drop_messages(|_, _, message| matches!(message, Message::Transactions(..)));
    cluster.wipe(1);
    cluster.wait_for_report(6, 2 * ROUND_DURATION);
    assert_eq!(cluster.get_status(1).backfilled_round, 0);
    assert!(
        !cluster.nodes[1].peer_keys.contains(&cluster.get_key(0)),
        "the retired validator is a peer"
    );
}
