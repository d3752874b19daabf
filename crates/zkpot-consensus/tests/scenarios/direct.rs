//! Direct votes and acks, tokens and polls (rules A2, A6, A8, B3 and D1).

use zkpot_consensus::{Event, History, Message, Refusal, Response, RoundMessage};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{CertificateError, DirectRequest, Goal, Progress, Token};

use crate::bank::{Bank, collect_acks};
use crate::cluster::{
    Cluster, INVALID_PROOF, ROUND_DURATION, VERIFICATION_TIME, WRITE_TIME, milliseconds, seconds,
};

const LATE: Response = Response::Refused(Refusal::Late { round: 1, deadline_ms: 60_000 });
const PENDING: Response = Response::Progress(Progress::Pending);

#[test]
fn a_direct_receipt_takes_one_verification_two_writes_and_no_peer_message() {
    let mut cluster = Cluster::start_with(TestConsortium::new(1, 7, 1), milliseconds(125));
    let message_count =
        cluster.count_messages(|message| !matches!(message, RoundMessage::Inventory(_)));
    (5..7).for_each(|index| cluster.stop(index));
    let (bank, start) = (Bank::new(cluster.sign_submission(0, 1)), cluster.now);
    let admission = bank.collect_votes(&mut cluster, 0..5);
    assert!(collect_acks(&mut cluster, &admission, 0..5).is_some());
    assert_eq!(cluster.now - start, VERIFICATION_TIME + 2 * WRITE_TIME);
    cluster.run_to(ROUND_DURATION - milliseconds(1));
    assert_eq!(message_count.get(), 0);
    assert_eq!(cluster.wait_for_report(1, seconds(2)), [bank.id]);
}

#[test]
fn a_replayed_request_or_forwarded_attempt_gets_no_direct_vote() {
    let mut cluster = Cluster::start(4);
    let bank = Bank::new(cluster.sign_submission(0, 1));
    assert!(matches!(
        bank.request_vote(&mut cluster, 0),
        Response::Progress(Progress::Vote { .. })
    ));
    let request = bank.build_attempt(&cluster, 0, Goal::Vote);
    assert_eq!(cluster.exchange_request(0, request.clone()), PENDING);
    let response = cluster.exchange_request(1, request.clone());
    assert!(matches!(response, Response::Refused(Refusal::WrongGateway { .. })));

    // A peer knows the forwarded attempt, but not its token.
    let DirectRequest::Attempt { goal, attempt, transaction, .. } = request else { unreachable!() };
    cluster.restart(0);
    cluster.run_for(seconds(1));
    let request_id = cluster.send_attempt(0, attempt, &transaction);
    assert!(matches!(
        cluster.wait_for_response(request_id),
        Response::Refused(Refusal::StaleBootId { .. })
    ));
    let request = DirectRequest::Attempt { goal, token: Token([0; 32]), attempt, transaction };
    assert_eq!(cluster.exchange_request(0, request), Response::Refused(Refusal::WrongToken));
}

#[test]
fn an_invalid_proof_or_a_late_request_gets_no_direct_vote() {
    let mut cluster = Cluster::start(4);
    let bank = Bank::new(cluster.consortium.sign_submission(0, 1, 99, INVALID_PROOF));
    assert_eq!(bank.request_vote(&mut cluster, 0), Response::Refused(Refusal::InvalidProof));
    cluster.run_to(ROUND_DURATION);
    let bank = Bank::new(cluster.sign_submission(1, 1));
    (0..4).for_each(|index| assert_eq!(bank.request_vote(&mut cluster, index), LATE));
    assert_eq!(cluster.wait_for_report(1, seconds(1)), []);
}

#[test]
fn a_power_loss_right_after_the_votes_and_the_acks_loses_nothing() {
    let mut cluster = Cluster::start(4);
    let cut_power = |cluster: &mut Cluster| {
        (0..4).for_each(|index| cluster.restart(index));
        cluster.run_for(seconds(1));
    };
    let bank = Bank::new(cluster.sign_submission(0, 1));
    let admission = bank.collect_votes(&mut cluster, 0..3);
    cut_power(&mut cluster);
    assert!(cluster.nodes[..3].iter().all(|node| node.disk.has_transaction(1, bank.id)));
    assert!(collect_acks(&mut cluster, &admission, 0..3).is_some());
    cut_power(&mut cluster);
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [bank.id]);
}

