//! A kill and a power loss at each write of the archive job, on a validator that has no peer.

use std::sync::Arc;

use zkpot_ledger::Transaction;
use zkpot_storage::StoreFiles;
use zkpot_storage::testing::{EIO, SimulatedDisk};

use super::cluster::TestCluster;
use super::wait_until;
use crate::{ApiAccess, Node, confirm_ledger};

fn start_on_files(cluster: &TestCluster, files: StoreFiles) -> Option<Node> {
    let environment = cluster.prepare_start();
    // Each disk is older than the one of the previous start.
    confirm_ledger(&cluster.configs[0], &environment, 0).unwrap();
    Node::start_with_files(&cluster.configs[0], environment, |_| files).ok()
}

fn is_pruned(cluster: &TestCluster) -> bool {
    let status = cluster.runtime.block_on(cluster.connect_to(0).fetch_status());
    status.is_ok_and(|status| status.history.is_some_and(|history| history.pruned_round == 2))
}

/// Returns a disk whose first period is complete, and has no pack or shard.
fn create_history(cluster: &mut TestCluster) -> (SimulatedDisk, Transaction) {
    let disk = SimulatedDisk::default();
    let files = StoreFiles { packs: Arc::new(SimulatedDisk::default()), ..disk.get_files() };
    cluster.nodes[0] = start_on_files(cluster, files);
    cluster.start_nodes([0]);
    let transaction = cluster.prove_score(0, 1);
    cluster.submit_to(0, &transaction).unwrap();
    cluster.finalize_round(3);
    cluster.stop_node(0);
    (disk, transaction)
}

#[test]
fn the_only_copy_of_a_proof_survives_a_kill_and_a_power_loss_at_each_operation() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.consortium.settings.period_round_count = Some(2);
    let (initial_disk, transaction) = create_history(&mut cluster);
    cluster.configs[0].log_retention_seconds = Some(0);
    for distance in 0.. {
        let disk = initial_disk.copy_after_crash();
        disk.0.lock().is_fault_permanent = true;
        disk.schedule_fault(distance, EIO);
        let node = start_on_files(&cluster, disk.get_files());
        wait_until(|| disk.has_reached_fault() || is_pruned(&cluster));
        let is_complete = !disk.has_reached_fault();
        drop(node);
        for disk in disk.list_power_losses().into_iter().chain([disk.copy_after_crash()]) {
            let _node = start_on_files(&cluster, disk.get_files()).unwrap();
            wait_until(|| is_pruned(&cluster));
            let (endpoint, id) = (cluster.connect_to(0), transaction.get_header().compute_id());
            let actual = cluster.runtime.block_on(endpoint.fetch_transaction(1, id));
            assert_eq!(actual.unwrap(), transaction, "operation {distance}");
        }
        if is_complete {
            assert!(distance > 20, "the job ended after {distance} operations");
            break;
        }
    }
}
