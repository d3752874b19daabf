//! Turns a request into the edits that a configuration lacks. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};

use unicode_normalization::UnicodeNormalization;
use zkpot_ledger::{
    Bank, BankId, Body, ChangeError, Configuration, Ed25519, Edit, EditList, MemberRole, PublicKey,
    Round, Settings, SignedRecovery,
};

use super::pending::PendingEdits;
use super::{BankEditError, BankRow, RowError, RowLabel};
use crate::RegistrarHistory;
use crate::members::normalize_name;
use crate::registrar_repair::list_repairing_edits;

/// What to do with each bank of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BankOperation {
    /// Makes it a member, or readmits it.
    Add,
    /// Replaces its key, and also its recovery key if the row has one.
    ReplaceKey {
        /// Whether the old key still counts until the new one does. Otherwise it is frozen.
        keeps_old_key: bool,
    },
    /// Replaces its recovery key.
    SetRecoveryKey,
    /// Freezes its key.
    Freeze,
    /// Lets it use its frozen key again.
    Unfreeze,
    /// Ends its membership.
    Remove,
}

/// The result that a member asks for.
#[derive(Clone, Debug)]
pub enum BankRequest {
    /// One operation for each of these banks.
    Banks(BankOperation, Vec<BankRow>),
    /// A freeze of all the registrar's banks.
    FreezeAll {
        /// Whether the registrar's own key is frozen too, which only operators can undo.
        freezes_registrar: bool,
    },
    /// The keys and delegates that the registrar's banks would have without its edits in this history.
    Restore(Box<RegistrarHistory>),
    /// What an offline recovery key has signed. Any member can send it.
    Recovery(Box<SignedRecovery>),
}

/// The edits of one bank, or of all the registrar's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct PlannedEdits {
    pub label: RowLabel,
    pub edits: Vec<Edit>,
}

/// A key with its role in one configuration.
pub(super) struct Editor<'a> {
    configuration: &'a Configuration,
    key: PublicKey,
    role: MemberRole,
}

impl BankRequest {
    /// Returns whether it only bars keys. It then depends on no earlier edit.
    pub(super) fn is_freeze(&self) -> bool {
        match self {
            Self::Recovery(signed) => signed.request.edits.iter().all(|edit| edit.is_freeze()),
            _ => matches!(self, Self::Banks(BankOperation::Freeze, _) | Self::FreezeAll { .. }),
        }
    }

    /// Returns the key whose authority its edits need, if `sender` sends them.
    pub(super) fn get_editor_key(&self, sender: PublicKey) -> PublicKey {
        if let Self::Recovery(signed) = self { signed.recovery_key } else { sender }
    }

    /// Returns the bodies of the transactions with the edits of `plan`, in order.
    pub(super) fn create_bodies(&self, plan: &[PlannedEdits]) -> Vec<Body> {
        if let Self::Recovery(signed) = self {
            return vec![Body::Recovery(signed.clone())];
        }
        let lists = EditList::split_groups(plan.iter().map(|planned| &planned.edits));
        lists.into_iter().map(Body::MemberEdits).collect()
    }
}

impl<'a> Editor<'a> {
    pub fn new(configuration: &'a Configuration, key: PublicKey) -> Result<Self, BankEditError> {
        configuration.require_membership_rules()?;
        match configuration.find_role(&key) {
            Some(role) => Ok(Self { configuration, key, role }),
            None if configuration.is_operator(&key) => Err(BankEditError::OperatorKey(key)),
            None => Err(ChangeError::UnknownEditor(key).into()),
        }
    }

