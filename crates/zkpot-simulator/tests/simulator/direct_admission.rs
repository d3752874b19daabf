//! The production client against the production validators.

use std::time::Duration;

use zkpot_api::ErrorCode;
use zkpot_client::SubmitOutcome;
use zkpot_client::admission::Route;
use zkpot_consensus::{IdSet, Message, RoundMessage};
use zkpot_ledger::claims::Manifest;
use zkpot_simulator::{
    Action, BankFault, Behavior, Counter, Crash, CrashTrigger, DiskFault, FOREVER_MS, HostSet,
    LinkRule, MessageKind, Setup, Submission, TransactionKind,
};

use crate::support::{
    ROUND_MS, Steps, TestResult, build_submission, get_refusal_code, select_host, sign_claim,
    start_cluster, start_healthy_cluster,
};

#[test]
fn ten_failed_or_lying_validators_cost_the_client_no_timeout() -> TestResult {
    let faulty = HostSet::of(0..10);
    let cases = [
        (None, Some(Action::Crash(faulty, Crash::from_downtime(FOREVER_MS)))),
        (None, Some(Action::Pause(faulty, FOREVER_MS))),
        (Some(Behavior::StallClients), None),
        (Some(Behavior::LieToClients), None),
    ];
    for (behavior, action) in cases {
        let setup = Setup {
            byzantine: faulty,
            behaviors: behavior.into_iter().collect(),
            ..Setup::new(31)
        };
        let mut cluster = start_healthy_cluster(setup)?;
        action.into_iter().try_for_each(|action| cluster.apply_action(action))?;
        for bank in 0..8 {
            let process = cluster.start_bank(build_submission(bank))?;
            let (outcome, latency_ms) = cluster.wait_for_outcome(process)?;
            assert!(matches!(outcome, SubmitOutcome::Saved(_)), "{outcome:?}");
            // Three round trips, a verification, and two writes that each wait for another.
            assert!(latency_ms <= 3 * 20 + 50 + 4 * 5, "the receipt took {latency_ms} ms");
        }
    }
    Ok(())
}

#[test]
fn a_bank_that_crashes_after_sending_to_21_validators_is_recorded() -> TestResult {
    let mut cluster = start_cluster(Setup::new(31))?;
    cluster.stop_hosts(HostSet::of(21..31))?;
    cluster.run_until(ROUND_MS - 40)?;
    let fault = BankFault::CrashAfterSending;
    cluster.start_bank(Submission { fault, ..build_submission(0) })?;
    assert_eq!(cluster.count_entries(1)?, 1);
    assert_eq!(cluster.get_coverage()[Counter::DirectAck], 0);
    Ok(())
}

#[test]
fn one_fast_clock_among_21_does_not_refuse_an_on_time_bank() -> TestResult {
    let mut cluster = start_cluster(Setup::new(31))?;
    cluster.stop_hosts(HostSet::of(21..31))?;
    cluster.apply_action(Action::SetClocks(select_host(0), 1_500))?;
    cluster.run_until(ROUND_MS - 1_000)?;
    let process = cluster.start_bank(build_submission(0))?;
    assert!(matches!(cluster.wait_for_outcome(process)?.0, SubmitOutcome::Saved(_)));
    assert_eq!(cluster.get_coverage()[Counter::RefusedLate], 1);
    Ok(())
}

#[test]
fn a_validator_that_refused_a_request_as_late_votes_for_a_slow_standby() -> TestResult {
    // On these links the request is all that validator 0 sees before the standby is forwarded.
    let mut cluster = start_cluster(Setup { old_wire_hosts: HostSet::ALL, ..Setup::new(4) })?;
    cluster.stop_hosts(select_host(3))?;
    cluster.apply_action(Action::SetClocks(select_host(0), 1_500))?;
    cluster.apply_action(Action::SlowVerifiers(HostSet::ALL, 1_900))?;
    cluster.run_until(ROUND_MS - 1_000)?;
    let fault = BankFault::CrashAfterSending;
    cluster.start_bank(Submission { fault, ..build_submission(0) })?;
    assert_eq!(cluster.count_entries(1)?, 1);
    Ok(())
}

