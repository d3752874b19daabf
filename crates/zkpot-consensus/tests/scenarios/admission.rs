//! Receipts and refusals (rules A1 to A11 and D1).

use std::cell::Cell;
use std::rc::Rc;

use zkpot_consensus::{
    DeclineReason, Event, History, Message, Priority, Refusal, Response, RoundMessage,
};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Body, Commitment, HeaderError, Registration, SignedHeader, Transaction};

use crate::cluster::{
    Cluster, INVALID_PROOF, ROUND_DURATION, VALID_PROOF, VERIFICATION_TIME, WRITE_TIME,
    milliseconds, seconds,
};

/// Submits `transaction` to validator 0, which receives a decline for `reason` from validator 3.
fn submit_with_decline(
    cluster: &mut Cluster,
    transaction: &Transaction,
    reason: DeclineReason,
) -> Response {
    let signed = cluster.sign_attempt(0, transaction);
    let request_id = cluster.send_attempt(0, signed, transaction);
    let (id, attempt_id) = (signed.attempt.transaction_id, signed.attempt.compute_id());
    let decline = Message::Round(1, RoundMessage::Decline(id, attempt_id, reason));
    cluster.deliver(0, Event::Message(cluster.get_key(3), decline));
    cluster.wait_for_response(request_id)
}

fn sign_registration(cluster: &Cluster, sequence_number: u64) -> Transaction {
    let body =
        Body::Registration(Registration { sequence_number, commitment: Commitment([3; 32]) });
    let bank = &cluster.consortium.bank_keys[0];
    Transaction::sign(bank, cluster.genesis.chain_id, 1, body, Default::default())
}

#[test]
fn a_receipt_takes_two_round_trips_one_verification_and_two_writes() {
    let round_trip = milliseconds(250);
    let mut cluster = Cluster::start_with(TestConsortium::new(1, 7, 1), round_trip / 2);
    let start = cluster.now;
    cluster.save(0, &cluster.sign_submission(0, 1));
    assert_eq!(cluster.now - start, 2 * round_trip + VERIFICATION_TIME + 2 * WRITE_TIME);
}

#[test]
fn a_single_validator_is_its_own_quorum() {
    let mut cluster = Cluster::start(1);
    let id = cluster.save(0, &cluster.sign_submission(0, 1));
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [id]);
}

#[test]
fn admits_a_registration_without_a_proof() {
    let mut cluster = Cluster::start(4);
    let id = cluster.save(0, &sign_registration(&cluster, 1));
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [id]);
}

#[test]
fn refuses_an_invalid_proof_and_still_saves_the_same_banks_valid_one() {
    let mut cluster = Cluster::start(4);
    let invalid = cluster.consortium.sign_submission(0, 1, 99, INVALID_PROOF);
    for gateway in [0, 0, 1] {
        assert_eq!(cluster.submit(gateway, &invalid), Response::Refused(Refusal::InvalidProof));
    }
    let id = cluster.save(0, &cluster.sign_submission(0, 1));
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [id]);
}

#[test]
fn refuses_a_proof_that_the_header_does_not_name() {
    let mut cluster = Cluster::start(4);
    let transaction = Transaction { proof: INVALID_PROOF, ..cluster.sign_submission(0, 1) };
    let expected = Response::Refused(HeaderError::ProofHashMismatch.into());
    assert_eq!(cluster.submit(0, &transaction), expected);
}

#[test]
fn saves_a_submission_that_arrives_just_before_the_deadline() {
    let mut cluster = Cluster::start_with(TestConsortium::new(1, 4, 2), milliseconds(125));
    cluster.run_to(ROUND_DURATION - milliseconds(1));
    let request_id = cluster.send(0, &cluster.sign_submission(0, 1));
    cluster.run_to(ROUND_DURATION);
    let late = Response::Refused(Refusal::Late { round: 1, deadline_ms: 60_000 });
    assert_eq!(cluster.submit(1, &cluster.sign_submission(1, 1)), late);
    let Response::Saved(receipt) = cluster.wait_for_response(request_id) else {
        panic!("no receipt")
    };
    assert_eq!(cluster.wait_for_report(1, seconds(2)), [receipt.claim.transaction_id]);
}

#[test]
fn refuses_a_round_that_has_not_opened() {
    let mut cluster = Cluster::start(4);
    for round in [0, 2, 3, u64::MAX] {
        let response = cluster.submit(0, &cluster.sign_submission(0, round));
        assert_eq!(response, Response::Refused(Refusal::RoundNotOpen { round }));
    }
}

