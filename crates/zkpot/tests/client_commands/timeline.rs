//! What `ledger timeline`, `status` and the metrics name when validator processes or banks are slow.
//!
//! A busy machine makes further validators late, so the tests assert whom a report names, and the
//! simulator's tests assert whom it does not.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Runtime;
use zkpot_client::{Endpoint, Session, get_time_ms};
use zkpot_consensus::{Message, Proposal, RoundMessage};
use zkpot_devnet::testing::wait_for_value;
use zkpot_devnet::{Launcher, Supervisor};
use zkpot_files::FileFormat;
use zkpot_ledger::claims::Manifest;
use zkpot_ledger::{
    Committee, Configuration, Digest, DirectRequest, Ed25519, Nonce, PublicKey, Round, SecretKey,
    Transaction, VoteRequest,
};
use zkpot_node::{
    ByteStream, ClientProtocol, ClientStreamDecorator, Environment, MessageDecorator, Node,
    StreamDecorator, ValidatorConfig,
};

use crate::cluster::{AUDITOR, Cluster, PROGRAM, Workspace, select_bank, wait_until};

const TIMEOUT: Duration = Duration::from_secs(120);
const SLOW_RESPONSE_DELAY: Duration = Duration::from_millis(800);

/// Starts four validators with rounds of 8 s, whose settlement interval is then 4 s.
fn start_cluster() -> Cluster {
    Cluster::start_with(Workspace::with_generated_data(), 4, |consortium| {
        consortium.settings.timing.round_duration_ms = 8_000;
    })
}

/// Sleeps until `offset_ms` after the deadline of `round`.
fn sleep_until(cluster: &Cluster, round: Round, offset_ms: i64) {
    let time_ms =
        cluster.devnet.get_genesis().timing.get_deadline_ms(round).saturating_add_signed(offset_ms);
    sleep(Duration::from_millis(time_ms.saturating_sub(get_time_ms())));
}

/// Returns a round whose deadline is at least 4 s away.
fn select_round(cluster: &Cluster) -> Round {
    cluster.devnet.get_genesis().timing.get_round_at(get_time_ms() + 4_000).max(1)
}

/// Waits until `round` is reported, and returns its combined timeline.
fn read_timeline(cluster: &Cluster, round: Round) -> Value {
    cluster.read_record(round);
    wait_for_value("the median validator has reported the round", TIMEOUT, || {
        let report =
            cluster.run_command(format!("ledger timeline {AUDITOR} --round {round}")).unwrap();
        report["report_delay_ms"].is_u64().then_some(report)
    })
}

/// Returns the names in the field `list` of the cause `kind`.
fn list_names<'a>(report: &'a Value, kind: &str, list: &str) -> Vec<&'a str> {
    let causes = report["causes"].as_array().unwrap().iter().filter(|cause| cause["kind"] == kind);
    causes
        .flat_map(|cause| cause[list].as_array().unwrap())
        .map(|name| name.as_str().unwrap())
        .collect()
}

#[track_caller]
fn assert_late(report: &Value, kind: &str, name: &str) {
    assert!(list_names(report, kind, "validators").contains(&name), "{report:#}");
    assert!(report["late_validators"].as_array().unwrap().contains(&name.into()), "{report:#}");
}

fn run_text_command(cluster: &Cluster, arguments: &str) -> String {
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split(' ')).args(AUDITOR.split(' ')).current_dir(cluster.get_path(""));
    String::from_utf8(command.output().unwrap().stdout).unwrap()
}

fn wait_for_metric(cluster: &Cluster, index: usize, line: &str) {
    let endpoint = Endpoint::new(cluster.devnet.get_validators()[index].clone(), None);
    let runtime = Runtime::new().unwrap();
    wait_until(line, || {
        runtime.block_on(endpoint.fetch_metrics()).is_ok_and(|text| text.contains(line))
    });
}

/// Replaces the process of validator 3 with a node in this process, whose `environment` has the faults.
fn start_faulty_validator(cluster: &mut Cluster, environment: Environment) -> Node {
    cluster.devnet.supervisor.kill_validators(&[3]).unwrap();
    let config =
        ValidatorConfig::read_file(&cluster.devnet.get_layout().get_validator_config_path(3));
    Node::start(&config.unwrap(), environment).unwrap()
}