#[test]
fn withheld_certificates_delay_the_record_by_round_trips_only() -> TestResult {
    let mut cluster = start_healthy_cluster(Setup::new(31))?;
    cluster.run_until(ROUND_MS - 150)?;
    for bank in 0..8 {
        let fault = BankFault::WithholdCertificate;
        cluster.start_bank(Submission { fault, ..build_submission(bank) })?;
    }
    cluster.run_until(ROUND_MS + 200)?;
    assert_eq!(cluster.read_record(0, 1).expect("round 1 is final").record.entries.len(), 8);
    assert_eq!(cluster.get_coverage()[Counter::CertificateWithheld], 8);
    Ok(())
}

#[test]
fn a_15_to_16_split_gives_a_receipt_before_it_is_detected_and_no_quorum_after() -> TestResult {
    let mut cluster = start_cluster(Setup::new(31))?;
    cluster.apply_action(Action::Isolate(HostSet::of(0..15), FOREVER_MS))?;
    let retry_timeout = Some(Duration::ZERO);
    let submission = Submission { retry_timeout, ..build_submission(0) };
    let early = cluster.start_bank(submission.clone())?;
    let reachable = HostSet::of(0..15);
    let minority = cluster.start_bank(Submission { bank: 1, reachable, ..submission.clone() })?;
    cluster.run_for(3_500)?;
    let after_detection = cluster.start_bank(Submission { bank: 2, ..submission })?;
    assert!(matches!(cluster.wait_for_outcome(early)?.0, SubmitOutcome::Saved(_)));
    for process in [minority, after_detection] {
        let (outcome, _) = cluster.wait_for_outcome(process)?;
        assert_eq!(get_refusal_code(&outcome), Some(ErrorCode::NoQuorum));
    }
    cluster.finish_without(HostSet::EMPTY)?;
    assert_eq!(cluster.count_entries(1)?, 1);
    Ok(())
}

#[test]
fn a_forwarder_that_certifies_and_restarts_does_not_make_the_bank_report_refused() -> TestResult {
    // The bank sees the restart in a poll or in a reset, depending on how its other probes end.
    for (seed, route) in (0..8).flat_map(|seed| [(seed, Route::Direct), (seed, Route::Standby)]) {
        let mut cluster = start_cluster(Setup { seed, ..Setup::new(4) })?;
        // The forwarder loses its certificate, and gets it back only after the bank's next requests.
        let trigger = CrashTrigger::AfterSend(MessageKind::Admission.into());
        let crash = Crash { trigger, disk_fault: DiskFault::Wipe, downtime_ms: 0 };
        cluster.apply_action(Action::Crash(select_host(0), crash))?;
        cluster.run_until(ROUND_MS - 2_000)?;
        let rule =
            LinkRule::cut_links(HostSet::ALL, select_host(0)).with_kinds(MessageKind::Recovery);
        cluster.apply_action(Action::DisturbLinks(rule, 15_000))?;
        let submission = Submission { reachable: select_host(0), route, ..build_submission(0) };
        let process = cluster.start_bank(submission)?;
        let (outcome, _) = cluster.wait_for_outcome(process)?;
        assert_eq!(get_refusal_code(&outcome), None);
        assert!(cluster.get_coverage()[Counter::RefusedRecovering] > 0);
        assert_eq!(cluster.count_entries(1)?, 1);
    }
    Ok(())
}

#[test]
fn a_peer_cannot_revive_a_standby_at_its_restarted_gateway() -> TestResult {
    let (byzantine, behaviors) = (select_host(3), Behavior::Replay.into());
    let mut replay_count = 0;
    for seed in 0..128 {
        let mut cluster = start_cluster(Setup { seed, byzantine, behaviors, ..Setup::new(4) })?;
        cluster.cut_links(HostSet::of(1..3), select_host(0), MessageKind::Vote)?;
        let (reachable, fault) = (select_host(0), BankFault::CrashAfterSending);
        cluster.start_bank(Submission { reachable, fault, ..build_submission(0) })?;
        cluster.run_for(1_200)?;
        cluster.apply_action(Action::Crash(select_host(0), Crash::from_downtime(0)))?;
        cluster.apply_action(Action::RepairLinks)?;
        assert_eq!(cluster.count_entries(1)?, 0);
        replay_count += cluster.get_coverage()[Counter::RequestReplayed];
    }
    assert!(replay_count > 0);
    Ok(())
}

