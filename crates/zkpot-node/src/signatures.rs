//! The validator's signature scheme.

use zkpot_ledger::{
    BatchEquation, Digest, Ed25519, PublicKey, Signature, SignatureScheme, SignedDigest,
};
use zkpot_simd::{Backend, is_edwards_sum_of_small_order};

/// [`Ed25519`], except that the vector kernels check batches of admission votes and of senders' signatures,
/// which are most of a validator's. curve25519-dalek checks all others, and those of a batch that fails.
#[derive(Debug)]
pub(crate) struct ValidatorScheme;

impl SignatureScheme for ValidatorScheme {
    fn is_valid(&self, digest: &Digest, key: &PublicKey, signature: &Signature) -> bool {
        Ed25519.is_valid(digest, key, signature)
    }

    fn are_all_valid(&self, signatures: &[SignedDigest]) -> bool {
        Ed25519.are_all_valid(signatures)
    }

    fn are_votes_valid(&self, votes: &[SignedDigest]) -> bool {
        let backend = Backend::select();
        if !backend.has_vectors() {
            return Ed25519.are_all_valid(votes);
        }
        BatchEquation::new(votes).is_some_and(|BatchEquation { nonce_terms, key_terms }| {
            // Any member chooses this input at all validators, so a panic must not stop them.
            let terms = [nonce_terms, key_terms].concat();
            std::panic::catch_unwind(|| is_edwards_sum_of_small_order(backend, &terms))
                .unwrap_or(false)
        })
    }
}

#[cfg(test)]
mod tests {
    use zkpot_ledger::testing::signatures::assert_follows_zip_215;

    use super::*;

    #[test]
    fn vote_batches_follow_zip_215() {
        assert_follows_zip_215(|votes| ValidatorScheme.are_votes_valid(votes));
    }
}
