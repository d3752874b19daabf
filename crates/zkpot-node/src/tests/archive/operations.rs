//! Sequences of operators' actions and disk faults after pruning.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use zkpot_client::RoundSelector;
use zkpot_files::{FileFormat, IfExists};
use zkpot_ledger::{
    ACTIVATION_DELAY, Body, Change, Configuration, Edit, Round, ScheduledBenchmark, SecretKey,
    SignedChange, Signer, Transaction,
};
use zkpot_proof::testing::{ValueDistribution, generate_benchmark};
use zkpot_storage::StoreFiles;
use zkpot_storage::testing::{ENOSPC, SimulatedDisk};

use super::{ArchiveCluster, EXPIRY_ROUND, LAST_OLD_ROUND, Lie};
use crate::tests::cluster::TestCluster;
use crate::tests::{TIMEOUT, wait_until};
use crate::{ApiAccess, Node, Retention};

impl ArchiveCluster {
    /// Records a change of `parent` in the open `round`, and returns the resulting configuration.
    pub(super) fn record_change(
        &self,
        parent: &Configuration,
        round: Round,
        edits: Vec<Edit>,
    ) -> Configuration {
        let change = Change { parent_hash: parent.get_hash(), edits: edits.into() };
        let child = change.apply_to(parent, round + ACTIVATION_DELAY).unwrap();
        let is_member =
            |key: &&SecretKey| parent.find_validator_index(&key.get_public_key()).is_some();
        let operators: Vec<_> = self.consortium.validator_keys.iter().filter(is_member).collect();
        let mut approvals: Vec<_> =
            operators.iter().map(|key| change.create_approval(*key)).collect();
        approvals.sort();
        let body = Body::Change(Box::new(SignedChange { change, approvals }));
        let transaction =
            Transaction::sign(operators[0], parent.chain_id, round, body, Default::default());
        self.submit_to(1, &transaction).unwrap();
        self.finalize_round(round + ACTIVATION_DELAY - 1);
        child
    }

    #[track_caller]
    fn wait_for_only_shard(&self, index: usize, name: &str) {
        self.wait_until_pruned(index);
        wait_until(|| self.list_shards(index) == [name.to_owned()].into());
    }

    fn start_and_wait_until_pruned(&mut self, index: usize) {
        self.start_nodes([index]);
        self.wait_until_pruned(index);
    }
}

pub(super) fn copy_directory(source: &Path, destination: &Path) {
    assert!(Command::new("cp").arg("-a").args([source, destination]).status().unwrap().success());
}

#[test]
fn every_correct_validator_is_wiped_in_turn_next_to_a_liar() {
    let mut fixture = ArchiveCluster::start_pruned(4);
    fixture.restart_as_liar(3, Lie::WrongBytes);
    fixture.start_nodes(0..4);
    for index in 0..3 {
        fixture.wipe_node(index);
        fixture.start_and_wait_until_pruned(index);
    }
    (0..3).for_each(|index| fixture.assert_reads_unchanged(index));
}

/// The backup lacks the holdout and its proof, which every peer has pruned since.
#[test]
fn a_backup_from_before_the_history_and_a_lost_index_lose_nothing() {
    let mut fixture = ArchiveCluster::new(4);
    let (directory, backup) = (fixture.get_path("data-1"), fixture.get_path("backup"));
    fixture.start_nodes(0..4);
    fixture.stop_node(1);
    copy_directory(&directory, &backup);
    fixture.start_nodes([1]);
    fixture.create_history();
    fixture.expire_history(0..4);
    fixture.wipe_node(1);
    copy_directory(&backup, &directory);
    fixture.start_and_wait_until_pruned(1);

    for index in [0, 1] {
        fixture.stop_node(index);
        for name in ["index.redb", "packs/pruning"] {
            fs::remove_file(fixture.get_path(&format!("data-{index}/{name}"))).unwrap();
        }
        fixture.start_and_wait_until_pruned(index);
    }
    [2, 3].into_iter().for_each(|index| fixture.wipe_node(index));
    [0, 1].into_iter().for_each(|index| fixture.assert_reads_unchanged(index));
}

