//! State directories that are inconsistent, damaged or older than a restored chain.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::{Duration, SystemTime};

use serde_json::Value;
use zkpot_audit::Export;
use zkpot_client::{format_time, get_time_ms};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::BenchmarkDigest;
use zkpot_train::SyntheticPopulation;

use super::{spawn_agent, wait_for_event};
use crate::cluster::{AUDITOR, Cluster, PROGRAM, Process, Workspace, wait_until};
use crate::holdout::CURATOR;
use crate::rolling::{is_ranked, list_events, spawn_curator, start_cluster, write_files};

pub fn replace_with_copy(cluster: &Cluster, source: &str, destination: &str) {
    let _ = fs::remove_dir_all(cluster.get_path(destination));
    let mut copy = Command::new("cp");
    copy.args(["--archive", source, destination]).current_dir(cluster.get_path(""));
    assert!(copy.status().unwrap().success());
}

/// Writes `export` once the first file has scored a round.
fn export_scored_holdout(cluster: &Cluster) {
    let (_agent, curator) = (spawn_agent(cluster), spawn_curator(cluster, ""));
    let first_round = wait_for_event(&curator, "released", "")["first_round"].as_u64().unwrap();
    let is_scored = |round: &u64| is_ranked(&cluster.read_record(round), 0);
    (first_round..first_round + 20).find(is_scored).unwrap();
    cluster.run_command(format!("ledger export {AUDITOR} --output export")).unwrap();
}

/// Continues `export` on a new chain.
pub fn restore_chain(cluster: &mut Cluster, options: &str) {
    cluster.devnet.supervisor.kill_validators(&[0]).unwrap();
    let start_time = format_time(get_time_ms() + 1000);
    let restore = format!("genesis restore {AUDITOR} --export export --start-time {start_time}");
    cluster.run_command(format!("{restore} {options} --output new.zkc")).unwrap();
    let layout = cluster.devnet.get_layout();
    fs::remove_dir_all(layout.get_data_directory(0)).unwrap();
    fs::remove_file(layout.get_log_path(0)).unwrap();
    fs::copy(cluster.get_path("new.zkc"), layout.get_genesis_path()).unwrap();
    cluster.start_validators();
}

#[test]
fn a_history_with_outdated_or_damaged_row_hashes_is_downloaded_again() {
    const ROW_HASHES: &str = "curator/state/history/row-hashes";
    let cluster = start_cluster(1, 2000, 1);
    wait_for_event(&spawn_curator(&cluster, ""), "accepted", "");
    replace_with_copy(&cluster, ROW_HASHES, "old-hashes");
    let (_agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, ""));
    cluster.read_record(&wait_for_event(&curator, "released", "")["first_round"]);
    drop(curator);
    let assert_refusal = |prefix: &str| {
        write_files(&cluster, prefix, 0..1);
        let curator = spawn_curator(&cluster, "");
        wait_for_event(&curator, "error", "history/ is damaged or inconsistent");
        let event = wait_for_event(&curator, "refused", prefix).to_string();
        assert!(event.contains("1000 of its 1000 rows were in earlier"), "{event}");
    };
    replace_with_copy(&cluster, "old-hashes", ROW_HASHES);
    assert_refusal("outdated");
    let path = cluster.get_path(ROW_HASHES).join(format!("shards/{:032x}", 0));
    let mut bytes = fs::read(&path).unwrap();
    bytes[4096..8192].fill(0);
    fs::write(&path, bytes).unwrap();
    assert_refusal("damaged");
}

#[test]
fn a_withdrawal_holds_for_a_backup_although_no_curator_has_completed_it() {
    let cluster = start_cluster(1, 2000, 1);
    wait_for_event(&spawn_curator(&cluster, ""), "accepted", "");
    replace_with_copy(&cluster, "curator/state", "backup");
    fs::remove_dir_all(cluster.get_path("incoming/accepted")).unwrap();
    cluster.run_command(format!("curator withdraw rows-0000.csv {CURATOR}")).unwrap();
    replace_with_copy(&cluster, "backup", "curator/state");
    wait_for_event(&spawn_curator(&cluster, ""), "withdrawn", "rows-0000.csv");
}

#[test]
fn a_backup_releases_no_holdout_of_the_previous_chain_on_a_restored_one() {
    let mut cluster = start_cluster(1, 2000, 1);
    wait_for_event(&spawn_curator(&cluster, ""), "accepted", "");
    replace_with_copy(&cluster, "curator/state", "backup");
    replace_with_copy(&cluster, "incoming", "old-incoming");
    export_scored_holdout(&cluster);
    cluster.run_command(format!("ledger export {AUDITOR} --last-round 1 --output short")).unwrap();
    restore_chain(&mut cluster, "");
    let _agent = spawn_agent(&cluster);

    // The input directory shows the upload, as it would one in a round that no export has.
    replace_with_copy(&cluster, "backup", "curator/state");
    wait_for_event(&spawn_curator(&cluster, "--compare-from-round 2"), "retired", "rows-0000.csv");

    replace_with_copy(&cluster, "backup", "curator/state");
    replace_with_copy(&cluster, "old-incoming", "incoming");
    wait_for_event(&spawn_curator(&cluster, "--previous-export short"), "error", "its exports");
    write_files(&cluster, "again", 0..1);
    let curator = spawn_curator(&cluster, "--previous-export export");
    let event = wait_for_event(&curator, "refused", "again-0000.csv");
    assert!(event.to_string().contains("1000 of its 1000 rows were in earlier"), "{event}");
    write_files(&cluster, "rows", 1..2);
    wait_for_event(&curator, "announced", "rows-0001.csv");
    drop(curator);
    write_files(&cluster, "rows", 2..3);
    wait_for_event(&spawn_curator(&cluster, ""), "announced", "rows-0002.csv");
}

