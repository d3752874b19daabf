//! What a state directory keeps across checkpoints, key rotations, damage and concurrent processes.

use std::fs;
use std::time::Duration;

use bytes::Bytes;
use tempfile::TempDir;
use zkpot_api::ErrorCode;
use zkpot_client::{Session, SessionError, SubmitOptions, SubmitOutcome};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{Edit, Round, Transaction};

use crate::mock::Behaviour::*;
use crate::mock::{MockCluster, sign_change};

/// Finalizes two rounds, the first with a change.
fn append_change(cluster: &MockCluster) {
    let mut ledger = cluster.lock_ledger();
    let (state, operators) = (ledger.states.last().unwrap(), &ledger.consortium.validator_keys);
    let (round, edits) = (state.get_round() + 1, vec![Edit::SetMaxHiddenUnits(7)]);
    let change = sign_change(state.get_configuration(), &operators[0], operators, round, edits);
    ledger.append_round(&[change]);
    ledger.append_round(&[]);
}

fn write_checkpoint(cluster: &MockCluster, directory: &TempDir, round: usize) {
    let configuration = cluster.lock_ledger().states[round - 1].get_configuration().clone();
    configuration.write_file(&directory.path().join("checkpoint"), IfExists::Replace).unwrap();
}

fn open_with_config(directory: &TempDir, text: &str) -> Session {
    let path = directory.path().join("other.toml");
    fs::write(&path, text).unwrap();
    Session::open(&path).unwrap()
}

fn list_activation_rounds(session: &Session) -> Vec<Round> {
    let chain = session.get_reader().get_chain();
    chain.iterate_configurations().map(|configuration| configuration.activation_round).collect()
}

fn create_submission(cluster: &MockCluster, round: Round) -> Transaction {
    cluster.get_consortium().sign_submission(0, round, 90, Bytes::from_static(b"proof"))
}

async fn send_once(
    session: &Session,
    transaction: &Transaction,
) -> Result<SubmitOutcome, SessionError> {
    let (retry_timeout, timeout) = (Some(Duration::ZERO), Some(Duration::from_secs(30)));
    let options = SubmitOptions { retry_timeout, timeout };
    session.get_send_log().send_transaction(transaction, &options).await
}

#[tokio::test]
async fn a_checkpoint_erases_no_change_and_shares_the_later_ones() {
    let (cluster, directory) = (MockCluster::start(7).await, tempfile::tempdir().unwrap());
    (0..2).for_each(|_| append_change(&cluster));
    cluster.open_session(&directory).synchronize().await.unwrap();
    append_change(&cluster);
    write_checkpoint(&cluster, &directory, 5);
    let open_checkpoint = || open_with_config(&directory, "genesis = 'checkpoint'");
    open_checkpoint().synchronize().await.unwrap();
    assert_eq!(list_activation_rounds(&open_checkpoint()), [5, 7]);
    assert_eq!(list_activation_rounds(&cluster.open_session(&directory)), [1, 3, 5, 7]);
}

#[tokio::test]
async fn a_process_with_fewer_changes_erases_none() {
    let (cluster, directory) = (MockCluster::start(5).await, tempfile::tempdir().unwrap());
    (0..2).for_each(|_| append_change(&cluster));
    let stale_session = cluster.open_session(&directory);
    cluster.open_session(&directory).synchronize().await.unwrap();
    cluster.lock_ledger().records.truncate(2);
    stale_session.synchronize().await.unwrap();
    assert_eq!(list_activation_rounds(&cluster.open_session(&directory)), [1, 3, 5]);
}

#[tokio::test]
async fn another_genesis_erases_no_change_and_no_record_hash() {
    let directory = tempfile::tempdir().unwrap();
    let other = MockCluster::start_with(3, |c| c.settings.chain_id = [9; 32].into()).await;
    let clusters = [MockCluster::start(3).await, other];
    for cluster in &clusters {
        append_change(cluster);
        let session = cluster.open_session(&directory);
        session.synchronize().await.unwrap();
        session.get_reader().fetch_final_round().await.unwrap();
    }
    for session in clusters.map(|cluster| cluster.open_session(&directory)) {
        assert_eq!(list_activation_rounds(&session), [1, 3]);
        assert_eq!(session.get_reader().get_newest_record().unwrap().round, 2);
    }
}

#[tokio::test]
async fn a_checkpoint_beside_the_genesis_finds_validators_that_have_all_moved() {
    // A bound socket that does not listen refuses connections, and keeps its port from others.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let mut edits = Vec::new();
    let cluster = MockCluster::start_with(5, |consortium| {
        for (index, validator) in consortium.settings.validators.iter_mut().enumerate() {
            edits.push(Edit::ReplaceValidator(validator.clone()));
            validator.api_url = format!("http://{}/{index}", socket.local_addr().unwrap());
        }
    })
    .await;
    let (operators, directory) = (cluster.get_consortium().validator_keys, TempDir::new().unwrap());
    let change = sign_change(&cluster.genesis, &operators[0], &operators, 1, edits);
    cluster.lock_ledger().append_round(&[change]);
    cluster.lock_ledger().append_round(&[]);
    append_change(&cluster);
    cluster.open_session(&directory).synchronize().await.unwrap_err();

    write_checkpoint(&cluster, &directory, 3);
    let session = open_with_config(&directory, "genesis = 'genesis'\ncheckpoint = 'checkpoint'");
    session.synchronize().await.unwrap();
    for session in [session, cluster.open_session(&directory)] {
        assert_eq!(list_activation_rounds(&session), [1, 3, 5]);
        session.get_reader().fetch_record(1).await.unwrap();
    }
}

