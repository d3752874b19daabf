//! What a sender and a validator exchange on the way to a receipt.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::claims::{Ack, UnverifiedVote, Vote};
use crate::{
    Admission, AdmissionCertificate, Attempt, BatchRequest, BatchResponse, BatchVote,
    ConfigurationHash, InclusionProof, MAX_BATCH_LENGTH, MAX_HEADER_LENGTH, MAX_MEMBER_COUNT,
    MAX_VALIDATOR_COUNT, Nonce, PublicKey, RelayedProofs, Round, Signature, Signed, SignedDigest,
    SignedIntent, Signer, Transaction, TransactionId, VoteSignature,
};

/// Delivers a transaction to one validator, and asks for its vote.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteRequest {
    /// The only validator that accepts the request, so that no other can collect votes with it.
    pub validator: PublicKey,
    /// The nonce of the [`Attempt`].
    pub nonce: Nonce,
    /// The sender's signature on the transaction's id and the fields above.
    pub signature: Signature,
    /// Empty, or f + 1 votes for the attempt, in ascending order of signer (rule A2).
    pub witnesses: Vec<VoteSignature>,
    /// The transaction.
    pub transaction: Transaction,
}

impl VoteRequest {
    /// Returns a request without witnesses. `sender` holds the key that signed `transaction`.
    pub fn sign(
        sender: &dyn Signer,
        transaction: Transaction,
        nonce: Nonce,
        validator: PublicKey,
    ) -> Self {
        let digest = build_attempt(&transaction, nonce).compute_addressed_hash(validator);
        let signature = sender.sign_digest(&digest);
        Self { validator, nonce, signature, witnesses: Vec::new(), transaction }
    }

    /// Returns the attempt that the request is part of.
    pub fn compute_attempt(&self) -> Attempt {
        build_attempt(&self.transaction, self.nonce)
    }

    /// Returns the request's signature with what it must cover.
    pub fn extract_signature(&self) -> SignedDigest {
        let attempt = self.compute_attempt();
        let digest = attempt.compute_addressed_hash(self.validator);
        SignedDigest { digest, key: attempt.sender, signature: self.signature }
    }
}

fn build_attempt(transaction: &Transaction, nonce: Nonce) -> Attempt {
    let header = transaction.get_header();
    Attempt { transaction_id: header.compute_id(), sender: header.sender, nonce }
}

/// A sender's request to one validator. The tags 0 and 1 are reserved.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
#[allow(clippy::large_enum_variant, reason = "the large variants are the frequent ones")]
pub enum DirectRequest {
    /// Delivers an admission, and asks for the validator's ack.
    Admission(Admission) = 2,
    /// Asks for the validator's vote.
    Vote(VoteRequest) = 3,
    /// Renews or withdraws an attempt.
    Intent(SignedIntent) = 4,
    /// Any of those for a batch. It needs rules version 4.
    Batch(BatchRequest) = 5,
}

impl DirectRequest {
    /// No encoded request is longer, in bytes. The constant term covers the fixed fields.
    pub const MAX_ENCODED_LENGTH: usize = 256
        + MAX_MEMBER_COUNT * size_of::<TransactionId>()
        + MAX_VALIDATOR_COUNT * BatchVote::ENCODED_LENGTH
        + RelayedProofs::MAX_OVERHEAD
        + MAX_BATCH_LENGTH;

    /// Returns the round of the transaction.
    pub fn get_round(&self) -> Round {
        match self {
            Self::Vote(request) => request.transaction.get_header().round,
            Self::Admission(admission) => admission.header.round,
            Self::Intent(signed) => signed.round,
            Self::Batch(request) => request.get_round(),
        }
    }

    /// Returns the id of the transaction, or of the batch's first member.
    pub fn get_transaction_id(&self) -> TransactionId {
        match self {
            Self::Vote(request) => request.transaction.get_header().compute_id(),
            Self::Admission(admission) => admission.header.compute_id(),
            Self::Intent(signed) => signed.attempt.transaction_id,
            Self::Batch(request) => request.get_batch().get_member_ids()[0],
        }
    }
}

/// One validator's step toward a receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Progress {
    /// It has verified and stored the transaction.
    Vote {
        /// The configuration that the signature covers.
        configuration_hash: ConfigurationHash,
        /// Its vote.
        vote: Signed<Vote>,
    },
    /// It has noted an intent.
    Pending,
    /// It holds this admission certificate.
    Admitted(AdmissionCertificate),
    /// It has stored the admission.
    Ack {
        /// The configuration that the signature covers.
        configuration_hash: ConfigurationHash,
        /// Its ack.
        ack: Signed<Ack>,
    },
    /// It has stored the transaction, and another response follows once it has verified the proof.
    /// Only a stream carries this.
    UnverifiedVote {
        /// The configuration that the signature covers.
        configuration_hash: ConfigurationHash,
        /// Its vote.
        vote: Signed<UnverifiedVote>,
    },
}

/// A validator's answer to a [`DirectRequest`] that did not fail. The tag 1 is reserved.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[borsh(use_discriminant = true)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum DirectResponse {
    /// The transaction is not known to be saved yet.
    Progress(Progress) = 0,
    /// The round's record is final and contains it.
    Included(Box<InclusionProof>) = 2,
    /// The answer to a [`DirectRequest::Batch`], or to a request for a transaction that a batch's
    /// certificate has admitted.
    Batch(Box<BatchResponse>) = 3,
}

impl DirectResponse {
    /// No frame or body that carries a response is longer, in bytes.
    pub const MAX_ENCODED_LENGTH: usize = 2 * MAX_HEADER_LENGTH;

    /// Returns whether it is its request's last response.
    pub fn is_final(&self) -> bool {
        match self {
            Self::Progress(progress) => !matches!(progress, Progress::UnverifiedVote { .. }),
            Self::Included(_) => true,
            Self::Batch(response) => response.is_final(),
        }
    }
}
