//! An agent whose bank joins, leaves or changes its key while it does not run or is no member.

use rustix::process::{Signal, kill_process};
use serde_json::Value;

use crate::agent::wait_for_event;
use crate::cluster::{Cluster, Workspace, select_bank, wait_until};
use crate::governance::approve_change;
use crate::rolling::{list_events, start_cluster};

/// Records `edit`, and returns its first round.
pub fn record_edit(cluster: &Cluster, edit: &str) -> u64 {
    approve_change(cluster, "change", &format!("[[edits]]\n{edit}"), 1);
    let command = "change submit change --config operator-0/operator.toml --wait";
    cluster.run_command(command).unwrap()["round"].as_u64().unwrap() + 2
}

#[test]
fn a_removed_banks_paused_agent_misses_no_round_after_the_removal() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    let agent = cluster.spawn_command(format!("agent {} --model model-0", select_bank(0)));
    wait_for_event(&agent, "submission", 1);
    kill_process(agent.get_process_id(), Signal::STOP).unwrap();
    let first_round = record_edit(&cluster, "remove_bank = { name = 'bank-0' }");
    cluster.read_record(first_round + 1);
    kill_process(agent.get_process_id(), Signal::CONT).unwrap();
    let missed = wait_for_event(&agent, "missed_round", first_round - 1);
    let later_round = cluster.get_open_round() + 1;
    wait_until("the agent has reached a later round", || {
        agent.read_lines().iter().any(|event| event["round"].as_u64() >= Some(later_round))
    });
    let events = list_events(&agent, "missed_round");
    assert!(events.iter().all(|event| event["round"].as_u64() < Some(first_round)), "{missed}");
}

#[test]
fn an_agent_whose_key_was_rotated_ends_after_its_last_round() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    let options = format!("{} --model model-0", select_bank(0));
    wait_for_event(&cluster.spawn_command(format!("agent {options}")), "submission", 1);
    cluster.wait_for_next_round();
    let last_round = &cluster.run_command(format!("submit {options}")).unwrap()["round"];
    let key = cluster.generate_key("new.key");
    let edit = format!("rotate_bank_key = {{ name = 'bank-0', public_key = '{key}' }}");
    cluster.read_record(record_edit(&cluster, &edit));
    let mut agent = cluster.spawn_command(format!("agent {options} --last-round {last_round}"));
    let event = agent.wait_for_result().unwrap();
    assert_eq!((&event["event"], &event["step"]), (&"error".into(), &"check_inclusion".into()));
}

#[test]
fn an_agent_registers_again_in_the_first_round_of_a_new_key() {
    let cluster = start_cluster(1, 2000, 0);
    let agent = cluster.spawn_command(format!("agent {} --model model-0", select_bank(0)));
    let first = wait_for_event(&agent, "registration", 1);
    std::fs::copy(cluster.get_path("bank-0/bank.key"), cluster.get_path("old.key")).unwrap();
    cluster.write_text("old.toml", "genesis = 'genesis.zkc'\nkey = 'old.key'");
    cluster.run_command("model register model-1 --config old.toml").unwrap();
    let key = cluster.generate_key("new.key");
    let edit = format!("rotate_bank_key = {{ name = 'bank-0', public_key = '{key}' }}");
    let first_round = record_edit(&cluster, &edit);
    std::fs::rename(cluster.get_path("new.key"), cluster.get_path("bank-0/bank.key")).unwrap();
    // No holdout ever refuses the model.
    let second = wait_for_event(&agent, "registration", first_round);
    let get_commitment = |event: &Value| {
        let receipt = event["receipt"].get("entry").unwrap_or(&event["receipt"]);
        receipt["header"]["body"]["registration"]["commitment"].as_str().unwrap().to_owned()
    };
    assert_eq!(get_commitment(&second), get_commitment(&first));
    cluster.read_record(second["round"].as_u64().unwrap() + 1);
    // It may also have replaced the other registration under the old key.
    let saved = list_events(&agent, "registration").into_iter().filter(|e| e["outcome"] == "saved");
    let (new, old): (Vec<_>, Vec<_>) =
        saved.partition(|event| event["round"].as_u64() >= Some(first_round));
    assert!(new.len() == 1 && old.len() <= 2, "{old:?}, {new:?}");
}

#[test]
fn an_agent_registers_again_after_another_registration_under_its_key() {
    let cluster = start_cluster(1, 2000, 0);
    let agent = cluster.spawn_command(format!("agent {} --model model-0", select_bank(0)));
    cluster.read_record(&wait_for_event(&agent, "registration", 1)["round"]);
    cluster.write_text("other.toml", "genesis = 'genesis.zkc'\nkey = 'bank-0/bank.key'");
    let other = cluster.run_command("model register model-1 --config other.toml").unwrap();
    let round = other["round"].as_u64().unwrap();
    // No holdout ever refuses the model.
    let event = wait_for_event(&agent, "registration", round + 1);
    assert!(event["round"].as_u64() <= Some(round + 4), "{event}");
}

/// Expected to fail: the validators deny a frozen key as they do an unknown one.
#[test]
#[should_panic(expected = "the agent's first event is not key_frozen")]
fn an_agent_that_starts_with_a_frozen_key_reports_the_freeze() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    cluster.read_record(record_edit(&cluster, "freeze_bank = { name = 'bank-0' }"));
    let agent = cluster.spawn_command(format!("agent {} --model model-0", select_bank(0)));
    wait_until("the agent reports an event", || !agent.read_lines().is_empty());
    let event = &agent.read_lines()[0];
    assert!(event["event"] == "key_frozen", "the agent's first event is not key_frozen: {event}");
}