/// The code stays the same, and every index changes.
#[test]
fn a_removal_with_an_addition_moves_every_shard() {
    let mut fixture = ArchiveCluster::start_pruned(4);
    let edits = vec![
        Edit::RemoveValidator { name: "validator-0".into() },
        Edit::AddValidator(fixture.validators[4].clone()),
    ];
    fixture.record_change(&fixture.consortium.build_genesis(), EXPIRY_ROUND + 1, edits);
    fixture.start_nodes([4]);
    (1..5).for_each(|index| fixture.wait_for_only_shard(index, &format!("{}-of-4", index - 1)));
    (0..3).for_each(|index| fixture.wipe_node(index));
    [3, 4].into_iter().for_each(|index| fixture.assert_reads_unchanged(index));
}

#[test]
fn a_change_back_to_the_same_size_ends_with_the_first_shards() {
    let mut fixture = ArchiveCluster::start_pruned(4);
    let edits = vec![Edit::AddValidator(fixture.validators[4].clone())];
    let larger =
        fixture.record_change(&fixture.consortium.build_genesis(), EXPIRY_ROUND + 1, edits);
    fixture.start_nodes([4]);
    let key = SecretKey::read_file(&fixture.get_path("4")).unwrap();
    fixture.consortium.validator_keys.push(key);
    (0..5).for_each(|index| fixture.wait_for_only_shard(index, &format!("{index}-of-5")));
    fixture.restart_as_liar(3, Lie::NoInventory);
    fixture.start_nodes([3]);
    let edits = vec![Edit::RemoveValidator { name: "validator-4".into() }];
    fixture.record_change(&larger, EXPIRY_ROUND + 1 + ACTIVATION_DELAY, edits);
    fixture.stop_node(4);

    // Three of four shards lack the margin, so the other encoding stays.
    let list_both = |index| [4, 5].map(|count| format!("{index}-of-{count}")).into();
    for index in 0..3 {
        wait_until(|| fixture.list_shards(index).contains(&format!("{index}-of-4")));
    }
    fixture.finalize_round(EXPIRY_ROUND + 3 * ACTIVATION_DELAY);
    for index in 0..3 {
        fixture.wait_for_history(index, |h| {
            h.overdue_period_count > 1 && h.incomplete_period_count == 0
        });
        assert_eq!(fixture.list_shards(index), list_both(index));
    }
    fixture.stop_node(3);
    fixture.start_nodes([3]);
    (0..4).for_each(|index| fixture.wait_for_only_shard(index, &format!("{index}-of-4")));
    (0..2).for_each(|index| fixture.wipe_node(index));
    (2..4).for_each(|index| fixture.assert_reads_unchanged(index));
}

#[test]
fn a_switch_from_full_retention_keeps_the_data_shards_below_the_margin() {
    let mut fixture = ArchiveCluster::new(4);
    fixture.configs[2].retention = Retention::Full;
    fixture.start_nodes(0..4);
    fixture.create_history();
    fixture.expire_history(0..4);
    fixture.restart_as_liar(3, Lie::NoInventory);
    fixture.stop_node(2);
    fixture.configs[2].retention = Retention::Shards;
    fixture.start_nodes(0..4);
    // A second pass has run once the status has the new period.
    fixture.finalize_round(EXPIRY_ROUND + 2);
    fixture.wait_for_history(2, |h| h.overdue_period_count == 1 && h.incomplete_period_count == 0);
    assert_eq!(fixture.list_shards(2).len(), 3);
    fixture.stop_node(3);
    fixture.start_nodes([3]);
    fixture.wait_for_only_shard(2, "2-of-4");
    fixture.assert_reads_unchanged(2);
}

#[test]
fn the_public_benchmark_of_a_pruned_round_is_fetched_again() {
    let mut fixture = ArchiveCluster::new(4);
    let (successor, path) =
        (generate_benchmark(64, 4, ValueDistribution::Uniform, 7), fixture.get_path("successor"));
    successor.write_file(&path, IfExists::Fail).unwrap();
    fixture.consortium.settings.schedule[2].digest = successor.get_digest().into();
    fixture.configs.iter_mut().for_each(|config| config.benchmarks.insert(0, path.clone()));
    fixture.start_nodes(0..4);
    fixture.create_history();
    fixture.expire_history(0..4);
    let digest = fixture.consortium.settings.schedule[0].digest;
    let stored_path = fixture.get_path(&format!("data-0/benchmarks/{digest}"));
    let expected = fs::read(&stored_path).unwrap();
    fs::remove_file(&stored_path).unwrap();
    wait_until(|| fs::read(&stored_path).is_ok_and(|actual| actual == expected));
}

