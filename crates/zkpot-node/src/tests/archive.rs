//! Old proofs and holdouts as shards: pruning, reads, repair and changes of the committee.

mod availability;
mod benchmarks;
mod damage;
mod forks;
mod liars;
mod operations;
mod retention;
mod slow_links;

use std::collections::BTreeSet;
use std::fs;
use std::io::Read;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use zkpot_api::{BenchmarkRelease, HistoryStatus};
use zkpot_files::FileFormat;
use zkpot_ledger::testing::derive_key;
use zkpot_ledger::{
    BenchmarkDigest, Body, Edit, Evaluation, Registration, Round, ScheduledBenchmark, Signer,
    Transaction,
};
use zkpot_model::Benchmark;
use zkpot_proof::compute_commitment;
use zkpot_proof::testing::{ValueDistribution, generate_benchmark};

use super::cluster::TestCluster;
use super::wait_until;
use crate::{ApiAccess, ArchiveDecorator, ArchiveRequest, Environment, Node, Retention};

const PERIOD_ROUND_COUNT: u32 = 2;
/// The end of the second period. Rounds 1 and 3 have proofs, the latter on the holdout.
const LAST_OLD_ROUND: Round = 4;
const RETENTION_ROUND_COUNT: Round = 3;
/// The first period expires two rounds earlier.
const EXPIRY_ROUND: Round = LAST_OLD_ROUND + RETENTION_ROUND_COUNT;

#[derive(Clone, Copy)]
enum Lie {
    /// Claims its shards, and sends wrong bytes.
    WrongBytes,
    /// Claims its shards, and sends nothing.
    Silence,
    /// Claims no shard.
    NoInventory,
    /// Claims its shards, and sends only records and signatures.
    NoPieces,
}

impl ArchiveDecorator for Lie {
    fn decorate_reply(
        &self,
        request: ArchiveRequest,
        value: Option<Bytes>,
    ) -> Option<Option<Bytes>> {
        match (self, request) {
            (Self::NoInventory, _) => Some(None),
            (_, ArchiveRequest::Inventory(_)) => Some(value),
            (Self::NoPieces, ArchiveRequest::Round(_)) => Some(value),
            (Self::NoPieces, _) => Some(None),
            (Self::Silence, _) => None,
            (Self::WrongBytes, _) => {
                let mut bytes = value?.to_vec();
                *bytes.last_mut()? ^= 1;
                Some(Some(bytes.into()))
            }
        }
    }
}

/// Validators whose first two periods expire by [`EXPIRY_ROUND`].
struct ArchiveCluster {
    cluster: TestCluster,
    holdout: Arc<Benchmark>,
    /// Each read of the old rounds, with the body of its response before any pruning.
    reads: Vec<(String, Vec<u8>)>,
}

impl ArchiveCluster {
    fn new(validator_count: usize) -> Self {
        Self::with_spare_validators(validator_count, 1)
    }

    fn with_spare_validators(validator_count: usize, spare_count: usize) -> Self {
        let mut cluster =
            TestCluster::with_spare_validators(validator_count, spare_count, ApiAccess::Plaintext);
        // The file has several stripes.
        let rows = generate_benchmark(100_000, 4, ValueDistribution::Uniform, 2);
        let (features, labels) = (rows.get_features().to_vec(), rows.get_labels().to_vec());
        let holdout = Benchmark::new(rows.get_schema().clone(), [9; 32], features, labels).unwrap();
        let curator = derive_key(0, "curator", 0).get_public_key();
        let settings = &mut cluster.consortium.settings;
        let public = settings.schedule[0];
        let evaluation = Evaluation::Holdout { cutoff_round: 1, curator };
        let entry =
            ScheduledBenchmark { first_round: 3, digest: holdout.get_digest().into(), evaluation };
        settings.schedule.extend([entry, ScheduledBenchmark { first_round: 5, ..public }]);
        settings.period_round_count = Some(PERIOD_ROUND_COUNT);
        let retention_ms = settings.timing.round_duration_ms * RETENTION_ROUND_COUNT;
        for config in &mut cluster.configs {
            config.log_retention_seconds = Some(retention_ms as u32 / 1_000);
            config.scrub_interval_seconds = Some(1.try_into().unwrap());
        }
        Self { cluster, holdout: Arc::new(holdout), reads: Vec::new() }
    }

