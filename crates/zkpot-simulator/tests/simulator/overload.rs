//! Backlogs of proofs and of handshakes at the deadline.

use zkpot_api::ErrorCode;
use zkpot_simulator::{
    Action, Behavior, Cluster, HostSet, Setup, Submission, TransactionKind, Transport, Violation,
};
use zkpot_submission::SubmitOutcome;

use crate::support::{
    Steps, TRANSPORTS, TestResult, build_submission, get_refusal_code, select_host, start_cluster,
    start_healthy_cluster,
};

const ROUND_MS: u64 = 60_000;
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
fn a_backlog_of_under_half_a_round_loses_nothing_on_any_transport() -> TestResult {
    for slow_hosts in [select_host(0), HostSet::ALL] {
        for transport in TRANSPORTS {
            let mut cluster = start_slow_cluster(slow_hosts, 28_000)?;
            for bank in 0..BANK_COUNT {
                cluster.start_bank(Submission { transport, ..build_submission(bank) })?;
            }
            assert_eq!(cluster.count_entries(1)?, BANK_COUNT, "{slow_hosts:?}, {transport:?}");
            (0..BANK_COUNT).try_for_each(|process| cluster.expect_receipt(process).map(drop))?;
        }
    }
    Ok(())
}

#[test]
fn a_bank_repeats_an_on_time_request_that_is_refused_as_overloaded_after_the_deadline() -> TestResult
{
    let mut cluster = start_slow_cluster(HostSet::ALL, 3_000 * BANK_COUNT as u64)?;
    let submission = Submission { transport: Transport::Http, ..build_submission(0) };
    cluster.start_bank(submission.clone())?;
    cluster.run_until(ROUND_MS + 500)?;
    // These displace the first request, which still waits for the verdict.
    for _ in 0..4 {
        cluster.start_bank(submission.clone())?;
    }
    assert_eq!(cluster.count_entries(1)?, 1);
    cluster.expect_receipt(0).map(drop)
}

#[test]
fn a_queue_of_handshakes_across_the_deadline_loses_nothing_on_any_transport() -> TestResult {
    for slow_hosts in [select_host(0), HostSet::of(0..3), HostSet::ALL] {
        for transport in TRANSPORTS {
            let mut cluster = start_slow_cluster(HostSet::EMPTY, 0)?;
            // The last handshake is answered after 7 s.
            cluster.apply_action(Action::SlowApis(slow_hosts, 70))?;
            for bank in 0..BANK_COUNT {
                cluster.start_bank(Submission { transport, ..build_submission(bank) })?;
            }
            assert_eq!(cluster.count_entries(1)?, BANK_COUNT, "{slow_hosts:?}, {transport:?}");
        }
    }
    Ok(())
}

