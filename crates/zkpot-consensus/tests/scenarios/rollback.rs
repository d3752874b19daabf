//! Quorums that may have forgotten reported rounds (rules R8 and R9).

use std::ops::Range;
use std::time::Duration;

use zkpot_consensus::DataOrigin::{self, Confirmed, Original, Restored};
use zkpot_consensus::{DurableState, RollbackSuspicion};
use zkpot_ledger::Round;

use crate::cluster::{Cluster, ROUND_DURATION, seconds};

const LAST_ROUND: Round = 3;
const LONG_OUTAGE: Duration = seconds(11 * 60);

/// Returns 7 validators, `outage` after they reported `LAST_ROUND` and stopped. The first
/// `rollback_count` disks are back at round 1.
fn roll_back_disks(rollback_count: usize, outage: Duration) -> Cluster {
    let mut cluster = Cluster::start(7);
    cluster.wait_for_report(1, ROUND_DURATION);
    let snapshots: Vec<_> =
        cluster.nodes[..rollback_count].iter().map(|node| node.disk.clone()).collect();
    cluster.wait_for_report(LAST_ROUND, 3 * ROUND_DURATION);
    (0..7).for_each(|index| cluster.stop(index));
    cluster.nodes.iter_mut().zip(snapshots).for_each(|(node, snapshot)| node.disk = snapshot);
    cluster.run_for(outage);
    cluster
}

pub fn start_validators(cluster: &mut Cluster, indexes: Range<usize>, origin: DataOrigin) {
    for index in indexes {
        cluster
            .restart_from(index, DurableState { origin, ..cluster.nodes[index].disk.load_state() });
    }
}

/// Asserts that after `duration` all of `indexes` still recover, for the `expected` reason.
#[track_caller]
fn assert_blocked(
    cluster: &mut Cluster,
    indexes: Range<usize>,
    duration: Duration,
    expected: RollbackSuspicion,
) {
    cluster.run_for(duration);
    for status in indexes.map(|index| cluster.get_status(index)) {
        assert_eq!((status.is_recovering, status.rollback_suspicion), (true, Some(expected)));
    }
}

#[test]
fn a_restored_quorum_continues_once_all_others_have_answered() {
    let mut cluster = roll_back_disks(5, Duration::ZERO);
    start_validators(&mut cluster, 0..5, Restored);
    start_validators(&mut cluster, 5..6, Original);
    assert_blocked(&mut cluster, 0..5, seconds(300), RollbackSuspicion::Restored);
    start_validators(&mut cluster, 6..7, Original);
    cluster.wait_for_report(LAST_ROUND + 1, seconds(20));
}

/// The f others may have been down while the restored quorum reported more rounds.
#[test]
fn after_a_long_outage_a_restored_quorum_also_needs_one_confirmation() {
    let mut cluster = roll_back_disks(5, LONG_OUTAGE + ROUND_DURATION);
    start_validators(&mut cluster, 0..5, Restored);
    start_validators(&mut cluster, 5..7, Original);
    assert_blocked(&mut cluster, 0..5, seconds(60), RollbackSuspicion::Restored);
    start_validators(&mut cluster, 0..1, Confirmed);
    cluster.wait_for_report(LAST_ROUND + 1, seconds(20));
}

#[test]
fn undetected_snapshots_wait_for_absent_validators_for_as_long_as_they_lag() {
    let mut cluster = roll_back_disks(5, Duration::ZERO);
    start_validators(&mut cluster, 0..5, Original);
    assert_blocked(
        &mut cluster,
        0..5,
        ROUND_DURATION - seconds(1),
        RollbackSuspicion::MissedDeadline,
    );
    cluster.wait_for_report(LAST_ROUND, seconds(5));
}

#[test]
fn after_a_long_outage_any_mixture_of_snapshots_waits_for_the_last_validator() {
    for copy_count in [0, 3] {
        let mut cluster = roll_back_disks(6, LONG_OUTAGE);
        start_validators(&mut cluster, 0..copy_count, Restored);
        start_validators(&mut cluster, copy_count..6, Original);
        assert_blocked(&mut cluster, 0..6, 2 * LONG_OUTAGE, RollbackSuspicion::MissedDeadline);
        start_validators(&mut cluster, 6..7, Original);
        cluster.wait_for_report(LAST_ROUND + 1, seconds(20));
    }
}

#[test]
fn confirmations_of_more_than_f_operators_replace_the_absent_validators() {
    let mut cluster = roll_back_disks(0, LONG_OUTAGE + ROUND_DURATION);
    start_validators(&mut cluster, 0..2, Confirmed);
    start_validators(&mut cluster, 2..5, Original);
    assert_blocked(&mut cluster, 2..5, seconds(60), RollbackSuspicion::MissedDeadline);
    start_validators(&mut cluster, 2..3, Confirmed);
    cluster.wait_for_report(LAST_ROUND + 1, seconds(20));
}

#[test]
fn a_validator_completes_a_quorum_that_kept_running_through_a_long_outage() {
    let mut cluster = Cluster::start(7);
    (3..7).for_each(|index| cluster.stop(index));
    cluster.run_for(LONG_OUTAGE + ROUND_DURATION);
    start_validators(&mut cluster, 3..5, Original);
    cluster.wait_for_report(1, seconds(10));
}

#[test]
fn a_quorum_that_is_resumed_from_memory_snapshots_waits_for_the_others() {
    let mut cluster = Cluster::start(7);
    (5..7).for_each(|index| cluster.stop(index));
    for index in 0..7 {
        cluster.nodes[index].clock_offset_ms = 3_600_000;
        cluster.run_for(seconds(1));
    }
    assert_blocked(&mut cluster, 0..5, seconds(60), RollbackSuspicion::MissedDeadline);
    assert_eq!(cluster.get_status(0).final_round, 0);
    start_validators(&mut cluster, 5..7, Original);
    cluster.wait_for_report(60, seconds(20));
}
