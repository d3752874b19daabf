//! Files that a release wrote must open in every later one.
//!
//! Each archive in `tests/fixtures` is the directory of a consortium that was stopped in an open
//! round. Never replace one: `scripts/create_format_fixture.py` adds that of a new release.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use serde_json::{Map, Value};
use zkpot_bank::Bank;
use zkpot_client::{Endpoint, RoundSelector, Session, StoredReceipt, verify_admission};
use zkpot_devnet::PortLease;
use zkpot_files::{FileFormat, list_directory};
use zkpot_ledger::{Configuration, ConfigurationChain, Round, Transaction, get_fault_limit};
use zkpot_secrets::{Keyring, SecretDirectory};
use zkpot_train::ModelFile;

use crate::cluster::{Workspace, wait_until};

pub struct Fixture {
    pub archive_name: &'static str,
    bank_config_path: &'static str,
    /// `{}` stands for the validator's index.
    validator_config_path: &'static str,
    /// The transactions that have a receipt in a state directory.
    saved_count: usize,
}

/// One validator of release 0.1.
pub const FORMAT_1: Fixture = Fixture {
    archive_name: "format-1.tar.gz",
    bank_config_path: "bank-0/bank.toml",
    validator_config_path: "validator-{}/validator.toml",
    saved_count: 4,
};

/// Four validators of release 0.2, with a curator and an agent.
pub const FORMAT_2: Fixture = Fixture {
    archive_name: "format-2.tar.gz",
    bank_config_path: "bank-0.toml",
    validator_config_path: "validator-{}.toml",
    saved_count: 21,
};

/// The same consortium of release 0.3. Validator 0 has pruned its log, 1 has too but keeps every
/// proof, 2 has started from a state, and 3 has its whole log.
pub const FORMAT_3: Fixture =
    Fixture { archive_name: "format-3.tar.gz", saved_count: 21, ..FORMAT_2 };

/// The same consortium of release 0.4, whose log frames have tags.
pub const FORMAT_4: Fixture = Fixture { archive_name: "format-4.tar.gz", ..FORMAT_3 };

/// Release 0.5 adds a processor with two banks, relayed submissions, a registrar's edits and proposals.
pub const FORMAT_5: Fixture =
    Fixture { archive_name: "format-5.tar.gz", saved_count: 53, ..FORMAT_4 };

pub fn extract_archive(name: &str) -> Workspace {
    let workspace = Workspace::new();
    let status = Command::new("tar")
        .args(["--extract", "--gzip", "--no-same-owner", "--file"])
        .arg(format!("{}/tests/fixtures/{name}", env!("CARGO_MANIFEST_DIR")))
        .arg("--directory")
        .arg(workspace.get_path(""))
        .status();
    assert!(status.unwrap().success());
    workspace
}

/// Returns the old release's output of each command that needs no validator.
pub fn read_reports(workspace: &Workspace) -> Map<String, Value> {
    serde_json::from_slice(&fs::read(workspace.get_path("expected.json")).unwrap()).unwrap()
}

impl Fixture {
    fn check_offline_commands(&self) {
        let workspace = extract_archive(self.archive_name);
        let mut reports = read_reports(&workspace);
        let expected_receipt = reports.remove("receipt").unwrap();
        for (command, expected) in reports {
            assert_contains(&workspace.run_command(&command).unwrap(), &expected, &command);
        }
        // The stored receipt answers a resend, and the stored model still opens its commitment.
        let bank = format!("--config {}", self.bank_config_path);
        let resent = workspace.run_command(format!("submit {bank} --submission final.submission"));
        assert_eq!(resent.unwrap()["receipt"], expected_receipt);
        let command = format!("prove {bank} --model model-0 --round 1 --output new.submission");
        workspace.run_command(command).unwrap();
        let [old, new] = ["final.submission", "new.submission"].map(|name| {
            let transaction = Transaction::read_file(&workspace.get_path(name)).unwrap();
            transaction.get_header().get_submission().unwrap().commitment
        });
        assert_eq!(new, old);
    }

    /// Moves the validators to free ports, and returns each with the path of its configuration.
    pub fn configure_validators(
        &self,
        workspace: &Workspace,
        genesis: &Configuration,
    ) -> Vec<(Endpoint, String, [PortLease; 2])> {
        let mut validators = genesis.validators.clone();
        let mut configs = Vec::new();
        for (index, validator) in validators.iter_mut().enumerate() {
            let path = self.validator_config_path.replace("{}", &index.to_string());
            let text = fs::read_to_string(workspace.get_path(&path)).unwrap();
            let mut text = text.replace("api_access", "# api_access");
            let leases = [(); 2].map(|()| PortLease::acquire_any().unwrap());
            for (address, lease) in
                [&mut validator.peer_address, &mut validator.api_url].into_iter().zip(&leases)
            {
                let old_address = address.trim_start_matches("https://").to_owned();
                let new_address = format!("127.0.0.1:{}", lease.get_port());
                text = text.replace(&old_address, &new_address);
                *address = address.replace(&old_address, &new_address);
            }
            configs.push((path, text, leases));
        }
        let peers = String::from_iter(validators.iter().map(|validator| {
            let (key, address) = (validator.public_key, &validator.peer_address);
            format!("{{ public_key = '{key}', peer_address = '{address}' }},")
        }));
        let configured =
            validators.into_iter().zip(configs).map(|(validator, (path, text, leases))| {
                let additions = format!("api_access = 'public'\nbootstrap_peers = [{peers}]");
                workspace.write_text(&path, format!("{additions}\n{text}"));
                (Endpoint::new(validator, None), path, leases)
            });
        configured.collect()
    }

