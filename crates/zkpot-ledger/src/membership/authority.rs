//! Which edits a registrar, a recovery key and a bank's key may send, and whose edits win in a record.

use std::collections::{BTreeMap, BTreeSet};

use crate::bank_index::BankIndex;
use crate::draft::{DISCARDED_NAME_PREFIX, Draft};
use crate::scoring::Headers;
use crate::{
    Bank, BankId, Banks, Body, ChangeError, Configuration, Edit, EditList, MAX_BANK_COUNT, Outcome,
    PublicKey, Registrar, Settings, TransactionId,
};

/// The most edits in a transaction of a bank's key or recovery key.
pub const MAX_BANK_EDIT_COUNT: usize = 4;
/// Only operators, and registrars with a limit, add banks from this id on. So a stolen registrar key
/// cannot exhaust the ids.
const FIRST_RESERVED_ID: BankId = MAX_BANK_COUNT as BankId / 2;

/// The authority of a key that sends edits without the operators, in descending order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MemberRole {
    /// The key of the registrar with this name.
    Registrar(String),
    /// The recovery key of this bank.
    RecoveryKey(BankId),
    /// The key of this bank.
    BankKey(BankId),
}

impl MemberRole {
    /// Returns the name of the role, for messages.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Registrar(_) => "registrar",
            Self::RecoveryKey(_) => "recovery key",
            Self::BankKey(_) => "bank's key",
        }
    }

    fn may_send(&self, edit: &Edit) -> bool {
        match edit {
            Edit::FreezeBank { .. } => true,
            Edit::UnfreezeBank { .. }
            | Edit::RotateBankKey { .. }
            | Edit::SetRecoveryKey { .. } => !matches!(self, Self::BankKey(_)),
            Edit::AddBank { .. }
            | Edit::EnrollBank { .. }
            | Edit::RemoveBank { .. }
            | Edit::SetDelegate { .. }
            | Edit::FreezeBanks { .. }
            | Edit::FreezeRegistrar { .. } => matches!(self, Self::Registrar(_)),
            _ => false,
        }
    }

    /// Returns whether this role has authority over `bank`, which has `id`.
    pub fn controls_bank(&self, id: BankId, bank: &Bank) -> bool {
        match self {
            Self::Registrar(name) => bank.registrar.as_ref() == Some(name),
            Self::RecoveryKey(own_id) | Self::BankKey(own_id) => *own_id == id,
        }
    }
}

impl Settings {
    pub(crate) fn find_role(&self, index: &BankIndex, key: &PublicKey) -> Option<MemberRole> {
        let registrar = self.registrars.iter().find(|r| r.public_key == *key && !r.is_frozen);
        if let Some(registrar) = registrar {
            return Some(MemberRole::Registrar(registrar.name.clone()));
        }
        let id = index.find_by_key(key)?;
        let bank = &self.banks[id as usize];
        if bank.public_key? == *key {
            return (!bank.is_frozen).then_some(MemberRole::BankKey(id));
        }
        Some(MemberRole::RecoveryKey(id))
    }

    /// Returns whether `key` is that of a validator, an operator, an auditor, a curator or a registrar.
    pub fn has_non_bank_role(&self, key: &PublicKey) -> bool {
        self.iterate_non_bank_keys().any(|other| other == *key)
    }

    /// Returns the registrar of `bank` if that is frozen. From rules version 5 on, the bank's recovery key
    /// then lifts no freeze, because the registrar's thief may have set it.
    pub fn find_frozen_registrar<'a>(&self, bank: &'a Bank) -> Option<&'a String> {
        let is_frozen = |name: &&String| self.find_registrar(name).is_some_and(|r| r.is_frozen);
        bank.registrar.as_ref().filter(is_frozen)
    }

    pub(super) fn is_key_in_use(&self, index: &BankIndex, key: &PublicKey) -> bool {
        index.find_by_key(key).is_some() || self.has_non_bank_role(key)
    }
}

