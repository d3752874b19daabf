//! Takes a model to a receipt in one call, whatever the kind of the round's benchmark.
//!
//! A program that imports its model again draws a new blinding seed, and so has a new commitment.
//! These operations take the seed of an equal model from the state directory instead, so that a
//! second run neither uses up another submission nor waits for another holdout.

use std::time::Duration;

use zkpot_api::ErrorCode;
use zkpot_client::{TransactionKind, get_time_ms};
use zkpot_ledger::{Commitment, Round};
use zkpot_train::ModelFile;

use crate::{Bank, BankError, OutcomeName, Progress, SendOptions, SendReport};

/// Returns whether two models differ at most in their blinding seeds.
pub fn have_equal_parameters(first: &ModelFile, second: &ModelFile) -> bool {
    let (first, second) = (first.get_private_model(), second.get_private_model());
    first.schema_digest == second.schema_digest && first.model == second.model
}

impl Bank {
    /// Submits the model in the first round that admits it. If the open round is not one, this
    /// registers the model and waits, without a timeout, for a holdout with a later cut-off.
    ///
    /// The report is that of the registration if that was not saved.
    pub async fn register_and_submit(
        &self,
        model_file: &ModelFile,
        options: &SendOptions,
    ) -> Result<SendReport, BankError> {
        self.try_synchronize().await?;
        let model_file = self.reuse_stored_model(model_file)?;
        let (model, mut has_registered) = (model_file.get_private_model(), false);
        loop {
            let round = self.session.get_next_round();
            let commitment = self.compute_commitment(round, model)?;
            if !self.is_admitted(round, commitment).await? {
                let schema_round = self.find_schema_round(round, model)?;
                if self.find_registration(schema_round).await? == Some(commitment) {
                    let last_round = self.find_last_registration_round()?;
                    if last_round.is_some_and(|last_round| self.has_holdout_ahead(last_round)) {
                        self.wait_for_next_round(round).await?;
                        continue;
                    }
                } else if !has_registered && self.has_holdout_ahead(round) {
                    let report = self.send_registration(&model_file, options).await?;
                    if report.outcome != OutcomeName::Saved {
                        return Ok(report);
                    }
                    (self.report_progress)(Progress::Registered { round: report.header.round });
                    has_registered = true;
                    continue;
                }
                // Waiting cannot help. The model may have been registered from another directory.
            }
            self.check_model_size(round, model)?;
            self.store_model(commitment, &model_file)?;
            // A proof that misses its round is repeated for one with perhaps another benchmark.
            match self.submit_model(model, options).await {
                Err(BankError::NoBenchmark(other_round)) if other_round > round => {}
                Ok(report)
                    if report.header.round > round
                        && report.get_error_code() == Some(ErrorCode::UnregisteredCommitment) => {}
                result => return result,
            }
        }
    }

    /// Registers as [`Bank::register_model`] does, but with the commitment of an equal stored model.
    /// If that is already the open round's last registration, this returns its stored receipt.
    pub async fn register_once(
        &self,
        model_file: &ModelFile,
        options: &SendOptions,
    ) -> Result<SendReport, BankError> {
        self.try_synchronize().await?;
        let model_file = self.reuse_stored_model(model_file)?;
        let round = self.session.get_next_round();
        let commitment = self.compute_commitment(round, model_file.get_private_model())?;
        let stored =
            self.session.get_send_log().list_transactions(TransactionKind::Registration, round)?;
        let registrations = stored
            .iter()
            .filter_map(|sent| Some((sent.get_header().body.get_registration()?, sent)));
        match registrations.max_by_key(|(body, _)| body.sequence_number) {
            Some((body, transaction)) if body.commitment == commitment => {
                Ok(options.send_transaction(&self.session, transaction).await?)
            }
            _ => self.send_registration(&model_file, options).await,
        }
    }

    /// Returns whether `round` has a benchmark that admits `commitment`, by the stored registrations.
    async fn is_admitted(&self, round: Round, commitment: Commitment) -> Result<bool, BankError> {
        let cutoff_round = match self.fetch_round_benchmark(round).await {
            Err(BankError::NoBenchmark(_)) => return Ok(false),
            result => result?.scheduled.get_cutoff_round(),
        };
        let Some(cutoff_round) = cutoff_round else { return Ok(true) };
        Ok(self.find_registration(cutoff_round).await? == Some(commitment))
    }

    async fn wait_for_next_round(&self, round: Round) -> Result<(), BankError> {
        (self.report_progress)(Progress::AwaitingHoldout { round });
        let deadline_ms = self.get_client().get_configuration(round).timing.get_deadline_ms(round);
        tokio::time::sleep(Duration::from_millis(deadline_ms.saturating_sub(get_time_ms()))).await;
        self.try_synchronize().await
    }

    /// Returns an equal model that was last registered or submitted, or else `model_file`.
    fn reuse_stored_model(&self, model_file: &ModelFile) -> Result<ModelFile, BankError> {
        self.models.unlock::<ModelFile>()?;
        let (round, send_log) = (self.session.get_next_round(), self.session.get_send_log());
        let mut commitments = Vec::new();
        for kind in [TransactionKind::Registration, TransactionKind::Submission] {
            let Some(last_round) = send_log.list_rounds(kind)?.pop() else { continue };
            commitments.extend(send_log.list_transactions(kind, last_round)?.iter().filter_map(
                |sent| {
                    let header = sent.get_header();
                    let registered = header.body.get_registration().map(|body| body.commitment);
                    registered.or(header.get_submission().map(|body| body.commitment))
                },
            ));
        }
        if commitments.contains(&self.compute_commitment(round, model_file.get_private_model())?) {
            return Ok(model_file.clone());
        }
        // `zkpot submit` stores no copy, so a file may be absent.
        let mut stored =
            commitments.into_iter().filter_map(|commitment| self.load_model(commitment).ok());
        Ok(stored
            .find(|stored| have_equal_parameters(stored, model_file))
            .unwrap_or_else(|| model_file.clone()))
    }
}
