//! The members and rules of the consortium. The first configuration is the genesis.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Deref, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use zkpot_files::FileFormat;

use crate::schedule::ACTIVATION_DELAY;
use crate::{
    Bank, BankId, BenchmarkDigest, ConfigurationHash, Domain, Evaluation, MAX_PERIOD_ROUND_COUNT,
    ModelLimit, PublicKey, Round, ScheduledBenchmark, Settings, VOTE_TIMEOUT, ValidatorIndex,
    compute_hash,
};

/// The largest number of validators.
pub const MAX_VALIDATOR_COUNT: usize = 256;
/// The largest number of banks, former members included.
pub const MAX_BANK_COUNT: usize = 65_536;

pub(crate) const MAX_CURATOR_COUNT: u64 = 16;
/// Leaves room for later rewards, and for the sum over all banks.
const MAX_OPENING_BALANCE: u128 = 1 << 110;
const MAX_TEXT_LENGTH: usize = 255;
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
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "Settings", into = "Settings")]
pub struct Configuration {
    settings: Settings,
    #[borsh(skip)]
    hash: ConfigurationHash,
    #[borsh(skip)]
    bank_ids: BTreeMap<PublicKey, BankId>,
}

impl Configuration {
    /// Returns the hash that signatures and records name.
    pub fn get_hash(&self) -> ConfigurationHash {
        self.hash
    }

    /// Returns the id of the member that holds `key`.
    pub fn find_bank_id(&self, key: &PublicKey) -> Option<BankId> {
        self.bank_ids.get(key).copied()
    }

    /// Returns the number of banks that are members.
    pub fn get_member_count(&self) -> usize {
        self.bank_ids.len()
    }

    /// Returns the index of the validator that signs with `key`.
    pub fn find_validator_index(&self, key: &PublicKey) -> Option<ValidatorIndex> {
        (0..).zip(&self.validators).find_map(|(index, v)| (v.public_key == *key).then_some(index))
    }

    /// Returns whether `key` approves configuration changes.
    pub fn is_operator(&self, key: &PublicKey) -> bool {
        self.validators.iter().any(|validator| validator.operator_key == *key)
    }

    /// Returns whether `key` belongs to a bank, validator, operator, auditor or curator.
    pub fn is_participant(&self, key: &PublicKey) -> bool {
        self.bank_ids.contains_key(key) || self.iterate_non_bank_keys().any(|other| other == *key)
    }

    /// Like [`Self::is_participant`], but the curator of a scheduled holdout does not count as such.
    pub fn is_named_participant(&self, key: &PublicKey) -> bool {
        self.bank_ids.contains_key(key)
            || self.iterate_named_non_bank_keys().any(|other| other == *key)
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

    /// Validates `settings`. The costly check of a key is skipped if `parent` has passed it.
    pub(crate) fn validate(
        settings: Settings,
        parent: Option<&Self>,
    ) -> Result<Self, ConfigurationError> {
        settings.check_ranges()?;
        settings.check_features()?;
        settings.check_members()?;
        settings.check_schedule()?;
        let bank_ids: BTreeMap<_, _> = (0..)
            .zip(&settings.banks)
            .filter_map(|(id, bank)| Some((bank.public_key?, id)))
            .collect();
        let is_checked = |key: &PublicKey| parent.is_some_and(|p| p.bank_ids.contains_key(key));
        let keys: BTreeSet<_> =
            bank_ids.keys().copied().chain(settings.iterate_non_bank_keys()).collect();
        if let Some(key) = keys.into_iter().find(|key| !is_checked(key) && !key.is_well_formed()) {
            return Err(ConfigurationError::MalformedKey(key));
        }
        Ok(Self { hash: compute_hash(Domain::Configuration, &settings), settings, bank_ids })
    }
}

impl Settings {
    fn iterate_named_non_bank_keys(&self) -> impl Iterator<Item = PublicKey> {
        let validators = self.validators.iter().flat_map(|v| [v.public_key, v.operator_key]);
        let participants = self.auditors.iter().chain(&self.curators).map(|entry| entry.public_key);
        validators.chain(participants)
    }

    fn iterate_non_bank_keys(&self) -> impl Iterator<Item = PublicKey> {
        let curators = self.schedule.iter().filter_map(|entry| match entry.evaluation {
            Evaluation::Public => None,
            Evaluation::Holdout { curator, .. } => Some(curator),
        });
        self.iterate_named_non_bank_keys().chain(curators)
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
        self.reward_rule.check_available(self)
    }

    fn check_ranges(&self) -> Result<(), ConfigurationError> {
        let validator_count = self.validators.len() as u64;
        check_range("the validator count", validator_count, 1..=MAX_VALIDATOR_COUNT as u64)?;
        check_range("the bank count", self.banks.len() as u64, 0..=MAX_BANK_COUNT as u64)?;
        let balances = self.get_opening_balances();
        check_range(
            "the opening balance count",
            balances.len() as u64,
            0..=self.banks.len() as u64,
        )?;
        if balances.iter().any(|balance| *balance > MAX_OPENING_BALANCE) {
            return Err(ConfigurationError::OpeningBalanceTooLarge);
        }
        check_range("round_duration_ms", self.timing.round_duration_ms, ROUND_DURATION_MS)?;
        let last_activation_round = if self.parent_hash.is_some() { Round::MAX } else { 1 };
        check_range("activation_round", self.activation_round, 1..=last_activation_round)?;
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
        let (validators, banks) = (self.validators.iter(), self.banks.iter());
        let validator_names = check_texts("validator name", validators.clone().map(|v| &v.name))?;
        check_texts("peer_address", validators.clone().map(|v| &v.peer_address))?;
        check_texts("api_url", validators.clone().map(|v| &v.api_url))?;
        check_texts("bank name", banks.clone().map(|bank| &bank.name))?;
        check_texts("auditor name", self.auditors.iter().map(|auditor| &auditor.name))?;
        check_texts("curator name", self.curators.iter().map(|curator| &curator.name))?;
        check_distinct("curator key", self.curators.iter().map(|curator| curator.public_key))?;
        check_distinct("validator key", validators.clone().map(|v| v.public_key))?;
        check_distinct("operator key", validators.map(|v| v.operator_key))?;
        check_distinct("bank key", banks.clone().filter_map(|bank| bank.public_key))?;
        for Bank { name, delegate, .. } in banks {
            if let Some(delegate) = delegate.as_ref().filter(|d| !validator_names.contains(d)) {
                let (bank, delegate) = (name.clone(), delegate.clone());
                return Err(ConfigurationError::UnknownDelegate { bank, delegate });
            }
        }
        Ok(())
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

fn check_texts<'a>(
    field: &'static str,
    values: impl Iterator<Item = &'a String> + Clone,
) -> Result<BTreeSet<&'a String>, ConfigurationError> {
    let is_invalid = |value: &&String| {
        !(1..=MAX_TEXT_LENGTH).contains(&value.len()) || value.contains(char::is_control)
    };
    match values.clone().find(is_invalid) {
        Some(value) => Err(ConfigurationError::InvalidText { field, value: value.clone() }),
        None => check_distinct(field, values),
    }
}

fn check_distinct<T: Copy + Ord + ToString>(
    field: &'static str,
    mut values: impl Iterator<Item = T>,
) -> Result<BTreeSet<T>, ConfigurationError> {
    let mut distinct_values = BTreeSet::new();
    match values.find(|value| !distinct_values.insert(*value)) {
        Some(value) => Err(ConfigurationError::Duplicate { field, value: value.to_string() }),
        None => Ok(distinct_values),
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
    const MAX_LENGTH: u64 = 64 << 20;
}
