//! One agent for the banks in a directory.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use serde_json::Value;
use zkpot_files::{FileFormat, IfExists};
use zkpot_model::Benchmark;
use zkpot_train::SyntheticPopulation;

use crate::agent_membership::record_edit;
use crate::cluster::{AUDITOR, Cluster, Process, Workspace, select_bank, wait_until};
use crate::rolling::{is_ranked, list_events, spawn_curator, start_cluster};

/// Replaces `target` with a copy of `source`, atomically.
pub fn copy_file(workspace: &Workspace, source: &str, target: &str) {
    let target = workspace.get_path(target);
    fs::create_dir_all(target.parent().unwrap()).unwrap();
    fs::copy(workspace.get_path(source), workspace.get_path("next")).unwrap();
    fs::rename(workspace.get_path("next"), target).unwrap();
}

/// Creates the subdirectory `path` with the key of a bank.
pub fn host_bank(workspace: &Workspace, path: &str, bank_index: usize, model: &str) {
    copy_file(workspace, &format!("bank-{bank_index}/bank.key"), &format!("{path}/bank.key"));
    copy_file(workspace, model, &format!("{path}/model.zkm"));
}

fn wait_for_event(agent: &Process, description: &str, is_match: impl Fn(&Value) -> bool) -> Value {
    wait_until(description, || agent.read_lines().iter().any(&is_match));
    agent.read_lines().into_iter().find(is_match).unwrap()
}

pub fn wait_for_result(agent: &Process, bank: &str, min_round: u64) -> Value {
    wait_for_event(agent, &format!("{bank} has a result"), |event| {
        event["status"] == "included"
            && event["bank"] == bank
            && event["round"].as_u64() >= Some(min_round)
    })
}

pub fn wait_for_error(agent: &Process, bank: &str, text: &str) {
    wait_for_event(agent, &format!("{bank} has the error {text:?}"), |event| {
        event["bank"] == bank && event["message"].as_str().is_some_and(|m| m.contains(text))
    });
}

#[test]
fn follows_additions_replacements_and_removals() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    host_bank(&cluster, "hosted/north", 0, "model-0");
    host_bank(&cluster, "hosted/.staged", 1, "model-1");
    cluster.write_text("processor.toml", "genesis = 'genesis.zkc'");
    let agent = cluster.spawn_command("agent --config processor.toml --bank-directory hosted");
    cluster.assert_score(&wait_for_result(&agent, "north", 1), "model-0", "public");
    assert_eq!(
        (list_events(&agent, "bank_added").len(), list_events(&agent, "error")),
        (1, vec![])
    );

    fs::rename(cluster.get_path("hosted/.staged"), cluster.get_path("hosted/south")).unwrap();
    copy_file(&cluster, "model-1", "hosted/north/model.zkm");
    let round = cluster.get_open_round() + 2;
    for bank in ["north", "south"] {
        cluster.assert_score(&wait_for_result(&agent, bank, round), "model-1", "public");
    }
    assert!(cluster.get_path("hosted/south/state/banks/1/submissions").is_dir());

    let key = cluster.generate_key("new.key");
    let edit = format!("rotate_bank_key = {{ name = 'bank-1', public_key = '{key}' }}");
    let round = record_edit(&cluster, &edit);
    cluster.wait_until_open(round);
    copy_file(&cluster, "new.key", "hosted/south/bank.key");
    fs::remove_file(cluster.get_path("hosted/north/model.zkm")).unwrap();
    wait_for_event(&agent, "north is removed", |e| {
        e["event"] == "bank_removed" && e["bank"] == "north"
    });
    let result = wait_for_result(&agent, "south", cluster.get_open_round() + 1);
    assert!(!is_ranked(&cluster.read_record(&result["round"]), 0));
}

#[test]
fn a_bank_that_takes_over_a_name_gets_nothing_of_the_previous_one() {
    let cluster = start_cluster(1, 3_000, 0);
    for (index, name) in ["first", "second"].into_iter().enumerate() {
        host_bank(&cluster, name, index, &format!("model-{index}"));
    }
    cluster.write_secret("first/passphrase", "first");
    cluster.run_command("encrypt first/bank.key --new-passphrase-file first/passphrase").unwrap();
    fs::create_dir(cluster.get_path("hosted")).unwrap();
    let link_directory = |name| {
        std::os::unix::fs::symlink(cluster.get_path(name), cluster.get_path("link")).unwrap();
        fs::rename(cluster.get_path("link"), cluster.get_path("hosted/north")).unwrap();
    };
    link_directory("first");
    let agent = cluster.spawn_command(format!("agent {AUDITOR} --bank-directory hosted"));
    wait_for_result(&agent, "north", 1);
    link_directory("second");
    wait_for_result(&agent, "north", cluster.get_open_round() + 2);
    let copies = zkpot_files::list_directory(&cluster.get_path("second/state/banks/1/models"));
    let copies = copies.unwrap();
    let contents = BTreeSet::from_iter(copies.iter().map(|path| fs::read(path).unwrap()));
    assert!(
        contents == BTreeSet::from([fs::read(cluster.get_path("model-1")).unwrap()]),
        "{copies:?}"
    );
}

