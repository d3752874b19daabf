//! What the `change` commands print.

use std::collections::BTreeSet;
use std::fmt;

use serde::Serialize;
use zkpot_api::{ApiError, ErrorCode};
use zkpot_bank::{OutcomeName, SendReport};
use zkpot_governance::Subject;
use zkpot_ledger::{ConfigurationHash, Digest, Edit, PublicKey, Round};

use super::draft::{Draft, describe_dropped_key};
use super::review::Readiness;
use crate::format::describe_edit;

/// A change with its approvals.
#[derive(Serialize)]
pub struct Report {
    change_hash: Digest,
    parent_hash: ConfigurationHash,
    /// The last round in which a proposal can apply.
    #[serde(skip_serializing_if = "Option::is_none")]
    expiry_round: Option<Round>,
    edits: Vec<Edit>,
    approved_keys: Vec<PublicKey>,
    /// Whether those are known to be operators' keys.
    are_approvals_checked: bool,
    dropped_keys: BTreeSet<PublicKey>,
    #[serde(flatten)]
    readiness: Option<Readiness>,
}

impl Report {
    pub fn new(Draft { file, dropped_keys, .. }: Draft, readiness: Option<Readiness>) -> Self {
        let approved_keys = Vec::from_iter(file.approvals.iter().map(|a| a.operator_key));
        let lists_all = |keys: &[PublicKey]| approved_keys.iter().all(|key| keys.contains(key));
        Self {
            change_hash: file.subject.compute_hash(),
            parent_hash: file.parent_hash,
            expiry_round: match &file.subject {
                Subject::Change(_) => None,
                Subject::Proposal(proposal) => Some(proposal.expiry_round),
            },
            edits: file.subject.get_edits().iter().collect(),
            are_approvals_checked: readiness.is_some()
                || file.get_operator_keys().is_some_and(lists_all),
            approved_keys,
            dropped_keys,
            readiness,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Change:    {}", self.change_hash)?;
        match self.expiry_round {
            Some(round) => writeln!(formatter, "Expires:   after round {round}")?,
            None => writeln!(formatter, "Parent:    {}", self.parent_hash)?,
        }
        for (number, edit) in (1..).zip(&self.edits) {
            writeln!(formatter, "  {number}. {}", describe_edit(edit))?;
        }
        for key in &self.dropped_keys {
            writeln!(formatter, "{}", describe_dropped_key(key))?;
        }
        let count = self.approved_keys.len();
        match self.are_approvals_checked {
            true => writeln!(formatter, "Approvals: {count}")?,
            false => writeln!(
                formatter,
                "Signed by: {count}; `change inspect` shows which are operators"
            )?,
        }
        let Some(readiness) = &self.readiness else { return Ok(()) };
        for edit in &readiness.evictions {
            writeln!(formatter, "{}", describe_eviction(edit))?;
        }
        writeln!(formatter, "Required:  {}", readiness.required_approval_count)?;
        writeln!(formatter, "Missing:   {:?}", readiness.missing_approvals)?;
        match &readiness.refusal {
            Some(_)
                if readiness.is_approvable
                    && readiness.is_configuration_confirmed
                    && self.expiry_round.is_some() =>
            {
                writeln!(formatter, "Ready to approve")
            }
            Some(refusal) => writeln!(formatter, "Not ready to submit: {refusal}"),
            None if !readiness.is_configuration_confirmed => writeln!(
                formatter,
                "Not checked: no quorum answered, so its parent configuration may be outdated"
            ),
            None => writeln!(formatter, "Ready to submit"),
        }
    }
}

pub fn describe_eviction(edit: &Edit) -> String {
    format!("Also, because a bank holds one of its keys: {}", describe_edit(edit))
}

/// What the ledger has made of a change.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case", tag = "result")]
pub enum ChangeOutcome {
    Applied {
        activation_round: Round,
    },
    /// It needs more approvals.
    Open {
        approval_count: usize,
        required_approval_count: usize,
    },
    /// It has a quorum, and applies once the validators confirm it.
    Unconfirmed,
    /// It has a quorum, and too few operators have retracted it.
    Waiting,
    Superseded,
    /// It had a quorum, but its edits no longer applied; or it has expired.
    Failed,
    /// It was not opened, because its sender has too many open proposals.
    OverLimit,
    Retracted,
}

impl fmt::Display for ChangeOutcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Applied { activation_round } => {
                write!(formatter, "applied, active from round {activation_round}")
            }
            Self::Open { approval_count, required_approval_count } => write!(
                formatter,
                "open, with {approval_count} of {required_approval_count} approvals"
            ),
            Self::Unconfirmed => write!(
                formatter,
                "approved, but not confirmed by the validators, whose logs say why; it applies once \
                 their checks pass, unless it is retracted"
            ),
            Self::Waiting => write!(
                formatter,
                "still pending, because it has a quorum; it is dropped once a third of the operators \
                 have retracted it"
            ),
            Self::Superseded => write!(formatter, "superseded by another change; propose it again"),
            Self::Failed => write!(formatter, "closed without effect; propose it again"),
            Self::OverLimit => write!(
                formatter,
                "not opened, because this operator has too many open proposals; retract one"
            ),
            Self::Retracted => write!(formatter, "retracted"),
        }
    }
}

/// What a command has sent.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Delivery {
    Sent(Box<SendReport>),
    /// The record of `round`, or an earlier one, already has all that the command would send.
    Recorded {
        outcome: OutcomeName,
        round: Round,
    },
    /// Nothing was sent.
    Refused {
        outcome: OutcomeName,
        round: Round,
        error_code: ErrorCode,
        message: String,
    },
}

impl Delivery {
    pub fn from_record(round: Round) -> Self {
        Self::Recorded { outcome: OutcomeName::Saved, round }
    }

    pub fn from_refusal(round: Round, ApiError { code, message }: ApiError) -> Self {
        let message = format!("{message}; nothing was sent");
        Self::Refused { outcome: OutcomeName::Refused, round, error_code: code, message }
    }
}

#[derive(Serialize)]
pub struct DeliveryReport {
    pub change_hash: Digest,
    #[serde(flatten)]
    pub delivery: Delivery,
    #[serde(flatten)]
    pub outcome: Option<ChangeOutcome>,
}

impl fmt::Display for DeliveryReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Change:  {}", self.change_hash)?;
        match &self.delivery {
            Delivery::Sent(report) => write!(formatter, "{report}")?,
            Delivery::Recorded { round, .. } => {
                writeln!(formatter, "Outcome: already saved by round {round}")?
            }
            Delivery::Refused { round, error_code, message, .. } => {
                writeln!(
                    formatter,
                    "Outcome: refused in round {round}\nError:   {error_code}: {message}"
                )?;
            }
        }
        self.outcome.iter().try_for_each(|outcome| writeln!(formatter, "Result:  {outcome}"))
    }
}
