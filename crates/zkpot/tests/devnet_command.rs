//! `zkpot devnet`, with real validator processes.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use zkpot_devnet::{ApiScheme, Consortium, Devnet, KeySource, Launcher, Layout, PortLease};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{Configuration, Metric};
use zkpot_model::Benchmark;
use zkpot_train::SyntheticPopulation;

fn spawn_devnet(directory: &Path, options: &str) -> Child {
    Command::new(env!("CARGO_BIN_EXE_zkpot"))
        .args(["devnet", "--directory", "net"])
        .args(options.split(' '))
        .current_dir(directory)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap()
}

/// Sends SIGTERM, and asserts a successful exit.
fn stop_devnet(mut process: Child) {
    Command::new("sh").args(["-c", &format!("kill {}", process.id())]).status().unwrap();
    assert!(process.wait().unwrap().success());
}

/// Returns the process, and the first line of its output.
fn start_devnet(directory: &Path, options: &str) -> (Child, String) {
    let mut process = spawn_devnet(directory, options);
    let mut line = String::new();
    BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    (process, line)
}

#[test]
fn starts_stops_and_resumes_but_refuses_other_settings() {
    let directory = tempfile::tempdir().unwrap();
    let population = SyntheticPopulation::new(1, 4).unwrap();
    for (name, salt) in [("public", Benchmark::PUBLIC_SALT), ("holdout", [1; 32])] {
        let benchmark = population.generate_benchmark(0, 64, salt).unwrap();
        benchmark.write_file(&directory.path().join(name), IfExists::Fail).unwrap();
    }
    let options = "--benchmark public --holdout 3=holdout --validators 4 --banks 2";
    for options in [options, options, "--banks 2"] {
        let (process, line) = start_devnet(directory.path(), options);
        stop_devnet(process);
        assert!(line.starts_with("ready: 4 validators, 2 banks"), "{line}");
    }
    let (mut process, line) = start_devnet(directory.path(), "--json --banks 3");
    assert!(line.contains("--banks was 2"), "{line}");
    assert!(!process.wait().unwrap().success());
}

#[test]
fn uses_the_given_ports_and_metric() {
    let directory = tempfile::tempdir().unwrap();
    let population = SyntheticPopulation::new(1, 4).unwrap();
    let benchmark = population.generate_benchmark(0, 64, Benchmark::PUBLIC_SALT).unwrap();
    benchmark.write_file(&directory.path().join("public"), IfExists::Fail).unwrap();
    // These ports are below the range from which other devnets select.
    let is_free = |port| PortLease::acquire_port(port).is_ok();
    let port = (9200..9900).find(|port| (*port..port + 4).all(is_free)).unwrap();
    let start_with_options = |options: &str| {
        start_devnet(
            directory.path(),
            &format!("--benchmark public --validators 2 --banks 2 {options}"),
        )
    };
    let assert_refusal = |options: &str, expected: &str| {
        let (mut process, line) = start_with_options(&format!("--json {options}"));
        assert!(line.contains(expected), "{line}");
        assert!(!process.wait().unwrap().success());
    };
    assert_refusal("--first-port 65535", "the first port is too high");
    for _ in 0..2 {
        let (process, line) = start_with_options(&format!("--metric f1 --first-port {port}"));
        stop_devnet(process);
        assert!(line.starts_with("ready"), "{line}");
    }
    let genesis = Configuration::read_file(&directory.path().join("net/genesis.zkc")).unwrap();
    assert_eq!(genesis.reward_rule.metric, Metric::F1);
    assert_eq!(genesis.validators[1].api_url, format!("http://127.0.0.1:{}", port + 2));
    assert_eq!(genesis.validators[1].peer_address, format!("127.0.0.1:{}", port + 3));
    assert_refusal("--metric mcc", "--metric was f1");
    assert_refusal("--first-port 9000", "--first-port differs");
}

