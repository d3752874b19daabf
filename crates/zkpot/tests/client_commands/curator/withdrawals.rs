//! A withdrawal holds for every backup and despite any damaged file.

use std::fs;

use serde_json::Value;
use zkpot_files::list_directory;
use zkpot_ledger::Round;

use super::backups::{
    assert_no_announcement, create_backup, invert_middle_bit, replace_with_copy, restore_backup,
    restore_chain, start_cluster_with_backup,
};
use super::released_rows::select_state_directory;
use super::{spawn_agent, start_cluster_with_rules, wait_for_event};
use crate::cluster::{AUDITOR, Cluster, wait_until};
use crate::governance::{OPERATOR, approve_change};
use crate::holdout::CURATOR;
use crate::rolling::{list_events, spawn_curator, start_cluster, write_files};

fn format_withdraw_command(name: &str) -> String {
    format!("curator withdraw {name} {CURATOR}")
}

/// Returns the first round that records a withdrawal, and its digest.
fn wait_for_recorded_withdrawal(cluster: &Cluster) -> (Round, Value) {
    let read_digest =
        |round| cluster.read_record(round)["upcoming"]["withdrawals"][0]["digest"].clone();
    let mut digests = (1..cluster.get_open_round() + 20).map(|round| (round, read_digest(round)));
    digests.find(|(_, digest)| !digest.is_null()).expect("no withdrawal is recorded")
}

#[test]
fn a_withdrawal_holds_if_both_directories_are_restored() {
    let cluster = start_cluster_with_backup();
    cluster.run_command(format_withdraw_command("rows-0000.csv")).unwrap();
    restore_backup(&cluster);
    assert_no_announcement(&cluster, "");
    // The option skips only the benchmarks of earlier rounds.
    restore_backup(&cluster);
    let options = format!("--compare-from-round {}", cluster.get_open_round() + 2);
    assert_no_announcement(&cluster, &options);
}

#[test]
fn a_withdrawal_holds_for_a_backup_from_before_the_intake_and_admits_a_corrected_file() {
    let cluster = start_cluster(1, 2000, 1);
    replace_with_copy(&cluster, "incoming", "old-incoming");
    wait_for_event(&spawn_curator(&cluster, ""), "accepted", "");
    cluster.run_command(format_withdraw_command("rows-0000.csv")).unwrap();
    wait_for_recorded_withdrawal(&cluster);
    fs::remove_dir_all(cluster.get_path("curator/state")).unwrap();
    replace_with_copy(&cluster, "old-incoming", "incoming");
    // It has the same content, and follows the withdrawn file in the order of names.
    write_files(&cluster, "same-rows", 0..1);
    let (_agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, ""));
    let announced = wait_for_event(&curator, "announced", "");
    assert!(announced.to_string().contains("same-rows"), "{announced}");
    wait_for_event(&curator, "withdrawn", "rows-0000.csv");
}

#[test]
fn a_backup_releases_no_announced_holdout_that_was_withdrawn_after_it() {
    let cluster = start_cluster(1, 3000, 1);
    let _agent = spawn_agent(&cluster);
    wait_for_event(&spawn_curator(&cluster, ""), "announced", "");
    create_backup(&cluster);
    cluster.run_command(format_withdraw_command("rows-0000.csv")).unwrap();
    restore_backup(&cluster);
    write_files(&cluster, "rows", 1..2);
    let released = wait_for_event(&spawn_curator(&cluster, ""), "released", "");
    assert!(released.to_string().contains("rows-0001.csv"), "{released}");
}

/// The original curator keeps running, and only the ledger tells it of the withdrawal.
#[test]
fn a_withdrawal_from_a_copy_succeeds_exactly_if_the_uploaded_holdout_scores_no_round() {
    for is_late in [false, true] {
        let cluster = start_cluster(1, 3000, 2);
        let digest = wait_for_event(&spawn_curator(&cluster, ""), "accepted", "")["digest"].take();
        replace_with_copy(&cluster, "curator/state", "copy");
        fs::remove_file(cluster.get_path("copy/history/input-directory")).unwrap();
        let (_agent, curator) = (spawn_agent(&cluster), spawn_curator(&cluster, ""));
        let name = digest.as_str().unwrap();
        let directory = cluster.devnet.get_layout().get_data_directory(0).join("benchmarks");
        wait_until("the rows are uploaded", || directory.join(name).exists());
        if is_late {
            // The holdout has then left the queue.
            cluster.read_record(&wait_for_event(&curator, "released", "rows-0001")["first_round"]);
        }
        let config = select_state_directory(&cluster, "copy");
        let result = cluster.run_command(format!("curator withdraw {name} {config}"));
        let released = wait_for_event(&curator, "released", "rows-0001");
        let mut rounds = 1..=released["first_round"].as_u64().unwrap();
        let has_scored =
            rounds.any(|round| cluster.read_record(round)["benchmark"]["digest"] == digest);
        assert_eq!(result.is_err(), has_scored, "{result:?}");
        assert!(has_scored || !is_late);
    }
}

