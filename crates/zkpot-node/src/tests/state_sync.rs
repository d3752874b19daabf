//! An empty validator that starts from a state, and the states at the ends of periods.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use zkpot_api::{Availability, ErrorCode};
use zkpot_client::{RoundSelector, Session};
use zkpot_consensus::{Event, Message};
use zkpot_devnet::testing::wait_for_value;
use zkpot_ledger::{
    Body, Commitment, Edit, LedgerState, PublicKey, Registration, Round, Transaction,
};

use super::aged_ledger::start_on_history;
use super::cluster::{TestCluster, assert_recorded};
use super::{TIMEOUT, wait_until};
use crate::{ApiAccess, Environment, MessageDecorator, Node};

const ROUND_COUNT: Round = 40;
const CHANGE_ROUND: Round = 3;
const EMPTY_INDEX: usize = 3;

/// Drops the requests for earlier records while it is true.
struct HistoryBlocker(AtomicBool);

impl MessageDecorator for HistoryBlocker {
    fn decorate_message(&self, _: PublicKey, message: &Message) -> Vec<Message> {
        let is_blocked =
            matches!(message, Message::HistoryRequest(..)) && self.0.load(Ordering::SeqCst);
        Vec::from_iter((!is_blocked).then(|| message.clone()))
    }
}

fn sign_registration(cluster: &TestCluster, round: Round) -> Transaction {
    let body = Body::Registration(Registration {
        sequence_number: round,
        commitment: Commitment([round as u8; 32]),
    });
    let (key, chain_id) =
        (&cluster.consortium.bank_keys[round as usize % 4], cluster.consortium.settings.chain_id);
    Transaction::sign(key, chain_id, round, body, Default::default())
}

/// Starts three of four validators on a history with one registration in each round, and one change.
fn start_cluster(customize: impl FnOnce(&mut TestCluster)) -> TestCluster {
    let mut cluster = TestCluster::new(4, ApiAccess::Plaintext);
    customize(&mut cluster);
    start_on_history(&mut cluster, ROUND_COUNT, |cluster, state| {
        let round = state.get_round() + 1;
        let change = cluster.sign_change(round, vec![Edit::SetMaxBenchmarkAgeSeconds(9)]);
        [sign_registration(cluster, round)]
            .into_iter()
            .chain((round == CHANGE_ROUND).then_some(change))
            .collect()
    });
    cluster
}

fn start_without_history(cluster: &mut TestCluster, blocker: &Arc<HistoryBlocker>) {
    let environment =
        Environment { message_decorator: Some(blocker.clone()), ..cluster.prepare_start() };
    cluster.nodes[EMPTY_INDEX] =
        Some(Node::start(&cluster.configs[EMPTY_INDEX], environment).unwrap());
    cluster.wait_for_availability(EMPTY_INDEX, Availability::Ready);
}

fn wait_for_state(cluster: &TestCluster, index: usize, round: Round) -> LedgerState {
    let endpoint = cluster.connect_to(index);
    wait_for_value("the state is derived", TIMEOUT, || {
        cluster.runtime.block_on(endpoint.fetch_state(round)).ok()
    })
}