    /// Confirms `last_round` on f + 1 validators, because an extracted data directory is a copy (rule R8).
    pub fn confirm_ledger(
        &self,
        workspace: &Workspace,
        genesis: &Configuration,
        last_round: Round,
    ) {
        for index in 0..=get_fault_limit(genesis.validators.len()) {
            let path = self.validator_config_path.replace("{}", &index.to_string());
            workspace
                .run_command(format!("validator confirm --config {path} --last-round {last_round}"))
                .unwrap();
        }
    }

    /// Every validator must serve each saved transaction, also those of the interrupted round.
    fn check_validators(&self) {
        let workspace = extract_archive(self.archive_name);
        let genesis = Configuration::read_file(&workspace.get_path("genesis.zkc")).unwrap();
        let validators = self.configure_validators(&workspace, &genesis);
        self.confirm_ledger(&workspace, &genesis, 1);
        let start = |(_, path, _): &(_, String, _)| {
            workspace.spawn_command(format!("validator --config {path}"))
        };
        let _processes = Vec::from_iter(validators.iter().map(start));
        self.check_saved_transactions(&workspace, validators.iter().map(|(endpoint, ..)| endpoint));
    }

    pub fn check_saved_transactions<'a>(
        &self,
        workspace: &Workspace,
        endpoints: impl Iterator<Item = &'a Endpoint>,
    ) {
        // The bank's state directory has the configurations that follow the genesis.
        let session = Session::open(&workspace.get_path(self.bank_config_path)).unwrap();
        let chain = session.get_reader().get_chain();
        let transactions = list_saved_transactions(workspace.get_path(""), &chain);
        assert_eq!(transactions.len(), self.saved_count);

        let runtime = tokio::runtime::Runtime::new().unwrap();
        for endpoint in endpoints {
            for expected in &transactions {
                let (round, id) = (expected.get_header().round, expected.get_header().compute_id());
                let selector = RoundSelector::Number(round);
                let fetch_record =
                    || runtime.block_on(endpoint.fetch_record(selector, Duration::ZERO));
                wait_until("the validator serves the record", || fetch_record().is_ok());
                // A client stores only the newest members, so an audit checks the rewards after their edits.
                let record = match chain.has_exact_members(round) {
                    true => chain.verify_record(fetch_record().unwrap()),
                    false => {
                        chain.get_committee(round).unwrap().verify_record(fetch_record().unwrap())
                    }
                };
                let record = record.unwrap();
                assert!(record.record.find_entry_index(id).is_some(), "{id} of round {round}");
                let actual = runtime.block_on(endpoint.fetch_transaction(round, id)).unwrap();
                assert_eq!(&actual, expected);
                if let Some(submission) = expected.get_header().get_submission() {
                    let digest = submission.benchmark_digest;
                    let benchmark = runtime.block_on(endpoint.fetch_benchmark(digest)).unwrap();
                    assert_eq!(benchmark.get_digest(), digest.0);
                }
            }
        }
    }
}

/// Returns each transaction under `path` that has a receipt, after verifying that receipt.
fn list_saved_transactions(path: PathBuf, chain: &ConfigurationChain) -> Vec<Transaction> {
    if path.is_symlink() {
        Vec::new()
    } else if path.is_dir() {
        let entries = fs::read_dir(path).unwrap();
        entries.flat_map(|entry| list_saved_transactions(entry.unwrap().path(), chain)).collect()
    } else if path.extension().is_some_and(|extension| extension == "receipt") {
        let transaction = Transaction::read_file(&path.with_extension("transaction")).unwrap();
        let receipt = StoredReceipt::read_file(&path).unwrap();
        assert_eq!(verify_admission(chain, &receipt.0).unwrap(), transaction.get_header());
        vec![transaction]
    } else {
        Vec::new()
    }
}

