//! The requests and replies for id sets and their admissions (rules R13 and R14).

use std::collections::BTreeMap;

use zkpot_ledger::{Digest, PublicKey, TransactionId};

use super::{Admissions, Base, Entry, HEADER_LENGTH, IdSets};
use crate::checker::CheckedAdmission;
use crate::context::Context;
use crate::fetcher::{RequestedItems, SourceLimits};
use crate::id_set::{DifferenceRequest, IdSet, IdSetDifference};
use crate::invalid_message::InvalidMessage;
use crate::message::{MAX_ADMISSIONS_PER_REQUEST, RoundMessage};
use crate::round_scope::RoundScope;
use crate::timer::Timer;

/// A proposer may be the only source of a quorum's sets.
const ID_SET_LIMITS: SourceLimits = SourceLimits { max_item_count: 1, max_request_count: 32 };
const ADMISSION_LIMITS: SourceLimits =
    SourceLimits { max_item_count: MAX_ADMISSIONS_PER_REQUEST, max_request_count: 32 };
/// A set is *distant* if it has this many more ids than any base, so most of it must be transferred.
const MIN_DISTANT_ID_COUNT: usize = 2_048;
/// Further distant sets wait, for at most `retry_interval`, so that one of these can be their base.
const MAX_DISTANT_REQUEST_COUNT: usize = 2;

impl IdSets {
    /// Requests what the incomplete sets lack: their ids, and then their admissions.
    pub fn send_requests(
        &mut self,
        admissions: &Admissions,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        if self.entries.values().all(|entry| entry.get_complete().is_some()) {
            return;
        }
        self.select_bases(admissions, context);
        self.request_id_sets(scope, context);
        self.request_admissions(admissions, scope, context);
    }

    /// Returns the reply to `request`, unless the set is unknown or incomplete.
    pub fn compute_difference(&self, request: &DifferenceRequest) -> Option<IdSetDifference> {
        let log = self.log.as_slice();
        let Some(ids) = self.get_complete(&request.content_hash) else {
            return Some(request.compute_difference(log.get(..request.inventory_count? as usize)?));
        };
        let mut difference = request.compute_difference(ids.as_slice());
        // Restoring the order takes a search for each admitted id, which few ids are not worth.
        if difference.ids.len() > MAX_ADMISSIONS_PER_REQUEST {
            difference.ids =
                log.iter().filter(|id| difference.ids.binary_search(id).is_ok()).copied().collect();
        }
        Some(difference)
    }

    pub fn handle_id_set(
        &mut self,
        peer: PublicKey,
        ids: IdSet,
        context: &Context,
    ) -> Result<(), InvalidMessage> {
        let (hash, length) = (self.compute_checked_hash(&ids)?, size_of_val(ids.as_slice()));
        self.id_set_fetcher.handle_reply(peer, &[hash], length, context.clock.get_time());
        if let Some(entry) = self.entries.get_mut(&hash) {
            entry.set_ids(ids);
        }
        Ok(())
    }

    pub fn handle_difference(
        &mut self,
        peer: PublicKey,
        difference: IdSetDifference,
        admissions: &Admissions,
        context: &Context,
    ) -> Result<(), InvalidMessage> {
        let (hash, now) = (difference.content_hash, context.clock.get_time());
        InvalidMessage::check_id_count(difference.ids.len(), self.max_id_count)?;
        if !self.id_set_fetcher.is_awaiting_item(&peer, &hash) {
            return Ok(());
        }
        if let Some(entry) = self.entries.get_mut(&hash)
            && let Some(base) = entry.base.take()
        {
            let ids = difference.apply_to(&base.ids);
            let Some(ids) = ids.filter(|ids| ids.as_slice().len() <= self.max_id_count) else {
                // Fingerprints may have collided, so the next request is for the whole set.
                entry.base = Some(Base::default());
                self.id_set_fetcher.record_failure(peer, &hash);
                return Err(InvalidMessage::MismatchedCertificate("id set"));
            };
            let listed_ids = difference.ids.iter().copied();
            let candidates =
                difference.filter_kept_ids(&base.ids, &base.missing_ids).chain(listed_ids);
            // A faulty peer may list an id twice, which is then requested once.
            entry.missing_ids = candidates.filter(|id| !admissions.contains_key(id)).collect();
            entry.ids = Some(ids);
        }
        let length = size_of_val(&difference.ids[..]) + size_of::<Digest>();
        self.id_set_fetcher.handle_reply(peer, &[hash], length, now);
        Ok(())
    }

    /// Notes that `peer` has replied with `admissions`.
    pub fn handle_admissions(
        &mut self,
        peer: PublicKey,
        admissions: &[CheckedAdmission],
        context: &Context,
    ) {
        self.fetched_count += admissions.iter().map(|each| each.new_members.len()).sum::<usize>();
        let ids = Vec::from_iter(admissions.iter().flat_map(|each| &each.ids).copied());
        let length = ids.len() * HEADER_LENGTH + admissions.len() * self.certificate_length;
        self.admission_fetcher.handle_reply(peer, &ids, length, context.clock.get_time());
    }

