//! Obtains the id sets that peers refer to by hash, and the admissions that those sets list.
//!
//! A set is *complete* once this validator holds an admission for each of its ids. Only complete
//! sets count (rule C1), so a false one blocks nothing. Each peer has one claim per purpose, which
//! bounds the memory that it can occupy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use zkpot_ledger::{Digest, PublicKey, Round, TransactionId};

use super::store::StoredAdmission;
use crate::context::Context;
use crate::id_set::IdSet;
use crate::invalid_message::InvalidMessage;
use crate::message::{MAX_ADMISSIONS_PER_REQUEST, Message, RoundMessage};
use crate::timer::Timer;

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
    /// The source that was asked last, or is to be asked first.
    source: Option<PublicKey>,
    /// The requests so far for what is missing next.
    request_count: usize,
    /// When the last of those was sent, and how often all sources had failed by then.
    last_request: Option<(Duration, usize)>,
}

impl Entry {
    fn get_complete(&self) -> Option<&IdSet> {
        self.ids.as_ref().filter(|ids| self.admitted_count == ids.as_slice().len())
    }

    fn find_next_id(&self) -> Option<TransactionId> {
        self.ids.as_ref()?.as_slice().get(self.admitted_count).copied()
    }

    fn set_ids(&mut self, ids: IdSet) {
        if self.ids.is_none() {
            self.ids = Some(ids);
            self.reset_retries();
        }
    }

    fn reset_retries(&mut self) {
        (self.request_count, self.last_request) = (0, None);
    }

    fn compute_due_time(&self, context: &Context) -> Duration {
        self.last_request.map_or(Duration::ZERO, |(sent_at, failure_count)| {
            sent_at + context.get_retry_interval().compute_backoff(failure_count)
        })
    }

    /// Keeps a source that delivers, and otherwise moves on to the next. The interval doubles only
    /// once all `sources` have failed, so that faulty ones cannot lengthen it.
    fn select_source(
        &mut self,
        sources: &BTreeSet<PublicKey>,
        context: &mut Context,
    ) -> Option<PublicKey> {
        let failure_count = self.request_count.checked_div(sources.len())?;
        let is_next = |key: &&PublicKey| match self.request_count {
            0 => Some(**key) >= self.source,
            _ => Some(**key) > self.source,
        };
        self.source = sources.iter().find(is_next).or(sources.first()).copied();
        self.request_count += 1;
        let now = context.clock.get_time();
        self.last_request = Some((now, failure_count));
        context.clock.set_timer(Timer::Fetch, self.compute_due_time(context));
        self.source
    }
}

#[derive(Debug)]
pub(super) struct IdSets {
    max_id_count: usize,
    entries: BTreeMap<Digest, Entry>,
    claims: BTreeMap<(PublicKey, Purpose), ContentClaim>,
    /// Many sets overlap, so an id that one has requested is requested by another only as a retry.
    requested_ids: BTreeSet<TransactionId>,
}

impl IdSets {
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
        let mut hashes = self.claims.get(&key).into_iter().flat_map(|claim| &claim.hashes);
        hashes.all(|hash| self.get_complete(hash).is_some())
    }

    pub fn count_buffered_items(&self) -> usize {
        let id_sets = self.entries.values().flat_map(|entry| &entry.ids);
        let id_count: usize = id_sets.map(|ids| ids.as_slice().len()).sum();
        id_count + self.entries.len() + self.claims.len() + self.requested_ids.len()
    }

    /// Keeps `ids`, all of which are admitted. Returns their hash, and whether they are newly kept.
    pub fn pin_id_set(&mut self, ids: IdSet) -> (Digest, bool) {
        let (hash, admitted_count) = (ids.compute_hash(), ids.as_slice().len());
        let entry = Entry { ids: Some(ids), admitted_count, is_pinned: true, ..Entry::default() };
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
            let entry = self.entries.entry(*hash).or_default();
            // A correct proposer holds all that it proposes, and its view is running out.
            if key.1 == Purpose::Proposal {
                entry.source = Some(source);
                entry.reset_retries();
            }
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

    /// Keeps the own set `ids`, so as to serve it, under the claim `key`. Returns its hash.
    pub fn claim_admitted_ids(&mut self, key: (PublicKey, Purpose), ids: IdSet) -> Digest {
        let hash = ids.compute_hash();
        self.claim_hashes(key, key.0, vec![hash]);
        let entry = self.entries.entry(hash).or_default();
        entry.admitted_count = ids.as_slice().len();
        entry.set_ids(ids);
        hash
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
            while let Some(id) = entry.find_next_id()
                && admissions.contains_key(&id)
            {
                self.requested_ids.remove(&id);
                entry.admitted_count += 1;
                entry.reset_retries();
            }
        }
    }

    /// Requests, for each incomplete set, what it lacks next. Retries rotate over its sources.
    pub fn send_requests(&mut self, round: Round, admissions: &Admissions, context: &mut Context) {
        let incomplete_entries = self.entries.iter().filter(|(_, e)| e.get_complete().is_none());
        let due_times = incomplete_entries.map(|(hash, e)| (*hash, e.compute_due_time(context)));
        for (hash, due_at) in due_times.collect::<Vec<_>>() {
            if !context.clock.is_past(due_at) {
                context.clock.set_timer(Timer::Fetch, due_at);
                continue;
            }
            let sources = self.list_sources(&hash).filter(|key| context.peers.is_reachable(key));
            let sources = sources.collect();
            if let Some(source) =
                self.entries.get_mut(&hash).and_then(|e| e.select_source(&sources, context))
                && let Some(request) = self.build_request(hash, admissions)
            {
                context.effects.send_message([source], Message::Round(round, request));
            }
        }
    }

    fn build_request(&mut self, hash: Digest, admissions: &Admissions) -> Option<RoundMessage> {
        let entry = self.entries.get(&hash)?;
        let Some(ids) = &entry.ids else { return Some(RoundMessage::IdSetRequest(hash)) };
        let remaining_ids = &ids.as_slice()[entry.admitted_count..];
        let is_retry = entry.request_count > 1;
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
