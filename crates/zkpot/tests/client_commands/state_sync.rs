//! Validator processes that start from a state.

use std::fs;
use std::sync::Arc;

use zkpot_audit::{Source, audit_rounds};
use zkpot_client::Session;
use zkpot_devnet::KeySource;
use zkpot_ledger::Validator;

use crate::cluster::{Cluster, find_entry, select_bank, wait_until};
use crate::governance::{OPERATOR, approve_change, format_validator};

const WIPED_INDEX: usize = 1;

fn submit_model(cluster: &Cluster) -> serde_json::Value {
    cluster.wait_for_next_round();
    cluster.run_command(format!("submit {} --model model-0", select_bank(0))).unwrap()
}

#[test]
fn a_future_and_a_wiped_validator_vote_and_then_serve_an_audit_of_every_round() {
    let mut cluster = Cluster::start();
    submit_model(&cluster);
    let new_index =
        cluster.devnet.add_validator(&KeySource::Random.create_validator_keys(4)).unwrap();
    for index in [WIPED_INDEX, new_index] {
        let path = cluster.devnet.get_layout().get_validator_config_path(index);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, format!("parameters.max_replay_round_count = 2\n{text}")).unwrap();
    }
    cluster.start_validators();
    cluster.read_record(3);
    let replacement = Validator {
        name: "validator-0".to_owned(),
        ..cluster.devnet.get_validators()[new_index].clone()
    };
    let edits = format!("[[edits]]\nreplace_validator = {}", format_validator(&replacement));
    approve_change(&cluster, "change", &edits, 3);
    let applied = cluster.run_command(format!("change submit change {OPERATOR} --wait")).unwrap();
    cluster.read_record(&applied["activation_round"]);

    let session = Session::open(&cluster.devnet.get_layout().get_auditor_config_path()).unwrap();
    let (reader, runtime) = (session.get_reader(), tokio::runtime::Runtime::new().unwrap());
    let endpoints = [&replacement, &cluster.devnet.get_validators()[WIPED_INDEX]]
        .map(|validator| reader.get_connections().get_endpoint(validator));
    let wait_for_metric = |name: &str, is_expected: &dyn Fn(u64) -> bool| {
        for endpoint in &endpoints {
            wait_until(name, || {
                let text = runtime.block_on(endpoint.fetch_metrics()).unwrap_or_default();
                let value = text.lines().find_map(|line| line.strip_prefix(name));
                value.is_some_and(|value| is_expected(value.trim().parse().unwrap()))
            });
        }
    };
    cluster.devnet.supervisor.kill_validators(&[0, WIPED_INDEX]).unwrap();
    cluster.devnet.supervisor.wipe_validator(WIPED_INDEX).unwrap();
    cluster.devnet.supervisor.start_validator(WIPED_INDEX).unwrap();
    wait_for_metric("zkpot_adopted_states_total", &|count| count > 0);
    wait_for_metric("zkpot_reported_round", &|round| round > 0);

    // Every quorum now needs both.
    cluster.devnet.supervisor.kill_validators(&[2]).unwrap();
    let submitted = submit_model(&cluster);
    let record = cluster.read_record(&submitted["round"]);
    assert!(find_entry(&record, &submitted).is_some());
    let last_round = submitted["round"].as_u64().unwrap();
    wait_for_metric("zkpot_backfilled_round", &|round| round >= last_round);
    wait_for_metric("zkpot_reported_round", &|round| round >= last_round);
    runtime.block_on(reader.fetch_final_round()).unwrap();

    cluster.devnet.supervisor.kill_validators(&[3]).unwrap();
    let (genesis, source) =
        (Arc::clone(cluster.devnet.get_genesis()), Source::Network(reader.clone()));
    let summary = runtime.block_on(audit_rounds(genesis, source, 1..=last_round, |_| {})).unwrap();
    assert_eq!(summary.record_hash.to_string(), record["record_hash"]);
    assert_eq!(summary.proof_count, 2);
}
