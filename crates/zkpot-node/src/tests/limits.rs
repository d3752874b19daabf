//! Oversized, malformed and stalled requests.

use std::io::{ErrorKind, Read};
use std::net::TcpStream;

use zkpot_api::AttemptRequest;

use super::cluster::{TestCluster, read_response};
use super::wait_until;

const MAX_LENGTH: usize = AttemptRequest::MAX_ENCODED_LENGTH;

fn build_head(content_length: usize) -> Vec<u8> {
    format!("POST /v1/attempts HTTP/1.0\r\ncontent-length: {content_length}\r\n\r\n").into_bytes()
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
    let head = "POST /v1/attempts HTTP/1.1\r\nhost: a\r\ntransfer-encoding: chunked\r\n\r\n";
    let chunk = format!("10000\r\n{}\r\n", "a".repeat(0x10000));
    let request = head.to_owned() + &chunk.repeat(MAX_LENGTH / 0x10000 + 4);
    assert_eq!(read_error_code(cluster.send_raw(request.as_bytes())), (413, "too_large".into()));
}

#[test]
fn refuses_an_oversized_header() {
    let cluster = TestCluster::start(1);
    let request = format!("GET /health HTTP/1.0\r\npadding: {}\r\n\r\n", "a".repeat(100_000));
    assert_eq!(read_response(cluster.send_raw(request.as_bytes())).0, 431);
}

#[test]
fn refuses_a_body_that_is_not_exactly_one_attempt() {
    let cluster = TestCluster::start(1);
    let valid = borsh::to_vec(&cluster.sign_attempt(0, &cluster.prove_score(0, 1))).unwrap();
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
    let partial_request = [build_head(MAX_LENGTH), vec![0; 1_000]].concat();
    let streams: Vec<_> = (0..200).map(|_| cluster.send_raw(&partial_request)).collect();
    let is_evicted = |stream: &&TcpStream| {
        stream.set_nonblocking(true).unwrap();
        // A timeout, unlike an eviction, would send a response.
        stream
            .peek(&mut [0])
            .map_or_else(|e| e.kind() != ErrorKind::WouldBlock, |length| length == 0)
    };
    wait_until(|| streams.iter().filter(is_evicted).count() >= 200 - (64 << 20) / MAX_LENGTH);
    cluster.submit_to(0, &transaction).unwrap();
}

/// The validator in this process has raised the file descriptor limit for both ends.
#[test]
fn serves_a_bank_while_stalled_connections_exceed_the_limit() {
    let cluster = TestCluster::start(1);
    let streams: Vec<_> = (0..1_100).map(|_| cluster.send_raw(b"GET /hea")).collect();
    cluster.submit_to(0, &cluster.prove_score(0, 1)).unwrap();
    let limit = 1_024 + 3 * cluster.consortium.bank_keys.len();
    wait_until(|| streams.iter().filter(|stream| is_open(stream)).count() <= limit);
    assert!(!is_open(&streams[0]) && is_open(&streams[1_099]));
}
