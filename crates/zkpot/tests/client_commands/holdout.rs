//! A holdout round pays for models that were registered before its rows were known.

use std::fs::File;
use std::io::{BufRead, BufReader};

use flate2::read::GzDecoder;
use zkpot_model::Benchmark;

use crate::cluster::{AUDITOR, Cluster, Workspace, find_entry, run_concurrently, select_bank};

pub const CURATOR: &str = "--config curator/curator.toml";
const CUTOFF_ROUND: u64 = 4;
const FIRST_ROUND: u64 = 6;

#[test]
fn ranks_registered_models_and_refuses_one_fitted_to_the_rows() {
    check_holdout_round(Workspace::with_generated_data());
}

#[test]
#[ignore = "needs the card data; see .ci/checks/card-data.sh"]
fn ranks_registered_models_on_a_holdout_of_the_card_data() {
    let workspace = Workspace::with_card_data();
    let file = File::open(workspace.get_path("data/creditcard_benchmark.csv.gz")).unwrap();
    let lines: Vec<_> =
        BufReader::new(GzDecoder::new(file)).lines().map(|line| line.unwrap() + "\n").collect();
    for (name, offset) in [("public.csv", 1), ("holdout.csv", 2)] {
        let half = lines[..1].iter().chain(lines[offset..].iter().step_by(2));
        workspace.write_text(name, half.map(String::as_str).collect::<String>());
    }
    for command in [
        "benchmark create public.csv --label-column Class --output public",
        "benchmark create holdout.csv --schema-from public --holdout --output holdout",
        "model train data/creditcard_train.csv.gz --benchmark public --hidden 16 --output model-0",
        "model train data/creditcard_train.csv.gz --benchmark public --output model-1",
    ] {
        workspace.run_command(command).unwrap();
    }
    check_holdout_round(workspace);
}

fn check_holdout_round(workspace: Workspace) {
    for command in [
        "model train holdout.csv --benchmark public --hidden 16 --epochs 200 --output fitted",
        "benchmark create holdout.csv --schema-from public --holdout --output future",
    ] {
        workspace.run_command(command).unwrap();
    }
    let [holdout, future]: [Benchmark; 2] =
        ["holdout", "future"].map(|name| workspace.read_benchmark(name));
    let cluster = Cluster::start_with(workspace, 4, |consortium| {
        consortium.schedule_holdout(&holdout, FIRST_ROUND, CUTOFF_ROUND);
        consortium.schedule_holdout(&future, 1002, 1000);
    });
    let commands =
        [0, 1, 2].map(|index| format!("model register model-{} {}", index % 2, select_bank(index)));
    for registered in run_concurrently(&cluster, commands) {
        assert!(registered.unwrap()["round"].as_u64().unwrap() <= CUTOFF_ROUND);
    }
    let failure = cluster.get_failure(format!("benchmark release future {CURATOR}"));
    assert!(failure.starts_with("release_too_early"), "{failure}");
    let fetch_command =
        format!("benchmark fetch {} --round {FIRST_ROUND} --output fetched", select_bank(2));
    let failure = cluster.get_failure(&fetch_command);
    assert!(failure.contains("benchmark_unavailable"), "{failure}");

    let released =
        cluster.run_command(format!("benchmark release holdout {CURATOR} --wait")).unwrap();
    assert!(released["stored_count"].as_u64().unwrap() >= 3);
    cluster.run_command(&fetch_command).unwrap();
    assert_eq!(cluster.read_benchmark("fetched").get_digest(), holdout.get_digest());
    // A registration after the cut-off does not count for these rows.
    cluster.run_command(format!("model register fitted {}", select_bank(2))).unwrap();

    let round = FIRST_ROUND.max(cluster.get_open_round() + 2);
    let models = [(0, "model-0"), (1, "model-1"), (2, "fitted")];
    for (index, model) in models {
        let command = format!(
            "prove {} --model {model} --round {round} --output {model}.sub",
            select_bank(index)
        );
        cluster.run_command(command).unwrap();
    }
    cluster.wait_until_open(round);
    let commands = models
        .map(|(index, model)| format!("submit {} --submission {model}.sub", select_bank(index)));
    let [first, second, fitted] = run_concurrently(&cluster, commands);
    assert_eq!(fitted.unwrap_err()["error_code"], "unregistered_commitment");

    let record = cluster.read_record(round);
    assert_eq!(record["benchmark"]["evaluation"]["holdout"]["cutoff_round"], CUTOFF_ROUND);
    assert_eq!(record["entries"].as_array().unwrap().len(), 2);
    let [first, second] =
        [first, second].map(|submitted| find_entry(&record, &submitted.unwrap()).unwrap());
    cluster.assert_score(first, "model-0", "holdout");
    cluster.assert_score(second, "model-1", "holdout");
    let accuracy_order = first["accuracy"].as_f64().partial_cmp(&second["accuracy"].as_f64());
    assert_eq!(Some(second["rank"].as_u64().cmp(&first["rank"].as_u64())), accuracy_order);
    let audit = cluster.run_command(format!("audit {AUDITOR}")).unwrap();
    assert_eq!((&audit["transaction_count"], &audit["proof_count"]), (&6.into(), &2.into()));
}
