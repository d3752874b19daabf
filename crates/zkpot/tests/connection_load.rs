//! One validator process on four cores, under a flood of connections and with 12,000 open ones.
//!
//! It is the whole quorum, so no other validator hides its delays. Each client has an address in
//! 127.0.0.0/8, which only Linux routes to the loopback interface.

#![cfg(target_os = "linux")]

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use zkpot_api::{ClientFrame, STREAM_PROTOCOL, ServerFrame};
use zkpot_devnet::{ApiScheme, Consortium, Devnet, KeySource, Launcher, Layout, map_on_each_core};
use zkpot_ledger::{
    Admission, AdmissionCertificate, DirectRequest, DirectResponse, ModelLimit, Nonce, Progress,
    SecretKey, Signed, Transaction, VoteRequest, VoteSignature,
};
use zkpot_proof::Prover;
use zkpot_proof::testing::{ValueDistribution, generate_benchmark, generate_model};
use zkpot_tls::Identity;

const VALIDATOR_CORE_COUNT: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(30);
const HTTP_PROTOCOL: &[u8] = b"http/1.1";
const FLOOD_RATE: u32 = 20_000;
const FLOOD_ADDRESS_COUNT: u32 = 256;
const BANK_RATE: u32 = 100;
const PHASE_SECONDS: u32 = 3;
const BANKS_PER_PHASE: usize = (BANK_RATE * PHASE_SECONDS) as usize;

struct Fixture {
    consortium: Consortium,
    devnet: Devnet,
    _directory: tempfile::TempDir,
}

#[derive(Clone)]
struct RawClient {
    connector: TlsConnector,
    validator_address: SocketAddr,
}

fn generate_consortium(bank_count: usize) -> Consortium {
    let benchmark = Arc::new(generate_benchmark(256, 30, ValueDistribution::Uniform, 1));
    let round_duration = Duration::from_secs(3_600);
    Consortium::generate(KeySource::Seed(1), 1, bank_count, round_duration, benchmark)
}

impl Fixture {
    fn start(bank_count: usize) -> Self {
        Self::create(generate_consortium(bank_count)).start_validator()
    }

    fn create(consortium: Consortium) -> Self {
        zkpot_node::raise_file_descriptor_limit();
        let directory = tempfile::tempdir().unwrap();
        let (layout, launcher) =
            (Layout::new(directory.path()), Launcher::new(env!("CARGO_BIN_EXE_zkpot")));
        let devnet =
            Devnet::create_without_clients(layout, &consortium, ApiScheme::Https, launcher);
        Self { consortium, devnet: devnet.unwrap(), _directory: directory }
    }

    /// Starts the validator on the last four cores, and moves this thread to the others, if any.
    fn start_validator(mut self) -> Self {
        let devnet = &mut self.devnet;
        let affinity = sched_getaffinity(None).unwrap();
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| affinity.is_set(core)).collect();
        let (client_cores, validator_cores) =
            cores.split_at(cores.len().saturating_sub(VALIDATOR_CORE_COUNT));
        set_affinity(validator_cores);
        devnet.start_validators().unwrap();
        set_affinity(if client_cores.is_empty() { &cores } else { client_cores });
        create_runtime(1).block_on(devnet.wait_until_ready([0], TIMEOUT)).unwrap();
        self
    }

    fn create_client(&self, key: Option<&SecretKey>) -> RawClient {
        let validator = &self.devnet.get_validators()[0];
        let identity = key.map(|key| Identity::from_seed(key.expose_seed()));
        let config = zkpot_tls::create_client_config(identity.as_ref(), validator.public_key.0);
        let validator_address = validator.api_url.trim_start_matches("https://").parse().unwrap();
        RawClient { connector: Arc::new(config).into(), validator_address }
    }

    fn sign_request(&self, key: &SecretKey, transaction: Transaction) -> DirectRequest {
        let (validator, nonce) =
            (self.devnet.get_validators()[0].public_key, Nonce(rand::random()));
        DirectRequest::Vote(VoteRequest::sign(key, transaction, nonce, validator))
    }

    fn read_peak_memory_mib(&self) -> usize {
        let process_id = self.devnet.supervisor.get_process_id(0).unwrap();
        let status = std::fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
        let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        value.trim_end_matches("kB").trim().parse::<usize>().unwrap() / 1024
    }
}

