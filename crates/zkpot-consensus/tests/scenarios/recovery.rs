//! Restarts, lost disks, catch-up and backfill (rules R1 to R6).

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use zkpot_consensus::{
    Ballot, BallotCertificate, DataOrigin, DurableState, Event, Heartbeat, HistoryReader, Message,
    RecoveryAnswer, RecoveryRequest, Refusal, Response, RoundMessage, SignedBallot,
};
use zkpot_ledger::{BootId, FinalRecord, Signature, TransactionId};

use crate::bank::{Bank, count_acks};
use crate::cluster::{Cluster, ROUND_DURATION, milliseconds, seconds};

/// Returns whether either stage of recovery has yet to end.
fn is_recovering(cluster: &Cluster, index: usize) -> bool {
    let status = cluster.get_status(index);
    status.is_recovering || status.is_fetching_admissions
}

fn wait_for_recovery(cluster: &mut Cluster, index: usize) {
    cluster.run_until(seconds(5), |cluster| !is_recovering(cluster, index));
}

#[test]
fn refuses_clients_until_a_quorum_has_answered() {
    let mut cluster = Cluster::start(4);
    cluster.partition([0, 1]);
    cluster.restart(0);
    cluster.run_for(seconds(5));
    let transaction = cluster.sign_submission(0, 1);
    assert_eq!(cluster.request_vote(0, &transaction), Response::Refused(Refusal::Recovering));
    cluster.heal();
    wait_for_recovery(&mut cluster, 0);
    cluster.save(&transaction);
}

#[test]
fn a_restart_of_all_validators_at_any_moment_after_the_deadline_loses_nothing() {
    for delay_ms in 0..20 {
        let mut cluster = Cluster::start(4);
        let id = cluster.save(&cluster.sign_submission(0, 1));
        cluster.run_to(ROUND_DURATION + milliseconds(delay_ms));
        (0..4).for_each(|index| cluster.stop(index));
        (1..4).for_each(|index| cluster.restart(index));
        assert_eq!(cluster.wait_for_report(1, seconds(2)), [id], "after {delay_ms} ms");
    }
}

#[test]
fn wiping_every_validator_in_turn_loses_nothing() {
    let mut cluster = Cluster::start(4);
    let id = cluster.save(&cluster.sign_submission(0, 1));
    for index in 0..4 {
        cluster.wipe(index);
        wait_for_recovery(&mut cluster, index);
    }
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [id]);
    assert!(cluster.nodes.iter().all(|node| node.disk.read_transaction(1, id).is_some()));
}

#[test]
fn a_wiped_validator_does_not_nullify_a_view_that_it_voted_to_finalize() {
    let mut cluster = Cluster::start(4);
    let ballots = Rc::new(RefCell::new(BTreeSet::new()));
    let observed_ballots = Rc::clone(&ballots);
    // Only the `Finalize` of validator 3 arrives, so the round stays open.
    cluster.drop_messages(move |from, _, message| match message {
        Message::Round(_, RoundMessage::Ballot(signed)) if from == 3 => {
            observed_ballots.borrow_mut().insert(signed.get_ballot());
            false
        }
        Message::Round(_, RoundMessage::Ballot(SignedBallot::Finalize(_))) => true,
        _ => false,
    });
    cluster.run_to(ROUND_DURATION + milliseconds(100));
    let finalize =
        ballots.take().into_iter().find(|ballot| matches!(ballot, Ballot::Finalize(0, _)));
    cluster.wipe(3);
    cluster.run_for(seconds(5));
    assert!(ballots.borrow().contains(&finalize.expect("validator 3 voted to finalize view 0")));
    assert!(!ballots.borrow().contains(&Ballot::Nullify(0)));
    cluster.heal();
    cluster.wait_for_report(1, seconds(5));
}

#[test]
fn recovers_through_a_relay_when_exactly_a_quorum_is_up_and_a_link_is_down() {
    let mut cluster = Cluster::start(4);
    // Only validator 1 will hold this admission.
    cluster.drop_messages(|_, _, message| {
        matches!(message, Message::Round(_, RoundMessage::Inventory(_)))
    });
    let admission = Bank::new(cluster.sign_submission(0, 1)).collect_votes(&mut cluster, 0..4);
    assert_eq!(count_acks(&mut cluster, &admission, [1]), 1);
    cluster.stop(3);
    cluster.drop_messages(|from, to, _| from + to == 1);
    cluster.wipe(0);
    wait_for_recovery(&mut cluster, 0);
    assert_eq!(cluster.get_status(0).active_rounds[0].admitted_count, 1);
}

#[test]
fn an_empty_validator_catches_up_and_backfills_every_proof() {
    let mut cluster = Cluster::start(4);
    let mut proofs = Vec::new();
    for round in 1..=6 {
        for bank_index in 0..[40, 0, 1][round as usize % 3] {
            proofs.push((round, cluster.save(&cluster.sign_submission(bank_index, round))));
        }
        cluster.wait_for_report(round, ROUND_DURATION + seconds(1));
    }
    cluster.wipe(3);
    wait_for_recovery(&mut cluster, 3);
    assert_eq!(cluster.nodes[3].reported_round, 6);
    cluster.run_until(seconds(1), |cluster| cluster.get_status(3).backfilled_round == 6);
    assert!(proofs.into_iter().all(|(round, id)| cluster.has_transaction(3, round, id)));
}

