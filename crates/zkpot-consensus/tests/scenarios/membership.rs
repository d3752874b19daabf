//! Changes of the validator set (rules V1 to V3).

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use zkpot_consensus::{
    DataOrigin, Event, HistoryReader, MemoryStorage, Message, RecoveryRequest, Refusal, Response,
    RollbackSuspicion, RoundMessage, StateQuery,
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

/// Returns the replies of validator 1 to `request` from the stopped validator `sender`.
fn collect_replies(cluster: &mut Cluster, sender: usize, request: Message) -> Vec<Message> {
    let replies = Rc::new(RefCell::new(Vec::new()));
    let recorded_replies = Rc::clone(&replies);
    cluster.drop_messages(move |from, to, message| {
        if (from, to) == (1, sender) && !matches!(message, Message::Heartbeat(_)) {
            recorded_replies.borrow_mut().push(message.clone());
        }
        // The backfill of round 1 does not end.
        matches!(message, Message::Transactions(1, _))
    });
    cluster.deliver(1, Event::Message(cluster.get_key(sender), request));
    cluster.run_for(Duration::from_millis(100));
    replies.take()
}

/// The last round of validator 0 is 2.
#[test]
fn a_rebuilding_validator_serves_a_retired_one_nothing_after_two_rounds_past_its_last() {
    let mut cluster = Cluster::start(4);
    cluster.save(&cluster.sign_submission(0, 1));
    replace_validators(&mut cluster, 1);
    cluster.wait_for_report(2, 3 * ROUND_DURATION);
    cluster.stop(0);
    cluster.wait_for_report(5, 4 * ROUND_DURATION);
    cluster.drop_messages(|_, _, message| matches!(message, Message::Transactions(1, _)));
    cluster.wipe(1);
    cluster.run_for(seconds(5));
    let recorded_id = cluster.save(&cluster.sign_submission(0, 6));
    cluster.wait_for_report(6, 2 * ROUND_DURATION);
    let open_id = cluster.save(&cluster.sign_submission(0, 7));
    cluster.run_for(seconds(1));
    cluster.stop(2);
    assert_eq!(cluster.get_status(1).backfilled_round, 0);
    assert!(cluster.nodes[1].peer_keys.contains(&cluster.get_key(0)));

    let (challenge, record_hash) = ([1; 32].into(), cluster.genesis.get_hash().0.into());
    let (responder, boot_id) = (cluster.get_key(1), cluster.get_boot_id(1));
    for (sender, is_member) in [(0, false), (2, true)] {
        let requester = cluster.get_key(sender);
        for request in [
            Message::RecordRequest(5),
            Message::HistoryRequest(5, 6),
            Message::TransactionRequest(6, vec![recorded_id]),
            Message::TransactionRequest(7, vec![open_id]),
            Message::Round(7, RoundMessage::AdmissionRequest(vec![open_id])),
            Message::StateQuery(StateQuery {
                challenge,
                final_round: 0,
                record_hash,
                min_round: 1,
            }),
            Message::SnapshotRequest(1),
            Message::RecoveryRequest(RecoveryRequest { requester, boot_id, responder }),
        ] {
            let replies = collect_replies(&mut cluster, sender, request.clone());
            assert_eq!(!replies.is_empty(), is_member, "{request:?} got {replies:?}");
        }
    }
    let replies = collect_replies(&mut cluster, 0, Message::RecordRequest(1));
    let [Message::Records(records)] = &replies[..] else { panic!("{replies:?}") };
    assert!(records.iter().map(|record| record.record.header.round).eq(1..=4));
    let replies = collect_replies(&mut cluster, 0, Message::HistoryRequest(1, 4));
    assert!(matches!(replies[..], [Message::History(_)]), "{replies:?}");
}