#[test]
fn votes_before_it_has_the_history_and_denies_nothing_meanwhile() {
    let mut cluster = start_cluster(|cluster| {
        cluster.consortium.settings.period_round_count = Some(10);
        cluster.configs[EMPTY_INDEX].scrub_interval_seconds = 1.try_into().ok();
    });
    let blocker = Arc::new(HistoryBlocker(true.into()));
    start_without_history(&mut cluster, &blocker);
    cluster.stop_node(EMPTY_INDEX);
    cluster.stop_node(0);
    start_without_history(&mut cluster, &blocker);
    let transaction = cluster.prove_score(0, ROUND_COUNT + 1);
    wait_until(|| cluster.submit_to(EMPTY_INDEX, &transaction).is_ok());
    assert_recorded(&cluster.finalize_round(ROUND_COUNT + 1), &[&transaction]);

    let (endpoint, old) = (cluster.connect_to(EMPTY_INDEX), sign_registration(&cluster, 1));
    let old_id = old.get_header().compute_id();
    let codes = [
        cluster.expect_code(endpoint.fetch_record(RoundSelector::Number(1), Duration::ZERO)),
        cluster.expect_code(endpoint.fetch_header(RoundSelector::Number(1), Duration::ZERO)),
        cluster.expect_code(endpoint.fetch_headers(1..=5)),
        cluster.expect_code(endpoint.fetch_inclusion_proof(1, old_id)),
        cluster.expect_code(endpoint.fetch_changes(1)),
    ];
    assert_eq!(codes, [ErrorCode::Recovering; 5]);
    assert_eq!(cluster.expect_code(endpoint.fetch_state(10)), ErrorCode::NotFound);
    assert_eq!(cluster.runtime.block_on(endpoint.fetch_changes(CHANGE_ROUND + 2)).unwrap(), []);
    assert_eq!(
        cluster.submit_to(EMPTY_INDEX, &old).unwrap_err().get_code(),
        Some(ErrorCode::OutcomeUnknown)
    );
    let metrics = Arc::clone(&cluster.nodes[EMPTY_INDEX].as_ref().unwrap().metrics);
    wait_until(|| metrics.scrubs.get() > 0);

    blocker.0.store(false, Ordering::SeqCst);
    wait_until(|| cluster.runtime.block_on(endpoint.fetch_transaction(1, old_id)).is_ok());
    let read_ledger = |index| {
        let endpoint = cluster.connect_to(index);
        let headers = cluster.runtime.block_on(endpoint.fetch_headers(1..=ROUND_COUNT)).unwrap();
        let changes = cluster.runtime.block_on(endpoint.fetch_changes(1)).unwrap();
        assert_eq!((headers.len() as Round, changes.len()), (ROUND_COUNT, 1));
        (headers, changes, [10, 40].map(|round| wait_for_state(&cluster, index, round)))
    };
    assert_eq!(read_ledger(EMPTY_INDEX), read_ledger(1));
    assert_eq!((metrics.storage_read_errors.get(), metrics.damaged_rounds.get()), (0, 0));
}

#[test]
fn repairs_its_oldest_record_before_it_has_the_configuration_of_that_round() {
    let mut cluster = start_cluster(|_| {});
    let blocker = Arc::new(HistoryBlocker(true.into()));
    start_without_history(&mut cluster, &blocker);
    let fetch_header = |cluster: &TestCluster, round| {
        let endpoint = cluster.connect_to(EMPTY_INDEX);
        cluster
            .runtime
            .block_on(endpoint.fetch_header(RoundSelector::Number(round), Duration::ZERO))
    };
    let oldest = wait_for_value("the adopted round is reported", TIMEOUT, || {
        (1..=ROUND_COUNT).find_map(|round| fetch_header(&cluster, round).ok())
    });
    assert!(oldest.header.round > CHANGE_ROUND + 2);
    cluster.stop_node(EMPTY_INDEX);
    let path = cluster.get_path(&format!("data-{EMPTY_INDEX}/log/000000.log"));
    let (mut log, header) = (fs::read(&path).unwrap(), borsh::to_vec(&oldest.header).unwrap());
    let offsets = Vec::from_iter(memchr::memmem::find_iter(&log, &header));
    assert!(offsets.len() >= 2, "the record and the header");
    offsets.into_iter().for_each(|offset| log[offset] ^= 1);
    fs::write(path, log).unwrap();
    cluster.start_node(EMPTY_INDEX);
    wait_until(|| {
        [1, oldest.header.round].iter().all(|round| fetch_header(&cluster, *round).is_ok())
    });
}

