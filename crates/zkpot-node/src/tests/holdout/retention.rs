//! Which benchmarks without a proof a validator stores, and how it keeps them intact.

use std::fs;
use std::io::{Read, Write};

use zkpot_api::{BenchmarkRelease, ErrorCode};
use zkpot_files::FileFormat;
use zkpot_ledger::{
    Announcement, BenchmarkDigest, Body, Release, ScheduledBenchmark, Signature, Signer, Withdrawal,
};
use zkpot_model::Benchmark;
use zkpot_proof::testing::{ValueDistribution, generate_benchmark};

use super::HoldoutCluster;
use crate::ApiAccess;
use crate::tests::cluster::TestCluster;
use crate::tests::wait_until;

impl HoldoutCluster {
    /// Announces the holdout in round 1, and finalizes round 2.
    fn announce_holdout(&self) {
        let schema_digest = self.cluster.consortium.settings.schema_digest;
        let announcement = Announcement { digest: self.digest, schema_digest, sequence_number: 0 };
        self.cluster.submit_to(0, &self.sign_body(1, Body::Announcement(announcement))).unwrap();
        self.cluster.finalize_round(2);
    }

    fn upload_rows(&self) {
        self.cluster.runtime.block_on(self.release_file(&self.curator, &self.holdout)).unwrap();
    }

    fn sign_upload(&self, digest: BenchmarkDigest) -> Signature {
        let chain_id = self.cluster.consortium.settings.chain_id;
        self.curator.sign_digest(&BenchmarkRelease::compute_digest(chain_id, digest))
    }

    fn upload_unscheduled(
        &self,
        index: usize,
        benchmark: &Benchmark,
    ) -> Result<(), Option<ErrorCode>> {
        let digest = benchmark.get_digest().into();
        let release = BenchmarkRelease { signature: Some(self.sign_upload(digest)) };
        let endpoint = self.cluster.connect_as(index, Some(&self.curator));
        let upload = endpoint.store_benchmark(digest, release, benchmark.encode_file().into());
        self.cluster.runtime.block_on(upload).map_err(|error| error.get_code())
    }

    fn get_holdout_path(&self, index: usize) -> std::path::PathBuf {
        self.cluster.get_path(&format!("data-{index}/benchmarks/{}", self.digest))
    }
}

/// Changes one bit of the file at `path`, and waits until it has its former content.
fn assert_repaired(path: &std::path::Path) {
    wait_until(|| path.exists());
    let expected = fs::read(path).unwrap();
    let mut damaged = expected.clone();
    damaged[expected.len() / 2] ^= 1;
    fs::write(path, damaged).unwrap();
    wait_until(|| fs::read(path).is_ok_and(|actual| actual == expected));
}

#[test]
fn the_scrub_repairs_a_past_holdout_without_a_proof() {
    let mut fixture = HoldoutCluster::new(2, 64);
    let schedule = &mut fixture.cluster.consortium.settings.schedule;
    schedule.push(ScheduledBenchmark { first_round: 4, ..schedule[0] });
    fixture.cluster.configs[0].scrub_interval_seconds = Some(1.try_into().unwrap());
    fixture.cluster.start_nodes(0..2);
    fixture.cluster.finalize_round(1);
    fixture.upload_rows();
    wait_until(|| fixture.is_served_by(1));
    fixture.cluster.finalize_round(6);
    assert_repaired(&fixture.get_holdout_path(0));
}

#[test]
fn a_damaged_table_of_an_open_round_is_written_again() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.configs[0].scrub_interval_seconds = Some(1.try_into().unwrap());
    cluster.start_nodes([0]);
    let digest = cluster.consortium.settings.schedule[0].digest;
    assert_repaired(&cluster.get_path(&format!("data-0/benchmarks/tables/{digest}/codes")));
}

