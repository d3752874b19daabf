//! Relayed proofs beside lying, slow and failing validators, and faulty encodings (rules A10 and B7).

use zkpot_simulator::{
    Action, Behavior, Counter, Crash, Encoding, HostSet, LinkFault, LinkRule, MessageKind, Setup,
    Submission, Violation,
};

use crate::support::{
    Steps, TRANSPORTS, TestResult, build_submission, select_host, start_cluster,
    start_healthy_cluster,
};

const ROUND_MS: u64 = 120_000;

fn build_relayed_submission(bank: usize) -> Submission {
    Submission { relay: Some(Encoding::Correct), ..build_submission(bank) }
}

/// Returns seven validators with the shortest submitter timeout, of which the last two lie.
fn build_setup(behaviors: impl Into<enumset::EnumSet<Behavior>>) -> Setup {
    Setup {
        round_duration_ms: ROUND_MS,
        submitter_timeout_seconds: Some(5),
        byzantine: HostSet::of(5..7),
        behaviors: behaviors.into(),
        ..Setup::new(7)
    }
}

#[test]
fn a_relay_beside_a_third_of_liars_takes_two_and_a_half_round_trips_and_no_upload() -> TestResult {
    for behavior in Behavior::ATTACK_RELAYS {
        let mut cluster = start_healthy_cluster(Setup {
            byzantine: HostSet::of(0..10),
            behaviors: behavior | Behavior::StallClients,
            latency_ms: 125..=125,
            bank_latency_ms: 125..=125,
            max_disk_delay_ms: 0,
            max_verification_delay_ms: 0,
            ..Setup::new(31)
        })?;
        cluster.apply_action(Action::StartBatch((0..7).map(build_relayed_submission).collect()))?;
        cluster.start_bank(build_relayed_submission(7))?;
        for process in 0..8 {
            assert_eq!(cluster.expect_receipt(process)?, 625);
        }
        assert_eq!(cluster.get_coverage()[Counter::RelayedProofSaved], 8);
        assert_eq!(cluster.count_entries(1)?, 8);
    }
    Ok(())
}

#[test]
fn a_faulty_encoding_just_before_the_deadline_is_repaired() -> TestResult {
    for encoding in [Encoding::InconsistentPieces, Encoding::WrongLength(1), Encoding::InvalidPath]
    {
        for (seed, transport) in (0..).zip(TRANSPORTS.repeat(4)) {
            let behaviors = Behavior::ATTACK_RELAYS | Behavior::LieToClients | Behavior::CloseEarly;
            let mut cluster = start_cluster(Setup { seed, ..build_setup(behaviors) })?;
            cluster.run_until(ROUND_MS - 100)?;
            let submission = Submission { relay: Some(encoding), transport, ..build_submission(0) };
            let process = cluster.start_bank(submission)?;
            cluster.expect_receipt(process)?;
            assert_eq!(cluster.count_entries(1)?, 1);
        }
    }
    Ok(())
}

#[test]
fn a_relay_that_fails_near_the_end_of_the_settlement_interval_is_replaced_in_time() -> TestResult {
    for (seed, transport) in (0..).zip(TRANSPORTS) {
        for lead_ms in [100, 500] {
            let mut cluster = start_cluster(Setup {
                seed,
                settlement_interval_seconds: Some(1),
                submitter_timeout_seconds: None,
                ..build_setup(Behavior::StallClients)
            })?;
            cluster.run_until(ROUND_MS - lead_ms)?;
            let rule =
                LinkRule::cut_links(HostSet::ALL, HostSet::ALL).with_kinds(MessageKind::Piece);
            cluster.apply_action(Action::DisturbLinks(
                rule.with_fault(LinkFault::UnreportedCut),
                ROUND_MS,
            ))?;
            let process =
                cluster.start_bank(Submission { transport, ..build_relayed_submission(0) })?;
            // This one has no fallback, and loses its round.
            cluster.start_bank(Submission { transport, ..build_relayed_submission(1) })?;
            cluster.expect_receipt(process)?;
            assert_eq!(cluster.count_entries(1)?, 1, "{lead_ms} ms");
        }
    }
    Ok(())
}

/// Returns whether a relayed proof is recorded, if it starts at `lead_ms` before the deadline and `fault`
/// follows after `delay_ms`. The liars answer no bank, so each correct validator is needed.
fn is_recorded_after(fault: &Action, lead_ms: u64, delay_ms: u64) -> Result<bool, Violation> {
    let setup = Setup {
        latency_ms: 100..=125,
        bank_latency_ms: 100..=125,
        ..build_setup(Behavior::ATTACK_RELAYS | Behavior::CloseEarly)
    };
    let mut cluster = start_cluster(setup)?;
    // Two validators need witnesses.
    cluster.apply_action(Action::SetClocks(HostSet::of(3..5), 1_000))?;
    cluster.run_until(ROUND_MS - lead_ms)?;
    cluster
        .start_bank(Submission { reachable: HostSet::of(0..5), ..build_relayed_submission(0) })?;
    cluster.run_for(delay_ms)?;
    cluster.apply_action(fault.clone())?;
    Ok(cluster.count_entries(1)? == 1)
}

#[test]
fn a_fault_during_a_relay_across_the_deadline_costs_no_submission() -> TestResult {
    let disturb_pieces = |recipients, fault| {
        let rule = LinkRule::cut_links(HostSet::ALL, recipients).with_kinds(MessageKind::Piece);
        Action::DisturbLinks(rule.with_fault(fault), ROUND_MS)
    };
    let mut losses = Vec::new();
    for hosts in [select_host(0), select_host(4), HostSet::of(2..4), HostSet::of(0..5)] {
        let mut faults = vec![
            Action::SlowRelays(hosts, 900),
            Action::SlowRelays(hosts, 8_000),
            disturb_pieces(hosts, LinkFault::UnreportedCut),
            disturb_pieces(hosts, LinkFault::Delay(5_000)),
        ];
        faults.extend([1_500, 4_000, 15_000].map(|ms| Action::Pause(hosts, ms)));
        for fault in faults {
            for (lead_ms, delay_ms) in [(400, 50), (400, 180), (400, 300), (150, 50), (150, 180)] {
                let is_recorded = is_recorded_after(&fault, lead_ms, delay_ms)?;
                losses.extend((!is_recorded).then(|| format!("{fault:?}, {lead_ms}, {delay_ms}")));
            }
        }
    }
    assert!(losses.is_empty(), "{losses:#?}");
    Ok(())
}

/// A restart forgets the pieces and the arrival, so the repeated request must be on time by itself.
#[test]
fn a_restart_during_a_relay_costs_no_submission() -> TestResult {
    for delay_ms in (50..600).step_by(65) {
        let crash = Action::Crash(select_host(0), Crash::from_downtime(200));
        assert!(is_recorded_after(&crash, 15_000, delay_ms)?, "a crash after {delay_ms} ms");
    }
    Ok(())
}

#[test]
fn a_validator_that_was_paused_during_the_relays_fetches_their_proofs() -> TestResult {
    let mut cluster = start_healthy_cluster(Setup::new(4))?;
    cluster.apply_action(Action::DeclareHealthy(HostSet::of(0..3)))?;
    cluster.apply_action(Action::Pause(select_host(3), 6_500))?;
    cluster.run_for(4_000)?;
    cluster.apply_action(Action::StartBatch((0..8).map(build_relayed_submission).collect()))?;
    assert_eq!(cluster.count_entries(1)?, 8);
    cluster.finish_without(HostSet::EMPTY)?;
    assert!(cluster.get_coverage()[Counter::TransactionsServed] > 0);
    Ok(())
}
