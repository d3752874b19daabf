//! How a holdout benchmark reaches the validators.

mod compression;
mod fetch_rate;
mod retention;

use std::io::{Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use tokio_util::io::{ReaderStream, StreamReader};
use zkpot_api::{Availability, BenchmarkRelease, ErrorCode};
use zkpot_client::{RequestError, RoundSelector};
use zkpot_consensus::Message;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    Announcement, BenchmarkDigest, Body, Edit, Evaluation, Participant, PublicKey, Registration,
    Release, Round, ScheduledBenchmark, SecretKey, Signer, Transaction,
};
use zkpot_model::Benchmark;
use zkpot_proof::compute_commitment;
use zkpot_proof::testing::{ValueDistribution, generate_benchmark};

use super::cluster::{TestCluster, assert_recorded};
use super::wait_until;
use crate::{
    ApiAccess, BenchmarkMessage, ByteStream, Environment, MessageDecorator, Node, NodeError,
    StreamDecorator,
};

/// A consortium whose round 3 uses a holdout benchmark with cut-off round 1.
struct HoldoutCluster {
    cluster: TestCluster,
    holdout: Arc<Benchmark>,
    digest: BenchmarkDigest,
    curator: SecretKey,
}

impl HoldoutCluster {
    fn new(validator_count: usize, row_count: usize) -> Self {
        Self::with_distribution(validator_count, row_count, ValueDistribution::Uniform)
    }

    fn with_distribution(
        validator_count: usize,
        row_count: usize,
        distribution: ValueDistribution,
    ) -> Self {
        let mut cluster = TestCluster::new(validator_count, ApiAccess::Members);
        let rows = generate_benchmark(row_count, 4, distribution, 2);
        let (features, labels) = (rows.get_features().to_vec(), rows.get_labels().to_vec());
        let holdout = Benchmark::new(rows.get_schema().clone(), [9; 32], features, labels).unwrap();
        let (digest, curator) = (holdout.get_digest().into(), derive_key(0, "curator", 0));
        let evaluation = Evaluation::Holdout { cutoff_round: 1, curator: curator.get_public_key() };
        let entry = ScheduledBenchmark { first_round: 3, digest, evaluation };
        cluster.consortium.settings.schedule.push(entry);
        Self { cluster, holdout: Arc::new(holdout), digest, curator }
    }

    /// Has a curator instead of the scheduled holdout.
    fn with_rolling_holdout(validator_count: usize) -> Self {
        let mut fixture = Self::new(validator_count, 64);
        // The test cluster signs attempts only with the keys of its consortium.
        fixture.curator = fixture.cluster.consortium.bank_keys[0].clone();
        let (settings, public_key) =
            (&mut fixture.cluster.consortium.settings, fixture.curator.get_public_key());
        settings.schedule.truncate(1);
        settings.curators.push(Participant { name: "curator".into(), public_key });
        fixture
    }

    fn sign_body(&self, round: Round, body: Body) -> Transaction {
        let chain_id = self.cluster.consortium.settings.chain_id;
        Transaction::sign(&self.curator, chain_id, round, body, Default::default())
    }

    fn has_metric(&self, index: usize, line: &str) -> bool {
        let text = self.cluster.runtime.block_on(self.cluster.connect_to(index).fetch_metrics());
        text.unwrap().lines().any(|other| other == line)
    }

    /// Uploads `file` to validator 0 as the holdout benchmark, with the signature of `signer`.
    async fn release_file(&self, signer: &SecretKey, file: &Benchmark) -> Result<(), RequestError> {
        let chain_id = self.cluster.consortium.settings.chain_id;
        let signature =
            signer.sign_digest(&BenchmarkRelease::compute_digest(chain_id, self.digest));
        let release = BenchmarkRelease { signature: Some(signature) };
        let endpoint = self.cluster.connect_as(0, Some(&self.curator));
        endpoint.store_benchmark(self.digest, release, file.encode_file().into()).await
    }

    fn is_served_by(&self, index: usize) -> bool {
        let endpoint = self.cluster.connect_to(index);
        let benchmark = self.cluster.runtime.block_on(endpoint.fetch_benchmark(self.digest));
        benchmark.is_ok_and(|benchmark| benchmark.get_digest() == self.digest.0)
    }
}

