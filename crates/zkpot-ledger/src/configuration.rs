//! The members and rules of the consortium. The first configuration is the genesis.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Deref, RangeInclusive};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zkpot_files::FileFormat;

use crate::bank_index::BankIndex;
use crate::schedule::ACTIVATION_DELAY;
use crate::{
    BankId, Banks, BenchmarkDigest, ConfigurationHash, Digest, Domain, Evaluation,
    MAX_PERIOD_ROUND_COUNT, MAX_REGISTRAR_COUNT, MemberRole, ModelLimit, PublicKey, Round,
    ScheduledBenchmark, Settings, VOTE_TIMEOUT, ValidatorIndex, compute_hash,
};

/// The largest number of validators.
pub const MAX_VALIDATOR_COUNT: usize = 256;
/// The largest number of banks, former members included.
pub const MAX_BANK_COUNT: usize = 65_536;

pub(crate) const MAX_CURATOR_COUNT: u64 = 16;
/// Leaves room for later rewards, and for the sum over all banks.
const MAX_OPENING_BALANCE: u128 = 1 << 110;
const MAX_TEXT_LENGTH: usize = 255;
/// Bounds the encoding of a bank, which has four texts, with its opening balance.
const MAX_BANK_LENGTH: usize = 4 * MAX_TEXT_LENGTH + 260;
const ROUND_DURATION_MS: RangeInclusive<u64> = 1_000..=86_400_000;

/// Why [`Settings`] are not a valid configuration.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ConfigurationError {
    #[error("{field} is {actual}, expected {min} to {max}")]
    OutOfRange { field: &'static str, actual: u64, min: u64, max: u64 },
    #[error("{field} {value:?} must have 1 to {MAX_TEXT_LENGTH} bytes and no control character")]
    InvalidText { field: &'static str, value: String },
    #[error("{field} {value:?} occurs twice")]
    Duplicate { field: &'static str, value: String },
    #[error("{0} is not an Ed25519 public key, or has small order")]
    MalformedKey(PublicKey),
    #[error("the delegate {delegate:?} of bank {bank:?} is not a validator")]
    UnknownDelegate { bank: String, delegate: String },
    #[error("the registrar {registrar:?} of bank {bank:?} is not a registrar")]
    UnknownRegistrar { bank: String, registrar: String },
    #[error("the delta and its base do not have each of the bank ids below its bank_count")]
    IncompleteDelta,
    #[error("an opening balance exceeds {MAX_OPENING_BALANCE}")]
    OpeningBalanceTooLarge,
    #[error("the scheduled first rounds are not distinct, positive and in ascending order")]
    UnorderedSchedule,
    #[error(
        "the cut-off round {cutoff_round} must be positive and at least {ACTIVATION_DELAY} rounds \
         before the benchmark's first round, {first_round}"
    )]
    InvalidCutoff { cutoff_round: Round, first_round: Round },
    #[error("benchmark {0} is scheduled twice with different evaluations or cut-off rounds")]
    ConflictingEvaluations(BenchmarkDigest),
    #[error(
        "{feature} needs rules version {required}, but the ledger has version {actual}; activate \
         it first, with a change that has `set_rules_version = {required}`"
    )]
    InactiveRules { feature: &'static str, required: u32, actual: u32 },
}

/// Valid [`Settings`] with their hash. It is encoded as the settings alone.
#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "Settings", into = "Settings")]
pub struct Configuration {
    settings: Settings,
    #[borsh(skip)]
    hash: ConfigurationHash,
    #[borsh(skip)]
    bank_index: BankIndex,
    #[borsh(skip)]
    predecessor_hash: Option<Digest>,
}

impl Configuration {
    /// Returns the hash that signatures and records name.
    pub fn get_hash(&self) -> ConfigurationHash {
        self.hash
    }

    /// Returns the id of the member that holds `key`, unless that is frozen.
    pub fn find_bank_id(&self, key: &PublicKey) -> Option<BankId> {
        let id = self.bank_index.find_by_key(key)?;
        (self.banks[id as usize].get_active_key() == Some(*key)).then_some(id)
    }

    /// Returns the id of the member whose frozen key is `key`.
    pub fn find_frozen_bank_id(&self, key: &PublicKey) -> Option<BankId> {
        let id = self.bank_index.find_by_key(key)?;
        let bank = &self.banks[id as usize];
        (bank.is_frozen && bank.public_key == Some(*key)).then_some(id)
    }

