//! Separates the edits of a stolen registrar key from those of everyone else.
//!
//! The *suspect* edits are those of the registrar, and of each key that a suspect edit has set. See
//! `journal/bug-registrar-repair.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use zkpot_client::{Downloader, LedgerReader, ReadError};
use zkpot_ledger::{
    ACTIVATION_DELAY, Bank, BankId, Banks, Body, ChangeResult, Configuration, Digest, Edit,
    EditList, Entry, MemberRole, Outcome, ProposalResult, PublicKey, Record, Round,
};

/// The banks as they would be without a registrar's edits since some round.
#[derive(Clone, Debug)]
pub struct RegistrarHistory {
    registrar: String,
    /// The key that has replaced the stolen one. Its edits are not suspect.
    new_key: Option<PublicKey>,
    /// The key of the restoring command. It becomes `new_key` once the registrar is seen with another one.
    present_key: Option<PublicKey>,
    next_round: Round,
    /// The result of the records before `next_round`.
    configuration: Arc<Configuration>,
    /// Only their keys, freezes and delegates differ from those of `configuration`.
    target_banks: Banks,
    /// The banks that suspect edits have added.
    added_ids: BTreeSet<BankId>,
    /// The proposals in the records so far that edit members and have not applied.
    proposals: BTreeMap<Digest, EditList>,
}

/// The edits of one record that concern one bank.
#[derive(Default)]
struct BankEdits {
    suspect: Vec<Edit>,
    /// In the order in which a record applies them.
    trusted: Vec<Edit>,
}

impl RegistrarHistory {
    /// Starts before the record of `since_round`, whose predecessors have made `earlier`.
    pub fn new(registrar: &str, since_round: Round, earlier: Arc<Configuration>) -> Self {
        Self {
            registrar: registrar.to_owned(),
            new_key: None,
            present_key: None,
            next_round: since_round,
            target_banks: earlier.banks.clone(),
            configuration: earlier,
            added_ids: BTreeSet::new(),
            proposals: BTreeMap::new(),
        }
    }

    /// Keeps the edits of the registrar's present `key`, unless it has had no other one since the start.
    pub fn trust_new_key(&mut self, key: PublicKey) {
        self.present_key = Some(key);
    }

    pub(crate) fn get_registrar(&self) -> &str {
        &self.registrar
    }

    pub(crate) fn get_configuration(&self) -> &Configuration {
        &self.configuration
    }

    pub(crate) fn get_target_banks(&self) -> &Banks {
        &self.target_banks
    }

    pub(crate) fn get_added_ids(&self) -> &BTreeSet<BankId> {
        &self.added_ids
    }

    /// Adds the records up to the final `last_round`.
    pub async fn follow_records(
        &mut self,
        reader: &LedgerReader,
        last_round: Round,
    ) -> Result<(), ReadError> {
        let downloader = Arc::new(Downloader::new(reader.clone()));
        let mut records = downloader.stream_records(self.next_round..=last_round);
        while let Some((round, record)) = records.next().await {
            let record = record?.record;
            let scheduled_hash = record.header.membership.as_ref().map(|m| m.scheduled.hash);
            let is_unchanged = record.header.scheduled_configuration_hash.is_none()
                && scheduled_hash.is_none_or(|hash| hash == self.configuration.get_members_hash());
            let result = match is_unchanged {
                true => Arc::clone(&self.configuration),
                false => reader.fetch_configuration(round + ACTIVATION_DELAY).await?,
            };
            self.add_record(&record, result);
        }
        Ok(())
    }

    /// Adds the next `record`, whose edits have made `result`.
    pub fn add_record(&mut self, record: &Record, result: Arc<Configuration>) {
        let registrar = self.configuration.find_registrar(&self.registrar);
        if registrar.is_some_and(|entry| Some(entry.public_key) != self.present_key) {
            self.new_key = self.present_key;
        }
        let (mut edits, has_bulk_freeze) = self.attribute_edits(record, &result);
        let parent = &self.configuration;
        let mut ids = BTreeSet::from_iter(result.banks.list_changed_ids(&parent.banks));
        ids.extend(edits.keys().filter_map(|name| result.find_bank_by_name(name)));
        for id in ids {
            let (index, after) = (id as usize, &result.banks[id as usize]);
            let mut edits = edits.remove(&after.name).unwrap_or_default();
            let Some(before) = parent.banks.get(index) else {
                let is_own = after.registrar.as_ref() == Some(&self.registrar);
                let [is_suspect, is_trusted] =
                    [&edits.suspect, &edits.trusted].map(|list| list.iter().any(is_addition));
                self.added_ids.extend((is_own && is_suspect && !is_trusted).then_some(id));
                self.target_banks.push(after.clone());
                continue;
            };
            edits.suspect.extend(find_caused_eviction(
                &self.target_banks[index],
                before,
                id,
                &result,
            ));
            let is_bulk_frozen =
                has_bulk_freeze && before.registrar.as_ref() == Some(&self.registrar);
            self.target_banks[index] = match before.name == after.name {
                true => {
                    edits.update_target(&self.target_banks[index], before, after, is_bulk_frozen)
                }
                false => after.clone(),
            };
        }
        (self.next_round, self.configuration) = (record.header.round + 1, result);
    }

