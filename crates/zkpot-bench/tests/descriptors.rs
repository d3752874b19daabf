//! Validator processes whose limit on open files is too low for the connected banks.

use std::process::{Child, Command};
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};
use zkpot_devnet::PortLease;

const PROGRAM: &str = env!("CARGO_BIN_EXE_zkpot-bench");
/// The validators then have 192 descriptors for members' connections.
const DESCRIPTOR_LIMIT: usize = 512;
const WORKLOAD: &str = "name = 'test'\nseed = 1\nvalidators = 4\nbanks = 212\nrounds = 2\n\
    round_seconds = 12\nbenchmark_rows = 64\nfeature_count = 4\nconnections = 'connected'\n\
    links = 'external'\nmodels = [{ hidden = [], share = 1.0 }]\n\
    arrivals = [{ share = 1.0, from = -7, to = -4 }]";
/// The host's own port, and two for each validator.
const PORT_COUNT: u16 = 9;

/// Stops the host, whose validators end with it.
struct Host(Child);

impl Drop for Host {
    fn drop(&mut self) {
        let _ = Command::new("kill").arg(self.0.id().to_string()).status();
        let _ = self.0.wait();
    }
}

fn lease_consecutive_ports() -> Vec<PortLease> {
    let try_lease = || {
        let first_port = PortLease::acquire_any().unwrap().get_port();
        (first_port..first_port + PORT_COUNT)
            .map(|port| PortLease::acquire_port(port).ok())
            .collect::<Option<Vec<_>>>()
    };
    std::iter::repeat_with(try_lease).flatten().next().unwrap()
}

#[test]
fn saves_every_bank_with_a_tenth_more_connected_banks_than_descriptors() {
    let (directory, ports) = (tempfile::tempdir().unwrap(), lease_consecutive_ports());
    std::fs::write(directory.path().join("workload.toml"), WORKLOAD).unwrap();
    let create_command = |program: &str| {
        let mut command = Command::new(program);
        command.current_dir(directory.path()).env("XDG_CACHE_HOME", directory.path());
        command
    };
    assert!(create_command(PROGRAM).args(["prepare", "workload.toml"]).status().unwrap().success());
    let start_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 8;
    let options = format!(
        "workload.toml --hosts 127.0.0.1 --first-port {} --start-time {start_time}",
        ports[1].get_port()
    );
    let script = format!(
        "ulimit -n {DESCRIPTOR_LIMIT} && \
         exec \"$0\" host {options} --host-index 0 --directory host --listen-address 127.0.0.1"
    );
    let _host = Host(create_command("sh").args(["-c", &script, PROGRAM]).spawn().unwrap());
    let output = create_command(PROGRAM).args(["--json", "run"]).args(options.split(' ')).output();
    let output = output.unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(summary["outcomes"]["honest"], json!({ "saved": 424 }), "{summary:#}");
    assert!(output.status.success() && summary["violations"] == json!([]), "{summary:#}");
}
