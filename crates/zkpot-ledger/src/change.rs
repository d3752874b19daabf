//! Configuration changes: a list of edits that a quorum of operators approves.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_files::FileFormat;

use crate::{
    ACTIVATION_DELAY, Bank, Configuration, ConfigurationError, ConfigurationHash, Digest, Domain,
    EditList, MAX_HEADER_LENGTH, ModelLimit, Participant, PublicKey, RewardRule, Round,
    ScheduledBenchmark, ScheduledSchema, Settings, Signature, SignatureScheme, Signer, Validator,
    compute_hash, get_quorum_size,
};

/// One step of a [`Change`]. Banks, validators and auditors are referred to by name.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the fields are those of `Bank` and `Validator`")]
pub enum Edit {
    /// Adds a bank under the next unused id.
    AddBank { name: String, public_key: PublicKey, delegate: Option<String> },
    /// Ends a bank's membership. It keeps its id and balance.
    RemoveBank { name: String },
    /// Replaces a bank's key, or readmits a former member. It keeps its id and balance.
    RotateBankKey { name: String, public_key: PublicKey },
    /// Changes a bank's delegate.
    SetDelegate { name: String, delegate: Option<String> },
    /// Adds a validator.
    AddValidator(Validator),
    /// Replaces the keys and addresses of the validator with the same name.
    ReplaceValidator(Validator),
    /// Removes a validator. Its banks are left without a delegate.
    RemoveValidator { name: String },
    /// Adds an auditor.
    AddAuditor(Participant),
    /// Removes an auditor.
    RemoveAuditor { name: String },
    /// Schedules a benchmark, in place of any other with the same first round.
    ScheduleBenchmark(ScheduledBenchmark),
    /// Removes a future benchmark from the schedule.
    UnscheduleBenchmark { first_round: u64 },
    /// Replaces the metric, the pool and the rank weights.
    SetRewardRule(RewardRule),
    /// Replaces the limit on a model's size with one on its hidden units.
    SetMaxHiddenUnits(u32),
    /// Raises the rules version. A validator that lacks it records the change, and then stops.
    SetRulesVersion(u32),
    /// Replaces the limit on a model's size with one on its estimated verification cost.
    SetMaxVerificationCost(u32),
    /// Appoints a curator of rolling holdouts.
    AddCurator(Participant),
    /// Removes a curator, with its unreleased holdouts.
    RemoveCurator { name: String },
    /// Replaces the time for which rounds use one rolling holdout.
    SetMaxBenchmarkAgeSeconds(u32),
    /// Schedules a feature schema, in place of any other that is not in force yet.
    ScheduleSchema(ScheduledSchema),
    /// Replaces the time for which a round waits for on-time submissions after its deadline.
    SetSettlementIntervalSeconds(u32),
    /// Replaces the time for which a round waits for a slow submitter while no validator is slow.
    SetSubmitterTimeoutSeconds(u32),
}

impl Edit {
    /// The change that raises the version has none of that version's edits, so a release that
    /// lacks the version can decode the change and report why it stops.
    fn check_available(&self, parent: &Settings) -> Result<(), ConfigurationError> {
        match self {
            Self::SetRewardRule(rule) => rule.check_available(parent),
            Self::SetMaxVerificationCost(_) => parent.require_rules("set_max_verification_cost", 2),
            Self::AddCurator(_)
            | Self::RemoveCurator { .. }
            | Self::SetMaxBenchmarkAgeSeconds(_) => parent.require_rules("a curator", 2),
            Self::ScheduleSchema(_) => parent.require_rules("schedule_schema", 2),
            Self::SetSettlementIntervalSeconds(_) => {
                parent.require_rules("set_settlement_interval_seconds", 3)
            }
            Self::SetSubmitterTimeoutSeconds(_) => {
                parent.require_rules("set_submitter_timeout_seconds", 4)
            }
            _ => Ok(()),
        }
    }
}

/// Edits of one specific configuration. Naming the parent makes a replay ineffective.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Change {
    /// The configuration to edit.
    pub parent_hash: ConfigurationHash,
    /// The edits, applied in order, all or none.
    #[schema(value_type = Vec<Edit>)]
    pub edits: EditList,
}

/// One operator's signature on a [`Change`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Approval {
    /// The operator's key in the parent configuration.
    pub operator_key: PublicKey,
    /// The signature on the change's hash.
    pub signature: Signature,
}

/// A change with the approvals collected so far.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct SignedChange {
    /// The change.
    pub change: Change,
    /// The approvals, in any order.
    pub approvals: Vec<Approval>,
}

/// Why a change cannot be applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ChangeError {
    #[error("the change edits configuration {actual}, but the current one is {expected}")]
    StaleParent { expected: ConfigurationHash, actual: ConfigurationHash },
    #[error("{actual} operators approved the change, expected at least {expected}")]
    TooFewApprovals { expected: usize, actual: usize },
    #[error("the approval of {0} is repeated, invalid or not an operator's")]
    InvalidApproval(PublicKey),
    #[error("there is no {role} named {name:?}")]
    UnknownName { role: &'static str, name: String },
    #[error("no benchmark is scheduled with first round {0}")]
    UnknownBenchmark(Round),
    #[error("round {round} is before round {activation_round}, when the change takes effect")]
    PastRound { round: Round, activation_round: Round },
    #[error("set_rules_version is {actual}, expected more than the current version, {current}")]
    RulesNotRaised { current: u32, actual: u32 },
    #[error(
        "the schema's first_round is {first_round}, expected a round after {activation_round}, \
         when the change takes effect"
    )]
    NoSchemaNotice { first_round: Round, activation_round: Round },
    #[error(
        "the benchmark with first round {first_round} was scheduled under another feature schema; \
         unschedule it, or adopt the schema in a later round"
    )]
    ConflictingSchemas { first_round: Round },
    #[error(transparent)]
    InvalidResult(#[from] ConfigurationError),
}

