//! What each key may send, and whose edits win.

use zkpot_ledger::{
    Body, ChangeError, Ed25519, Edit, HeaderError, MemberRole, RecoveryRequest, SecretKey,
    SignedRecovery, Signer,
};

use super::*;

#[test]
fn a_bank_key_can_only_freeze_itself() {
    let ledger = create_ledger();
    let sign = |edit| ledger.sign_member_edits(&ledger.consortium.bank_keys[1], vec![edit]);
    assert_eq!(ledger.check_admission(&sign(freeze_bank(1))), Ok(()));
    assert!(matches!(ledger.find_refusal(&sign(freeze_bank(0))), ChangeError::NoAuthority { .. }));
    let leave_group = Edit::SetGroup { name: format_name(1), group: None };
    for edit in [rotate_key(1, 0), set_recovery_key(1, 0), add_bank(9), leave_group] {
        assert!(matches!(ledger.find_refusal(&sign(edit)), ChangeError::ForbiddenEdit { .. }));
    }
}

#[test]
fn a_recovery_key_controls_only_the_keys_of_its_bank() {
    let mut ledger = create_ledger();
    let key = derive_recovery_key(0);
    let refuse = |edits| ledger.find_refusal(&ledger.sign_member_edits(&key, edits));
    assert!(matches!(refuse(vec![rotate_key(1, 0)]), ChangeError::NoAuthority { .. }));
    let detach = Edit::SetRegistrar { name: format_name(0), registrar: None };
    assert!(matches!(refuse(vec![detach]), ChangeError::ForbiddenEdit { .. }));
    assert_eq!(
        refuse(vec![freeze_bank(0); 5]),
        ChangeError::InvalidEditCount { actual: 5, max: 4 }
    );
    assert_eq!(refuse(vec![]), ChangeError::InvalidEditCount { actual: 0, max: 4 });
    let submission = ledger.sign_submission(0, 50).get_header().body.clone();
    let result = ledger.check_admission(&ledger.sign_body(&key, submission));
    assert_eq!(result, Err(HeaderError::UnknownBank(key.get_public_key())));

    let edits = vec![set_recovery_key(0, 1), rotate_key(0, 0)];
    assert_eq!(ledger.activate_edits(ledger.sign_member_edits(&key, edits)), describe_edited(2, 0));
    let configuration = ledger.state.get_configuration();
    assert_eq!(configuration.find_bank_id(&derive_new_public_key(0)), Some(0));
    assert_eq!(
        configuration.find_role(&derive_new_public_key(1)),
        Some(MemberRole::RecoveryKey(0))
    );
    assert!(!configuration.is_participant(&key.get_public_key()));
}

#[test]
fn a_member_cannot_take_a_key_that_has_a_role() {
    let ledger = create_ledger();
    let TestLedger { consortium, .. } = &ledger;
    let other_keys =
        [&consortium.bank_keys[0], &consortium.bank_keys[5], &consortium.validator_keys[0]];
    for key in other_keys.into_iter().chain(&[derive_registrar_key(1), derive_recovery_key(4)]) {
        let public_key = key.get_public_key();
        let edit = Edit::RotateBankKey { name: format_name(0), public_key };
        let transaction = ledger.sign_member_edits(&derive_recovery_key(0), vec![edit]);
        assert_eq!(ledger.find_refusal(&transaction), ChangeError::KeyInUse(public_key));
    }
}

#[test]
fn a_refusal_names_the_index_of_the_edit() {
    let ledger = create_ledger();
    let edits = vec![add_bank(6), freeze_bank(3)];
    let error = ledger.check_admission(&ledger.sign_member_edits(&derive_registrar_key(0), edits));
    let expected = "edit 2: this registrar has no authority over \"bank-3\"";
    assert_eq!(error.unwrap_err().to_string(), expected);
}