#[test]
fn a_validator_that_rejoins_obtains_the_open_rounds_proofs_before_the_deadline() {
    let mut cluster = Cluster::start(4);
    cluster.partition([3]);
    cluster.run_for(seconds(2));
    let id = cluster.save_at(0..3, &cluster.sign_submission(0, 1));
    cluster.heal();
    cluster.run_until(seconds(1), |cluster| cluster.has_transaction(3, 1, id));
}

#[test]
fn a_peer_that_announces_a_false_round_does_not_block_catch_up() {
    let mut cluster = Cluster::start(4);
    cluster.partition([3]);
    cluster.run_to(3 * ROUND_DURATION + seconds(1));
    cluster.stop(0);
    let heartbeat = Heartbeat {
        boot_id: BootId([99; 16]),
        sequence_number: u64::MAX,
        link_epoch: u64::MAX,
        final_round: u64::MAX,
        backfilled_round: u64::MAX,
        is_unable_to_sign: false,
        is_receiving: true,
        sent_at_us: u64::MAX,
        echo: Some((cluster.get_boot_id(3), u64::MAX)),
    };
    cluster.deliver(3, Event::Message(cluster.get_key(0), Message::Heartbeat(heartbeat)));
    cluster.heal();
    cluster.wait_for_report(3, milliseconds(500));
}

#[test]
fn rejects_a_fetched_record_that_was_altered() {
    let mut cluster = Cluster::start(4);
    cluster.partition([3]);
    cluster.save(&cluster.sign_submission(0, 1));
    cluster.run_to(ROUND_DURATION + seconds(1));
    let genuine = FinalRecord::clone(&cluster.nodes[0].disk.read_record(1).expect("it is final"));
    let alterations: [fn(&mut FinalRecord); 5] = [
        |altered| altered.record.header.proposer_order.reverse(),
        |altered| altered.record.entries.clear(),
        |altered| altered.certificate.signatures.truncate(2),
        |altered| altered.certificate.claim.view += 1,
        |_| {},
    ];
    let final_rounds = alterations.map(|alter| {
        let mut record = genuine.clone();
        alter(&mut record);
        cluster.deliver(3, Event::Message(cluster.get_key(0), Message::Records(vec![record])));
        cluster.run_for(milliseconds(10));
        cluster.get_status(3).final_round
    });
    assert_eq!(final_rounds, [0, 0, 0, 0, 1]);
}

#[test]
fn a_validator_that_misses_the_proposal_and_the_ballots_fetches_the_record() {
    let mut cluster = Cluster::start(4);
    let id = cluster.save(&cluster.sign_submission(0, 1));
    cluster.drop_messages(|_, to, message| match message {
        Message::Round(_, RoundMessage::BallotCertificate(BallotCertificate::Finalize(_))) => false,
        message => to == 3 && matches!(message, Message::Round(..)),
    });
    cluster.run_to(ROUND_DURATION);
    assert_eq!(cluster.wait_for_report(1, milliseconds(50)), [id]);
}

#[test]
fn a_faulty_relay_that_replays_answers_does_not_block_recovery() {
    let mut cluster = Cluster::start(4);
    cluster.save(&cluster.sign_submission(0, 1));
    let answers = Rc::new(RefCell::new(Vec::new()));
    let observed_answers = Rc::clone(&answers);
    // Validator 3 serves nothing but copies of the others' answers, and its first copies arrive first.
    cluster.drop_messages(move |from, to, message| match message {
        Message::RecoveryAnswer(..) if from != 3 && to == 0 => {
            let mut answers = observed_answers.borrow_mut();
            answers.push(message.clone());
            answers.len() <= 4
        }
        Message::Heartbeat(_) => false,
        _ => from == 3,
    });
    cluster.wipe(0);
    for _ in 0..10_000 {
        cluster.run_for(milliseconds(1) / 2);
        for answer in answers.borrow().clone().into_iter().rev().take(2) {
            cluster.deliver(0, Event::Message(cluster.get_key(3), answer));
        }
        if !is_recovering(&cluster, 0) {
            break;
        }
    }
    assert!(!is_recovering(&cluster, 0));
}

#[test]
fn relays_no_answer_that_is_longer_than_a_correct_one() {
    let mut cluster = Cluster::start(4);
    let relay_count = Rc::new(RefCell::new(0));
    let observed_count = Rc::clone(&relay_count);
    cluster.drop_messages(move |_, _, message| {
        *observed_count.borrow_mut() += usize::from(matches!(message, Message::RecoveryAnswer(..)));
        false
    });
    let request = RecoveryRequest {
        requester: cluster.get_key(0),
        boot_id: cluster.get_boot_id(0),
        responder: cluster.get_key(3),
    };
    let relay_counts = [1, 1_000_000u32].map(|id_count| {
        let create_id = |index: u32| {
            let mut id = TransactionId([0; 32]);
            id.0[..4].copy_from_slice(&index.to_be_bytes());
            id
        };
        let mut answer =
            RecoveryAnswer { request, final_round: 0, active_rounds: Default::default() };
        answer.active_rounds[0].candidate = Some((0..id_count).map(create_id).collect());
        let message = Message::RecoveryAnswer(answer.into(), Signature([0; 64]));
        cluster.deliver(1, Event::Message(request.responder, message));
        relay_count.take()
    });
    assert_eq!(relay_counts, [1, 0]);
}

