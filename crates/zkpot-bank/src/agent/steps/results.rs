//! Looks the bank's submissions up in a final record.

use std::time::Duration;

use zkpot_client::{TransactionKind, get_time_ms};
use zkpot_ledger::{BankId, Round, Signer};

use super::{StepContext, StepReport};
use crate::agent::{Event, Step};
use crate::explanation::explain_result;
use crate::{BankError, Phase, Status};

impl StepContext {
    /// Reports the bank's results of `round`. `known_id` is the bank's id under an earlier key, if any.
    pub async fn check_inclusion(
        self,
        round: Round,
        known_id: Option<BankId>,
    ) -> Result<StepReport, BankError> {
        self.bank.session.link_round(round).await?;
        let (reader, send_log) = (self.bank.get_reader(), self.bank.session.get_send_log());
        self.confirm_bank_id(round, known_id).await?;
        let (headers, mut events) =
            (send_log.list_headers(TransactionKind::Submission, round)?, Vec::new());
        for header in &headers {
            let mut explanation = explain_result(reader, header).await?;
            if round >= self.start_round {
                let deadline_ms = reader.get_configuration(round).timing.get_deadline_ms(round);
                let duration = Duration::from_millis(get_time_ms().saturating_sub(deadline_ms));
                explanation.phases.add_duration(Phase::Result, duration);
            }
            // The key may be frozen, and then cannot read the members once the next round is final. The
            // result is reported even if this read fails.
            if matches!(explanation.status, Status::Included) && explanation.rank.is_none() {
                let _ = Box::pin(reader.follow_members(round)).await;
            }
            // This also replaces a damaged receipt with an inclusion proof.
            let mut receipt = send_log.find_receipt(header);
            if send_log.is_unanswered(header)? || receipt.is_err() {
                send_log.settle_transaction(header).await?;
                receipt = send_log.find_receipt(header);
            }
            events.push(match (explanation.status, &receipt) {
                (Status::Absent, Ok(None)) => Event::Result(explanation.into_refused()),
                (Status::Absent, _) => Event::BrokenPromise(explanation),
                _ => Event::Result(explanation),
            });
            if let Err(error) = receipt {
                events.push(Event::from_error(round, Step::CheckInclusion, &error.into()));
            }
        }
        Ok(StepReport { has_submission: !headers.is_empty(), ..StepReport::complete(events) })
    }

    /// Learns the id of a key that no known configuration has, if the results of `round` can depend on it.
    /// While that fails, the round stays unchecked.
    async fn confirm_bank_id(
        &self,
        round: Round,
        known_id: Option<BankId>,
    ) -> Result<(), BankError> {
        let session = &self.bank.session;
        if session.find_own_bank_id().is_some() {
            return Ok(());
        }
        let key = session.get_key()?.get_public_key();
        let headers = session.get_send_log().list_headers(TransactionKind::Submission, round)?;
        if known_id.is_none() && headers.iter().all(|header| header.sender == key) {
            return Ok(());
        }
        if !self.bank.shared.is_processor {
            session.synchronize().await?;
        }
        let error = BankError::UnknownBank { key, round: session.get_next_round() };
        session.find_own_bank_id().map(drop).ok_or(error)
    }
}
