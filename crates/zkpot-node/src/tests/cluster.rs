//! The fixture of the validator tests.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use tempfile::TempDir;
use tokio::runtime::Runtime;
use zkpot_api::{Availability, ErrorCode};
use zkpot_client::{Endpoint, RequestError, RoundSelector, prove_submission};
use zkpot_devnet::PortLease;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::testing::{TestConsortium, derive_key, describe_validator};
use zkpot_ledger::{
    BenchmarkDigest, Body, Change, ConfigurationHash, Edit, FinalRecord, Round, SecretKey,
    SignedChange, Signer, Transaction, Validator,
};
use zkpot_model::{Benchmark, PrivateModel};
use zkpot_proof::Prover;
use zkpot_proof::testing::{ValueDistribution, generate_benchmark, generate_model};
use zkpot_tls::Identity;

use super::{TIMEOUT, wait_until};
use crate::{ApiAccess, Environment, Node, StreamDecorator, ValidatorConfig, WallClock};

const SEED: u64 = 1;
const BANK_COUNT: usize = 4;
const ROUND_DURATION_MS: u64 = 3_600_000;

/// A clock that starts at the opening of round 1, runs, and can be moved to a deadline.
struct TestClock {
    start: Instant,
    closed_round: AtomicU64,
}

impl WallClock for TestClock {
    fn get_time(&self) -> SystemTime {
        let offset_ms = self.closed_round.load(Ordering::SeqCst) * ROUND_DURATION_MS;
        UNIX_EPOCH + Duration::from_millis(offset_ms) + self.start.elapsed()
    }
}

pub struct TestCluster {
    /// Tests edit the settings before the first start.
    pub consortium: TestConsortium,
    pub benchmark: Arc<Benchmark>,
    /// The genesis validators, and the spare ones that a change can add.
    pub validators: Vec<Validator>,
    pub configs: Vec<ValidatorConfig>,
    pub nodes: Vec<Option<Node>>,
    pub runtime: Runtime,
    /// Wraps the peer connections of the validators that start from now on.
    pub stream_decorator: Option<Arc<dyn StreamDecorator>>,
    clock: Arc<TestClock>,
    _ports: Vec<PortLease>,
    directory: TempDir,
}

impl TestCluster {
    /// Writes the files of a consortium without starting it.
    pub fn new(validator_count: usize, access: ApiAccess) -> Self {
        Self::with_spare_validators(validator_count, 1, access)
    }

