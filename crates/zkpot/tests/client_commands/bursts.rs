//! What banks read at the same time, over limited links and beside a validator that trickles.

use std::sync::Arc;

use zkpot_client::{ConnectionSet, LedgerReader, Session, SubmitOptions, Submitter, get_time_ms};
use zkpot_devnet::{Consortium, KeySource};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{Body, Registration, SecretKey, Transaction};
use zkpot_model::Benchmark;
use zkpot_train::SyntheticPopulation;

use crate::cluster::{Cluster, Workspace, run_concurrently, select_bank};
use crate::metered_proxy::MeteredProxy;

const READER_COUNT: usize = 12;

/// Runs the commands at once, and asserts that all succeed within 1.2 times their payload.
fn assert_burst_succeeds(
    cluster: &Cluster,
    proxy: &MeteredProxy,
    payload_length: usize,
    format_command: impl Fn(usize) -> String,
) {
    proxy.take_received_length();
    let commands: [_; READER_COUNT] = std::array::from_fn(format_command);
    for result in run_concurrently(cluster, commands) {
        result.unwrap();
    }
    let traffic = proxy.take_received_length() as f64 / (READER_COUNT * payload_length) as f64;
    println!("The traffic is {traffic:.3} times the payload.");
    assert!((1.0..=1.2).contains(&traffic));
}

#[test]
fn a_burst_of_downloads_sends_the_rows_about_once() {
    let (workspace, population) = (Workspace::new(), SyntheticPopulation::new(3, 8).unwrap());
    let benchmark = population.generate_benchmark(0, 64_000, Benchmark::PUBLIC_SALT).unwrap();
    benchmark.write_file(&workspace.get_path("public"), IfExists::Fail).unwrap();
    let cluster = Cluster::start_with(workspace, 4, |_| {});
    let proxy = MeteredProxy::start(&cluster, 300e3);
    assert_burst_succeeds(&cluster, &proxy, benchmark.encode_file().len(), |index| {
        let config = std::fs::read_to_string(cluster.get_path("bank-0/bank.toml")).unwrap();
        let is_kept =
            |line: &&str| ["proxy", "genesis", "key"].iter().any(|key| line.starts_with(key));
        let config = Vec::from_iter(config.lines().filter(is_kept)).join("\n");
        let config = format!("{config}\nstate_directory = 'state-{index}'");
        cluster.write_text(&format!("bank-0/{index}.toml"), config);
        format!("benchmark fetch --config bank-0/{index}.toml --output rows-{index}")
    });
}

/// Sends eight registrations of each of `keys` in round 1.
async fn fill_round(cluster: &Cluster, keys: Vec<SecretKey>) {
    let mut tasks = tokio::task::JoinSet::new();
    for key in keys {
        let genesis = Arc::clone(cluster.devnet.get_genesis());
        tasks.spawn(async move {
            let (chain_id, reader) =
                (genesis.chain_id, LedgerReader::new(genesis, ConnectionSet::new(Some(&key))));
            for sequence_number in 0..8 {
                let commitment = [1; 32].into();
                let body = Body::Registration(Registration { sequence_number, commitment });
                let transaction = Transaction::sign(&key, chain_id, 1, body, Default::default());
                let submitter = Submitter::new(reader.clone());
                submitter.submit(&key, &transaction, &SubmitOptions::default()).await.unwrap();
            }
        });
        if tasks.len() == 64 {
            tasks.join_next().await.unwrap().unwrap();
        }
    }
    tasks.join_all().await;
}

#[test]
fn results_cost_an_agent_a_few_kilobytes_and_a_burst_of_readers_the_record_about_once() {
    // Round 1 must admit 2,400 registrations, which takes about 50 s on 2 shared cores. This test does
    // not check that speed, so it starts again with a longer round if the round ends first.
    let core_count = std::thread::available_parallelism().unwrap().get();
    let min_seconds = if core_count < 8 { 90 } else { 30 };
    let (bank, runtime) = (select_bank(0), tokio::runtime::Runtime::new().unwrap());
    let start_full_round = |round_seconds| {
        let (mut keys, duration) = (Vec::new(), std::time::Duration::from_secs(round_seconds));
        let cluster = Cluster::start_with(Workspace::with_generated_data(), 4, |consortium| {
            let benchmark = consortium.public_benchmark.take().unwrap();
            *consortium = Consortium::generate(KeySource::Random, 4, 301, duration, benchmark);
            keys = consortium.bank_keys[1..].to_vec();
        });
        let proxy = MeteredProxy::start(&cluster, 250e3);
        let agent = cluster.spawn_command(format!("agent {bank} --model model-0 --last-round 1"));
        cluster.wait_until_open(1);
        runtime.block_on(fill_round(&cluster, keys));
        let open_round = cluster.devnet.get_genesis().timing.get_round_at(get_time_ms());
        (open_round == 1).then_some((cluster, proxy, agent))
    };
    let (cluster, proxy, mut agent) = [min_seconds, 3 * min_seconds]
        .into_iter()
        .find_map(start_full_round)
        .expect("the registrations outlasted the longer round");
    let result = agent.wait_for_result().unwrap();
    assert_eq!((&result["status"], &result["rank"]), (&"included".into(), &1.into()));
    let agent_length = proxy.take_received_length();

    // A bank whose submission was refused reads as little.
    let session = Session::open(&cluster.get_path("bank-0/bank.toml")).unwrap();
    for id in [[0; 32], [128; 32], [255; 32]] {
        let proof = session.get_reader().fetch_inclusion_proof(1, id.into());
        assert_eq!(runtime.block_on(proof), Ok(None));
    }
    let absence_length = proxy.take_received_length();
    let record = runtime.block_on(session.get_reader().fetch_record(1)).unwrap();
    let record_length = borsh::object_length(&*record).unwrap();
    println!("Agent: {agent_length} B. Absences: {absence_length} B. Record: {record_length} B.");
    assert_burst_succeeds(&cluster, &proxy, record_length, |_| {
        format!("ledger show {bank} --round 1")
    });
    assert!(record_length > 256_000 && agent_length.max(absence_length) < 64_000);
}
