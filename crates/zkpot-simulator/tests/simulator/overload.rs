//! Backlogs of proofs and of handshakes at the deadline.

use zkpot_api::ErrorCode;
use zkpot_client::SubmitOutcome;
use zkpot_client::admission::Route;
use zkpot_consensus::Response;
use zkpot_simulator::{
    Action, BankFault, Behavior, Cluster, HostSet, Setup, Submission, TransactionKind, Violation,
};

use crate::support::{
    Steps, TestResult, build_submission, get_refusal_code, select_host, start_healthy_cluster,
};

const ROUND_MS: u64 = 60_000;
const DRAIN_TIMEOUT_MS: u64 = 10_000;
const BANK_COUNT: usize = 100;

/// Returns a cluster half a second before the deadline. Its Byzantine validators close the round
/// and never vote, and `slow_hosts` need `backlog_ms` for one proof of each bank.
fn start_slow_cluster(slow_hosts: HostSet, backlog_ms: u64) -> Result<Cluster, Violation> {
    let mut cluster = start_healthy_cluster(Setup {
        round_duration_ms: ROUND_MS,
        bank_count: BANK_COUNT,
        byzantine: HostSet::of(5..7),
        behaviors: Behavior::Idle | Behavior::CloseEarly | Behavior::StallClients,
        ..Setup::new(7)
    })?;
    cluster.apply_action(Action::SlowVerifiers(slow_hosts, backlog_ms / BANK_COUNT as u64))?;
    cluster.run_until(ROUND_MS - 500)?;
    Ok(cluster)
}

#[test]
fn a_backlog_of_under_half_a_round_loses_nothing_on_any_route() -> TestResult {
    for slow_hosts in [select_host(0), HostSet::ALL] {
        for route in [Route::Direct, Route::Standby] {
            for fault in [BankFault::None, BankFault::CrashAfterSending] {
                let mut cluster = start_slow_cluster(slow_hosts, 28_000)?;
                for bank in 0..BANK_COUNT {
                    cluster.start_bank(Submission { route, fault, ..build_submission(bank) })?;
                }
                let entry_count = cluster.count_entries(1)?;
                assert_eq!(entry_count, BANK_COUNT, "{slow_hosts:?}, {route:?}, {fault:?}");
            }
        }
        let mut cluster = start_slow_cluster(slow_hosts, 28_000)?;
        (0..BANK_COUNT).try_for_each(|bank| cluster.send_submission(bank, 1).map(drop))?;
        assert_eq!(cluster.count_entries(1)?, BANK_COUNT, "{slow_hosts:?}, one gateway");
        let mut responses = cluster.get_requests().iter().map(|log| &log.response);
        assert!(responses.all(|response| matches!(response, Some((Response::Saved(_), _)))));
    }
    Ok(())
}

#[test]
fn a_queue_of_handshakes_across_the_deadline_loses_nothing_on_any_route() -> TestResult {
    for slow_hosts in [select_host(0), HostSet::of(0..3), HostSet::ALL] {
        for route in [Route::Direct, Route::Standby] {
            let mut cluster = start_slow_cluster(HostSet::EMPTY, 0)?;
            // The last handshake is answered after 7 s.
            cluster.apply_action(Action::SlowIntakes(slow_hosts, 70))?;
            for bank in 0..BANK_COUNT {
                cluster.start_bank(Submission { route, ..build_submission(bank) })?;
            }
            assert_eq!(cluster.count_entries(1)?, BANK_COUNT, "{slow_hosts:?}, {route:?}");
        }
    }
    Ok(())
}

#[test]
fn a_bank_keeps_a_handshake_that_outlasts_its_request_timeout() -> TestResult {
    let mut cluster = start_healthy_cluster(Setup { round_duration_ms: 300_000, ..Setup::new(4) })?;
    cluster.run_until(300_000 - 1_000)?;
    cluster.apply_action(Action::SlowIntakes(HostSet::ALL, 12_000))?;
    cluster.start_bank(build_submission(0))?;
    cluster.run_for(100)?;
    cluster.apply_action(Action::SlowIntakes(HostSet::ALL, 0))?;
    assert_eq!(cluster.count_entries(1)?, 1);
    Ok(())
}

