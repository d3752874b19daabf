//! Damage that no periodic scrub has found, and benchmarks that old rounds need.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use zkpot_ledger::{Edit, Evaluation, ScheduledBenchmark};

use super::{ArchiveCluster, EXPIRY_ROUND, LAST_OLD_ROUND, Lie};
use crate::tests::cluster::TestCluster;
use crate::tests::wait_until;
use crate::{ApiAccess, ArchiveDecorator, ArchiveRequest, Environment, Node};

impl ArchiveCluster {
    /// Returns four validators whose first periodic scrub is a minute after their start.
    fn create_without_scrubs() -> Self {
        let mut fixture = Self::new(4);
        fixture.configs.iter_mut().for_each(|config| config.scrub_interval_seconds = None);
        fixture
    }

    /// Flips a bit in the first piece of a shard. Returns the file's path and its intact content.
    fn damage_shard(&self, index: usize, name: &str) -> (PathBuf, Vec<u8>) {
        let path = self.get_path(&format!("data-{index}/packs/{name}"));
        wait_until(|| path.exists());
        let bytes = fs::read(&path).unwrap();
        fs::write(&path, [&[bytes[0] ^ 1], &bytes[1..]].concat()).unwrap();
        (path, bytes)
    }
}

fn are_intact(shards: &[(PathBuf, Vec<u8>)]) -> bool {
    shards.iter().all(|(path, expected)| fs::read(path).is_ok_and(|actual| actual == *expected))
}

#[test]
fn the_last_whole_copy_is_deleted_only_after_damaged_shards_are_written_again() {
    let mut fixture = ArchiveCluster::create_without_scrubs();
    fixture.start_nodes(0..4);
    fixture.create_history();
    let shards = [0, 1, 2].map(|i| fixture.damage_shard(i, &format!("000000.shard-{i}-of-4")));
    fixture.expire_history([3]);
    assert!(are_intact(&shards));
    fixture.expire_history(0..3);
    (0..4).for_each(|index| fixture.assert_reads_unchanged(index));
}

#[test]
fn old_shards_are_deleted_only_after_damaged_new_ones_are_written_again() {
    let mut fixture = ArchiveCluster::create_without_scrubs();
    fixture.start_nodes(0..4);
    fixture.create_history();
    fixture.expire_history(0..4);
    // Only three of five members claim their new shard at first.
    fixture.restart_as_liar(3, Lie::NoInventory);
    fixture.start_nodes(0..4);
    let edits = vec![Edit::AddValidator(fixture.validators[4].clone())];
    fixture.submit_to(0, &fixture.sign_change(EXPIRY_ROUND + 1, edits)).unwrap();
    fixture.finalize_round(EXPIRY_ROUND + 2);
    let shards = [1, 2].map(|i| fixture.damage_shard(i, &format!("000001.shard-{i}-of-5")));
    fixture.start_nodes([4]);
    fixture.finalize_round(EXPIRY_ROUND + 3);
    wait_until(|| !fixture.list_shards(0).contains("0-of-4"));
    assert!(are_intact(&shards));
}

#[test]
fn the_first_read_of_a_round_with_a_damaged_own_shard_succeeds() {
    let mut fixture = ArchiveCluster::create_without_scrubs();
    fixture.start_nodes(0..4);
    fixture.create_history();
    fixture.expire_history(0..4);
    for period in 0..2 {
        fixture.damage_shard(0, &format!("{period:06}.shard-0-of-4"));
    }
    assert!(fixture.fetch_body(0, "/v1/records/1/transactions").is_some());
}

#[test]
fn damage_starts_a_scrub_of_all_shards() {
    let mut fixture = ArchiveCluster::create_without_scrubs();
    fixture.start_nodes(0..4);
    fixture.create_history();
    fixture.expire_history(0..4);
    // The first periodic scrub repairs the shards too. A restart postpones it by its whole delay.
    fixture.stop_node(0);
    let periodic_scrub_time = Instant::now() + Duration::from_secs(60);
    fixture.start_nodes([0]);
    let shards = [0, 1].map(|period| fixture.damage_shard(0, &format!("{period:06}.shard-0-of-4")));
    wait_until(|| fixture.fetch_body(0, "/v1/records/1/transactions").is_some());
    wait_until(|| are_intact(&shards));
    assert!(Instant::now() < periodic_scrub_time, "only the periodic scrub found the damage");
}

#[test]
fn a_damaged_state_starts_a_scrub() {
    let mut fixture = ArchiveCluster::create_without_scrubs();
    fixture.start_nodes(0..4);
    fixture.create_history();
    let shards = [fixture.damage_shard(0, "000000.shard-0-of-4")];
    let path = fixture.get_path("data-0/states/2");
    wait_until(|| path.exists());
    fs::write(path, "damaged").unwrap();
    fixture.fetch_body(0, "/v1/states/2");
    wait_until(|| are_intact(&shards));
    wait_until(|| fixture.nodes[0].as_ref().unwrap().metrics.scrubs.get() > 0);
}

