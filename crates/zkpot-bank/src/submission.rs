//! Proves and submits a model in the open round.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::maybe_done;
use zkpot_ledger::{Round, Transaction};
use zkpot_model::PrivateModel;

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
        let (mut first_round, mut remaining_count) = (1, MAX_SUBMISSION_COUNT);
        loop {
            let transaction = self.prepare_submission(first_round, model).await?;
            let round = transaction.get_header().round;
            let get_configuration_hash = || self.get_client().get_configuration(round).get_hash();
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

    /// Returns the submission for the open round, or for `first_round` if that is later.
    ///
    /// The configuration rarely changes, so it proves under the stored one while it connects, and
    /// starts again if the validators know a newer one.
    async fn prepare_submission(
        &self,
        first_round: Round,
        model: &PrivateModel,
    ) -> Result<Transaction, BankError> {
        let client = self.get_client();
        let stored = Arc::clone(client.get_chain().get_newest());
        let load_submission = |round: Round| async move {
            let round = round.max(first_round);
            self.load_submission(round, self.fetch_round_benchmark(round).await?, model).await
        };
        let prove =
            || prove_before_deadline(stored.timing, 0, &*self.report_progress, load_submission);
        let mut proof = pin!(maybe_done(prove()));
        let synchronization = tokio::select! {
            result = self.session.synchronize() => result,
            result = proof.as_mut().then(|()| pending()) => result,
        };
        let round = first_round.max(self.session.get_next_round());
        client.open_connections(round);
        if client.get_chain().get_newest().get_hash() != stored.get_hash() {
            proof.set(maybe_done(prove()));
        }
        proof.as_mut().await;
        match (proof.take_output().expect("the future is complete"), synchronization) {
            // The stored configuration may precede the bank's admission.
            (Err(BankError::UnknownBank { .. }), Err(error)) => Err(error.into()),
            // After any other failure to synchronize, the submission reports the cause.
            (result, _) => result,
        }
    }
}
