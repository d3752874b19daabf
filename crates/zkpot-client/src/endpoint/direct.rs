//! The requests of direct admission.

use bytes::Bytes;
use hyper::{Method, Request};
use tokio::time::{Instant, timeout_at};
use zkpot_api::{NOTICE_HEADER, paths};
use zkpot_ledger::{ConfigurationHash, DirectRequest, DirectResponse, Notice};

use super::{Endpoint, RequestError, SMALL_RESPONSE};
use crate::admission::MAX_REQUEST_INTERVAL;
use crate::connection::Connection;

impl Endpoint {
    /// Sends `request`, and waits for its answer without a timeout. Also returns the newest
    /// configuration that the validator knows, if it answered.
    pub async fn send_direct_request(
        &self,
        request: &DirectRequest,
    ) -> (Result<DirectResponse, RequestError>, Option<ConfigurationHash>) {
        self.send_after_probe(request, None).await
    }

    /// Like [`Self::send_direct_request`], on `probed_connection` if there is one.
    pub(crate) async fn send_after_probe(
        &self,
        request: &DirectRequest,
        probed_connection: Option<Connection>,
    ) -> (Result<DirectResponse, RequestError>, Option<ConfigurationHash>) {
        let mut configuration_hash = None;
        let exchange = async {
            // A long body arrives only as fast as the validator reads, so its header has the notice.
            let notice = match request {
                DirectRequest::Attempt { attempt, .. } => Some(attempt.attempt.compute_notice()),
                _ => None,
            };
            let body = borsh::to_vec(request).expect("a request has a total Borsh encoding");
            let request =
                self.build_with_notice(Method::POST, paths::DIRECT, body.into(), notice)?;
            let mut connection = match probed_connection {
                Some(connection) => connection,
                None => self.obtain_connection().await?,
            };
            let result = connection.send_request(request, SMALL_RESPONSE.max_length).await;
            configuration_hash = connection.get_configuration_hash();
            self.finish_request(connection, &result);
            borsh::from_slice(&result?).map_err(RequestError::from_invalid)
        };
        (exchange.await, configuration_hash)
    }

    /// Opens a connection and completes its handshake, unless there is an idle one.
    pub(crate) async fn prepare_connection(&self) -> Result<(), RequestError> {
        let _guard = self.preparation_lock.lock().await;
        let mut connection = tokio::select! {
            result = self.obtain_connection() => result?,
            () = self.preparation_abandoned.notified() => return Ok(()),
        };
        connection.flush();
        self.pool.release_connection(connection);
        Ok(())
    }

    /// Returns the connection for the next attempt, once the validator has answered within
    /// [`MAX_REQUEST_INTERVAL`] (rule B1). A TLS handshake is an answer. A TCP handshake is not, because
    /// the kernel completes it for a paused process.
    ///
    /// Whatever it waits for carries `notice`, so the wait has no timeout and makes nothing late.
    pub(crate) async fn probe_connection(
        &self,
        notice: Notice,
        deadline: Instant,
    ) -> Result<Connection, RequestError> {
        // The ClientHello of a preparation has no notice, so it is not awaited near the deadline.
        let end_time = deadline.checked_sub(MAX_REQUEST_INTERVAL).unwrap_or_else(Instant::now);
        if timeout_at(end_time, self.preparation_lock.lock()).await.is_err() {
            self.preparation_abandoned.notify_waiters();
        }
        match self.pool.take_idle_connection() {
            Some(connection) if self.has_answered_recently() => return Ok(connection),
            Some(connection) => match self.check_health(connection, notice).await {
                // The validator may have closed the idle connection while the request was in flight.
                Err(RequestError::Unanswered(_)) => {}
                result => return result,
            },
            None => {}
        }
        let connection = self.pool.connect_with_notice(Some(notice)).await?;
        if self.pool.is_encrypted() {
            return Ok(connection);
        }
        self.check_health(connection, notice).await
    }

    async fn check_health(
        &self,
        mut connection: Connection,
        notice: Notice,
    ) -> Result<Connection, RequestError> {
        let request =
            self.build_with_notice(Method::GET, paths::HEALTH, Bytes::new(), Some(notice));
        connection.send_request(request?, SMALL_RESPONSE.max_length).await.map(|_| connection)
    }

    fn build_with_notice(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
        notice: Option<Notice>,
    ) -> Result<Request<Bytes>, RequestError> {
        let mut request = self.pool.build_request(method, path, body)?;
        if let Some(notice) = notice {
            let value =
                notice.to_string().try_into().expect("hexadecimal digits are a valid value");
            request.headers_mut().insert(NOTICE_HEADER, value);
        }
        Ok(request)
    }

    async fn obtain_connection(&self) -> Result<Connection, RequestError> {
        if let Some(connection) = self.pool.take_idle_connection() {
            return Ok(connection);
        }
        let connection = self.pool.open_connection().await?;
        if self.pool.is_encrypted() {
            *self.lock_answer_time() = Some(Instant::now());
        }
        Ok(connection)
    }

    fn has_answered_recently(&self) -> bool {
        self.lock_answer_time().is_some_and(|time| time.elapsed() < MAX_REQUEST_INTERVAL)
    }
}
