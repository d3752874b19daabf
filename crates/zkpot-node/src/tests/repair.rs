//! Damage to the data directory of a validator, which repairs it from its peers.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use zkpot_api::ErrorCode;
use zkpot_client::RoundSelector;
use zkpot_consensus::{Message, RoundMessage};
use zkpot_ledger::claims::Manifest;
use zkpot_ledger::{
    BenchmarkDigest, ConfigurationChain, Ed25519, Edit, FinalRecord, PublicKey, Signed, Transaction,
};

use super::cluster::{TestCluster, assert_recorded};
use super::{TIMEOUT, wait_until};
use crate::{ApiAccess, Environment, MessageDecorator, Node};

fn get_log_path(cluster: &TestCluster) -> PathBuf {
    cluster.get_path("data-0/log/000000.log")
}

/// Flips one bit in each occurrence of `pattern` in the file, without replacing the file.
pub fn flip_bit_in(path: &Path, pattern: &[u8]) {
    let (bytes, file) = (fs::read(path).unwrap(), File::options().write(true).open(path).unwrap());
    let offsets = (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(pattern));
    let flip_bit = |offset| file.write_all_at(&[pattern[0] ^ 1], offset as u64).unwrap();
    assert!(offsets.map(flip_bit).count() > 0, "the file lacks the pattern");
}

pub fn start_with_decorator(
    cluster: &mut TestCluster,
    index: usize,
    value: Arc<dyn MessageDecorator>,
) {
    let environment = Environment { message_decorator: Some(value), ..cluster.prepare_start() };
    cluster.nodes[index] = Some(Node::start(&cluster.configs[index], environment).unwrap());
}

/// Waits for a scrub of validator 0 that starts after this call, and for the end of all repairs.
pub fn wait_for_scrub(cluster: &TestCluster) {
    let metrics = &cluster.nodes[0].as_ref().unwrap().metrics;
    let count = metrics.scrubs.get();
    wait_until(|| metrics.scrubs.get() >= count + 2 && metrics.damaged_rounds.get() == 0);
}

/// Four rounds, of which the first has a configuration change and two submissions.
struct History {
    records: Vec<FinalRecord>,
    transactions: Vec<Transaction>,
}

impl History {
    fn create(cluster: &TestCluster) -> Self {
        let change = cluster.sign_change(1, vec![Edit::RemoveBank { name: "bank-3".into() }]);
        let transactions = vec![change, cluster.prove_score(0, 1), cluster.prove_score(1, 1)];
        transactions
            .iter()
            .for_each(|transaction| drop(cluster.submit_to(0, transaction).unwrap()));
        let fetch_record = |round| {
            let (endpoint, round) = (cluster.connect_to(0), RoundSelector::Number(round));
            cluster.runtime.block_on(endpoint.fetch_record(round, TIMEOUT)).unwrap()
        };
        cluster.finalize_round(4);
        Self { records: (1..=4).map(fetch_record).collect(), transactions }
    }

    /// Returns whether validator 0 serves all of it. It must never serve anything else.
    fn is_served(&self, cluster: &TestCluster) -> bool {
        let (endpoint, mut is_served) = (cluster.connect_to(0), true);
        for FinalRecord { record, .. } in &self.records {
            let round = RoundSelector::Number(record.header.round);
            let result = cluster.runtime.block_on(endpoint.fetch_record(round, Duration::ZERO));
            let chain = ConfigurationChain::new(cluster.consortium.build_genesis(), &Ed25519);
            is_served &= result.is_ok_and(|actual| {
                assert_eq!(actual.record, *record);
                assert!(record.header.round > 2 || chain.verify_record(actual).is_ok());
                true
            });
        }
        for expected in &self.transactions {
            let header = expected.get_header();
            let request = endpoint.fetch_transaction(header.round, header.compute_id());
            let result = cluster.runtime.block_on(request);
            is_served &= result.inspect(|actual| assert_eq!(actual, expected)).is_ok();
        }
        // The changed configuration is served without its members, which have their own route.
        let header = &self.records[0].record.header;
        let members_hash = header.membership.as_ref().unwrap().scheduled.hash;
        let members = cluster.fetch_text(&format!("/v1/rounds/3/members/{members_hash}")).1;
        let configurations = cluster.fetch_text("/v1/configurations").1;
        is_served
            && configurations.contains(&header.configuration_hash.to_string())
            && members.contains("bank-3")
    }
}

