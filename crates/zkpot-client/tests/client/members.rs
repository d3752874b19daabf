//! Following the members, which registrars edit without a new configuration.

use std::fs;
use std::sync::Arc;

use bytes::Bytes;
use tempfile::TempDir;
use zkpot_api::MembersUpdate;
use zkpot_client::{LedgerReader, ReadError};
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    Body, ChangeProof, Committee, Configuration, Ed25519, Edit, Proposal, Registrar, Round,
    SecretKey, SignedProposal, Signer, Transaction,
};

use crate::mock::Behaviour::{Failing, Forging, Honest, Stale, Substituting};
use crate::mock::MockCluster;
use crate::retired_keys::{FINAL_ROUND, start_with_retired_keys};

const OPEN_ROUND: Round = 40;

fn get_registrar_key() -> SecretKey {
    derive_key(1, "registrar", 0)
}

async fn start_cluster() -> MockCluster {
    MockCluster::start_with(OPEN_ROUND, |consortium| {
        let registrar = Registrar::new("registrar".into(), get_registrar_key().get_public_key());
        consortium.settings.registrars = vec![registrar];
        consortium.settings.banks[0].registrar = Some("registrar".into());
    })
    .await
}

fn add_bank(index: usize) -> Edit {
    let public_key = derive_key(1, "added", index).get_public_key();
    Edit::AddBank { name: format!("added-{index}"), public_key, delegate: None }
}

/// Finalizes a round with the registrar's `edits`, and a submission of bank 1.
fn append_edits(cluster: &MockCluster, edits: Vec<Edit>) {
    let mut ledger = cluster.lock_ledger();
    let (round, body) = (ledger.states.len() as Round, Body::MemberEdits(edits.into()));
    let chain_id = cluster.genesis.chain_id;
    let edits = Transaction::sign(&get_registrar_key(), chain_id, round, body, Bytes::new());
    let submission = ledger.consortium.sign_submission(1, round, 90, Bytes::new());
    ledger.append_round(&[edits, submission]);
}

fn get_configuration(cluster: &MockCluster, round: Round) -> Arc<Configuration> {
    let ledger = cluster.lock_ledger();
    Arc::clone(ledger.states[round.saturating_sub(2) as usize].get_newest_configuration())
}

#[track_caller]
fn assert_has_newest_members(cluster: &MockCluster, reader: &LedgerReader) {
    let final_round = cluster.lock_ledger().records.len() as Round;
    for round in final_round + 1..=final_round + 2 {
        let (actual, expected) =
            (reader.get_configuration(round), get_configuration(cluster, round));
        assert_eq!(actual.compute_content_hash(), expected.compute_content_hash(), "{round}");
    }
}

#[tokio::test]
async fn no_minority_forges_or_withholds_the_members_of_any_round() {
    let cluster = start_cluster().await;
    (0..30).for_each(|index| append_edits(&cluster, vec![add_bank(index)]));
    for behaviours in [[Forging, Forging], [Stale(20), Substituting]] {
        cluster.set_behaviours(&behaviours);
        for round in 1..=32 {
            let reader = cluster.create_reader();
            reader.synchronize().await.unwrap();
            assert_has_newest_members(&cluster, &reader);
            let actual = reader.fetch_configuration(round).await.unwrap();
            assert!(actual == get_configuration(&cluster, round), "{round}");
            // The first edit makes the only configuration.
            assert_eq!(reader.get_chain().get_history().iterate_hashes().len(), 1);
        }
    }
    cluster.set_behaviours(&[Forging; 7]);
    assert!(cluster.create_reader().synchronize().await.is_err());
}

#[tokio::test]
async fn a_record_must_follow_from_the_members_of_its_own_round() {
    let cluster = start_cluster().await;
    (0..5).for_each(|index| append_edits(&cluster, vec![add_bank(index)]));
    let submission = cluster.get_consortium().sign_submission(1, 6, 90, Bytes::new());
    cluster
        .lock_ledger()
        .append_altered_round(&[submission], |record| record.header.unallocated += 1);
    let reader = cluster.create_reader();
    reader.fetch_record(4).await.unwrap();
    assert!(matches!(reader.fetch_record(6).await, Err(ReadError::Chain(_))));
}

#[tokio::test]
async fn an_edit_rewrites_only_a_small_file_and_a_damaged_file_is_replaced() {
    let (cluster, directory) = (start_cluster().await, TempDir::new().unwrap());
    let get_path = |name: &str| directory.path().join("state").join(name);
    let synchronize = async || {
        cluster.open_session(&directory).synchronize().await.unwrap();
        assert_has_newest_members(&cluster, cluster.open_session(&directory).get_reader());
    };
    append_edits(&cluster, (0..1_000).map(add_bank).collect());
    append_edits(&cluster, vec![add_bank(1_000)]);
    synchronize().await;
    let read_unchanged =
        || ["members-base.zkm", "configurations.zkt"].map(|name| fs::read(get_path(name)).unwrap());
    let unchanged = read_unchanged();
    for index in 1_001..1_010 {
        append_edits(&cluster, vec![add_bank(index)]);
        synchronize().await;
        assert!(fs::metadata(get_path("members.zkm")).unwrap().len() < 2_000);
    }
    assert!(read_unchanged() == unchanged && unchanged[0].len() > 50_000);
    for name in ["members.zkm", "members-base.zkm"] {
        fs::write(get_path(name), "damaged").unwrap();
        synchronize().await;
    }
}

