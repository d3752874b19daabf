//! Changes of the validator set (rules V1 to V3).

use zkpot_consensus::{History, Refusal, Response};
use zkpot_ledger::testing::{derive_key, describe_validator};
use zkpot_ledger::{Body, Change, Edit, SignedChange, Transaction};

use crate::cluster::{Cluster, ROUND_DURATION, seconds};

/// Starts a successor for each of the first `count` validators, and has round 1 admit the change.
fn replace_validators(cluster: &mut Cluster, count: usize) {
    let keys: Vec<_> = (0..count).map(|index| derive_key(2, "validator", index)).collect();
    let edits =
        keys.iter().enumerate().map(|(i, key)| Edit::ReplaceValidator(describe_validator(i, key)));
    let change = Change { parent_hash: cluster.genesis.get_hash(), edits: edits.collect() };
    let operators = &cluster.consortium.validator_keys;
    let approvals = operators.iter().map(|key| change.create_approval(key)).collect();
    let body = Body::Change(Box::new(SignedChange { change, approvals }));
    let chain_id = cluster.genesis.chain_id;
    cluster.save(&Transaction::sign(&operators[0], chain_id, 1, body, Default::default()));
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
