//! Validators on five years of empty rounds, and on a day of full ones.
//!
//! The tests measure the heap of the whole process, so they need `--test-threads 1`.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use peak_alloc::PeakAlloc;
use zkpot_client::RoundSelector;
use zkpot_consensus::{ReportingState, Write};
use zkpot_devnet::map_on_each_core;
use zkpot_devnet::testing::wait_for_value;
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{BenchmarkDigest, Ed25519, LedgerState, RecordHash, Round, Signer, Transaction};
use zkpot_proof::Prover;
use zkpot_storage::{DataDirectory, DirectoryIdentity, Origin, StoreWriter};

use super::cluster::{TestCluster, assert_recorded};
use super::{TIMEOUT, wait_until};
use crate::ApiAccess;

#[global_allocator]
pub(super) static HEAP: PeakAlloc = PeakAlloc;

const VALIDATOR_COUNT: usize = 4;
/// The validator that starts with an empty disk. All before it have the whole history.
const EMPTY_INDEX: usize = VALIDATOR_COUNT - 1;
const BANK_COUNT: usize = 600;
const ROUNDS_PER_DAY: Round = 144;
const ROUNDS_PER_FIVE_YEARS: Round = 263_000;
const MAX_WRITES_PER_COMMIT: usize = 1_000;
const READ_COUNT: usize = 1_000;
const RESTART_COUNT: usize = 5;
/// The index's page cache of 8 MiB, which a short ledger does not fill, and its overhead.
const MAX_HEAP_GROWTH: usize = 10 << 20;
const MAX_TIME_TO_VOTE: Duration = Duration::from_secs(30);

/// What one validator with the whole history costs.
#[derive(Debug)]
struct Costs {
    /// The minimum over the restarts, from the start until it admits transactions.
    start_time: Duration,
    /// The median of reads of headers from the whole ledger.
    read_time: Duration,
    /// The peak over a start and those reads.
    heap_bytes: usize,
}

/// Fills all data directories but the last, starts their validators, and returns the hash
/// of each record.
pub(super) fn start_on_history(
    cluster: &mut TestCluster,
    round_count: Round,
    create_transactions: impl Fn(&TestCluster, &LedgerState) -> Vec<Transaction>,
) -> Vec<RecordHash> {
    let mut state = LedgerState::from_genesis(cluster.consortium.build_genesis());
    let holder_count = cluster.consortium.settings.validators.len() - 1;
    let hashes =
        append_history(cluster, holder_count, &mut state, round_count, create_transactions);
    let byte_count = count_bytes(&cluster.configs[0].data_directory);
    println!("{round_count} rounds: {} bytes per round", byte_count / round_count);
    cluster.start_nodes(0..holder_count);
    hashes
}

/// Advances `state`, the clock and the data directories of the first `holder_count` validators, which
/// are not running, to `last_round`. Returns the hash of each new record.
pub(super) fn append_history(
    cluster: &TestCluster,
    holder_count: usize,
    state: &mut LedgerState,
    last_round: Round,
    mut create_transactions: impl FnMut(&TestCluster, &LedgerState) -> Vec<Transaction>,
) -> Vec<RecordHash> {
    let genesis = cluster.consortium.build_genesis();
    let open_writer = |index: usize| {
        let public_key = cluster.validators[index].public_key;
        let identity = DirectoryIdentity { genesis_hash: genesis.get_hash(), public_key };
        let directory =
            DataDirectory::open(&cluster.configs[index].data_directory, identity).unwrap();
        directory.get_origin_file().write_origin(Origin::Original, 0).unwrap();
        let files = directory.open_store_files(&cluster.consortium.validator_keys[index]);
        StoreWriter::open(files.unwrap(), genesis.clone()).unwrap()
    };
    let mut writers: Vec<_> = (0..holder_count).map(open_writer).collect();
    let (mut hashes, mut writes) = (Vec::new(), Vec::new());
    for round in state.get_round() + 1..=last_round {
        let context = state.get_round_context(round, &Ed25519).unwrap();
        let transactions = create_transactions(cluster, state);
        let (record, next) =
            state.build_record(transactions.iter().map(|t| t.get_header())).unwrap();
        let record = Arc::new(cluster.consortium.finalize_record(context.get_committee(), record));
        *state = next;
        hashes.push(state.get_record_hash());
        writes.extend(transactions.into_iter().map(|transaction| {
            Write::Transaction(round, transaction.get_header().compute_id(), transaction)
        }));
        writes.push(Write::Record { record, state: state.clone(), discarded_transactions: vec![] });
        if writes.len() >= MAX_WRITES_PER_COMMIT || round == last_round {
            let reporting_state = ReportingState {
                reported_round: round,
                backfilled_round: round,
                ..ReportingState::default()
            };
            writes.push(Write::ReportingState(reporting_state));
            let commit = |writer: StoreWriter| writer.commit_writes(writes.clone(), || {}).unwrap();
            writers = writers.into_iter().map(commit).collect();
            writers.iter().for_each(|writer| writer.get_store().update_index().unwrap());
            writes.clear();
        }
    }
    cluster.pass_deadline(last_round);
    hashes
}

pub(super) fn count_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| count_bytes(&entry.unwrap().path())).sum(),
        Err(_) => path.metadata().unwrap().len(),
    }
}

/// Checks headers from the whole ledger of validator `index`, and returns the median read time.
fn read_headers(cluster: &TestCluster, index: usize, hashes: &[RecordHash]) -> Duration {
    let endpoint = cluster.connect_to(index);
    let read_header = |_| {
        let (hash_index, start) = (rand::random_range(0..hashes.len()), Instant::now());
        let selector = RoundSelector::Number(hash_index as Round + 1);
        let answer = cluster.runtime.block_on(endpoint.fetch_header(selector, Duration::ZERO));
        assert_eq!(answer.unwrap().header.compute_hash(), hashes[hash_index]);
        start.elapsed()
    };
    let mut times: Vec<_> = (0..READ_COUNT).map(read_header).collect();
    *times.select_nth_unstable(READ_COUNT / 2).1
}

