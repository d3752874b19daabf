//! Sends a transaction of any participant, and reports the outcome.

use std::time::Duration;

use zkpot_client::{FailoverPolicy, Session, SessionError, SubmitOptions};
use zkpot_ledger::{Body, Round, Transaction, ValidatorIndex};

use crate::SendReport;

/// Which validators to use, and for how long. The default suits an unattended sender.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SendOptions {
    /// The only validators to use. Empty means all.
    pub gateways: Vec<ValidatorIndex>,
    /// How long to retry. `None` means until the round's deadline.
    pub retry_timeout: Option<Duration>,
}

impl SendOptions {
    /// Stores `transaction` in the state directory, sends it, and stores its receipt.
    pub async fn send_transaction(
        &self,
        session: &Session,
        transaction: &Transaction,
    ) -> Result<SendReport, SessionError> {
        let header = transaction.get_header();
        let options = self.to_submit_options(session, header.round)?;
        let outcome = session.get_send_log().send_transaction(transaction, &options).await?;
        Ok(SendReport::new(session, header.clone(), outcome))
    }

    /// Signs and sends a transaction without a proof in the open round, or in the next one if the
    /// open round closes first.
    pub async fn send_body(
        &self,
        session: &Session,
        body: Body,
    ) -> Result<SendReport, SessionError> {
        let (key, chain) = (session.get_key()?, session.get_client().get_chain());
        let chain_id = chain.get_newest().chain_id;
        let sign_body =
            |round| Transaction::sign(key, chain_id, round, body.clone(), Default::default());
        let round = session.get_next_round();
        let report = self.send_transaction(session, &sign_body(round)).await?;
        if report.is_late() {
            return self.send_transaction(session, &sign_body(round + 1)).await;
        }
        Ok(report)
    }

    pub(crate) fn to_submit_options(
        &self,
        session: &Session,
        round: Round,
    ) -> Result<SubmitOptions, SessionError> {
        let configured_gateway = session.find_preferred_gateway(round)?;
        Ok(SubmitOptions {
            preferred_gateway: self.gateways.first().copied().or(configured_gateway),
            allowed_gateways: self.gateways.clone(),
            policy: FailoverPolicy { retry_timeout: self.retry_timeout, ..Default::default() },
        })
    }
}
