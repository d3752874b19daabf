//! Receipts and refusals: the production client against the production validators.

use std::time::Duration;

use enumset::EnumSet;
use zkpot_api::ErrorCode;
use zkpot_ledger::Outcome;
use zkpot_simulator::{
    Action, BankFault, Behavior, Counter, Crash, FOREVER_MS, HostSet, MessageKind, Setup,
    Submission, TransactionKind, Transport,
};

use crate::support::{
    ROUND_MS, Steps, TRANSPORTS, TestResult, build_submission, get_refusal_code, select_host,
    start_cluster, start_healthy_cluster,
};

/// Two round trips of 20 ms, a verification of 50 ms, and two writes that each wait for another.
const MAX_RECEIPT_LATENCY_MS: u64 = 2 * 20 + 50 + 4 * 5;

#[test]
fn the_deadline_separates_saved_from_late_by_one_millisecond() -> TestResult {
    for transport in TRANSPORTS {
        let mut cluster = start_cluster(Setup { bank_latency_ms: 5..=5, ..Setup::new(4) })?;
        let submission = Submission { transport, upload_delay_ms: 300, ..build_submission(0) };
        cluster.run_until(ROUND_MS - 6)?;
        let on_time = cluster.start_bank(submission.clone())?;
        cluster.run_for(1)?;
        let late = cluster.start_bank(Submission { bank: 1, ..submission })?;
        cluster.expect_receipt(on_time)?;
        cluster.expect_refusal(late, ErrorCode::Late)?;
        assert_eq!(cluster.count_entries(1)?, 1);
    }
    Ok(())
}

#[test]
fn ten_byzantine_validators_cannot_record_a_refused_submission() -> TestResult {
    let byzantine = HostSet::of(21..31);
    let behaviors = Behavior::Replay | Behavior::AnswerLate | Behavior::Equivocate;
    let mut cluster = start_cluster(Setup { byzantine, behaviors, ..Setup::new(31) })?;
    // Each bank reaches all of them, which pass its request on to the correct validators.
    for (bank, correct_count) in [0, 1, 10].into_iter().enumerate() {
        let reachable = byzantine | HostSet::of(0..correct_count);
        cluster.start_bank(Submission { reachable, ..build_submission(bank) })?;
    }
    assert_eq!(cluster.count_entries(1)?, 0);
    (0..3).try_for_each(|process| cluster.wait_for_outcome(process).map(drop))?;
    let coverage = cluster.get_coverage();
    assert_eq!(coverage[Counter::BankRefused], 3);
    assert!(coverage[Counter::RefusedWrongValidator] > 0);
    Ok(())
}

#[test]
fn ten_byzantine_validators_and_its_bank_cannot_record_a_late_or_invalid_transaction() -> TestResult
{
    let kinds = [
        TransactionKind::InflatedScore,
        TransactionKind::CopiedProof,
        TransactionKind::ReplayedProof,
        TransactionKind::UnknownBank,
        TransactionKind::InvalidSignature,
        TransactionKind::UnapprovedChange(Vec::new()),
    ];
    let (byzantine, behaviors) = (HostSet::of(21..31), Behavior::SkipChecks | Behavior::Replay);
    let mut setup = Setup { byzantine, behaviors, ..Setup::new(31) };
    setup.parameters.verdict_timeout = std::time::Duration::ZERO;
    let (mut cluster, fault) = (start_cluster(setup)?, BankFault::Collude);
    cluster.save_submission(7)?;
    for (bank, kind) in kinds.into_iter().enumerate() {
        cluster.start_bank(Submission { kind, fault, ..build_submission(bank) })?;
    }
    // Nobody seals, so only the clocks can refuse the late submissions.
    cluster.cut_links(HostSet::ALL, HostSet::ALL, MessageKind::Closed)?;
    for (score, lateness_ms) in (0..).zip([0, 1_900, 4_000]) {
        cluster.run_until(ROUND_MS + lateness_ms)?;
        for (bank, fault) in [fault, BankFault::None].into_iter().enumerate() {
            let kind = TransactionKind::Submission(score);
            cluster.start_bank(Submission { kind, fault, ..build_submission(bank) })?;
        }
    }
    cluster.run_for(500)?;
    cluster.finish_without(HostSet::EMPTY)?;
    assert_eq!(cluster.count_entries(1)?, 1);
    let coverage = cluster.get_coverage();
    assert!(
        coverage[Counter::InvalidProofGotVote] >= 3 * 21
            && coverage[Counter::FalseWitnessesSent] > 0
    );
    Ok(())
}

