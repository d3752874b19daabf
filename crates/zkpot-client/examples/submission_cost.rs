//! Measures the client's CPU time per submission, against 31 TLS servers on loopback that sign at
//! once: on lasting connections, and on new ones.
//!
//! ```sh
//! cargo run --release -p zkpot-client --example submission_cost -- CONCURRENCY
//! ```

#[path = "../tests/client/stream_server.rs"]
mod stream_server;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::net::TcpListener;
use tokio::runtime::Builder;
use tokio::task::JoinSet;
use zkpot_client::{
    ConnectionSet, LedgerReader, SubmitOptions, SubmitOutcome, Submitter, get_time_ms,
};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Committee, Ed25519};

use self::stream_server::StreamServer;

const SUBMISSION_COUNT: usize = 600;
const PROOF_LENGTH: usize = 12_500;
const WORKER_COUNT: usize = 3;

static CLIENT_CPU_NS: AtomicU64 = AtomicU64::new(0);

fn main() {
    let concurrency: usize = std::env::args().nth(1).map_or(1, |count| count.parse().unwrap());
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(WORKER_COUNT).enable_all();
    let servers = builder.thread_name("server").build().unwrap();

    let mut consortium = TestConsortium::new(1, 31, 1);
    consortium.settings.timing.start_time_ms = get_time_ms();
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

    builder.thread_name("client").on_thread_stop(add_thread_cpu_time);
    for (name, is_connected) in [("connected", true), ("new", false)] {
        let count = SUBMISSION_COUNT / concurrency;
        let submit = |_| submit_repeatedly(consortium.clone(), count, is_connected);
        let mut durations = builder.build().unwrap().block_on(async {
            (0..concurrency).map(submit).collect::<JoinSet<_>>().join_all().await.concat()
        });
        durations.sort();
        let cpu_time =
            Duration::from_nanos(CLIENT_CPU_NS.swap(0, Relaxed)) / durations.len() as u32;
        let median = durations[durations.len() / 2];
        println!("{name}: CPU time {cpu_time:.2?}, median receipt {median:.2?}");
    }
}

fn add_thread_cpu_time() {
    let time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    CLIENT_CPU_NS.fetch_add(time.as_nanos() as u64, Relaxed);
}

async fn submit_repeatedly(
    consortium: TestConsortium,
    count: usize,
    is_connected: bool,
) -> Vec<Duration> {
    let (genesis, key) = (consortium.build_genesis(), &consortium.bank_keys[0]);
    let transaction = consortium.sign_submission(0, 1, 90, vec![0; PROOF_LENGTH].into());
    let create_submitter =
        || Submitter::new(LedgerReader::new(Arc::clone(&genesis), ConnectionSet::new(Some(key))));
    let (connected_submitter, mut durations) = (is_connected.then(create_submitter), Vec::new());
    for _ in 0..count {
        let submitter = connected_submitter.clone().unwrap_or_else(create_submitter);
        let report = submitter.submit(key, &transaction, &SubmitOptions::default()).await.unwrap();
        assert!(matches!(report.outcome, SubmitOutcome::Saved(_)), "{report:?}");
        submitter.wait_for_deliveries().await;
        durations.push(report.end_time);
    }
    durations
}

async fn serve_validator(listener: TcpListener, server: StreamServer) {
    while let Ok((socket, _)) = listener.accept().await {
        socket.set_nodelay(true).unwrap();
        tokio::spawn(server.clone().serve_connection(socket, |_| true));
    }
}
