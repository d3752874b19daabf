//! The edits that undo what a stolen registrar key did.

use std::collections::BTreeSet;

use zkpot_ledger::{
    Bank, BankId, Change, Configuration, Edit, EditList, PublicKey, Registrar, Round,
};

use crate::descriptions::build_change;
use crate::{GovernanceError, RegistrarHistory};

/// The operators' change that gives a registrar a new key, and undoes its edits since an earlier round.
#[derive(Clone, Debug)]
pub struct RegistrarRepair {
    /// The change of the newest configuration.
    pub change: Change,
    /// Whether it also restores the banks' keys. If those edits do not fit, it freezes all the banks.
    pub restores_banks: bool,
    /// The banks that it leaves as former members, because their earlier keys have another role.
    pub removed_names: Vec<String>,
    /// The banks that the stolen key has edited or added, and that it leaves as they are, because the
    /// registrar no longer manages them.
    pub skipped_names: Vec<String>,
}

impl RegistrarRepair {
    /// `history` has all final records.
    pub fn new(
        history: &RegistrarHistory,
        public_key: PublicKey,
        activation_round: Round,
    ) -> Result<Self, GovernanceError> {
        let (newest, name) = (history.get_configuration(), history.get_registrar());
        let registrar = newest.find_registrar(name);
        let registrar = registrar.ok_or_else(|| GovernanceError::UnknownRegistrar(name.into()))?;
        if registrar.public_key == public_key {
            return Err(GovernanceError::UnchangedRegistrarKey(public_key));
        }
        let mut replacement = list_discarding_edits(history, registrar);
        let new_registrar = Registrar { public_key, is_frozen: false, ..registrar.clone() };
        replacement.push(Edit::ReplaceRegistrar(new_registrar));
        let change = Change { parent_hash: newest.get_hash(), edits: replacement.clone().into() };
        let discarded = change.apply_to(newest, activation_round)?;
        let (targets, added_ids) = (history.get_target_banks(), history.get_added_ids());
        let (mut repairs, mut removed_names, mut foreign_names) =
            (Vec::new(), Vec::new(), Vec::new());
        let mut assigned_keys = BTreeSet::new();
        for id in newest.banks.list_changed_ids(targets) {
            let (current, target) = (&newest.banks[id as usize], &targets[id as usize]);
            if added_ids.contains(&id) || current == target {
                continue;
            }
            let mut is_available =
                |key| !discarded.has_non_bank_role(&key) && assigned_keys.insert(key);
            let is_restorable = target.public_key.is_some_and(&mut is_available)
                && target.recovery_key.is_none_or(is_available);
            if current.registrar.as_deref() != Some(name) {
                foreign_names.push(current.name.clone());
            }
            repairs.extend(list_bank_repairs(newest, current, target, is_restorable));
            removed_names
                .extend(target.public_key.filter(|_| !is_restorable).map(|_| current.name.clone()));
        }
        let kept_banks = added_ids.iter().map(|id| &discarded.banks[*id as usize]);
        let kept_banks = kept_banks.filter(|bank| bank.public_key.is_some());
        let mut skipped_names = Vec::from_iter(kept_banks.map(|bank| bank.name.clone()));
        // Another member can have claimed a key that the thief replaced.
        let evictions = discarded.list_evicting_edits(&EditList::from(repairs.clone()));
        let edits = [&replacement[..], &evictions, &repairs].concat();
        match build_change(edits, newest, activation_round) {
            Err(GovernanceError::ChangeTooLarge { .. }) => {
                let edits = [Edit::FreezeBanks { registrar: name.into() }].into_iter();
                let change =
                    build_change(edits.chain(replacement).collect(), newest, activation_round)?;
                skipped_names.extend(foreign_names);
                Ok(Self { change, restores_banks: false, removed_names, skipped_names })
            }
            result => {
                Ok(Self { change: result?, restores_banks: true, removed_names, skipped_names })
            }
        }
    }
}

