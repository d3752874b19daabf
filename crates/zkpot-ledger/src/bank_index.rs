//! The banks of a configuration by key and by name, in persistent maps that its successors share.

use std::fmt;

use rpds::HashTrieMapSync;

use crate::configuration::check_text;
use crate::{Bank, BankId, Banks, ConfigurationError, PublicKey, Settings};

/// The index of a list of valid banks.
#[derive(Clone, Default)]
pub(crate) struct BankIndex {
    /// Covers the recovery keys and the frozen keys too.
    ids_by_key: HashTrieMapSync<PublicKey, BankId>,
    ids_by_name: HashTrieMapSync<String, BankId>,
    /// The present and former banks of each registrar.
    counts_by_registrar: HashTrieMapSync<String, u32>,
    member_count: usize,
}

impl BankIndex {
    pub fn find_by_key(&self, key: &PublicKey) -> Option<BankId> {
        self.ids_by_key.get(key).copied()
    }

    /// Returns the number of the banks' keys and recovery keys.
    pub fn count_keys(&self) -> usize {
        self.ids_by_key.size()
    }

    pub fn find_by_name(&self, name: &str) -> Option<BankId> {
        self.ids_by_name.get(name).copied()
    }

    pub fn count_registrar_banks(&self, registrar: &str) -> u32 {
        self.counts_by_registrar.get(registrar).copied().unwrap_or(0)
    }

    pub fn get_member_count(&self) -> usize {
        self.member_count
    }

    /// Returns the index of the banks of `settings`, given that this is the index of `base`. It
    /// validates only the banks that differ.
    pub fn derive_index(
        &self,
        base: &Banks,
        settings: &Settings,
    ) -> Result<Self, ConfigurationError> {
        self.derive_index_with(base, settings, PublicKey::is_well_formed)
    }

    /// Like [`Self::derive_index`], with `is_valid_key` as the check of each new key.
    pub fn derive_index_with(
        &self,
        base: &Banks,
        settings: &Settings,
        is_valid_key: fn(&PublicKey) -> bool,
    ) -> Result<Self, ConfigurationError> {
        let (mut index, changed_ids) = (self.clone(), settings.banks.list_changed_ids(base));
        let replaced = changed_ids.iter().filter_map(|id| base.get(*id as usize));
        let truncated = (settings.banks.len()..base.len()).map(|id| &base[id]);
        replaced.chain(truncated).for_each(|bank| index.remove_bank(bank));
        for id in changed_ids {
            let bank = &settings.banks[id as usize];
            settings.check_bank(bank)?;
            let is_malformed =
                |key: &PublicKey| self.find_by_key(key).is_none() && !is_valid_key(key);
            if let Some(key) = bank.iterate_keys().find(is_malformed) {
                return Err(ConfigurationError::MalformedKey(key));
            }
            index.insert_bank(id, bank)?;
        }
        Ok(index)
    }

    fn remove_bank(&mut self, bank: &Bank) {
        self.ids_by_name.remove_mut(&bank.name);
        for key in bank.iterate_keys() {
            self.ids_by_key.remove_mut(&key);
        }
        if let Some(registrar) = &bank.registrar {
            match self.count_registrar_banks(registrar) - 1 {
                0 => _ = self.counts_by_registrar.remove_mut(registrar),
                count => self.counts_by_registrar.insert_mut(registrar.clone(), count),
            }
        }
        self.member_count -= usize::from(bank.public_key.is_some());
    }

    fn insert_bank(&mut self, id: BankId, bank: &Bank) -> Result<(), ConfigurationError> {
        if self.ids_by_name.contains_key(&bank.name) {
            let value = bank.name.clone();
            return Err(ConfigurationError::Duplicate { field: "bank name", value });
        }
        self.ids_by_name.insert_mut(bank.name.clone(), id);
        for key in bank.iterate_keys() {
            if self.ids_by_key.contains_key(&key) {
                let value = key.to_string();
                return Err(ConfigurationError::Duplicate { field: "bank key", value });
            }
            self.ids_by_key.insert_mut(key, id);
        }
        if let Some(registrar) = &bank.registrar {
            let count = self.count_registrar_banks(registrar) + 1;
            self.counts_by_registrar.insert_mut(registrar.clone(), count);
        }
        self.member_count += usize::from(bank.public_key.is_some());
        Ok(())
    }
}

impl fmt::Debug for BankIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("BankIndex").finish_non_exhaustive()
    }
}

impl Settings {
    /// Checks all of `bank` that does not depend on the other banks, except its keys.
    pub(crate) fn check_bank(&self, bank: &Bank) -> Result<(), ConfigurationError> {
        check_text("bank name", &bank.name)?;
        bank.group.iter().try_for_each(|group| check_text("group", group))?;
        if bank.has_version_4_fields() {
            self.require_rules("a bank's recovery key, registrar, group or freeze", 4)?;
        }
        if let Some(delegate) = &bank.delegate
            && !self.validators.iter().any(|validator| validator.name == *delegate)
        {
            let (bank, delegate) = (bank.name.clone(), delegate.clone());
            return Err(ConfigurationError::UnknownDelegate { bank, delegate });
        }
        if let Some(registrar) = &bank.registrar
            && self.find_registrar(registrar).is_none()
        {
            let (bank, registrar) = (bank.name.clone(), registrar.clone());
            return Err(ConfigurationError::UnknownRegistrar { bank, registrar });
        }
        Ok(())
    }

    /// Returns whether each bank that passes [`Self::check_bank`] of `base` passes it here too.
    pub(crate) fn accepts_banks_of(&self, base: &Self) -> bool {
        let has_validator = |name: &String| self.validators.iter().any(|v| v.name == *name);
        self.rules_version >= base.rules_version
            && (self.validators == base.validators
                || base.validators.iter().all(|validator| has_validator(&validator.name)))
            && base.registrars.iter().all(|entry| self.find_registrar(&entry.name).is_some())
    }
}
