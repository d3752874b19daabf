//! A quorum or more loses reported rounds at once (rules R8 and R9). The monitor detects a fork.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use zkpot_ledger::get_quorum_size;
use zkpot_simulator::{Action, Crash, DiskFault, FOREVER_MS, HostSet, Setup};

use crate::support::{ROUND_MS, Steps, TestResult, select_host, start_cluster};

const SEED_COUNT: u64 = 50;
const LAST_ROUND: u64 = 3;

/// Crashes all of 4 to 10 validators after `LAST_ROUND`. `draw_faults` gets their number, and returns
/// the faults of those that start after `downtime_ms`. The intact ones start `delay_ms` later.
fn roll_back_quorum(
    seed: u64,
    [downtime_ms, delay_ms]: [u64; 2],
    draw_faults: impl Fn(usize, &mut SmallRng) -> Vec<DiskFault>,
) -> TestResult {
    let mut random = SmallRng::seed_from_u64(seed);
    let count = random.random_range(4..=10);
    let mut faults = draw_faults(count, &mut random);
    faults.resize(count, DiskFault::None);
    faults.shuffle(&mut random);
    println!("seed {seed}: {faults:?}");
    let is_detected =
        |&host: &usize| matches!(faults[host], DiskFault::Wipe | DiskFault::RestoreFiles);
    let detected_hosts: Vec<_> = (0..count).filter(is_detected).collect();

    let mut cluster = start_cluster(Setup { seed, ..Setup::new(count) })?;
    for host in 0..count {
        let time_ms = random.random_range(1_000..(LAST_ROUND - 1) * ROUND_MS);
        cluster.schedule_action(time_ms, Action::SnapshotDisks(select_host(host)));
    }
    for round in 1..=LAST_ROUND {
        cluster.save_submission(0)?;
        cluster.wait_until_reported(round)?;
    }
    for (host, fault) in faults.into_iter().enumerate() {
        let extra_ms = if fault == DiskFault::None { delay_ms } else { 0 };
        let crash = Crash::from_downtime(downtime_ms + extra_ms + random.random_range(0..2_000));
        cluster.apply_action(Action::Crash(select_host(host), crash.with_disk_fault(fault)))?;
    }
    cluster.run_for(downtime_ms + delay_ms + 2_000)?;
    // Rule R8: f intact validators release nobody, so one operator confirms the last round.
    if detected_hosts.len() == get_quorum_size(count) {
        cluster.run_for(ROUND_MS)?;
        assert!(detected_hosts.iter().all(|&host| cluster.is_awaiting_answers(host)));
        cluster.stop_hosts(select_host(detected_hosts[0]))?;
        cluster.confirm_ledger(detected_hosts[0]);
    }
    cluster.finish_without(HostSet::EMPTY)
}

fn draw_detected_faults(count: usize, random: &mut SmallRng) -> Vec<DiskFault> {
    let draw_fault = |_| if random.random() { DiskFault::Wipe } else { DiskFault::RestoreFiles };
    (0..count).map(draw_fault).collect()
}

/// Returns faults of a quorum or more but not all, of which at most a quorum are detected.
fn draw_mixed_faults(validator_count: usize, random: &mut SmallRng) -> Vec<DiskFault> {
    let quorum_size = get_quorum_size(validator_count);
    let mut faults = draw_detected_faults(random.random_range(0..=quorum_size), random);
    faults.resize(random.random_range(quorum_size..validator_count), DiskFault::RollBack);
    faults
}

#[test]
fn a_quorum_on_copied_and_empty_disks_waits_for_longer_than_it_lags() -> TestResult {
    (0..SEED_COUNT).try_for_each(|seed| {
        roll_back_quorum(seed, [0, 90_000], |count, random| {
            draw_detected_faults(get_quorum_size(count), random)
        })
    })
}

#[test]
fn a_quorum_with_undetected_snapshots_waits_for_as_long_as_a_short_outage() -> TestResult {
    (0..SEED_COUNT).try_for_each(|seed| roll_back_quorum(seed, [30_000, 25_000], draw_mixed_faults))
}

#[test]
fn undetected_snapshots_wait_for_the_last_validator_after_a_long_outage() -> TestResult {
    (0..3).try_for_each(|seed| {
        roll_back_quorum(seed, [610_000, 700_000], |count, _| vec![DiskFault::RollBack; count - 1])
    })
}

#[test]
fn a_quorum_that_starts_with_unset_clocks_waits_for_the_others() -> TestResult {
    for seed in 0..SEED_COUNT {
        let mut random = SmallRng::seed_from_u64(seed);
        let count = random.random_range(4..=10);
        let quorum = HostSet::of(0..get_quorum_size(count));
        // A whole quorum with unset clocks would serve round 0, which the monitor rejects.
        let unset = HostSet::of(0..random.random_range(1..get_quorum_size(count)));
        println!("seed {seed}: unset clocks of {unset:?}");

        let mut cluster = start_cluster(Setup { seed, ..Setup::new(count) })?;
        cluster.save_submission(0)?;
        cluster.wait_until_reported(1)?;
        let crash = Crash::from_downtime(FOREVER_MS).with_disk_fault(DiskFault::Wipe);
        cluster.apply_action(Action::Crash(quorum, crash))?;
        cluster.stop_hosts(HostSet::ALL - quorum)?;
        cluster.run_for(200_000)?;
        cluster.apply_action(Action::SetClocks(unset, -400_000))?;
        cluster.apply_action(Action::Restart(quorum))?;
        for host in unset.iter() {
            cluster.run_for(random.random_range(0..15_000))?;
            cluster.apply_action(Action::SetClocks(select_host(host), 0))?;
        }
        cluster.run_for(300_000)?;
        cluster.apply_action(Action::Restart(HostSet::ALL))?;
        cluster.run_for(ROUND_MS)?;
        assert!(quorum.iter().all(|host| cluster.is_awaiting_answers(host)));
        cluster.stop_hosts(select_host(0))?;
        cluster.confirm_ledger(0);
        cluster.finish_without(HostSet::EMPTY)?;
    }
    Ok(())
}
