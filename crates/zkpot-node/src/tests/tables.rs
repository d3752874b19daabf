//! When validators compute a benchmark's tables, and how clients obtain them.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use zkpot_api::ErrorCode;
use zkpot_client::{ConnectionSet, LedgerReader, download_table, obtain_table};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{BenchmarkDigest, Edit, Evaluation, ScheduledBenchmark};
use zkpot_model::Benchmark;
use zkpot_proof::testing::{ValueDistribution, generate_benchmark};
use zkpot_proof::{BenchmarkTable, TableKind};

use super::cluster::{TestCluster, assert_recorded};
use super::wait_until;
use crate::ApiAccess;

fn get_table_path(
    cluster: &TestCluster,
    index: usize,
    benchmark: &Benchmark,
    kind: TableKind,
) -> PathBuf {
    let digest = BenchmarkDigest(benchmark.get_digest());
    cluster.get_path(&format!("data-{index}/benchmarks/tables/{digest}/{kind}"))
}

fn encode_table(benchmark: &Benchmark, kind: TableKind) -> Vec<u8> {
    BenchmarkTable::compute(benchmark, kind).unwrap().encode()
}

/// Returns the table of other rows, behind the header of `benchmark`.
fn forge_table(benchmark: &Benchmark, kind: TableKind) -> Vec<u8> {
    let (row_count, feature_count) = (benchmark.get_row_count(), benchmark.get_feature_count());
    let other = generate_benchmark(row_count, feature_count, ValueDistribution::Uniform, 77);
    let mut bytes = encode_table(&other, kind);
    let offset = bytes.windows(32).position(|digest| digest == other.get_digest()).unwrap();
    bytes[offset..offset + 32].copy_from_slice(&benchmark.get_digest());
    bytes
}

fn create_reader(cluster: &TestCluster) -> LedgerReader {
    LedgerReader::new(cluster.consortium.build_genesis(), ConnectionSet::new(None))
}

/// Schedules a benchmark for round 9 that every validator stores from its start.
fn schedule_benchmark(cluster: &mut TestCluster, row_count: usize) -> Arc<Benchmark> {
    let benchmark = generate_benchmark(row_count, 4, ValueDistribution::Uniform, 2);
    let (digest, path) = (benchmark.get_digest().into(), cluster.get_path("later"));
    benchmark.write_file(&path, IfExists::Fail).unwrap();
    cluster.configs.iter_mut().for_each(|config| config.benchmarks.push(path.clone()));
    let entry = ScheduledBenchmark { first_round: 9, digest, evaluation: Evaluation::Public };
    cluster.consortium.settings.schedule.push(entry);
    benchmark.into()
}

#[test]
fn serves_every_table_before_the_first_round_and_without_a_submission() {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    let benchmark = schedule_benchmark(&mut cluster, 300);
    cluster.start_nodes([0]);
    let (digest, endpoint) = (benchmark.get_digest().into(), cluster.connect_to(0));
    for kind in TableKind::list_for_schema(benchmark.get_schema()) {
        let expected = encode_table(&benchmark, kind);
        let fetch_table = || cluster.runtime.block_on(endpoint.fetch_table(digest, kind));
        wait_until(|| fetch_table().is_ok_and(|bytes| bytes == expected));
    }
    let stranger = cluster.connect_as(0, None);
    for (endpoint, digest, expected) in [
        (&stranger, digest, ErrorCode::Unauthorized),
        (&endpoint, BenchmarkDigest([1; 32]), ErrorCode::BenchmarkUnavailable),
    ] {
        let result = cluster.runtime.block_on(endpoint.fetch_table(digest, TableKind::Codes));
        assert_eq!(result.unwrap_err().get_code(), Some(expected));
    }
}

#[test]
fn a_restart_keeps_correct_tables_and_replaces_false_ones() {
    let mut cluster = TestCluster::start(1);
    let (benchmark, submission) = (Arc::clone(&cluster.benchmark), cluster.prove_score(0, 1));
    let kind = TableKind::from_shape(&submission.get_header().get_submission().unwrap().shape);
    let path = get_table_path(&cluster, 0, &benchmark, kind);
    // The open file keeps its inode number from being used again.
    let file = fs::File::open(&path).unwrap();
    cluster.stop_node(0);
    cluster.start_nodes([0]);
    assert_eq!(fs::metadata(&path).unwrap().ino(), file.metadata().unwrap().ino());

    for bytes in [forge_table(&benchmark, kind), b"damaged".to_vec()] {
        cluster.stop_node(0);
        fs::write(&path, bytes).unwrap();
        cluster.start_nodes([0]);
        assert!(fs::read(&path).unwrap() == encode_table(&benchmark, kind));
    }
    cluster.submit_to(0, &submission).unwrap();
    assert_recorded(&cluster.finalize_round(1), &[&submission]);
}

#[test]
fn stores_a_deleted_table_again_after_the_next_round() {
    let cluster = TestCluster::start(1);
    let kinds = TableKind::list_for_schema(cluster.benchmark.get_schema());
    for (round, kind) in [(1, kinds[0]), (2, *kinds.last().unwrap())] {
        let path = get_table_path(&cluster, 0, &cluster.benchmark, kind);
        fs::remove_file(&path).unwrap();
        cluster.finalize_round(round);
        let expected = encode_table(&cluster.benchmark, kind);
        wait_until(|| fs::read(&path).is_ok_and(|bytes| bytes == expected));
    }
}

#[test]
fn computes_tables_once_a_recorded_change_will_activate_rules_version_4() {
    let mut cluster = TestCluster::new(1, ApiAccess::Members);
    cluster.consortium.settings.rules_version = 3;
    cluster.start_nodes([0]);
    let path = get_table_path(&cluster, 0, &cluster.benchmark, TableKind::Codes);
    cluster.submit_to(0, &cluster.sign_change(1, vec![Edit::SetRulesVersion(4)])).unwrap();
    assert!(!path.exists());
    cluster.finalize_round(1);
    wait_until(|| path.exists());
}

#[test]
fn a_client_skips_false_tables_and_computes_one_if_all_are_false() {
    let mut cluster = TestCluster::new(4, ApiAccess::Plaintext);
    // The smallest number of cells for which `obtain_table` asks the validators.
    let (benchmark, kind) = (schedule_benchmark(&mut cluster, 1 << 20), TableKind::Codes);
    cluster.start_nodes(0..4);
    let paths = [0, 1, 2, 3].map(|index| get_table_path(&cluster, index, &benchmark, kind));
    wait_until(|| paths.iter().all(|path| path.exists()));
    let (expected, forged) = (encode_table(&benchmark, kind), forge_table(&benchmark, kind));
    let download = || {
        let reader = create_reader(&cluster);
        cluster.runtime.block_on(download_table(&reader, &benchmark, kind))
    };

    paths[..3].iter().for_each(|path| fs::write(path, &forged).unwrap());
    assert!(download().unwrap().encode() == expected);
    fs::write(&paths[3], &forged).unwrap();
    let error = download().unwrap_err().to_string();
    assert!(error.contains("does not commit to the benchmark's rows"), "{error}");
    let table = cluster.runtime.block_on(obtain_table(&create_reader(&cluster), &benchmark, kind));
    assert!(table.unwrap().encode() == expected);
}