#[test]
fn a_faulty_relay_does_not_block_recovery_while_a_link_is_down() {
    let mut cluster = Cluster::start(4);
    cluster.drop_messages(|_, _, message| {
        matches!(message, Message::Round(_, RoundMessage::Inventory(_)))
    });
    let admission = Bank::new(cluster.sign_submission(0, 1)).collect_votes(&mut cluster, 0..4);
    assert_eq!(count_acks(&mut cluster, &admission, [1]), 1);
    let answer = Rc::new(RefCell::new(None));
    let observed_answer = Rc::clone(&answer);
    // Validator 3 serves nothing but copies of the answer of validator 1, which 0 cannot reach.
    cluster.drop_messages(move |from, to, message| {
        if from == 1 && matches!(message, Message::RecoveryAnswer(..)) {
            observed_answer.replace(Some(message.clone()));
        }
        from + to == 1 || from == 3 && !matches!(message, Message::Heartbeat(_))
    });
    cluster.wipe(0);
    let end = cluster.now + seconds(20);
    cluster.one_way_delay = milliseconds(20);
    while is_recovering(&cluster, 0) {
        assert!(cluster.step(end), "validator 0 is still recovering");
        let copy = answer.borrow().clone();
        copy.into_iter()
            .for_each(|copy| cluster.deliver(0, Event::Message(cluster.get_key(3), copy)));
    }
    assert_eq!(cluster.get_status(0).active_rounds[0].admitted_count, 1);
}

#[test]
fn faulty_peers_cannot_exhaust_the_request_quota_of_their_relay() {
    let mut cluster = Cluster::start(7);
    // Validators 5 and 6 are faulty. The requests of validator 0 are lost during its first second.
    let is_link_lossy = Rc::new(RefCell::new(true));
    let (is_lossy, own_key) = (Rc::clone(&is_link_lossy), cluster.get_key(0));
    cluster.drop_messages(move |from, _, message| match message {
        Message::RecoveryRequest(request) => request.requester == own_key && *is_lossy.borrow(),
        Message::Heartbeat(_) => false,
        _ => from >= 5,
    });
    cluster.restart(0);
    let start_time = cluster.now;
    while is_recovering(&cluster, 0) {
        assert!(cluster.now < start_time + seconds(10), "validator 0 is still recovering");
        is_link_lossy.replace(cluster.now < start_time + seconds(1));
        for faulty in 5..7 {
            let (requester, boot_id) = (cluster.get_key(faulty), cluster.get_boot_id(faulty));
            let request = RecoveryRequest { requester, boot_id, responder: cluster.get_key(1) };
            cluster.deliver(0, Event::Message(requester, Message::RecoveryRequest(request)));
        }
        cluster.run_for(milliseconds(1));
    }
}

/// Expected to fail: see `journal/bug-damaged-journal.md`.
#[test]
#[should_panic(expected = "validator 3 signed conflicting ballots")]
fn a_validator_without_its_journal_does_not_contradict_a_ballot_that_no_responder_has() {
    let mut cluster = Cluster::start(4);
    let ballots = Rc::new(RefCell::new(BTreeSet::new()));
    let observed_ballots = Rc::clone(&ballots);
    // Only validator 3 sees the notarization of view 0, and its `Finalize` is lost.
    cluster.drop_messages(move |from, to, message| match message {
        Message::Round(_, RoundMessage::Ballot(signed)) => {
            observed_ballots.borrow_mut().extend((from == 3).then(|| signed.get_ballot()));
            to != 3 && !matches!(signed, SignedBallot::Nullify(_))
        }
        Message::Round(_, RoundMessage::BallotCertificate(_)) => from == 3,
        _ => false,
    });
    cluster.run_to(ROUND_DURATION + milliseconds(100));
    assert!(ballots.borrow().iter().any(|ballot| matches!(ballot, Ballot::Finalize(0, _))));
    let observed_ballots = Rc::clone(&ballots);
    cluster.drop_messages(move |from, _, message| {
        let Message::Round(_, RoundMessage::Ballot(signed)) = message else { return false };
        observed_ballots.borrow_mut().extend((from == 3).then(|| signed.get_ballot()));
        true
    });
    let state = cluster.nodes[3].disk.load_state();
    let state = DurableState { journal: Vec::new(), origin: DataOrigin::Restored, ..state };
    cluster.restart_from(3, state);
    cluster.run_for(seconds(5));
    let has_nullified = ballots.borrow().contains(&Ballot::Nullify(0));
    assert!(!has_nullified, "validator 3 signed conflicting ballots");
}
