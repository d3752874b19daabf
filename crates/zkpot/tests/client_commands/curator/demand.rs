//! Registrations neither hold back an uploaded holdout, nor go unnoticed.

use super::{start_cluster_with_rules, wait_for_event, wait_for_releases};
use crate::cluster::{Cluster, Process, select_bank, wait_until};
use crate::governance::{OPERATOR, approve_change};
use crate::rolling::{spawn_curator, start_cluster, write_files};

/// Registers bank 0, and returns a curator on whose first holdout that bank has submitted once.
fn submit_on_first_holdout(cluster: &Cluster, options: &str) -> Process {
    cluster.wait_for_next_round();
    cluster.run_command(format!("model register model-0 {}", select_bank(0))).unwrap();
    let curator = spawn_curator(cluster, options);
    cluster.wait_until_open(wait_for_releases(&curator, 1)[0]);
    cluster.wait_for_next_round();
    let submitted = cluster.run_command(format!("submit --model model-0 {}", select_bank(0)));
    cluster.read_record(submitted.unwrap()["round"].as_u64().unwrap() + 1);
    curator
}

/// Registers bank 1 after the cut-off of the `announced` round, and returns once that is final.
fn register_after_cutoff(cluster: &Cluster, announced: &serde_json::Value) {
    cluster.read_record(&announced["round"]);
    let registered = cluster.run_command(format!("model register model-1 {}", select_bank(1)));
    cluster.read_record(&registered.unwrap()["round"]);
}

#[test]
fn a_later_registration_does_not_hold_back_the_holdout_of_an_active_bank() {
    let cluster = start_cluster(1, 3000, 1);
    let curator = submit_on_first_holdout(&cluster, "");
    write_files(&cluster, "rows", 1..2);
    let announced = wait_for_event(&curator, "announced", "rows-0001.csv");
    drop(curator);
    register_after_cutoff(&cluster, &announced);
    wait_for_event(&spawn_curator(&cluster, ""), "released", "rows-0001.csv");
}

#[test]
fn an_uploaded_holdout_is_released_although_it_precedes_the_registration() {
    let cluster = start_cluster_with_rules(4, 3000, 1);
    cluster.wait_for_next_round();
    cluster.run_command(format!("submit --model model-0 {}", select_bank(0))).unwrap();
    let curator = spawn_curator(&cluster, "");
    let announced = wait_for_event(&curator, "announced", "");
    let directory = cluster.devnet.get_layout().get_data_directory(0).join("benchmarks");
    let path = directory.join(announced["digest"].as_str().unwrap());
    wait_until("the rows are uploaded", || path.exists());
    drop(curator);
    register_after_cutoff(&cluster, &announced);
    wait_for_event(&spawn_curator(&cluster, ""), "released", "rows-0000.csv");
}

#[test]
fn an_advance_registration_counts_from_the_first_round_of_its_schema() {
    let cluster = start_cluster(1, 2000, 1);
    let label = cluster.read_benchmark("public").get_schema().get_label_name().to_owned();
    let create = format!("benchmark create holdout.csv --label-column {label} --output next");
    let digest = cluster.run_command(create).unwrap()["schema_digest"].take();
    cluster.run_command("model train holdout.csv --benchmark next --output next-model").unwrap();
    let first_round = cluster.get_open_round() + 18;
    let edit =
        format!("schedule_schema = {{ first_round = {first_round}, schema_digest = {digest} }}");
    approve_change(&cluster, "change", &format!("[[edits]]\n{edit}"), 1);
    let applied = cluster.run_command(format!("change submit change {OPERATOR} --wait")).unwrap();
    cluster.read_record(&applied["activation_round"]);
    let curator = spawn_curator(&cluster, "--schema-from next");
    let fetch = format!("benchmark fetch {} --next-schema --output fetched", select_bank(0));
    wait_until("the next schema is published", || cluster.run_command(&fetch).is_ok());
    cluster.run_command(format!("model register next-model {}", select_bank(0))).unwrap();
    // This makes the curator release a holdout of the old schema, on which nobody submits.
    cluster.run_command(format!("model register model-1 {}", select_bank(1))).unwrap();
    wait_for_releases(&curator, 1);
    drop(curator);
    cluster.wait_until_open(first_round);
    write_files(&cluster, "rows", 1..2);
    wait_for_event(&spawn_curator(&cluster, "--schema-from next"), "announced", "rows-0001.csv");
}
