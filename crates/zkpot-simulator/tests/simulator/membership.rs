//! Configuration changes and holdout rounds.

use std::time::Duration;

use zkpot_api::ErrorCode;
use zkpot_simulator::{
    Action, Cluster, Counter, FOREVER_MS, HostSet, Membership, MessageKind, Setup, Submission,
    TransactionKind, Violation,
};

use crate::support::{ROUND_MS, Steps, TestResult, build_submission, select_host, start_cluster};

fn send_change(cluster: &mut Cluster, edits: Vec<Membership>) -> TestResult {
    let round = cluster.get_round_at(cluster.get_time_ms());
    let process = cluster.send_transaction(0, round, TransactionKind::Change(edits))?;
    cluster.expect_receipt(process).map(drop)
}

/// Asserts that a submission for round 3 that is not retried is refused with `code`.
fn expect_refusal_in_round_3(cluster: &mut Cluster, code: ErrorCode) -> TestResult {
    let submission =
        Submission { round: 3, retry_timeout: Some(Duration::ZERO), ..build_submission(0) };
    let process = cluster.start_bank(submission)?;
    cluster.expect_refusal(process, code)
}

/// Saves a submission just before each of the first five deadlines.
fn save_in_every_round(cluster: &mut Cluster) -> TestResult {
    (1..=5).try_for_each(|round| {
        cluster.run_until(round * ROUND_MS - 200)?;
        cluster.save_submission(0).map(drop)
    })
}

#[test]
fn replacing_10_of_31_validators_and_a_bank_key_misses_no_round() -> TestResult {
    let mut cluster = start_cluster(Setup { spare_count: 10, ..Setup::new(31) })?;
    let edits = (0..10).map(|host| Membership::Replace(host, 31 + host));
    send_change(&mut cluster, edits.chain([Membership::RotateBankKey(0)]).collect())?;
    save_in_every_round(&mut cluster)?;
    // The quorum now needs all ten new validators.
    cluster.finish_without(HostSet::of(0..20))
}

#[test]
fn a_committee_grows_from_4_to_7_and_tolerates_two_failures() -> TestResult {
    let mut cluster = start_cluster(Setup { spare_count: 3, ..Setup::new(4) })?;
    send_change(&mut cluster, (4..7).map(Membership::Add).collect())?;
    save_in_every_round(&mut cluster)?;
    cluster.finish_without(HostSet::of(0..2))
}

#[test]
fn a_committee_shrinks_from_7_to_4() -> TestResult {
    let mut cluster = start_cluster(Setup::new(7))?;
    send_change(&mut cluster, (0..3).map(Membership::Remove).collect())?;
    save_in_every_round(&mut cluster)?;
    cluster.finish_without(HostSet::of(0..4))
}

#[test]
fn a_disjoint_committee_takes_over_the_whole_history() -> TestResult {
    let mut cluster = start_cluster(Setup { spare_count: 4, ..Setup::new(4) })?;
    cluster.save_submission(0)?;
    send_change(&mut cluster, (0..4).map(|host| Membership::Replace(host, 4 + host)).collect())?;
    cluster.wait_until_reported(1)?;
    cluster.wait_until_reported(4)?;
    cluster.finish_without(HostSet::of(0..4))
}

#[test]
fn nobody_signs_for_a_round_whose_committee_an_open_round_may_change() -> TestResult {
    let mut cluster = start_cluster(Setup { spare_count: 1, ..Setup::new(4) })?;
    send_change(&mut cluster, vec![Membership::Replace(3, 4)])?;
    cluster.cut_links(HostSet::ALL, HostSet::ALL, MessageKind::Proposal)?;
    cluster.run_until(2 * ROUND_MS + 1_000)?;
    expect_refusal_in_round_3(&mut cluster, ErrorCode::Recovering)?;
    cluster.finish_without(select_host(3))
}

#[test]
fn of_two_conflicting_changes_exactly_one_applies() -> TestResult {
    let mut cluster = start_cluster(Setup { spare_count: 2, ..Setup::new(4) })?;
    send_change(&mut cluster, vec![Membership::Replace(3, 4)])?;
    send_change(&mut cluster, vec![Membership::Replace(3, 5)])?;
    save_in_every_round(&mut cluster)?;
    let counts =
        [Counter::ChangeApplied, Counter::ChangeSuperseded].map(|c| cluster.get_coverage()[c]);
    assert_eq!(counts, [1, 1]);
    Ok(())
}

#[test]
fn unverified_votes_begin_with_the_round_of_rules_version_3() -> TestResult {
    let mut setup = Setup { genesis_rules_version: 2, ..Setup::new(7) };
    setup.parameters.verdict_timeout = std::time::Duration::ZERO;
    let mut cluster = start_cluster(setup)?;
    cluster.stop_hosts(HostSet::of(5..7))?;
    send_change(&mut cluster, vec![Membership::RaiseRulesVersion])?;
    for round in 1..=3 {
        cluster.run_until(round * ROUND_MS - 1_000)?;
        (0..3).try_for_each(|bank| cluster.save_submission(bank).map(drop))?;
        assert_eq!(cluster.get_coverage()[Counter::UnverifiedVote] > 0, round == 3);
    }
    cluster.finish_without(HostSet::of(0..2))
}

/// Returns a cluster in holdout round 3, for which bank 0 has registered its model.
fn start_holdout_round(validator_count: usize) -> Result<Cluster, Violation> {
    let mut cluster =
        start_cluster(Setup { holdout_round: Some(3), ..Setup::new(validator_count) })?;
    cluster.send_transaction(0, 1, TransactionKind::Registration)?;
    cluster.run_until(2 * ROUND_MS + 1_000)?;
    Ok(cluster)
}

#[test]
fn rows_that_are_never_released_give_an_empty_round() -> TestResult {
    let mut cluster = start_holdout_round(4)?;
    expect_refusal_in_round_3(&mut cluster, ErrorCode::BenchmarkUnavailable)?;
    assert_eq!(cluster.count_entries(3)?, 0);
    assert!(cluster.get_time_ms() < 3 * ROUND_MS + 1_000);
    Ok(())
}

#[test]
fn a_holdout_round_admits_only_the_registered_model_while_10_validators_fail() -> TestResult {
    let mut cluster = start_holdout_round(31)?;
    cluster.apply_action(Action::ReleaseHoldout(HostSet::of(0..20)))?;
    cluster.apply_action(Action::Pause(HostSet::of(21..31), FOREVER_MS))?;
    let registered = cluster.send_submission(0)?;
    cluster.run_for(1_000)?;
    assert!(cluster.get_bank_processes()[registered].outcome.is_none(), "only 20 hold the rows");
    cluster.apply_action(Action::ReleaseHoldout(select_host(20)))?;
    cluster.expect_receipt(registered)?;

    for (bank, kind) in
        [(0, TransactionKind::UnregisteredModel), (1, TransactionKind::Submission(90))]
    {
        let process = cluster.send_transaction(bank, 3, kind)?;
        cluster.expect_refusal(process, ErrorCode::UnregisteredCommitment)?;
    }
    cluster.wait_until_reported(3)?;
    cluster.finish_without(HostSet::EMPTY)
}