    /// Returns validators that have all pruned the old rounds.
    fn start_pruned(validator_count: usize) -> Self {
        let mut fixture = Self::new(validator_count);
        fixture.start_nodes(0..validator_count);
        fixture.create_history();
        fixture.expire_history(0..validator_count);
        fixture
    }

    fn create_history(&mut self) {
        let (key, chain_id) = (&self.consortium.bank_keys[0], self.consortium.settings.chain_id);
        let commitment = compute_commitment(&self.generate_model(0), 0).into();
        let body = Body::Registration(Registration { sequence_number: 1, commitment });
        let registration = Transaction::sign(key, chain_id, 1, body, Bytes::new());
        let mut transactions = vec![registration, self.prove_score(0, 1), self.prove_score(1, 1)];
        transactions.iter().for_each(|transaction| drop(self.submit_to(0, transaction).unwrap()));
        let cutoff_record_hash = self.finalize_round(2).record.header.previous_hash;

        let (curator, digest) = (derive_key(0, "curator", 0), self.get_holdout_digest());
        let signature =
            Some(curator.sign_digest(&BenchmarkRelease::compute_digest(chain_id, digest)));
        let (endpoint, file) = (self.connect_to(0), self.holdout.encode_file().into());
        self.runtime
            .block_on(endpoint.store_benchmark(digest, BenchmarkRelease { signature }, file))
            .unwrap();
        let mut running = (0..self.nodes.len()).filter(|index| self.nodes[*index].is_some());
        assert!(running.all(|index| {
            wait_until(|| self.fetch_body(index, &format!("/v1/benchmarks/{digest}")).is_some());
            self.get_holdout_path(index).exists()
        }));
        transactions
            .push(self.prove_on(&self.holdout, 0, 3).bind_to_cutoff(key, Some(cutoff_record_hash)));
        self.submit_to(0, &transactions[3]).unwrap();
        self.finalize_round(LAST_OLD_ROUND);

        let mut targets =
            vec![format!("/v1/benchmarks/{digest}"), format!("/v1/benchmarks/{digest}/manifest")];
        for round in 1..=LAST_OLD_ROUND {
            let queries = ["", "?first_index=1", "?skip_submissions=true"];
            targets.extend(queries.map(|query| format!("/v1/records/{round}/transactions{query}")));
            targets.push(format!("/v1/records/{round}/manifest"));
        }
        for header in transactions.iter().map(Transaction::get_header) {
            targets.push(format!(
                "/v1/records/{}/transactions/{}",
                header.round,
                header.compute_id()
            ));
        }
        let read_target = |target: String| (target.clone(), self.fetch_body(0, &target).unwrap());
        self.reads = targets.into_iter().map(read_target).collect();
    }

    fn expire_history(&self, indexes: impl IntoIterator<Item = usize>) {
        self.finalize_round(EXPIRY_ROUND);
        indexes.into_iter().for_each(|index| self.wait_until_pruned(index));
    }

    fn get_holdout_digest(&self) -> BenchmarkDigest {
        self.holdout.get_digest().into()
    }

    fn get_holdout_path(&self, index: usize) -> PathBuf {
        self.get_path(&format!("data-{index}/benchmarks/{}", self.get_holdout_digest()))
    }

    /// Returns the body of a successful `GET`.
    fn fetch_body(&self, index: usize, target: &str) -> Option<Vec<u8>> {
        let (request, mut response) = (format!("GET {target} HTTP/1.0\r\n\r\n"), Vec::new());
        self.send_raw_to(index, request.as_bytes()).read_to_end(&mut response).unwrap();
        let head_length = response.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap();
        (&response[9..12] == b"200").then(|| response.split_off(head_length + 4))
    }

    #[track_caller]
    fn assert_reads_unchanged(&self, index: usize) {
        for (target, expected) in &self.reads {
            assert!(self.fetch_body(index, target).as_ref() == Some(expected), "{index}: {target}");
        }
    }