fn create_scrubbing_cluster() -> TestCluster {
    let mut cluster = TestCluster::new(4, ApiAccess::Plaintext);
    cluster.configs[0].scrub_interval_seconds = Some(1.try_into().unwrap());
    cluster
}

#[test]
fn answers_a_read_of_a_damaged_proof_with_an_error_and_then_repairs_it() {
    let mut cluster = TestCluster::start(4);
    let history = History::create(&cluster);
    let (endpoint, transaction) = (cluster.connect_to(0), &history.transactions[1]);
    flip_bit_in(&get_log_path(&cluster), &transaction.proof[..64]);
    let request = endpoint.fetch_transaction(1, transaction.get_header().compute_id());
    assert_eq!(cluster.expect_code(request), ErrorCode::Internal);
    assert!(!cluster.fetch_text("/metrics").1.contains("zkpot_storage_read_errors_total 0\n"));
    wait_until(|| history.is_served(&cluster));
    cluster.stop_node(3);
    cluster.finalize_round(5);
}

#[test]
fn reports_a_round_as_soon_as_its_rewarded_proof_is_repaired() {
    let mut cluster = TestCluster::start(4);
    let transaction = cluster.prove_rewarded_score();
    cluster.submit_to(0, &transaction).unwrap();
    // After a restart, the second verification starts only with the record.
    cluster.stop_node(0);
    cluster.start_nodes([0]);
    wait_until(|| {
        cluster.fetch_text("/metrics").1.contains("zkpot_verification_seconds_count 1\n")
    });
    flip_bit_in(&get_log_path(&cluster), &transaction.proof[..64]);
    assert_recorded(&cluster.finalize_round(1), &[&transaction]);
    let metrics = &cluster.nodes[0].as_ref().unwrap().metrics;
    assert!(metrics.storage_read_errors.get() > 0);
    assert_eq!((metrics.confirmed_proofs.get(), metrics.unconfirmed_reports.get()), (1, 0));
}

#[test]
fn finds_and_repairs_damage_that_nobody_reads() {
    let mut cluster = create_scrubbing_cluster();
    cluster.start_nodes(0..4);
    let history = History::create(&cluster);
    let digest = BenchmarkDigest(cluster.benchmark.get_digest());
    let benchmark_path = cluster.get_path(&format!("data-0/benchmarks/{digest}"));
    let (log_path, identity_path) = (get_log_path(&cluster), cluster.get_path("data-0/identity"));
    let files = [&benchmark_path, &identity_path].map(|path| (path, fs::read(path).unwrap()));
    let damages: [&dyn Fn(); 6] = [
        &|| flip_bit_in(&log_path, &history.transactions[2].proof[..64]),
        &|| flip_bit_in(&log_path, &history.records[2].record.header.balances_hash.0),
        &|| files.iter().for_each(|(path, bytes)| flip_bit_in(path, &bytes[30..50])),
        &|| files.iter().for_each(|(path, _)| fs::remove_file(path).unwrap()),
        &|| fs::write(&log_path, "").unwrap(),
        &|| fs::remove_file(&log_path).unwrap(),
    ];
    for (index, damage) in damages.into_iter().enumerate() {
        damage();
        wait_for_scrub(&cluster);
        assert!(history.is_served(&cluster), "damage {index}");
        assert!(files.iter().all(|(path, bytes)| fs::read(path).unwrap() == *bytes), "{index}");
    }
    // The repairs are in the log, so they outlast the index.
    cluster.stop_node(0);
    fs::remove_file(cluster.get_path("data-0/index.redb")).unwrap();
    cluster.start_nodes([0]);
    assert!(history.is_served(&cluster));
}

#[test]
fn a_completed_scrub_has_counted_the_rounds_that_it_could_not_repair() {
    let mut cluster = create_scrubbing_cluster();
    cluster.start_nodes(0..4);
    History::create(&cluster);
    (1..4).for_each(|index| cluster.stop_node(index));
    let digest = BenchmarkDigest(cluster.benchmark.get_digest());
    fs::write(cluster.get_path(&format!("data-0/benchmarks/{digest}")), "damaged").unwrap();
    let metrics = &cluster.nodes[0].as_ref().unwrap().metrics;
    let count = metrics.scrubs.get();
    wait_until(|| metrics.scrubs.get() >= count + 2);
    assert_eq!(metrics.damaged_rounds.get(), 1);
}