impl Configuration {
    /// Checks that `sender` may send `edits`, and that each of them applies to this configuration.
    pub fn check_member_edits(
        &self,
        sender: &PublicKey,
        edits: &EditList,
    ) -> Result<(), ChangeError> {
        self.require_membership_rules()?;
        let role = self.find_editor_role(sender)?;
        let is_registrar = matches!(role, MemberRole::Registrar(_));
        let max = if is_registrar { MAX_BANK_COUNT } else { MAX_BANK_EDIT_COUNT };
        if !(1..=max).contains(&edits.len()) {
            return Err(ChangeError::InvalidEditCount { actual: edits.len(), max });
        }
        self.check_edit_sequence(&role, edits)
    }

    /// Checks that `role` may send `edits`, in as many transactions as they need, and that each applies.
    pub fn check_edit_sequence(
        &self,
        role: &MemberRole,
        edits: &EditList,
    ) -> Result<(), ChangeError> {
        edits.check_bulk_edit_count(1)?;
        let mut draft = Draft::new(self, self.activation_round);
        edits.iter().enumerate().try_for_each(|(index, edit)| {
            // No later edit depends on a freeze, and a refused transaction uses none of its sender's limit.
            let result = match edit.is_freeze() {
                true => draft.authorize_edit(role, edit).map(drop),
                false => draft.apply_authorized_edit(role, edit),
            };
            result.map_err(|cause| ChangeError::locate_edit(index, cause))
        })
    }

    pub(crate) fn find_editor_role(&self, sender: &PublicKey) -> Result<MemberRole, ChangeError> {
        self.find_role(sender).ok_or(ChangeError::UnknownEditor(*sender))
    }
}

