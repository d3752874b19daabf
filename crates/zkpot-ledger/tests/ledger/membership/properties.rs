//! Whatever stolen keys send, they stay within their authority, and operators can undo it.

use proptest::prelude::*;
use zkpot_ledger::{Bank, Settings};

use super::*;

/// The keys that a thief generates.
const NEW_KEY_COUNT: usize = 4;

/// An edit of any kind, with names and keys that often exist and collide.
fn generate_edit() -> impl Strategy<Value = Edit> {
    let existing_keys = (0..6).flat_map(|id| [derive_key(1, "bank", id), derive_recovery_key(id)]);
    let keys: Vec<_> = existing_keys.step_by(3).map(|key| key.get_public_key()).collect();
    let key =
        prop_oneof![prop::sample::select(keys), (0..NEW_KEY_COUNT).prop_map(derive_new_public_key)];
    let registrar = prop::sample::select(&REGISTRAR_NAMES[..]).prop_map(str::to_owned);
    let bank_index = prop_oneof![0..3usize, 0..8usize];
    (0..17, bank_index.prop_map(format_name), key, registrar).prop_map(
        |(kind, name, public_key, registrar)| match kind {
            0 => Edit::AddBank { name, public_key, delegate: None },
            1 => {
                let (group, registrar) = (Some("group".to_owned()), Some(registrar));
                Edit::EnrollBank {
                    name,
                    public_key,
                    delegate: None,
                    recovery_key: None,
                    group,
                    registrar,
                }
            }
            2 => Edit::RemoveBank { name },
            3..=5 => Edit::RotateBankKey { name, public_key },
            6 | 7 => Edit::SetRecoveryKey { name, recovery_key: Some(public_key) },
            8 => Edit::SetRecoveryKey { name, recovery_key: None },
            9 => Edit::SetDelegate { name, delegate: None },
            10 => Edit::FreezeBank { name },
            11 => Edit::UnfreezeBank { name },
            12 => Edit::FreezeBanks { registrar },
            13 => Edit::SetGroup { name, group: Some("group".to_owned()) },
            14 => Edit::SetRegistrar { name, registrar: Some(registrar) },
            15 => Edit::ReplaceRegistrar(Registrar::new(registrar, public_key)),
            _ => Edit::SetMaxHiddenUnits(1),
        },
    )
}

fn generate_rounds() -> impl Strategy<Value = Vec<Vec<Edit>>> {
    prop::collection::vec(prop::collection::vec(generate_edit(), 0..12), 1..6)
}

/// Sends each edit with `stolen_key` and with each key that the thief generated, and returns the ledger
/// after all that was admitted has taken effect.
fn attack_ledger(stolen_key: &SecretKey, rounds: &[Vec<Edit>]) -> TestLedger {
    let mut ledger = create_ledger();
    let keys: Vec<_> = (0..NEW_KEY_COUNT).map(derive_new_key).chain([stolen_key.clone()]).collect();
    for edits in rounds {
        let configuration = ledger.state.get_configuration();
        let pairs =
            keys.iter().flat_map(|key| edits.iter().map(move |edit| (key, vec![edit.clone()])));
        let admitted = pairs.filter(|(key, edits)| {
            configuration.check_member_edits(&key.get_public_key(), &edits.clone().into()).is_ok()
        });
        let transactions: Vec<_> =
            admitted.map(|(key, edits)| ledger.sign_member_edits(key, edits)).collect();
        ledger.settle_round(&transactions);
    }
    ledger.settle_round(&[]);
    ledger
}