#[test]
fn a_request_whose_connection_is_reset_is_sent_again() -> TestResult {
    let mut cluster = start_cluster(Setup { round_duration_ms: 600_000, ..Setup::new(4) })?;
    cluster.apply_action(Action::DisturbBankLinks(HostSet::of(0..2)))?;
    (0..8).try_for_each(|bank| cluster.save_submission(bank).map(drop))?;
    assert!(cluster.get_coverage()[Counter::BankConnectionReset] > 8);
    Ok(())
}

#[test]
fn two_submissions_split_15_to_16_lock_nobody_out_and_earn_one_reward() -> TestResult {
    let mut cluster = start_cluster(Setup::new(31))?;
    let (left, right) = (HostSet::of(0..15), HostSet::of(15..31));
    cluster.apply_action(Action::Isolate(left, FOREVER_MS))?;
    for (score, reachable) in [(60, left), (70, right)] {
        let kind = TransactionKind::Submission(score);
        cluster.start_bank(Submission { kind, reachable, ..build_submission(0) })?;
    }
    cluster.run_for(3_500)?;
    cluster.apply_action(Action::RepairLinks)?;
    cluster.run_for(1_000)?;
    assert_eq!(cluster.get_coverage()[Counter::Ack], 0);
    for score in [60, 70, 70] {
        let process = cluster.send_transaction(0, 1, TransactionKind::Submission(score))?;
        cluster.expect_receipt(process)?;
    }
    cluster.wait_until_reported(1)?;
    let record = &cluster.read_record(0, 1).expect("round 1 is final").record;
    let is_paid = |outcome| matches!(outcome, Outcome::Scored { reward: 1.., .. });
    assert_eq!(record.entries.len(), 2);
    assert_eq!(record.entries.iter().filter(|entry| is_paid(entry.outcome)).count(), 1);
    Ok(())
}

#[test]
fn a_15_to_16_split_gives_a_receipt_before_it_is_detected_and_no_quorum_after() -> TestResult {
    let mut cluster = start_cluster(Setup::new(31))?;
    cluster.apply_action(Action::Isolate(HostSet::of(0..15), FOREVER_MS))?;
    let submission = Submission { retry_timeout: Some(Duration::ZERO), ..build_submission(0) };
    let early = cluster.start_bank(submission.clone())?;
    let reachable = HostSet::of(0..15);
    let minority = cluster.start_bank(Submission { bank: 1, reachable, ..submission.clone() })?;
    cluster.run_for(3_500)?;
    let after_detection = cluster.start_bank(Submission { bank: 2, ..submission })?;
    cluster.expect_receipt(early)?;
    for process in [minority, after_detection] {
        cluster.expect_refusal(process, ErrorCode::NoQuorum)?;
    }
    cluster.finish_without(HostSet::EMPTY)?;
    assert_eq!(cluster.count_entries(1)?, 1);
    Ok(())
}

#[test]
fn a_bank_that_reaches_no_quorum_discloses_no_vote_and_so_gets_a_refusal() -> TestResult {
    let mut cluster = start_cluster(Setup::new(7))?;
    cluster.apply_action(Action::SetClocks(select_host(0), 1_000))?;
    cluster.run_until(ROUND_MS - 500)?;
    cluster.stop_hosts(HostSet::of(4..7))?;
    let process = cluster.start_bank(build_submission(0))?;
    let (outcome, _) = cluster.wait_for_outcome(process)?;
    assert!(get_refusal_code(&outcome).is_some(), "{outcome:?}");
    let counts = [Counter::VerifiedVote, Counter::RefusedLate].map(|c| cluster.get_coverage()[c]);
    assert_eq!(counts, [3, 1]);
    Ok(())
}

