//! What a quorum of current or retired validator keys can make a client accept.

use std::sync::Arc;

use bytes::Bytes;
use zkpot_client::{ReadError, SubmitOptions, SubmitOutcome, Submitter};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{Body, Committee, Ed25519, Edit, Round};

use crate::mock::Behaviour::{Failing, Forging, Honest, Stale};
use crate::mock::{MockCluster, sign_change};
use crate::retired_keys::{FINAL_ROUND, ROTATION_ROUND, start_with_retired_keys};

#[tokio::test]
async fn no_read_returns_a_record_that_retired_keys_signed_later() {
    let cluster = start_with_retired_keys().await;
    let (consortium, records) = (cluster.get_consortium(), cluster.lock_ledger().records.clone());
    let reader = cluster.create_reader();
    assert_eq!(reader.fetch_record(1).await.unwrap().record, records[0].record);
    assert_eq!(reader.get_newest_record().unwrap().round, FINAL_ROUND);

    // Only validators 0, 1 and 5 answer, so a third of the reads start at the faulty one.
    cluster.set_behaviours(&[Honest, Honest, Failing, Failing, Failing, Honest, Failing]);
    for round in ROTATION_ROUND - 20..ROTATION_ROUND {
        let expected = &records[round as usize - 1].record;
        let forged = consortium.sign_submission(2, round, 100, Bytes::new());
        let forged_id = forged.get_header().compute_id();
        let create_reader = || cluster.create_reader();
        assert_eq!(create_reader().fetch_record(round).await.unwrap().record, *expected);
        assert_eq!(create_reader().fetch_header(round).await.unwrap().header, expected.header);
        assert_eq!(reader.wait_for_round(round).await.unwrap().header, expected.header);
        assert_eq!(create_reader().fetch_inclusion_proof(round, forged_id).await, Ok(None));
    }
}

#[tokio::test]
async fn a_wait_polls_another_validator_after_an_unlinked_header() {
    let cluster = start_with_retired_keys().await;
    let (reader, forged_round) = (cluster.create_reader(), ROTATION_ROUND - 1);
    let expected = reader.fetch_header(forged_round).await.unwrap();
    // The failed read resets the order of the validators, and the wait ranks validator 0 first.
    cluster.set_behaviours(&[Honest, Failing, Failing, Failing, Failing, Failing, Failing]);
    reader.fetch_header(forged_round).await.unwrap_err();
    reader.wait_for_round(ROTATION_ROUND).await.unwrap();

    cluster.set_behaviours(&[]);
    let timeout = std::time::Duration::from_secs(60);
    let result = tokio::time::timeout(timeout, reader.wait_for_round(forged_round)).await;
    assert_eq!(result.expect("only validator 0 is polled").unwrap().header, expected.header);
}

#[tokio::test]
async fn a_receipt_by_retired_keys_does_not_save_a_transaction() {
    let cluster = start_with_retired_keys().await;
    let (reader, consortium) = (cluster.create_reader(), cluster.get_consortium());
    reader.synchronize().await.unwrap();
    let retry_timeout = Some(std::time::Duration::ZERO);
    let options = SubmitOptions { retry_timeout, ..SubmitOptions::default() };
    // The mock validators sign a receipt for any round.
    let transaction = consortium.sign_submission(2, 5, 100, Bytes::new());
    let submitter = Submitter::new(reader.clone());
    let report = submitter.submit(&consortium.bank_keys[2], &transaction, &options).await.unwrap();
    assert!(matches!(report.outcome, SubmitOutcome::Unknown { .. }), "{report:?}");
}

#[tokio::test]
async fn retired_keys_cannot_supply_the_latest_record_while_correct_validators_are_stale() {
    let cluster = start_with_retired_keys().await;
    let reader = cluster.create_reader();
    reader.synchronize().await.unwrap();
    cluster.set_behaviours(&[Stale(9), Stale(8), Stale(8), Failing, Failing, Failing, Failing]);
    let result = reader.fetch_record(9).await;
    assert!(matches!(result, Err(ReadError::Unconfirmed { .. })), "{result:?}");
}

