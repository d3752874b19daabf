//! Key and model files that are encrypted with a passphrase.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use zkpot_files::FileFormat;
use zkpot_ledger::SecretKey;
use zkpot_train::ModelFile;

use crate::cluster::{Cluster, Workspace, select_bank, wait_until};
use crate::governance::approve_change;
use crate::rolling::{list_events, write_files};

const PASSPHRASE: &str = "--passphrase-file passphrase";

/// Returns the files below `directory` that hold a plain key or model.
fn list_plain_secrets(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let magic_values = [SecretKey::MAGIC, ModelFile::MAGIC];
    let is_secret = |path: &Path| {
        let bytes = fs::read(path).unwrap();
        bytes.windows(8).any(|window| magic_values.iter().any(|magic| magic == window))
    };
    let list_secrets = |path: PathBuf| match path.is_dir() {
        true => list_plain_secrets(&path),
        false => Vec::from_iter(is_secret(&path).then_some(path)),
    };
    paths.filter(|path| !path.is_symlink()).flat_map(list_secrets).collect()
}

#[test]
fn encrypts_changes_the_passphrase_and_decrypts_in_place() {
    let workspace = Workspace::new();
    let (public_key, path) = (workspace.generate_key("target"), workspace.get_path("target"));
    let original = fs::read(&path).unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    symlink("target", workspace.get_path("key")).unwrap();
    workspace.write_secret("passphrase", "first\r\n");
    workspace.write_secret("zkpot-passphrase", "second");

    workspace.run_command(format!("encrypt key {PASSPHRASE}")).unwrap();
    assert!(list_plain_secrets(&workspace.get_path("")).is_empty());
    let change = format!("encrypt key {PASSPHRASE} --new-passphrase-file zkpot-passphrase");
    workspace.run_command(change).unwrap();
    assert_eq!(
        workspace.get_failure(format!("key show key {PASSPHRASE}")),
        "key: wrong passphrase"
    );
    for variable in [("CREDENTIALS_DIRECTORY", "."), ("ZKPOT_PASSPHRASE_FILE", "zkpot-passphrase")]
    {
        let report =
            workspace.spawn_with_environment("key show key", &[variable]).wait_for_result();
        assert_eq!(report.unwrap()["public_key"], public_key);
    }
    workspace.run_command("decrypt key --passphrase-file zkpot-passphrase").unwrap();
    assert_eq!(fs::read(&path).unwrap(), original);
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o640);
}

#[test]
fn changes_no_file_if_any_input_is_invalid() {
    let workspace = Workspace::with_generated_data();
    let original = fs::read(workspace.get_path("model-0")).unwrap();
    let assert_failure = |passphrase: &str, paths: &str, expected: &str| {
        workspace.write_secret("passphrase", passphrase);
        let message = workspace.get_failure(format!("encrypt model-0 {paths} {PASSPHRASE}"));
        assert!(message.contains(expected), "{message}");
        assert_eq!(fs::read(workspace.get_path("model-0")).unwrap(), original);
    };
    assert_failure("\n", "", "the passphrase is empty");
    assert_failure("a\nb", "", "expected one line");
    assert_failure("a", "public", "not a zkpot key or model file");
    fs::hard_link(workspace.get_path("model-1"), workspace.get_path("link")).unwrap();
    assert_failure("a", "model-1", "2 hard links");
}