#[test]
fn a_byzantine_forwarder_cannot_keep_the_only_on_time_standby_from_the_record() -> TestResult {
    let byzantine = select_host(0);
    let setup = Setup { byzantine, latency_ms: 10..=10, bank_latency_ms: 1..=1, ..Setup::new(4) };
    let mut cluster = start_cluster(setup)?;
    // Validators 2 and 3 refuse the request, and 0 obtains a certificate before 1 has a verdict.
    cluster.apply_action(Action::SetClocks(HostSet::of(2..4), 8))?;
    cluster.apply_action(Action::SlowVerifiers(select_host(1), 500))?;
    // The first proposal to arrive has the manifests of 2 and 3, and an empty one of 0.
    let manifest = Manifest { content_hash: IdSet::default().compute_hash() };
    let manifest = sign_claim(cluster.get_committee(1).expect("round 1 is open"), 0, manifest);
    for message in [RoundMessage::Manifest(manifest), RoundMessage::IdSet(IdSet::default())] {
        cluster.inject_message(0, HostSet::ALL, Message::Round(1, message));
        cluster.run_for(100)?;
    }
    cluster.cut_links(
        HostSet::of(0..2),
        HostSet::ALL,
        MessageKind::Manifest | MessageKind::Proposal,
    )?;
    cluster.cut_links(
        byzantine,
        HostSet::of(2..4),
        MessageKind::Admission | MessageKind::RoundData,
    )?;
    cluster.run_until(ROUND_MS - 5)?;
    cluster
        .start_bank(Submission { fault: BankFault::CrashAfterSending, ..build_submission(0) })?;
    assert_eq!(cluster.count_entries(1)?, 1);
    assert_eq!(cluster.get_coverage()[Counter::RefusedLate], 2);
    Ok(())
}

#[test]
fn standbys_that_lack_one_vote_do_not_hold_back_another_banks() -> TestResult {
    let (byzantine, behaviors) = (select_host(3), Behavior::Idle | Behavior::CloseEarly);
    let mut cluster = start_healthy_cluster(Setup { byzantine, behaviors, ..Setup::new(4) })?;
    cluster.run_until(ROUND_MS - 4_000)?;
    let fault = BankFault::CrashAfterSending;
    for bank in 1..8 {
        for score in 0..16 {
            let part = select_host(bank % 3);
            let reachable = if score < 8 { part } else { HostSet::of(0..3) - part };
            let kind = TransactionKind::Submission(score);
            cluster.start_bank(Submission { kind, reachable, fault, ..build_submission(bank) })?;
        }
    }
    // The slots that become free at the deadline are taken again before this verdict.
    cluster.run_until(ROUND_MS - 100)?;
    cluster.apply_action(Action::SlowVerifiers(HostSet::ALL, 800))?;
    cluster.start_bank(Submission { fault, ..build_submission(0) })?;
    assert_eq!(cluster.count_entries(1)?, 1);
    Ok(())
}

#[test]
fn both_routes_work_over_links_of_the_old_wire_version() -> TestResult {
    let mut cluster =
        start_healthy_cluster(Setup { old_wire_hosts: HostSet::ALL, ..Setup::new(7) })?;
    cluster.run_until(ROUND_MS - 400)?;
    for (bank, route) in [Route::Direct, Route::Standby].into_iter().enumerate() {
        cluster.start_bank(Submission { route, ..build_submission(bank) })?;
    }
    assert_eq!(cluster.count_entries(1)?, 2);
    assert_eq!(cluster.get_coverage()[Counter::BankSaved], 2);
    Ok(())
}
