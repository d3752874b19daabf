//! A failed look-up, as a sentence for the page.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use zkpot_client::{ReadError, RequestError};

pub struct LookupError(anyhow::Error);

impl<E: Into<anyhow::Error>> From<E> for LookupError {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for LookupError {
    /// The status is 503 for a failed read, which the page retries, and 422 for wrong input.
    fn into_response(self) -> Response {
        let (status, mut message) = match self.0.downcast_ref() {
            Some(ReadError::Failed {
                cause: RequestError::NotSent(_) | RequestError::Unanswered(_),
                ..
            }) => (StatusCode::SERVICE_UNAVAILABLE, "the validators do not answer".to_owned()),
            Some(error) => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()),
            None => (StatusCode::UNPROCESSABLE_ENTITY, format!("{:#}", self.0)),
        };
        if let Some(first_letter) = message.get_mut(..1) {
            first_letter.make_ascii_uppercase();
        }
        (status, message + ".").into_response()
    }
}
