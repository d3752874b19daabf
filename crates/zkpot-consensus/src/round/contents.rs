//! Obtains the id sets that peers refer to by hash, and the admissions that those sets list.
//!
//! A set is *complete* once this validator holds an admission for each of its ids. Only complete
//! sets count (rule C1), so a false one blocks nothing. Each peer has one claim per purpose, which
//! bounds the memory that it can occupy.

use std::collections::{BTreeMap, BTreeSet};

use zkpot_ledger::{Digest, PublicKey, Round, TransactionId};

use super::Admissions;
use crate::clock::Backoff;
use crate::context::{Context, InvalidMessage};
use crate::{IdSet, Message, RoundMessage};

pub(super) const MAX_ADMISSIONS_PER_REQUEST: usize = 256;

/// Why a peer referred to an id set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Purpose {
    Manifest,
    Proposal,
    Candidate,
    Inventory,
    Recovery,
}

#[derive(Debug)]
struct ContentClaim {
    /// The peer that can serve the sets.
    source: PublicKey,
    hashes: Vec<Digest>,
}

#[derive(Debug, Default)]
struct Entry {
    ids: Option<IdSet>,
    /// How many of the first ids are admitted. It only grows, so checking costs O(1) amortized.
    admitted_count: usize,
    /// Whether the set is in the journal, and so stays whether or not a peer claims it.
    is_pinned: bool,
    /// The retries for what is missing next; `None` before the first request for it.
    retry: Option<Backoff>,
}

impl Entry {
    fn get_complete(&self) -> Option<&IdSet> {
        self.ids.as_ref().filter(|ids| self.admitted_count == ids.as_slice().len())
    }

    fn set_ids(&mut self, ids: IdSet) {
        if self.ids.is_none() {
            *self = Self { ids: Some(ids), ..Self::default() };
        }
    }
}

#[derive(Debug)]
pub(super) struct Contents {
    max_id_count: usize,
    entries: BTreeMap<Digest, Entry>,
    claims: BTreeMap<(PublicKey, Purpose), ContentClaim>,
    /// Many sets overlap, so an id that one has requested is requested by another only as a retry.
    requested_ids: BTreeSet<TransactionId>,
}

impl Contents {
    /// `max_examined_count` is the most transactions that one correct validator votes for.
    pub fn new(max_examined_count: usize) -> Self {
        Self {
            // Each certificate has votes of half the correct validators, so a round admits at most
            // twice that count. Restarts reset the count, which the further factor allows for.
            max_id_count: 4 * max_examined_count + 1024,
            entries: BTreeMap::new(),
            claims: BTreeMap::new(),
            requested_ids: BTreeSet::new(),
        }
    }

    pub fn get_complete(&self, hash: &Digest) -> Option<&IdSet> {
        self.entries.get(hash)?.get_complete()
    }

    pub fn count_buffered_items(&self) -> usize {
        let id_sets = self.entries.values().flat_map(|entry| &entry.ids);
        let id_count: usize = id_sets.map(|ids| ids.as_slice().len()).sum();
        id_count + self.entries.len() + self.claims.len() + self.requested_ids.len()
    }

    /// Keeps `ids`, all of which are admitted. Returns their hash, and whether they are newly kept.
    pub fn pin_id_set(&mut self, ids: IdSet) -> (Digest, bool) {
        let (hash, admitted_count) = (ids.compute_hash(), ids.as_slice().len());
        let entry = Entry { ids: Some(ids), admitted_count, is_pinned: true, retry: None };
        (hash, self.entries.insert(hash, entry).is_none_or(|previous| !previous.is_pinned))
    }

    /// Notes that `source` holds the sets with `hashes`, replacing the earlier claim under `key`.
    pub fn claim_hashes(
        &mut self,
        key: (PublicKey, Purpose),
        source: PublicKey,
        hashes: Vec<Digest>,
    ) {
        for hash in &hashes {
            self.entries.entry(*hash).or_default();
        }
        let previous = self.claims.insert(key, ContentClaim { source, hashes });
        for hash in previous.into_iter().flat_map(|claim| claim.hashes) {
            if self.list_sources(&hash).next().is_none()
                && self.entries.get(&hash).is_some_and(|entry| !entry.is_pinned)
            {
                self.entries.remove(&hash);
                self.requested_ids.clear();
            }
        }
    }