/// Returns a cluster whose `export` has a released holdout, and whose `change.toml` schedules the
/// same rows as the holdout `known`.
fn export_released_holdout() -> Cluster {
    let cluster = start_cluster(1, 2000, 1);
    let create = "benchmark create incoming/rows-0000.csv --schema-from public --holdout";
    cluster.run_command(format!("{create} --output known")).unwrap();
    let released = release_first_file(&cluster);
    cluster.read_record(&released["cutoff_round"]);
    cluster.run_command(format!("ledger export {AUDITOR} --output export")).unwrap();
    let curator = cluster.devnet.get_genesis().curators[0].public_key;
    let digest = BenchmarkDigest(cluster.read_benchmark("known").get_digest());
    let entry = format!(
        "[[benchmarks]]\nfirst_round = 1001\nevaluation = 'holdout'\ncutoff_round = 1\n\
         curator = '{curator}'\ndigest = '{digest}'\n"
    );
    cluster.write_text("change.toml", entry);
    cluster
}

/// Releases the holdout `known` from a new state directory, after a comparison with `export`.
fn release_known_holdout(cluster: &Cluster) -> Result<Value, Value> {
    let _ = fs::remove_dir_all(cluster.get_path("curator/state"));
    cluster
        .run_command(format!("benchmark release known --previous-export export {CURATOR} --wait"))
}

#[test]
fn a_release_is_refused_if_the_file_with_its_rows_was_deleted_from_the_export() {
    let mut cluster = export_released_holdout();
    restore_chain(&mut cluster, "--change change.toml");
    let failure = release_known_holdout(&cluster).unwrap_err().to_string();
    assert!(failure.contains("banks know this holdout"), "{failure}");
    let export = Export::open(&cluster.get_path("export")).unwrap();
    export.list_benchmark_paths().unwrap().iter().for_each(|path| fs::remove_file(path).unwrap());
    let failure = release_known_holdout(&cluster).unwrap_err().to_string();
    assert!(failure.contains("is missing from its export"), "{failure}");
}

#[test]
fn an_export_without_its_contents_must_have_the_benchmarks_of_its_proofs() {
    let cluster = start_cluster(1, 2000, 1);
    export_scored_holdout(&cluster);
    let export = Export::open(&cluster.get_path("export")).unwrap();
    fs::remove_file(cluster.get_path("export/contents.zki")).unwrap();
    export.list_benchmark_paths().unwrap().iter().for_each(|path| fs::remove_file(path).unwrap());
    let options = "--directory incoming --schema-from public --last-round 1";
    let failure =
        cluster.get_failure(format!("curator {CURATOR} {options} --previous-export export"));
    assert!(failure.contains("is missing from its export"), "{failure}");
    write_files(&cluster, "rows", 1..2);
    let curator = spawn_curator(&cluster, "--previous-export export --ignore-missing-exports");
    wait_for_event(&curator, "accepted", "rows-0001.csv");
}

#[test]
fn a_release_is_refused_if_its_rows_were_released_two_restores_earlier() {
    let mut cluster = export_released_holdout();
    restore_chain(&mut cluster, "");
    fs::rename(cluster.get_path("export"), cluster.get_path("first-export")).unwrap();
    fs::remove_file(cluster.get_path("new.zkc")).unwrap();
    cluster.read_record(1);
    cluster.run_command(format!("ledger export {AUDITOR} --output export")).unwrap();
    restore_chain(&mut cluster, "--change change.toml");
    let failure = release_known_holdout(&cluster).unwrap_err().to_string();
    assert!(failure.contains("pass its exports with --previous-export"), "{failure}");
    let exports = "--previous-export export --previous-export first-export";
    let failure =
        cluster.get_failure(format!("benchmark release known {exports} {CURATOR} --wait"));
    assert!(failure.contains("banks know this holdout"), "{failure}");
}

