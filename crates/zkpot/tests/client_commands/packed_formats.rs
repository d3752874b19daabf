//! The data directories of earlier releases are packed, and their rounds then pass the same audit.
//! Those that a release has packed stay readable.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde_json::Value;
use zkpot_client::{Session, SubmitOptions, SubmitOutcome, Submitter};
use zkpot_devnet::testing::wait_for_value;
use zkpot_files::FileFormat;
use zkpot_ledger::{Body, Change, Edit, SecretKey, SignedChange, Transaction};
use zkpot_node::ValidatorConfig;

use crate::resumed_ledger::{RESUMED_ROUND, ResumedLedger, TIMEOUT};
use crate::stored_formats::{
    FORMAT_1, FORMAT_2, FORMAT_3, FORMAT_4, FORMAT_5, Fixture, assert_contains, read_reports,
};

async fn activate_rules_3(session: &Session, operator_keys: &[SecretKey]) {
    session.synchronize().await.unwrap();
    let (reader, sender) = (session.get_reader(), &operator_keys[0]);
    let parent = reader.get_configuration(RESUMED_ROUND);
    let edits = vec![Edit::SetRulesVersion(3)].into();
    let change = Change { parent_hash: parent.get_hash(), edits };
    let mut approvals = Vec::from_iter(operator_keys.iter().map(|key| change.create_approval(key)));
    approvals.sort();
    let body = Body::Change(Box::new(SignedChange { change, approvals }));
    let transaction =
        Transaction::sign(sender, parent.chain_id, RESUMED_ROUND, body, Default::default());
    let submitter = Submitter::new(reader.clone());
    let report = submitter.submit(sender, &transaction, &SubmitOptions::default()).await.unwrap();
    assert!(matches!(report.outcome, SubmitOutcome::Saved(_)), "{:?}", report.outcome);
}

/// Returns the number of benchmarks, and whether the start of the log has been freed.
fn inspect_directory(path: &Path) -> (usize, bool) {
    let entries = fs::read_dir(path.join("benchmarks")).unwrap();
    let benchmark_count = entries.filter(|entry| entry.as_ref().unwrap().path().is_file()).count();
    let log = fs::metadata(path.join("log/000000.log")).unwrap();
    (benchmark_count, log.blocks() * 512 < log.len() / 2)
}

/// Deletes all that validators 1 and 2 have of the pruned rounds, and the index of validator 2, so that
/// it does not even know that it has pruned. Returns the paths that a repair must restore.
fn delete_pruned_files(configs: &[ValidatorConfig]) -> Vec<PathBuf> {
    let [_, first, second, ..] = configs else { return Vec::new() };
    let list_files = |path: PathBuf| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let paths = Vec::from_iter(
        list_files(first.data_directory.join("packs"))
            .chain(list_files(second.data_directory.join("packs")))
            .chain([second.data_directory.join("index.redb")]),
    );
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    // A transition that is repaired stays in the log until the next period is pruned.
    let is_transition = |path: &PathBuf| path.to_string_lossy().contains("transition");
    paths.into_iter().filter(|path| !is_transition(path)).collect()
}

/// `expected_counts` are those of the audited proofs, and of the holdouts that pruning deletes.
fn check_packing(
    fixture: &Fixture,
    auditor_key_path: &str,
    operator_key_paths: &[&str],
    expected_counts: (u64, usize),
) {
    let ledger = ResumedLedger::new(fixture, |text| {
        format!("log_retention_seconds = 0\nscrub_interval_seconds = 5\n{text}")
    });
    let ResumedLedger { workspace, runtime, genesis, endpoints, configs, .. } = &ledger;
    let run_audit = |name| {
        let path = ledger.write_client_config(name, auditor_key_path);
        let command = format!("audit --config {path} --last-round {}", RESUMED_ROUND - 1);
        let report = workspace.run_command(command).unwrap();
        let fields = ["result", "record_hash", "proof_count", "transaction_count", "total_rewards"];
        Value::from_iter(fields.map(|field| (field, report[field].clone())))
    };

    fixture.confirm_ledger(workspace, genesis, 1);
    let nodes = ledger.start_nodes();
    ledger.wait_for_round(RESUMED_ROUND - 1);
    let expected_audit = run_audit("first-auditor");
    assert_eq!(expected_audit["result"], "passed");
    assert_eq!(expected_audit["proof_count"], expected_counts.0);
    let (benchmark_count, is_freed) = inspect_directory(&configs[0].data_directory);
    assert!(!is_freed);

    let path = ledger.write_client_config("upgrader", operator_key_paths[0]);
    let read_key = |path: &&str| SecretKey::read_file(&workspace.get_path(path)).unwrap();
    let operator_keys = Vec::from_iter(operator_key_paths.iter().map(read_key));
    let session = Session::open(&workspace.get_path(&path)).unwrap();
    runtime.block_on(activate_rules_3(&session, &operator_keys));
    let last_round = *genesis.get_periods().get_rounds(0).end();
    ledger.start_clock(last_round + 3);
    for config in configs {
        let expected = (benchmark_count - expected_counts.1, true);
        let is_pruned = || (inspect_directory(&config.data_directory) == expected).then_some(());
        wait_for_value("the log and the holdouts are freed", TIMEOUT, is_pruned);
    }

    // The index is rebuilt from what remains of the log.
    nodes.into_iter().for_each(|node| node.stop().unwrap());
    fs::remove_file(configs[0].data_directory.join("index.redb")).unwrap();
    let deleted_files = delete_pruned_files(configs);
    let _nodes = ledger.start_nodes();
    ledger.wait_for_round(last_round + 2);
    let is_repaired = || deleted_files.iter().all(|path| path.exists()).then_some(());
    wait_for_value("the deleted files are repaired", TIMEOUT, is_repaired);
    if let Some(config) = configs.get(1) {
        let path = config.data_directory.join(format!("benchmarks/{}", genesis.schedule[0].digest));
        let expected = fs::read(&path).unwrap();
        fs::write(&path, &expected[1..]).unwrap();
        let is_repaired = || fs::read(&path).ok().filter(|actual| *actual == expected);
        wait_for_value(
            "the public benchmark of the pruned rounds is repaired",
            TIMEOUT,
            is_repaired,
        );
    }
    assert_eq!(run_audit("second-auditor"), expected_audit);
    fixture.check_saved_transactions(workspace, endpoints.iter());
}

