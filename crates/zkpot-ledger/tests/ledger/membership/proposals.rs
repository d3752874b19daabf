//! Approvals on the ledger: what they survive, and what can never apply.

use zkpot_ledger::ProposalResult::{self, *};
use zkpot_ledger::testing::describe_validator;
use zkpot_ledger::{ChangeResult, Ed25519, LedgerState, ModelLimit, RewardRule, Validator};

use super::*;

impl TestLedger {
    #[track_caller]
    fn record_results<const N: usize>(
        &mut self,
        transactions: [Transaction; N],
    ) -> [ProposalResult; N] {
        self.record_outcomes(transactions).map(|outcome| match outcome {
            Outcome::Proposal(result) => result,
            _ => panic!("the outcome is {outcome:?}, expected that of a proposal"),
        })
    }

    fn propose_limit(&self, limit: u32) -> Proposal {
        self.create_proposal(vec![Edit::SetMaxHiddenUnits(limit)])
    }

    fn sign_retraction(&self, proposal: &Proposal, operator_index: usize) -> Transaction {
        let body = Body::Retraction { proposal_hash: proposal.compute_hash() };
        self.sign_body(&self.consortium.validator_keys[operator_index], body)
    }

    /// Like `sign_proposal`, with the operator at `operator_index` as the sender.
    fn sign_copy(&self, proposal: &Proposal, count: usize, operator_index: usize) -> Transaction {
        let body = self.sign_proposal(proposal, count).get_header().body.clone();
        self.sign_body(&self.consortium.validator_keys[operator_index], body)
    }

    fn propose_removal(&self, validator_index: usize) -> Proposal {
        self.create_proposal(vec![Edit::RemoveValidator {
            name: format!("validator-{validator_index}"),
        }])
    }
}

#[test]
fn approvals_survive_unrelated_edits() {
    let mut ledger = create_ledger();
    let (limit, addition) = (ledger.propose_limit(7), ledger.create_proposal(vec![add_bank(9)]));
    let transactions = [&limit, &addition].map(|proposal| ledger.sign_proposal(proposal, 1));
    assert_eq!(ledger.record_results(transactions), [Open, Open]);
    ledger.activate_edits(ledger.sign_member_edits(&derive_registrar_key(0), vec![add_bank(6)]));
    ledger.activate_edits(ledger.sign_edits(vec![Edit::SetRewardRule(RewardRule::default())]));
    let replacement = Edit::ReplaceValidator(describe_validator(3, &derive_new_key(0)));
    ledger.settle_round(&ledger.sign_validator_edits(vec![replacement]));
    ledger.settle_round(&[]);
    ledger.consortium.validator_keys[3] = derive_new_key(0);
    let transactions = [&limit, &addition].map(|proposal| ledger.sign_approval(proposal, 1));
    assert_eq!(ledger.record_results(transactions), [Open, Open]);
    let transactions = [&limit, &addition].map(|proposal| ledger.sign_approval(proposal, 3));
    assert_eq!(ledger.record_results(transactions), [Applied, Applied]);
    let newest = ledger.get_newest();
    assert_eq!((newest.model_limit, newest.banks.len()), (ModelLimit::MaxHiddenUnits(7), 8));
}

#[test]
fn an_operator_counts_once_and_only_while_it_is_one() {
    let mut ledger = create_ledger();
    let proposal = ledger.create_proposal(vec![add_bank(9)]);
    let transactions = [
        ledger.sign_proposal(&proposal, 1),
        ledger.sign_approval(&proposal, 0),
        ledger.sign_approval(&proposal, 3),
    ];
    assert_eq!(ledger.record_results(transactions), [Open; 3]);
    let replacement = Edit::ReplaceValidator(describe_validator(3, &derive_new_key(0)));
    ledger.settle_round(&ledger.sign_validator_edits(vec![replacement]));
    // The replaced operator is still admitted in this round.
    let transactions = [1, 3].map(|index| ledger.sign_approval(&proposal, index));
    assert_eq!(ledger.record_results(transactions), [Open; 2]);
    assert_eq!(ledger.record_results([ledger.sign_approval(&proposal, 2)]), [Applied]);
}

