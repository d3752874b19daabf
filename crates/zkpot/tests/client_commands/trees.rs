//! Tree ensembles on a running cluster, beside networks.

use std::fs;
use std::sync::mpsc;
use std::time::Instant;

use serde_json::{Map, Value};
use zkpot_bank::{Agent, Bank, ProgressEvent};
use zkpot_devnet::{Consortium, KeySource};
use zkpot_files::FileFormat;
use zkpot_ledger::ModelLimit;
use zkpot_train::ModelFile;

use crate::agent::wait_for_event;
use crate::cluster::{AUDITOR, Cluster, Workspace, find_entry, select_bank};
use crate::holdout::CURATOR;

/// Also has the model `trees`.
fn create_workspace() -> Workspace {
    let workspace = Workspace::with_generated_data();
    let command = "model train holdout.csv --benchmark public --trees 10 --leaves 8 --output trees";
    workspace.run_command(command).unwrap();
    workspace
}

#[test]
fn agent_registers_trees_and_proves_them_in_public_and_holdout_rounds() {
    let workspace = create_workspace();
    let holdout = workspace.read_benchmark("holdout");
    let cluster =
        Cluster::start_with(workspace, 4, |consortium| consortium.schedule_holdout(&holdout, 6, 4));
    let mut release = cluster.spawn_command(format!("benchmark release holdout {CURATOR} --wait"));
    let mut agent =
        cluster.spawn_command(format!("agent {} --model trees --last-round 7", select_bank(0)));
    let submitted = wait_for_event(&agent, "submission", 1);
    let record = cluster.read_record(&submitted["round"]);
    cluster.assert_score(find_entry(&record, &submitted).unwrap(), "trees", "public");

    release.wait_for_result().unwrap();
    let result = agent.wait_for_result().unwrap();
    assert_eq!((&result["round"], &result["status"]), (&7.into(), &"included".into()));
    cluster.assert_score(&result, "trees", "holdout");
    let audit = cluster.run_command(format!("audit {AUDITOR}")).unwrap();
    assert!(audit["proof_count"].as_u64().unwrap() >= 2, "{audit}");
}

/// The time of a proof depends on the forest's secret size, and that of a submission is visible.
#[test]
fn agent_proves_a_forest_before_its_round_opens() {
    let cluster = Cluster::start_with(create_workspace(), 1, |_| {});
    let (sender, receiver) = mpsc::channel();
    let bank = Bank::open(&cluster.get_path("bank-0/bank.toml")).unwrap();
    let reader = bank.get_reader().clone();
    let bank = bank.with_progress(move |progress| {
        if let ProgressEvent::Proving { round, .. } = progress {
            sender.send((reader.get_open_round(), round)).unwrap();
        }
    });
    let round = cluster.get_open_round() + 3;
    let mut last_event = None;
    let agent = Agent::new(bank, &cluster.get_path("trees")).unwrap().run_rounds(round, |event| {
        last_event = Some(serde_json::to_value(event)?);
        Ok::<_, serde_json::Error>(())
    });
    tokio::runtime::Runtime::new().unwrap().block_on(agent).unwrap();
    let proofs = Vec::from_iter(receiver.try_iter().filter(|proof| proof.1 == round));
    assert_eq!(proofs, [(round - 1, round)]);
    let result = last_event.unwrap();
    assert_eq!((&result["round"], &result["status"]), (&round.into(), &"included".into()));
}

#[test]
fn a_forest_reports_the_delay_of_its_submission_and_a_network_has_none() {
    let cluster = Cluster::start_with(create_workspace(), 1, |consortium| {
        consortium.settings.timing.round_duration_ms = 600_000;
    });
    for (name, expected_count) in [("model-0", 0), ("trees", 1)] {
        let (sender, receiver) = mpsc::channel();
        let bank = Bank::open(&cluster.get_path("bank-0/bank.toml")).unwrap();
        let bank = bank.with_progress(move |progress| {
            if matches!(progress, ProgressEvent::Delaying { .. }) {
                sender.send(()).unwrap();
            }
        });
        let model = ModelFile::read_file(&cluster.get_path(name)).unwrap().into_private_model();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(bank.submit_model(&model, &Default::default())).unwrap();
        assert_eq!(receiver.try_iter().count(), expected_count, "{name}");
    }
}

