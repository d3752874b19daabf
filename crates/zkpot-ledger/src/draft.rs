//! A configuration while edits are applied to it.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::bank_index::BankIndex;
use crate::{
    ACTIVATION_DELAY, Bank, BankId, ChangeError, Configuration, Departure, Edit, EditList,
    ModelLimit, OpenProposal, Round, ScheduledBenchmark, Settings,
};

/// Begins the name of a discarded bank.
pub(crate) const DISCARDED_NAME_PREFIX: char = '#';

/// Bounds the time that one operator can make validators spend on a proposal.
const MAX_BULK_EDIT_COUNT: usize = 16;

/// Between two calls, `settings` are valid and `index` is theirs.
#[derive(Clone)]
pub(crate) struct Draft<'a> {
    pub parent: &'a Configuration,
    /// The first round in which the edits are in force.
    activation_round: Round,
    pub settings: Settings,
    pub index: BankIndex,
    /// The banks that an edit has frozen, also if a later one has replaced their key.
    pub frozen_ids: BTreeSet<BankId>,
    /// The banks that were added since `index` was derived.
    added_ids: BTreeMap<String, BankId>,
    /// Whether the round that records the edits has rules version 5, which `parent` has a round earlier.
    pub has_version_5_rules: bool,
    /// The proposals that the record leaves open, once it has applied the others.
    pub open_proposals: Vec<Arc<OpenProposal>>,
    /// The registrars of each group's banks, once a registrar's edit has needed them.
    pub group_registrars: OnceCell<BTreeMap<String, BTreeSet<Option<String>>>>,
    /// The highest `recovery_count` of a discarded bank, once an addition has needed it.
    first_recovery_count: OnceCell<u32>,
}

impl<'a> Draft<'a> {
    pub fn new(parent: &'a Configuration, activation_round: Round) -> Self {
        let (settings, index) = (Settings::clone(parent), parent.get_bank_index().clone());
        Self {
            parent,
            activation_round,
            settings,
            index,
            frozen_ids: BTreeSet::new(),
            added_ids: BTreeMap::new(),
            has_version_5_rules: parent.has_version_5_rules(),
            open_proposals: Vec::new(),
            group_registrars: OnceCell::new(),
            first_recovery_count: OnceCell::new(),
        }
    }

    pub fn without_members(parent: &'a Configuration, activation_round: Round) -> Self {
        let (settings, index) = (parent.omit_members(), BankIndex::default());
        Self { settings, index, ..Self::new(parent, activation_round) }
    }

    /// Returns whether the result has another hash than `parent`.
    pub fn is_successor(&self) -> bool {
        self.settings.parent_hash == Some(self.parent.get_hash())
    }

    /// Makes the result a successor of `parent`, as it must be before an edit of more than the members.
    pub fn begin_successor(&mut self) {
        let Self { parent, activation_round, .. } = *self;
        self.settings.parent_hash = Some(parent.get_hash());
        self.settings.activation_round = activation_round;
        self.settings.committee_round =
            parent.has_version_4_rules().then(|| parent.get_committee_round());
        if parent.has_version_2_rules() {
            // Otherwise every configuration would repeat all past benchmarks.
            let recorded_round = activation_round.saturating_sub(ACTIVATION_DELAY);
            self.settings.schedule = parent.get_benchmarks_from(recorded_round).to_vec();
        }
    }

    /// Returns this draft after all `edits`. Only the result must be valid, so they can swap two keys.
    /// `locate_error` gets the index of an edit that fails.
    pub fn apply_operator_edits(
        &self,
        edits: &EditList,
        locate_error: fn(usize, ChangeError) -> ChangeError,
    ) -> Result<Self, ChangeError> {
        edits.check_bulk_edit_count(MAX_BULK_EDIT_COUNT)?;
        let (mut draft, base) = (self.clone(), &self.settings);
        for (index, edit) in edits.iter().enumerate() {
            draft.apply_operator_edit(edit, base).map_err(|error| locate_error(index, error))?;
        }
        let settings = &mut draft.settings;
        let activation_round = settings.activation_round;
        if !base.curators.is_empty() && settings.curators.is_empty() {
            // Otherwise a benchmark that rolling holdouts replaced, and banks know, would return.
            settings.schedule.retain(|entry| entry.first_round >= activation_round);
        }
        if settings.validators != base.validators {
            settings.committee_round = settings.committee_round.and(Some(activation_round));
        }
        settings.check_benchmark_schemas(self.parent)?;
        draft.index = settings.validate_against(Some((base, &self.index)))?;
        draft.added_ids.clear();
        Ok(draft)
    }

