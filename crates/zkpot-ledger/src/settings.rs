//! The content of a configuration, and its encoding under each rules version.

use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_files::FileFormat;
use zkpot_model::{ModelShape, decode_bounded};

use crate::configuration::MAX_CURATOR_COUNT;
use crate::rules::{MarkedOption, decode_value, reject_encoding};
use crate::{
    Bank, Banks, ChainId, Configuration, ConfigurationHash, Digest, HeaderError,
    MAX_REGISTRAR_COUNT, MAX_VALIDATOR_COUNT, Predecessor, PublicKey, Registrar, RewardRule, Round,
    ScheduledBenchmark, ScheduledSchema, Timing,
};

/// A daily holdout may be half a day late.
const DEFAULT_MAX_BENCHMARK_AGE_SECONDS: u32 = 36 * 60 * 60;
/// The default of the rules before version 4.
const VERSION_3_MAX_BENCHMARK_AGE_SECONDS: u32 = 24 * 60 * 60;
const DEFAULT_SETTLEMENT_INTERVAL_SECONDS: u32 = 60;
const DEFAULT_SUBMITTER_TIMEOUT_SECONDS: u32 = 10;
/// Precedes the encoded `settlement_interval_seconds`, where the next field cannot start with it.
const SETTLEMENT_INTERVAL_MARKER: u8 = 3;
/// Precedes the encoded `period_round_count`, in the same way.
const PERIOD_MARKER: u8 = 4;
/// Precedes the encoded `submitter_timeout_seconds`, in the same way.
const SUBMITTER_TIMEOUT_MARKER: u8 = 5;
/// Precedes the encoded `registrars`, unless there are none.
const REGISTRARS_MARKER: u8 = 6;
/// Precedes the encoded `committee_round`.
const COMMITTEE_ROUND_MARKER: u8 = 7;

/// A validator.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Validator {
    /// A unique name, which survives the replacement of the keys and addresses.
    pub name: String,
    /// The key that the validator process signs with.
    pub public_key: PublicKey,
    /// The key that approves configuration changes. It can stay offline.
    pub operator_key: PublicKey,
    /// The `host:port` that other validators connect to.
    pub peer_address: String,
    /// The base URL of the HTTP API.
    pub api_url: String,
}

/// An auditor or a curator. Both may read the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Participant {
    /// A unique name.
    pub name: String,
    /// The key that authenticates its connections.
    pub public_key: PublicKey,
}

/// The limit on a model's size, which bounds proof length and verification time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ModelLimit {
    /// Admits only networks, with at most this many hidden units.
    MaxHiddenUnits(u32),
    /// Admits models of every family up to this estimated cost. It needs rules version 2.
    MaxVerificationCost(u32),
}

/// Admits every network of up to 128 hidden units.
impl Default for ModelLimit {
    fn default() -> Self {
        Self::MaxVerificationCost(256)
    }
}

impl fmt::Display for ModelLimit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::MaxHiddenUnits(max) => write!(formatter, "at most {max} hidden units"),
            Self::MaxVerificationCost(max) => {
                write!(formatter, "a verification cost of at most {max}")
            }
        }
    }
}

/// The content of a [`Configuration`], not yet validated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Settings {
    /// The ledger's identity, which every proof is bound to.
    pub chain_id: ChainId,
    /// The configuration that this one replaces; `None` in the genesis.
    pub parent_hash: Option<ConfigurationHash>,
    /// The first round under this configuration; 1 in the genesis.
    pub activation_round: Round,
    /// The deadlines, which no change can move.
    pub timing: Timing,
    /// The validators.
    pub validators: Vec<Validator>,
    /// All present and former banks, indexed by [`BankId`](crate::BankId).
    #[schema(value_type = Vec<Bank>)]
    pub banks: Banks,
    /// The auditors.
    pub auditors: Vec<Participant>,
    /// The digest of the first feature schema. See [`Settings::get_schema_digest`].
    pub schema_digest: Digest,
    /// The benchmarks, in ascending order of first round. Earlier rounds admit no submission.
    pub schedule: Vec<ScheduledBenchmark>,
    /// How scores become rewards.
    pub reward_rule: RewardRule,
    /// The version of the rules of admission and of the state transition; 1 if absent.
    #[serde(default = "get_implicit_rules_version")]
    #[serde(skip_serializing_if = "is_implicit_rules_version")]
    pub rules_version: u32,
    /// The limit on a model's size.
    #[serde(flatten)]
    pub model_limit: ModelLimit,
    /// The curators of rolling holdouts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub curators: Vec<Participant>,
    /// How long rounds use one rolling holdout; if absent 36 hours, or 24 before rules version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_benchmark_age_seconds: Option<u32>,
    /// The later feature schemas, in ascending order of first round.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub schema_changes: Vec<ScheduledSchema>,
    /// The chain that this one continues, if its genesis was restored from an export.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Predecessor>)]
    pub predecessor: Option<Arc<Predecessor>>,
    /// How long after its deadline a round waits for on-time submissions; a minute if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settlement_interval_seconds: Option<u32>,
    /// The rounds in a period, which no change can alter; those of one day if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub period_round_count: Option<u32>,
    /// How long a round waits for a slow submitter while no validator is slow; 10 s if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub submitter_timeout_seconds: Option<u32>,
    /// The registrars.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub registrars: Vec<Registrar>,
    /// The first round of these `validators`. Only the successor of a configuration with rules version 4
    /// has it, and its hash omits `banks` and `registrars`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub committee_round: Option<Round>,
}

