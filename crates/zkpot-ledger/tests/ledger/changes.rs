//! Approval, conflicts and activation of configuration changes.

use zkpot_ledger::testing::{derive_key, describe_validator};
use zkpot_ledger::{
    ChangeError, ChangeResult, Configuration, ConfigurationError, Edit, HeaderError, Metric,
    Outcome, Participant, RewardRule, SignedChange, Signer,
};

use crate::holdout::describe_holdout;
use crate::support::{TestLedger, get_outcome};

fn check_approvals(count: usize, edit: impl FnOnce(&mut SignedChange)) -> Result<(), HeaderError> {
    let ledger = TestLedger::new(31, 1);
    let mut change = ledger.approve_edits(vec![Edit::SetMaxHiddenUnits(64)], count);
    edit(&mut change);
    ledger.check_admission(&ledger.sign_change(change))
}

fn apply_edits(edits: Vec<Edit>) -> Result<Configuration, ChangeError> {
    let ledger = TestLedger::new(4, 4);
    ledger.approve_edits(edits, 0).change.apply_to(ledger.state.get_configuration(), 3)
}

#[test]
fn a_change_needs_21_of_31_approvals() {
    assert_eq!(check_approvals(21, |_| {}), Ok(()));
    let expected = ChangeError::TooFewApprovals { expected: 21, actual: 20 };
    assert_eq!(check_approvals(20, |_| {}), Err(expected.into()));
}

#[test]
fn rejects_repeated_foreign_and_transplanted_approvals() {
    let outsider = derive_key(1, "outsider", 0);
    for result in [
        check_approvals(20, |signed| signed.approvals.push(signed.approvals[0])),
        check_approvals(20, |signed| {
            signed.approvals.push(signed.change.create_approval(&outsider))
        }),
        check_approvals(21, |signed| signed.change.edits = Default::default()),
    ] {
        assert!(matches!(result, Err(HeaderError::InvalidChange(ChangeError::InvalidApproval(_)))));
    }
}

#[test]
fn a_rotated_key_keeps_its_balance_and_the_old_key_ends_two_rounds_later() {
    let mut ledger = TestLedger::new(4, 1);
    let new_key = derive_key(2, "bank", 0);
    let edit = Edit::RotateBankKey { name: "bank-0".into(), public_key: new_key.get_public_key() };
    ledger.settle_round(&[ledger.sign_edits(vec![edit]), ledger.sign_submission(0, 50)]);
    assert_eq!(ledger.get_context(3).get_configuration().activation_round, 3);
    ledger.settle_round(&[ledger.sign_submission(0, 50)]);

    let result = ledger.check_admission(&ledger.sign_submission(0, 50));
    assert!(matches!(result, Err(HeaderError::UnknownBank(_))));
    ledger.consortium.bank_keys[0] = new_key;
    ledger.settle_round(&[ledger.sign_submission(0, 50)]);
    assert_eq!(ledger.state.get_balances().0, [1_500_000]);
}

#[test]
fn of_conflicting_changes_the_lowest_hash_applies() {
    let mut ledger = TestLedger::new(4, 1);
    let mut changes = [1, 2, 3].map(|n| ledger.approve_edits(vec![Edit::SetMaxHiddenUnits(n)], 3));
    changes.sort_by_key(|signed| signed.change.compute_hash());
    let expected = changes[0].change.apply_to(ledger.state.get_configuration(), 3).unwrap();
    let transactions = changes.map(|change| ledger.sign_change(change));
    let record = ledger.settle_round(&transactions).record;
    let results = [ChangeResult::Applied, ChangeResult::Superseded, ChangeResult::Superseded];
    assert_eq!(transactions.map(|t| get_outcome(&record, &t)), results.map(Outcome::Change));
    assert_eq!(record.header.scheduled_configuration_hash, Some(expected.get_hash()));
}

#[test]
fn a_replayed_change_is_superseded_and_then_stale() {
    let mut ledger = TestLedger::new(4, 1);
    let change = ledger.approve_edits(vec![Edit::SetMaxHiddenUnits(64)], 3);
    ledger.settle_round(&[ledger.sign_change(change.clone())]);
    let record = ledger.settle_round(&[ledger.sign_change(change.clone())]).record;
    assert_eq!(record.entries[0].outcome, Outcome::Change(ChangeResult::Superseded));
    assert_eq!(record.header.scheduled_configuration_hash, None);
    let result = ledger.check_admission(&ledger.sign_change(change));
    assert!(matches!(result, Err(HeaderError::InvalidChange(ChangeError::StaleParent { .. }))));
}

