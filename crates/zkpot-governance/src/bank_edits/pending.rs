//! The edits that a state directory has sent in the open round. No configuration shows them yet, and a
//! record applies transactions in order of id, not of time.

use std::collections::{BTreeMap, BTreeSet};

use zkpot_ledger::{Body, Edit};

use super::{BankOperation, BankRow};
use crate::registrar_history::get_name;

#[derive(Default)]
pub(super) struct PendingEdits {
    edits_by_name: BTreeMap<String, Vec<Edit>>,
    /// The registrars whose banks are all being frozen.
    bulk_frozen_registrars: BTreeSet<String>,
}

impl PendingEdits {
    pub fn new(bodies: &[Body]) -> Self {
        let mut pending = Self::default();
        for edit in bodies.iter().filter_map(Body::get_member_edits).flat_map(|edits| edits.iter())
        {
            if let Some(name) = get_name(&edit) {
                pending.edits_by_name.entry(name).or_default().push(edit);
            } else if let Edit::FreezeBanks { registrar } = edit {
                pending.bulk_frozen_registrars.insert(registrar);
            }
        }
        pending
    }

    /// Iterates over the name and the group of each bank that is being added.
    pub fn iterate_additions(&self) -> impl Iterator<Item = (&String, &Option<String>)> {
        self.edits_by_name.values().flatten().filter_map(|edit| match edit {
            Edit::EnrollBank { name, group, .. } => Some((name, group)),
            _ => None,
        })
    }

    pub fn is_empty(&self) -> bool {
        self.edits_by_name.is_empty() && self.bulk_frozen_registrars.is_empty()
    }

    /// Returns whether the bank with `name` and `registrar` could lack the result of `planned`, which are
    /// the edits of `row`, if they joined these in one record.
    pub fn has_conflict(
        &self,
        name: &str,
        registrar: Option<&String>,
        planned: &[Edit],
        row: Option<(BankOperation, &BankRow)>,
    ) -> bool {
        let concerns_key =
            row.is_none_or(|(operation, _)| operation != BankOperation::SetRecoveryKey);
        // A record applies the freezes first.
        let replaces_key = (planned.iter())
            .any(|edit| matches!(edit, Edit::RotateBankKey { .. } | Edit::RemoveBank { .. }));
        let is_conflict = |edit: &Edit| match edit {
            _ if planned.contains(edit) => false,
            Edit::FreezeBank { .. } => concerns_key && !replaces_key,
            Edit::RotateBankKey { .. } | Edit::UnfreezeBank { .. } => concerns_key,
            Edit::SetRecoveryKey { .. } => row.is_none_or(|(_, row)| row.recovery_key.is_some()),
            Edit::SetDelegate { .. } => row.is_none_or(|(_, row)| row.delegate.is_some()),
            _ => true,
        };
        let is_bulk_frozen =
            registrar.is_some_and(|name| self.bulk_frozen_registrars.contains(name));
        (is_bulk_frozen && is_conflict(&Edit::FreezeBank { name: name.to_owned() }))
            || self.edits_by_name.get(name).is_some_and(|edits| edits.iter().any(is_conflict))
    }
}