    /// Returns this editor's view of a later `configuration`, in which its key may have no role.
    pub fn with_configuration<'b>(&self, configuration: &'b Configuration) -> Editor<'b> {
        Editor { configuration, key: self.key, role: self.role.clone() }
    }

    /// Gives the rows of a bank's own key its name, and checks what needs all rows. Returns the number of
    /// banks that `request` concerns.
    pub fn complete_request(
        &self,
        request: &mut BankRequest,
        pending: &PendingEdits,
    ) -> Result<usize, BankEditError> {
        if let BankRequest::Recovery(_) = request {
            return Ok(1);
        }
        let BankRequest::Banks(operation, rows) = request else {
            let (name, banks) = (self.get_registrar()?, self.configuration.banks.iter());
            let is_own = |bank: &&Bank| bank.registrar.as_deref() == Some(name);
            return Ok(banks.filter(is_own).filter(|bank| bank.public_key.is_some()).count());
        };
        if matches!(operation, BankOperation::Add | BankOperation::Remove) {
            self.get_registrar()?;
        }
        let mut labels = BTreeMap::new();
        for BankRow { label, .. } in rows.iter_mut() {
            label.name = self.resolve_name(&label.name);
            let cause = match labels.insert(label.name.clone(), label.clone()) {
                _ if label.name.is_empty() => RowError::MissingField("name"),
                Some(other) => RowError::Repeated(other),
                None => continue,
            };
            return Err(BankEditError::Row { label: label.clone(), cause });
        }
        if *operation == BankOperation::Add {
            self.check_spellings(rows, pending)?;
        }
        Ok(rows.len())
    }

    /// Returns the name of the bank that `text` stands for. Systems differ in how they encode accents.
    fn resolve_name(&self, text: &str) -> String {
        match (&self.role, text.trim()) {
            (MemberRole::RecoveryKey(id) | MemberRole::BankKey(id), "") => {
                self.configuration.banks[*id as usize].name.clone()
            }
            (_, name) if self.find_bank(name).is_some() => name.to_owned(),
            (_, name) => name.nfc().collect(),
        }
    }

    /// Checks that no new bank's name or group is another spelling of an earlier one. Such a group would
    /// have its own limit.
    fn check_spellings(
        &self,
        rows: &[BankRow],
        pending: &PendingEdits,
    ) -> Result<(), BankEditError> {
        let Settings { banks, registrars, .. } = &**self.configuration;
        let mut names =
            BTreeMap::from_iter(banks.iter().map(|bank| (normalize_name(&bank.name), &bank.name)));
        names.extend(pending.iterate_additions().map(|(name, _)| (normalize_name(name), name)));
        let known_groups =
            banks.iter().map(|bank| &bank.group).chain(registrars.iter().map(|entry| &entry.group));
        let known_groups = BTreeSet::from_iter(
            known_groups.chain(pending.iterate_additions().map(|(_, group)| group)).flatten(),
        );
        let mut groups =
            BTreeMap::from_iter(known_groups.iter().map(|group| (normalize_name(group), *group)));
        for BankRow { label, group, .. } in
            rows.iter().filter(|row| self.find_bank(&row.label.name).is_none())
        {
            let reject = |field, other: &String| {
                let cause = RowError::SimilarName { field, other: other.clone() };
                Err(BankEditError::Row { label: label.clone(), cause })
            };
            if let Some(other) = names.insert(normalize_name(&label.name), &label.name)
                && *other != label.name
            {
                return reject("name", other);
            }
            if let Some(group) = group.as_ref().filter(|group| !known_groups.contains(group))
                && let other = *groups.entry(normalize_name(group)).or_insert(group)
                && other != group
            {
                return reject("group", other);
            }
        }
        Ok(())
    }

    /// Returns the names of the banks of `request` that must wait for a round, because `pending` edits of
    /// the open round could overwrite their edits or invalidate their plan. A freeze never waits.
    pub fn list_deferred_names(
        &self,
        request: &BankRequest,
        pending: &PendingEdits,
    ) -> BTreeSet<String> {
        if request.is_freeze() || pending.is_empty() {
            return BTreeSet::new();
        }
        let names =
            self.list_edits(request).into_iter().enumerate().filter_map(|(index, result)| {
                let (label, edits) = match result {
                    Ok(PlannedEdits { label, edits }) => (label, edits),
                    Err(BankEditError::Row { label, .. }) => (label, Vec::new()),
                    Err(_) => return None,
                };
                let row = match request {
                    BankRequest::Banks(operation, rows) => Some((*operation, &rows[index])),
                    _ => None,
                };
                let registrar =
                    self.find_bank(&label.name).and_then(|(_, bank)| bank.registrar.as_ref());
                pending.has_conflict(&label.name, registrar, &edits, row).then_some(label.name)
            });
        names.collect()
    }

    /// Returns the edits that the configuration lacks, once the ledger's rules have accepted them all. It
    /// omits the banks with `deferred_names`.
    pub fn plan_edits(
        &self,
        request: &BankRequest,
        deferred_names: &BTreeSet<String>,
    ) -> Result<Vec<PlannedEdits>, BankEditError> {
        let results = self.list_edits(request).into_iter().filter(|result| match result {
            Ok(PlannedEdits { label, .. }) | Err(BankEditError::Row { label, .. }) => {
                !deferred_names.contains(&label.name)
            }
            Err(_) => true,
        });
        let mut plan = results.collect::<Result<Vec<_>, _>>()?;
        plan.retain(|planned| !planned.edits.is_empty());
        if plan.is_empty() {
            return Ok(plan);
        }
        let edits = plan.iter().flat_map(|planned| planned.edits.iter().cloned()).collect();
        match self.configuration.check_edit_sequence(&self.role, &edits) {
            Err(ChangeError::InvalidEdit { index, cause }) => {
                let mut labels =
                    plan.iter().flat_map(|planned| planned.edits.iter().map(|_| &planned.label));
                let label = labels.nth(index).expect("the index is that of an edit").clone();
                Err(BankEditError::Row { label, cause: (*cause).into() })
            }
            result => Ok(result.map(|()| plan)?),
        }
    }

    /// Checks that `round` would admit `body`, if it has this editor's configuration.
    pub fn check_body(&self, body: &Body, round: Round) -> Result<(), ChangeError> {
        match body {
            Body::Recovery(signed) => signed.check_request(self.configuration, round, &Ed25519),
            Body::MemberEdits(edits) => self.configuration.check_member_edits(&self.key, edits),
            _ => unreachable!("a request has no other body"),
        }
    }

    /// Returns the banks of `request` that do not have its result.
    pub fn list_unfinished_banks(&self, request: &BankRequest) -> Vec<RowLabel> {
        let list_own_banks = |is_unfinished: &dyn Fn(usize, &Bank) -> bool| {
            let banks = (0..).zip(&self.configuration.banks);
            let banks = banks.filter(|(id, bank)| {
                self.role.controls_bank(*id, bank) && is_unfinished(*id as usize, bank)
            });
            banks.map(|(_, bank)| RowLabel { name: bank.name.clone(), line: None }).collect()
        };
        match request {
            BankRequest::FreezeAll { .. } => {
                return list_own_banks(&|_, bank| bank.get_active_key().is_some());
            }
            // This includes the banks that it removes because it cannot restore them.
            BankRequest::Restore(history) => {
                let get_keys = |bank: &Bank| {
                    bank.public_key.map(|key| (key, bank.recovery_key, bank.is_frozen))
                };
                let targets = history.get_target_banks();
                return list_own_banks(&|index, bank| {
                    targets.get(index).is_some_and(|target| get_keys(target) != get_keys(bank))
                });
            }
            _ => {}
        }
        let labels = self.list_edits(request).into_iter().filter_map(|result| match result {
            Ok(planned) if planned.edits.iter().all(|edit| self.is_in_effect(edit)) => None,
            Ok(PlannedEdits { label, .. }) | Err(BankEditError::Row { label, .. }) => Some(label),
            Err(_) => None,
        });
        labels.collect()
    }

    /// Returns whether the bank of `edit` has its result, if it is one that a recovery key can send.
    fn is_in_effect(&self, edit: &Edit) -> bool {
        let bank = edit.get_bank_name().and_then(|name| self.find_bank(name));
        bank.is_some_and(|(_, bank)| match edit {
            Edit::FreezeBank { .. } => bank.is_frozen,
            Edit::RotateBankKey { public_key, .. } => {
                bank.public_key == Some(*public_key)
                    && (!bank.is_frozen || self.is_freeze_locked(bank))
            }
            Edit::SetRecoveryKey { recovery_key, .. } => bank.recovery_key == *recovery_key,
            _ => false,
        })
    }

    /// Returns whether this editor is the recovery key of `bank`, and cannot lift its freeze even with a
    /// new key.
    fn is_freeze_locked(&self, bank: &Bank) -> bool {
        matches!(self.role, MemberRole::RecoveryKey(_))
            && self.configuration.has_version_5_rules()
            && self.configuration.find_frozen_registrar(bank).is_some()
    }

    /// Returns the bank of this recovery key if it is frozen until its registrar is repaired.
    pub fn find_locked_bank(&self) -> Option<&Bank> {
        let MemberRole::RecoveryKey(id) = self.role else { return None };
        let bank = &self.configuration.banks[id as usize];
        (bank.is_frozen && self.is_freeze_locked(bank)).then_some(bank)
    }

    fn list_edits(&self, request: &BankRequest) -> Vec<Result<PlannedEdits, BankEditError>> {
        let plan_bank = |name: &str, edits| {
            Ok(PlannedEdits { label: RowLabel { name: name.to_owned(), line: None }, edits })
        };
        match (request, self.get_registrar()) {
            (BankRequest::Banks(operation, rows), _) => Vec::from_iter(rows.iter().map(|row| {
                let label = row.label.clone();
                match self.list_row_edits(*operation, row) {
                    Ok(edits) => Ok(PlannedEdits { label, edits }),
                    Err(cause) => Err(BankEditError::Row { label, cause }),
                }
            })),
            (BankRequest::Recovery(signed), _) => {
                let edits = Vec::from_iter(signed.request.edits.iter());
                let name =
                    edits.iter().find_map(Edit::get_bank_name).unwrap_or_default().to_owned();
                // A replacement of the key undoes the freeze before it.
                let is_done = !request.is_freeze()
                    && edits.iter().all(|edit| edit.is_freeze() || self.is_in_effect(edit));
                vec![plan_bank(&name, if is_done { Vec::new() } else { edits })]
            }
            (_, Err(error)) => vec![Err(error)],
            (BankRequest::FreezeAll { freezes_registrar }, Ok(name)) => {
                let mut edits = vec![Edit::FreezeBanks { registrar: name.to_owned() }];
                edits
                    .extend(freezes_registrar.then(|| Edit::FreezeRegistrar { name: name.into() }));
                vec![plan_bank(name, edits)]
            }
            (BankRequest::Restore(history), Ok(name)) => {
                let edits = list_repairing_edits(self.configuration, history);
                let banks =
                    edits.chunk_by(|left, right| left.get_bank_name() == right.get_bank_name());
                let plan = banks.map(|edits| {
                    plan_bank(edits[0].get_bank_name().unwrap_or(name), edits.to_vec())
                });
                plan.collect()
            }
        }
    }

    fn list_row_edits(
        &self,
        operation: BankOperation,
        row: &BankRow,
    ) -> Result<Vec<Edit>, RowError> {
        let name = || row.label.name.clone();
        let get_public_key = || row.public_key.ok_or(RowError::MissingField("public_key"));
        let Some((id, bank)) = self.find_bank(&row.label.name) else {
            return match operation {
                BankOperation::Add => Ok(vec![self.create_addition(row, get_public_key()?)?]),
                _ => Err(RowError::UnknownBank),
            };
        };
        if !self.role.controls_bank(id, bank) {
            return Err(RowError::NoAuthority(self.role.get_name()));
        }
        let recovery_edit = (row.recovery_key.filter(|key| bank.recovery_key != Some(*key)))
            .map(|key| Edit::SetRecoveryKey { name: name(), recovery_key: Some(key) });
        let mut edits = Vec::new();
        match (operation, bank.public_key) {
            (BankOperation::Add, current_key) => {
                let public_key = get_public_key()?;
                check_group(row, self.configuration.get_group(id).or(Some("")))?;
                match current_key {
                    None => edits.push(Edit::RotateBankKey { name: name(), public_key }),
                    Some(key) if key != public_key => {
                        return Err(RowError::OtherMember("public_key"));
                    }
                    Some(_) if bank.is_frozen => return Err(RowError::FrozenKey),
                    Some(_) if recovery_edit.is_some() => {
                        return Err(RowError::OtherMember("recovery_key"));
                    }
                    Some(_) => {}
                }
                edits.extend(recovery_edit);
                if row.delegate.is_some() && row.delegate != bank.delegate {
                    edits.push(Edit::SetDelegate { name: name(), delegate: row.delegate.clone() });
                }
            }
            (BankOperation::Remove, None) => {}
            // This also ends a former member's reads.
            (BankOperation::Freeze, _) => edits.push(Edit::FreezeBank { name: name() }),
            (_, None) => return Err(RowError::FormerMember),
            (BankOperation::Remove, _) => edits.push(Edit::RemoveBank { name: name() }),
            (BankOperation::Unfreeze, _) => {
                edits.extend(bank.is_frozen.then(|| Edit::UnfreezeBank { name: name() }));
            }
            (BankOperation::SetRecoveryKey, _) => {
                row.recovery_key.ok_or(RowError::MissingField("recovery_key"))?;
                edits.extend(recovery_edit);
            }
            (BankOperation::ReplaceKey { keeps_old_key }, Some(current_key)) => {
                let public_key = get_public_key()?;
                if public_key != current_key {
                    let needs_freeze = !keeps_old_key && !bank.is_frozen;
                    edits.extend(needs_freeze.then(|| Edit::FreezeBank { name: name() }));
                    edits.push(Edit::RotateBankKey { name: name(), public_key });
                } else if bank.is_frozen && !self.is_freeze_locked(bank) {
                    return Err(RowError::FrozenKey);
                }
                edits.extend(recovery_edit);
            }
        }
        Ok(edits)
    }

    fn create_addition(&self, row: &BankRow, public_key: PublicKey) -> Result<Edit, RowError> {
        let registrar =
            self.get_registrar().ok().and_then(|name| self.configuration.find_registrar(name));
        check_group(row, registrar.and_then(|registrar| registrar.group.as_deref()))?;
        let BankRow { label: RowLabel { name, .. }, recovery_key, delegate, group, .. } =
            row.clone();
        Ok(Edit::EnrollBank { name, public_key, delegate, recovery_key, group, registrar: None })
    }

    fn find_bank(&self, name: &str) -> Option<(BankId, &Bank)> {
        let id = self.configuration.find_bank_by_name(name)?;
        Some((id, &self.configuration.banks[id as usize]))
    }

    fn get_registrar(&self) -> Result<&str, BankEditError> {
        match &self.role {
            MemberRole::Registrar(name) => Ok(name),
            role => Err(BankEditError::NotRegistrar(role.get_name())),
        }
    }
}

