//! Oversized, malformed, stalled and too frequent requests.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use futures::future::join_all;
use zkpot_api::ErrorCode;
use zkpot_client::RoundSelector;
use zkpot_ledger::DirectRequest;

use super::cluster::{TestCluster, read_response};
use super::{TIMEOUT, wait_until};
use crate::{ApiAccess, Environment, Node, WallClock};

const MAX_LENGTH: usize = DirectRequest::MAX_ENCODED_LENGTH;

fn build_head(content_length: usize) -> Vec<u8> {
    format!("POST /v1/direct HTTP/1.0\r\ncontent-length: {content_length}\r\n\r\n").into_bytes()
}

pub fn encode_post(request: &DirectRequest) -> Vec<u8> {
    let body = borsh::to_vec(request).unwrap();
    [build_head(body.len()), body].concat()
}

fn read_error_code(stream: TcpStream) -> (u16, String) {
    let (status, body) = read_response(stream);
    let error: zkpot_api::ApiError = serde_json::from_str(&body).unwrap();
    (status, error.code.to_string())
}

fn is_open(mut stream: &TcpStream) -> bool {
    stream.set_nonblocking(true).unwrap();
    stream.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

#[test]
fn refuses_an_oversized_length_without_waiting_for_the_body() {
    let cluster = TestCluster::start(1);
    for length in [MAX_LENGTH + 1, 1 << 50] {
        assert_eq!(
            read_error_code(cluster.send_raw(&build_head(length))),
            (413, "too_large".into())
        );
    }
}

#[test]
fn delivers_the_refusal_to_a_client_that_sends_its_oversized_body() {
    let cluster = TestCluster::start(1);
    let request = [build_head(16 << 20), vec![0; 16 << 20]].concat();
    assert_eq!(read_error_code(cluster.send_raw(&request)), (413, "too_large".into()));
}

#[test]
fn refuses_an_oversized_chunked_body() {
    let cluster = TestCluster::start(1);
    let head = "POST /v1/direct HTTP/1.1\r\nhost: a\r\ntransfer-encoding: chunked\r\n\r\n";
    let chunk = format!("10000\r\n{}\r\n", "a".repeat(0x10000));
    let request = head.to_owned() + &chunk.repeat(MAX_LENGTH / 0x10000 + 4);
    assert_eq!(read_error_code(cluster.send_raw(request.as_bytes())), (413, "too_large".into()));
}

#[test]
fn refuses_an_oversized_header() {
    let cluster = TestCluster::start(1);
    for (length, expected) in [(16_000, 200), (17_000, 431), (100_000, 431)] {
        let request = format!("GET /health HTTP/1.0\r\npadding: {}\r\n\r\n", "a".repeat(length));
        assert_eq!(read_response(cluster.send_raw(request.as_bytes())).0, expected, "{length}");
    }
}

#[test]
fn refuses_a_body_that_is_not_exactly_one_request() {
    let cluster = TestCluster::start(1);
    let valid = borsh::to_vec(&cluster.sign_vote_request(0, &cluster.prove_score(0, 1))).unwrap();
    let extended = [&valid[..], &[0]].concat();
    for body in [&[][..], &[0xff; 500], &valid[..valid.len() - 1], &extended] {
        let stream = cluster.send_raw(&[&build_head(body.len()), body].concat());
        assert_eq!(read_error_code(stream), (400, "malformed_request".into()));
    }
}

#[test]
fn serves_a_bank_while_stalled_uploads_exceed_the_memory_budget() {
    let cluster = TestCluster::start(1);
    let transaction = cluster.prove_score(0, 1);
    let partial_request = [build_head(MAX_LENGTH), vec![0; MAX_LENGTH - 1]].concat();
    let mut streams: Vec<_> = (0..200).map(|_| cluster.send_raw(&[])).collect();
    // A write fails if its connection is evicted meanwhile.
    streams.iter_mut().for_each(|stream| drop(stream.write_all(&partial_request)));
    let is_evicted = |stream: &&TcpStream| {
        stream.set_nonblocking(true).unwrap();
        // A timeout, unlike an eviction, would send a response.
        stream
            .peek(&mut [0])
            .map_or_else(|e| e.kind() != ErrorKind::WouldBlock, |length| length == 0)
    };
    let mut last_counts = None;
    wait_until(|| {
        let answered_count = streams
            .iter()
            .filter(|stream| !is_evicted(stream) && stream.peek(&mut [0]).is_ok())
            .count();
        let evicted_count = streams.iter().filter(is_evicted).count();
        if last_counts.replace((evicted_count, answered_count))
            != Some((evicted_count, answered_count))
        {
            println!(
                "{evicted_count} connections are evicted, and {answered_count} have a response"
            );
        }
        evicted_count >= 200 - (64 << 20) / MAX_LENGTH
    });
    cluster.submit_to(0, &transaction).unwrap();
}

/// The validator in this process has raised the file descriptor limit for both ends.
#[test]
fn serves_a_bank_while_stalled_connections_exceed_the_limit() {
    let cluster = TestCluster::start(1);
    // Connections take their slots in concurrent tasks. Only its response shows that one is the oldest.
    let mut streams = vec![cluster.send_raw(b"GET /health HTTP/1.1\r\n\r\nGET /hea")];
    assert!(streams[0].read(&mut [0; 1_024]).unwrap() > 0);
    wait_until(|| is_open(&streams[0]));
    streams.extend((1..1_100).map(|_| cluster.send_raw(b"GET /hea")));
    cluster.submit_to(0, &cluster.prove_score(0, 1)).unwrap();
    let limit = 1_024 + 3 * cluster.consortium.bank_keys.len();
    wait_until(|| streams.iter().filter(|stream| is_open(stream)).count() <= limit);
    // Each evicted connection closes in its own task.
    wait_until(|| !is_open(&streams[0]));
    assert!(is_open(&streams[1_099]));
}

#[test]
fn a_burst_at_busy_api_threads_evicts_the_idle_connection() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.configs[0].api_threads = Some(std::num::NonZeroUsize::MIN);
    cluster.start_nodes([0]);
    let mut idle_stream = cluster.send_raw(b"GET /health HTTP/1.1\r\n\r\nGET /hea");
    assert!(idle_stream.read(&mut [0; 1_024]).unwrap() > 0);
    wait_until(|| is_open(&idle_stream));
    let (sender, receiver) = std::sync::mpsc::sync_channel(0);
    cluster.nodes[0]
        .as_ref()
        .unwrap()
        .get_runtimes()
        .api
        .spawn(async move { [sender.send(()), sender.send(())] });
    receiver.recv().unwrap();
    let streams: Vec<_> = (0..1_100).map(|_| cluster.send_raw(b"GET /hea")).collect();
    receiver.recv().unwrap();
    wait_until(|| !is_open(&idle_stream));
    assert!(is_open(&streams[1_099]));
}

