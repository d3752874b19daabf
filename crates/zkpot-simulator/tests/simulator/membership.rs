//! Configuration changes and holdout rounds.

use zkpot_consensus::{Refusal, Response};
use zkpot_ledger::HeaderError;
use zkpot_simulator::{
    Action, Cluster, Counter, FOREVER_MS, HostSet, Membership, MessageKind, Setup, TransactionKind,
    Violation,
};

use crate::support::{ROUND_MS, Steps, TestResult, select_host, start_cluster};

fn send_change(cluster: &mut Cluster, edits: Vec<Membership>) -> Result<Response, Violation> {
    let round = cluster.get_round_at(cluster.get_time_ms());
    let request = cluster.send_transaction(0, round, TransactionKind::Change(edits), 0)?;
    Ok(cluster.wait_for_response(request)?.0)
}

/// Saves a submission just before each of the first five deadlines.
fn save_in_every_round(cluster: &mut Cluster, gateway: usize) -> TestResult {
    (1..=5).try_for_each(|round| {
        cluster.run_until(round * ROUND_MS - 200)?;
        cluster.save_submission(0, gateway).map(drop)
    })
}

#[test]
fn replacing_10_of_31_validators_and_a_bank_key_misses_no_round() -> TestResult {
    let mut cluster = start_cluster(Setup { spare_count: 10, ..Setup::new(31) })?;
    let edits = (0..10).map(|host| Membership::Replace(host, 31 + host));
    let response =
        send_change(&mut cluster, edits.chain([Membership::RotateBankKey(0)]).collect())?;
    assert!(matches!(response, Response::Saved(_)));
    save_in_every_round(&mut cluster, 30)?;
    // The quorum now needs all ten new validators.
    cluster.finish_without(HostSet::of(0..20))
}

#[test]
fn a_committee_grows_from_4_to_7_and_tolerates_two_failures() -> TestResult {
    let mut cluster = start_cluster(Setup { spare_count: 3, ..Setup::new(4) })?;
    send_change(&mut cluster, (4..7).map(Membership::Add).collect())?;
    save_in_every_round(&mut cluster, 3)?;
    cluster.finish_without(HostSet::of(0..2))
}

#[test]
fn a_committee_shrinks_from_7_to_4() -> TestResult {
    let mut cluster = start_cluster(Setup::new(7))?;
    send_change(&mut cluster, (0..3).map(Membership::Remove).collect())?;
    save_in_every_round(&mut cluster, 6)?;
    cluster.finish_without(HostSet::of(0..4))
}

#[test]
fn a_disjoint_committee_takes_over_the_whole_history() -> TestResult {
    let mut cluster = start_cluster(Setup { spare_count: 4, ..Setup::new(4) })?;
    cluster.save_submission(0, 0)?;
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
    let request = cluster.send_submission(0, 0)?;
    let (response, _) = cluster.wait_for_response(request)?;
    assert_eq!(response, Response::Refused(Refusal::Recovering));
    cluster.finish_without(select_host(3))
}

#[test]
fn of_two_conflicting_changes_exactly_one_applies() -> TestResult {
    let mut cluster = start_cluster(Setup { spare_count: 2, ..Setup::new(4) })?;
    send_change(&mut cluster, vec![Membership::Replace(3, 4)])?;
    send_change(&mut cluster, vec![Membership::Replace(3, 5)])?;
    save_in_every_round(&mut cluster, 0)?;
    let counts =
        [Counter::ChangeApplied, Counter::ChangeSuperseded].map(|c| cluster.get_coverage()[c]);
    assert_eq!(counts, [1, 1]);
    Ok(())
}

/// Returns a cluster in holdout round 3, for which bank 0 has registered its model.
fn start_holdout_round(validator_count: usize) -> Result<Cluster, Violation> {
    let mut cluster =
        start_cluster(Setup { holdout_round: Some(3), ..Setup::new(validator_count) })?;
    cluster.send_transaction(0, 1, TransactionKind::Registration, 0)?;
    cluster.run_until(2 * ROUND_MS + 1_000)?;
    Ok(cluster)
}

#[test]
fn rows_that_are_never_released_give_an_empty_round() -> TestResult {
    let mut cluster = start_holdout_round(4)?;
    let request = cluster.send_submission(0, 0)?;
    let (response, _) = cluster.wait_for_response(request)?;
    assert_eq!(response, Response::Refused(Refusal::BenchmarkUnavailable));
    cluster.wait_until_reported(3)?;
    assert!(cluster.get_time_ms() < 3 * ROUND_MS + 1_000 && !cluster.is_recorded(0, request));
    Ok(())
}

#[test]
fn a_holdout_round_admits_only_the_registered_model_while_10_validators_fail() -> TestResult {
    let mut cluster = start_holdout_round(31)?;
    cluster.apply_action(Action::ReleaseHoldout(HostSet::of(0..20)))?;
    cluster.apply_action(Action::Pause(HostSet::of(21..31), FOREVER_MS))?;
    let registered = cluster.send_submission(0, 0)?;
    cluster.run_for(1_000)?;
    assert!(cluster.get_requests()[registered].response.is_none(), "only 20 hold the rows");
    cluster.apply_action(Action::ReleaseHoldout(select_host(20)))?;
    assert!(matches!(cluster.wait_for_response(registered)?.0, Response::Saved(_)));

    for (bank, kind) in
        [(0, TransactionKind::UnregisteredModel), (1, TransactionKind::Submission(90))]
    {
        let request = cluster.send_transaction(bank, 3, kind, 0)?;
        let Response::Refused(Refusal::InvalidHeader(error)) =
            cluster.wait_for_response(request)?.0
        else {
            panic!("an unregistered model of bank {bank} was not refused for its header");
        };
        assert!(matches!(error, HeaderError::UnregisteredCommitment { .. }));
    }
    cluster.wait_until_reported(3)?;
    cluster.finish_without(HostSet::EMPTY)
}
