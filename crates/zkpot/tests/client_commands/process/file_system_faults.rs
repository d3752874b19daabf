//! A validator process that has no file descriptors left, or whose file system does not answer.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tokio::runtime::Runtime;
use tokio_rustls::rustls::{ClientConnection, StreamOwned};
use zkpot_api::Availability;
use zkpot_client::{Endpoint, Session};

use crate::cluster::{Cluster, PROGRAM, Workspace, select_bank, wait_until};

const LOG_NAME: &str = "validator.log";
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(60);

/// The only validator of `cluster`. Dropping it kills the process.
struct Validator {
    process: Child,
    endpoint: Arc<Endpoint>,
    runtime: Runtime,
}

impl Validator {
    /// Starts it with a scrub every second, and waits until it has stored a proof.
    fn start(cluster: &Cluster, variables: &[(&str, &str)]) -> Self {
        let layout = cluster.devnet.get_layout();
        let path = layout.get_validator_config_path(0);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, format!("scrub_interval_seconds = 1\n{text}")).unwrap();
        let session = Session::open(&layout.get_auditor_config_path()).unwrap();
        let mut command = Command::new(PROGRAM);
        command.args(["validator", "--allow-late-start", "--config"]).arg(path);
        command.current_dir(cluster.get_path("")).envs(variables.iter().copied());
        let log = fs::File::create(cluster.get_path(LOG_NAME)).unwrap();
        let validator = Self {
            process: command.stderr(log).spawn().unwrap(),
            endpoint: session
                .get_reader()
                .get_connections()
                .get_endpoint(&cluster.devnet.get_validators()[0]),
            runtime: Runtime::new().unwrap(),
        };
        wait_until("a submission is saved", || {
            cluster.run_command(format!("submit {} --model model-0", select_bank(0))).is_ok()
        });
        validator
    }

    /// Starts it with the library `hung_file_system.c`, whose faults begin once their files exist.
    fn start_with_faults(cluster: &Cluster) -> Self {
        let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/hung_file_system.c");
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-o", "hung.so", source_path]);
        assert!(compiler.current_dir(cluster.get_path("")).status().unwrap().success());
        let variables = [
            ("LD_PRELOAD", "./hung.so"),
            ("HUNG_SYNC_FILE", "hung"),
            ("HUNG_STAT_FILE", "hung"),
            ("HUNG_DIRECTORY", "validator-0/"),
            ("TIMEOUT_FILE", "timeout"),
            ("TIMEOUT_DIRECTORY", "/benchmarks/"),
        ];
        Self::start(cluster, &variables)
    }

    /// Returns the status code and the body of the response to a `GET` of `path` on a new connection.
    fn fetch_text(&self, path: &str) -> (u16, String) {
        let validator = self.endpoint.get_validator();
        let socket = TcpStream::connect(validator.api_url.trim_start_matches("https://")).unwrap();
        socket.set_read_timeout(Some(RESPONSE_TIMEOUT)).unwrap();
        let config = zkpot_tls::create_client_config(None, validator.public_key.0);
        let connection = ClientConnection::new(config.into(), zkpot_tls::get_server_name());
        let (mut stream, mut text) = (StreamOwned::new(connection.unwrap(), socket), String::new());
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_string(&mut text).unwrap();
        let (head, body) = text.split_once("\r\n\r\n").unwrap();
        (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
    }

    /// Returns `None` if the validator does not answer.
    fn fetch_metric(&self, name: &str) -> Option<u64> {
        let text = self.runtime.block_on(self.endpoint.fetch_metrics()).ok()?;
        text.lines().find_map(|line| line.strip_prefix(name))?.trim().parse().ok()
    }

    fn wait_for_increase(&self, name: &str, increase: u64) {
        let expected = self.fetch_metric(name).unwrap() + increase;
        wait_until(name, || self.fetch_metric(name) >= Some(expected));
    }
}

impl Drop for Validator {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn read_log(cluster: &Cluster) -> String {
    fs::read_to_string(cluster.get_path(LOG_NAME)).unwrap()
}

#[test]
fn a_lack_of_file_descriptors_is_no_damage() {
    let cluster = Cluster::create_with(Workspace::with_generated_data(), 1, |consortium| {
        consortium.settings.period_round_count = Some(1);
    });
    let mut validator = Validator::start(&cluster, &[]);
    validator.wait_for_increase("zkpot_reported_round", 2);
    let pid = Some(Pid::from_child(&validator.process));
    let limit = Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) };
    let previous_limit = prlimit(pid, Resource::Nofile, limit).unwrap();
    cluster.wait_until_open(cluster.get_open_round() + 3);
    assert_eq!(validator.process.try_wait().unwrap(), None);
    prlimit(pid, Resource::Nofile, previous_limit).unwrap();
    validator.wait_for_increase("zkpot_scrubs_total", 2);
    for name in ["zkpot_storage_read_errors_total", "zkpot_repairs_total", "zkpot_damaged_rounds"] {
        assert_eq!(validator.fetch_metric(name), Some(0), "{name}");
    }
    let log = read_log(&cluster);
    assert!(log.contains("Too many open files"), "{log}");
    assert!(!log.contains("repair the disk") && !log.contains("cannot list the shards"), "{log}");
}

#[test]
fn the_scrub_reports_and_passes_a_file_whose_reads_always_time_out() {
    let cluster = Cluster::create_with(Workspace::with_generated_data(), 1, |_| {});
    let validator = Validator::start_with_faults(&cluster);
    validator.wait_for_increase("zkpot_reported_round", 2);
    cluster.write_text("timeout", "");
    let wait_for_damage = |is_expected: bool| {
        let has_damage = || validator.fetch_metric("zkpot_damaged_rounds").map(|count| count > 0);
        wait_until("the gauge follows the timeouts", || has_damage() == Some(is_expected));
    };
    wait_for_damage(true);
    validator.wait_for_increase("zkpot_scrubs_total", 2);
    fs::remove_file(cluster.get_path("timeout")).unwrap();
    wait_for_damage(false);
    assert_eq!(validator.fetch_metric("zkpot_repairs_total"), Some(0));
}

#[test]
fn a_validator_reports_a_hung_file_system_and_resumes_after_it() {
    const LOG_MESSAGE: &str = "a write has exceeded its timeout";
    let cluster = Cluster::create_with(Workspace::with_generated_data(), 1, |_| {});
    let validator = Validator::start_with_faults(&cluster);
    cluster.write_text("hung", "");
    wait_until("the stall is reported", || validator.fetch_metric("zkpot_disk_stalled") == Some(1));
    let status = validator.runtime.block_on(validator.endpoint.fetch_status()).unwrap();
    assert_eq!(status.gateway.availability, Availability::NoQuorum);
    assert_eq!(validator.fetch_text("/health"), (200, "ok\n".into()));
    let (status_code, body) = validator.fetch_text("/ready");
    assert!(
        status_code == 503 && body.contains("has exceeded its timeout"),
        "{status_code}: {body}"
    );
    wait_until("the stall is logged", || {
        read_log(&cluster).lines().any(|line| line.contains("ERROR") && line.contains(LOG_MESSAGE))
    });
    fs::remove_file(cluster.get_path("hung")).unwrap();
    validator.wait_for_increase("zkpot_reported_round", 1);
    wait_until("the validator is ready", || validator.fetch_text("/ready").0 == 200);
}
