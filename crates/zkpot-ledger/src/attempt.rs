//! One try of a sender to get a transaction admitted, and what the sender signs about it.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::byte_array::define_byte_array;
use crate::claims::Vote;
use crate::{
    Digest, Domain, PublicKey, Round, Signature, SignedDigest, Signer, TransactionId, compute_hash,
};

/// How long a vote keeps its round open at the voter, unless the sender renews it (rule S2).
pub const VOTE_TIMEOUT: Duration = Duration::from_secs(5);

/// Part of an attempt's hash, which signatures and stored admissions cover.
const RESERVED_BYTES: [u8; 16] = [0; 16];

define_byte_array! {
    /// A random value that a validator draws at each start.
    BootId[16];
    /// A random value that a sender draws to make its attempts distinct.
    Nonce[16];
    /// A commitment to a transaction, which a sender can transmit ahead of the request.
    /// It differs for each validator, and tells an eavesdropper nothing, because it covers the nonce.
    Notice[32];
}

/// One try to admit a transaction. All validators vote on it, but only to its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    /// The transaction.
    pub transaction_id: TransactionId,
    /// The transaction's sender.
    pub sender: PublicKey,
    /// Distinguishes this attempt from the sender's others.
    pub nonce: Nonce,
}

impl Attempt {
    /// Returns what validators sign when they vote for the attempt.
    pub fn compute_claim(&self) -> Vote {
        let attempt_id = self.compute_addressed_hash(self.sender);
        Vote { transaction_id: self.transaction_id, attempt_id }
    }

    /// Returns the notice that may precede the request to `validator`.
    pub fn compute_notice(&self, validator: PublicKey) -> Notice {
        compute_hash(Domain::Notice, &(self.transaction_id, validator, self.nonce))
    }

    /// Returns the hash that names the attempt for the holder of `key`.
    pub(crate) fn compute_addressed_hash<T: From<[u8; 32]>>(&self, key: PublicKey) -> T {
        compute_hash(Domain::Attempt, &(self.transaction_id, key, RESERVED_BYTES, self.nonce))
    }
}

/// What a sender that has no admission certificate yet tells the validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Intent {
    /// It still collects votes, so they keep the round open for another [`VOTE_TIMEOUT`].
    Renew,
    /// The validator need not keep the round open for it.
    Withdraw,
    /// Like `Withdraw`, and the attempt is owed no receipt, whatever follows. Release 0.5.0 cannot
    /// decode it.
    WithdrawFinally,
}

/// An [`Intent`] with the sender's signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedIntent {
    /// The transaction's round.
    pub round: Round,
    /// The attempt.
    pub attempt: Attempt,
    /// The only validator that accepts the intent, so that no other can replay it.
    pub validator: PublicKey,
    /// What the sender does about the attempt.
    pub intent: Intent,
    /// The sender's signature on the attempt, the validator and the intent.
    pub signature: Signature,
}

impl SignedIntent {
    /// Signs `intent`. `sender` holds the key of `attempt`.
    pub fn sign(
        sender: &dyn Signer,
        round: Round,
        attempt: Attempt,
        validator: PublicKey,
        intent: Intent,
    ) -> Self {
        let signature = sender.sign_digest(&compute_intent_digest(attempt, validator, intent));
        Self { round, attempt, validator, intent, signature }
    }

    /// Returns the signature with what it must cover.
    pub fn extract_signature(&self) -> SignedDigest {
        let digest = compute_intent_digest(self.attempt, self.validator, self.intent);
        SignedDigest { digest, key: self.attempt.sender, signature: self.signature }
    }
}

pub(crate) fn compute_intent_digest(
    attempt: Attempt,
    validator: PublicKey,
    intent: Intent,
) -> Digest {
    compute_hash(Domain::Intent, &(attempt, validator, intent))
}
