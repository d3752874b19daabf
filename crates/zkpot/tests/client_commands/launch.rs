//! No order of starting, and no crash of an agent, costs a bank the following rounds.

use std::fs;
use std::time::UNIX_EPOCH;

use serde_json::Value;
use zkpot_client::get_time_ms;

use crate::agent::wait_for_event;
use crate::cluster::{Cluster, Process, Workspace, select_bank, wait_until};
use crate::holdout::CURATOR;
use crate::rolling::{list_events, spawn_curator, write_files};

const FILE_COUNT: u64 = 4;

/// Starts the validators of a consortium whose curator has files, `lead_time_ms` before round 1.
fn start_consortium(lead_time_ms: u64) -> Cluster {
    let workspace = Workspace::with_generated_data();
    fs::create_dir(workspace.get_path("incoming")).unwrap();
    write_files(&workspace, "rows", 0..FILE_COUNT);
    Cluster::start_with(workspace, 4, |consortium| {
        consortium.appoint_curator();
        consortium.settings.schedule.clear();
        consortium.public_benchmark = None;
        consortium.settings.timing.start_time_ms = get_time_ms() + lead_time_ms;
    })
}

fn spawn_agent(cluster: &Cluster, index: usize) -> Process {
    cluster.spawn_command(format!("agent {} --model model-{index}", select_bank(index)))
}

/// Asserts that the first round of each of the curator's files has a result of each of `agents`.
fn assert_every_holdout_scores(curator: &Process, agents: &[Process]) {
    let list_releases = || list_events(curator, "released");
    wait_until("the files are released", || list_releases().len() as u64 == FILE_COUNT);
    for round in list_releases().iter().map(|release| release["first_round"].as_u64().unwrap()) {
        for agent in agents {
            let result = wait_for_event(agent, "result", round);
            let actual = (&result["round"], &result["status"]);
            assert_eq!(actual, (&round.into(), &"included".into()), "{:#?}", agent.read_lines());
        }
    }
}

#[test]
fn agents_and_a_curator_that_start_long_before_round_1_use_every_holdout() {
    let cluster = start_consortium(16_000);
    let agents = [0, 1].map(|index| spawn_agent(&cluster, index));
    let curator = spawn_curator(&cluster, "");
    assert_every_holdout_scores(&curator, &agents);
    for release in list_events(&curator, "released") {
        let path = format!("bank-0/state/benchmarks/{}.zkb", release["digest"].as_str().unwrap());
        let stored_time = fs::metadata(cluster.get_path(&path)).unwrap().modified().unwrap();
        let stored_ms = stored_time.duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        let stored_round = cluster.devnet.get_genesis().timing.get_round_at(stored_ms);
        assert!(Some(stored_round) < release["first_round"].as_u64(), "{release}");
    }
    for agent in &agents {
        let registrations = list_events(agent, "registration");
        let is_saved = |event: &Value| event["round"] == 1 && event["outcome"] == "saved";
        assert!(matches!(&registrations[..], [event] if is_saved(event)), "{registrations:?}");
    }
}

#[test]
fn an_agent_that_starts_after_the_curator_uses_every_holdout() {
    let cluster = start_consortium(0);
    let curator = spawn_curator(&cluster, "");
    cluster.wait_until_open(FILE_COUNT + 1);
    assert_every_holdout_scores(&curator, &[spawn_agent(&cluster, 0)]);
}

#[test]
fn a_bank_fetches_the_schemas_benchmark_before_round_1() {
    let cluster = start_consortium(3_600_000);
    let fetch = format!("benchmark fetch {} --output fetched", select_bank(0));
    assert!(cluster.get_failure(&fetch).contains("a curator publishes one"));
    // The first file is a holdout of the same schema, and stays secret.
    let options = "--directory incoming --schema-from holdout --schema-from public";
    let _curator = cluster.spawn_command(format!("curator {CURATOR} {options}"));
    wait_until("the schema is published", || cluster.run_command(&fetch).is_ok());
    assert_eq!(cluster.read_benchmark("fetched"), cluster.read_benchmark("public"));
    assert!(cluster.get_failure(format!("{fetch}-next --next-schema")).contains("no change"));
}

#[test]
fn a_restarted_agent_gets_the_receipt_of_its_pending_submission() {
    let mut cluster = Cluster::start_with(Workspace::with_generated_data(), 4, |consortium| {
        consortium.settings.timing.round_duration_ms = 3_600_000;
    });
    cluster.devnet.supervisor.kill_validators(&[2, 3]).unwrap();
    let agent = spawn_agent(&cluster, 0);
    let find_marker = || {
        let mut entries = fs::read_dir(cluster.get_path("bank-0/state/submissions/1")).ok()?;
        entries.find_map(|entry| {
            entry.ok()?.file_name().into_string().ok().filter(|name| name.ends_with(".unanswered"))
        })
    };
    wait_until("the submission is pending", || find_marker().is_some());
    drop(agent);
    let marker = find_marker().unwrap();

    // Even a replaced model leaves no submission pending.
    fs::copy(cluster.get_path("model-1"), cluster.get_path("model-0")).unwrap();
    cluster.start_validators();
    let agent = spawn_agent(&cluster, 0);
    let submitted = wait_for_event(&agent, "submission", 1);
    assert!(marker.starts_with(submitted["submission_id"].as_str().unwrap()), "{submitted}");
    assert_eq!(submitted["outcome"], "saved");
}