#[test]
fn ten_peers_that_never_read_do_not_delay_a_receipt() -> TestResult {
    let mut cluster = start_cluster(Setup::new(31))?;
    cluster.cut_links(HostSet::ALL, HostSet::of(21..31), EnumSet::all())?;
    for bank in 0..8 {
        assert!(cluster.save_submission(bank)? <= MAX_RECEIPT_LATENCY_MS);
    }
    Ok(())
}

#[test]
fn no_single_failure_delays_a_receipt() -> TestResult {
    let mut cluster = start_cluster(Setup { round_duration_ms: 60_000, ..Setup::new(7) })?;
    for host in 0..7 {
        cluster.apply_action(Action::Pause(select_host(host), 1_500))?;
        assert!(cluster.save_submission(host)? <= MAX_RECEIPT_LATENCY_MS);
        cluster.run_for(2_000)?;
    }
    Ok(())
}

#[test]
fn ten_failed_or_lying_validators_cost_the_client_no_timeout() -> TestResult {
    let faulty = HostSet::of(0..10);
    let cases = [
        (None, Some(Action::Crash(faulty, Crash::from_downtime(FOREVER_MS)))),
        (None, Some(Action::Pause(faulty, FOREVER_MS))),
        (Some(Behavior::StallClients), None),
        (Some(Behavior::LieToClients), None),
        (Some(Behavior::WithholdVerdicts), None),
        (Some(Behavior::AnswerLate), None),
    ];
    for (behavior, action) in cases {
        let behaviors = behavior.into_iter().collect();
        let mut cluster =
            start_healthy_cluster(Setup { byzantine: faulty, behaviors, ..Setup::new(31) })?;
        action.into_iter().try_for_each(|action| cluster.apply_action(action))?;
        for bank in 0..8 {
            let latency_ms = cluster.save_submission(bank)?;
            assert!(latency_ms <= MAX_RECEIPT_LATENCY_MS, "the receipt took {latency_ms} ms");
        }
    }
    Ok(())
}

#[test]
fn twenty_connected_validators_refuse_within_seconds_and_record_nothing() -> TestResult {
    let mut cluster = start_cluster(Setup::new(31))?;
    cluster.apply_action(Action::Isolate(HostSet::of(20..31), FOREVER_MS))?;
    cluster.run_for(3_300)?;
    for (bank, reachable) in [0..20, 20..31].map(HostSet::of).into_iter().enumerate() {
        let (retry_timeout, transport) = (Some(Duration::ZERO), Transport::NewStream);
        let process = cluster.start_bank(Submission {
            reachable,
            retry_timeout,
            transport,
            ..build_submission(bank)
        })?;
        cluster.run_for(100)?;
        assert_eq!(cluster.get_coverage()[Counter::RefusedNoQuorum], [20, 31][process]);
    }
    (0..2)
        .try_for_each(|process| cluster.expect_refusal(process, ErrorCode::NoQuorum).map(drop))?;
    cluster.finish_without(HostSet::EMPTY)?;
    assert_eq!(cluster.count_entries(1)?, 0);
    Ok(())
}

#[test]
fn a_bank_that_crashes_after_sending_is_saved_only_if_it_restarts_within_5_seconds() -> TestResult {
    // The first process crashes at the deadline.
    for (restart_delay_ms, expected_count) in [(Some(4_500), 1), (Some(5_500), 0), (None, 0)] {
        let mut cluster = start_cluster(Setup { round_duration_ms: 20_000, ..Setup::new(31) })?;
        cluster.apply_action(Action::Pause(HostSet::of(21..31), FOREVER_MS))?;
        cluster.run_until(20_000 - 40)?;
        let fault = BankFault::CrashAfterSending;
        cluster.start_bank(Submission { fault, restart_delay_ms, ..build_submission(0) })?;
        cluster.run_for(6_000)?;
        assert_eq!(cluster.count_entries(1)?, expected_count, "{restart_delay_ms:?}");
        assert_eq!(cluster.get_coverage()[Counter::BankSaved], expected_count as u64);
    }
    Ok(())
}

