//! Finality while each write takes a random time below `write_timeout` (rule F4).

use zkpot_ledger::get_fault_limit;
use zkpot_simulator::{Action, HostSet, Setup};

use crate::support::{Steps, TestResult, start_cluster};

const ROUND_MS: u64 = 120_000;
/// A report follows five writes, and each can wait for one that is in progress.
const MAX_WRITE_COUNT: u64 = 10;

#[test]
fn an_exact_quorum_with_slow_disks_reports_within_a_few_writes() -> TestResult {
    for (count, slow_count) in [(4, 1), (7, 1), (7, 5), (10, 3)] {
        for (max_delay_ms, seed) in [1_900, 5_000, 9_900].repeat(5).into_iter().zip(0..) {
            let mut cluster =
                start_cluster(Setup { seed, round_duration_ms: ROUND_MS, ..Setup::new(count) })?;
            let stopped = HostSet::of(count - get_fault_limit(count)..count);
            cluster.save_submission(0)?;
            cluster.stop_hosts(stopped)?;
            cluster.apply_action(Action::SlowDisks(HostSet::of(0..slow_count), max_delay_ms))?;
            assert_eq!(cluster.count_entries(1)?, 1);
            let delay_ms = cluster.get_time_ms() - ROUND_MS;
            assert!(
                delay_ms <= MAX_WRITE_COUNT * max_delay_ms,
                "seed {seed}: {delay_ms} ms with {slow_count} of {count} disks at {max_delay_ms} ms"
            );
        }
    }
    Ok(())
}
