//! The replica's steps that extend the ledger by one record, and follow its validators.

use std::collections::BTreeSet;
use std::sync::Arc;

use zkpot_ledger::{
    Committee, FinalHeader, FinalRecord, LedgerState, PublicKey, Round, TransactionId,
};

use super::Replica;
use crate::context::InvalidMessage;
use crate::effects::LocalEvent;
use crate::storage::{MissingIds, list_transactions};
use crate::{Effect, IdSet, Write};

impl Replica {
    /// Applies the records that extend the ledger, checking each one (rule R2).
    pub(super) fn handle_records(
        &mut self,
        peer: PublicKey,
        records: Vec<FinalRecord>,
    ) -> Result<(), InvalidMessage> {
        for FinalRecord { record, certificate } in records {
            if record.header.round <= self.ledger.get_round() {
                continue;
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
            let state = self.ledger.apply_record(&record)?;
            self.apply_record(FinalRecord { record, certificate }, state);
            self.catch_up.record_progress(peer, self.context.clock.get_time());
        }
        Ok(())
    }

    /// Makes `record`, which leads to `state`, the last final one.
    pub(super) fn apply_record(&mut self, record: FinalRecord, state: LedgerState) {
        let get_configuration_hashes = |state: &LedgerState| {
            [state.get_configuration(), state.get_newest_configuration()].map(|c| c.get_hash())
        };
        let is_reconfigured =
            get_configuration_hashes(&state) != get_configuration_hashes(&self.ledger);
        self.ledger = state.clone();
        let (round, context) = (state.get_round(), &mut self.context);
        let final_round = self.rounds.open_next_round(&state, context);
        let committee = final_round.scope.get_committee().clone();
        let transactions = list_transactions(&record.record);
        let ids: IdSet = transactions.keys().copied().collect();
        let [stored_ids, verified_ids] = final_round.close_round(&ids, context);
        tracing::debug!(round, entry_count = record.record.entries.len(), "the round is final");

        let discarded_transactions =
            stored_ids.into_iter().filter(|id| !ids.contains(id)).collect();
        let record = Arc::new(record);
        context.effects.queue_write(Write::Record {
            record: Arc::clone(&record),
            state,
            discarded_transactions,
        });
        self.finish_round(committee, &record, transactions, &verified_ids);
        if is_reconfigured {
            self.update_peers();
        }
    }

    /// Passes the last final `record`, whose write is queued, to the other parts.
    pub(super) fn finish_round(
        &mut self,
        committee: Committee,
        record: &Arc<FinalRecord>,
        mut transactions: MissingIds,
        verified_ids: &BTreeSet<TransactionId>,
    ) {
        let (round, context) = (committee.get_round(), &mut self.context);
        context.effects.notify_when_durable(LocalEvent::RecordStored(round));
        self.requests
            .handle_record(transactions.keys().copied().collect(), context.clock.get_time());
        transactions.retain(|id, _| !verified_ids.contains(id));
        self.backfill.handle_record(round, transactions);
        let is_needed = |job_round: Round, id: &TransactionId| {
            job_round > round || self.backfill.is_missing(job_round, id)
        };
        context.verifications.retain_jobs(is_needed, &mut context.effects);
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
