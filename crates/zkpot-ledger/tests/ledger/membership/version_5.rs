//! What rules version 5 denies to members. Each test also shows that version 4 still replays.

use zkpot_ledger::{Participant, RecoveryRequest, Settings};

use super::*;

fn create_ledger_with(rules_version: u32, edit: impl FnOnce(&mut Settings)) -> TestLedger {
    TestLedger::with_settings(4, 6, |settings| {
        *settings = Settings { rules_version, ..create_ledger().consortium.settings };
        edit(settings);
    })
}

fn enroll_in_group(bank_index: usize, group: &str) -> Vec<Edit> {
    let (name, public_key) = (format_name(bank_index), derive_new_public_key(bank_index));
    let (delegate, recovery_key, registrar) = Default::default();
    let group = Some(group.to_owned());
    vec![Edit::EnrollBank { name, public_key, delegate, recovery_key, group, registrar }]
}

/// Returns a request of the recovery key of bank 0 in the genesis, which bank 5 sends.
fn sign_request(ledger: &TestLedger, edits: Vec<Edit>) -> Transaction {
    let request = RecoveryRequest {
        chain_id: ledger.get_newest().chain_id,
        bank_key: ledger.consortium.bank_keys[0].get_public_key(),
        recovery_count: 0,
        expiry_round: 50,
        edits: edits.into(),
    };
    let body = Body::Recovery(request.sign(&derive_recovery_key(0)).into());
    ledger.sign_body(&ledger.consortium.bank_keys[5], body)
}

#[test]
fn a_registrar_adds_no_bank_to_a_group_of_only_others() {
    for rules_version in [4, 5] {
        let mut ledger = create_ledger_with(rules_version, |settings| {
            settings.banks[5].group = Some("foreign".into());
            [0, 3].into_iter().for_each(|id| settings.banks[id].group = Some("shared".into()));
        });
        let sign = |index, bank_index, group| {
            ledger
                .sign_member_edits(&derive_registrar_key(index), enroll_in_group(bank_index, group))
        };
        assert_eq!(ledger.check_admission(&sign(0, 6, "foreign")).is_ok(), rules_version == 4);
        let transactions = [sign(0, 6, "shared"), sign(0, 7, "new"), sign(1, 8, "new")];
        ledger.settle_round(&transactions);
        assert_eq!(ledger.get_newest().banks.len(), if rules_version == 4 { 9 } else { 8 });
    }
}

#[test]
fn a_registrar_adds_no_bank_to_a_group_that_only_an_open_proposal_names() {
    for (rules_version, expected) in [(4, describe_edited(1, 0)), (5, describe_edited(0, 1))] {
        let mut ledger = create_ledger_with(rules_version, |_| {});
        let edit = Edit::SetGroup { name: format_name(5), group: Some("proposed".into()) };
        ledger.settle_round(&[ledger.sign_proposal(&ledger.create_proposal(vec![edit]), 2)]);
        let addition =
            ledger.sign_member_edits(&derive_registrar_key(0), enroll_in_group(6, "proposed"));
        assert_eq!(ledger.record_outcomes([addition]), [expected]);
    }
}

#[test]
#[should_panic(expected = "the key has left its group")]
fn a_registrar_takes_no_key_out_of_its_group_under_a_new_name() {
    let mut ledger = create_ledger_with(5, |settings| settings.banks[0].group = Some("own".into()));
    let public_key = ledger.consortium.bank_keys[0].get_public_key();
    for edit in [
        Edit::RemoveBank { name: format_name(0) },
        Edit::AddBank { name: format_name(6), public_key, delegate: None },
    ] {
        ledger.activate_edits(ledger.sign_member_edits(&derive_registrar_key(0), vec![edit]));
    }
    let newest = ledger.get_newest();
    let id = newest.find_bank_id(&public_key);
    assert!(id.is_none_or(|id| newest.get_group(id) == Some("own")), "the key has left its group");
}

#[test]
fn a_recovery_key_lifts_no_freeze_while_its_registrar_is_frozen() {
    for rules_version in [4, 5] {
        let mut ledger = create_ledger_with(rules_version, |_| {});
        let north = || "north".to_owned();
        let freezes =
            vec![Edit::FreezeBanks { registrar: north() }, Edit::FreezeRegistrar { name: north() }];
        ledger.settle_round(&[
            ledger.sign_member_edits(&derive_registrar_key(0), freezes),
            ledger.sign_member_edits(&derive_recovery_key(0), vec![rotate_key(0, 0)]),
        ]);
        let unfreeze = vec![Edit::UnfreezeBank { name: format_name(2) }];
        ledger.settle_round(&[ledger.sign_member_edits(&derive_recovery_key(2), unfreeze)]);
        let banks = &ledger.get_newest().banks;
        assert_eq!(banks[0].public_key, Some(derive_new_public_key(0)));
        assert_eq!([banks[0].is_frozen, banks[2].is_frozen], [rules_version == 5; 2]);
    }
}