    #[track_caller]
    fn wait_for_history(&self, index: usize, is_expected: impl Fn(&HistoryStatus) -> bool) {
        let endpoint = self.connect_to(index);
        let fetch_history = || self.runtime.block_on(endpoint.fetch_status()).unwrap().history;
        wait_until(|| fetch_history().is_some_and(|history| is_expected(&history)));
    }

    #[track_caller]
    fn wait_until_pruned(&self, index: usize) {
        self.wait_for_history(index, |history| {
            history.pruned_round >= LAST_OLD_ROUND && history.incomplete_period_count == 0
        });
    }

    #[track_caller]
    fn wait_for_spare_count(&self, index: usize, expected: i64) {
        self.wait_for_history(index, |history| {
            history.margin.as_ref().is_some_and(|margin| margin.spare_count == expected)
        });
    }

    /// Returns the names of the shards of period 1.
    fn list_shards(&self, index: usize) -> BTreeSet<String> {
        let entries = fs::read_dir(self.get_path(&format!("data-{index}/packs"))).unwrap();
        let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
        names.filter_map(|name| Some(name.strip_prefix("000001.shard-")?.to_owned())).collect()
    }

    fn restart_as_liar(&mut self, index: usize, lie: Lie) {
        if self.nodes[index].is_some() {
            self.stop_node(index);
        }
        let environment =
            Environment { archive_decorator: Some(Arc::new(lie)), ..self.prepare_start() };
        self.nodes[index] = Some(Node::start(&self.configs[index], environment).unwrap());
    }

    fn wipe_node(&mut self, index: usize) {
        self.stop_node(index);
        fs::remove_dir_all(&self.configs[index].data_directory).unwrap();
    }

    /// Records a change of the genesis in the open round, and moves the clock until it is in force.
    fn change_committee(&self, edits: Vec<Edit>) {
        self.submit_to(0, &self.sign_change(EXPIRY_ROUND + 1, edits)).unwrap();
        self.pass_deadline(EXPIRY_ROUND + 6);
    }
}

impl std::ops::Deref for ArchiveCluster {
    type Target = TestCluster;

    fn deref(&self) -> &TestCluster {
        &self.cluster
    }
}

impl std::ops::DerefMut for ArchiveCluster {
    fn deref_mut(&mut self) -> &mut TestCluster {
        &mut self.cluster
    }
}

#[test]
fn nothing_is_deleted_before_the_retention_time_or_below_the_margin() {
    let mut fixture = ArchiveCluster::new(7);
    fixture.restart_as_liar(6, Lie::NoInventory);
    fixture.start_nodes(0..7);
    fixture.create_history();
    fixture.wait_for_history(0, |history| history.incomplete_period_count == 0);
    fixture.wait_for_history(0, |history| history.pruned_round == 0 && history.margin.is_none());
    fixture.finalize_round(EXPIRY_ROUND - 2);
    (0..6).for_each(|index| {
        fixture.wait_for_history(index, |h| h.pruned_round == 2 && h.incomplete_period_count == 0)
    });
    assert!(fixture.get_holdout_path(0).exists());

    // Five of seven shards would survive two liars, but no further lost disk.
    fixture.restart_as_liar(5, Lie::NoInventory);
    fixture.wait_for_spare_count(0, 2);
    fixture.start_nodes(0..6);
    fixture.finalize_round(EXPIRY_ROUND);
    fixture.wait_for_history(0, |history| {
        history.overdue_period_count == 1 && history.incomplete_period_count == 0
    });
    let metrics = fixture.fetch_text("/metrics").1;
    for line in
        ["pruned_round 2\n", "spare_shards 2\n", "required_spare_shards 3\n", "overdue_periods 1\n"]
    {
        assert!(metrics.contains(line), "{line}");
    }
    assert!((0..5).all(|index| fixture.get_holdout_path(index).exists()));

    fixture.stop_node(6);
    fixture.start_nodes([6]);
    fixture.wait_until_pruned(0);
    wait_until(|| !fixture.get_holdout_path(0).exists());
    fixture.assert_reads_unchanged(0);
}

