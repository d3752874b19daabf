//! Validators that start on copied or empty data directories (rule R8).

use std::fs;
use std::ops::Range;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use zkpot_ledger::{Edit, FinalRecord, RecordHeader, Round, Validator};

use super::cluster::{TestCluster, assert_recorded};
use super::wait_until;
use crate::{ApiAccess, confirm_ledger};

/// Far longer than a recovery on loopback takes.
const OBSERVATION_TIME: Duration = Duration::from_secs(2);

/// Runs `script` with the data directory of each of `indexes` as `$1`, and its snapshot as `$2`.
fn run_script(cluster: &TestCluster, indexes: Range<usize>, script: &str) {
    for index in indexes {
        let paths = ["data", "snapshot"].map(|name| cluster.get_path(&format!("{name}-{index}")));
        let status = Command::new("sh").args(["-ec", script, "sh"]).args(paths).status();
        assert!(status.unwrap().success(), "{script}");
    }
}

fn stop_nodes(cluster: &mut TestCluster) {
    cluster.nodes.iter_mut().filter_map(Option::take).for_each(|node| node.stop().unwrap());
}

/// Stops all validators, and confirms `last_round` for `indexes`.
fn confirm_round(cluster: &mut TestCluster, indexes: Range<usize>, last_round: Round) {
    stop_nodes(cluster);
    for config in &cluster.configs[indexes] {
        confirm_ledger(config, &cluster.prepare_start(), last_round).unwrap();
    }
}