#[test]
fn answers_a_resend_at_any_gateway_and_after_finality() {
    let mut cluster = Cluster::start(4);
    let transaction = cluster.sign_submission(0, 1);
    let ids = [0, 0, 1].map(|gateway| cluster.save(gateway, &transaction));
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [ids[0]]);
    assert_eq!(cluster.submit(2, &transaction), Response::RoundFinal(1));
}

#[test]
fn limits_the_transactions_of_one_bank() {
    let mut cluster = Cluster::start(4);
    let transactions: Vec<_> =
        (0..9).map(|score| cluster.consortium.sign_submission(0, 1, score, VALID_PROOF)).collect();
    for transaction in &transactions[..8] {
        cluster.save(0, transaction);
    }
    assert_eq!(cluster.submit(1, &transactions[8]), Response::Refused(Refusal::SubmissionLimit));
}

#[test]
fn a_bank_that_exhausts_its_limit_at_other_validators_does_not_delay_the_round() {
    let mut cluster = Cluster::start(4);
    for (gateway, score) in (1..3).flat_map(|gateway| (0..8).map(move |score| (gateway, score))) {
        cluster.submit(gateway, &cluster.consortium.sign_submission(0, 1, score, INVALID_PROOF));
    }
    cluster.run_to(ROUND_DURATION - milliseconds(1));
    let response = cluster.submit(0, &cluster.sign_submission(0, 1));
    assert_eq!(response, Response::Refused(Refusal::SubmissionLimit));
    assert_eq!(cluster.wait_for_report(1, milliseconds(50)), []);
}

#[test]
fn refuses_a_bank_over_its_limit_permanently_while_only_a_quorum_is_up() {
    // A demoted bank's invalid proofs count only at their gateways.
    for gateways in [1..2, 1..5] {
        let mut cluster = Cluster::start(7);
        (5..7).for_each(|index| cluster.stop(index));
        cluster.run_for(seconds(5));
        for (gateway, score) in gateways.flat_map(|index| (0..8).map(move |score| (index, score))) {
            let transaction = cluster.consortium.sign_submission(0, 1, score, INVALID_PROOF);
            cluster.submit(gateway, &transaction);
        }
        let response = cluster.submit(0, &cluster.sign_submission(0, 1));
        assert_eq!(response, Response::Refused(Refusal::SubmissionLimit));
    }
}

#[test]
fn false_declines_do_not_make_the_refusal_of_many_retries_permanent() {
    let mut cluster = Cluster::start(4);
    cluster.stop(2);
    let transaction = cluster.sign_submission(0, 1);
    cluster.drop_messages(|from, _, message| from == 3 && matches!(message, Message::Round(..)));
    cluster.run_for(seconds(5));
    for _ in 0..100 {
        let response = submit_with_decline(&mut cluster, &transaction, DeclineReason::Late);
        assert_ne!(response, Response::Refused(Refusal::SubmissionLimit));
    }
}

#[test]
fn defers_only_a_verification_that_is_pending_at_admission() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[3].has_benchmark = false;
    cluster.save(0, &cluster.sign_submission(0, 1));
    assert_eq!(cluster.deferring_indexes, [3]);
}

#[test]
fn the_minority_side_refuses_and_nothing_of_it_is_recorded() {
    let mut cluster = Cluster::start(7);
    cluster.partition([0, 1]);
    let transaction = cluster.sign_submission(0, 1);
    let attempt = cluster.sign_attempt(0, &transaction);
    let request_id = cluster.send_attempt(0, attempt, &transaction);
    cluster.run_for(seconds(1));
    assert!(!cluster.get_status(0).has_quorum);
    let no_quorum = Response::Refused(Refusal::NoQuorum { expected: 5, actual: 2 });
    assert_eq!(cluster.wait_for_response(request_id), no_quorum);
    let id = cluster.save(2, &cluster.sign_submission(1, 1));

    cluster.heal();
    cluster.run_for(seconds(1));
    let request_id = cluster.send_attempt(0, attempt, &transaction);
    assert_eq!(cluster.wait_for_response(request_id), Response::Refused(Refusal::ReplayedAttempt));
    cluster.restart(0);
    cluster.run_for(seconds(1));
    let request_id = cluster.send_attempt(0, attempt, &transaction);
    let current = cluster.get_status(0).boot_id;
    let stale = Response::Refused(Refusal::StaleBootId { current });
    assert_eq!(cluster.wait_for_response(request_id), stale);
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [id]);
}

#[test]
fn a_short_loss_of_the_quorum_refuses_nothing() {
    let mut cluster = Cluster::start(4);
    cluster.stop(3);
    cluster.partition([2]);
    cluster.run_for(milliseconds(1_200));
    let request_id = cluster.send(0, &cluster.sign_submission(0, 1));
    cluster.run_for(milliseconds(500));
    cluster.heal();
    assert!(matches!(cluster.wait_for_response(request_id), Response::Saved(_)));
}