/// Checks that `row` names no other group than `fixed_group`, if the bank has to be in one.
fn check_group(row: &BankRow, fixed_group: Option<&str>) -> Result<(), RowError> {
    match row.group.as_deref().zip(fixed_group) {
        Some((group, fixed)) if group != fixed => Err(RowError::OtherGroup(fixed.to_owned())),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use zkpot_ledger::testing::{TestConsortium, derive_key};
    use zkpot_ledger::{MAX_BANK_COUNT, Registrar, Signer};

    use super::*;

    #[test]
    fn a_plan_can_have_more_edits_than_there_are_bank_ids() {
        const EDITS_PER_BANK: usize = 3;
        let bank_count = MAX_BANK_COUNT / EDITS_PER_BANK + 1;
        let create_key = |role, index| derive_key(1, role, index).get_public_key();
        let (mut consortium, key) =
            (TestConsortium::new(1, 1, bank_count), create_key("office", 0));
        consortium.settings.registrars = vec![Registrar::new("office".into(), key)];
        let rows = Vec::from_iter((0..bank_count).map(|index| {
            let bank = &mut consortium.settings.banks[index];
            bank.registrar = Some("office".into());
            let [public_key, recovery_key] =
                ["new", "recovery"].map(|role| Some(create_key(role, index)));
            BankRow { public_key, recovery_key, ..BankRow::from_name(bank.name.clone()) }
        }));
        let request = BankRequest::Banks(BankOperation::ReplaceKey { keeps_old_key: false }, rows);
        let genesis = consortium.build_genesis();
        let plan = Editor::new(&genesis, key).unwrap().plan_edits(&request, &BTreeSet::new());
        let edit_count: usize = plan.unwrap().iter().map(|planned| planned.edits.len()).sum();
        assert_eq!(edit_count, EDITS_PER_BANK * bank_count);
    }
}