#[test]
fn reads_are_unchanged_with_f_liars_and_every_other_spare_shard_lost() {
    let mut fixture = ArchiveCluster::start_pruned(7);
    fixture.wait_for_spare_count(0, 4);
    fixture.restart_as_liar(0, Lie::WrongBytes);
    fixture.restart_as_liar(1, Lie::Silence);
    fixture.start_nodes(0..7);
    [2, 3].into_iter().for_each(|index| fixture.wipe_node(index));
    (4..7).for_each(|index| fixture.assert_reads_unchanged(index));
    let metrics = || fixture.nodes[4..7].iter().flatten().map(|node| &node.metrics);
    assert!(metrics().all(|metrics| metrics.reconstructions.get() == 3));
    assert!(metrics().any(|metrics| metrics.invalid_history_replies.get() > 0));

    for index in [2, 3] {
        fixture.start_nodes([index]);
        fixture.wait_until_pruned(index);
        fixture.assert_reads_unchanged(index);
    }
}

#[test]
fn a_read_fails_below_k_shards_and_the_status_shows_it() {
    let mut fixture = ArchiveCluster::start_pruned(4);
    (1..4).for_each(|index| fixture.restart_as_liar(index, Lie::NoInventory));
    fixture.wait_for_spare_count(0, -1);
    let (status, error) = fixture.fetch_json("/v1/records/1/transactions");
    assert!(status == 500 && error["message"].as_str().unwrap().contains("too few"), "{error}");
    fixture.stop_node(1);
    fixture.start_nodes([1]);
    fixture.wait_for_spare_count(0, 0);
    fixture.assert_reads_unchanged(0);
}

#[test]
fn a_rebuild_is_incomplete_until_the_shards_of_the_pruned_periods_are_written() {
    let mut fixture = ArchiveCluster::start_pruned(4);
    (1..4).for_each(|index| fixture.restart_as_liar(index, Lie::NoPieces));
    fixture.start_nodes(0..4);
    fixture.wipe_node(0);
    fixture.start_nodes([0]);
    fixture.wait_for_history(0, |history| history.pruned_round >= LAST_OLD_ROUND);
    // The scan of past benchmarks also limits the round, until its next step.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert!(fixture.fetch_text("/metrics").1.contains("zkpot_backfilled_round 0\n"));
    fixture.wait_for_history(0, |history| history.missing_round_count > 0);

    for index in 1..3 {
        fixture.stop_node(index);
        fixture.start_nodes([index]);
    }
    let expected = format!("zkpot_backfilled_round {EXPIRY_ROUND}\n");
    wait_until(|| fixture.fetch_text("/metrics").1.contains(&expected));
    assert_eq!(fixture.list_shards(0), ["0-of-4".to_owned()].into());
}

#[test]
fn the_margin_follows_the_peers_while_a_shard_is_being_written() {
    let mut fixture = ArchiveCluster::start_pruned(4);
    fixture.stop_node(0);
    fs::remove_file(fixture.get_path("data-0/packs/000001.shard-0-of-4")).unwrap();
    // Its download takes half a minute.
    fixture.configs[0].uplink_mbit_s = Some(1.try_into().unwrap());
    fixture.start_nodes([0]);
    fixture.wait_for_spare_count(0, 1);
    fixture.stop_node(3);
    fixture.wait_for_history(0, |history| {
        assert_eq!(
            history.incomplete_period_count, 1,
            "the margin was stale until the shard was written"
        );
        history.margin.as_ref().is_some_and(|margin| margin.spare_count == 0)
    });
}