fn get_implicit_rules_version() -> u32 {
    1
}

fn is_implicit_rules_version(rules_version: &u32) -> bool {
    *rules_version == get_implicit_rules_version()
}

impl Settings {
    /// Returns `committee_round`, or else `activation_round`.
    pub fn get_committee_round(&self) -> Round {
        self.committee_round.unwrap_or(self.activation_round)
    }

    /// Returns `max_benchmark_age_seconds`, or its default.
    pub fn get_max_benchmark_age_seconds(&self) -> u32 {
        self.max_benchmark_age_seconds.unwrap_or(match self.has_version_4_rules() {
            true => DEFAULT_MAX_BENCHMARK_AGE_SECONDS,
            false => VERSION_3_MAX_BENCHMARK_AGE_SECONDS,
        })
    }

    /// Returns S: `settlement_interval_seconds` or its default, but at most half a round.
    pub fn get_settlement_interval_ms(&self) -> u64 {
        let seconds =
            self.settlement_interval_seconds.unwrap_or(DEFAULT_SETTLEMENT_INTERVAL_SECONDS);
        (1000 * u64::from(seconds)).min(self.timing.round_duration_ms / 2)
    }

    /// Returns U: `submitter_timeout_seconds` or its default, but at most S. Rules before version 4
    /// have none.
    pub fn get_submitter_timeout_ms(&self) -> Option<u64> {
        let seconds = self.submitter_timeout_seconds.unwrap_or(DEFAULT_SUBMITTER_TIMEOUT_SECONDS);
        let timeout_ms = (1000 * u64::from(seconds)).min(self.get_settlement_interval_ms());
        self.has_version_4_rules().then_some(timeout_ms)
    }

    /// Checks that `shape` is within `model_limit`, and within the limits of these rules.
    pub fn check_model_size(&self, shape: &ModelShape) -> Result<(), HeaderError> {
        let version = self.get_proof_version();
        let (unit, actual, max) = match (self.model_limit, shape) {
            (ModelLimit::MaxHiddenUnits(max), ModelShape::Network(architecture)) => {
                ("hidden units", architecture.get_hidden_unit_count() as u32, max)
            }
            (ModelLimit::MaxHiddenUnits(_), ModelShape::Forest(_)) => {
                return Err(HeaderError::ForestNotAdmitted);
            }
            _ if version < shape.get_min_proof_version() => {
                return Err(HeaderError::ExtendedShapeNotAdmitted);
            }
            (ModelLimit::MaxVerificationCost(max), _) => {
                ("units of verification cost", shape.estimate_verification_cost(version), max)
            }
        };
        if actual > max {
            return Err(HeaderError::ModelTooLarge { unit, actual, max });
        }
        Ok(())
    }
}