#[test]
fn refuses_one_banks_vote_requests_past_its_rate_and_still_serves_its_reads_and_other_banks() {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    cluster.start_nodes([0]);
    let duplicate = cluster.sign_vote_request(0, &cluster.prove_score(0, 1));
    let other_request = cluster.sign_vote_request(0, &cluster.prove_score(1, 1));
    // Each has connections of its own, and all share the key's quota.
    let endpoints = [(); 4].map(|()| cluster.connect_to(0));
    let send_duplicates = || {
        let attempts = endpoints.iter().cycle().take(120);
        let attempts = attempts.map(|endpoint| endpoint.send_direct_request(&duplicate));
        let results = cluster.runtime.block_on(join_all(attempts));
        results.into_iter().find_map(Result::err)?.get_code()
    };
    // The first ones are within the burst.
    cluster.runtime.block_on(endpoints[0].send_direct_request(&duplicate)).unwrap();
    assert_eq!(send_duplicates(), None);
    assert_eq!((0..100).find_map(|_| send_duplicates()), Some(ErrorCode::Overloaded));

    let other_bank = cluster.connect_as(0, Some(&cluster.consortium.bank_keys[1]));
    cluster.runtime.block_on(other_bank.send_direct_request(&other_request)).unwrap();
    let record = cluster.finalize_round(1);
    let reads = endpoints.iter().cycle().take(400);
    let reads = reads.map(|endpoint| endpoint.fetch_record(RoundSelector::Latest, TIMEOUT));
    assert!(cluster.runtime.block_on(join_all(reads)).iter().all(|r| r.as_ref() == Ok(&record)));
}

#[test]
fn answers_every_poll_of_a_connection_past_its_quota() {
    const POLL_COUNT: usize = 5_000;
    let cluster = TestCluster::start(1);
    let polls = "GET /health HTTP/1.1\r\nhost: a\r\n\r\n".repeat(POLL_COUNT);
    let mut stream = cluster.send_raw(&[]);
    let mut writer = stream.try_clone().unwrap();
    let requests = polls + "GET /metrics HTTP/1.0\r\n\r\n";
    let writing = std::thread::spawn(move || writer.write_all(requests.as_bytes()).unwrap());
    let mut responses = String::new();
    stream.read_to_string(&mut responses).unwrap();
    writing.join().unwrap();
    assert_eq!(responses.matches("\r\n\r\nok\n").count(), POLL_COUNT);
    let (_, count) = responses.split_once("\nzkpot_requests_past_quota_total ").unwrap();
    assert!(!count.starts_with('0'));
}