#[test]
fn backfills_only_the_rounds_that_the_peers_have_not_pruned() {
    let mut cluster = start_cluster(|_| {});
    let blocker = Arc::new(HistoryBlocker(true.into()));
    start_without_history(&mut cluster, &blocker);
    // No peer can serve a transaction of the first round.
    for index in 0..EMPTY_INDEX {
        cluster.stop_node(index);
        let decorator = Arc::new(TransactionBlocker(1));
        let environment =
            Environment { message_decorator: Some(decorator), ..cluster.prepare_start() };
        cluster.nodes[index] = Some(Node::start(&cluster.configs[index], environment).unwrap());
    }
    blocker.0.store(false, Ordering::SeqCst);
    let (endpoint, node) =
        (cluster.connect_to(EMPTY_INDEX), cluster.nodes[EMPTY_INDEX].as_ref().unwrap());
    let fetch_registration = |round| {
        endpoint
            .fetch_transaction(round, sign_registration(&cluster, round).get_header().compute_id())
    };
    wait_until(|| {
        node.inbox.send_event(Event::HistoryPruned(20));
        cluster.runtime.block_on(fetch_registration(ROUND_COUNT - 1)).is_ok()
    });
    assert!(cluster.runtime.block_on(fetch_registration(21)).is_ok());
    assert_eq!(cluster.expect_code(fetch_registration(20)), ErrorCode::NotFound);
    assert_eq!(node.metrics.storage_read_errors.get(), 0);
}

/// Drops the transactions of one round.
struct TransactionBlocker(Round);

impl MessageDecorator for TransactionBlocker {
    fn decorate_message(&self, _: PublicKey, message: &Message) -> Vec<Message> {
        let is_blocked = matches!(message, Message::Transactions(round, _) if *round == self.0);
        Vec::from_iter((!is_blocked).then(|| message.clone()))
    }
}

#[test]
fn serves_the_state_of_each_period_and_derives_a_damaged_one_again() {
    let cluster =
        start_cluster(|cluster| cluster.consortium.settings.period_round_count = Some(10));
    let endpoint = cluster.connect_to(0);
    let check_state = |round| {
        let header = endpoint.fetch_header(RoundSelector::Number(round), Duration::ZERO);
        let header = cluster.runtime.block_on(header).unwrap().header;
        assert_eq!(wait_for_state(&cluster, 0, round).verify_commitment(&header), Ok(()));
    };
    let identity_path = cluster.get_path("data-0/identity");
    fs::remove_file(&identity_path).unwrap();
    [10, 20, 30, 40].into_iter().for_each(check_state);
    let codes = [0, 15, 50].map(|round| cluster.expect_code(endpoint.fetch_state(round)));
    assert_eq!(codes, [ErrorCode::NotFound, ErrorCode::NotFound, ErrorCode::NotFinal]);
    for round in [20, 30] {
        fs::write(cluster.configs[0].data_directory.join(format!("states/{round}")), "damaged")
            .unwrap();
    }
    [30, 20].into_iter().for_each(check_state);
    // The scrub that this damage starts also covers the files of no round.
    wait_until(|| cluster.nodes[0].as_ref().unwrap().metrics.scrubs.get() > 0);
    assert!(identity_path.exists());
    let directory = cluster.configs[0].data_directory.join("states");
    fs::copy(directory.join("10"), directory.join("40")).unwrap();
    check_state(40);
}

#[test]
fn a_client_verifies_a_state_under_rules_version_2() {
    // A period has the 24 rounds of a day.
    let cluster = start_cluster(|cluster| cluster.consortium.settings.rules_version = 2);
    let states = [0, 1, 2].map(|index| wait_for_state(&cluster, index, 24));
    let config_path = cluster.get_path("client.toml");
    fs::write(&config_path, "genesis = 'genesis'\nstate_directory = 'client'").unwrap();
    let state = cluster.runtime.block_on(async {
        Session::open(&config_path).unwrap().get_reader().fetch_state(24).await.unwrap()
    });
    assert!(states.iter().all(|other| *other == state));
    assert_eq!(state.get_registration(0).unwrap().1.sequence_number, 24);
}
