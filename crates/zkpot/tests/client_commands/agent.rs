//! The unattended agent.

use std::fs;

use serde_json::Value;
use zkpot_train::SyntheticPopulation;

use crate::cluster::{Cluster, Process, Workspace, select_bank, wait_until};
use crate::holdout::CURATOR;

fn find_event(agent: &Process, event: &str, min_round: u64) -> Option<Value> {
    let is_match = |line: &Value| {
        line["event"] == event
            && line["round"].as_u64() >= Some(min_round)
            && line["error_code"].is_null()
    };
    agent.read_lines().into_iter().find(is_match)
}

pub fn wait_for_event(agent: &Process, event: &str, min_round: u64) -> Value {
    wait_until(&format!("the agent reports a {event}"), || {
        find_event(agent, event, min_round).is_some()
    });
    find_event(agent, event, min_round).unwrap()
}

#[test]
fn survives_a_restart_and_proves_the_registered_model_in_a_holdout_round() {
    let workspace = Workspace::with_generated_data();
    let holdout = workspace.read_benchmark("holdout");
    let cluster =
        Cluster::start_with(workspace, 4, |consortium| consortium.schedule_holdout(&holdout, 7, 4));
    let mut release = cluster.spawn_command(format!("benchmark release holdout {CURATOR} --wait"));
    let replace_model = |name| {
        fs::copy(cluster.get_path(name), cluster.get_path("next")).unwrap();
        fs::rename(cluster.get_path("next"), cluster.get_path("current")).unwrap();
    };
    replace_model("model-0");
    let command = format!("agent {} --model current --last-round 8", select_bank(0));
    let agent = cluster.spawn_command(&command);
    wait_for_event(&agent, "registration", 1);
    let submitted = wait_for_event(&agent, "submission", 1);
    drop(agent);

    let mut agent = cluster.spawn_command(&command);
    let result = wait_for_event(&agent, "result", submitted["round"].as_u64().unwrap());
    assert_eq!(
        (&result["submission_id"], &result["status"]),
        (&submitted["submission_id"], &"included".into())
    );
    assert_eq!(cluster.read_record(&submitted["round"])["entries"].as_array().unwrap().len(), 1);

    // After the cut-off, a new model counts in public rounds only.
    cluster.wait_until_open(5);
    replace_model("model-1");
    release.wait_for_result().unwrap();
    let result = agent.wait_for_result().unwrap();
    assert_eq!((&result["round"], &result["status"]), (&8.into(), &"included".into()));
    cluster.assert_score(&result, "model-0", "holdout");
    cluster.assert_score(&cluster.read_record(6)["entries"][0], "model-1", "public");
    assert_eq!(find_event(&agent, "registration", 1), None);
}

#[test]
fn a_refused_submission_is_not_reported_as_absent() {
    let workspace = Workspace::with_generated_data();
    let holdout = workspace.read_benchmark("holdout");
    let cluster =
        Cluster::start_with(workspace, 1, |consortium| consortium.schedule_holdout(&holdout, 3, 1));
    cluster.run_command(format!("benchmark release holdout {CURATOR} --wait")).unwrap();
    let round = cluster.wait_for_next_round();
    let command = format!("agent {} --model model-0 --last-round {round}", select_bank(0));
    let mut agent = cluster.spawn_command(command);
    let result = agent.wait_for_result().unwrap();
    assert_eq!(agent.read_lines()[0]["error_code"], "unregistered_commitment");
    assert_eq!((&result["event"], &result["status"]), (&"result".into(), &"refused".into()));
}

#[test]
fn registers_again_after_another_process_has_replaced_its_registration() {
    let workspace = Workspace::with_generated_data();
    let holdout = workspace.read_benchmark("holdout");
    let cluster = Cluster::start_with(workspace, 1, |consortium| {
        let later = SyntheticPopulation::new(3, 8).unwrap().generate_benchmark(2, 1000, [8; 32]);
        consortium.schedule_holdout(&holdout, 5, 3);
        consortium.schedule_holdout(&later.unwrap(), 100, 98);
    });
    let bank = select_bank(0);
    cluster.write_text("other.toml", "genesis = 'genesis.zkc'\nkey = 'bank-0/bank.key'");
    let first = cluster.run_command(format!("model register model-0 {bank}")).unwrap();
    cluster.run_command("model register model-1 --config other.toml").unwrap();
    cluster.run_command(format!("benchmark release holdout {CURATOR} --wait")).unwrap();
    let mut agent = cluster.spawn_command(format!("agent {bank} --model model-0 --last-round 6"));
    agent.wait_for_result().unwrap();

    let get_commitment = |report: &Value| {
        let body = &report["receipt"]["header"]["body"];
        body["registration"]["commitment"].as_str().map(str::to_owned)
    };
    let commitments: Vec<_> = agent.read_lines().iter().filter_map(get_commitment).collect();
    assert_eq!(commitments, [get_commitment(&first).unwrap()]);
}