#[test]
fn a_proposal_applies_once_and_the_state_forgets_it_when_it_expires() {
    let mut ledger = create_ledger();
    let proposal = Proposal { expiry_round: 4, ..ledger.create_proposal(vec![freeze_bank(0)]) };
    assert_eq!(ledger.record_results([ledger.sign_proposal(&proposal, 3)]), [Applied]);
    let unfreeze = vec![Edit::UnfreezeBank { name: format_name(0) }];
    ledger.settle_round(&[ledger.sign_member_edits(&derive_recovery_key(0), unfreeze)]);
    for _ in 3..=4 {
        assert_eq!(ledger.record_results([ledger.sign_proposal(&proposal, 4)]), [AlreadyClosed]);
    }
    assert_eq!(*ledger.state.get_proposals(), Default::default());
    assert!(matches!(
        ledger.find_refusal(&ledger.sign_proposal(&proposal, 4)),
        ChangeError::InvalidExpiry { .. }
    ));
    assert_eq!(ledger.record_results([ledger.sign_approval(&proposal, 0)]), [Unknown]);
    assert!(!ledger.get_newest().banks[0].is_frozen);
}

#[test]
fn an_expired_proposal_cannot_reach_its_quorum() {
    let mut ledger = create_ledger();
    let proposal = Proposal { expiry_round: 2, ..ledger.propose_limit(7) };
    ledger.activate_edits(ledger.sign_proposal(&proposal, 2));
    assert_eq!(ledger.record_results([ledger.sign_approval(&proposal, 2)]), [Unknown]);
    let expiry_round = ledger.get_newest().get_max_expiry_round(4);
    assert_eq!(expiry_round, 4 + 30 * 24 * 60);
    let sign =
        |expiry_round| ledger.sign_proposal(&Proposal { expiry_round, ..proposal.clone() }, 0);
    assert_eq!(ledger.check_admission(&sign(expiry_round)), Ok(()));
    assert!(matches!(
        ledger.find_refusal(&sign(expiry_round + 1)),
        ChangeError::InvalidExpiry { .. }
    ));
}

#[test]
fn of_two_changes_of_the_validators_only_one_applies() {
    let mut ledger = TestLedger::new(7, 1);
    let mut proposals = [6, 5].map(|index| ledger.propose_removal(index));
    proposals.sort_by_key(Proposal::compute_hash);
    let (third, fourth) = (ledger.propose_removal(4), ledger.propose_removal(3));
    ledger.settle_round(&[ledger.sign_proposal(&third, 4)]);
    let transactions = proposals.each_ref().map(|proposal| ledger.sign_proposal(proposal, 5));
    assert_eq!(ledger.record_results(transactions), [Waiting; 2]);
    let confirmations: [_; 6] =
        std::array::from_fn(|index| ledger.sign_approval(&proposals[index / 3], index % 3));
    assert_eq!(ledger.record_results(confirmations), [[Applied; 3], [Failed; 3]].concat()[..]);
    let transactions = [ledger.sign_approval(&third, 4), ledger.sign_proposal(&fourth, 5)];
    assert_eq!(ledger.record_results(transactions), [AlreadyClosed, Failed]);
    let stale = Proposal { expiry_round: 9, ..fourth };
    let expected = ChangeError::StaleCommittee { expected: 5, actual: 1 };
    assert_eq!(ledger.find_refusal(&ledger.sign_proposal(&stale, 5)), expected);
    assert_eq!(ledger.get_newest().validators.len(), 6);
}

