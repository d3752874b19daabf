//! What a sender and a validator exchange on the way to a receipt.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::claims::{Ack, UnverifiedVote, Vote};
use crate::rules::{decode_value, reject_encoding};
use crate::{
    Admission, AdmissionCertificate, Attempt, Certificate, ConfigurationHash, InclusionProof,
    MAX_VALIDATOR_COUNT, Nonce, PublicKey, Round, Signature, Signed, SignedDigest, SignedIntent,
    Signer, Token, Transaction, TransactionId, VoteSignature,
};

/// Delivers a transaction to one validator, and asks for its vote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VoteRequest {
    /// The only validator that accepts the request, so that no other can collect votes with it.
    pub validator: PublicKey,
    /// The nonce of the [`Attempt`].
    pub nonce: Nonce,
    /// Selects the encoding of release 0.2, which omits `witnesses`.
    pub token: Option<Token>,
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
        token: Option<Token>,
    ) -> Self {
        let digest =
            build_attempt(&transaction, nonce).compute_addressed_hash(validator, token.as_ref());
        let signature = sender.sign_digest(&digest);
        Self { validator, nonce, token, signature, witnesses: Vec::new(), transaction }
    }

    /// Returns the attempt that the request is part of.
    pub fn compute_attempt(&self) -> Attempt {
        build_attempt(&self.transaction, self.nonce)
    }

    /// Returns the request's signature with what it must cover.
    pub fn extract_signature(&self) -> SignedDigest {
        let attempt = self.compute_attempt();
        let digest = attempt.compute_addressed_hash(self.validator, self.token.as_ref());
        SignedDigest { digest, key: attempt.sender, signature: self.signature }
    }
}

fn build_attempt(transaction: &Transaction, nonce: Nonce) -> Attempt {
    let header = transaction.get_header();
    Attempt { transaction_id: header.compute_id(), sender: header.sender, nonce }
}

/// A sender's request to one validator.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "the large variants are the frequent ones")]
pub enum DirectRequest {
    /// Asks for the validator's vote.
    Vote(VoteRequest),
    /// Delivers an admission, and asks for the validator's ack.
    Admission(Admission),
    /// Renews or withdraws an attempt.
    Intent(SignedIntent),
    /// The question of a client of release 0.2 about an earlier request. The answer is always that the
    /// outcome is unknown, because that client would take any other error for a refusal.
    Poll([u8; 73]),
}

/// The first byte of each encoding. Release 0.2 has the first three.
mod tag {
    pub const VOTE_WITH_TOKEN: u8 = 0;
    pub const POLL: u8 = 1;
    pub const ADMISSION: u8 = 2;
    pub const VOTE: u8 = 3;
    pub const INTENT: u8 = 4;
}

impl DirectRequest {
    /// No encoded request is longer, in bytes. The constant term covers the fixed fields.
    pub const MAX_ENCODED_LENGTH: usize =
        256 + MAX_VALIDATOR_COUNT * size_of::<VoteSignature>() + Transaction::MAX_ENCODED_LENGTH;

    /// Returns the round of the transaction, or 0 for a poll.
    pub fn get_round(&self) -> Round {
        match self {
            Self::Vote(request) => request.transaction.get_header().round,
            Self::Admission(admission) => admission.header.round,
            Self::Intent(signed) => signed.round,
            Self::Poll(_) => 0,
        }
    }

    /// Returns the id of the transaction, or zeros for a poll.
    pub fn get_transaction_id(&self) -> TransactionId {
        match self {
            Self::Vote(request) => request.transaction.get_header().compute_id(),
            Self::Admission(admission) => admission.header.compute_id(),
            Self::Intent(signed) => signed.attempt.transaction_id,
            Self::Poll(_) => TransactionId([0; 32]),
        }
    }
}

impl BorshSerialize for DirectRequest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Vote(
                request
                @ VoteRequest { validator, nonce, token, signature, witnesses, transaction },
            ) => {
                let Some(token) = token else {
                    let fields = (validator, nonce, signature, witnesses, transaction);
                    return borsh::to_writer(writer, &(tag::VOTE, fields));
                };
                let id = request.compute_attempt().transaction_id;
                let attempt = (id, validator, token.compute_hash(), nonce, signature);
                borsh::to_writer(writer, &(tag::VOTE_WITH_TOKEN, 0u8, token, attempt, transaction))
            }
            Self::Admission(admission) => borsh::to_writer(writer, &(tag::ADMISSION, admission)),
            Self::Intent(signed) => borsh::to_writer(writer, &(tag::INTENT, signed)),
            Self::Poll(bytes) => borsh::to_writer(writer, &(tag::POLL, bytes)),
        }
    }
}

impl BorshDeserialize for DirectRequest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match decode_value(reader)? {
            tag::VOTE => {
                let (validator, nonce, signature, witnesses, transaction) = decode_value(reader)?;
                Self::Vote(VoteRequest {
                    validator,
                    nonce,
                    token: None,
                    signature,
                    witnesses,
                    transaction,
                })
            }
            tag::VOTE_WITH_TOKEN => {
                // The signature's check recomputes the transaction's id and the token's hash.
                let (_goal, token, _id): (u8, Token, TransactionId) = decode_value(reader)?;
                let (validator, _token_hash): (PublicKey, [u8; 16]) = decode_value(reader)?;
                let (nonce, signature, transaction) = decode_value(reader)?;
                let (token, witnesses) = (Some(token), Vec::new());
                Self::Vote(VoteRequest {
                    validator,
                    nonce,
                    token,
                    signature,
                    witnesses,
                    transaction,
                })
            }
            tag::ADMISSION => Self::Admission(decode_value(reader)?),
            tag::INTENT => Self::Intent(decode_value(reader)?),
            tag::POLL => Self::Poll(decode_value(reader)?),
            other => return reject_encoding(format!("{other} is not the tag of a request")),
        })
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

/// A validator's answer to a [`DirectRequest`] that did not fail.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DirectResponse {
    /// The transaction is not known to be saved yet.
    Progress(Progress),
    /// The certificate of its receipt. Only a validator of release 0.2 sends this.
    Saved(Certificate<Ack>),
    /// The round's record is final and contains it.
    Included(Box<InclusionProof>),
}
