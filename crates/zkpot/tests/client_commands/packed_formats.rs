//! The data directories of earlier releases are packed, and their rounds then pass the same audit.
//!
//! The validators run in this process, on a clock that starts where the archive's ledger stopped.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{fs, thread};

use serde_json::Value;
use tokio::runtime::Runtime;
use zkpot_client::{Endpoint, RoundSelector, Session, SubmitOptions, SubmitOutcome};
use zkpot_devnet::testing::wait_for_value;
use zkpot_files::FileFormat;
use zkpot_ledger::{
    Body, Change, Configuration, Edit, Round, SecretKey, SignedChange, Timing, Transaction,
};
use zkpot_node::{Environment, Node, ValidatorConfig, WallClock};

use crate::cluster::Workspace;
use crate::stored_formats::{FORMAT_1, FORMAT_2, Fixture, extract_archive};

/// Both archives end before this round, in which the operators activate rules version 3.
const UPGRADE_ROUND: Round = 12;
const TIMEOUT: Duration = Duration::from_secs(600);

/// Stands still in [`UPGRADE_ROUND`], so that no load makes the change late, until it jumps.
struct RoundClock {
    timing: Timing,
    /// The round from which it runs, and since when.
    jump: OnceLock<(Round, Instant)>,
}

impl WallClock for RoundClock {
    fn get_time(&self) -> SystemTime {
        let jump = self.jump.get().map(|(round, time)| (*round, time.elapsed()));
        let (round, elapsed) = jump.unwrap_or((UPGRADE_ROUND, Duration::ZERO));
        let time_ms = self.timing.get_deadline_ms(round) - self.timing.round_duration_ms / 2;
        UNIX_EPOCH + Duration::from_millis(time_ms) + elapsed
    }
}

/// Starts a CONNECT proxy that leads from the addresses in `genesis` to those of `endpoints`.
fn start_proxy(genesis: &Configuration, endpoints: &[&Endpoint]) -> SocketAddr {
    let pairs = genesis.validators.iter().zip(endpoints).map(|(old, new)| {
        [old, new.get_validator()].map(|validator| validator.api_url.replace("https://", "")).into()
    });
    let addresses = Arc::new(BTreeMap::<String, String>::from_iter(pairs));
    let serve_tunnel = move |client: TcpStream| {
        let lines = BufReader::new(&client).lines().map_while(Result::ok);
        let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
        let address = head.split(' ').nth(1).and_then(|address| addresses.get(address));
        let validator = TcpStream::connect(address.ok_or(io::ErrorKind::InvalidData)?)?;
        (&client).write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
        let forward = |mut source: &TcpStream, mut target: &TcpStream| {
            io::copy(&mut source, &mut target).and(target.shutdown(Shutdown::Both))
        };
        thread::scope(|scope| {
            scope.spawn(|| forward(&client, &validator));
            forward(&validator, &client)
        })
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for client in listener.incoming() {
            let serve_tunnel = serve_tunnel.clone();
            thread::spawn(move || serve_tunnel(client?));
        }
    });
    address
}

/// Writes the configuration of a client that has no state, and returns its path.
fn create_client(workspace: &Workspace, name: &str, key_path: &str, proxy: SocketAddr) -> String {
    let path = format!("{name}.toml");
    let settings =
        format!("key = '{key_path}'\nstate_directory = '{name}'\nproxy = 'http://{proxy}'");
    workspace.write_text(&path, format!("genesis = 'genesis.zkc'\n{settings}"));
    path
}

async fn activate_rules_3(session: &Session, operator_keys: &[SecretKey]) {
    session.synchronize().await.unwrap();
    let (client, sender) = (session.get_client(), &operator_keys[0]);
    let parent = client.get_configuration(UPGRADE_ROUND);
    let edits = vec![Edit::SetRulesVersion(3)].into();
    let change = Change { parent_hash: parent.get_hash(), edits };
    let mut approvals = Vec::from_iter(operator_keys.iter().map(|key| change.create_approval(key)));
    approvals.sort();
    let body = Body::Change(Box::new(SignedChange { change, approvals }));
    let transaction =
        Transaction::sign(sender, parent.chain_id, UPGRADE_ROUND, body, Default::default());
    let report = client.submit(sender, &transaction, &SubmitOptions::default()).await.unwrap();
    assert!(matches!(report.outcome, SubmitOutcome::Saved(_)), "{:?}", report.outcome);
}

/// Returns the number of benchmarks, and whether the start of the log has been freed.
fn inspect_directory(path: &Path) -> (usize, bool) {
    let entries = fs::read_dir(path.join("benchmarks")).unwrap();
    let benchmark_count = entries.filter(|entry| entry.as_ref().unwrap().path().is_file()).count();
    let log = fs::metadata(path.join("log/000000.log")).unwrap();
    (benchmark_count, log.blocks() * 512 < log.len() / 2)
}

/// Deletes all that validators 1 and 2 have of the pruned rounds, and the index of validator 2, so that
/// it does not even know that it has pruned. Returns the paths that a repair must restore.
fn delete_pruned_files(configs: &[ValidatorConfig]) -> Vec<PathBuf> {
    let [_, first, second, ..] = configs else { return Vec::new() };
    let list_files = |path: PathBuf| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let paths = Vec::from_iter(
        list_files(first.data_directory.join("packs"))
            .chain(list_files(second.data_directory.join("packs")))
            .chain([second.data_directory.join("index.redb")]),
    );
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    // A transition that is repaired stays in the log until the next period is pruned.
    let is_transition = |path: &PathBuf| path.to_string_lossy().contains("transition");
    paths.into_iter().filter(|path| !is_transition(path)).collect()
}

