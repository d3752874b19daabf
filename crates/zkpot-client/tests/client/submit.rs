//! Submissions over HTTP, and their durability. Timing is tested in virtual time, in
//! `src/admission/tests`.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use zkpot_api::{AdmissionProof, ErrorCode};
use zkpot_client::admission::SubmissionMachine;
use zkpot_client::{SubmitError, SubmitOptions, SubmitOutcome, SubmitReport, TransactionKind};
use zkpot_ledger::{DirectRequest, Edit, Transaction};

use crate::mock::Behaviour::*;
use crate::mock::{MockCluster, PADDING_LENGTH, sign_change};

fn create_submission(cluster: &MockCluster) -> Transaction {
    cluster.get_consortium().sign_submission(0, 1, 90, Bytes::from_static(b"proof"))
}

/// Returns options without retries.
fn create_options(allowed_gateways: &[u16]) -> SubmitOptions {
    SubmitOptions {
        allowed_gateways: allowed_gateways.to_vec(),
        retry_timeout: Some(Duration::ZERO),
        timeout: Some(Duration::from_secs(2)),
        ..SubmitOptions::default()
    }
}

async fn wait_for_requests(cluster: &MockCluster, count: usize) {
    while cluster.lock_ledger().requests.len() < count {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Returns the validators that have received an admission certificate.
fn list_certificate_recipients(cluster: &MockCluster) -> BTreeSet<usize> {
    let ledger = cluster.lock_ledger();
    let admissions =
        ledger.requests.iter().filter(|(_, r)| matches!(r, DirectRequest::Admission(_)));
    admissions.map(|(index, _)| *index).collect()
}

async fn submit(cluster: &MockCluster, options: &SubmitOptions) -> SubmitReport {
    let key = &cluster.get_consortium().bank_keys[0];
    cluster.create_client().submit(key, &create_submission(cluster), options).await.unwrap()
}

#[tokio::test]
async fn abandons_an_oversized_answer_or_list_of_configurations() {
    for behaviour in [Flooding, Padding] {
        let cluster = MockCluster::start(1).await;
        // The paused validators keep the submission waiting for this one.
        cluster.set_behaviours(&[behaviour, Paused, Paused, Paused, Paused, Paused, Paused]);
        let report = submit(&cluster, &create_options(&[])).await;
        assert_eq!(report.outcome, SubmitOutcome::Unknown { refusal: None });
        // The sockets buffer several MiB that the client does not read.
        let padding_length = cluster.lock_ledger().padding_length;
        assert!(
            (1..PADDING_LENGTH / 2).contains(&padding_length),
            "{behaviour:?}: {padding_length}"
        );
    }
}

#[tokio::test]
async fn is_saved_despite_two_faulty_validators() {
    let cluster = MockCluster::start(1).await;
    let liar = Refusing(ErrorCode::InvalidProof);
    for behaviour in [Paused, Swallowing, Forging, Substituting, Flooding, Padding, liar] {
        cluster.set_behaviours(&[behaviour; 2]);
        for allowed_gateways in [vec![], vec![0, 1, 2]] {
            let options = SubmitOptions { allowed_gateways, ..SubmitOptions::default() };
            let report = submit(&cluster, &options).await;
            assert!(matches!(report.outcome, SubmitOutcome::Saved(_)), "{behaviour:?}: {report:?}");
        }
    }
}

#[tokio::test]
async fn a_stale_client_follows_the_configuration_of_a_vote_or_a_refusal() {
    for behaviour in [Honest, Refusing(ErrorCode::WrongBenchmark)] {
        let cluster = MockCluster::start(3).await;
        let (consortium, client) = (cluster.get_consortium(), cluster.create_client());
        let edits = vec![Edit::RemoveValidator { name: "validator-0".to_owned() }];
        let operators = &consortium.validator_keys;
        let change = sign_change(&cluster.genesis, &operators[0], operators, 1, edits);
        cluster.lock_ledger().append_round(&[change]);
        cluster.set_behaviours(&[behaviour; 7]);
        let transaction = consortium.sign_submission(0, 3, 90, Bytes::from_static(b"proof"));
        let options = SubmitOptions::default();
        let report = client.submit(&consortium.bank_keys[0], &transaction, &options).await.unwrap();
        assert_eq!(matches!(report.outcome, SubmitOutcome::Saved(_)), behaviour == Honest);
        assert_eq!(client.get_configuration(3).activation_round, 3);
        assert!(report.attempts.len() <= 7, "{report:?}");
    }
}

#[tokio::test]
async fn a_submission_that_stops_at_the_certificate_sends_it_to_nobody() {
    let cluster = MockCluster::start(1).await;
    let (key, transaction) = (&cluster.get_consortium().bank_keys[0], create_submission(&cluster));
    let (client, options) = (cluster.create_client(), SubmitOptions::default());
    let has_certificate = |machine: &SubmissionMachine| machine.get_certificate_time().is_some();
    let report = client.submit_until(key, &transaction, &options, has_certificate).await.unwrap();
    client.wait_for_deliveries().await;
    assert_eq!(report.outcome, SubmitOutcome::Unknown { refusal: None });
    assert_eq!(list_certificate_recipients(&cluster).len(), 0);

    client.submit(key, &transaction, &options).await.unwrap();
    assert!(list_certificate_recipients(&cluster).len() >= 5);
}

#[tokio::test]
async fn reports_unknown_if_one_attempt_has_no_valid_answer() {
    let cluster = MockCluster::start(1).await;
    for behaviour in [Swallowing, Forging, Substituting, Refusing(ErrorCode::OutcomeUnknown)] {
        cluster.set_behaviours(&[behaviour, Refusing(ErrorCode::Late)]);
        let SubmitOutcome::Unknown { refusal } =
            submit(&cluster, &create_options(&[0, 1])).await.outcome
        else {
            panic!("{behaviour:?} must leave the outcome unknown");
        };
        assert_eq!(refusal.unwrap().code, ErrorCode::Late);
    }
}

#[tokio::test]
async fn reports_the_refusal_of_the_majority_as_printable_text() {
    let cluster = MockCluster::start(1).await;
    let [lie, truth] = [ErrorCode::UnknownBank, ErrorCode::InvalidProof].map(Refusing);
    cluster.set_behaviours(&[lie, truth, truth, truth, truth, truth, truth]);
    let report = submit(&cluster, &create_options(&[])).await;
    let SubmitOutcome::Refused(error) = &report.outcome else { panic!("{report:?}") };
    assert_eq!((error.code, error.message.as_str()), (ErrorCode::InvalidProof, "mock [2J"));
    assert!(report.attempts.len() >= 3, "{report:?}");
}

#[tokio::test]
async fn retries_a_transient_refusal() {
    let cluster = MockCluster::start(1).await;
    cluster.set_behaviours(&[Refusing(ErrorCode::Overloaded)]);
    let recover = async {
        wait_for_requests(&cluster, 2).await;
        cluster.set_behaviours(&[]);
    };
    let options = SubmitOptions { allowed_gateways: vec![0], ..SubmitOptions::default() };
    let (report, ()) = tokio::join!(submit(&cluster, &options), recover);
    assert!(
        matches!(report.outcome, SubmitOutcome::Saved(_)) && report.attempts.len() > 2,
        "{report:?}"
    );
}

#[tokio::test]
async fn a_failed_connect_is_no_attempt() {
    // A bound socket that does not listen refuses connections, and keeps its port from others.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let api_url = format!("http://{}", socket.local_addr().unwrap());
    let cluster = MockCluster::start_with(1, |c| c.settings.validators[0].api_url = api_url).await;
    let report = submit(&cluster, &create_options(&[0])).await;
    assert!(matches!(report.outcome, SubmitOutcome::Unreachable(_)) && report.attempts.is_empty());
    cluster.set_behaviours(&[Honest, Refusing(ErrorCode::Late)]);
    assert!(matches!(
        submit(&cluster, &create_options(&[0, 1])).await.outcome,
        SubmitOutcome::Refused(_)
    ));
}

#[tokio::test]
async fn rejects_a_gateway_index_out_of_range() {
    let cluster = MockCluster::start(1).await;
    let (key, transaction) = (&cluster.get_consortium().bank_keys[0], create_submission(&cluster));
    let result = cluster.create_client().submit(key, &transaction, &create_options(&[7])).await;
    assert_eq!(result, Err(SubmitError::UnknownGateway { index: 7, validator_count: 7 }));
}

#[tokio::test]
async fn stores_the_transaction_and_then_needs_no_gateway_for_its_receipt() {
    let (cluster, directory) = (MockCluster::start(1).await, tempfile::tempdir().unwrap());
    let (transaction, options) = (create_submission(&cluster), create_options(&[0]));
    let session = cluster.open_session(&directory);
    let outcome = session.get_send_log().send_transaction(&transaction, &options).await.unwrap();
    assert!(matches!(outcome, SubmitOutcome::Saved(_)));

    cluster.set_behaviours(&[Refusing(ErrorCode::Late)]);
    let session = cluster.open_session(&directory);
    let stored = session.get_send_log().list_transactions(TransactionKind::Submission, 1).unwrap();
    assert_eq!(stored, [transaction]);
    assert_eq!(
        session.get_send_log().send_transaction(&stored[0], &options).await.unwrap(),
        outcome
    );
}

#[tokio::test]
async fn only_the_final_record_settles_an_attempt_of_an_earlier_process() {
    for is_recorded in [true, false] {
        let (cluster, directory) = (MockCluster::start(1).await, tempfile::tempdir().unwrap());
        let (transaction, options) = (create_submission(&cluster), create_options(&[0]));
        let send = async || {
            let session = cluster.open_session(&directory);
            session.get_send_log().send_transaction(&transaction, &options).await.unwrap()
        };
        cluster.set_behaviours(&[Swallowing]);
        tokio::select! {
            _ = send() => {}
            () = wait_for_requests(&cluster, 1) => {}
        }
        cluster.set_behaviours(&[Refusing(ErrorCode::Late)]);
        assert!(matches!(send().await, SubmitOutcome::Unknown { refusal: Some(_) }));

        cluster
            .lock_ledger()
            .append_round(Some(transaction.clone()).filter(|_| is_recorded).as_slice());
        match send().await {
            SubmitOutcome::Saved(AdmissionProof::Inclusion(_)) if is_recorded => {}
            SubmitOutcome::Refused(error) if !is_recorded => {
                assert_eq!(error.code, ErrorCode::Late)
            }
            outcome => panic!("is_recorded is {is_recorded}, but the outcome is {outcome:?}"),
        }
    }
}

#[tokio::test]
async fn a_call_that_sent_nothing_leaves_no_unanswered_attempt() {
    let (cluster, directory) = (MockCluster::start(1).await, tempfile::tempdir().unwrap());
    let (session, transaction) = (cluster.open_session(&directory), create_submission(&cluster));
    session.get_send_log().send_transaction(&transaction, &create_options(&[7])).await.unwrap_err();
    cluster.set_behaviours(&[Refusing(ErrorCode::Late)]);
    let outcome =
        session.get_send_log().send_transaction(&transaction, &create_options(&[0])).await;
    assert!(matches!(outcome, Ok(SubmitOutcome::Refused(_))), "{outcome:?}");
}
