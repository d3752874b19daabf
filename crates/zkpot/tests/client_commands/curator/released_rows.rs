//! No command makes a holdout of rows that the ledger has released.

use std::fs;
use std::process::Command;

use serde_json::Value;
use zkpot_ledger::{BenchmarkDigest, Participant, ScheduledBenchmark};

use super::{spawn_agent, start_cluster_with_rules, wait_for_event};
use crate::cluster::{AUDITOR, Cluster, PROGRAM, Process, Workspace, wait_until};
use crate::governance::{OPERATOR, approve_change, get_schedule_refusal};
use crate::holdout::CURATOR;
use crate::rolling::{list_events, spawn_curator, start_cluster, write_files};

/// Returns the `--config` option of the curator's key with the state directory `name`.
pub fn select_state_directory(cluster: &Cluster, name: &str) -> String {
    let text =
        format!("genesis = 'genesis.zkc'\nkey = 'curator/curator.key'\nstate_directory = '{name}'");
    cluster.write_text(&format!("{name}.toml"), text);
    format!("--config {name}.toml")
}

fn create_backup(cluster: &Cluster, state_directory: &str) {
    let mut copy = Command::new("cp");
    copy.args(["--archive", state_directory, "backup"]).current_dir(cluster.get_path(""));
    assert!(copy.status().unwrap().success());
}

#[track_caller]
fn assert_refusal(curator: &Process, file_name: &str) {
    let is_verdict = |event: &Value| {
        (event["event"] == "refused" || event["event"] == "announced")
            && event["file_name"].as_str().unwrap().ends_with(file_name)
    };
    wait_until("the file is refused or announced", || curator.read_lines().iter().any(is_verdict));
    let verdict = curator.read_lines().into_iter().find(is_verdict).unwrap().to_string();
    assert!(verdict.contains("1000 of its 1000 rows were in earlier"), "{verdict}");
}

#[test]
fn a_restored_or_new_curator_and_a_change_refuse_a_rolling_holdout_that_the_ledger_no_longer_lists()
{
    let cluster = start_cluster(1, 2000, 1);
    let spawn_with_state = |name| {
        let config = select_state_directory(&cluster, name);
        cluster.spawn_command(format!("curator {config} --directory incoming --schema-from public"))
    };
    wait_for_event(&spawn_with_state("state"), "accepted", "rows-0000.csv");
    create_backup(&cluster, "state");
    write_files(&cluster, "rows", 1..2);
    let (_agent, curator) = (spawn_agent(&cluster), spawn_with_state("state"));
    let [first, second] =
        ["rows-0000.csv", "rows-0001.csv"].map(|name| wait_for_event(&curator, "released", name));
    drop(curator);
    cluster.read_record(&second["first_round"]);

    let config = select_state_directory(&cluster, "backup");
    let failure = cluster.get_failure(format!("curator withdraw rows-0000.csv {config}"));
    assert!(failure.contains("cannot be withdrawn"), "{failure}");
    assert_refusal(&spawn_with_state("backup"), "rows-0000.csv");
    write_files(&cluster, "again", 0..1);
    assert_refusal(&spawn_curator(&cluster, ""), "again-0000.csv");
    let failure =
        get_schedule_refusal(&cluster, &first["digest"], &cluster.generate_key("new.key"));
    assert!(failure.contains("already announced or released"), "{failure}");
}

#[test]
fn a_waiting_holdout_loses_the_rows_of_a_benchmark_that_is_added_later() {
    let cluster = start_cluster(1, 2000, 1);
    let text = fs::read_to_string(cluster.get_path("incoming/rows-0000.csv")).unwrap();
    cluster.write_text("next.csv", String::from_iter(text.split_inclusive('\n').take(1 + 90)));
    let label = cluster.read_benchmark("public").get_schema().get_label_name().to_owned();
    cluster
        .run_command(format!("benchmark create next.csv --label-column {label} --output next"))
        .unwrap();
    assert_eq!(wait_for_event(&spawn_curator(&cluster, ""), "accepted", "")["row_count"], 1000);

    let (_agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, "--schema-from next"));
    let announced = wait_for_event(&curator, "announced", "");
    let events = curator.read_lines();
    let accepted = events.iter().find(|event| event["digest"] == announced["digest"]).unwrap();
    assert_eq!(accepted["row_count"], 910, "{events:?}");
}