#[test]
fn admits_a_registered_model_once_one_validator_got_the_rows() {
    let mut fixture = HoldoutCluster::new(4, 64);
    fixture.cluster.start_nodes(0..4);
    let cluster = &fixture.cluster;
    let commitment = compute_commitment(&cluster.generate_model(0), 0).into();
    let body = Body::Registration(Registration { sequence_number: 1, commitment });
    let (key, chain_id) = (&cluster.consortium.bank_keys[0], cluster.consortium.settings.chain_id);
    cluster.submit_to(0, &Transaction::sign(key, chain_id, 1, body, Default::default())).unwrap();
    let cutoff_record_hash = cluster.finalize_round(2).record.header.previous_hash;

    let submission =
        cluster.prove_on(&fixture.holdout, 0, 3).bind_to_cutoff(key, Some(cutoff_record_hash));
    let code = cluster.submit_to(0, &submission).unwrap_err().get_code();
    assert_eq!(code, Some(ErrorCode::BenchmarkUnavailable));
    cluster.wait_for_availability(0, Availability::NoBenchmark);
    cluster.runtime.block_on(fixture.release_file(&fixture.curator, &fixture.holdout)).unwrap();
    cluster.submit_to(0, &submission).unwrap();
    assert_recorded(&cluster.finalize_round(3), &[&submission]);
}

#[test]
fn fetches_a_file_of_several_chunks_after_missing_the_release_and_after_damage() {
    let mut fixture = HoldoutCluster::new(4, 300_000);
    fixture.cluster.start_nodes(0..4);
    fixture.cluster.stop_node(3);
    fixture.cluster.finalize_round(1);
    let release = fixture.release_file(&fixture.curator, &fixture.holdout);
    fixture.cluster.runtime.block_on(release).unwrap();
    fixture.cluster.start_nodes([3]);
    wait_until(|| fixture.is_served_by(3));

    fixture.cluster.stop_node(3);
    let path = fixture.cluster.get_path(&format!("data-3/benchmarks/{}", fixture.digest));
    std::fs::write(path, "damaged").unwrap();
    fixture.cluster.start_nodes([3]);
    wait_until(|| fixture.is_served_by(3));
}

/// Sends the correct manifest, and blocks with one wrong bit.
struct BlockCorrupter(AtomicUsize);

impl MessageDecorator for BlockCorrupter {
    fn decorate_message(&self, _: PublicKey, message: &Message) -> Vec<Message> {
        vec![message.clone()]
    }

    fn decorate_benchmark_reply(&self, mut reply: BenchmarkMessage) -> Option<BenchmarkMessage> {
        if let BenchmarkMessage::Blocks(_, blocks) = &mut reply {
            blocks.iter_mut().for_each(|(_, block)| block[0] ^= 1);
            self.0.fetch_add(1, Ordering::Relaxed);
        }
        Some(reply)
    }
}

#[test]
fn fetches_a_file_beside_a_peer_that_corrupts_its_blocks() {
    let (mut fixture, corrupter) =
        (HoldoutCluster::new(4, 300_000), Arc::new(BlockCorrupter(0.into())));
    fixture.cluster.start_nodes([0, 2, 3]);
    let environment = Environment {
        message_decorator: Some(corrupter.clone()),
        ..fixture.cluster.prepare_start()
    };
    fixture.cluster.nodes[1] = Some(Node::start(&fixture.cluster.configs[1], environment).unwrap());
    fixture.cluster.start_nodes([1]);
    fixture.cluster.finalize_round(1);
    let release = fixture.release_file(&fixture.curator, &fixture.holdout);
    fixture.cluster.runtime.block_on(release).unwrap();
    wait_until(|| (0..4).all(|index| fixture.is_served_by(index)));
    [0, 2, 3].into_iter().for_each(|index| fixture.cluster.stop_node(index));
    std::fs::remove_file(
        fixture.cluster.get_path(&format!("data-3/benchmarks/{}", fixture.digest)),
    )
    .unwrap();
    corrupter.0.store(0, Ordering::Relaxed);
    fixture.cluster.start_node(3);
    wait_until(|| corrupter.0.load(Ordering::Relaxed) > 0);
    fixture.cluster.start_nodes([0]);
    wait_until(|| fixture.is_served_by(3));
}

#[test]
fn a_rebuilt_validator_fetches_a_past_holdout_without_a_proof() {
    let mut fixture = HoldoutCluster::new(4, 64);
    let schedule = &mut fixture.cluster.consortium.settings.schedule;
    schedule.push(ScheduledBenchmark { first_round: 4, ..schedule[0] });
    fixture.cluster.start_nodes(0..4);
    fixture.cluster.finalize_round(1);
    let release = fixture.release_file(&fixture.curator, &fixture.holdout);
    fixture.cluster.runtime.block_on(release).unwrap();
    assert_rebuilt_validator_serves_holdout(fixture);
}