#[test]
fn a_holdout_with_a_proof_in_a_later_period_outlives_the_pruning_of_the_first() {
    let mut fixture = ArchiveCluster::new(4);
    fixture.consortium.settings.schedule.pop();
    fixture.start_nodes(0..4);
    fixture.create_history();
    let (key, round) = (&fixture.consortium.bank_keys[0], LAST_OLD_ROUND + 1);
    let cutoff_hash = fixture
        .runtime
        .block_on(fixture.connect_to(0).fetch_record(RoundSelector::Number(1), TIMEOUT))
        .unwrap()
        .record
        .header
        .compute_hash();
    let transaction =
        fixture.prove_on(&fixture.holdout, 0, round).bind_to_cutoff(key, Some(cutoff_hash));
    fixture.submit_to(0, &transaction).unwrap();
    let public = fixture.consortium.settings.schedule[0];
    let edits =
        vec![Edit::ScheduleBenchmark(ScheduledBenchmark { first_round: EXPIRY_ROUND, ..public })];
    fixture.submit_to(0, &fixture.sign_change(round, edits)).unwrap();
    fixture.expire_history(0..4);

    // An empty validator needs the whole holdout to verify the later proof.
    fixture.wipe_node(0);
    fixture.start_and_wait_until_pruned(0);
    assert!((0..4).all(|index| fixture.get_holdout_path(index).exists()));
    fixture.finalize_round(EXPIRY_ROUND + 2);
    wait_until(|| (0..4).all(|index| !fixture.get_holdout_path(index).exists()));
    fixture.assert_reads_unchanged(0);
    let (endpoint, id) = (fixture.connect_to(0), transaction.get_header().compute_id());
    assert_eq!(
        fixture.runtime.block_on(endpoint.fetch_transaction(round, id)).unwrap(),
        transaction
    );
}

#[test]
fn a_validator_keeps_voting_after_a_pack_has_found_the_disk_full() {
    let mut cluster = TestCluster::new(1, ApiAccess::Plaintext);
    cluster.consortium.settings.period_round_count = Some(2);
    let packs = SimulatedDisk::default();
    let files =
        StoreFiles { packs: Arc::new(packs.clone()), ..SimulatedDisk::default().get_files() };
    let node = Node::start_with_files(&cluster.configs[0], cluster.prepare_start(), |_| files);
    cluster.nodes[0] = Some(node.unwrap());
    cluster.start_nodes([0]);
    cluster.submit_to(0, &cluster.prove_score(0, 1)).unwrap();
    packs.schedule_fault(1, ENOSPC);
    cluster.pass_deadline(2);
    wait_until(|| packs.has_reached_fault());
    wait_until(|| packs.find_file("000000.shard-0-of-1").is_ok());
    cluster.finalize_round(LAST_OLD_ROUND);
    cluster.stop_node(0);
}