    /// Applies an `edit` that a member may send. After an error the draft is unchanged.
    pub fn apply_member_edit(&mut self, edit: Edit) -> Result<(), ChangeError> {
        // The index does not depend on freezes.
        if edit.is_freeze() {
            return self.apply_edit(edit);
        }
        let base = self.settings.banks.clone();
        let result = self.apply_edit(edit).and_then(|()| {
            self.settings.check_bank_count()?;
            Ok(self.index.derive_index(&base, &self.settings)?)
        });
        self.added_ids.clear();
        self.index = result.inspect_err(|_| self.settings.banks = base)?;
        Ok(())
    }

    /// Returns the edited configuration, and the banks that the edits have frozen.
    pub fn finish(mut self) -> (Configuration, BTreeSet<BankId>) {
        if self.parent.is_hashed_with_members() && !self.is_successor() {
            self.begin_successor();
        }
        let configuration = Configuration::from_valid(self.settings, self.index, Some(self.parent));
        (configuration, self.frozen_ids)
    }

    pub fn find_bank_id(&self, name: &str) -> Result<BankId, ChangeError> {
        let has_name = |id: &BankId| self.settings.banks[*id as usize].name == name;
        let ids = self.index.find_by_name(name).into_iter();
        (ids.chain(self.added_ids.get(name).copied()).find(has_name))
            .ok_or_else(|| ChangeError::UnknownName { role: "bank", name: name.to_owned() })
    }

    /// `base` has the settings before the list that contains `edit`.
    fn apply_operator_edit(&mut self, edit: Edit, base: &Settings) -> Result<(), ChangeError> {
        edit.check_available(self.parent)?;
        // Otherwise the registrar could readmit the bank.
        if let Edit::RemoveBank { name } = &edit {
            self.set_registrar(self.find_bank_id(name)?, None);
        }
        // The bank may have installed the same key while a proposal to freeze and replace it was open.
        // A freeze by anyone else concerns the new key, and stays.
        if let Edit::RotateBankKey { name, public_key } = &edit
            && self.has_version_5_rules
        {
            let index = self.find_bank_id(name)? as usize;
            let earlier = base.banks.get(index).filter(|bank| bank.public_key == Some(*public_key));
            self.settings.banks[index].is_frozen &= earlier.is_some_and(|bank| bank.is_frozen);
        }
        self.apply_edit(edit)
    }

    fn find_bank(&mut self, name: &str) -> Result<&mut Bank, ChangeError> {
        let id = self.find_bank_id(name)?;
        Ok(&mut self.settings.banks[id as usize])
    }

    fn find_registrar_index(&self, name: &str) -> Result<usize, ChangeError> {
        find_name("registrar", self.settings.registrars.iter().map(|entry| &entry.name), name)
    }

    fn list_bank_ids(&self, is_selected: impl Fn(&Bank) -> bool) -> Vec<BankId> {
        let banks = (0..).zip(&self.settings.banks);
        banks.filter_map(|(id, bank)| is_selected(bank).then_some(id)).collect()
    }

    fn list_registrar_bank_ids(&self, name: &str) -> Result<Vec<BankId>, ChangeError> {
        self.find_registrar_index(name)?;
        Ok(self.list_bank_ids(|bank| bank.registrar.as_deref() == Some(name)))
    }

    fn add_bank(&mut self, mut bank: Bank) {
        // It may have the name and the keys of a discarded bank, whose applied requests must stay void.
        if self.has_version_5_rules {
            bank.recovery_count = *self.first_recovery_count.get_or_init(|| {
                let discarded = self.settings.banks.iter().filter(|bank| bank.is_discarded());
                discarded.map(|bank| bank.recovery_count).max().unwrap_or(0)
            });
        }
        self.added_ids.entry(bank.name.clone()).or_insert(self.settings.banks.len() as BankId);
        self.settings.banks.push(bank);
    }

