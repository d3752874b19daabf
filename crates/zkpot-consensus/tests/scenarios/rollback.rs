//! Quorums that may have forgotten reported rounds (rules R8 and R9).

use std::ops::Range;
use std::time::Duration;

use zkpot_consensus::DataOrigin::{self, Confirmed, Original, Restored};
use zkpot_consensus::{
    AnswerContext, DurableState, Event, HistoryReader, MemoryStorage, Message, RollbackSuspicion,
};
use zkpot_ledger::testing::TestConsortium;
use zkpot_ledger::{Edit, Round};

use crate::cluster::{Cluster, ROUND_DURATION, milliseconds, seconds};
use crate::membership::save_change;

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
pub fn assert_blocked(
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
fn restored_validators_continue_once_more_than_f_others_have_answered() {
    let mut cluster = roll_back_disks(4, Duration::ZERO);
    start_validators(&mut cluster, 0..4, Restored);
    start_validators(&mut cluster, 4..6, Original);
    assert_blocked(&mut cluster, 0..4, seconds(300), RollbackSuspicion::Restored);
    start_validators(&mut cluster, 6..7, Original);
    cluster.wait_for_report(LAST_ROUND + 1, seconds(20));
}

/// Returns 4 stopped validators. The first 3 reported round 1 with a submission, without the last
/// one, and their disks are back before that submission.
fn forget_round_of_quorum() -> Cluster {
    let mut cluster = Cluster::start(4);
    cluster.stop(3);
    let snapshots: Vec<_> = cluster.nodes[..3].iter().map(|node| node.disk.clone()).collect();
    let id = cluster.save_at(0..3, &cluster.sign_submission(0, 1));
    assert_eq!(cluster.wait_for_report(1, ROUND_DURATION), [id]);
    (0..3).for_each(|index| cluster.stop(index));
    cluster.nodes.iter_mut().zip(snapshots).for_each(|(node, snapshot)| node.disk = snapshot);
    cluster
}

#[test]
fn a_restored_quorum_does_not_decide_a_round_again_that_all_others_missed() {
    let mut cluster = forget_round_of_quorum();
    start_validators(&mut cluster, 0..3, Restored);
    start_validators(&mut cluster, 3..4, Original);
    assert_blocked(&mut cluster, 0..3, LONG_OUTAGE, RollbackSuspicion::Restored);
    assert!((0..4).all(|index| cluster.get_status(index).final_round == 0));
}

#[test]
fn answers_that_release_0_4_2_marks_as_from_a_possible_copy_release_no_restored_validator() {
    for is_legacy in [false, true] {
        let mut cluster = roll_back_disks(0, Duration::ZERO);
        start_validators(&mut cluster, 0..6, Original);
        cluster.drop_messages(|_, to, message| {
            to == 6 && matches!(message, Message::AnswerContext(_))
        });
        start_validators(&mut cluster, 6..7, Restored);
        // Each answer then follows a context from this loop.
        for _ in 0..20_000 {
            for peer in 0..6 {
                let context = AnswerContext { wall_ms: u64::MAX, is_provisional: false, is_legacy };
                cluster.deliver(
                    6,
                    Event::Message(cluster.get_key(peer), Message::AnswerContext(context)),
                );
            }
            cluster.run_for(Duration::from_micros(500));
        }
        assert_eq!(cluster.get_status(6).is_restored, is_legacy);
    }
}

/// Expected to fail: see `journal/bug-undetected-restores.md`.
#[test]
#[should_panic(expected = "the round was decided again")]
fn a_quorum_on_undetected_snapshots_does_not_decide_a_round_again() {
    let mut cluster = forget_round_of_quorum();
    start_validators(&mut cluster, 0..4, Original);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.get_status(0).final_round, 0, "the round was decided again");
}