#[test]
fn a_certificate_whose_check_ends_after_sealing_is_acked_only_if_the_manifest_lists_it() {
    let mut cluster = Cluster::start(4);
    let [listed, unlisted] = [0, 1].map(|index| {
        Bank::new(cluster.sign_submission(index, 1)).collect_votes(&mut cluster, 0..3)
    });
    collect_acks(&mut cluster, &listed, 0..3);
    // The restarts lose the standbys of the other transaction.
    (0..4).for_each(|index| cluster.restart(index));
    cluster.drop_messages(|_, _, message| {
        matches!(message, Message::Round(_, RoundMessage::Manifest(_)))
    });
    cluster.run_to(ROUND_DURATION - milliseconds(1));
    let requests = [listed, unlisted].map(DirectRequest::Admission);
    let (arrival, events) = cluster.check_requests(0, requests);
    cluster.run_for(milliseconds(100));
    let responses = events.map(|(request_id, event)| {
        cluster.deliver_checked(0, arrival, event);
        cluster.wait_for_response(request_id)
    });
    assert!(matches!(responses, [Response::Progress(Progress::Ack { .. }), Response::Unknown]));
}

#[test]
fn a_request_that_is_still_being_checked_delays_closing() {
    let mut cluster = Cluster::start(4);
    cluster.run_to(ROUND_DURATION - milliseconds(1));
    let bank = Bank::new(cluster.sign_submission(0, 1));
    let request = bank.build_attempt(&cluster, 0, Goal::Receipt);
    let (arrival, [(request_id, event)]) = cluster.check_requests(0, [request]);
    cluster.get_replica(0).set_request_backlog(Some(arrival));
    cluster.run_for(seconds(1));
    cluster.get_replica(0).set_request_backlog(None);
    cluster.deliver_checked(0, arrival, event);
    assert!(matches!(cluster.wait_for_response(request_id), Response::Saved(_)));
    assert_eq!(cluster.wait_for_report(1, milliseconds(50)), [bank.id]);
}

#[test]
fn an_invalid_certificate_in_a_batch_fails_alone() {
    let mut cluster = Cluster::start(4);
    let mut admissions = [0, 1, 2, 3].map(|index| {
        Bank::new(cluster.sign_submission(index, 1)).collect_votes(&mut cluster, 1..4)
    });
    admissions[1].certificate.signatures[2] = admissions[0].certificate.signatures[2];
    admissions[3].certificate = admissions[0].certificate.clone();
    let (arrival, events) = cluster.check_requests(0, admissions.map(DirectRequest::Admission));
    let refusal = Response::Refused(CertificateError::InvalidSignature.into());
    for ((request_id, event), is_invalid) in events.into_iter().zip([false, true, false, true]) {
        assert_eq!(event.is_invalid(), is_invalid);
        cluster.deliver_checked(0, arrival, event);
        assert_eq!(cluster.wait_for_response(request_id) == refusal, is_invalid);
    }
    assert_eq!(cluster.get_status(0).open_rounds[0].admitted_count, 2);
}

#[test]
fn a_request_that_was_checked_before_its_round_opened_is_checked_again() {
    let mut cluster = Cluster::start(4);
    let bank = Bank::new(cluster.sign_submission(0, 3));
    let mut requests = [0, 0].map(|index| bank.build_attempt(&cluster, index, Goal::Receipt));
    if let DirectRequest::Attempt { attempt, .. } = &mut requests[0] {
        attempt.attempt.nonce.0[0] ^= 1;
    }
    let (_, events) = cluster.check_requests(0, requests);
    cluster.wait_for_report(2, 2 * ROUND_DURATION);
    let responses = events.map(|(request_id, event)| {
        cluster.deliver_checked(0, cluster.get_timestamp(0), event);
        cluster.wait_for_response(request_id)
    });
    assert!(matches!(
        responses,
        [Response::Refused(Refusal::InvalidHeader(_)), Response::Saved(_)]
    ));
}

#[test]
fn a_gateway_that_certified_and_restarted_never_refuses_the_poll() {
    let mut cluster = Cluster::start(4);
    cluster.drop_messages(|_, _, message| {
        matches!(message, Message::Round(_, RoundMessage::Closed(_)))
    });
    cluster.run_to(ROUND_DURATION - milliseconds(100));
    let bank = Bank::new(cluster.sign_submission(0, 1));
    bank.request_vote(&mut cluster, 0);
    cluster
        .run_until(seconds(1), |cluster| cluster.get_status(0).open_rounds[0].admitted_count == 1);
    cluster.restart(0);
    for _ in 0..2 {
        assert_eq!(bank.poll_validator(&mut cluster, 0, Goal::Vote), Response::Unknown);
        cluster.run_for(seconds(1));
    }
    cluster.heal();
    assert_eq!(cluster.wait_for_report(1, seconds(1)), [bank.id]);
}

