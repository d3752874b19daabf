//! From which round a freeze stops rewards and registrations.

use zkpot_ledger::{Body, EditList, HeaderError, MAX_SENDER_WEIGHT, RecordError, Registration};

use super::*;

const FROZEN: Outcome = Outcome::Frozen { bank: 0 };

fn sign_registration(ledger: &TestLedger, commitment_byte: u8) -> Transaction {
    let registration =
        Registration { sequence_number: 0, commitment: [commitment_byte; 32].into() };
    ledger.sign_body(&ledger.consortium.bank_keys[0], Body::Registration(registration))
}

#[test]
fn a_frozen_key_counts_in_neither_of_the_two_rounds_that_still_admit_it() {
    let mut ledger = create_ledger();
    ledger.settle_round(&[sign_registration(&ledger, 1)]);
    let winner = Outcome::Scored { bank: 1, rank: Some(1), reward: 500_000 };
    let [.., submission, registration, rival] = ledger.record_outcomes([
        ledger.sign_member_edits(&derive_recovery_key(0), vec![freeze_bank(0)]),
        ledger.sign_submission(0, 90),
        sign_registration(&ledger, 2),
        ledger.sign_submission(1, 50),
    ]);
    assert_eq!([submission, registration, rival], [FROZEN, FROZEN, winner]);
    let transactions = [
        ledger.sign_submission(0, 90),
        sign_registration(&ledger, 3),
        ledger.sign_submission(1, 50),
    ];
    assert_eq!(ledger.record_outcomes(transactions), [FROZEN, FROZEN, winner]);

    let result = ledger.check_admission(&ledger.sign_submission(0, 90));
    assert!(matches!(result, Err(HeaderError::UnknownBank(_))));
    assert_eq!(ledger.state.get_balances().0[0], 0);
    assert_eq!(ledger.state.get_registration(0).unwrap().1.commitment, [1; 32].into());
    let (configuration, key) =
        (ledger.get_newest(), ledger.consortium.bank_keys[0].get_public_key());
    assert!(!configuration.is_participant(&key));
    assert_eq!(
        (configuration.find_frozen_bank_id(&key), configuration.get_member_count()),
        (Some(0), 6)
    );
}

#[test]
fn a_freeze_and_a_rotation_in_one_round_void_only_the_old_key() {
    let mut ledger = create_ledger();
    let [.., submission] = ledger.record_outcomes([
        ledger.sign_member_edits(&derive_recovery_key(0), vec![rotate_key(0, 0)]),
        ledger.sign_member_edits(&derive_registrar_key(0), vec![freeze_bank(0)]),
        ledger.sign_submission(0, 90),
    ]);
    assert_eq!(
        [submission, ledger.record_outcomes([ledger.sign_submission(0, 90)])[0]],
        [FROZEN; 2]
    );
    ledger.consortium.bank_keys[0] = derive_new_key(0);
    ledger.settle_round(&[ledger.sign_submission(0, 90)]);
    assert_eq!(ledger.state.get_balances().0[0], 500_000);
}

#[test]
fn a_rotation_alone_costs_no_round() {
    let mut ledger = create_ledger();
    let rotation = ledger.sign_member_edits(&derive_recovery_key(0), vec![rotate_key(0, 0)]);
    ledger.settle_round(&[rotation, ledger.sign_submission(0, 90)]);
    ledger.settle_round(&[ledger.sign_submission(0, 90)]);
    ledger.consortium.bank_keys[0] = derive_new_key(0);
    ledger.settle_round(&[ledger.sign_submission(0, 90)]);
    assert_eq!(ledger.state.get_balances().0[0], 1_500_000);
}

#[test]
fn a_freeze_is_lifted_only_by_a_later_record() {
    let mut ledger = create_ledger();
    let unfreeze = |ledger: &TestLedger| {
        let edit = Edit::UnfreezeBank { name: format_name(0) };
        ledger.sign_member_edits(&derive_recovery_key(0), vec![edit])
    };
    let freeze = ledger.sign_member_edits(&ledger.consortium.bank_keys[0], vec![freeze_bank(0)]);
    let outcomes = ledger.record_outcomes([freeze, unfreeze(&ledger)]);
    assert_eq!(outcomes, [describe_edited(1, 0), describe_edited(0, 1)]);
    assert_eq!(ledger.activate_edits(unfreeze(&ledger)), describe_edited(1, 0));
    ledger.settle_round(&[ledger.sign_submission(0, 90)]);
    assert_eq!(ledger.state.get_balances().0[0], 500_000);
}

