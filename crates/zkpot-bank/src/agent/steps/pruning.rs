//! The work after a round's result, which no later round waits for.

use zkpot_ledger::Round;

use super::{StepContext, StepReport};
use crate::BankError;
use crate::agent::{Event, Step};

impl StepContext {
    /// Looks for a lost or replaced registration, and prunes the state directory if the final `round` `has_submission`.
    /// After a failure, the next round's step tries again.
    pub async fn prune_round(
        self,
        round: Round,
        has_submission: bool,
    ) -> Result<StepReport, BankError> {
        // Without a submission, nothing has waited for the record of `round`.
        let final_round = round - Round::from(!self.bank.get_reader().is_known_final(round));
        let refused_cutoff_round = Box::pin(self.bank.refute_registration(final_round)).await;
        if !self.bank.shared.is_processor {
            self.bank.get_reader().get_connections().close_idle_connections();
        }
        let result = if has_submission { self.bank.prune_state(round).await } else { Ok(()) };
        let event = result.err().map(|error| Event::from_error(round, Step::Prune, &error));
        Ok(StepReport { refused_cutoff_round, ..StepReport::complete(event) })
    }
}
