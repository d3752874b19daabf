//! A bank whose commands are measured: their time, and the bytes that pass through its proxy.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use serde_json::Value;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::SecretKey;

use crate::ledger::{AgedLedger, count_bytes, get_population, get_program};

/// What one command cost.
#[derive(Clone, Copy, Debug)]
pub struct Cost {
    pub time: Duration,
    /// Includes the bytes of TLS.
    pub received_bytes: u64,
    /// The length of the state directory afterwards.
    pub state_bytes: u64,
}

pub struct Client {
    config_path: PathBuf,
    received_bytes: Arc<AtomicU64>,
}

impl Client {
    /// Writes the files of a client with `key`, and a `model`, to the directory `name`.
    pub fn create_without_proxy(ledger: &AgedLedger, name: &str, key: &SecretKey) -> Self {
        let config_path = ledger.get_path(name).join("client.toml");
        ledger.devnet.get_layout().write_client(&config_path, key).unwrap();
        let model = get_population().train_bank_model(0, &[], 0).unwrap();
        model.write_file(&config_path.with_file_name("model"), IfExists::Fail).unwrap();
        Self { config_path, received_bytes: Arc::default() }
    }

    /// Like [`Self::create_without_proxy`], with a proxy that counts the received bytes.
    pub fn create(ledger: &AgedLedger, name: &str, key: &SecretKey) -> Self {
        let Self { config_path, received_bytes } = Self::create_without_proxy(ledger, name, key);
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, config) = (listener.local_addr().unwrap(), fs::read_to_string(&config_path));
        fs::write(&config_path, format!("proxy = 'http://{address}'\n{}", config.unwrap()))
            .unwrap();
        let counter = Arc::clone(&received_bytes);
        thread::spawn(move || {
            for stream in listener.incoming() {
                let counter = Arc::clone(&counter);
                thread::spawn(move || serve_tunnel(&stream?, &counter));
            }
        });
        Self { config_path, received_bytes }
    }

    /// Runs `zkpot --json` with `arguments`, which spaces separate, and returns its last line.
    pub fn run_command(&self, arguments: &str) -> (Value, Cost) {
        let (mut lines, cost) = self.collect_lines(arguments);
        (lines.pop().unwrap(), cost)
    }

    pub fn collect_lines(&self, arguments: &str) -> (Vec<Value>, Cost) {
        let mut command = Command::new(get_program());
        command.arg("--json").args(arguments.split(' ')).arg("--config").arg(&self.config_path);
        command.current_dir(self.config_path.with_file_name(""));
        self.received_bytes.store(0, Ordering::SeqCst);
        let start_time = Instant::now();
        let output = command.env_remove("NO_PROXY").env_remove("no_proxy").output().unwrap();
        let cost = Cost {
            time: start_time.elapsed(),
            received_bytes: self.received_bytes.load(Ordering::SeqCst),
            state_bytes: count_bytes(&self.config_path.with_file_name("state")),
        };
        let text = String::from_utf8(output.stdout).unwrap();
        assert!(output.status.success(), "{arguments}: {text}");
        (text.lines().map(|line| serde_json::from_str(line).unwrap()).collect(), cost)
    }

    pub fn remove_state(&self) {
        let _ = fs::remove_dir_all(self.config_path.with_file_name("state"));
    }
}

/// Serves one CONNECT request.
fn serve_tunnel(mut client: &TcpStream, received_bytes: &AtomicU64) -> io::Result<()> {
    let lines = BufReader::new(client).lines().map_while(Result::ok);
    let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
    let validator = &TcpStream::connect(head.split(' ').nth(1).unwrap_or_default())?;
    client.set_nodelay(true).and(validator.set_nodelay(true))?;
    client.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
    thread::scope(|scope| {
        scope.spawn(move || {
            io::copy(&mut { client }, &mut { validator }).and(validator.shutdown(Shutdown::Both))
        });
        let mut buffer = vec![0; 64 << 10];
        while let Ok(length @ 1..) = { validator }.read(&mut buffer)
            && { client }.write_all(&buffer[..length]).is_ok()
        {
            received_bytes.fetch_add(length as u64, Ordering::SeqCst);
        }
        client.shutdown(Shutdown::Both)
    })
}
