//! The gateway's second phase: send an admission to every validator, and collect the acks (rules A7
//! and A9).

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use zkpot_ledger::claims::Ack;
use zkpot_ledger::{Certificate, PublicKey, QuorumCollector, Signed, TransactionId, Verified};

use super::AdmissionContext;
use crate::{RequestId, Response, RoundMessage};

#[derive(Debug)]
struct Collection {
    acks: QuorumCollector<Ack>,
    request_ids: Vec<RequestId>,
    timeout_at: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Receipts {
    collections: BTreeMap<TransactionId, Collection>,
    receipts: BTreeMap<TransactionId, Certificate<Ack>>,
}

impl Receipts {
    pub fn get_receipt(&self, id: &TransactionId) -> Option<&Certificate<Ack>> {
        self.receipts.get(id)
    }

    pub fn get_collection_count(&self) -> usize {
        self.collections.len()
    }

    pub fn count_requests(&self, id: &TransactionId) -> usize {
        self.collections.get(id).map_or(0, |collection| collection.request_ids.len())
    }

    pub fn count_buffered_items(&self) -> usize {
        self.collections.len() + self.receipts.len()
    }

    /// Obtains a receipt for the admitted transaction `id`, and answers `request_ids` with it.
    pub fn collect_acks(
        &mut self,
        id: TransactionId,
        request_ids: Vec<RequestId>,
        round: &mut AdmissionContext,
    ) {
        let collection = self.collections.entry(id).or_insert_with(|| {
            let context = &*round.context;
            let timeout_at = context.clock.get_time() + round.scope.get_drain_timeout(context);
            let mut recipients = round.scope.validators.clone();
            recipients.retain(|key| *key == context.own_key || context.peers.is_reachable(key));
            send_admission(&id, &recipients, round);
            Collection { acks: QuorumCollector::default(), request_ids: Vec::new(), timeout_at }
        });
        collection.request_ids.extend(request_ids);
    }

    pub fn handle_ack(&mut self, ack: Verified<Signed<Ack>>, round: &mut AdmissionContext) {
        let id = ack.claim.transaction_id;
        if let Some(collection) = self.collections.get_mut(&id)
            && let Some(receipt) = collection.acks.add_claim(round.scope.get_committee(), ack)
        {
            round.send_response(
                collection.request_ids.drain(..),
                &Response::Saved((*receipt).clone()),
            );
            self.collections.remove(&id);
            self.receipts.insert(id, receipt.into_inner());
        }
    }

    /// Answers `Unknown` for each collection that has timed out, or for which no quorum is left.
    pub fn end_failed_collections(&mut self, round: &mut AdmissionContext) {
        let (scope, context) = (round.scope, &*round.context);
        let has_quorum = scope.check_quorum(context).is_ok();
        let has_failed = |_: &TransactionId, collection: &mut Collection| {
            let may_ack = |key: &PublicKey| {
                scope.has_signed(&collection.acks, key) || context.may_answer(key)
            };
            context.clock.get_time() >= collection.timeout_at
                || !(has_quorum || scope.is_quorum(may_ack))
        };
        let failed = self.collections.extract_if(.., has_failed);
        let request_ids: Vec<_> =
            failed.flat_map(|(_, collection)| collection.request_ids).collect();
        round.send_response(request_ids, &Response::Unknown);
    }

    /// Sends `peer` the admissions that it has not acked.
    pub fn resend_admissions(&self, peer: PublicKey, round: &mut AdmissionContext) {
        for (id, collection) in &self.collections {
            if !round.scope.has_signed(&collection.acks, &peer) {
                send_admission(id, &[peer], round);
            }
        }
    }

    /// Ends every collection, and returns the requests that waited.
    pub fn take_request_ids(&mut self) -> impl Iterator<Item = RequestId> {
        mem::take(&mut self.collections).into_values().flat_map(|collection| collection.request_ids)
    }
}

fn send_admission(id: &TransactionId, recipients: &[PublicKey], round: &mut AdmissionContext) {
    let admission = round.store.get_admissions()[id].clone();
    round.send_message(recipients, RoundMessage::Admission(admission));
}
