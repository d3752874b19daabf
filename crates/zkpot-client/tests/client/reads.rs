//! Verified reads, the configuration chain and the release of a holdout benchmark.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use zkpot_api::ErrorCode;
use zkpot_client::{
    ConnectionSet, LedgerReader, ReadError, ReleaseError, SubmitOptions, SubmitOutcome, Submitter,
    release_benchmark,
};
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    BenchmarkDigest, ChainError, Edit, Evaluation, Round, ScheduledBenchmark, Signer,
};
use zkpot_train::SyntheticPopulation;

use crate::mock::Behaviour::*;
use crate::mock::{MockCluster, sign_change};

/// Returns a cluster with three final rounds, each with one submission by bank 0.
async fn start_cluster() -> MockCluster {
    let cluster = MockCluster::start(4).await;
    for round in 1..=3 {
        let transaction = cluster.get_consortium().sign_submission(0, round, 90, Bytes::new());
        cluster.lock_ledger().append_round(&[transaction]);
    }
    cluster
}

/// Finalizes the next round, `round`, with a change that removes a validator, and one round more.
fn remove_validator(cluster: &MockCluster, round: Round, name: &str) {
    let mut ledger = cluster.lock_ledger();
    let parent = ledger.states.last().unwrap().get_configuration();
    let edits = vec![Edit::RemoveValidator { name: name.to_owned() }];
    let operators = ledger.consortium.validator_keys[2..].to_vec();
    let transaction = sign_change(parent, &operators[0], &operators, round, edits);
    ledger.append_round(&[transaction]);
    ledger.append_round(&[]);
}

#[tokio::test]
async fn two_faulty_validators_cannot_hide_or_alter_anything() {
    let cluster = start_cluster().await;
    let expected = cluster.lock_ledger().records[2].clone();
    let header = &expected.record.entries[0].header;
    let balances = Arc::clone(cluster.lock_ledger().states[3].get_balances());
    for behaviour in [Paused, Stale(1), Forging, Substituting] {
        cluster.set_behaviours(&[behaviour; 2]);
        // Each client asks the validators in another random order.
        for _ in 0..8 {
            let create_reader = || cluster.create_reader();
            let latest = create_reader().fetch_final_round().await.unwrap();
            assert!(latest.value == 3 && latest.has_quorum(), "{behaviour:?}: {latest:?}");
            assert_eq!(*create_reader().fetch_record(3).await.unwrap(), expected);
            assert_eq!(
                create_reader().wait_for_round(3).await.unwrap().header,
                expected.record.header
            );
            assert_eq!(create_reader().fetch_balances(3).await.unwrap().balances, *balances);
            let proof =
                create_reader().fetch_inclusion_proof(3, header.compute_id()).await.unwrap();
            assert_eq!(proof.unwrap().entry, expected.record.entries[0]);
        }
    }
}

#[tokio::test]
async fn accepts_nothing_that_is_forged() {
    let cluster = start_cluster().await;
    let header = cluster.lock_ledger().records[2].record.entries[0].header.clone();
    cluster.set_behaviours(&[Forging; 7]);
    let reader = cluster.create_reader();
    let errors = [
        reader.fetch_final_round().await.unwrap_err(),
        reader.fetch_record(3).await.unwrap_err(),
        reader.fetch_balances(3).await.unwrap_err(),
        reader.fetch_transaction(&header).await.unwrap_err(),
        reader.fetch_inclusion_proof(3, header.compute_id()).await.unwrap_err(),
    ];
    for error in errors {
        assert!(error.to_string().contains("invalid answer"), "{error}");
    }
}

#[tokio::test]
async fn tells_an_unfinished_round_from_a_proven_absence() {
    let cluster = start_cluster().await;
    cluster.set_behaviours(&[Paused; 2]);
    let reader = cluster.create_reader();
    let id = cluster.lock_ledger().records[0].record.entries[0].header.compute_id();
    assert_eq!(reader.fetch_inclusion_proof(3, id).await, Ok(None));
    assert!(matches!(reader.fetch_inclusion_proof(4, id).await, Err(ReadError::Absent { .. })));
}