#[test]
fn a_rebuild_passes_the_release_of_a_lost_holdout_and_counts_it() {
    let mut fixture = HoldoutCluster::with_rolling_holdout(4);
    let schedule = &mut fixture.cluster.consortium.settings.schedule;
    schedule.push(ScheduledBenchmark { first_round: 7, ..schedule[0] });
    fixture.cluster.start_nodes(0..4);
    fixture.announce_holdout();
    fixture.upload_rows();
    wait_until(|| (0..4).all(|index| fixture.is_served_by(index)));
    let release = Body::Release(Release { digest: fixture.digest });
    fixture.cluster.submit_to(0, &fixture.sign_body(3, release)).unwrap();
    fixture.cluster.finalize_round(8);
    wait_until(|| (0..4).all(|index| fixture.has_metric(index, "zkpot_backfilled_round 8")));
    fixture.cluster.stop_node(3);
    fs::remove_dir_all(fixture.cluster.get_path("data-3")).unwrap();
    (0..3).for_each(|index| fs::remove_file(fixture.get_holdout_path(index)).unwrap());
    fixture.cluster.start_node(3);
    wait_until(|| fixture.has_metric(3, "zkpot_lost_holdouts 1"));
    wait_until(|| fixture.has_metric(3, "zkpot_backfilled_round 8"));
}

#[test]
fn a_curator_can_store_two_unscheduled_benchmarks_of_a_schema() {
    let mut fixture = HoldoutCluster::with_rolling_holdout(1);
    fixture.cluster.start_nodes([0]);
    let upload_benchmark = |fixture: &HoldoutCluster, seed| {
        fixture.upload_unscheduled(0, &generate_benchmark(64, 4, ValueDistribution::Uniform, seed))
    };
    let refusal = Err(Some(ErrorCode::WrongBenchmark));
    let results = [11, 12, 13, 11].map(|seed| upload_benchmark(&fixture, seed));
    assert_eq!(results, [Ok(()), Ok(()), refusal, Ok(())]);
    fixture.cluster.stop_node(0);
    fixture.cluster.start_nodes([0]);
    assert_eq!(upload_benchmark(&fixture, 14), refusal);
}

#[test]
fn a_rebuild_waits_for_a_replaced_public_benchmark() {
    let mut fixture = HoldoutCluster::with_rolling_holdout(4);
    fixture.cluster.start_nodes(0..4);
    let mut digests = vec![fixture.cluster.consortium.settings.schedule[0].digest];
    for seed in [11, 12] {
        let benchmark = generate_benchmark(64, 4, ValueDistribution::Uniform, seed);
        (0..3).for_each(|index| fixture.upload_unscheduled(index, &benchmark).unwrap());
        digests.push(benchmark.get_digest().into());
    }
    digests.sort();
    fixture.cluster.finalize_round(1);
    fixture.cluster.stop_node(3);
    fs::remove_dir_all(fixture.cluster.get_path("data-3")).unwrap();
    fixture.cluster.start_nodes([3]);
    let endpoint = fixture.cluster.connect_to(3);
    wait_until(|| fixture.has_metric(3, "zkpot_backfilled_round 1"));
    assert!(
        digests.iter().all(|digest| fixture
            .cluster
            .get_path(&format!("data-3/benchmarks/{digest}"))
            .exists())
    );
    let list_digests = || fixture.cluster.runtime.block_on(endpoint.list_public_benchmarks());
    wait_until(|| list_digests().unwrap() == digests);
}

#[test]
fn the_first_list_after_an_upgrade_has_a_replaced_public_benchmark() {
    let mut fixture = HoldoutCluster::with_rolling_holdout(1);
    fixture.cluster.start_nodes([0]);
    for seed in [11, 12] {
        let benchmark = generate_benchmark(64, 4, ValueDistribution::Uniform, seed);
        fixture.upload_unscheduled(0, &benchmark).unwrap();
    }
    fixture.announce_holdout();
    fixture.upload_rows();
    let list_digests = |cluster: &TestCluster| {
        cluster.runtime.block_on(cluster.connect_to(0).list_public_benchmarks()).unwrap()
    };
    let expected = list_digests(&fixture.cluster);
    assert_eq!(expected.len(), 3);
    fixture.cluster.stop_node(0);
    // Release 0.5 does not write this directory.
    fs::remove_dir_all(fixture.cluster.get_path("data-0/benchmarks/public")).unwrap();
    fixture.cluster.start_nodes([0]);
    assert_eq!(list_digests(&fixture.cluster), expected);
}