    /// Like [`claim_hashes`](Self::claim_hashes) for sets that arrived whole. Returns their hashes.
    pub fn claim_id_sets(
        &mut self,
        key: (PublicKey, Purpose),
        source: PublicKey,
        id_sets: impl IntoIterator<Item = IdSet>,
    ) -> Result<Vec<Digest>, InvalidMessage> {
        let id_sets = id_sets.into_iter().map(|ids| Ok((self.compute_checked_hash(&ids)?, ids)));
        let id_sets = id_sets.collect::<Result<BTreeMap<_, _>, InvalidMessage>>()?;
        let hashes: Vec<_> = id_sets.keys().copied().collect();
        self.claim_hashes(key, source, hashes.clone());
        for (hash, ids) in id_sets {
            self.entries.entry(hash).or_default().set_ids(ids);
        }
        Ok(hashes)
    }

    pub fn handle_id_set(&mut self, ids: IdSet) -> Result<(), InvalidMessage> {
        let hash = self.compute_checked_hash(&ids)?;
        if let Some(entry) = self.entries.get_mut(&hash) {
            entry.set_ids(ids);
        }
        Ok(())
    }

    pub fn update_progress(&mut self, admissions: &Admissions) {
        for entry in self.entries.values_mut() {
            let Some(ids) = &entry.ids else { continue };
            while let Some(id) = ids.as_slice().get(entry.admitted_count)
                && admissions.contains_key(id)
            {
                self.requested_ids.remove(id);
                entry.admitted_count += 1;
                entry.retry = None;
            }
        }
    }

    /// Requests, for each incomplete set, what it lacks next. Retries rotate over its sources.
    pub fn send_requests(&mut self, round: Round, admissions: &Admissions, context: &mut Context) {
        let retry_interval = context.get_retry_interval();
        let mut due_entries = Vec::new();
        for (hash, entry) in self.entries.iter_mut().filter(|(_, e)| e.get_complete().is_none()) {
            let is_first_try = entry.retry.is_none();
            let retry = entry.retry.get_or_insert_default();
            if retry.poll_due(&mut context.clock, retry_interval) || is_first_try {
                due_entries.push((*hash, retry.get_count() as usize));
            }
        }
        for (hash, retry_count) in due_entries {
            let sources = self.list_sources(&hash).filter(|key| context.peers.is_reachable(key));
            let sources: Vec<_> = sources.collect();
            if let Some(index) = retry_count.checked_rem(sources.len())
                && let Some(request) = self.build_request(hash, retry_count > 0, admissions)
            {
                context.outbox.send([sources[index]], Message::Round(round, request));
            }
        }
    }

    fn build_request(
        &mut self,
        hash: Digest,
        is_retry: bool,
        admissions: &Admissions,
    ) -> Option<RoundMessage> {
        let entry = self.entries.get(&hash)?;
        let Some(ids) = &entry.ids else { return Some(RoundMessage::IdSetRequest(hash)) };
        let remaining_ids = &ids.as_slice()[entry.admitted_count..];
        let may_request = |id: &TransactionId| is_retry || !self.requested_ids.contains(id);
        remaining_ids.first().filter(|id| may_request(id))?;
        let missing_ids = remaining_ids.iter().filter(|id| !admissions.contains_key(id));
        let missing_ids = missing_ids.copied().filter(may_request);
        let request: Vec<_> = missing_ids.take(MAX_ADMISSIONS_PER_REQUEST).collect();
        self.requested_ids.extend(&request);
        Some(RoundMessage::AdmissionRequest(request))
    }

    fn list_sources(&self, hash: &Digest) -> impl Iterator<Item = PublicKey> {
        self.claims.values().filter(|claim| claim.hashes.contains(hash)).map(|claim| claim.source)
    }

    fn compute_checked_hash(&self, ids: &IdSet) -> Result<Digest, InvalidMessage> {
        InvalidMessage::check_id_count(ids.as_slice().len(), self.max_id_count)?;
        Ok(ids.compute_hash())
    }
}