/// `cp` leaves the packs and shards of the abandoned rounds in the data directory.
#[test]
fn packs_of_abandoned_rounds_do_not_replace_the_rounds_after_a_restore() {
    let mut fixture = ArchiveCluster::new(4);
    let get_paths = |index| ["data", "backup"].map(|n| fixture.get_path(&format!("{n}-{index}")));
    let paths = [0, 1, 2, 3].map(get_paths);
    fixture.start_nodes(0..4);
    fixture.finalize_round(1);
    (0..4).for_each(|index| fixture.stop_node(index));
    paths.iter().for_each(|[directory, backup]| copy_directory(directory, backup));
    fixture.start_nodes(0..4);
    fixture.finalize_round(2);
    (0..4).for_each(|index| fixture.wait_for_history(index, |h| h.incomplete_period_count == 0));
    (0..4).for_each(|index| fixture.stop_node(index));

    fixture.pass_deadline(1);
    for ([directory, backup], config) in paths.iter().zip(&fixture.configs) {
        copy_directory(&backup.join("."), directory);
        crate::confirm_ledger(config, &fixture.prepare_start(), 1).unwrap();
    }
    fixture.start_nodes(0..4);
    let transaction = fixture.prove_score(0, 2);
    fixture.submit_to(0, &transaction).unwrap();
    fixture.finalize_round(2);
    let id = transaction.get_header().compute_id();
    let read_target = |target: String| (target.clone(), fixture.fetch_body(0, &target).unwrap());
    let targets = [format!("/v1/records/2/transactions/{id}"), "/v1/records/2/manifest".into()];
    fixture.reads = targets.map(read_target).into();
    fixture.expire_history(0..4);
    (0..4).for_each(|index| fixture.assert_reads_unchanged(index));
}

/// Each of 30 validators that it restores at once gets such a share of its link.
#[test]
fn a_validator_that_keeps_everything_restores_another_over_a_slow_link() {
    let mut fixture = ArchiveCluster::new(4);
    // The file has 14 pieces, which take 12 s at a quarter of 10 Mbit/s.
    let rows = generate_benchmark(400_000, 4, ValueDistribution::Uniform, 2);
    fixture.holdout = Arc::new(rows.select_rows(&Vec::from_iter(0..400_000), [9; 32]).unwrap());
    fixture.consortium.settings.schedule[1].digest = fixture.get_holdout_digest();
    fixture.configs[3].retention = Retention::Full;
    fixture.start_nodes(0..4);
    fixture.create_history();
    fixture.expire_history(0..4);
    fixture.stop_node(3);
    fixture.configs[3].uplink_mbit_s = Some(10.try_into().unwrap());
    [1, 2].into_iter().for_each(|index| fixture.restart_as_liar(index, Lie::NoInventory));
    fixture.start_nodes(0..4);
    wait_until(|| !fixture.get_holdout_path(0).exists());
    fs::remove_file(fixture.get_path("data-0/packs/000001.shard-0-of-4")).unwrap();
    wait_until(|| fixture.list_shards(0).contains("0-of-4"));
}

/// The older log and index meet a later `packs/pruning`, and the shards of two committees.
#[test]
fn backups_that_are_copied_over_pruned_directories_lose_nothing() {
    let mut fixture = ArchiveCluster::new(4);
    let get_paths = |index| ["data", "backup"].map(|n| fixture.get_path(&format!("{n}-{index}")));
    let paths = [0, 1].map(get_paths);
    let create_backup = |fixture: &mut ArchiveCluster, index: usize| {
        fixture.stop_node(index);
        copy_directory(&paths[index][0], &paths[index][1]);
        fixture.start_nodes([index]);
    };
    fixture.start_nodes(0..4);
    create_backup(&mut fixture, 0);
    fixture.create_history();
    fixture.expire_history(0..4);
    create_backup(&mut fixture, 1);
    let edits = vec![Edit::AddValidator(fixture.validators[4].clone())];
    fixture.record_change(&fixture.consortium.build_genesis(), EXPIRY_ROUND + 1, edits);
    fixture.start_nodes([4]);
    (0..5).for_each(|index| fixture.wait_for_only_shard(index, &format!("{index}-of-5")));

    for (index, [directory, backup]) in paths.iter().enumerate() {
        fixture.stop_node(index);
        copy_directory(&backup.join("."), directory);
        fixture.start_nodes([index]);
        fixture.wait_for_only_shard(index, &format!("{index}-of-5"));
    }
    fixture.finalize_round(EXPIRY_ROUND + 4);
    for index in 0..2 {
        fixture.wait_for_history(index, |history| history.pruned_round == LAST_OLD_ROUND + 4);
        fixture.stop_node(index);
        fixture.start_nodes([index]);
    }
    (2..5).for_each(|index| fixture.wipe_node(index));
    (0..2).for_each(|index| fixture.assert_reads_unchanged(index));
}