#[test]
#[ignore = "keeps a core busy for half a minute"]
fn warns_before_a_round_whose_proofs_it_cannot_finish() {
    let workspace = Workspace::with_generated_data();
    let rows = SyntheticPopulation::new(3, 8).unwrap().generate_benchmark(
        0,
        200_000,
        Benchmark::PUBLIC_SALT,
    );
    rows.unwrap().write_file(&workspace.get_path("public"), IfExists::Replace).unwrap();
    workspace.run_command("model train holdout.csv --benchmark public --output small").unwrap();
    let options = "--trees 2000 --leaves 32 --output large";
    workspace.run_command(format!("model train holdout.csv --benchmark public {options}")).unwrap();
    let cluster = Cluster::start_with(workspace, 1, |consortium| {
        consortium.settings.timing.round_duration_ms = 10_000;
    });
    host_bank(&cluster, "hosted/large", 0, "large");
    host_bank(&cluster, "hosted/small", 1, "small");
    let command = format!("agent {AUDITOR} --bank-directory hosted");
    let agent = cluster.spawn_with_environment(command, &[("RAYON_NUM_THREADS", "1")]);
    let warning = wait_for_event(&agent, "it warns before the round opens", |event| {
        event["event"] == "deadline_warning" && event["remaining_seconds"].as_u64() >= Some(10)
    });
    assert!(warning["late_banks"].as_array().unwrap().contains(&"large".into()), "{warning}");
    wait_for_error(&agent, "large", "did not end before the deadline");
    // It was proved ahead.
    let round = wait_for_result(&agent, "small", cluster.get_open_round() + 1)["round"].take();
    let mut submissions = list_events(&agent, "submission").into_iter();
    let submission = submissions.find(|event| event["round"] == round).unwrap();
    assert_eq!(submission["phases_ms"]["delay"], Value::Null, "{submission}");
}

#[test]
fn broken_banks_cost_the_others_nothing() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    for (name, index) in [("healthy", 0), ("damaged", 1), ("hung", 1), ("pipe", 1), ("locked", 2)] {
        host_bank(&cluster, &format!("hosted/{name}"), index, "model-1");
    }
    cluster.write_text("hosted/damaged/model.zkm", "text");
    fs::remove_file(cluster.get_path("hosted/pipe/model.zkm")).unwrap();
    let pipes =
        ["hosted/pipe/model.zkm", "hosted/hung/bank.toml"].map(|name| cluster.get_path(name));
    assert!(Command::new("mkfifo").args(pipes).status().unwrap().success());
    let _lock =
        zkpot_files::lock_path(&cluster.get_path("hosted/locked/state/banks/2/submissions"));
    cluster.generate_key("hosted/foreign/bank.key");
    copy_file(&cluster, "model-1", "hosted/foreign/model.zkm");
    cluster.write_text("hosted/file", "text");

    let mut agent = cluster.spawn_command(format!("agent {AUDITOR} --bank-directory hosted"));
    wait_for_result(&agent, "healthy", 1);
    host_bank(&cluster, "hosted/copy", 0, "model-0");
    for (bank, text) in [
        ("damaged", "not a zkpot"),
        ("foreign", "not a member"),
        ("copy", "already in use for the subdirectory \"healthy\""),
        ("pipe", "not a regular file"),
        ("hung", "has not returned"),
        ("locked", "has not returned"),
    ] {
        wait_for_error(&agent, bank, text);
    }
    wait_for_result(&agent, "healthy", cluster.get_open_round());
    copy_file(&cluster, "model-1", "hosted/pipe/model.zkm");
    wait_for_result(&agent, "pipe", 1);

    fs::remove_dir_all(cluster.get_path("hosted/copy")).unwrap();
    let last_round = cluster.get_open_round() + 1;
    agent = cluster.spawn_command(format!(
        "agent {AUDITOR} --bank-directory hosted --last-round {last_round}"
    ));
    assert!(agent.wait_for_exit().success());
    wait_for_result(&agent, "healthy", last_round);
}