#[test]
fn a_scheduled_holdout_is_not_used_again_under_its_own_digest_or_a_new_one() {
    let workspace = Workspace::with_generated_data();
    workspace
        .run_command("benchmark create holdout.csv --schema-from public --holdout --output copy")
        .unwrap();
    let [holdout, copy] = ["holdout", "copy"].map(|name| workspace.read_benchmark(name));
    let cluster = Cluster::start_with(workspace, 1, |consortium| {
        consortium.schedule_holdout(&holdout, 3, 1);
        consortium.schedule_holdout(&copy, 6, 4);
        consortium.settings.timing.round_duration_ms = 1000;
    });
    let release = || cluster.run_command(format!("benchmark release holdout {CURATOR} --wait"));
    let released = release().unwrap();
    cluster.read_record(6);
    for config in [CURATOR.to_owned(), select_state_directory(&cluster, "other")] {
        let failure = cluster.get_failure(format!("benchmark release copy {config}"));
        assert!(failure.contains("950 of its 950 negative rows are in"), "{failure}");
    }
    release().unwrap();
    let failure =
        get_schedule_refusal(&cluster, &released["digest"], &cluster.generate_key("new.key"));
    assert!(failure.contains("was scheduled for round 3"), "{failure}");

    cluster.run_command(format!("ledger export {AUDITOR} --output export")).unwrap();
    let failure = cluster.get_failure(format!(
        "genesis restore {AUDITOR} --export export --change schedule.toml --output restored \
         --start-time 2099-01-01T00:00:00Z"
    ));
    assert!(failure.contains("its rows are no holdout"), "{failure}");
}

#[test]
fn a_backup_under_another_key_drops_a_released_holdout_that_the_ledger_still_lists() {
    let workspace = Workspace::with_generated_data();
    fs::create_dir(workspace.get_path("incoming")).unwrap();
    write_files(&workspace, "rows", 0..1);
    let public_key = workspace.generate_key("new.key").parse().unwrap();
    let cluster = Cluster::start_with(workspace, 1, |consortium| {
        consortium.appoint_curator();
        consortium.settings.curators.push(Participant { name: "new".into(), public_key });
    });
    wait_for_event(&spawn_curator(&cluster, ""), "accepted", "");
    create_backup(&cluster, "curator/state");
    let _agent = spawn_agent(&cluster);
    let released = wait_for_event(&spawn_curator(&cluster, ""), "released", "");
    fs::rename(cluster.get_path("new.key"), cluster.get_path("curator/curator.key")).unwrap();
    let config = select_state_directory(&cluster, "backup");
    let command = format!("curator {config} --directory incoming --schema-from public");
    assert_eq!(wait_for_event(&cluster.spawn_command(command), "released", ""), released);
}

#[test]
fn a_new_curator_refuses_the_rows_of_a_pending_schema_that_was_replaced() {
    let cluster = start_cluster(1, 2000, 0);
    let label = cluster.read_benchmark("public").get_schema().get_label_name().to_owned();
    let created = cluster
        .run_command(format!("benchmark create holdout.csv --label-column {label} --output next"));
    let schedule_schema = |name: &str, digest: &Value| {
        let edit = format!("schedule_schema = {{ first_round = 1000, schema_digest = {digest} }}");
        approve_change(&cluster, name, &format!("[[edits]]\n{edit}"), 1);
        let applied = cluster.run_command(format!("change submit {name} {OPERATOR} --wait"));
        cluster.read_record(&applied.unwrap()["activation_round"]);
    };
    schedule_schema("adoption", &created.unwrap()["schema_digest"]);
    let curator = spawn_curator(&cluster, "--schema-from next");
    let fetch = format!("benchmark fetch {AUDITOR} --next-schema --output fetched");
    wait_until("the next schema is published", || cluster.run_command(&fetch).is_ok());
    drop(curator);
    schedule_schema("cancellation", &cluster.devnet.get_genesis().schema_digest.to_string().into());

    fs::remove_dir_all(cluster.get_path("curator/state")).unwrap();
    fs::rename(cluster.get_path("holdout.csv"), cluster.get_path("incoming/next.csv")).unwrap();
    let _agent = spawn_agent(&cluster);
    assert_refusal(&spawn_curator(&cluster, ""), "next.csv");
}

