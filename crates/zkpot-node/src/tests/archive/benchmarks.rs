//! The public benchmarks that old rounds and future schemas need.

use std::fs;

use zkpot_api::{Availability, ErrorCode};
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{
    Announcement, BenchmarkDigest, Body, Digest, Edit, Participant, Release, ScheduledBenchmark,
    ScheduledSchema, Signer, Transaction,
};
use zkpot_proof::testing::{ValueDistribution, generate_benchmark};

use super::{ArchiveCluster, Lie};
use crate::ApiAccess;
use crate::tests::cluster::TestCluster;
use crate::tests::wait_until;

/// Makes every validator import another benchmark. Returns its digest and that of its schema.
fn add_benchmark(cluster: &mut TestCluster, feature_count: usize) -> (BenchmarkDigest, Digest) {
    let benchmark = generate_benchmark(64, feature_count, ValueDistribution::Uniform, 7);
    let path = cluster.get_path("successor");
    benchmark.write_file(&path, IfExists::Fail).unwrap();
    cluster.configs.iter_mut().for_each(|config| config.benchmarks.push(path.clone()));
    (benchmark.get_digest().into(), benchmark.get_schema().get_digest().into())
}

#[test]
fn scheduling_an_old_benchmark_under_a_newer_schema_refuses_only_that_round() {
    let mut fixture = ArchiveCluster::new(4);
    let (digest, schema_digest) = add_benchmark(&mut fixture, 5);
    let settings = &mut fixture.consortium.settings;
    let old = settings.schedule[0];
    settings.schedule = vec![old, ScheduledBenchmark { first_round: 2, digest, ..old }];
    settings.schema_changes.push(ScheduledSchema { first_round: 2, schema_digest });
    fixture.configs.iter_mut().for_each(|config| config.log_retention_seconds = None);
    fixture.start_nodes(0..4);
    fixture.submit_to(0, &fixture.prove_score(0, 1)).unwrap();
    fixture.finalize_round(1);
    // This change removes the old entry from the schedule.
    let edits = vec![Edit::SetMaxBenchmarkAgeSeconds(90_000)];
    let parent = fixture.record_change(&fixture.consortium.build_genesis(), 2, edits);
    let edits = vec![Edit::ScheduleBenchmark(ScheduledBenchmark { first_round: 6, ..old })];
    fixture.record_change(&parent, 4, edits);

    let refusal = fixture.submit_to(0, &fixture.prove_score(0, 6)).unwrap_err();
    assert_eq!(refusal.get_code(), Some(ErrorCode::BenchmarkUnavailable));
    fixture.wait_for_availability(0, Availability::NoBenchmark);
    assert!(fixture.fetch_body(0, &format!("/v1/benchmarks/{}", old.digest)).is_some());
    fixture.wipe_node(0);
    fixture.configs[0].benchmarks.clear();
    fixture.start_node(0);
    wait_until(|| fixture.fetch_text("/metrics").1.contains("zkpot_backfilled_round 5\n"));
}

#[test]
fn a_curator_cannot_release_or_hide_a_stored_benchmark_of_another_schema() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    // The test cluster signs attempts only with the keys of its consortium.
    let curator = cluster.consortium.bank_keys[0].clone();
    let settings = &mut cluster.consortium.settings;
    let (chain_id, digest) = (settings.chain_id, settings.schedule.remove(0).digest);
    let schema_digest = Digest([7; 32]);
    settings.schema_digest = schema_digest;
    settings
        .curators
        .push(Participant { name: "curator".into(), public_key: curator.get_public_key() });
    cluster.start_nodes([0]);
    let submit_body = |round, body| {
        cluster
            .submit_to(0, &Transaction::sign(&curator, chain_id, round, body, Default::default()))
    };
    submit_body(1, Body::Announcement(Announcement { digest, schema_digest, sequence_number: 0 }))
        .unwrap();
    cluster.finalize_round(2);
    let refusal = submit_body(3, Body::Release(Release { digest })).unwrap_err();
    assert_eq!(refusal.get_code(), Some(ErrorCode::BenchmarkUnavailable));
    cluster.runtime.block_on(cluster.connect_to(0).fetch_benchmark(digest)).unwrap();
}

#[test]
fn retired_validators_serve_the_public_benchmark_that_a_shard_waits_for() {
    let mut fixture = ArchiveCluster::new(4);
    fixture.consortium.settings.schedule[2].digest = add_benchmark(&mut fixture, 4).0;
    fixture.start_nodes(0..4);
    fixture.create_history();
    fixture.expire_history(0..4);
    (1..4).for_each(|index| fixture.restart_as_liar(index, Lie::Silence));
    fixture.start_nodes(0..4);
    let remove_validator = |index| Edit::RemoveValidator { name: format!("validator-{index}") };
    fixture.change_committee((1..4).map(remove_validator).collect());
    // By this round, rule V3 has dropped the retired validators.
    let expected = format!("zkpot_reported_round {}\n", super::EXPIRY_ROUND + 6);
    wait_until(|| fixture.fetch_text("/metrics").1.contains(&expected));

    (0..4).for_each(|index| fixture.stop_node(index));
    let digest = fixture.consortium.settings.schedule[0].digest;
    let path = fixture.get_path(&format!("data-0/benchmarks/{digest}"));
    fs::remove_file(&path).unwrap();
    fixture.configs[0].benchmarks.clear();
    (0..2).for_each(|index| fixture.start_node(index));
    wait_until(|| fixture.get_path("data-0/packs/000000.shard-0-of-1").exists());
    assert!(path.exists());
}

