//! A validator that signs before it holds the admissions of its recovery answers (rules R4 and R14).

use zkpot_simulator::{
    Action, Behavior, Cluster, Counter, Crash, DiskFault, HostSet, MessageKind, Setup,
};

use crate::support::{ROUND_MS, Steps, TestResult, select_host, start_cluster};

const ALL: HostSet = HostSet::ALL;

/// One admission is listed in an answer, and eight are named by their hash unless a link is old.
fn run_each_case(run_case: impl Fn(Cluster, usize) -> TestResult) -> TestResult {
    let cases = [(1, HostSet::EMPTY), (8, HostSet::EMPTY), (8, select_host(1))];
    cases.into_iter().try_for_each(|(bank_count, old_wire_hosts)| {
        let setup =
            Setup { old_wire_hosts, bank_count: 16, genesis_rules_version: 3, ..Setup::new(4) };
        run_case(start_cluster(setup)?, bank_count)
    })
}

fn is_signing_early(cluster: &Cluster, host: usize) -> bool {
    cluster.get_status(host).is_some_and(|status| {
        !status.is_recovering && status.is_fetching_admissions && status.is_fetching_transactions
    })
}

#[test]
fn a_returning_validator_completes_a_quorum_before_it_holds_the_admissions() -> TestResult {
    run_each_case(|mut cluster, bank_count| {
        cluster.stop_hosts(select_host(0))?;
        (0..bank_count).try_for_each(|bank| cluster.save_submission(bank).map(drop))?;
        cluster.cut_links(ALL, select_host(0), MessageKind::RoundData)?;
        cluster.apply_action(Action::Restart(select_host(0)))?;
        cluster.wait_until("early votes", |cluster| is_signing_early(cluster, 0))?;
        cluster.stop_hosts(select_host(3))?;
        assert!(cluster.save_submission(bank_count)? < 1_000);
        assert!(is_signing_early(&cluster, 0));
        cluster.finish_without(select_host(3))?;
        assert!(cluster.count_entries(1)? > bank_count);
        Ok(())
    })
}

/// No other rule makes a manifest wait beyond the settlement interval.
#[test]
fn validators_that_have_forgotten_their_acks_sign_no_manifest_without_them() -> TestResult {
    run_each_case(|mut cluster, bank_count| {
        let rolled_back = HostSet::of([0, 2]);
        cluster.apply_action(Action::SnapshotDisks(ALL))?;
        cluster.stop_hosts(select_host(3))?;
        (0..bank_count).try_for_each(|bank| cluster.save_submission(bank).map(drop))?;
        cluster.run_for(1_000)?;
        // Only validator 1 keeps the admissions. Each quorum of answers includes its own.
        cluster.cut_links(select_host(1), ALL, MessageKind::RoundData)?;
        let crash = Crash::from_downtime(0).with_disk_fault(DiskFault::RollBack);
        cluster.apply_action(Action::Crash(rolled_back, crash))?;
        cluster.wait_until("early votes", |cluster| {
            rolled_back.iter().all(|host| is_signing_early(cluster, host))
        })?;
        cluster.run_until(3 * ROUND_MS)?;
        for host in rolled_back.iter() {
            let phase = cluster.get_status(host).expect("it runs").active_rounds[0].phase;
            assert!(matches!(phase, zkpot_consensus::Phase::Closing { .. }), "{phase:?}");
        }
        cluster.finish_without(select_host(3))?;
        assert_eq!(cluster.count_entries(1)?, bank_count);
        Ok(())
    })
}

#[test]
fn a_validator_with_a_new_disk_signs_nothing_until_f_plus_1_answers_are_complete() -> TestResult {
    run_each_case(|mut cluster, bank_count| {
        cluster.wait_until_reported(1)?;
        (0..bank_count).try_for_each(|bank| cluster.save_submission(bank).map(drop))?;
        cluster.run_for(100)?;
        cluster.cut_links(ALL, select_host(0), MessageKind::RoundData)?;
        let crash = Crash::from_downtime(0).with_disk_fault(DiskFault::Wipe);
        cluster.apply_action(Action::Crash(select_host(0), crash))?;
        cluster.run_for(3_000)?;
        assert!(
            cluster.get_status(0).is_some_and(|status| status.is_recovering && status.is_restored)
        );
        cluster.finish_without(HostSet::EMPTY)
    })
}

#[test]
fn a_false_difference_neither_completes_nor_blocks_the_answers_of_others() -> TestResult {
    let (byzantine, behaviors) = (select_host(3), Behavior::LieInCatchUp.into());
    let setup =
        Setup { byzantine, behaviors, bank_count: 16, round_duration_ms: 600_000, ..Setup::new(4) };
    let mut cluster = start_cluster(setup)?;
    cluster.stop_hosts(select_host(0))?;
    (0..8).try_for_each(|bank| cluster.save_submission(bank).map(drop))?;
    cluster.cut_links(ALL - byzantine, select_host(0), MessageKind::RoundData)?;
    let initial_count = cluster.get_coverage()[Counter::FalseDifferenceSent];
    cluster.apply_action(Action::Restart(select_host(0)))?;
    cluster.run_for(10_000)?;
    assert!(cluster.get_coverage()[Counter::FalseDifferenceSent] > initial_count);
    assert!(is_signing_early(&cluster, 0));
    cluster.apply_action(Action::RepairLinks)?;
    cluster.run_for(10_000)?;
    assert!(!cluster.is_recovering(0));
    Ok(())
}
