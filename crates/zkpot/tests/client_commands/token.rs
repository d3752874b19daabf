//! Operator and curator keys in SoftHSM2. `.ci/checks/keys.sh` runs these tests.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::cluster::{Cluster, PROGRAM, Process, Workspace, select_bank, wait_until};
use crate::rolling::{list_events, write_files};
use crate::terminal::run_on_terminal;

const MODULE: &str = "/usr/lib/softhsm/libsofthsm2.so";
const VARIABLE: (&str, &str) = ("SOFTHSM2_CONF", "softhsm.conf");
const IMPORT_CURATOR_KEY: &str =
    "softhsm2-util --import curator.pem --token zkpot --pin 123456 --label curator --id 02";

/// Creates the token `zkpot` with the PIN in the file `pin`, and a generated and an imported key.
/// The generated key has `CKA_ALWAYS_AUTHENTICATE`.
fn create_token(workspace: &Workspace) {
    fs::create_dir(workspace.get_path("tokens")).unwrap();
    workspace.write_text(VARIABLE.1, "directories.tokendir = tokens\n");
    workspace.write_secret("pin", "123456\n");
    workspace.generate_key("curator.key");
    workspace.run_command("key export-pem curator.key --output curator.pem").unwrap();
    run_script(
        workspace,
        "softhsm2-util --init-token --free --label zkpot --pin 123456 --so-pin 654321",
    );
    run_tool(
        workspace,
        "--keypairgen --key-type EC:edwards25519 --label operator --id 01 --always-auth",
    );
    run_script(workspace, IMPORT_CURATOR_KEY);
}

fn run_tool(workspace: &Workspace, arguments: &str) {
    let login = format!("--module {MODULE} --token-label zkpot --login --pin 123456");
    run_script(workspace, &format!("pkcs11-tool {login} {arguments}"));
}