#[test]
fn a_backfill_on_an_old_directory_waits_for_a_replaced_public_benchmark() {
    let mut fixture = HoldoutCluster::with_rolling_holdout(4);
    fixture.cluster.start_nodes(0..4);
    fixture.cluster.finalize_round(1);
    let read_complete_round = || fs::read(fixture.cluster.get_path("data-3/benchmarks-complete"));
    wait_until(|| read_complete_round().is_ok());
    fixture.cluster.stop_node(3);
    let benchmarks =
        [11, 12].map(|seed| generate_benchmark(64, 4, ValueDistribution::Uniform, seed));
    for benchmark in &benchmarks {
        (0..3).for_each(|index| fixture.upload_unscheduled(index, benchmark).unwrap());
    }
    fixture.cluster.finalize_round(2);
    // The search for the peers' lists lasts longer beside a silent one.
    fixture.cluster.stop_node(2);
    fixture.cluster.start_nodes([3]);
    wait_until(|| fixture.has_metric(3, "zkpot_backfilled_round 2"));
    let digest = BenchmarkDigest::from(benchmarks[0].get_digest());
    assert!(fixture.cluster.get_path(&format!("data-3/benchmarks/{digest}")).exists());
}

#[test]
fn an_upload_that_ends_after_the_withdrawal_is_refused() {
    let mut fixture = HoldoutCluster::with_rolling_holdout(1);
    fixture.cluster.start_nodes([0]);
    fixture.announce_holdout();
    assert_late_upload_is_refused(&fixture, || {
        let withdrawal = Body::Withdrawal(Withdrawal { digest: fixture.digest, source_id: None });
        fixture.cluster.submit_to(0, &fixture.sign_body(3, withdrawal)).unwrap();
        fixture.cluster.finalize_round(3);
    });
}

#[test]
fn an_upload_that_ends_after_the_last_round_of_a_scheduled_holdout_is_refused() {
    let mut fixture = HoldoutCluster::new(1, 64);
    let schedule = &mut fixture.cluster.consortium.settings.schedule;
    schedule.push(ScheduledBenchmark { first_round: 4, ..schedule[0] });
    fixture.cluster.start_nodes([0]);
    fixture.cluster.finalize_round(1);
    assert_late_upload_is_refused(&fixture, || drop(fixture.cluster.finalize_round(3)));
}

/// Calls `unlist_holdout` between the header and the body of an upload to validator 0.
fn assert_late_upload_is_refused(fixture: &HoldoutCluster, unlist_holdout: impl FnOnce()) {
    let (digest, file) = (fixture.digest, fixture.holdout.encode_file());
    let mut stream = fixture.cluster.open_stream(0, Some(&fixture.curator));
    write!(
        stream,
        "PUT /v1/benchmarks/{digest}?signature={} HTTP/1.1\r\nConnection: close\r\n\
         Expect: 100-continue\r\nContent-Length: {}\r\n\r\n",
        fixture.sign_upload(digest),
        file.len()
    )
    .unwrap();
    let mut response = [0; 25];
    stream.read_exact(&mut response).unwrap();
    assert_eq!(&response, b"HTTP/1.1 100 Continue\r\n\r\n");
    unlist_holdout();
    stream.write_all(&file).unwrap();
    stream.read_exact(&mut response[..10]).unwrap();
    assert_eq!(&response[..10], b"HTTP/1.1 4");
    assert!(!fixture.get_holdout_path(0).exists());
}
