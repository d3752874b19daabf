//! The failure of one request.

use std::fmt::Display;

use zkpot_api::{ApiError, ErrorCode};

const MAX_MESSAGE_LENGTH: usize = 500;

/// Why one request to one validator failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// There was no connection, so the validator did not receive the request.
    #[error("cannot connect: {0}")]
    NotSent(String),
    /// The TLS server does not hold the validator's key, so no request was sent.
    #[error("the server does not hold the validator's key: {0}")]
    WrongKey(String),
    /// The validator may have received the request.
    #[error("no answer: {0}")]
    Unanswered(String),
    /// The validator answered with an error.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// The answer is malformed or not authentic.
    #[error("invalid answer: {0}")]
    InvalidAnswer(String),
}

impl RequestError {
    /// Returns the validator's error code, if it answered with one.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api(error) => Some(error.code),
            _ => None,
        }
    }

    /// Returns the error of an answer that is invalid because of `cause`.
    pub fn from_invalid(cause: impl Display) -> Self {
        Self::InvalidAnswer(sanitize_text(&cause.to_string()))
    }
}

/// Makes a validator's text safe to print in a terminal.
pub fn sanitize_text(text: &str) -> String {
    let characters = text.chars().take(MAX_MESSAGE_LENGTH);
    // These ranges have the line and paragraph separators, and the controls of the text's direction.
    let is_control = |character: char| {
        character.is_control()
            || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    characters.map(|character| if is_control(character) { ' ' } else { character }).collect()
}