#[test]
fn names_a_paused_quorum_also_after_a_restart_and_over_a_range() {
    let mut cluster = start_cluster();
    let (round, paused) = (select_round(&cluster), [1, 2, 3]);
    let error = cluster.get_failure(format!("ledger timeline {AUDITOR} --round {}", round + 100));
    assert!(error.contains("no timeline before its deadline"), "{error}");
    sleep_until(&cluster, round, -1_500);
    paused.iter().for_each(|index| cluster.devnet.supervisor.pause_validator(*index).unwrap());
    sleep_until(&cluster, round, 4_000);
    paused.iter().for_each(|index| cluster.devnet.supervisor.resume_validator(*index).unwrap());
    let check_report = |report: &Value| {
        paused
            .iter()
            .for_each(|index| assert_late(report, "paused", &format!("validator-{index}")));
        assert_eq!(report["causes"][0]["kind"], "paused", "{report:#}");
        assert!(report["report_delay_ms"].as_u64() >= Some(4_000), "{report:#}");
    };
    check_report(&read_timeline(&cluster, round));

    cluster.read_record(round + 1);
    cluster.devnet.supervisor.kill_validators(&[0, 1, 2, 3]).unwrap();
    cluster.start_validators();
    check_report(&read_timeline(&cluster, round));
    let range = format!("--first-round {round} --last-round {round}");
    let report = cluster.run_command(format!("ledger timeline {AUDITOR} {range}")).unwrap();
    let row = &report["validators"][2];
    assert_eq!(
        (&row["punctuality_percent"], &row["late_round_counts"]),
        (&json!(0.0), &json!({ "paused": 1 }))
    );
    let text = run_text_command(&cluster, &format!("ledger timeline --round {round}"));
    assert!(
        text.contains("the process was paused") && text.contains("validator-2, validator-3\n"),
        "{text}"
    );
}

#[test]
fn names_a_silent_validator_without_its_timeline() {
    let cluster = start_cluster();
    let round = select_round(&cluster);
    cluster.devnet.supervisor.pause_validator(2).unwrap();
    let report = read_timeline(&cluster, round);
    assert_eq!(report["validators"][2]["lateness"], "absent", "{report:#}");
    let error = report["missing_timelines"]["validator-2"].as_str().unwrap();
    assert!(error.starts_with("no answer within"), "{error}");
    let report =
        cluster.run_command(format!("ledger timeline {AUDITOR} --first-round {round}")).unwrap();
    assert_eq!(report["validators"][2]["availability_percent"], 0.0, "{report:#}");
    wait_for_metric(&cluster, 0, "zkpot_peer_reachable{peer=\"validator-2\"} 0\n");
}

/// Delays every byte that a validator sends to its peers or clients.
struct SlowSender;

impl SlowSender {
    fn delay_stream(stream: Box<dyn ByteStream>) -> Box<dyn ByteStream> {
        let (inner, outer) = tokio::io::duplex(1 << 20);
        let ((mut remote_reader, mut remote_writer), (mut local_reader, mut local_writer)) =
            (tokio::io::split(stream), tokio::io::split(inner));
        let (sender, mut chunks) = tokio::sync::mpsc::unbounded_channel();
        let queue_chunks = async move {
            let mut chunk = Vec::with_capacity(1 << 16);
            while let Ok(1..) = local_reader.read_buf(&mut chunk).await {
                let _ = sender.send((Instant::now() + SLOW_RESPONSE_DELAY, chunk.split_off(0)));
            }
        };
        let write_chunks = async move {
            while let Some((time, chunk)) = chunks.recv().await {
                tokio::time::sleep_until(time.into()).await;
                remote_writer.write_all(&chunk).await?;
                remote_writer.flush().await?;
            }
            remote_writer.shutdown().await
        };
        tokio::spawn(async move {
            tokio::select! {
                _ = tokio::io::copy(&mut remote_reader, &mut local_writer) => {}
                _ = futures::future::join(queue_chunks, write_chunks) => {}
            }
        });
        Box::new(outer)
    }
}

impl StreamDecorator for SlowSender {
    fn decorate_stream(&self, _: PublicKey, stream: Box<dyn ByteStream>) -> Box<dyn ByteStream> {
        Self::delay_stream(stream)
    }
}

