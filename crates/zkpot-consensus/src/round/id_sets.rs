//! Obtains the id sets that peers refer to by hash, and the admissions that those sets list.
//!
//! A set is *complete* once this validator holds an admission for each of its ids. Only complete
//! sets count (rule C1), so a false one blocks nothing. Each peer has one claim per purpose, which
//! bounds the memory that it can occupy.

mod admission_log;
mod exchange;

use std::collections::BTreeMap;
use std::time::Duration;

use zkpot_ledger::{Digest, PublicKey, TransactionId};

use self::admission_log::AdmissionLog;
use super::store::StoredAdmission;
use crate::fetcher::{FetchQueue, Fetcher};
use crate::id_set::{IdSet, InventoryHash};
use crate::invalid_message::InvalidMessage;

/// The approximate length of an admission's header, and of each vote in its certificate.
const HEADER_LENGTH: usize = 256;
const VOTE_LENGTH: usize = 67;
/// The expected length of the difference between two validators' sets.
const DIFFERENCE_LENGTH: usize = 4 << 10;

pub(super) type Admissions = BTreeMap<TransactionId, StoredAdmission>;

/// Why a peer referred to an id set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    Manifest,
    Proposal,
    Candidate,
    Inventory,
    Recovery,
    Announcement,
}

/// A peer's statement that a set can be fetched.
#[derive(Clone, Copy, Debug)]
struct ContentClaim {
    /// The peer that can serve the set.
    source: PublicKey,
    /// The number of ids, if the set is an inventory of `source` that was sent as a hash.
    inventory_count: Option<u32>,
}

/// The set from which a difference is requested.
#[derive(Debug, Default)]
struct Base {
    ids: IdSet,
    /// They include those of `ids` that are not admitted.
    missing_ids: Vec<TransactionId>,
    /// Whether the requested set has far more ids.
    is_distant: bool,
}

#[derive(Debug, Default)]
struct Entry {
    ids: Option<IdSet>,
    /// They include those of `ids` that are not admitted.
    missing_ids: FetchQueue<TransactionId>,
    /// Whether the set is in the journal, and so stays whether or not a peer claims it.
    is_pinned: bool,
    claims: BTreeMap<(PublicKey, Purpose), ContentClaim>,
    /// It is chosen before the first request for `ids`, and kept until they arrive.
    base: Option<Base>,
    /// Since when it has waited for a nearer base.
    wait_start: Option<Duration>,
}

impl Entry {
    fn get_complete(&self) -> Option<&IdSet> {
        self.ids.as_ref().filter(|_| self.missing_ids.is_empty())
    }

    fn set_ids(&mut self, ids: IdSet) {
        if self.ids.is_none() {
            self.missing_ids = ids.as_slice().iter().copied().collect();
            (self.ids, self.base) = (Some(ids), None);
        }
    }

    fn set_admitted_ids(&mut self, ids: IdSet) {
        (self.ids, self.missing_ids, self.base) = (Some(ids), FetchQueue::default(), None);
    }
}

#[derive(Debug)]
pub(super) struct IdSets {
    max_id_count: usize,
    entries: BTreeMap<Digest, Entry>,
    claimed_hashes: BTreeMap<(PublicKey, Purpose), Vec<Digest>>,
    pub log: AdmissionLog,
    /// How many new admissions have come from peers.
    pub fetched_count: usize,
    id_set_fetcher: Fetcher<Digest>,
    admission_fetcher: Fetcher<TransactionId>,
    /// The estimated length of an admission certificate.
    certificate_length: usize,
}

impl IdSets {
    /// `max_examined_count` is the most transactions that one correct validator votes for.
    pub fn new(max_examined_count: usize, own_key: PublicKey, quorum_size: usize) -> Self {
        let certificate_length = quorum_size * VOTE_LENGTH;
        Self {
            // Each certificate has votes of half the correct validators, so a round admits at most
            // twice that count. Restarts reset the count, which the further factor allows for.
            max_id_count: 4 * max_examined_count + 1024,
            entries: BTreeMap::new(),
            claimed_hashes: BTreeMap::new(),
            log: AdmissionLog::default(),
            fetched_count: 0,
            // Each peer may have a set of its own, and sealing waits for all of them.
            id_set_fetcher: Fetcher::new(own_key, DIFFERENCE_LENGTH).with_source_count(usize::MAX),
            admission_fetcher: Fetcher::new(own_key, HEADER_LENGTH + certificate_length),
            certificate_length,
        }
    }

    pub fn get_max_id_count(&self) -> usize {
        self.max_id_count
    }

    pub fn get_complete(&self, hash: &Digest) -> Option<&IdSet> {
        self.entries.get(hash)?.get_complete()
    }