#[test]
fn a_directory_of_format_1_is_packed_and_passes_an_audit() {
    check_packing(&FORMAT_1, "auditor/auditor.key", &["operator-0/operator.key"], (2, 0));
}

#[test]
fn directories_of_format_2_are_packed_and_pass_an_audit() {
    let operator_key_paths = ["operator-0.key", "operator-1.key", "operator-2.key"];
    // Later rounds may still use the scheduled holdout and the last rolling one.
    check_packing(&FORMAT_2, "auditor.key", &operator_key_paths, (15, 1));
}

/// The archive's validators have packed rounds 1 to 6, and reported round 7. With the default settings,
/// they prune no further round and adopt no further state.
pub fn resume_packed_ledger(fixture: &Fixture) -> ResumedLedger {
    let ledger = ResumedLedger::new(fixture, |text| {
        text.replace("log_retention", "# log_retention").replace("parameters.", "# parameters.")
    });
    fixture.confirm_ledger(&ledger.workspace, &ledger.genesis, 7);
    ledger
}

fn read_modification_times(directory: PathBuf) -> BTreeMap<PathBuf, SystemTime> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.path(), entry.metadata().unwrap().modified().unwrap())).collect()
}

#[test]
fn directories_of_format_3_serve_every_round_and_none_of_their_packs_or_states_is_replaced() {
    check_packed_directories(&FORMAT_3);
}

#[test]
fn directories_of_format_4_serve_every_round_and_none_of_their_packs_or_states_is_replaced() {
    check_packed_directories(&FORMAT_4);
}

#[test]
fn directories_of_format_5_serve_every_round_and_none_of_their_packs_or_states_is_replaced() {
    check_packed_directories(&FORMAT_5);
}

/// A file that a release cannot read would be replaced, and every read would still succeed.
fn check_packed_directories(fixture: &Fixture) {
    let ledger = resume_packed_ledger(fixture);
    let ResumedLedger { workspace, runtime, endpoints, configs, .. } = &ledger;
    let directories = configs
        .iter()
        .flat_map(|config| ["packs", "states"].map(|name| config.data_directory.join(name)));
    let mut expected_times = BTreeMap::from_iter(directories.flat_map(read_modification_times));
    let exported_times = read_modification_times(workspace.get_path("interrupted-export"));
    let first_round_path = workspace.get_path("interrupted-export/round-1.zkr");
    expected_times.insert(first_round_path.clone(), exported_times[&first_round_path]);

    let _nodes = ledger.start_nodes();
    ledger.wait_for_round(RESUMED_ROUND - 1);
    fixture.check_saved_transactions(workspace, endpoints.iter());
    for (index, endpoint) in endpoints.iter().enumerate() {
        for round in [2, 4, 6] {
            assert_eq!(runtime.block_on(endpoint.fetch_state(round)).unwrap().get_round(), round);
        }
        let metrics = runtime.block_on(endpoint.fetch_metrics()).unwrap();
        let is_zero = |name| metrics.contains(&format!("\nzkpot_{name}_total 0\n"));
        for name in ["storage_read_errors", "repairs", "invalid_history_replies", "adopted_states"]
        {
            assert!(is_zero(name), "{name} of validator {index}");
        }
        assert!(index > 0 || !is_zero("reconstructions"), "validator 0 has only its shards");
    }

    let auditor = format!("--config {}", ledger.write_client_config("auditor", "auditor.key"));
    let command = format!("ledger export {auditor} --last-round 7 --output interrupted-export");
    workspace.run_command(command).unwrap();
    let expected = &read_reports(workspace)[&format!("audit {auditor} --export export")];
    for source in ["--last-round 7", "--export interrupted-export"] {
        let actual = workspace.run_command(format!("audit {auditor} {source}")).unwrap();
        assert_contains(&actual, expected, source);
    }
    for (path, expected) in expected_times {
        assert_eq!(fs::metadata(&path).unwrap().modified().unwrap(), expected, "{path:?}");
    }
}

#[test]
fn the_deleted_packs_shards_and_states_of_format_3_are_written_again_with_the_same_bytes() {
    check_rewritten_files(&FORMAT_3);
}

#[test]
fn the_deleted_packs_shards_and_states_of_format_5_are_written_again_with_the_same_bytes() {
    check_rewritten_files(&FORMAT_5);
}

/// Validators of different releases must compute the same shards.
fn check_rewritten_files(fixture: &Fixture) {
    let ledger = resume_packed_ledger(fixture);
    let directories = ["packs", "states"].map(|name| ledger.configs[3].data_directory.join(name));
    let files = directories.into_iter().flat_map(read_modification_times);
    let expected_files = Vec::from_iter(files.map(|(path, _)| (fs::read(&path).unwrap(), path)));
    assert_eq!(expected_files.len(), 9, "three files for each period");
    expected_files.iter().for_each(|(_, path)| fs::remove_file(path).unwrap());
    let _nodes = ledger.start_nodes();
    for (expected, path) in expected_files {
        let actual = wait_for_value("the file is written", TIMEOUT, || fs::read(&path).ok());
        assert!(actual == expected, "{path:?}");
    }
}
