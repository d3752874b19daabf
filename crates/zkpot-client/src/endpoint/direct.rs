//! The requests of direct admission.

use std::time::Duration;

use hyper::Method;
use tokio::time::Instant;
use zkpot_api::paths;
use zkpot_ledger::{ConfigurationHash, DirectRequest, DirectResponse};

use super::{Endpoint, RequestError, SMALL_RESPONSE};
use crate::admission::POLL_INTERVAL;
use crate::connection::MAX_ANSWER_AGE;

impl Endpoint {
    /// Sends `request`, and waits for its answer without a timeout. Also returns the newest
    /// configuration that the validator knows, if it answered.
    pub async fn send_direct_request(
        &self,
        request: &DirectRequest,
    ) -> (Result<DirectResponse, RequestError>, Option<ConfigurationHash>) {
        let mut configuration_hash = None;
        let exchange = async {
            let body = borsh::to_vec(request).expect("a request has a total Borsh encoding");
            let request = self.pool.build_request(Method::POST, paths::DIRECT, body.into())?;
            let mut connection = match self.pool.take_idle_connection() {
                Some(connection) => connection,
                None => self.pool.open_connection().await?,
            };
            let result = connection.send_request(request, SMALL_RESPONSE.max_length).await;
            configuration_hash = connection.get_configuration_hash();
            self.finish_request(connection, &result);
            borsh::from_slice(&result?).map_err(RequestError::from_invalid)
        };
        (exchange.await, configuration_hash)
    }

    /// Sends `GET /health`, unless the validator has answered in the last 500 ms.
    pub async fn check_health(&self) -> Result<(), RequestError> {
        let _guard = self.probe_lock.lock().await;
        if self.has_answered_within(POLL_INTERVAL) { Ok(()) } else { self.fetch_health().await }
    }

    /// Succeeds once the validator has answered within [`MAX_ANSWER_AGE`] (rule B1). A TLS handshake
    /// is an answer. A TCP handshake is not, because the kernel completes it for a paused process.
    pub(crate) async fn check_reachability(&self) -> Result<(), RequestError> {
        // A health check may be in flight, and its connection is about to be free.
        let _guard = self.probe_lock.lock().await;
        if self.has_answered_within(MAX_ANSWER_AGE) {
            return Ok(());
        }
        match self.pool.take_idle_connection() {
            Some(connection) => self.pool.release_connection(connection),
            None if self.pool.is_encrypted() => {
                self.pool.release_connection(self.pool.open_connection().await?);
                *self.lock_answer_time() = Some(Instant::now());
                return Ok(());
            }
            None => {}
        }
        self.fetch_health().await
    }

    async fn fetch_health(&self) -> Result<(), RequestError> {
        self.fetch_bytes(self.build_get(paths::HEALTH, &[]), SMALL_RESPONSE).await.map(drop)
    }

    fn has_answered_within(&self, max_age: Duration) -> bool {
        self.lock_answer_time().is_some_and(|time| time.elapsed() < max_age)
    }
}