impl BorshSerialize for Settings {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let version_1_limit = match (self.rules_version, self.model_limit) {
            (1, ModelLimit::MaxHiddenUnits(limit)) => Some(limit),
            _ => None,
        };
        let parent_hash =
            MarkedOption { is_extended: version_1_limit.is_none(), value: self.parent_hash };
        let identity = (self.chain_id, parent_hash, self.activation_round, self.timing);
        let members = (&self.validators, &self.banks, &self.auditors);
        let rules = (self.schema_digest, &self.schedule, &self.reward_rule);
        borsh::to_writer(&mut *writer, &(identity, members, rules))?;
        match version_1_limit {
            Some(max_hidden_units) => borsh::to_writer(writer, &max_hidden_units),
            None => {
                let max_age = MarkedOption {
                    is_extended: self.predecessor.is_some(),
                    value: self.max_benchmark_age_seconds,
                };
                borsh::to_writer(
                    &mut *writer,
                    &(self.rules_version, self.model_limit, &self.curators),
                )?;
                for (marker, option) in [
                    (SETTLEMENT_INTERVAL_MARKER, self.settlement_interval_seconds),
                    (PERIOD_MARKER, self.period_round_count),
                    (SUBMITTER_TIMEOUT_MARKER, self.submitter_timeout_seconds),
                ] {
                    if let Some(value) = option {
                        borsh::to_writer(&mut *writer, &(marker, value))?;
                    }
                }
                if !self.registrars.is_empty() {
                    borsh::to_writer(&mut *writer, &(REGISTRARS_MARKER, &self.registrars))?;
                }
                if let Some(round) = self.committee_round {
                    borsh::to_writer(&mut *writer, &(COMMITTEE_ROUND_MARKER, round))?;
                }
                borsh::to_writer(&mut *writer, &(max_age, &self.schema_changes))?;
                self.predecessor.as_ref().map_or(Ok(()), |value| borsh::to_writer(writer, value))
            }
        }
    }
}

impl BorshDeserialize for Settings {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        // This bounds the auditors and the schedules, whose counts have no limit of their own.
        let reader = &mut io::Read::take(reader, Configuration::MAX_LENGTH);
        let (chain_id, MarkedOption { is_extended, value: parent_hash }) = decode_value(reader)?;
        let mut settings = Self {
            chain_id,
            parent_hash,
            activation_round: decode_value(reader)?,
            timing: decode_value(reader)?,
            validators: decode_bounded::<MAX_VALIDATOR_COUNT, _>(reader)?,
            banks: decode_value(reader)?,
            auditors: decode_value(reader)?,
            schema_digest: decode_value(reader)?,
            schedule: decode_value(reader)?,
            reward_rule: decode_value(reader)?,
            rules_version: get_implicit_rules_version(),
            model_limit: ModelLimit::default(),
            curators: Vec::new(),
            max_benchmark_age_seconds: None,
            schema_changes: Vec::new(),
            predecessor: None,
            settlement_interval_seconds: None,
            period_round_count: None,
            submitter_timeout_seconds: None,
            registrars: Vec::new(),
            committee_round: None,
        };
        if !is_extended {
            settings.model_limit = ModelLimit::MaxHiddenUnits(decode_value(reader)?);
            return Ok(settings);
        }
        (settings.rules_version, settings.model_limit) = decode_value(reader)?;
        settings.curators = decode_bounded::<{ MAX_CURATOR_COUNT as usize }, _>(reader)?;
        let mut next_byte: u8 = decode_value(reader)?;
        for (marker, option) in [
            (SETTLEMENT_INTERVAL_MARKER, &mut settings.settlement_interval_seconds),
            (PERIOD_MARKER, &mut settings.period_round_count),
            (SUBMITTER_TIMEOUT_MARKER, &mut settings.submitter_timeout_seconds),
        ] {
            if next_byte == marker {
                *option = Some(decode_value(reader)?);
                next_byte = decode_value(reader)?;
            }
        }
        if next_byte == REGISTRARS_MARKER {
            settings.registrars = decode_bounded::<MAX_REGISTRAR_COUNT, _>(reader)?;
            // Each value has one encoding.
            if settings.registrars.is_empty() {
                return reject_encoding("the registrars that follow a marker must not be empty");
            }
            next_byte = decode_value(reader)?;
        }
        if next_byte == COMMITTEE_ROUND_MARKER {
            settings.committee_round = Some(decode_value(reader)?);
            next_byte = decode_value(reader)?;
        }
        let max_age: MarkedOption<u32> =
            decode_value(&mut io::Read::chain(&[next_byte][..], &mut *reader))?;
        settings.schema_changes = decode_value(reader)?;
        settings.max_benchmark_age_seconds = max_age.value;
        settings.predecessor = max_age.is_extended.then(|| decode_value(reader)).transpose()?;
        if !settings.has_version_2_rules() {
            return reject_encoding("extended settings must have rules_version 2 or later");
        }
        Ok(settings)
    }
}
