//! Reads of records that are large enough to have a stored index.

use std::fs;

use bytes::Bytes;
use zkpot_api::{EntrySelection, ErrorCode, TransactionQuery};
use zkpot_client::RoundSelector;
use zkpot_ledger::{Body, LedgerState, Registration, Round, Transaction};

use super::TIMEOUT;
use super::aged_ledger::append_history;
use super::cluster::TestCluster;
use crate::ApiAccess;

const BANK_COUNT: usize = 150;

/// Starts one validator after two rounds in which each third bank registers, and the others submit.
fn start_cluster() -> TestCluster {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.set_bank_count(BANK_COUNT);
    let mut state = LedgerState::from_genesis(cluster.consortium.build_genesis());
    append_history(&cluster, 1, &mut state, 2, |TestCluster { consortium, .. }, state| {
        let sign = |bank: usize| {
            let (round, proof) = (state.get_round() + 1, Bytes::from(vec![bank as u8; 20_000]));
            let submission = consortium.sign_submission(bank, round, bank as u32 % 100, proof);
            if !bank.is_multiple_of(3) {
                return submission;
            }
            let header = submission.get_header();
            let commitment = header.get_submission().unwrap().commitment;
            let body = Body::Registration(Registration { sequence_number: round, commitment });
            Transaction::sign(
                &consortium.bank_keys[bank],
                header.chain_id,
                round,
                body,
                Bytes::new(),
            )
        };
        (0..BANK_COUNT).map(sign).collect()
    });
    cluster.start_nodes([0]);
    cluster
}

/// Compares each indexed route with the whole record of `round`.
fn check_routes(cluster: &TestCluster, round: Round) {
    let endpoint = cluster.connect_to(0);
    cluster.runtime.block_on(async {
        let final_record =
            endpoint.fetch_record(RoundSelector::Number(round), TIMEOUT).await.unwrap();
        for entry in final_record.record.entries.iter().step_by(7) {
            let id = entry.header.compute_id();
            let actual = endpoint.fetch_inclusion_proof(round, id).await;
            assert_eq!(actual.ok(), final_record.prove_inclusion(id));
        }
        for bank_id in [0, 1, 149, 150] {
            let results = endpoint.fetch_bank_results(bank_id, round..=round).await.unwrap();
            assert_eq!(results[0].header, final_record.record.header);
            results[0].check_evidence(bank_id).unwrap();
        }
        let indexes = EntrySelection::Indexes((0..BANK_COUNT).filter(|i| i % 4 > 0).collect());
        for selection in [EntrySelection::All, EntrySelection::NonSubmissions, indexes] {
            let (expected, mut actual) =
                (selection.select_entries(&final_record.record), Vec::new());
            // The proofs exceed one page.
            while actual.len() < expected.len() {
                let query = selection.build_query(actual.len()..expected.len());
                let page = endpoint.fetch_transactions(round, query).await.unwrap();
                assert!((1..90).contains(&page.len()), "{}", page.len());
                actual.extend(page.into_iter().map(|transaction| transaction.signed_header.header));
            }
            assert!(actual.iter().eq(expected.iter().map(|entry| &entry.header)), "{selection:?}");
        }
    });
}

#[test]
fn serves_the_same_answers_from_a_new_stored_damaged_or_unwritable_index() {
    let cluster = start_cluster();
    let directory = cluster.configs[0].data_directory.join("record-indexes");
    let [first_path, second_path] = ["00001", "00002"].map(|name| directory.join(name));
    [1, 2].into_iter().for_each(|round| check_routes(&cluster, round));
    let (original, write_time) =
        (fs::read(&first_path).unwrap(), || first_path.metadata()?.modified());
    let first_write_time = write_time().unwrap();
    check_routes(&cluster, 1);
    assert_eq!(write_time().unwrap(), first_write_time, "a read has built the index again");

    let mut damaged = original.clone();
    damaged[20] ^= 1;
    for content in [damaged, fs::read(&second_path).unwrap(), Vec::new()] {
        fs::write(&first_path, content).unwrap();
        check_routes(&cluster, 1);
        assert_eq!(fs::read(&first_path).unwrap(), original);
    }
    fs::remove_dir_all(&directory).unwrap();
    fs::write(&directory, "").unwrap();
    [1, 2].into_iter().for_each(|round| check_routes(&cluster, round));
}

#[test]
fn refuses_malformed_indexes_and_ends_a_page_at_the_last_entry() {
    let cluster = start_cluster();
    let endpoint = cluster.connect_to(0);
    let fetch = |indexes: &str, skip_submissions| {
        let indexes = Some(indexes.to_owned());
        endpoint.fetch_transactions(
            1,
            TransactionQuery { indexes, skip_submissions, ..Default::default() },
        )
    };
    let too_many = Vec::from_iter((0..1_025).map(|index| index.to_string())).join(",");
    for indexes in ["", "1,", "2,1", "1,1", "-1", "x", &too_many] {
        assert_eq!(cluster.expect_code(fetch(indexes, false)), ErrorCode::MalformedRequest);
    }
    assert_eq!(cluster.expect_code(fetch("1", true)), ErrorCode::MalformedRequest);
    let page = cluster.runtime.block_on(fetch(&format!("149,150,{}", usize::MAX), false));
    assert_eq!(page.unwrap().len(), 1);
}