#[test]
fn each_bank_has_its_own_passphrase_or_the_agents() {
    let cluster = start_cluster(1, 3_000, 0);
    for (name, index) in [("own", 0), ("common", 1), ("plain", 2)] {
        host_bank(&cluster, &format!("hosted/{name}"), index, "model-1");
    }
    cluster.write_secret("hosted/own/passphrase", "first");
    cluster.write_secret("passphrase", "second");
    for (name, passphrase) in [("own", "hosted/own/passphrase"), ("common", "passphrase")] {
        let command = format!("encrypt hosted/{name}/bank.key --new-passphrase-file {passphrase}");
        cluster.run_command(command).unwrap();
    }
    let command = format!("agent {AUDITOR} --bank-directory hosted --passphrase-file passphrase");
    let agent = cluster.spawn_command(command);
    for (index, name, passphrase) in
        [(0, "own", Some("first")), (1, "common", Some("second")), (2, "plain", None)]
    {
        wait_for_result(&agent, name, 1);
        let path =
            cluster.get_path(&format!("hosted/{name}/state/banks/{index}/models/identity.age"));
        assert_eq!(path.exists(), passphrase.is_some(), "{name}");
        if let Some(passphrase) = passphrase {
            let keyring = zkpot_bank::Keyring::default();
            keyring.add_passphrase(zkpot_bank::Passphrase::new(passphrase).unwrap());
            keyring.read_bytes(&path, 1_024).unwrap();
        }
    }
}

#[test]
fn continues_after_the_configured_key_is_rotated_while_it_runs_or_is_stopped() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    host_bank(&cluster, "hosted/north", 0, "model-1");
    let command = format!("agent {} --bank-directory hosted", select_bank(2));
    let agent = cluster.spawn_command(&command);
    wait_for_result(&agent, "north", 1);
    let key = cluster.generate_key("new.key");
    let edit = format!("rotate_bank_key = {{ name = 'bank-2', public_key = '{key}' }}");
    wait_for_result(&agent, "north", record_edit(&cluster, &edit) + 2);
    drop(agent);

    // It has not seen the change, and its key may not read it.
    fs::remove_dir_all(cluster.get_path("bank-2/state")).unwrap();
    let agent = cluster.spawn_command(&command);
    wait_for_result(&agent, "north", cluster.get_open_round() + 1);
    let is_notice =
        |e: &Value| e["message"].as_str().is_some_and(|m| m.contains("key of \"north\""));
    assert!(agent.read_lines().iter().any(is_notice));
    copy_file(&cluster, "new.key", "bank-2/bank.key");
    let round = cluster.get_open_round() + 2;
    wait_for_result(&agent, "north", round);
    assert!(!agent.read_lines().iter().any(|e| is_notice(e) && e["round"].as_u64() >= Some(round)));
}

#[test]
fn two_agents_on_one_directory_send_each_transaction_once() {
    let cluster = start_cluster(4, 3_000, 0);
    (0..3).for_each(|index| host_bank(&cluster, &format!("hosted/{index}"), index, "model-1"));
    let last_round = cluster.get_open_round() + 3;
    let agents = [AUDITOR.to_owned(), select_bank(0)].map(|config| {
        cluster.spawn_command(format!(
            "agent {config} --bank-directory hosted --last-round {last_round}"
        ))
    });
    for mut agent in agents {
        assert!(agent.wait_for_exit().success());
        wait_for_result(&agent, "2", last_round);
    }
    let (mut registration_count, mut submissions) = (0, BTreeSet::new());
    for round in 1..=last_round {
        for entry in cluster.read_record(round)["entries"].as_array().unwrap() {
            assert!(
                entry["rank"].is_u64() && submissions.insert((round, entry["bank_id"].as_u64()))
            );
        }
        registration_count += count_registrations(&cluster, round);
    }
    assert_eq!((registration_count, submissions.range((last_round, None)..).count()), (3, 3));
}

fn count_registrations(cluster: &Cluster, round: u64) -> usize {
    cluster.read_record(round)["registrations"].as_array().unwrap().len()
}

#[test]
fn an_agent_with_an_old_copy_leaves_the_registration_to_one_that_uses_it() {
    let cluster = start_cluster(1, 3_000, 30);
    let spawn_agent = |name: &str, model| {
        host_bank(&cluster, &format!("{name}/north"), 0, model);
        let agent = cluster.spawn_command(format!("agent {AUDITOR} --bank-directory {name}"));
        wait_for_event(&agent, "it registers", |e| {
            e["event"] == "registration" && e["outcome"] == "saved"
        });
        agent
    };
    let (old, new) = (spawn_agent("old", "model-0"), spawn_agent("new", "model-1"));
    let _curator = spawn_curator(&cluster, "");
    wait_for_error(&old, "north", "that registration stays");
    assert_eq!([&old, &new].map(|agent| list_events(agent, "registration").len()), [1, 1]);
    drop(new);
    wait_until("the remaining agent registers", || list_events(&old, "registration").len() > 1);
}

#[test]
fn takes_part_under_rules_version_3() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 4, |consortium| {
        consortium.settings.rules_version = 3;
        consortium.appoint_curator();
    });
    (0..3).for_each(|index| host_bank(&cluster, &format!("hosted/{index}"), index, "model-1"));
    let agent = cluster.spawn_command(format!("agent {AUDITOR} --bank-directory hosted"));
    for name in ["0", "1", "2"] {
        wait_for_result(&agent, name, 1);
        wait_for_event(&agent, "it registers", |e| {
            e["event"] == "registration" && e["bank"] == name
        });
    }
}
