//! An archive's validators in this process, on a clock that starts where their ledger stopped.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{fs, thread};

use tokio::runtime::Runtime;
use zkpot_client::{Endpoint, RoundSelector};
use zkpot_devnet::PortLease;
use zkpot_devnet::testing::wait_for_value;
use zkpot_files::FileFormat;
use zkpot_ledger::{Configuration, Round, Timing};
use zkpot_node::{Environment, Node, ValidatorConfig, WallClock};

use crate::cluster::Workspace;
use crate::stored_formats::{Fixture, extract_archive};

/// Every archive ends before this round.
pub const RESUMED_ROUND: Round = 12;
pub const TIMEOUT: Duration = Duration::from_secs(600);

/// Stands still in [`RESUMED_ROUND`], so that no load makes a transaction late, until it jumps.
struct RoundClock {
    timing: Timing,
    /// The round from which it runs, and since when.
    jump: OnceLock<(Round, Instant)>,
}

impl WallClock for RoundClock {
    fn get_time(&self) -> SystemTime {
        let jump = self.jump.get().map(|(round, time)| (*round, time.elapsed()));
        let (round, elapsed) = jump.unwrap_or((RESUMED_ROUND, Duration::ZERO));
        let time_ms = self.timing.get_deadline_ms(round) - self.timing.round_duration_ms / 2;
        UNIX_EPOCH + Duration::from_millis(time_ms) + elapsed
    }
}

/// Starts a CONNECT proxy that leads from the addresses in `genesis` to those of `endpoints`.
fn start_proxy(genesis: &Configuration, endpoints: &[Endpoint]) -> SocketAddr {
    let pairs = genesis.validators.iter().zip(endpoints).map(|(old, new)| {
        [old, new.get_validator()].map(|validator| validator.api_url.replace("https://", "")).into()
    });
    let addresses = Arc::new(BTreeMap::<String, String>::from_iter(pairs));
    let serve_tunnel = move |client: TcpStream| {
        let lines = BufReader::new(&client).lines().map_while(Result::ok);
        let head = String::from_iter(lines.take_while(|line| !line.is_empty()));
        let address = head.split(' ').nth(1).and_then(|address| addresses.get(address));
        let validator = TcpStream::connect(address.ok_or(io::ErrorKind::InvalidData)?)?;
        (&client).write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
        let forward = |mut source: &TcpStream, mut target: &TcpStream| {
            io::copy(&mut source, &mut target).and(target.shutdown(Shutdown::Both))
        };
        thread::scope(|scope| {
            scope.spawn(|| forward(&client, &validator));
            forward(&validator, &client)
        })
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for client in listener.incoming() {
            let serve_tunnel = serve_tunnel.clone();
            thread::spawn(move || serve_tunnel(client?));
        }
    });
    address
}

pub struct ResumedLedger {
    pub workspace: Workspace,
    pub runtime: Runtime,
    pub genesis: Configuration,
    pub endpoints: Vec<Endpoint>,
    pub configs: Vec<ValidatorConfig>,
    clock: Arc<RoundClock>,
    proxy_address: SocketAddr,
    _port_leases: Vec<[PortLease; 2]>,
}

impl ResumedLedger {
    /// `edit_config` is applied to the text of each `validator.toml`.
    pub fn new(fixture: &Fixture, edit_config: impl Fn(String) -> String) -> Self {
        let workspace = extract_archive(fixture.archive_name);
        let genesis = Configuration::read_file(&workspace.get_path("genesis.zkc")).unwrap();
        let validators = fixture.configure_validators(&workspace, &genesis).into_iter();
        let (endpoints, configs, _port_leases): (Vec<_>, _, _) = validators
            .map(|(endpoint, path, leases)| {
                let path = workspace.get_path(&path);
                fs::write(&path, edit_config(fs::read_to_string(&path).unwrap())).unwrap();
                (endpoint, ValidatorConfig::read_file(&path).unwrap(), leases)
            })
            .collect();
        let (runtime, proxy_address) = (Runtime::new().unwrap(), start_proxy(&genesis, &endpoints));
        let clock = Arc::new(RoundClock { timing: genesis.timing, jump: OnceLock::new() });
        Self { workspace, runtime, genesis, endpoints, configs, clock, proxy_address, _port_leases }
    }

    pub fn start_nodes(&self) -> Vec<Node> {
        let environment = Environment { clock: self.clock.clone(), ..Environment::default() };
        let start_node = |config| Node::start(config, environment.clone()).unwrap();
        self.configs.iter().map(start_node).collect()
    }

    /// Lets the clock run from the middle of `round`.
    pub fn start_clock(&self, round: Round) {
        self.clock.jump.set((round, Instant::now())).unwrap();
    }

    /// Waits until every validator reports `round`.
    pub fn wait_for_round(&self, round: Round) {
        for endpoint in &self.endpoints {
            let fetch = || endpoint.fetch_header(RoundSelector::Number(round), Duration::ZERO);
            wait_for_value("the round is final", TIMEOUT, || self.runtime.block_on(fetch()).ok());
        }
    }

    /// Writes the configuration of a client with the state directory `name`, and returns its path.
    pub fn write_client_config(&self, name: &str, key_path: &str) -> String {
        let (path, address) = (format!("{name}.toml"), self.proxy_address);
        let settings =
            format!("key = '{key_path}'\nstate_directory = '{name}'\nproxy = 'http://{address}'");
        self.workspace.write_text(&path, format!("genesis = 'genesis.zkc'\n{settings}"));
        path
    }
}