impl RawClient {
    async fn connect_from(
        &self,
        address_index: u32,
        protocol: &[u8],
    ) -> io::Result<TlsStream<TcpStream>> {
        let socket = TcpSocket::new_v4()?;
        let source = Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 0).to_bits() + address_index);
        socket.bind((source, 0).into())?;
        socket.set_nodelay(true)?;
        // A reset leaves no socket in TIME_WAIT.
        socket.set_zero_linger()?;
        let stream = socket.connect(self.validator_address).await?;
        self.connector
            .with_alpn(vec![protocol.to_vec()])
            .connect(zkpot_tls::get_server_name(), stream)
            .await
    }

    /// Obtains a receipt on a new connection.
    async fn submit_request(self, address_index: u32, request: DirectRequest) -> io::Result<()> {
        obtain_receipt(self.connect_from(address_index, STREAM_PROTOCOL).await?, request).await
    }
}

async fn obtain_receipt(
    mut stream: TlsStream<TcpStream>,
    request: DirectRequest,
) -> io::Result<()> {
    let DirectRequest::Vote(VoteRequest { transaction, .. }) = &request else {
        panic!("expected a vote request")
    };
    let header = transaction.get_header().clone();
    let mut request_progress =
        async |request| match exchange_frame(&mut stream, &ClientFrame::Request(1, request)).await?
        {
            ServerFrame::Response(_, Ok(DirectResponse::Progress(progress))) => Ok(progress),
            other => Err(io::Error::other(format!("unexpected frame {other:?}"))),
        };
    let Progress::Vote { configuration_hash, vote } = request_progress(request).await? else {
        panic!("expected a vote")
    };
    let Signed { round, claim, signer, signature } = vote;
    let signatures = vec![VoteSignature::new(signer, false, signature)];
    let certificate = AdmissionCertificate { round, configuration_hash, claim, signatures };
    let progress =
        request_progress(DirectRequest::Admission(Admission { header, certificate })).await?;
    assert!(matches!(progress, Progress::Ack { .. }), "{progress:?}");
    Ok(())
}

async fn exchange_frame(
    stream: &mut TlsStream<TcpStream>,
    frame: &ClientFrame,
) -> io::Result<ServerFrame> {
    stream.write_all(&borsh::to_vec(&borsh::to_vec(frame)?)?).await?;
    stream.flush().await?;
    let mut bytes = vec![0; stream.read_u32_le().await? as usize];
    stream.read_exact(&mut bytes).await?;
    borsh::from_slice(&bytes)
}

/// Returns the body of the response, which must fit one TLS record.
async fn send_request(
    stream: &mut TlsStream<TcpStream>,
    request_line: &str,
    body: &[u8],
) -> io::Result<Vec<u8>> {
    let accept = "accept: application/octet-stream";
    let head =
        format!("{request_line} HTTP/1.1\r\n{accept}\r\ncontent-length: {}\r\n\r\n", body.len());
    stream.write_all(&[head.as_bytes(), body].concat()).await?;
    stream.flush().await?;
    let mut response = Vec::with_capacity(4_096);
    stream.read_buf(&mut response).await?;
    let head_length = response.windows(4).position(|bytes| bytes == b"\r\n\r\n");
    Ok(response.split_off(head_length.ok_or(io::ErrorKind::UnexpectedEof)? + 4))
}

