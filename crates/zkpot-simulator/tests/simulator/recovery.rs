//! Restarts with an intact, an old or an empty disk.

use enumset::EnumSet;
use zkpot_simulator::{
    Action, Behavior, Cluster, Counter, Crash, CrashTrigger, DiskFault, FOREVER_MS, HostSet,
    LinkFault, LinkRule, MessageKind, Setup,
};

use crate::support::{ROUND_MS, Steps, TestResult, select_host, start_cluster};

const ALL: HostSet = HostSet::ALL;

fn wipe_disks(cluster: &mut Cluster, hosts: HostSet) -> TestResult {
    cluster.apply_action(Action::Crash(
        hosts,
        Crash::from_downtime(0).with_disk_fault(DiskFault::Wipe),
    ))
}

fn wait_for_recovery(cluster: &mut Cluster, hosts: HostSet) -> TestResult {
    cluster.wait_until("recovery", |cluster| hosts.iter().all(|host| !cluster.is_recovering(host)))
}

/// Loses the disk of validator 0 after it has voted to finalize `round`, and keeps that round open
/// for longer than the timeout at which it would nullify the view.
fn lose_disk_after_voting(mut cluster: Cluster, round: u64, fault: DiskFault) -> TestResult {
    cluster.run_until(round * ROUND_MS - 1_000)?;
    cluster.save_submission(0)?;
    cluster.cut_links(ALL - select_host(0), ALL, MessageKind::Finalize)?;
    cluster.run_until(round * ROUND_MS + 150)?;
    cluster.apply_action(Action::Crash(
        select_host(0),
        Crash::from_downtime(0).with_disk_fault(fault),
    ))?;
    cluster.run_for(4_000)?;
    assert!(!cluster.is_recovering(0) && cluster.read_record(0, round).is_none());
    cluster.finish_without(HostSet::EMPTY)?;
    assert_eq!(cluster.get_coverage()[Counter::ConflictAfterDiskLoss], 0);
    Ok(())
}

#[test]
fn a_validator_wiped_after_a_vote_signs_nothing_that_conflicts() -> TestResult {
    [1, 2].into_iter().try_for_each(|round| {
        lose_disk_after_voting(start_cluster(Setup::new(4))?, round, DiskFault::Wipe)
    })
}

#[test]
fn snapshots_that_are_0_1_and_5_rounds_old_cause_no_conflict() -> TestResult {
    for age in [0, 1, 5] {
        let mut cluster = start_cluster(Setup::new(4))?;
        cluster.schedule_action((6 - age) * ROUND_MS - 2_000, Action::SnapshotDisks(ALL));
        lose_disk_after_voting(cluster, 6, DiskFault::RollBack)?;
    }
    Ok(())
}

#[test]
fn ten_wiped_validators_replace_ten_others_in_the_quorum() -> TestResult {
    let mut cluster = start_cluster(Setup::new(31))?;
    cluster.save_submission(0)?;
    cluster.wait_until_reported(1)?;
    cluster.save_submission(1)?;
    wipe_disks(&mut cluster, HostSet::of(0..10))?;
    wait_for_recovery(&mut cluster, HostSet::of(0..10))?;
    cluster.finish_without(HostSet::of(10..20))
}

#[test]
fn wiping_all_31_validators_in_turn_within_one_round_loses_nothing() -> TestResult {
    let mut cluster = start_cluster(Setup { round_duration_ms: 40_000, ..Setup::new(31) })?;
    cluster.save_submission(0)?;
    for host in 0..31 {
        wipe_disks(&mut cluster, select_host(host))?;
        wait_for_recovery(&mut cluster, select_host(host))?;
    }
    assert!(cluster.get_time_ms() < 40_000);
    cluster.finish_without(HostSet::EMPTY)
}

#[test]
fn a_failure_of_any_write_on_all_validators_loses_nothing() -> TestResult {
    // A round with one submission takes fewer than 12 writes, so the last failure is in round 2.
    for (validator_count, write_counts) in [(4, (0..12).step_by(1)), (31, (1..8).step_by(3))] {
        for write_count in write_counts {
            let mut cluster = start_cluster(Setup::new(validator_count))?;
            let crash =
                Crash::from_downtime(100).with_trigger(CrashTrigger::DuringWrite(write_count));
            cluster.apply_action(Action::Crash(ALL, crash))?;
            cluster.send_submission(0)?;
            cluster.wait_until("a crash", |cluster| cluster.get_coverage()[Counter::Crash] > 0)?;
            cluster.run_for(1_000)?;
            cluster.finish_without(HostSet::EMPTY)?;
        }
    }
    Ok(())
}

#[test]
fn recovery_goes_through_a_relay_when_exactly_a_quorum_is_up_and_a_link_is_down() -> TestResult {
    let mut cluster = start_cluster(Setup::new(4))?;
    cluster.save_submission(0)?;
    cluster.stop_hosts(select_host(3))?;
    cluster.cut_links(select_host(0), select_host(1), EnumSet::all())?;
    cluster.cut_links(select_host(1), select_host(0), EnumSet::all())?;
    wipe_disks(&mut cluster, select_host(0))?;
    wait_for_recovery(&mut cluster, select_host(0))
}

#[test]
fn forged_and_replayed_answers_do_not_end_a_recovery() -> TestResult {
    let (byzantine, behaviors) = (select_host(6), Behavior::LieInRecovery.into());
    (0..4).try_for_each(|seed| {
        let mut cluster = start_cluster(Setup { seed, byzantine, behaviors, ..Setup::new(7) })?;
        // The adversary collects the answers to a few boots.
        for _ in 0..3 {
            cluster.apply_action(Action::Crash(select_host(0), Crash::from_downtime(0)))?;
            wait_for_recovery(&mut cluster, select_host(0))?;
        }
        cluster.save_submission(0)?;
        cluster.cut_links(ALL, HostSet::of(1..6), MessageKind::Recovery)?;
        wipe_disks(&mut cluster, select_host(0))?;
        cluster.run_for(3 * ROUND_MS)?;
        assert!(cluster.is_awaiting_answers(0));
        cluster.finish_without(HostSet::EMPTY)
    })
}

#[test]
fn congestion_does_not_slow_down_later_retries() -> TestResult {
    // While the round trip is over a second, validator 0 retries in vain to fetch an admission.
    let mut cluster = start_cluster(Setup { round_duration_ms: 600_000, ..Setup::new(4) })?;
    cluster.stop_hosts(select_host(0))?;
    cluster.save_submission(0)?;
    cluster.cut_links(select_host(0), ALL, MessageKind::RoundData)?;
    let rule = LinkRule::cut_links(ALL, ALL).with_fault(LinkFault::Delay(900));
    cluster.apply_action(Action::DisturbLinks(rule, FOREVER_MS))?;
    cluster.apply_action(Action::Restart(select_host(0)))?;
    cluster.run_for(200_000)?;
    assert!(cluster.is_recovering(0));

    let start_ms = cluster.get_time_ms();
    cluster.apply_action(Action::RepairLinks)?;
    wait_for_recovery(&mut cluster, select_host(0))?;
    let duration_ms = cluster.get_time_ms() - start_ms;
    assert!(duration_ms < 12_000, "recovery took {duration_ms} ms");
    Ok(())
}
