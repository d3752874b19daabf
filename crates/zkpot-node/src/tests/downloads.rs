//! Ranges, manifests and the rate of downloads, and the benchmarks of feature schemas.

use std::io::Read;
use std::time::Instant;

use zkpot_api::{BenchmarkRelease, ErrorCode, Manifest};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{BenchmarkDigest, Digest, Participant, Signer};
use zkpot_model::Benchmark;
use zkpot_proof::testing::{ValueDistribution, generate_benchmark};

use super::cluster::TestCluster;
use crate::ApiAccess;

/// Returns the lowercase head and the body of the response to a `GET` with the header `Range: range`.
fn fetch_range(cluster: &TestCluster, target: &str, range: &str) -> (String, Vec<u8>) {
    let (request, mut head) = (format!("GET {target} HTTP/1.0\r\nRange: {range}\r\n\r\n"), vec![]);
    cluster.send_raw(request.as_bytes()).read_to_end(&mut head).unwrap();
    let body = head.split_off(head.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4);
    (String::from_utf8(head).unwrap().to_lowercase(), body)
}

#[test]
fn serves_the_ranges_and_the_manifest_of_a_benchmark_within_the_uplink() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    let benchmark = generate_benchmark(20_000, 4, ValueDistribution::Uniform, 2);
    let (file, path) = (benchmark.encode_file(), cluster.get_path("large"));
    benchmark.write_file(&path, IfExists::Fail).unwrap();
    cluster.configs[0].benchmarks.push(path);
    cluster.configs[0].uplink_mbit_s = 5.try_into().ok();
    cluster.start_nodes([0]);
    let target = format!("/v1/benchmarks/{}", BenchmarkDigest(benchmark.get_digest()));
    let length = file.len();
    for (range, status, expected) in [
        ("bytes=40000-99999", 206, 40_000..100_000),
        ("bytes=170000-", 206, 170_000..length),
        ("bytes=170000-999999999", 206, 170_000..length),
        ("bytes=-32", 206, length - 32..length),
        ("bytes=0-1, 5-6", 200, 0..length),
        ("rows=1-2", 200, 0..length),
    ] {
        let start_time = Instant::now();
        let (head, body) = fetch_range(&cluster, &target, range);
        let content_range = format!("bytes {}-{}/{length}\r\n", expected.start, expected.end - 1);
        assert!(head.contains(&format!(" {status} ")) && body == file[expected], "{range}: {head}");
        assert_eq!(head.contains(&content_range), status == 206, "{head}");
        assert!(body.len() as f64 <= 20e3 + 500e3 * start_time.elapsed().as_secs_f64(), "{range}");
    }
    assert!(fetch_range(&cluster, &target, &format!("bytes={length}-")).0.contains(" 416 "));
    let expected = Manifest::from_reader(&file[..], length as u64).unwrap();
    assert_eq!(
        cluster.fetch_json(&format!("{target}/manifest")),
        (200, serde_json::json!(expected))
    );
}

#[test]
fn computes_no_manifest_of_a_damaged_file() {
    let cluster = TestCluster::start(1);
    let digest = BenchmarkDigest(cluster.benchmark.get_digest());
    let mut file = cluster.benchmark.encode_file();
    file[200] ^= 1;
    std::fs::write(cluster.get_path(&format!("data-0/benchmarks/{digest}")), file).unwrap();
    assert_ne!(cluster.fetch_text(&format!("/v1/benchmarks/{digest}/manifest")).0, 200);
}

#[test]
fn only_a_curator_publishes_an_unscheduled_benchmark_and_only_a_public_one_of_the_schema() {
    let (mut cluster, curator) =
        (TestCluster::new(1, ApiAccess::Plaintext), derive_key(1, "curator", 0));
    let entry = Participant { name: "curator".into(), public_key: curator.get_public_key() };
    cluster.consortium.settings.curators.push(entry);
    cluster.start_nodes([0]);
    let select_rows = |salt| cluster.benchmark.select_rows(&[0, 1, 2], salt).unwrap();
    let [public, holdout] = [Benchmark::PUBLIC_SALT, [1; 32]].map(select_rows);
    let other_schema = generate_benchmark(64, 5, ValueDistribution::Uniform, 1);
    let (endpoint, chain_id) = (cluster.connect_to(0), cluster.consortium.build_genesis().chain_id);
    for (key, benchmark, is_accepted) in [
        (&cluster.consortium.validator_keys[0], &public, false),
        (&curator, &holdout, false),
        (&curator, &other_schema, false),
        (&curator, &public, true),
    ] {
        let digest = BenchmarkDigest(benchmark.get_digest());
        let signature = Some(key.sign_digest(&BenchmarkRelease::compute_digest(chain_id, digest)));
        let file = benchmark.encode_file().into();
        cluster.runtime.block_on(async {
            let result =
                endpoint.store_benchmark(digest, BenchmarkRelease { signature }, file).await;
            let expected = is_accepted.then_some(()).ok_or(Some(ErrorCode::WrongBenchmark));
            assert_eq!(result.map_err(|error| error.get_code()), expected);
            assert_eq!(endpoint.fetch_benchmark(digest).await.is_ok(), is_accepted);
            let found = endpoint.find_schema_benchmark(Digest(benchmark.get_schema().get_digest()));
            assert_eq!(found.await == Ok(digest), is_accepted);
        });
    }
}

#[test]
fn a_page_ends_before_a_damaged_transaction() {
    let cluster = TestCluster::start(1);
    let mut transactions = [0, 1, 2].map(|bank| cluster.prove_score(bank, 1));
    transactions.iter().for_each(|transaction| drop(cluster.submit_to(0, transaction).unwrap()));
    transactions.sort_by_key(|transaction| transaction.get_header().compute_id());
    cluster.finalize_round(1);
    let path = cluster.get_path("data-0/log/000000.log");
    let log = std::fs::read(&path).unwrap();
    let offset = memchr::memmem::rfind(&log, &transactions[1].proof).unwrap();
    let file = std::fs::File::options().write(true).open(path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[!log[offset]], offset as u64).unwrap();
    let mut stream = cluster.send_raw(b"GET /v1/records/1/transactions HTTP/1.0\r\n\r\n");
    let mut response = Vec::new();
    std::io::Read::read_to_end(&mut stream, &mut response).unwrap();
    let body = borsh::to_vec(&transactions[..1]).unwrap();
    assert!(response.ends_with(&[b"\r\n\r\n", &body[..]].concat()));
}