#[tokio::test]
async fn links_an_old_round_once_and_then_with_at_most_one_page() {
    let (cluster, directory) = (MockCluster::start(1_001).await, tempfile::tempdir().unwrap());
    (0..1_000).for_each(|_| cluster.lock_ledger().append_round(&[]));
    let count_headers = async |rounds: &[Round]| {
        let session = cluster.open_session(&directory);
        for &round in rounds {
            session.get_reader().fetch_record(round).await.unwrap();
        }
        std::mem::take(&mut cluster.lock_ledger().listed_rounds).len()
    };
    assert_eq!(count_headers(&[1_000]).await, 0);
    assert_eq!(count_headers(&[1, 2, 500]).await, 999);
    assert_eq!(count_headers(&[1, 2, 200]).await, 255);
    assert_eq!(count_headers(&[900]).await, 0);
}

#[tokio::test]
async fn a_later_process_refuses_a_history_that_a_quorum_rewrote() {
    let (cluster, directory) = (MockCluster::start(6).await, tempfile::tempdir().unwrap());
    (0..3).for_each(|_| cluster.lock_ledger().append_round(&[]));
    cluster.open_session(&directory).get_reader().fetch_record(2).await.unwrap();
    let submission = cluster.get_consortium().sign_submission(2, 1, 100, Bytes::new());
    cluster.lock_ledger().remove_rounds();
    cluster.lock_ledger().append_round(&[submission]);
    for final_round in 2..=5 {
        cluster.lock_ledger().append_round(&[]);
        let result = cluster.open_session(&directory).get_reader().fetch_final_round().await;
        let expected = final_round.min(3);
        assert!(matches!(result, Err(ReadError::Fork { round, .. }) if round == expected));
    }
}

#[tokio::test]
async fn the_manuals_remedy_for_a_fork_needs_a_restart_and_then_succeeds() {
    let (cluster, directory) = (MockCluster::start(6).await, tempfile::tempdir().unwrap());
    (0..3).for_each(|_| cluster.lock_ledger().append_round(&[]));
    let session = cluster.open_session(&directory);
    session.get_reader().fetch_record(2).await.unwrap();
    let submission = cluster.get_consortium().sign_submission(2, 1, 100, Bytes::new());
    cluster.lock_ledger().remove_rounds();
    cluster.lock_ledger().append_round(&[submission]);
    (0..3).for_each(|_| cluster.lock_ledger().append_round(&[]));
    let message = session.get_reader().fetch_final_round().await.unwrap_err().to_string();
    assert!(message.contains("two histories"), "{message}");

    for (manual, phrase) in [
        (include_str!("../../../../docs/operator.md"), "has read the abandoned history"),
        (include_str!("../../../../docs/auditor.md"), "reports `two histories`"),
    ] {
        let remedy = manual.split_once(phrase).unwrap().1.split("\n\n").next().unwrap();
        let offsets = ["stop", "`records*.zkh`", "start"].map(|step| remedy.find(step));
        assert!(offsets[0].is_some() && offsets.is_sorted(), "{remedy}");
    }
    std::fs::remove_file(session.get_state_path("records.zkh")).unwrap();
    let result = session.get_reader().fetch_final_round().await;
    assert!(matches!(result, Err(ReadError::Fork { .. })), "{result:?}");
    drop(session);
    let restarted = cluster.open_session(&directory);
    assert_eq!(restarted.get_reader().fetch_final_round().await.unwrap().value, 4);
}

#[tokio::test]
async fn the_latest_round_of_two_validators_is_provisional_and_refused_if_contradicted() {
    let cluster = MockCluster::start(2).await;
    cluster.lock_ledger().append_round(&[]);
    cluster.set_behaviours(&[Failing; 5]);
    let read = cluster.create_reader().fetch_final_round().await.unwrap();
    let expected = ReadError::Unconfirmed { answer_count: 2, validator_count: 7 };
    assert_eq!((read.value, read.require_confirmation()), (1, Err(expected)));
    cluster.set_behaviours(&[Forging; 5]);
    let result = cluster.create_reader().fetch_record(1).await;
    assert!(matches!(result, Err(ReadError::Contradicted { .. })), "{result:?}");
}

#[tokio::test]
async fn stale_validators_cannot_call_a_verified_round_unfinished() {
    let cluster = MockCluster::start(3).await;
    (0..2).for_each(|_| cluster.lock_ledger().append_round(&[]));
    let reader = cluster.create_reader();
    reader.fetch_record(1).await.unwrap();
    cluster.set_behaviours(&[Stale(1); 7]);
    assert_eq!(reader.fetch_final_round().await.unwrap().value, 1);
    assert!(matches!(reader.fetch_record(2).await, Err(ReadError::Failed { .. })));
}