#[test]
fn a_state_directory_releases_no_holdout_again_on_another_chain() {
    let [first, second] = [(); 2].map(|()| {
        let workspace = Workspace::with_generated_data();
        let holdout = workspace.read_benchmark("holdout");
        Cluster::start_with(workspace, 1, |consortium| consortium.schedule_holdout(&holdout, 3, 1))
    });
    first.run_command(format!("benchmark release holdout {CURATOR} --wait")).unwrap();
    fs::rename(first.get_path("curator/state"), second.get_path("kept")).unwrap();
    let config = select_state_directory(&second, "kept");
    let failure = second.get_failure(format!("benchmark release holdout {config} --wait"));
    assert!(failure.contains("banks know this holdout"), "{failure}");
}

#[test]
fn a_backup_cannot_withdraw_a_holdout_that_was_uploaded_after_it_under_rules_version_3() {
    let cluster = start_cluster_with_rules(3, 3000, 1);
    let digest = wait_for_event(&spawn_curator(&cluster, ""), "accepted", "")["digest"].take();
    create_backup(&cluster, "curator/state");
    let (_agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, ""));
    let directory = cluster.devnet.get_layout().get_data_directory(0).join("benchmarks");
    wait_until("the rows are uploaded", || directory.join(digest.as_str().unwrap()).exists());
    drop(curator);
    let config = select_state_directory(&cluster, "backup");
    let failure = cluster.get_failure(format!("curator withdraw rows-0000.csv {config}"));
    assert!(failure.contains("cannot be withdrawn"), "{failure}");
}

#[test]
fn a_backup_from_before_the_release_cannot_withdraw_in_its_round_or_during_an_outage() {
    // On a loaded machine, the release can be final before the command starts.
    let has_waited = (0..5).any(|_| withdraw_from_backups().contains("Waiting until round"));
    assert!(has_waited, "no withdrawal has waited for the round of the release");
}

/// Asserts that both withdrawals fail under rules version 3, and returns the standard error of the one
/// before the outage.
fn withdraw_from_backups() -> String {
    let mut cluster = start_cluster_with_rules(3, 4000, 1);
    let (_agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, ""));
    let digest = wait_for_event(&curator, "announced", "")["digest"].take();
    let digest = digest.as_str().unwrap();
    let directory = cluster.devnet.get_layout().get_data_directory(0).join("benchmarks");
    wait_until("the rows are uploaded", || directory.join(digest).exists());
    drop(curator);
    let marker_path = format!("history/releasing/{digest}");
    for name in ["first", "second"] {
        create_backup(&cluster, "curator/state");
        // It exists only if the curator was killed late.
        let _ = fs::remove_file(cluster.get_path("backup").join(&marker_path));
        fs::rename(cluster.get_path("backup"), cluster.get_path(name)).unwrap();
    }
    let curator = spawn_curator(&cluster, "");
    wait_until("the release is signed", || {
        cluster.get_path("curator/state").join(&marker_path).exists()
            || !list_events(&curator, "released").is_empty()
    });
    let get_command =
        |name| format!("curator withdraw {digest} {}", select_state_directory(&cluster, name));
    let [first, second] = ["first", "second"].map(get_command);
    let mut command = Command::new(PROGRAM);
    let output = command.args(first.split(' ')).current_dir(cluster.get_path("")).output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && log.contains("cannot be withdrawn"), "{log}");
    cluster.devnet.supervisor.kill_validators(&[0]).unwrap();
    let failure = cluster.get_failure(second);
    assert!(failure.contains("is not confirmed"), "{failure}");
    log
}

#[test]
fn an_unconfirmed_withdrawal_prevents_the_release_and_succeeds_after_the_outage() {
    let mut cluster = start_cluster(1, 2000, 1);
    wait_for_event(&spawn_curator(&cluster, ""), "accepted", "");
    cluster.devnet.supervisor.kill_validators(&[0]).unwrap();
    let command = format!("curator withdraw rows-0000.csv {CURATOR}");
    let failure = cluster.get_failure(&command);
    assert!(failure.contains("is not confirmed"), "{failure}");
    create_backup(&cluster, "curator/state");
    cluster.start_validators();
    let config = select_state_directory(&cluster, "backup");
    cluster.run_command(format!("curator withdraw rows-0000.csv {config}")).unwrap();
    wait_for_event(&spawn_curator(&cluster, ""), "withdrawn", "rows-0000.csv");
}