#[test]
fn limit_on_hidden_units_refuses_trees_before_they_are_proved_or_registered() {
    let cluster = Cluster::start_with(create_workspace(), 1, |consortium| {
        consortium.settings.model_limit = ModelLimit::MaxHiddenUnits(128);
    });
    for command in ["submit --model trees", "model register trees"] {
        let report = cluster.run_command(format!("{command} {}", select_bank(0))).unwrap_err();
        assert!(report.to_string().contains("max_verification_cost"), "{command}: {report}");
    }
}

#[test]
#[ignore = "needs the card data; see .ci/checks/card-data.sh"]
fn tree_libraries_are_ranked_beside_networks_on_card_data() {
    const MAX_COUNT_ERROR: u64 = 3;
    const ROUND_SECONDS: u64 = 5;
    let workspace = Workspace::with_card_data();
    let command =
        "benchmark create data/creditcard_benchmark.csv.gz --label-column Class --output public";
    workspace.run_command(command).unwrap();
    let import_model = |directory: &str, name: &str| {
        workspace
            .run_command(format!(
                "model import {directory}/{name} --benchmark public --benchmark-column-order --output {name}"
            ))
            .unwrap()
    };
    let mut names = Vec::from(["sklearn_mlp_16.onnx", "sklearn_logistic.onnx"].map(String::from));
    for name in &names {
        import_model("models", name);
    }
    let expectations = fs::read(workspace.get_path("tree-models/expected.json")).unwrap();
    for expected in serde_json::from_slice::<Map<String, Value>>(&expectations).unwrap().values() {
        for name in serde_json::from_value::<Vec<String>>(expected["files"].clone()).unwrap() {
            let report = import_model("tree-models", &name);
            let errors = ["true_positives", "false_positives"].map(|field| {
                report[field].as_u64().unwrap().abs_diff(expected[field].as_u64().unwrap())
            });
            assert!(errors[0] + errors[1] <= MAX_COUNT_ERROR, "{name}: {report}");
            names.push(name);
        }
    }
    assert_eq!(names.len(), 10);

    let benchmark = workspace.read_benchmark("public").into();
    let cluster = Cluster::start_with(workspace, 31, |consortium| {
        let round_duration = std::time::Duration::from_secs(ROUND_SECONDS);
        *consortium =
            Consortium::generate(KeySource::Random, 31, names.len(), round_duration, benchmark);
    });
    let prove_model = |index: usize, name: &str, round: u64| {
        let options = format!("--model {name} --round {round} --output {name}.{round}");
        cluster.spawn_command(format!("prove {} {options}", select_bank(index)))
    };
    // The ten proofs together take about five times the slowest.
    let start_time = Instant::now();
    prove_model(0, "catboost.json.gz", cluster.get_open_round() + 1).wait_for_result().unwrap();
    let round = cluster.get_open_round()
        + 2
        + 8 * start_time.elapsed().as_millis() as u64 / 1000 / ROUND_SECONDS;
    for mut process in Vec::from_iter(
        names.iter().enumerate().map(|(index, name)| prove_model(index, name, round)),
    ) {
        process.wait_for_result().unwrap();
    }
    cluster.wait_until_open(round);
    let submissions = Vec::from_iter(names.iter().enumerate().map(|(index, name)| {
        cluster.spawn_command(format!("submit {} --submission {name}.{round}", select_bank(index)))
    }));
    let record = cluster.read_record(round);
    let mut standings = Vec::new();
    for (name, mut process) in names.iter().zip(submissions) {
        let entry = find_entry(&record, &process.wait_for_result().unwrap()).unwrap();
        cluster.assert_score(entry, name, "public");
        println!("{name}: {entry}");
        standings.push((entry["rank"].as_u64().unwrap(), entry["accuracy"].as_f64().unwrap()));
    }
    standings.sort_by_key(|&(rank, _)| rank);
    assert!(standings.is_sorted_by(|better, worse| better.1 >= worse.1), "{standings:?}");
    assert_eq!(cluster.run_command(format!("audit {AUDITOR}")).unwrap()["proof_count"], 10);
}
