//! The checks of signatures and certificates in a client's requests (rules A1, A6 and A7).

use zkpot_consensus::{Message, Refusal, Response, RoundMessage};
use zkpot_ledger::{DirectRequest, Progress};

use crate::bank::{Bank, count_acks, extract_vote};
use crate::cluster::{Cluster, ROUND_DURATION, milliseconds, seconds};

#[test]
fn a_request_for_another_validator_gets_no_vote() {
    let mut cluster = Cluster::start(4);
    let mut request = Bank::new(cluster.sign_submission(0, 1)).build_request(&cluster, 0);
    let response = cluster.exchange_request(1, request.clone());
    assert!(matches!(response, Response::Refused(Refusal::WrongValidator { .. })));
    if let DirectRequest::Vote(request) = &mut request {
        request.validator = cluster.get_key(1);
    }
    assert!(matches!(
        cluster.exchange_request(1, request),
        Response::Refused(Refusal::InvalidHeader(_))
    ));
}

#[test]
fn a_certificate_whose_check_ends_after_sealing_is_acked_only_if_the_manifest_lists_it() {
    let mut cluster = Cluster::start(4);
    let [listed, unlisted] = [0, 1].map(|index| {
        Bank::new(cluster.sign_submission(index, 1)).collect_votes(&mut cluster, 0..3)
    });
    count_acks(&mut cluster, &listed, 0..3);
    cluster.drop_messages(|_, _, message| {
        matches!(message, Message::Round(_, RoundMessage::Manifest(_)))
    });
    cluster.run_to(ROUND_DURATION - milliseconds(1));
    let (arrival, events) =
        cluster.check_requests(0, [listed, unlisted].map(DirectRequest::Admission));
    cluster.run_for(milliseconds(100));
    let responses = events.map(|(request_id, event)| {
        cluster.deliver_checked(0, arrival, event);
        cluster.wait_for_response(request_id)
    });
    assert!(matches!(responses, [Response::Progress(Progress::Ack { .. }), Response::Unknown]));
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
    for ((request_id, event), is_invalid) in events.into_iter().zip([false, true, false, true]) {
        assert_eq!(event.is_invalid(), is_invalid);
        cluster.deliver_checked(0, arrival, event);
        let response = cluster.wait_for_response(request_id);
        assert_eq!(
            matches!(response, Response::Refused(Refusal::InvalidCertificate(_))),
            is_invalid
        );
    }
    assert_eq!(cluster.get_status(0).active_rounds[0].admitted_count, 2);
}

#[test]
fn a_request_that_was_checked_before_its_round_opened_is_checked_again() {
    let mut cluster = Cluster::start(4);
    let bank = Bank::new(cluster.sign_submission(0, 3));
    let mut requests = [0, 0].map(|index| bank.build_request(&cluster, index));
    if let DirectRequest::Vote(request) = &mut requests[0] {
        request.nonce.0[0] ^= 1;
    }
    let (_, events) = cluster.check_requests(0, requests);
    cluster.wait_for_report(2, 2 * ROUND_DURATION);
    let [forged, valid] = events.map(|(request_id, event)| {
        cluster.deliver_checked(0, cluster.get_timestamp(0), event);
        cluster.wait_for_response(request_id)
    });
    assert!(matches!(forged, Response::Refused(Refusal::InvalidHeader(_))));
    assert!(extract_vote(&valid).is_some());
}

#[test]
fn only_the_stream_that_delivers_an_admission_is_not_told_of_it() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[3].verification_cost = seconds(5);
    let bank = Bank::new(cluster.sign_submission(0, 1));
    let request_ids = [1, 2].map(|stream_id| {
        cluster.stream_request(3, stream_id, bank.build_request(&cluster, 3), seconds(0))
    });
    let admission = bank.collect_votes(&mut cluster, 0..3);
    cluster.stream_request(3, 1, DirectRequest::Admission(admission.clone()), seconds(0));
    let expected =
        [Response::Superseded, Response::Progress(Progress::Admitted(admission.certificate))];
    let start = cluster.now;
    assert_eq!(
        (request_ids.map(|id| cluster.wait_for_response(id)), cluster.now),
        (expected, start)
    );
}

#[test]
fn an_invalid_signature_is_reported_even_if_the_header_has_another_error() {
    let mut cluster = Cluster::start(4);
    let mut transaction = cluster.sign_submission(0, 1);
    transaction.signed_header.header.chain_id.0[0] ^= 1;
    let request = Bank::new(transaction).build_request(&cluster, 0);
    let (_, [(_, event)]) = cluster.check_requests(0, [request]);
    assert!(event.is_invalid());
}
