//! Rolling holdouts and a schema change, with unattended curators and agents.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::ops::Range;
use std::thread;
use std::time::{Duration, SystemTime};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{Round, get_fault_limit};
use zkpot_train::SyntheticPopulation;

use crate::cluster::{AUDITOR, Cluster, Process, Workspace, select_bank, wait_until};
use crate::governance::approve_change;
use crate::holdout::CURATOR;

/// Starts a cluster whose curator finds `file_count` files of new rows in `incoming`.
pub fn start_cluster(validator_count: usize, round_duration_ms: u64, file_count: u64) -> Cluster {
    let workspace = Workspace::with_generated_data();
    fs::create_dir(workspace.get_path("incoming")).unwrap();
    write_files(&workspace, "rows", 0..file_count);
    Cluster::start_with(workspace, validator_count, |consortium| {
        consortium.appoint_curator();
        consortium.settings.timing.round_duration_ms = round_duration_ms;
    })
}

pub fn write_files(workspace: &Workspace, prefix: &str, indexes: Range<u64>) {
    let population = SyntheticPopulation::new(3, 8).unwrap();
    for index in indexes {
        let file =
            File::create(workspace.get_path(&format!("incoming/{prefix}-{index:04}.csv"))).unwrap();
        population
            .generate_benchmark_rows((index + 2).try_into().unwrap(), 1000)
            .write_csv(&file)
            .unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }
}

pub fn spawn_curator(cluster: &Workspace, options: &str) -> Process {
    cluster.spawn_command(format!(
        "curator {CURATOR} --directory incoming --schema-from public {options}"
    ))
}

pub fn list_events(process: &Process, name: &str) -> Vec<Value> {
    process.read_lines().into_iter().filter(|line| line["event"] == name).collect()
}

fn get_cutoff_round(record: &Value) -> Option<Round> {
    record["benchmark"]["evaluation"]["holdout"]["cutoff_round"].as_u64()
}

pub fn is_ranked(record: &Value, bank_id: usize) -> bool {
    let mut entries = record["entries"].as_array().unwrap().iter();
    entries.any(|entry| entry["bank_id"] == bank_id && entry["rank"].is_u64())
}

/// Returns the first record from the open round on that meets `is_match`, within 20 rounds.
fn wait_for_record(cluster: &Cluster, is_match: impl Fn(&Value) -> bool) -> Value {
    let rounds = (cluster.get_open_round()..).take(20);
    rounds.map(|round| cluster.read_record(round)).find(is_match).unwrap()
}

#[test]
fn a_curator_supplies_each_round_and_a_model_fitted_to_released_rows_is_refused() {
    let cluster = start_cluster(4, 3000, 3);
    write_files(&cluster, "same-rows", 0..1);
    let public_rows = SyntheticPopulation::new(3, 8).unwrap().generate_benchmark_rows(0, 1000);
    public_rows.write_csv(File::create(cluster.get_path("incoming/public.csv")).unwrap()).unwrap();
    cluster.run_command(format!("model register model-0 {}", select_bank(0))).unwrap();
    let _agent = cluster.spawn_command(format!("agent {} --model model-0", select_bank(0)));
    let curator = spawn_curator(&cluster, "");
    wait_until("a file is announced", || !list_events(&curator, "announced").is_empty());
    wait_until("both known files are refused", || list_events(&curator, "refused").len() == 2);
    for event in list_events(&curator, "refused") {
        assert!(event.to_string().contains("1000 of its 1000 rows were in earlier"), "{event}");
    }
    let failure = spawn_curator(&cluster, "").wait_for_result().unwrap_err().to_string();
    assert!(failure.contains("another curator process"), "{failure}");

    drop(curator);
    let curator = spawn_curator(&cluster, "");
    wait_until("the files are released", || list_events(&curator, "released").len() == 3);
    let mut releases = list_events(&curator, "released");
    releases.sort_by_key(|release| release["first_round"].as_u64());
    let file_name = releases[2]["file_name"].as_str().unwrap();
    cluster
        .run_command(format!(
            "model train incoming/accepted/{file_name} --benchmark public --output fitted"
        ))
        .unwrap();
    cluster.run_command(format!("model register fitted {}", select_bank(1))).unwrap();
    for release in &releases {
        let record = cluster.read_record(&release["first_round"]);
        assert!(
            record["benchmark"]["digest"] == release["digest"] && is_ranked(&record, 0),
            "{record}"
        );
    }
    let failure = cluster.get_failure(format!("submit {} --model fitted", select_bank(1)));
    assert_eq!(failure, "unregistered_commitment");
    let fetched = cluster.run_command(format!("benchmark fetch {} --output last", select_bank(1)));
    assert_eq!(fetched.unwrap()["digest"], releases[2]["digest"]);
    cluster.run_command(format!("ledger export {AUDITOR} --output export")).unwrap();
    cluster.run_command(format!("audit {AUDITOR} --export export")).unwrap();
}

