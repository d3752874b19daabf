//! Responses in the encoding that the client accepts, and failures.

use std::sync::Arc;

use axum::Json;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use borsh::BorshSerialize;
use bytes::Bytes;
use serde::Serialize;
use tokio_util::task::AbortOnDropHandle;
use zkpot_api::{ApiError, BORSH_MEDIA_TYPE, ErrorCode};
use zkpot_transport::budget::{EvictingBudget, Holder, Reservation};

use super::Api;
use super::client::Client;
use super::request::get_body_timeout;

/// A shorter response is covered by the limit on connections.
const MIN_GUARDED_LENGTH: usize = 8 << 10;

pub(super) type ApiResult<T> = Result<T, Failure>;

/// An [`ApiError`] as a response.
#[derive(Debug)]
pub(super) struct Failure(pub ApiError);

impl Failure {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self(ApiError::new(code, message))
    }
}

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.code.get_http_status());
        (status.expect("every code has a valid status"), Json(self.0)).into_response()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Encoding {
    Json,
    Borsh,
}

impl Encoding {
    pub fn encode_value(self, value: &(impl Serialize + BorshSerialize)) -> Vec<u8> {
        match self {
            Self::Json => serde_json::to_vec(value).expect("responses have a total JSON encoding"),
            Self::Borsh => borsh::to_vec(value).expect("responses have a total Borsh encoding"),
        }
    }
}

/// Builds the response to one request.
pub(super) struct Responder {
    pub encoding: Encoding,
    holder: Holder,
    budget: EvictingBudget,
}

impl FromRequestParts<Arc<Api>> for Responder {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api>) -> ApiResult<Self> {
        let accept = parts.headers.get(header::ACCEPT).and_then(|value| value.to_str().ok());
        let accepts_borsh = accept.is_some_and(|types| types.contains(BORSH_MEDIA_TYPE));
        Ok(Self {
            encoding: if accepts_borsh { Encoding::Borsh } else { Encoding::Json },
            holder: Client::from_request_parts(parts, api).await?.holder,
            budget: api.response_bytes.clone(),
        })
    }
}

impl Responder {
    pub fn build_response(&self, value: &(impl Serialize + BorshSerialize)) -> Response {
        self.wrap_bytes(self.encoding, self.encoding.encode_value(value))
    }

    /// Returns a response whose memory counts against the budget until it is written.
    pub fn wrap_bytes(&self, encoding: Encoding, bytes: Vec<u8>) -> Response {
        let is_reserved = bytes.len() >= MIN_GUARDED_LENGTH;
        let reservation =
            is_reserved.then(|| self.budget.acquire_reservation(&self.holder, bytes.len()));
        self.guard_bytes(encoding, bytes.into(), reservation)
    }

    /// Returns a response with bytes that other responses share, which need no reservation.
    pub fn wrap_shared_bytes(&self, bytes: Bytes) -> Response {
        self.guard_bytes(self.encoding, bytes, None)
    }

    /// Closes the connection if the client reads too slowly, so that it cannot pin the memory.
    fn guard_bytes(
        &self,
        encoding: Encoding,
        mut bytes: Bytes,
        reservation: Option<Reservation>,
    ) -> Response {
        if bytes.len() >= MIN_GUARDED_LENGTH {
            let (evicted, timeout) = (self.holder.evicted.clone(), get_body_timeout(bytes.len()));
            let timer = AbortOnDropHandle::new(tokio::spawn(async move {
                tokio::time::sleep(timeout).await;
                evicted.cancel();
            }));
            bytes =
                Bytes::from_owner(GuardedBytes { bytes, _reservation: reservation, _timer: timer });
        }
        let media_type = match encoding {
            Encoding::Json => "application/json",
            Encoding::Borsh => BORSH_MEDIA_TYPE,
        };
        let headers =
            [(header::CONTENT_TYPE, media_type), (header::X_CONTENT_TYPE_OPTIONS, "nosniff")];
        (headers, bytes).into_response()
    }
}

/// A response body that hyper drops once it is written.
struct GuardedBytes {
    bytes: Bytes,
    _reservation: Option<Reservation>,
    _timer: AbortOnDropHandle<()>,
}

impl AsRef<[u8]> for GuardedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
