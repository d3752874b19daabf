//! Stand-ins for signatures and proofs, which cost nanoseconds.
//!
//! Anyone could forge them. The adversary does not: it signs with its own keys only, and otherwise
//! copies signatures that it has received.

use bytes::Bytes;
use zkpot_ledger::{Digest, Domain, PublicKey, Signature, SignatureScheme, Signer, compute_hash};
use zkpot_model::Statement;

/// A signer whose signature is the digest followed by the public key.
#[derive(Clone, Copy, Debug)]
pub struct PlainSigner(pub(crate) PublicKey);

impl Signer for PlainSigner {
    fn get_public_key(&self) -> PublicKey {
        self.0
    }

    fn sign_digest(&self, digest: &Digest) -> Signature {
        let mut bytes = [0; 64];
        bytes[..32].copy_from_slice(&digest.0);
        bytes[32..].copy_from_slice(&self.0.0);
        Signature(bytes)
    }
}

/// The scheme of [`PlainSigner`].
#[derive(Debug)]
pub struct PlainScheme;

impl SignatureScheme for PlainScheme {
    fn is_valid(&self, digest: &Digest, key: &PublicKey, signature: &Signature) -> bool {
        PlainSigner(*key).sign_digest(digest) == *signature
    }
}

/// The length of every proof, valid or not.
pub(crate) const PROOF_LENGTH: usize = 32;

/// Returns the only valid proof of `statement`: a hash of every public input.
pub(crate) fn compute_proof(statement: &Statement) -> Bytes {
    let hash: [u8; PROOF_LENGTH] = compute_hash(Domain::Proof, statement);
    Bytes::copy_from_slice(&hash)
}
