//! Extractors whose rejections are `ApiError`s, and the bounded reading of bodies.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequestParts, Path, Query};
use axum::http::request::Parts;
use borsh::BorshDeserialize;
use futures::StreamExt;
use serde::de::DeserializeOwned;
use zkpot_api::{ApiError, ErrorCode};
use zkpot_transport::budget::{EvictingBudget, Reservation};

use super::client::Client;
use super::reception::ReceptionBuffer;
use super::response::{ApiResult, Failure};

/// The limit on each step of an exchange: a TLS handshake, a short body, a pause within a long one,
/// the wait for a final round's report, and the close.
pub(super) const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// In bytes per second.
const MIN_BODY_RATE: usize = 64 << 10;

impl<S: Sync> FromRequestParts<S> for Client {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        Ok(parts.extensions.get::<Self>().expect("the server adds it to every request").clone())
    }
}

/// The parameters in the path.
pub(super) struct PathParameters<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for PathParameters<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let path = Path::from_request_parts(parts, state).await;
        path.map(|Path(value)| Self(value)).map_err(refuse_malformed)
    }
}

/// The parameters in the query string.
pub(super) struct QueryParameters<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for QueryParameters<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        Query::try_from_uri(&parts.uri).map(|Query(value)| Self(value)).map_err(refuse_malformed)
    }
}

pub(super) fn refuse_malformed(cause: impl ToString) -> Failure {
    Failure::new(ErrorCode::MalformedRequest, cause)
}

pub(super) fn refuse_length(max_length: usize) -> ApiError {
    ApiError::new(
        ErrorCode::TooLarge,
        format!("the request exceeds the limit of {max_length} bytes"),
    )
}

/// Decodes a body or a frame, and frees its `bytes`.
pub(super) fn decode_bytes<T: BorshDeserialize>(bytes: Vec<u8>) -> Result<T, ApiError> {
    let refuse = |error| refuse_malformed(format!("the request cannot be decoded: {error}")).0;
    let result = borsh::from_slice(&bytes).map_err(refuse);
    drop(bytes);
    result
}

/// Returns the time in which a client must send or receive a body of `length` bytes.
pub(super) fn get_body_timeout(length: usize) -> Duration {
    STEP_TIMEOUT + Duration::from_secs((length / MIN_BODY_RATE) as u64)
}

/// Reads a body of at most `max_length` bytes, which count against `budget` until the reservation is
/// dropped. A declared length over the limit is refused before any byte is read.
pub(super) async fn read_body(
    body: Body,
    max_length: usize,
    budget: &EvictingBudget,
    client: &Client,
) -> ApiResult<(Vec<u8>, Reservation)> {
    let declared_length = body.size_hint().exact();
    if declared_length.is_some_and(|length| length > max_length as u64) {
        return Err(refuse_length(max_length).into());
    }
    let capacity = declared_length.map_or(max_length, |length| length as usize);
    let mut buffer = ReceptionBuffer::new(capacity, budget, &client.holder);
    let read = async {
        let mut chunks = body.into_data_stream();
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(refuse_malformed)?;
            if chunk.len() > buffer.get_remaining_length() {
                return Err(refuse_length(max_length).into());
            }
            buffer.append_bytes(&chunk);
        }
        Ok(buffer.into_parts())
    };
    let timeout = get_body_timeout(capacity);
    client.socket.limit_client_delay(timeout, read).await.unwrap_or_else(|_| {
        Err(refuse_malformed(format!("the body did not arrive within {} s", timeout.as_secs())))
    })
}
