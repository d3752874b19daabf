//! One of four validators signs false inventories.

use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use zkpot_archive::{BlobId, Code, Inventory, Manifest, ShardId};
use zkpot_consensus::Message;
use zkpot_ledger::{ConfigurationHash, Digest, Edit, PublicKey, SecretKey};

use super::{ArchiveCluster, EXPIRY_ROUND, Lie};
use crate::tests::wait_until;
use crate::{ArchiveDecorator, ArchiveRequest, Environment, MessageDecorator, Node, Retention};

const LIAR_INDEX: usize = 3;
/// It is below the delay after which a request is also sent to another peer.
const PIECE_DELAY: Duration = Duration::from_millis(200);

/// Claims invented shards and two pruned periods. It serves `manifest`, and pieces of zeros.
struct FalseInventory {
    key: SecretKey,
    shards: Vec<(ShardId, Digest)>,
    manifest: Option<Bytes>,
    inventory_count: AtomicUsize,
    piece_count: AtomicUsize,
}

impl ArchiveDecorator for FalseInventory {
    fn decorate_reply(&self, request: ArchiveRequest, _: Option<Bytes>) -> Option<Option<Bytes>> {
        Some(match request {
            ArchiveRequest::Inventory(nonce) => {
                self.inventory_count.fetch_add(1, Ordering::SeqCst);
                let inventory = Inventory::new(ConfigurationHash([0; 32]), 2, self.shards.clone());
                Some(borsh::to_vec(&inventory.sign(&self.key, nonce)).unwrap().into())
            }
            ArchiveRequest::Manifest(_) => self.manifest.clone(),
            ArchiveRequest::Piece(_, _, length) => {
                self.piece_count.fetch_add(1, Ordering::SeqCst);
                thread::sleep(PIECE_DELAY);
                Some(vec![0; length as usize].into())
            }
            ArchiveRequest::Round(_) => None,
        })
    }
}

/// Drops the replies to backfill while it is set, as if the history were long.
pub(super) struct BackfillFilter(pub AtomicBool);

impl MessageDecorator for BackfillFilter {
    fn decorate_message(&self, _: PublicKey, message: &Message) -> Vec<Message> {
        match message {
            Message::Transactions(..) if self.0.load(Ordering::SeqCst) => Vec::new(),
            _ => vec![message.clone()],
        }
    }
}

impl ArchiveCluster {
    fn create_liar(&self, shards: Vec<(ShardId, Digest)>) -> FalseInventory {
        let key = SecretKey::from_seed(*self.consortium.validator_keys[LIAR_INDEX].expose_seed());
        FalseInventory {
            key,
            shards,
            manifest: None,
            inventory_count: 0.into(),
            piece_count: 0.into(),
        }
    }

    fn restart_with(&mut self, index: usize, edit: impl FnOnce(&mut Environment)) {
        self.stop_node(index);
        let mut environment = self.prepare_start();
        edit(&mut environment);
        self.nodes[index] = Some(Node::start(&self.configs[index], environment).unwrap());
    }
}

/// Returns the only shard of the code of one validator.
fn describe_invented_shard(period: u64) -> ShardId {
    ShardId { period, code: Code::new(1).unwrap(), index: 0 }
}

/// Returns validators among which validator 0 finds only its own shard, and a slow invented encoding.
fn start_with_slow_liar() -> (ArchiveCluster, Arc<FalseInventory>) {
    let mut fixture = ArchiveCluster::start_pruned(4);
    let (id, blob_id) = (describe_invented_shard(1), BlobId::Holdout(fixture.get_holdout_digest()));
    // Its 1,000 full stripes would take 200 s.
    let mut manifest = Manifest::new(id.period, id.code);
    let blob = vec![0; 1_000 * id.code.get_max_stripe_length()];
    manifest.encode_blob(blob_id, &blob).for_each(drop);
    let liar = Arc::new(FalseInventory {
        manifest: Some(borsh::to_vec(&manifest).unwrap().into()),
        ..fixture.create_liar(vec![(id, manifest.compute_hash())])
    });
    fixture
        .restart_with(LIAR_INDEX, |environment| environment.archive_decorator = Some(liar.clone()));
    [1, 2].into_iter().for_each(|index| fixture.restart_as_liar(index, Lie::NoInventory));
    fixture.wait_for_spare_count(0, -1);
    (fixture, liar)
}