#[test]
fn one_fast_clock_among_21_does_not_refuse_an_on_time_bank() -> TestResult {
    let mut cluster = start_cluster(Setup::new(31))?;
    cluster.stop_hosts(HostSet::of(21..31))?;
    cluster.apply_action(Action::SetClocks(select_host(0), 1_500))?;
    cluster.run_until(ROUND_MS - 1_000)?;
    cluster.save_submission(0)?;
    assert_eq!(cluster.get_coverage()[Counter::RefusedLate], 1);
    Ok(())
}

#[test]
fn a_validator_that_refused_a_request_as_late_accepts_witnesses_after_the_clock_skew() -> TestResult
{
    let mut cluster = start_cluster(Setup::new(4))?;
    cluster.stop_hosts(select_host(3))?;
    cluster.apply_action(Action::SetClocks(select_host(0), 1_500))?;
    cluster.apply_action(Action::SlowVerifiers(HostSet::ALL, 1_900))?;
    cluster.run_until(ROUND_MS - 1_000)?;
    cluster.save_submission(0).map(drop)
}

#[test]
fn submissions_that_lack_one_vote_do_not_hold_back_another_banks() -> TestResult {
    let (byzantine, behaviors) = (select_host(3), Behavior::Idle | Behavior::CloseEarly);
    let mut cluster = start_healthy_cluster(Setup { byzantine, behaviors, ..Setup::new(4) })?;
    cluster.run_until(ROUND_MS - 4_000)?;
    for bank in 1..8 {
        for score in 0..16 {
            let part = select_host(bank % 3);
            let reachable = if score < 8 { part } else { HostSet::of(0..3) - part };
            let kind = TransactionKind::Submission(score);
            cluster.start_bank(Submission { kind, reachable, ..build_submission(bank) })?;
        }
    }
    cluster.run_until(ROUND_MS - 100)?;
    cluster.apply_action(Action::SlowVerifiers(HostSet::ALL, 800))?;
    cluster.save_submission(0)?;
    assert_eq!(cluster.count_entries(1)?, 1);
    Ok(())
}

#[test]
fn a_bank_has_half_as_many_costly_submissions_only_under_rules_4() -> TestResult {
    for (genesis_rules_version, expected) in [(3, 6), (4, 4)] {
        let mut cluster = start_healthy_cluster(Setup { genesis_rules_version, ..Setup::new(4) })?;
        for index in 0..6 {
            cluster.run_until(ROUND_MS - 1_400 + 200 * u64::from(index))?;
            let kind = TransactionKind::CostlySubmission(20 + index);
            cluster.start_bank(Submission { kind, ..build_submission(0) })?;
        }
        assert_eq!(cluster.count_entries(1)?, expected);
    }
    Ok(())
}

#[test]
fn every_transport_works_under_rules_2() -> TestResult {
    let setup = Setup { genesis_rules_version: 2, ..Setup::new(7) };
    let mut cluster = start_healthy_cluster(setup)?;
    cluster.run_until(ROUND_MS - 400)?;
    for (bank, transport) in TRANSPORTS.into_iter().enumerate() {
        cluster.start_bank(Submission { transport, ..build_submission(bank) })?;
    }
    assert_eq!(cluster.count_entries(1)?, 3);
    assert_eq!(cluster.get_coverage()[Counter::BankSaved], 3);
    Ok(())
}

#[test]
fn ten_clocks_that_are_an_hour_off_neither_close_nor_reopen_a_round() -> TestResult {
    const HOUR_MS: i64 = 3_600_000;
    let mut cluster = start_cluster(Setup::new(31))?;
    let cases = [(0..10, HOUR_MS), (0..10, -HOUR_MS), (0..5, HOUR_MS)];
    for (bank, (hosts, offset_ms)) in cases.into_iter().enumerate() {
        cluster.apply_action(Action::SetClocks(HostSet::of(hosts), offset_ms))?;
        cluster.run_for(1_000)?;
        cluster.save_submission(bank)?;
    }
    cluster.wait_until_reported(1)?;
    cluster.apply_action(Action::SetClocks(select_host(9), -(ROUND_MS as i64)))?;
    let late = cluster.start_bank(build_submission(3))?;
    cluster.expect_refusal(late, ErrorCode::Late)?;
    cluster.finish_without(HostSet::EMPTY)?;
    assert_eq!(cluster.count_entries(1)?, 3);
    Ok(())
}