#[test]
fn damaged_and_deleted_shards_and_packs_are_written_again() {
    let fixture = ArchiveCluster::start_pruned(4);
    let damages: [fn(&PathBuf, &[u8]); 4] = [
        |path, bytes| {
            fs::write(path, [&bytes[..99], &[!bytes[99]], &bytes[100..]].concat()).unwrap()
        },
        |path, bytes| fs::write(path, &bytes[..bytes.len() / 2]).unwrap(),
        |path, bytes| {
            fs::write(path, [&bytes[..bytes.len() - 1], &[!bytes[bytes.len() - 1]]].concat())
                .unwrap()
        },
        |path, _| fs::remove_file(path).unwrap(),
    ];
    let get_path = |name: &str| fixture.get_path(&format!("data-0/packs/{name}"));
    let shard_paths = ["000000.shard-0-of-4", "000001.shard-0-of-4"].map(get_path);
    let shards = shard_paths.clone().map(|path| fs::read(path).unwrap());
    for damage in damages {
        for path in ["000000.pack", "000001.pack"].map(get_path).iter().chain(&shard_paths) {
            damage(path, &fs::read(path).unwrap());
        }
        wait_until(|| {
            shard_paths
                .iter()
                .zip(&shards)
                .all(|(path, expected)| fs::read(path).is_ok_and(|actual| actual == *expected))
        });
        let metrics = &fixture.nodes[0].as_ref().unwrap().metrics;
        let scrub_count = metrics.scrubs.get();
        wait_until(|| metrics.scrubs.get() >= scrub_count + 2 && metrics.damaged_rounds.get() == 0);
        fixture.assert_reads_unchanged(0);
    }
}

#[test]
fn a_validator_that_keeps_everything_restores_all_others() {
    let mut fixture = ArchiveCluster::start_pruned(4);
    fixture.stop_node(3);
    fixture.configs[3].retention = Retention::Full;
    fixture.start_nodes([3]);
    wait_until(|| fixture.list_shards(3).len() == 3);
    fixture.wait_until_pruned(3);
    for index in 0..3 {
        fixture.stop_node(index);
    }
    fixture.assert_reads_unchanged(3);
    for (index, period) in (0..3).flat_map(|index| [(index, 0), (index, 1)]) {
        fs::remove_file(
            fixture.get_path(&format!("data-{index}/packs/00000{period}.shard-{index}-of-4")),
        )
        .unwrap();
    }
    fixture.start_nodes(0..4);
    fixture.wait_for_spare_count(0, 2);
    fixture.stop_node(3);
    fixture.assert_reads_unchanged(0);
}

#[test]
fn a_larger_committee_encodes_the_history_again_and_then_deletes_the_old_shards() {
    let mut fixture = ArchiveCluster::start_pruned(6);
    fixture.change_committee(vec![Edit::AddValidator(fixture.validators[6].clone())]);
    fixture.start_nodes([6]);
    for index in 0..7 {
        fixture.wait_until_pruned(index);
        wait_until(|| fixture.list_shards(index) == [format!("{index}-of-7")].into());
    }
    (0..2).for_each(|index| fixture.wipe_node(index));
    (2..4).for_each(|index| fixture.restart_as_liar(index, Lie::WrongBytes));
    (4..7).for_each(|index| fixture.assert_reads_unchanged(index));
}

/// The commands refuse such a change, but the ledger's rules admit it.
#[test]
fn retired_validators_serve_their_shards_until_the_remaining_ones_have_the_margin() {
    let mut fixture = ArchiveCluster::start_pruned(7);
    (2..7).for_each(|index| fixture.restart_as_liar(index, Lie::Silence));
    fixture.start_nodes(0..7);
    let remove_validator = |index| Edit::RemoveValidator { name: format!("validator-{index}") };
    fixture.change_committee((2..7).map(remove_validator).collect());
    // Consensus has dropped the retired validators, and the two members lack the third shard.
    let endpoint = fixture.connect_to(0);
    let fetch_peers = || fixture.runtime.block_on(endpoint.fetch_status()).unwrap().peers;
    wait_until(|| fetch_peers().iter().filter(|peer| peer.is_reachable).count() == 1);
    fixture.wait_for_history(0, |history| history.needed_retired_validators.len() == 5);
    for index in 0..2 {
        fixture.stop_node(index);
        assert!(fixture.list_shards(index).contains(&format!("{index}-of-7")));
    }
    fixture.stop_node(4);
    [4, 0, 1].into_iter().for_each(|index| fixture.start_node(index));
    for index in 0..2 {
        wait_until(|| fixture.list_shards(index) == [format!("{index}-of-2")].into());
        fixture.wait_for_history(index, |history| history.needed_retired_validators.is_empty());
    }
    (1..7).for_each(|index| fixture.stop_node(index));
    fixture.assert_reads_unchanged(0);
}