#[test]
fn a_bank_keeps_a_handshake_that_outlasts_its_request_timeout() -> TestResult {
    let mut cluster = start_healthy_cluster(Setup { round_duration_ms: 300_000, ..Setup::new(4) })?;
    cluster.run_until(300_000 - 1_000)?;
    cluster.apply_action(Action::SlowApis(HostSet::ALL, 12_000))?;
    cluster.start_bank(Submission { transport: Transport::NewStream, ..build_submission(0) })?;
    cluster.run_for(100)?;
    cluster.apply_action(Action::SlowApis(HostSet::ALL, 0))?;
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
fn demoted_proofs_neither_extend_the_settlement_interval_nor_delay_a_first_submission() -> TestResult
{
    let mut cluster = start_slow_cluster(HostSet::ALL, 50_000)?;
    for bank in 1..17 {
        for kind in (0..8).map(TransactionKind::Submission) {
            cluster.start_bank(Submission { kind, ..build_submission(bank) })?;
        }
    }
    cluster.run_for(100)?;
    let process = cluster.start_bank(build_submission(0))?;
    let (outcome, latency_ms) = cluster.wait_for_outcome(process)?;
    assert!(get_refusal_code(&outcome).is_none() && latency_ms < 17 * 500 + 100, "{latency_ms} ms");
    // The other 112 proofs would take 56 s.
    cluster.run_until(ROUND_MS + ROUND_MS / 2 + 3_000)?;
    assert!(cluster.read_record(0, 1).is_some());
    Ok(())
}

#[test]
fn the_refused_proofs_of_a_final_round_do_not_delay_the_next_rounds_receipts() -> TestResult {
    let mut cluster = start_slow_cluster(HostSet::ALL, 60_000)?;
    (0..BANK_COUNT).try_for_each(|bank| cluster.start_bank(build_submission(bank)).map(drop))?;
    cluster.run_until(ROUND_MS * 3 / 2 + 5_000)?;
    let latency_ms = cluster.save_submission(0)?;
    assert!(latency_ms < 3 * 600, "the receipt took {latency_ms} ms");
    Ok(())
}

#[test]
fn peers_wait_for_the_demoted_proof_at_a_validator_whose_clock_is_behind() -> TestResult {
    let mut cluster =
        start_healthy_cluster(Setup { round_duration_ms: ROUND_MS, ..Setup::new(4) })?;
    for score in 0..2 {
        cluster.send_transaction(0, 1, TransactionKind::Submission(score))?;
    }
    cluster.apply_action(Action::SetClocks(select_host(0), -100))?;
    cluster.run_until(ROUND_MS - 500)?;
    cluster.apply_action(Action::SlowVerifiers(HostSet::ALL, 3_000))?;
    cluster.save_submission(0).map(drop)
}

#[test]
fn validators_that_have_voted_wait_for_a_verdict_that_outlasts_their_votes() -> TestResult {
    let mut cluster = start_slow_cluster(HostSet::EMPTY, 0)?;
    cluster.apply_action(Action::SlowVerifiers(select_host(0), 9_000))?;
    let process =
        cluster.start_bank(Submission { reachable: HostSet::of(0..5), ..build_submission(0) })?;
    cluster.expect_receipt(process).map(drop)
}

#[test]
fn a_bank_renews_its_votes_while_it_waits_for_a_validator_that_the_others_suspect() -> TestResult {
    let mut cluster = start_cluster(Setup { round_duration_ms: ROUND_MS, ..Setup::new(4) })?;
    cluster.apply_action(Action::SlowVerifiers(select_host(0), 9_000))?;
    cluster.run_until(ROUND_MS - 500)?;
    let process =
        cluster.start_bank(Submission { reachable: HostSet::of(0..3), ..build_submission(0) })?;
    cluster.apply_action(Action::Isolate(select_host(0), 20_000))?;
    cluster.expect_receipt(process).map(drop)
}

#[test]
fn the_slowest_validator_of_an_exact_quorum_does_not_delay_the_receipts_of_a_burst() -> TestResult {
    let setup = Setup { round_duration_ms: ROUND_MS, bank_count: BANK_COUNT, ..Setup::new(7) };
    let mut cluster = start_cluster(setup)?;
    cluster.stop_hosts(HostSet::of(5..7))?;
    cluster.save_submission(0)?;
    cluster.apply_action(Action::SlowVerifiers(HostSet::ALL, 20))?;
    cluster.apply_action(Action::SlowVerifiers(select_host(0), 200))?;
    cluster.run_until(ROUND_MS - 500)?;
    (1..BANK_COUNT).try_for_each(|bank| cluster.send_submission(bank).map(drop))?;
    for process in 1..BANK_COUNT {
        // A fast validator needs 2 s for all proofs, and the slow one 20 s.
        let latency_ms = cluster.expect_receipt(process)?;
        assert!(latency_ms < 2_100, "the receipt took {latency_ms} ms");
    }
    assert_eq!(cluster.count_entries(1)?, BANK_COUNT);
    Ok(())
}

/// `invalid_proof` needs the verdicts of f + 1 validators (rule B4), which the other two give.
#[test]
fn a_starved_verifier_of_an_exact_quorum_hides_no_invalid_proof() -> TestResult {
    let mut cluster = start_cluster(Setup::new(4))?;
    cluster.stop_hosts(select_host(3))?;
    cluster.apply_action(Action::SlowVerifiers(select_host(0), 60_000))?;
    (0..8).try_for_each(|bank| {
        let process = cluster.send_transaction(bank, 1, TransactionKind::InflatedScore)?;
        cluster.expect_refusal(process, ErrorCode::InvalidProof)
    })
}
