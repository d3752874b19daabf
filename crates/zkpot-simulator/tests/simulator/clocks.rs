//! Wall clocks that jump ahead. The monitor limits how early any round closes.

use zkpot_simulator::{Action, Crash, HostSet, Setup};

use crate::support::{ROUND_MS, Steps, TestResult, start_cluster};

const HOUR_MS: i64 = 3_600_000;

#[test]
fn a_jump_of_every_clock_for_under_5_seconds_costs_at_most_one_round() -> TestResult {
    for restarted in [HostSet::EMPTY, HostSet::ALL] {
        let mut cluster = start_cluster(Setup::new(4))?;
        cluster.run_until(ROUND_MS + 1_000)?;
        cluster.apply_action(Action::SetClocks(HostSet::ALL, HOUR_MS))?;
        cluster.apply_action(Action::Crash(restarted, Crash::from_downtime(0)))?;
        cluster.run_for(4_999)?;
        cluster.apply_action(Action::SetClocks(HostSet::ALL, 0))?;
        cluster.run_until(3 * ROUND_MS - 1_000)?;
        cluster.save_submission(0, 0)?;
    }
    Ok(())
}

#[test]
fn twenty_clocks_that_stay_an_hour_ahead_cost_no_round_after_their_repair() -> TestResult {
    let mut cluster = start_cluster(Setup::new(31))?;
    cluster.apply_action(Action::SetClocks(HostSet::of(0..20), HOUR_MS))?;
    cluster.run_until(2 * ROUND_MS - 1_000)?;
    cluster.apply_action(Action::SetClocks(HostSet::ALL, 0))?;
    cluster.run_until(3 * ROUND_MS - 1_000)?;
    cluster.save_submission(0, 0).map(drop)
}
