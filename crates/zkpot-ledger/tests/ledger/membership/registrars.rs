//! A registrar's limits and groups, and the repair after its key was stolen.

use zkpot_ledger::testing::describe_validator;
use zkpot_ledger::{Bank, ConfigurationError, LedgerState, ProposalResult, RewardRule};

use super::*;

fn replace_north(key: &SecretKey, edit: impl FnOnce(&mut Registrar)) -> Edit {
    let mut registrar = Registrar::new("north".to_owned(), key.get_public_key());
    edit(&mut registrar);
    Edit::ReplaceRegistrar(registrar)
}

fn enroll_bank(index: usize, group: Option<&str>, registrar: Option<&str>) -> Edit {
    Edit::EnrollBank {
        name: format_name(index),
        public_key: derive_new_public_key(index),
        delegate: None,
        recovery_key: Some(derive_recovery_key(index).get_public_key()),
        group: group.map(str::to_owned),
        registrar: registrar.map(str::to_owned),
    }
}

#[test]
fn a_registrar_adds_a_bank_in_every_round() {
    let mut ledger = create_ledger();
    for index in 6..12 {
        let addition = ledger.sign_member_edits(&derive_registrar_key(0), vec![add_bank(index)]);
        ledger.consortium.bank_keys.push(derive_new_key(index));
        let [edited, scored] =
            ledger.record_outcomes([addition, ledger.sign_submission(index - 2, 90)]);
        assert_eq!(edited, describe_edited(1, 0));
        assert_eq!(
            scored,
            Outcome::Scored { bank: index as u32 - 2, rank: Some(1), reward: 500_000 }
        );
    }
    assert_eq!(ledger.get_newest().count_registrar_banks("north"), 9);
}

#[test]
fn a_registrar_touches_no_validator_no_rule_and_no_other_bank() {
    let ledger = create_ledger();
    let key = derive_registrar_key(0);
    let refuse = |edit| ledger.find_refusal(&ledger.sign_member_edits(&key, vec![edit]));
    let south = || "south".to_owned();
    for edit in [
        Edit::AddValidator(describe_validator(4, &derive_new_key(0))),
        Edit::SetRewardRule(RewardRule::default()),
        replace_north(&key, |_| {}),
        Edit::SetGroup { name: format_name(0), group: None },
        Edit::SetRegistrar { name: format_name(5), registrar: Some("north".to_owned()) },
        Edit::DiscardBanks { registrar: "north".to_owned(), first_id: 0 },
    ] {
        assert!(matches!(refuse(edit), ChangeError::ForbiddenEdit { .. }));
    }
    for edit in [
        rotate_key(3, 0),
        freeze_bank(5),
        Edit::FreezeBanks { registrar: south() },
        Edit::FreezeRegistrar { name: south() },
        enroll_bank(6, None, Some("south")),
    ] {
        assert!(matches!(refuse(edit), ChangeError::NoAuthority { .. }));
    }
    let public_key = derive_new_public_key(0);
    let add = |name: &str, public_key| {
        refuse(Edit::AddBank { name: name.into(), public_key, delegate: None })
    };
    assert!(matches!(add("#9", public_key), ChangeError::ReservedName(_)));
    assert!(matches!(
        add("bank-5", public_key),
        ChangeError::InvalidResult(ConfigurationError::Duplicate { .. })
    ));
    assert!(matches!(
        add("a\n", public_key),
        ChangeError::InvalidResult(ConfigurationError::InvalidText { .. })
    ));
    assert!(matches!(
        add("a", [0; 32].into()),
        ChangeError::InvalidResult(ConfigurationError::MalformedKey(_))
    ));
}

