//! Restarts, lost disks and failing disks.

use std::time::Duration;

use zkpot_api::{Availability, ErrorCode};
use zkpot_client::RoundSelector;
use zkpot_consensus::{Event, Verdict};
use zkpot_ledger::Transaction;
use zkpot_storage::testing::SimulatedDisk;

use super::cluster::{TestCluster, assert_recorded};
use super::wait_until;
use crate::{ApiAccess, Node, NodeError, StorageError};

pub fn start_on_disk(cluster: &mut TestCluster, index: usize, disk: &SimulatedDisk) {
    let node = Node::start_with_files(&cluster.configs[index], cluster.prepare_start(), |_| {
        disk.get_files()
    });
    cluster.nodes[index] = Some(node.unwrap());
}

#[test]
fn records_a_saved_submission_after_a_power_loss_on_all_validators() {
    let mut cluster = TestCluster::new(4, ApiAccess::Plaintext);
    let disks = [(); 4].map(|()| SimulatedDisk::default());
    (0..4).for_each(|index| start_on_disk(&mut cluster, index, &disks[index]));
    cluster.start_nodes(0..4);
    let transaction = cluster.prove_score(0, 1);
    cluster.submit_to(0, &transaction).unwrap();
    let disks = disks.map(|disk| disk.copy_after_power_loss());
    (0..4).for_each(|index| cluster.stop_node(index));
    (0..4).for_each(|index| start_on_disk(&mut cluster, index, &disks[index]));
    assert_recorded(&cluster.finalize_round(1), &[&transaction]);
}

#[test]
fn answers_no_read_and_no_attempt_until_it_has_recovered() {
    let mut cluster = TestCluster::start(4);
    let record = cluster.finalize_round(1).record;
    (0..4).for_each(|index| cluster.stop_node(index));
    cluster.start_node(0);
    let endpoint = cluster.connect_to(0);
    let read_record = || endpoint.fetch_record(RoundSelector::Number(1), Duration::ZERO);
    assert_eq!(cluster.expect_code(read_record()), ErrorCode::Recovering);
    let refusal = cluster.submit_to(0, &cluster.prove_score(0, 2)).unwrap_err();
    assert_eq!(refusal.get_code(), Some(ErrorCode::Recovering));
    assert_eq!((cluster.fetch_text("/health").0, cluster.fetch_text("/ready").0), (200, 503));

    cluster.start_nodes(0..3);
    assert_eq!(cluster.runtime.block_on(read_record()).unwrap().record, record);
    assert_eq!(cluster.fetch_text("/ready").0, 200);
}

#[test]
fn names_the_unreachable_peers_and_the_cause_of_a_stall() {
    let mut cluster = TestCluster::start(4);
    cluster.stop_node(2);
    cluster.stop_node(3);
    cluster.wait_for_availability(0, Availability::NoQuorum);
    cluster.pass_deadline(1);
    let fetch_status = || cluster.runtime.block_on(cluster.connect_to(0).fetch_status()).unwrap();
    let expected_reason = "round 1: 2 validators have closed the round, and sealing needs 3";
    wait_until(|| fetch_status().stall_reason.as_deref() == Some(expected_reason));
    wait_until(|| {
        let peers = fetch_status().peers.into_iter();
        peers.filter(|peer| peer.is_reachable).map(|peer| peer.name).eq(["validator-1"])
    });
}

#[test]
fn rebuilds_a_lost_data_directory_from_peers() {
    let mut cluster = TestCluster::start(4);
    let (first, second) = (cluster.prove_score(0, 1), cluster.prove_score(1, 2));
    cluster.submit_to(3, &first).unwrap();
    cluster.finalize_round(1);
    cluster.submit_to(3, &second).unwrap();
    cluster.stop_node(3);
    std::fs::remove_dir_all(cluster.get_path("data-3")).unwrap();
    cluster.start_nodes([3]);
    let (endpoint, id) = (cluster.connect_to(3), first.get_header().compute_id());
    wait_until(|| cluster.runtime.block_on(endpoint.fetch_transaction(1, id)) == Ok(first.clone()));
    cluster.stop_node(0);
    assert_recorded(&cluster.finalize_round(2), &[&second]);
}

