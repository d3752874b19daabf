//! The CPU time that relays cost one of 100 validators, of which 33 are down.
//!
//! Its 66 peers are bare transports with one link each, so the load needs only two cores. The validator gets
//! its jobs directly, so the time excludes the requests and the verification.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use rand::RngExt;
use tokio::runtime::Runtime;
use tokio::sync::OwnedSemaphorePermit;
use zkpot_consensus::Timestamp;
use zkpot_ledger::{
    AttemptId, BootId, Committee, Domain, Ed25519, Piece, PublicKey, RelayId, compute_hash,
};
use zkpot_relay::{RelayJob, RelayPriority};
use zkpot_transport::listener::bind_listener;
use zkpot_transport::{
    ArchiveMessage, BenchmarkMessage, ConsensusDelivery, MessageHandler, PeerEndpoint, Transport,
    TransportSettings,
};

use super::cluster::TestCluster;
use super::wait_until;
use crate::ApiAccess;

const VALIDATOR_COUNT: usize = 100;
const PROOF_LENGTH: usize = 20_000;
const DURATION: Duration = Duration::from_secs(4);
/// The time from a job's start to its peers' pieces.
const PIECE_DELAY: Duration = Duration::from_millis(125);
const THREAD_NAMES: [&str; 3] = ["relay", "peer-network", "consensus"];

struct DiscardingHandler;

impl MessageHandler for DiscardingHandler {
    fn handle_consensus_messages(
        &self,
        _: PublicKey,
        _: Vec<ConsensusDelivery>,
        _: bool,
        _: &dyn Fn(Duration),
    ) {
    }
    fn handle_benchmark_message(&self, _: PublicKey, _: BenchmarkMessage, _: OwnedSemaphorePermit) {
    }
    fn handle_archive_message(&self, _: PublicKey, _: ArchiveMessage, _: OwnedSemaphorePermit) {}
    fn handle_pieces(&self, _: PublicKey, _: Vec<(RelayId, Piece)>) {}
    fn handle_connection(&self, _: PublicKey, _: u32) {}
    fn handle_disconnection(&self, _: PublicKey) {}
}

fn start_peer(cluster: &TestCluster, runtime: &Runtime, index: usize) -> Transport {
    let (_guard, handle, origin) = (runtime.enter(), runtime.handle().clone(), Instant::now());
    let settings = TransportSettings {
        identity: zkpot_tls::Identity::from_seed(
            cluster.consortium.validator_keys[index].expose_seed(),
        ),
        genesis_hash: cluster.consortium.build_genesis().get_hash(),
        boot_id: BootId([1; 16]),
        parameters: Default::default(),
        handler: Arc::new(DiscardingHandler),
        committee_changes: None,
        fork_detector: None,
        trusted_proxies: Default::default(),
        stream_decorator: None,
        get_timestamp: Box::new(move || Timestamp {
            monotonic: origin.elapsed(),
            wall_ms: UNIX_EPOCH.elapsed().unwrap().as_millis() as u64,
        }),
        spawn_task: Box::new(move |_, task| drop(handle.spawn(task))),
        metrics: Default::default(),
        temporary_directory: std::env::temp_dir(),
    };
    let listener = bind_listener(cluster.configs[index].peer_listen_address).unwrap();
    let (transport, target) = (Transport::start(settings, listener), &cluster.validators[0]);
    let endpoint = PeerEndpoint { name: target.name.clone(), address: target.peer_address.clone() };
    transport.set_peers(vec![(target.public_key, endpoint)]);
    transport
}

fn create_relay(
    committee: &Committee,
    recipients: &[PublicKey],
    member_count: usize,
) -> (RelayJob, Vec<Piece>) {
    let create_proof = |_| Bytes::from(vec![rand::random::<u8>(); PROOF_LENGTH]);
    let proofs = Vec::from_iter((0..member_count).map(create_proof));
    let (batch_id, members) = (AttemptId(rand::rng().random()), (0..member_count).collect());
    let (plan, pieces) = zkpot_relay::encode(batch_id, members, &proofs, VALIDATOR_COUNT);
    let job = RelayJob {
        committee: committee.clone(),
        relay_id: plan.get_id(),
        plan,
        piece: pieces[0].clone(),
        proof_hashes: proofs
            .iter()
            .map(|proof| Some(compute_hash(Domain::Proof, &proof[..])))
            .collect(),
        senders: proofs.iter().map(|_| PublicKey(rand::rng().random())).collect(),
        recipients: recipients.to_vec(),
    };
    (job, pieces)
}

