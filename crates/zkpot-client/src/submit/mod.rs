//! Submission over the network. [`zkpot_submission`] has the rules.

mod driver;
mod report;

use rand::RngExt;
use tokio::sync::watch;
use zkpot_ledger::{ACTIVATION_DELAY, ChainError, Header, Round, Signer, Transaction};

use self::driver::Driver;
pub use self::report::SubmitReport;
use crate::read_error::check_answer;
use crate::{
    LedgerReader, ReadError, RequestError, SubmissionMachine, SubmitOptions, SubmitOutcome,
    get_time_ms,
};

/// Sends transactions on the connections of a [`LedgerReader`]. It has no key, so any number of senders
/// can share one. Clones share the deliveries that are in progress.
#[derive(Clone, Debug)]
pub struct Submitter {
    reader: LedgerReader,
    /// Has one receiver for each submission that still informs validators of its outcome.
    deliveries: watch::Sender<()>,
}

impl Submitter {
    /// Creates a submitter that takes the committees and the final records from `reader`.
    pub fn new(reader: LedgerReader) -> Self {
        Self { reader, deliveries: watch::Sender::default() }
    }

    /// Returns the reader.
    pub fn get_reader(&self) -> &LedgerReader {
        &self.reader
    }

    /// Sends `transaction` until it is saved or refused, or `options.timeout` ends. `sender` signs
    /// the requests, so it holds the key that signed the transaction.
    ///
    /// The outcome covers this call's requests alone. A program that exits afterwards calls
    /// [`Submitter::wait_for_deliveries`] first.
    pub async fn submit(
        &self,
        sender: &dyn Signer,
        transaction: &Transaction,
        options: &SubmitOptions,
    ) -> Result<SubmitReport, ChainError> {
        self.submit_until(sender, transaction, options, |_| false).await
    }

    /// Submits like [`Submitter::submit`], but sends nothing more once `should_stop` holds, as after a crash.
    /// The outcome is then unknown.
    pub async fn submit_until(
        &self,
        sender: &dyn Signer,
        transaction: &Transaction,
        options: &SubmitOptions,
        should_stop: impl Fn(&SubmissionMachine) -> bool,
    ) -> Result<SubmitReport, ChainError> {
        let (header, seed) = (transaction.get_header(), rand::rng().random());
        let committee = self.reader.get_chain().get_committee(header.round)?;
        let machine =
            SubmissionMachine::new(transaction.clone(), committee, options, get_time_ms(), seed);
        let mut driver = Driver::new(
            self.reader.clone(),
            machine,
            transaction.proof.len(),
            options.retry_timeout,
        );
        let Some(outcome) = driver.obtain_outcome(sender, should_stop).await else {
            return Ok(driver.build_report(SubmitOutcome::Unknown { refusal: None }));
        };
        let outcome = match outcome {
            SubmitOutcome::Saved(_) if self.check_retired_admission(header).await.is_err() => {
                SubmitOutcome::Unknown { refusal: None }
            }
            SubmitOutcome::Unreachable(error) => {
                let configuration = self.reader.get_configuration(self.reader.get_open_round());
                let connections = self.reader.get_connections();
                SubmitOutcome::Unreachable(connections.name_proxy(&configuration.validators, error))
            }
            outcome => outcome,
        };
        let (report, delivery) = (driver.build_report(outcome), self.deliveries.subscribe());
        tokio::spawn(async move {
            driver.finish_deliveries().await;
            drop(delivery);
        });
        Ok(report)
    }

    /// Waits until the validators that were slower than the quorum have the certificates of all saved
    /// submissions, and the voters know of those that were given up. That takes at most as long as the
    /// receipts did, or half a second, and spares the round waiting for them.
    pub async fn wait_for_deliveries(&self) {
        self.deliveries.closed().await;
    }

    /// Connects in the background to the validators of `round`, and keeps one connection to each until
    /// the connection set is dropped. A bank calls it before it proves, so that its submission
    /// needs two round trips instead of four. Of the reads, only [`LedgerReader::synchronize`] uses them.
    pub fn open_connections(&self, round: Round) {
        self.reader
            .get_connections()
            .open_channels(&self.reader.get_configuration(round).validators);
    }

    /// Checks a receipt for `header` against the record, if its round is final and so old that the
    /// keys which can sign the receipt may have been retired.
    async fn check_retired_admission(&self, header: &Header) -> Result<(), RequestError> {
        if header.round.saturating_add(ACTIVATION_DELAY) > self.reader.get_open_round() {
            return Ok(());
        }
        match Box::pin(self.reader.fetch_inclusion_proof(header.round, header.compute_id())).await {
            Ok(proof) => check_answer(proof.is_some(), "a receipt that the record contradicts"),
            Err(ReadError::Absent { .. }) if !self.reader.has_retired_quorum(header.round) => {
                Ok(())
            }
            Err(error) => Err(RequestError::Unanswered(error.to_string())),
        }
    }
}