#[test]
fn a_read_of_a_transaction_that_the_index_lacks_starts_a_repair() {
    let mut cluster = TestCluster::start(4);
    let history = History::create(&cluster);
    let transaction = &history.transactions[1];
    (0..4).for_each(|index| cluster.stop_node(index));
    flip_bit_in(&get_log_path(&cluster), &transaction.proof[..64]);
    fs::remove_file(cluster.get_path("data-0/index.redb")).unwrap();
    // Without peers it repairs nothing, and its next start replays no damaged commit.
    cluster.start_node(0);
    cluster.stop_node(0);
    cluster.start_nodes(0..4);
    let (endpoint, id) = (cluster.connect_to(0), transaction.get_header().compute_id());
    assert_eq!(cluster.expect_code(endpoint.fetch_transaction(2, id)), ErrorCode::NotFound);
    assert_eq!(cluster.expect_code(endpoint.fetch_transaction(1, id)), ErrorCode::Internal);
    wait_until(|| history.is_served(&cluster));
}

/// Drops the transactions of round 2 that a validator serves, and counts those messages.
#[derive(Default)]
struct TransactionFilter(AtomicUsize);

impl MessageDecorator for TransactionFilter {
    fn decorate_message(&self, _: PublicKey, message: &Message) -> Vec<Message> {
        let is_dropped = matches!(message, Message::Transactions(2, _));
        self.0.fetch_add(is_dropped.into(), Ordering::SeqCst);
        Vec::from_iter((!is_dropped).then(|| message.clone()))
    }
}

#[test]
fn a_scrub_covers_every_old_round_while_new_ones_become_final() {
    let mut cluster = TestCluster::new(4, ApiAccess::Plaintext);
    let filter = Arc::new(TransactionFilter::default());
    (1..4).for_each(|index| start_with_decorator(&mut cluster, index, filter.clone()));
    cluster.start_nodes(0..4);
    let (endpoint, metrics) = (cluster.connect_to(0), &cluster.nodes[0].as_ref().unwrap().metrics);
    // A read of the damaged header of `round` starts a scrub.
    let damage_history = |round, transactions: &[Transaction]| {
        let header = borsh::to_vec(&cluster.finalize_round(round).record.header).unwrap();
        // Damage to commits that the index lacks would start a second scrub.
        std::thread::sleep(Duration::from_secs(3));
        filter.0.store(0, Ordering::SeqCst);
        transactions.iter().for_each(|each| flip_bit_in(&get_log_path(&cluster), &each.proof));
        flip_bit_in(&get_log_path(&cluster), &header);
        let request = endpoint.fetch_header(RoundSelector::Number(round), Duration::ZERO);
        assert_eq!(cluster.expect_code(request), ErrorCode::Internal);
    };
    let transactions = [1, 2].map(|round| cluster.prove_score(0, round));
    cluster.submit_to(0, &transactions[0]).unwrap();
    damage_history(1, &[]);
    wait_until(|| metrics.scrubs.get() > 0);

    // The next scrub begins with round 2, and waits there for each peer's timeout.
    cluster.submit_to(0, &transactions[1]).unwrap();
    damage_history(3, &transactions);
    wait_until(|| filter.0.load(Ordering::SeqCst) > 0);
    let scrub_count = metrics.scrubs.get();
    cluster.finalize_round(4);
    wait_until(|| metrics.scrubs.get() > scrub_count);
    let request = endpoint.fetch_transaction(1, transactions[0].get_header().compute_id());
    assert_eq!(cluster.runtime.block_on(request).unwrap(), transactions[0]);
}

#[test]
fn starts_on_a_truncated_log_with_or_without_its_index() {
    for has_index in [true, false] {
        let mut cluster = TestCluster::start(4);
        let history = History::create(&cluster);
        let transaction = cluster.prove_score(2, 5);
        cluster.submit_to(0, &transaction).unwrap();
        cluster.stop_node(0);
        File::options().write(true).open(get_log_path(&cluster)).unwrap().set_len(100).unwrap();
        if !has_index {
            fs::remove_file(cluster.get_path("data-0/index.redb")).unwrap();
        }
        cluster.start_nodes([0]);
        wait_until(|| history.is_served(&cluster));
        cluster.stop_node(1);
        assert_recorded(&cluster.finalize_round(5), &[&transaction]);
    }
}