#[test]
fn reports_an_unknown_outcome_once_a_certificate_exists() {
    let mut cluster = Cluster::start(4);
    cluster
        .drop_messages(|_, _, message| matches!(message, Message::Round(_, RoundMessage::Ack(_))));
    assert_eq!(cluster.submit(0, &cluster.sign_submission(0, 1)), Response::Unknown);
}

#[test]
fn a_write_that_never_completes_releases_no_signature() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[3].is_disk_working = false;
    let released_count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&released_count);
    cluster.drop_messages(move |from, _, message| {
        use RoundMessage::{Ack, Ballot, Manifest, Vote};
        let is_signed =
            matches!(message, Message::Round(_, Vote(_) | Ack(_) | Manifest(_) | Ballot(_)));
        counter.set(counter.get() + usize::from(from == 3 && is_signed));
        false
    });
    let transaction = cluster.sign_submission(0, 1);
    cluster.save(0, &transaction);
    cluster.save(1, &transaction);
    cluster.run_to(ROUND_DURATION + seconds(5));
    assert_eq!((cluster.nodes[0].reported_round, released_count.get()), (1, 0));
}

#[test]
fn votes_only_once_the_benchmark_is_held() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[2].has_benchmark = false;
    cluster.nodes[3].has_benchmark = false;
    let response = cluster.submit(3, &cluster.sign_submission(1, 1));
    assert_eq!(response, Response::Refused(Refusal::BenchmarkUnavailable));
    let transaction = cluster.sign_submission(0, 1);
    let request_id = cluster.send(0, &transaction);
    cluster.run_for(seconds(1));
    assert_eq!(cluster.get_status(0).open_rounds[0].admitted_count, 0);

    for index in [2, 3] {
        cluster.nodes[index].has_benchmark = true;
        cluster.deliver(index, Event::BenchmarkAvailable(cluster.genesis.schedule[0].digest));
    }
    assert!(matches!(cluster.wait_for_response(request_id), Response::Saved(_)));
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [transaction.get_header().compute_id()]);
    let refused_id = cluster.sign_submission(1, 1).get_header().compute_id();
    assert!(cluster.nodes.iter().all(|node| !node.disk.has_transaction(1, refused_id)));
}

#[test]
fn a_flood_of_proofs_leaves_capacity_for_other_banks() {
    let mut cluster = Cluster::start(1);
    cluster.parameters.max_pending_proof_bytes = 6 * INVALID_PROOF.len();
    cluster.restart(0);
    let request_ids = [0, 1, 2, 3, 4, 5].map(|score| {
        cluster.send(0, &cluster.consortium.sign_submission(0, 1, score, INVALID_PROOF))
    });
    cluster.save(0, &cluster.sign_submission(1, 1));
    assert_eq!(cluster.wait_for_response(request_ids[2]), Response::Refused(Refusal::InvalidProof));
    assert_eq!(cluster.wait_for_response(request_ids[3]), Response::Refused(Refusal::Overloaded));
}

#[test]
fn a_bank_has_one_proof_at_a_time_in_front_of_other_banks() {
    let mut cluster = Cluster::start(1);
    for score in 0..2 {
        cluster.send(0, &cluster.consortium.sign_submission(0, 1, score, VALID_PROOF));
    }
    for score in 0..2 {
        cluster.save(0, &cluster.consortium.sign_submission(1, 1, score, VALID_PROOF));
    }
    let expected = [Priority::Receipt, Priority::Demoted, Priority::Receipt, Priority::Receipt];
    assert_eq!(cluster.job_priorities, expected);
}

#[test]
fn a_demoted_proof_is_verified_before_it_is_forwarded() {
    let mut cluster = Cluster::start(4);
    cluster.submit(0, &cluster.consortium.sign_submission(0, 1, 98, INVALID_PROOF));
    cluster.run_for(seconds(1));
    let start = cluster.now;
    cluster.save(0, &cluster.sign_submission(0, 1));
    let network_time = 4 * cluster.one_way_delay;
    assert_eq!(cluster.now - start, network_time + 2 * VERIFICATION_TIME + 2 * WRITE_TIME);
    cluster.send(0, &cluster.consortium.sign_submission(0, 1, 99, INVALID_PROOF));
    for _ in 0..20 {
        cluster.run_for(milliseconds(1));
        assert_eq!(cluster.get_status(1).pending_verification_count, 0);
    }
}

