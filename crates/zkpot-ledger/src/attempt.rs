//! A sender's authorization for one gateway to admit one transaction once.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::byte_array::define_byte_array;
use crate::{
    AttemptId, Digest, Domain, HeaderError, PublicKey, Signature, SignatureScheme, Signer,
    TransactionId, Verified, compute_hash,
};

define_byte_array! {
    /// A random value that a validator draws at each start.
    BootId[16];
    /// A random value that a sender draws for each attempt.
    Nonce[16];
}

/// One try to admit a transaction. A gateway that refused it never completes it later: while it
/// runs it remembers the refusal, and after a restart its boot id differs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    /// The transaction.
    pub transaction_id: TransactionId,
    /// The only validator that receives the votes.
    pub gateway: PublicKey,
    /// The gateway's current boot id.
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
    /// Returns the attempt's id, which is also the digest that the sender signs.
    pub fn compute_id(&self) -> AttemptId {
        compute_hash(Domain::Attempt, self)
    }

    /// Signs the attempt.
    pub fn sign(self, sender: &dyn Signer) -> SignedAttempt {
        SignedAttempt { attempt: self, signature: sender.sign_digest(&Digest(self.compute_id().0)) }
    }
}

impl SignedAttempt {
    /// Checks that `sender` signed this attempt for the transaction `transaction_id`.
    pub fn verify(
        self,
        transaction_id: TransactionId,
        sender: &PublicKey,
        scheme: &dyn SignatureScheme,
    ) -> Result<Verified<Self>, HeaderError> {
        if self.attempt.transaction_id != transaction_id
            || !scheme.is_valid(&Digest(self.attempt.compute_id().0), sender, &self.signature)
        {
            return Err(HeaderError::InvalidSignature);
        }
        Ok(Verified(self))
    }
}