#[test]
fn operators_freeze_a_key_with_a_proposal_or_a_change() {
    for sign_edits in [TestLedger::sign_operator_edits, TestLedger::sign_edits] {
        let mut ledger = create_ledger();
        let edits = sign_edits(&ledger, vec![freeze_bank(0), rotate_key(0, 0)]);
        assert_eq!(ledger.record_outcomes([edits, ledger.sign_submission(0, 90)])[1], FROZEN);
        assert_eq!(ledger.get_newest().find_bank_id(&derive_new_public_key(0)), Some(0));
    }
}

#[test]
fn a_removed_bank_keeps_its_last_key_unless_that_is_frozen() {
    let mut ledger = create_ledger();
    let remove = |index| Edit::RemoveBank { name: format_name(index) };
    let edits = vec![remove(0), remove(1), remove(2), freeze_bank(1)];
    ledger.activate_edits(ledger.sign_member_edits(&derive_registrar_key(0), edits));
    ledger.activate_edits(ledger.sign_member_edits(&derive_registrar_key(0), vec![freeze_bank(2)]));
    let newest = ledger.get_newest();
    let departures =
        [0, 1, 2].map(|id| newest.banks[id].departure.map(|d| (d.last_round, d.last_key)));
    let last_key = Some(ledger.consortium.bank_keys[0].get_public_key());
    assert_eq!(departures, [Some((2, last_key)), Some((2, None)), Some((2, None))]);
    assert!(!newest.is_participant(&derive_recovery_key(0).get_public_key()));
}

#[test]
fn a_replay_detects_a_forged_freeze() {
    let ledger = create_ledger();
    let submission = ledger.sign_submission(0, 90);
    let (mut record, _) = ledger.state.build_record([submission.get_header()]).unwrap();
    record.entries[0].outcome = FROZEN;
    assert_eq!(ledger.state.apply_record(&record), Err(RecordError::Mismatch { round: 1 }));
}

#[test]
fn one_round_freezes_and_replaces_5000_keys_with_long_names() {
    let (count, key) = (5_000, derive_registrar_key(0));
    let format_name = |id: usize| format!("{id:0>100}");
    let mut ledger = TestLedger::with_settings(4, count + 1, |settings| {
        settings.registrars.push(Registrar::new("north".to_owned(), key.get_public_key()));
        for id in 0..count {
            let bank = &mut settings.banks[id];
            (bank.name, bank.registrar) = (format_name(id), Some("north".to_owned()));
        }
    });
    let rotations = (0..count).map(|id| Edit::RotateBankKey {
        name: format_name(id),
        public_key: derive_new_public_key(id),
    });
    let mut lists = EditList::split(rotations);
    lists.push(vec![Edit::FreezeBanks { registrar: "north".to_owned() }].into());
    assert!(lists.len() <= MAX_SENDER_WEIGHT);
    let edits = lists.into_iter().map(|list| ledger.sign_body(&key, Body::MemberEdits(list)));
    ledger.settle_round(&edits.collect::<Vec<_>>());
    let [stolen, other] = [4_999, 5_000].map(|id| ledger.sign_submission(id, 90));
    let outcomes = ledger.record_outcomes([stolen, other]);
    assert!(matches!(outcomes, [Outcome::Frozen { bank: 4_999 }, Outcome::Scored { .. }]));
    let configuration = ledger.state.get_configuration();
    assert!(
        (0..count)
            .all(|id| configuration.find_bank_id(&derive_new_public_key(id)) == Some(id as u32))
    );
}

#[test]
fn split_fills_a_header_exactly() {
    let ledger = create_ledger();
    // An edit with a name of 1 byte has 6 bytes, and 21,832 of them leave 3 bytes of a header.
    let split = |last_name: &str| {
        let names = std::iter::repeat_n("a", 21_831).chain([last_name]);
        EditList::split(names.map(|name| Edit::FreezeBank { name: name.to_owned() }))
    };
    assert_eq!((split("abcd").len(), split("abcde").len()), (1, 2));
    let body = Body::MemberEdits(split("abcd").remove(0));
    let transaction = ledger.sign_body(&derive_registrar_key(0), body);
    let length = borsh::object_length(transaction.get_header()).unwrap();
    assert_eq!(length, zkpot_ledger::MAX_HEADER_LENGTH);
}