#[test]
fn a_validator_an_operator_and_an_agent_use_encrypted_files() {
    let workspace = Workspace::with_generated_data();
    workspace.write_secret("passphrase", "first\n");
    let holdout = workspace.read_benchmark("holdout");
    let mut cluster = Cluster::start_with(workspace, 1, |consortium| {
        consortium.schedule_holdout(&holdout, 10_002, 10_000);
    });
    let bank = format!("{} {PASSPHRASE}", select_bank(0));
    // This copy is plain until the bank has a passphrase.
    cluster.run_command(format!("model register model-1 {}", select_bank(0))).unwrap();
    assert_eq!(list_plain_secrets(&cluster.get_path("bank-0/state")).len(), 1);
    approve_change(&cluster, "change", "[[edits]]\nremove_bank = { name = 'bank-2' }", 1);
    let keys = "validator-0/validator.key operator-0/operator.key bank-0/bank.key";
    cluster.run_command(format!("encrypt {keys} {PASSPHRASE}")).unwrap();
    let sign = "change sign change.draft --key operator-0/operator.key --output signed";
    cluster.run_command(format!("{sign} {PASSPHRASE}")).unwrap();
    let [signed, expected] = ["signed", "change"].map(|name| fs::read(cluster.get_path(name)));
    assert_eq!(signed.unwrap(), expected.unwrap());

    cluster.devnet.supervisor.kill_validators(&[0]).unwrap();
    let _validator = cluster
        .spawn_command(format!("validator --config validator-0/validator.toml {PASSPHRASE}"));
    let train = "model train holdout.csv --benchmark public --output bank-0/model";
    cluster.run_command(format!("{train} {PASSPHRASE}")).unwrap();
    let agent = cluster.spawn_command(format!("agent {bank} --model bank-0/model"));
    let wait_for_registrations = |expected: usize| {
        wait_until("the agent registers its model", || {
            let events = list_events(&agent, "registration");
            events.iter().filter(|event| event["outcome"] == "saved").count() >= expected
        });
    };
    wait_for_registrations(1);

    // The agent continues with its model until it has the passphrase of the new one.
    cluster.write_secret("second", "second");
    cluster.run_command("encrypt model-0 --passphrase-file second").unwrap();
    fs::rename(cluster.get_path("model-0"), cluster.get_path("bank-0/model")).unwrap();
    wait_until("the agent reports the passphrase", || {
        list_events(&agent, "error")
            .iter()
            .any(|event| event["message"] == "bank-0/model: wrong passphrase")
    });
    let count_submissions = || list_events(&agent, "submission").len();
    let submission_count = count_submissions();
    wait_until("the agent submits", || count_submissions() > submission_count);
    cluster.write_secret("passphrase", "second");
    wait_for_registrations(2);
    drop(agent);
    assert_eq!(list_plain_secrets(&cluster.get_path("bank-0")), [] as [PathBuf; 0]);

    cluster.write_secret("first", "first");
    let change_passphrase = |path: &str| {
        let options = "--passphrase-file first --new-passphrase-file second";
        cluster.run_command(format!("encrypt bank-0/{path} {options}")).unwrap();
    };
    change_passphrase("bank.key");
    let message = cluster.get_failure(format!("agent {bank} --model bank-0/model"));
    assert!(message.contains("identity.age: wrong passphrase"), "{message}");
    change_passphrase("state/models/identity.age");
    cluster.run_command(format!("model register bank-0/model {bank}")).unwrap();
    cluster.run_command(format!("submit {bank} --model bank-0/model")).unwrap();
}

#[test]
fn an_agent_submits_its_encrypted_copy_in_a_holdout_round() {
    let workspace = Workspace::with_generated_data();
    workspace.write_secret("passphrase", "first\n");
    fs::create_dir(workspace.get_path("incoming")).unwrap();
    write_files(&workspace, "rows", 0..1);
    workspace.run_command(format!("encrypt model-0 {PASSPHRASE}")).unwrap();
    let cluster = Cluster::start_with(workspace, 1, |consortium| consortium.appoint_curator());
    let bank = format!("{} {PASSPHRASE}", select_bank(0));
    cluster.run_command(format!("model register model-0 {bank}")).unwrap();
    assert!(list_plain_secrets(&cluster.get_path("bank-0/state")).is_empty());
    cluster.run_command(format!("encrypt curator/curator.key {PASSPHRASE}")).unwrap();
    let curator = cluster.spawn_command(format!(
        "curator --config curator/curator.toml --directory incoming --schema-from public {PASSPHRASE}"
    ));
    wait_until("the holdout is released", || !list_events(&curator, "released").is_empty());
    cluster.wait_until_open(list_events(&curator, "released")[0]["first_round"].as_u64().unwrap());
    // The holdout admits only the stored copy of model-0.
    let agent = cluster.spawn_command(format!("agent {bank} --model model-1"));
    wait_until("the agent's submission is saved", || {
        list_events(&agent, "submission").iter().any(|event| event["outcome"] == "saved")
    });
}

#[test]
fn a_passphrase_encrypts_an_earlier_copy_and_opens_it() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    let (bank, directory) = (select_bank(0), cluster.get_path("bank-0/state/models"));
    cluster.write_secret("passphrase", "first");
    cluster.run_command(format!("model register model-0 {bank}")).unwrap();
    let [copy] = &list_plain_secrets(&directory)[..] else { panic!("expected one plain copy") };
    let expected = fs::read(copy).unwrap();
    cluster.run_command(format!("encrypt model-0 {PASSPHRASE}")).unwrap();
    cluster.run_command(format!("prove {bank} --model model-0 --output out {PASSPHRASE}")).unwrap();
    assert_eq!(list_plain_secrets(&directory), [] as [PathBuf; 0]);
    cluster.run_command(format!("decrypt {} --output plain {PASSPHRASE}", copy.display())).unwrap();
    assert_eq!(fs::read(cluster.get_path("plain")).unwrap(), expected);
}

#[test]
fn model_evaluate_encrypts_the_stored_copies_once_it_has_needed_the_passphrase() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    cluster.write_secret("passphrase", "first");
    let bank = select_bank(0);
    cluster.run_command(format!("model register model-0 {bank}")).unwrap();
    assert_eq!(list_plain_secrets(&cluster.get_path("bank-0/state")).len(), 1);
    cluster.run_command(format!("encrypt model-0 {PASSPHRASE}")).unwrap();
    let command = format!("model evaluate model-0 --benchmark public {bank} {PASSPHRASE}");
    cluster.run_command(command).unwrap();
    assert_eq!(list_plain_secrets(&cluster.get_path("bank-0/state")), [] as [PathBuf; 0]);
}
