//! How a benchmark reaches a quorum.

use std::time::{Duration, Instant};

use zkpot_client::upload_benchmark;
use zkpot_files::FileFormat;
use zkpot_model::{Benchmark, FeatureColumn, FeatureSchema};
use zkpot_train::SyntheticPopulation;

use crate::mock::{Behaviour, MockCluster};

/// Returns the number of validators that confirm the file, and how often it was sent.
async fn measure_upload(behaviours: &[Behaviour], has_peer_exchange: bool) -> (usize, usize) {
    let cluster = MockCluster::start(1).await;
    cluster.set_behaviours(behaviours);
    cluster.lock_ledger().has_peer_exchange = has_peer_exchange;
    let benchmark = SyntheticPopulation::new(1, 4).unwrap().generate_benchmark(0, 200, [7; 32]);
    let (reader, key) =
        (cluster.create_reader(), zkpot_ledger::testing::derive_key(1, "curator", 0));
    let report =
        upload_benchmark(&reader, &key, &benchmark.unwrap(), cluster.genesis.schedule[0]).await;
    (report.unwrap().stored_count, cluster.lock_ledger().upload_count)
}

#[tokio::test]
async fn sends_the_file_to_at_most_three_validators_if_the_others_fetch_it_from_them() {
    let (stored_count, upload_count) = measure_upload(&[Behaviour::Paused; 2], true).await;
    assert!(stored_count == 5 && upload_count <= 3, "{stored_count} and {upload_count}");
}

#[tokio::test]
async fn supplies_a_quorum_itself_if_peers_do_not_and_faulty_validators_stall_their_uploads() {
    assert_eq!(measure_upload(&[Behaviour::Swallowing; 2], false).await.0, 5);
}

#[tokio::test]
async fn stalled_uploads_release_their_slots() {
    assert!(measure_upload(&[Behaviour::Swallowing; 6], true).await.0 >= 5);
}

#[tokio::test]
async fn a_stalling_validator_gets_no_slot_for_answering_first() {
    let benchmark = SyntheticPopulation::new(1, 4).unwrap().generate_benchmark(0, 200, [7; 32]);
    let (benchmark, key) = (benchmark.unwrap(), zkpot_ledger::testing::derive_key(1, "curator", 0));
    // It gets one of three slots with a probability of at most 3/5.
    for _ in 0..40 {
        let cluster = MockCluster::start(1).await;
        cluster.set_behaviours(&[Behaviour::Swallowing]);
        cluster.lock_ledger().has_peer_exchange = true;
        cluster.lock_ledger().is_first_validator_fastest = true;
        let reader = cluster.create_reader();
        upload_benchmark(&reader, &key, &benchmark, cluster.genesis.schedule[0]).await.unwrap();
        let ledger = cluster.lock_ledger();
        if ledger.upload_count == ledger.upload_receivers.len() {
            return;
        }
    }
    panic!("the stalling validator got an upload in each release");
}

/// A known issue: three stalling validators can take all slots, until their uploads time out after 2 s.
#[tokio::test]
#[should_panic(expected = "the release waited for a timeout")]
async fn stalling_validators_do_not_delay_a_release() {
    // Five of seven take all three slots with a probability of 2/7.
    for _ in 0..80 {
        let start_time = Instant::now();
        measure_upload(&[Behaviour::Swallowing; 5], true).await;
        assert!(start_time.elapsed() < Duration::from_secs(2), "the release waited for a timeout");
    }
}

/// Uploads a compressible file of 3.3 MB `release_count` times from one client. Returns the number of
/// uploads, and their bytes over the file's.
async fn measure_large_uploads(behaviours: &[Behaviour], release_count: usize) -> (usize, f64) {
    let cluster = MockCluster::start(1).await;
    cluster.set_behaviours(behaviours);
    cluster.lock_ledger().has_peer_exchange = true;
    let columns = (0..16).map(|index| FeatureColumn::new_linear(index.to_string(), 0.0, 1.0));
    let schema = FeatureSchema::new(columns.collect(), "label".into()).unwrap();
    let benchmark =
        Benchmark::new(schema, [7; 32], vec![0; 1_600_000], vec![true; 100_000]).unwrap();
    let (reader, key) =
        (cluster.create_reader(), zkpot_ledger::testing::derive_key(1, "curator", 0));
    for _ in 0..release_count {
        cluster.lock_ledger().upload_receivers.clear();
        upload_benchmark(&reader, &key, &benchmark, cluster.genesis.schedule[0]).await.unwrap();
    }
    let ledger = cluster.lock_ledger();
    (ledger.upload_count, ledger.upload_length as f64 / benchmark.encode_file().len() as f64)
}

#[tokio::test]
async fn sends_one_compressed_copy_of_a_large_file_beside_silent_validators() {
    let (upload_count, ratio) = measure_large_uploads(&[Behaviour::Paused; 2], 1).await;
    assert!(upload_count == 1 && ratio < 0.01, "{upload_count} and {ratio}");
}

#[tokio::test]
async fn sends_the_original_only_if_no_validator_takes_the_compressed_file() {
    assert!(measure_large_uploads(&[Behaviour::Uncompressed; 2], 5).await.1 < 0.05);
    assert_eq!(measure_large_uploads(&[Behaviour::Uncompressed; 7], 1).await, (1, 1.0));
}

/// A random choice for each release would take about 13 further uploads.
#[tokio::test]
async fn validators_that_discard_uploads_cost_copies_only_until_a_correct_one_is_found() {
    let (upload_count, _) = measure_large_uploads(&[Behaviour::Discarding; 2], 40).await;
    assert!(upload_count <= 44, "{upload_count}");
}