#[test]
fn a_change_of_the_validators_needs_more_than_f_confirmations_in_one_record() {
    let operator_key = derive_new_key(0);
    let mut ledger = TestLedger::with_settings(7, 1, |settings| {
        settings.validators[6].operator_key = operator_key.get_public_key();
    });
    let proposal = ledger.propose_removal(5);
    assert_eq!(ledger.record_results([ledger.sign_proposal(&proposal, 5)]), [Waiting]);
    let keys = ledger.consortium.validator_keys.clone();
    let confirm = |ledger: &TestLedger, sender: &SecretKey| {
        let (proposal_hash, approvals) =
            (proposal.compute_hash(), vec![proposal.create_approval(&keys[0])]);
        ledger.sign_body(sender, Body::Approvals(ProposalApprovals { proposal_hash, approvals }))
    };
    // An operator and its validator count once, and the confirmations of two records do not add up.
    for senders in [[&keys[1], &keys[6], &operator_key], [&keys[2], &keys[6], &operator_key]] {
        let transactions = senders.map(|sender| confirm(&ledger, sender));
        assert_eq!(ledger.record_results(transactions), [Waiting; 3]);
    }
    let transactions = [1, 2, 6].map(|index| confirm(&ledger, &keys[index]));
    assert_eq!(ledger.record_results(transactions), [Applied; 3]);
    assert_eq!(ledger.get_newest().validators.len(), 6);
}

#[test]
fn a_proposal_whose_edits_have_become_invalid_fails_as_a_whole() {
    let mut ledger = create_ledger();
    let proposal =
        ledger.create_proposal(vec![Edit::SetMaxHiddenUnits(7), freeze_bank(0), add_bank(6)]);
    let addition = ledger.sign_member_edits(&derive_registrar_key(0), vec![add_bank(6)]);
    ledger.settle_round(&[ledger.sign_proposal(&proposal, 2), addition]);
    ledger.settle_round(&[]);
    let expected = ledger.get_newest();
    let outcomes =
        ledger.record_outcomes([ledger.sign_approval(&proposal, 2), ledger.sign_submission(0, 90)]);
    assert!(matches!(outcomes, [Outcome::Proposal(Failed), Outcome::Scored { .. }]));
    assert_eq!(ledger.get_newest(), expected);
}

/// Expected to fail: a proposal evicts a later claimant of its keys, but not of its names.
#[test]
#[should_panic(expected = "the registrar has blocked the proposal")]
fn a_registrar_cannot_block_a_proposed_bank_by_taking_its_name() {
    let mut ledger = create_ledger();
    let proposal = ledger.create_proposal(vec![add_bank(6)]);
    ledger.settle_round(&[ledger.sign_proposal(&proposal, 2)]);
    let (name, public_key) = (format_name(6), derive_new_public_key(0));
    let claim = vec![Edit::AddBank { name, public_key, delegate: None }];
    ledger.activate_edits(ledger.sign_member_edits(&derive_registrar_key(0), claim));
    let [result] = ledger.record_results([ledger.sign_approval(&proposal, 2)]);
    assert!(result != Failed, "the registrar has blocked the proposal");
}

#[test]
fn a_second_change_of_the_rules_waits_and_then_applies_by_itself() {
    let mut ledger = create_ledger();
    let mut proposals = [7, 8].map(|limit| ledger.propose_limit(limit));
    proposals.sort_by_key(Proposal::compute_hash);
    let [first, second] = proposals.each_ref().map(|proposal| ledger.sign_proposal(proposal, 3));
    let change = ledger.sign_edits(vec![Edit::SetMaxHiddenUnits(9)]);
    let expected = [
        Outcome::Proposal(Applied),
        Outcome::Proposal(Waiting),
        Outcome::Change(ChangeResult::Superseded),
    ];
    assert_eq!(ledger.record_outcomes([first, second, change]), expected);
    assert_eq!(ledger.record_results([ledger.sign_operator_edits(vec![add_bank(6)])]), [Applied]);
    let parent = ledger.get_newest();
    let header = ledger.settle_round(&[]).record.header;
    assert_eq!(header.get_applied_proposal().map(|signed| &signed.proposal), Some(&proposals[1]));
    assert_eq!(
        header.derive_successor(&parent, &Ed25519),
        Ok(ledger.get_newest().without_members())
    );
}