#[test]
fn a_release_on_a_restored_chain_is_compared_with_the_exports_of_the_previous_one() {
    let mut cluster = start_cluster(1, 2000, 1);
    let create = "benchmark create incoming/rows-0000.csv --schema-from public --holdout";
    cluster.run_command(format!("{create} --output known")).unwrap();
    export_scored_holdout(&cluster);
    let curator = cluster.devnet.get_genesis().curators[0].public_key;
    let entries = [("known", 1), ("holdout", 2)].map(|(name, cutoff_round)| {
        let digest = BenchmarkDigest(cluster.read_benchmark(name).get_digest());
        format!(
            "[[benchmarks]]\nfirst_round = {}\nevaluation = 'holdout'\n\
             cutoff_round = {cutoff_round}\ncurator = '{curator}'\ndigest = '{digest}'\n",
            1000 + cutoff_round
        )
    });
    cluster.write_text("change.toml", entries.concat());
    restore_chain(&mut cluster, "--change change.toml");
    let release = |arguments: &str| format!("benchmark release {arguments} {CURATOR} --wait");
    for arguments in ["known", "known --compare-from-round 3"] {
        let failure = cluster.get_failure(release(arguments));
        assert!(failure.contains("pass its exports with --previous-export"), "{failure}");
    }
    let failure = cluster.get_failure(release("known --previous-export export"));
    assert!(failure.contains("banks know this holdout"), "{failure}");
    cluster.run_command(release("holdout --previous-export export")).unwrap();
}

const CURATOR_DIRECTORIES: [(&str, &str); 2] =
    [("curator/state", "old-state"), ("incoming", "old-incoming")];

/// Starts a cluster, and copies both directories of its curator while the only file is waiting.
pub fn start_cluster_with_backup() -> Cluster {
    let cluster = start_cluster(1, 2000, 1);
    wait_for_event(&spawn_curator(&cluster, ""), "accepted", "");
    create_backup(&cluster);
    cluster
}

pub fn create_backup(cluster: &Cluster) {
    for (original, backup) in CURATOR_DIRECTORIES {
        replace_with_copy(cluster, original, backup);
    }
}

pub fn restore_backup(cluster: &Cluster) {
    for (original, backup) in CURATOR_DIRECTORIES {
        replace_with_copy(cluster, backup, original);
    }
}

/// Runs a curator until it has announced or dropped the only file, and asserts that it has dropped it.
pub fn assert_no_announcement(cluster: &Cluster, options: &str) {
    let (_agent, curator) = (spawn_agent(cluster), spawn_curator(cluster, options));
    let names = ["announced", "refused", "retired", "withdrawn"];
    wait_until("the file is announced or dropped", || {
        names.iter().any(|name| !list_events(&curator, name).is_empty())
    });
    assert!(list_events(&curator, "announced").is_empty(), "the file was announced again");
}

fn release_first_file(cluster: &Cluster) -> Value {
    let (_agent, curator) = (spawn_agent(cluster), spawn_curator(cluster, ""));
    wait_for_event(&curator, "released", "")
}

#[test]
fn a_holdout_that_an_export_shows_as_released_is_not_used_although_it_has_scored_no_round() {
    let mut cluster = start_cluster_with_backup();
    let released = release_first_file(&cluster);
    let last_round = released["first_round"].as_u64().unwrap() - 2;
    let command = format!("ledger export {AUDITOR} --last-round {last_round} --output export");
    cluster.run_command(command).unwrap();
    restore_chain(&mut cluster, "");
    // Release 0.3 exported no such benchmark.
    omit_holdout_from_export(&cluster, &released);
    restore_backup(&cluster);
    assert_no_announcement(&cluster, "--previous-export export");
}

/// Returns a cluster that has released its only file after the backup and after `export`.
fn release_after_last_export() -> Cluster {
    let cluster = start_cluster_with_backup();
    cluster.read_record(1);
    cluster.run_command(format!("ledger export {AUDITOR} --output export")).unwrap();
    release_first_file(&cluster);
    cluster
}

#[test]
fn a_holdout_that_was_released_after_the_last_export_is_not_used_if_both_directories_are_restored()
{
    let mut cluster = release_after_last_export();
    restore_chain(&mut cluster, "");
    restore_backup(&cluster);
    assert_no_announcement(&cluster, "--previous-export export");
}

#[test]
fn a_start_on_the_lost_chain_does_not_hide_a_copied_or_new_input_directory() {
    for is_input_new in [false, true] {
        let mut cluster = release_after_last_export();
        cluster.devnet.supervisor.kill_validators(&[0]).unwrap();
        restore_backup(&cluster);
        if is_input_new {
            fs::remove_dir_all(cluster.get_path("incoming")).unwrap();
            fs::create_dir(cluster.get_path("incoming")).unwrap();
        }
        wait_for_event(&spawn_curator(&cluster, ""), "error", "");
        restore_chain(&mut cluster, "");
        assert_no_announcement(&cluster, "--previous-export export");
    }
}

#[test]
fn a_released_holdout_is_retired_although_a_backup_lacks_its_file() {
    let cluster = start_cluster_with_backup();
    write_files(&cluster, "rows", 1..2);
    let (agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, ""));
    cluster.read_record(&wait_for_event(&curator, "released", "rows-0001.csv")["first_round"]);
    drop((agent, curator));
    replace_with_copy(&cluster, "old-state", "curator/state");
    for path in ["curator/state/sources", "incoming/accepted"] {
        fs::remove_dir_all(cluster.get_path(path)).unwrap();
    }
    assert_no_announcement(&cluster, "");
}