#[test]
fn a_false_decline_does_not_make_an_on_time_refusal_permanent() {
    let consortium = Cluster::start(4).consortium;
    let sign_header = |bank_index, round, score| {
        consortium.sign_submission(bank_index, round, score, VALID_PROOF).signed_header
    };
    let headers: Vec<_> = (0..7).map(|score| sign_header(0, 1, score)).collect();
    let forged = SignedHeader { signature: headers[0].signature, ..sign_header(0, 1, 7) };
    // A forgery, a repetition, the declined transaction, another bank's and another round's.
    let false_headers = [
        forged,
        headers[0].clone(),
        sign_header(0, 1, 50),
        sign_header(1, 1, 7),
        sign_header(0, 2, 7),
    ];
    let false_evidence = false_headers.map(|last| [&headers[..], &[last]].concat());
    let reasons = false_evidence.into_iter().chain([headers]).map(DeclineReason::SubmissionLimit);
    for reason in reasons.chain([DeclineReason::Late]) {
        let mut cluster = Cluster::start(4);
        cluster.stop(2);
        cluster.drop_messages(|from, _, message| {
            from == 3 && matches!(message, Message::Round(_, RoundMessage::Vote(_)))
        });
        let transaction = cluster.sign_submission(0, 1);
        let expected = Response::Refused(Refusal::NoQuorum { expected: 3, actual: 2 });
        assert_eq!(submit_with_decline(&mut cluster, &transaction, reason), expected);
    }
}

#[test]
fn a_validator_whose_write_hangs_is_not_ready_and_is_suspected_until_it_completes() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[3].is_disk_working = false;
    cluster.save(0, &cluster.sign_submission(0, 1));
    let is_suspected = |cluster: &Cluster| {
        let peers = cluster.get_status(0).peers;
        peers.iter().any(|peer| peer.public_key == cluster.get_key(3) && peer.is_suspected)
    };
    cluster.run_for(seconds(9));
    assert!(cluster.get_status(3).has_quorum && !is_suspected(&cluster));
    cluster.run_for(seconds(2));
    assert!(!cluster.get_status(3).has_quorum && is_suspected(&cluster));
    cluster.nodes[3].is_disk_working = true;
    cluster.deliver(3, Event::WriteCompleted);
    cluster.run_for(seconds(1));
    assert!(cluster.get_status(3).has_quorum && !is_suspected(&cluster));
}

#[test]
fn a_refused_attempt_stays_refused_after_any_number_of_other_refusals() {
    let mut cluster = Cluster::start(1);
    let transaction = cluster.sign_submission(0, 2);
    let attempt = cluster.sign_attempt(0, &transaction);
    let request_id = cluster.send_attempt(0, attempt, &transaction);
    let not_open = Response::Refused(Refusal::RoundNotOpen { round: 2 });
    assert_eq!(cluster.wait_for_response(request_id), not_open);
    let other_transaction = cluster.sign_submission(1, 9);
    let mut other_attempt = cluster.sign_attempt(0, &other_transaction);
    for index in 0..20_000u128 {
        other_attempt.attempt.nonce.0 = index.to_be_bytes();
        cluster.send_attempt(0, other_attempt, &other_transaction);
    }
    cluster.wait_for_report(1, ROUND_DURATION);
    let request_id = cluster.send_attempt(0, attempt, &transaction);
    assert!(matches!(cluster.wait_for_response(request_id), Response::Refused(_)));
    let id = cluster.save(0, &cluster.sign_submission(1, 2));
    assert_eq!(cluster.wait_for_report(2, 2 * ROUND_DURATION), [id]);
}

#[test]
fn registrations_neither_use_up_nor_demote_a_banks_submissions() {
    let mut cluster = Cluster::start(4);
    let responses: Vec<_> =
        (0..9).map(|number| cluster.submit(0, &sign_registration(&cluster, number))).collect();
    assert!(responses[..8].iter().all(|response| matches!(response, Response::Saved(_))));
    assert_eq!(responses[8], Response::Refused(Refusal::SubmissionLimit));
    cluster.save(0, &cluster.sign_submission(0, 1));
    assert_eq!(cluster.job_priorities, [Priority::Receipt; 4]);
}

#[test]
fn a_validator_whose_ledger_lags_refuses_a_later_round_by_its_clock() {
    let mut cluster = Cluster::start(4);
    cluster.drop_messages(|_, _, message| matches!(message, Message::Round(..)));
    cluster.run_to(3 * ROUND_DURATION);
    let actual = [3, 4, 5].map(|round| cluster.submit(0, &cluster.sign_submission(0, round)));
    let late = Refusal::Late { round: 3, deadline_ms: 180_000 };
    let expected = [late, Refusal::Recovering, Refusal::RoundNotOpen { round: 5 }];
    assert_eq!(actual, expected.map(Response::Refused));
}
