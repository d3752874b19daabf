//! The replica's steps that skip part of the history (rules R11 and R12).

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use zkpot_ledger::{CertifiedState, Round};

use super::Replica;
use crate::Write;
use crate::storage::compute_ids;

impl Replica {
    /// Seeks a state if this validator is distant, and returns whether it has adopted one.
    pub(super) fn synchronize_state(&mut self) -> bool {
        let scope = &self.rounds.get_next().scope;
        let certified = self.state_fetcher.advance_attempt(&self.ledger, scope, &mut self.context);
        let has_adopted = certified.map(|certified| self.adopt_state(certified)).is_some();
        if mem::take(&mut self.state_fetcher.has_new_validators) {
            self.update_peers();
        }
        has_adopted
    }

    /// Stops the backfill of the rounds up to `pruned_round`, whose proofs the peers no longer log.
    pub(super) fn skip_pruned_rounds(&mut self, pruned_round: Round) {
        // Rule P2 still applies to the last final round, and to a proof that was found invalid.
        let invalid_round =
            self.reporter.get_invalid_admission().map_or(Round::MAX, |(round, _)| round);
        let last_round = self.reporter.stored_round.min(invalid_round).saturating_sub(1);
        let round = self
            .history_fetcher
            .stored_coverage
            .find_contiguous_round(last_round.min(pruned_round));
        if round > self.backfill.get_backfilled_round() {
            self.context.effects.queue_write(Write::SkippedRound(round));
            self.backfill.skip_rounds(round);
        }
    }

    fn adopt_state(&mut self, certified: CertifiedState) {
        let CertifiedState { retired_validators, committee, record, state, .. } = certified;
        let (previous, context) = (mem::replace(&mut self.ledger, state), &mut self.context);
        let (previous_round, round) = (previous.get_round(), self.ledger.get_round());
        tracing::info!(
            previous_round,
            round,
            "adopted a state; fetching the earlier records in the background"
        );
        self.rounds.reopen_rounds(&self.ledger, context);
        self.backfill.discard_active_rounds();

        context.effects.queue_write(Write::State(self.ledger.clone()));
        self.history_fetcher.coverage.add_state(previous_round, &self.ledger);
        let scheduled = self.ledger.get_scheduled_configuration().cloned();
        self.history_fetcher.store_records(vec![(Arc::clone(&record), scheduled)], context);

        // Rule V3: they may be the only validators that hold the earlier rounds.
        let leaving = previous
            .get_configuration()
            .list_retired_validators(previous.get_newest_configuration());
        self.reporter.add_retired_validators(leaving.into_iter().chain(retired_validators));
        self.finish_round(committee, &record, compute_ids(&record.record), &BTreeSet::new());
        self.update_peers();
    }
}
