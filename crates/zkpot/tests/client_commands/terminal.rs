//! Passphrase prompts, and files of the `age` command, which reads passphrases only from a terminal.
//! `.ci/checks/keys.sh` runs these tests.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Command, Stdio};

use crate::cluster::{PROGRAM, Workspace};

/// Runs `command` on a pseudo-terminal, and answers its prompts. Returns the rest of its output as
/// `Ok` or `Err` by the exit status.
pub fn run_on_terminal(
    workspace: &Workspace,
    command: &str,
    answers: &[&str],
) -> Result<String, String> {
    let mut process = Command::new("script")
        .args(["--quiet", "--return", "--command", command, "/dev/null"])
        .current_dir(workspace.get_path(""))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let (mut input, mut text) = (process.stdin.take().unwrap(), String::new());
    let mut output = BufReader::new(process.stdout.take().unwrap());
    for answer in answers {
        output.read_until(b':', &mut Vec::new()).unwrap();
        input.write_all(format!("{answer}\n").as_bytes()).unwrap();
    }
    output.read_to_string(&mut text).unwrap();
    if process.wait().unwrap().success() { Ok(text) } else { Err(text) }
}

#[test]
#[ignore = "needs age and script"]
fn age_decrypts_a_key_with_a_prompted_passphrase() {
    let workspace = Workspace::new();
    let generate = format!("{PROGRAM} key generate --encrypt --output key");
    let output = run_on_terminal(&workspace, &generate, &["pässword 1", "other"]).unwrap_err();
    assert!(output.contains("differ") && !workspace.get_path("key").exists(), "{output}");
    let output = run_on_terminal(&workspace, &generate, &["pässword 1"; 2]).unwrap();
    let change = format!("{PROGRAM} encrypt key");
    run_on_terminal(&workspace, &change, &["pässword 1", "pässword 2", "pässword 2"]).unwrap();
    let decrypt = "umask 077; age --decrypt --output plain key";
    run_on_terminal(&workspace, decrypt, &["pässword 2"]).unwrap();
    let report = workspace.run_command("key show plain").unwrap();
    assert!(output.contains(report["public_key"].as_str().unwrap()), "{output}");
}

#[test]
#[ignore = "needs age and script"]
fn reads_a_binary_or_armored_file_of_age() {
    let workspace = Workspace::with_generated_data();
    let expected = fs::read(workspace.get_path("model-0")).unwrap();
    for (name, option) in [("binary", ""), ("armored", "--armor")] {
        let encrypt = format!("age --passphrase {option} --output {name} model-0");
        run_on_terminal(&workspace, &encrypt, &["secret"; 2]).unwrap();
        run_on_terminal(&workspace, &format!("{PROGRAM} decrypt {name}"), &["secret"]).unwrap();
        assert_eq!(fs::read(workspace.get_path(name)).unwrap(), expected);
    }
}

#[test]
#[ignore = "needs setsid"]
fn names_the_sources_of_a_passphrase_without_a_terminal() {
    let workspace = Workspace::new();
    workspace.write_secret("passphrase", "secret");
    workspace.run_command("key generate --output key --passphrase-file passphrase").unwrap();
    let mut command = Command::new("setsid");
    command.args(["--wait", PROGRAM, "key", "show"]).arg(workspace.get_path("key"));
    let message = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(message.contains("supply its passphrase with --passphrase-file"), "{message}");
}