fn assert_rebuilt_validator_serves_holdout(mut fixture: HoldoutCluster) {
    // An empty validator replays a shorter ledger, and follows its schedule.
    fixture.cluster.finalize_round(20);
    fixture.cluster.stop_node(3);
    std::fs::remove_dir_all(fixture.cluster.get_path("data-3")).unwrap();
    fixture.cluster.start_nodes([3]);
    wait_until(|| fixture.has_metric(3, "zkpot_backfilled_round 20"));
    assert!(fixture.is_served_by(3), "the backfill is complete without the holdout");
}

/// It is public, because no change can remove a holdout after its cut-off round.
#[test]
fn a_rebuilt_validator_fetches_a_benchmark_that_was_unscheduled_before_its_first_round() {
    let mut fixture = HoldoutCluster::new(4, 64);
    let entry = fixture.cluster.consortium.settings.schedule.pop().unwrap();
    fixture.cluster.start_nodes(0..4);
    fixture.curator = fixture.cluster.consortium.validator_keys[0].clone();
    let entry = ScheduledBenchmark { first_round: 10, evaluation: Evaluation::Public, ..entry };
    let change = fixture.cluster.sign_change(1, vec![Edit::ScheduleBenchmark(entry)]);
    fixture.cluster.submit_to(0, &change).unwrap();
    let parent_hash = fixture.cluster.finalize_round(3).record.header.configuration_hash;
    let release = fixture.release_file(&fixture.curator, &fixture.holdout);
    fixture.cluster.runtime.block_on(release).unwrap();
    let edits = vec![Edit::UnscheduleBenchmark { first_round: 10 }];
    fixture.cluster.submit_to(0, &fixture.cluster.sign_change_of(parent_hash, 4, edits)).unwrap();
    assert_rebuilt_validator_serves_holdout(fixture);
}

#[test]
fn a_released_holdout_that_no_validator_has_is_reported_and_delays_no_vote() {
    let mut fixture = HoldoutCluster::with_rolling_holdout(1);
    let (digest, schema_digest) =
        (fixture.digest, fixture.cluster.consortium.settings.schema_digest);
    fixture.cluster.start_nodes([0]);
    let announcement = Announcement { digest, schema_digest, sequence_number: 0 };
    fixture.cluster.submit_to(0, &fixture.sign_body(1, Body::Announcement(announcement))).unwrap();
    fixture.cluster.finalize_round(2);
    fixture
        .cluster
        .runtime
        .block_on(fixture.release_file(&fixture.curator, &fixture.holdout))
        .unwrap();
    fixture.cluster.submit_to(0, &fixture.sign_body(3, Body::Release(Release { digest }))).unwrap();
    fixture.cluster.finalize_round(3);
    fixture.cluster.stop_node(0);
    let path = fixture.cluster.get_path(&format!("data-0/benchmarks/{digest}"));
    std::fs::remove_file(path).unwrap();
    let _ = std::fs::remove_file(fixture.cluster.get_path("data-0/benchmarks-complete"));

    fixture.cluster.start_nodes([0]);
    let submission = fixture.cluster.prove_score(1, 4);
    fixture.cluster.submit_to(0, &submission).unwrap();
    assert_recorded(&fixture.cluster.finalize_round(4), &[&submission]);
    wait_until(|| fixture.has_metric(0, "zkpot_lost_holdouts 1"));
    wait_until(|| fixture.has_metric(0, "zkpot_backfilled_round 4"));
}

#[test]
fn refuses_an_early_unsigned_or_different_release() {
    let mut fixture = HoldoutCluster::new(1, 64);
    fixture.cluster.start_nodes([0]);
    let HoldoutCluster { cluster, holdout, curator, .. } = &fixture;
    let expect_refusal = |signer, file| cluster.expect_code(fixture.release_file(signer, file));
    assert_eq!(expect_refusal(curator, holdout), ErrorCode::ReleaseTooEarly);
    cluster.finalize_round(1);
    let bank_key = &cluster.consortium.bank_keys[0];
    assert_eq!(expect_refusal(bank_key, holdout), ErrorCode::InvalidSignature);
    assert_eq!(expect_refusal(curator, &cluster.benchmark), ErrorCode::WrongBenchmark);
    assert!(!fixture.is_served_by(0));
}

