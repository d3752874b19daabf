//! Directories, ports and process lifetimes, with a shell script in place of the validator.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs};

use zkpot_devnet::testing::wait_for_value;
use zkpot_devnet::{
    ApiScheme, Consortium, Devnet, DevnetError, KeySource, Launcher, Layout, PortLease,
};
use zkpot_model::{Benchmark, FeatureColumn, FeatureSchema};

const TIMEOUT: Duration = Duration::from_secs(60);
const DIRECTORY_VARIABLE: &str = "ZKPOT_TEST_PARENT_DIRECTORY";
const IDLE_SCRIPT: &str = "trap '' HUP; exec sleep 600";

fn create_launcher(script: &str) -> Launcher {
    Launcher { program: "/bin/sh".into(), arguments: vec!["-c".into(), script.into()] }
}

fn create_devnet(directory: &Path, script: &str) -> Result<Devnet, DevnetError> {
    let column = FeatureColumn::new_linear("amount", 0.0, 1.0);
    let schema = FeatureSchema::new(vec![column], "is_fraud".into()).unwrap();
    let benchmark =
        Benchmark::new(schema, Benchmark::PUBLIC_SALT, vec![0, 1], vec![false, true]).unwrap();
    let consortium = Consortium::generate(KeySource::Random, 4, 2, TIMEOUT, Arc::new(benchmark));
    Devnet::create(Layout::new(directory), &consortium, ApiScheme::Http, create_launcher(script))
}

/// A zombie counts as ended, because a container's first process may not reap orphans.
fn is_process_alive(process_id: &str) -> bool {
    let output = Command::new("ps").args(["-o", "stat=", "-p", process_id]).output().unwrap();
    output.status.success() && !output.stdout.trim_ascii().starts_with(b"Z")
}

#[test]
fn kills_running_and_paused_validators_when_the_parent_is_killed() {
    if let Some(directory) = env::var_os(DIRECTORY_VARIABLE) {
        let mut devnet = create_devnet(Path::new(&directory), IDLE_SCRIPT).unwrap();
        devnet.start_validators().unwrap();
        devnet.supervisor.pause_validator(0).unwrap();
        let ids = (0..4).map(|index| devnet.supervisor.get_process_id(index).unwrap().to_string());
        eprintln!("{}", ids.collect::<Vec<_>>().join(" "));
        std::io::stdin().read_to_end(&mut Vec::new()).unwrap();
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let mut parent = Command::new(env::current_exe().unwrap())
        .args(["--nocapture", "when_the_parent_is_killed"])
        .env(DIRECTORY_VARIABLE, directory.path())
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let line = BufReader::new(parent.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert_eq!(line.split(' ').filter(|id| is_process_alive(id)).count(), 4);
    parent.kill().unwrap();
    parent.wait().unwrap();
    wait_for_value("every validator has ended", TIMEOUT, || {
        (!line.split(' ').any(is_process_alive)).then_some(())
    });
}

#[test]
fn kills_validators_on_drop() {
    let directory = tempfile::tempdir().unwrap();
    let mut devnet = create_devnet(directory.path(), IDLE_SCRIPT).unwrap();
    devnet.start_validators().unwrap();
    let process_id = devnet.supervisor.get_process_id(3).unwrap().to_string();
    assert!(is_process_alive(&process_id));
    drop(devnet);
    assert!(!is_process_alive(&process_id));
}

#[test]
fn resumes_with_the_same_and_the_added_validators() {
    let directory = tempfile::tempdir().unwrap();
    let mut devnet = create_devnet(directory.path(), IDLE_SCRIPT).unwrap();
    assert_eq!(devnet.add_validator(&KeySource::Random.create_validator_keys(4)).unwrap(), 4);
    let (genesis, validators) = (devnet.get_genesis().clone(), devnet.get_validators().to_vec());
    let resume = || Devnet::resume(Layout::new(directory.path()), create_launcher(IDLE_SCRIPT));
    assert!(matches!(resume(), Err(DevnetError::DirectoryInUse(_))));
    drop(devnet);
    // A child that another test is spawning briefly inherits the lock and the leases.
    let devnet = wait_for_value("the devnet resumes", TIMEOUT, || resume().ok());
    assert_eq!((devnet.get_genesis(), devnet.get_validators()), (&genesis, &validators[..]));
}

#[test]
fn never_overwrites_a_key() {
    let directory = tempfile::tempdir().unwrap();
    let key_path = directory.path().join("bank-1/bank.key");
    fs::create_dir(key_path.parent().unwrap()).unwrap();
    fs::write(&key_path, "secret").unwrap();
    let error = create_devnet(directory.path(), IDLE_SCRIPT).unwrap_err();
    assert!(error.to_string().contains("already exists"), "{error}");
    assert_eq!(fs::read_to_string(key_path).unwrap(), "secret");
}

#[test]
fn wipes_the_data_but_not_the_key() {
    let directory = tempfile::tempdir().unwrap();
    let mut devnet = create_devnet(directory.path(), IDLE_SCRIPT).unwrap();
    let data_directory = devnet.get_layout().get_data_directory(1);
    fs::create_dir(&data_directory).unwrap();
    devnet.start_validators().unwrap();
    devnet.supervisor.wipe_validator(1).unwrap();
    assert_eq!(devnet.supervisor.get_running_indexes(), [0, 2, 3]);
    assert!(!data_directory.exists() && data_directory.with_file_name("validator.key").exists());
}

#[tokio::test]
async fn reports_an_exit_with_the_end_of_the_log() {
    let directory = tempfile::tempdir().unwrap();
    let mut devnet = create_devnet(directory.path(), "echo disk full >&2; exit 3").unwrap();
    devnet.start_validators().unwrap();
    let message = devnet.wait_until_ready(0..4, TIMEOUT).await.unwrap_err().to_string();
    assert!(message.contains("exit status: 3") && message.ends_with("disk full"), "{message}");
}

#[test]
fn leases_distinct_ports_that_accept_a_listener() {
    let leases: Vec<_> = (0..200).map(|_| PortLease::acquire_any().unwrap()).collect();
    assert_eq!(leases.iter().map(PortLease::get_port).collect::<BTreeSet<_>>().len(), 200);
    let port = leases[0].get_port();
    assert!(matches!(PortLease::acquire_port(port), Err(DevnetError::PortInUse(_))));
    wait_for_value("the port is free", TIMEOUT, || TcpListener::bind(("127.0.0.1", port)).ok());
}
