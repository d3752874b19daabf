//! Histories in which bank 0 freezes its key in round 1, and operators vote on a proposal.

use zkpot_ledger::{Proposal, ProposalResult, SignedProposal};

use super::*;

fn add_transaction(fixture: &mut Fixture, key: &dyn Signer, round: Round, body: Body) {
    let chain_id = fixture.consortium.settings.chain_id;
    let transaction = Transaction::sign(key, chain_id, round, body, Bytes::new());
    fixture.add_call(transaction.get_header().clone(), round * 60 - 30, AttemptAnswer::Saved);
}

fn create_fixture(approval_count: usize) -> Fixture {
    let edit = Edit::SetGroup { name: "bank-2".into(), group: Some("group".into()) };
    create_fixture_with_edit(approval_count, edit)
}

/// The proposal of `edit` gets `approval_count` approvals in round 1, and is sent again in round 2.
fn create_fixture_with_edit(approval_count: usize, edit: Edit) -> Fixture {
    let mut fixture = Fixture::with_settings(|_| {});
    fixture.history = History::new(fixture.consortium.build_genesis(), 2);
    let consortium = fixture.consortium.clone();
    let freeze = Body::MemberEdits(vec![Edit::FreezeBank { name: "bank-0".into() }].into());
    add_transaction(&mut fixture, &consortium.bank_keys[0], 1, freeze);
    let proposal = Proposal::new(&consortium.settings, 9, vec![edit].into());
    let operators = &consortium.validator_keys[..approval_count];
    let approvals = operators.iter().map(|key| proposal.create_approval(key)).collect();
    let body = Body::Proposal(Box::new(SignedProposal { proposal, approvals }));
    for round in 1..=2 {
        add_transaction(&mut fixture, &operators[0], round, body.clone());
        for bank in 0..2 {
            fixture.submit(bank, round, round * 60 - 20, AttemptAnswer::Saved);
        }
    }
    fixture
}

/// Serves the records after `replace` has replaced an outcome of `round`.
fn plant_outcome(
    mut fixture: Fixture,
    round: usize,
    replace: fn(Outcome) -> Option<Outcome>,
) -> Fixture {
    let mut records = fixture.build_records();
    let mut outcomes = records[round - 1].entries.iter_mut().map(|entry| &mut entry.outcome);
    let (planted, outcome) =
        outcomes.find_map(|outcome| Some((replace(*outcome)?, outcome))).unwrap();
    *outcome = planted;
    fixture.serve_records(&records);
    fixture
}

#[test]
fn accepts_a_freeze_and_an_open_or_applied_proposal() {
    for approval_count in [2, 3] {
        create_fixture(approval_count).finalize_rounds().assert_broken(&[]);
    }
}

#[test]
fn detects_a_frozen_key_that_counts_and_another_that_does_not() {
    for round in 1..=2 {
        let count_frozen = |outcome| {
            matches!(outcome, Outcome::Frozen { .. }).then_some(Outcome::Scored {
                bank: 0,
                rank: None,
                reward: 0,
            })
        };
        plant_outcome(create_fixture(2), round, count_frozen)
            .assert_reported("is void for bank None, expected Some(0)");
        let void_other = |outcome| {
            matches!(outcome, Outcome::Scored { .. }).then_some(Outcome::Frozen { bank: 1 })
        };
        plant_outcome(create_fixture(2), round, void_other)
            .assert_reported("is void for bank Some(1), expected None");
    }
}

#[test]
fn detects_a_change_of_the_validators_without_confirmations() {
    let edit = Edit::RemoveValidator { name: "validator-3".into() };
    create_fixture_with_edit(3, edit.clone()).finalize_rounds().assert_broken(&[]);
    let apply = |outcome| {
        (outcome == Outcome::Proposal(ProposalResult::Waiting))
            .then_some(Outcome::Proposal(ProposalResult::Applied))
    };
    plant_outcome(create_fixture_with_edit(3, edit), 1, apply)
        .assert_reported("edits the validators with 0 confirmations");
}

#[test]
fn detects_a_proposal_that_applies_without_a_quorum_or_twice() {
    let apply = |outcome| {
        matches!(outcome, Outcome::Proposal(_))
            .then_some(Outcome::Proposal(ProposalResult::Applied))
    };
    plant_outcome(create_fixture(2), 1, apply).assert_reported("no quorum approved it");
    plant_outcome(create_fixture(3), 2, apply).assert_reported("an earlier record applied it");
}