#[test]
fn the_highest_authority_that_replaces_a_key_in_a_record_wins() {
    let mut ledger = create_ledger();
    let outcomes = ledger.record_outcomes([
        ledger.sign_operator_edits(vec![rotate_key(0, 0)]),
        ledger
            .sign_member_edits(&derive_registrar_key(0), vec![rotate_key(0, 1), rotate_key(2, 2)]),
        ledger.sign_member_edits(&derive_recovery_key(0), vec![rotate_key(0, 3)]),
        ledger.sign_member_edits(&derive_recovery_key(2), vec![set_recovery_key(2, 4)]),
        ledger.sign_member_edits(&derive_recovery_key(4), vec![rotate_key(4, 5)]),
    ]);
    let expected = [(1, 1), (0, 1), (0, 1), (1, 0)].map(|(a, s)| describe_edited(a, s));
    assert_eq!(outcomes[1..], expected);
    let ids =
        [0, 2, 5].map(|index| ledger.get_newest().find_bank_id(&derive_new_public_key(index)));
    assert_eq!(ids, [Some(0), Some(2), Some(4)]);
}

#[test]
fn a_replaced_key_is_admitted_for_one_more_round_but_can_do_nothing() {
    let mut ledger = create_ledger();
    let edits = vec![set_recovery_key(0, 0), rotate_key(1, 1)];
    let replacement = Registrar::new("south".to_owned(), derive_new_public_key(2));
    ledger.settle_round(&[
        ledger.sign_member_edits(&derive_registrar_key(0), edits),
        ledger.sign_operator_edits(vec![Edit::ReplaceRegistrar(replacement)]),
    ]);
    let expected = ledger.get_newest();
    let outcomes = ledger.record_outcomes([
        ledger.sign_member_edits(&derive_recovery_key(0), vec![freeze_bank(0), rotate_key(0, 3)]),
        ledger.sign_member_edits(&ledger.consortium.bank_keys[1], vec![freeze_bank(1)]),
        ledger.sign_member_edits(&derive_registrar_key(1), vec![freeze_bank(3), add_bank(6)]),
    ]);
    assert_eq!(outcomes, [describe_edited(0, 2), describe_edited(0, 1), describe_edited(0, 2)]);
    assert_eq!(ledger.get_newest(), expected);
    let transaction = ledger.sign_member_edits(&derive_recovery_key(0), vec![freeze_bank(0)]);
    assert!(matches!(ledger.find_refusal(&transaction), ChangeError::UnknownEditor(_)));
}

#[test]
fn a_conflict_skips_only_its_own_edit() {
    let mut ledger = create_ledger();
    ledger.settle_round(&[ledger.sign_member_edits(&derive_registrar_key(1), vec![add_bank(7)])]);
    let edits = vec![add_bank(6), add_bank(7), add_bank(8)];
    let outcomes =
        ledger.record_outcomes([ledger.sign_member_edits(&derive_registrar_key(0), edits)]);
    assert_eq!(outcomes, [describe_edited(2, 1)]);
    let newest = ledger.get_newest();
    let added =
        newest.banks.iter().skip(6).map(|bank| (&*bank.name, bank.registrar.as_deref().unwrap()));
    assert!(added.eq([("bank-7", "south"), ("bank-6", "north"), ("bank-8", "north")]));
}

fn sign_request(ledger: &TestLedger, key: &SecretKey, edits: Vec<Edit>) -> SignedRecovery {
    let (chain_id, bank_key) =
        (ledger.consortium.settings.chain_id, &ledger.consortium.bank_keys[0]);
    let bank_key = bank_key.get_public_key();
    let recovery_count = ledger.get_newest().banks[0].recovery_count;
    RecoveryRequest { chain_id, bank_key, recovery_count, expiry_round: 9, edits: edits.into() }
        .sign(key)
}

#[test]
fn an_offline_recovery_request_applies_once_whoever_sends_it() {
    let mut ledger = create_ledger();
    let signed =
        sign_request(&ledger, &derive_recovery_key(0), vec![freeze_bank(0), rotate_key(0, 0)]);
    let send = |ledger: &TestLedger, bank_index: usize| {
        let body = Body::Recovery(Box::new(signed.clone()));
        ledger.sign_body(&ledger.consortium.bank_keys[bank_index], body)
    };
    ledger.settle_round(&[]);
    assert_eq!(ledger.record_outcomes([send(&ledger, 0)]), [describe_edited(2, 0)]);
    // Otherwise the holder of the old key could freeze the new one.
    assert_eq!(ledger.record_outcomes([send(&ledger, 0)]), [describe_edited(0, 2)]);
    assert_eq!(ledger.get_newest().find_bank_id(&derive_new_public_key(0)), Some(0));
    assert!(matches!(ledger.find_refusal(&send(&ledger, 5)), ChangeError::StaleRecovery { .. }));
    assert!(matches!(
        ledger.check_admission(&send(&ledger, 0)),
        Err(HeaderError::UnknownParticipant(_))
    ));
}