#[test]
fn a_damaged_database_is_rebuilt_from_the_copies_of_its_files() {
    let cluster = start_cluster_with_backup();
    fs::remove_dir_all(cluster.get_path("incoming/accepted")).unwrap();
    let path = cluster.get_path("curator/state/curator.redb");
    let mut bytes = fs::read(&path).unwrap();
    bytes[4096..].fill(0);
    fs::write(&path, bytes).unwrap();
    let curator = spawn_curator(&cluster, "");
    wait_for_event(&curator, "error", "curator.redb is damaged");
    assert_eq!(wait_for_event(&curator, "accepted", "rows-0000.csv")["row_count"], 1000);
}

#[test]
fn a_directory_that_the_curator_may_not_move_blocks_no_later_file() {
    let cluster = start_cluster(1, 2000, 1);
    let directory = cluster.get_path("incoming/a.parquet");
    fs::create_dir(&directory).unwrap();
    fs::write(directory.join("part-0.parquet"), "").unwrap();
    fs::set_permissions(&directory, PermissionsExt::from_mode(0o555)).unwrap();
    let directory = fs::File::open(directory).unwrap();
    let mut command = Command::new("setpriv");
    if rustix::process::geteuid().is_root() {
        command.args(["--bounding-set", "-dac_override"]);
    }
    let arguments = format!("curator {CURATOR} --directory incoming --schema-from public");
    command.arg(PROGRAM).args(arguments.split(' ')).args(["--last-round", "100"]);
    let mut curator = command.current_dir(cluster.get_path("")).spawn().unwrap();
    wait_until("one input is accepted, and one is refused", || {
        ["incoming/accepted", "incoming/refused"]
            .iter()
            .all(|path| fs::read_dir(cluster.get_path(path)).is_ok_and(|names| names.count() == 1))
    });
    curator.kill().unwrap();
    curator.wait().unwrap();
    directory.set_permissions(PermissionsExt::from_mode(0o755)).unwrap();
}

/// Otherwise a withdrawal by root creates a directory that the service cannot write.
#[test]
fn the_curator_creates_the_directory_of_withdrawal_markers() {
    assert!(start_cluster_with_backup().get_path("incoming/.withdrawn").is_dir());
}

#[test]
fn a_holdout_is_not_announced_after_an_upload_that_only_the_input_directory_shows() {
    let cluster = start_cluster(1, 2000, 1);
    let accepted = wait_for_event(&spawn_curator(&cluster, ""), "accepted", "");
    cluster
        .write_text(&format!("incoming/.uploaded/{}", accepted["file_name"].as_str().unwrap()), "");
    assert_no_announcement(&cluster, "");
}

#[test]
fn an_empty_missing_or_zeroed_database_is_rebuilt_from_the_copies_of_its_files() {
    let cluster = start_cluster_with_backup();
    let path = cluster.get_path("curator/state/curator.redb");
    // Byte 64 is the format version of the first commit slot.
    let mut wrong_version = fs::read(&path).unwrap();
    wrong_version[64] ^= 1;
    for content in [Some(&wrong_version[..]), Some(&[]), None, Some(&[0; 8192])] {
        fs::remove_dir_all(cluster.get_path("incoming/accepted")).unwrap();
        content.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
        let curator = spawn_curator(&cluster, "");
        wait_for_event(&curator, "error", "curator.redb is damaged");
        assert_eq!(wait_for_event(&curator, "accepted", "rows-0000.csv")["row_count"], 1000);
    }
}

#[test]
fn an_export_of_no_rounds_succeeds() {
    let cluster = start_cluster(1, 3_600_000, 0);
    let report = cluster.run_command(format!("ledger export {AUDITOR} --output export")).unwrap();
    assert_eq!(report["last_round"], 0);
}

#[test]
fn an_export_has_an_uploaded_holdout_whose_announcement_has_expired() {
    let workspace = Workspace::with_generated_data();
    fs::create_dir(workspace.get_path("incoming")).unwrap();
    write_files(&workspace, "rows", 0..8);
    let cluster = Cluster::start_with(workspace, 1, |consortium| {
        consortium.appoint_curator();
        consortium.settings.timing.round_duration_ms = 2000;
        consortium.settings.max_benchmark_age_seconds = Some(8);
    });
    let (agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, ""));
    wait_for_event(&curator, "released", "");
    drop(agent);
    let export_benchmarks = |name: &str| {
        let report = cluster.run_command(format!("ledger export {AUDITOR} --output {name}"));
        let paths = Export::open(&cluster.get_path(name)).unwrap().list_benchmark_paths().unwrap();
        let names = BTreeSet::from_iter(paths.iter().map(|path| path.file_name().unwrap().into()));
        (report.unwrap()["last_round"].as_u64().unwrap(), names)
    };
    cluster.read_record(cluster.get_open_round() + 2);
    drop(curator);
    let (last_round, early_names): (_, BTreeSet<OsString>) = export_benchmarks("early");
    cluster.read_record(last_round + 7);
    let (_, late_names) = export_benchmarks("late");
    assert!(early_names.is_subset(&late_names), "{early_names:?} {late_names:?}");
}