    /// Returns the union of the sets with `hashes`, if all are complete.
    pub fn compute_union(&self, hashes: &[Digest]) -> Option<IdSet> {
        let id_sets = hashes.iter().map(|hash| self.get_complete(hash));
        let id_sets = id_sets.collect::<Option<Vec<_>>>()?;
        Some(id_sets.into_iter().flat_map(IdSet::as_slice).copied().collect())
    }

    /// Returns whether every set that is claimed under `key` is complete.
    pub fn is_claim_complete(&self, key: (PublicKey, Purpose)) -> bool {
        let mut hashes = self.claimed_hashes.get(&key).into_iter().flatten();
        hashes.all(|hash| self.get_complete(hash).is_some())
    }

    pub fn count_buffered_items(&self) -> usize {
        let id_sets = self.entries.values().flat_map(|entry| &entry.ids);
        let id_count: usize = id_sets.map(|ids| ids.as_slice().len()).sum();
        let requested_count = self.admission_fetcher.get_requested().count_items();
        id_count + self.entries.len() + self.claimed_hashes.len() + requested_count
    }

    /// Keeps `ids`, all of which are admitted. Returns their hash, and whether they are newly kept.
    pub fn pin_id_set(&mut self, ids: IdSet) -> (Digest, bool) {
        let hash = ids.compute_hash();
        let entry = self.entries.entry(hash).or_default();
        entry.set_admitted_ids(ids);
        (hash, !std::mem::replace(&mut entry.is_pinned, true))
    }

    /// Notes that `source` holds the sets with `hashes`, replacing the earlier claim under `key`.
    pub fn claim_hashes(
        &mut self,
        key: (PublicKey, Purpose),
        source: PublicKey,
        hashes: Vec<Digest>,
    ) {
        for hash in &hashes {
            let claim = ContentClaim { source, inventory_count: None };
            self.entries.entry(*hash).or_default().claims.insert(key, claim);
        }
        let previous_hashes = self.claimed_hashes.insert(key, hashes.clone());
        for hash in previous_hashes.into_iter().flatten().filter(|hash| !hashes.contains(hash)) {
            let Some(entry) = self.entries.get_mut(&hash) else { continue };
            entry.claims.remove(&key);
            if entry.claims.is_empty() && !entry.is_pinned {
                self.entries.remove(&hash);
            }
        }
        // A correct proposer holds all that it proposes, and its view is running out.
        if key.1 == Purpose::Proposal && !self.is_claim_complete(key) {
            self.id_set_fetcher.prefer_source(source);
            self.admission_fetcher.prefer_source(source);
        }
    }

    /// Like [`claim_hashes`](Self::claim_hashes) for sets that arrived whole, and for an `inventory` of
    /// `source`. Returns the hashes of the former.
    pub fn claim_id_sets(
        &mut self,
        key: (PublicKey, Purpose),
        source: PublicKey,
        id_sets: impl IntoIterator<Item = IdSet>,
        inventory: Option<InventoryHash>,
    ) -> Result<Vec<Digest>, InvalidMessage> {
        let id_sets = id_sets.into_iter().map(|ids| Ok((self.compute_checked_hash(&ids)?, ids)));
        let id_sets = id_sets.collect::<Result<Vec<_>, InvalidMessage>>()?;
        let id_count = inventory.map_or(0, |inventory| inventory.id_count as usize);
        InvalidMessage::check_id_count(id_count, self.max_id_count)?;
        let hashes: Vec<_> = id_sets.iter().map(|(hash, _)| *hash).collect();
        let inventory_hash = inventory.map(|inventory| inventory.content_hash);
        self.claim_hashes(key, source, hashes.iter().copied().chain(inventory_hash).collect());
        for (hash, ids) in id_sets {
            self.entries.entry(hash).or_default().set_ids(ids);
        }
        if let Some(InventoryHash { content_hash, id_count }) = inventory {
            let claim = ContentClaim { source, inventory_count: Some(id_count) };
            self.entries.entry(content_hash).or_default().claims.insert(key, claim);
        }
        Ok(hashes)
    }

    /// Keeps the own set `ids`, so as to serve it, under the claim `key`. Returns its hash.
    pub fn claim_admitted_ids(&mut self, key: (PublicKey, Purpose), ids: IdSet) -> Digest {
        let hash = ids.compute_hash();
        self.claim_hashes(key, key.0, vec![hash]);
        self.entries.entry(hash).or_default().set_admitted_ids(ids);
        hash
    }

    pub fn update_progress(&mut self, admissions: &Admissions) {
        for entry in self.entries.values_mut() {
            entry.missing_ids.drop_leading_items(|id| !admissions.contains_key(id));
        }
    }

    fn compute_checked_hash(&self, ids: &IdSet) -> Result<Digest, InvalidMessage> {
        InvalidMessage::check_id_count(ids.as_slice().len(), self.max_id_count)?;
        Ok(ids.compute_hash())
    }
}