#[test]
fn a_signed_freeze_cannot_be_replayed_after_the_key_is_unfrozen() {
    let (mut ledger, key) = (create_ledger(), derive_recovery_key(0));
    let send = |ledger: &TestLedger, signed: &SignedRecovery| {
        ledger.sign_body(&ledger.consortium.bank_keys[5], Body::Recovery(Box::new(signed.clone())))
    };
    let signed = sign_request(&ledger, &key, vec![freeze_bank(0)]);
    assert_eq!(ledger.record_outcomes([send(&ledger, &signed)]), [describe_edited(1, 0)]);
    let unfreeze =
        ledger.sign_member_edits(&key, vec![Edit::UnfreezeBank { name: format_name(0) }]);
    let outcomes = ledger.record_outcomes([send(&ledger, &signed), unfreeze]);
    assert_eq!(outcomes, [describe_edited(0, 1), describe_edited(1, 0)]);
    assert!(matches!(
        ledger.find_refusal(&send(&ledger, &signed)),
        ChangeError::StaleRecovery { .. }
    ));
    let second = sign_request(&ledger, &key, vec![freeze_bank(0)]);
    assert_eq!(ledger.record_outcomes([send(&ledger, &second)]), [describe_edited(1, 0)]);
}

#[test]
fn a_recovery_request_needs_its_signature_its_chain_and_its_rounds() {
    let ledger = create_ledger();
    let check = |signed: &SignedRecovery, round| {
        signed.check_request(ledger.state.get_configuration(), round, &Ed25519)
    };
    let (key, edits) = (derive_recovery_key(0), vec![rotate_key(0, 0)]);
    let signed = sign_request(&ledger, &key, edits.clone());
    assert_eq!(check(&signed, 9), Ok(()));
    assert!(matches!(check(&signed, 10), Err(ChangeError::InvalidExpiry { .. })));
    let request =
        RecoveryRequest { edits: vec![rotate_key(0, 1)].into(), ..signed.request.clone() };
    let altered = SignedRecovery { request, ..signed.clone() };
    assert_eq!(check(&altered, 1), Err(ChangeError::InvalidRecoverySignature));
    let foreign = RecoveryRequest { chain_id: [9; 32].into(), ..signed.request }.sign(&key);
    assert!(matches!(check(&foreign, 1), Err(ChangeError::WrongChain { .. })));
    for other_key in
        [&ledger.consortium.bank_keys[0], &derive_registrar_key(0), &derive_recovery_key(2)]
    {
        let result = check(&sign_request(&ledger, other_key, edits.clone()), 1);
        assert!(matches!(result, Err(ChangeError::StaleRecovery { .. })));
    }
    let unfreeze = sign_request(&ledger, &key, vec![Edit::UnfreezeBank { name: format_name(0) }]);
    assert!(matches!(check(&unfreeze, 1), Err(ChangeError::ForbiddenEdit { .. })));
}

#[test]
fn rules_version_3_admits_none_of_it() {
    let ledger = TestLedger::with_settings(4, 2, |settings| settings.rules_version = 3);
    let proposal = ledger.create_proposal(vec![add_bank(6)]);
    let own_freeze =
        ledger.sign_member_edits(&ledger.consortium.bank_keys[0], vec![freeze_bank(0)]);
    for transaction in
        [ledger.sign_proposal(&proposal, 3), ledger.sign_approval(&proposal, 0), own_freeze]
    {
        assert!(ledger.find_refusal(&transaction).to_string().contains("needs rules version 4"));
        assert!(ledger.state.build_record([transaction.get_header()]).is_err());
    }
    let change = ledger.sign_edits(vec![Edit::SetRulesVersion(4), freeze_bank(0)]);
    assert!(ledger.find_refusal(&change).to_string().contains("needs rules version 4"));
}