fn run_script(workspace: &Workspace, script: &str) {
    let mut command = Command::new("sh");
    command.args(["-c", script]).current_dir(workspace.get_path("")).envs([VARIABLE]);
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

fn format_uri(object: &str) -> String {
    format!("pkcs11:token=zkpot;object={object}?module-path={MODULE}&pin-source=file:pin")
}

fn spawn_command(workspace: &Workspace, arguments: impl Into<String>) -> Process {
    workspace.spawn_with_environment(arguments, &[VARIABLE])
}

fn run_command(workspace: &Workspace, arguments: impl Into<String>) -> Result<Value, Value> {
    spawn_command(workspace, arguments).wait_for_result()
}

#[test]
#[ignore = "needs SoftHSM2"]
fn an_operator_appoints_a_curator_who_releases_holdouts() {
    let workspace = Workspace::with_generated_data();
    create_token(&workspace);
    let [operator_key, curator_key] = ["operator", "curator"].map(|name| {
        let uri = format_uri(name);
        workspace.write_text(
            &format!("{name}.toml"),
            format!("genesis = 'genesis.zkc'\nkey = '{uri}'\nstate_directory = '{name}-state'"),
        );
        let report = run_command(&workspace, format!("key show {uri}")).unwrap();
        report["public_key"].as_str().unwrap().to_owned()
    });
    // The validator serves only members, so each read also proves the key in a TLS handshake.
    let cluster = Cluster::start_with(workspace, 1, |consortium| {
        consortium.settings.validators[0].operator_key = operator_key.parse().unwrap();
        consortium.settings.timing.round_duration_ms = 2000;
    });
    let edit =
        format!("[[edits]]\nadd_curator = {{ name = 'desk', public_key = '{curator_key}' }}");
    cluster.write_text("edits.toml", edit);
    for arguments in [
        "change propose edits.toml --config operator.toml --output draft",
        &format!("change sign draft --key {} --output approved", format_uri("operator")),
        "change submit approved --config operator.toml --wait",
    ] {
        run_command(&cluster, arguments).unwrap();
    }

    fs::create_dir(cluster.get_path("incoming")).unwrap();
    let arguments = "curator --config curator.toml --directory incoming --schema-from public";
    let curator = spawn_command(&cluster, arguments);
    // The curator announces a file only for a bank that would be scored on it.
    let register_model = |index| {
        cluster.run_command(format!("model register model-{index} {}", select_bank(index))).unwrap()
    };
    register_model(0);
    write_files(&cluster, "rows", 0..1);
    wait_until("the holdout is released", || list_events(&curator, "released").len() == 1);

    run_tool(&cluster, "--delete-object --type privkey --id 02");
    run_tool(&cluster, "--delete-object --type pubkey --id 02");
    register_model(1);
    write_files(&cluster, "rows", 1..2);
    wait_until("the curator reports the token", || {
        list_events(&curator, "error").iter().any(|event| event.to_string().contains("PKCS #11"))
    });
    assert_eq!(list_events(&curator, "announced").len(), 1);
    run_script(&cluster, IMPORT_CURATOR_KEY);
    wait_until("the curator continues", || list_events(&curator, "announced").len() == 2);
}

#[test]
#[ignore = "needs SoftHSM2"]
fn takes_the_pin_from_each_source_and_names_each_failure() {
    let workspace = Workspace::new();
    create_token(&workspace);
    let uri = format_uri("operator");
    let expected = run_command(&workspace, format!("key show {uri}")).unwrap();
    let show_key = |old: &str, new: &str| {
        run_command(&workspace, format!("key show {}", uri.replace(old, new)))
    };
    assert_eq!(show_key("object=operator", "id=%01;type=private").unwrap(), expected);
    assert_eq!(show_key("pin-source=file:pin", "pin-value=123456").unwrap(), expected);
    let module_path = format!("module-path={MODULE}");
    assert_eq!(show_key(&module_path, "module-name=softhsm2").unwrap(), expected);
    let attributes = "library-manufacturer=SoftHSM;slot-manufacturer=SoftHSM%20project;\
                      library-description=Implementation%20of%20PKCS11";
    assert_eq!(show_key("token=zkpot", attributes).unwrap(), expected);
    let short_uri = uri.replace("&pin-source=file:pin", "");
    let command = format!("{}={} {PROGRAM} key show '{short_uri}'", VARIABLE.0, VARIABLE.1);
    let output = run_on_terminal(&workspace, &command, &["123456"]).unwrap();
    assert!(output.contains(expected["public_key"].as_str().unwrap()), "{output}");
    workspace.write_secret("zkpot-pin", "123456");
    let variables = [VARIABLE, ("CREDENTIALS_DIRECTORY", ".")];
    let mut process = workspace.spawn_with_environment(format!("key show {short_uri}"), &variables);
    assert_eq!(process.wait_for_result().unwrap(), expected);

    for (old, new, cause) in [
        ("pin-source=file:pin", "pin-value=999999", "wrong PIN"),
        ("token=zkpot", "token=other", "0 PKCS #11 tokens match the URI, expected 1"),
        ("token=zkpot", "library-version=1", "0 PKCS #11 tokens"),
        ("token=zkpot", "library-manufacturer=other", "0 PKCS #11 tokens"),
        ("token=zkpot", "slot-description=other", "0 PKCS #11 tokens"),
        ("token=zkpot", "library-version=x", "MAJOR[.MINOR]"),
        ("object=operator", "object=other", "0 Ed25519 private keys"),
        (";object=operator", "", "2 Ed25519 private keys"),
        ("libsofthsm2", "absent", "cannot load the PKCS #11 module"),
    ] {
        let message = show_key(old, new).unwrap_err().to_string();
        assert!(message.contains(cause) && !message.contains("999999"), "{message}");
    }
}

#[test]
#[ignore = "needs SoftHSM2"]
fn the_units_do_not_restart_a_service_whose_pin_file_is_wrong() {
    let workspace = Workspace::with_generated_data();
    create_token(&workspace);
    // The working directory has the right PIN.
    fs::create_dir(workspace.get_path("etc")).unwrap();
    workspace.write_secret("etc/pin", "999999");
    workspace
        .write_text("etc/client.toml", format!("genesis = 'g'\nkey = '{}'", format_uri("curator")));
    for (arguments, unit) in [
        ("agent --model model-0", include_str!("../../../../deploy/zkpot-agent.service")),
        (
            "curator --directory etc --schema-from public",
            include_str!("../../../../deploy/zkpot-curator.service"),
        ),
    ] {
        let status = unit.lines().find_map(|line| line.strip_prefix("RestartPreventExitStatus="));
        let command = format!("{PROGRAM} {arguments} --config etc/client.toml");
        run_script(&workspace, &format!("{command}; test $? = {}", status.unwrap()));
    }
}

#[test]
#[ignore = "needs SoftHSM2"]
fn a_command_exits_normally_while_the_token_still_signs_handshakes() {
    let workspace = Workspace::with_generated_data();
    create_token(&workspace);
    let uri = format_uri("curator");
    workspace.write_text("token.toml", format!("genesis = 'genesis.zkc'\nkey = '{uri}'"));
    let report = run_command(&workspace, format!("key show {uri}")).unwrap();
    let cluster = Cluster::start_with(workspace, 7, |consortium| {
        consortium.settings.banks[0].public_key =
            report["public_key"].as_str().unwrap().parse().ok();
        consortium.settings.timing.round_duration_ms = 3_600_000;
    });
    cluster.wait_until_open(1);
    for _ in 0..100 {
        run_command(&cluster, "submit --config token.toml --model model-0").unwrap();
    }
}
