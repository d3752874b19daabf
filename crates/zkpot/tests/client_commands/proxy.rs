//! Clients behind an HTTP CONNECT proxy. `.ci/checks/proxy.sh` runs the tests that need Squid.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use zkpot_devnet::PortLease;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{Configuration, Settings};

use crate::cluster::{Cluster, Workspace, find_entry, run_concurrently, wait_until};

/// The password is `se@cret`.
const CREDENTIALS: &str = "bank:se%40cret";
const REQUIRE_PASSWORD: &str = "
    auth_param basic program /usr/lib/squid/basic_ncsa_auth passwords
    acl members proxy_auth REQUIRED
    http_access allow members";
/// Squid does not run as root.
const NOBODY_ID: u32 = 65534;

struct Squid {
    process: Child,
    directory: Workspace,
    address: String,
    _port_lease: PortLease,
}

impl Squid {
    /// Starts Squid on loopback, where it also resolves `validator.test` to.
    fn start(port_options: &str, rules: &str) -> Self {
        let (directory, port_lease) = (Workspace::new(), PortLease::acquire_any().unwrap());
        let (port, is_root) = (port_lease.get_port(), geteuid().is_root());
        let address = format!("127.0.0.1:{port}");
        let configuration = format!(
            "http_port {address} {port_options}
            visible_hostname proxy.test
            hosts_file hosts
            dns_nameservers 127.0.0.1
            pinger_enable off
            pid_filename none
            cache_log cache.log
            access_log stdio:access.log
            shutdown_lifetime 0 seconds
            {rules}
            http_access deny all\n"
        );
        directory.write_text("squid.conf", configuration);
        directory.write_text("hosts", "127.0.0.1 validator.test\n");
        let mut command = Command::new("sh");
        if is_root {
            chown(directory.get_path(""), Some(NOBODY_ID), Some(NOBODY_ID)).unwrap();
            command.uid(NOBODY_ID).gid(NOBODY_ID);
        }
        let script = format!(
            "set -e
            echo bank:$(openssl passwd -apr1 se@cret) >passwords
            openssl req -x509 -newkey ed25519 -nodes -subj /CN=proxy.test -keyout ca.key -out ca.pem 2>/dev/null
            exec squid -N -n zkpot{port} -f squid.conf"
        );
        let process =
            command.args(["-c", &script]).current_dir(directory.get_path("")).spawn().unwrap();
        let mut squid = Self { process, directory, address, _port_lease: port_lease };
        wait_until("Squid listens", || {
            assert_eq!(squid.process.try_wait().unwrap(), None, "Squid exited");
            TcpStream::connect(&squid.address).is_ok()
        });
        squid
    }

    /// Waits for the log line of a closed tunnel of user `bank` to `address`.
    fn wait_for_tunnel(&self, address: &str) {
        let expected = format!("CONNECT {address} bank");
        wait_until(&format!("Squid logs {expected}"), || {
            let log = fs::read_to_string(self.directory.get_path("access.log")).unwrap();
            log.lines().any(|line| line.contains("TCP_TUNNEL/200") && line.contains(&expected))
        });
    }
}

impl Drop for Squid {
    fn drop(&mut self) {
        // SIGKILL would leave its shared memory segments.
        let _ = kill_process(Pid::from_child(&self.process), Signal::TERM);
        let _ = self.process.wait();
    }
}

/// Writes a configuration of bank 0 with the proxy at `address`, and returns its option.
fn configure_proxy(cluster: &Cluster, name: &str, credentials: &str, address: &str) -> String {
    let text = fs::read_to_string(cluster.get_path("bank-0/bank.toml")).unwrap();
    let path = format!("bank-0/{name}.toml");
    cluster.write_text(&path, format!("proxy = 'http://{credentials}@{address}'\n{text}"));
    format!("--config {path}")
}