#[tokio::test]
async fn a_configuration_history_of_format_1_opens_and_is_rewritten_once_it_is_approved() {
    #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
    struct Format1(Vec<zkpot_ledger::ConfigurationTransition>);
    impl FileFormat for Format1 {
        const NAME: &'static str = "configuration history";
        const MAGIC: [u8; 8] = *b"ZKPOTTRN";
        const MAX_LENGTH: u64 = 1 << 20;
    }
    let (cluster, directory) = (MockCluster::start(4).await, tempfile::tempdir().unwrap());
    let operators = &cluster.get_consortium().validator_keys;
    let edits = vec![Edit::SetMaxHiddenUnits(7)];
    let change = sign_change(&cluster.genesis, &operators[0], operators, 1, edits);
    cluster.lock_ledger().append_round(&[change]);
    let configuration = Arc::clone(cluster.lock_ledger().states[1].get_newest_configuration());
    let final_header = cluster.lock_ledger().records[0].to_final_header();
    let stored =
        Format1(vec![zkpot_ledger::ConfigurationTransition { final_header, configuration }]);
    let get_path = |name| directory.path().join(name);
    stored.write_file(&get_path("configurations.zkt"), IfExists::Fail).unwrap();
    cluster.genesis.write_file(&get_path("genesis"), IfExists::Fail).unwrap();
    std::fs::write(get_path("client.toml"), "genesis = 'genesis'\nstate_directory = '.'").unwrap();

    for unapproved_round in [Some(3), None] {
        let session = zkpot_client::Session::open(&get_path("client.toml")).unwrap();
        let chain = session.get_reader().get_chain();
        assert_eq!(*chain.get_newest(), stored.0[0].configuration);
        assert_eq!(chain.get_history().find_unapproved_round(), unapproved_round);
        session.synchronize().await.unwrap();
    }
}

/// Validator 0 shows the approved rotation in a distant round, signed by the retired keys.
fn postpone_rotation(cluster: &MockCluster) {
    let mut ledger = cluster.lock_ledger();
    let (round, genesis) = (1_000_000, &cluster.genesis);
    let mut header = ledger.records[ROTATION_ROUND as usize - 1].record.entries[0].header.clone();
    let Body::Change(signed) = &header.body else { unreachable!() };
    let child = signed.change.apply_to(genesis, round + 2).unwrap();
    header.round = 1;
    let (mut record, _) = ledger.states[0].build_record([&header]).unwrap();
    record.header.round = round;
    record.header.scheduled_configuration_hash = Some(child.get_hash());
    let committee = Committee::new(round, Arc::clone(genesis), &Ed25519);
    let record = ledger.consortium.finalize_record(&committee, record);
    ledger.rotated_keys[0] = genesis.validators[0].public_key;
    ledger.replaced_change = record.prove_applied_change();
}

#[tokio::test]
async fn a_postponed_rotation_is_not_stored() {
    let (cluster, directory) = (start_with_retired_keys().await, tempfile::tempdir().unwrap());
    postpone_rotation(&cluster);
    cluster.lock_ledger().is_first_validator_fastest = true;
    let first = cluster.open_session(&directory).synchronize().await;
    // The faulty validator is gone, and the six others are correct.
    cluster.set_behaviours(&[Failing]);
    let session = cluster.open_session(&directory);
    let result = session.get_reader().fetch_final_round().await.map(|read| read.value);
    assert_eq!(result, Ok(FINAL_ROUND), "first synchronization: {first:?}");
}

#[tokio::test]
async fn an_absent_record_does_not_confirm_a_receipt_by_keys_known_to_be_retired() {
    let cluster = start_with_retired_keys().await;
    let (reader, consortium) = (cluster.create_reader(), cluster.get_consortium());
    reader.synchronize().await.unwrap();
    cluster.lock_ledger().is_first_validator_fastest = true;
    cluster.set_behaviours(&[Stale(0), Failing, Failing, Failing, Failing, Failing, Failing]);
    let transaction = consortium.sign_submission(2, 5, 100, Bytes::new());
    let options = SubmitOptions::default();
    let submitter = Submitter::new(reader.clone());
    let report = submitter.submit(&consortium.bank_keys[2], &transaction, &options).await.unwrap();
    assert!(!matches!(report.outcome, SubmitOutcome::Saved(_)));
}
