//! The outcomes of a submission, and their durability. Timing is tested in virtual time, in
//! `src/submit/simulation.rs`.

use std::time::Duration;

use bytes::Bytes;
use zkpot_api::{AdmissionProof, ErrorCode};
use zkpot_client::{
    Answer, FailoverPolicy, SubmitError, SubmitOptions, SubmitOutcome, SubmitReport,
    TransactionKind,
};
use zkpot_ledger::{Body, BootId, Ed25519, Registration, Transaction};

use crate::mock::Behaviour::*;
use crate::mock::{MockCluster, PADDING_LENGTH};

fn create_submission(cluster: &MockCluster) -> Transaction {
    cluster.get_consortium().sign_submission(0, 1, 90, Bytes::from_static(b"proof"))
}

/// Prefers gateway 0 however slow the machine is, and does not retry.
fn create_options(allowed_gateways: &[u16]) -> SubmitOptions {
    let policy = FailoverPolicy {
        probe_interval: Duration::from_secs(4),
        retry_timeout: Some(Duration::ZERO),
        attempt_timeout: Duration::from_secs(2),
        ..FailoverPolicy::default()
    };
    SubmitOptions {
        preferred_gateway: Some(0),
        allowed_gateways: allowed_gateways.to_vec(),
        policy,
    }
}

async fn submit(cluster: &MockCluster, options: &SubmitOptions) -> SubmitReport {
    let key = &cluster.get_consortium().bank_keys[0];
    cluster.create_client().submit(key, &create_submission(cluster), options).await.unwrap()
}

#[tokio::test]
async fn signs_the_attempt_for_the_preferred_gateway_and_its_boot_id() {
    let cluster = MockCluster::start(1).await;
    let report =
        submit(&cluster, &SubmitOptions { preferred_gateway: Some(3), ..create_options(&[]) })
            .await;
    assert!(matches!(report.outcome, SubmitOutcome::Saved(_)), "{report:?}");
    assert_eq!(report.attempts[0].gateway, 3);
    let ledger = cluster.lock_ledger();
    let (_, request) = ledger.attempts.iter().find(|(gateway, _)| *gateway == 3).unwrap();
    let header = request.transaction.get_header();
    let attempt =
        request.attempt.verify(header.compute_id(), &header.sender, &Ed25519).unwrap().attempt;
    assert_eq!(attempt.gateway, cluster.genesis.validators[3].public_key);
    assert_eq!(attempt.boot_id, BootId([3; 16]));
}

#[tokio::test]
async fn passes_over_a_gateway_without_the_benchmark_only_for_a_submission() {
    let cluster = MockCluster::start(1).await;
    cluster.set_behaviours(&[LackingBenchmark]);
    let options = create_options(&[]);
    assert_ne!(submit(&cluster, &options).await.attempts[0].gateway, 0);

    let key = &cluster.get_consortium().bank_keys[0];
    let body = Body::Registration(Registration { sequence_number: 1, commitment: [1; 32].into() });
    let registration = Transaction::sign(key, cluster.genesis.chain_id, 1, body, Bytes::new());
    let report = cluster.create_client().submit(key, &registration, &options).await.unwrap();
    assert_eq!(report.attempts[0].gateway, 0);
}

#[tokio::test]
async fn abandons_an_oversized_list_of_configurations_and_is_saved() {
    let cluster = MockCluster::start(1).await;
    cluster.set_behaviours(&[Padding]);
    let report = submit(&cluster, &create_options(&[0])).await;
    assert!(matches!(report.outcome, SubmitOutcome::Saved(_)), "{report:?}");
    // The sockets buffer several MiB that the client does not read.
    let padding_length = cluster.lock_ledger().padding_length;
    assert!((1..PADDING_LENGTH / 2).contains(&padding_length), "{padding_length}");
}

#[tokio::test]
async fn is_saved_despite_two_faulty_gateways() {
    let cluster = MockCluster::start(1).await;
    let options = SubmitOptions { policy: FailoverPolicy::default(), ..create_options(&[0, 1, 2]) };
    for behaviour in [Paused, Swallowing, Forging, Substituting, Refusing(ErrorCode::InvalidProof)]
    {
        cluster.set_behaviours(&[behaviour; 2]);
        let report = submit(&cluster, &options).await;
        let saving_attempt = report.attempts.iter().find(|attempt| attempt.answer == Answer::Saved);
        assert_eq!(
            saving_attempt.map(|attempt| attempt.gateway),
            Some(2),
            "{behaviour:?}: {report:?}"
        );
    }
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
        while cluster.lock_ledger().attempts.len() < 2 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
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
        let wait_for_attempt = async {
            while cluster.lock_ledger().attempts.is_empty() {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! {
            _ = send() => {}
            () = wait_for_attempt => {}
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
