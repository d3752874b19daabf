//! Consecutive entries of a record, with the Merkle nodes that tie them to its header.
//!
//! Each page is checked by itself, so a client can read one record from many validators at once.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::chain::check_hash;
use crate::merkle::compute_root_from_range;
use crate::{ChainError, Digest, Entry, RecordHeader};

/// Some consecutive entries of a record.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct EntryPage {
    /// The entries.
    pub entries: Vec<Entry>,
    /// The siblings of the entries' ancestors, lowest level first, and left before right.
    pub siblings: Vec<Digest>,
}

impl EntryPage {
    /// Returns the entries, if they are those at `indexes` in the record of `header`.
    pub fn verify_entries(
        self,
        header: &RecordHeader,
        indexes: Range<usize>,
    ) -> Result<Vec<Entry>, ChainError> {
        check_hash(self.entries.len() == indexes.len(), "entry list", header.round)?;
        let leaves = self.entries.iter().map(Entry::compute_leaf).collect();
        let leaf_count = header.entry_count as usize;
        let root = compute_root_from_range(leaves, indexes.start, leaf_count, &self.siblings);
        check_hash(root == Some(header.entries_root), "entry list", header.round)?;
        Ok(self.entries)
    }
}

#[cfg(all(test, feature = "test-support"))]
mod tests {
    use crate::testing::TestConsortium;
    use crate::{Committee, Ed25519, IndexedRecord, LedgerState, RECORD_BLOCK_LENGTH};

    #[test]
    fn every_range_of_blocks_verifies_only_unaltered_and_at_its_own_indexes() {
        for entry_count in [1, 32, 33, 96, 161, 224] {
            let consortium = TestConsortium::new(1, 1, entry_count);
            let genesis = consortium.build_genesis();
            let transactions =
                Vec::from_iter((0..entry_count).map(|bank| consortium.sign_registration(bank, 1)));
            let headers = transactions.iter().map(|transaction| transaction.get_header());
            let (record, _) =
                LedgerState::from_genesis(genesis.clone()).build_record(headers).unwrap();
            let (bytes, index) =
                (borsh::to_vec(&record).unwrap(), record.build_index(entry_count).unwrap());
            let committee = Committee::new(1, genesis, &Ed25519);
            let final_header =
                consortium.finalize_record(&committee, record.clone()).to_final_header();
            let block_count = entry_count.div_ceil(RECORD_BLOCK_LENGTH);
            for blocks in (0..block_count).flat_map(|i| (i + 1..=block_count).map(move |j| i..j)) {
                let indexes = blocks.start * RECORD_BLOCK_LENGTH
                    ..entry_count.min(blocks.end * RECORD_BLOCK_LENGTH);
                let page =
                    IndexedRecord::new(&final_header, &bytes, &index).prove_page(blocks).unwrap();
                let verify = |page: &super::EntryPage, indexes| {
                    page.clone().verify_entries(&record.header, indexes)
                };
                assert_eq!(
                    verify(&page, indexes.clone()).unwrap(),
                    record.entries[indexes.clone()]
                );
                for shift in [1, RECORD_BLOCK_LENGTH, 2 * RECORD_BLOCK_LENGTH] {
                    assert!(verify(&page, indexes.start + shift..indexes.end + shift).is_err());
                }
                let mut altered = [page.clone(), page.clone(), page];
                altered[0].entries[0].header.round += 1;
                altered[1].entries.pop();
                altered[2].siblings.push(record.header.entries_root);
                assert!(altered.iter().all(|page| verify(page, indexes.clone()).is_err()));
            }
        }
    }
}