#[tokio::test]
async fn says_so_if_fewer_than_a_quorum_answer() {
    let cluster = start_cluster().await;
    cluster.set_behaviours(&[Forging; 3]);
    let latest = cluster.create_reader().fetch_final_round().await.unwrap();
    assert_eq!((latest.value, latest.answer_count, latest.has_quorum()), (3, 4, false));
}

#[tokio::test]
async fn follows_configuration_changes_from_the_genesis_or_a_checkpoint() {
    let cluster = MockCluster::start(6).await;
    remove_validator(&cluster, 1, "validator-0");
    remove_validator(&cluster, 3, "validator-1");
    cluster.lock_ledger().append_round(&[]);
    assert_eq!(
        cluster.create_reader().fetch_record(5).await.unwrap().certificate.signatures.len(),
        4
    );

    let consortium = cluster.get_consortium();
    let transaction = consortium.sign_submission(0, 6, 90, Bytes::new());
    let (reader, options) = (cluster.create_reader(), SubmitOptions::default());
    let submitter = Submitter::new(reader.clone());
    let report = submitter.submit(&consortium.bank_keys[0], &transaction, &options).await.unwrap();
    assert!(matches!(report.outcome, SubmitOutcome::Saved(_)), "{report:?}");

    let directory = tempfile::tempdir().unwrap();
    cluster.open_session(&directory).synchronize().await.unwrap();
    assert_eq!(cluster.open_session(&directory).get_reader().get_endpoints().len(), 5);

    let reader = LedgerReader::new(reader.get_configuration(3), ConnectionSet::new(None));
    assert_eq!(reader.fetch_final_round().await.unwrap().value, 5);
    let expected = ChainError::BeforeCheckpoint { round: 2, first_round: 3 };
    assert_eq!(reader.fetch_record(2).await, Err(expected.into()));
}

#[tokio::test]
async fn releases_holdout_rows_only_after_the_cutoff_and_to_a_quorum() {
    let benchmark =
        SyntheticPopulation::new(1, 4).unwrap().generate_benchmark(0, 200, [7; 32]).unwrap();
    let (curator, other_key) = (derive_key(1, "curator", 0), derive_key(1, "curator", 1));
    let evaluation = Evaluation::Holdout { cutoff_round: 1, curator: curator.get_public_key() };
    let scheduled = ScheduledBenchmark {
        first_round: 3,
        digest: BenchmarkDigest(benchmark.get_digest()),
        evaluation,
    };
    let cluster = MockCluster::start_with(2, |consortium| {
        consortium.settings.schema_digest = benchmark.get_schema().get_digest().into();
        consortium.settings.schedule.push(scheduled);
    })
    .await;
    let reader = cluster.create_reader();

    let result = release_benchmark(&reader, &curator, &benchmark).await;
    assert!(matches!(result, Err(ReleaseError::TooEarly { cutoff_round: 1, final_round: 0 })));
    cluster.lock_ledger().append_round(&[]);
    let result = release_benchmark(&reader, &other_key, &benchmark).await;
    assert!(matches!(result, Err(ReleaseError::WrongCurator { .. })));
    assert_eq!(cluster.lock_ledger().upload_count, 0);

    cluster.set_behaviours(&[Refusing(ErrorCode::Internal); 3]);
    let result = release_benchmark(&reader, &curator, &benchmark).await;
    assert!(matches!(result, Err(ReleaseError::NoQuorum { expected: 5, .. })));
    cluster.set_behaviours(&[Paused; 2]);
    assert_eq!(release_benchmark(&reader, &curator, &benchmark).await.unwrap().stored_count, 5);
}

#[tokio::test]
async fn waits_for_a_slow_benchmark_download_before_it_starts_another() {
    let benchmark =
        SyntheticPopulation::new(1, 4).unwrap().generate_benchmark(0, 200, [7; 32]).unwrap();
    let digest = BenchmarkDigest(benchmark.get_digest());
    let cluster = MockCluster::start(1).await;
    cluster.lock_ledger().benchmark = Some(Arc::new(benchmark));
    cluster.set_behaviours(&[Swallowing; 7]);
    let reader = cluster.create_reader();
    let end_stall = async {
        // By then the client has probed four validators.
        tokio::time::sleep(Duration::from_secs(2)).await;
        cluster.set_behaviours(&[]);
    };
    let (result, ()) = tokio::join!(reader.fetch_benchmark(digest), end_stall);
    assert_eq!(result.unwrap().get_digest(), digest.0);
    assert!(cluster.lock_ledger().stalled_download_count <= 1);
}