#[test]
fn refuses_to_import_a_holdout_benchmark_from_the_configuration_file() {
    let HoldoutCluster { mut cluster, holdout, .. } = HoldoutCluster::new(1, 64);
    holdout.write_file(&cluster.get_path("holdout"), IfExists::Fail).unwrap();
    cluster.configs[0].benchmarks = vec![cluster.get_path("holdout")];
    let error = Node::start(&cluster.configs[0], cluster.prepare_start()).err();
    assert!(matches!(error, Some(NodeError::HoldoutImport { .. })), "{error:?}");
}

/// A load balancer that follows `/ready` must pass the upload of that benchmark.
#[test]
fn is_ready_and_names_the_missing_benchmark_until_its_release() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.configs[0].benchmarks.clear();
    cluster.start_node(0);
    cluster.wait_for_availability(0, Availability::NoBenchmark);
    let (status, text) = cluster.fetch_text("/ready");
    assert_eq!(status, 200);
    assert!(text.contains("zkpot benchmark release"), "{text}");
    assert!(cluster.fetch_text("/metrics").1.contains("zkpot_ready 0\n"));

    let (endpoint, file) = (cluster.connect_to(0), cluster.benchmark.encode_file().into());
    let (digest, release) =
        (cluster.benchmark.get_digest().into(), BenchmarkRelease { signature: None });
    cluster.runtime.block_on(endpoint.store_benchmark(digest, release, file)).unwrap();
    assert_eq!(cluster.fetch_text("/ready"), (200, "ready\n".into()));
}

#[test]
fn votes_for_the_release_of_a_rolling_holdout_only_once_it_holds_the_rows() {
    let mut fixture = HoldoutCluster::with_rolling_holdout(4);
    let (schema_digest, digest) =
        (fixture.cluster.consortium.settings.schema_digest, fixture.digest);
    fixture.cluster.start_nodes(0..4);
    let HoldoutCluster { cluster, holdout, curator, .. } = &fixture;
    let sign_body = |round, body| fixture.sign_body(round, body);
    cluster
        .submit_to(
            0,
            &sign_body(
                1,
                Body::Announcement(Announcement { digest, schema_digest, sequence_number: 0 }),
            ),
        )
        .unwrap();
    assert_eq!(
        cluster.expect_code(fixture.release_file(curator, holdout)),
        ErrorCode::WrongBenchmark
    );
    cluster.finalize_round(2);

    let release = sign_body(3, Body::Release(Release { digest }));
    let code = cluster.submit_to(0, &release).unwrap_err().get_code();
    assert_eq!(code, Some(ErrorCode::BenchmarkUnavailable));
    cluster.runtime.block_on(fixture.release_file(curator, holdout)).unwrap();
    cluster.submit_to(0, &release).unwrap();
    let benchmark = cluster.finalize_round(3).record.header.find_benchmark(5).flatten();
    assert_eq!(benchmark.unwrap().scheduled.digest, digest);

    // The curator's access ends with its removal, although its holdout stays in force.
    let public_key = derive_key(0, "curator", 1).get_public_key();
    let edits = vec![
        Edit::RemoveBank { name: "bank-0".into() },
        Edit::RemoveCurator { name: "curator".into() },
        Edit::AddCurator(Participant { name: "successor".into(), public_key }),
    ];
    cluster.submit_to(0, &cluster.sign_change(4, edits)).unwrap();
    let member = cluster.connect_as(0, Some(&cluster.consortium.bank_keys[1]));
    for round in 4..=5 {
        cluster.pass_deadline(round);
        let header = member.fetch_header(RoundSelector::Number(round), super::TIMEOUT);
        let benchmark =
            cluster.runtime.block_on(header).unwrap().header.find_benchmark(6).flatten();
        assert_eq!(benchmark.unwrap().scheduled.digest, digest);
    }
    let endpoint = cluster.connect_as(0, Some(curator));
    assert_eq!(cluster.expect_code(endpoint.fetch_status()), ErrorCode::Unauthorized);
}