    /// Returns the id of the present or former bank with `name`.
    pub fn find_bank_by_name(&self, name: &str) -> Option<BankId> {
        self.bank_index.find_by_name(name)
    }

    /// Returns the role in which `key` can send edits.
    pub fn find_role(&self, key: &PublicKey) -> Option<MemberRole> {
        self.settings.find_role(&self.bank_index, key)
    }

    /// Returns the number of banks that are members, with or without a frozen key.
    pub fn get_member_count(&self) -> usize {
        self.bank_index.get_member_count()
    }

    /// Returns the number of present and former banks of `registrar`.
    pub fn count_registrar_banks(&self, registrar: &str) -> u32 {
        self.bank_index.count_registrar_banks(registrar)
    }

    pub(crate) fn get_bank_index(&self) -> &BankIndex {
        &self.bank_index
    }

    /// Returns the index of the validator that signs with `key`.
    pub fn find_validator_index(&self, key: &PublicKey) -> Option<ValidatorIndex> {
        (0..).zip(&self.validators).find_map(|(index, v)| (v.public_key == *key).then_some(index))
    }

    /// Returns whether `key` belongs to a bank, registrar, validator, operator, auditor or curator, and
    /// is not frozen. A member's recovery key counts too.
    pub fn is_participant(&self, key: &PublicKey) -> bool {
        self.is_named_participant(key) || self.iterate_holdout_curators().any(|other| other == *key)
    }

    /// Like [`Self::is_participant`], but the curator of a scheduled holdout does not count as such.
    pub fn is_named_participant(&self, key: &PublicKey) -> bool {
        self.find_bank_id(key).is_some()
            || self.find_role(key).is_some()
            || self.iterate_appointed_keys().any(|other| other == *key)
    }

    /// Returns the benchmark that this configuration schedules for `round`. If it has curators, a
    /// rolling holdout may replace that benchmark.
    pub fn get_benchmark(&self, round: Round) -> Option<ScheduledBenchmark> {
        let started_count = self.schedule.partition_point(|entry| entry.first_round <= round);
        self.schedule[..started_count].last().copied()
    }

    /// Returns the benchmarks of `round` and all later rounds.
    pub fn get_benchmarks_from(&self, round: Round) -> &[ScheduledBenchmark] {
        let started_count = self.schedule.partition_point(|entry| entry.first_round <= round);
        &self.schedule[started_count.saturating_sub(1)..]
    }

    /// Returns the round that must be final before a bank can sign a submission to `round`, or
    /// `None` if this configuration suffices. It is at most `round - 2`.
    pub fn find_determining_round(&self, round: Round) -> Option<Round> {
        if self.has_curators() {
            return round.checked_sub(ACTIVATION_DELAY).filter(|round| *round > 0);
        }
        self.get_benchmark(round)?.get_cutoff_round().filter(|_| self.has_version_2_rules())
    }

    /// Validates `settings`. It skips the banks and keys that `base` has too, and shares its index.
    pub fn validate(settings: Settings, base: Option<&Self>) -> Result<Self, ConfigurationError> {
        let index =
            settings.validate_against(base.map(|base| (&base.settings, &base.bank_index)))?;
        Ok(Self::from_valid(settings, index, base))
    }

    /// Like [`Self::validate`], for `settings` that the caller trusts or compares with a certified hash.
    /// It skips the check that each bank's key is a curve point, which is most of the time.
    pub fn from_certified(
        settings: Settings,
        base: Option<&Self>,
    ) -> Result<Self, ConfigurationError> {
        let index = settings
            .validate_with(base.map(|base| (&base.settings, &base.bank_index)), |_| true)?;
        Ok(Self::from_valid(settings, index, base))
    }

    /// Returns this configuration with the members of `other`, which may be those of another round. Their
    /// delegates are not checked, so the result is only for look-ups.
    pub fn attach_members(self: &Arc<Self>, other: &Arc<Self>) -> Arc<Self> {
        if self.is_hashed_with_members() {
            return Arc::clone(self);
        } else if self.hash == other.hash {
            return Arc::clone(other);
        }
        let (banks, registrars) = (other.banks.clone(), other.registrars.clone());
        Arc::new(Self {
            settings: Settings { banks, registrars, ..self.settings.clone() },
            bank_index: other.bank_index.clone(),
            ..**self
        })
    }