#[test]
fn resumes_days_after_a_stop_in_its_first_round() {
    let directory = tempfile::tempdir().unwrap();
    let population = SyntheticPopulation::new(1, 4).unwrap();
    let benchmark = Arc::new(population.generate_benchmark(0, 64, Benchmark::PUBLIC_SALT).unwrap());
    let day = Duration::from_secs(86_400);
    let mut consortium = Consortium::generate(KeySource::Seed(1), 1, 2, day, benchmark);
    consortium.settings.timing.start_time_ms -= 2 * day.as_millis() as u64 + 60_000;
    let (layout, launcher) = (Layout::new(directory.path().join("net")), Launcher::new("unused"));
    drop(Devnet::create(layout, &consortium, ApiScheme::Http, launcher).unwrap());

    let (process, line) = start_devnet(directory.path(), "--banks 2");
    assert!(line.starts_with("ready: 1 validators, 2 banks"), "{line}");
    stop_devnet(process);
}

#[test]
fn a_copy_names_the_command_that_lets_it_resume() {
    let directory = tempfile::tempdir().unwrap();
    let population = SyntheticPopulation::new(1, 4).unwrap();
    let benchmark = population.generate_benchmark(0, 64, Benchmark::PUBLIC_SALT).unwrap();
    benchmark.write_file(&directory.path().join("public"), IfExists::Fail).unwrap();
    let options = "--benchmark public --validators 2 --banks 1";
    stop_devnet(start_devnet(directory.path(), options).0);
    let spawn_script = |script| {
        let mut command = Command::new("sh");
        command.args(["-ec", script, env!("CARGO_BIN_EXE_zkpot")]).current_dir(directory.path());
        command.stdout(Stdio::piped()).spawn().unwrap()
    };

    let mut process =
        spawn_script(r#"mv net old; cp -a old net; exec "$0" devnet --directory net 2>&1"#);
    let mut line = String::new();
    BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    stop_devnet(process);
    assert!(line.starts_with("waiting: ") && line.contains("zkpot validator confirm"), "{line}");

    let script = r#"for path in net/validator-*/validator.toml; do
        "$0" validator confirm --config $path --last-round 0
    done"#;
    assert!(spawn_script(script).wait().unwrap().success());
    let (process, line) = start_devnet(directory.path(), options);
    stop_devnet(process);
    assert!(line.starts_with("ready: 2 validators"), "{line}");
}

#[test]
fn resumes_after_a_signal_during_the_creation() {
    let directory = tempfile::tempdir().unwrap();
    let population = SyntheticPopulation::new(1, 4).unwrap();
    let benchmark = population.generate_benchmark(0, 64, Benchmark::PUBLIC_SALT).unwrap();
    benchmark.write_file(&directory.path().join("public"), IfExists::Fail).unwrap();
    let options = "--benchmark public --validators 1 --banks 200";
    let mut process = spawn_devnet(directory.path(), options);
    while !directory.path().join("net/validator-0/validator.key").exists() {
        assert_eq!(process.try_wait().unwrap(), None);
        std::thread::sleep(Duration::from_millis(1));
    }
    stop_devnet(process);

    let (process, line) = start_devnet(directory.path(), options);
    stop_devnet(process);
    assert!(line.starts_with("ready: 1 validators, 200 banks"), "{line}");
}

#[test]
fn resumes_after_the_removal_of_a_validator() {
    let directory = tempfile::tempdir().unwrap();
    let population = SyntheticPopulation::new(1, 4).unwrap();
    let benchmark = population.generate_benchmark(0, 64, Benchmark::PUBLIC_SALT).unwrap();
    benchmark.write_file(&directory.path().join("public"), IfExists::Fail).unwrap();
    let options = "--benchmark public --validators 2 --banks 1 --round-seconds 2";
    let (process, _) = start_devnet(directory.path(), options);
    let script = r#"config='--config net/operator-1/operator.toml'
        echo 'edits = [{ remove_validator.name = "validator-0" }]' >edits.toml
        "$0" change propose edits.toml $config --output draft
        "$0" change sign draft --key net/operator-0/operator.key --output signed
        "$0" change sign signed --key net/operator-1/operator.key --output approved
        round=$("$0" change submit approved $config --wait | sed -n 's/.*active from round //p')
        "$0" ledger show $config --round $round --wait"#;
    let mut command = Command::new("sh");
    command.args(["-ec", script, env!("CARGO_BIN_EXE_zkpot")]).current_dir(directory.path());
    let output = command.output().unwrap();
    stop_devnet(process);
    assert!(output.status.success(), "{output:?}");

    let (process, line) = start_devnet(directory.path(), options);
    stop_devnet(process);
    assert!(line.starts_with("ready"), "{line}");
}
