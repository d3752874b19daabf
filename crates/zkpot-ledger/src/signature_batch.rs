//! The batch equation of ZIP 215, with a cache of decompressed public keys.
//!
//! `ed25519_zebra::batch` checks the same equation, but decompresses every key in every batch, which
//! is a quarter of the time for one certificate.

use std::cell::RefCell;
use std::collections::BTreeMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest as _, Sha512};

use crate::SignedDigest;

/// A thread's cache is emptied at this size. The validators' keys return with the next certificate.
const MAX_CACHED_KEY_COUNT: usize = 1024;

/// The terms of `sum z (R + k A - s B)` over some signatures, with a random 128-bit `z` for each. The
/// signatures are valid if every point decompresses and 8 times the sum is the identity.
pub struct BatchEquation {
    /// Each signature's `R`, with its weight.
    pub nonce_terms: Vec<(CompressedEdwardsY, Scalar)>,
    /// Each distinct `A`, and `B`, with their weights.
    pub key_terms: Vec<(CompressedEdwardsY, Scalar)>,
}

impl BatchEquation {
    /// Returns `None` if an `s` is not canonical.
    pub fn new(signatures: &[SignedDigest]) -> Option<Self> {
        let mut nonce_terms = Vec::with_capacity(signatures.len());
        let (mut base_weight, mut key_weights) = (Scalar::ZERO, BTreeMap::<_, Scalar>::new());
        for SignedDigest { digest, key, signature } in signatures {
            let [nonce, response] = [0, 1].map(|half| signature.0.as_chunks().0[half]);
            let hasher = Sha512::new_with_prefix(nonce).chain_update(key.0).chain_update(digest.0);
            let challenge = Scalar::from_bytes_mod_order_wide(&hasher.finalize().into());
            let factor = Scalar::from(rand::random::<u128>());
            base_weight -= factor * Scalar::from_canonical_bytes(response).into_option()?;
            *key_weights.entry(key.0).or_default() += factor * challenge;
            nonce_terms.push((CompressedEdwardsY(nonce), factor));
        }
        let key_terms =
            key_weights.into_iter().map(|(key, weight)| (CompressedEdwardsY(key), weight));
        let key_terms = key_terms.chain([(ED25519_BASEPOINT_COMPRESSED, base_weight)]).collect();
        Some(Self { nonce_terms, key_terms })
    }

    /// Evaluates the equation with curve25519-dalek.
    pub(crate) fn is_satisfied(&self) -> bool {
        let weights = self.nonce_terms.iter().chain(&self.key_terms).map(|(_, weight)| weight);
        let nonces = self.nonce_terms.iter().map(|(nonce, _)| nonce.decompress());
        let points = nonces.chain(self.key_terms.iter().map(|(key, _)| decompress_key(key)));
        EdwardsPoint::optional_multiscalar_mul(weights, points)
            .is_some_and(|sum| sum.is_small_order())
    }
}

fn decompress_key(key: &CompressedEdwardsY) -> Option<EdwardsPoint> {
    thread_local! {
        static POINTS: RefCell<BTreeMap<[u8; 32], Option<EdwardsPoint>>> = RefCell::default();
    }
    POINTS.with_borrow_mut(|points| {
        if points.len() == MAX_CACHED_KEY_COUNT {
            points.clear();
        }
        *points.entry(key.0).or_insert_with(|| key.decompress())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::signatures::{assert_follows_zip_215, sign_test_digest};
    use crate::{Ed25519, SignatureScheme};

    #[test]
    fn batches_follow_zip_215() {
        assert_follows_zip_215(|signatures| Ed25519.are_all_valid(signatures));
    }

    #[test]
    fn accepts_more_keys_than_the_cache_holds() {
        let batch: Vec<_> =
            (0..MAX_CACHED_KEY_COUNT + 9).map(|key| sign_test_digest(key, 2)).collect();
        assert!(Ed25519.are_all_valid(&batch) && Ed25519.are_all_valid(&batch));
    }
}