    /// Returns the edits of `record` by bank name, and whether one freezes all the registrar's banks. That
    /// is a step of the repair, whoever sends it.
    fn attribute_edits(
        &mut self,
        record: &Record,
        result: &Configuration,
    ) -> (BTreeMap<String, BankEdits>, bool) {
        let operator_edits = self.list_operator_edits(record).into_iter().map(|edit| (1, edit));
        let mut trusted = Vec::from_iter(operator_edits);
        let mut suspect = Vec::new();
        for Entry { header, outcome } in &record.entries {
            let (key, edits) = match &header.body {
                Body::MemberEdits(edits) => (header.sender, edits),
                Body::Recovery(signed) if outcome.is_applied_edit() => {
                    (signed.recovery_key, &signed.request.edits)
                }
                _ => continue,
            };
            let Some(role) = self.configuration.find_role(&key) else { continue };
            let is_trusted = match &role {
                MemberRole::Registrar(name) => *name != self.registrar || self.new_key == Some(key),
                MemberRole::RecoveryKey(id) => {
                    self.target_banks[*id as usize].recovery_key == Some(key)
                }
                MemberRole::BankKey(id) => self.target_banks[*id as usize].public_key == Some(key),
            };
            // A restoration removes a bank, and may freeze it first, to free its keys for the next pass.
            let removals = edits.iter().filter(|edit| matches!(edit, Edit::RemoveBank { .. }));
            let freed_names = BTreeSet::from_iter(
                (removals.filter(|_| self.new_key == Some(key))).filter_map(|edit| get_name(&edit)),
            );
            // The round admits edits by older members, so the record can have skipped some as foreign.
            let controls_bank = |name: String| {
                [&*self.configuration, result].into_iter().any(|configuration| {
                    let id = configuration.find_bank_by_name(&name);
                    id.is_some_and(|id| role.controls_bank(id, &configuration.banks[id as usize]))
                })
            };
            for edit in edits.iter() {
                if !is_trusted || get_name(&edit).is_some_and(|name| freed_names.contains(&name)) {
                    suspect.push(edit);
                } else if get_name(&edit).is_none_or(controls_bank) {
                    trusted.push((if edit.is_freeze() { 0 } else { 2 }, edit));
                }
            }
        }
        trusted.sort_by_key(|(step, _)| *step);
        let bulk_freeze = Edit::FreezeBanks { registrar: self.registrar.clone() };
        let has_bulk_freeze =
            suspect.contains(&bulk_freeze) || trusted.iter().any(|(_, edit)| *edit == bulk_freeze);
        let mut edits = BTreeMap::<_, BankEdits>::new();
        let trusted = trusted.into_iter().map(|(_, edit)| (true, edit));
        for (is_trusted, edit) in trusted.chain(suspect.into_iter().map(|edit| (false, edit))) {
            let Some(name) = get_name(&edit) else { continue };
            let BankEdits { suspect, trusted } = edits.entry(name).or_default();
            if is_trusted { trusted } else { suspect }.push(edit);
        }
        (edits, has_bulk_freeze)
    }

    /// Returns the operators' edits that `record` has applied, except for those of a proposal that only
    /// edits members and was opened before the first round.
    fn list_operator_edits(&mut self, record: &Record) -> Vec<Edit> {
        let (mut edits, mut applied_hashes) = (Vec::new(), BTreeSet::new());
        let mut add_proposal = |proposal: &zkpot_ledger::Proposal| {
            let hash = proposal.compute_hash();
            if proposal.edits.iter().any(|edit| edit.is_member_edit()) {
                self.proposals.insert(hash, proposal.edits.clone());
            }
            hash
        };
        applied_hashes
            .extend(record.header.get_applied_proposal().map(|s| add_proposal(&s.proposal)));
        for Entry { header, outcome } in &record.entries {
            let hash = match &header.body {
                Body::Proposal(signed) => add_proposal(&signed.proposal),
                Body::Approvals(body) => body.proposal_hash,
                Body::Change(signed) if *outcome == Outcome::Change(ChangeResult::Applied) => {
                    edits.extend(signed.change.edits.iter());
                    continue;
                }
                _ => continue,
            };
            applied_hashes
                .extend((*outcome == Outcome::Proposal(ProposalResult::Applied)).then_some(hash));
        }
        let proposals = applied_hashes.iter().filter_map(|hash| self.proposals.remove(hash));
        proposals.flat_map(Vec::from).chain(edits).collect()
    }
}

