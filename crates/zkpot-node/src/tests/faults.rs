//! Restarts, lost disks and failing disks.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use zkpot_api::{Availability, ErrorCode};
use zkpot_client::RoundSelector;
use zkpot_consensus::{Message, RoundMessage, Write};
use zkpot_ledger::{PublicKey, Transaction};

use super::cluster::{TestCluster, assert_recorded};
use super::wait_until;
use crate::storage::StoreWriter;
use crate::storage::tests::simulated_disk::{EIO, ENOSPC, SimulatedDisk};
use crate::{ApiAccess, Environment, MessageDecorator, Node, NodeError, StorageError};

/// Records the name of each signed admission message that a validator sends.
#[derive(Default)]
pub struct SignatureMonitor(Mutex<Vec<&'static str>>);

impl MessageDecorator for SignatureMonitor {
    fn decorate_message(&self, _: PublicKey, message: &Message) -> Vec<Message> {
        match message {
            Message::Round(_, RoundMessage::Vote(_)) => self.0.lock().push("vote"),
            Message::Round(_, RoundMessage::Ack(_)) => self.0.lock().push("ack"),
            _ => {}
        }
        vec![message.clone()]
    }
}

pub fn start_on_disk(
    cluster: &mut TestCluster,
    index: usize,
    disk: &SimulatedDisk,
) -> Arc<SignatureMonitor> {
    let monitor = Arc::new(SignatureMonitor::default());
    let environment =
        Environment { message_decorator: Some(monitor.clone()), ..cluster.prepare_start() };
    let node = Node::start_with_files(&cluster.configs[index], environment, |_| disk.get_files());
    cluster.nodes[index] = Some(node.unwrap());
    monitor
}

/// An admission has two commits, and each is a write, a sync and a watermark. With two validators
/// the gateway needs both signatures of the faulty one.
#[test]
fn stops_without_releasing_a_signature_when_a_write_or_sync_fails() {
    let cases: [(_, _, &[&str]); 4] =
        [(0, ENOSPC, &[]), (1, EIO, &[]), (3, EIO, &["vote"]), (4, ENOSPC, &["vote"])];
    for (distance, error_number, expected_signatures) in cases {
        let (mut cluster, disk) =
            (TestCluster::new(2, ApiAccess::Plaintext), SimulatedDisk::default());
        let monitor = start_on_disk(&mut cluster, 1, &disk);
        cluster.start_nodes(0..2);
        disk.schedule_fault(distance, error_number);
        let request = cluster.sign_attempt(0, &cluster.prove_score(0, 1));
        let body = borsh::to_vec(&request).unwrap();
        let head = format!("POST /v1/attempts HTTP/1.0\r\ncontent-length: {}\r\n\r\n", body.len());
        let _connection = cluster.send_raw(&[head.as_bytes(), &body].concat());

        wait_until(|| cluster.nodes[1].as_ref().unwrap().has_failed());
        let error = cluster.nodes[1].take().unwrap().stop().unwrap_err();
        let NodeError::Storage(StorageError::Io(cause)) = error else { panic!("{error}") };
        assert_eq!(cause.raw_os_error(), Some(error_number));
        monitor.0.lock().dedup();
        assert_eq!(*monitor.0.lock(), expected_signatures, "operation {distance}");
    }
}

#[test]
fn records_a_saved_submission_after_a_power_loss_on_all_validators() {
    let mut cluster = TestCluster::new(4, ApiAccess::Plaintext);
    let disks = [(); 4].map(|()| SimulatedDisk::default());
    (0..4).for_each(|index| drop(start_on_disk(&mut cluster, index, &disks[index])));
    cluster.start_nodes(0..4);
    let transaction = cluster.prove_score(0, 1);
    cluster.submit_to(0, &transaction).unwrap();
    let disks = disks.map(|disk| disk.copy_after_power_loss());
    (0..4).for_each(|index| cluster.stop_node(index));
    (0..4).for_each(|index| drop(start_on_disk(&mut cluster, index, &disks[index])));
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

/// A stored transaction counts as verified, so storing a forgery imitates a faulty fast verifier.
#[test]
fn does_not_report_a_round_whose_rewarded_proof_fails_on_dalek() {
    let (mut cluster, disk) = (TestCluster::new(1, ApiAccess::Plaintext), SimulatedDisk::default());
    let (genesis, honest) = (cluster.consortium.build_genesis(), cluster.prove_score(0, 1));
    let mut statement = genesis.build_statement(honest.get_header()).unwrap();
    let score = &mut statement.score;
    score.true_positives += std::mem::take(&mut score.false_negatives);
    score.true_negatives += std::mem::take(&mut score.false_positives);
    let (key, digest) = (&cluster.consortium.bank_keys[0], cluster.benchmark.get_digest().into());
    let forgery = Transaction::sign_submission(key, digest, &statement, honest.proof);
    let id = forgery.get_header().compute_id();
    let writer = StoreWriter::open(disk.get_files(), genesis).unwrap();
    writer.commit_writes(vec![Write::Transaction(1, id, forgery.clone())], || {}).unwrap();

    start_on_disk(&mut cluster, 0, &disk);
    cluster.start_nodes([0]);
    cluster.submit_to(0, &forgery).unwrap();
    cluster.pass_deadline(1);
    let fetch_reason = || cluster.fetch_json("/v1/status").1["stall_reason"].to_string();
    wait_until(|| fetch_reason().contains(&id.to_string()));
    assert_eq!(cluster.fetch_json("/v1/records/1").1["code"], "not_final");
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