#[test]
fn rebuilds_a_truncated_index_while_it_votes() {
    let mut cluster = TestCluster::start(4);
    let history = History::create(&cluster);
    // The restart empties the index's cache.
    cluster.stop_node(0);
    cluster.start_nodes([0]);
    cluster.stop_node(3);
    fs::write(cluster.get_path("data-0/index.redb"), "").unwrap();
    let transaction = cluster.prove_score(2, 5);
    cluster.submit_to(0, &transaction).unwrap();
    assert_recorded(&cluster.finalize_round(5), &[&transaction]);
    wait_until(|| cluster.nodes[0].as_ref().unwrap().metrics.repairs.get() > 0);
    assert!(history.is_served(&cluster));
}

#[test]
fn serves_no_whole_damaged_benchmark_and_fetches_it_again() {
    let cluster = TestCluster::start(4);
    let digest = BenchmarkDigest(cluster.benchmark.get_digest());
    let path = cluster.get_path(&format!("data-0/benchmarks/{digest}"));
    let expected = fs::read(&path).unwrap();
    for length in [0, 20, expected.len() - 1] {
        fs::write(&path, &expected[..length]).unwrap();
        let mut response = Vec::new();
        let request = format!("GET /v1/benchmarks/{digest} HTTP/1.0\r\n\r\n");
        let _ =
            std::io::Read::read_to_end(&mut cluster.send_raw(request.as_bytes()), &mut response);
        let is_complete = response.ends_with(&expected[..length]);
        assert!(!(response.starts_with(b"HTTP/1.0 200") && is_complete), "length {length}");
        wait_until(|| fs::read(&path).unwrap() == expected);
        cluster.wait_for_availability(0, zkpot_api::Availability::Ready);
    }
}

/// Corrupts every record and transaction that a validator serves, in a different part each time.
struct Forger {
    is_active: AtomicBool,
    forgery_count: AtomicUsize,
}

impl MessageDecorator for Forger {
    fn decorate_message(&self, _: PublicKey, message: &Message) -> Vec<Message> {
        let mut message = message.clone();
        let get_variant = || self.forgery_count.fetch_add(1, Ordering::SeqCst) % 3;
        match &mut message {
            _ if !self.is_active.load(Ordering::SeqCst) => {}
            Message::Records(records) => match get_variant() {
                0 => records[0].record.header.unallocated += 1,
                1 => records[0].record.entries.clear(),
                _ => records[0].certificate.claim.view += 1,
            },
            Message::Transactions(_, transactions) => match get_variant() {
                0 => transactions[0].proof = "another proof".into(),
                1 => transactions[0].signed_header.signature.0[0] ^= 1,
                _ => transactions[0].signed_header.header.round += 1,
            },
            _ => {}
        }
        vec![message]
    }
}

#[test]
fn stores_nothing_that_peers_forge() {
    let mut cluster = create_scrubbing_cluster();
    let forger = Arc::new(Forger { is_active: false.into(), forgery_count: 0.into() });
    (1..4).for_each(|index| start_with_decorator(&mut cluster, index, forger.clone()));
    cluster.start_nodes(0..4);
    let history = History::create(&cluster);
    let entries_root = history.records[0].record.header.entries_root;
    for pattern in [&history.transactions[2].proof[..64], &entries_root.0] {
        forger.forgery_count.store(0, Ordering::SeqCst);
        forger.is_active.store(true, Ordering::SeqCst);
        flip_bit_in(&get_log_path(&cluster), pattern);
        wait_until(|| forger.forgery_count.load(Ordering::SeqCst) > 6);
        wait_until(|| cluster.fetch_text("/metrics").1.contains("zkpot_damaged_rounds 1\n"));
        assert!(!history.is_served(&cluster));
        forger.is_active.store(false, Ordering::SeqCst);
        wait_until(|| history.is_served(&cluster));
    }
}