fn assert_exports_are_required(cluster: &Cluster, options: &str) {
    let (_agent, curator) = (spawn_agent(cluster), spawn_curator(cluster, options));
    wait_until("the curator announces the file or demands the exports", || {
        list_events(&curator, "error").iter().any(|event| event.to_string().contains("its exports"))
            || !list_events(&curator, "announced").is_empty()
    });
    assert!(list_events(&curator, "announced").is_empty(), "no export was demanded");
}

#[test]
fn skipping_rounds_of_a_restored_chain_does_not_skip_the_previous_chain() {
    let mut cluster = start_cluster(1, 2000, 1);
    cluster.read_record(1);
    cluster.run_command(format!("ledger export {AUDITOR} --output export")).unwrap();
    restore_chain(&mut cluster, "");
    assert_exports_are_required(&cluster, "--compare-from-round 3");
    let _agent = spawn_agent(&cluster);
    let curator = spawn_curator(&cluster, "--compare-from-round 3 --ignore-missing-exports");
    wait_for_event(&curator, "announced", "rows-0000.csv");
    drop(curator);
    write_files(&cluster, "rows", 1..2);
    let curator = spawn_curator(&cluster, "--compare-from-round 2");
    wait_for_event(&curator, "announced", "rows-0001.csv");
}

/// Restores an export up to `last_round` that lacks the rows of the `released` holdout, as it does
/// if no reachable validator stored them when it was written.
fn restore_export_without_holdout(cluster: &mut Cluster, released: &Value, last_round: &Value) {
    cluster.read_record(last_round);
    let command = format!("ledger export {AUDITOR} --last-round {last_round} --output export");
    cluster.run_command(command).unwrap();
    restore_chain(cluster, "");
    omit_holdout_from_export(cluster, released);
}

/// Makes `export` equal to one that was written without the `released` holdout.
fn omit_holdout_from_export(cluster: &Cluster, released: &Value) {
    let digest = released["digest"].as_str().unwrap().parse().unwrap();
    let export = Export::open(&cluster.get_path("export")).unwrap();
    fs::remove_file(export.get_benchmark_path(digest)).expect("the export has the holdout");
    let mut contents = export.read_contents().unwrap();
    assert!(contents.benchmark_digests.remove(&digest));
    contents.write_file(&cluster.get_path("export/contents.zki"), IfExists::Replace).unwrap();
}

#[test]
fn a_backup_does_not_use_a_holdout_that_an_export_shows_only_as_announced() {
    let mut cluster = start_cluster_with_backup();
    let released = release_first_file(&cluster);
    restore_export_without_holdout(&mut cluster, &released, &released["cutoff_round"]);
    restore_backup(&cluster);
    assert_no_announcement(&cluster, "--previous-export export");
}

#[test]
fn a_backup_does_not_use_a_holdout_that_only_earlier_records_of_an_export_list() {
    let mut cluster = start_cluster_with_backup();
    write_files(&cluster, "rows", 1..2);
    let (agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, ""));
    let [first, second] =
        ["rows-0000.csv", "rows-0001.csv"].map(|name| wait_for_event(&curator, "released", name));
    drop((agent, curator));
    restore_export_without_holdout(&mut cluster, &first, &second["first_round"]);
    restore_backup(&cluster);
    assert_no_announcement(&cluster, "--previous-export export");
}

/// Only the holdout's digest survives, and its salt is lost with the state directory.
#[test]
fn a_holdout_that_an_export_lacks_is_not_used_if_the_backup_precedes_its_intake() {
    let mut cluster = start_cluster(1, 2000, 1);
    replace_with_copy(&cluster, "incoming", "old-incoming");
    let released = release_first_file(&cluster);
    restore_export_without_holdout(&mut cluster, &released, &released["cutoff_round"]);
    fs::remove_dir_all(cluster.get_path("curator/state")).unwrap();
    replace_with_copy(&cluster, "old-incoming", "incoming");
    assert_no_announcement(&cluster, "--previous-export export");
}

