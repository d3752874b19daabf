//! An agent whose bank joins, leaves or changes its key while it does not run or is no member.

use rustix::process::{Signal, kill_process};

use crate::agent::wait_for_event;
use crate::cluster::{Cluster, Workspace, select_bank, wait_until};
use crate::governance::approve_change;
use crate::rolling::list_events;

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
