//! An agent whose key, passphrase, state directory, registration or clock changes.

use std::fs;
use std::process::Command;

use crate::agent::wait_for_event;
use crate::agent_membership::record_edit;
use crate::cluster::{AUDITOR, Cluster, PROGRAM, Workspace, select_bank, wait_until};
use crate::processor::{copy_file, host_bank, wait_for_error, wait_for_result};
use crate::rolling::{list_events, spawn_curator, start_cluster};

#[test]
fn uses_the_previous_key_until_the_new_one_is_a_members() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    host_bank(&cluster, "hosted/north", 0, "model-0");
    let agent = cluster.spawn_command(format!("agent {AUDITOR} --bank-directory hosted"));
    wait_for_result(&agent, "north", 1);
    let key = cluster.generate_key("new.key");
    copy_file(&cluster, "new.key", "hosted/north/bank.key");
    wait_for_error(&agent, "north", "uses the previous key");
    wait_for_result(&agent, "north", cluster.get_open_round());
    let edit = format!("rotate_bank_key = {{ name = 'bank-0', public_key = '{key}' }}");
    wait_for_result(&agent, "north", record_edit(&cluster, &edit));
}

#[test]
fn follows_a_passphrase_and_a_configuration_that_are_added_to_a_running_bank() {
    let cluster = start_cluster(1, 3_000, 0);
    host_bank(&cluster, "hosted/north", 0, "model-0");
    let agent = cluster.spawn_command(format!("agent {AUDITOR} --bank-directory hosted"));
    wait_for_result(&agent, "north", 1);
    cluster.write_secret("hosted/north/passphrase", "own");
    cluster.run_command("encrypt model-1 --new-passphrase-file hosted/north/passphrase").unwrap();
    copy_file(&cluster, "model-1", "hosted/north/model.zkm");
    wait_until("the new model is registered", || list_events(&agent, "registration").len() > 1);

    cluster.write_text("bank.toml", "genesis = '../../genesis.zkc'\nstate_directory = 'other'");
    copy_file(&cluster, "bank.toml", "hosted/north/bank.toml");
    wait_until("the bank uses the other state directory", || {
        cluster.get_path("hosted/north/other/banks/0/submissions").exists()
    });
}

#[test]
fn registers_its_model_again_after_a_standby_with_the_previous_one_has_stopped() {
    let cluster = start_cluster(1, 2_000, 40);
    let command = format!("agent {AUDITOR} --bank-directory hosted");
    for model in ["model-0", "model-1"] {
        host_bank(&cluster, "hosted/north", 0, model);
        let agent = cluster.spawn_command(&command);
        wait_until("it registers", || {
            list_events(&agent, "registration").iter().any(|event| event["outcome"] == "saved")
        });
    }
    let registration = cluster.run_command(format!("model register model-0 {}", select_bank(0)));
    let round = registration.unwrap()["round"].as_u64();
    let _curator = spawn_curator(&cluster, "");
    wait_until("a holdout admits the previous model", || {
        let record = cluster.read_record(cluster.get_open_round());
        record["benchmark"]["evaluation"]["holdout"]["cutoff_round"].as_u64() >= round
    });
    // It submits its copy of the previous model meanwhile, which shows no other agent.
    wait_for_event(&cluster.spawn_command(&command), "registration", 1);
}

#[test]
fn the_previous_key_does_not_send_a_model_that_came_with_an_unknown_key() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    host_bank(&cluster, "hosted/north", 0, "model-0");
    let agent = cluster.spawn_command(format!("agent {AUDITOR} --bank-directory hosted"));
    wait_for_result(&agent, "north", 1);
    cluster.generate_key("new.key");
    copy_file(&cluster, "new.key", "hosted/north/bank.key");
    wait_for_error(&agent, "north", "uses the previous key");
    copy_file(&cluster, "model-1", "hosted/north/model.zkm");
    wait_for_error(&agent, "north", "has not been added yet");
    for result in list_events(&agent, "result") {
        cluster.assert_score(&result, "model-0", "public");
    }
}

#[test]
fn takes_part_in_the_round_in_which_its_clock_is_corrected() {
    // The clock shows the middle of a round, whose steps would wait beyond the test's timeout.
    let cluster = start_cluster(1, 600_000, 0);
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/shifted_clock.c");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o", "clock.so", source_path]);
    assert!(compiler.current_dir(cluster.get_path("")).status().unwrap().success());
    cluster.write_text("ahead", "");
    let variables = [("LD_PRELOAD", "./clock.so"), ("CLOCK_AHEAD_FILE", "ahead")];
    let command = format!("agent {} --model model-0", select_bank(0));
    let agent = cluster.spawn_with_environment(command, &variables);
    wait_until("a registration for a later round is stored", || {
        cluster.get_path("bank-0/state/banks/0/registrations/7").exists()
    });
    fs::remove_file(cluster.get_path("ahead")).unwrap();
    for name in ["submission", "registration"] {
        wait_until(&format!("the {name} is saved"), || {
            list_events(&agent, name).iter().any(|e| e["round"] == 1 && e["outcome"] == "saved")
        });
    }
}

#[test]
fn exits_if_it_cannot_start_the_threads_of_its_proofs() {
    let cluster = Cluster::create_with(Workspace::with_generated_data(), 1, |_| {});
    // The threads' stacks exceed the limit.
    let script = "ulimit -d 1000000; RAYON_NUM_THREADS=1000 exec \"$0\" agent --config bank-0/bank.toml \
                  --model model-0 --last-round 1";
    let mut command = Command::new("sh");
    let output =
        command.args(["-c", script, PROGRAM]).current_dir(cluster.get_path("")).output().unwrap();
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("cannot start the prover's threads"),
        "{output:?}"
    );
}

#[test]
fn of_two_lone_agents_with_one_key_the_later_one_keeps_the_registration() {
    let cluster = start_cluster(1, 2_000, 0);
    cluster.write_text("other.toml", "genesis = 'genesis.zkc'\nkey = 'bank-0/bank.key'");
    let earlier = cluster.spawn_command(format!("agent {} --model model-0", select_bank(0)));
    cluster.read_record(&wait_for_event(&earlier, "registration", 1)["round"]);
    let later = cluster.spawn_command("agent --config other.toml --model model-1");
    let list_saved = |agent| {
        Vec::from_iter(
            list_events(agent, "registration").into_iter().filter(|e| e["outcome"] == "saved"),
        )
    };
    wait_until("the later agent repeats its registration", || list_saved(&later).len() > 1);
    cluster.read_record(cluster.get_open_round() + 4);
    assert_eq!([&earlier, &later].map(|agent| list_saved(agent).len()), [2, 2]);
}

/// Expected to fail: see `journal/bug-replaced-registration.md`.
#[test]
#[should_panic(expected = "the hosted bank has not registered its model again")]
fn a_hosted_bank_registers_again_after_another_registration_under_its_key() {
    let cluster = start_cluster(1, 2_000, 0);
    host_bank(&cluster, "hosted/north", 0, "model-0");
    let agent = cluster.spawn_command(format!("agent {AUDITOR} --bank-directory hosted"));
    cluster.read_record(&wait_for_event(&agent, "registration", 1)["round"]);
    let other = cluster.run_command(format!("model register model-1 {}", select_bank(0))).unwrap();
    let round = other["round"].as_u64().unwrap();
    cluster.read_record(round + 4);
    let events = list_events(&agent, "registration");
    assert!(
        events.iter().any(|event| event["round"].as_u64() > Some(round)),
        "the hosted bank has not registered its model again"
    );
}
