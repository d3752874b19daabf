//! How a benchmark reaches a quorum.

use std::time::{Duration, Instant};

use zkpot_client::upload_benchmark;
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
