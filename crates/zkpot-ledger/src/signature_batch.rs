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
use rand::RngExt;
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
        let (mut rng, max_response) = (rand::rng(), (-Scalar::ONE).to_bytes());
        let mut nonce_terms = Vec::with_capacity(signatures.len());
        let (mut response_sum, mut key_sums) = (ProductSum::default(), BTreeMap::new());
        for SignedDigest { digest, key, signature } in signatures {
            let [nonce, response] = [0, 1].map(|half| signature.0.as_chunks::<32>().0[half]);
            if response.iter().rev().gt(max_response.iter().rev()) {
                return None;
            }
            let hasher = Sha512::new_with_prefix(nonce).chain_update(key.0).chain_update(digest.0);
            let factor: u128 = rng.random();
            response_sum.add_product(factor, &response);
            let key_sum: &mut ProductSum = key_sums.entry(*key).or_default();
            key_sum.add_product(factor, &hasher.finalize());
            nonce_terms.push((CompressedEdwardsY(nonce), Scalar::from(factor)));
        }
        let key_terms = key_sums.iter().map(|(key, sum)| (CompressedEdwardsY(key.0), sum.reduce()));
        let base_term = (ED25519_BASEPOINT_COMPRESSED, -response_sum.reduce());
        Some(Self { nonce_terms, key_terms: key_terms.chain([base_term]).collect() })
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

/// An integer in little-endian limbs, with room for 2^128 products of 128 and 512 bits. One reduction for
/// each key, instead of three for each signature, saves a fifth of the time for a batch of certificates.
#[derive(Default)]
struct ProductSum([u64; 12]);

impl ProductSum {
    /// `value` is a little-endian integer of 32 or 64 bytes.
    fn add_product(&mut self, factor: u128, value: &[u8]) {
        for (offset, factor_limb) in [factor as u64, (factor >> 64) as u64].into_iter().enumerate()
        {
            let value_limbs = value.as_chunks().0.iter().map(|bytes| u64::from_le_bytes(*bytes));
            let mut carry = 0;
            for (limb, value_limb) in self.0[offset..].iter_mut().zip(value_limbs.chain([0; 8])) {
                (*limb, carry) = factor_limb.carrying_mul_add(value_limb, *limb, carry);
            }
        }
    }

    fn reduce(&self) -> Scalar {
        let mut bytes = self.0.map(u64::to_le_bytes);
        let bytes = bytes.as_flattened_mut();
        let high = Scalar::from_bytes_mod_order_wide(bytes.last_chunk().expect("it has 96 bytes"));
        bytes[32..64].copy_from_slice(high.as_bytes());
        Scalar::from_bytes_mod_order_wide(bytes.first_chunk().expect("it has 96 bytes"))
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
    fn a_product_sum_equals_the_sum_of_the_reduced_products() {
        let (mut sum, mut expected) = (ProductSum::default(), Scalar::ZERO);
        for index in 0..2_000 {
            let (factor, mut value): (u128, [u8; 64]) = match index % 3 {
                0 => (u128::MAX, [u8::MAX; 64]),
                _ => rand::random(),
            };
            let length = [32, 64][index % 2];
            value[length..].fill(0);
            sum.add_product(factor, &value[..length]);
            expected += Scalar::from(factor) * Scalar::from_bytes_mod_order_wide(&value);
            assert_eq!(sum.reduce(), expected, "after {index} products");
        }
    }

    #[test]
    fn accepts_more_keys_than_the_cache_holds() {
        let batch: Vec<_> =
            (0..MAX_CACHED_KEY_COUNT + 9).map(|key| sign_test_digest(key, 2)).collect();
        assert!(Ed25519.are_all_valid(&batch) && Ed25519.are_all_valid(&batch));
    }
}