#[test]
fn a_curator_and_an_agent_follow_a_schema_change_without_missing_a_round() {
    let cluster = start_cluster(1, 3000, 1);
    let label = cluster.read_benchmark("public").get_schema().get_label_name().to_owned();
    let created = cluster.run_command(format!(
        "benchmark create holdout.csv --label-column {label} --output rescaled"
    ));
    cluster.run_command("model train holdout.csv --benchmark rescaled --output new-model").unwrap();
    cluster.run_command(format!("model register model-0 {}", select_bank(0))).unwrap();
    let agent = cluster.spawn_command(format!("agent {} --model model-0", select_bank(0)));
    let _curator = spawn_curator(&cluster, "--schema-from rescaled");

    let (start_round, digest) = (cluster.get_open_round() + 1, &created.unwrap()["schema_digest"]);
    let schema_round = start_round + 5;
    let edit =
        format!("schedule_schema = {{ first_round = {schema_round}, schema_digest = {digest} }}");
    approve_change(&cluster, "change", &format!("[[edits]]\n{edit}"), 1);
    cluster.run_command("change submit change --config operator-0/operator.toml").unwrap();
    wait_until("the agent gives notice", || {
        list_events(&agent, "error")
            .iter()
            .any(|event| event.to_string().contains("schema changes"))
    });
    let fetch = format!("benchmark fetch {} --next-schema --output next", select_bank(1));
    wait_until("the next schema is published", || cluster.run_command(&fetch).is_ok());
    assert_eq!(cluster.read_benchmark("next"), cluster.read_benchmark("rescaled"));
    fs::rename(cluster.get_path("new-model"), cluster.get_path("model-0")).unwrap();
    cluster.wait_until_open(schema_round);
    assert!(list_events(&agent, "registration")[0].to_string().contains("advance_registration"));
    write_files(&cluster, "rows", 1..2);

    let record = wait_for_record(&cluster, |record| get_cutoff_round(record) >= Some(schema_round));
    let round = record["round"].as_u64().unwrap();
    (start_round..=round)
        .for_each(|round| assert!(is_ranked(&cluster.read_record(round), 0), "{round}"));
    cluster.run_command(format!("benchmark fetch {AUDITOR} --round {round} --output new")).unwrap();
    assert_eq!(
        cluster.read_benchmark("new").get_schema(),
        cluster.read_benchmark("rescaled").get_schema()
    );
    cluster.assert_score(&record["entries"][0], "model-0", "new");
    cluster.run_command(format!("audit {AUDITOR}")).unwrap();
}

