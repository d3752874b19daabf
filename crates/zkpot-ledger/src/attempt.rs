//! A sender's authorization for one gateway to admit one transaction once.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::byte_array::define_byte_array;
use crate::{
    AttemptId, Digest, Domain, HeaderError, PublicKey, Signature, SignatureScheme, SignedDigest,
    Signer, TransactionId, Verified, compute_hash,
};

define_byte_array! {
    /// A random value that a validator draws at each start.
    BootId[16];
    /// A random value that a sender draws to make its attempts distinct.
    Nonce[16];
    /// A random secret that a sender draws for one request to one validator. Validators never
    /// forward it, so a peer that receives the attempt cannot repeat the request.
    Token[32];
    /// A commitment to a transaction, which a sender can transmit before it may send the attempt.
    /// It differs for each validator, and tells an eavesdropper nothing, because it covers the nonce.
    Notice[32];
}

impl Notice {
    /// Returns the notice that precedes the attempts with these fields.
    pub fn compute(transaction_id: TransactionId, gateway: PublicKey, nonce: Nonce) -> Self {
        compute_hash(Domain::Notice, &(transaction_id, gateway, nonce))
    }
}

impl Token {
    /// Returns the hash that the token's attempt has as its boot id.
    pub fn compute_boot_id(&self) -> BootId {
        let hash: [u8; 32] = compute_hash(Domain::Token, self);
        BootId(std::array::from_fn(|index| hash[index]))
    }
}

/// One try to admit a transaction. A gateway that refused it never completes it later: while it
/// runs it remembers the refusal, and after a restart its boot id differs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    /// The transaction.
    pub transaction_id: TransactionId,
    /// The only validator that receives the votes.
    pub gateway: PublicKey,
    /// The gateway's current boot id, or the hash of a [`Token`].
    pub boot_id: BootId,
    /// Distinguishes this attempt from the sender's others.
    pub nonce: Nonce,
}

/// An attempt with the signature of the transaction's sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedAttempt {
    /// The attempt.
    pub attempt: Attempt,
    /// The signature on its id.
    pub signature: Signature,
}

impl Attempt {
    /// Returns the attempt that `gateway` accepts only together with `token`.
    pub fn new_standby(
        transaction_id: TransactionId,
        gateway: PublicKey,
        token: &Token,
        nonce: Nonce,
    ) -> Self {
        Self { transaction_id, gateway, boot_id: token.compute_boot_id(), nonce }
    }

    /// Returns the attempt whose votes `sender` collects itself, for standbys that share `nonce`.
    pub fn new_direct(transaction_id: TransactionId, sender: PublicKey, nonce: Nonce) -> Self {
        Self { transaction_id, gateway: sender, boot_id: BootId([0; 16]), nonce }
    }

    /// Returns the attempt's id, which is also the digest that the sender signs.
    pub fn compute_id(&self) -> AttemptId {
        compute_hash(Domain::Attempt, self)
    }

    /// Returns the notice that may precede the attempt.
    pub fn compute_notice(&self) -> Notice {
        Notice::compute(self.transaction_id, self.gateway, self.nonce)
    }

    /// Signs the attempt.
    pub fn sign(self, sender: &dyn Signer) -> SignedAttempt {
        SignedAttempt { attempt: self, signature: sender.sign_digest(&Digest(self.compute_id().0)) }
    }
}

impl SignedAttempt {
    /// Returns the signature, as that of `sender`.
    pub fn extract_signature(&self, sender: PublicKey) -> SignedDigest {
        SignedDigest {
            digest: Digest(self.attempt.compute_id().0),
            key: sender,
            signature: self.signature,
        }
    }

    /// Checks that `sender` signed this attempt for the transaction `transaction_id`.
    pub fn verify(
        self,
        transaction_id: TransactionId,
        sender: &PublicKey,
        scheme: &dyn SignatureScheme,
    ) -> Result<Verified<Self>, HeaderError> {
        let SignedDigest { digest, key, signature } = self.extract_signature(*sender);
        if self.attempt.transaction_id != transaction_id
            || !scheme.is_valid(&digest, &key, &signature)
        {
            return Err(HeaderError::InvalidSignature);
        }
        Ok(Verified(self))
    }
}
