//! What `zkpot status` and the curator's metrics say about faults.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::symlink;

use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use zkpot_api::{Availability, GatewayStatus, HistoryStatus, paths};
use zkpot_client::{Endpoint, get_time_ms};
use zkpot_devnet::PortLease;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{BootId, Timing};

use crate::cluster::{AUDITOR, Cluster, Workspace, wait_until};
use crate::governance::approve_change;
use crate::rolling::{spawn_curator, start_cluster};

/// Returns the report on one ready validator that has no record, and `text` in every text field.
/// Round 1 of 600 s has been closed for `delay_ms`.
fn query_mock_validator(text: &str, delay_ms: u64) -> Value {
    let (workspace, runtime) = (Workspace::new(), Runtime::new().unwrap());
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let mut consortium = TestConsortium::new(1, 1, 1);
    let (settings, round_duration_ms) = (&mut consortium.settings, 600_000);
    let start_time_ms = get_time_ms() - round_duration_ms - delay_ms;
    settings.timing = Timing { start_time_ms, round_duration_ms };
    settings.validators[0].api_url = format!("http://{}", listener.local_addr().unwrap());
    let genesis = consortium.build_genesis();
    genesis.write_file(&workspace.get_path("genesis"), IfExists::Fail).unwrap();
    workspace.write_text("status.toml", "genesis = 'genesis'");
    let gateway = GatewayStatus {
        public_key: genesis.validators[0].public_key,
        boot_id: BootId([1; 16]),
        availability: Availability::Ready,
        is_quorum_overdue: false,
        has_backlog: false,
        open_round: 2,
        reported_round: 0,
        newest_configuration_hash: genesis.get_hash(),
        quorum_round_trip_us: 0,
        admission_time_us: 0,
    };
    let history =
        HistoryStatus { needed_retired_validators: vec![text.into()], ..Default::default() };
    let status = json!({
        "name": text, "version": text, "stall_reason": text, "history": history,
        "peers": [{ "name": text, "is_reachable": false, "final_round": 0 }],
        "chain_id": genesis.chain_id, "time_ms": 0, "deadline_ms": 0, "gateway": gateway,
    });
    let absence = Json(json!({ "code": "not_final", "message": text }));
    let router = Router::new()
        .route(paths::GATEWAY, get(borsh::to_vec(&gateway).unwrap()))
        .route(paths::STATUS, get(Json(status)))
        .fallback((axum::http::StatusCode::NOT_FOUND, absence));
    runtime.spawn(axum::serve(listener, router).into_future());
    let (Ok(report) | Err(report)) = workspace.run_command("status --config status.toml");
    report
}

#[test]
fn a_validators_text_has_no_control_characters() {
    let row = &query_mock_validator("a\n\x1b\u{9b}\u{2028}\u{202e}b", 0)["validators"][0];
    let (peer, retired) = (&row["unreachable_peers"], &row["history"]["needed_retired_validators"]);
    assert_eq!([&row["version"], &row["stall_reason"], &peer[0], &retired[0]], ["a     b"; 4]);
}

#[test]
fn a_round_is_stalled_only_after_the_settlement_interval_while_a_quorum_is_ready() {
    let report = query_mock_validator("", 4_000);
    assert_eq!(report["is_healthy"], true, "{report}");
    let report = query_mock_validator("", 64_000);
    assert_eq!((&report["is_healthy"], &report["stalled_round"]), (&false.into(), &1.into()));
}

#[test]
fn fails_without_a_curator_unless_a_benchmark_is_scheduled() {
    for is_scheduled in [false, true] {
        let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |consortium| {
            consortium.settings.schedule[0].first_round = 1_000_000;
            consortium.settings.schedule.truncate(is_scheduled.into());
        });
        wait_until("the status depends only on the schedule", || {
            let (Ok(report) | Err(report)) = cluster.run_command(format!("status {AUDITOR}"));
            report["ready_count"] == 1
                && report["stalled_round"].is_null()
                && report["is_healthy"] == is_scheduled
        });
    }
}

