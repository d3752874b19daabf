//! Proves and submits a model in the open round.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::maybe_done;
use zkpot_api::ErrorCode;
use zkpot_client::{ReadError, TransactionKind};
use zkpot_ledger::{Commitment, Round, Transaction};
use zkpot_model::PrivateModel;
use zkpot_train::ModelFile;

use crate::round_choice::prove_before_deadline;
use crate::{Bank, BankError, OutcomeName, ProgressEvent, SendOptions, SendReport};

/// The most submissions that one call sends.
const MAX_SUBMISSION_COUNT: usize = 3;

impl Bank {
    /// Proves `model` for the open round, or takes its stored submission, and sends it. It proves
    /// again if the round closes first, or turns out to have another configuration.
    pub async fn submit_model(
        &self,
        model: &PrivateModel,
        options: &SendOptions,
    ) -> Result<SendReport, BankError> {
        self.submit_after_outage(model, options, None).await
    }

    /// Equals [`Bank::submit_model`], but does not repeat a synchronization that has just failed with
    /// `outage`.
    pub(crate) async fn submit_after_outage(
        &self,
        model: &PrivateModel,
        options: &SendOptions,
        mut outage: Option<ReadError>,
    ) -> Result<SendReport, BankError> {
        let (mut first_round, mut remaining_count) = (1, MAX_SUBMISSION_COUNT);
        loop {
            let preparation = self.prepare_submission(first_round, model, options, outage.take());
            let transaction = match preparation.await {
                Ok(transaction) => transaction,
                Err(error) => return self.resend_after_error(error, model, options).await,
            };
            let round = transaction.get_header().round;
            let get_configuration_hash = || self.get_reader().get_configuration(round).get_hash();
            let configuration_hash = get_configuration_hash();
            let report = options.send_transaction(&self.session, &transaction).await?;
            remaining_count -= 1;
            if remaining_count == 0 || report.outcome != OutcomeName::Refused {
                return Ok(report);
            }
            if report.has_missed_deadline(&self.session) {
                // A round can close at the validators before it does by the local clock.
                (self.report_progress)(ProgressEvent::SubmissionTooLate { round });
                first_round = round + 1;
            } else if get_configuration_hash() == configuration_hash {
                return Ok(report);
            }
        }
    }

    /// Like [`Bank::submit_model`], but if the holdout admits a stored model that differs only in its
    /// seed, it submits that one. [`Bank::reuse_stored_model`] may have registered it for `model`.
    pub async fn submit_model_or_copy(
        &self,
        model: &PrivateModel,
        options: &SendOptions,
    ) -> Result<SendReport, BankError> {
        let result = self.submit_model(model, options).await;
        let round = match &result {
            Ok(report) if report.outcome != OutcomeName::Saved => report.header.round,
            Err(BankError::Unavailable { round, .. }) => *round,
            _ => return result,
        };
        // An earlier call may have sent the copy, and its outcome is then that of `model`.
        let send_log = self.session.get_send_log();
        for transaction in send_log.list_transactions(TransactionKind::Submission, round)? {
            let header = transaction.get_header();
            if let Some(body) = header.get_submission()
                && send_log.may_be_recorded(header)?
                && self.load_copy(body.commitment, model).is_some()
                && let report = options.send_transaction(&self.session, &transaction).await?
                && report.outcome != OutcomeName::Refused
            {
                return Ok(report);
            }
        }
        let report = result?;
        if report.outcome == OutcomeName::Refused
            && report.get_error_code() == Some(ErrorCode::UnregisteredCommitment)
            && let Ok(bank_id) = self.get_id(round)
            && let Ok(Some(commitment)) =
                self.get_reader().fetch_admitted_commitment(round, bank_id).await
            && let Some(copy) = self.load_copy(commitment, model)
        {
            return self.submit_model(&copy, options).await;
        }
        Ok(report)
    }

    /// Returns the stored model with `commitment`, if it differs from `model` only in its seed.
    fn load_copy(&self, commitment: Commitment, model: &PrivateModel) -> Option<PrivateModel> {
        let copy = self.load_model(commitment).map(ModelFile::into_private_model).ok()?;
        let is_copy = copy.blinding_seed != model.blinding_seed
            && (copy.schema_digest, &copy.model) == (model.schema_digest, &model.model);
        is_copy.then_some(copy)
    }

    /// Returns `error`, unless it is an outage and an earlier submission of `model` to its round may be
    /// recorded. That one is sent again, because its outcome is not `refused`.
    pub(crate) async fn resend_after_error(
        &self,
        error: BankError,
        model: &PrivateModel,
        options: &SendOptions,
    ) -> Result<SendReport, BankError> {
        let BankError::Unavailable { round, .. } = error else { return Err(error) };
        let Ok(commitment) = self.compute_commitment(round, model) else { return Err(error) };
        match self.find_sent_submission(round, commitment)? {
            Some(transaction) => Ok(options.send_transaction(&self.session, &transaction).await?),
            None => Err(error),
        }
    }

    /// Returns a submission of `commitment` to `round` that may be recorded.
    pub(crate) fn find_sent_submission(
        &self,
        round: Round,
        commitment: Commitment,
    ) -> Result<Option<Transaction>, BankError> {
        let send_log = self.session.get_send_log();
        for transaction in send_log.list_transactions(TransactionKind::Submission, round)? {
            let header = transaction.get_header();
            if header.get_submission().is_some_and(|body| body.commitment == commitment)
                && send_log.may_be_recorded(header)?
            {
                return Ok(Some(transaction));
            }
        }
        Ok(None)
    }

    /// Returns the submission for the open round, or for `first_round` if that is later.
    ///
    /// The configuration rarely changes, so it proves under the stored one while it connects, and
    /// starts again if the validators know a newer one.
    async fn prepare_submission(
        &self,
        first_round: Round,
        model: &PrivateModel,
        options: &SendOptions,
        outage: Option<ReadError>,
    ) -> Result<Transaction, BankError> {
        let reader = self.get_reader();
        // This fills the cache before a validator can measure the time.
        let _ = self.compute_commitment(self.session.get_next_round(), model);
        let stored = Arc::clone(reader.get_chain().get_newest());
        let find_id = || self.get_id(first_round.max(self.session.get_next_round())).ok();
        let stored_id = find_id();
        let load_submission = |round: Round| async move {
            let round = round.max(first_round);
            let benchmark = options.limit_read(round, self.fetch_round_benchmark(round)).await?;
            let deadline_ms = reader.get_configuration(round).timing.get_deadline_ms(round);
            let prove = || self.load_submission(round, benchmark, model);
            options.retry_download(round, deadline_ms, prove).await
        };
        let prove = || {
            prove_before_deadline(
                stored.timing,
                0,
                &*self.report_progress,
                &self.phases,
                load_submission,
            )
        };
        let mut proof = pin!(maybe_done(prove()));
        let synchronization = match outage {
            Some(error) => Err(error),
            None => tokio::select! {
                result = options.limit_synchronization(self) => result?,
                result = proof.as_mut().then(|()| pending()) => result,
            },
        };
        let round = first_round.max(self.session.get_next_round());
        self.get_submitter().open_connections(round);
        if reader.get_chain().get_newest().get_hash() != stored.get_hash() || find_id() != stored_id
        {
            proof.set(maybe_done(prove()));
        }
        proof.as_mut().await;
        let result = proof.take_output().expect("the future is complete");
        let transaction =
            result.map_err(|error| error.apply_synchronization(round, &synchronization))?;
        self.deduplicate_submission(transaction)
    }
}
