//! The banks that have a submission in a round, which proves that any other bank has none.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{BankId, Digest, Domain, Entry, Outcome, Record, compute_hash};

/// A bitmap over a configuration's banks: bit `id % 8` of byte `id / 8` is that of bank `id`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct RankedBanks(pub Vec<u8>);

impl RankedBanks {
    /// Returns the bitmap of a record whose configuration has `bank_count` banks, former members
    /// included.
    pub fn from_entries(entries: &[Entry], bank_count: usize) -> Self {
        let mut bitmap = vec![0; bank_count.div_ceil(8)];
        for entry in entries {
            if let Outcome::Scored { bank, .. } = entry.outcome
                && let Some(byte) = bitmap.get_mut(bank as usize / 8)
            {
                *byte |= 1 << (bank % 8);
            }
        }
        Self(bitmap)
    }

    /// Returns the bitmap that the header of `record` commits to, if it commits to one. `max_bank_count`
    /// is the number of present and former banks in that round or any later one.
    pub(crate) fn from_record(record: &Record, max_bank_count: usize) -> Option<Self> {
        let expected_hash = record.header.commitments?.ranked_banks_hash;
        let mut ranked_banks = Self::from_entries(&record.entries, max_bank_count);
        // The banks that joined after this round lengthen the bitmap.
        while ranked_banks.compute_hash() != expected_hash {
            ranked_banks.0.pop()?;
        }
        Some(ranked_banks)
    }

    /// Returns whether `bank_id` has a submission in the round.
    pub fn contains_bank(&self, bank_id: BankId) -> bool {
        self.0.get(bank_id as usize / 8).is_some_and(|byte| byte >> (bank_id % 8) & 1 == 1)
    }

    /// Returns the number of banks that have a submission in the round.
    pub fn count_banks(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    /// Returns the hash that a header of rules version 3 commits to.
    pub fn compute_hash(&self) -> Digest {
        compute_hash(Domain::RankedBanks, self)
    }
}