impl Change {
    /// Returns the digest that operators sign.
    pub fn compute_hash(&self) -> Digest {
        compute_hash(Domain::Change, self)
    }

    /// Returns the approval of `operator`.
    pub fn create_approval(&self, operator: &dyn Signer) -> Approval {
        Approval {
            operator_key: operator.get_public_key(),
            signature: operator.sign_digest(&self.compute_hash()),
        }
    }

    /// Returns the configuration that replaces `parent` from `activation_round` on.
    pub fn apply_to(
        &self,
        parent: &Configuration,
        activation_round: Round,
    ) -> Result<Configuration, ChangeError> {
        self.check_parent(parent)?;
        let mut settings = Settings {
            parent_hash: Some(self.parent_hash),
            activation_round,
            ..Settings::clone(parent)
        };
        if parent.has_version_2_rules() {
            // Otherwise every configuration would repeat all past benchmarks.
            let recorded_round = activation_round.saturating_sub(ACTIVATION_DELAY);
            settings.schedule = parent.get_benchmarks_from(recorded_round).to_vec();
        }
        for edit in self.edits.iter() {
            edit.check_available(parent)?;
            apply_edit(&mut settings, edit)?;
        }
        if parent.has_curators() && settings.curators.is_empty() {
            // Otherwise a benchmark that rolling holdouts replaced, and banks know, would return.
            settings.schedule.retain(|entry| entry.first_round >= activation_round);
        }
        settings.check_benchmark_schemas(parent)?;
        Ok(Configuration::validate(settings, Some(parent))?)
    }

    fn check_parent(&self, parent: &Configuration) -> Result<(), ChangeError> {
        let (expected, actual) = (parent.get_hash(), self.parent_hash);
        if actual != expected {
            return Err(ChangeError::StaleParent { expected, actual });
        }
        Ok(())
    }
}

impl SignedChange {
    /// Checks that a quorum of the operators of `parent` approved the change.
    pub fn verify_approvals(
        &self,
        parent: &Configuration,
        scheme: &dyn SignatureScheme,
    ) -> Result<(), ChangeError> {
        self.change.check_parent(parent)?;
        let digest = self.change.compute_hash();
        let mut operator_keys = BTreeSet::new();
        for Approval { operator_key, signature } in &self.approvals {
            if !(parent.is_operator(operator_key)
                && operator_keys.insert(operator_key)
                && scheme.is_valid(&digest, operator_key, signature))
            {
                return Err(ChangeError::InvalidApproval(*operator_key));
            }
        }
        let (expected, actual) = (get_quorum_size(parent.validators.len()), operator_keys.len());
        if actual < expected {
            return Err(ChangeError::TooFewApprovals { expected, actual });
        }
        Ok(())
    }
}

impl FileFormat for SignedChange {
    const NAME: &'static str = "configuration change";
    const MAGIC: [u8; 8] = *b"ZKPOTCHG";
    /// The margin is for approvals by other keys, which are dropped when the change is submitted.
    const MAX_LENGTH: u64 = 2 * MAX_HEADER_LENGTH as u64;
}

fn apply_edit(settings: &mut Settings, edit: Edit) -> Result<(), ChangeError> {
    let Settings { banks, validators, auditors, curators, schedule, activation_round, .. } =
        settings;
    match edit {
        Edit::AddBank { name, public_key, delegate } => {
            banks.push(Bank { name, public_key: Some(public_key), delegate });
        }
        Edit::RemoveBank { name } => find_bank(banks, &name)?.public_key = None,
        Edit::RotateBankKey { name, public_key } => {
            find_bank(banks, &name)?.public_key = Some(public_key);
        }
        Edit::SetDelegate { name, delegate } => find_bank(banks, &name)?.delegate = delegate,
        Edit::AddValidator(validator) => validators.push(validator),
        Edit::ReplaceValidator(validator) => {
            let index =
                find_name("validator", validators.iter().map(|v| &v.name), &validator.name)?;
            validators[index] = validator;
        }
        Edit::RemoveValidator { name } => {
            validators.remove(find_name("validator", validators.iter().map(|v| &v.name), &name)?);
            for bank in banks {
                bank.delegate.take_if(|delegate| *delegate == name);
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
            match schedule.binary_search_by_key(&benchmark.first_round, |entry| entry.first_round) {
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
        Edit::SetMaxHiddenUnits(limit) => settings.model_limit = ModelLimit::MaxHiddenUnits(limit),
        Edit::SetMaxVerificationCost(limit) => {
            settings.model_limit = ModelLimit::MaxVerificationCost(limit);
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

fn find_bank<'a>(banks: &'a mut [Bank], name: &str) -> Result<&'a mut Bank, ChangeError> {
    let index = find_name("bank", banks.iter().map(|bank| &bank.name), name)?;
    Ok(&mut banks[index])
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