/// `expected_counts` are those of the audited proofs, and of the holdouts that pruning deletes.
fn check_packing(
    fixture: &Fixture,
    auditor_key_path: &str,
    operator_key_paths: &[&str],
    expected_counts: (u64, usize),
) {
    let (workspace, runtime) = (extract_archive(fixture.archive_name), Runtime::new().unwrap());
    let genesis = Configuration::read_file(&workspace.get_path("genesis.zkc")).unwrap();
    let validators = fixture.configure_validators(&workspace, &genesis);
    let endpoints = Vec::from_iter(validators.iter().map(|(endpoint, ..)| endpoint));
    let proxy = start_proxy(&genesis, &endpoints);
    let configs = Vec::from_iter(validators.iter().map(|(_, path, _)| {
        let text = fs::read_to_string(workspace.get_path(path)).unwrap();
        workspace.write_text(
            path,
            format!("log_retention_seconds = 0\nscrub_interval_seconds = 5\n{text}"),
        );
        ValidatorConfig::read_file(&workspace.get_path(path)).unwrap()
    }));
    let clock = Arc::new(RoundClock { timing: genesis.timing, jump: OnceLock::new() });
    let start_nodes = || {
        let environment = Environment { clock: clock.clone(), ..Environment::default() };
        Vec::from_iter(configs.iter().map(|c| Node::start(c, environment.clone()).unwrap()))
    };
    let wait_for_round = |round| {
        for endpoint in &endpoints {
            let fetch = || endpoint.fetch_header(RoundSelector::Number(round), Duration::ZERO);
            wait_for_value("the round is final", TIMEOUT, || runtime.block_on(fetch()).ok());
        }
    };
    let run_audit = |name| {
        let path = create_client(&workspace, name, auditor_key_path, proxy);
        let command = format!("audit --config {path} --last-round {}", UPGRADE_ROUND - 1);
        let report = workspace.run_command(command).unwrap();
        let fields = ["result", "record_hash", "proof_count", "transaction_count", "total_rewards"];
        Value::from_iter(fields.map(|field| (field, report[field].clone())))
    };

    let nodes = start_nodes();
    wait_for_round(UPGRADE_ROUND - 1);
    let expected_audit = run_audit("first-auditor");
    assert_eq!(expected_audit["result"], "passed");
    assert_eq!(expected_audit["proof_count"], expected_counts.0);
    let (benchmark_count, is_freed) = inspect_directory(&configs[0].data_directory);
    assert!(!is_freed);

    let path = create_client(&workspace, "upgrader", operator_key_paths[0], proxy);
    let read_key = |path: &&str| SecretKey::read_file(&workspace.get_path(path)).unwrap();
    let operator_keys = Vec::from_iter(operator_key_paths.iter().map(read_key));
    let session = Session::open(&workspace.get_path(&path)).unwrap();
    runtime.block_on(activate_rules_3(&session, &operator_keys));
    let last_round = *genesis.get_periods().get_rounds(0).end();
    clock.jump.set((last_round + 3, Instant::now())).unwrap();
    for config in &configs {
        let expected = (benchmark_count - expected_counts.1, true);
        let is_pruned = || (inspect_directory(&config.data_directory) == expected).then_some(());
        wait_for_value("the log and the holdouts are freed", TIMEOUT, is_pruned);
    }

    // The index is rebuilt from what remains of the log.
    nodes.into_iter().for_each(|node| node.stop().unwrap());
    fs::remove_file(configs[0].data_directory.join("index.redb")).unwrap();
    let deleted_files = delete_pruned_files(&configs);
    let _nodes = start_nodes();
    wait_for_round(last_round + 2);
    let is_repaired = || deleted_files.iter().all(|path| path.exists()).then_some(());
    wait_for_value("the deleted files are repaired", TIMEOUT, is_repaired);
    if let Some(config) = configs.get(1) {
        let path = config.data_directory.join(format!("benchmarks/{}", genesis.schedule[0].digest));
        let expected = fs::read(&path).unwrap();
        fs::write(&path, &expected[1..]).unwrap();
        let is_repaired = || fs::read(&path).ok().filter(|actual| *actual == expected);
        wait_for_value(
            "the public benchmark of the pruned rounds is repaired",
            TIMEOUT,
            is_repaired,
        );
    }
    assert_eq!(run_audit("second-auditor"), expected_audit);
    fixture.check_saved_transactions(&workspace, endpoints.into_iter());
}

#[test]
fn a_directory_of_format_1_is_packed_and_passes_an_audit() {
    check_packing(&FORMAT_1, "auditor/auditor.key", &["operator-0/operator.key"], (2, 0));
}

#[test]
fn directories_of_format_2_are_packed_and_pass_an_audit() {
    let operator_key_paths = ["operator-0.key", "operator-1.key", "operator-2.key"];
    // Later rounds may still use the scheduled holdout and the last rolling one.
    check_packing(&FORMAT_2, "auditor.key", &operator_key_paths, (15, 1));
}
