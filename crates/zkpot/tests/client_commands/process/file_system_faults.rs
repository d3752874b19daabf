//! A validator process that has no file descriptors left, or whose file system does not answer.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tokio::runtime::Runtime;
use zkpot_api::Availability;
use zkpot_client::{Endpoint, Session};

use crate::cluster::{Cluster, PROGRAM, Workspace, select_bank, wait_until};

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
        let validator = Self {
            process: command.stderr(Stdio::null()).spawn().unwrap(),
            endpoint: session.get_client().get_endpoint(&cluster.devnet.get_validators()[0]),
            runtime: Runtime::new().unwrap(),
        };
        wait_until("a submission is saved", || {
            cluster.run_command(format!("submit {} --model model-0", select_bank(0))).is_ok()
        });
        validator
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
}

#[test]
fn a_validator_reports_a_hung_file_system_and_resumes_after_it() {
    let cluster = Cluster::create_with(Workspace::with_generated_data(), 1, |_| {});
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/hung_file_system.c");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o", "hung.so", source_path]);
    assert!(compiler.current_dir(cluster.get_path("")).status().unwrap().success());
    let variables = [
        ("LD_PRELOAD", "./hung.so"),
        ("HUNG_SYNC_FILE", "hung"),
        ("HUNG_STAT_FILE", "hung"),
        ("HUNG_DIRECTORY", "validator-0/"),
    ];
    let validator = Validator::start(&cluster, &variables);
    cluster.write_text("hung", "");
    wait_until("the stall is reported", || validator.fetch_metric("zkpot_disk_stalled") == Some(1));
    let status = validator.runtime.block_on(validator.endpoint.fetch_status()).unwrap();
    assert_eq!(status.gateway.availability, Availability::NoQuorum);
    fs::remove_file(cluster.get_path("hung")).unwrap();
    validator.wait_for_increase("zkpot_reported_round", 1);
}