impl ClientStreamDecorator for SlowSender {
    fn decorate_client_stream(
        &self,
        _: PublicKey,
        _: ClientProtocol,
        stream: Box<dyn ByteStream>,
    ) -> Box<dyn ByteStream> {
        Self::delay_stream(stream)
    }
}

#[test]
fn names_a_validator_whose_messages_are_slow() {
    let mut cluster = start_cluster();
    let environment =
        Environment { stream_decorator: Some(Arc::new(SlowSender)), ..Default::default() };
    let _node = start_faulty_validator(&mut cluster, environment);
    wait_for_metric(&cluster, 3, "zkpot_ready 1\n");
    let report = read_timeline(&cluster, select_round(&cluster));
    assert!(
        report["late_validators"].as_array().unwrap().contains(&"validator-3".into()),
        "{report:#}"
    );
    assert!(report["validators"][3]["round_trip_ms"].as_u64() >= Some(500), "{report:#}");
    wait_for_metric(&cluster, 0, "zkpot_peer_late{peer=\"validator-3\"} 1\n");
    wait_until("the verdict of the status names it", || {
        let text = run_text_command(&cluster, "status");
        text.split_once("Healthy, but slow:")
            .is_some_and(|(_, names)| names.contains("validator-3"))
    });
}

#[test]
fn names_a_validator_that_answers_only_clients_late() {
    let mut cluster = start_cluster();
    let environment =
        Environment { client_stream_decorator: Some(Arc::new(SlowSender)), ..Default::default() };
    let _node = start_faulty_validator(&mut cluster, environment);
    wait_for_metric(&cluster, 3, "zkpot_ready 1\n");
    cluster.read_record(select_round(&cluster));
    for command in ["status", "ledger timeline"] {
        wait_until(command, || {
            let (Ok(report) | Err(report)) = cluster.run_command(format!("{command} {AUDITOR}"));
            report["slow_apis_ms"]["validator-3"].as_u64() >= Some(800)
        });
    }
}

#[test]
fn names_a_slow_disk() {
    let mut cluster = start_cluster();
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/hung_file_system.c");
    let [library, flag] =
        ["hung.so", "hung"].map(|name| cluster.get_path(name).display().to_string());
    assert!(
        Command::new("cc")
            .args(["-shared", "-fPIC", "-o", &library, source_path])
            .status()
            .unwrap()
            .success()
    );
    let variables = [
        ("LD_PRELOAD", &*library),
        ("HUNG_SYNC_FILE", &flag),
        ("HUNG_DIRECTORY", "\n"),
        ("TIMEOUT_DIRECTORY", "\n"),
    ];
    let variables = variables.into_iter().map(|(name, value)| format!("{name}={value}"));
    let arguments = variables.chain([PROGRAM, "validator", "--config"].map(String::from));
    let launcher =
        Launcher { program: "env".into(), arguments: arguments.map(Into::into).collect() };
    let mut supervisor = Supervisor::new(cluster.devnet.get_layout().clone(), launcher).unwrap();
    cluster.devnet.supervisor.kill_validators(&[1]).unwrap();
    supervisor.start_validator(1).unwrap();
    wait_for_metric(&cluster, 1, "zkpot_ready 1\n");
    let round = select_round(&cluster);
    sleep_until(&cluster, round, -1_500);
    cluster.write_text("hung", "");
    sleep_until(&cluster, round, 4_000);
    fs::remove_file(flag).unwrap();
    assert_late(&read_timeline(&cluster, round), "slow_disk", "validator-1");
}

/// Proposes fewer than a quorum's manifests, and signs a second manifest.
struct LyingProposer {
    genesis: Arc<Configuration>,
    key: SecretKey,
}

impl MessageDecorator for LyingProposer {
    fn decorate_message(&self, _: PublicKey, message: &Message) -> Vec<Message> {
        let mut messages = vec![message.clone()];
        match &mut messages[0] {
            Message::Round(_, RoundMessage::Proposal(_, Proposal::Fresh(manifests))) => {
                manifests.truncate(1)
            }
            &mut Message::Round(round, RoundMessage::Manifest(_)) => {
                let committee = Committee::new(round, Arc::clone(&self.genesis), &Ed25519);
                let signed =
                    committee.sign_claim(&self.key, Manifest { content_hash: Digest([7; 32]) });
                messages.push(Message::Round(
                    round,
                    RoundMessage::Manifest(signed.unwrap().into_inner()),
                ));
            }
            _ => {}
        }
        messages
    }
}