impl Draft<'_> {
    fn apply_authorized_edit(&mut self, role: &MemberRole, edit: Edit) -> Result<(), ChangeError> {
        let edit = self.authorize_edit(role, edit)?;
        match (role, &edit) {
            _ if !self.has_version_5_rules => self.apply_member_edit(edit),
            (MemberRole::RecoveryKey(id), _) if !edit.is_freeze() => {
                self.apply_recovery_edit(*id as usize, edit)
            }
            (MemberRole::Registrar(name), Edit::EnrollBank { group: Some(group), .. }) => {
                self.add_to_group(name, group.clone(), edit)
            }
            _ => self.apply_member_edit(edit),
        }
    }

    /// Applies an `edit` of the recovery key of the bank at `index`, but lifts no freeze while its
    /// registrar is frozen.
    fn apply_recovery_edit(&mut self, index: usize, edit: Edit) -> Result<(), ChangeError> {
        let bank = &self.settings.banks[index];
        let Some(registrar) = self.settings.find_frozen_registrar(bank).filter(|_| bank.is_frozen)
        else {
            return self.apply_member_edit(edit);
        };
        if let Edit::UnfreezeBank { .. } = edit {
            return Err(ChangeError::FrozenRegistrar(registrar.clone()));
        }
        self.apply_member_edit(edit)?;
        self.settings.banks[index].is_frozen = true;
        Ok(())
    }

    /// Applies the `addition` of a bank to `group`, unless that could take the paid positions of a group
    /// in which `registrar` has no bank.
    fn add_to_group(
        &mut self,
        registrar: &str,
        group: String,
        addition: Edit,
    ) -> Result<(), ChangeError> {
        // The registrar's own group overrides the bank's.
        if self.settings.find_registrar(registrar).is_some_and(|entry| entry.group.is_some()) {
            return self.apply_member_edit(addition);
        }
        let groups = self.group_registrars.get_or_init(|| self.list_group_registrars());
        let own_name = Some(registrar.to_owned());
        if groups.get(&group).is_some_and(|names| !names.contains(&own_name)) {
            return Err(ChangeError::ForeignGroup(group));
        }
        self.apply_member_edit(addition)?;
        if let Some(groups) = self.group_registrars.get_mut() {
            groups.entry(group).or_default().insert(own_name);
        }
        Ok(())
    }

    /// Returns the registrars of each group's banks. A registrar counts for its own `group` too. A group that
    /// only open proposals name has none.
    fn list_group_registrars(&self) -> BTreeMap<String, BTreeSet<Option<String>>> {
        let settings = &self.settings;
        let banks = (0..)
            .zip(&settings.banks)
            .map(|(id, b)| (settings.get_group(id), b.registrar.as_ref()));
        let registrars = settings.registrars.iter().map(|r| (r.group.as_deref(), Some(&r.name)));
        let pairs = banks.chain(registrars).filter_map(|(group, name)| Some((group?, name)));
        let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
        for (group, name) in BTreeSet::from_iter(pairs) {
            groups.entry(group.to_owned()).or_default().insert(name.cloned());
        }
        for edit in self.open_proposals.iter().flat_map(|open| open.signed.proposal.edits.iter()) {
            if let Edit::SetGroup { group: Some(group), .. }
            | Edit::EnrollBank { group: Some(group), .. }
            | Edit::AddRegistrar(Registrar { group: Some(group), .. })
            | Edit::ReplaceRegistrar(Registrar { group: Some(group), .. }) = edit
            {
                groups.entry(group).or_default();
            }
        }
        groups
    }

    /// Returns `edit` as it applies if `role` may send it. A new bank gets its registrar.
    fn authorize_edit(&self, role: &MemberRole, edit: Edit) -> Result<Edit, ChangeError> {
        if !role.may_send(&edit) {
            return Err(ChangeError::ForbiddenEdit { role: role.get_name(), edit: edit.into() });
        }
        let refuse =
            |name: &str| ChangeError::NoAuthority { role: role.get_name(), name: name.to_owned() };
        if let Some(name) = edit.get_bank_name() {
            let id = self.find_bank_id(name)?;
            if !role.controls_bank(id, &self.settings.banks[id as usize]) {
                return Err(refuse(name));
            }
        }
        let mut edit = match edit {
            Edit::AddBank { name, public_key, delegate } => {
                let (recovery_key, group, registrar) = (None, None, None);
                Edit::EnrollBank { name, public_key, delegate, recovery_key, group, registrar }
            }
            edit => edit,
        };
        match (role, &mut edit) {
            (MemberRole::Registrar(own_name), Edit::EnrollBank { name, registrar, .. }) => {
                let registrar = registrar.get_or_insert_with(|| own_name.clone());
                if registrar != own_name {
                    return Err(refuse(registrar));
                }
                self.check_addition(own_name, name)?;
            }
            (
                MemberRole::Registrar(own_name),
                Edit::FreezeBanks { registrar: name } | Edit::FreezeRegistrar { name },
            ) if name != own_name => return Err(refuse(name)),
            _ => {}
        }
        let new_keys = match edit {
            Edit::EnrollBank { public_key, recovery_key, .. } => [Some(public_key), recovery_key],
            Edit::RotateBankKey { public_key, .. } => [Some(public_key), None],
            Edit::SetRecoveryKey { recovery_key, .. } => [None, recovery_key],
            _ => [None, None],
        };
        match new_keys.iter().flatten().find(|key| self.settings.is_key_in_use(&self.index, key)) {
            Some(key) => Err(ChangeError::KeyInUse(*key)),
            None => Ok(edit),
        }
    }

    fn check_addition(&self, registrar: &str, bank_name: &str) -> Result<(), ChangeError> {
        if bank_name.starts_with(DISCARDED_NAME_PREFIX) {
            return Err(ChangeError::ReservedName(bank_name.to_owned()));
        }
        let name = registrar.to_owned();
        match self.settings.find_registrar(registrar).and_then(|entry| entry.max_bank_count) {
            Some(max) if self.index.count_registrar_banks(registrar) >= max => {
                Err(ChangeError::RegistrarLimit { name, max })
            }
            None if self.settings.banks.len() >= FIRST_RESERVED_ID as usize => {
                Err(ChangeError::ReservedIds { name, first_id: FIRST_RESERVED_ID })
            }
            _ => Ok(()),
        }
    }

    /// Returns whether `edit` concerns a bank whose keys a higher authority has replaced in this record,
    /// so that `prior_banks` differ from the parent's, or would undo a freeze of this record.
    fn is_overruled(&self, edit: &Edit, prior_banks: &Banks) -> bool {
        let Some(id) = edit.get_bank_name().and_then(|name| self.index.find_by_name(name)) else {
            return false;
        };
        let [original, prior] = [&self.parent.banks, prior_banks]
            .map(|banks| banks.get(id as usize).map(|bank| (bank.public_key, bank.recovery_key)));
        original != prior
            || (matches!(edit, Edit::UnfreezeBank { .. }) && self.frozen_ids.contains(&id))
    }
}