#[cfg(target_os = "linux")]
#[test]
fn stores_the_admission_of_a_client_that_closes_right_after_sending() {
    let cluster = TestCluster::start(1);
    let transactions = [0, 1, 2, 3].map(|bank| cluster.prove_score(bank, 1));
    for transaction in &transactions {
        let vote = cluster.send_direct(0, &cluster.sign_vote_request(0, transaction)).unwrap();
        let admission = super::direct::build_admission(transaction, &[vote]);
        let body = borsh::to_vec(&DirectRequest::Admission(admission)).unwrap();
        let head = format!("POST /v1/direct HTTP/1.1\r\ncontent-length: {}\r\n\r\n", body.len());
        let mut stream = cluster.send_raw(head.as_bytes());
        std::thread::sleep(std::time::Duration::from_millis(50));
        // The end of the stream then arrives in the same segment as the body.
        socket2::SockRef::from(&stream).set_tcp_cork(true).unwrap();
        stream.write_all(&body).unwrap();
    }
    wait_until(|| cluster.fetch_text("/metrics").1.contains("zkpot_admitted_transactions 4\n"));
}

/// Blocks the consensus thread, at its next reading of the clock, while the test holds the lock.
pub struct BlockingClock(pub Arc<dyn WallClock>, pub parking_lot::Mutex<()>);

impl WallClock for BlockingClock {
    fn get_time(&self) -> std::time::SystemTime {
        let _guard = (std::thread::current().name() == Some("consensus")).then(|| self.1.lock());
        self.0.get_time()
    }
}

#[test]
fn bounds_the_memory_of_complete_requests_that_wait_for_the_replica() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    let clock = Arc::new(BlockingClock(cluster.prepare_start().clock, Default::default()));
    let environment = Environment { clock: clock.clone(), ..Environment::default() };
    cluster.nodes[0] = Some(Node::start(&cluster.configs[0], environment).unwrap());
    cluster.start_nodes([0]);
    let mut transaction = cluster.prove_score(0, 1);
    transaction.proof = vec![0; 1 << 20].into();
    let request = encode_post(&cluster.sign_vote_request(0, &transaction));

    let _blocked = clock.1.lock();
    let mut streams: Vec<_> = (0..200).map(|_| cluster.send_raw(&[])).collect();
    // A write fails if its connection is evicted meanwhile.
    streams.iter_mut().for_each(|stream| drop(stream.write_all(&request)));
    wait_until(|| streams.iter().filter(|stream| is_open(stream)).count() <= 2 * 64);
}

/// The file that the slow reads open is a named pipe, so they last until the test closes it.
#[cfg(target_os = "linux")]
#[test]
fn serves_a_banks_reads_while_many_slow_reads_of_another_bank_are_pending() {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    cluster.start_nodes([0]);
    cluster.finalize_round(1);
    let digest = zkpot_ledger::Digest([7; 32]);
    let path = cluster.configs[0].data_directory.join(format!("benchmarks/schemas/{digest}"));
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    let pipe = std::fs::File::options().read(true).write(true).open(&path).unwrap();
    let endpoints = [(); 8].map(|()| cluster.connect_to(0));
    let other_bank = cluster.connect_as(0, Some(&cluster.consortium.bank_keys[1]));
    let result = cluster.runtime.block_on(async {
        let slow_reads = join_all(endpoints.iter().map(|e| e.find_schema_benchmark(digest)));
        let read_headers = async {
            for _ in 0..50 {
                other_bank.fetch_header(RoundSelector::Latest, Default::default()).await?;
            }
            Ok::<_, zkpot_client::RequestError>(())
        };
        tokio::select! {
            _ = slow_reads => None,
            result = read_headers => Some(result),
        }
    });
    std::fs::remove_file(path).unwrap();
    drop(pipe);
    assert_eq!(result, Some(Ok(())));
}

#[test]
fn unusual_failures_have_their_documented_status_and_body() {
    let cluster = TestCluster::start(1);
    let (status, error) = cluster.fetch_json(&format!("/v1/records/0/transactions/{:064}", 0));
    assert_eq!((status, error["message"].as_str()), (404, Some("round 0 has no record")));
    let page = include_str!("../../../../docs/api.md");
    let unparsable = "POST /v1/direct HTTP/1.0\r\ncontent-length: -1\r\n\r\n";
    for request in [unparsable, "no HTTP at all\r\n\r\n"] {
        let actual = read_error_code(cluster.send_raw(request.as_bytes()));
        assert_eq!(actual, (400, "malformed_request".into()));
    }
    // The responses to earlier requests of the connection stay intact.
    let pipelined = format!("GET /v1/records/x HTTP/1.1\r\nhost: a\r\n\r\n{unparsable}");
    let (status, text) = read_response(cluster.send_raw(pipelined.as_bytes()));
    assert_eq!((status, text.matches("malformed_request").count()), (400, 2), "{text}");
    let digest = zkpot_ledger::BenchmarkDigest(cluster.benchmark.get_digest());
    let request = format!("GET /v1/benchmarks/{digest} HTTP/1.0\r\nrange: bytes=999999-\r\n\r\n");
    assert_eq!(
        read_error_code(cluster.send_raw(request.as_bytes())),
        (416, "unsatisfiable_range".into())
    );
    assert!(page.contains("| 416 | `unsatisfiable_range`"));
}
