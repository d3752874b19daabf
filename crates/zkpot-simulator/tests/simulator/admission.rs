//! Receipts and refusals.

use enumset::EnumSet;
use zkpot_consensus::{Message, Refusal, Response, RoundMessage};
use zkpot_ledger::Outcome;
use zkpot_simulator::{
    Action, Behavior, Crash, FOREVER_MS, HostSet, LinkRule, MessageKind, Setup, TransactionKind,
};

use crate::support::{ROUND_MS, Steps, TestResult, select_host, start_cluster};

/// Two round trips of 20 ms, a verification of 50 ms, and two writes that each wait for another.
const MAX_RECEIPT_LATENCY_MS: u64 = 2 * 20 + 50 + 4 * 5;

#[test]
fn the_deadline_separates_saved_from_late_by_one_millisecond() -> TestResult {
    let mut cluster = start_cluster(Setup::new(4))?;
    cluster.run_until(ROUND_MS - 1)?;
    let on_time = cluster.send_transaction(0, 1, TransactionKind::Submission(1), 0)?;
    cluster.run_until(ROUND_MS)?;
    let late = cluster.send_transaction(1, 1, TransactionKind::Submission(1), 1)?;
    assert!(matches!(cluster.wait_for_response(on_time)?.0, Response::Saved(_)));
    assert!(matches!(cluster.wait_for_response(late)?.0, Response::Refused(Refusal::Late { .. })));
    cluster.finish_without(HostSet::EMPTY)
}

#[test]
fn a_restarted_gateway_does_not_complete_an_attempt_that_it_refused() -> TestResult {
    let mut cluster = start_cluster(Setup::new(4))?;
    cluster.apply_action(Action::Isolate(select_host(0), 4_000))?;
    let request = cluster.send_submission(0, 0)?;
    assert!(matches!(cluster.wait_for_response(request)?.0, Response::Refused(_)));
    cluster.apply_action(Action::Crash(select_host(0), Crash::from_downtime(0)))?;
    cluster.run_until(7_000)?;
    let log = cluster.get_requests()[request].clone();
    cluster.replay_attempt(log.attempt, log.transaction);
    cluster.finish_without(HostSet::EMPTY)?;
    assert!(!cluster.is_recorded(1, request));
    Ok(())
}

#[test]
fn a_byzantine_validator_gets_no_vote_for_another_gateways_attempt() -> TestResult {
    let byzantine = select_host(3);
    for seed in 0..8 {
        let behaviors = Behavior::Replay.into();
        let mut cluster = start_cluster(Setup { seed, byzantine, behaviors, ..Setup::new(4) })?;
        cluster.cut_links(HostSet::ALL, select_host(0), MessageKind::Vote)?;
        cluster.cut_links(HostSet::ALL, select_host(0), MessageKind::Admission)?;
        let request = cluster.send_submission(0, 0)?;
        let log = cluster.get_requests()[request].clone();
        let attempt = RoundMessage::Attempt(log.attempt, log.transaction);
        cluster.inject_message(3, HostSet::ALL, Message::Round(1, attempt));
        cluster.wait_until_reported(1)?;
        assert!(!cluster.is_recorded(1, request));
    }
    Ok(())
}

#[test]
fn a_byzantine_gateway_cannot_admit_a_late_or_invalid_transaction() -> TestResult {
    let kinds = [
        TransactionKind::InflatedScore,
        TransactionKind::CopiedProof,
        TransactionKind::ReplayedProof,
        TransactionKind::UnknownBank,
        TransactionKind::InvalidSignature,
        TransactionKind::UnapprovedChange(Vec::new()),
    ];
    let (byzantine, behaviors) = (HostSet::of(21..31), Behavior::SkipChecks.into());
    let mut cluster = start_cluster(Setup { byzantine, behaviors, ..Setup::new(31) })?;
    for (bank, kind) in kinds.into_iter().enumerate() {
        cluster.send_transaction(bank, 1, kind, 21 + bank)?;
    }
    // Nobody seals, so only the clocks can refuse the late submissions.
    cluster.cut_links(HostSet::ALL, HostSet::ALL, MessageKind::Closed)?;
    cluster.run_until(ROUND_MS + 4_001)?;
    for bank in 0..8 {
        cluster.send_transaction(bank, 1, TransactionKind::Submission(1), 21 + bank)?;
    }
    cluster.run_for(500)?;
    cluster.finish_without(HostSet::EMPTY)?;
    assert_eq!(cluster.read_record(0, 1).expect("round 1 is final").record.entries, []);
    Ok(())
}

