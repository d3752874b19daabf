//! What format 5 adds is read as its release wrote it.
//!
//! Most of these files are caches or can be derived again, so a release that could not read them would
//! replace them, and pass the tests of `stored_formats` and `packed_formats`.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Map, Value};
use zkpot_api::AdmissionProof;
use zkpot_audit::ExportContents;
use zkpot_client::{Session, StoredReceipt};
use zkpot_files::{FileFormat, list_directory};
use zkpot_model::Benchmark;
use zkpot_proof::BenchmarkTable;

use crate::packed_formats::resume_packed_ledger;
use crate::resumed_ledger::RESUMED_ROUND;
use crate::stored_formats::{FORMAT_5, assert_contains, extract_archive};

fn list_files(path: &Path) -> Vec<PathBuf> {
    match path {
        _ if path.is_symlink() => Vec::new(),
        _ if path.is_dir() => {
            list_directory(path).unwrap().iter().flat_map(|child| list_files(child)).collect()
        }
        _ => vec![path.to_owned()],
    }
}

#[test]
fn the_archive_has_batch_receipts_and_state_files_of_version_2() {
    let workspace = extract_archive(FORMAT_5.archive_name);
    let count_batch_receipts = |directory| {
        let mut paths = list_files(&workspace.get_path(directory));
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "receipt"));
        let receipts = paths.iter().map(|path| StoredReceipt::read_file(path).unwrap().0);
        receipts.filter(|receipt| matches!(receipt, AdmissionProof::BatchReceipt(_))).count()
    };
    assert!(count_batch_receipts("bank-0") >= 2, "the relayed submissions");
    assert!(count_batch_receipts("hosted") >= 16, "two banks in eight rounds");
    let state = fs::read(workspace.get_path("validator-3/states/4")).unwrap();
    assert_eq!(state[..12], *b"ZKPOTEOP\x02\0\0\0");
}

#[test]
fn an_export_lists_its_benchmarks() {
    let workspace = extract_archive(FORMAT_5.archive_name);
    let contents = ExportContents::read_file(&workspace.get_path("export/contents.zki")).unwrap();
    let mut paths = list_files(&workspace.get_path("export"));
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "zkb"));
    let expected = paths.iter().map(|path| Benchmark::read_file(path).unwrap().get_digest());
    let actual = contents.benchmark_digests.iter().map(|digest| digest.0);
    assert_eq!(BTreeSet::from_iter(actual), BTreeSet::from_iter(expected));
}

#[test]
fn every_table_matches_its_benchmark() {
    let workspace = extract_archive(FORMAT_5.archive_name);
    let check_table = |benchmark_path: PathBuf, kind: &str, path: &Path| {
        let benchmark = Benchmark::read_file(&benchmark_path).unwrap();
        let bytes = fs::read(path).unwrap();
        BenchmarkTable::decode(&benchmark, kind.parse().unwrap(), &bytes).unwrap();
    };
    let directory = workspace.get_path("validator-3/benchmarks");
    let validator_paths = list_files(&directory.join("tables"));
    for path in &validator_paths {
        let digest = path.parent().unwrap().file_name().unwrap();
        check_table(directory.join(digest), path.file_name().unwrap().to_str().unwrap(), path);
    }
    let bank_paths = list_files(&workspace.get_path("processor/tables"));
    for path in &bank_paths {
        let benchmark_path = directory.join(path.file_stem().unwrap());
        check_table(benchmark_path, path.extension().unwrap().to_str().unwrap(), path);
    }
    assert!(validator_paths.len() >= 9 && !bank_paths.is_empty());
}

#[test]
fn a_processor_knows_its_members_without_a_validator() {
    let workspace = extract_archive(FORMAT_5.archive_name);
    let session = Session::open(&workspace.get_path("processor.toml")).unwrap();
    let configuration = session.get_reader().get_configuration(RESUMED_ROUND);
    assert_eq!(session.get_genesis().banks.len(), 5);
    assert!(configuration.banks.len() >= 7, "the registrar has added two banks in round 1");
}

#[test]
fn validators_serve_the_same_records_and_timelines_and_complete_the_open_edits() {
    let ledger = resume_packed_ledger(&FORMAT_5);
    let workspace = &ledger.workspace;
    let _nodes = ledger.start_nodes();
    ledger.wait_for_round(RESUMED_ROUND - 1);
    let auditor = format!("--config {}", ledger.write_client_config("auditor", "auditor.key"));
    // A new client has none of the past rounds' members, so the validators supply them.
    fs::remove_dir_all(workspace.get_path("auditor")).unwrap();
    let bytes = fs::read(workspace.get_path("expected-online.json")).unwrap();
    for (command, expected) in serde_json::from_slice::<Map<String, Value>>(&bytes).unwrap() {
        assert_contains(&workspace.run_command(&command).unwrap(), &expected, &command);
    }

    // The interrupted round has added bank 8, and a second approval of the open proposal.
    let members = workspace.run_command(format!("member list {auditor}")).unwrap();
    let banks = members["banks"].as_array().unwrap();
    assert_eq!(banks.len(), 9);
    let new_key = workspace.run_command("key show new-bank-5.key").unwrap();
    let find_bank = |name: &str| banks.iter().find(|bank| bank["name"] == name).unwrap();
    assert_eq!(find_bank("bank-5")["public_key"], new_key["public_key"]);
    assert_eq!(find_bank("bank-6")["status"], "frozen");
    let report = workspace.run_command(format!("change list {auditor}")).unwrap();
    let [proposal] = &report["proposals"].as_array().unwrap()[..] else { panic!("{report}") };
    let approvers =
        BTreeSet::from_iter(proposal["approvals"].as_array().unwrap().iter().map(Value::to_string));
    assert_eq!(approvers.len(), 2, "{proposal}");
}
