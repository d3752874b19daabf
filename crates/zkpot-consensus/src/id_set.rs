//! An immutable set of transaction ids, addressed by its hash.

mod difference;

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::{Digest, Domain, TransactionId, compute_hash};

pub(crate) use self::difference::MAX_BUCKET_COUNT;
pub use self::difference::{DifferenceRequest, IdSetDifference, InventoryHash};

/// Transaction ids in strictly ascending order. Clones share the memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct IdSet(Arc<[TransactionId]>);

impl IdSet {
    /// Returns the hash that a manifest signs.
    pub fn compute_hash(&self) -> Digest {
        compute_hash(Domain::ManifestContent, self)
    }

    /// Returns whether the set contains `id`.
    pub fn contains(&self, id: &TransactionId) -> bool {
        self.0.binary_search(id).is_ok()
    }

    /// Returns the ids in ascending order.
    pub fn as_slice(&self) -> &[TransactionId] {
        &self.0
    }
}

impl FromIterator<TransactionId> for IdSet {
    fn from_iter<I: IntoIterator<Item = TransactionId>>(ids: I) -> Self {
        let mut ids: Vec<_> = ids.into_iter().collect();
        // The stable sort merges presorted runs, which is what a union of sets consists of.
        ids.sort();
        ids.dedup();
        Self(ids.into())
    }
}

impl BorshDeserialize for IdSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let ids = Vec::<TransactionId>::deserialize_reader(reader)?;
        if !ids.is_sorted_by(|left, right| left < right) {
            let message = "transaction ids are not in strictly ascending order";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Self(ids.into()))
    }
}
