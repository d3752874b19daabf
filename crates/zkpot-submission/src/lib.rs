//! The sender's side of admission: rules B1 to B5 and B7 of `docs/protocol.md`.
//!
//! A [`SubmissionMachine`] has no I/O and no clock, so the client and the simulator run the same code.
//! Its driver performs each [`Action`], and reports each [`Event`]. All times are offsets from the
//! machine's creation.

mod error;
mod machine;
mod member_counts;
mod recipient;
mod refusal;
mod report;
mod request_log;
mod schedule;
mod signatures;
mod starvation;

use std::time::Duration;

use zkpot_api::ApiError;
use zkpot_ledger::{BatchRequest, DirectRequest, DirectResponse, MemberSet, Notice, PublicKey};

pub use self::error::{RequestError, sanitize_text};
pub use self::machine::SubmissionMachine;
pub use self::refusal::is_invalid;
pub use self::report::{Answer, RequestRecord, SubmitOutcome};
pub use self::schedule::{ON_TIME_MARGIN, REQUEST_TIMEOUT, SubmitOptions};

/// What the driver of a [`SubmissionMachine`] does next. A batch has at most one connection to
/// each validator.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum Action {
    /// Obtain a connection, and report [`Event::Connected`] or [`Event::Closed`]. A lasting connection
    /// is available at once. A new one counts once the validator's process has answered on it.
    Connect {
        /// The other end.
        validator: PublicKey,
        /// The notice of the vote request that follows. A new connection's first message carries it.
        notice: Option<Notice>,
    },
    /// Send a request on the connection, and report each response as [`Event::Response`]. An intent's
    /// response is not reported.
    Send {
        /// The recipient.
        validator: PublicKey,
        /// The request.
        request: DirectRequest,
    },
    /// Close the connection to an address that the validator has left, and report none of its further
    /// events.
    Disconnect {
        /// The other end.
        validator: PublicKey,
    },
    /// Start waiting for the round's final record, to pass these members' entries to
    /// [`SubmissionMachine::handle_record`].
    ReadRecord(MemberSet),
    /// Wait for an event, at most until this time.
    Wait(Duration),
    /// Report the outcome of one member. After the last one, continue with
    /// [`SubmissionMachine::poll_delivery`].
    Finish {
        /// The member's index in the batch.
        member_index: usize,
        /// Its outcome.
        outcome: SubmitOutcome,
    },
}

/// What happened on the connection to one validator.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum Event {
    /// It is ready for requests.
    Connected,
    /// The validator responded to a request. Nothing in the response has been verified.
    Response(RequestKind, Result<DirectResponse, ApiError>),
    /// It could not be opened, has ended, or is dead. The machine abandons no silent connection, so the
    /// driver must detect one that the network has dropped.
    Closed(RequestError),
}

/// The kinds of [`DirectRequest`] whose responses matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    /// [`DirectRequest::Vote`] or [`BatchRequest::Vote`].
    Vote,
    /// [`DirectRequest::Admission`] or [`BatchRequest::Admission`].
    Admission,
}

impl RequestKind {
    /// Returns the kind of `request`, or `None` if its response is not reported.
    pub fn from_request(request: &DirectRequest) -> Option<Self> {
        match request {
            DirectRequest::Vote(_) | DirectRequest::Batch(BatchRequest::Vote(_)) => {
                Some(Self::Vote)
            }
            DirectRequest::Admission(_) | DirectRequest::Batch(BatchRequest::Admission(_)) => {
                Some(Self::Admission)
            }
            DirectRequest::Intent(_) | DirectRequest::Batch(BatchRequest::Intent(_)) => None,
        }
    }
}