/// Keeps a validator's manifests instead of sending them, so that no peer can restore one and the
/// round stays open.
#[derive(Default)]
struct ManifestFilter(Mutex<Vec<Signed<Manifest>>>);

impl MessageDecorator for ManifestFilter {
    fn decorate_message(&self, _: PublicKey, message: &Message) -> Vec<Message> {
        match message {
            Message::Round(_, RoundMessage::Manifest(manifest)) => {
                self.0.lock().push(manifest.clone())
            }
            // A proposal has its proposer's manifest.
            Message::Round(_, RoundMessage::Proposal(..)) => {}
            _ => return vec![message.clone()],
        }
        Vec::new()
    }
}

/// Returns a stopped cluster whose validator 0 had sealed round 5 when `damage` was called.
fn damage_sealed_validator(damage: impl Fn(&TestCluster, &History)) -> TestCluster {
    let mut cluster = TestCluster::start(4);
    let history = History::create(&cluster);
    cluster.submit_to(0, &cluster.prove_score(2, 5)).unwrap();
    cluster.stop_node(3);
    cluster.stop_node(0);
    let filter = Arc::new(ManifestFilter::default());
    start_with_decorator(&mut cluster, 0, filter.clone());
    cluster.start_nodes([0]);
    cluster.pass_deadline(5);
    wait_until(|| !filter.0.lock().is_empty());
    damage(&cluster, &history);
    (0..3).for_each(|index| cluster.stop_node(index));
    cluster
}

/// Validator 0 gets no quorum of recovery answers, so it can send only a manifest that it has kept.
#[track_caller]
fn assert_manifest_kept(mut cluster: TestCluster) {
    let filter = Arc::new(ManifestFilter::default());
    start_with_decorator(&mut cluster, 0, filter.clone());
    cluster.start_node(1);
    wait_until(|| !filter.0.lock().is_empty());
}

#[test]
fn keeps_its_manifest_when_the_log_is_lost_while_it_runs() {
    let damages: [fn(_) -> _; 2] = [fs::remove_file, |path| fs::write(path, "")];
    for damage in damages {
        assert_manifest_kept(damage_sealed_validator(|cluster, _| {
            damage(get_log_path(cluster)).unwrap();
        }));
    }
}

#[test]
fn keeps_its_manifest_when_it_must_fetch_earlier_records_again() {
    let cluster = damage_sealed_validator(|cluster, history| {
        flip_bit_in(&get_log_path(cluster), &history.records[0].record.header.entries_root.0);
    });
    fs::remove_file(cluster.get_path("data-0/index.redb")).unwrap();
    assert_manifest_kept(cluster);
}

#[test]
fn finalizes_the_round_after_losing_an_admission_that_its_manifest_lists() {
    let mut cluster = damage_sealed_validator(|_, _| {});
    let (path, transaction) = (get_log_path(&cluster), cluster.prove_score(2, 5));
    flip_bit_in(&path, &transaction.get_header().get_submission().unwrap().commitment.0);
    (0..3).for_each(|index| cluster.start_node(index));
    assert_eq!(cluster.finalize_round(5).record.entries.len(), 1);
}

#[test]
fn a_quorum_that_has_lost_a_reported_record_waits_for_a_validator_that_has_it() {
    let mut cluster = TestCluster::start(4);
    let history = History::create(&cluster);
    (0..4).for_each(|index| cluster.stop_node(index));
    for index in 0..3 {
        let log_path = cluster.get_path(&format!("data-{index}/log/000000.log"));
        flip_bit_in(&log_path, &history.records[0].record.header.entries_root.0);
        fs::remove_file(cluster.get_path(&format!("data-{index}/index.redb"))).unwrap();
    }
    (0..3).for_each(|index| cluster.start_node(index));
    // A quorum that had recovered would finalize round 1 again once rule W2's 5 s have passed.
    let (endpoint, end_time) = (cluster.connect_to(0), Instant::now() + Duration::from_secs(7));
    while Instant::now() < end_time {
        let request = endpoint.fetch_record(RoundSelector::Number(1), Duration::ZERO);
        assert_eq!(cluster.expect_code(request), ErrorCode::Recovering);
        std::thread::sleep(Duration::from_millis(50));
    }
    cluster.start_nodes(0..4);
    wait_until(|| history.is_served(&cluster));
}