#[test]
fn the_limit_counts_former_members_and_edits_of_the_previous_round() {
    let mut ledger = create_ledger();
    let key = derive_registrar_key(0);
    let limit = replace_north(&key, |registrar| registrar.max_bank_count = Some(4));
    ledger.activate_edits(ledger.sign_operator_edits(vec![limit]));
    let edits = vec![Edit::RemoveBank { name: format_name(0) }, add_bank(6)];
    ledger.settle_round(&[ledger.sign_member_edits(&key, edits)]);
    let outcomes = ledger.record_outcomes([ledger.sign_member_edits(&key, vec![add_bank(7)])]);
    assert_eq!(outcomes, [describe_edited(0, 1)]);
    let expected = ChangeError::RegistrarLimit { name: "north".to_owned(), max: 4 };
    assert_eq!(ledger.find_refusal(&ledger.sign_member_edits(&key, vec![add_bank(7)])), expected);
}

#[test]
fn a_registrar_without_a_limit_leaves_half_of_the_ids() {
    let mut ledger = create_ledger();
    let former_banks = (6..32_767).map(|id| Bank { name: format_name(id), ..Bank::default() });
    ledger.consortium.settings.banks.extend(former_banks);
    ledger.consortium.settings.registrars[1].max_bank_count = Some(9);
    ledger.state = LedgerState::from_genesis(ledger.consortium.build_genesis());
    let sign = |index, count| {
        ledger.sign_member_edits(
            &derive_registrar_key(index),
            (40_000..).take(count).map(add_bank).collect(),
        )
    };
    assert_eq!(ledger.check_admission(&sign(0, 1)), Ok(()));
    assert!(matches!(
        ledger.find_refusal(&sign(0, 2)),
        ChangeError::ReservedIds { first_id: 32_768, .. }
    ));
    assert_eq!(ledger.check_admission(&sign(1, 2)), Ok(()));
}

#[test]
fn a_registrar_cannot_readmit_a_bank_that_operators_removed() {
    let mut ledger = create_ledger();
    let key = derive_registrar_key(0);
    let remove = |index| vec![Edit::RemoveBank { name: format_name(index) }];
    ledger.settle_round(&[
        ledger.sign_operator_edits(remove(0)),
        ledger.sign_member_edits(&key, remove(1)),
    ]);
    let edits = vec![rotate_key(0, 0), rotate_key(1, 1)];
    assert_eq!(ledger.activate_edits(ledger.sign_member_edits(&key, edits)), describe_edited(1, 1));
    let newest = ledger.get_newest();
    assert_eq!(
        [0, 1].map(|id| newest.banks[id].public_key),
        [None, Some(derive_new_public_key(1))]
    );
    assert_eq!(newest.banks[1].departure, None);
}

#[test]
fn no_bank_and_no_registrar_can_leave_a_group() {
    let mut ledger = create_ledger();
    let key = derive_registrar_key(0);
    let grouping = replace_north(&key, |registrar| registrar.group = Some("hosted".to_owned()));
    ledger.activate_edits(ledger.sign_operator_edits(vec![grouping]));
    ledger.settle_round(&[ledger.sign_member_edits(&key, vec![enroll_bank(6, Some("own"), None)])]);
    let south_key = derive_registrar_key(1);
    let edits = vec![
        enroll_bank(7, Some("own"), None),
        Edit::RemoveBank { name: format_name(7) },
        rotate_key(7, 70),
    ];
    ledger.activate_edits(ledger.sign_member_edits(&south_key, edits));
    let expected = [Some("hosted"), None, Some("hosted"), Some("own")];
    let grouped = ledger.get_newest();
    assert_eq!([0, 3, 6, 7].map(|id| grouped.get_group(id)), expected);
    ledger.activate_edits(
        ledger.sign_operator_edits(vec![Edit::RemoveRegistrar { name: "north".to_owned() }]),
    );
    let detached = ledger.get_newest();
    assert_eq!([0, 3, 6, 7].map(|id| detached.get_group(id)), expected);
    assert!(!detached.is_participant(&key.get_public_key()));
}

