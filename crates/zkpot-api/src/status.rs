//! What a validator says about itself. None of it is signed, so it guides a client but proves
//! nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zkpot_ledger::{BootId, ChainId, ConfigurationHash, FinalHeader, PublicKey, Round};

/// Whether a validator admits transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Availability {
    /// It admits transactions.
    Ready,
    /// It is recovering its state after a start, or catching up.
    Recovering,
    /// It hears from fewer than a quorum of validators.
    NoQuorum,
    /// It is not in the open round's committee.
    NotMember,
    /// It lacks the open round's benchmark, so it admits only registrations and changes.
    NoBenchmark,
}

/// What a validator tells every client about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct GatewayStatus {
    /// The validator's key.
    pub public_key: PublicKey,
    /// Changes with each start of the process.
    pub boot_id: BootId,
    /// Whether it admits transactions.
    pub availability: Availability,
    /// Whether it cannot count on a quorum at present.
    pub is_quorum_overdue: bool,
    /// Whether many proofs await verification.
    pub has_backlog: bool,
    /// The round that is open by its clock, or 0 before the first one.
    pub open_round: Round,
    /// The last round that it reports, or 0.
    pub reported_round: Round,
    /// The newest configuration that it knows, so that a client notices a change.
    pub newest_configuration_hash: ConfigurationHash,
    /// The round trip within which a quorum answers it, in microseconds.
    pub quorum_round_trip_us: u32,
    /// The least time from an attempt's arrival to its receipt, in microseconds.
    pub admission_time_us: u32,
}

/// A [`GatewayStatus`], with the fields that only its JSON form has.
#[derive(Clone, Copy, Debug, BorshSerialize, Serialize, Deserialize, ToSchema)]
pub struct GatewayDetails {
    /// The fields of both forms.
    #[serde(flatten)]
    pub status: GatewayStatus,
    /// The newest rules version that it implements. Releases up to 0.5.0 omit it.
    #[borsh(skip)]
    pub newest_rules_version: Option<u32>,
}

/// One validator's view of another.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct PeerStatus {
    /// The peer's name.
    pub name: String,
    /// Whether it has been heard from recently and is not recovering.
    pub is_reachable: bool,
    /// The smoothed round trip, in microseconds.
    pub round_trip_us: Option<u32>,
    /// The last round that it has announced as final.
    pub final_round: Round,
    /// Whether two processes use its key. It is only in JSON.
    #[borsh(skip)]
    #[serde(default)]
    pub is_duplicated: bool,
}

/// A validator's state, for its operator.
///
/// A Borsh decoder refuses additional fields, so those added after release 0.1 are only in JSON.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The validator's name, if a configuration lists it.
    pub name: Option<String>,
    /// The version of the software.
    pub version: String,
    /// The ledger.
    pub chain_id: ChainId,
    /// Its wall clock, in Unix milliseconds.
    pub time_ms: u64,
    /// The open round's deadline, in Unix milliseconds.
    pub deadline_ms: u64,
    /// What it tells every client.
    pub gateway: GatewayStatus,
    /// What the oldest unreported round waits for, if its deadline has passed.
    pub stall_reason: Option<String>,
    /// The other validators.
    pub peers: Vec<PeerStatus>,
    /// The newest version of the ledger rules that the software implements.
    #[borsh(skip)]
    #[serde(default = "get_first_rules_version")]
    pub newest_rules_version: u32,
    /// The evidence of a fork, if it has seen one: a header of its own, and a certified one that
    /// has the same round, or has the next round and does not link to it.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub conflicting_headers: Vec<FinalHeader>,
    /// The state of old history, once a period is complete under rules version 3.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<HistoryStatus>,
    /// Its limits that are below what the consortium needs.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub low_limits: Vec<LowLimit>,
}

/// A limit of a validator that is below its formula in the operator's manual.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LowLimit {
    /// The name of the formula.
    pub resource: String,
    /// The unit of both numbers.
    pub unit: String,
    /// What the validator has.
    pub available: u64,
    /// What the formula gives.
    pub required: u64,
}

impl std::fmt::Display for LowLimit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { resource, unit, available, required } = self;
        write!(formatter, "{resource} allows {available} {unit}, expected at least {required}")
    }
}

/// What a validator has last learned about its history and the shards of old proofs and holdouts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryStatus {
    /// The last round whose proofs it keeps only as shards, or 0.
    pub pruned_round: Round,
    /// The complete periods whose pack or shard it has not written yet.
    pub incomplete_period_count: u64,
    /// The periods that are older than its `log_retention_seconds`, and not pruned.
    pub overdue_period_count: u64,
    /// The lowest margin of the periods that validators have pruned, if there are any.
    pub margin: Option<HistoryMargin>,
    /// The former validators that must keep running, because the current ones lack history or shards.
    pub needed_retired_validators: Vec<String>,
    /// The reported rounds that are damaged, or that its backfill has not reached, without the last two.
    #[serde(default)]
    pub missing_round_count: u64,
}

/// How many faults the pruned history would survive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryMargin {
    /// How many validators can lie or lose their disks. It is negative if shards are lacking.
    pub spare_count: i64,
    /// What `spare_count` must be for a deletion: f, and half as many more.
    pub required_spare_count: i64,
    /// The most shards that the decoding of a period needs.
    pub data_count: i64,
    /// The validators that hold a shard of every pruned period.
    pub holders: Vec<PublicKey>,
}

fn get_first_rules_version() -> u32 {
    1
}
