//! Repairs on a validator that has not pruned the rounds that its peers have.

use std::fs;

use zkpot_ledger::{Edit, Transaction};

use super::{ArchiveCluster, EXPIRY_ROUND, LAST_OLD_ROUND};
use crate::tests::repair::{flip_bit_in, wait_for_scrub};
use crate::tests::wait_until;

/// Returns four validators, of which all but validator 0 have pruned the old rounds.
fn start_with_long_retention() -> ArchiveCluster {
    let mut fixture = ArchiveCluster::new(4);
    fixture.configs[0].log_retention_seconds = Some(u32::MAX);
    fixture.start_nodes(0..4);
    fixture.create_history();
    fixture.expire_history(1..4);
    wait_until(|| (1..4).all(|index| !fixture.get_holdout_path(index).exists()));
    fixture
}

#[test]
fn a_damaged_proof_and_a_deleted_holdout_are_repaired_from_shards() {
    let fixture = start_with_long_retention();
    let (_, body) = fixture.reads.last().unwrap();
    let transaction: Transaction = borsh::from_slice(body).unwrap();
    flip_bit_in(&fixture.get_path("data-0/log/000000.log"), &transaction.proof);
    fs::remove_file(fixture.get_holdout_path(0)).unwrap();
    wait_for_scrub(&fixture);
    wait_until(|| fixture.get_holdout_path(0).exists());
    fixture.assert_reads_unchanged(0);
    fixture.wait_for_history(0, |history| history.pruned_round == 0);
}

#[test]
fn the_public_benchmark_of_a_round_whose_backfill_was_skipped_is_repaired() {
    let mut fixture = ArchiveCluster::new(4);
    // No later round has the benchmark, so that only the scrub of round 1 can miss it.
    fixture.consortium.settings.schedule.pop();
    fixture.start_nodes(0..4);
    fixture.create_history();
    fixture.finalize_round(EXPIRY_ROUND);
    (0..4).for_each(|index| fixture.wait_until_pruned(index));
    fixture.wipe_node(0);
    fixture.configs[0].log_retention_seconds = Some(u32::MAX);
    fixture.start_nodes([0]);
    fixture.wait_for_history(0, |history| history.incomplete_period_count == 0);
    let digest = fixture.consortium.settings.schedule[0].digest;
    let path = fixture.get_path(&format!("data-0/benchmarks/{digest}"));
    fs::remove_file(&path).unwrap();
    wait_until(|| path.exists());
    fixture.wait_for_history(0, |history| history.pruned_round < LAST_OLD_ROUND);
}

#[test]
fn new_validators_skip_the_rounds_that_a_former_committee_of_at_most_f_members_has_pruned() {
    let mut fixture = ArchiveCluster::with_spare_validators(1, 3);
    fixture.start_nodes([0]);
    fixture.create_history();
    fixture.expire_history([0]);
    let edits = fixture.validators[1..].iter().cloned().map(Edit::AddValidator).collect();
    fixture.submit_to(0, &fixture.sign_change(EXPIRY_ROUND + 1, edits)).unwrap();
    fixture.finalize_round(EXPIRY_ROUND + 2);
    (1..4).for_each(|index| fixture.configs[index].log_retention_seconds = Some(u32::MAX));
    fixture.start_nodes(1..4);
    for index in 1..4 {
        wait_until(|| fixture.list_shards(index) == [format!("{index}-of-4")].into());
        fixture.assert_reads_unchanged(index);
    }
}
