//! The requests of direct admission.

use hyper::Method;
use tokio::time::Instant;
use zkpot_api::paths;
use zkpot_ledger::{ConfigurationHash, DirectRequest, DirectResponse};

use super::{Endpoint, RequestError, SMALL_RESPONSE};
use crate::connection::{Connection, MAX_ANSWER_AGE};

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
            let mut connection = self.obtain_connection().await?;
            let result = connection.send_request(request, SMALL_RESPONSE.max_length).await;
            configuration_hash = connection.get_configuration_hash();
            self.finish_request(connection, &result);
            borsh::from_slice(&result?).map_err(RequestError::from_invalid)
        };
        (exchange.await, configuration_hash)
    }

    /// Opens a connection and completes its handshake, unless there is an idle one.
    pub(crate) async fn prepare_connection(&self) -> Result<(), RequestError> {
        let _guard = self.probe_lock.lock().await;
        let mut connection = self.obtain_connection().await?;
        connection.flush();
        self.pool.release_connection(connection);
        Ok(())
    }

    /// Succeeds once the validator has answered within [`MAX_ANSWER_AGE`] (rule B1). A TLS handshake
    /// is an answer. A TCP handshake is not, because the kernel completes it for a paused process.
    pub(crate) async fn check_reachability(&self) -> Result<(), RequestError> {
        let _guard = self.probe_lock.lock().await;
        if !self.has_answered_recently() {
            self.pool.release_connection(self.obtain_connection().await?);
        }
        if !self.has_answered_recently() {
            self.fetch_bytes(self.build_get(paths::HEALTH, &[]), SMALL_RESPONSE).await?;
        }
        Ok(())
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
        self.lock_answer_time().is_some_and(|time| time.elapsed() < MAX_ANSWER_AGE)
    }
}
