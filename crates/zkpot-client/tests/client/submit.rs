//! Submissions over HTTP, and their durability. Timing is tested in virtual time, in
//! `zkpot-submission`.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use zkpot_api::{AdmissionProof, ErrorCode};
use zkpot_client::{
    SubmissionMachine, SubmitOptions, SubmitOutcome, SubmitReport, Submitter, TransactionKind,
};
use zkpot_ledger::{DirectRequest, Edit, Transaction};

use crate::mock::Behaviour::*;
use crate::mock::{MockCluster, PADDING_LENGTH, sign_change};

fn create_submission(cluster: &MockCluster) -> Transaction {
    cluster.get_consortium().sign_submission(0, 1, 90, Bytes::from_static(b"proof"))
}

/// Returns options without retries.
fn create_options() -> SubmitOptions {
    SubmitOptions { retry_timeout: Some(Duration::ZERO), timeout: Some(Duration::from_secs(2)) }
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

#[track_caller]
fn get_refusal_code(report: &SubmitReport) -> ErrorCode {
    let SubmitOutcome::Refused(error) = &report.outcome else { panic!("{report:?}") };
    error.code
}

async fn submit_transaction(cluster: &MockCluster, options: &SubmitOptions) -> SubmitReport {
    let key = &cluster.get_consortium().bank_keys[0];
    Submitter::new(cluster.create_reader())
        .submit(key, &create_submission(cluster), options)
        .await
        .unwrap()
}

#[tokio::test]
async fn abandons_an_oversized_answer_or_list_of_configurations() {
    for behaviour in [Flooding, Padding] {
        let cluster = MockCluster::start(1).await;
        // The paused validators keep the submission waiting for this one.
        cluster.set_behaviours(&[behaviour, Paused, Paused, Paused, Paused, Paused, Paused]);
        let report = submit_transaction(&cluster, &create_options()).await;
        assert_eq!(get_refusal_code(&report), ErrorCode::NoQuorum);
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
    let false_refusal = Refusing(ErrorCode::InvalidProof);
    for behaviour in [Paused, Swallowing, Forging, Substituting, Flooding, Padding, false_refusal] {
        cluster.set_behaviours(&[behaviour; 2]);
        let report = submit_transaction(&cluster, &SubmitOptions::default()).await;
        assert!(matches!(report.outcome, SubmitOutcome::Saved(_)), "{behaviour:?}: {report:?}");
    }
}

#[tokio::test]
async fn a_stale_client_follows_the_configuration_of_a_vote_or_a_refusal() {
    for behaviour in [Honest, Refusing(ErrorCode::WrongBenchmark)] {
        let cluster = MockCluster::start(3).await;
        let (consortium, reader) = (cluster.get_consortium(), cluster.create_reader());
        let edits = vec![Edit::RemoveValidator { name: "validator-0".to_owned() }];
        let operators = &consortium.validator_keys;
        let change = sign_change(&cluster.genesis, &operators[0], operators, 1, edits);
        cluster.lock_ledger().append_round(&[change]);
        cluster.set_behaviours(&[behaviour; 7]);
        let transaction = consortium.sign_submission(0, 3, 90, Bytes::from_static(b"proof"));
        let options = SubmitOptions::default();
        let submitter = Submitter::new(reader.clone());
        let report =
            submitter.submit(&consortium.bank_keys[0], &transaction, &options).await.unwrap();
        assert_eq!(matches!(report.outcome, SubmitOutcome::Saved(_)), behaviour == Honest);
        assert_eq!(reader.get_configuration(3).activation_round, 3);
        assert!(report.requests.len() <= 7, "{report:?}");
    }
}

#[tokio::test]
async fn a_submission_that_stops_at_the_certificate_sends_it_to_nobody() {
    let cluster = MockCluster::start(1).await;
    let (key, transaction) = (&cluster.get_consortium().bank_keys[0], create_submission(&cluster));
    let (submitter, options) = (Submitter::new(cluster.create_reader()), SubmitOptions::default());
    let has_certificate = |machine: &SubmissionMachine| machine.get_certificate_time(0).is_some();
    let report =
        submitter.submit_until(key, &transaction, &options, has_certificate).await.unwrap();
    submitter.wait_for_deliveries().await;
    assert_eq!(report.outcome, SubmitOutcome::Unknown { refusal: None });
    assert_eq!(list_certificate_recipients(&cluster).len(), 0);

    submitter.submit(key, &transaction, &options).await.unwrap();
    assert!(list_certificate_recipients(&cluster).len() >= 5);
}

#[tokio::test]
async fn a_request_without_a_refusal_does_not_leave_the_outcome_unknown() {
    let late = Refusing(ErrorCode::Late);
    let check_outcome = async |(rules_version, behaviour)| {
        let cluster =
            MockCluster::start_with(1, |c| c.settings.rules_version = rules_version).await;
        cluster.set_behaviours(&[behaviour, late, late, late, late, late, late]);
        match submit_transaction(&cluster, &create_options()).await.outcome {
            SubmitOutcome::Refused(error) => assert_eq!(error.code, ErrorCode::Late),
            outcome => panic!("{behaviour:?} under version {rules_version}: {outcome:?}"),
        }
    };
    let behaviours = [Swallowing, Forging, Substituting, Refusing(ErrorCode::OutcomeUnknown)];
    let cases = behaviours.into_iter().flat_map(|behaviour| [(2, behaviour), (3, behaviour)]);
    futures::future::join_all(cases.map(check_outcome)).await;
}

#[tokio::test]
async fn reports_the_refusal_of_the_majority_as_printable_text() {
    let cluster = MockCluster::start(1).await;
    let [lie, truth] = [ErrorCode::UnknownBank, ErrorCode::InvalidProof].map(Refusing);
    cluster.set_behaviours(&[lie, truth, truth, truth, truth, truth, truth]);
    let report = submit_transaction(&cluster, &create_options()).await;
    let SubmitOutcome::Refused(error) = &report.outcome else { panic!("{report:?}") };
    assert_eq!((error.code, error.message.as_str()), (ErrorCode::InvalidProof, "mock [2J"));
    assert!(report.requests.len() >= 3, "{report:?}");
}

#[tokio::test]
async fn retries_a_transient_refusal() {
    let cluster = MockCluster::start(1).await;
    cluster.set_behaviours(&[Refusing(ErrorCode::Overloaded); 7]);
    let recover = async {
        wait_for_requests(&cluster, 14).await;
        cluster.set_behaviours(&[]);
    };
    let options = SubmitOptions::default();
    let (report, ()) = tokio::join!(submit_transaction(&cluster, &options), recover);
    assert!(
        matches!(report.outcome, SubmitOutcome::Saved(_)) && report.requests.len() > 14,
        "{report:?}"
    );
}

#[tokio::test]
async fn a_call_that_reaches_no_validator_leaves_no_unanswered_attempt() {
    // A bound socket that does not listen refuses connections, and keeps its port from others.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let cluster = MockCluster::start_with(1, |consortium| {
        for (index, validator) in consortium.settings.validators.iter_mut().enumerate() {
            validator.api_url = format!("http://{}/{index}", socket.local_addr().unwrap());
        }
    })
    .await;
    let (directory, transaction) = (tempfile::tempdir().unwrap(), create_submission(&cluster));
    let session = cluster.open_session(&directory);
    let outcome = session.get_send_log().send_transaction(&transaction, &create_options()).await;
    assert!(matches!(outcome, Ok(SubmitOutcome::Unreachable(_))), "{outcome:?}");
    assert!(!session.get_send_log().is_unanswered(transaction.get_header()).unwrap());
}

#[tokio::test]
async fn stores_the_transaction_and_then_needs_no_validator_for_its_receipt() {
    let (cluster, directory) = (MockCluster::start(1).await, tempfile::tempdir().unwrap());
    let (transaction, options) = (create_submission(&cluster), create_options());
    let session = cluster.open_session(&directory);
    let outcome = session.get_send_log().send_transaction(&transaction, &options).await.unwrap();
    assert!(matches!(outcome, SubmitOutcome::Saved(_)));

    cluster.set_behaviours(&[Refusing(ErrorCode::Late); 7]);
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
        let (transaction, options) = (create_submission(&cluster), create_options());
        let send = async || {
            let session = cluster.open_session(&directory);
            session.get_send_log().send_transaction(&transaction, &options).await.unwrap()
        };
        cluster.set_behaviours(&[Swallowing; 7]);
        tokio::select! {
            _ = send() => {}
            () = wait_for_requests(&cluster, 1) => {}
        }
        cluster.set_behaviours(&[Refusing(ErrorCode::Late); 7]);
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