    /// Hashes `settings`, which are valid and have `bank_index`.
    pub(crate) fn from_valid(
        settings: Settings,
        bank_index: BankIndex,
        base: Option<&Self>,
    ) -> Self {
        let predecessor_hash = settings.predecessor.as_ref().map(|predecessor| {
            let is_shared = |base: &&Self| {
                base.predecessor.as_ref().is_some_and(|p| Arc::ptr_eq(p, predecessor))
            };
            (base.filter(is_shared).and_then(|base| base.predecessor_hash))
                .unwrap_or_else(|| compute_hash(Domain::Predecessor, predecessor))
        });
        let hash = settings.compute_hash_with(predecessor_hash);
        Self { settings, hash, bank_index, predecessor_hash }
    }
}

impl PartialEq for Configuration {
    fn eq(&self, other: &Self) -> bool {
        self.compute_content_hash() == other.compute_content_hash()
    }
}

impl Eq for Configuration {}

impl Settings {
    /// Returns the hash that a configuration with these settings has.
    pub fn compute_hash(&self) -> ConfigurationHash {
        let predecessor = self.predecessor.as_ref();
        self.compute_hash_with(predecessor.map(|value| compute_hash(Domain::Predecessor, value)))
    }

    fn compute_hash_with(&self, predecessor_hash: Option<Digest>) -> ConfigurationHash {
        if self.is_hashed_with_members() {
            return compute_hash(Domain::Configuration, self);
        }
        let rules = Self { predecessor: None, ..self.omit_members() };
        compute_hash(Domain::Rules, &(rules, predecessor_hash))
    }

    /// Validates these settings, and returns the index of their banks. It skips the banks and keys that
    /// the valid settings in `base` have too.
    pub(crate) fn validate_against(
        &self,
        base: Option<(&Self, &BankIndex)>,
    ) -> Result<BankIndex, ConfigurationError> {
        self.validate_with(base, PublicKey::is_well_formed)
    }

    fn validate_with(
        &self,
        base: Option<(&Self, &BankIndex)>,
        is_valid_bank_key: fn(&PublicKey) -> bool,
    ) -> Result<BankIndex, ConfigurationError> {
        self.check_ranges()?;
        self.check_features()?;
        self.check_members()?;
        self.check_schedule()?;
        let checked_keys: BTreeSet<_> =
            base.iter().flat_map(|(base, _)| base.iterate_non_bank_keys()).collect();
        let is_malformed = |key: &PublicKey| !checked_keys.contains(key) && !key.is_well_formed();
        if let Some(key) = self.iterate_non_bank_keys().find(is_malformed) {
            return Err(ConfigurationError::MalformedKey(key));
        }
        let Some((base, index)) = base else {
            return BankIndex::default().derive_index_with(
                &Banks::default(),
                self,
                is_valid_bank_key,
            );
        };
        if !self.accepts_banks_of(base) {
            self.banks.iter().try_for_each(|bank| self.check_bank(bank))?;
        }
        index.derive_index_with(&base.banks, self, is_valid_bank_key)
    }

    fn iterate_appointed_keys(&self) -> impl Iterator<Item = PublicKey> {
        let validators = self.validators.iter().flat_map(|v| [v.public_key, v.operator_key]);
        let participants = self.auditors.iter().chain(&self.curators).map(|entry| entry.public_key);
        validators.chain(participants)
    }

    fn iterate_holdout_curators(&self) -> impl Iterator<Item = PublicKey> {
        self.schedule.iter().filter_map(|entry| match entry.evaluation {
            Evaluation::Public => None,
            Evaluation::Holdout { curator, .. } => Some(curator),
        })
    }

    pub(crate) fn iterate_non_bank_keys(&self) -> impl Iterator<Item = PublicKey> {
        let registrars = self.registrars.iter().map(|registrar| registrar.public_key);
        self.iterate_appointed_keys().chain(registrars).chain(self.iterate_holdout_curators())
    }

    /// Checks that `rules_version` is at least the version `required` for `feature`.
    pub(crate) fn require_rules(
        &self,
        feature: &'static str,
        required: u32,
    ) -> Result<(), ConfigurationError> {
        let actual = self.rules_version;
        if actual < required {
            return Err(ConfigurationError::InactiveRules { feature, required, actual });
        }
        Ok(())
    }

