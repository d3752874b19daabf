//! The queries and responses of ledger reads.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;
use utoipa::ToSchema;
use zkpot_ledger::{Balances, Entry, FinalHeader, InclusionProof, Record, Round, TransactionId};

/// The most record headers in one response.
pub const MAX_PAGE_LENGTH: u32 = 256;
/// The longest that a request waits for a round.
pub const MAX_WAIT_MS: u64 = 60_000;
/// A page of configurations or changes stops growing at this many bytes.
pub const CONFIGURATION_PAGE_LENGTH: usize = 256 << 10;
/// A page of transactions stops growing at this many bytes.
pub const TRANSACTION_PAGE_LENGTH: usize = 1 << 20;
/// The most `indexes` in a query for transactions. They fit the limit on a request's header.
pub const MAX_INDEX_COUNT: usize = 1_024;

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

/// Which of a bank's registered commitments to list.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct CommitmentQuery {
    /// Whether to list only the one that a cut-off would take now. Releases up to 0.5 ignore it.
    pub current_only: bool,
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

/// Consecutive entries of one record, in blocks of 32.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EntryQuery {
    /// The index of the first entry, divided by 32.
    pub first_block: u32,
    /// The most blocks.
    pub block_count: u32,
}

/// Some transactions of one record.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct TransactionQuery {
    /// Whether submissions are left out, and not counted by `first_index`.
    pub skip_submissions: bool,
    /// Selects only the entries at these ascending indexes, separated by commas; at most 1,024.
    /// Releases up to 0.4 ignore it.
    pub indexes: Option<String>,
    /// How many of the selected entries are skipped; by default 0.
    pub first_index: usize,
    /// The most transactions.
    pub limit: Option<usize>,
}

/// Which of a record's entries a [`TransactionQuery`] pages through.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EntrySelection {
    /// Every entry.
    All,
    /// Those that are not submissions.
    NonSubmissions,
    /// Those at these ascending indexes.
    Indexes(Vec<usize>),
}

impl EntrySelection {
    /// Returns the selected entries of `record`.
    pub fn select_entries<'a>(&self, record: &'a Record) -> Vec<&'a Entry> {
        let entries = record.entries.iter();
        match self {
            Self::All => entries.collect(),
            Self::NonSubmissions => {
                entries.filter(|e| e.header.get_submission().is_none()).collect()
            }
            Self::Indexes(indexes) => {
                indexes.iter().map_while(|i| record.entries.get(*i)).collect()
            }
        }
    }

    /// Returns the query for the selected entries at `positions`, which are at most
    /// [`MAX_INDEX_COUNT`].
    pub fn build_query(&self, positions: Range<usize>) -> TransactionQuery {
        let query = TransactionQuery { limit: Some(positions.len()), ..Default::default() };
        let Self::Indexes(indexes) = self else {
            let skip_submissions = *self == Self::NonSubmissions;
            return TransactionQuery { skip_submissions, first_index: positions.start, ..query };
        };
        let indexes: Vec<_> = indexes[positions].iter().map(usize::to_string).collect();
        TransactionQuery { indexes: Some(indexes.join(",")), ..query }
    }
}

impl TransactionQuery {
    /// Returns the selection, or the description of what is wrong with it.
    pub fn parse_selection(&self) -> Result<EntrySelection, String> {
        let text = match (&self.indexes, self.skip_submissions) {
            (None, false) => return Ok(EntrySelection::All),
            (None, true) => return Ok(EntrySelection::NonSubmissions),
            (Some(_), true) => return Err("indexes excludes skip_submissions=true".to_owned()),
            (Some(text), false) => text,
        };
        let parse_index = |part: &str| {
            part.parse().map_err(|_| format!("indexes contains {part:?}, expected a number"))
        };
        let indexes: Vec<usize> = text.split(',').map(parse_index).collect::<Result<_, _>>()?;
        if indexes.len() > MAX_INDEX_COUNT || !indexes.is_sorted_by(|left, right| left < right) {
            let count = indexes.len();
            return Err(format!(
                "indexes has {count} values, expected at most {MAX_INDEX_COUNT} in ascending order"
            ));
        }
        Ok(EntrySelection::Indexes(indexes))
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
