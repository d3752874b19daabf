//! The persistent list of banks, against a `Vec`.

use proptest::prelude::*;
use zkpot_ledger::{
    Bank, Banks, ChangedBank, ConfigurationError, Departure, MAX_BANK_COUNT, MembersDelta, Settings,
};

use super::*;

fn describe_bank(index: usize) -> Bank {
    Bank { name: format_name(index), ..Bank::default() }
}

/// Lengths around those at which each level of the tree gets another node.
fn generate_length() -> impl Strategy<Value = usize> {
    (prop::sample::select(vec![1usize, 16, 256, 4_096]), 0..3usize)
        .prop_map(|(length, offset)| length + offset - 1)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn an_edited_list_equals_a_new_one_and_leaves_its_base_unchanged(
        lengths in [generate_length(), generate_length(), generate_length()],
        edited_indexes in prop::collection::vec(any::<prop::sample::Index>(), 0..5),
    ) {
        let original: Vec<_> = (0..lengths[0]).map(describe_bank).collect();
        let base = Banks::from(original.clone());
        let base_root = base.compute_root();
        let (mut banks, mut expected) = (base.clone(), original.clone());
        banks.truncate(lengths[1]);
        expected.truncate(lengths[1]);
        banks.extend((expected.len()..lengths[2]).map(describe_bank));
        expected.extend((expected.len()..lengths[2]).map(describe_bank));
        for index in edited_indexes.iter().filter(|_| !banks.is_empty()).collect::<Vec<_>>() {
            let index = index.index(expected.len());
            (banks[index].is_frozen, expected[index].is_frozen) = (true, true);
        }
        prop_assert_eq!(borsh::to_vec(&banks).unwrap(), borsh::to_vec(&expected).unwrap());
        prop_assert_eq!(banks.compute_root(), Banks::from(expected.clone()).compute_root());
        prop_assert_eq!(banks.compute_root() == base_root, expected == original);
        let changed_ids = (0..expected.len()).filter(|id| expected.get(*id) != original.get(*id));
        prop_assert!(changed_ids.map(|id| id as u32).eq(banks.list_changed_ids(&base)));
        prop_assert_eq!(Vec::from(base), original);
    }
}

#[test]
fn a_delta_has_only_the_changed_banks_and_applies_in_both_directions() {
    let mut ledger = create_ledger();
    ledger.activate_edits(ledger.sign_member_edits(&derive_registrar_key(0), vec![add_bank(6)]));
    let base = ledger.get_newest();
    ledger.activate_edits(
        ledger.sign_member_edits(&derive_registrar_key(0), vec![add_bank(7), rotate_key(1, 0)]),
    );
    let target = ledger.get_newest();
    let delta = target.compute_members_delta(&base);
    assert!(delta.banks.iter().map(|changed| changed.id).eq([1, 7]));
    assert_eq!(delta.apply_to(&base).unwrap(), *target);
    let reverted = base.compute_members_delta(&target).apply_to(&target).unwrap();
    assert_eq!((&reverted, reverted.find_bank_by_name("bank-7")), (&*base, None));
    assert_eq!(reverted.find_bank_id(&ledger.consortium.bank_keys[1].get_public_key()), Some(1));

    let gap = vec![ChangedBank { id: 8, bank: describe_bank(8) }];
    for invalid in [
        MembersDelta { banks: gap, ..delta.clone() },
        MembersDelta { bank_count: 9, ..delta.clone() },
    ] {
        assert_eq!(invalid.apply_to(&base), Err(ConfigurationError::IncompleteDelta));
    }
    let result = MembersDelta { registrars: Some(Vec::new()), ..delta }.apply_to(&base);
    assert!(matches!(result, Err(ConfigurationError::UnknownRegistrar { .. })));
}

#[test]
fn a_configuration_with_too_many_banks_is_refused() {
    let banks = (0..=MAX_BANK_COUNT).map(describe_bank).collect();
    let result = Configuration::try_from(Settings { banks, ..create_ledger().consortium.settings });
    assert!(matches!(result, Err(ConfigurationError::OutOfRange { field: "the bank count", .. })));
}

#[test]
fn the_settings_with_the_most_and_longest_banks_decode() {
    let (text, key) = ("x".repeat(255), Some(derive_registrar_key(0).get_public_key()));
    let bank = Bank {
        name: text.clone(),
        public_key: key,
        delegate: Some(text.clone()),
        recovery_key: key,
        registrar: Some(text.clone()),
        group: Some(text),
        is_frozen: true,
        departure: Some(Departure { last_round: 1, last_key: key }),
        recovery_count: 1,
    };
    let banks = vec![bank; MAX_BANK_COUNT].into();
    let bytes = borsh::to_vec(&Settings { banks, ..create_ledger().consortium.settings }).unwrap();
    assert_eq!(borsh::from_slice::<Settings>(&bytes).unwrap().banks.len(), MAX_BANK_COUNT);
}

#[test]
fn a_bank_has_one_encoding() {
    let plain = borsh::to_vec(&("a", 0u8, 0u8)).unwrap();
    assert_eq!(borsh::to_vec(&Bank { name: "a".to_owned(), ..Bank::default() }).unwrap(), plain);
    let marked = |is_frozen| borsh::to_vec(&("a", 2u8, [0u8; 5], is_frozen, [0u8; 5])).unwrap();
    assert!(borsh::from_slice::<Bank>(&marked(true)).unwrap().is_frozen);
    assert!(borsh::from_slice::<Bank>(&marked(false)).is_err());
}

#[test]
fn the_manual_has_the_right_test_vectors() {
    let describe_bank =
        |id: usize| Bank { name: id.to_string(), is_frozen: id == 16, ..Bank::default() };
    let banks = (0..17).map(describe_bank).collect();
    let members = Settings { banks, registrars: Vec::new(), ..create_ledger().consortium.settings };
    let (chain_id, edits) = ([2; 32].into(), vec![Edit::FreezeBank { name: "16".to_owned() }]);
    let proposal =
        Proposal { chain_id, committee_round: 1, expiry_round: 9, edits: edits.clone().into() };
    let request = zkpot_ledger::RecoveryRequest {
        chain_id,
        bank_key: [3; 32].into(),
        recovery_count: 0,
        expiry_round: 9,
        edits: edits.into(),
    };
    let table = format!(
        "| members' hash | `{}` |\n| proposal hash | `{}` |\n| hash of the `RecoveryRequest` | `{}` |\n",
        members.get_members_hash(),
        proposal.compute_hash(),
        request.compute_hash()
    );
    assert!(include_str!("../../../../../docs/encoding.md").contains(&table), "expected\n{table}");
}