/// Returns four stopped validators with snapshots of round 1, and their record of round 2.
fn create_snapshots() -> (TestCluster, FinalRecord) {
    let mut cluster = TestCluster::start(4);
    cluster.finalize_round(1);
    stop_nodes(&mut cluster);
    run_script(&cluster, 0..4, r#"cp -a "$1" "$2""#);
    cluster.start_nodes(0..4);
    let transaction = cluster.prove_score(0, 2);
    cluster.submit_to(0, &transaction).unwrap();
    let record = cluster.finalize_round(2);
    assert_recorded(&record, &[&transaction]);
    stop_nodes(&mut cluster);
    (cluster, record)
}

fn fetch_conflicting_headers(cluster: &TestCluster, index: usize) -> Vec<RecordHeader> {
    let status = cluster.runtime.block_on(cluster.connect_to(index).fetch_status()).unwrap();
    status.conflicting_headers.into_iter().map(|each| each.header).collect()
}

/// Starts `indexes`, which include 0, and asserts that they do not recover.
#[track_caller]
fn assert_blocked(cluster: &mut TestCluster, indexes: Range<usize>) {
    indexes.for_each(|index| cluster.start_node(index));
    std::thread::sleep(OBSERVATION_TIME);
    assert_eq!(cluster.fetch_json("/v1/records/2").1["code"], "recovering");
    assert!(cluster.fetch_text("/metrics").1.contains("zkpot_rollback_suspected 1\n"));
}

#[test]
fn a_restored_quorum_waits_for_the_validator_that_kept_its_data_and_for_one_confirmation() {
    let (mut cluster, record) = create_snapshots();
    run_script(&cluster, 0..3, r#"rm -r "$1"; mv "$2" "$1""#);
    assert_blocked(&mut cluster, 0..3);
    // Another restart does not make the copies original.
    stop_nodes(&mut cluster);
    assert_blocked(&mut cluster, 0..4);
    confirm_round(&mut cluster, 0..1, 2);
    cluster.start_nodes(0..4);
    assert_eq!(cluster.finalize_round(2).record, record.record);
}

/// Without rule R8, validators 1 to 3 would finalize the round without the saved submission.
#[test]
fn validators_with_damaged_journals_wait_for_one_that_kept_the_admission() {
    let mut cluster = TestCluster::start(4);
    cluster.finalize_round(1);
    cluster.stop_node(3);
    let transaction = cluster.prove_score(0, 2);
    cluster.submit_to(0, &transaction).unwrap();
    stop_nodes(&mut cluster);
    let header = borsh::to_vec(transaction.get_header()).unwrap();
    for index in 0..2 {
        let path = cluster.get_path(&format!("data-{index}")).join("log/000000.log");
        let mut bytes = fs::read(&path).unwrap();
        for offset in 0..bytes.len() {
            bytes[offset] ^= u8::from(bytes[offset..].starts_with(&header));
        }
        fs::write(path, bytes).unwrap();
    }
    // The first start repairs the log, so the second finds no damage.
    for _ in 0..2 {
        stop_nodes(&mut cluster);
        cluster.start_node(3);
        assert_blocked(&mut cluster, 0..2);
    }
    cluster.start_nodes(0..4);
    assert_recorded(&cluster.finalize_round(2), &[&transaction]);
}

#[test]
fn one_old_directory_among_empty_ones_finalizes_nothing() {
    let (mut cluster, _) = create_snapshots();
    run_script(&cluster, 0..4, r#"rm -r "$1""#);
    fs::rename(cluster.get_path("snapshot-3"), cluster.get_path("data-3")).unwrap();
    assert_blocked(&mut cluster, 0..4);
}

#[test]
fn a_restart_of_all_validators_after_a_long_outage_needs_no_confirmation() {
    let (mut cluster, _) = create_snapshots();
    cluster.pass_deadline(30);
    (0..4).for_each(|index| cluster.start_node(index));
    wait_until(|| cluster.fetch_json("/v1/records/30").0 == 200);
}

#[test]
fn a_restored_quorum_continues_once_its_operators_confirm_a_round_that_it_holds() {
    let (mut cluster, _) = create_snapshots();
    run_script(&cluster, 0..4, r#"cp -a "$2"/. "$1""#);
    assert_blocked(&mut cluster, 0..4);
    let reason = cluster.fetch_json("/v1/status").1["stall_reason"].to_string();
    assert!(reason.contains("after round 1"), "{reason}");
    assert_eq!(cluster.fetch_json("/ready").1["message"].to_string(), reason);

    confirm_round(&mut cluster, 0..2, 2);
    (0..4).for_each(|index| cluster.start_node(index));
    std::thread::sleep(OBSERVATION_TIME);
    assert_eq!(cluster.fetch_json("/v1/status").1["peers"][2]["final_round"], 1);

    confirm_round(&mut cluster, 0..2, 1);
    cluster.start_nodes(0..4);
    assert_recorded(&cluster.finalize_round(2), &[]);
    // The confirmation does not cover a later restore.
    stop_nodes(&mut cluster);
    run_script(&cluster, 0..4, r#"rm -r "$2"; mv "$1" "$2"; cp -a "$2" "$1""#);
    assert_blocked(&mut cluster, 0..4);
}

#[test]
fn a_validator_that_kept_a_round_shows_the_evidence_when_a_quorum_replaces_it() {
    let (mut cluster, record) = create_snapshots();
    run_script(&cluster, 1..4, r#"rm -r "$1"; mv "$2" "$1""#);
    confirm_round(&mut cluster, 1..4, 1);
    cluster.pass_deadline(3);
    cluster.start_nodes(1..4);
    let next = cluster.finalize_round(3);
    let endpoint = cluster.connect_to(1);
    let read = endpoint.fetch_header(zkpot_client::RoundSelector::Number(2), super::TIMEOUT);
    let replacement = cluster.runtime.block_on(read).unwrap().header;
    cluster.start_node(0);
    wait_until(|| cluster.fetch_text("/metrics").1.contains("zkpot_conflicting_record 1\n"));
    // A peer's comparison can supply the evidence of round 2 first.
    let earlier = [record.record.header.clone(), replacement];
    let expected = [record.record.header, next.record.header];
    wait_until(|| {
        let actual = fetch_conflicting_headers(&cluster, 0);
        assert!(actual == expected || actual == earlier, "{actual:?}");
        actual == expected
    });
}

#[test]
fn empty_validators_start_after_the_first_deadline_only_if_that_is_allowed() {
    let mut cluster = TestCluster::new(4, ApiAccess::Plaintext);
    cluster.pass_deadline(1);
    assert_blocked(&mut cluster, 0..4);
    stop_nodes(&mut cluster);
    cluster.configs[..2].iter_mut().for_each(|config| config.allow_late_start = true);
    cluster.start_nodes(0..4);
    cluster.finalize_round(2);
}

#[test]
fn a_rebuilt_directory_is_original_at_the_next_start() {
    let (mut cluster, _) = create_snapshots();
    run_script(&cluster, 0..2, r#"rm -r "$1""#);
    cluster.start_nodes(0..4);
    stop_nodes(&mut cluster);
    cluster.start_nodes(0..3);
}

/// Moves into round 1 once the validator has imported its benchmark to this path.
struct ImportClock(Arc<dyn crate::WallClock>, std::path::PathBuf, Duration);

impl crate::WallClock for ImportClock {
    fn get_time(&self) -> std::time::SystemTime {
        self.0.get_time() + self.2 * self.1.exists().into()
    }
}

#[test]
fn a_new_validator_is_ready_if_round_1_opens_during_the_import_of_its_benchmark() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    let settings = &mut cluster.consortium.settings;
    settings.timing.start_time_ms = settings.timing.round_duration_ms;
    let offset = Duration::from_millis(settings.timing.start_time_ms);
    let path = format!("data-0/benchmarks/{}", settings.schedule[0].digest);
    let clock =
        Arc::new(ImportClock(cluster.prepare_start().clock, cluster.get_path(&path), offset));
    let environment = crate::Environment { clock, ..Default::default() };
    cluster.nodes[0] = Some(crate::Node::start(&cluster.configs[0], environment).unwrap());
    cluster.start_nodes([0]);
    cluster.finalize_round(1);
}

#[test]
fn a_start_with_an_unset_clock_does_not_make_an_empty_directory_original() {
    for is_restarted in [true, false] {
        let mut cluster = TestCluster::new(4, ApiAccess::Plaintext);
        let timing = &mut cluster.consortium.settings.timing;
        timing.start_time_ms = timing.round_duration_ms;
        cluster.start_nodes(0..4);
        if is_restarted {
            stop_nodes(&mut cluster);
        }
        cluster.pass_deadline(5);
        (0..4).filter(|_| is_restarted).for_each(|index| cluster.start_node(index));
        wait_until(|| {
            assert_ne!(cluster.fetch_text("/v1/records/1").0, 200);
            cluster.fetch_text("/ready").1.contains("was empty")
        });
    }
}

#[test]
fn confirmed_validators_obtain_the_ledger_from_one_that_joined_after_the_genesis() {
    let mut cluster = TestCluster::start(4);
    let name = cluster.validators[3].name.clone();
    let edit = Edit::ReplaceValidator(Validator { name, ..cluster.validators[4].clone() });
    cluster.submit_to(0, &cluster.sign_change(1, vec![edit])).unwrap();
    cluster.finalize_round(2);
    cluster.start_nodes([4]);
    stop_nodes(&mut cluster);
    run_script(&cluster, 0..3, r#"rm -r "$1""#);
    confirm_round(&mut cluster, 0..3, 2);
    (0..3).for_each(|index| cluster.start_node(index));
    let message = cluster.fetch_text("/ready").1;
    cluster.start_nodes([0, 1, 2, 4]);
    assert!(message.contains("round 2 was reported") && !message.contains("--last-round 0"));
}

#[test]
fn a_fork_is_detected_on_both_sides_if_it_drops_the_new_key_of_the_survivor() {
    let (mut cluster, _) = create_snapshots();
    cluster.start_nodes(0..4);
    let name = cluster.validators[3].name.clone();
    let edit = Edit::ReplaceValidator(Validator { name, ..cluster.validators[4].clone() });
    cluster.submit_to(0, &cluster.sign_change(3, vec![edit])).unwrap();
    cluster.finalize_round(4);
    cluster.start_nodes([4]);
    stop_nodes(&mut cluster);
    run_script(&cluster, 0..3, r#"rm -r "$1"; mv "$2" "$1""#);
    confirm_round(&mut cluster, 0..3, 1);
    cluster.pass_deadline(5);
    cluster.start_nodes(0..3);
    cluster.finalize_round(5);
    cluster.start_node(4);
    for index in [4, 0] {
        wait_until(|| !fetch_conflicting_headers(&cluster, index).is_empty());
        let [own, other] = &fetch_conflicting_headers(&cluster, index)[..] else { panic!() };
        assert!(own.round == other.round && own != other, "{own:?} {other:?}");
    }
    assert!(cluster.fetch_text("/metrics").1.contains("zkpot_conflicting_record 1\n"));
}

#[test]
fn a_fork_is_detected_on_both_sides_if_it_drops_the_new_addresses_of_all_validators() {
    let (mut cluster, _) = create_snapshots();
    cluster.start_nodes(0..4);
    // No link is dialed at a former host.
    let ports = [(); 4].map(|()| zkpot_devnet::PortLease::acquire_any().unwrap());
    let edits = (cluster.validators.iter().zip(&ports)).map(|(entry, port)| {
        let peer_address = format!("localhost:{}", port.get_port());
        Edit::ReplaceValidator(Validator { peer_address, ..entry.clone() })
    });
    cluster.submit_to(0, &cluster.sign_change(3, edits.collect())).unwrap();
    cluster.finalize_round(4);
    stop_nodes(&mut cluster);
    let configs = cluster.configs.clone();
    for (config, port) in cluster.configs.iter_mut().zip(&ports) {
        config.peer_listen_address.set_port(port.get_port());
    }
    cluster.start_nodes(0..4);
    (5..=9).for_each(|round| drop(cluster.finalize_round(round)));
    stop_nodes(&mut cluster);
    cluster.configs[..3].clone_from_slice(&configs[..3]);
    run_script(&cluster, 0..3, r#"rm -r "$1"; mv "$2" "$1""#);
    confirm_round(&mut cluster, 0..3, 1);
    cluster.start_nodes(0..3);
    wait_until(|| cluster.fetch_text("/v1/records/9").0 == 200);
    cluster.start_node(3);
    for index in [3, 0] {
        wait_until(|| !fetch_conflicting_headers(&cluster, index).is_empty());
    }
}

/// Has validator 0 compare the header of `record`, as a client without a key, and waits for its verdict.
fn request_comparison(cluster: &TestCluster, record: &FinalRecord) {
    let mut config = zkpot_tls::create_client_config(None, cluster.validators[0].public_key.0);
    config.alpn_protocols = vec![b"zkpot-comparison/1".to_vec()];
    let frame = borsh::to_vec(&record.to_final_header()).unwrap();
    let request = borsh::to_vec(&(cluster.consortium.build_genesis().get_hash(), frame)).unwrap();
    let exchange = async {
        let socket = TcpStream::connect(&cluster.validators[0].peer_address).await?;
        let server_name = zkpot_tls::derive_server_name("127.0.0.1");
        let mut stream = TlsConnector::from(Arc::new(config)).connect(server_name, socket).await?;
        stream.write_all(&request).await?;
        stream.flush().await?;
        stream.read_u32_le().await
    };
    cluster.runtime.block_on(exchange).unwrap();
}

/// Expected to fail in its second case: see `journal/bug-fork-across-a-change.md`.
#[test]
#[should_panic(expected = "the abandoned header raises the alert")]
fn a_stranger_cannot_raise_the_alert_of_a_resolved_fork() {
    let (mut cluster, abandoned) = create_snapshots();
    run_script(&cluster, 0..4, r#"rm -r "$1"; mv "$2" "$1""#);
    confirm_round(&mut cluster, 0..4, 1);
    cluster.start_nodes(0..4);
    let current = cluster.finalize_round(2);
    for (record, name) in [(current, "current"), (abandoned, "abandoned")] {
        request_comparison(&cluster, &record);
        let headers = fetch_conflicting_headers(&cluster, 0);
        assert!(headers.is_empty(), "the {name} header raises the alert");
    }
}