/// Applies the members' edits among `headers` to `draft`, which has no edits yet, and returns their
/// outcomes. The freezes come first, then `apply_proposals`, the registrars and the recovery keys.
///
/// So nothing in the same record prevents a freeze, a freeze never hits a key that the same record
/// sets, and a key that a higher authority replaces has no last word.
pub(crate) fn apply_member_edits<'a>(
    draft: &mut Draft<'a>,
    headers: &Headers,
    apply_proposals: impl FnOnce(&mut Draft<'a>),
) -> BTreeMap<TransactionId, Outcome> {
    let mut transactions = Vec::new();
    for (id, header) in headers {
        let (editor, edits, role) = match &header.body {
            Body::MemberEdits(edits) => {
                (&header.sender, edits, draft.parent.find_role(&header.sender))
            }
            Body::Recovery(signed) => {
                (&signed.recovery_key, &signed.request.edits, signed.find_role(draft.parent))
            }
            _ => continue,
        };
        let mut applied_count = 0;
        if let Some(role) = &role {
            for edit in edits.iter().filter(Edit::is_freeze) {
                applied_count += u32::from(draft.apply_authorized_edit(role, edit).is_ok());
            }
        }
        transactions.push((*id, editor, edits, role, applied_count));
    }
    apply_proposals(draft);
    let mut recovered_ids = BTreeSet::new();
    for is_registrar_phase in [true, false] {
        let prior_banks = draft.settings.banks.clone();
        for (id, editor, edits, role, applied_count) in &mut transactions {
            let Some(role) = role.as_ref().filter(|role| {
                matches!(role, MemberRole::Registrar(_)) == is_registrar_phase
                    && draft.settings.find_role(&draft.index, editor).as_ref() == Some(*role)
            }) else {
                continue;
            };
            // A request voids the bank's other requests, also within its record. Their freezes stay.
            if let (Body::Recovery(_), MemberRole::RecoveryKey(bank_id)) = (&headers[id].body, role)
                && draft.has_version_5_rules
                && edits.iter().any(|edit| !edit.is_freeze())
                && !recovered_ids.insert(*bank_id)
            {
                continue;
            }
            for edit in edits.iter().filter(|edit| !edit.is_freeze()) {
                let is_applied = !draft.is_overruled(&edit, &prior_banks)
                    && draft.apply_authorized_edit(role, edit).is_ok();
                *applied_count += u32::from(is_applied);
            }
        }
    }
    for (id, _, _, role, applied_count) in &transactions {
        if let (Body::Recovery(signed), Some(MemberRole::RecoveryKey(bank_id)), 1..) =
            (&headers[id].body, role, applied_count)
        {
            let count = signed.request.recovery_count.wrapping_add(1);
            draft.settings.banks[*bank_id as usize].recovery_count = count;
        }
    }
    let outcomes = transactions.into_iter().map(|(id, _, edits, _, applied_count)| {
        (id, Outcome::Edited { applied_count, skipped_count: edits.len() as u32 - applied_count })
    });
    outcomes.collect()
}