/// Returns the CPU time so far of the threads with each of [`THREAD_NAMES`], in µs.
fn measure_threads() -> [f64; 3] {
    let mut times_us = BTreeMap::<String, f64>::new();
    for task in std::fs::read_dir("/proc/self/task").unwrap().flatten() {
        let read = |name| std::fs::read_to_string(task.path().join(name)).unwrap_or_default();
        let time_ns = read("schedstat").split(' ').next().unwrap().parse().unwrap_or(0.0);
        *times_us.entry(read("comm").trim().into()).or_default() += time_ns / 1e3;
    }
    THREAD_NAMES.map(|name| times_us[name])
}

#[test]
#[ignore = "measures times, so it needs an idle machine"]
fn prints_the_cpu_time_of_relays() {
    let mut cluster = TestCluster::new(VALIDATOR_COUNT, ApiAccess::Plaintext);
    cluster.start_node(0);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
    let indexes = (1..VALIDATOR_COUNT).filter(|index| index % 3 != 2);
    let peers = Vec::from_iter(indexes.map(|index| (index, start_peer(&cluster, &runtime, index))));
    let recipients = Vec::from_iter(peers.iter().map(|(_, peer)| peer.get_public_key()));
    let (node, target) = (cluster.nodes[0].as_ref().unwrap(), cluster.validators[0].public_key);
    let committee = Committee::new(1, cluster.consortium.build_genesis(), &Ed25519);
    wait_until(|| peers.iter().all(|(_, peer)| peer.get_wire_version(&target).is_some()));
    std::thread::sleep(DURATION);
    let decoded_count = node.metrics.relays.get_or_create(&[("outcome", "decoded")]).clone();

    // Each load is the relays per second of each member count. The first one measures the idle validator.
    let loads: [&[(usize, usize)]; 6] =
        [&[], &[(10, 1)], &[(64, 1)], &[(500, 1)], &[(120, 16)], &[(500, 1), (120, 16)]];
    let mut idle_times_us = [0.0; 3];
    for load in loads {
        let mut relays = Vec::new();
        for &(rate, member_count) in load {
            for _ in 0..rate * DURATION.as_secs() as usize {
                let time = DURATION.mul_f64(rand::random());
                relays.push((time, create_relay(&committee, &recipients, member_count)));
            }
        }
        let steps = relays
            .iter()
            .flat_map(|(time, relay)| [(*time, relay, true), (*time + PIECE_DELAY, relay, false)]);
        let mut steps = Vec::from_iter(steps);
        steps.sort_by_key(|(time, ..)| *time);
        let expected_count = decoded_count.get() + relays.len() as u64;
        let (start_time, start_times_us) = (Instant::now(), measure_threads());
        let start_bytes = node.metrics.relay_sent_bytes.get();
        for (sequence_number, (time, (job, pieces), is_start)) in (0..).zip(steps) {
            std::thread::sleep(time.saturating_sub(start_time.elapsed()));
            if is_start {
                node.relays.start_relay(job.clone());
                continue;
            }
            for (index, peer) in &peers {
                let priority = RelayPriority { share: 0, sequence_number };
                peer.send_piece(&[target], job.relay_id, pieces[*index].clone(), priority);
            }
        }
        std::thread::sleep((DURATION + 2 * PIECE_DELAY).saturating_sub(start_time.elapsed()));
        wait_until(|| decoded_count.get() == expected_count);
        let end_times_us = measure_threads();
        let times_us = [0, 1, 2].map(|i| end_times_us[i] - start_times_us[i] - idle_times_us[i]);
        let count = relays.iter().map(|(_, (job, _))| job.senders.len()).sum::<usize>() as f64;
        if load.is_empty() {
            idle_times_us = times_us;
            continue;
        }
        let bytes = (node.metrics.relay_sent_bytes.get() - start_bytes) as f64 / count;
        let cores = times_us.iter().sum::<f64>() / DURATION.as_micros() as f64;
        let times_us = times_us.map(|time_us| time_us / count);
        println!(
            "{load:?}: {times_us:.0?} µs in {THREAD_NAMES:?} and {bytes:.0} bytes out per submission; {cores:.2} cores"
        );
    }
}
