//! The record hashes that a client has linked to each other, and their file.

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use zkpot_api::MAX_PAGE_LENGTH;
use zkpot_files::FileFormat;
use zkpot_ledger::{ChainId, RecordHash, RecordHeader, Round};

/// The file has one hash per this many rounds, so one page of headers links any older record.
const STORED_INTERVAL: Round = MAX_PAGE_LENGTH as Round;

/// Names one record, and through `previous_hash` all earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RecordReference {
    /// The record's round.
    pub round: Round,
    /// The hash of its header.
    pub hash: RecordHash,
}

impl From<&RecordHeader> for RecordReference {
    fn from(header: &RecordHeader) -> Self {
        Self { round: header.round, hash: header.compute_hash() }
    }
}

impl fmt::Display for RecordReference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of round {}", self.hash, self.round)
    }
}

/// Hashes of one hash chain: each is an ancestor of the newest.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordHashes {
    pub chain_id: ChainId,
    /// The newest round that was learned from more than f validators. Later hashes are provisional:
    /// they are not stored, and the next read of the latest round replaces them.
    confirmed_round: Round,
    hashes: BTreeMap<Round, RecordHash>,
}

impl FileFormat for RecordHashes {
    const NAME: &'static str = "record hash list";
    const MAGIC: [u8; 8] = *b"ZKPOTHSH";
    const MAX_LENGTH: u64 = 1 << 30;
}

impl RecordHashes {
    pub fn new(chain_id: ChainId) -> Self {
        Self { chain_id, confirmed_round: 0, hashes: BTreeMap::new() }
    }

    pub fn get_newest(&self) -> Option<RecordReference> {
        self.hashes.last_key_value().map(build_reference)
    }

    pub fn get_confirmed(&self) -> Option<RecordReference> {
        self.hashes.get_key_value(&self.confirmed_round).map(build_reference)
    }

    /// Returns the oldest known record of `round` or a later round.
    pub fn find_descendant(&self, round: Round) -> Option<RecordReference> {
        self.hashes.range(round..).next().map(build_reference)
    }

    pub fn list_confirmed(&self) -> impl Iterator<Item = RecordReference> {
        self.hashes.range(..=self.confirmed_round).map(build_reference)
    }

    /// Adds ancestors of a known record.
    pub fn add_ancestors(&mut self, ancestors: impl IntoIterator<Item = RecordReference>) {
        self.hashes.extend(ancestors.into_iter().map(|record| (record.round, record.hash)));
    }

    /// Replaces the provisional hashes with `newest`, a descendant of the confirmed record.
    pub fn set_newest(&mut self, newest: RecordReference, is_confirmed: bool) {
        self.hashes.split_off(&self.confirmed_round.saturating_add(1));
        self.hashes.insert(newest.round, newest.hash);
        if is_confirmed {
            self.confirmed_round = newest.round;
        }
    }

    /// Returns the content of the file. The last rounds are complete, so that a stale validator's
    /// latest record is linked without headers that it does not have.
    pub fn select_stored(&self) -> Self {
        let is_stored = |record: &RecordReference| {
            record.round.is_multiple_of(STORED_INTERVAL)
                || self.confirmed_round - record.round < STORED_INTERVAL
        };
        let stored = self.list_confirmed().filter(is_stored);
        Self { hashes: stored.map(|record| (record.round, record.hash)).collect(), ..*self }
    }
}

fn build_reference((&round, &hash): (&Round, &RecordHash)) -> RecordReference {
    RecordReference { round, hash }
}
