//! What a sender and a validator exchange when the sender collects the votes and acks itself.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::claims::{Ack, Vote};
use crate::{
    Certificate, ConfigurationHash, Header, InclusionProof, Round, Signed, SignedAttempt, Token,
    Transaction, TransactionId,
};

/// A transaction's header with its admission certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Admission {
    /// The header. It needs no signature, because the voters checked that.
    pub header: Header,
    /// A quorum's votes for one attempt of it.
    pub certificate: Certificate<Vote>,
}

/// What the sender of a request waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Goal {
    /// The validator's own vote. It holds the attempt as a standby, which it forwards only if the
    /// transaction is not admitted soon.
    Vote,
    /// A receipt. The validator forwards the attempt at once, and collects the votes and acks.
    Receipt,
}

/// A sender's request to one validator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "the large variants are the frequent ones")]
pub enum DirectRequest {
    /// Delivers a transaction. Each such request has a new `token`.
    Attempt {
        /// What the response waits for.
        goal: Goal,
        /// The preimage of the boot id in `attempt`.
        token: Token,
        /// The signed result of [`Attempt::new_standby`](crate::Attempt::new_standby).
        attempt: SignedAttempt,
        /// The transaction.
        transaction: Transaction,
    },
    /// Asks about an earlier `Attempt` request. With [`Goal::Vote`] the response is immediate, and
    /// does not repeat the vote.
    Poll {
        /// What the response waits for.
        goal: Goal,
        /// The token of that request.
        token: Token,
        /// The transaction's round.
        round: Round,
        /// The transaction.
        transaction_id: TransactionId,
    },
    /// Delivers an admission, and asks for the validator's ack.
    Admission(Admission),
}

impl DirectRequest {
    /// The longest encoded request, in bytes. The variant and the goal take one byte each.
    pub const MAX_ENCODED_LENGTH: usize =
        2 + size_of::<Token>() + size_of::<SignedAttempt>() + Transaction::MAX_ENCODED_LENGTH;

    /// Returns the round of the transaction.
    pub fn get_round(&self) -> Round {
        match self {
            Self::Attempt { transaction, .. } => transaction.get_header().round,
            Self::Poll { round, .. } => *round,
            Self::Admission(admission) => admission.header.round,
        }
    }

    /// Returns the id of the transaction.
    pub fn get_transaction_id(&self) -> TransactionId {
        match self {
            Self::Attempt { transaction, .. } => transaction.get_header().compute_id(),
            Self::Poll { transaction_id, .. } => *transaction_id,
            Self::Admission(admission) => admission.header.compute_id(),
        }
    }
}

/// One validator's step toward a receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Progress {
    /// It has verified and stored the transaction, and holds the standby.
    Vote {
        /// The configuration that the signature covers.
        configuration_hash: ConfigurationHash,
        /// Its vote for the sender's direct attempt.
        vote: Signed<Vote>,
    },
    /// It still holds the standby.
    Pending,
    /// It holds this admission certificate.
    Admitted(Certificate<Vote>),
    /// It has stored the admission.
    Ack {
        /// The configuration that the signature covers.
        configuration_hash: ConfigurationHash,
        /// Its ack.
        ack: Signed<Ack>,
    },
}

/// A validator's answer to a [`DirectRequest`] that did not fail.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DirectResponse {
    /// The transaction is not known to be saved yet.
    Progress(Progress),
    /// The certificate of its receipt.
    Saved(Certificate<Ack>),
    /// The round's record is final and contains it.
    Included(Box<InclusionProof>),
}