#[tokio::test]
async fn waits_for_the_balances_of_a_round_that_only_a_faulty_validator_has_reported() {
    let cluster = start_cluster().await;
    let reader = cluster.create_reader();
    assert_eq!(reader.fetch_final_round().await.unwrap().value, 3);
    cluster.set_behaviours(&[Failing, Stale(2), Stale(2), Stale(2), Stale(2), Stale(2), Stale(2)]);
    let report_round = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        cluster.set_behaviours(&[Failing]);
    };
    let (response, ()) = tokio::join!(reader.fetch_balances(3), report_round);
    assert_eq!(response.unwrap().final_header.header.round, 3);
}

#[tokio::test]
async fn a_slow_validator_does_not_supply_every_later_benchmark() {
    let cluster = start_cluster().await;
    let benchmark = SyntheticPopulation::new(1, 4).unwrap().generate_benchmark(0, 200, [7; 32]);
    let digest = benchmark.as_ref().unwrap().get_digest().into();
    cluster.lock_ledger().benchmark = Some(Arc::new(benchmark.unwrap()));
    let header = cluster.lock_ledger().records[2].record.entries[0].header.clone();
    // The order of the validators is random, so each try avoids the slow one with probability 1/2.
    for _ in 0..40 {
        let reader = cluster.create_reader();
        cluster.set_behaviours(&[Honest, Failing, Failing, Failing, Failing, Failing, Failing]);
        reader.fetch_transaction(&header).await.unwrap();
        cluster.set_behaviours(&[Slow]);
        reader.fetch_whole_benchmark(digest).await.unwrap();
        cluster.lock_ledger().stalled_download_count = 0;
        reader.fetch_whole_benchmark(digest).await.unwrap();
        if cluster.lock_ledger().stalled_download_count == 0 {
            return;
        }
    }
    panic!("the slow validator supplied every second download");
}

#[tokio::test]
async fn a_client_stops_waiting_for_a_round_whose_rules_it_lacks() {
    let cluster = MockCluster::start(4).await;
    let operators = &cluster.get_consortium().validator_keys;
    let edits = vec![Edit::SetRulesVersion(zkpot_ledger::NEWEST_RULES_VERSION + 1)];
    let change = sign_change(&cluster.genesis, &operators[0], operators, 1, edits);
    cluster.lock_ledger().append_round(&[change]);
    let message = cluster.create_reader().wait_for_round(3).await.unwrap_err().to_string();
    assert!(message.contains("install a newer release"), "{message}");
}

#[tokio::test]
async fn hosted_banks_share_one_wait_and_one_record() {
    let cluster = MockCluster::start(2).await;
    let consortium = cluster.get_consortium();
    let sign =
        |index: usize| consortium.sign_submission(index % 3, 1, 50 + index as u32, Bytes::new());
    let transactions: Vec<_> = (0..20).map(sign).collect();
    let reader = cluster.create_reader().share_results();
    reader.synchronize().await.unwrap();
    let waits = transactions.iter().map(|transaction| {
        let (reader, header) = (reader.clone(), transaction.get_header().clone());
        tokio::spawn(async move { reader.wait_for_result(&header).await.unwrap() })
    });
    let mut waits: Vec<_> = waits.collect();
    tokio::time::sleep(Duration::from_millis(50)).await;
    // The wait outlives the caller that started it.
    waits.remove(0).abort();
    cluster.lock_ledger().append_round(&transactions[..19]);
    cluster.lock_ledger().read_uris.clear();

    let record = cluster.lock_ledger().records[0].clone();
    for (transaction, wait) in transactions[1..].iter().zip(waits) {
        let expected = record.prove_inclusion(transaction.get_header().compute_id());
        assert_eq!(wait.await.unwrap().map(|proof| proof.into_inner()), expected);
    }
    assert!(reader.fetch_result(transactions[0].get_header()).await.unwrap().is_some());
    assert_eq!(**reader.wait_for_record(1).await.unwrap().get_record(), record);
    let uris = std::mem::take(&mut cluster.lock_ledger().read_uris);
    let paths: Vec<_> = uris.iter().map(|uri| uri.split('?').next().unwrap()).collect();
    assert_eq!(paths, ["/v1/records/1/header", "/v1/records/1"]);
}