#[test]
fn damage_between_periodic_verifications_does_not_release_known_rows() {
    let cluster = start_cluster(1, 2000, 0);
    wait_for_event(&spawn_curator(&cluster, ""), "waiting", "");
    // A FIFO makes the verification at the start take 1 s, as a large history does. The next
    // periodic one is then due after 100 s.
    let row_hashes = cluster.get_path("curator/state/history/row-hashes");
    let run_path = row_hashes.join(format!("runs/{:032x}", 1));
    assert!(Command::new("mkfifo").arg(&run_path).status().unwrap().success());
    let curator = spawn_curator(&cluster, "");
    let writer = fs::File::options().write(true).open(&run_path).unwrap();
    fs::remove_file(&run_path).unwrap();
    fs::write(&run_path, "").unwrap();
    thread::sleep(Duration::from_secs(1));
    drop(writer);
    wait_for_event(&curator, "waiting", "");

    let lock = fs::File::open(cluster.get_path("curator/state/history.lock")).unwrap();
    lock.lock().unwrap();
    for name in ["runs", "shards"] {
        for entry in fs::read_dir(row_hashes.join(name)).unwrap() {
            fs::write(entry.unwrap().path(), "").unwrap();
        }
    }
    drop(lock);
    let public_rows = SyntheticPopulation::new(3, 8).unwrap().generate_benchmark_rows(0, 1000);
    let file = fs::File::create(cluster.get_path("public.csv")).unwrap();
    public_rows.write_csv(&file).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    let input_path = cluster.get_path("incoming/approved/public.csv");
    fs::rename(cluster.get_path("public.csv"), input_path).unwrap();
    let _agent = spawn_agent(&cluster);
    wait_until("the file is refused or released", || {
        ["refused", "released"].iter().any(|name| !list_events(&curator, name).is_empty())
    });
    assert!(list_events(&curator, "released").is_empty(), "the public rows were released");
    wait_for_event(&curator, "error", "history/ is damaged or inconsistent");
    write_files(&cluster, "rows", 0..1);
    wait_for_event(&curator, "released", "rows-0000.csv");
}

#[test]
fn a_file_that_an_older_database_lacks_is_read_again_unless_it_was_withdrawn() {
    const DATABASE: &str = "curator/state/curator.redb";
    let cluster = start_cluster_with_backup();
    write_files(&cluster, "rows", 1..3);
    let curator = spawn_curator(&cluster, "");
    wait_for_event(&curator, "accepted", "rows-0002.csv");
    drop(curator);
    cluster.run_command(format!("curator withdraw rows-0001.csv {CURATOR}")).unwrap();
    fs::remove_dir_all(cluster.get_path("incoming/accepted")).unwrap();
    fs::copy(cluster.get_path("old-state/curator.redb"), cluster.get_path(DATABASE)).unwrap();
    write_files(&cluster, "rows", 3..4);
    let curator = spawn_curator(&cluster, "");
    wait_for_event(&curator, "accepted", "rows-0003.csv");
    let events = list_events(&curator, "accepted");
    assert!(events.len() == 2 && events[0].to_string().contains("rows-0002.csv"), "{events:?}");
}

pub fn invert_middle_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let index = bytes.len() / 2;
    bytes[index] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn damaged_samples_or_fingerprints_and_missing_directories_do_not_stop_the_curator() {
    let cluster = start_cluster_with_backup();
    let history = cluster.get_path("curator/state/history");
    for name in ["samples", "pending"] {
        invert_middle_bit(
            &fs::read_dir(history.join(name)).unwrap().next().unwrap().unwrap().path(),
        );
    }
    for name in ["withdrawn", "releasing"] {
        fs::remove_dir(history.join(name)).unwrap();
    }
    write_files(&cluster, "rows", 1..2);
    let curator = spawn_curator(&cluster, "");
    wait_for_event(&curator, "error", "history/samples/ had 1 damaged");
    wait_for_event(&curator, "accepted", "rows-0001.csv");
    let _agent = spawn_agent(&cluster);
    wait_for_event(&curator, "released", "rows-0000.csv");
}

#[test]
fn check_and_withdraw_work_on_a_backup_without_empty_directories() {
    let cluster = start_cluster_with_backup();
    let remove_empty_directories = || {
        let history = cluster.get_path("curator/state/history");
        let paths = ["withdrawn", "releasing", "row-hashes/runs"].map(|name| history.join(name));
        paths.iter().filter(|path| path.exists()).for_each(|path| fs::remove_dir(path).unwrap());
    };
    remove_empty_directories();
    write_files(&cluster, "rows", 1..2);
    let check = format!("curator check incoming/rows-0001.csv {CURATOR} --schema-from public");
    cluster.run_command(check).unwrap();
    remove_empty_directories();
    cluster.run_command(format!("curator withdraw rows-0000.csv {CURATOR}")).unwrap();
    wait_for_event(&spawn_curator(&cluster, ""), "withdrawn", "rows-0000.csv");
}

#[test]
fn check_and_withdraw_create_directories_with_the_owner_of_the_history() {
    let cluster = start_cluster_with_backup();
    let history = cluster.get_path("curator/state/history");
    if rustix::process::geteuid().is_root() {
        chown(&history, Some(65534), Some(65534)).unwrap();
    }
    let get_owner = |path: &Path| path.metadata().map(|data| (data.uid(), data.gid())).unwrap();
    let paths = ["withdrawn", "releasing", "row-hashes/runs"].map(|name| history.join(name));
    let markers = cluster.get_path("incoming/.withdrawn");
    fs::remove_dir(&markers).unwrap();
    write_files(&cluster, "rows", 1..2);
    for command in ["check incoming/rows-0001.csv --schema-from public", "withdraw rows-0000.csv"] {
        paths.iter().for_each(|path| fs::remove_dir(path).unwrap());
        cluster.run_command(format!("curator {command} {CURATOR}")).unwrap();
        for path in &paths {
            assert_eq!(get_owner(path), get_owner(&history), "{command}: {path:?}");
        }
    }
    assert_eq!(get_owner(&markers), get_owner(&history));
}