/// Asserts that reads and submissions fail with `cause`, and name the proxy without its password.
#[track_caller]
fn assert_failure(cluster: &Cluster, name: &str, credentials: &str, address: &str, cause: &str) {
    let config = configure_proxy(cluster, name, credentials, address);
    let commands = ["status", "ledger show", "submit --model model-1 --retry-seconds 1"];
    for result in run_concurrently(cluster, commands.map(|name| format!("{name} {config}"))) {
        let report = result.unwrap_err().to_string();
        assert!(report.contains(&format!("through proxy {address}")), "{report}");
        assert!(report.contains(cause) && !report.contains("cret"), "{report}");
    }
}

#[test]
fn names_a_proxy_that_is_down_or_silent() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |consortium| {
        consortium.settings.timing.round_duration_ms = 600_000;
    });
    let port_lease = PortLease::acquire_any().unwrap();
    let address = format!("127.0.0.1:{}", port_lease.get_port());
    assert_failure(&cluster, "down", CREDENTIALS, &address, "Connection refused");
    let _listener = TcpListener::bind(&address).unwrap();
    assert_failure(&cluster, "silent", CREDENTIALS, &address, "");
}

#[test]
#[ignore = "needs Squid"]
fn submits_reads_and_audits_through_squid() {
    let (cluster, squid) = (Cluster::start(), Squid::start("", REQUIRE_PASSWORD));
    let config = configure_proxy(&cluster, "squid", CREDENTIALS, &squid.address);
    let submitted = cluster.run_command(format!("submit {config} --model model-0")).unwrap();
    for validator in cluster.devnet.get_validators() {
        squid.wait_for_tunnel(validator.api_url.trim_start_matches("https://"));
    }
    let round = &submitted["round"];
    let record = cluster.run_command(format!("ledger show {config} --round {round} --wait"));
    assert!(find_entry(&record.unwrap(), &submitted).is_some());
    cluster.run_command(format!("audit {config}")).unwrap();
}

#[test]
#[ignore = "needs Squid"]
fn takes_the_proxy_from_the_environment() {
    let (cluster, squid) = (Cluster::start(), Squid::start("", REQUIRE_PASSWORD));
    let mut settings = Settings::clone(cluster.devnet.get_genesis());
    let api_url = &mut settings.validators[0].api_url;
    *api_url = api_url.replace("127.0.0.1", "validator.test");
    let address = api_url.replace("https://", "");
    let genesis = Configuration::try_from(settings).unwrap();
    genesis.write_file(&cluster.get_path("named.zkc"), IfExists::Fail).unwrap();
    cluster.write_text("named.toml", "genesis = 'named.zkc'\nkey = 'bank-0/bank.key'");
    let url = format!("http://{CREDENTIALS}@{}", squid.address);
    let variables = [("HTTPS_PROXY", url.as_str())];
    let (Ok(status) | Err(status)) =
        cluster.spawn_with_environment("status --config named.toml", &variables).wait_for_result();
    assert_eq!(status["validators"][0]["availability"], "ready", "{status}");
    squid.wait_for_tunnel(&address);
}

#[test]
#[ignore = "needs Squid"]
fn names_a_proxy_that_refuses_or_intercepts() {
    let cluster = Cluster::start_with(Workspace::with_generated_data(), 1, |consortium| {
        consortium.settings.timing.round_duration_ms = 600_000;
    });
    let squid = Squid::start("", REQUIRE_PASSWORD);
    assert_failure(&cluster, "password", "bank:other-secret", &squid.address, "407");
    let squid = Squid::start("", "");
    assert_failure(&cluster, "denied", CREDENTIALS, &squid.address, "403 Forbidden");
    let squid = Squid::start(
        "ssl-bump tls-cert=ca.pem tls-key=ca.key generate-host-certificates=off",
        "ssl_bump bump all\nhttp_access allow localhost",
    );
    let cause = "does not hold the validator's key";
    assert_failure(&cluster, "intercepted", CREDENTIALS, &squid.address, cause);
}