/// Returns all of `settings` that no member may change.
fn extract_rules(settings: &Settings) -> Settings {
    let banks = Default::default();
    Settings {
        banks,
        parent_hash: None,
        activation_round: 1,
        committee_round: None,
        ..settings.clone()
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_stolen_bank_key_changes_nothing_but_its_own_freeze(rounds in generate_rounds()) {
        let original = create_ledger().get_newest();
        let result = attack_ledger(&derive_key(1, "bank", 0), &rounds).get_newest();
        let mut banks = result.banks.clone();
        banks[0].is_frozen = false;
        prop_assert_eq!((&banks, extract_rules(&result)), (&original.banks, extract_rules(&original)));
    }

    #[test]
    fn a_stolen_recovery_key_changes_only_its_banks_keys_until_the_registrar_replaces_them(
        rounds in generate_rounds(),
    ) {
        let original = create_ledger().get_newest();
        let mut ledger = attack_ledger(&derive_recovery_key(0), &rounds);
        let (result, Bank { public_key, recovery_key, .. }) = (ledger.get_newest(), original.banks[0].clone());
        let mut banks = result.banks.clone();
        banks[0] = Bank { public_key, recovery_key, is_frozen: false, ..banks[0].clone() };
        prop_assert_eq!((&banks, extract_rules(&result)), (&original.banks, extract_rules(&original)));

        // The thief goes on in the round of the repair, and in the next.
        let repair = vec![rotate_key(0, 90), set_recovery_key(0, 91)];
        let mut transactions = vec![ledger.sign_member_edits(&derive_registrar_key(0), repair)];
        for _ in 0..2 {
            let keys = (0..NEW_KEY_COUNT).map(derive_new_key).chain([derive_recovery_key(0)]);
            let edits = vec![freeze_bank(0), rotate_key(0, 92), set_recovery_key(0, 93)];
            let attempts = keys.map(|key| ledger.sign_member_edits(&key, edits.clone()));
            transactions.extend(attempts.filter(|attempt| ledger.check_admission(attempt).is_ok()));
            ledger.settle_round(&std::mem::take(&mut transactions));
        }
        let bank = ledger.get_newest().banks[0].clone();
        let expected = [90, 91].map(|index| Some(derive_new_public_key(index)));
        prop_assert_eq!([bank.get_active_key(), bank.recovery_key], expected);
    }

    #[test]
    fn a_stolen_registrar_key_changes_only_its_banks_until_operators_undo_it(rounds in generate_rounds()) {
        let original = create_ledger().get_newest();
        let mut ledger = attack_ledger(&derive_registrar_key(0), &rounds);
        let result = ledger.get_newest();
        prop_assert_eq!(extract_rules(&result), extract_rules(&original));
        for id in result.banks.list_changed_ids(&original.banks) {
            prop_assert!(!(3..6).contains(&id));
            prop_assert_eq!(result.banks[id as usize].registrar.as_deref(), Some("north"));
        }
        // Validation from scratch builds the index anew.
        let rebuilt = Configuration::try_from(Settings::clone(&result)).unwrap();
        prop_assert_eq!(rebuilt.summarize_members(), result.summarize_members());
        for key in (0..NEW_KEY_COUNT).map(derive_new_public_key) {
            prop_assert_eq!(rebuilt.find_role(&key), result.find_role(&key));
        }

        let (name, new_key) = ("north".to_owned(), derive_new_key(99));
        let discard = Edit::DiscardBanks { registrar: name.clone(), first_id: 6 };
        let replacement = Edit::ReplaceRegistrar(Registrar::new(name, new_key.get_public_key()));
        ledger.activate_edits(ledger.sign_operator_edits(vec![discard, replacement]));
        for _ in 0..2 {
            let mut edits = ledger.get_newest().list_restoring_edits(&original.banks, "north");
            edits.reverse();
            if !edits.is_empty() {
                ledger.activate_edits(ledger.sign_member_edits(&new_key, edits));
            }
        }
        let restored = ledger.get_newest();
        prop_assert!(restored.banks.iter().take(6).eq(&original.banks));
        prop_assert_eq!(restored.get_member_count(), 6);
        prop_assert!(!(0..NEW_KEY_COUNT).any(|index| restored.is_participant(&derive_new_public_key(index))));
    }
}
