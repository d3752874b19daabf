//! Validators on five years of empty rounds.

use std::sync::Arc;
use std::time::{Duration, Instant};

use zkpot_client::RoundSelector;
use zkpot_consensus::{Checkpoint, Write};
use zkpot_ledger::{Ed25519, LedgerState, RecordHash, Round};

use super::cluster::{TestCluster, assert_recorded};
use crate::ApiAccess;
use crate::storage::{DataDirectory, DirectoryIdentity, StoreWriter};

const ROUND_COUNT: Round = 263_000;
const ROUNDS_PER_COMMIT: Round = 1_000;

/// Fills the data directories of the first `validator_count` validators, and returns the hash of
/// each commit's last record.
fn write_history(cluster: &TestCluster, validator_count: usize) -> Vec<(Round, RecordHash)> {
    let genesis = cluster.consortium.build_genesis();
    let open_writer = |index: usize| {
        let public_key = cluster.validators[index].public_key;
        let identity = DirectoryIdentity { genesis_hash: genesis.get_hash(), public_key };
        let directory = DataDirectory::open(&cluster.configs[index].data_directory, identity);
        StoreWriter::open(directory.unwrap().open_store_files().unwrap(), genesis.clone()).unwrap()
    };
    let mut writers: Vec<_> = (0..validator_count).map(open_writer).collect();
    let (mut state, mut hashes) = (LedgerState::from_genesis(genesis.clone()), Vec::new());
    while state.get_round() < ROUND_COUNT {
        let mut writes = Vec::new();
        for _ in 0..ROUNDS_PER_COMMIT {
            let context = state.get_round_context(state.get_round() + 1, &Ed25519).unwrap();
            let (record, next) = state.build_record([]).unwrap();
            let record =
                Arc::new(cluster.consortium.finalize_record(context.get_committee(), record));
            state = next;
            writes.push(Write::Record {
                record,
                state: state.clone(),
                discarded_transactions: vec![],
            });
        }
        let round = state.get_round();
        let checkpoint =
            Checkpoint { reported_round: round, backfilled_round: round, ..Checkpoint::default() };
        writes.push(Write::Checkpoint(checkpoint));
        let commit = |writer: StoreWriter| writer.commit_writes(writes.clone(), || {}).unwrap();
        writers = writers.into_iter().map(commit).collect();
        writers.iter().for_each(|writer| writer.get_store().update_index().unwrap());
        hashes.push((round, state.get_record_hash()));
    }
    hashes
}

#[test]
#[ignore = "writes 1 GB and takes about a minute"]
fn starts_reads_and_catches_up_on_263_000_rounds() {
    let mut cluster = TestCluster::new(4, ApiAccess::Plaintext);
    let hashes = write_history(&cluster, 3);
    cluster.pass_deadline(ROUND_COUNT);
    // The first start also stores the benchmark and builds the verifier's tables.
    cluster.start_nodes(0..3);
    cluster.stop_node(0);
    let start = Instant::now();
    cluster.start_node(0);
    println!("start: {:?}", start.elapsed());
    cluster.start_nodes(0..3);

    let start = Instant::now();
    cluster.start_node(3);
    let endpoint = cluster.connect_to(3);
    let read_header = |round, wait| {
        cluster.runtime.block_on(endpoint.fetch_header(RoundSelector::Number(round), wait))
    };
    assert!((0..10).any(|_| read_header(ROUND_COUNT, super::TIMEOUT).is_ok()));
    println!("catch-up of an empty validator: {:?}", start.elapsed());

    let start = Instant::now();
    for &(round, hash) in &hashes {
        assert_eq!(read_header(round, Duration::ZERO).unwrap().header.compute_hash(), hash);
    }
    println!("mean read: {:?}", start.elapsed() / hashes.len() as u32);

    cluster.stop_node(0);
    cluster.start_nodes(1..4);
    let transaction = cluster.prove_score(0, ROUND_COUNT + 1);
    cluster.submit_to(3, &transaction).unwrap();
    assert_recorded(&cluster.finalize_round(ROUND_COUNT + 1), &[&transaction]);
}
