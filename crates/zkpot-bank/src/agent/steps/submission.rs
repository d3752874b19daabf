//! Proves and submits the model that a round admits.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::time::timeout;
use zkpot_api::ErrorCode;
use zkpot_client::TransactionKind;
use zkpot_ledger::{Round, RoundBenchmark, Signer, Transaction, TransactionId};
use zkpot_model::{ModelShape, PrivateModel};

use super::{InputReceiver, StepContext, StepReport};
use crate::agent::{Event, Step};
use crate::next_step::{AdmittedModel, Goal};
use crate::participation::Plan;
use crate::proving::TimedSubmission;
use crate::{BankError, SendOptions, SendReport};

/// The benchmark and the model of a round's submission.
type Selection = (RoundBenchmark, PrivateModel);

/// A proof, with what it was made from.
struct ProvedSubmission {
    context: StepContext,
    plan: Plan,
    submission: TimedSubmission,
}

impl StepContext {
    /// Proves a forest for `round`, which is the next one, so that the time of the submission does not depend
    /// on the proof's. A hosted network may wait for forests in the queue, so it is proved now too.
    pub async fn prepare_round(
        self,
        round: Round,
        inputs: InputReceiver,
    ) -> Result<StepReport, BankError> {
        // `submit_model` reports any other failure, if it persists once the round is open.
        let selection = Box::pin(self.plan_submission(round));
        let selection = inputs.clone().run_until_obsolete(|open| open > round, selection).await;
        let Some((plan, selection)) = selection.flatten().filter(|(_, (_, model))| {
            self.bank.shared.is_processor
                || matches!(model.model.get_shape(), ModelShape::Forest(_))
        }) else {
            return Ok(StepReport::complete([]));
        };
        let proof = self.bank.prove_ahead(round, selection.0, &selection.1);
        let mut proof = Box::pin(timeout(self.compute_max_duration(round), proof));
        let (context, next_plan, next, inputs) = tokio::select! {
            result = &mut proof => return match result {
                Ok(Err(error @ BankError::ProofAfterDeadline(_))) => Err(error),
                _ => Ok(StepReport::complete([])),
            },
            successor = self.wait_for_successor(round, &selection, inputs) => successor,
        };
        if self.bank.get_reader().get_open_round() < round {
            return Ok(StepReport::complete([]));
        }
        // The round has opened meanwhile, so this step sends the first proof that ends.
        let max_duration = self.compute_max_duration(round);
        let successor = timeout(max_duration, context.prove_selection(next_plan, next, inputs));
        let ProvedSubmission { context, plan, submission } = tokio::select! {
            Ok(Ok(())) = proof => {
                let submission = self.bank.find_or_prove(round, selection.0, &selection.1).await?;
                ProvedSubmission { context: self.clone(), plan, submission }
            }
            Ok(Ok(proved)) = successor => proved,
            else => return Ok(StepReport::complete([])),
        };
        Box::pin(context.release_submission(&plan, submission, &BTreeSet::new())).await
    }

    /// Returns how long the download and the proof for `round` may take. A proof ends at the deadline, but a
    /// download goes on until the next round's step can have joined it. A later step of the clock ends neither.
    fn compute_max_duration(&self, round: Round) -> Duration {
        self.bank.compute_remaining_time(round + 1)
    }

    /// Returns `None` if `round` admits no model, or after any failure.
    async fn plan_submission(&self, round: Round) -> Option<(Plan, Selection)> {
        let plan = self.plan_round(Goal::EnterRound, round).await.ok()?;
        let selection = self.select_model(&plan).ok()??;
        Some((plan, selection))
    }

    /// Waits until a change of the inputs gives `round` another key or another `selection`.
    async fn wait_for_successor(
        &self,
        round: Round,
        selection: &Selection,
        mut inputs: InputReceiver,
    ) -> (Self, Plan, Selection, InputReceiver) {
        loop {
            let context = inputs.receive_context(round).await;
            if context.bank.get_reader().get_open_round() <= round
                && !context.is_removed()
                && let Some((plan, next)) = Box::pin(context.plan_submission(round)).await
                && (next != *selection || !Arc::ptr_eq(&context.bank.session, &self.bank.session))
            {
                return (context, plan, next, inputs);
            }
        }
    }