#[test]
fn an_operator_has_four_open_proposals_and_only_it_can_retract_them() {
    let mut ledger = create_ledger();
    let proposals = [1, 2, 3, 4, 5].map(|limit| ledger.propose_limit(limit));
    let results = ledger.record_results(proposals.each_ref().map(|p| ledger.sign_proposal(p, 1)));
    let find_proposal =
        |result| &proposals[results.iter().position(|other| *other == result).unwrap()];
    let (open, dropped) = (find_proposal(Open), find_proposal(OverLimit));
    assert_eq!(ledger.state.get_proposals().iterate_open().count(), 4);
    assert_eq!(ledger.record_results([ledger.sign_operator_edits(vec![add_bank(6)])]), [Applied]);
    let retract = |ledger: &TestLedger, index: usize| {
        let body = Body::Retraction { proposal_hash: open.compute_hash() };
        ledger.sign_body(&ledger.consortium.validator_keys[index], body)
    };
    assert_eq!(ledger.record_results([retract(&ledger, 1)]), [Open]);
    let transactions = [retract(&ledger, 0), ledger.sign_proposal(dropped, 1)];
    assert_eq!(ledger.record_results(transactions), [Retracted, Open]);
}

#[test]
fn the_open_proposals_of_an_operator_have_at_most_256_kib() {
    let mut ledger = create_ledger();
    let transactions = [0, 1, 2].map(|index| {
        ledger.sign_proposal(&ledger.create_proposal(vec![freeze_bank(index); 9_000]), 0)
    });
    let mut results = ledger.record_results(transactions);
    results.sort();
    assert_eq!(results, [Open, Open, OverLimit]);
}

#[test]
fn a_validator_sends_for_its_offline_operator_but_cannot_approve() {
    let operator_key = derive_new_key(0);
    let mut ledger = TestLedger::with_settings(4, 1, |settings| {
        let operator_key = operator_key.get_public_key();
        settings.validators[0] = Validator { operator_key, ..settings.validators[0].clone() };
    });
    let (proposal, validator_key) =
        (ledger.propose_limit(7), ledger.consortium.validator_keys[0].clone());
    let send = |ledger: &TestLedger, sender: &SecretKey, approver: &SecretKey| {
        let signed = SignedProposal {
            proposal: proposal.clone(),
            approvals: vec![proposal.create_approval(approver)],
        };
        ledger.sign_body(sender, Body::Proposal(Box::new(signed)))
    };
    let result = ledger.check_admission(&send(&ledger, &validator_key, &validator_key));
    assert!(matches!(result, Err(HeaderError::UnapprovedProposal(_))));
    assert!(matches!(
        ledger.find_refusal(&ledger.sign_approval(&proposal, 0)),
        ChangeError::InvalidApproval(_)
    ));
    let result =
        ledger.check_admission(&send(&ledger, &ledger.consortium.bank_keys[0], &operator_key));
    assert!(matches!(result, Err(HeaderError::UnknownOperator(_))));
    assert_eq!(ledger.record_results([send(&ledger, &validator_key, &operator_key)]), [Open]);
    let open = ledger.state.get_proposals().find_open(&proposal.compute_hash()).unwrap();
    assert_eq!(open.proposer, operator_key.get_public_key());
}

#[test]
fn an_approval_of_one_proposal_is_none_of_another() {
    let ledger = create_ledger();
    let key = &ledger.consortium.validator_keys[0];
    let approve = |approvals| {
        let proposal_hash = ledger.propose_limit(8).compute_hash();
        ledger.find_refusal(
            &ledger.sign_body(key, Body::Approvals(ProposalApprovals { proposal_hash, approvals })),
        )
    };
    assert!(matches!(
        approve(vec![ledger.propose_limit(7).create_approval(key)]),
        ChangeError::InvalidApproval(_)
    ));
    assert_eq!(approve(vec![]), ChangeError::TooFewApprovals { expected: 1, actual: 0 });
}

