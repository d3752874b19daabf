//! How a compressible holdout is uploaded, fetched and served.

use zkpot_api::{DownloadSize, Manifest, compress_file};
use zkpot_client::{ConnectionSet, LedgerReader, upload_benchmark};

use super::*;

/// Returns validators after the cut-off round of a holdout of 2.7 MB, whose features are all zero.
fn start_cluster(validator_count: usize) -> HoldoutCluster {
    let mut fixture =
        HoldoutCluster::with_distribution(validator_count, 300_000, ValueDistribution::Zero);
    fixture.cluster.start_nodes(0..validator_count);
    fixture.cluster.finalize_round(1);
    fixture
}

impl HoldoutCluster {
    fn create_reader(&self) -> LedgerReader {
        let connections = ConnectionSet::new(Some(&self.curator));
        LedgerReader::new(self.cluster.consortium.build_genesis(), connections)
    }

    fn upload_holdout(&self) {
        let (reader, entry) = (self.create_reader(), self.cluster.consortium.settings.schedule[1]);
        let upload = upload_benchmark(&reader, &self.curator, &self.holdout, entry);
        self.cluster.runtime.block_on(upload).unwrap();
    }

    /// Returns the body of validator 0's response to a `GET` of the holdout's path and `suffix`.
    fn fetch_body(&self, suffix: &str, header: &str) -> Vec<u8> {
        let (mut stream, mut head) = (self.cluster.open_stream(0, Some(&self.curator)), Vec::new());
        let request = format!("GET /v1/benchmarks/{}{suffix} HTTP/1.0\r\n", self.digest);
        write!(stream, "{request}Accept: application/octet-stream\r\n{header}\r\n").unwrap();
        let _ = stream.read_to_end(&mut head);
        head.split_off(head.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4)
    }
}

#[test]
fn peers_fetch_the_compressed_file_and_store_the_original() {
    let fixture = start_cluster(4);
    fixture.upload_holdout();
    let (cluster, file) = (&fixture.cluster, fixture.holdout.encode_file());
    for index in 0..4 {
        wait_until(|| fixture.is_served_by(index));
        let path = cluster.get_path(&format!("data-{index}/benchmarks/{}", fixture.digest));
        assert!(std::fs::read(path).unwrap() == file);
        let text = cluster.runtime.block_on(cluster.connect_to(index).fetch_metrics()).unwrap();
        let (_, text) = text.split_once("\nzkpot_peer_received_bytes_total ").unwrap();
        let received_length: usize = text.lines().next().unwrap().parse().unwrap();
        assert!(received_length < file.len() / 4, "validator {index}: {received_length}");
    }
    let downloaded =
        cluster.runtime.block_on(fixture.create_reader().fetch_benchmark(fixture.digest));
    assert_eq!(downloaded.unwrap(), *fixture.holdout);
}

#[test]
fn only_a_request_that_accepts_zstd_gets_it_and_all_share_one_compression() {
    let fixture = start_cluster(1);
    fixture.upload_holdout();
    let file = fixture.holdout.encode_file();
    let manifest = Manifest::from_reader(&file[..], file.len() as u64).unwrap();
    let range = manifest.get_layout().get_byte_range(3..7);
    let header = format!("Range: bytes={}-{}\r\n", range.start, range.end - 1);
    let sequence = fixture.fetch_body("?accept_zstd=true", &header);
    assert!(sequence.len() < range.len() / 100);
    manifest.verify_chunks(3..7, sequence.into()).unwrap();
    assert!(fixture.fetch_body("", &header) == file[range] && fixture.fetch_body("", "") == file);
    assert!(fixture.fetch_body("?accept_zstd=true", "Range: bytes=1-99\r\n") == file[1..100]);

    let size: DownloadSize = borsh::from_slice(&fixture.fetch_body("/size", "")).unwrap();
    assert_eq!(size.file_length, fixture.fetch_body("?accept_zstd=true", "").len() as u64);
    let table =
        zkpot_proof::BenchmarkTable::compute(&fixture.holdout, zkpot_proof::TableKind::Codes);
    assert_eq!(size.table_length, table.unwrap().encode().len() as u64);

    // A compression for each request would not notice this.
    let staged = fixture.cluster.get_path("data-0/benchmarks/staging").read_dir().unwrap();
    let [path] = Vec::from_iter(staged.map(|entry| entry.unwrap().path())).try_into().unwrap();
    std::fs::remove_file(path).unwrap();
    assert!(fixture.fetch_body("?accept_zstd=true", "") == file);
    fixture.cluster.finalize_round(2);
    wait_until(|| fixture.fetch_body("?accept_zstd=true", "").len() as u64 == size.file_length);
}

#[test]
fn refuses_a_corrupt_truncated_oversized_or_different_compressed_upload() {
    let fixture = start_cluster(1);
    let compress = |file: Vec<u8>| {
        let mut compressed = Vec::new();
        compress_file(&file[..], file.len() as u64, &mut compressed).unwrap();
        compressed
    };
    let valid = compress(fixture.holdout.encode_file());
    let patch = |offset: usize, bytes: &[u8]| {
        [&valid[..offset], bytes, &valid[offset + bytes.len()..]].concat()
    };
    let HoldoutCluster { cluster, curator, digest, .. } = &fixture;
    let message = BenchmarkRelease::compute_digest(cluster.consortium.settings.chain_id, *digest);
    let release = BenchmarkRelease { signature: Some(curator.sign_digest(&message)) };
    let endpoint = cluster.connect_as(0, Some(curator));
    for (body, expected) in [
        (patch(valid.len() - 100, b"corrupt"), ErrorCode::MalformedRequest),
        (valid[..valid.len() - 1].to_vec(), ErrorCode::MalformedRequest),
        (patch(8, &u32::MAX.to_le_bytes()), ErrorCode::MalformedRequest),
        (patch(8, &100_000_u32.to_le_bytes()), ErrorCode::MalformedRequest),
        (compress(cluster.benchmark.encode_file()), ErrorCode::WrongBenchmark),
    ] {
        let upload = endpoint.store_benchmark(*digest, release, body.into());
        assert_eq!(cluster.expect_code(upload), expected);
    }
    assert!(!fixture.is_served_by(0));
    cluster.runtime.block_on(endpoint.store_benchmark(*digest, release, valid.into())).unwrap();
    assert!(fixture.is_served_by(0));
}

/// A peer that has the manifest from before the restart asks only for blocks.
#[test]
fn each_start_compresses_the_scheduled_benchmarks_without_a_request() {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    for index in 1..4 {
        let benchmark = generate_benchmark(130_000 + index, 4, ValueDistribution::Zero, 1);
        let path = cluster.get_path(&format!("later-{index}"));
        benchmark.write_file(&path, IfExists::Fail).unwrap();
        cluster.configs[0].benchmarks.push(path);
        let (first_round, digest) = (100 + index as Round, benchmark.get_digest().into());
        let entry = ScheduledBenchmark { first_round, digest, evaluation: Evaluation::Public };
        cluster.consortium.settings.schedule.push(entry);
    }
    for _ in 0..8 {
        cluster.start_nodes([0]);
        let directory = cluster.get_path("data-0/benchmarks/staging");
        wait_until(|| std::fs::read_dir(&directory).unwrap().count() >= 3);
        cluster.stop_node(0);
        cluster.configs[0].benchmarks.clear();
    }
}
