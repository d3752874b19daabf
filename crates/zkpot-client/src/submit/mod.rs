//! Submission over HTTP. [`crate::admission`] has the rules.

mod driver;
mod report;

use rand::RngExt;
use zkpot_ledger::{Round, Signer, Transaction};

use self::driver::Driver;
pub use self::report::{SubmitError, SubmitOutcome, SubmitReport};
use crate::admission::SubmissionMachine;
use crate::{Client, SubmitOptions, get_time_ms};

impl Client {
    /// Sends `transaction` until it is saved or refused, or `options.timeout` ends. `sender` signs
    /// the attempts, so it holds the key that signed the transaction.
    ///
    /// The outcome covers this call's attempts alone. A program that exits afterwards calls
    /// [`Client::wait_for_deliveries`] first.
    pub async fn submit(
        &self,
        sender: &dyn Signer,
        transaction: &Transaction,
        options: &SubmitOptions,
    ) -> Result<SubmitReport, SubmitError> {
        self.submit_until(sender, transaction, options, |_| false).await
    }

    /// Submits like [`Client::submit`], but abandons the requests in flight as soon as
    /// `should_stop` holds. The outcome is then unknown.
    pub async fn submit_until(
        &self,
        sender: &dyn Signer,
        transaction: &Transaction,
        options: &SubmitOptions,
        should_stop: impl Fn(&SubmissionMachine) -> bool,
    ) -> Result<SubmitReport, SubmitError> {
        let (header, seed) = (transaction.get_header(), rand::rng().random());
        let committee = self.get_chain().get_committee(header.round)?;
        let machine =
            SubmissionMachine::new(transaction.clone(), committee, options, get_time_ms(), seed)?;
        let mut driver = Driver::new(self.clone(), machine, header.compute_id());
        let outcome = match driver.obtain_outcome(sender, should_stop).await {
            SubmitOutcome::Saved(_) if self.check_retired_admission(header).await.is_err() => {
                SubmitOutcome::Unknown { refusal: None }
            }
            SubmitOutcome::Unreachable(error) => SubmitOutcome::Unreachable(self.name_proxy(error)),
            outcome => outcome,
        };
        let (report, delivery) = (driver.build_report(outcome), self.deliveries.subscribe());
        tokio::spawn(async move {
            driver.deliver_certificate().await;
            drop(delivery);
        });
        Ok(report)
    }

    /// Waits until the validators that were slower than the quorum have the certificates of all
    /// saved submissions. That takes at most as long as the receipts did, and spares those
    /// validators forwarding the proofs.
    pub async fn wait_for_deliveries(&self) {
        self.deliveries.closed().await;
    }

    /// Connects in the background to the validators of `round` that `options` allows. A bank calls it
    /// before it proves. A submission then needs two round trips instead of four if it starts within
    /// 2 s of the handshakes, and three within 90 s.
    pub fn open_connections(&self, round: Round, options: &SubmitOptions) {
        let configuration = self.get_configuration(round);
        let validators = (0..).zip(&configuration.validators);
        for (_, validator) in validators.filter(|(index, _)| options.allows_gateway(*index)) {
            let endpoint = self.get_endpoint(validator);
            // The submission reports a validator that cannot be reached.
            tokio::spawn(async move { endpoint.prepare_connection().await.ok() });
        }
    }
}
