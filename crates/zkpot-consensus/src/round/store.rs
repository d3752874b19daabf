//! The admissions and id sets of one active round, and their exchange with peers (rules C1 and R1).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use zkpot_ledger::{BatchAdmission, BatchCertificate, Digest, Header, PublicKey, TransactionId};

use super::id_sets::{Admissions, IdSets, Purpose};
use crate::backfill::Backfill;
use crate::context::Context;
use crate::invalid_message::InvalidMessage;
use crate::round_scope::RoundScope;
use crate::storage::collect_reply;
use crate::timer::Timer;
use crate::{DifferenceRequest, IdSet, IdSetDifference, InventoryHash, JournalEntry, RoundMessage};

/// An admitted transaction. The members of a batch share their certificate.
#[derive(Debug)]
pub(super) struct StoredAdmission {
    pub header: Header,
    pub certificate: Arc<BatchCertificate>,
}

pub(super) struct RoundStore {
    pub id_sets: IdSets,
    /// The transactions whose writes have been issued.
    pub stored_ids: BTreeSet<TransactionId>,
    /// Those of them that this run of the process has verified.
    pub verified_ids: BTreeSet<TransactionId>,
    /// The transactions whose admission certificates are held. Each is in the journal.
    admissions: Admissions,
    /// Admissions whose transactions are not verified, and which the backfill has yet to hear of.
    new_missing_ids: Vec<TransactionId>,
    /// How many inventories have been due, and when the next one is.
    inventory_schedule: (usize, Duration),
    /// For each peer, the number of ids in the last inventory that it was sent.
    inventory_sizes: BTreeMap<PublicKey, usize>,
}

impl RoundStore {
    pub fn new(scope: &RoundScope, context: &Context) -> Self {
        let limit_count = scope.rules.get_configuration().count_sender_limits();
        let own_index = scope.get_committee().find_index(&context.own_key).unwrap_or_default();
        Self {
            id_sets: IdSets::new(
                limit_count * context.parameters.max_transactions_per_sender,
                context.own_key,
                scope.get_quorum_size(),
            ),
            stored_ids: BTreeSet::new(),
            verified_ids: BTreeSet::new(),
            admissions: Admissions::new(),
            new_missing_ids: Vec::new(),
            inventory_schedule: (own_index.into(), Duration::ZERO),
            inventory_sizes: BTreeMap::new(),
        }
    }

    pub fn get_admissions(&self) -> &Admissions {
        &self.admissions
    }

    pub fn is_admitted(&self, id: &TransactionId) -> bool {
        self.admissions.contains_key(id)
    }

    /// Returns whether the transaction `id` is stored or awaits its verdict.
    pub fn has_transaction(&self, id: &TransactionId, context: &Context) -> bool {
        self.stored_ids.contains(id) || context.verifications.is_pending(id)
    }

    pub fn list_admitted_ids(&self) -> IdSet {
        self.id_sets.log.get_id_set(&self.admissions).clone()
    }

    /// Returns what to send to `peer` instead of the admitted ids, if anything (rule R14).
    pub fn find_inventory_hash(
        &self,
        peer: &PublicKey,
        context: &Context,
    ) -> Option<InventoryHash> {
        let has_differences = context.peers.has_wire_version(peer, 6);
        has_differences.then(|| self.id_sets.log.find_inventory_hash(&self.admissions))?
    }

    pub fn count_buffered_items(&self) -> usize {
        self.admissions.len() + self.id_sets.count_buffered_items()
    }

    /// Keeps an admission that is in the journal, or whose write has been issued.
    pub fn insert_admission(
        &mut self,
        id: TransactionId,
        admission: StoredAdmission,
        scope: &RoundScope,
    ) {
        if !self.verified_ids.contains(&id) {
            self.new_missing_ids.push(id);
        }
        if self.admissions.insert(id, admission).is_none() {
            self.id_sets.log.push_id(id);
        }
        scope.checker.mark_admitted(id);
    }

    /// Keeps `ids`, all of which are admitted, in memory and in the journal. Returns their hash.
    pub fn store_id_set(
        &mut self,
        ids: IdSet,
        scope: &RoundScope,
        context: &mut Context,
    ) -> Digest {
        let (hash, is_new) = self.id_sets.pin_id_set(ids.clone());
        if is_new {
            scope.write_journal(JournalEntry::IdSet(ids), context);
        }
        hash
    }

    pub fn handle_inventory(&mut self, peer: PublicKey, ids: IdSet) -> Result<(), InvalidMessage> {
        self.id_sets.claim_id_sets((peer, Purpose::Inventory), peer, [ids], None).map(drop)
    }

