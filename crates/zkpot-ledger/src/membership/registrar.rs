//! Registrars, the groups of their banks, and the repair after a registrar's key was stolen.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Bank, BankId, Banks, Configuration, Edit, PublicKey, Settings};

/// The largest number of registrars.
pub const MAX_REGISTRAR_COUNT: usize = 256;

/// A party that adds banks, and manages them, without the operators.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Registrar {
    /// A unique name, which survives the replacement of the key.
    pub name: String,
    /// The key that signs its edits.
    pub public_key: PublicKey,
    /// The number of present and former banks at which it can add no more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_bank_count: Option<u32>,
    /// The group of all its banks, in place of their own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<String>,
    /// Whether its key is barred from sending and reading.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_frozen: bool,
}

impl Registrar {
    /// Returns a registrar without a limit or a group.
    pub fn new(name: String, public_key: PublicKey) -> Self {
        Self { name, public_key, max_bank_count: None, group: None, is_frozen: false }
    }
}

impl Settings {
    /// Returns the registrar with `name`.
    pub fn find_registrar(&self, name: &str) -> Option<&Registrar> {
        self.registrars.iter().find(|registrar| registrar.name == name)
    }

    /// Returns the group of affiliated banks that `bank_id` is in: its registrar's, or else its own.
    pub fn get_group(&self, bank_id: BankId) -> Option<&str> {
        let bank = self.banks.get(bank_id as usize)?;
        let registrar = bank.registrar.as_ref().and_then(|name| self.find_registrar(name));
        registrar.and_then(|registrar| registrar.group.as_deref()).or(bank.group.as_deref())
    }
}

impl Configuration {
    /// Returns the edits with which `registrar` gives its banks the keys, recovery keys, delegates and
    /// freezes of `targets`. They apply in any order.
    ///
    /// A bank whose target keys are in other use is removed, which frees its own. So the caller repeats
    /// this with the resulting configuration, until the list is empty. A bank whose target key is frozen
    /// is removed too, because a registrar cannot set a key without activating it.
    pub fn list_restoring_edits(&self, targets: &Banks, registrar: &str) -> Vec<Edit> {
        let is_own = |bank: &&Bank| bank.registrar.as_deref() == Some(registrar);
        let mut assigned_keys = BTreeSet::new();
        let restore_bank = |id: BankId| {
            let current = self.banks.get(id as usize).filter(is_own)?;
            Some(self.list_edits_between(current, targets.get(id as usize)?, &mut assigned_keys))
        };
        let changed_ids = self.banks.list_changed_ids(targets).into_iter();
        changed_ids.filter_map(restore_bank).flatten().collect()
    }

    fn list_edits_between(
        &self,
        current: &Bank,
        target: &Bank,
        assigned_keys: &mut BTreeSet<PublicKey>,
    ) -> Vec<Edit> {
        let (name, mut edits) = (|| current.name.clone(), Vec::new());
        let has_validator =
            |name: &String| self.validators.iter().any(|validator| validator.name == *name);
        if current.delegate != target.delegate && target.delegate.iter().all(has_validator) {
            edits.push(Edit::SetDelegate { name: name(), delegate: target.delegate.clone() });
        }
        let public_key = target.public_key.filter(|key| current.public_key != Some(*key));
        let recovery_key = target.recovery_key.filter(|key| current.recovery_key != Some(*key));
        let is_in_use = |key: PublicKey| {
            self.is_key_in_use(self.get_bank_index(), &key) || !assigned_keys.insert(key)
        };
        if target.public_key.is_none()
            || (public_key.is_some() && target.is_frozen)
            || public_key.into_iter().chain(recovery_key).any(is_in_use)
        {
            edits.extend(current.iterate_keys().next().map(|_| Edit::RemoveBank { name: name() }));
            return edits;
        }
        if current.recovery_key != target.recovery_key {
            edits.push(Edit::SetRecoveryKey { name: name(), recovery_key: target.recovery_key });
        }
        edits.extend(match (public_key, current.is_frozen, target.is_frozen) {
            (Some(public_key), ..) => Some(Edit::RotateBankKey { name: name(), public_key }),
            (None, true, false) => Some(Edit::UnfreezeBank { name: name() }),
            (None, false, true) => Some(Edit::FreezeBank { name: name() }),
            _ => None,
        });
        edits
    }
}