    /// Proves `selection` for the open `round`. A successor is proved beside it, and the first proof that
    /// ends is the result. So neither a slow model nor its slow successor costs the round.
    fn prove_selection(
        self,
        plan: Plan,
        selection: Selection,
        inputs: InputReceiver,
    ) -> BoxFuture<'static, Result<ProvedSubmission, BankError>> {
        Box::pin(async move {
            let round = plan.inputs.round;
            let prove_successor = async {
                let (context, plan, next, inputs) =
                    self.wait_for_successor(round, &selection, inputs).await;
                context.prove_selection(plan, next, inputs).await
            };
            let submission = tokio::select! {
                result = self.bank.find_or_prove(round, selection.0, &selection.1) => result?,
                Ok(proved) = prove_successor => return Ok(proved),
            };
            Ok(ProvedSubmission { context: self, plan, submission })
        })
    }

    /// Submits the model for `round`, unless its submission is among `reported_ids`.
    pub async fn submit_model(
        self,
        round: Round,
        reported_ids: BTreeSet<TransactionId>,
        inputs: InputReceiver,
    ) -> Result<StepReport, BankError> {
        let is_closed = || self.bank.get_reader().get_open_round() != round;
        if is_closed() {
            return Ok(StepReport::default());
        }
        let plan = Box::pin(self.plan_round(Goal::EnterRound, round));
        let Some(plan) = inputs.clone().run_until_obsolete(|open| open != round, plan).await else {
            return Ok(StepReport::default());
        };
        let plan = plan?;
        // The validators do not tell the registration of a round that has become final meanwhile.
        if plan.inputs.admitted_model == Some(AdmittedModel::Unknown) && is_closed() {
            return Ok(StepReport::default());
        }
        let selection = match self.select_model(&plan) {
            Ok(Some(selection)) => selection,
            Ok(None) => return Ok(self.explain_skipped_round(&plan).await),
            Err(error @ BankError::RegisteredModelMissing { .. }) => {
                return Ok(StepReport::complete([Event::from_error(round, Step::Submit, &error)]));
            }
            Err(error) => return Err(error),
        };
        if !self.bank.shared.is_processor {
            self.bank.get_submitter().open_connections(round);
        }
        let max_duration = self.compute_max_duration(round);
        match timeout(max_duration, self.prove_selection(plan, selection, inputs))
            .await
            .ok()
            .transpose()?
        {
            Some(ProvedSubmission { context, plan, submission }) => {
                context.release_submission(&plan, submission, &reported_ids).await
            }
            None => Ok(StepReport::default()),
        }
    }

    /// Sends the submission of `plan` at its release time, unless it is among `reported_ids`.
    async fn release_submission(
        &self,
        plan: &Plan,
        (transaction, timer): TimedSubmission,
        reported_ids: &BTreeSet<TransactionId>,
    ) -> Result<StepReport, BankError> {
        let (bank, round) = (&self.bank, plan.inputs.round);
        bank.wait_for_release(round, timer).await;
        if self.is_removed() {
            return Ok(StepReport::default());
        }
        let transaction = bank.deduplicate_submission(transaction)?;
        if reported_ids.contains(&transaction.get_header().compute_id()) {
            return Ok(StepReport::complete([]));
        }
        let report = self.send_submission(&transaction).await?;
        let is_unregistered = report.get_error_code() == Some(ErrorCode::UnregisteredCommitment);
        let cutoff_round =
            plan.benchmark.and_then(|benchmark| benchmark.scheduled.get_cutoff_round());
        let mut is_round_ineligible =
            is_unregistered && plan.inputs.admitted_model == Some(AdmittedModel::Unknown);
        if is_round_ineligible && let Some(cutoff_round) = cutoff_round {
            is_round_ineligible = !Box::pin(self.could_register(round, cutoff_round)).await;
        }
        Ok(StepReport {
            is_round_ineligible,
            refused_cutoff_round: cutoff_round.filter(|_| is_unregistered),
            ..StepReport::from_send_report(report, Event::Submission)
        })
    }

    /// Sends `transaction`, and adds the phases of its round to the report.
    async fn send_submission(&self, transaction: &Transaction) -> Result<SendReport, BankError> {
        let (bank, options) = (&self.bank, SendOptions::default());
        let header = transaction.get_header();
        let configuration = bank.get_reader().get_configuration(header.round);
        let _permit = match bank.session.get_send_log().has_receipt_file(header)? {
            true => None,
            false => Some(bank.shared.acquire_send_permit(header.round, &configuration).await),
        };
        let (mut report, phases) =
            options.send_timed_transaction(&bank.session, transaction).await?;
        report.phases = bank.phases.take_round(report.header.round);
        report.phases.merge_durations(phases);
        Ok(report)
    }

    /// Sends the submissions of `round` that an earlier run left without an answer. The validators
    /// that got one in time still admit it after the deadline.
    pub async fn resend_submissions(self, round: Round) -> Result<StepReport, BankError> {
        let session = &self.bank.session;
        let (send_log, key) = (session.get_send_log(), session.get_key()?.get_public_key());
        let mut events = Vec::new();
        for transaction in send_log.list_transactions(TransactionKind::Submission, round)? {
            let header = transaction.get_header();
            if header.sender == key && send_log.is_unanswered(header)? {
                events.push(Event::Submission(self.send_submission(&transaction).await?));
            }
        }
        Ok(StepReport { is_resend: true, events, ..StepReport::default() })
    }

    /// Returns whether the agent ran for the whole `cutoff_round`, and the bank of `round` was a member.
    async fn could_register(&self, round: Round, cutoff_round: Round) -> bool {
        let reader = self.bank.get_reader();
        let Some(id) = self.bank.get_id(round).ok().filter(|_| cutoff_round > self.start_round)
        else {
            return false;
        };
        let configuration = reader.fetch_configuration(cutoff_round).await;
        super::is_member(
            &configuration.unwrap_or_else(|_| reader.get_configuration(cutoff_round)),
            id,
        )
    }

    async fn explain_skipped_round(&self, Plan { inputs, .. }: &Plan) -> StepReport {
        let round = inputs.round;
        let report_error = |error| Event::from_error(round, Step::Submit, &error);
        let event = match inputs.admitted_model {
            Some(AdmittedModel::Unregistered { cutoff_round })
                if Box::pin(self.could_register(round, cutoff_round)).await =>
            {
                return StepReport::complete([report_error(BankError::Unregistered(cutoff_round))]);
            }
            Some(AdmittedModel::Unregistered { cutoff_round }) => {
                Some(Event::AwaitingHoldout { round, cutoff_round })
            }
            // With curators, a round without a benchmark means that no holdout is in force.
            _ => (self.bank.get_reader().get_configuration(round).has_curators())
                .then(|| report_error(BankError::NoBenchmark(round))),
        };
        StepReport { is_round_ineligible: true, ..StepReport::complete(event) }
    }
}