#[test]
fn the_curators_metrics_show_a_failure_for_as_long_as_it_lasts() {
    let (cluster, lease) = (start_cluster(1, 3000, 0), PortLease::acquire_any().unwrap());
    let port = lease.get_port();
    // The curator could create a directory again that is moved during one of its steps.
    fs::rename(cluster.get_path("incoming"), cluster.get_path("directory")).unwrap();
    let link_input_directory = |target: &str| {
        symlink(target, cluster.get_path("link")).unwrap();
        fs::rename(cluster.get_path("link"), cluster.get_path("incoming")).unwrap();
    };
    link_input_directory("directory");
    let _curator = spawn_curator(&cluster, &format!("--metrics-address 127.0.0.1:{port}"));
    let wait_for_gauge = |value: u8| {
        wait_until(&format!("zkpot_curator_failing is {value}"), || {
            let Ok(mut stream) = TcpStream::connect(("127.0.0.1", port)) else { return false };
            let mut text = String::new();
            stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
            stream.read_to_string(&mut text).unwrap();
            text.contains(&format!("zkpot_curator_failing {value}\n"))
        });
    };
    wait_for_gauge(0);
    link_input_directory("genesis.zkc");
    wait_for_gauge(1);
    link_input_directory("directory");
    wait_for_gauge(0);
}

#[test]
fn fails_and_the_survivor_alerts_after_a_fork_that_drops_a_new_bank() {
    let mut cluster = Cluster::start();
    let key = cluster.generate_key("new.key");
    let edit = format!("[[edits]]\nadd_bank = {{ name = 'new', public_key = '{key}' }}");
    approve_change(&cluster, "change", &edit, 3);
    let command = "change submit change --config operator-0/operator.toml --wait";
    let round = cluster.run_command(command).unwrap()["round"].as_u64().unwrap();
    let wait_for_report = |cluster: &Cluster, index: usize| {
        wait_until("the validator reports a round after the change's activation", || {
            let (Ok(report) | Err(report)) = cluster.run_command(format!("status {AUDITOR}"));
            report["validators"][index]["reported_round"].as_u64() > Some(round + 2)
        });
    };
    wait_for_report(&cluster, 3);
    cluster.devnet.supervisor.kill_validators(&[0, 1, 2, 3]).unwrap();
    // This client then knows only the new history.
    fs::remove_dir_all(cluster.get_path("auditor/state")).unwrap();
    for index in 0..3 {
        fs::remove_dir_all(cluster.devnet.get_layout().get_data_directory(index)).unwrap();
        let path = cluster.devnet.get_layout().get_validator_config_path(index);
        let command = format!("validator confirm --config {} --last-round 0", path.display());
        cluster.run_command(command).unwrap();
        cluster.devnet.supervisor.start_validator(index).unwrap();
    }
    wait_for_report(&cluster, 0);
    cluster.devnet.supervisor.start_validator(3).unwrap();
    let survivor = Endpoint::new(cluster.devnet.get_genesis().validators[3].clone(), None);
    let runtime = Runtime::new().unwrap();
    wait_until("the survivor raises the alert", || {
        let metrics = runtime.block_on(survivor.fetch_metrics());
        metrics.is_ok_and(|text| text.contains("zkpot_conflicting_record 1\n"))
    });
    wait_until("the status shows the conflict", || {
        let result = cluster.run_command(format!("status {AUDITOR}"));
        result.is_err_and(|report| report["conflicting_round"].is_u64())
    });
    wait_until("the verdict of the status names the remedy", || {
        let mut command = std::process::Command::new(crate::cluster::PROGRAM);
        command.arg("status").args(AUDITOR.split(' ')).current_dir(cluster.get_path(""));
        let text = String::from_utf8(command.output().unwrap().stdout).unwrap();
        text.contains("has two conflicting records; stop all validators\n")
    });
}

#[test]
fn reports_although_a_configuration_change_cannot_be_stored() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    approve_change(&cluster, "change", "[[edits]]\nset_max_verification_cost = 1000", 1);
    cluster.run_command("change submit change --config operator-0/operator.toml --wait").unwrap();
    fs::create_dir_all(cluster.get_path("auditor/state/configurations.zkt")).unwrap();
    let (Ok(report) | Err(report)) = cluster.run_command(format!("status {AUDITOR}"));
    assert_eq!(report["quorum_size"], 1, "{report}");
}