impl BankEdits {
    /// Returns the `target` of a bank after a record that has turned it from `before` into `after`.
    ///
    /// A new value counts unless a suspect edit explains it. A trusted edit counts even if a suspect one
    /// has set the same value.
    fn update_target(
        &self,
        target: &Bank,
        before: &Bank,
        after: &Bank,
        is_bulk_frozen: bool,
    ) -> Bank {
        let Bank { public_key, recovery_key, is_frozen, .. } = *target;
        let delegate = target.delegate.clone();
        let mut target = Bank { public_key, recovery_key, is_frozen, delegate, ..after.clone() };
        let is_adopted = |is_changed: bool, sets_field: fn(&Edit, &Bank) -> bool| {
            let [is_suspect, is_trusted] = [&self.suspect, &self.trusted]
                .map(|edits| edits.iter().any(|edit| sets_field(edit, after)));
            is_trusted || (is_changed && !is_suspect)
        };
        if is_adopted(before.recovery_key != after.recovery_key, sets_recovery_key) {
            target.recovery_key = after.recovery_key;
        }
        if is_adopted(before.delegate != after.delegate, sets_delegate) {
            target.delegate.clone_from(&after.delegate);
        }
        let is_freeze_suspect = is_bulk_frozen
            || self.suspect.iter().any(|edit| match edit {
                Edit::FreezeBank { .. } => after.is_frozen,
                _ => {
                    !after.is_frozen
                        && matches!(edit, Edit::UnfreezeBank { .. } | Edit::RotateBankKey { .. })
                }
            });
        if is_adopted(before.public_key != after.public_key, sets_public_key) {
            (target.public_key, target.is_frozen) =
                (after.public_key, after.is_frozen && !is_freeze_suspect);
        } else if before.is_frozen != after.is_frozen
            && !is_freeze_suspect
            && after.public_key == public_key
        {
            target.is_frozen = after.is_frozen;
        }
        // A freeze concerns the key that the bank has at that moment.
        let mut current_key = before.public_key;
        for edit in &self.trusted {
            match edit {
                Edit::RotateBankKey { .. } if sets_public_key(edit, after) => {
                    // A rotation to the bank's present key lifts no freeze of an earlier record.
                    let is_kept = [before.public_key, public_key] == [after.public_key; 2];
                    target.is_frozen = is_kept && is_frozen && after.is_frozen;
                    current_key = after.public_key;
                }
                _ if current_key != target.public_key => {}
                Edit::FreezeBank { .. } => target.is_frozen = true,
                Edit::UnfreezeBank { .. } => target.is_frozen &= after.is_frozen,
                _ => {}
            }
        }
        target
    }
}

/// Returns the edit with which a proposal has evicted the bank `id`, if it has taken a key that the bank had
/// `before` only through suspect edits. No transaction contains that edit.
fn find_caused_eviction(
    target: &Bank,
    before: &Bank,
    id: BankId,
    result: &Configuration,
) -> Option<Edit> {
    let after = &result.banks[id as usize];
    let is_evicted = |get_key: fn(&Bank) -> Option<PublicKey>| {
        let is_reassigned = |key| {
            result.has_non_bank_role(&key)
                || result.find_role(&key).is_some()
                || result.find_frozen_bank_id(&key).is_some()
        };
        get_key(after).is_none()
            && get_key(before) != get_key(target)
            && get_key(before).is_some_and(is_reassigned)
    };
    let name = after.name.clone();
    // Unlike the operators' own removal, an eviction leaves the bank its registrar.
    if is_evicted(|bank| bank.public_key) && after.registrar == before.registrar {
        return Some(Edit::RemoveBank { name });
    }
    (after.public_key.is_some() && is_evicted(|bank| bank.recovery_key))
        .then_some(Edit::SetRecoveryKey { name, recovery_key: None })
}

fn sets_public_key(edit: &Edit, bank: &Bank) -> bool {
    match edit {
        Edit::RotateBankKey { public_key, .. } => bank.public_key == Some(*public_key),
        _ => matches!(edit, Edit::RemoveBank { .. }) && bank.public_key.is_none(),
    }
}

fn sets_recovery_key(edit: &Edit, bank: &Bank) -> bool {
    match edit {
        Edit::SetRecoveryKey { recovery_key, .. } => bank.recovery_key == *recovery_key,
        _ => matches!(edit, Edit::RemoveBank { .. }) && bank.recovery_key.is_none(),
    }
}

fn sets_delegate(edit: &Edit, bank: &Bank) -> bool {
    matches!(edit, Edit::SetDelegate { delegate, .. } if *delegate == bank.delegate)
}

fn is_addition(edit: &Edit) -> bool {
    matches!(edit, Edit::AddBank { .. } | Edit::EnrollBank { .. })
}

/// Returns the name of the one bank that `edit` adds or changes.
pub(crate) fn get_name(edit: &Edit) -> Option<String> {
    match edit {
        Edit::AddBank { name, .. } | Edit::EnrollBank { name, .. } => Some(name.clone()),
        _ => edit.get_bank_name().map(str::to_owned),
    }
}