fn measure_costs(cluster: &mut TestCluster, hashes: &[RecordHash]) -> Costs {
    let mut initial_heap_bytes = 0;
    let restart = |_| {
        cluster.stop_node(0);
        HEAP.reset_peak_usage();
        initial_heap_bytes = HEAP.current_usage();
        let start = Instant::now();
        cluster.start_nodes([0]);
        start.elapsed()
    };
    let start_time = (0..RESTART_COUNT).map(restart).min().unwrap();
    let read_time = read_headers(cluster, 0, hashes);
    let costs = Costs { start_time, read_time, heap_bytes: HEAP.peak_usage() - initial_heap_bytes };
    println!("{} rounds: {costs:?}", hashes.len());
    costs
}

/// Starts the empty validator in place of validator 0, so that every quorum needs it, and returns
/// the time until the first receipt.
fn replace_validator(cluster: &mut TestCluster, hashes: &[RecordHash]) -> Duration {
    let round = hashes.len() as Round + 1;
    let transaction = cluster.prove_score(0, round);
    HEAP.reset_peak_usage();
    let (start, initial_heap_bytes) = (Instant::now(), HEAP.current_usage());
    cluster.start_node(EMPTY_INDEX);
    let endpoint = cluster.connect_to(EMPTY_INDEX);
    let wait_for_header = || endpoint.fetch_header(RoundSelector::Number(round - 1), TIMEOUT);
    assert!((0..10).any(|_| cluster.runtime.block_on(wait_for_header()).is_ok()));
    cluster.stop_node(0);
    wait_until(|| cluster.submit_to(EMPTY_INDEX, &transaction).is_ok());
    let (time, heap_bytes) = (start.elapsed(), HEAP.peak_usage() - initial_heap_bytes);
    println!(
        "an empty validator votes after {time:?}; all validators' heaps grew by {heap_bytes} bytes"
    );
    let fetch_oldest = || endpoint.fetch_header(RoundSelector::Number(1), Duration::ZERO);
    wait_for_value("round 1 is fetched", 10 * TIMEOUT, || {
        cluster.runtime.block_on(fetch_oldest()).ok()
    });
    println!("it holds every record after {:?}", start.elapsed());
    read_headers(cluster, EMPTY_INDEX, hashes);
    assert_recorded(&cluster.finalize_round(round), &[&transaction]);
    time
}

#[test]
#[ignore = "writes 1 GB and takes about a minute"]
fn costs_no_more_on_263_000_rounds_than_on_144() {
    let [(_, _, young), (mut cluster, hashes, aged)] =
        [ROUNDS_PER_DAY, ROUNDS_PER_FIVE_YEARS].map(|round_count| {
            let mut cluster = TestCluster::new(VALIDATOR_COUNT, ApiAccess::Plaintext);
            let hashes = start_on_history(&mut cluster, round_count, |_, _| Vec::new());
            let costs = measure_costs(&mut cluster, &hashes);
            (cluster, hashes, costs)
        });
    // The ledger is 1,800 times as long. The margins allow for a loaded machine.
    assert!(aged.start_time < 3 * young.start_time + Duration::from_millis(100));
    assert!(aged.read_time < 3 * young.read_time + Duration::from_millis(1));
    assert!(aged.heap_bytes < young.heap_bytes + MAX_HEAP_GROWTH);
    replace_validator(&mut cluster, &hashes);
}

#[test]
#[ignore = "makes 86,400 proofs in about 45 CPU-minutes, and writes 2 GB"]
fn votes_within_30_seconds_when_a_day_of_full_rounds_behind() {
    let mut cluster = TestCluster::new(VALIDATOR_COUNT, ApiAccess::Plaintext);
    let TestConsortium { bank_keys, settings, .. } =
        TestConsortium::new(2, VALIDATOR_COUNT, BANK_COUNT);
    (cluster.consortium.bank_keys, cluster.consortium.settings.banks) = (bank_keys, settings.banks);
    let (genesis, prover) =
        (cluster.consortium.build_genesis(), Prover::new(cluster.benchmark.clone()));
    let digest = BenchmarkDigest(cluster.benchmark.get_digest());
    let models: Vec<_> = (0..BANK_COUNT).map(|bank| cluster.generate_model(bank)).collect();
    let hashes = start_on_history(&mut cluster, ROUNDS_PER_DAY, |cluster, state| {
        let round = state.get_round() + 1;
        map_on_each_core(cluster.consortium.bank_keys.iter().zip(&models), |(key, model)| {
            let context = genesis.build_proof_context(round, &key.get_public_key()).unwrap();
            let (statement, proof) = prover.prove(&context, model).unwrap();
            Transaction::sign_submission(key, digest, &statement, proof.into())
        })
    });
    measure_costs(&mut cluster, &hashes);
    assert!(replace_validator(&mut cluster, &hashes) < MAX_TIME_TO_VOTE);

    // It verifies the history's proofs in the background, from the oldest round on.
    let endpoint = cluster.connect_to(EMPTY_INDEX);
    let record = cluster.runtime.block_on(endpoint.fetch_record(RoundSelector::Number(2), TIMEOUT));
    for entry in record.unwrap().record.entries {
        let fetch_transaction = || endpoint.fetch_transaction(2, entry.header.compute_id());
        wait_until(|| cluster.runtime.block_on(fetch_transaction()).is_ok());
    }
}