#[test]
fn the_operators_rotation_lifts_a_freeze_of_the_same_key() {
    for rules_version in [4, 5] {
        let mut ledger = create_ledger_with(rules_version, |_| {});
        ledger.activate_edits(
            ledger.sign_member_edits(&derive_recovery_key(0), vec![rotate_key(0, 0)]),
        );
        ledger.activate_edits(ledger.sign_operator_edits(vec![freeze_bank(0), rotate_key(0, 0)]));
        assert_eq!(ledger.get_newest().banks[0].is_frozen, rules_version == 4);
    }
}

#[test]
fn the_operators_rotation_to_the_same_key_lifts_no_freeze_of_the_bank() {
    for edits in [vec![rotate_key(0, 0)], vec![freeze_bank(0), rotate_key(0, 0)]] {
        let mut ledger = create_ledger_with(5, |_| {});
        for edit in [rotate_key(0, 0), freeze_bank(0)] {
            ledger.activate_edits(ledger.sign_member_edits(&derive_recovery_key(0), vec![edit]));
        }
        ledger.activate_edits(ledger.sign_operator_edits(edits));
        assert!(ledger.get_newest().banks[0].is_frozen);
    }
}

#[test]
fn one_record_applies_one_rotating_request_of_a_bank() {
    for (rules_version, expected) in [(4, 3), (5, 2)] {
        let mut ledger = create_ledger_with(rules_version, |_| {});
        let edits = [freeze_bank(0), rotate_key(0, 0), rotate_key(0, 1)];
        let outcomes = ledger.record_outcomes(edits.map(|edit| sign_request(&ledger, vec![edit])));
        assert_eq!(outcomes.iter().filter(|outcome| outcome.is_applied_edit()).count(), expected);
        assert!(!ledger.get_newest().banks[0].is_frozen);
    }
}

#[test]
fn an_applied_request_stays_void_after_its_bank_is_discarded_and_added_again() {
    for rules_version in [4, 5] {
        let mut ledger = create_ledger_with(rules_version, |_| {});
        let bank = ledger.get_newest().banks[0].clone();
        ledger.activate_edits(sign_request(&ledger, vec![freeze_bank(0)]));
        let addition = Edit::EnrollBank {
            name: bank.name,
            public_key: bank.public_key.unwrap(),
            delegate: None,
            recovery_key: bank.recovery_key,
            group: None,
            registrar: None,
        };
        let discard = Edit::DiscardBanks { registrar: "north".into(), first_id: 0 };
        ledger.activate_edits(ledger.sign_operator_edits(vec![discard, addition]));
        let result = ledger.check_admission(&sign_request(&ledger, vec![freeze_bank(0)]));
        assert_eq!(result.is_ok(), rules_version == 4, "{result:?}");
    }
}

#[test]
fn the_last_round_of_version_4_has_none_of_these_rules() {
    let mut ledger =
        create_ledger_with(4, |settings| settings.banks[5].group = Some("foreign".into()));
    ledger.settle_round(&[ledger.sign_operator_edits(vec![Edit::SetRulesVersion(5)])]);
    let addition =
        ledger.sign_member_edits(&derive_registrar_key(0), enroll_in_group(6, "foreign"));
    assert_eq!(ledger.record_outcomes([addition]), [describe_edited(1, 0)]);
}

#[test]
fn a_bank_that_claims_the_key_of_a_proposed_curator_is_evicted() {
    for rules_version in [4, 5] {
        let mut ledger = create_ledger_with(rules_version, |_| {});
        let curator = Participant { name: "desk".into(), public_key: derive_new_public_key(6) };
        let proposal = ledger.create_proposal(vec![Edit::AddCurator(curator)]);
        ledger.settle_round(&[ledger.sign_proposal(&proposal, 2)]);
        ledger
            .activate_edits(ledger.sign_member_edits(&derive_registrar_key(0), vec![add_bank(6)]));
        // A proposal that follows the claim could evict a legitimate bank.
        let result = ledger.check_admission(&ledger.sign_proposal(&proposal, 2));
        assert_eq!(result.is_ok(), rules_version == 4, "{result:?}");
        ledger.activate_edits(ledger.sign_approval(&proposal, 2));
        let newest = ledger.get_newest();
        assert_eq!(
            (newest.curators.len(), newest.banks[6].public_key.is_some()),
            (1, rules_version == 4)
        );
    }
}

#[test]
fn a_freeze_of_all_banks_leaves_the_reads_of_former_ones() {
    for rules_version in [4, 5] {
        let mut ledger = create_ledger_with(rules_version, |_| {});
        for edit in [
            Edit::RemoveBank { name: format_name(0) },
            Edit::FreezeBanks { registrar: "north".into() },
        ] {
            ledger.activate_edits(ledger.sign_member_edits(&derive_registrar_key(0), vec![edit]));
        }
        let last_key = ledger.get_newest().banks[0].departure.unwrap().last_key;
        assert_eq!(last_key.is_some(), rules_version == 5);
    }
}