#[test]
fn operators_undo_everything_that_a_stolen_registrar_key_did() {
    let mut ledger = create_ledger();
    let (original, stolen_key) = (ledger.get_newest(), derive_registrar_key(0));
    let [first_key, second_key] = [0, 1].map(|id| original.banks[id].public_key.unwrap());
    let theft = vec![
        rotate_key(0, 0),
        Edit::RotateBankKey { name: format_name(1), public_key: first_key },
        Edit::RotateBankKey { name: format_name(0), public_key: second_key },
        set_recovery_key(0, 1),
        set_recovery_key(1, 2),
        Edit::SetDelegate { name: format_name(1), delegate: None },
        Edit::RemoveBank { name: format_name(2) },
        enroll_bank(6, Some("rivals"), None),
        add_bank(7),
    ];
    ledger.activate_edits(ledger.sign_member_edits(&stolen_key, theft));

    let north = || "north".to_owned();
    let alarm =
        vec![Edit::FreezeRegistrar { name: north() }, Edit::FreezeBanks { registrar: north() }];
    let transactions =
        [alarm, vec![add_bank(8)]].map(|edits| ledger.sign_member_edits(&stolen_key, edits));
    assert_eq!(
        ledger.record_outcomes(transactions),
        [describe_edited(2, 0), describe_edited(0, 1)]
    );
    assert!(!ledger.get_newest().is_participant(&stolen_key.get_public_key()));
    let new_key = derive_new_key(99);
    let repair = vec![
        Edit::DiscardBanks { registrar: north(), first_id: 6 },
        replace_north(&new_key, |_| {}),
    ];
    let outcome = ledger.activate_edits(ledger.sign_operator_edits(repair));
    assert_eq!(outcome, Outcome::Proposal(ProposalResult::Applied));
    for _ in 0..2 {
        let edits = ledger.get_newest().list_restoring_edits(&original.banks, "north");
        ledger.activate_edits(ledger.sign_member_edits(&new_key, edits));
    }

    let restored = ledger.get_newest();
    assert_eq!(restored.list_restoring_edits(&original.banks, "north"), []);
    assert_eq!(restored.banks.list_changed_ids(&original.banks), [6, 7]);
    assert_eq!(
        restored.banks[6],
        Bank { name: "#6".to_owned(), is_frozen: true, ..Bank::default() }
    );
    assert_eq!((restored.count_registrar_banks("north"), restored.get_member_count()), (3, 6));
    assert_eq!(
        ledger.check_admission(&ledger.sign_member_edits(&new_key, vec![add_bank(6)])),
        Ok(())
    );
}

#[test]
fn a_restored_genesis_keeps_the_members_and_accepts_no_old_proposal() {
    let mut ledger = create_ledger();
    let proposal = ledger.create_proposal(vec![add_bank(9)]);
    let edits =
        ledger.sign_member_edits(&derive_registrar_key(0), vec![add_bank(6), freeze_bank(1)]);
    ledger.settle_round(&[
        edits,
        ledger.sign_proposal(&proposal, 2),
        ledger.sign_submission(0, 90),
    ]);
    let expected = ledger.get_newest().summarize_members();
    ledger.consortium.settings = ledger.state.derive_successor(0);
    ledger.consortium.settings.chain_id = [9; 32].into();
    ledger.state = LedgerState::from_genesis(ledger.consortium.build_genesis());
    assert!(ledger.get_newest().is_hashed_with_members());
    assert_eq!(ledger.get_newest().summarize_members(), expected);
    let refusal = ledger.find_refusal(&ledger.sign_proposal(&proposal, 3));
    assert!(matches!(refusal, ChangeError::WrongChain { .. }));
    let genesis = ledger.get_newest();
    let record = ledger
        .settle_round(&[ledger.sign_member_edits(&derive_registrar_key(0), vec![add_bank(7)])]);
    let successor = record.record.header.derive_successor(&genesis, &zkpot_ledger::Ed25519);
    assert_eq!(successor, Ok(ledger.get_newest().without_members()));
    assert_eq!(ledger.state.get_balances().0[0], 500_000);
}