/// Runs a curator until it is idle, and restores the chain up to the last record that it has read. Returns
/// the `announced` events of those rounds.
fn restore_chain_of_idle_curator(cluster: &mut Cluster) -> Vec<Value> {
    let (agent, curator) = (spawn_agent(cluster), spawn_curator(cluster, ""));
    wait_for_event(&curator, "released", "");
    drop(agent);
    let index = list_events(&curator, "waiting").len();
    wait_until("the curator is idle", || list_events(&curator, "waiting").len() > index);
    let last_round = list_events(&curator, "waiting")[index]["round"].as_u64().unwrap() - 1;
    let mut announced = list_events(&curator, "announced");
    announced.retain(|event| event["round"].as_u64().unwrap() <= last_round);
    drop(curator);
    cluster.read_record(last_round);
    let command = format!("ledger export {AUDITOR} --last-round {last_round} --output export");
    cluster.run_command(command).unwrap();
    restore_chain(cluster, "");
    write_files(cluster, "rows", 24..25);
    announced
}

fn assert_next_announcement_is_new(cluster: &Cluster, announced: &[Value]) {
    let _agent = spawn_agent(cluster);
    let curator = spawn_curator(cluster, "--previous-export export");
    let digest = &wait_for_event(&curator, "announced", "")["digest"];
    assert!(announced.iter().all(|event| event["digest"] != *digest), "{digest} is reused");
}

/// Its directories equal a backup, after which the listed holdouts may have been uploaded.
#[test]
fn an_idle_curator_does_not_announce_a_holdout_of_the_restored_records_again() {
    let mut cluster = start_cluster(1, 2000, 24);
    let announced = restore_chain_of_idle_curator(&mut cluster);
    assert_next_announcement_is_new(&cluster, &announced);
}

#[test]
fn a_database_that_precedes_the_announcements_does_not_repeat_them_on_a_restored_chain() {
    let mut cluster = start_cluster(1, 2000, 8);
    wait_for_event(&spawn_curator(&cluster, ""), "accepted", "rows-0007.csv");
    let path = cluster.get_path("curator/state/curator.redb");
    let old_database = fs::read(&path).unwrap();
    let announced = restore_chain_of_idle_curator(&mut cluster);
    fs::write(path, old_database).unwrap();
    assert_next_announcement_is_new(&cluster, &announced);
}

#[test]
fn an_idle_curator_with_a_damaged_database_requires_the_exports_of_the_previous_chain() {
    let mut cluster = start_cluster(1, 2000, 24);
    restore_chain_of_idle_curator(&mut cluster);
    fs::write(cluster.get_path("curator/state/curator.redb"), [0; 8192]).unwrap();
    // The second start finds an intact database.
    wait_for_event(&spawn_curator(&cluster, ""), "error", "curator.redb is damaged");
    assert_exports_are_required(&cluster, "");
}

#[test]
fn a_restored_chain_accepts_the_rows_of_a_holdout_that_was_withdrawn_before_its_upload() {
    let mut cluster = start_cluster(1, 5000, 1);
    let (agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, ""));
    let last_round = wait_for_event(&curator, "announced", "")["round"].as_u64().unwrap();
    drop((curator, agent));
    cluster.run_command(format!("curator withdraw rows-0000.csv {CURATOR}")).unwrap();
    cluster.read_record(last_round);
    let command = format!("ledger export {AUDITOR} --last-round {last_round} --output export");
    cluster.run_command(command).unwrap();
    restore_chain(&mut cluster, "");
    write_files(&cluster, "corrected", 0..1);
    let curator = spawn_curator(&cluster, "--previous-export export");
    assert_eq!(wait_for_verdict(&curator, "corrected-0000.csv")["event"], "accepted");
}

/// Returns the `accepted` or `refused` event that names `file_name`.
fn wait_for_verdict(curator: &Process, file_name: &str) -> Value {
    let find_event = || {
        let mut events =
            ["accepted", "refused"].into_iter().flat_map(|name| list_events(curator, name));
        events.find(|event| event["file_name"].as_str().unwrap().ends_with(file_name))
    };
    wait_until(&format!("{file_name} is read"), || find_event().is_some());
    find_event().unwrap()
}

#[test]
fn a_curator_starts_although_the_schemas_of_its_history_are_damaged() {
    let cluster = start_cluster_with_backup();
    invert_middle_bit(&cluster.get_path("curator/state/history/schemas"));
    let (_agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, ""));
    wait_for_event(&curator, "error", "history/ is damaged or inconsistent");
    wait_for_event(&curator, "released", "rows-0000.csv");
}

