//! The admitted ids of one round, in their order of admission.

use std::cell::OnceCell;

use zkpot_ledger::{Digest, TransactionId};

use super::Admissions;
use crate::{IdSet, InventoryHash};

const MAX_LISTED_ID_COUNT: u32 = 4;

/// Each inventory that this validator has sent is a prefix, so serving one takes no memory.
#[derive(Debug, Default)]
pub(in crate::round) struct AdmissionLog {
    ids: Vec<TransactionId>,
    /// All of `ids` and their hash, from the first use until the next admission.
    id_set: OnceCell<IdSet>,
    content_hash: OnceCell<Digest>,
}

impl AdmissionLog {
    pub fn push_id(&mut self, id: TransactionId) {
        self.ids.push(id);
        (self.id_set, self.content_hash) = Default::default();
    }

    pub fn as_slice(&self) -> &[TransactionId] {
        &self.ids
    }

    /// `admissions` has the same ids, and spares sorting them.
    pub fn get_id_set(&self, admissions: &Admissions) -> &IdSet {
        self.id_set.get_or_init(|| admissions.keys().copied().collect())
    }

    /// Returns the hash to send instead of the ids, unless those are as short as their exchange.
    pub fn find_inventory_hash(&self, admissions: &Admissions) -> Option<InventoryHash> {
        let id_count =
            u32::try_from(self.ids.len()).ok().filter(|count| *count > MAX_LISTED_ID_COUNT)?;
        let content_hash =
            *self.content_hash.get_or_init(|| self.get_id_set(admissions).compute_hash());
        Some(InventoryHash { content_hash, id_count })
    }
}