#[test]
fn a_change_with_an_invalid_result_is_not_admitted() {
    let ledger = TestLedger::new(4, 1);
    let duplicate = ledger.consortium.settings.validators[0].clone();
    let result = ledger.check_admission(&ledger.sign_edits(vec![Edit::AddValidator(duplicate)]));
    let Err(HeaderError::InvalidChange(ChangeError::InvalidResult(error))) = result else {
        panic!("unexpected result: {result:?}");
    };
    assert!(matches!(error, ConfigurationError::Duplicate { .. }));
}

#[test]
fn a_change_is_checked_against_its_activation_round() {
    let mut ledger = TestLedger::new(4, 1);
    ledger.settle_round(&[]);
    ledger.settle_round(&[]);
    let check_cutoff = |cutoff_round| {
        let edit = Edit::ScheduleBenchmark(describe_holdout(9, cutoff_round, 20));
        ledger.check_admission(&ledger.sign_edits(vec![edit]))
    };
    assert_eq!(check_cutoff(5), Ok(()));
    assert_eq!(
        check_cutoff(4),
        Err(ChangeError::PastRound { round: 4, activation_round: 5 }.into())
    );
}

#[test]
fn the_record_before_a_resize_orders_the_new_validators() {
    let mut ledger = TestLedger::new(4, 1);
    let edit = Edit::AddValidator(describe_validator(4, &derive_key(1, "validator", 4)));
    assert_eq!(
        ledger.settle_round(&[ledger.sign_edits(vec![edit])]).record.header.proposer_order.len(),
        4
    );
    assert_eq!(ledger.settle_round(&[]).record.header.proposer_order, [2, 3, 4, 0, 1]);
}

#[test]
fn edits_members() {
    let (key, auditor_key) = (derive_key(2, "new", 0), derive_key(2, "new", 1).get_public_key());
    let public_key = key.get_public_key();
    let configuration = apply_edits(vec![
        Edit::RemoveBank { name: "bank-0".into() },
        Edit::AddBank { name: "new".into(), public_key, delegate: None },
        Edit::SetDelegate { name: "bank-2".into(), delegate: Some("validator-3".into()) },
        Edit::RemoveValidator { name: "validator-1".into() },
        Edit::ReplaceValidator(describe_validator(3, &key)),
        Edit::AddAuditor(Participant { name: "first".into(), public_key }),
        Edit::AddAuditor(Participant { name: "second".into(), public_key: auditor_key }),
        Edit::RemoveAuditor { name: "first".into() },
    ])
    .unwrap();
    assert_eq!(
        (configuration.get_member_count(), configuration.find_bank_id(&public_key)),
        (4, Some(4))
    );
    let delegates: Vec<_> =
        configuration.banks.iter().map(|bank| bank.delegate.as_deref()).collect();
    assert_eq!(
        delegates,
        [Some("validator-0"), None, Some("validator-3"), Some("validator-3"), None]
    );
    assert_eq!(configuration.find_validator_index(&public_key), Some(2));
    assert_eq!(configuration.auditors.len(), 1);
    assert!(configuration.is_participant(&auditor_key));
    assert!(configuration.is_participant(&derive_key(1, "bank", 1).get_public_key()));
    assert!(!configuration.is_participant(&derive_key(1, "bank", 0).get_public_key()));
}

#[test]
fn edits_the_schedule_and_the_reward_rule() {
    let rule =
        RewardRule { metric: Metric::BalancedAccuracy, reward_pool: 7, ..RewardRule::default() };
    let configuration = apply_edits(vec![
        Edit::ScheduleBenchmark(describe_holdout(7, 5, 9)),
        Edit::ScheduleBenchmark(describe_holdout(8, 5, 7)),
        Edit::ScheduleBenchmark(describe_holdout(9, 5, 7)),
        Edit::UnscheduleBenchmark { first_round: 9 },
        Edit::SetRewardRule(rule.clone()),
    ])
    .unwrap();
    assert_eq!(configuration.get_benchmarks_from(7), [describe_holdout(9, 5, 7)]);
    assert_eq!(configuration.get_benchmarks_from(6).len(), 2);
    assert_eq!(configuration.reward_rule, rule);
}

#[test]
fn rejects_an_edit_of_something_absent() {
    let expected = ChangeError::UnknownName { role: "bank", name: "absent".into() };
    assert_eq!(apply_edits(vec![Edit::RemoveBank { name: "absent".into() }]), Err(expected));
    let result = apply_edits(vec![Edit::UnscheduleBenchmark { first_round: 9 }]);
    assert_eq!(result, Err(ChangeError::UnknownBenchmark(9)));
}