#[tokio::test]
async fn a_replaced_key_keeps_its_directory_and_its_results() {
    let (cluster, directory) = (start_cluster().await, TempDir::new().unwrap());
    let (old_key, new_key) = (derive_key(1, "added", 0), derive_key(1, "new", 0));
    (0..2).for_each(|index| append_edits(&cluster, vec![add_bank(index)]));
    let mut consortium = cluster.get_consortium();
    consortium.bank_keys[0] = old_key;
    let submission = consortium.sign_submission(0, 3, 90, Bytes::new());
    cluster.lock_ledger().consortium = consortium;
    cluster.lock_ledger().append_round(std::slice::from_ref(&submission));
    let session = cluster.open_session(&directory);
    session.synchronize().await.unwrap();
    session.get_send_log().store_transaction(&submission).unwrap();
    let public_key = new_key.get_public_key();
    append_edits(&cluster, vec![Edit::RotateBankKey { name: "added-0".into(), public_key }]);
    (2..5).for_each(|index| append_edits(&cluster, vec![add_bank(index)]));
    session.synchronize().await.unwrap();
    for session in [session, cluster.open_session(&directory)] {
        assert_eq!(session.find_own_bank_id(), Some(3));
        assert!(
            session.get_reader().fetch_result(submission.get_header()).await.unwrap().is_some()
        );
    }
}

#[tokio::test]
async fn a_proposal_needs_a_quorum_of_approvals_in_its_header() {
    let cluster = start_cluster().await;
    let operators = cluster.get_consortium().validator_keys;
    let proposal = Proposal::new(&cluster.genesis, 100, vec![Edit::SetMaxHiddenUnits(7)].into());
    let approvals = operators[..5].iter().map(|key| proposal.create_approval(key)).collect();
    let body = Body::Proposal(Box::new(SignedProposal { proposal, approvals }));
    let transaction =
        [Transaction::sign(&operators[0], cluster.genesis.chain_id, 1, body, Bytes::new())];
    let count_changes = async || {
        let reader = cluster.create_reader();
        let _ = reader.synchronize().await;
        reader.get_chain().get_history().iterate_hashes().len()
    };
    cluster.lock_ledger().append_round(&transaction);
    assert_eq!(count_changes().await, 1);
    let alterations: [fn(&mut zkpot_ledger::Record); 2] = [
        |record| {
            let membership = record.header.membership.as_mut().unwrap();
            membership.applied_proposal.as_mut().unwrap().approvals.pop();
        },
        |record| record.header.membership.as_mut().unwrap().applied_proposal = None,
    ];
    for alter in alterations {
        cluster.lock_ledger().remove_rounds();
        cluster.lock_ledger().append_altered_round(&transaction, alter);
        assert_eq!(count_changes().await, 0);
    }
}

/// Makes validator 0 serve the first edit of the members in `round`, signed by the keys of the genesis.
fn forge_first_edit(cluster: &MockCluster, round: Round) {
    let (mut ledger, genesis) = (cluster.lock_ledger(), &cluster.genesis);
    let child = genesis.apply_rule_edits(&Default::default(), round + 2).unwrap();
    let mut settings = zkpot_ledger::Settings::clone(&child);
    settings.banks = genesis.banks.clone();
    settings.banks[0].name = "forged".into();
    let members = Configuration::try_from(settings).unwrap();
    let (mut record, _) = ledger.states[0].build_record([]).unwrap();
    record.header.round = round;
    record.header.scheduled_configuration_hash = Some(child.get_hash());
    record.header.membership = Some(Box::new(zkpot_ledger::HeaderMembership {
        current: genesis.summarize_members(),
        scheduled: members.summarize_members(),
        applied_proposal: None,
    }));
    let committee = Committee::new(round, Arc::clone(genesis), &Ed25519);
    let final_header = ledger.consortium.finalize_record(&committee, record).to_final_header();
    ledger.rotated_keys[0] = genesis.validators[0].public_key;
    ledger.replaced_change = Some(ChangeProof::from_header(final_header.clone()));
    let (previous_header, first_delta, second_delta) = (None, None, members.list_members());
    ledger.replaced_members =
        Some(MembersUpdate { final_header, previous_header, first_delta, second_delta });
    ledger.is_first_validator_fastest = true;
}

#[tokio::test]
async fn retired_keys_cannot_supply_members() {
    for round in [FINAL_ROUND, 1_000_000] {
        let (cluster, directory) = (start_with_retired_keys().await, TempDir::new().unwrap());
        forge_first_edit(&cluster, round);
        let session = cluster.open_session(&directory);
        assert!(session.synchronize().await.is_err());
        assert!(session.get_reader().get_chain().get_members().is_none());
        cluster.set_behaviours(&[Failing, Honest]);
        let session = cluster.open_session(&directory);
        session.synchronize().await.unwrap();
        assert_has_newest_members(&cluster, session.get_reader());
    }
}