/// The f others may have been down while the restored quorum reported more rounds.
#[test]
fn a_restored_quorum_needs_all_others_and_one_confirmation() {
    for outage in [Duration::ZERO, LONG_OUTAGE + ROUND_DURATION] {
        let mut cluster = roll_back_disks(5, outage);
        start_validators(&mut cluster, 0..5, Restored);
        start_validators(&mut cluster, 5..7, Original);
        assert_blocked(&mut cluster, 0..5, seconds(60), RollbackSuspicion::Restored);
        start_validators(&mut cluster, 0..1, Confirmed);
        cluster.wait_for_report(LAST_ROUND + 1, seconds(20));
    }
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

/// Starts `indexes` with wall clocks that show Unix time 0.
fn start_with_unset_clocks(cluster: &mut Cluster, indexes: Range<usize>, origin: DataOrigin) {
    let offset_ms = -i64::try_from(cluster.now.as_millis()).unwrap();
    cluster.nodes[indexes.clone()].iter_mut().for_each(|node| node.clock_offset_ms = offset_ms);
    start_validators(cluster, indexes, origin);
}

/// Corrects the clocks of `indexes` at intervals that exceed `clock_jump_delay`.
fn correct_clocks(cluster: &mut Cluster, indexes: Range<usize>) {
    for index in indexes {
        cluster.run_for(seconds(12));
        cluster.nodes[index].clock_offset_ms = 0;
    }
}

#[test]
fn snapshots_that_start_with_unset_clocks_wait_once_those_are_corrected() {
    for (unset_count, outage) in [(3, LONG_OUTAGE), (5, LONG_OUTAGE), (5, seconds(300))] {
        let mut cluster = roll_back_disks(5, outage);
        start_with_unset_clocks(&mut cluster, 0..unset_count, Original);
        start_validators(&mut cluster, unset_count..5, Original);
        correct_clocks(&mut cluster, 0..unset_count);
        assert_blocked(&mut cluster, 0..5, seconds(120), RollbackSuspicion::MissedDeadline);
        start_validators(&mut cluster, 5..7, Original);
        cluster.wait_for_report(LAST_ROUND + 1, seconds(20));
    }
}

/// Returns 7 validators that have started on empty disks, an hour before round 1 opens.
fn start_before_first_round() -> Cluster {
    let mut consortium = TestConsortium::new(1, 7, 4);
    consortium.settings.timing.start_time_ms = 3_600_000;
    let mut cluster = Cluster::start_with(consortium, milliseconds(1));
    start_validators(&mut cluster, 0..7, Restored);
    cluster.run_until(seconds(2), |cluster| (0..7).all(|i| cluster.get_status(i).has_quorum));
    cluster
}

#[test]
fn empty_disks_that_start_with_unset_clocks_wait_once_those_are_corrected() {
    for unset_count in [3, 5] {
        let mut cluster = start_before_first_round();
        cluster.run_to(seconds(3_600));
        let id = cluster.save(&cluster.sign_submission(0, 1));
        cluster.wait_for_report(1, 2 * ROUND_DURATION);
        (0..7).for_each(|index| cluster.stop(index));
        for node in &mut cluster.nodes[..5] {
            node.disk = MemoryStorage::new(cluster.genesis.clone());
        }
        start_with_unset_clocks(&mut cluster, 0..unset_count, Restored);
        start_validators(&mut cluster, unset_count..5, Restored);
        correct_clocks(&mut cluster, 0..unset_count);
        assert_blocked(&mut cluster, 0..5, seconds(300), RollbackSuspicion::Restored);
        start_validators(&mut cluster, 5..7, Original);
        assert_blocked(&mut cluster, 0..5, seconds(5), RollbackSuspicion::Restored);
        start_validators(&mut cluster, 0..1, Confirmed);
        assert_eq!(cluster.wait_for_report(1, seconds(20)), [id]);
    }
}

/// The clock of validator 0 is unset, or shows the time at which it stopped. The survivor's may be unset.
#[test]
fn an_early_clock_does_not_lower_the_answer_count_after_a_long_outage() {
    for (is_unset, is_survivor_unset) in [(true, false), (true, true), (false, false)] {
        let mut cluster = Cluster::start(4);
        cluster.wait_for_report(1, 2 * ROUND_DURATION);
        (0..4).for_each(|index| cluster.stop(index));
        cluster.run_for(seconds(3_600));
        if is_unset {
            start_with_unset_clocks(&mut cluster, 0..1, Restored);
        } else {
            cluster.nodes[0].clock_offset_ms = -3_600_000;
            start_validators(&mut cluster, 0..1, Restored);
        }
        start_validators(&mut cluster, 1..3, Restored);
        if is_survivor_unset {
            start_with_unset_clocks(&mut cluster, 3..4, Original);
        } else {
            start_validators(&mut cluster, 3..4, Original);
        }
        correct_clocks(&mut cluster, 0..4);
        assert_blocked(&mut cluster, 0..3, seconds(60), RollbackSuspicion::Restored);
    }
}

/// The monotonic clocks include the gap, so the wall clocks do not jump.
#[test]
fn provisional_validators_that_are_resumed_from_memory_snapshots_wait_for_the_others() {
    let mut cluster = start_before_first_round();
    (5..7).for_each(|index| cluster.stop(index));
    cluster.now += seconds(2 * 3_600);
    assert_blocked(&mut cluster, 0..5, seconds(60), RollbackSuspicion::MissedDeadline);
    assert_eq!(cluster.get_status(0).final_round, 0);
    start_validators(&mut cluster, 5..7, Original);
    cluster.wait_for_report(1, seconds(20));
}

#[test]
fn recent_snapshots_from_a_long_stall_wait_for_the_last_validator() {
    let mut cluster = Cluster::start(4);
    cluster.partition(0..2);
    cluster.run_for(LONG_OUTAGE + ROUND_DURATION);
    let snapshots: Vec<_> = cluster.nodes[..3].iter().map(|node| node.disk.clone()).collect();
    cluster.heal();
    cluster.wait_for_report(12, 2 * ROUND_DURATION);
    (0..4).for_each(|index| cluster.stop(index));
    cluster.nodes.iter_mut().zip(snapshots).for_each(|(node, snapshot)| node.disk = snapshot);
    start_validators(&mut cluster, 0..3, Original);
    assert_blocked(&mut cluster, 0..3, LONG_OUTAGE, RollbackSuspicion::MissedDeadline);
    start_validators(&mut cluster, 3..4, Original);
    cluster.wait_for_report(15, seconds(20));
}

/// Expected to fail: see `journal/bug-restart-during-a-stall.md`.
#[test]
#[should_panic(expected = "the restarted validator suspects a rollback")]
fn a_restart_during_a_long_stall_is_a_short_outage() {
    let mut cluster = Cluster::start(4);
    (2..4).for_each(|index| cluster.stop(index));
    for _ in 0..2 {
        cluster.run_for(LONG_OUTAGE + ROUND_DURATION);
        cluster.restart(1);
    }
    cluster.restart(2);
    cluster.run_for(seconds(29));
    let suspicion = cluster.get_status(1).rollback_suspicion;
    assert_eq!(suspicion, None, "the restarted validator suspects a rollback");
    cluster.wait_for_report(1, seconds(1));
}

#[test]
fn snapshots_from_a_stall_wait_after_a_long_outage() {
    let mut cluster = Cluster::start(4);
    cluster.partition(0..2);
    cluster.run_for(LONG_OUTAGE);
    (0..4).for_each(|index| cluster.stop(index));
    cluster.heal();
    cluster.run_for(LONG_OUTAGE);
    // The time that a validator spends waiting does not shorten the lag of its next start.
    for _ in 0..2 {
        start_validators(&mut cluster, 0..3, Original);
        assert_blocked(&mut cluster, 0..3, seconds(120), RollbackSuspicion::MissedDeadline);
    }
}

#[test]
fn a_fork_is_detected_if_only_one_history_has_a_configuration_change() {
    for is_change_forgotten in [true, false] {
        let mut cluster = Cluster::start(4);
        let save_transaction = |cluster: &mut Cluster, is_change| match is_change {
            true => save_change(cluster, 2, vec![Edit::SetSettlementIntervalSeconds(20)]),
            false => drop(cluster.save(&cluster.sign_submission(0, 2))),
        };
        cluster.wait_for_report(1, 2 * ROUND_DURATION);
        let snapshots: Vec<_> = cluster.nodes[..3].iter().map(|node| node.disk.clone()).collect();
        save_transaction(&mut cluster, is_change_forgotten);
        cluster.wait_for_report(9, 9 * ROUND_DURATION);
        (0..4).for_each(|index| cluster.stop(index));
        for (node, snapshot) in cluster.nodes.iter_mut().zip(snapshots) {
            (node.disk, node.clock_offset_ms) = (snapshot, -8 * 60_000);
        }
        start_validators(&mut cluster, 0..3, Confirmed);
        cluster.run_for(seconds(2));
        save_transaction(&mut cluster, !is_change_forgotten);
        cluster.wait_for_report(10, 10 * ROUND_DURATION);

        cluster.restart(3);
        cluster.run_until(seconds(5), |cluster| cluster.get_status(3).conflicting_header.is_some());
        let actual = cluster.get_status(3).conflicting_header.unwrap().header.clone();
        let own = cluster.nodes[3].disk.read_header(actual.round).unwrap().header;
        assert_ne!(actual, own);
        assert_eq!(actual.configuration_hash, own.configuration_hash);
    }
}

/// Expected to fail in its second case: see `journal/bug-restart-during-a-stall.md`.
#[test]
#[should_panic(expected = "the quorum still waits after an outage of 720s")]
fn a_quorum_on_its_original_disks_continues_after_a_long_outage() {
    for outage in [ROUND_DURATION, LONG_OUTAGE + ROUND_DURATION] {
        let mut cluster = roll_back_disks(0, outage);
        start_validators(&mut cluster, 0..5, Original);
        cluster.run_for(2 * LONG_OUTAGE);
        let has_continued = cluster.get_status(0).final_round > LAST_ROUND;
        assert!(has_continued, "the quorum still waits after an outage of {outage:?}");
    }
}

/// Expected to fail in its second case: see `journal/bug-early-clock-at-start.md`.
#[test]
#[should_panic(expected = "an old round is served with 5 unset clocks")]
fn a_quorum_on_snapshots_with_unset_clocks_serves_no_old_round() {
    for unset_count in [0, 5] {
        let mut cluster = roll_back_disks(5, LONG_OUTAGE);
        start_with_unset_clocks(&mut cluster, 0..unset_count, Original);
        start_validators(&mut cluster, unset_count..5, Original);
        cluster.run_for(seconds(20));
        // The host answers reads once recovery has ended.
        let status = cluster.get_status(0);
        assert!(
            status.is_recovering || status.final_round >= LAST_ROUND,
            "an old round is served with {unset_count} unset clocks"
        );
    }
}