    fn freeze_bank(&mut self, id: BankId) {
        let bank = &mut self.settings.banks[id as usize];
        bank.is_frozen = true;
        bank.departure.iter_mut().for_each(|departure| departure.last_key = None);
        self.frozen_ids.insert(id);
    }

    fn set_registrar(&mut self, id: BankId, registrar: Option<String>) {
        let group = self.settings.get_group(id).map(str::to_owned);
        let bank = &mut self.settings.banks[id as usize];
        (bank.registrar, bank.group) = (registrar, group);
    }

    fn discard_bank(&mut self, id: BankId) {
        let name = format!("{DISCARDED_NAME_PREFIX}{id}");
        // Only operators can have given that name to another bank.
        let is_name_free = self.find_bank_id(&name).is_err();
        let bank = &mut self.settings.banks[id as usize];
        let name = if is_name_free { name } else { bank.name.clone() };
        let recovery_count = if self.has_version_5_rules { bank.recovery_count } else { 0 };
        *bank = Bank { name, recovery_count, ..Bank::default() };
        self.first_recovery_count.take();
        self.freeze_bank(id);
    }

    fn apply_edit(&mut self, edit: Edit) -> Result<(), ChangeError> {
        let settings = &mut self.settings;
        let Settings { validators, auditors, curators, schedule, activation_round, .. } = settings;
        match edit {
            Edit::AddBank { name, public_key, delegate } => {
                self.add_bank(Bank { delegate, ..Bank::new(name, public_key) });
            }
            Edit::EnrollBank { name, public_key, delegate, recovery_key, group, registrar } => {
                let bank = Bank::new(name, public_key);
                self.add_bank(Bank { delegate, recovery_key, group, registrar, ..bank });
            }
            Edit::RemoveBank { name } => {
                let last_round = self.activation_round.saturating_sub(1);
                let has_departures = self.parent.has_version_4_rules();
                let bank = self.find_bank(&name)?;
                if has_departures && bank.public_key.is_some() {
                    bank.departure =
                        Some(Departure { last_round, last_key: bank.get_active_key() });
                }
                (bank.public_key, bank.recovery_key) = (None, None);
            }
            Edit::RotateBankKey { name, public_key } => {
                let bank = self.find_bank(&name)?;
                bank.is_frozen &= bank.public_key.replace(public_key) == Some(public_key);
                bank.departure = None;
            }
            Edit::SetDelegate { name, delegate } => self.find_bank(&name)?.delegate = delegate,
            Edit::FreezeBank { name } => self.freeze_bank(self.find_bank_id(&name)?),
            Edit::UnfreezeBank { name } => self.find_bank(&name)?.is_frozen = false,
            Edit::SetRecoveryKey { name, recovery_key } => {
                self.find_bank(&name)?.recovery_key = recovery_key;
            }
            Edit::SetGroup { name, group } => self.find_bank(&name)?.group = group,
            Edit::SetRegistrar { name, registrar } => {
                self.set_registrar(self.find_bank_id(&name)?, registrar);
            }
            Edit::AddRegistrar(registrar) => settings.registrars.push(registrar),
            Edit::ReplaceRegistrar(registrar) => {
                let index = self.find_registrar_index(&registrar.name)?;
                self.settings.registrars[index] = registrar;
            }
            Edit::RemoveRegistrar { name } => {
                for id in self.list_registrar_bank_ids(&name)? {
                    self.set_registrar(id, None);
                }
                self.settings.registrars.retain(|registrar| registrar.name != name);
            }
            Edit::FreezeRegistrar { name } => {
                let index = self.find_registrar_index(&name)?;
                self.settings.registrars[index].is_frozen = true;
            }
            Edit::FreezeBanks { registrar } => {
                for id in self.list_registrar_bank_ids(&registrar)? {
                    // Nothing would give a former member its reads back.
                    if self.has_version_5_rules
                        && self.settings.banks[id as usize].public_key.is_none()
                    {
                        self.frozen_ids.insert(id);
                    } else {
                        self.freeze_bank(id);
                    }
                }
            }
            Edit::DiscardBanks { registrar, first_id } => {
                let ids = self.list_registrar_bank_ids(&registrar)?.into_iter();
                ids.filter(|id| *id >= first_id).for_each(|id| self.discard_bank(id));
            }
            Edit::AddValidator(validator) => validators.push(validator),
            Edit::ReplaceValidator(validator) => {
                let index =
                    find_name("validator", validators.iter().map(|v| &v.name), &validator.name)?;
                validators[index] = validator;
            }
            Edit::RemoveValidator { name } => {
                validators.remove(find_name(
                    "validator",
                    validators.iter().map(|v| &v.name),
                    &name,
                )?);
                for id in self.list_bank_ids(|bank| bank.delegate.as_ref() == Some(&name)) {
                    self.settings.banks[id as usize].delegate = None;
                }
            }
            Edit::AddAuditor(auditor) => auditors.push(auditor),
            Edit::RemoveAuditor { name } => {
                auditors.remove(find_name("auditor", auditors.iter().map(|a| &a.name), &name)?);
            }
            Edit::AddCurator(curator) => curators.push(curator),
            Edit::RemoveCurator { name } => {
                curators.remove(find_name("curator", curators.iter().map(|c| &c.name), &name)?);
            }
            Edit::SetMaxBenchmarkAgeSeconds(seconds) => {
                settings.max_benchmark_age_seconds = Some(seconds)
            }
            Edit::SetSettlementIntervalSeconds(seconds) => {
                settings.settlement_interval_seconds = Some(seconds)
            }
            Edit::SetSubmitterTimeoutSeconds(seconds) => {
                settings.submitter_timeout_seconds = Some(seconds)
            }
            Edit::ScheduleSchema(schema) => settings.schedule_schema(schema)?,
            Edit::ScheduleBenchmark(benchmark) => {
                check_editable(&benchmark, *activation_round)?;
                match schedule
                    .binary_search_by_key(&benchmark.first_round, |entry| entry.first_round)
                {
                    Ok(index) => {
                        let replaced = std::mem::replace(&mut schedule[index], benchmark);
                        check_editable(&replaced, *activation_round)?;
                    }
                    Err(index) => schedule.insert(index, benchmark),
                }
            }
            Edit::UnscheduleBenchmark { first_round } => {
                let index = schedule
                    .binary_search_by_key(&first_round, |entry| entry.first_round)
                    .map_err(|_| ChangeError::UnknownBenchmark(first_round))?;
                check_editable(&schedule.remove(index), *activation_round)?;
            }
            Edit::SetRewardRule(rule) => settings.reward_rule = rule,
            Edit::SetMaxHiddenUnits(limit) => {
                settings.model_limit = ModelLimit::MaxHiddenUnits(limit)
            }
            Edit::SetMaxVerificationCost(limit) => {
                settings.model_limit = ModelLimit::MaxVerificationCost(limit);
            }
            Edit::RequireValidators(actual) => {
                let expected = self.parent.compute_validators_hash();
                if actual != expected {
                    return Err(ChangeError::OtherValidators { expected, actual });
                }
            }
            Edit::SetRulesVersion(actual) => {
                let current = std::mem::replace(&mut settings.rules_version, actual);
                if actual <= current {
                    return Err(ChangeError::RulesNotRaised { current, actual });
                }
            }
        }
        Ok(())
    }
}

/// A benchmark can be added or removed only before its cut-off round and its first round. So once
/// holdout rows may have been released, their entry stays, and their cut-off round cannot move.
fn check_editable(
    benchmark: &ScheduledBenchmark,
    activation_round: Round,
) -> Result<(), ChangeError> {
    let round = benchmark.get_cutoff_round().unwrap_or(benchmark.first_round);
    if round < activation_round {
        return Err(ChangeError::PastRound { round, activation_round });
    }
    Ok(())
}

fn find_name<'a>(
    role: &'static str,
    mut names: impl Iterator<Item = &'a String>,
    name: &str,
) -> Result<usize, ChangeError> {
    names
        .position(|other| other == name)
        .ok_or_else(|| ChangeError::UnknownName { role, name: name.to_owned() })
}