/// Bank 2 trains on the newest released file in every round, and its agent registers that model.
#[test]
#[ignore = "starts 31 validators, and takes 15 minutes"]
fn two_hundred_rounds_have_new_holdouts_while_the_curator_and_ten_validators_are_killed() {
    const VALIDATOR_COUNT: usize = 31;
    let mut cluster = start_cluster(VALIDATOR_COUNT, 4000, 230);
    fs::copy(cluster.get_path("model-0"), cluster.get_path("model-2")).unwrap();
    let rows = SyntheticPopulation::new(3, 8).unwrap().generate_benchmark(999, 50_000, [1; 32]);
    rows.unwrap().write_file(&cluster.get_path("unseen"), IfExists::Fail).unwrap();
    let agents = [0, 1, 2].map(|index| {
        cluster
            .run_command(format!("model register model-{index} {}", select_bank(index)))
            .unwrap();
        cluster.spawn_command(format!("agent {} --model model-{index}", select_bank(index)))
    });
    let mut curator = Some(spawn_curator(&cluster, ""));
    let first_record = wait_for_record(&cluster, |record| get_cutoff_round(record).is_some());
    let first_round = first_record["round"].as_u64().unwrap();
    let (rounds, mut rng) = (first_round..first_round + 200, StdRng::seed_from_u64(1));
    let (mut kill_counts, mut fitted_digests, mut fitted_accuracies) =
        ([0, 0], BTreeSet::new(), Vec::new());
    while cluster.get_open_round() < rounds.end {
        thread::sleep(Duration::from_millis(rng.random_range(0..1000)));
        let release = curator.as_ref().and_then(|curator| list_events(curator, "released").pop());
        if let Some(release) = release.filter(|r| fitted_digests.insert(r["digest"].to_string())) {
            let path = format!("incoming/accepted/{}", release["file_name"].as_str().unwrap());
            let command = format!(
                "model train {path} --benchmark public --hidden 16 --epochs 200 --output fitted"
            );
            cluster.run_command(command).unwrap();
            let _ = fs::remove_file(cluster.get_path("fitted-rows"));
            cluster
                .run_command(format!(
                    "benchmark create {path} --schema-from public --output fitted-rows"
                ))
                .unwrap();
            fitted_accuracies.push(["fitted-rows", "unseen"].map(|benchmark| {
                let evaluation =
                    cluster.run_command(format!("model evaluate fitted --benchmark {benchmark}"));
                evaluation.unwrap()["accuracy"].as_f64().unwrap()
            }));
            fs::rename(cluster.get_path("fitted"), cluster.get_path("model-2")).unwrap();
        }
        if curator.take_if(|_| rng.random_bool(0.1)).is_some() {
            kill_counts[0] += 1;
        } else if curator.is_none() && rng.random_bool(0.4) {
            curator = Some(spawn_curator(&cluster, ""));
        }
        if rng.random_bool(0.03) {
            cluster.start_validators();
            let indexes = rand::seq::index::sample(
                &mut rng,
                VALIDATOR_COUNT,
                get_fault_limit(VALIDATOR_COUNT),
            );
            cluster.devnet.supervisor.kill_validators(&indexes.into_vec()).unwrap();
            kill_counts[1] += 1;
        }
    }

    let records: Vec<_> = rounds.map(|round| cluster.read_record(round)).collect();
    let digests = BTreeSet::from_iter(records.iter().map(|r| r["benchmark"]["digest"].to_string()));
    let sum_field = |bank_id: usize, field: &str| -> f64 {
        let entries = records.iter().flat_map(|record| record["entries"].as_array().unwrap());
        let ranked = entries.filter(|entry| entry["bank_id"] == bank_id && entry["rank"].is_u64());
        ranked.map(|entry| entry[field].as_f64().unwrap()).sum()
    };
    let [accuracies, rewards] =
        ["accuracy", "reward"].map(|field| [0, 1, 2].map(|id| sum_field(id, field) / 200.0));
    let [fitted_accuracy, unseen_accuracy] = [0, 1].map(|index| {
        fitted_accuracies.iter().map(|pair| pair[index]).sum::<f64>()
            / fitted_accuracies.len() as f64
    });
    println!(
        "{} holdouts; {kill_counts:?} kills of the curator and of ten validators",
        digests.len()
    );
    println!("mean accuracies {accuracies:?} and rewards {rewards:?}");
    println!(
        "bank 2 fitted {} files, scoring {fitted_accuracy} on them and {unseen_accuracy} on others",
        fitted_digests.len()
    );
    let incomplete =
        records.iter().filter(|record| !(is_ranked(record, 0) && is_ranked(record, 1)));
    let incomplete_rounds = Vec::from_iter(incomplete.map(|record| &record["round"]));
    let events = agents[..2].iter().flat_map(Process::read_lines);
    events
        .filter(|event| incomplete_rounds.contains(&&event["round"]))
        .for_each(|event| println!("{event}"));
    for record in records.iter().filter(|record| incomplete_rounds.contains(&&record["round"])) {
        println!("round {} ranks {:?}", record["round"], [0, 1, 2].map(|id| is_ranked(record, id)));
    }
    assert!(incomplete_rounds.is_empty(), "{incomplete_rounds:?}");
    assert!(digests.len() >= 180);
    // The ledger scores bank 2 as rows that it never saw do, within sampling error.
    assert!(
        (accuracies[2] - unseen_accuracy).abs() < 0.003
            && 1.0 - fitted_accuracy < (1.0 - unseen_accuracy) / 10.0
            && fitted_accuracy > unseen_accuracy + 0.01
    );
    cluster.run_command(format!("audit {AUDITOR}")).unwrap();
}
