//! HTTP/1.1 connections. They follow no redirect, and each is driven by the task that uses it.

mod connector;
mod corked;
mod pool;

use std::error::Error;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use http_body_util::{BodyExt, Full};
use hyper::Request;
use hyper::body::{Body, Incoming};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::time::Instant;
use zkpot_api::ApiError;
use zkpot_ledger::MAX_HEADER_LENGTH;

pub use self::connector::{ByteStream, Connector, TcpConnector};
pub(crate) use self::pool::ConnectionPool;
use crate::RequestError;
use crate::endpoint::sanitize_text;

/// An error may quote a transaction's header.
const MAX_ERROR_LENGTH: usize = 2 * MAX_HEADER_LENGTH;

type Driver = http1::Connection<TokioIo<Box<dyn ByteStream>>, Full<Bytes>>;

/// One connection, with at most one request in flight. Dropping it closes the socket.
pub(crate) struct Connection {
    sender: http1::SendRequest<Full<Bytes>>,
    driver: Fuse<Box<Driver>>,
    /// When the validator last completed a TLS handshake or a response.
    answer_time: Option<Instant>,
}

impl Connection {
    async fn new(stream: Box<dyn ByteStream>, has_answered: bool) -> hyper::Result<Self> {
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
        let answer_time = has_answered.then(Instant::now);
        Ok(Self { sender, driver: Box::new(driver).fuse(), answer_time })
    }

    /// Returns the time since the validator's last answer. A TCP handshake is none, because the
    /// kernel completes it for a paused process.
    pub(crate) fn get_idle_duration(&self) -> Duration {
        self.answer_time.map_or(Duration::MAX, |time| time.elapsed())
    }

    /// Flushes the connection, and returns whether the validator has left it open.
    pub(crate) fn is_open(&mut self) -> bool {
        (&mut self.driver).now_or_never();
        !self.driver.is_terminated()
    }

    /// Returns the body of a successful response, if it has at most `max_length` bytes. The
    /// connection can be reused after success and after [`RequestError::Api`].
    pub(crate) async fn send_request(
        &mut self,
        request: Request<Bytes>,
        max_length: usize,
    ) -> Result<Vec<u8>, RequestError> {
        let Self { sender, driver, answer_time } = self;
        // The request is queued before the driver flushes the end of the TLS handshake.
        let response = sender.send_request(request.map(Full::new));
        let mut exchange = std::pin::pin!(async {
            let (parts, body) = response.await?.into_parts();
            let max_length = if parts.status.is_success() { max_length } else { MAX_ERROR_LENGTH };
            Ok::<_, RequestError>((parts.status, read_body(body, max_length).await?))
        });
        let (status, body) = tokio::select! {
            biased;
            // A driver that ends passes its error, or the rest of the response, to `exchange`.
            _ = driver => exchange.await?,
            result = &mut exchange => result?,
        };
        *answer_time = Some(Instant::now());
        if status.is_success() {
            return Ok(body);
        }
        let error: ApiError = serde_json::from_slice(&body)
            .map_err(|_| RequestError::from_invalid(format_args!("HTTP status {status}")))?;
        Err(ApiError { message: sanitize_text(&error.message), ..error }.into())
    }
}

impl From<hyper::Error> for RequestError {
    fn from(error: hyper::Error) -> Self {
        Self::Unanswered(describe_root_cause(&error))
    }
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
    while let Some(frame) = body.frame().await {
        let chunk = frame?.into_data().unwrap_or_default();
        check_length((bytes.len() + chunk.len()) as u64)?;
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes)
}

fn describe_root_cause(error: &dyn Error) -> String {
    let causes = std::iter::successors(Some(error), |&cause| cause.source());
    sanitize_text(&causes.last().map(ToString::to_string).unwrap_or_default())
}
