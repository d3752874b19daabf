//! The replica's steps that extend the ledger by one record, and follow its validators.

use std::collections::BTreeSet;
use std::sync::Arc;

use zkpot_ledger::{
    Committee, FinalHeader, FinalRecord, LedgerState, PublicKey, Round, TransactionId,
};

use super::Replica;
use crate::effects::LocalEvent;
use crate::fork_search::HeaderComparison;
use crate::invalid_message::InvalidMessage;
use crate::reads::Query;
use crate::storage::{compute_ids, list_transactions};
use crate::{Effect, IdSet, Message, Write};

impl Replica {
    /// Applies the records that extend the ledger, checking each one (rule R2).
    pub(super) fn handle_records(
        &mut self,
        peer: PublicKey,
        records: Vec<FinalRecord>,
    ) -> Result<(), InvalidMessage> {
        if let Some(first) = records.first()
            && self.fork_search.get_probed_round(&peer) == Some(first.record.header.round)
        {
            let (header, scheme) =
                (Box::new(first.to_final_header()), self.context.identity.scheme);
            self.start_read(peer, Query::CompareHeader { peer, header, scheme });
            return Ok(());
        }
        for FinalRecord { record, certificate } in records {
            if record.header.round <= self.ledger.get_round() {
                continue;
            }
            if record.header.round == self.ledger.get_round() + 1
                && record.header.configuration_hash != self.ledger.get_configuration().get_hash()
            {
                self.fork_search.start_search(peer, self.reporter.stored_round);
                self.request_probed_record(peer);
                break;
            }
            let checker = &self.rounds.get_next().scope.checker;
            let certificate = checker.check_certificate(certificate)?.into_inner();
            if certificate.claim.record_hash != record.header.compute_hash() {
                return Err(InvalidMessage::MismatchedCertificate("record"));
            }
            if record.header.previous_hash != self.ledger.get_record_hash() {
                // Rule R10: a quorum has continued another history.
                let header = FinalHeader { header: record.header, certificate };
                self.conflicting_header = Some(Arc::new(header));
                break;
            }
            if self.rounds.get_next().scope.wait_for_own_deadline(&mut self.context) {
                break;
            }
            let state = self.ledger.apply_record(&record)?;
            let ids = compute_ids(&record);
            self.apply_record(FinalRecord { record, certificate }, ids, state);
            self.catch_up.record_progress(
                peer,
                self.ledger.get_round(),
                self.context.clock.get_time(),
            );
        }
        Ok(())
    }

    /// Continues the search for a fork (rule R10). A round that cannot be read counts as equal.
    pub(super) fn handle_compared_header(
        &mut self,
        peer: PublicKey,
        round: Round,
        comparison: Option<HeaderComparison>,
    ) {
        self.context.peers.release_read(&peer);
        let is_different = matches!(comparison, Some(HeaderComparison::Unverified));
        if let Some(HeaderComparison::Conflicting(header)) = comparison {
            self.conflicting_header = Some(header);
        }
        if self.fork_search.record_result(peer, round, is_different) {
            self.request_probed_record(peer);
        }
    }

    fn request_probed_record(&mut self, peer: PublicKey) {
        if self.conflicting_header.is_none()
            && let Some(round) = self.fork_search.get_probed_round(&peer)
        {
            self.context.effects.send_message([peer], Message::RecordRequest(round));
        }
    }

    /// Makes `record`, which has `ids` and leads to `state`, the last final one.
    pub(super) fn apply_record(&mut self, record: FinalRecord, ids: IdSet, state: LedgerState) {
        self.record_state(self.context.clock.get_timestamp());
        let get_configuration_hashes = |state: &LedgerState| {
            [state.get_configuration(), state.get_newest_configuration()].map(|c| c.get_hash())
        };
        let is_reconfigured =
            get_configuration_hashes(&state) != get_configuration_hashes(&self.ledger);
        self.ledger = state.clone();
        let (round, context) = (state.get_round(), &mut self.context);
        let mut final_round = self.rounds.open_next_round(&state, context);
        self.rollback_guard.handle_record(&final_round.scope, context);
        let committee = final_round.scope.get_committee().clone();
        let [stored_ids, verified_ids] = final_round.close_round(&ids, context);
        self.closed_round = Some(final_round);
        tracing::debug!(round, entry_count = record.record.entries.len(), "the round is final");

        let discarded_transactions =
            stored_ids.into_iter().filter(|id| !ids.contains(id)).collect();
        let record = Arc::new(record);
        context.effects.queue_write(Write::Record {
            record: Arc::clone(&record),
            state,
            discarded_transactions,
        });
        self.finish_round(committee, &record, ids, &verified_ids);
        if is_reconfigured {
            self.update_peers();
        }
    }

    /// Passes the last final `record`, whose write is queued, to the other parts.
    pub(super) fn finish_round(
        &mut self,
        committee: Committee,
        record: &Arc<FinalRecord>,
        ids: IdSet,
        verified_ids: &BTreeSet<TransactionId>,
    ) {
        let (round, context) = (committee.get_round(), &mut self.context);
        context.effects.notify_when_durable(LocalEvent::RecordStored(round));
        let transactions = list_transactions(&record.record, &ids);
        self.backfill.handle_record(
            round,
            transactions.filter(|(id, _)| !verified_ids.contains(id)).collect(),
        );
        self.backfill.start_jobs(round, context.relays.drain_retained(round), false, context);
        self.requests.handle_record(ids, context.clock.get_time());
        let is_needed = |job_round: Round, id: &TransactionId| {
            job_round > round || self.backfill.is_missing(job_round, id)
        };
        context.verifications.retain_jobs(is_needed, &mut context.effects);
        context.verifications.handle_final_round(round, &mut context.effects);
        let keys = committee.get_configuration().validators.iter().map(|entry| entry.public_key);
        self.rollback_guard.set_last_validators(round, keys.collect());
        self.reporter.require_confirmation(record);
        let next = self.rounds.get_next().scope.get_committee();
        self.reporter.handle_record(committee, next, &mut context.effects);
    }

    pub(super) fn update_peers(&mut self) {
        let newer = self.state_fetcher.list_validators();
        let validators = self.reporter.list_peers(&self.ledger, &newer, &self.context);
        let keys = validators.iter().map(|validator| validator.public_key).collect();
        self.context.peers.set_keys(&keys, self.context.clock.get_time());
        self.context.effects.emit_effect(Effect::SetPeers(validators));
    }
}
