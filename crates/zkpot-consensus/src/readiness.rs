//! Tracks the admitted transactions that a validator lacks when its recovery ends. Until it has stored
//! them, the loss of further disks can lose receipts. This affects only the status.

use zkpot_ledger::{Round, TransactionId};

use crate::backfill::Backfill;
use crate::context::Context;
use crate::effects::LocalEvent;
use crate::round::ActiveRounds;

#[derive(Debug, Default)]
pub(crate) struct Readiness {
    /// Later admissions are not added, so a continuous load cannot prolong the wait.
    awaited_ids: Vec<(Round, TransactionId)>,
    /// How many [`LocalEvent::AwaitedTransactionsStored`] are outstanding.
    pending_event_count: usize,
}

impl Readiness {
    pub fn is_fetching_transactions(&self) -> bool {
        !self.awaited_ids.is_empty() || self.pending_event_count > 0
    }

    /// Awaits the admitted transactions of the active rounds that are not stored.
    pub fn handle_recovery_ended(&mut self, rounds: &ActiveRounds) {
        for round in rounds.iter() {
            let number = round.scope.get_round();
            self.awaited_ids.extend(round.iterate_unstored_ids().map(|id| (number, id)));
        }
    }

    pub fn handle_transactions_stored(&mut self) {
        self.pending_event_count -= 1;
    }

    /// Stops awaiting each transaction that is stored, not recorded, or lost (rule S6).
    /// Before the last final round, the backfilled round shows what is missing.
    pub fn update_progress(
        &mut self,
        rounds: &ActiveRounds,
        backfill: &Backfill,
        context: &mut Context,
    ) {
        if self.awaited_ids.is_empty() {
            return;
        }
        let final_round = rounds.get_next().scope.get_round() - 1;
        let is_awaited = |number: Round, id: &TransactionId| match rounds.get(number) {
            Some(round) => !round.is_stored(id) && !backfill.is_lost(id, &round.scope, context),
            None => number == final_round && backfill.is_missing(number, id),
        };
        while self.awaited_ids.pop_if(|(number, id)| !is_awaited(*number, id)).is_some() {}
        if self.awaited_ids.is_empty() {
            self.pending_event_count += 1;
            context.effects.notify_when_durable(LocalEvent::AwaitedTransactionsStored);
        }
    }
}