#[test]
fn a_longer_backlog_ends_after_half_a_round_with_overloaded() -> TestResult {
    let mut cluster = start_slow_cluster(select_host(0), 60_000)?;
    (0..BANK_COUNT).try_for_each(|bank| cluster.start_bank(build_submission(bank)).map(drop))?;
    cluster.wait_until("the record", |cluster| cluster.read_record(1, 1).is_some())?;
    let time_ms = cluster.get_time_ms() - ROUND_MS;
    assert!((ROUND_MS / 2..ROUND_MS / 2 + 3_000).contains(&time_ms), "final after {time_ms} ms");
    let entry_count = cluster.count_entries(1)?;
    assert!((50..BANK_COUNT).contains(&entry_count), "{entry_count} entries");
    for process in 0..BANK_COUNT {
        let (outcome, _) = cluster.wait_for_outcome(process)?;
        let is_overloaded = get_refusal_code(&outcome) == Some(ErrorCode::Overloaded);
        assert!(is_overloaded || matches!(outcome, SubmitOutcome::Saved(_)), "{outcome:?}");
    }
    Ok(())
}

#[test]
fn demoted_proofs_neither_extend_the_round_nor_delay_a_first_submission() -> TestResult {
    let mut cluster = start_slow_cluster(HostSet::ALL, 50_000)?;
    for bank in 1..9 {
        for kind in (0..8).map(TransactionKind::Submission) {
            cluster.start_bank(Submission { kind, ..build_submission(bank) })?;
        }
    }
    cluster.run_for(100)?;
    let process = cluster.start_bank(build_submission(0))?;
    let (outcome, latency_ms) = cluster.wait_for_outcome(process)?;
    assert!(get_refusal_code(&outcome).is_none() && latency_ms < 9 * 500 + 100, "{latency_ms} ms");
    // The other 56 proofs would take 28 s.
    cluster.run_until(ROUND_MS + 9 * 500 + DRAIN_TIMEOUT_MS + 3_000)?;
    assert!(cluster.read_record(0, 1).is_some());
    Ok(())
}

#[test]
fn the_refused_proofs_of_a_final_round_do_not_delay_the_next_rounds_receipts() -> TestResult {
    let mut cluster = start_slow_cluster(HostSet::ALL, 60_000)?;
    (0..BANK_COUNT).try_for_each(|bank| cluster.start_bank(build_submission(bank)).map(drop))?;
    cluster.run_until(ROUND_MS * 3 / 2 + 5_000)?;
    let latency_ms = cluster.save_submission(0, 0)?;
    assert!(latency_ms < 3 * 600, "the receipt took {latency_ms} ms");
    Ok(())
}

#[test]
fn peers_wait_for_the_demoted_attempt_of_a_gateway_whose_clock_is_behind() -> TestResult {
    let mut cluster =
        start_healthy_cluster(Setup { round_duration_ms: ROUND_MS, ..Setup::new(4) })?;
    for score in 0..2 {
        cluster.send_transaction(0, 1, TransactionKind::Submission(score), 0)?;
    }
    cluster.apply_action(Action::SetClocks(select_host(0), -100))?;
    cluster.run_until(ROUND_MS - 500)?;
    cluster.apply_action(Action::SlowVerifiers(HostSet::ALL, 3_000))?;
    cluster.save_submission(0, 0).map(drop)
}

#[test]
fn peers_that_have_closed_wait_for_the_slow_verdict_of_the_only_holder() -> TestResult {
    let mut cluster =
        start_healthy_cluster(Setup { round_duration_ms: ROUND_MS, ..Setup::new(4) })?;
    cluster.apply_action(Action::SetClocks(select_host(0), -100))?;
    cluster.apply_action(Action::SlowVerifiers(select_host(0), 5_000))?;
    cluster.run_until(ROUND_MS - 500)?;
    let (reachable, fault) = (select_host(0), BankFault::CrashAfterSending);
    cluster.start_bank(Submission { reachable, fault, ..build_submission(0) })?;
    assert_eq!(cluster.count_entries(1)?, 1);
    Ok(())
}