    fn check_features(&self) -> Result<(), ConfigurationError> {
        if let ModelLimit::MaxVerificationCost(_) = self.model_limit {
            self.require_rules("max_verification_cost", 2)?;
        }
        if !self.curators.is_empty() || self.max_benchmark_age_seconds.is_some() {
            self.require_rules("a curator", 2)?;
        }
        if !self.schema_changes.is_empty() {
            self.require_rules("a schema change", 2)?;
        }
        if self.predecessor.is_some() {
            self.require_rules("a predecessor", 2)?;
        }
        if self.settlement_interval_seconds.is_some() {
            self.require_rules("settlement_interval_seconds", 3)?;
        }
        if self.period_round_count.is_some() {
            self.require_rules("period_round_count", 3)?;
        }
        if self.submitter_timeout_seconds.is_some() {
            self.require_rules("submitter_timeout_seconds", 4)?;
        }
        if !self.registrars.is_empty() {
            self.require_rules("a registrar", 4)?;
        }
        if self.committee_round.is_some() {
            self.require_rules("committee_round", 4)?;
        }
        self.reward_rule.check_available(self)
    }

    pub(crate) fn check_bank_count(&self) -> Result<(), ConfigurationError> {
        check_range("the bank count", self.banks.len() as u64, 0..=MAX_BANK_COUNT as u64)
    }

    fn check_ranges(&self) -> Result<(), ConfigurationError> {
        let validator_count = self.validators.len() as u64;
        check_range("the validator count", validator_count, 1..=MAX_VALIDATOR_COUNT as u64)?;
        self.check_bank_count()?;
        let registrar_count = self.registrars.len() as u64;
        check_range("the registrar count", registrar_count, 0..=MAX_REGISTRAR_COUNT as u64)?;
        let balances = self.get_opening_balances();
        // A successor can be without its members, and no edit changes the opening balances.
        let max_count =
            if self.is_hashed_with_members() { self.banks.len() } else { MAX_BANK_COUNT };
        check_range("the opening balance count", balances.len() as u64, 0..=max_count as u64)?;
        if balances.iter().any(|balance| *balance > MAX_OPENING_BALANCE) {
            return Err(ConfigurationError::OpeningBalanceTooLarge);
        }
        check_range("round_duration_ms", self.timing.round_duration_ms, ROUND_DURATION_MS)?;
        let last_activation_round = if self.parent_hash.is_some() { Round::MAX } else { 1 };
        check_range("activation_round", self.activation_round, 1..=last_activation_round)?;
        check_range("committee_round", self.get_committee_round(), 1..=self.activation_round)?;
        let positive = 1..=u64::from(u32::MAX);
        check_range("rules_version", self.rules_version.into(), positive.clone())?;
        check_range("the curator count", self.curators.len() as u64, 0..=MAX_CURATOR_COUNT)?;
        let max_age_seconds = self.get_max_benchmark_age_seconds().into();
        check_range("max_benchmark_age_seconds", max_age_seconds, positive)?;
        if let Some(seconds) = self.settlement_interval_seconds {
            // A longer interval would delay the opening of the round after the next.
            let max_seconds = self.timing.round_duration_ms.div_ceil(2_000);
            check_range("settlement_interval_seconds", seconds.into(), 1..=max_seconds)?;
        }
        if let Some(seconds) = self.submitter_timeout_seconds {
            // A shorter timeout could end before the validators know that one of them is slow.
            let max_seconds = self.get_settlement_interval_ms().div_ceil(1_000);
            let range = VOTE_TIMEOUT.as_secs().min(max_seconds)..=max_seconds;
            check_range("submitter_timeout_seconds", seconds.into(), range)?;
        }
        if let Some(count) = self.period_round_count {
            check_range("period_round_count", count.into(), 1..=MAX_PERIOD_ROUND_COUNT.into())?;
        }
        self.reward_rule.check_ranges()
    }