/// Returns the edits that discard the banks which `registrar` has added, or adds until they apply.
fn list_discarding_edits(history: &RegistrarHistory, registrar: &Registrar) -> Vec<Edit> {
    let (banks, added_ids) = (&history.get_configuration().banks, history.get_added_ids());
    let next_id = (!registrar.is_frozen).then_some(banks.len() as BankId);
    let Some(first_id) = added_ids.first().copied().or(next_id) else { return Vec::new() };
    // The edit selects by id and registrar, so the banks that others have added leave the registrar for it.
    let mut edits = Vec::new();
    let mut reassignments = Vec::new();
    for (id, bank) in (0..).zip(banks).skip(first_id as usize) {
        if bank.registrar.as_ref() == Some(&registrar.name) && !added_ids.contains(&id) {
            let name = || bank.name.clone();
            edits.push(Edit::SetRegistrar { name: name(), registrar: None });
            reassignments
                .push(Edit::SetRegistrar { name: name(), registrar: bank.registrar.clone() });
            if registrar.group.is_some() {
                reassignments.push(Edit::SetGroup { name: name(), group: bank.group.clone() });
            }
        }
    }
    edits.push(Edit::DiscardBanks { registrar: registrar.name.clone(), first_id });
    edits.into_iter().chain(reassignments).collect()
}

/// Returns the operators' edits that turn `current` into `target`, or remove it unless `is_restorable`.
fn list_bank_repairs(
    configuration: &Configuration,
    current: &Bank,
    target: &Bank,
    is_restorable: bool,
) -> Vec<Edit> {
    let (name, mut edits) = (|| current.name.clone(), Vec::new());
    let has_validator = |name: &String| configuration.validators.iter().any(|v| v.name == *name);
    if current.delegate != target.delegate && target.delegate.iter().all(has_validator) {
        edits.push(Edit::SetDelegate { name: name(), delegate: target.delegate.clone() });
    }
    let Some(public_key) = target.public_key.filter(|_| is_restorable) else {
        if current.public_key.is_some() || current.recovery_key.is_some() {
            // A removal by operators takes the bank from its registrar, which could not readmit it then.
            edits.extend([
                Edit::FreezeBank { name: name() },
                Edit::RemoveBank { name: name() },
                Edit::SetRegistrar { name: name(), registrar: current.registrar.clone() },
            ]);
        }
        return edits;
    };
    // The thief can use a recovery key that it has set while the proposal collects approvals.
    let is_exposed = current.recovery_key.is_some_and(|key| target.recovery_key != Some(key));
    let is_rotated = is_exposed || current.public_key != Some(public_key);
    if current.recovery_key != target.recovery_key {
        edits.push(Edit::SetRecoveryKey { name: name(), recovery_key: target.recovery_key });
    }
    if is_rotated {
        let needs_freeze = is_exposed || current.get_active_key().is_some();
        edits.extend(needs_freeze.then(|| Edit::FreezeBank { name: name() }));
        edits.push(Edit::RotateBankKey { name: name(), public_key });
    }
    // A rotation to the key that the bank has by then lifts no earlier freeze.
    let is_frozen = is_exposed || (current.is_frozen && !is_rotated);
    match (target.is_frozen, is_frozen) {
        (true, _) if is_rotated || !is_frozen => edits.push(Edit::FreezeBank { name: name() }),
        (false, true) => edits.push(Edit::UnfreezeBank { name: name() }),
        _ => {}
    }
    edits
}

/// Returns [`Configuration::list_restoring_edits`], with a freeze of each key that they replace.
pub(crate) fn list_repairing_edits(
    current: &Configuration,
    history: &RegistrarHistory,
) -> Vec<Edit> {
    let add_freeze = |edit: Edit| {
        let name = match &edit {
            Edit::RotateBankKey { name, .. } | Edit::RemoveBank { name } => Some(name.clone()),
            _ => None,
        };
        let is_active = |name: &String| {
            let id = current.find_bank_by_name(name);
            id.is_some_and(|id| current.banks[id as usize].get_active_key().is_some())
        };
        name.filter(is_active).map(|name| Edit::FreezeBank { name }).into_iter().chain([edit])
    };
    let edits = current.list_restoring_edits(history.get_target_banks(), history.get_registrar());
    edits.into_iter().flat_map(add_freeze).collect()
}
