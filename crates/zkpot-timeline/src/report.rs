//! The combined timeline of one round. Times are in milliseconds after its deadline.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use zkpot_api::{AckLatency, Conflict, PhaseTimes, RelayActivity, Wait};
use zkpot_ledger::Round;

use crate::Distribution;

/// Where one round's time went.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundReport {
    /// The round.
    pub round: Round,
    /// Its deadline, in Unix milliseconds.
    pub deadline_ms: u64,
    /// The number of validators that supplied a timeline.
    pub timeline_count: usize,
    /// Whether those are at least 2f + 1. Otherwise liars can move the medians, and hide their lateness.
    pub is_confirmed: bool,
    /// When the median validator reported the round, or `None` if it has not.
    pub report_delay_ms: Option<u32>,
    /// The names of the validators that were late or absent, in the configuration's order.
    pub late_validators: Vec<String>,
    /// Those that only closed the round late, and say that banks made them wait. Nobody can check that.
    pub held_validators: Vec<String>,
    /// Those from which f + 1 others have received an invalid piece of a relayed proof.
    pub invalid_piece_senders: Vec<String>,
    /// What was slow, in descending order of the delay that it caused.
    pub causes: Vec<Cause>,
    /// When the validators finished each phase. Only the medians withstand liars.
    pub phases: Vec<PhaseSummary>,
    /// For how long at least one correct validator waited for each thing.
    pub waits_ms: BTreeMap<Wait, u32>,
    /// Every validator, in the configuration's order.
    pub validators: Vec<ValidatorReport>,
    /// One verified pair of conflicting signatures of each validator that is known to have made one.
    pub conflicts: Vec<NamedConflict>,
}

/// One reason for which a round was slow, or a validator was late.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    /// What was slow.
    pub kind: CauseKind,
    /// For how long it can have delayed the round. A quorum does not wait for every late validator.
    pub delay_ms: u32,
    /// The validators that it concerns. It is empty if it concerns most of them alike.
    pub validators: Vec<String>,
    /// The banks that it concerns.
    pub banks: Vec<String>,
}

/// What can be slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs, reason = "the `Display` text documents the variants")]
pub enum CauseKind {
    Bank,
    InvalidProposal,
    Paused,
    Restarted,
    SlowDisk,
    SlowVerifier,
    RequestBacklog,
    SlowAcks,
    Absent,
    SlowLink,
    LateProposal,
    LateMessages,
    Held,
    ViewTimeout,
    PreviousRound,
    Fetch,
}

impl fmt::Display for CauseKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Bank => "a bank held votes without sending its admission",
            Self::InvalidProposal => "the proposer sent an invalid proposal",
            Self::Paused => "the process was paused, or got no processor",
            Self::Restarted => "the process was not running, or was recovering",
            Self::SlowDisk => "writes to the disk were slow",
            Self::SlowVerifier => "proofs waited for the verifiers",
            Self::RequestBacklog => "on-time requests waited in the queue",
            Self::SlowAcks => "banks waited for acks",
            Self::Absent => "the validator was silent, unreachable or recovering",
            Self::SlowLink => "the round trip to the validator was long",
            Self::LateProposal => "the proposal was late or missing",
            Self::LateMessages => "the validator's messages were late or missing",
            Self::Held => "the validator closed late, and says that it waited for a bank",
            Self::ViewTimeout => "the view of this proposer timed out",
            Self::PreviousRound => "the previous round was not final",
            Self::Fetch => "the record or its proofs were fetched from peers",
        })
    }
}

/// A phase of a round. [`PhaseTimes`] defines each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize, strum::IntoStaticStr, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs, reason = "each variant is named after its field")]
pub enum Phase {
    Answered,
    Closed,
    Sealed,
    Notarized,
    Decided,
    Stored,
    Verified,
    Reported,
}

impl Phase {
    /// Returns its end among `times`.
    pub fn get_time_ms(self, times: &PhaseTimes) -> Option<u32> {
        match self {
            Self::Answered => times.answered_ms,
            Self::Closed => times.closed_ms,
            Self::Sealed => times.sealed_ms,
            Self::Notarized => times.notarized_ms,
            Self::Decided => times.decided_ms,
            Self::Stored => times.stored_ms,
            Self::Verified => times.verified_ms,
            Self::Reported => times.reported_ms,
        }
    }
}

/// When the validators finished one phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PhaseSummary {
    /// The phase.
    pub phase: Phase,
    /// The times of those that finished it.
    #[serde(flatten)]
    pub times: Distribution,
}

/// One validator's part in a round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorReport {
    /// Its name.
    pub name: String,
    /// Why it was late, if it was.
    pub lateness: Option<CauseKind>,
    /// Whether f + 1 validators suspected it while they waited for the round.
    pub is_absent: bool,
    /// Its longest delay, by f + 1 other validators or by its own timeline.
    pub delay_ms: u32,
    /// The median round trip that the other validators measured to it.
    pub round_trip_ms: Option<u32>,
    /// Whether it is among [`RoundReport::held_validators`].
    pub is_held: bool,
    /// This and the following fields are its own statements. They are empty if it supplied none.
    pub phases: Option<PhaseTimes>,
    /// What it waited for.
    pub waits_ms: BTreeMap<Wait, u32>,
    /// How long banks waited for its acks.
    pub ack_latency: Option<AckLatency>,
    /// What it did with relayed proofs.
    pub relays: Option<RelayActivity>,
}

/// A verified conflict, with the name of its signer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamedConflict {
    /// The signer's name in the round's configuration.
    pub validator: String,
    /// The two signatures.
    #[serde(flatten)]
    pub conflict: Conflict,
}