    fn check_members(&self) -> Result<(), ConfigurationError> {
        let (validators, registrars) = (self.validators.iter(), self.registrars.iter());
        check_texts("validator name", validators.clone().map(|v| &v.name))?;
        check_texts("peer_address", validators.clone().map(|v| &v.peer_address))?;
        check_texts("api_url", validators.clone().map(|v| &v.api_url))?;
        check_texts("auditor name", self.auditors.iter().map(|auditor| &auditor.name))?;
        check_texts("curator name", self.curators.iter().map(|curator| &curator.name))?;
        check_distinct("curator key", self.curators.iter().map(|curator| curator.public_key))?;
        check_distinct("validator key", validators.clone().map(|v| v.public_key))?;
        check_distinct("operator key", validators.map(|v| v.operator_key))?;
        check_texts("registrar name", registrars.clone().map(|registrar| &registrar.name))?;
        check_distinct("registrar key", registrars.clone().map(|registrar| registrar.public_key))?;
        let mut groups = registrars.filter_map(|registrar| registrar.group.as_ref());
        groups.try_for_each(|group| check_text("group", group))
    }

    fn check_schedule(&self) -> Result<(), ConfigurationError> {
        if !self.schema_changes.is_sorted_by(|left, right| left.first_round < right.first_round) {
            return Err(ConfigurationError::UnorderedSchedule);
        }
        let mut previous_first_round = 0;
        let mut evaluations = BTreeMap::new();
        for entry in &self.schedule {
            let first_round = entry.first_round;
            if first_round <= std::mem::replace(&mut previous_first_round, first_round) {
                return Err(ConfigurationError::UnorderedSchedule);
            }
            if let Some(cutoff_round) = entry.get_cutoff_round()
                && !(1..=first_round.saturating_sub(ACTIVATION_DELAY)).contains(&cutoff_round)
            {
                return Err(ConfigurationError::InvalidCutoff { cutoff_round, first_round });
            }
            if *evaluations.entry(entry.digest).or_insert(entry.evaluation) != entry.evaluation {
                return Err(ConfigurationError::ConflictingEvaluations(entry.digest));
            }
        }
        Ok(())
    }
}

pub(crate) fn check_range(
    field: &'static str,
    actual: u64,
    range: RangeInclusive<u64>,
) -> Result<(), ConfigurationError> {
    if !range.contains(&actual) {
        let (min, max) = range.into_inner();
        return Err(ConfigurationError::OutOfRange { field, actual, min, max });
    }
    Ok(())
}

pub(crate) fn check_text(field: &'static str, value: &str) -> Result<(), ConfigurationError> {
    if !(1..=MAX_TEXT_LENGTH).contains(&value.len()) || value.contains(char::is_control) {
        return Err(ConfigurationError::InvalidText { field, value: value.to_owned() });
    }
    Ok(())
}

fn check_texts<'a>(
    field: &'static str,
    values: impl Iterator<Item = &'a String> + Clone,
) -> Result<(), ConfigurationError> {
    values.clone().try_for_each(|value| check_text(field, value))?;
    check_distinct(field, values)
}

fn check_distinct<T: Copy + Ord + ToString>(
    field: &'static str,
    mut values: impl Iterator<Item = T>,
) -> Result<(), ConfigurationError> {
    let mut distinct_values = BTreeSet::new();
    match values.find(|value| !distinct_values.insert(*value)) {
        Some(value) => Err(ConfigurationError::Duplicate { field, value: value.to_string() }),
        None => Ok(()),
    }
}

impl TryFrom<Settings> for Configuration {
    type Error = ConfigurationError;

    fn try_from(settings: Settings) -> Result<Self, Self::Error> {
        Self::validate(settings, None)
    }
}

impl From<Configuration> for Settings {
    fn from(configuration: Configuration) -> Self {
        configuration.settings
    }
}

impl Deref for Configuration {
    type Target = Settings;

    fn deref(&self) -> &Settings {
        &self.settings
    }
}

impl BorshDeserialize for Configuration {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::try_from(Settings::deserialize_reader(reader)?)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

/// The genesis file, or a later configuration that a client trusts as a checkpoint.
impl FileFormat for Configuration {
    const NAME: &'static str = "genesis or checkpoint";
    const MAGIC: [u8; 8] = *b"ZKPOTCFG";
    /// Registrars can add the most and longest banks, so 64 MiB remain beside those for the lists that
    /// only a quorum of operators can extend.
    const MAX_LENGTH: u64 = (64 << 20) + (MAX_BANK_COUNT * MAX_BANK_LENGTH) as u64;
}
