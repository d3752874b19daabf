//! One bank's result in one round, proven against the record's header.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::chain::check_hash;
use crate::{BankId, ChainError, Digest, Entry, Outcome, RankedBanks, RecordHeader, merkle};

/// A header, and the evidence of what its record says about one bank. It has no certificate, because
/// the next header's `previous_hash` authenticates it.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct BankResult {
    /// The record's header.
    pub header: RecordHeader,
    /// The bank's ranked entry or its absence.
    pub evidence: BankEvidence,
}

/// A record has at most one ranked entry for each bank, so either proof is complete.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BankEvidence {
    /// The bank has a submission.
    Ranked {
        /// Its best one.
        entry: Box<Entry>,
        /// The index of that entry in the record.
        entry_index: u32,
        /// The Merkle siblings, lowest first.
        path: Vec<Digest>,
    },
    /// The bank has no submission, as this bitmap shows.
    Absent(RankedBanks),
    /// Before rules version 3, only the whole record shows that a bank has no submission.
    Unproven,
}

impl Entry {
    /// Returns whether this is the best submission of `bank_id` in its round.
    pub fn is_ranked_for(&self, bank_id: BankId) -> bool {
        matches!(self.outcome, Outcome::Scored { bank, rank: Some(_), .. } if bank == bank_id)
    }
}

impl BankResult {
    /// Checks the evidence about `bank_id` against the header, which the caller authenticates.
    pub fn check_evidence(&self, bank_id: BankId) -> Result<(), ChainError> {
        let RecordHeader { round, entry_count, entries_root, commitments, .. } = self.header;
        let is_valid = match &self.evidence {
            BankEvidence::Ranked { entry, entry_index, path } => {
                let leaf = entry.compute_leaf();
                let root = merkle::compute_root_from_path(leaf, *entry_index, entry_count, path);
                entry.is_ranked_for(bank_id) && root == Some(entries_root)
            }
            BankEvidence::Absent(ranked_banks) => {
                !ranked_banks.contains_bank(bank_id)
                    && commitments.map(|hashes| hashes.ranked_banks_hash)
                        == Some(ranked_banks.compute_hash())
            }
            BankEvidence::Unproven => commitments.is_none(),
        };
        check_hash(is_valid, "bank's result", round)
    }
}
