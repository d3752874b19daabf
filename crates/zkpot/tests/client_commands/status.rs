//! What `zkpot status` and the curator's metrics say about faults.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use zkpot_api::{Availability, GatewayStatus, HistoryStatus, paths};
use zkpot_client::get_time_ms;
use zkpot_devnet::PortLease;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{BootId, Timing};

use crate::cluster::{AUDITOR, Cluster, Workspace, wait_until};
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
    let [input_directory, moved_directory] = ["incoming", "moved"].map(|n| cluster.get_path(n));
    fs::rename(&input_directory, &moved_directory).unwrap();
    wait_for_gauge(1);
    fs::rename(&moved_directory, &input_directory).unwrap();
    wait_for_gauge(0);
}