#[test]
fn an_edited_copy_of_a_released_file_is_refused_after_damage_to_its_sample() {
    let cluster = start_cluster(1, 2000, 1);
    let text = fs::read_to_string(cluster.get_path("incoming/rows-0000.csv")).unwrap();
    cluster.read_record(&release_first_file(&cluster)["first_round"]);
    invert_middle_bit(&cluster.get_path("curator/state/history/samples/0000000000"));
    // Each row gets the first cell of the next one.
    let (header, rows) = text.split_once('\n').unwrap();
    let cells = Vec::from_iter(rows.lines().map(|row| row.split_once(',').unwrap()));
    let shifted = cells.iter().cycle().skip(1).zip(&cells);
    let rows =
        String::from_iter(shifted.map(|((first, _), (_, rest))| format!("{first},{rest}\n")));
    cluster.write_text("incoming/edited.csv", format!("{header}\n{rows}"));
    let verdict = wait_for_verdict(&spawn_curator(&cluster, ""), "edited.csv").to_string();
    assert!(verdict.contains("sampled rows of"), "{verdict}");
}

/// Runs `curator check` with `options`, and then a curator. If the test runs as root, the curator and its
/// directories have another user, as in a service.
fn assert_curator_runs_after_check(cluster: &Cluster, options: &str) {
    const SERVICE_USER_ID: u32 = 65534;
    let mut command = Command::new(PROGRAM);
    if rustix::process::geteuid().is_root() {
        let mut chown = Command::new("chown");
        chown.args(["-R", &format!("{SERVICE_USER_ID}:{SERVICE_USER_ID}")]);
        chown.args(["curator", "incoming", "public"].map(|name| cluster.get_path(name)));
        assert!(
            chown.arg(cluster.devnet.get_layout().get_genesis_path()).status().unwrap().success()
        );
        fs::set_permissions(cluster.get_path(""), PermissionsExt::from_mode(0o755)).unwrap();
        // That user may be unable to reach `PROGRAM`.
        let path = cluster.get_path("zkpot");
        assert!(Command::new("cp").arg(PROGRAM).arg(&path).status().unwrap().success());
        command = Command::new(path);
        command.uid(SERVICE_USER_ID).gid(SERVICE_USER_ID);
    }
    write_files(cluster, "fresh", 1..2);
    fs::rename(cluster.get_path("incoming/fresh-0001.csv"), cluster.get_path("fresh.csv")).unwrap();
    cluster
        .run_command(format!("curator check fresh.csv {CURATOR} --schema-from public {options}"))
        .unwrap();
    let state = cluster.get_path("curator/state");
    let owner = state.metadata().unwrap().uid().to_string();
    let output = Command::new("find").arg(&state).args(["!", "-uid", &owner]).output().unwrap();
    assert!(output.status.success() && output.stdout.is_empty(), "{output:?}");
    let arguments = format!("curator {CURATOR} --directory incoming --schema-from public");
    let (_agent, curator) = (spawn_agent(cluster), cluster.spawn_program(command, arguments, &[]));
    wait_for_event(&curator, "released", "rows-0000.csv");
}

#[test]
fn a_curator_runs_after_a_check_by_root_with_another_benchmark() {
    assert_curator_runs_after_check(&start_cluster_with_backup(), "--schema-from holdout");
}

#[test]
fn a_curator_runs_after_a_check_by_root_of_a_backup_without_the_lock_file() {
    let cluster = start_cluster_with_backup();
    fs::remove_file(cluster.get_path("curator/state/history.lock")).unwrap();
    assert_curator_runs_after_check(&cluster, "");
}

#[test]
fn a_curator_runs_after_a_check_by_root_that_precedes_its_first_start() {
    let cluster = start_cluster(1, 2000, 1);
    fs::create_dir_all(cluster.get_path("curator/state")).unwrap();
    assert_curator_runs_after_check(&cluster, "");
}

#[test]
fn a_file_of_a_copied_input_directory_is_used_once_it_is_moved_back() {
    let mut cluster = start_cluster_with_backup();
    cluster.read_record(1);
    cluster.run_command(format!("ledger export {AUDITOR} --output export")).unwrap();
    restore_chain(&mut cluster, "");
    restore_backup(&cluster);
    let (_agent, curator) =
        (spawn_agent(&cluster), spawn_curator(&cluster, "--previous-export export"));
    let name = wait_for_event(&curator, "refused", "from a backup")["file_name"].take();
    let path = cluster.get_path("incoming/refused").join(name.as_str().unwrap());
    fs::rename(path, cluster.get_path("incoming/checked.csv")).unwrap();
    wait_for_event(&curator, "announced", "checked.csv");
}

/// A known issue: no surviving file identifies these rows.
#[test]
#[should_panic(expected = "the file was announced again")]
fn a_holdout_that_was_released_after_the_last_export_is_not_used_if_it_is_delivered_again() {
    let mut cluster = start_cluster(1, 2000, 1);
    cluster.read_record(1);
    cluster.run_command(format!("ledger export {AUDITOR} --output export")).unwrap();
    release_first_file(&cluster);
    restore_chain(&mut cluster, "");
    fs::remove_dir_all(cluster.get_path("curator/state")).unwrap();
    write_files(&cluster, "again", 0..1);
    assert_no_announcement(&cluster, "--previous-export export");
}
