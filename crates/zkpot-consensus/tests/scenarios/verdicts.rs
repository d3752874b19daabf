//! Validators whose verdicts on one proof differ (rule P2).

use zkpot_consensus::{Message, Refusal, Response};

use crate::bank::Bank;
use crate::cluster::{Cluster, INVALID_PROOF, ROUND_DURATION, milliseconds, seconds};

#[test]
fn a_proof_that_fewer_than_a_quorum_accept_is_not_recorded() {
    let mut cluster = Cluster::start(31);
    cluster.nodes[..20].iter_mut().for_each(|node| node.wrong_verdict_count = usize::MAX);
    let transaction = cluster.consortium.sign_submission(0, 1, 50, INVALID_PROOF);
    let (bank, committee) = (Bank::new(transaction), cluster.get_committee(1));
    let votes = bank.request_votes(&mut cluster, 0..31);
    assert_eq!(bank.build_admission(&committee, votes), None);
    assert_eq!(cluster.wait_for_report(1, 2 * ROUND_DURATION), []);
}

#[test]
fn a_validator_that_rejects_an_admitted_proof_stops_reporting() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[..3].iter_mut().for_each(|node| node.wrong_verdict_count = usize::MAX);
    let id = cluster.save(&cluster.consortium.sign_submission(0, 1, 50, INVALID_PROOF));
    cluster.run_to(3 * ROUND_DURATION + seconds(5));
    let status = cluster.get_status(3);
    assert_eq!((status.invalid_admission, cluster.nodes[3].reported_round), (Some((1, id)), 0));
}

#[test]
fn a_restart_does_not_clear_the_stop() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[..3].iter_mut().for_each(|node| node.wrong_verdict_count = usize::MAX);
    let id = cluster.save(&cluster.consortium.sign_submission(0, 1, 50, INVALID_PROOF));
    cluster.run_to(3 * ROUND_DURATION + seconds(5));
    assert_eq!(cluster.nodes[3].reported_round, 0);
    // A new process builds its table during the first verification.
    cluster.verification_time = milliseconds(100);
    cluster.restart(3);
    cluster.run_for(2 * ROUND_DURATION);
    let status = cluster.get_status(3);
    assert_eq!((status.invalid_admission, cluster.nodes[3].reported_round), (Some((1, id)), 0));
}

#[test]
fn reporting_resumes_once_a_repaired_verifier_accepts_the_proof() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[3].wrong_verdict_count = usize::MAX;
    cluster.save(&cluster.sign_submission(0, 1));
    cluster.run_to(3 * ROUND_DURATION + seconds(5));
    assert_eq!(cluster.nodes[3].reported_round, 0);
    cluster.nodes[3].wrong_verdict_count = 0;
    for _ in 0..2 {
        cluster.restart(3);
        cluster.wait_for_report(3, seconds(1));
        assert_eq!(cluster.get_status(3).invalid_admission, None);
    }
}

#[test]
fn a_failed_verifier_is_neither_an_invalid_proof_nor_a_vote() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[3].is_verifier_working = false;
    let transaction = cluster.sign_submission(0, 1);
    assert_eq!(cluster.request_vote(3, &transaction), Response::Refused(Refusal::VerifierFailed));
    let id = cluster.save(&transaction);
    cluster.run_for(seconds(5));
    assert_eq!(cluster.get_status(3).invalid_admission, None);
    assert!(!cluster.has_transaction(3, 1, id));
    cluster.nodes[3].is_verifier_working = true;
    cluster.run_until(seconds(2), |cluster| cluster.has_transaction(3, 1, id));
}

#[test]
fn a_validator_stops_reporting_and_keeps_a_proof_that_it_rejected_before_its_admission() {
    for has_admission in [true, false] {
        let mut cluster = Cluster::start(4);
        cluster.nodes[..3].iter_mut().for_each(|node| node.wrong_verdict_count = usize::MAX);
        cluster.drop_messages(move |_, to, message| match message {
            Message::Transactions(..) => true,
            Message::Round(..) => to == 3 && !has_admission,
            _ => false,
        });
        let transaction = cluster.consortium.sign_submission(0, 1, 50, INVALID_PROOF);
        assert_eq!(cluster.request_vote(3, &transaction), Response::Refused(Refusal::InvalidProof));
        let id = cluster.save_at(0..3, &transaction);
        cluster.run_to(3 * ROUND_DURATION + seconds(5));
        let status = cluster.get_status(3);
        assert_eq!((status.invalid_admission, cluster.nodes[3].reported_round), (Some((1, id)), 0));
        assert!(cluster.has_transaction(3, 1, id));
    }
}