/// Starts `tasks` at `rate` per second. Returns each result, and the time since the task was due.
async fn run_at_rate<T: Send + 'static>(
    rate: u32,
    tasks: impl Iterator<Item = impl Future<Output = io::Result<T>> + Send + 'static>,
) -> Vec<(io::Result<T>, Duration)> {
    let (start_time, mut handles) = (Instant::now(), Vec::new());
    for (index, task) in (0..).zip(tasks) {
        let due_time = start_time + Duration::from_secs(1) * index / rate;
        sleep_until(due_time).await;
        handles.push(tokio::spawn(async move {
            let result = timeout(TIMEOUT, Box::pin(task)).await;
            (result.unwrap_or_else(|error| Err(error.into())), due_time.elapsed())
        }));
    }
    println!(
        "  started {:.0} tasks a second",
        handles.len() as f64 / start_time.elapsed().as_secs_f64()
    );
    join_all(handles).await.into_iter().map(Result::unwrap).collect()
}

fn set_affinity(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    sched_setaffinity(None, &set).unwrap();
}

fn create_runtime(thread_count: usize) -> Runtime {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count)
        .enable_all()
        .build()
        .unwrap()
}

/// Prints the latency of new and of connected banks without a flood, with an anonymous one, and with one by a member.
#[test]
#[ignore = "uses about 8 cores for 15 s"]
fn saves_every_submission_during_a_flood_of_connections() {
    let fixture = Fixture::start(1 + 6 * BANKS_PER_PHASE);
    let (flood_key, bank_keys) = fixture.consortium.bank_keys.split_first().unwrap();
    let prover = Prover::new(fixture.consortium.public_benchmark.clone().unwrap());
    let model =
        generate_model(prover.get_benchmark().get_schema(), &[16], ValueDistribution::Uniform, 1);
    let mut banks = map_on_each_core(bank_keys.iter(), |key| {
        let transaction =
            zkpot_client::prove_submission(&prover, key, fixture.devnet.get_genesis(), 1, &model);
        (fixture.create_client(Some(key)), fixture.sign_request(key, transaction.unwrap()))
    })
    .into_iter()
    .zip(1 << 16..);
    let (bank_runtime, flood_runtime) = (create_runtime(1), create_runtime(6));
    let floods =
        [("no", None), ("an anonymous", Some(None)), ("a member's", Some(Some(flood_key)))];
    let mut baselines = [None; 2];
    for (phase_index, (name, flood_key)) in (0..).zip(floods) {
        println!("with {name} flood:");
        let connected_submissions =
            Vec::from_iter(banks.by_ref().take(BANKS_PER_PHASE).map(|((client, request), _)| {
                let mut stream =
                    bank_runtime.block_on(client.connect_from(1 << 16, STREAM_PROTOCOL)).unwrap();
                bank_runtime.block_on(exchange_frame(&mut stream, &ClientFrame::Ping)).unwrap();
                obtain_receipt(stream, request)
            }));
        let flood = flood_key.map(|key| fixture.create_client(key)).map(|client| {
            let tasks = (0..FLOOD_RATE * PHASE_SECONDS).map(move |index| {
                let client = client.clone();
                let address_index = phase_index * FLOOD_ADDRESS_COUNT + index % FLOOD_ADDRESS_COUNT;
                async move {
                    let mut stream = client.connect_from(address_index, HTTP_PROTOCOL).await?;
                    send_request(&mut stream, "GET /v1/gateway", &[]).await.map(drop)
                }
            });
            flood_runtime.spawn(run_at_rate(FLOOD_RATE, tasks))
        });
        // Every second bank has an address of its own, and the others share one.
        let submissions = banks.by_ref().take(BANKS_PER_PHASE).map(|((client, request), index)| {
            client.submit_request(if index % 2 == 0 { 1 << 16 } else { index }, request)
        });
        let connected_results = run_at_rate(BANK_RATE, connected_submissions.into_iter());
        let results =
            bank_runtime.block_on(join(run_at_rate(BANK_RATE, submissions), connected_results));
        if let Some(flood) = flood {
            let results = flood_runtime.block_on(flood).unwrap();
            let served_count = results.iter().filter(|(result, _)| result.is_ok()).count();
            println!("  {served_count} of the flood's {} connections were served", results.len());
        }
        for ((kind, results), baseline) in
            [("new", results.0), ("connected", results.1)].into_iter().zip(&mut baselines)
        {
            let mut latencies: Vec<_> =
                results.into_iter().map(|(result, time)| result.map(|()| time).unwrap()).collect();
            latencies.sort();
            let [p50, p99, max] =
                [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
            println!("  receipts of {kind} banks: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
            // A bank that sends this long before the deadline is on time.
            assert!(p99 < Duration::from_millis(400));
            // A flood's first 100 ms spend its addresses' credits, and are 3% of such a short phase.
            let (baseline_p50, baseline_p99) = *baseline.get_or_insert((p50, p99));
            assert!(
                p50 <= 2 * baseline_p50 && p99 <= 2 * baseline_p99 + Duration::from_millis(100)
            );
        }
    }
}

/// The tables for the largest network take over a second to build, so they must precede `/ready`.
#[test]
#[ignore = "compares times"]
fn verifies_the_first_large_model_after_ready_as_fast_as_the_second() {
    let mut consortium = generate_consortium(2);
    consortium.settings.model_limit = ModelLimit::MaxHiddenUnits(3 * 128);
    let prover = Prover::new(consortium.public_benchmark.clone().unwrap());
    let schema = prover.get_benchmark().get_schema();
    let model = generate_model(schema, &[128; 3], ValueDistribution::Uniform, 1);
    let fixture = Fixture::create(consortium);
    let submissions = map_on_each_core(fixture.consortium.bank_keys.iter(), |key| {
        let transaction =
            zkpot_client::prove_submission(&prover, key, fixture.devnet.get_genesis(), 1, &model);
        (fixture.create_client(Some(key)), fixture.sign_request(key, transaction.unwrap()))
    });
    let (_fixture, runtime) = (fixture.start_validator(), create_runtime(1));
    let latencies = submissions.into_iter().map(|(client, request)| {
        let start_time = Instant::now();
        runtime.block_on(client.submit_request(0, request)).unwrap();
        start_time.elapsed()
    });
    let latencies: Vec<_> = latencies.collect();
    println!("receipts after a start: {latencies:.0?}");
    assert!(latencies[0] < 2 * latencies[1] + Duration::from_millis(100));
}

#[test]
#[ignore = "needs a limit of 18,000 file descriptors"]
fn holds_12_000_connections_in_600_mib() {
    let fixture = Fixture::start(12_000);
    let initial_mib = fixture.read_peak_memory_mib();
    let client_keys = &fixture.consortium.bank_keys;
    let clients = map_on_each_core(client_keys.iter(), |key| fixture.create_client(Some(key)));
    let tasks = clients.into_iter().map(async |client| {
        let mut stream = client.connect_from(0, HTTP_PROTOCOL).await?;
        // A body as long as a submission's grows the connection's buffers.
        send_request(&mut stream, "POST /v1/direct", &[0xff; 13_000]).await.map(|_| stream)
    });
    let runtime = create_runtime(4);
    let results = runtime.block_on(run_at_rate(4_000, tasks));
    let mut streams: Vec<_> = results.into_iter().map(|(result, _)| result.unwrap()).collect();
    for stream in &mut streams {
        assert_eq!(runtime.block_on(send_request(stream, "GET /health", &[])).unwrap(), b"ok\n");
    }
    let memory_mib = fixture.read_peak_memory_mib();
    println!("{} open connections: from {initial_mib} to {memory_mib} MiB", streams.len());
    // The limit is on the whole process, because it prefaults the heap for a burst.
    assert!(memory_mib < 600);
}
