//! The work after a round's result, which no later round waits for.

use std::sync::atomic::Ordering;

use zkpot_client::TransactionKind;
use zkpot_ledger::{Outcome, Round};

use super::{StepContext, StepReport};
use crate::BankError;
use crate::agent::{Event, Step};

impl StepContext {
    /// Looks for a lost registration, and prunes the state directory if the final `round` `has_submission`.
    /// After a failure, the next round's step tries again.
    pub async fn prune_round(
        self,
        round: Round,
        has_submission: bool,
    ) -> Result<StepReport, BankError> {
        let refused_cutoff_round = self.find_lost_registration(round).await.ok().flatten();
        if !self.bank.shared.is_processor {
            self.bank.get_reader().get_connections().close_idle_connections();
        }
        let result = if has_submission { self.bank.prune_state(round).await } else { Ok(()) };
        let event = result.err().map(|error| Event::from_error(round, Step::Prune, &error));
        Ok(StepReport { refused_cutoff_round, ..StepReport::complete(event) })
    }

    /// Returns the last round up to `final_round` with a saved registration, if its record does not count
    /// that, after a freeze or a restore of the validators. Each round is looked up once.
    async fn find_lost_registration(&self, final_round: Round) -> Result<Option<Round>, BankError> {
        let (reader, send_log) = (self.bank.get_reader(), self.bank.session.get_send_log());
        let first_round = (self.checked_registration_round.load(Ordering::Relaxed) + 1)
            .max(reader.get_chain().get_trusted().activation_round);
        let rounds = send_log.list_rounds(TransactionKind::Registration)?.into_iter().rev();
        for round in rounds.filter(|round| (first_round..=final_round).contains(round)) {
            let (mut has_receipt, mut is_lost) = (false, false);
            for header in send_log.list_headers(TransactionKind::Registration, round)? {
                if send_log.has_receipt_file(&header)? {
                    has_receipt = true;
                    let _permit = self.acquire_result_permit(round).await?;
                    let result = reader.fetch_result(&header).await?;
                    is_lost |= result
                        .is_none_or(|proof| matches!(proof.entry.outcome, Outcome::Frozen { .. }));
                }
            }
            if is_lost {
                self.lost_registration_round.store(round, Ordering::Relaxed);
            }
            if has_receipt {
                self.checked_registration_round.store(round, Ordering::Relaxed);
                return Ok(is_lost.then_some(round));
            }
        }
        Ok(None)
    }
}
