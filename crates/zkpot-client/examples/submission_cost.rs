//! Measures the client's CPU time and bytes per submission, against TLS servers on loopback that sign at
//! once.
//!
//! ```sh
//! cargo run --release -p zkpot-client --example submission_cost -- MODE VALIDATORS PROOF_BYTES RATE COUNT
//! ```
//!
//! `MODE` is `connected` or `new` for a lone bank on lasting or new connections, or `processor`. `COUNT`
//! submissions start at `RATE` a second.

#[path = "../tests/client/stream_server.rs"]
mod stream_server;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use tokio::net::TcpListener;
use tokio::runtime::Builder;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use zkpot_api::ClientFrame;
use zkpot_client::{
    ConnectionSet, LedgerReader, SubmitOptions, SubmitOutcome, Submitter, get_time_ms,
};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Committee, Ed25519, Transaction};

use self::stream_server::StreamServer;

const USAGE: &str = "expected connected|new|processor VALIDATORS PROOF_BYTES RATE COUNT";
const ROUND_DURATION_MS: u64 = 600_000;
const WORKER_COUNT: usize = 3;
const HANDSHAKE_TIME: Duration = Duration::from_millis(500);

static CLIENT_CPU_NS: AtomicU64 = AtomicU64::new(0);
static FRAME_COUNT: AtomicUsize = AtomicUsize::new(0);
static FRAME_BYTES: AtomicUsize = AtomicUsize::new(0);

fn main() {
    let mut arguments = std::env::args().skip(1);
    let mode = arguments.next().filter(|mode| ["connected", "new", "processor"].contains(&&**mode));
    let mode = mode.expect(USAGE);
    let [validator_count, proof_length, rate, count]: [usize; 4] =
        std::array::from_fn(|_| arguments.next().and_then(|text| text.parse().ok()).expect(USAGE));
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(WORKER_COUNT).enable_all();
    let servers = builder.thread_name("server").build().unwrap();

    let mut consortium = TestConsortium::new(1, validator_count, count);
    consortium.settings.timing.start_time_ms = get_time_ms();
    consortium.settings.timing.round_duration_ms = ROUND_DURATION_MS;
    let mut listeners = Vec::new();
    for validator in &mut consortium.settings.validators {
        let listener = servers.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        validator.api_url = format!("https://{}", listener.local_addr().unwrap());
        listeners.push(listener);
    }
    let committee = Committee::new(1, consortium.build_genesis(), &Ed25519);
    for (listener, key) in listeners.into_iter().zip(&consortium.validator_keys) {
        servers.spawn(serve_validator(listener, StreamServer::new(&committee, key)));
    }
    let proof = Bytes::from(vec![0; proof_length]);
    let sign = |bank| consortium.sign_submission(bank, 1, 90, proof.clone());
    let transactions = Vec::from_iter((0..count).map(sign));

    builder.thread_name("client").on_thread_stop(add_thread_cpu_time);
    let submissions = submit_all(&mode, &consortium, transactions, rate as u32);
    let mut durations = builder.build().unwrap().block_on(submissions);
    durations.sort();
    println!(
        "{mode}: CPU time {:.2?}, {:.1} frames of {} bytes, receipt p50 {:.2?}, p99 {:.2?}",
        Duration::from_nanos(CLIENT_CPU_NS.load(Relaxed)) / count as u32,
        FRAME_COUNT.load(Relaxed) as f64 / count as f64,
        FRAME_BYTES.load(Relaxed) / count,
        durations[count / 2],
        durations[count * 99 / 100],
    );
}

fn add_thread_cpu_time() {
    let time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    CLIENT_CPU_NS.fetch_add(time.as_nanos() as u64, Relaxed);
}

/// Returns the time until each receipt.
async fn submit_all(
    mode: &str,
    consortium: &TestConsortium,
    transactions: Vec<Transaction>,
    rate: u32,
) -> Vec<Duration> {
    let genesis = consortium.build_genesis();
    let create_reader =
        |key| LedgerReader::new(Arc::clone(&genesis), ConnectionSet::new(Some(key)));
    let shared_submitter = match mode {
        "new" => None,
        "connected" => Some(Submitter::new(create_reader(&consortium.bank_keys[0]))),
        _ => Some(Submitter::for_processor(create_reader(&consortium.bank_keys[0]))),
    };
    shared_submitter.as_ref().inspect(|submitter| submitter.open_connections(1));
    sleep(HANDSHAKE_TIME).await;
    let (start_time, mut tasks) = (Instant::now(), JoinSet::new());
    for ((index, transaction), key) in (0..).zip(transactions).zip(&consortium.bank_keys) {
        sleep_until(start_time + Duration::from_secs(index) / rate).await;
        let submitter =
            shared_submitter.clone().unwrap_or_else(|| Submitter::new(create_reader(key)));
        let key = key.clone();
        tasks.spawn(async move {
            let report =
                submitter.submit(&key, &transaction, &SubmitOptions::default()).await.unwrap();
            assert!(matches!(report.outcome, SubmitOutcome::Saved(_)), "{report:?}");
            submitter.wait_for_deliveries().await;
            report.end_time
        });
    }
    tasks.join_all().await
}

async fn serve_validator(listener: TcpListener, server: StreamServer) {
    let count_frame = |frame: &ClientFrame| {
        FRAME_COUNT.fetch_add(1, Relaxed);
        FRAME_BYTES.fetch_add(borsh::object_length(frame).unwrap(), Relaxed);
        true
    };
    while let Ok((socket, _)) = listener.accept().await {
        socket.set_nodelay(true).unwrap();
        tokio::spawn(server.clone().serve_connection(socket, count_frame));
    }
}