/// Exactly the 11 shards that decoding needs are left, and none is a data shard.
#[test]
#[ignore = "starts 31 validators in one process"]
fn the_minimum_of_26_holders_survives_10_liars_and_5_lost_disks() {
    let mut fixture = ArchiveCluster::new(31);
    // The clock skips rounds, after which rule R9 needs an answer from every validator.
    (26..31).for_each(|index| fixture.restart_as_liar(index, Lie::NoInventory));
    fixture.start_nodes(0..31);
    fixture.create_history();
    fixture.expire_history(0..26);
    wait_until(|| (0..26).all(|index| !fixture.get_holdout_path(index).exists()));
    let lies = [Lie::WrongBytes, Lie::Silence, Lie::NoInventory];
    (0..10).for_each(|index| fixture.restart_as_liar(index, lies[index % 3]));
    fixture.start_nodes(0..26);
    let empty_indexes = (10..15).chain(26..31);
    empty_indexes.clone().for_each(|index| fixture.wipe_node(index));
    fixture.assert_reads_unchanged(15);

    fixture.start_nodes(empty_indexes.clone());
    empty_indexes.for_each(|index| fixture.wait_until_pruned(index));
    (15..25).for_each(|index| fixture.wipe_node(index));
    fixture.assert_reads_unchanged(10);
}

/// The commands refuse such changes, but the ledger's rules admit them.
#[test]
fn a_retired_validator_serves_its_shards_to_a_member_that_joined_after_it_had_left() {
    let mut fixture = ArchiveCluster::start_pruned(2);
    let remove_validator = |index| Edit::RemoveValidator { name: format!("validator-{index}") };
    let wait_until_backfilled = |fixture: &ArchiveCluster, index, round: Round| {
        fixture.pass_deadline(round);
        let expected = format!("zkpot_backfilled_round {round}\n");
        wait_until(|| {
            let metrics = fixture.fetch_body(index, "/metrics").unwrap();
            String::from_utf8(metrics).unwrap().contains(&expected)
        });
    };
    let genesis = fixture.consortium.build_genesis();
    let parent = fixture.record_change(&genesis, EXPIRY_ROUND + 1, vec![remove_validator(0)]);
    fixture.consortium.validator_keys.remove(0);
    // The remaining member loses its shards, so only the retired one holds the old proofs.
    (0..2).for_each(|index| fixture.stop_node(index));
    for entry in fs::read_dir(fixture.get_path("data-1/packs")).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().contains(".shard-") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    fixture.start_nodes([1]);
    let edits = vec![Edit::AddValidator(fixture.validators[2].clone()), remove_validator(1)];
    fixture.record_change(&parent, EXPIRY_ROUND + 3, edits);
    fixture.start_nodes([2]);
    // By this round, rule V3 has dropped both retired validators.
    wait_until_backfilled(&fixture, 2, EXPIRY_ROUND + 8);

    fixture.stop_node(1);
    fixture.start_node(0);
    fixture.wait_for_only_shard(2, "0-of-1");
    fixture.stop_node(0);
    fixture.assert_reads_unchanged(2);
}

#[test]
fn a_retired_validator_serves_its_shards_on_the_port_before_a_mistyped_one() {
    let mut fixture = ArchiveCluster::start_pruned(2);
    let unused_port = zkpot_devnet::PortLease::acquire_any().unwrap();
    let mut mistyped = fixture.validators[0].clone();
    mistyped.peer_address = format!("127.0.0.1:{}", unused_port.get_port());
    let genesis = fixture.consortium.build_genesis();
    let edits = vec![Edit::ReplaceValidator(mistyped)];
    let parent = fixture.record_change(&genesis, EXPIRY_ROUND + 1, edits);
    let edits = vec![Edit::RemoveValidator { name: "validator-0".into() }];
    fixture.record_change(&parent, EXPIRY_ROUND + 3, edits);
    (0..2).for_each(|index| fixture.stop_node(index));
    for entry in fs::read_dir(fixture.get_path("data-1/packs")).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().contains(".shard-") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    fixture.start_nodes([1]);
    // By this round, rule V3 has dropped the retired validator.
    fixture.finalize_round(EXPIRY_ROUND + 8);
    fixture.start_node(0);
    fixture.wait_for_only_shard(1, "0-of-1");
}