#[test]
fn names_a_lying_proposer_and_exports_its_conflicting_signatures() {
    let mut cluster = Cluster::start();
    let export_command = format!("ledger evidence export {AUDITOR} --output evidence.json");
    assert_eq!(cluster.run_command(&export_command).unwrap()["conflicts"], json!([]));
    let config =
        ValidatorConfig::read_file(&cluster.devnet.get_layout().get_validator_config_path(3))
            .unwrap();
    let key = SecretKey::read_file(&config.secret_key).unwrap();
    let liar = LyingProposer { genesis: Arc::clone(cluster.devnet.get_genesis()), key };
    let environment = Environment { message_decorator: Some(Arc::new(liar)), ..Default::default() };
    let node = start_faulty_validator(&mut cluster, environment);
    let mut rounds = cluster.get_open_round().max(1)..;
    let report = wait_for_value("validator 3 is a round's first proposer", TIMEOUT, || {
        let report = read_timeline(&cluster, rounds.next()?);
        (!list_names(&report, "invalid_proposal", "validators").is_empty()).then_some(report)
    });
    assert_eq!(list_names(&report, "invalid_proposal", "validators"), ["validator-3"]);
    assert_late(&report, "invalid_proposal", "validator-3");
    assert_eq!(report["conflicts"][0]["validator"], "validator-3", "{report:#}");

    node.stop().unwrap();
    cluster.devnet.supervisor.kill_validators(&[0, 1, 2]).unwrap();
    cluster.start_validators();
    let exported = cluster.run_command(&export_command).unwrap();
    cluster.devnet.supervisor.kill_validators(&[0, 1, 2, 3]).unwrap();
    assert_eq!(
        cluster.run_command(format!("ledger evidence verify evidence.json {AUDITOR}")).unwrap(),
        exported
    );
    let verified = cluster.run_command("ledger evidence verify evidence.json").unwrap();
    let validators = cluster.devnet.get_validators();
    assert_eq!(verified["conflicts"][0]["public_key"], json!(validators[3].public_key));
    let file: Value =
        serde_json::from_slice(&fs::read(cluster.get_path("evidence.json")).unwrap()).unwrap();
    for (field, value, expected) in [
        ("public_key", json!(validators[0].public_key), "a signature is invalid"),
        ("round", json!(1_000_000), "a signature is invalid"),
        ("second", file["conflicts"][0]["first"].clone(), "do not contradict"),
    ] {
        let mut forged = file.clone();
        forged["conflicts"][0][field] = value;
        cluster.write_text("forged.json", forged.to_string());
        let error = cluster.get_failure("ledger evidence verify forged.json");
        assert!(error.contains(expected), "{field}: {error}");
    }
}

#[test]
fn names_a_bank_that_collects_votes_and_sends_no_admission() {
    let cluster = start_cluster();
    let (round, bank) = (select_round(&cluster) + 1, select_bank(1));
    cluster
        .run_command(format!("prove {bank} --model model-0 --round {round} --output submission"))
        .unwrap();
    let transaction = Transaction::read_file(&cluster.get_path("submission")).unwrap();
    let session = Session::open(&cluster.get_path("bank-1/bank.toml")).unwrap();
    let (runtime, key) = (
        Runtime::new().unwrap(),
        SecretKey::read_file(&cluster.get_path("bank-1/bank.key")).unwrap(),
    );
    sleep_until(&cluster, round, -2_000);
    // Two of four validators are too few for a certificate, and too many to be left behind.
    let endpoints = session.get_reader().get_endpoints();
    let request_vote = async |endpoint: &Arc<Endpoint>| {
        let validator = endpoint.get_validator().public_key;
        let request = VoteRequest::sign(&key, transaction.clone(), Nonce([1; 16]), validator);
        endpoint.send_direct_request(&DirectRequest::Vote(request)).await.unwrap();
    };
    runtime.block_on(futures::future::join_all(endpoints[..2].iter().map(request_vote)));
    let report = read_timeline(&cluster, round);
    assert_eq!(list_names(&report, "bank", "banks"), ["bank-1"], "{report:#}");
    assert!(report["report_delay_ms"].as_u64() >= Some(3_000), "{report:#}");
}
