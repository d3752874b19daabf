//! Keeps the bank's model registered.

use zkpot_ledger::{Commitment, Entry, Outcome, Round};

use super::{StepContext, StepReport};
use crate::agent::{Event, Step};
use crate::next_step::{Goal, NextStep};
use crate::participation::Plan;
use crate::{BankError, SendOptions};

impl StepContext {
    /// Registers the model. If it is for the next schema and none is registered for the current one, as
    /// on a restored chain, the last model for the current one is registered first.
    pub async fn register_model(self, round: Round) -> Result<StepReport, BankError> {
        let schema_digest =
            self.bank.get_reader().get_configuration(round).get_schema_digest(round);
        let mut report = StepReport::complete([]);
        if self.model_file.get_private_model().schema_digest != schema_digest.0
            && self.bank.find_registration(round).await?.is_none_or(|saved| !saved.has_current_key)
            && let Some(model_file) = self.find_schema_model(schema_digest)
        {
            report = Self { model_file, ..self.clone() }.keep_registered(round).await?;
        }
        match self.keep_registered(round).await {
            Ok(StepReport { is_complete, events, .. }) => {
                report.is_complete &= is_complete;
                report.events.extend(events);
            }
            Err(error) => {
                report.is_complete = false;
                report.events.push(Event::from_error(round, Step::Register, &error));
            }
        }
        Ok(report)
    }

    async fn keep_registered(&self, round: Round) -> Result<StepReport, BankError> {
        let Plan { step, inputs, .. } = self.plan_round(Goal::KeepRegistered, round).await?;
        if step != NextStep::Register {
            return Ok(StepReport::complete([]));
        }
        let saved = inputs.registration.and_then(|registration| registration.saved);
        let is_replaced = saved.is_some_and(|(_, commitment)| commitment == inputs.commitment);
        let cause =
            self.refused_cutoff_round.filter(|_| is_replaced).map(|cutoff_round| {
                match self.bank.registration_checks.is_lost(cutoff_round) {
                    true => BankError::LostRegistration(cutoff_round),
                    false => BankError::ReplacedRegistration(cutoff_round),
                }
            });
        // Two processors' agents that overlap must not take turns at replacing the registration.
        if self.bank.shared.is_processor
            && matches!(cause, Some(BankError::ReplacedRegistration(_)))
        {
            if round <= self.refusal_round {
                return Ok(StepReport::complete([]));
            } else if self.is_other_model_in_use(round, inputs.commitment).await? {
                let error = BankError::RegistrationInUse(round - 1);
                return Ok(StepReport::complete([Event::from_error(
                    round,
                    Step::Register,
                    &error,
                )]));
            }
        }
        let configuration = self.bank.get_reader().get_configuration(round);
        let _permit = self.bank.shared.acquire_send_permit(round, &configuration).await;
        // Another agent on the same directory may have read a newer model, and registered it.
        if !self.model_path.is_current() {
            return Ok(StepReport::default());
        }
        let report =
            self.bank.resend_or_register(&self.model_file, &SendOptions::default()).await?;
        let cause = cause.map(|error| Event::from_error(round, Step::Register, &error));
        let mut step_report = StepReport::from_send_report(report, Event::Registration);
        step_report.events.splice(0..0, cause);
        Ok(step_report)
    }

    /// Returns whether the round before `round` has a submission of this bank from another state directory,
    /// with another commitment than `own`. Its sender is then an agent that still runs, and that would replace the registration in turn.
    async fn is_other_model_in_use(
        &self,
        round: Round,
        own: Commitment,
    ) -> Result<bool, BankError> {
        let (reader, bank_id) = (self.bank.get_reader(), self.bank.get_id(round)?);
        let results = reader.wait_for_record(round - 1).await?;
        for Entry { header, outcome } in &results.get_record().record.entries {
            if matches!(outcome, Outcome::Scored { bank, .. } if *bank == bank_id)
                && header.get_submission().is_some_and(|submission| submission.commitment != own)
                && !self.bank.session.get_send_log().may_be_recorded(header)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
