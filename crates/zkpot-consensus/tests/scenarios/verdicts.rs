//! Validators whose verdicts on one proof differ (rule P2).

use zkpot_consensus::{History, Refusal, Response};

use crate::cluster::{Cluster, INVALID_PROOF, ROUND_DURATION, milliseconds, seconds};

#[test]
fn a_proof_that_fewer_than_a_quorum_accept_is_not_recorded() {
    let mut cluster = Cluster::start(31);
    cluster.nodes[..20].iter_mut().for_each(|node| node.wrong_verdict_count = usize::MAX);
    let transaction = cluster.consortium.sign_submission(0, 1, 50, INVALID_PROOF);
    let request_id = cluster.send(0, &transaction);
    assert_eq!(cluster.wait_for_report(1, 2 * ROUND_DURATION), []);
    assert!(matches!(cluster.wait_for_response(request_id), Response::Refused(_)));
}

#[test]
fn a_validator_that_rejects_an_admitted_proof_stops_reporting() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[..3].iter_mut().for_each(|node| node.wrong_verdict_count = usize::MAX);
    let id = cluster.save(0, &cluster.consortium.sign_submission(0, 1, 50, INVALID_PROOF));
    cluster.run_to(3 * ROUND_DURATION + seconds(5));
    let status = cluster.get_status(3);
    assert_eq!((status.invalid_admission, cluster.nodes[3].reported_round), (Some((1, id)), 0));
}

#[test]
fn a_restart_does_not_clear_the_stop() {
    let mut cluster = Cluster::start(4);
    cluster.nodes[..3].iter_mut().for_each(|node| node.wrong_verdict_count = usize::MAX);
    let id = cluster.save(0, &cluster.consortium.sign_submission(0, 1, 50, INVALID_PROOF));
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
    cluster.save(0, &cluster.sign_submission(0, 1));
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
    assert_eq!(cluster.submit(3, &transaction), Response::Refused(Refusal::VerifierFailed));
    let id = cluster.save(0, &transaction);
    cluster.run_for(seconds(5));
    assert_eq!(cluster.get_status(3).invalid_admission, None);
    assert!(!cluster.nodes[3].disk.has_transaction(1, id));
    cluster.nodes[3].is_verifier_working = true;
    cluster.run_until(seconds(2), |cluster| cluster.nodes[3].disk.has_transaction(1, id));
}
