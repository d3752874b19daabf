//! The queries and responses of ledger reads.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;
use utoipa::ToSchema;
use zkpot_ledger::{Balances, FinalHeader, InclusionProof, Record, Round, TransactionId};

/// The most record headers in one response.
pub const MAX_PAGE_LENGTH: u32 = 256;
/// The longest that a request waits for a round.
pub const MAX_WAIT_MS: u64 = 60_000;
/// A page of configurations or changes stops growing at this many bytes.
pub const CONFIGURATION_PAGE_LENGTH: usize = 256 << 10;
/// A page of transactions stops growing at this many bytes.
pub const TRANSACTION_PAGE_LENGTH: usize = 1 << 20;

/// A range of rounds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageQuery {
    /// The first round; by default 1.
    pub first_round: Option<Round>,
    /// The number of rounds; by default and at most 256, or 32 for timelines.
    pub limit: Option<u32>,
}

impl PageQuery {
    /// Returns the selected rounds up to `reported_round`.
    pub fn select_rounds(self, reported_round: Round) -> RangeInclusive<Round> {
        let previous_round = self.first_round.unwrap_or(1).saturating_sub(1);
        let limit = self.limit.unwrap_or(MAX_PAGE_LENGTH).min(MAX_PAGE_LENGTH);
        previous_round + 1..=previous_round.saturating_add(limit.into()).min(reported_round)
    }
}

impl From<RangeInclusive<Round>> for PageQuery {
    fn from(rounds: RangeInclusive<Round>) -> Self {
        Self { first_round: Some(*rounds.start()), limit: rounds.count().try_into().ok() }
    }
}

/// What a header, or a page of them, includes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct HeaderQuery {
    /// Whether each certificate's list of signatures is left empty, for a client that follows
    /// `previous_hash` or has the certificate. Release 0.2 ignores it, and 0.4 does for one header.
    pub skip_signatures: bool,
}

impl HeaderQuery {
    /// Removes from `header` what the query leaves out.
    pub fn select_parts(self, mut header: FinalHeader) -> FinalHeader {
        if self.skip_signatures {
            header.certificate.signatures.clear();
        }
        header
    }
}

/// Consecutive transactions of one record.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct TransactionQuery {
    /// Whether submissions are left out, and not counted by `first_index`.
    pub skip_submissions: bool,
    /// The index of the first entry; by default 0.
    pub first_index: usize,
    /// The most transactions.
    pub limit: Option<usize>,
}

impl TransactionQuery {
    /// Returns the ids of the selected entries of `record`.
    pub fn select_ids(self, record: &Record) -> impl Iterator<Item = TransactionId> {
        (record.entries.iter())
            .filter(move |entry| !self.skip_submissions || entry.header.get_submission().is_none())
            .skip(self.first_index)
            .take(self.limit.unwrap_or(usize::MAX))
            .map(|entry| entry.header.compute_id())
    }
}

/// How long to wait for a round that is not final yet.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WaitQuery {
    /// Milliseconds until the answer `not_final`; by default 0, and at most 60,000.
    pub wait_ms: Option<u64>,
}

/// Where to continue the chain of configurations.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ConfigurationQuery {
    /// Only configurations with a later activation round are returned.
    pub after_round: Option<Round>,
}

/// The balances after the last reported round.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct BalancesResponse {
    /// The record that commits to the balances.
    pub final_header: FinalHeader,
    /// The balances, indexed by bank id.
    pub balances: Balances,
}

/// The entries on both sides of a transaction id. A record is sorted by id, so they prove its absence.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct AdjacentEntries {
    /// The last entry with a lower id.
    pub previous: Option<InclusionProof>,
    /// The first entry with a higher id.
    pub next: Option<InclusionProof>,
}

impl AdjacentEntries {
    /// Returns whether they leave no index for `id` in a record of `entry_count` entries. The caller
    /// verifies that both belong to that record.
    pub fn excludes_id(&self, id: TransactionId, entry_count: u32) -> bool {
        let (previous, next) = (self.previous.as_ref(), self.next.as_ref());
        previous.is_none_or(|proof| proof.entry.header.compute_id() < id)
            && next.is_none_or(|proof| proof.entry.header.compute_id() > id)
            && previous.map(|proof| proof.entry_index)
                == next.map_or(entry_count, |proof| proof.entry_index).checked_sub(1)
    }
}
