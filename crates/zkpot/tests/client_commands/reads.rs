//! What `status`, `audit` and the `ledger` commands report.

use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tokio::net::{TcpListener, TcpStream};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{Configuration, Settings};

use crate::cluster::{AUDITOR, Cluster, Workspace, find_entry, select_bank, wait_until};
use crate::governance::approve_change;
use crate::holdout::CURATOR;

/// The duration of a name look-up whose first name server is down.
const CONNECTION_DELAY: Duration = Duration::from_secs(5);

/// Forwards each connection to `address` after [`CONNECTION_DELAY`].
async fn run_slow_proxy(listener: TcpListener, address: String) {
    while let Ok((mut client, _)) = listener.accept().await {
        let address = address.clone();
        tokio::spawn(async move {
            tokio::time::sleep(CONNECTION_DELAY).await;
            tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(address).await?)
                .await
        });
    }
}

#[test]
fn status_does_not_count_connecting_as_clock_skew() {
    let cluster = Cluster::start();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let mut settings = Settings::from(Arc::unwrap_or_clone(cluster.devnet.get_genesis().clone()));
    let proxy_url = format!("https://{}", listener.local_addr().unwrap());
    let url = std::mem::replace(&mut settings.validators[0].api_url, proxy_url);
    runtime.spawn(run_slow_proxy(listener, url.replace("https://", "")));
    let configuration = Configuration::try_from(settings).unwrap();
    configuration.write_file(&cluster.get_path("proxy.zkc"), IfExists::Fail).unwrap();
    cluster.write_text("proxy.toml", "genesis = 'proxy.zkc'\nkey = 'bank-0/bank.key'");
    let (Ok(status) | Err(status)) = cluster.run_command("status --config proxy.toml");
    assert_eq!(status["validators"][0]["clock_offset_ms"], 0, "{status}");
}

#[test]
fn status_and_the_log_give_both_numbers_of_a_limit_that_is_too_low() {
    let mut cluster = Cluster::create_with(Workspace::with_generated_data(), 1, |_| {});
    let path = cluster.devnet.get_layout().get_validator_config_path(0);
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, format!("uplink_mbit_s = 1\n{text}")).unwrap();
    cluster.start_validators();
    let log_path = cluster.devnet.get_layout().get_log_path(0);
    wait_until("the validator has logged the limit", || {
        let log = std::fs::read_to_string(&log_path).unwrap();
        log.contains("a limit is too low: uplink allows 1 Mbit/s, expected at least ")
    });
    let (Ok(status) | Err(status)) = cluster.run_command(format!("status {AUDITOR}"));
    let limits = status["validators"][0]["low_limits"].as_array().unwrap();
    let limit = limits.iter().find(|limit| limit["resource"] == "uplink").unwrap();
    assert!(limit["available"] == 1 && limit["required"].as_u64() > Some(5), "{limit}");
}

#[test]
fn status_is_unhealthy_without_a_holdout_of_the_maximum_age() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |consortium| {
        consortium.appoint_curator();
        consortium.settings.schedule.clear();
        consortium.settings.max_benchmark_age_seconds = Some(3);
    });
    assert!(cluster.read_record(2)["benchmark"].is_null());
    let status = cluster.run_command(format!("status {AUDITOR}")).unwrap_err();
    assert_eq!(
        (&status["is_benchmark_expired"], &status["ready_count"]),
        (&true.into(), &1.into())
    );
}

/// The curator omits `--schema-from`, and the schedule has only the digest.
#[test]
fn refuses_to_release_a_holdout_with_another_schema() {
    let workspace = Workspace::with_generated_data();
    let label = workspace.read_benchmark("public").get_schema().get_label_name().to_owned();
    let command =
        format!("benchmark create holdout.csv --label-column {label} --holdout --output other");
    workspace.run_command(command).unwrap();
    let other = workspace.read_benchmark("other");
    let cluster =
        Cluster::start_with(workspace, 1, |consortium| consortium.schedule_holdout(&other, 3, 1));
    let failure = cluster.get_failure(format!("benchmark release other {CURATOR} --wait"));
    assert!(
        failure.contains("feature schema") && failure.contains("nothing was sent"),
        "{failure}"
    );
}