#[test]
fn a_withdrawal_succeeds_although_a_later_release_removes_the_holdout_from_the_queue() {
    // On a loaded machine, a process can miss the round in which the scenario needs it.
    assert!([4000, 4000, 8000, 16_000].into_iter().any(withdraw_during_later_release));
}

/// Returns whether the command waited for the round whose record removed the holdout, as it does only
/// before rules version 4.
fn withdraw_during_later_release(round_duration_ms: u64) -> bool {
    let cluster = start_cluster_with_rules(3, round_duration_ms, 2);
    let (_agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, ""));
    let [first, second] =
        ["rows-0000.csv", "rows-0001.csv"].map(|name| wait_for_event(&curator, "announced", name));
    let digest = first["digest"].as_str().unwrap();
    let directory = cluster.devnet.get_layout().get_data_directory(0).join("benchmarks");
    wait_until("the rows are uploaded", || directory.join(digest).exists());
    drop(curator);
    let history = cluster.get_path("curator/state/history");
    if history.join("releasing").join(digest).exists()
        || !history.join("pending").join(digest).exists()
    {
        return false;
    }
    let round = second["round"].as_u64().unwrap() + 2;
    cluster.wait_until_open(round);
    let mut withdraw = cluster.spawn_command(format!("curator withdraw {digest} {CURATOR}"));
    wait_until("the withdrawal is stored", || history.join("withdrawn").join(digest).exists());
    let is_on_time = cluster.get_open_round() == round;
    let curator = spawn_curator(&cluster, "");
    assert_eq!(withdraw.wait_for_result().unwrap()["event"], "withdrawn");
    wait_for_event(&curator, "withdrawn", "rows-0000.csv");
    let released = wait_for_event(&curator, "released", "rows-0001.csv");
    assert_eq!(list_events(&curator, "released").len(), 1);
    // A release takes effect two rounds after its own, and removes the earlier announcements.
    is_on_time && released["first_round"] == round + 2
}

/// Asserts that a new curator refuses the rows of the benchmark `holdout`.
fn assert_holdout_rows_are_known(cluster: &Cluster) {
    fs::create_dir(cluster.get_path("incoming")).unwrap();
    fs::rename(cluster.get_path("holdout.csv"), cluster.get_path("incoming/old.csv")).unwrap();
    let _agent = spawn_agent(cluster);
    assert_refusal(&spawn_curator(cluster, ""), "old.csv");
}

#[test]
fn a_curator_reads_a_holdout_that_only_one_validator_stores() {
    let workspace = Workspace::with_generated_data();
    let holdout = workspace.read_benchmark("holdout");
    let cluster = Cluster::start_with(workspace, 4, |consortium| {
        consortium.appoint_curator();
        consortium.schedule_holdout(&holdout, 3, 1);
        let schedule = &mut consortium.settings.schedule;
        schedule.push(ScheduledBenchmark { first_round: 4, ..schedule[0] });
        consortium.settings.timing.round_duration_ms = 1500;
    });
    // The peers have stopped asking for it by then.
    cluster.read_record(9);
    let directory = cluster.devnet.get_layout().get_data_directory(0).join("benchmarks");
    let name = BenchmarkDigest(holdout.get_digest()).to_string();
    fs::copy(cluster.get_path("holdout"), directory.join(name)).unwrap();
    assert_holdout_rows_are_known(&cluster);
}

#[test]
fn a_new_curator_reads_a_public_benchmark_that_another_one_has_replaced() {
    let workspace = Workspace::with_generated_data();
    workspace
        .run_command("benchmark create holdout.csv --schema-from public --output old")
        .unwrap();
    let mut cluster = Cluster::create_with(workspace, 1, |consortium| consortium.appoint_curator());
    let path = cluster.devnet.get_layout().get_validator_config_path(0);
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("benchmarks = [", "benchmarks = ['../old', ")).unwrap();
    cluster.start_validators();
    assert_holdout_rows_are_known(&cluster);
}