#[test]
fn a_state_with_an_altered_proposal_or_approval_is_refused() {
    let mut ledger = create_ledger();
    let proposal = ledger.propose_limit(7);
    let header = ledger.settle_round(&[ledger.sign_proposal(&proposal, 1)]).record.header;
    let approval = proposal.create_approval(&ledger.consortium.validator_keys[0]);
    for part in [borsh::to_vec(&proposal).unwrap(), borsh::to_vec(&approval).unwrap()] {
        let mut encoding = borsh::to_vec(&ledger.state).unwrap();
        let offset = encoding.windows(part.len()).position(|window| window == part).unwrap();
        encoding[offset + part.len() - 1] ^= 1;
        let state = borsh::from_slice::<LedgerState>(&encoding);
        assert!(!state.is_ok_and(|state| state.verify_commitment(&header).is_ok()));
    }
}

#[test]
fn the_edits_that_scan_all_banks_are_limited() {
    let ledger = create_ledger();
    let freeze_banks = |count| vec![Edit::FreezeBanks { registrar: "north".to_owned() }; count];
    assert_eq!(ledger.check_admission(&ledger.sign_operator_edits(freeze_banks(16))), Ok(()));
    let refusal = ledger.find_refusal(&ledger.sign_operator_edits(freeze_banks(17)));
    assert_eq!(refusal, ChangeError::TooManyBulkEdits { actual: 17, max: 16 });
    let refusal =
        ledger.find_refusal(&ledger.sign_member_edits(&derive_registrar_key(0), freeze_banks(2)));
    assert_eq!(refusal, ChangeError::TooManyBulkEdits { actual: 2, max: 1 });
}

#[test]
fn the_longest_entry_and_the_longest_applied_proposal_fit_one_response() {
    let mut ledger = TestLedger::new(zkpot_ledger::MAX_VALIDATOR_COUNT, 1);
    let sign_edits = |rule_count, freeze_count, approval_count| {
        let edits =
            [vec![Edit::SetMaxHiddenUnits(7); rule_count], vec![freeze_bank(0); freeze_count]];
        ledger.sign_proposal(&ledger.create_proposal(edits.concat()), approval_count)
    };
    // The edits have 5 and 11 bytes.
    let (applied, longest) = (sign_edits(9_826, 2, 256), sign_edits(0, 11_903, 0));
    let expected = ChangeError::RuleEditsTooLarge { length: (48 << 10) + 1, max_length: 48 << 10 };
    assert_eq!(ledger.find_refusal(&sign_edits(9_824, 3, 0)), expected);
    let id = longest.get_header().compute_id();
    let proof = ledger.settle_round(&[applied, longest]).prove_inclusion(id).unwrap();
    assert!(proof.final_header.header.get_applied_proposal().is_some());
    // The margin is for the signatures beyond a quorum, the queue of holdouts and the withdrawals.
    let length = borsh::object_length(&proof).unwrap() + (32 << 10);
    assert!(length <= zkpot_ledger::DirectResponse::MAX_ENCODED_LENGTH, "{length}");
}

#[test]
fn a_member_that_claims_a_key_of_an_open_proposal_loses_it() {
    let mut ledger = create_ledger();
    let proposal =
        ledger.create_proposal(vec![rotate_key(0, 0), set_recovery_key(0, 1), rotate_key(5, 2)]);
    ledger.settle_round(&[ledger.sign_proposal(&proposal, 2)]);
    ledger.settle_round(&[
        ledger.sign_member_edits(&derive_recovery_key(2), vec![rotate_key(2, 0)]),
        ledger.sign_member_edits(&derive_recovery_key(4), vec![set_recovery_key(4, 1)]),
        ledger.sign_member_edits(&derive_recovery_key(0), vec![rotate_key(0, 2)]),
    ]);
    ledger.settle_round(&[]);
    // A new proposal cannot hide an eviction from its approvers.
    let refusal = ledger.find_refusal(&ledger.sign_operator_edits(vec![rotate_key(1, 0)]));
    assert!(refusal.to_string().contains("occurs twice"));
    let expected = proposal.apply_admitted(&ledger.get_newest(), 6).unwrap();
    assert_eq!(ledger.record_results([ledger.sign_approval(&proposal, 2)]), [Applied]);
    let newest = ledger.get_newest();
    assert_eq!(*newest, expected);
    let keys = [0, 2, 4, 5].map(|id| (newest.banks[id].public_key, newest.banks[id].recovery_key));
    let [first, second, third] = [0, 1, 2].map(|index| Some(derive_new_public_key(index)));
    let unchanged = Some(ledger.consortium.bank_keys[4].get_public_key());
    assert_eq!(keys, [(first, second), (None, None), (unchanged, None), (third, None)]);
    assert_eq!(newest.banks[2].registrar.as_deref(), Some("north"));
}