#[tokio::test]
async fn stores_the_configuration_of_a_receipt_while_a_later_one_is_scheduled() {
    let (cluster, directory) = (MockCluster::start(4).await, tempfile::tempdir().unwrap());
    (0..2).for_each(|_| append_change(&cluster));
    let transaction = create_submission(&cluster, 4);
    let expected = send_once(&cluster.open_session(&directory), &transaction).await.unwrap();
    assert!(matches!(expected, SubmitOutcome::Saved(_)), "{expected:?}");
    cluster.set_behaviours(&[Failing; 7]);
    assert_eq!(send_once(&cluster.open_session(&directory), &transaction).await.unwrap(), expected);
}

#[tokio::test]
async fn a_transaction_with_a_damaged_receipt_is_never_refused() {
    for is_recorded in [true, false] {
        let (cluster, directory) = (MockCluster::start(1).await, tempfile::tempdir().unwrap());
        let (session, transaction) =
            (cluster.open_session(&directory), create_submission(&cluster, 1));
        send_once(&session, &transaction).await.unwrap();
        fs::write(session.get_send_log().get_receipt_path(transaction.get_header()), "").unwrap();
        cluster.set_behaviours(&[Refusing(ErrorCode::Late); 7]);
        let result = send_once(&session, &transaction).await;
        assert!(matches!(result, Ok(SubmitOutcome::Unknown { .. })), "{result:?}");

        let recorded = Some(transaction.clone()).filter(|_| is_recorded);
        cluster.lock_ledger().append_round(recorded.as_slice());
        match send_once(&session, &transaction).await {
            Ok(SubmitOutcome::Saved(_)) if is_recorded => {}
            Err(error) if !is_recorded => assert!(error.to_string().contains(".receipt")),
            result => panic!("is_recorded is {is_recorded}, but the result is {result:?}"),
        }
    }
}

#[tokio::test]
async fn the_record_settles_a_transaction_of_a_retired_key() {
    let cluster = MockCluster::start(3).await;
    let transaction = create_submission(&cluster, 1);
    cluster.lock_ledger().append_round(std::slice::from_ref(&transaction));
    cluster.set_behaviours(&[Refusing(ErrorCode::UnknownBank); 7]);
    for key in [derive_key(9, "new", 0), cluster.get_consortium().bank_keys[0].clone()] {
        let directory = tempfile::tempdir().unwrap();
        cluster.open_session(&directory);
        key.write_file(&directory.path().join("key"), IfExists::Replace).unwrap();
        let session = open_with_config(&directory, "genesis = 'genesis'\nkey = 'key'");
        let result = send_once(&session, &transaction).await;
        assert!(matches!(result, Ok(SubmitOutcome::Saved(_))), "{result:?}");
    }
}

#[tokio::test]
async fn a_directory_that_was_moved_with_its_key_is_not_created_again() {
    let (cluster, directory) = (MockCluster::start(1).await, tempfile::tempdir().unwrap());
    let session = cluster.open_session(&directory);
    let [first, second] = [1, 2]
        .map(|score| cluster.get_consortium().sign_submission(0, 1, score, Default::default()));
    session.get_send_log().store_transaction(&first).unwrap();
    std::fs::remove_dir_all(directory.path()).unwrap();
    session.get_send_log().store_transaction(&second).unwrap_err();
    assert!(!directory.path().exists());
}

#[tokio::test]
async fn a_receipt_is_stored_although_its_configuration_cannot_be() {
    let (cluster, directory) = (MockCluster::start(3).await, tempfile::tempdir().unwrap());
    let (consortium, session) = (cluster.get_consortium(), cluster.open_session(&directory));
    let (operators, edits) =
        (&consortium.validator_keys, vec![zkpot_ledger::Edit::SetMaxHiddenUnits(8)]);
    let change = crate::mock::sign_change(&cluster.genesis, &operators[0], operators, 1, edits);
    cluster.lock_ledger().append_round(&[change]);
    std::fs::create_dir_all(session.get_chain_path("configurations.zkt")).unwrap();
    session.synchronize().await.unwrap_err();
    let (transaction, send_log) =
        (consortium.sign_submission(0, 3, 90, Default::default()), session.get_send_log());
    send_log.send_transaction(&transaction, &Default::default()).await.unwrap();
    assert!(send_log.find_receipt(transaction.get_header()).unwrap().is_some());
}
