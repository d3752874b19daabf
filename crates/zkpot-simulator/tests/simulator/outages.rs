//! Long periods without a quorum, at the production round duration.

use zkpot_simulator::{Action, FOREVER_MS, HostSet, Setup, Violation};

use crate::support::{Steps, TestResult, start_cluster};

const ROUND_MS: u64 = 600_000;
const HOUR_MS: u64 = 3_600_000;
const WEEK_MS: u64 = 7 * 24 * HOUR_MS;

/// Keeps f + 1 validators down for `outage_ms`, on links with a 100 ms round trip. The others run
/// for `observed_ms` of it and are paused for the rest, which spares the heartbeats. Returns the
/// time that the ledger then takes to become current.
fn measure_catch_up(
    validator_count: usize,
    outage_ms: u64,
    observed_ms: u64,
) -> Result<u64, Violation> {
    let setup =
        Setup { round_duration_ms: ROUND_MS, latency_ms: 45..=55, ..Setup::new(validator_count) };
    let mut cluster = start_cluster(setup)?;
    cluster.save_submission(0)?;
    cluster.stop_hosts(HostSet::of(0..=zkpot_ledger::get_fault_limit(validator_count)))?;
    cluster.run_for(observed_ms)?;
    cluster.apply_action(Action::Pause(HostSet::ALL, FOREVER_MS))?;
    cluster.run_for(outage_ms - observed_ms)?;
    assert!(cluster.read_record(validator_count - 1, 1).is_none());

    let start_ms = cluster.get_time_ms();
    cluster.stop_faults(HostSet::EMPTY)?;
    cluster.wait_until_reported(outage_ms / ROUND_MS)?;
    let duration_ms = cluster.get_time_ms() - start_ms;
    println!(
        "{validator_count} validators reported {} rounds in {duration_ms} ms",
        outage_ms / ROUND_MS
    );
    cluster.save_submission(1)?;
    Ok(duration_ms)
}

#[test]
fn six_hours_without_a_quorum_take_under_30_seconds_to_make_up() -> TestResult {
    assert!(measure_catch_up(4, 6 * HOUR_MS, 6 * HOUR_MS)? < 30_000);
    Ok(())
}

#[test]
fn a_week_without_a_quorum_takes_4_validators_under_600_seconds_to_make_up() -> TestResult {
    assert!(measure_catch_up(4, WEEK_MS, WEEK_MS)? < 600_000);
    Ok(())
}

#[test]
#[ignore = "takes about a minute"]
fn a_week_without_a_quorum_takes_31_validators_under_600_seconds_to_make_up() -> TestResult {
    assert!(measure_catch_up(31, WEEK_MS, HOUR_MS / 2)? < 600_000);
    Ok(())
}
