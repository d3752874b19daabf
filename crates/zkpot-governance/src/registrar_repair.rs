//! The edits that undo what a stolen registrar key did.

use std::collections::BTreeSet;

use zkpot_ledger::{
    Bank, BankId, Change, Configuration, Edit, EditList, PublicKey, Registrar, Round,
};

use crate::GovernanceError;
use crate::descriptions::build_change;

/// The first pass frees the keys that banks have swapped, and the second one assigns them.
const MAX_PASS_COUNT: usize = 2;

/// The operators' change that gives a registrar a new key, and undoes its edits since an earlier round.
#[derive(Clone, Debug)]
pub struct RegistrarRepair {
    /// The change of the newest configuration.
    pub change: Change,
    /// Whether it also restores the banks' keys. If those edits do not fit, it freezes all the banks.
    pub restores_banks: bool,
    /// The banks that it leaves as former members, because their earlier keys are frozen or have another role.
    pub removed_names: Vec<String>,
}

impl RegistrarRepair {
    /// `earlier` is the last configuration that has no edit of the thief's.
    pub fn new(
        (earlier, newest): (&Configuration, &Configuration),
        name: &str,
        public_key: PublicKey,
        activation_round: Round,
    ) -> Result<Self, GovernanceError> {
        let registrar = newest.find_registrar(name);
        let registrar = registrar.ok_or_else(|| GovernanceError::UnknownRegistrar(name.into()))?;
        if registrar.public_key == public_key {
            return Err(GovernanceError::UnchangedRegistrarKey(public_key));
        }
        let replacement = [
            Edit::DiscardBanks { registrar: name.into(), first_id: earlier.banks.len() as BankId },
            Edit::ReplaceRegistrar(Registrar { public_key, is_frozen: false, ..registrar.clone() }),
        ];
        let mut edits = replacement.to_vec();
        let apply_edits = |edits: &[Edit]| {
            let edits = edits.iter().cloned().collect();
            Change { parent_hash: newest.get_hash(), edits }.apply_to(newest, activation_round)
        };
        // Another member can have claimed a key that the thief replaced.
        let discarded = apply_edits(&edits)?;
        edits.extend(discarded.list_evicting_edits(&list_earlier_keys(earlier, &discarded, name)));
        // The thief can use a recovery key that it has set while the proposal collects approvals.
        let exposed_names = list_exposed_names(earlier, &discarded, name);
        edits.extend(exposed_names.iter().map(|name| Edit::FreezeBank { name: name.clone() }));
        for _ in 0..MAX_PASS_COUNT {
            for edit in list_repairing_edits(&apply_edits(&edits)?, earlier, name) {
                // A removal by operators takes the bank from its registrar, which could not readmit it then.
                let reassignment = match &edit {
                    Edit::RemoveBank { name: bank } => Some(Edit::SetRegistrar {
                        name: bank.clone(),
                        registrar: Some(name.into()),
                    }),
                    _ => None,
                };
                if let Edit::UnfreezeBank { name } = &edit
                    && exposed_names.contains(name)
                    && let Some(id) = newest.find_bank_by_name(name)
                    && let Some(public_key) = earlier.banks[id as usize].public_key
                {
                    edits.push(Edit::RotateBankKey { name: name.clone(), public_key });
                }
                edits.extend([edit].into_iter().chain(reassignment));
            }
        }
        let result = apply_edits(&edits)?;
        let removed = result.banks.iter().zip(&earlier.banks).filter(|(bank, original)| {
            bank.registrar.as_deref() == Some(name)
                && bank.public_key.is_none()
                && original.public_key.is_some()
        });
        let removed_names = removed.map(|(bank, _)| bank.name.clone()).collect();
        match build_change(edits, newest, activation_round) {
            Err(GovernanceError::ChangeTooLarge { .. }) => {
                let edits = [Edit::FreezeBanks { registrar: name.into() }].into_iter();
                let edits = edits.chain(replacement).collect();
                let change = build_change(edits, newest, activation_round)?;
                Ok(Self { change, restores_banks: false, removed_names })
            }
            result => Ok(Self { change: result?, restores_banks: true, removed_names }),
        }
    }
}

/// Returns the banks of `registrar` that have a recovery key which they did not have in `earlier`.
fn list_exposed_names(
    earlier: &Configuration,
    current: &Configuration,
    registrar: &str,
) -> BTreeSet<String> {
    let is_exposed = |(bank, later): &(&Bank, &Bank)| {
        [bank, later].iter().all(|entry| entry.registrar.as_deref() == Some(registrar))
            && later.recovery_key.is_some_and(|key| bank.recovery_key != Some(key))
    };
    let banks = earlier.banks.iter().zip(&current.banks);
    banks.filter(is_exposed).map(|(_, later)| later.name.clone()).collect()
}

/// Returns edits that give each bank of `registrar` its unfrozen keys of `earlier`.
fn list_earlier_keys(
    earlier: &Configuration,
    current: &Configuration,
    registrar: &str,
) -> EditList {
    let is_own = |bank: &Bank| bank.registrar.as_deref() == Some(registrar);
    let banks = earlier.banks.iter().zip(&current.banks);
    let edits =
        banks.filter(|(bank, later)| is_own(bank) && is_own(later)).flat_map(|(bank, _)| {
            let name = || bank.name.clone();
            let rotation = bank
                .get_active_key()
                .map(|public_key| Edit::RotateBankKey { name: name(), public_key });
            rotation
                .into_iter()
                .chain([Edit::SetRecoveryKey { name: name(), recovery_key: bank.recovery_key }])
        });
    edits.collect()
}

/// Returns [`Configuration::list_restoring_edits`], with a freeze of each key that they replace.
pub(crate) fn list_repairing_edits(
    current: &Configuration,
    earlier: &Configuration,
    registrar: &str,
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
    current.list_restoring_edits(earlier, registrar).into_iter().flat_map(add_freeze).collect()
}
