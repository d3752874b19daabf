//! Submission over the network. [`zkpot_submission`] has the rules.

mod driver;
mod report;
mod spare_connections;

use rand::RngExt;
use zkpot_ledger::{ChainError, Round, Signer, Transaction, Validator};

use self::driver::Driver;
pub use self::report::SubmitReport;
use crate::{Client, SubmissionMachine, SubmitOptions, SubmitOutcome, get_time_ms};

impl Client {
    /// Sends `transaction` until it is saved or refused, or `options.timeout` ends. `sender` signs
    /// the requests, so it holds the key that signed the transaction.
    ///
    /// The outcome covers this call's requests alone. A program that exits afterwards calls
    /// [`Client::wait_for_deliveries`] first.
    pub async fn submit(
        &self,
        sender: &dyn Signer,
        transaction: &Transaction,
        options: &SubmitOptions,
    ) -> Result<SubmitReport, ChainError> {
        self.submit_until(sender, transaction, options, |_| false).await
    }

    /// Submits like [`Client::submit`], but sends nothing more once `should_stop` holds, as after a crash.
    /// The outcome is then unknown.
    pub async fn submit_until(
        &self,
        sender: &dyn Signer,
        transaction: &Transaction,
        options: &SubmitOptions,
        should_stop: impl Fn(&SubmissionMachine) -> bool,
    ) -> Result<SubmitReport, ChainError> {
        let (header, seed) = (transaction.get_header(), rand::rng().random());
        let committee = self.get_chain().get_committee(header.round)?;
        let machine =
            SubmissionMachine::new(transaction.clone(), committee, options, get_time_ms(), seed);
        let mut driver =
            Driver::new(self.clone(), machine, transaction.proof.len(), options.retry_timeout);
        let Some(outcome) = driver.obtain_outcome(sender, should_stop).await else {
            return Ok(driver.build_report(SubmitOutcome::Unknown { refusal: None }));
        };
        let outcome = match outcome {
            SubmitOutcome::Saved(_) if self.check_retired_admission(header).await.is_err() => {
                SubmitOutcome::Unknown { refusal: None }
            }
            SubmitOutcome::Unreachable(error) => SubmitOutcome::Unreachable(self.name_proxy(error)),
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
    /// the last clone of the client is dropped. A bank calls it before it proves, so that its submission
    /// needs two round trips instead of four. Of the reads, only [`Client::synchronize`] uses them.
    pub fn open_connections(&self, round: Round) {
        let configuration = self.get_configuration(round);
        for validator in &configuration.validators {
            self.get_endpoint(validator).open_channel();
        }
        for endpoint in self.list_used_endpoints() {
            let Validator { public_key, api_url, .. } = endpoint.get_validator();
            let mut validators = configuration.validators.iter();
            if !validators.any(|other| other.public_key == *public_key && other.api_url == *api_url)
            {
                endpoint.close_channel();
            }
        }
    }
}