#[test]
fn a_pruned_validator_finishes_its_backfill_after_losing_its_log_and_index() {
    let mut fixture = ArchiveCluster::start_pruned(4);
    fixture.stop_node(0);
    fs::remove_dir_all(fixture.get_path("data-0/log")).unwrap();
    fs::remove_file(fixture.get_path("data-0/index.redb")).unwrap();
    fixture.start_nodes([0]);
    let expected = format!("zkpot_backfilled_round {EXPIRY_ROUND}\n");
    wait_until(|| fixture.fetch_text("/metrics").1.contains(&expected));
    fixture.assert_reads_unchanged(0);
}

#[test]
fn a_holdout_that_a_later_round_uses_as_its_public_benchmark_is_kept() {
    let mut fixture = ArchiveCluster::new(4);
    let (digest, round) = (fixture.get_holdout_digest(), LAST_OLD_ROUND + 1);
    let (public, evaluation) = (fixture.consortium.settings.schedule[0], Evaluation::Public);
    fixture.start_nodes(0..4);
    fixture.restart_as_liar(3, Lie::NoInventory);
    fixture.start_nodes(0..4);
    fixture.create_history();
    let entries = [
        ScheduledBenchmark { first_round: round + 2, digest, evaluation },
        ScheduledBenchmark { first_round: round + 3, ..public },
    ];
    let change = fixture.sign_change(round, entries.map(Edit::ScheduleBenchmark).into());
    fixture.submit_to(0, &change).unwrap();
    fixture.finalize_round(round + 1);
    fixture.submit_to(0, &fixture.prove_on(&fixture.holdout, 0, round + 2)).unwrap();
    fixture.finalize_round(round + 3);
    fixture.stop_node(3);
    fixture.start_nodes([3]);
    (0..4).for_each(|index| fixture.wait_until_pruned(index));
    assert!((0..4).all(|index| fixture.get_holdout_path(index).exists()));
    assert!(fixture.nodes.iter().flatten().all(|node| node.metrics.reconstructions.get() == 0));

    // Release 0.3 has deleted every copy.
    (0..4).for_each(|index| fixture.stop_node(index));
    (0..4).for_each(|index| fs::remove_file(fixture.get_holdout_path(index)).unwrap());
    fixture.start_nodes(0..4);
    wait_until(|| (0..4).all(|index| fixture.get_holdout_path(index).exists()));
}

#[test]
fn deleted_states_and_directories_are_restored_while_the_validator_runs() {
    let fixture = ArchiveCluster::start_pruned(4);
    let get_path = |name: &str| fixture.get_path(&format!("data-0/{name}"));
    wait_until(|| get_path("states/6").exists());
    fs::remove_file(get_path("states/4")).unwrap();
    wait_until(|| get_path("states/4").exists());
    wait_until(|| fixture.nodes[0].as_ref().unwrap().metrics.storage_read_errors.get() > 0);
    fs::rename(get_path("states"), fixture.get_path("states")).unwrap();
    wait_until(|| get_path("states/2").exists() && get_path("states/6").exists());
}

#[derive(Default)]
struct RoundRequestCounter(AtomicU64);

impl ArchiveDecorator for RoundRequestCounter {
    fn decorate_reply(
        &self,
        request: ArchiveRequest,
        value: Option<Bytes>,
    ) -> Option<Option<Bytes>> {
        self.0.fetch_add(matches!(request, ArchiveRequest::Round(_)).into(), Ordering::SeqCst);
        Some(value)
    }
}

#[test]
fn the_repair_of_all_packs_fetches_each_round_a_constant_number_of_times() {
    const ROUND_COUNT: u64 = 20;
    let mut cluster = TestCluster::new(2, ApiAccess::Plaintext);
    cluster.consortium.settings.period_round_count = Some(1);
    cluster.configs[0].log_retention_seconds = Some(0);
    let counter = Arc::new(RoundRequestCounter::default());
    let environment =
        Environment { archive_decorator: Some(counter.clone()), ..cluster.prepare_start() };
    cluster.nodes[1] = Some(Node::start(&cluster.configs[1], environment).unwrap());
    cluster.start_nodes(0..2);
    cluster.finalize_round(ROUND_COUNT);
    wait_until(|| {
        cluster.fetch_text("/metrics").1.contains(&format!("pruned_round {ROUND_COUNT}\n"))
    });
    cluster.stop_node(0);
    let get_path = |period| cluster.get_path(&format!("data-0/packs/{period:06}.pack"));
    let paths = Vec::from_iter((0..ROUND_COUNT).map(get_path));
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.start_nodes([0]);
    wait_until(|| paths.iter().all(|path| path.exists()));
    let request_count = counter.0.load(Ordering::SeqCst);
    assert!(request_count <= 5 * ROUND_COUNT, "{request_count}");
}

#[test]
fn a_rebuilt_validator_prunes_the_periods_after_one_that_is_lost() {
    let mut fixture = ArchiveCluster::start_pruned(4);
    (1..4).for_each(|index| fixture.stop_node(index));
    fixture.wipe_node(0);
    for index in 1..4 {
        let path = fixture.get_path(&format!("data-{index}/packs/000000.shard-{index}-of-4"));
        std::fs::remove_file(path).unwrap();
    }
    (0..4).for_each(|index| fixture.start_node(index));
    fixture.start_nodes(0..4);
    fixture.finalize_round(super::EXPIRY_ROUND + 2);
    fixture.wait_for_history(0, |history| history.pruned_round > super::LAST_OLD_ROUND);
}