#[tokio::test]
async fn many_hosted_banks_share_an_old_record_and_one_reads_only_its_entry() {
    let cluster = MockCluster::start(20).await;
    let consortium = cluster.get_consortium();
    let [single, shared] = [(1, 1), (2, 24)].map(|(round, count)| {
        let sign =
            |index| consortium.sign_submission(index as usize % 3, round, index, Bytes::new());
        let transactions = Vec::from_iter((0..count).map(sign));
        cluster.lock_ledger().append_round(&transactions);
        transactions
    });
    let reader = cluster.create_reader().share_results();
    assert!(reader.wait_for_result(single[0].get_header()).await.unwrap().is_some());
    let reads = shared.iter().map(|transaction| reader.wait_for_result(transaction.get_header()));
    assert!(futures::future::try_join_all(reads).await.unwrap().iter().all(Option::is_some));
    let ledger = cluster.lock_ledger();
    let ids = ledger.read_uris.iter().filter_map(|uri| uri.strip_prefix("/v1/records/2/entries/"));
    let ids = std::collections::BTreeSet::from_iter(ids);
    assert!(ids.len() <= 2, "{ids:?}");
    assert_eq!(Vec::from_iter(&ledger.read_records), [&2]);
}

#[tokio::test]
async fn a_downloaded_benchmark_is_used_although_it_cannot_be_stored() {
    let (cluster, directory) = (MockCluster::start(1).await, tempfile::tempdir().unwrap());
    let benchmark = SyntheticPopulation::new(1, 4).unwrap().generate_benchmark(0, 200, [0; 32]);
    let digest = BenchmarkDigest(benchmark.as_ref().unwrap().get_digest());
    cluster.lock_ledger().benchmark = Some(benchmark.unwrap().into());
    let session = cluster.open_session(&directory);
    std::fs::create_dir_all(session.get_state_path(format!("benchmarks/{digest}.zkb"))).unwrap();
    assert_eq!(session.load_benchmark(digest).await.unwrap().get_digest(), digest.0);

    // Nor does a damaged file of another benchmark prevent the download.
    let config_path = directory.path().join("damaged.toml");
    std::fs::write(&config_path, "genesis = 'genesis'\nbenchmarks = ['key']").unwrap();
    let session = zkpot_client::Session::open(&config_path).unwrap();
    assert_eq!(session.load_benchmark(digest).await.unwrap().get_digest(), digest.0);
}

#[tokio::test]
async fn hosted_banks_share_the_read_of_an_earlier_header() {
    let cluster = start_cluster().await;
    let reader = cluster.create_reader().share_results();
    reader.fetch_header(3).await.unwrap();
    futures::future::try_join_all((0..100).map(|_| reader.fetch_header(1))).await.unwrap();
    let uris = std::mem::take(&mut cluster.lock_ledger().read_uris);
    // A slow answer is also requested from the next validators.
    let count = uris.iter().filter(|uri| uri.starts_with("/v1/records/1/header")).count();
    assert!((1..=cluster.genesis.validators.len()).contains(&count), "{uris:?}");
}

#[tokio::test]
async fn the_latest_round_needs_no_certificate_from_most_validators() {
    let cluster = start_cluster().await;
    assert_eq!(cluster.create_reader().fetch_final_round().await.unwrap().value, 3);
    let uris = std::mem::take(&mut cluster.lock_ledger().read_uris);
    let count = |suffix| uris.iter().filter(|uri| uri.ends_with(suffix)).count();
    assert!(count("header?skip_signatures=false") <= 3, "{uris:?}");
    assert!(count("header?skip_signatures=true") >= 2, "{uris:?}");

    // Only validator 6 has round 3, whether or not it is among those that send a certificate.
    cluster.set_behaviours(&[Paused, Paused, Stale(1), Stale(2), Stale(2), Stale(2)]);
    for _ in 0..10 {
        assert_eq!(cluster.create_reader().fetch_final_round().await.unwrap().value, 3);
    }
}
