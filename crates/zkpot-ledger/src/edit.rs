//! The edits of a configuration.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    BankId, ConfigurationError, Digest, Participant, PublicKey, Registrar, RewardRule,
    ScheduledBenchmark, ScheduledSchema, Settings, Validator,
};

/// One step of a change, a proposal or a member's transaction. Members are referred to by name.
#[derive(Clone, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are those of `Bank` and `Validator`")]
pub enum Edit {
    /// Adds a bank under the next unused id.
    AddBank { name: String, public_key: PublicKey, delegate: Option<String> },
    /// Ends a bank's membership. It keeps its id and balance, and loses its recovery key. If operators
    /// remove it, it also loses its registrar.
    RemoveBank { name: String },
    /// Replaces a bank's key, or readmits a former member. It keeps its id and balance. Another key
    /// is not frozen.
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
    /// Like `AddBank`, with the fields of rules version 4. A registrar's banks are always its own.
    EnrollBank {
        name: String,
        public_key: PublicKey,
        delegate: Option<String>,
        recovery_key: Option<PublicKey>,
        group: Option<String>,
        registrar: Option<String>,
    },
    /// Bars a bank's key. Its transactions stop counting in the round that records this edit.
    FreezeBank { name: String },
    /// Lets a bank use its frozen key again.
    UnfreezeBank { name: String },
    /// Replaces or removes a bank's recovery key.
    SetRecoveryKey { name: String, recovery_key: Option<PublicKey> },
    /// Replaces or removes a bank's own group.
    SetGroup { name: String, group: Option<String> },
    /// Hands a bank to another registrar, or to none. It keeps its group.
    SetRegistrar { name: String, registrar: Option<String> },
    /// Appoints a registrar.
    AddRegistrar(Registrar),
    /// Replaces the key, limit, group and freeze of the registrar with the same name.
    ReplaceRegistrar(Registrar),
    /// Removes a registrar. Its banks keep their groups, and are left without a registrar.
    RemoveRegistrar { name: String },
    /// Bars a registrar's key until operators replace the registrar.
    FreezeRegistrar { name: String },
    /// Freezes all banks of a registrar.
    FreezeBanks { registrar: String },
    /// Freezes and removes a registrar's banks from `first_id` on, and renames each to `#` and its id.
    DiscardBanks {
        registrar: String,
        #[schema(value_type = u32)]
        first_id: BankId,
    },
    /// Changes nothing, and fails unless the parent's validators have this hash. It makes the approvals
    /// of a proposal cover the validators that it edits.
    RequireValidators(Digest),
}

impl Edit {
    /// The change that raises the version has none of that version's edits, so a release that
    /// lacks the version can decode the change and report why it stops.
    pub(crate) fn check_available(&self, parent: &Settings) -> Result<(), ConfigurationError> {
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
            Self::EnrollBank { .. }
            | Self::FreezeBank { .. }
            | Self::UnfreezeBank { .. }
            | Self::SetRecoveryKey { .. }
            | Self::SetGroup { .. }
            | Self::SetRegistrar { .. }
            | Self::AddRegistrar(_)
            | Self::ReplaceRegistrar(_)
            | Self::RemoveRegistrar { .. }
            | Self::FreezeRegistrar { .. }
            | Self::FreezeBanks { .. }
            | Self::DiscardBanks { .. } => {
                parent.require_rules("a registrar, a recovery key, a group or a freeze", 4)
            }
            Self::RequireValidators(_) => parent.require_rules("require_validators", 5),
            _ => Ok(()),
        }
    }

    /// Returns whether the safety of this edit depends on who the validators are.
    pub fn depends_on_validators(&self) -> bool {
        matches!(
            self,
            Self::AddValidator(_)
                | Self::ReplaceValidator(_)
                | Self::RemoveValidator { .. }
                | Self::SetRulesVersion(_)
        )
    }

    /// Returns whether this edit changes nothing but banks and registrars.
    pub fn is_member_edit(&self) -> bool {
        self.get_bank_name().is_some()
            || matches!(
                self,
                Self::AddBank { .. }
                    | Self::EnrollBank { .. }
                    | Self::AddRegistrar(_)
                    | Self::ReplaceRegistrar(_)
                    | Self::RemoveRegistrar { .. }
                    | Self::FreezeRegistrar { .. }
                    | Self::FreezeBanks { .. }
                    | Self::DiscardBanks { .. }
            )
    }

    /// Returns whether this edit only bars keys.
    pub fn is_freeze(&self) -> bool {
        matches!(
            self,
            Self::FreezeBank { .. } | Self::FreezeBanks { .. } | Self::FreezeRegistrar { .. }
        )
    }

    /// Returns the name of the one existing bank that this edit changes.
    pub fn get_bank_name(&self) -> Option<&str> {
        match self {
            Self::RemoveBank { name }
            | Self::RotateBankKey { name, .. }
            | Self::SetDelegate { name, .. }
            | Self::FreezeBank { name }
            | Self::UnfreezeBank { name }
            | Self::SetRecoveryKey { name, .. }
            | Self::SetGroup { name, .. }
            | Self::SetRegistrar { name, .. } => Some(name),
            _ => None,
        }
    }
}
