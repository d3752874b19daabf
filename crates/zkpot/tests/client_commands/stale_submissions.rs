//! A configuration change that invalidates a stored submission or a key must not cost a round.

use std::fs;

use serde_json::Value;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::Round;
use zkpot_model::Benchmark;
use zkpot_train::SyntheticPopulation;

use crate::agent::wait_for_event;
use crate::cluster::{Cluster, select_bank};
use crate::governance::approve_change;

const OPERATOR: &str = "--config operator-0/operator.toml";

/// Applies `edits`, and returns the round in which they take effect.
fn apply_change(cluster: &Cluster, edits: &str) -> Round {
    approve_change(cluster, "change", edits, 3);
    let applied = cluster.run_command(format!("change submit change {OPERATOR} --wait")).unwrap();
    applied["activation_round"].as_u64().unwrap()
}

#[test]
fn proves_again_after_the_benchmark_of_the_round_is_replaced() {
    let cluster = Cluster::start();
    let round = cluster.get_open_round() + 5;
    // Sending it early stores the submission, on the benchmark that is scheduled so far.
    let stale_ids = [0, 1].map(|index| {
        let bank = select_bank(index);
        let command =
            format!("prove {bank} --model model-0 --round {round} --output early-{index}");
        cluster.run_command(command).unwrap();
        let command = format!("submit {bank} --submission early-{index} --retry-seconds 0");
        cluster.run_command(command).unwrap_err()["submission_id"].clone()
    });
    let population = SyntheticPopulation::new(3, 8).unwrap();
    let replacement = population.generate_benchmark(2, 900, Benchmark::PUBLIC_SALT).unwrap();
    replacement.write_file(&cluster.get_path("replacement"), IfExists::Fail).unwrap();
    let entry = format!("first_round = {round}\nevaluation = 'public'\nfile = 'replacement'");
    apply_change(&cluster, &format!("[[benchmarks]]\n{entry}"));
    cluster.run_command(format!("benchmark release replacement {OPERATOR}")).unwrap();

    let command = format!("agent {} --model model-0 --last-round {round}", select_bank(1));
    let mut agent = cluster.spawn_command(command);
    cluster.wait_until_open(round);
    let command = format!("submit {} --model model-0", select_bank(0));
    let submitted = cluster.run_command(command).unwrap();
    assert_eq!(submitted["round"], round);
    agent.wait_for_result().unwrap();
    let record = cluster.read_record(round);
    let entries = record["entries"].as_array().unwrap();
    assert_eq!(entries.len(), 2, "{record}");
    entries.iter().for_each(|entry| cluster.assert_score(entry, "model-0", "replacement"));

    let is_stale = |event: &Value| event["submission_id"] == stale_ids[1];
    let events: Vec<_> = agent.read_lines().into_iter().filter(is_stale).collect();
    assert!(matches!(&events[..], [event] if event["status"] == "refused"), "{events:?}");
}

#[test]
fn a_rotated_key_is_named_as_the_cause_and_the_agent_reads_the_new_one() {
    let (cluster, bank) = (Cluster::start(), select_bank(0));
    let agent = cluster.spawn_command(format!("agent {bank} --model model-0"));
    let new_key = cluster.generate_key("new.key");
    let edit = format!("rotate_bank_key = {{ name = 'bank-0', public_key = '{new_key}' }}");
    let activation_round = apply_change(&cluster, &format!("[[edits]]\n{edit}"));
    cluster.read_record(activation_round - 1);

    // Without a local benchmark, the download is the first request that the validators deny.
    cluster.write_text("old.toml", "genesis = 'genesis.zkc'\nkey = 'bank-0/bank.key'");
    assert_eq!(cluster.get_failure("submit --config old.toml --model model-0"), "unknown_bank");
    let failure = cluster.get_failure("prove --config old.toml --model model-0 --output proof");
    assert!(failure.contains("rotated") && !failure.contains("benchmark"), "{failure}");

    fs::rename(cluster.get_path("new.key"), cluster.get_path("bank-0/bank.key")).unwrap();
    let submitted = wait_for_event(&agent, "submission", activation_round);
    assert_eq!(submitted["receipt"]["header"]["sender"], new_key);
}
