//! What retired keys gain from applying a recorded proposal to another validator set than its parent.

use zkpot_ledger::{
    CertifiedState, CommitteeChange, Ed25519, Settings, SnapshotError, StateSnapshot,
};

use super::*;

/// Returns the removal of the last three validators of `ledger`.
fn propose_removals(ledger: &TestLedger) -> Proposal {
    let validators = ledger.get_newest().validators.clone().into_iter().rev().take(3);
    ledger.create_proposal(validators.map(|v| Edit::RemoveValidator { name: v.name }).collect())
}

/// Applies `proposal` to the genesis of `ledger`, and verifies a later state from that genesis.
fn verify_snapshot(
    mut ledger: TestLedger,
    proposal: &Proposal,
) -> Result<CertifiedState, SnapshotError> {
    let genesis = ledger.get_newest();
    let confirmations = (0..3).map(|index| ledger.sign_approval(proposal, index));
    let transactions = Vec::from_iter(confirmations.chain([ledger.sign_proposal(proposal, 5)]));
    let inclusion = ledger.settle_round(&transactions).prove_applied_change().unwrap();
    ledger.settle_round(&[]);
    let snapshot = StateSnapshot {
        committee_changes: vec![CommitteeChange { parent: Settings::clone(&genesis), inclusion }],
        configuration: ledger.get_newest().select_hashed(),
        record: ledger.settle_round(&[]),
        state: ledger.state,
    };
    snapshot.verify_from(&genesis, &Ed25519)
}

#[test]
fn only_a_proposal_that_is_bound_to_the_validators_lowers_the_required_confirmations() {
    for (rules_version, expected) in [(4, 3), (5, 2)] {
        let ledger = TestLedger::with_settings(7, 1, |s| s.rules_version = rules_version);
        let proposal = propose_removals(&ledger);
        let state = verify_snapshot(ledger, &proposal).unwrap();
        assert_eq!(state.committee.get_configuration().validators.len(), 4);
        assert_eq!(state.min_confirmation_count, expected, "rules version {rules_version}");
    }
}

#[test]
fn a_proposal_of_version_5_applies_to_no_other_validators_with_its_committee_round() {
    let (real, other) = (TestLedger::new(7, 1), TestLedger::new(8, 1).get_newest());
    let proposal = propose_removals(&real);
    assert_eq!((proposal.chain_id, proposal.committee_round), (other.chain_id, 1));
    let error = other.apply_rule_edits(&proposal.edits, 3).unwrap_err();
    assert!(matches!(error, ChangeError::OtherValidators { .. }), "{error}");
}
