//! One validator's record of where a round's time went. It is not signed, and `zkpot-timeline`
//! combines those of all validators.
//!
//! Each time is in milliseconds after the round's deadline, by that validator's clock. An event
//! before the deadline has the time 0, and one that has not happened has `None`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_ledger::claims::View;
use zkpot_ledger::{PublicKey, Round, ValidatorIndex};

use crate::Conflict;

/// The number of latest rounds whose timelines a validator keeps. It is 56 days of ten-minute rounds.
pub const STORED_TIMELINE_COUNT: Round = 8_192;
/// The most rounds in one page of timelines.
pub const MAX_TIMELINE_PAGE_LENGTH: u32 = 32;
/// The most entries in [`RoundTimeline::open_votes`].
pub const MAX_OPEN_VOTE_COUNT: usize = 16;
/// The most entries in [`RoundTimeline::views`].
pub const MAX_VIEW_COUNT: usize = 64;

/// What one validator has observed of one round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct RoundTimeline {
    /// The round.
    pub round: Round,
    /// The time up to which the round has been observed.
    pub observed_ms: u32,
    /// Whether the recording has ended. It continues after the report, for late peers' messages.
    pub is_complete: bool,
    /// When the validator finished each phase.
    pub phases: PhaseTimes,
    /// The time from the deadline to the report, divided by what the validator waited for.
    pub waits_ms: BTreeMap<Wait, u32>,
    /// The transactions that it had admitted when the round became final.
    pub admitted_count: u32,
    /// How long banks waited for its acks.
    pub ack_latency: AckLatency,
    /// What it did with relayed proofs, if it had any since its start.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relays: Option<RelayActivity>,
    /// The senders whose admissions it waited for last, latest first.
    pub open_votes: Vec<OpenVote>,
    /// The views in which it waited, and the last one.
    pub views: Vec<ViewTimeline>,
    /// When the other validators' messages arrived.
    pub peers: PeerTimes,
    /// The first pair of conflicting signatures of each validator that made one.
    pub conflicts: Vec<Conflict>,
}

/// When a validator finished each phase of a round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct PhaseTimes {
    /// It had answered every on-time request.
    pub answered_ms: Option<u32>,
    /// It sent `Closed`, because no vote awaited an admission any more.
    pub closed_ms: Option<u32>,
    /// It signed its manifest.
    pub sealed_ms: Option<u32>,
    /// It held the notarization of the view that became final.
    pub notarized_ms: Option<u32>,
    /// It held the finality certificate. A validator that fetched the record has none.
    pub decided_ms: Option<u32>,
    /// The record was durable.
    pub stored_ms: Option<u32>,
    /// It had verified every proof of the record, which can precede the other phases.
    pub verified_ms: Option<u32>,
    /// Readers saw the round.
    pub reported_ms: Option<u32>,
}

/// What a validator waits for between a deadline and that round's report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize, ToSchema, strum::IntoStaticStr, strum::VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Wait {
    /// Its process was paused, or its consensus thread got no processor or ran one long step.
    Stall,
    /// It was not running, or was recovering after a start.
    Recovery,
    /// Its queue of on-time requests, including those that only a notice has announced.
    Requests,
    /// Its verifiers.
    Verifier,
    /// Its disk.
    Disk,
    /// A bank that holds its vote, and has not sent the admission.
    Bank,
    /// Unsuspected validators, of which it had fewer than a quorum.
    Quorum,
    /// The other validators' `Closed`, and the admissions that they announced.
    Closed,
    /// The previous round.
    PreviousRound,
    /// A quorum's manifests.
    Manifests,
    /// A valid proposal, or the end of a view without one.
    Proposal,
    /// A quorum's ballots.
    Ballots,
    /// A record, proofs or a benchmark that it requested from peers.
    Fetch,
    /// A quorum's announcements that they have stored the record.
    Stored,
    /// A wait that a later release has added.
    #[serde(other)]
    Other,
}

/// The times from the arrival of a new admission to its ack, in milliseconds. They include every queue
/// but the verifiers'. Unlike the time of a vote, the bank cannot lengthen them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct AckLatency {
    /// The number of acks.
    pub count: u32,
    /// The median.
    pub median_ms: u32,
    /// The 99th percentile.
    pub p99_ms: u32,
}

/// One validator's relays of proofs in a round. Its times are durations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct RelayActivity {
    /// The relays that it decoded.
    pub decoded_count: u32,
    /// Those that decoded to other proofs than their headers name, or did not fit into memory.
    pub failed_count: u32,
    /// Those that it gave up, because too few pieces arrived or it no longer needed them.
    pub abandoned_count: u32,
    /// The bytes of the proofs that it decoded.
    pub decoded_bytes: u64,
    /// The bytes of the pieces that it queued for its peers.
    pub sent_bytes: u64,
    /// The median time from the start of a relay to its decoded proofs.
    pub median_ms: u32,
    /// The 99th percentile of that time.
    pub p99_ms: u32,
    /// The longest wait of a relay for a decoding thread.
    pub max_wait_ms: u32,
    /// The pieces that contradicted their relay's plan, by the index of their sender.
    pub invalid_piece_counts: BTreeMap<ValidatorIndex, u32>,
}

/// A vote that kept a validator from closing the round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenVote {
    /// The sender of the transaction.
    pub sender: PublicKey,
    /// When the validator last waited for it.
    pub until_ms: u32,
}

/// One view of a round's agreement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct ViewTimeline {
    /// The view.
    pub view: View,
    /// Its proposer.
    pub proposer: ValidatorIndex,
    /// When the validator entered it with a quorum's manifests.
    pub started_ms: u32,
    /// From when a fresh proposal was due, because every unsuspected validator had sent the same manifest.
    pub due_ms: Option<u32>,
    /// When the proposal arrived.
    pub proposal_ms: Option<u32>,
    /// When the validator was last in it.
    pub ended_ms: u32,
    /// What the validator made of the proposal.
    pub proposal: ProposalState,
    /// Whether the validator's timeout expired.
    pub is_timed_out: bool,
}

/// How far the check of a view's proposal has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProposalState {
    /// None has arrived.
    #[default]
    Missing,
    /// The proposer has not supplied its content.
    Incomplete,
    /// No correct validator sends such a proposal.
    Invalid,
    /// It is valid.
    Valid,
}

/// One column for each observation, indexed by the validator's index in the round's configuration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct PeerTimes {
    /// The arrival of its `Closed`.
    pub closed_ms: Vec<Option<u32>>,
    /// The arrival of its manifest.
    pub manifest_ms: Vec<Option<u32>>,
    /// The arrival of its `Finalize` of the view that became final.
    pub finalize_ms: Vec<Option<u32>>,
    /// The arrival of the finality certificate from it, or of `stored_ms` if that is earlier.
    pub decided_ms: Vec<Option<u32>>,
    /// The arrival of its announcement that it has stored the record.
    pub stored_ms: Vec<Option<u32>>,
    /// The smoothed round trip to it at the deadline.
    pub round_trip_ms: Vec<Option<u32>>,
    /// For how long it was suspected between the deadline and the report, if it was.
    pub suspected_ms: Vec<Option<u32>>,
}