#[test]
fn refuses_a_second_start_and_an_occupied_port() {
    let mut cluster = TestCluster::start(1);
    let error = Node::start(&cluster.configs[0], cluster.prepare_start()).err();
    assert!(matches!(error, Some(NodeError::Storage(StorageError::Locked))), "{error:?}");
    cluster.configs[1].api_listen_address = cluster.configs[0].api_listen_address;
    let error = Node::start(&cluster.configs[1], cluster.prepare_start()).err().unwrap();
    assert!(error.to_string().starts_with("cannot listen on api_listen_address"), "{error}");
}

/// The test sends the first verdict, as a faulty fast verifier would.
#[test]
fn does_not_report_a_round_whose_rewarded_proof_fails_on_dalek() {
    let cluster = TestCluster::start(1);
    let (genesis, honest) = (cluster.consortium.build_genesis(), cluster.prove_score(0, 1));
    let mut statement = genesis.build_statement(honest.get_header()).unwrap();
    let score = &mut statement.score;
    score.true_positives += std::mem::take(&mut score.false_negatives);
    score.true_negatives += std::mem::take(&mut score.false_positives);
    let (key, digest) = (&cluster.consortium.bank_keys[0], cluster.benchmark.get_digest().into());
    let forgery = Transaction::sign_submission(key, digest, &statement, honest.proof);
    let id = forgery.get_header().compute_id();
    let node = cluster.nodes[0].as_ref().unwrap();
    node.workers.block_foreground_threads(|| {
        cluster.send_raw(&super::limits::encode_post(&cluster.sign_vote_request(0, &forgery)));
        wait_until(|| cluster.fetch_text("/metrics").1.contains("zkpot_pending_verifications 1\n"));
        node.inbox.send_event(Event::ProofVerified(id, Verdict::Valid));
    });
    cluster.submit_to(0, &forgery).unwrap();
    cluster.pass_deadline(1);
    let fetch_reason = || cluster.fetch_json("/v1/status").1["stall_reason"].to_string();
    wait_until(|| fetch_reason().contains(&id.to_string()));
    assert_eq!(cluster.fetch_json("/v1/records/1").1["code"], "not_final");

    let mut cluster = cluster;
    cluster.stop_node(0);
    cluster.start_node(0);
    wait_until(|| cluster.fetch_text("/ready").1.contains(&id.to_string()));
}

#[test]
fn acks_an_admission_while_no_verifier_runs() {
    let cluster = TestCluster::start(1);
    let transaction = cluster.prove_score(0, 1);
    cluster.send_raw(&super::limits::encode_post(&cluster.sign_vote_request(0, &transaction)));
    wait_until(|| {
        cluster.fetch_text("/metrics").1.contains("zkpot_verification_seconds_count 1\n")
    });
    let workers = &cluster.nodes[0].as_ref().unwrap().workers;
    workers.block_foreground_threads(|| drop(cluster.submit_to(0, &transaction).unwrap()));
}

#[test]
fn stops_instead_of_saving_to_a_data_directory_that_was_deleted() {
    let mut cluster = TestCluster::start(1);
    cluster.submit_to(0, &cluster.prove_score(0, 1)).unwrap();
    std::fs::remove_dir_all(cluster.get_path("data-0")).unwrap();
    assert!(cluster.submit_to(0, &cluster.prove_score(1, 1)).is_err());
    let error = cluster.nodes[0].take().unwrap().stop().unwrap_err();
    assert!(matches!(error, NodeError::Storage(StorageError::Io(_))), "{error}");
}

#[test]
fn names_a_peer_whose_key_two_processes_use() {
    let mut cluster = TestCluster::start(4);
    cluster.configs[4].secret_key = cluster.configs[1].secret_key.clone();
    cluster.start_node(4);
    wait_until(|| {
        let status = cluster.runtime.block_on(cluster.connect_to(0).fetch_status()).unwrap();
        status.peers.iter().map(|peer| peer.is_duplicated).eq([true, false, false])
    });
}