/// A later release may add fields to any object.
pub fn assert_contains(actual: &Value, expected: &Value, context: &str) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => fields.iter().for_each(|(name, expected)| {
            assert_contains(&actual[name], expected, &format!("{context}: {name}"));
        }),
        (Value::Array(items), Value::Array(expected)) if items.len() == expected.len() => {
            items.iter().zip(expected).for_each(|(a, b)| assert_contains(a, b, context));
        }
        _ => assert_eq!(actual, expected, "{context}"),
    }
}

#[test]
fn offline_commands_read_the_files_of_format_1() {
    FORMAT_1.check_offline_commands();
}

#[test]
fn offline_commands_read_the_files_of_format_2() {
    FORMAT_2.check_offline_commands();
}

#[test]
fn offline_commands_read_the_files_of_format_3() {
    FORMAT_3.check_offline_commands();
}

#[test]
fn offline_commands_read_the_files_of_format_4() {
    FORMAT_4.check_offline_commands();
}

#[test]
fn offline_commands_read_the_files_of_format_5() {
    FORMAT_5.check_offline_commands();
}

#[test]
fn a_validator_continues_on_a_database_of_format_1() {
    FORMAT_1.check_validators();
}

#[test]
fn validators_continue_on_databases_of_format_2() {
    FORMAT_2.check_validators();
}

#[test]
fn encrypted_state_directories_of_formats_2_to_5_have_the_registered_model() {
    [FORMAT_2, FORMAT_3, FORMAT_4, FORMAT_5].iter().for_each(check_encrypted_model);
}

fn check_encrypted_model(fixture: &Fixture) {
    let workspace = extract_archive(fixture.archive_name);
    let keyring = Keyring::new(Some(workspace.get_path("passphrase")), false);
    let expected: ModelFile = keyring.read_file(&workspace.get_path("model-1")).unwrap();
    let path = workspace.get_path("bank-1/models");
    let mut names = fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().file_name());
    let name = names.find(|name| name != SecretDirectory::IDENTITY_FILE).unwrap();
    let actual = SecretDirectory::new(path, keyring).read_file::<ModelFile>(name.to_str().unwrap());
    assert_eq!(actual.unwrap().encode_file(), expected.encode_file());
}

#[test]
fn banks_find_their_files_in_a_shared_state_directory_of_formats_2_to_4() {
    [FORMAT_2, FORMAT_3, FORMAT_4].iter().for_each(check_shared_directory);
}

/// Merges the state directories of the three banks, and checks that their migration separates them again.
fn check_shared_directory(fixture: &Fixture) {
    let workspace = extract_archive(fixture.archive_name);
    let keyring = Keyring::new(Some(workspace.get_path("passphrase")), false);
    let mut merge = Command::new("cp");
    merge.args(["--archive", "bank-0/.", "bank-1/.", "bank-2/.", "shared"]);
    fs::create_dir(workspace.get_path("shared")).unwrap();
    assert!(merge.current_dir(workspace.get_path("")).status().unwrap().success());
    let read_transactions = |directory: &str| {
        let rounds = ["submissions", "registrations"]
            .map(|kind| list_directory(&workspace.get_path(directory).join(kind)).unwrap());
        let paths = rounds.iter().flatten().flat_map(|round| list_directory(round).unwrap());
        BTreeSet::from_iter(paths.map(|path| {
            (
                path.strip_prefix(workspace.get_path(directory)).unwrap().to_owned(),
                fs::read(path).unwrap(),
            )
        }))
    };
    let read_models = |directory: &str| {
        let models =
            SecretDirectory::new(workspace.get_path(directory).join("models"), keyring.clone());
        let mut paths = list_directory(models.get_path()).unwrap();
        paths.retain(|path| !path.ends_with(SecretDirectory::IDENTITY_FILE));
        let names = paths.iter().map(|path| path.file_name().unwrap().to_str().unwrap());
        BTreeSet::from_iter(
            names.map(|name| models.read_file::<ModelFile>(name).unwrap().encode_file()),
        )
    };
    for bank_id in 0..3 {
        let (old, new) = (format!("bank-{bank_id}"), format!("shared/banks/{bank_id}"));
        let config = fs::read_to_string(workspace.get_path(&format!("{old}.toml"))).unwrap();
        let lines = config.lines().filter(|line| !line.starts_with("state_directory"));
        workspace.write_text(
            "shared.toml",
            format!("state_directory = 'shared'\n{}", Vec::from_iter(lines).join("\n")),
        );
        let bank =
            Bank::open_with_keyring(&workspace.get_path("shared.toml"), keyring.clone()).unwrap();
        bank.reuse_sent_model(
            &keyring.read_file(&workspace.get_path(&format!("model-{bank_id}"))).unwrap(),
        )
        .unwrap();
        assert!(
            read_transactions(&new) == read_transactions(&old),
            "{}: {old}",
            fixture.archive_name
        );
        assert!(read_models(&new) == read_models(&old), "{}: {old}", fixture.archive_name);
    }
    assert!(read_transactions("shared").is_empty() && read_models("shared").is_empty());
}