#[test]
fn closes_a_month_online_offline_and_for_a_former_member() {
    let mut cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    let new_key = cluster.generate_key("new.key");
    let edits = format!(
        "[[edits]]\nremove_bank = {{ name = 'bank-0' }}\n\
         [[edits]]\nrotate_bank_key = {{ name = 'bank-1', public_key = '{new_key}' }}"
    );
    approve_change(&cluster, "change", &edits, 1);
    let (bank, round) = (select_bank(0), cluster.get_open_round() + 2);
    cluster
        .run_command(format!("prove {bank} --model model-0 --round {round} --output proof"))
        .unwrap();
    let mode = std::os::unix::fs::MetadataExt::mode(&cluster.get_path("proof").metadata().unwrap());
    assert_eq!(mode & 0o777, 0o600, "a proof is as confidential as the rows");
    cluster.wait_until_open(round);
    let submitted = cluster.run_command(format!("submit {bank} --submission proof")).unwrap();
    let change = cluster.run_command("change submit change --config operator-0/operator.toml");
    let change_round = change.unwrap()["round"].as_u64().unwrap();
    let change = &cluster.read_record(change_round)["changes"][0];
    assert_eq!(change["edits"][0], json!({ "remove_bank": { "name": "bank-0" } }));
    assert_eq!(change["approvers"], json!(["validator-0"]));

    let last_round = change_round + 2;
    let record_hash = cluster.read_record(last_round)["record_hash"].clone();
    let configuration = cluster.run_command(format!("ledger configuration {AUDITOR}")).unwrap();
    assert_eq!(configuration["banks"][1]["public_key"], new_key);
    assert_eq!(configuration["upcoming_benchmarks"], configuration["schedule"]);

    let reward = find_entry(&cluster.read_record(round), &submitted).unwrap()["reward"].clone();
    let statement =
        cluster.run_command(format!("ledger statement {bank} --output own.csv")).unwrap();
    assert_eq!((&statement["total_reported"], &statement["row_count"]), (&reward, &1.into()));
    assert_eq!(statement["last_round"], last_round - 1);
    for command in [
        format!("ledger show {bank} --round {last_round}"),
        format!("ledger balances {bank}"),
        format!("ledger statement {} --output rotated.csv", select_bank(1)),
    ] {
        assert!(cluster.get_failure(&command).contains("unauthorized"), "{command}");
    }

    let range = format!("{AUDITOR} --first-date 2020-01-01 --last-round {last_round}");
    let online =
        cluster.run_command(format!("ledger payouts {range} --output online.csv")).unwrap();
    cluster.run_command(format!("ledger export {range} --output export")).unwrap();
    cluster.devnet.supervisor.kill_validators(&[0]).unwrap();
    let (hash, receipt) =
        (record_hash.as_str().unwrap(), submitted["receipt_file"].as_str().unwrap());
    let command =
        format!("ledger payouts {range} --export export --receipt {receipt} --output offline.csv");
    let failure = cluster.get_failure(format!("{command} --trusted-record 1:{hash}"));
    assert!(failure.contains("the trusted hash is"), "{failure}");
    let offline = cluster.run_command(format!("{command} --trusted-record {hash}")).unwrap();
    assert_eq!([&online["record_hash"], &offline["record_hash"]], [&record_hash; 2]);
    assert_eq!((&offline["is_audited"], &offline["total_reported"]), (&true.into(), &reward));
    let read_file = |name| std::fs::read(cluster.get_path(name)).unwrap();
    assert_eq!(read_file("offline.csv"), read_file("online.csv"));
}