#[test]
fn an_audited_export_carries_a_withdrawal_to_a_restored_chain() {
    let mut cluster = start_cluster_with_backup();
    cluster.run_command(format_withdraw_command("rows-0000.csv")).unwrap();
    let (round, _) = wait_for_recorded_withdrawal(&cluster);
    cluster.read_record(round + 1);
    cluster.run_command(format!("ledger export {AUDITOR} --output export")).unwrap();
    cluster.run_command(format!("audit {AUDITOR} --export export")).unwrap();
    restore_chain(&mut cluster, "");
    restore_backup(&cluster);
    assert_no_announcement(&cluster, "--previous-export export");
}

#[test]
fn a_curator_records_a_withdrawal_that_the_command_could_not_send() {
    let mut cluster = start_cluster_with_backup();
    cluster.devnet.supervisor.kill_validators(&[0]).unwrap();
    let failure = cluster.get_failure(format_withdraw_command("rows-0000.csv"));
    assert!(failure.contains("is not confirmed"), "{failure}");
    let withdrawn = wait_for_event(&spawn_curator(&cluster, ""), "withdrawn", "");
    cluster.start_validators();
    let curator = spawn_curator(&cluster, "");
    assert_eq!(wait_for_recorded_withdrawal(&cluster).1, withdrawn["digest"]);
    let queue = cluster.get_path("curator/state/history/unrecorded");
    wait_until("the withdrawal is not sent again", || list_directory(&queue).unwrap().is_empty());
    drop(curator);
    restore_backup(&cluster);
    assert_no_announcement(&cluster, "");
}

#[test]
fn a_withdrawal_under_rules_version_3_is_recorded_once_version_4_is_active() {
    let cluster = start_cluster_with_rules(3, 2000, 1);
    let curator = spawn_curator(&cluster, "");
    wait_for_event(&curator, "accepted", "");
    let withdrawn = cluster.run_command(format_withdraw_command("rows-0000.csv")).unwrap();
    wait_for_event(&curator, "withdrawn", "");
    cluster.read_record(cluster.get_open_round());
    assert_eq!(list_events(&curator, "error"), [] as [Value; 0]);
    approve_change(&cluster, "change", "[[edits]]\nset_rules_version = 4", 1);
    cluster.run_command(format!("change submit change {OPERATOR}")).unwrap();
    assert_eq!(wait_for_recorded_withdrawal(&cluster).1, withdrawn["digest"]);
}

#[test]
fn withdraw_succeeds_whichever_files_of_the_history_are_damaged() {
    for is_running in [false, true] {
        let cluster = start_cluster(1, 2000, 2);
        let curator = spawn_curator(&cluster, "");
        wait_for_event(&curator, "accepted", "rows-0001.csv");
        let curator = is_running.then_some(curator);
        let history = cluster.get_path("curator/state/history");
        let mut paths = vec![history.join("input-directory"), history.join("row-hashes/cursor")];
        for name in ["pending", "samples", "row-hashes/shards"] {
            paths.extend(list_directory(&history.join(name)).unwrap());
        }
        paths.iter().for_each(|path| invert_middle_bit(path));
        let withdrawn = cluster.run_command(format_withdraw_command("rows-0000.csv")).unwrap();
        assert_eq!(wait_for_recorded_withdrawal(&cluster).1, withdrawn["digest"]);
        let curator = curator.unwrap_or_else(|| spawn_curator(&cluster, ""));
        let _agent = spawn_agent(&cluster);
        wait_for_event(&curator, "withdrawn", "rows-0000.csv");
        let announced = wait_for_event(&curator, "announced", "");
        assert!(announced.to_string().contains("rows-0001.csv"), "{announced}");
    }
}

/// Only the database has the digest if the state directory is of release 0.4, or an inconsistent backup.
#[test]
fn a_withdrawal_holds_although_the_command_cannot_find_the_digest() {
    let cluster = start_cluster_with_backup();
    let history = cluster.get_path("curator/state/history");
    let _ = fs::remove_dir_all(history.join("names"));
    invert_middle_bit(&list_directory(&history.join("pending")).unwrap()[0]);
    invert_middle_bit(&history.join("input-directory"));
    let failure = cluster.get_failure(format_withdraw_command("rows-0000.csv"));
    assert_no_announcement(&cluster, "");
    assert!(failure.contains("is not confirmed"), "{failure}");
    let _curator = spawn_curator(&cluster, "");
    wait_for_recorded_withdrawal(&cluster);
}

#[test]
fn a_backup_cannot_withdraw_a_file_that_was_released_under_another_digest() {
    let cluster = start_cluster_with_backup();
    fs::remove_file(cluster.get_path("curator/state/curator.redb")).unwrap();
    let _agent = spawn_agent(&cluster);
    wait_for_event(&spawn_curator(&cluster, ""), "released", "rows-0000.csv");
    replace_with_copy(&cluster, "old-state", "curator/state");
    // The input directory's marker shows the upload at first, and then only the ledger.
    for _ in 0..2 {
        let failure = cluster.get_failure(format_withdraw_command("rows-0000.csv"));
        assert!(failure.contains("cannot be withdrawn"), "{failure}");
        restore_backup(&cluster);
    }
}