    pub fn with_spare_validators(
        validator_count: usize,
        spare_count: usize,
        access: ApiAccess,
    ) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name: String| directory.path().join(name);
        let benchmark = Arc::new(generate_benchmark(64, 4, ValueDistribution::Uniform, SEED));
        benchmark.write_file(&get_path("benchmark".into()), IfExists::Fail).unwrap();
        let (mut validators, mut configs, mut ports) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..validator_count + spare_count {
            let [peer_address, api_address] = [(); 2].map(|()| {
                ports.push(PortLease::acquire_any().unwrap());
                SocketAddr::from(([127, 0, 0, 1], ports.last().unwrap().get_port()))
            });
            let (key, key_path) =
                (derive_key(SEED, "validator", index), get_path(index.to_string()));
            key.write_file(&key_path, IfExists::Fail).unwrap();
            let scheme = if access == ApiAccess::Plaintext { "http" } else { "https" };
            validators.push(Validator {
                peer_address: peer_address.to_string(),
                api_url: format!("{scheme}://{api_address}"),
                ..describe_validator(index, &key)
            });
            let (genesis, data) = (get_path("genesis".into()), get_path(format!("data-{index}")));
            configs.push(ValidatorConfig {
                benchmarks: vec![get_path("benchmark".into())],
                api_access: Some(access),
                ..ValidatorConfig::new(genesis, key_path, data, peer_address, api_address)
            });
        }
        let mut consortium = TestConsortium::new(SEED, validator_count, BANK_COUNT);
        consortium.settings.validators = validators[..validator_count].to_vec();
        consortium.settings.timing.round_duration_ms = ROUND_DURATION_MS;
        consortium.settings.schema_digest = benchmark.get_schema().get_digest().into();
        consortium.settings.schedule[0].digest = BenchmarkDigest(benchmark.get_digest());
        Self {
            nodes: validators.iter().map(|_| None).collect(),
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap(),
            clock: Arc::new(TestClock { start: Instant::now(), closed_round: 0.into() }),
            stream_decorator: None,
            _ports: ports,
            consortium,
            benchmark,
            validators,
            configs,
            directory,
        }
    }

    pub fn set_bank_count(&mut self, count: usize) {
        let TestConsortium { settings, bank_keys, .. } = TestConsortium::new(SEED, 1, count);
        (self.consortium.settings.banks, self.consortium.bank_keys) = (settings.banks, bank_keys);
    }

    /// Starts a consortium with a plaintext API, and waits until it is ready.
    pub fn start(validator_count: usize) -> Self {
        let mut cluster = Self::new(validator_count, ApiAccess::Plaintext);
        cluster.start_nodes(0..validator_count);
        cluster
    }

    /// Writes the genesis, and returns the environment of a validator.
    pub fn prepare_start(&self) -> Environment {
        let genesis = self.consortium.build_genesis();
        genesis.write_file(&self.get_path("genesis"), IfExists::Replace).unwrap();
        Environment {
            clock: self.clock.clone(),
            stream_decorator: self.stream_decorator.clone(),
            ..Environment::default()
        }
    }

    pub fn start_node(&mut self, index: usize) {
        self.nodes[index] = Some(Node::start(&self.configs[index], self.prepare_start()).unwrap());
    }

    /// Starts the validators that are not running, and waits until all of `indexes` are ready.
    pub fn start_nodes(&mut self, indexes: impl IntoIterator<Item = usize> + Clone) {
        for index in indexes.clone() {
            if self.nodes[index].is_none() {
                self.start_node(index);
            }
        }
        indexes
            .into_iter()
            .for_each(|index| self.wait_for_availability(index, Availability::Ready));
    }

    pub fn stop_node(&mut self, index: usize) {
        self.nodes[index].take().unwrap().stop().unwrap();
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns a client of validator `index` that holds `key`.
    pub fn connect_as(&self, index: usize, key: Option<&SecretKey>) -> Endpoint {
        let identity = key.map(|key| Identity::from_seed(key.expose_seed()));
        Endpoint::new(self.validators[index].clone(), identity.as_ref())
    }

    /// Returns bank 0's client of validator `index`.
    pub fn connect_to(&self, index: usize) -> Endpoint {
        self.connect_as(index, Some(&self.consortium.bank_keys[0]))
    }

    pub fn wait_for_availability(&self, index: usize, expected: Availability) {
        let endpoint = self.connect_to(index);
        let fetch_status = || self.runtime.block_on(endpoint.fetch_gateway_status()).unwrap();
        wait_until(|| fetch_status().availability == expected);
    }

    /// Moves the clock past the deadline of `round`.
    pub fn pass_deadline(&self, round: Round) {
        self.clock.closed_round.store(round, Ordering::SeqCst);
    }

    /// Returns the round that is open by the clock.
    pub fn get_open_round(&self) -> Round {
        self.clock.closed_round.load(Ordering::SeqCst) + 1
    }

    /// Ends `round`, and returns its record once every running validator reports the same one.
    pub fn finalize_round(&self, round: Round) -> FinalRecord {
        self.pass_deadline(round);
        let fetch_record = |index| {
            let endpoint = self.connect_to(index);
            let record = endpoint.fetch_record(RoundSelector::Number(round), TIMEOUT);
            self.runtime.block_on(record).unwrap()
        };
        let indexes = (0..self.nodes.len()).filter(|&index| self.nodes[index].is_some());
        let records: Vec<_> = indexes.map(fetch_record).collect();
        assert!(records.iter().all(|other| other.record == records[0].record));
        records[0].clone()
    }

    pub fn generate_model(&self, bank: usize) -> PrivateModel {
        generate_model(self.benchmark.get_schema(), &[], ValueDistribution::Uniform, bank as u64)
    }

    pub fn prove_on(&self, benchmark: &Arc<Benchmark>, bank: usize, round: Round) -> Transaction {
        let key = &self.consortium.bank_keys[bank];
        let genesis = self.consortium.build_genesis();
        let context = genesis.build_proof_context(round, &key.get_public_key()).unwrap();
        let prover = Prover::new(Arc::clone(benchmark));
        let (statement, proof) = prover.prove(&context, &self.generate_model(bank)).unwrap();
        let digest = BenchmarkDigest(benchmark.get_digest());
        Transaction::sign_submission(key, digest, &statement, proof.into())
    }

    pub fn prove_score(&self, bank: usize, round: Round) -> Transaction {
        self.prove_on(&self.benchmark, bank, round)
    }

    /// Returns a submission of bank 0 for round 1 that beats the constant classifiers.
    pub fn prove_rewarded_score(&self) -> Transaction {
        let metric = self.consortium.settings.reward_rule.metric;
        let (prover, genesis) =
            (Prover::new(self.benchmark.clone()), self.consortium.build_genesis());
        let key = &self.consortium.bank_keys[0];
        let prove = |seed| prove_submission(&prover, key, &genesis, 1, &self.generate_model(seed));
        let is_eligible = |transaction: &Transaction| {
            metric.beats_constant_classifier(
                &transaction.get_header().get_submission().unwrap().score,
            )
        };
        (0..1_000).flat_map(prove).find(is_eligible).unwrap()
    }

    /// Returns a change of the genesis, which validator 0's operator sends and all approve.
    pub fn sign_change(&self, round: Round, edits: Vec<Edit>) -> Transaction {
        self.sign_change_of(self.consortium.build_genesis().get_hash(), round, edits)
    }

    /// Like [`Self::sign_change`], for a change of the configuration `parent_hash`.
    pub fn sign_change_of(
        &self,
        parent_hash: ConfigurationHash,
        round: Round,
        edits: Vec<Edit>,
    ) -> Transaction {
        let (operators, genesis) =
            (&self.consortium.validator_keys, self.consortium.build_genesis());
        let change = Change { parent_hash, edits: edits.into() };
        let mut approvals: Vec<_> =
            operators.iter().map(|key| change.create_approval(key)).collect();
        approvals.sort();
        let body = Body::Change(Box::new(SignedChange { change, approvals }));
        Transaction::sign(&operators[0], genesis.chain_id, round, body, Default::default())
    }

    /// Returns the error code of a request that must fail.
    #[track_caller]
    pub fn expect_code<T>(
        &self,
        request: impl Future<Output = Result<T, RequestError>>,
    ) -> ErrorCode {
        let error = self.runtime.block_on(request).err().expect("the request fails");
        error.get_code().unwrap_or_else(|| panic!("no error code: {error}"))
    }

    /// Opens a TCP connection to validator 0's API and sends `bytes`.
    pub fn send_raw(&self, bytes: &[u8]) -> TcpStream {
        self.send_raw_to(0, bytes)
    }

    pub fn send_raw_to(&self, index: usize, bytes: &[u8]) -> TcpStream {
        let mut stream = TcpStream::connect(self.configs[index].api_listen_address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.write_all(bytes).unwrap();
        stream
    }

    /// Returns the status and body of a plaintext `GET` from validator 0.
    pub fn fetch_text(&self, target: &str) -> (u16, String) {
        read_response(self.send_raw(format!("GET {target} HTTP/1.0\r\n\r\n").as_bytes()))
    }

    pub fn fetch_json(&self, target: &str) -> (u16, serde_json::Value) {
        let (status, body) = self.fetch_text(target);
        (status, serde_json::from_str(&body).unwrap())
    }
}

/// Reads until the server closes the connection, and returns the status and the body.
pub fn read_response(mut stream: TcpStream) -> (u16, String) {
    let mut text = String::new();
    stream.read_to_string(&mut text).unwrap();
    let (head, body) = text.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
}

/// Asserts that `record` has exactly the entries of `transactions`.
#[track_caller]
pub fn assert_recorded(record: &FinalRecord, transactions: &[&Transaction]) {
    let mut expected: Vec<_> = transactions.iter().map(|t| t.get_header()).collect();
    expected.sort_by_key(|header| header.compute_id());
    let actual: Vec<_> = record.record.entries.iter().map(|entry| &entry.header).collect();
    assert_eq!(actual, expected);
}
