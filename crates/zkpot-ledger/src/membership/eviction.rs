//! How operators take back a key that another bank has claimed. Setting a key needs no proof of its
//! possession, so a member could otherwise block any proposal by claiming a key that it names.

use std::collections::{BTreeMap, BTreeSet};

use crate::bank_index::BankIndex;
use crate::{Configuration, Edit, EditList, Evaluation, PublicKey, ScheduledBenchmark, Settings};

/// One of a bank's two keys.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum KeySlot {
    Bank,
    Recovery,
}

impl Configuration {
    /// Returns the edits that take each key which `edits` give to a bank from any other holder that would
    /// keep it. A bank that loses its own key becomes a former member of the same registrar. From rules
    /// version 5 on, so does one whose key `edits` give to a curator.
    pub fn list_evicting_edits(&self, edits: &EditList) -> Vec<Edit> {
        Settings::list_evicting_edits(
            self,
            self.get_bank_index(),
            edits,
            self.has_version_5_rules(),
        )
    }
}

impl Settings {
    pub(super) fn list_evicting_edits(
        &self,
        index: &BankIndex,
        edits: &EditList,
        includes_curators: bool,
    ) -> Vec<Edit> {
        // The last value that `edits` give to each slot.
        let mut assignments = BTreeMap::new();
        for edit in edits.iter() {
            let (name, bank_key, recovery_key) = match edit {
                Edit::AddBank { name, public_key, .. }
                | Edit::RotateBankKey { name, public_key } => (name, Some(Some(public_key)), None),
                Edit::EnrollBank { name, public_key, recovery_key, .. } => {
                    (name, Some(Some(public_key)), Some(recovery_key))
                }
                Edit::SetRecoveryKey { name, recovery_key } => (name, None, Some(recovery_key)),
                Edit::RemoveBank { name } => (name, Some(None), Some(None)),
                _ => continue,
            };
            assignments.extend(bank_key.map(|key| ((name.clone(), KeySlot::Bank), key)));
            assignments.extend(recovery_key.map(|key| ((name, KeySlot::Recovery), key)));
        }
        let curator_keys = list_curator_keys(edits).into_iter().filter(|_| includes_curators);
        let claims =
            assignments.values().flatten().copied().chain(curator_keys).filter_map(|key| {
                let id = index.find_by_key(&key)?;
                let bank = &self.banks[id as usize];
                let slot =
                    if bank.public_key == Some(key) { KeySlot::Bank } else { KeySlot::Recovery };
                (!assignments.contains_key(&(bank.name.clone(), slot))).then_some((id, slot))
            });
        let mut evictions = Vec::new();
        for (id, slot) in claims.collect::<BTreeSet<_>>() {
            let bank = &self.banks[id as usize];
            let (name, registrar) = (bank.name.clone(), bank.registrar.clone());
            evictions.extend(match slot {
                KeySlot::Bank => vec![
                    Edit::RemoveBank { name: name.clone() },
                    Edit::SetRegistrar { name, registrar },
                ],
                KeySlot::Recovery => vec![Edit::SetRecoveryKey { name, recovery_key: None }],
            });
        }
        evictions
    }
}

/// Returns the keys that `edits` give to curators of rolling or scheduled holdouts.
pub(super) fn list_curator_keys(edits: &EditList) -> Vec<PublicKey> {
    let keys = edits.iter().filter_map(|edit| match edit {
        Edit::AddCurator(curator) => Some(curator.public_key),
        Edit::ScheduleBenchmark(ScheduledBenchmark {
            evaluation: Evaluation::Holdout { curator, .. },
            ..
        }) => Some(curator),
        _ => None,
    });
    keys.collect()
}