#[test]
fn an_allowance_that_a_liar_has_doubled_ends_when_a_holder_returns() {
    let (mut fixture, liar) = start_with_slow_liar();
    let target = format!("/v1/benchmarks/{}", fixture.get_holdout_digest());
    // The two timeouts of this read raise the allowance to the time of over 100 pieces.
    assert_eq!(fixture.fetch_text(&target).0, 500);
    fixture.stop_node(1);
    let count_pieces = || liar.piece_count.load(Ordering::SeqCst);
    let initial_count = count_pieces();
    let stream = fixture.send_raw(format!("GET {target} HTTP/1.0\r\n\r\n").as_bytes());
    wait_until(|| count_pieces() > initial_count);
    fixture.start_node(1);
    fixture.wait_for_spare_count(0, 0);
    let return_count = count_pieces();
    let mut status_line = [0; 12];
    (&stream).read_exact(&mut status_line).unwrap();
    assert!(status_line.ends_with(b"200"));
    assert!(count_pieces() - return_count < 50, "{}", count_pieces() - return_count);
}

#[test]
fn an_invented_encoding_with_slow_pieces_does_not_occupy_a_reader() {
    let (mut fixture, _) = start_with_slow_liar();
    let target = format!("/v1/benchmarks/{}", fixture.get_holdout_digest());
    assert_eq!(fixture.fetch_text(&target).0, 500);

    fixture.restart_with(1, |_| {});
    fixture.wait_for_spare_count(0, 0);
    fixture.assert_reads_unchanged(0);
}

#[test]
fn invented_encodings_do_not_hide_the_shards_of_a_validator_that_keeps_everything() {
    let mut fixture = ArchiveCluster::new(4);
    fixture.configs[0].retention = Retention::Full;
    fixture.start_nodes(0..4);
    fixture.create_history();
    fixture.expire_history(0..4);
    let invent_shards =
        |period| (0..16).map(move |i| (describe_invented_shard(period), Digest([i; 32])));
    let liar = Arc::new(fixture.create_liar((0..2).flat_map(invent_shards).collect()));
    [1, 2].into_iter().for_each(|index| fixture.restart_as_liar(index, Lie::NoInventory));
    fixture
        .restart_with(LIAR_INDEX, |environment| environment.archive_decorator = Some(liar.clone()));
    // Each validator has one availability query open at a time, and only validator 0 is left to ask.
    [1, 2].into_iter().for_each(|index| fixture.stop_node(index));
    let count = liar.inventory_count.load(Ordering::SeqCst);
    wait_until(|| liar.inventory_count.load(Ordering::SeqCst) >= count + 4);
    fixture.assert_reads_unchanged(0);
}

#[test]
fn a_false_claim_of_pruning_does_not_leave_a_single_copy() {
    let mut fixture = ArchiveCluster::new(4);
    // Nothing is pruned.
    fixture.restart_as_liar(LIAR_INDEX, Lie::NoInventory);
    fixture.start_nodes(0..4);
    fixture.create_history();
    fixture.finalize_round(EXPIRY_ROUND);
    let (liar, filter) =
        (Arc::new(fixture.create_liar(Vec::new())), Arc::new(BackfillFilter(true.into())));
    fixture.restart_with(0, |environment| environment.message_decorator = Some(filter.clone()));
    fixture.restart_with(LIAR_INDEX, |environment| {
        environment.archive_decorator = Some(liar.clone());
        environment.message_decorator = Some(filter.clone());
    });
    fixture.start_nodes(0..4);
    // A validator that was down for the whole retention time lacks the same data.
    [1, 2].into_iter().for_each(|index| fixture.wipe_node(index));
    fixture.start_nodes(0..4);
    [1, 2].into_iter().for_each(|index| fixture.wait_for_history(index, |_| true));
    let count = liar.inventory_count.load(Ordering::SeqCst);
    wait_until(|| liar.inventory_count.load(Ordering::SeqCst) >= count + 12);
    filter.0.store(false, Ordering::SeqCst);

    for index in [1, 2] {
        fixture.wait_for_history(index, |history| history.incomplete_period_count == 0);
    }
    fixture.wipe_node(0);
    fixture.assert_reads_unchanged(1);
}