#[test]
fn an_attempt_lost_on_a_link_is_resent_after_the_reconnect() -> TestResult {
    let mut cluster = start_cluster(Setup::new(4))?;
    cluster.stop_hosts(select_host(3))?;
    let rule = LinkRule::cut_links(select_host(0), select_host(1)).with_kinds(MessageKind::Attempt);
    cluster.apply_action(Action::DisturbLinks(rule, 100))?;
    assert!(cluster.save_submission(0, 0)? < 500);
    Ok(())
}

#[test]
fn two_submissions_split_15_to_16_lock_nobody_out_and_earn_one_reward() -> TestResult {
    let mut cluster = start_cluster(Setup::new(31))?;
    let (left, right) = (HostSet::of(0..15), HostSet::of(15..31));
    cluster.apply_action(Action::Isolate(left, FOREVER_MS))?;
    let first = cluster.send_transaction(0, 1, TransactionKind::Submission(60), 0)?;
    let second = cluster.send_transaction(0, 1, TransactionKind::Submission(70), 15)?;
    for request in [first, second] {
        let (response, _) = cluster.wait_for_response(request)?;
        assert!(matches!(response, Response::Refused(Refusal::NoQuorum { .. })), "{response:?}");
    }
    cluster.apply_action(Action::RepairLinks)?;
    cluster.run_for(1_000)?;
    for (score, gateway) in [60, 70, 70].into_iter().zip(right.iter()) {
        let request =
            cluster.send_transaction(0, 1, TransactionKind::Submission(score), gateway)?;
        assert!(matches!(cluster.wait_for_response(request)?.0, Response::Saved(_)));
    }
    cluster.wait_until_reported(1)?;
    let record = &cluster.read_record(0, 1).expect("round 1 is final").record;
    let is_paid = |outcome| matches!(outcome, Outcome::Scored { reward: 1.., .. });
    assert_eq!(record.entries.len(), 2);
    assert_eq!(record.entries.iter().filter(|entry| is_paid(entry.outcome)).count(), 1);
    Ok(())
}

#[test]
fn ten_peers_that_never_read_do_not_delay_a_receipt() -> TestResult {
    let mut cluster = start_cluster(Setup::new(31))?;
    cluster.cut_links(HostSet::ALL, HostSet::of(21..31), EnumSet::all())?;
    for bank in 0..8 {
        assert!(cluster.save_submission(bank, bank)? <= MAX_RECEIPT_LATENCY_MS);
    }
    Ok(())
}

#[test]
fn no_single_failure_delays_a_receipt() -> TestResult {
    let mut cluster = start_cluster(Setup { round_duration_ms: 60_000, ..Setup::new(7) })?;
    for host in 0..7 {
        cluster.apply_action(Action::Pause(select_host(host), 1_500))?;
        assert!(cluster.save_submission(host, (host + 1) % 7)? <= MAX_RECEIPT_LATENCY_MS);
        cluster.run_for(2_000)?;
    }
    Ok(())
}

#[test]
fn twenty_reachable_validators_refuse_within_seconds_and_record_nothing() -> TestResult {
    let mut cluster = start_cluster(Setup::new(31))?;
    cluster.apply_action(Action::Isolate(HostSet::of(20..31), FOREVER_MS))?;
    let requests = [cluster.send_submission(0, 0)?, cluster.send_submission(1, 30)?];
    for request in requests {
        let (response, latency_ms) = cluster.wait_for_response(request)?;
        assert!(matches!(response, Response::Refused(Refusal::NoQuorum { .. })), "{response:?}");
        assert!(latency_ms < 3_500, "the refusal took {latency_ms} ms");
    }
    cluster.finish_without(HostSet::EMPTY)?;
    assert!(requests.iter().all(|&request| !cluster.is_recorded(0, request)));
    Ok(())
}

#[test]
fn ten_clocks_that_are_an_hour_off_neither_close_nor_reopen_a_round() -> TestResult {
    const HOUR_MS: i64 = 3_600_000;
    let mut cluster = start_cluster(Setup::new(31))?;
    for (hosts, offset_ms) in [(0..10, HOUR_MS), (0..10, -HOUR_MS), (0..5, HOUR_MS)] {
        cluster.apply_action(Action::SetClocks(HostSet::of(hosts), offset_ms))?;
        cluster.run_for(1_000)?;
        cluster.save_submission(0, 30)?;
    }
    cluster.wait_until_reported(1)?;
    cluster.apply_action(Action::SetClocks(select_host(9), -(ROUND_MS as i64) / 2))?;
    let late = cluster.send_transaction(1, 1, TransactionKind::Submission(1), 9)?;
    assert!(matches!(cluster.wait_for_response(late)?.0, Response::Refused(Refusal::Late { .. })));
    cluster.finish_without(HostSet::EMPTY)?;
    assert!(!cluster.is_recorded(9, late));

    Ok(())
}
