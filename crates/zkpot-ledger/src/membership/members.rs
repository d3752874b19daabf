//! The members of a configuration, which are its banks and its registrars. They have their own hash, so
//! that editing them changes no hash that validators sign.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_model::decode_bounded;

use crate::{
    Bank, BankId, Banks, Configuration, ConfigurationError, Digest, Domain, MAX_BANK_COUNT,
    MAX_REGISTRAR_COUNT, Registrar, Settings, compute_hash,
};

/// What a record's header states about the members of one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct MembersSummary {
    /// The hash of the banks and the registrars.
    pub hash: Digest,
    /// The number of present and former banks.
    pub bank_count: u32,
    /// The number of present banks.
    pub member_count: u32,
}

/// One bank of a [`MembersDelta`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct ChangedBank {
    /// Its id.
    pub id: BankId,
    /// Its new value.
    pub bank: Bank,
}

/// What turns the members of one configuration, the base, into those of any other.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct MembersDelta {
    /// The result's number of present and former banks.
    pub bank_count: u32,
    /// The banks that the base lacks or has with other values, in ascending order of id.
    #[borsh(deserialize_with = "decode_bounded::<MAX_BANK_COUNT, _>")]
    pub banks: Vec<ChangedBank>,
    /// The result's registrars, unless they are those of the base.
    #[borsh(deserialize_with = "decode_registrars")]
    pub registrars: Option<Vec<Registrar>>,
}

fn decode_registrars(reader: &mut impl io::Read) -> io::Result<Option<Vec<Registrar>>> {
    let is_present = bool::deserialize_reader(reader)?;
    is_present.then(|| decode_bounded::<MAX_REGISTRAR_COUNT, _>(reader)).transpose()
}

impl MembersDelta {
    /// Returns `base` with the resulting members. A delta proves nothing, so the caller compares
    /// [`Configuration::get_members_hash`] with a certified hash.
    pub fn apply_to(&self, base: &Configuration) -> Result<Configuration, ConfigurationError> {
        self.apply_under(base, base)
    }

    /// Like [`Self::apply_to`], but the result has the other settings of `rules`.
    pub fn apply_under(
        &self,
        base: &Configuration,
        rules: &Settings,
    ) -> Result<Configuration, ConfigurationError> {
        Configuration::validate(self.build_settings(base, rules)?, Some(base))
    }

    /// Like [`Self::apply_under`], but it returns `None` unless the members have the certified
    /// `expected_hash`, and so checks none of their keys.
    pub fn apply_certified(
        &self,
        base: &Configuration,
        rules: &Settings,
        expected_hash: Digest,
    ) -> Option<Configuration> {
        let settings = self.build_settings(base, rules).ok()?;
        (settings.get_members_hash() == expected_hash).then_some(())?;
        Configuration::from_certified(settings, Some(base)).ok()
    }

    /// Replaces the members of `settings`, which are the base, without validating them.
    pub fn edit_settings(&self, settings: &mut Settings) -> Result<(), ConfigurationError> {
        settings.banks = self.edit_banks(&settings.banks)?;
        if let Some(registrars) = &self.registrars {
            settings.registrars.clone_from(registrars);
        }
        Ok(())
    }

    fn build_settings(
        &self,
        base: &Settings,
        rules: &Settings,
    ) -> Result<Settings, ConfigurationError> {
        let (banks, registrars) = (base.banks.clone(), base.registrars.clone());
        let mut settings = Settings { banks, registrars, ..rules.clone() };
        self.edit_settings(&mut settings).map(|()| settings)
    }

    fn edit_banks(&self, base: &Banks) -> Result<Banks, ConfigurationError> {
        let mut banks = base.clone();
        banks.truncate(self.bank_count as usize);
        for ChangedBank { id, bank } in &self.banks {
            match *id as usize {
                index if index < banks.len() => banks[index] = bank.clone(),
                index if index == banks.len() => banks.push(bank.clone()),
                _ => return Err(ConfigurationError::IncompleteDelta),
            }
        }
        let is_complete = banks.len() == self.bank_count as usize;
        is_complete.then_some(banks).ok_or(ConfigurationError::IncompleteDelta)
    }
}

impl Settings {
    /// Returns whether the configuration's hash covers its members. An edit of them then needs a successor.
    pub fn is_hashed_with_members(&self) -> bool {
        self.committee_round.is_none()
    }

    /// Returns the hash of the banks and the registrars. It hashes no bank that it has hashed before.
    pub fn get_members_hash(&self) -> Digest {
        let banks = (self.banks.len() as u32, self.banks.compute_root());
        compute_hash(Domain::Members, &(banks, &self.registrars))
    }

    /// Returns what turns the members of `base` into these. It skips the memory that both share.
    pub fn compute_members_delta(&self, base: &Self) -> MembersDelta {
        let changed_ids = self.banks.list_changed_ids(&base.banks).into_iter();
        let describe_bank = |id| ChangedBank { id, bank: self.banks[id as usize].clone() };
        MembersDelta {
            bank_count: self.banks.len() as u32,
            banks: changed_ids.map(describe_bank).collect(),
            registrars: (self.registrars != base.registrars).then(|| self.registrars.clone()),
        }
    }

    /// Returns what turns the members of any base into these.
    pub fn list_members(&self) -> MembersDelta {
        let registrars = Some(self.registrars.clone());
        MembersDelta { registrars, ..self.compute_members_delta(&self.omit_members()) }
    }

    /// Returns these settings without the members, unless the configuration's hash covers those.
    pub fn select_hashed(&self) -> Self {
        if self.is_hashed_with_members() { self.clone() } else { self.omit_members() }
    }

    /// Replaces the banks and the predecessor with equal values that share the memory of `base`, so that
    /// later comparisons with it and its successors skip them.
    pub fn share_memory_with(&mut self, base: &Self) {
        let banks = self.compute_members_delta(base).edit_banks(&base.banks);
        self.banks = banks.expect("a delta applies to its base");
        if self.predecessor == base.predecessor {
            self.predecessor.clone_from(&base.predecessor);
        }
    }

    pub(crate) fn omit_members(&self) -> Self {
        Self { banks: Banks::default(), registrars: Vec::new(), ..self.clone() }
    }
}

impl Configuration {
    /// Returns what a header states about these members.
    pub fn summarize_members(&self) -> MembersSummary {
        MembersSummary {
            hash: self.get_members_hash(),
            bank_count: self.banks.len() as u32,
            member_count: self.get_member_count() as u32,
        }
    }

    /// Returns a hash of both the configuration and its members.
    pub fn compute_content_hash(&self) -> Digest {
        if self.is_hashed_with_members() {
            return Digest(self.get_hash().0);
        }
        compute_hash(Domain::ConfigurationContent, &(self.get_hash(), self.get_members_hash()))
    }

    /// Returns this configuration with no banks and no registrars, and with the same hash. If that hash
    /// covers the members, they stay.
    pub fn without_members(&self) -> Self {
        if self.is_hashed_with_members() {
            return self.clone();
        }
        Self::from_valid(self.omit_members(), Default::default(), Some(self))
    }

    /// Returns this configuration with the banks and the registrars of `other`.
    pub fn with_members_of(&self, other: &Self) -> Result<Self, ConfigurationError> {
        other.compute_members_delta(other).apply_under(other, self)
    }
}
