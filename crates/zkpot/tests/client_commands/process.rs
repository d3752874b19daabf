//! How the process ends: usage errors, signals and resource limits.

mod file_system_faults;

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use zkpot_files::{FileFormat, IfExists};
use zkpot_model::Benchmark;
use zkpot_train::SyntheticPopulation;

use crate::cluster::{AUDITOR, Cluster, PROGRAM, Workspace, select_bank, wait_until};

/// Returns `zkpot` with whitespace-separated `arguments`, which runs after the shell's `setup`.
fn build_command(workspace: &Workspace, setup: &str, arguments: &str) -> Command {
    let mut command = Command::new("sh");
    command.args(["-c", &format!("{setup}; exec \"$0\" {arguments}"), PROGRAM]);
    command.current_dir(workspace.get_path("")).stdout(Stdio::piped()).stderr(Stdio::null());
    command
}

fn read_process_file(process: &Child, name: &str, prefix: &str) -> String {
    let text = fs::read_to_string(format!("/proc/{}/{name}", process.id())).unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(prefix)).unwrap();
    value.split_whitespace().next().unwrap().to_owned()
}

#[test]
fn prints_a_usage_error_as_json_with_status_2() {
    for arguments in ["--json submit", "status --json", "--json no-such-command", "--json"] {
        let output = Command::new(PROGRAM).args(arguments.split(' ')).output().unwrap();
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(report["error"].is_string(), "{arguments}: {report}");
        assert_eq!(output.status.code(), Some(2));
    }
    let message = Workspace::new().get_failure("ledger");
    assert!(message.contains("subcommand"), "{message}");
    let output = Command::new(PROGRAM).args(["--json", "--help"]).output().unwrap();
    assert!(output.status.success() && !output.stdout.contains(&b'{'));
}

#[test]
fn refuses_a_secret_key_that_every_user_can_read() {
    let workspace = Workspace::new();
    workspace.generate_key("bank.key");
    let set_mode = |mode| {
        fs::set_permissions(workspace.get_path("bank.key"), fs::Permissions::from_mode(mode))
    };
    set_mode(0o644).unwrap();
    assert!(workspace.get_failure("key show bank.key").contains("mode 0644"));
    set_mode(0o640).unwrap();
    workspace.run_command("key show bank.key").unwrap();
}

#[test]
fn demo_removes_its_directory_on_sighup() {
    let workspace = Workspace::new();
    let count_entries = || fs::read_dir(workspace.get_path("")).unwrap().count();
    // The test runner itself may run under nohup.
    let mut command = Command::new("env");
    command.args(["--default-signal=HUP", PROGRAM, "demo", "--validators", "1", "--banks", "4"]);
    command.args(["--rows", "100"]).env("TMPDIR", workspace.get_path(""));
    let mut process = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut progress = BufReader::new(process.stderr.take().unwrap());
    progress.read_line(&mut String::new()).unwrap();
    assert_eq!(count_entries(), 1);
    // A closed terminal also fails every write.
    drop(progress);
    kill_process(Pid::from_child(&process), Signal::HUP).unwrap();
    assert!(!process.wait().unwrap().success());
    assert_eq!(count_entries(), 0);
}

#[test]
fn keeps_sighup_ignored_under_nohup_and_writes_no_core_dump() {
    let workspace = Workspace::with_generated_data();
    let setup = "trap '' HUP; ulimit -S -c $(ulimit -H -c)";
    let arguments = "devnet --directory net --benchmark public --validators 1 --banks 1";
    let mut process = build_command(&workspace, setup, arguments).spawn().unwrap();
    BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    let ignored_signals = read_process_file(&process, "status", "SigIgn:");
    let core_limit = read_process_file(&process, "limits", "Max core file size");
    kill_process(Pid::from_child(&process), Signal::TERM).unwrap();
    assert!(process.wait().unwrap().success());
    assert_eq!(u128::from_str_radix(&ignored_signals, 16).unwrap() & 1, 1, "SIGHUP is signal 1");
    assert_eq!(core_limit, "0");
}