    pub fn handle_inventory_hash(
        &mut self,
        peer: PublicKey,
        hash: InventoryHash,
    ) -> Result<(), InvalidMessage> {
        self.id_sets.claim_id_sets((peer, Purpose::Inventory), peer, [], Some(hash)).map(drop)
    }

    pub fn handle_difference(
        &mut self,
        peer: PublicKey,
        difference: IdSetDifference,
        context: &Context,
    ) -> Result<(), InvalidMessage> {
        self.id_sets.handle_difference(peer, difference, &self.admissions, context)
    }

    pub fn serve_difference(
        &self,
        peer: PublicKey,
        request: &DifferenceRequest,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        if context.charge_request(peer)
            && let Some(difference) = self.id_sets.compute_difference(request)
        {
            scope.send_message(&[peer], RoundMessage::Difference(difference), context);
        }
    }

    pub fn serve_id_set(
        &self,
        peer: PublicKey,
        hash: &Digest,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        if let Some(ids) = self.id_sets.get_complete(hash)
            && context.charge_request(peer)
        {
            scope.send_message(&[peer], RoundMessage::IdSet(ids.clone()), context);
        }
    }

    pub fn serve_admissions(
        &self,
        peer: PublicKey,
        ids: &[TransactionId],
        scope: &RoundScope,
        context: &mut Context,
    ) {
        if context.charge_request(peer) {
            let reply = collect_reply(self.group_admissions(ids).into_iter());
            let message = match reply.iter().map(BatchAdmission::to_single).collect() {
                Some(admissions) => RoundMessage::Admissions(admissions),
                None => RoundMessage::BatchAdmissions(reply),
            };
            scope.send_message(&[peer], message, context);
        }
    }

    /// Returns the admissions of `ids` that are held, with each certificate once.
    fn group_admissions(&self, ids: &[TransactionId]) -> Vec<BatchAdmission> {
        let (mut groups, mut seen_ids) = (Vec::<BatchAdmission>::new(), BTreeSet::new());
        let ids = ids.iter().filter(|id| seen_ids.insert(*id));
        for StoredAdmission { header, certificate } in ids.filter_map(|id| self.admissions.get(id))
        {
            match groups.iter_mut().rfind(|group| Arc::ptr_eq(&group.certificate, certificate)) {
                Some(group) => group.headers.push(header.clone()),
                None => groups.push(BatchAdmission {
                    certificate: Arc::clone(certificate),
                    headers: vec![header.clone()],
                }),
            }
        }
        groups
    }

    pub fn send_inventory(&mut self, peer: PublicKey, scope: &RoundScope, context: &mut Context) {
        if !self.admissions.is_empty() && scope.is_in_committee() {
            self.inventory_sizes.insert(peer, self.admissions.len());
            let message = self.find_inventory_hash(&peer, context).map_or_else(
                || RoundMessage::Inventory(self.list_admitted_ids()),
                RoundMessage::InventoryHash,
            );
            scope.send_message(&[peer], message, context);
        }
    }

    /// Sends the inventory to one peer per `request_timeout`, in rotation, unless it has not grown.
    /// A validator that no bank reaches thus verifies the proofs before the deadline (rule R1).
    pub fn rotate_inventory(&mut self, scope: &RoundScope, context: &mut Context) {
        let (count, due_at) = self.inventory_schedule;
        if self.admissions.is_empty() || scope.peers.is_empty() {
            return;
        }
        if !context.clock.is_past(due_at) {
            return context.clock.set_timer(Timer::Resend, due_at);
        }
        self.inventory_schedule =
            (count + 1, context.clock.get_time() + context.parameters.request_timeout);
        let peer = scope.peers[count % scope.peers.len()];
        if scope.is_active(&peer, context)
            && self.inventory_sizes.get(&peer) != Some(&self.admissions.len())
        {
            self.send_inventory(peer, scope, context);
        }
    }

    /// Finds the id sets that have become complete.
    pub fn update_progress(&mut self) {
        self.id_sets.update_progress(&self.admissions);
    }

    /// Requests the id sets and admissions that are missing, and has `backfill` fetch the proofs.
    pub fn request_missing_data(
        &mut self,
        backfill: &mut Backfill,
        scope: &RoundScope,
        context: &mut Context,
    ) {
        self.id_sets.send_requests(&self.admissions, scope, context);
        for id in self.new_missing_ids.drain(..) {
            // The proof usually trails its certificate by no more than the time on its connection.
            let due_at = context.clock.get_time() + context.get_retry_interval().get_duration();
            let sender = &self.admissions[&id].header.sender;
            let bank_id = scope.rules.get_configuration().find_bank_id(sender);
            backfill.add_missing_id(scope.get_round(), id, bank_id, due_at);
        }
    }
}
