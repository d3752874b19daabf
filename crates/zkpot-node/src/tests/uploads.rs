//! Concurrent, repeated and wrong uploads of benchmarks.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use zkpot_api::{Availability, BenchmarkRelease, ErrorCode};
use zkpot_files::FileFormat;
use zkpot_ledger::{BenchmarkDigest, Digest};
use zkpot_model::Benchmark;

use super::cluster::{TestCluster, read_response};
use super::limits::BlockingClock;
use super::{TIMEOUT, wait_until};
use crate::{ApiAccess, Environment, Node};

/// Sends the header of an upload of the cluster's benchmark.
fn start_upload(cluster: &TestCluster, length: u64) -> TcpStream {
    let digest = BenchmarkDigest(cluster.benchmark.get_digest());
    let header =
        format!("PUT /v1/benchmarks/{digest} HTTP/1.0\r\nContent-Length: {length}\r\n\r\n");
    cluster.send_raw(header.as_bytes())
}

/// Like [`start_upload`], but it returns once the validator has started to read the body.
fn start_accepted_upload(cluster: &TestCluster, length: u64) -> TcpStream {
    let digest = BenchmarkDigest(cluster.benchmark.get_digest());
    let header = format!(
        "PUT /v1/benchmarks/{digest} HTTP/1.1\r\nConnection: close\r\nExpect: 100-continue\r\n\
         Content-Length: {length}\r\n\r\n"
    );
    let (mut stream, mut response) = (cluster.send_raw(header.as_bytes()), [0; 25]);
    stream.read_exact(&mut response).unwrap();
    assert_eq!(&response, b"HTTP/1.1 100 Continue\r\n\r\n");
    stream
}

#[test]
fn answers_the_upload_of_a_stored_benchmark_without_its_body() {
    let cluster = TestCluster::start(1);
    assert_eq!(read_response(start_upload(&cluster, Benchmark::MAX_LENGTH)).0, 204);
}

#[test]
fn concurrent_uploads_of_the_largest_length_all_succeed_once_one_is_complete() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.configs[0].benchmarks.clear();
    cluster.start_node(0);
    cluster.wait_for_availability(0, Availability::NoBenchmark);
    let file = cluster.benchmark.encode_file();
    let mut uploads = vec![start_accepted_upload(&cluster, file.len() as u64)];
    for _ in 0..8 {
        uploads.push(start_accepted_upload(&cluster, Benchmark::MAX_LENGTH));
        uploads.last().unwrap().write_all(&[0; 1 << 10]).unwrap();
    }
    uploads[0].write_all(&file).unwrap();
    let statuses: Vec<_> = uploads.into_iter().map(|upload| read_response(upload).0).collect();
    assert_eq!(statuses, [204; 9]);
}

/// Otherwise a release that follows the response could reach the replica before that event.
#[test]
fn answers_an_upload_only_after_the_replica_has_handled_its_event() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.configs[0].benchmarks.clear();
    let clock = Arc::new(BlockingClock(cluster.prepare_start().clock, Default::default()));
    let environment = Environment { clock: clock.clone(), ..Environment::default() };
    cluster.nodes[0] = Some(Node::start(&cluster.configs[0], environment).unwrap());
    cluster.wait_for_availability(0, Availability::NoBenchmark);
    let (file, endpoint) = (cluster.benchmark.encode_file(), cluster.connect_to(0));
    let digest = BenchmarkDigest(cluster.benchmark.get_digest());

    let guard = clock.1.lock();
    let mut upload = start_upload(&cluster, file.len() as u64);
    upload.write_all(&file).unwrap();
    wait_until(|| cluster.runtime.block_on(endpoint.fetch_benchmark(digest)).is_ok());
    upload.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    assert!(upload.peek(&mut [0]).is_err(), "the response precedes the replica's event");
    drop(guard);
    upload.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(read_response(upload).0, 204);
}

#[test]
fn refuses_a_benchmark_with_another_schema_at_release_and_admission() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.consortium.settings.schema_digest = Digest([7; 32]);
    // The validator's configuration file names the benchmark, so it is on the disk.
    cluster.start_node(0);
    cluster.wait_for_availability(0, Availability::NoBenchmark);
    let (endpoint, file) = (cluster.connect_to(0), cluster.benchmark.encode_file().into());
    let (digest, release) =
        (cluster.benchmark.get_digest().into(), BenchmarkRelease { signature: None });
    let code = cluster.expect_code(endpoint.store_benchmark(digest, release, file));
    assert_eq!(code, ErrorCode::WrongBenchmark);
    let refusal = cluster.submit_to(0, &cluster.prove_score(0, 1)).unwrap_err();
    assert_eq!(refusal.get_code(), Some(ErrorCode::BenchmarkUnavailable));
}

#[test]
fn stores_a_benchmark_of_over_512_features_only_under_rules_version_4() {
    let benchmark = zkpot_proof::testing::generate_code_benchmark(2, 513, 1);
    let digest = BenchmarkDigest(benchmark.get_digest());
    for (rules_version, expected) in [(3, Err(Some(ErrorCode::TooLarge))), (4, Ok(()))] {
        let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
        let settings = &mut cluster.consortium.settings;
        settings.rules_version = rules_version;
        settings.schema_digest = Digest(benchmark.get_schema().get_digest());
        settings.schedule[0].digest = digest;
        cluster.configs[0].benchmarks.clear();
        cluster.start_node(0);
        cluster.wait_for_availability(0, Availability::NoBenchmark);
        let (endpoint, release) = (cluster.connect_to(0), BenchmarkRelease { signature: None });
        let upload = endpoint.store_benchmark(digest, release, benchmark.encode_file().into());
        let actual = cluster.runtime.block_on(upload).map_err(|error| error.get_code());
        assert_eq!(actual, expected, "rules version {rules_version}");
    }
}
