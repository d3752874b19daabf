//! Wall clocks that jump ahead. The monitor limits how early any round closes.

use zkpot_consensus::{Message, RoundMessage};
use zkpot_ledger::claims::Closed;
use zkpot_ledger::{Certificate, Signed, ValidatorSignature};
use zkpot_simulator::{Action, Behavior, Cluster, Crash, HostSet, Setup, Violation};

use crate::support::{
    ROUND_MS, Steps, TestResult, build_submission, select_host, sign_claim, start_cluster,
    start_healthy_cluster,
};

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
        cluster.save_submission(0)?;
    }
    Ok(())
}

#[test]
fn validators_that_start_during_a_jump_do_not_trust_its_repetition() -> TestResult {
    let mut cluster = start_cluster(Setup::new(4))?;
    cluster.run_until(ROUND_MS + 1_000)?;
    cluster.apply_action(Action::SetClocks(HostSet::ALL, HOUR_MS))?;
    cluster.apply_action(Action::Crash(HostSet::ALL, Crash::from_downtime(0)))?;
    for offset_ms in [0, HOUR_MS, 0] {
        cluster.run_for(3_000)?;
        cluster.apply_action(Action::SetClocks(HostSet::ALL, offset_ms))?;
    }
    cluster.run_until(3 * ROUND_MS - 1_000)?;
    cluster.save_submission(0).map(drop)
}

#[test]
fn twenty_clocks_that_stay_an_hour_ahead_cost_no_round_after_their_repair() -> TestResult {
    let mut cluster = start_cluster(Setup::new(31))?;
    cluster.apply_action(Action::SetClocks(HostSet::of(0..20), HOUR_MS))?;
    cluster.run_until(2 * ROUND_MS - 1_000)?;
    cluster.apply_action(Action::SetClocks(HostSet::ALL, 0))?;
    cluster.run_until(3 * ROUND_MS - 1_000)?;
    cluster.save_submission(0).map(drop)
}

/// Returns a cluster in which `byzantine` close round 1 early and never vote.
fn start_with_early_closers(
    validator_count: usize,
    byzantine: HostSet,
) -> Result<Cluster, Violation> {
    let behaviors = Behavior::Idle | Behavior::CloseEarly | Behavior::StallClients;
    let setup =
        Setup { byzantine, behaviors, round_duration_ms: 60_000, ..Setup::new(validator_count) };
    start_healthy_cluster(setup)
}

#[test]
fn eleven_punctual_clocks_keep_the_round_open_against_10_fast_ones_and_10_byzantine_validators()
-> TestResult {
    let mut cluster = start_with_early_closers(31, HostSet::of(21..31))?;
    cluster.apply_action(Action::SetClocks(HostSet::of(11..21), 1_900))?;
    cluster.run_until(60_000 - 400)?;
    cluster.start_bank(build_submission(0))?;
    assert_eq!(cluster.count_entries(1)?, 1);
    Ok(())
}

#[test]
fn the_closed_of_a_clock_that_was_corrected_counts_no_longer() -> TestResult {
    let mut cluster = start_with_early_closers(4, select_host(3))?;
    cluster.run_until(10_000)?;
    cluster.apply_action(Action::SetClocks(select_host(0), 60_000))?;
    cluster.run_until(20_000)?;
    cluster.apply_action(Action::SetClocks(select_host(0), 0))?;
    cluster.apply_action(Action::SetClocks(select_host(2), 1_000))?;
    cluster.run_until(60_000 - 700)?;
    // Validator 3 has kept the withdrawn signature.
    let committee = cluster.get_committee(1).expect("round 1 is open");
    let signatures = [0, 2, 3].map(|host| sign_claim(committee, host, Closed));
    let signatures = signatures
        .map(|Signed { signer, signature, .. }| ValidatorSignature { signer, signature })
        .to_vec();
    let configuration_hash = committee.get_configuration_hash();
    let certificate = Certificate { round: 1, configuration_hash, claim: Closed, signatures };
    cluster.inject_message(
        3,
        HostSet::ALL,
        Message::Round(1, RoundMessage::ClosedCertificate(certificate)),
    );
    cluster.run_until(60_000 - 400)?;
    cluster.start_bank(build_submission(0))?;
    assert_eq!(cluster.count_entries(1)?, 1);
    Ok(())
}

#[test]
fn a_fast_validator_waits_for_the_request_queue_of_a_punctual_one() -> TestResult {
    let mut cluster = start_with_early_closers(4, select_host(3))?;
    cluster.apply_action(Action::SetClocks(select_host(2), 1_000))?;
    cluster.apply_action(Action::SlowApis(select_host(0), 2_000))?;
    cluster.run_until(60_000 - 400)?;
    cluster.start_bank(build_submission(0))?;
    assert_eq!(cluster.count_entries(1)?, 1);
    Ok(())
}

#[test]
fn a_bank_waits_for_its_last_witness_although_a_quorum_has_answered() -> TestResult {
    let mut cluster = start_healthy_cluster(Setup::new(4))?;
    cluster.apply_action(Action::SetClocks(HostSet::of(2..4), 1_000))?;
    cluster.apply_action(Action::SlowApis(select_host(0), 100))?;
    cluster.run_until(ROUND_MS - 400)?;
    cluster.start_bank(build_submission(0))?;
    assert_eq!(cluster.count_entries(1)?, 1);
    Ok(())
}

#[test]
fn a_quorum_of_clocks_that_are_ahead_one_after_another_closes_no_round() -> TestResult {
    let mut cluster = start_cluster(Setup { round_duration_ms: 60_000, ..Setup::new(4) })?;
    for host in 0..3 {
        for offset_ms in [60_000, 0] {
            cluster.apply_action(Action::SetClocks(select_host(host), offset_ms))?;
            cluster.run_for(7_000)?;
        }
    }
    cluster.save_submission(0).map(drop)
}
