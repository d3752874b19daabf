//! The connections to validators: a channel for submissions, and a pool of HTTP/1.1 connections for
//! everything else. Those follow no redirect, and each is driven by the task that uses it.

mod channel;
mod connector;
mod corked;
mod delivery;
mod path;
mod pings;
mod pool;
mod proxy;
mod socket;
mod transport;
mod uplink;
mod upload;

use std::error::Error;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use http_body_util::{BodyExt, Full};
use hyper::Request;
use hyper::body::{Body, Incoming};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::time::{Instant, timeout};
use zkpot_api::{ApiError, CONFIGURATION_HEADER};
use zkpot_ledger::{ConfigurationHash, MAX_HEADER_LENGTH};
use zkpot_submission::sanitize_text;

pub(crate) use self::channel::{
    Attachment, Channel, Link, MAX_REUSABLE_SILENCE, Message, Repetitions, Usage,
};
pub use self::connector::{ByteStream, Connector, TcpConnector};
pub(crate) use self::path::{Path, PathDelays};
pub(crate) use self::pool::ConnectionPool;
pub(crate) use self::proxy::ProxyConnector;
pub use self::proxy::{ProxyUrl, normalize_host};
pub(crate) use self::transport::post_request;
pub(crate) use self::uplink::Uplink;
pub(crate) use self::upload::UploadProgress;
use crate::RequestError;

/// A firewall or a proxy may silently drop a connection that is idle for 30 s.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(20);
/// A download fails once no byte of it has arrived for this long.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// An error may quote a transaction's header.
const MAX_ERROR_LENGTH: usize = 2 * MAX_HEADER_LENGTH;

type Driver = http1::Connection<TokioIo<Box<dyn ByteStream>>, Full<Bytes>>;

/// One connection, with at most one request in flight. Dropping it closes the socket.
pub(crate) struct Connection {
    sender: http1::SendRequest<Full<Bytes>>,
    driver: Fuse<Box<Driver>>,
    /// When it was opened, or its last response ended.
    idle_start_time: Instant,
    /// The newest configuration that the validator knew at the last response.
    configuration_hash: Option<ConfigurationHash>,
}

impl Connection {
    async fn new(stream: Box<dyn ByteStream>) -> Result<Self, RequestError> {
        let (sender, driver) =
            http1::handshake(TokioIo::new(stream)).await.map_err(describe_interruption)?;
        Ok(Self {
            sender,
            driver: Box::new(driver).fuse(),
            idle_start_time: Instant::now(),
            configuration_hash: None,
        })
    }

    pub(crate) fn get_configuration_hash(&self) -> Option<ConfigurationHash> {
        self.configuration_hash
    }

    async fn wait_until_closed(&mut self) {
        if !self.driver.is_terminated() {
            let _ = (&mut self.driver).await;
        }
    }

    fn is_reusable(&mut self) -> bool {
        self.wait_until_closed().now_or_never().is_none()
            && self.idle_start_time.elapsed() < MAX_IDLE_DURATION
    }

    /// Returns the body of a successful response, if it has at most `max_length` bytes and starts
    /// within any `header_timeout`. The connection can be reused after success and after
    /// [`RequestError::Api`].
    pub(crate) async fn send_request(
        &mut self,
        request: Request<Bytes>,
        max_length: usize,
        header_timeout: Option<Duration>,
    ) -> Result<Vec<u8>, RequestError> {
        self.send_observed_request(request, max_length, header_timeout, &AtomicBool::new(false))
            .await
    }

    /// Like [`Self::send_request`], and sets `has_response` once the response's header has arrived.
    pub(crate) async fn send_observed_request(
        &mut self,
        request: Request<Bytes>,
        max_length: usize,
        header_timeout: Option<Duration>,
        has_response: &AtomicBool,
    ) -> Result<Vec<u8>, RequestError> {
        let Self { sender, driver, configuration_hash, .. } = self;
        // The request is queued before the driver flushes the end of the TLS handshake.
        let response = sender.send_request(request.map(Full::new));
        let mut exchange = std::pin::pin!(async {
            let response = match header_timeout {
                Some(duration) => {
                    timeout(duration, response).await.map_err(|_| describe_stall())?
                }
                None => response.await,
            };
            let (parts, body) = response.map_err(describe_interruption)?.into_parts();
            has_response.store(true, Ordering::Relaxed);
            let hash = parts.headers.get(CONFIGURATION_HEADER);
            *configuration_hash = hash.and_then(|hash| hash.to_str().ok()?.parse().ok());
            let max_length = if parts.status.is_success() { max_length } else { MAX_ERROR_LENGTH };
            Ok::<_, RequestError>((parts.status, read_body(body, max_length).await?))
        });
        let (status, body) = tokio::select! {
            biased;
            // A driver that ends passes its error, or the rest of the response, to `exchange`.
            _ = driver => exchange.await?,
            result = &mut exchange => result?,
        };
        self.idle_start_time = Instant::now();
        if status.is_success() {
            return Ok(body);
        }
        let error: ApiError = serde_json::from_slice(&body)
            .map_err(|_| RequestError::from_invalid(format_args!("HTTP status {status}")))?;
        Err(ApiError { message: sanitize_text(&error.message), ..error }.into())
    }
}

fn describe_interruption(error: impl Error) -> RequestError {
    RequestError::Unanswered(describe_root_cause(&error))
}

async fn read_body(mut body: Incoming, max_length: usize) -> Result<Vec<u8>, RequestError> {
    let check_length = |length: u64| {
        let describe_excess = || format!("the body exceeds the limit of {max_length} bytes");
        (length <= max_length as u64)
            .then_some(())
            .ok_or_else(|| RequestError::InvalidAnswer(describe_excess()))
    };
    check_length(body.size_hint().lower())?;
    let mut bytes = Vec::new();
    let report_stall = |_| describe_stall();
    while let Some(frame) = timeout(STALL_TIMEOUT, body.frame()).await.map_err(report_stall)? {
        let chunk = frame.map_err(describe_interruption)?.into_data().unwrap_or_default();
        check_length((bytes.len() + chunk.len()) as u64)?;
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes)
}

fn describe_root_cause(error: &dyn Error) -> String {
    let causes = std::iter::successors(Some(error), |&cause| cause.source());
    sanitize_text(&causes.last().map(ToString::to_string).unwrap_or_default())
}

/// Returns the error of a response that has exceeded [`STALL_TIMEOUT`].
pub(crate) fn describe_stall() -> RequestError {
    RequestError::Unanswered(format!("timeout of {STALL_TIMEOUT:?} for the response's next byte"))
}