#[test]
fn from_version_5_on_it_takes_more_than_f_operators_to_retract_a_proposal_with_a_quorum() {
    for (rules_version, expected) in [(4, [Retracted, Unknown]), (5, [Waiting, Retracted])] {
        let mut ledger = TestLedger::with_settings(5, 1, |s| s.rules_version = rules_version);
        let proposal = ledger.propose_removal(4);
        assert_eq!(ledger.record_results([ledger.sign_copy(&proposal, 4, 4)]), [Waiting]);
        let [first] = ledger.record_results([ledger.sign_retraction(&proposal, 4)]);
        assert_eq!(
            borsh::from_slice(&borsh::to_vec(&ledger.state).unwrap()).ok(),
            Some(ledger.state.clone())
        );
        ledger.settle_round(&[ledger.sign_retraction(&proposal, 4)]);
        let [second] = ledger.record_results([ledger.sign_retraction(&proposal, 1)]);
        assert_eq!([first, second], expected, "rules version {rules_version}");
    }
}

#[test]
fn a_proposal_stays_open_until_each_of_its_proposers_has_retracted_it() {
    for (is_same_record, order) in [(true, [0, 3]), (true, [3, 0]), (false, [3, 0])] {
        let mut ledger = create_ledger();
        let proposal = ledger.propose_removal(3);
        if !is_same_record {
            ledger.settle_round(&[ledger.sign_copy(&proposal, 0, 3)]);
        }
        ledger.settle_round(&[3, 0].map(|index| ledger.sign_copy(&proposal, 1, index)));
        let results =
            order.map(|index| ledger.record_results([ledger.sign_retraction(&proposal, index)]));
        assert_eq!(results, [[Open], [Retracted]]);
    }
}

#[test]
fn a_co_proposer_needs_capacity_and_uses_it() {
    let mut ledger = create_ledger();
    let proposals = [1, 2, 3, 4, 5].map(|limit| ledger.propose_limit(limit));
    for (index, proposal) in proposals.iter().enumerate() {
        ledger.settle_round(&[ledger.sign_copy(proposal, 0, 1 + index % 2)]);
        ledger.settle_round(&[ledger.sign_copy(proposal, 0, 0)]);
    }
    let key = ledger.consortium.validator_keys[0].get_public_key();
    let open = ledger.state.get_proposals().iterate_open();
    assert_eq!(open.filter(|open| open.has_proposer(&key)).count(), 4);
}

#[test]
fn from_version_5_on_waiting_proposals_apply_in_the_order_of_their_quorums() {
    for (rules_version, expected_indexes) in [(4, [3, 1, 0, 2]), (5, [3, 2, 1, 0])] {
        let mut ledger = TestLedger::with_settings(4, 1, |s| s.rules_version = rules_version);
        let mut proposals = [7, 8, 9, 10].map(|limit| ledger.propose_limit(limit));
        proposals.sort_by_key(Proposal::compute_hash);
        let mut applied_indexes = Vec::new();
        for index in (-4..4).rev() {
            let proposal = usize::try_from(index).map(|index| &proposals[index]);
            let transactions = Vec::from_iter(proposal.map(|each| ledger.sign_proposal(each, 3)));
            let header = ledger.settle_round(&transactions).record.header;
            let applied = header.get_applied_proposal().map(|signed| &signed.proposal);
            applied_indexes.extend(proposals.iter().position(|each| Some(each) == applied));
        }
        assert_eq!(applied_indexes, expected_indexes, "rules version {rules_version}");
    }
}
