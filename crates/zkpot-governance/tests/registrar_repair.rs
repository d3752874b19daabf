//! The proposal that undoes a stolen registrar key's edits.

use zkpot_governance::RegistrarRepair;
use zkpot_ledger::testing::{TestConsortium, derive_key};
use zkpot_ledger::{Change, Configuration, PublicKey, Registrar, Settings, Signer};

fn create_key(index: usize) -> PublicKey {
    derive_key(1, "other", index).get_public_key()
}

/// Repairs what `edit` does to three banks, of which the first two have the registrar. Returns the
/// configurations before the edit and after the repair, and the names of the banks that stay removed.
fn repair_edit(edit: impl FnOnce(&mut Settings)) -> (Configuration, Configuration, Vec<String>) {
    repair_edits(edit, |_| {})
}

/// Like [`repair_edit`], with a `later_edit` between the proposal and its quorum.
fn repair_edits(
    edit: impl FnOnce(&mut Settings),
    later_edit: impl FnOnce(&mut Settings),
) -> (Configuration, Configuration, Vec<String>) {
    let mut settings = TestConsortium::new(1, 1, 3).settings;
    settings.registrars = vec![Registrar::new("office".into(), create_key(0))];
    (0..2).for_each(|index| settings.banks[index].registrar = Some("office".into()));
    let earlier = Configuration::try_from(settings.clone()).unwrap();
    edit(&mut settings);
    let newest = Configuration::try_from(settings.clone()).unwrap();
    let repair = RegistrarRepair::new((&earlier, &newest), "office", create_key(1), 9).unwrap();
    later_edit(&mut settings);
    let parent = Configuration::try_from(settings).unwrap();
    let change = Change { parent_hash: parent.get_hash(), ..repair.change };
    (earlier, change.apply_to(&parent, 9).unwrap(), repair.removed_names)
}

#[test]
fn a_key_that_the_thiefs_recovery_key_sets_after_the_proposal_is_replaced() {
    for is_frozen in [false, true] {
        let plant_key = |Settings { banks, .. }: &mut Settings| {
            (banks[0].recovery_key, banks[0].is_frozen) = (Some(create_key(2)), is_frozen);
        };
        let (earlier, result, _) = repair_edits(plant_key, |Settings { banks, .. }| {
            (banks[0].public_key, banks[0].is_frozen) = (Some(create_key(3)), false);
        });
        assert_eq!(result.banks, earlier.banks);
    }
}

#[test]
fn swapped_keys_return_to_their_banks() {
    let (earlier, result, removed_names) = repair_edit(|Settings { banks, .. }| {
        (banks[0].public_key, banks[1].public_key) = (banks[1].public_key, banks[0].public_key);
    });
    assert_eq!((&result.banks, removed_names.len()), (&earlier.banks, 0));
}

#[test]
fn a_key_that_another_member_has_claimed_returns_to_its_bank() {
    let (earlier, result, removed_names) = repair_edit(|Settings { banks, .. }| {
        banks[2].public_key = banks[0].public_key.replace(create_key(2));
    });
    assert_eq!((&result.banks[0], removed_names.len()), (&earlier.banks[0], 0));
    assert_eq!(result.banks[2].public_key, None);
}

#[test]
fn a_bank_whose_key_has_another_role_is_named_and_keeps_its_registrar() {
    let (_, result, removed_names) = repair_edit(|Settings { banks, validators, .. }| {
        validators[0].operator_key = banks[0].public_key.replace(create_key(2)).unwrap();
    });
    assert_eq!(removed_names, ["bank-0"]);
    assert_eq!(
        (result.banks[0].public_key, result.banks[0].registrar.as_deref()),
        (None, Some("office"))
    );
}
