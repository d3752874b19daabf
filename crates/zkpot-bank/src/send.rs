//! Sends a transaction of any participant, and reports the outcome.

use std::time::{Duration, Instant};

use zkpot_api::{ApiError, ErrorCode};
use zkpot_client::{ReadError, RequestError, Session, SessionError, SubmitOptions, get_time_ms};
use zkpot_ledger::{Body, Header, Round, Transaction, get_quorum_size};

use crate::round_choice::compute_synchronization_timeout;
use crate::{Bank, BankError, PhaseDurations, SendReport};

/// How long after `retry_timeout` the last retry's answer is awaited.
const LAST_ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// Even without retries, busy validators get this long for a receipt.
const MIN_TIMEOUT: Duration = Duration::from_secs(5);
const DOWNLOAD_RETRY_DELAY: Duration = Duration::from_millis(500);

/// How long to try. The default suits an unattended sender.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SendOptions {
    /// How long to retry. The call ends a second later, plus the time of slow signatures and repeated
    /// uploads, but may always take 5 s. `None` retries until the round's deadline, and awaits answers
    /// for one more round.
    pub retry_timeout: Option<Duration>,
}

/// Signs a transaction without a proof.
pub fn sign_body(session: &Session, round: Round, body: Body) -> Result<Transaction, SessionError> {
    let (key, chain_id) = (session.get_key()?, session.get_genesis().chain_id);
    let transaction = Transaction::sign(key, chain_id, round, body, Default::default());
    key.check_signature(&transaction.signed_header.signature)?;
    Ok(transaction)
}

impl SendOptions {
    /// Stores `transaction` in the state directory, sends it, and stores its receipt.
    pub async fn send_transaction(
        &self,
        session: &Session,
        transaction: &Transaction,
    ) -> Result<SendReport, SessionError> {
        Ok(self.send_timed_transaction(session, transaction).await?.0)
    }

    /// Like [`SendOptions::send_transaction`], and also returns the phases of its requests.
    pub(crate) async fn send_timed_transaction(
        &self,
        session: &Session,
        transaction: &Transaction,
    ) -> Result<(SendReport, PhaseDurations), SessionError> {
        let (header, mut phases) = (transaction.get_header(), PhaseDurations::default());
        let observe_report = |report: &_| {
            let validator_count =
                session.get_reader().get_configuration(header.round).validators.len();
            phases = PhaseDurations::from_submit_report(report, get_quorum_size(validator_count));
        };
        let (send_log, options) = (session.get_send_log(), self.to_submit_options());
        let outcome =
            send_log.send_observed_transaction(transaction, &options, observe_report).await?;
        Ok((SendReport::new(session, header.clone(), outcome), phases))
    }

    /// Signs and sends a transaction without a proof in the open round, or in the next one if the
    /// open round closes first.
    pub async fn send_body(
        &self,
        session: &Session,
        body: Body,
    ) -> Result<SendReport, SessionError> {
        self.send_or_defer(session, &sign_body(session, session.get_next_round(), body)?).await
    }

    /// Sends `transaction`, which has no proof. If its round closes first, it sends the same body in the
    /// next one.
    pub(crate) async fn send_or_defer(
        &self,
        session: &Session,
        transaction: &Transaction,
    ) -> Result<SendReport, SessionError> {
        let report = self.send_transaction(session, transaction).await?;
        if report.has_missed_deadline(session) {
            let Header { round, body, .. } = report.header;
            return self.send_transaction(session, &sign_body(session, round + 1, body)?).await;
        }
        Ok(report)
    }

    fn to_submit_options(&self) -> SubmitOptions {
        SubmitOptions { retry_timeout: self.retry_timeout, timeout: self.get_timeout() }
    }

    fn get_timeout(&self) -> Option<Duration> {
        self.retry_timeout.map(|timeout| MIN_TIMEOUT.max(timeout + LAST_ANSWER_TIMEOUT))
    }

    /// Gives [`Bank::attempt_synchronization`] as long as a transaction. If the stored configuration lets the
    /// bank send, it also leaves most of the open round for that.
    pub(crate) async fn limit_synchronization(
        &self,
        bank: &Bank,
    ) -> Result<Result<(), ReadError>, BankError> {
        let (mut timeout, round) =
            (self.get_timeout().unwrap_or(Duration::MAX), bank.session.get_next_round());
        if bank.get_id(round).is_ok() {
            timeout = timeout.min(compute_synchronization_timeout(bank.get_reader(), round));
        }
        tokio::time::timeout(timeout, bank.attempt_synchronization()).await.unwrap_or_else(|_| {
            let cause = ApiError::new(ErrorCode::NoQuorum, format!("no answer within {timeout:?}"));
            Ok(Err(ReadError::Failed {
                resource: "a confirmed configuration".into(),
                validator: "the quorum".into(),
                cause: RequestError::Api(cause),
            }))
        })
    }

    /// Runs an operation after [`Self::limit_synchronization`], whose error `create_operation` takes.
    /// It reports the outage instead of an error that an outdated configuration may have caused.
    pub(crate) async fn run_synchronized<T, F: Future<Output = Result<T, BankError>>>(
        &self,
        bank: &Bank,
        create_operation: impl FnOnce(Option<ReadError>) -> F,
    ) -> Result<T, BankError> {
        let synchronization = self.limit_synchronization(bank).await?;
        let round = bank.session.get_next_round();
        let operation = Box::pin(create_operation(synchronization.clone().err()));
        operation.await.map_err(|error| error.apply_synchronization(round, &synchronization))
    }

    /// Gives `read`, which a transaction for `round` needs, as long as the transaction itself.
    pub(crate) async fn limit_read<T>(
        &self,
        round: Round,
        read: impl Future<Output = Result<T, BankError>>,
    ) -> Result<T, BankError> {
        let timeout = self.get_timeout().unwrap_or(Duration::MAX);
        let cause = match tokio::time::timeout(timeout, read).await {
            Ok(Err(BankError::Session(SessionError::Read(
                error @ (ReadError::Failed { .. } | ReadError::Unconfirmed { .. }),
            )))) => error.to_string(),
            Ok(result) => return result,
            Err(_) => format!("no validator supplied them within {timeout:?}"),
        };
        let message =
            format!("nothing was sent, because round {round} depends on earlier records: {cause}");
        Err(BankError::Unavailable { round, code: Some(ErrorCode::NoQuorum), message })
    }

    /// Repeats `prove` for `retry_timeout` while it cannot download the benchmark of `round`.
    pub(crate) async fn retry_download<T, F: Future<Output = Result<T, BankError>>>(
        &self,
        round: Round,
        deadline_ms: u64,
        prove: impl Fn() -> F,
    ) -> Result<T, BankError> {
        let start_time = Instant::now();
        let remaining = Duration::from_millis(deadline_ms.saturating_sub(get_time_ms()));
        loop {
            let (code, error) = match prove().await {
                Err(error @ BankError::BenchmarkAbsent(_)) => {
                    (ErrorCode::BenchmarkUnavailable, error)
                }
                Err(
                    error @ BankError::Session(SessionError::Read(
                        ReadError::Failed { .. } | ReadError::Unconfirmed { .. },
                    )),
                ) => (ErrorCode::NoQuorum, error),
                result => return result,
            };
            if start_time.elapsed() >= self.retry_timeout.unwrap_or(remaining) {
                let message = format!("nothing was sent: {error}");
                return Err(BankError::Unavailable { round, code: Some(code), message });
            }
            tokio::time::sleep(DOWNLOAD_RETRY_DELAY).await;
        }
    }
}