#[test]
fn an_announcement_counts_as_queued_only_until_its_release_is_overdue() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    let curator = cluster.consortium.bank_keys[0].clone();
    let settings = &mut cluster.consortium.settings;
    let public_key = curator.get_public_key();
    settings.curators.push(Participant { name: "curator".into(), public_key });
    let (chain_id, schema_digest) = (settings.chain_id, settings.schema_digest);
    cluster.start_nodes([0]);
    let announcement = Announcement { digest: [7; 32].into(), schema_digest, sequence_number: 0 };
    let body = Body::Announcement(announcement);
    let transaction = Transaction::sign(&curator, chain_id, 1, body, Default::default());
    cluster.submit_to(0, &transaction).unwrap();
    for (round, expected_count) in [(2, 1), (3, 0)] {
        cluster.finalize_round(round);
        let expected = format!("zkpot_queued_holdouts {expected_count}\n");
        assert!(cluster.fetch_text("/metrics").1.contains(&expected), "round {round}");
    }
}

#[test]
fn shows_in_the_metrics_that_the_open_round_has_no_benchmark() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.consortium.settings.schedule[0].first_round = 2;
    cluster.start_nodes([0]);
    assert!(cluster.fetch_text("/metrics").1.contains("zkpot_has_benchmark 0\n"));
    cluster.pass_deadline(1);
    wait_until(|| cluster.fetch_text("/metrics").1.contains("zkpot_has_benchmark 1\n"));
}

#[test]
fn the_curator_of_a_scheduled_holdout_loses_its_access_once_that_is_replaced() {
    let HoldoutCluster { mut cluster, curator, .. } = HoldoutCluster::new(1, 64);
    let schedule = &mut cluster.consortium.settings.schedule;
    schedule.push(ScheduledBenchmark { first_round: 5, ..schedule[0] });
    cluster.start_nodes([0]);
    let endpoint = cluster.connect_as(0, Some(&curator));
    for round in 1..=4 {
        cluster.runtime.block_on(endpoint.fetch_status()).unwrap();
        cluster.finalize_round(round);
    }
    assert_eq!(cluster.expect_code(endpoint.fetch_status()), ErrorCode::Unauthorized);
}

/// Each connection receives 1 MiB in 6 s.
#[derive(Debug)]
struct SlowLink;

impl StreamDecorator for SlowLink {
    fn decorate_stream(&self, _: PublicKey, stream: Box<dyn ByteStream>) -> Box<dyn ByteStream> {
        let (reader, writer) = tokio::io::split(stream);
        let chunks = ReaderStream::with_capacity(reader, 16 << 10).and_then(|chunk| async {
            tokio::time::sleep(Duration::from_secs(6) * chunk.len() as u32 / (1 << 20)).await;
            Ok(chunk)
        });
        Box::new(tokio::io::join(StreamReader::new(Box::pin(chunks)), writer))
    }
}

#[test]
fn fetches_a_file_whose_chunks_take_longer_than_their_first_timeout() {
    let mut fixture = HoldoutCluster::new(4, 120_000);
    fixture.cluster.start_nodes(0..4);
    fixture.cluster.stop_node(3);
    fixture.cluster.finalize_round(1);
    let release = fixture.release_file(&fixture.curator, &fixture.holdout);
    fixture.cluster.runtime.block_on(release).unwrap();
    fixture.cluster.stream_decorator = Some(Arc::new(SlowLink));
    fixture.cluster.start_nodes([3]);
    wait_until(|| fixture.is_served_by(3));
}

#[cfg(target_os = "linux")]
#[test]
fn one_banks_unread_downloads_hold_a_bounded_number_of_files() {
    let mut fixture = HoldoutCluster::new(1, 300_000);
    fixture.cluster.start_nodes([0]);
    let cluster = &fixture.cluster;
    cluster.finalize_round(1);
    cluster.runtime.block_on(fixture.release_file(&fixture.curator, &fixture.holdout)).unwrap();
    let start_download = |_| {
        let mut stream = cluster.open_stream(0, Some(&cluster.consortium.bank_keys[1]));
        write!(stream, "GET /v1/benchmarks/{} HTTP/1.1\r\n\r\n", fixture.digest).unwrap();
        stream.read_exact(&mut [0]).unwrap();
        stream
    };
    let _streams = Vec::from_iter((0..300).map(start_download));
    let path =
        cluster.get_path(&format!("data-0/benchmarks/{}", fixture.digest)).canonicalize().unwrap();
    wait_until(|| {
        let entries = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
        let targets = entries.flat_map(|entry| entry.path().read_link());
        targets.filter(|target| *target == path).count() <= 258
    });
    assert!(fixture.is_served_by(0));
}