    /// Gives each set whose ids are unknown the base that is nearest to it in size: the admitted ids, or
    /// a set whose admissions are being fetched.
    fn select_bases(&mut self, admissions: &Admissions, context: &mut Context) {
        let is_new = |(_, entry): &(&Digest, &Entry)| entry.ids.is_none() && entry.base.is_none();
        let hashes = Vec::from_iter(self.entries.iter().filter(is_new).map(|(hash, _)| *hash));
        if hashes.is_empty() {
            return;
        }
        let incomplete_entries = self.entries.iter().filter(|(_, e)| !e.missing_ids.is_empty());
        let sizes = incomplete_entries
            .flat_map(|(hash, e)| Some((e.ids.as_ref()?.as_slice().len(), Some(*hash))));
        let sizes = Vec::from_iter([(admissions.len(), None)].into_iter().chain(sizes));
        let bases = self.entries.values().flat_map(|entry| &entry.base);
        let mut distant_count = bases.filter(|base| base.is_distant).count();
        for hash in hashes {
            let entry = self.entries.get_mut(&hash).expect("the hash is an entry's");
            let inventory_count = entry.claims.values().find_map(|claim| claim.inventory_count);
            let id_count = inventory_count.map_or(admissions.len(), |count| count as usize);
            let nearest = sizes.iter().min_by_key(|(size, _)| size.abs_diff(id_count));
            let &(base_size, base_hash) = nearest.expect("the admitted ids are a base");
            let is_distant = id_count >= base_size + MIN_DISTANT_ID_COUNT;
            let wait_start = *entry.wait_start.get_or_insert(context.clock.get_time());
            let wait_end = wait_start + context.get_retry_interval().get_duration();
            if is_distant
                && distant_count >= MAX_DISTANT_REQUEST_COUNT
                && !context.clock.is_past(wait_end)
            {
                context.clock.set_timer(Timer::Fetch, wait_end);
                continue;
            }
            distant_count += usize::from(is_distant);
            let own_ids = self.log.get_id_set(admissions);
            let base_entry = base_hash.map(|base_hash| &self.entries[&base_hash]);
            let ids = base_entry.and_then(|entry| entry.ids.as_ref()).unwrap_or(own_ids).clone();
            let missing_ids =
                base_entry.iter().flat_map(|e| e.missing_ids.iter()).copied().collect();
            let base = Base { ids, missing_ids, is_distant };
            self.entries.entry(hash).and_modify(|entry| entry.base = Some(base));
        }
    }

    fn request_id_sets(&mut self, scope: &RoundScope, context: &mut Context) {
        let timing = context
            .get_transfer_timing(context.get_retry_interval(), context.parameters.retry_interval);
        self.id_set_fetcher.advance_time(context.clock.get_time(), timing);
        let requested = self.id_set_fetcher.get_requested();
        let hashes =
            self.group_by_source(|hash, entry| entry.base.is_some() && !requested.contains(hash));
        let sources = Vec::from_iter(hashes.keys().map(|key| (*key, ID_SET_LIMITS)));
        let select_hash = |source, _, requested: &RequestedItems<Digest>| {
            Vec::from_iter(hashes[&source].iter().copied().find(|hash| !requested.contains(hash)))
        };
        let Context { peers, clock, .. } = context;
        for (source, hashes) in
            self.id_set_fetcher.poll_peer_requests(&sources, peers, clock, select_hash)
        {
            let (hash, entry) = (hashes[0], &self.entries[&hashes[0]]);
            let request = match &entry.base {
                Some(base) if context.peers.has_wire_version(&source, 6) => {
                    let mut claims = entry.claims.values().filter(|claim| claim.source == source);
                    let inventory_count = claims.find_map(|claim| claim.inventory_count);
                    RoundMessage::DifferenceRequest(DifferenceRequest::new(
                        hash,
                        inventory_count,
                        &base.ids,
                    ))
                }
                _ => RoundMessage::IdSetRequest(hash),
            };
            scope.send_message(&[source], request, context);
        }
    }

    /// A source is asked only for the ids of the sets that it has claimed, so false ids cost no correct
    /// source its turn.
    fn request_admissions(
        &mut self,
        admissions: &Admissions,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        self.admission_fetcher
            .advance_time(context.clock.get_time(), context.get_pipeline_timing());
        let requested = self.admission_fetcher.get_requested();
        let hashes = self.group_by_source(|_, entry| entry.missing_ids.may_have_items(requested));
        let sources = Vec::from_iter(hashes.keys().map(|key| (*key, ADMISSION_LIMITS)));
        let select_ids = |source, max_count, requested: &RequestedItems<TransactionId>| {
            let mut selections = hashes[&source].iter().flat_map(|hash| {
                let queue = &mut self.entries.get_mut(hash)?.missing_ids;
                Some(queue.select_items(max_count, requested, |id| !admissions.contains_key(id)))
            });
            selections.find(|ids| !ids.is_empty()).unwrap_or_default()
        };
        let Context { peers, clock, .. } = context;
        for (source, ids) in
            self.admission_fetcher.poll_peer_requests(&sources, peers, clock, select_ids)
        {
            scope.send_message(&[source], RoundMessage::AdmissionRequest(ids), context);
        }
    }

    /// Returns, for each source, the hashes of those of its sets that `is_selected` accepts.
    fn group_by_source(
        &self,
        is_selected: impl Fn(&Digest, &Entry) -> bool,
    ) -> BTreeMap<PublicKey, Vec<Digest>> {
        let mut hashes = BTreeMap::<_, Vec<_>>::new();
        for (hash, entry) in self.entries.iter().filter(|(hash, entry)| is_selected(hash, entry)) {
            entry
                .claims
                .values()
                .for_each(|claim| hashes.entry(claim.source).or_default().push(*hash));
        }
        hashes
    }
}