#[test]
fn a_deleted_benchmark_directory_is_restored_with_its_index_of_schemas() {
    let mut cluster = TestCluster::new(2, ApiAccess::Plaintext);
    cluster.configs[0].scrub_interval_seconds = Some(1.try_into().unwrap());
    cluster.start_nodes(0..2);
    fs::rename(cluster.get_path("data-0/benchmarks"), cluster.get_path("deleted")).unwrap();
    let (endpoint, settings) = (cluster.connect_to(0), &cluster.consortium.settings);
    wait_until(|| {
        let found =
            cluster.runtime.block_on(endpoint.find_schema_benchmark(settings.schema_digest));
        found.is_ok_and(|digest| digest == settings.schedule[0].digest)
    });
}

#[test]
fn a_benchmark_from_a_peer_is_found_by_its_schema() {
    let mut cluster = TestCluster::new(2, ApiAccess::Plaintext);
    cluster.configs[0].benchmarks.clear();
    cluster.start_nodes(0..2);
    let (endpoint, schema_digest) =
        (cluster.connect_to(0), cluster.consortium.settings.schema_digest);
    wait_until(|| cluster.runtime.block_on(endpoint.find_schema_benchmark(schema_digest)).is_ok());
}

#[test]
fn the_unscheduled_benchmark_of_the_next_schema_is_fetched_from_peers_and_repaired() {
    let mut cluster = TestCluster::new(4, ApiAccess::Plaintext);
    let (digest, schema_digest) = add_benchmark(&mut cluster, 5);
    let change = ScheduledSchema { first_round: 1000, schema_digest };
    cluster.consortium.settings.schema_changes.push(change);
    cluster.configs[0].benchmarks.clear();
    cluster.start_nodes(0..4);
    let endpoint = cluster.connect_to(0);
    let is_found =
        || cluster.runtime.block_on(endpoint.find_schema_benchmark(schema_digest)) == Ok(digest);
    wait_until(is_found);
    fs::remove_file(cluster.get_path(&format!("data-0/benchmarks/{digest}"))).unwrap();
    wait_until(is_found);
}

#[test]
fn the_unscheduled_benchmark_of_the_next_schema_survives_a_rebuild_of_every_validator() {
    let mut cluster = TestCluster::new(4, ApiAccess::Plaintext);
    let (digest, schema_digest) = add_benchmark(&mut cluster, 5);
    let change = ScheduledSchema { first_round: 1000, schema_digest };
    cluster.consortium.settings.schema_changes.push(change);
    cluster.start_nodes(0..4);
    cluster.finalize_round(1);
    for index in 0..4 {
        cluster.stop_node(index);
        fs::remove_dir_all(&cluster.configs[index].data_directory).unwrap();
        cluster.configs[index].benchmarks.clear();
        cluster.start_nodes([index]);
        let endpoint = cluster.connect_to(index);
        let find_benchmark =
            || cluster.runtime.block_on(endpoint.find_schema_benchmark(schema_digest));
        wait_until(|| find_benchmark() == Ok(digest));
        cluster.finalize_round(index as u64 + 2);
    }
    for index in 0..4 {
        let benchmark = cluster.runtime.block_on(cluster.connect_to(index).fetch_benchmark(digest));
        assert_eq!(benchmark.unwrap().get_digest(), digest.0);
    }
}

#[test]
fn every_scheduled_public_benchmark_is_fetched_and_repaired_and_its_damage_is_counted() {
    let mut cluster = TestCluster::new(2, ApiAccess::Plaintext);
    let (digest, _) = add_benchmark(&mut cluster, 4);
    let schedule = &mut cluster.consortium.settings.schedule;
    let digests = (0..5).map(|byte| BenchmarkDigest([byte; 32])).chain([digest]);
    let first = schedule[0];
    schedule.extend(digests.zip(100..).map(|(digest, first_round)| ScheduledBenchmark {
        first_round,
        digest,
        ..first
    }));
    cluster.configs[0].benchmarks.clear();
    cluster.configs[0].scrub_interval_seconds = Some(1.try_into().unwrap());
    cluster.start_nodes(0..2);
    let path = cluster.get_path(&format!("data-0/benchmarks/{digest}"));
    let expected = fs::read(cluster.get_path("successor")).unwrap();
    let is_intact = || fs::read(&path).is_ok_and(|actual| actual == expected);
    wait_until(is_intact);
    fs::remove_file(&path).unwrap();
    wait_until(is_intact);
    fs::write(&path, "damaged").unwrap();
    wait_until(is_intact);
    wait_until(|| cluster.nodes[0].as_ref().unwrap().metrics.storage_read_errors.get() > 0);
}
