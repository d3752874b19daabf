//! Files that a release wrote must open in every later one.
//!
//! `tests/fixtures/format-1.tar.gz` is the directory of a one-validator consortium that was killed
//! in an open round. Never replace it: a new format version adds an archive beside it.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use zkpot_client::{Endpoint, RoundSelector};
use zkpot_devnet::PortLease;
use zkpot_files::FileFormat;
use zkpot_ledger::{Configuration, ConfigurationChain, Ed25519, Transaction};

use crate::cluster::{AUDITOR, Cluster, Workspace, select_bank, wait_until};
use crate::governance::approve_change;

const ARCHIVE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1.tar.gz");
const EXPECTED_FILE: &str = "expected.json";
/// Commands that need no validator. Their output when the archive was made is in `expected.json`.
const OFFLINE_COMMANDS: [&str; 7] = [
    "genesis show genesis.zkc",
    "key show bank-0/bank.key",
    "model evaluate model-0 --benchmark public",
    "model evaluate model-1 --benchmark holdout",
    "verify final.submission --config bank-0/bank.toml",
    "change inspect change --config operator-0/operator.toml",
    "audit --config auditor/auditor.toml --export export",
];

fn run_tar(mode: &str, archive: &Path, workspace: &Workspace) {
    let mut command = Command::new("tar");
    command.args([mode, "--gzip", "--no-same-owner", "--file"]).arg(archive);
    assert!(
        command.arg("--directory").arg(workspace.get_path("")).arg(".").status().unwrap().success()
    );
}

fn extract_archive() -> (Workspace, Value) {
    let workspace = Workspace::new();
    run_tar("--extract", ARCHIVE.as_ref(), &workspace);
    let expected = serde_json::from_slice(&fs::read(workspace.get_path(EXPECTED_FILE)).unwrap());
    (workspace, expected.unwrap())
}

#[test]
fn offline_commands_read_the_files_of_format_1() {
    let (workspace, expected) = extract_archive();
    for command in OFFLINE_COMMANDS {
        let actual = workspace.run_command(command).unwrap();
        // A later release may add fields.
        for (field, expected_value) in expected[command].as_object().unwrap() {
            assert_eq!(&actual[field], expected_value, "field {field} of `{command}`");
        }
    }
    // The stored receipt answers a resend, and the stored model still opens its commitment.
    let bank = select_bank(0);
    let resent = workspace.run_command(format!("submit {bank} --submission final.submission"));
    assert_eq!(resent.unwrap()["receipt"], expected["receipt"]);
    let command = format!("prove {bank} --model model-0 --round 1 --output new.submission");
    workspace.run_command(command).unwrap();
    let [old, new] = ["final.submission", "new.submission"].map(|name| {
        let transaction = Transaction::read_file(&workspace.get_path(name)).unwrap();
        transaction.get_header().get_submission().unwrap().commitment
    });
    assert_eq!(new, old);
}

#[test]
fn a_validator_continues_on_a_database_of_format_1() {
    let (workspace, _) = extract_archive();
    let genesis = Configuration::read_file(&workspace.get_path("genesis.zkc")).unwrap();
    let mut validator = genesis.validators[0].clone();
    let mut config = fs::read_to_string(workspace.get_path("validator-0/validator.toml")).unwrap();
    let leases = [(); 2].map(|()| PortLease::acquire_any().unwrap());
    for (address, lease) in
        [&mut validator.peer_address, &mut validator.api_url].into_iter().zip(&leases)
    {
        let old_port = address[address.rfind(':').unwrap()..].to_owned();
        let new_port = format!(":{}", lease.get_port());
        (config, *address) =
            (config.replace(&old_port, &new_port), address.replace(&old_port, &new_port));
    }
    workspace.write_text("validator-0/validator.toml", config.replace("'members'", "'public'"));
    let _process = workspace.spawn_command("validator --config validator-0/validator.toml");

    let (endpoint, runtime) =
        (Endpoint::new(validator, None), tokio::runtime::Runtime::new().unwrap());
    let chain = ConfigurationChain::new(genesis.into(), &Ed25519);
    for name in ["final.submission", "open.submission"] {
        let expected = Transaction::read_file(&workspace.get_path(name)).unwrap();
        let (round, id) = (expected.get_header().round, expected.get_header().compute_id());
        let fetch_record = || {
            runtime.block_on(endpoint.fetch_record(RoundSelector::Number(round), Duration::ZERO))
        };
        wait_until("the validator serves the record", || fetch_record().is_ok());
        let record = chain.verify_record(fetch_record().unwrap()).unwrap();
        assert!(record.record.find_entry_index(id).is_some(), "{name}");
        assert_eq!(runtime.block_on(endpoint.fetch_transaction(round, id)).unwrap(), expected);
    }
}

/// Writes the archive for the current formats to `ZKPOT_FIXTURE_OUTPUT`, if that is set.
#[test]
#[ignore = "creates a fixture for a release with new formats"]
fn creates_an_archive_of_the_current_formats() {
    let mut cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |consortium| {
        consortium.settings.timing.round_duration_ms = 10_000;
    });
    let (bank, round) = (select_bank(0), cluster.get_open_round() + 1);
    approve_change(&cluster, "change", "[[edits]]\nset_max_hidden_units = 64", 1);
    for (name, round) in [("final", round), ("open", round + 1)] {
        let command =
            format!("prove {bank} --model model-0 --round {round} --output {name}.submission");
        cluster.run_command(command).unwrap();
    }
    cluster.wait_until_open(round);
    let submitted =
        cluster.run_command(format!("submit {bank} --submission final.submission")).unwrap();
    for command in [
        format!("model register model-1 {bank}"),
        "change submit change --config operator-0/operator.toml".to_owned(),
        format!("ledger show {AUDITOR} --round {round} --wait"),
        format!("ledger export {AUDITOR} --output export"),
        format!("submit {bank} --submission open.submission"),
    ] {
        cluster.run_command(command).unwrap();
    }
    cluster.devnet.supervisor.kill_validators(&[0]).unwrap();

    let mut expected = json!({ "receipt": submitted["receipt"] });
    for command in OFFLINE_COMMANDS {
        expected[command] = cluster.run_command(command).unwrap();
        expected[command].as_object_mut().unwrap().retain(|field, _| !field.ends_with("seconds"));
    }
    cluster.write_text(EXPECTED_FILE, format!("{expected:#}"));
    if let Some(path) = std::env::var_os("ZKPOT_FIXTURE_OUTPUT") {
        run_tar("--create", path.as_ref(), &cluster);
    }
}
