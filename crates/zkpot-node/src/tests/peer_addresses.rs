//! Validators that move to other peer addresses, and `bootstrap_peers` (rules V4 and V5).

use std::ops::Range;

use zkpot_devnet::PortLease;
use zkpot_ledger::{Change, Edit, Validator};

use super::cluster::{TestCluster, read_response};
use super::wait_until;
use crate::{ApiAccess, PeerAddress};

/// Has round 1 admit new peer addresses for `indexes`, on which they listen from their next start.
fn change_addresses(cluster: &mut TestCluster, indexes: Range<usize>) -> Vec<PortLease> {
    let ports: Vec<_> = indexes.clone().map(|_| PortLease::acquire_any().unwrap()).collect();
    let edits = indexes.zip(&ports).map(|(index, port)| {
        let address = &mut cluster.configs[index].peer_listen_address;
        address.set_port(port.get_port());
        let peer_address = address.to_string();
        Edit::ReplaceValidator(Validator { peer_address, ..cluster.validators[index].clone() })
    });
    let edits = edits.collect();
    cluster.submit_to(0, &cluster.sign_change(1, edits)).unwrap();
    ports
}

fn add_bootstrap_peer(cluster: &mut TestCluster, index: usize, peer_index: usize) {
    let Validator { public_key, peer_address, .. } = cluster.validators[peer_index].clone();
    cluster.configs[index].bootstrap_peers.push(PeerAddress { public_key, peer_address });
}

fn fetch_metrics(cluster: &TestCluster, index: usize) -> String {
    read_response(cluster.send_raw_to(index, b"GET /metrics HTTP/1.0\r\n\r\n")).1
}

#[test]
fn every_validator_follows_a_change_of_all_addresses_even_one_that_was_down() {
    let mut cluster = TestCluster::start(4);
    cluster.stop_node(3);
    let _ports = change_addresses(&mut cluster, 0..4);
    cluster.finalize_round(1);
    cluster.finalize_round(2);
    (0..3).for_each(|index| cluster.stop_node(index));
    cluster.start_nodes(1..4);
}

#[test]
fn a_bootstrap_peer_is_reached_at_the_address_of_a_later_change() {
    let mut cluster = TestCluster::new(4, ApiAccess::Plaintext);
    add_bootstrap_peer(&mut cluster, 0, 1);
    cluster.start_nodes(0..4);
    let _ports = change_addresses(&mut cluster, 1..2);
    cluster.finalize_round(2);
    (0..4).for_each(|index| cluster.stop_node(index));
    cluster.start_nodes(0..3);
}

#[test]
fn a_bootstrap_peer_that_is_no_member_obtains_no_record() {
    let mut cluster = TestCluster::start(4);
    cluster.finalize_round(1);
    (0..4).for_each(|index| cluster.stop_node(index));
    add_bootstrap_peer(&mut cluster, 0, 4);
    [0, 4].into_iter().for_each(|index| cluster.start_node(index));
    let list_peers = |cluster: &TestCluster| {
        cluster.fetch_json("/v1/status").1["peers"].as_array().unwrap().clone()
    };
    wait_until(|| list_peers(&cluster).iter().any(|peer| !peer["round_trip_us"].is_null()));
    cluster.start_nodes(0..4);
    cluster.pass_deadline(2);
    wait_until(|| cluster.fetch_text("/v1/records/2").0 == 200);
    assert!(fetch_metrics(&cluster, 4).contains("zkpot_final_round 0\n"));
    assert_eq!(list_peers(&cluster).len(), 3);
}

#[test]
fn a_removed_validator_does_not_count_as_a_reachable_peer() {
    let cluster = TestCluster::start(5);
    let edit = Edit::RemoveValidator { name: cluster.validators[4].name.clone() };
    cluster.submit_to(0, &cluster.sign_change(1, vec![edit])).unwrap();
    cluster.finalize_round(2);
    wait_until(|| fetch_metrics(&cluster, 0).contains("zkpot_reachable_peers 3\n"));
}

#[test]
fn validators_that_never_listen_on_their_recorded_ports_stay_linked_across_restarts() {
    let mut cluster = TestCluster::start(4);
    let configs = cluster.configs.clone();
    let _ports = change_addresses(&mut cluster, 0..2);
    cluster.configs = configs;
    (1..=5).for_each(|round| drop(cluster.finalize_round(round)));
    (0..4).for_each(|index| cluster.stop_node(index));
    cluster.start_nodes(0..4);
    cluster.finalize_round(6);
}

#[test]
fn a_validator_that_skips_a_change_of_ports_by_a_state_also_dials_the_former_ones() {
    let mut cluster = TestCluster::start(4);
    cluster.stop_node(3);
    cluster.configs[3].parameters.max_replay_round_count = 2;
    let configs = cluster.configs.clone();
    let _ports = change_addresses(&mut cluster, 0..1);
    cluster.configs = configs;
    (1..=5).for_each(|round| drop(cluster.finalize_round(round)));
    cluster.start_nodes([3]);
    cluster.finalize_round(6);
    cluster.stop_node(2);
    cluster.finalize_round(7);
}

#[test]
fn a_removed_validator_stays_a_peer_on_the_port_before_a_mistyped_one() {
    let mut cluster = TestCluster::start(2);
    let configs = cluster.configs.clone();
    let _ports = change_addresses(&mut cluster, 1..2);
    let peer_address = cluster.configs[1].peer_listen_address.to_string();
    cluster.configs = configs;
    cluster.finalize_round(5);
    let mistyped = Validator { peer_address, ..cluster.validators[1].clone() };
    let genesis = cluster.consortium.build_genesis();
    let edits = vec![Edit::ReplaceValidator(mistyped)].into();
    let parent = Change { parent_hash: genesis.get_hash(), edits }.apply_to(&genesis, 3).unwrap();
    let edits = vec![Edit::RemoveValidator { name: cluster.validators[1].name.clone() }];
    cluster.submit_to(0, &cluster.sign_change_of(parent.get_hash(), 6, edits)).unwrap();
    cluster.finalize_round(7);
    // A new link needs the former port, and validator 0 learns the round trip only over one.
    cluster.stop_node(0);
    cluster.start_nodes([0]);
    wait_until(|| !cluster.fetch_json("/v1/status").1["peers"][0]["round_trip_us"].is_null());
}