#[test]
fn an_even_split_gives_a_receipt_before_it_is_detected_and_no_quorum_afterwards() {
    let mut cluster = Cluster::start(31);
    cluster.partition(0..15);
    let [saved, one_sided, later] =
        [0, 1, 2].map(|index| Bank::new(cluster.sign_submission(index, 1)));
    let admission = saved.collect_votes(&mut cluster, 0..31);
    assert!(collect_acks(&mut cluster, &admission, 0..31).is_some());
    one_sided.send_standbys(&mut cluster, 0..15);
    cluster.run_for(seconds(3));
    let build_refusal = |actual| Response::Refused(Refusal::NoQuorum { expected: 21, actual });
    assert_eq!(later.request_vote(&mut cluster, 0), build_refusal(15));
    assert_eq!(later.request_vote(&mut cluster, 30), build_refusal(16));
    cluster.heal();
    cluster.run_for(seconds(1));
    for index in 0..15 {
        assert_eq!(one_sided.poll_validator(&mut cluster, index, Goal::Receipt), build_refusal(15));
    }
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [saved.id]);
}

#[test]
fn a_refused_token_stays_refused_while_a_new_one_is_accepted() {
    let mut cluster = Cluster::start(4);
    cluster.partition([0]);
    let bank = Bank::new(cluster.sign_submission(0, 1));
    bank.request_vote(&mut cluster, 0);
    cluster.run_for(seconds(3));
    cluster.heal();
    cluster.run_for(seconds(1));
    assert_eq!(bank.request_vote(&mut cluster, 0), Response::Refused(Refusal::ReplayedAttempt));
    let retry = Bank { retry_count: 1, ..Bank::new(bank.transaction.clone()) };
    retry.request_vote(&mut cluster, 0);
    assert!(matches!(bank.poll_validator(&mut cluster, 0, Goal::Vote), Response::Refused(_)));
    assert_eq!(retry.poll_validator(&mut cluster, 0, Goal::Vote), PENDING);
    assert!(matches!(retry.poll_validator(&mut cluster, 0, Goal::Receipt), Response::Saved(_)));
}

#[test]
fn a_validator_that_no_bank_reaches_or_that_loses_its_disk_verifies_before_the_deadline() {
    let mut cluster = Cluster::start(4);
    let bank = Bank::new(cluster.sign_submission(0, 1));
    let admission = bank.collect_votes(&mut cluster, 0..3);
    cluster.wipe(0);
    cluster.run_for(milliseconds(300));
    assert!(collect_acks(&mut cluster, &admission, 0..3).is_some());
    cluster.run_until(seconds(5), |cluster| {
        cluster.nodes.iter().all(|node| node.disk.has_transaction(1, bank.id))
    });
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [bank.id]);
}

#[test]
fn a_waiting_vote_request_is_answered_as_soon_as_the_transaction_is_admitted() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[3].verification_cost = seconds(5);
    let bank = Bank::new(cluster.sign_submission(0, 1));
    let request_ids = bank.send_standbys(&mut cluster, [3]);
    let admission = bank.collect_votes(&mut cluster, 0..3);
    let (message, start) =
        (Message::Round(1, RoundMessage::Admission(admission.clone())), cluster.now);
    cluster.deliver(3, Event::Message(cluster.get_key(0), message));
    let expected = Response::Progress(Progress::Admitted(admission.certificate));
    assert_eq!((cluster.wait_for_response(request_ids[0]), cluster.now), (expected, start));
}

#[test]
fn an_invalid_signature_is_reported_even_if_the_header_has_another_error() {
    let mut cluster = Cluster::start(4);
    let mut transaction = cluster.sign_submission(0, 1);
    transaction.signed_header.header.chain_id.0[0] ^= 1;
    let request = Bank::new(transaction).build_attempt(&cluster, 0, Goal::Vote);
    let (_, [(_, event)]) = cluster.check_requests(0, [request]);
    assert!(event.is_invalid());
}
