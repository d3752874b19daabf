//! The sender's side of admission: rules B1 to B3 of `docs/protocol.md`.
//!
//! A [`SubmissionMachine`] has no I/O and no clock, so [`Client::submit`](crate::Client::submit)
//! and the simulator run the same code. Its times are offsets from its creation.

mod attempts;
mod machine;
mod options;
mod recipient;
mod refusal;
mod schedule;
mod signatures;
#[cfg(test)]
mod tests;

use std::time::Duration;

use zkpot_ledger::{DirectRequest, DirectResponse, Notice, PublicKey};

pub use self::attempts::{Answer, AttemptRecord};
pub use self::machine::SubmissionMachine;
pub use self::options::{Route, SubmitOptions};
pub use self::refusal::is_invalid;
pub use self::schedule::ON_TIME_MARGIN;
pub(crate) use self::schedule::{MAX_REQUEST_INTERVAL, POLL_INTERVAL, REQUEST_TIMEOUT};
use crate::SubmitOutcome;

/// What the driver of a [`SubmissionMachine`] does next.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum Action {
    /// Send a request, and pass its result to [`SubmissionMachine::handle_reply`].
    Send {
        /// The recipient, which has no other request in flight.
        validator: PublicKey,
        /// The request.
        request: Request,
    },
    /// Close the connection of a request that has timed out, and discard its result.
    Cancel {
        /// The request's recipient.
        validator: PublicKey,
    },
    /// Start waiting for the round's final record, for [`SubmissionMachine::handle_record`].
    ReadRecord,
    /// Wait for a result, at most until this time.
    Wait(Duration),
    /// Report the outcome, and continue with [`SubmissionMachine::poll_delivery`].
    Finish(SubmitOutcome),
}

/// A request to one validator.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the frequent one")]
pub enum Request {
    /// Obtain any answer: a TLS handshake or `GET /health`. One precedes each attempt, so that an
    /// unreachable validator holds none, and cannot leave the outcome unknown (rule B1). It carries
    /// the notice, whose arrival time the next attempt on the same connection gets.
    Probe(Notice),
    /// `POST /v1/direct`.
    Direct(DirectRequest),
}

/// The successful result of a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The validator answered a probe.
    Reachable,
    /// The validator's response, not verified yet.
    Direct(DirectResponse),
}
