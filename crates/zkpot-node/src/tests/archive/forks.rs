//! The manual's procedure for two records of one round.

use std::fs;
use std::process::Command;
use std::sync::Arc;

use super::liars::BackfillFilter;
use super::operations::copy_directory;
use super::{ArchiveCluster, EXPIRY_ROUND};
use crate::tests::wait_until;
use crate::{Environment, Node, confirm_ledger};

const OPERATOR_MANUAL: &str = include_str!("../../../../../docs/operator.md");
/// It ends a period, so both histories have packs and shards of it.
const FORK_ROUND: u64 = EXPIRY_ROUND + 1;

impl ArchiveCluster {
    /// Runs the manual's commands for a validator that holds the abandoned history.
    fn abandon_history(&self, index: usize) {
        let (_, section) = OPERATOR_MANUAL.split_once("# Two records of one round").unwrap();
        let data = self.configs[index].data_directory.display().to_string();
        for line in section.split("```").nth(1).unwrap().lines().filter(|l| l.contains("sudo")) {
            if line.contains("validator confirm") {
                confirm_ledger(&self.configs[index], &self.prepare_start(), FORK_ROUND).unwrap();
                continue;
            }
            let command = (line.replace("sudo -u zkpot", "").replace("/var/lib/zkpot/data", &data))
                .replace("/var/lib/zkpot/abandoned", &format!("{data}-abandoned"));
            assert!(Command::new("sh").args(["-c", &command]).status().unwrap().success());
        }
    }
}

/// Only one validator has the chosen history, and decoding a pruned period needs two shards.
#[test]
fn choosing_the_history_of_a_minority_keeps_the_pruned_proofs_of_the_common_rounds() {
    let mut fixture = ArchiveCluster::start_pruned(4);
    let get_paths = |index| ["data", "backup"].map(|n| fixture.get_path(&format!("{n}-{index}")));
    let paths = [1, 2, 3].map(get_paths);
    (0..4).for_each(|index| fixture.stop_node(index));
    paths.iter().for_each(|[directory, backup]| copy_directory(directory, backup));
    fixture.start_nodes(0..4);
    fixture.submit_to(0, &fixture.prove_score(0, FORK_ROUND)).unwrap();
    let chosen = fixture.finalize_round(FORK_ROUND).record;
    let target = format!("/v1/records/{FORK_ROUND}/transactions");
    let body = fixture.fetch_body(0, &target).unwrap();
    fixture.reads.push((target, body));
    fixture.stop_node(0);
    (1..4).for_each(|index| fixture.wipe_node(index));

    fixture.pass_deadline(EXPIRY_ROUND);
    for ([directory, backup], config) in paths.iter().zip(&fixture.configs[1..]) {
        fs::rename(backup, directory).unwrap();
        confirm_ledger(config, &fixture.prepare_start(), EXPIRY_ROUND).unwrap();
    }
    fixture.start_nodes(1..4);
    assert_ne!(fixture.finalize_round(FORK_ROUND).record, chosen);
    for index in 1..4 {
        let name = format!("data-{index}/packs/000003.shard-{index}-of-4");
        wait_until(|| fixture.get_path(&name).exists());
    }
    (1..4).for_each(|index| fixture.stop_node(index));

    confirm_ledger(&fixture.configs[0], &fixture.prepare_start(), FORK_ROUND).unwrap();
    (1..4).for_each(|index| fixture.abandon_history(index));
    fixture.start_nodes(0..4);
    fixture.assert_reads_unchanged(0);
    fixture.finalize_round(FORK_ROUND + super::RETENTION_ROUND_COUNT);
    for index in 0..4 {
        fixture.wait_for_history(index, |history| history.pruned_round == FORK_ROUND);
        fixture.assert_reads_unchanged(index);
    }
}

/// The common rounds are not pruned, so only the logs of the abandoned history have their proofs.
#[test]
fn a_survivor_finishes_its_backfill_from_a_validator_of_the_abandoned_history() {
    let mut fixture = ArchiveCluster::new(4);
    fixture.consortium.settings.period_round_count = Some(100);
    fixture.start_nodes(0..4);
    fixture.submit_to(0, &fixture.prove_score(0, 1)).unwrap();
    fixture.finalize_round(EXPIRY_ROUND);
    let target = "/v1/records/1/transactions";
    fixture.reads = vec![(target.to_owned(), fixture.fetch_body(0, target).unwrap())];
    let wait_until_backfilled = |fixture: &ArchiveCluster, index, round: u64| {
        let (endpoint, expected) =
            (fixture.connect_to(index), format!("zkpot_backfilled_round {round}\n"));
        let fetch_metrics = || fixture.runtime.block_on(endpoint.fetch_metrics()).unwrap();
        wait_until(|| fetch_metrics().contains(&expected));
    };
    (1..4).for_each(|index| wait_until_backfilled(&fixture, index, EXPIRY_ROUND));
    let get_paths = |index| ["data", "backup"].map(|n| fixture.get_path(&format!("{n}-{index}")));
    let paths = [1, 2, 3].map(get_paths);
    (1..4).for_each(|index| fixture.stop_node(index));
    fixture.wipe_node(0);
    paths.iter().for_each(|[directory, backup]| copy_directory(directory, backup));
    for index in 1..4 {
        let message_decorator = Some(Arc::new(BackfillFilter(true.into())) as _);
        let environment = Environment { message_decorator, ..fixture.prepare_start() };
        fixture.nodes[index] = Some(Node::start(&fixture.configs[index], environment).unwrap());
    }
    fixture.start_nodes(0..4);
    fixture.submit_to(0, &fixture.prove_score(0, FORK_ROUND)).unwrap();
    let chosen = fixture.finalize_round(FORK_ROUND).record;
    assert_eq!(fixture.fetch_body(0, target), None);
    fixture.stop_node(0);
    (1..4).for_each(|index| fixture.wipe_node(index));

    fixture.pass_deadline(EXPIRY_ROUND);
    for ([directory, backup], config) in paths.iter().zip(&fixture.configs[1..]) {
        fs::rename(backup, directory).unwrap();
        confirm_ledger(config, &fixture.prepare_start(), EXPIRY_ROUND).unwrap();
    }
    fixture.start_nodes(1..4);
    assert_ne!(fixture.finalize_round(FORK_ROUND).record, chosen);
    (1..4).for_each(|index| fixture.stop_node(index));

    (0..2).for_each(|index| fixture.start_node(index));
    wait_until_backfilled(&fixture, 0, FORK_ROUND);
    (0..2).for_each(|index| fixture.stop_node(index));

    confirm_ledger(&fixture.configs[0], &fixture.prepare_start(), FORK_ROUND).unwrap();
    (1..4).for_each(|index| fixture.abandon_history(index));
    fixture.start_nodes(0..4);
    for index in 0..4 {
        wait_until_backfilled(&fixture, index, FORK_ROUND);
        fixture.assert_reads_unchanged(index);
    }
}
