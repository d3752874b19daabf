//! Measures the client's CPU time per submission, against 31 TLS servers on loopback that sign at
//! once. Each submission has a new client, and so new connections.
//!
//! ```sh
//! cargo run --release -p zkpot-client --example submission_cost -- CONCURRENCY
//! ```

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use rustix::time::{ClockId, clock_gettime};
use tokio::net::TcpListener;
use tokio::runtime::Builder;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use zkpot_client::{Client, SubmitOptions, SubmitOutcome, get_time_ms};
use zkpot_ledger::claims::{Ack, Vote};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{
    Attempt, Committee, DirectRequest, DirectResponse, Ed25519, Progress, SecretKey,
};
use zkpot_tls::{ClientPolicy, Identity, create_server_config};

const SUBMISSION_COUNT: usize = 600;
const PROOF_LENGTH: usize = 12_500;
const WORKER_COUNT: usize = 3;

static CLIENT_CPU_NS: AtomicU64 = AtomicU64::new(0);

fn main() {
    let concurrency: usize = std::env::args().nth(1).map_or(1, |count| count.parse().unwrap());
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(WORKER_COUNT).enable_all();
    let servers = builder.thread_name("server").build().unwrap();
    let clients =
        builder.thread_name("client").on_thread_stop(add_thread_cpu_time).build().unwrap();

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
        servers.spawn(serve_validator(listener, committee.clone(), key.clone()));
    }

    let mut durations = clients.block_on(async {
        let submit = |_| submit_repeatedly(consortium.clone(), SUBMISSION_COUNT / concurrency);
        (0..concurrency).map(submit).collect::<JoinSet<_>>().join_all().await.concat()
    });
    drop(clients);
    durations.sort();
    let cpu_time = Duration::from_nanos(CLIENT_CPU_NS.load(Relaxed)) / durations.len() as u32;
    println!("CPU time {cpu_time:.2?}, median receipt {:.2?}", durations[durations.len() / 2]);
}

fn add_thread_cpu_time() {
    let time = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    CLIENT_CPU_NS.fetch_add(time.as_nanos() as u64, Relaxed);
}

async fn submit_repeatedly(consortium: TestConsortium, count: usize) -> Vec<Duration> {
    let (genesis, key) = (consortium.build_genesis(), &consortium.bank_keys[0]);
    let transaction = consortium.sign_submission(0, 1, 90, vec![0; PROOF_LENGTH].into());
    let mut durations = Vec::new();
    for _ in 0..count {
        let client = Client::new(Arc::clone(&genesis), Some(key));
        let report = client.submit(key, &transaction, &SubmitOptions::default()).await.unwrap();
        assert!(matches!(report.outcome, SubmitOutcome::Saved(_)), "{report:?}");
        client.wait_for_deliveries().await;
        durations.push(report.end_time);
    }
    durations
}

async fn serve_validator(listener: TcpListener, committee: Committee, key: SecretKey) {
    let config =
        create_server_config(&Identity::from_seed(key.expose_seed()), ClientPolicy::Optional);
    let (acceptor, signer) = (TlsAcceptor::from(Arc::new(config)), Arc::new((committee, key)));
    while let Ok((stream, _)) = listener.accept().await {
        stream.set_nodelay(true).unwrap();
        let (handshake, signer) = (acceptor.accept(stream), Arc::clone(&signer));
        tokio::spawn(async move {
            let (committee, key) = &*signer;
            let service = service_fn(|request: Request<Incoming>| async move {
                let body = request.into_body().collect().await?.to_bytes();
                let progress = sign_request(committee, key, &borsh::from_slice(&body).unwrap());
                let body = borsh::to_vec(&DirectResponse::Progress(progress)).unwrap();
                Ok::<_, hyper::Error>(Response::new(Full::new(Bytes::from(body))))
            });
            let stream = TokioIo::new(handshake.await.ok()?);
            http1::Builder::new().serve_connection(stream, service).await.ok()
        });
    }
}

fn sign_request(committee: &Committee, key: &SecretKey, request: &DirectRequest) -> Progress {
    let (configuration_hash, transaction_id) =
        (committee.get_configuration_hash(), request.get_transaction_id());
    let DirectRequest::Attempt { attempt, transaction, .. } = request else {
        let ack = committee.sign_claim(key, Ack { transaction_id }).unwrap().into_inner();
        return Progress::Ack { configuration_hash, ack };
    };
    let (sender, nonce) = (transaction.get_header().sender, attempt.attempt.nonce);
    let attempt_id = Attempt::new_direct(transaction_id, sender, nonce).compute_id();
    let vote = committee.sign_claim(key, Vote { transaction_id, attempt_id }).unwrap().into_inner();
    Progress::Vote { configuration_hash, vote }
}
