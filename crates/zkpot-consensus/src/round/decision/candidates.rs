//! The content of the records that may be decided (rules C4 and C7).

use std::collections::BTreeMap;
use std::mem;

use zkpot_ledger::{Digest, LedgerState, PublicKey, Record, RecordHash};

use super::ballots::Ballots;
use crate::context::Context;
use crate::round::store::RoundStore;
use crate::round_scope::RoundScope;
use crate::{IdSet, JournalEntry};

#[derive(Debug, Default)]
pub(in crate::round) struct Candidates {
    /// The records whose id sets are in the journal, with the hashes of those.
    content_hashes: BTreeMap<RecordHash, Digest>,
    /// For each validator, an id set that may be the content of a notarized record.
    offers: BTreeMap<PublicKey, Digest>,
    is_own_manifest_offered: bool,
    has_computed_record: bool,
    /// The record that was computed last, which is usually the one that is decided.
    last_computed: Option<(IdSet, Record, LedgerState)>,
}

impl Candidates {
    pub fn insert_candidate(&mut self, record_hash: RecordHash, content_hash: Digest) {
        self.content_hashes.insert(record_hash, content_hash);
    }

    pub fn add_offer(&mut self, peer: PublicKey, content_hash: Digest) {
        self.offers.insert(peer, content_hash);
    }

    /// Returns the content hash of the record that is most likely to be decided.
    pub fn select_candidate(&self, ballots: &Ballots) -> Option<Digest> {
        ballots.list_possible_records().find_map(|hash| self.content_hashes.get(&hash).copied())
    }

    /// Usually all manifests are equal, so the own one is also the content of the record.
    pub(super) fn offer_own_manifest(&mut self, own_key: PublicKey, content_hash: Digest) {
        if !mem::replace(&mut self.is_own_manifest_offered, true) {
            self.add_offer(own_key, content_hash);
        }
    }

    /// Computes the record of the own manifest's `ids`, unless any record has been computed.
    pub(super) fn precompute_record(
        &mut self,
        ids: &IdSet,
        ledger: &LedgerState,
        store: &RoundStore,
    ) {
        if !mem::replace(&mut self.has_computed_record, true) {
            self.compute_record(ids, ledger, store);
        }
    }

    /// Returns whether a record may be decided whose content is not held.
    pub(super) fn is_any_missing(&self, ballots: &Ballots) -> bool {
        ballots.list_possible_records().any(|hash| !self.content_hashes.contains_key(&hash))
    }

    /// Looks among the complete offers for the content of records that may be decided.
    pub(super) fn evaluate_offers(
        &mut self,
        ballots: &Ballots,
        ledger: &LedgerState,
        store: &mut RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        while self.is_any_missing(ballots)
            && let Some((hash, ids)) = self
                .offers
                .values()
                .find_map(|hash| Some((*hash, store.id_sets.get_complete(hash)?.clone())))
        {
            self.offers.retain(|_, offered_hash| *offered_hash != hash);
            if let Some(record_hash) = self.compute_record(&ids, ledger, store)
                && ballots.list_possible_records().any(|possible| possible == record_hash)
            {
                self.store_candidate(record_hash, ids, store, scope, context);
            }
        }
    }

    /// Returns the ids of the record with `record_hash`, that record and the state after it, if its content
    /// is held.
    pub(super) fn take_record(
        &mut self,
        record_hash: RecordHash,
        ledger: &LedgerState,
        store: &RoundStore,
    ) -> Option<(IdSet, Record, LedgerState)> {
        let ids = store.id_sets.get_complete(self.content_hashes.get(&record_hash)?)?;
        self.compute_record(ids, ledger, store).filter(|computed| *computed == record_hash)?;
        self.last_computed.take()
    }

    /// Computes the record of `ids`, all of which are admitted, and returns its hash.
    pub(super) fn compute_record(
        &mut self,
        ids: &IdSet,
        ledger: &LedgerState,
        store: &RoundStore,
    ) -> Option<RecordHash> {
        if self.last_computed.as_ref().is_none_or(|(last_ids, ..)| last_ids != ids) {
            self.has_computed_record = true;
            let headers = ids.as_slice().iter().map(|id| &store.get_admissions()[id].header);
            let (record, state) = ledger
                .build_record(headers)
                .inspect_err(|error| tracing::error!(%error, "a quorum admitted an invalid header"))
                .ok()?;
            self.last_computed = Some((ids.clone(), record, state));
        }
        self.last_computed.as_ref().map(|(_, _, state)| state.get_record_hash())
    }

    pub(super) fn store_candidate(
        &mut self,
        record_hash: RecordHash,
        ids: IdSet,
        store: &mut RoundStore,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        if !self.content_hashes.contains_key(&record_hash) {
            let content_hash = store.store_id_set(ids, scope, context);
            scope.write_journal(JournalEntry::Candidate(record_hash, content_hash), context);
            self.insert_candidate(record_hash, content_hash);
        }
    }
}