/// The commands refuse such a change, but the ledger's rules admit it.
#[test]
fn the_status_names_the_retired_validators_until_their_successor_has_the_unpruned_rounds() {
    let mut fixture = ArchiveCluster::new(1);
    fixture.consortium.settings.period_round_count = Some(100);
    fixture.start_nodes([0]);
    fixture.submit_to(0, &fixture.prove_score(0, 1)).unwrap();
    fixture.finalize_round(EXPIRY_ROUND);
    let filter = Arc::new(BackfillFilter(true.into()));
    fixture.restart_with(0, |environment| environment.message_decorator = Some(filter.clone()));
    fixture.start_nodes([0]);
    fixture.start_node(1);
    let edits = vec![
        Edit::AddValidator(fixture.validators[1].clone()),
        Edit::RemoveValidator { name: "validator-0".into() },
    ];
    fixture.submit_to(0, &fixture.sign_change(EXPIRY_ROUND + 1, edits)).unwrap();
    (1..=2).for_each(|count| drop(fixture.finalize_round(EXPIRY_ROUND + count)));
    fixture.pass_deadline(EXPIRY_ROUND + 6);
    let endpoint = fixture.connect_to(1);
    let fetch_status = || fixture.runtime.block_on(endpoint.fetch_status()).unwrap();
    wait_until(|| fetch_status().gateway.reported_round == EXPIRY_ROUND + 6);
    let history = fetch_status().history.unwrap();
    assert_eq!(history.needed_retired_validators, ["validator-0"]);
    assert!(history.missing_round_count > EXPIRY_ROUND, "{history:?}");
    filter.0.store(false, Ordering::SeqCst);
    wait_until(|| fetch_status().history.is_none());
    assert!(fixture.fetch_body(1, "/v1/records/1/transactions").is_some());
}

#[test]
fn the_status_names_a_needed_retired_validator_that_is_stopped() {
    let mut fixture = start_with_needed_retired_validator();
    (0..2).for_each(|index| fixture.stop_node(index));
    fixture.start_nodes([1]);
    fixture.wait_for_history(1, |history| history.needed_retired_validators == ["validator-0"]);
}

#[test]
fn a_retired_validator_that_is_still_a_peer_gets_no_benchmark() {
    let mut fixture = start_with_needed_retired_validator();
    let digest = zkpot_ledger::BenchmarkDigest(fixture.benchmark.get_digest());
    let path = fixture.get_path(&format!("data-0/benchmarks/{digest}"));
    std::fs::remove_file(&path).unwrap();
    fixture.configs[0].benchmarks.clear();
    fixture.restart_with(0, |environment| {
        environment.message_decorator = Some(Arc::new(BackfillFilter(true.into())));
    });
    let endpoint = fixture.connect_to(0);
    let fetch_peers = || fixture.runtime.block_on(endpoint.fetch_status()).unwrap().peers;
    wait_until(|| fetch_peers().iter().any(|peer| peer.is_reachable));
    // A download takes a few round trips. A slow machine cannot make this fail.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(!path.exists());
}

/// Returns a cluster in which validator 1 has replaced validator 0, and lacks a proof of round 1.
fn start_with_needed_retired_validator() -> ArchiveCluster {
    let mut fixture = ArchiveCluster::new(1);
    fixture.consortium.settings.period_round_count = Some(100);
    let filter = Arc::new(BackfillFilter(true.into()));
    fixture.start_nodes([0]);
    fixture.submit_to(0, &fixture.prove_score(0, 1)).unwrap();
    fixture.finalize_round(EXPIRY_ROUND);
    fixture.restart_with(0, |environment| environment.message_decorator = Some(filter));
    fixture.start_nodes([0]);
    fixture.start_node(1);
    let edits = vec![
        Edit::AddValidator(fixture.validators[1].clone()),
        Edit::RemoveValidator { name: "validator-0".into() },
    ];
    fixture.submit_to(0, &fixture.sign_change(EXPIRY_ROUND + 1, edits)).unwrap();
    (1..=2).for_each(|count| drop(fixture.finalize_round(EXPIRY_ROUND + count)));
    fixture.pass_deadline(EXPIRY_ROUND + 6);
    let endpoint = fixture.connect_to(1);
    let fetch_status = || fixture.runtime.block_on(endpoint.fetch_status()).unwrap();
    wait_until(|| fetch_status().gateway.reported_round == EXPIRY_ROUND + 6);
    fixture
}

#[test]
fn a_rebuilt_validator_is_ready_only_once_it_holds_the_open_rounds_transactions() {
    let mut fixture = ArchiveCluster::new(4);
    fixture.start_nodes(0..4);
    fixture.submit_to(0, &fixture.prove_score(0, 1)).unwrap();
    let filter = Arc::new(BackfillFilter(true.into()));
    for index in 1..4 {
        fixture.restart_with(index, |environment| {
            environment.message_decorator = Some(filter.clone());
        });
    }
    fixture.start_nodes(0..4);
    fixture.wipe_node(0);
    fixture.start_nodes([0]);
    wait_until(|| {
        let (status, body) = fixture.fetch_text("/ready");
        assert_eq!(status, 503, "{body}");
        body.contains("fetching the transactions")
    });
    filter.0.store(false, Ordering::SeqCst);
    wait_until(|| fixture.fetch_text("/ready").0 == 200);
}