#[test]
fn refuses_a_model_over_the_size_limit_or_the_memory_limit_before_proving() {
    let population = SyntheticPopulation::new(3, 2).unwrap();
    let benchmark = population.generate_benchmark(0, 200_000, Benchmark::PUBLIC_SALT).unwrap();
    let model = population.train_bank_model(0, &[128, 16], 0).unwrap();
    let create_workspace = || {
        let workspace = Workspace::new();
        benchmark.write_file(&workspace.get_path("public"), IfExists::Fail).unwrap();
        model.write_file(&workspace.get_path("model"), IfExists::Fail).unwrap();
        workspace
    };
    let cluster = Cluster::start_with(create_workspace(), 1, |consortium| {
        consortium.settings.model_limit = zkpot_ledger::ModelLimit::MaxHiddenUnits(128);
    });
    let bank = select_bank(0);

    let refused = cluster.run_command(format!("submit {bank} --model model")).unwrap_err();
    assert_eq!(
        (&refused["outcome"], &refused["error_code"], refused.get("submission_id")),
        (&"refused".into(), &"too_large".into(), None)
    );

    let agent = cluster.spawn_command(format!("agent {bank} --model model"));
    wait_until("the agent reports an event", || !agent.read_lines().is_empty());
    let event = &agent.read_lines()[0];
    assert_eq!((&event["event"], &event["message"]), (&"error".into(), &refused["message"]));

    let command = format!("prove {bank} --model model --output submission");
    let report = cluster.run_command(&command).unwrap_err().to_string();
    assert!(report.contains(refused["message"].as_str().unwrap()), "{report}");

    let cluster = Cluster::start_with(create_workspace(), 1, |_| {});
    for option in ["-v", "-d"] {
        let setup =
            format!("export MALLOC_ARENA_MAX=1 RAYON_NUM_THREADS=2; ulimit {option} 1000000");
        let output =
            build_command(&cluster, &setup, &format!("--json {command}")).output().unwrap();
        let message = String::from_utf8(output.stdout).unwrap();
        // The limit is 976 MiB, of which the process already uses some.
        let (_, suffix) = message.split_once("MiB of memory, but ").expect(&message);
        let available_mebibytes: u32 = suffix.split(' ').next().unwrap().parse().unwrap();
        assert!((500..976).contains(&available_mebibytes), "ulimit {option}: {message}");
    }
}

#[test]
fn a_full_disk_under_standard_error_fails_no_command() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    for command in ["submit --model model-0", "model register model-0"] {
        let arguments = format!("{command} {} 2>/dev/full", select_bank(0));
        let output = build_command(&cluster, "true", &arguments).output().unwrap();
        assert!(output.status.success(), "{command}: {output:?}");
    }
}

#[test]
fn an_audit_passes_with_a_warning_if_its_log_cannot_be_written() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |_| {});
    cluster.read_record(1);
    let run_audit = || {
        let arguments = format!("audit {AUDITOR}");
        let output =
            build_command(&cluster, "true", &arguments).stderr(Stdio::piped()).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    // Permissions would not stop root.
    let lock_path = cluster.get_path("auditor/state/audits.lock");
    fs::create_dir_all(&lock_path).unwrap();
    let warning = run_audit();
    assert!(warning.contains("for later audits") && warning.contains("audits.lock"), "{warning}");
    fs::remove_dir(lock_path).unwrap();
    assert!(!run_audit().contains("for later audits"));
}

#[test]
fn a_validator_with_a_blocked_standard_error_reports_rounds_and_stops() {
    struct KillOnDrop(Child);
    impl Drop for KillOnDrop {
        fn drop(&mut self) {
            let _ = self.0.kill().and_then(|()| self.0.wait());
        }
    }
    let cluster = Cluster::create_with(Workspace::with_generated_data(), 1, |_| {});
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[b'\n'; 4096]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let arguments = "validator --config validator-0/validator.toml --allow-late-start";
    let mut command = build_command(&cluster, "true", arguments);
    let mut validator = KillOnDrop(command.stderr(OwnedFd::from(writer)).spawn().unwrap());
    wait_until("round 1 is reported", || {
        cluster.run_command(format!("ledger show {} --round 1", select_bank(0))).is_ok()
    });
    kill_process(Pid::from_child(&validator.0), Signal::TERM).unwrap();
    wait_until("the validator exits", || validator.0.try_wait().unwrap().is_some());
    assert!(validator.0.wait().unwrap().success());
}
