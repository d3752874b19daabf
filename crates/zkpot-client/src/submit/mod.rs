//! Submission over the network. [`zkpot_submission`] has the rules.

mod batcher;
mod driver;
mod relay;
mod report;
mod upload_plan;

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::RngExt;
use tokio::sync::watch;
use zkpot_ledger::{ACTIVATION_DELAY, ChainError, Header, Round, Signer, Transaction};

use self::batcher::Batcher;
use self::driver::Driver;
use self::relay::should_relay;
pub use self::report::SubmitReport;
use crate::read_error::check_answer;
use crate::{
    LedgerReader, ReadError, RequestError, SubmissionMachine, SubmitOptions, SubmitOutcome,
    get_time_ms,
};

/// Sends transactions on the connections of a [`LedgerReader`]. It has no member's key, so any number of senders
/// can share one. Clones share the batches and the deliveries that are in progress.
#[derive(Clone, Debug)]
pub struct Submitter {
    reader: LedgerReader,
    /// Has one receiver for each submission that still informs validators of its outcome.
    deliveries: watch::Sender<()>,
    batcher: Option<Arc<Batcher>>,
}

impl Submitter {
    /// Creates a submitter that takes the committees and the final records from `reader`.
    pub fn new(reader: LedgerReader) -> Self {
        Self { reader, deliveries: watch::Sender::default(), batcher: None }
    }

    /// Like [`Submitter::new`], for a process that sends the transactions of many banks. Under rules
    /// version 4, concurrent calls of [`Submitter::submit`] share their requests, votes and acks. Each
    /// sender then signs once, to authorize a key that this submitter draws.
    pub fn for_processor(reader: LedgerReader) -> Self {
        reader.get_connections().share_channels();
        let submitter = Self::new(reader.clone());
        Self {
            batcher: Some(Batcher::new(reader, submitter.deliveries.clone()).into()),
            ..submitter
        }
    }

    /// Returns the reader.
    pub fn get_reader(&self) -> &LedgerReader {
        &self.reader
    }

    /// Sends `transaction` until it is saved or refused, or `options.timeout` ends. `sender` signs
    /// the requests, so it holds the key that signed the transaction.
    ///
    /// The outcome covers this call's requests alone. A program that exits afterwards calls
    /// [`Submitter::wait_for_deliveries`] first. Dropping the call leaves its outcome unknown, and affects no
    /// other call.
    pub async fn submit(
        &self,
        sender: &dyn Signer,
        transaction: &Transaction,
        options: &SubmitOptions,
    ) -> Result<SubmitReport, ChainError> {
        let header = transaction.get_header();
        let committee = self.reader.get_chain().get_committee(header.round)?;
        let batcher =
            self.batcher.as_ref().filter(|_| Batcher::is_batchable(transaction, &committee));
        let Some(batcher) = batcher else {
            return self.submit_until(sender, transaction, options, |_| false).await;
        };
        let start_time = Instant::now();
        let report = batcher.submit(sender, transaction, committee, options).await;
        let report = report.unwrap_or_else(|| SubmitReport {
            outcome: SubmitOutcome::Unknown { refusal: None },
            is_settled_by_record: false,
            start_time,
            certificate_time: None,
            end_time: Duration::ZERO,
            repair_count: None,
            requests: Vec::new(),
        });
        Ok(SubmitReport { outcome: self.complete_outcome(header, report.outcome).await, ..report })
    }

    /// Submits like [`Submitter::submit`], but in no batch with others, and sends nothing more once `should_stop`
    /// holds, as after a crash. The outcome is then unknown.
    pub async fn submit_until(
        &self,
        sender: &dyn Signer,
        transaction: &Transaction,
        options: &SubmitOptions,
        should_stop: impl Fn(&SubmissionMachine) -> bool,
    ) -> Result<SubmitReport, ChainError> {
        let (header, seed) = (transaction.get_header(), rand::rng().random());
        let committee = self.reader.get_chain().get_committee(header.round)?;
        // Only a batch can be relayed. Its driver decides again once a handshake has shown the round trip.
        let is_batch =
            should_relay(self.reader.get_connections(), &committee, transaction.proof.len())
                && Batcher::is_batchable(transaction, &committee);
        let create_machine =
            if is_batch { SubmissionMachine::for_lone_batch } else { SubmissionMachine::new };
        let machine = create_machine(transaction.clone(), committee, options, get_time_ms(), seed);
        let mut driver = Driver::new(self.reader.clone(), machine, options);
        let Some((_, report)) = driver.obtain_report(sender, should_stop).await else {
            return Ok(driver.build_report(0, SubmitOutcome::Unknown { refusal: None }));
        };
        let delivery = self.deliveries.subscribe();
        tokio::spawn(async move {
            driver.finish_deliveries().await;
            drop(delivery);
        });
        Ok(SubmitReport { outcome: self.complete_outcome(header, report.outcome).await, ..report })
    }

    /// Adds to the machine's `outcome` what only the reader and the connections know.
    async fn complete_outcome(&self, header: &Header, outcome: SubmitOutcome) -> SubmitOutcome {
        match outcome {
            SubmitOutcome::Saved(_) if self.check_retired_admission(header).await.is_err() => {
                SubmitOutcome::Unknown { refusal: None }
            }
            SubmitOutcome::Unreachable(error) => {
                let configuration = self.reader.get_configuration(self.reader.get_open_round());
                let connections = self.reader.get_connections();
                SubmitOutcome::Unreachable(connections.name_proxy(&configuration.validators, error))
            }
            outcome => outcome,
        }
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
        self.reader.get_connections().open_channels(&self.reader.get_configuration(round));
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
