//! The batch equation of ZIP 215, with a cache of decompressed public keys.
//!
//! `ed25519_zebra::batch` checks the same equation, but decompresses every key in every batch, which
//! is a quarter of the time for one certificate.

use std::cell::RefCell;
use std::collections::BTreeMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest as _, Sha512};

use crate::{PublicKey, SignedDigest};

/// A thread's cache is emptied at this size. The validators' keys return with the next certificate.
const MAX_CACHED_KEY_COUNT: usize = 1024;

/// Returns whether `8 sum z (R + k A - s B)` is the identity, with a random 128-bit `z` for each
/// signature. Returns `None` if a point does not decompress or an `s` is not canonical.
pub(crate) fn check_batch_equation(signatures: &[SignedDigest]) -> Option<bool> {
    let (mut weights, mut points) = (Vec::new(), Vec::new());
    let (mut base_weight, mut key_weights) = (Scalar::ZERO, BTreeMap::<_, Scalar>::new());
    for SignedDigest { digest, key, signature } in signatures {
        let [nonce, response] = [0, 1].map(|half| signature.0.as_chunks().0[half]);
        let hasher = Sha512::new_with_prefix(nonce).chain_update(key.0).chain_update(digest.0);
        let challenge = Scalar::from_bytes_mod_order_wide(&hasher.finalize().into());
        let factor = Scalar::from(rand::random::<u128>());
        base_weight -= factor * Scalar::from_canonical_bytes(response).into_option()?;
        *key_weights.entry(key).or_default() += factor * challenge;
        weights.push(factor);
        points.push(CompressedEdwardsY(nonce).decompress()?);
    }
    for (key, weight) in key_weights {
        weights.push(weight);
        points.push(decompress_key(key)?);
    }
    weights.push(base_weight);
    points.push(ED25519_BASEPOINT_POINT);
    Some(EdwardsPoint::vartime_multiscalar_mul(weights, points).mul_by_cofactor().is_identity())
}

fn decompress_key(key: &PublicKey) -> Option<EdwardsPoint> {
    thread_local! {
        static POINTS: RefCell<BTreeMap<PublicKey, Option<EdwardsPoint>>> = RefCell::default();
    }
    POINTS.with_borrow_mut(|points| {
        if points.len() == MAX_CACHED_KEY_COUNT {
            points.clear();
        }
        *points.entry(*key).or_insert_with(|| CompressedEdwardsY(key.0).decompress())
    })
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::{Digest, Ed25519, SecretKey, Signature, SignatureScheme, Signer};

    fn sign_digest(key_index: usize, digest: Digest) -> SignedDigest {
        let secret_key = SecretKey::from_seed(Scalar::from(key_index as u64).to_bytes());
        SignedDigest {
            digest,
            key: secret_key.get_public_key(),
            signature: secret_key.sign_digest(&digest),
        }
    }

    /// Asserts that `entry`, among valid signatures, gets the verdict of `ed25519_zebra`.
    fn compare_with_library(entry: SignedDigest) -> bool {
        let batch = [sign_digest(0, Digest([1; 32])), entry, sign_digest(1, entry.digest)];
        let expected = Ed25519.is_valid(&entry.digest, &entry.key, &entry.signature);
        assert_eq!(Ed25519.are_all_valid(&batch), expected, "{entry:?}");
        expected
    }

    fn get_response(entry: &mut SignedDigest) -> &mut [u8; 32] {
        entry.signature.0.last_chunk_mut().unwrap()
    }

    #[test]
    fn rejects_a_flip_of_any_bit() {
        for bit in 0..8 * 128 {
            let mut entry = sign_digest(0, Digest([2; 32]));
            let mut bytes =
                entry.digest.0.iter_mut().chain(&mut entry.key.0).chain(&mut entry.signature.0);
            *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            assert!(!compare_with_library(entry));
        }
    }

    #[test]
    fn rejects_a_response_plus_the_group_order() {
        let (mut entry, mut carry) = (sign_digest(0, Digest([2; 32])), true);
        for (byte, addend) in get_response(&mut entry).iter_mut().zip((-Scalar::ONE).to_bytes()) {
            (*byte, carry) = byte.carrying_add(addend, carry);
        }
        assert!(!compare_with_library(entry));
    }

    #[test]
    fn rejects_errors_that_cancel() {
        let batch = [Scalar::ONE, -Scalar::ONE].map(|error| {
            let mut entry = sign_digest(0, Digest([2; 32]));
            let response = get_response(&mut entry);
            *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
            entry
        });
        assert!(!Ed25519.are_all_valid(&batch));
    }

    #[test]
    fn accepts_every_encoding_of_the_points_of_small_order() {
        let mut encodings = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
        // `y = 0` and `y = 1`, plus the modulus.
        encodings.extend(
            [0xed, 0xee].map(|low| std::array::from_fn(|i| if i == 0 { low } else { 0xff })),
        );
        let flip_sign = |mut encoding: [u8; 32]| {
            encoding[31] ^= 0x80;
            encoding
        };
        let encodings: std::collections::BTreeSet<_> =
            encodings.into_iter().flat_map(|e| [e, flip_sign(e)]).collect();
        assert_eq!(encodings.len(), 14);
        for (&key, &nonce) in
            encodings.iter().flat_map(|key| encodings.iter().map(move |nonce| (key, nonce)))
        {
            let signature = Signature([nonce, [0; 32]].concat().try_into().unwrap());
            assert!(compare_with_library(SignedDigest {
                digest: Digest([2; 32]),
                key: PublicKey(key),
                signature
            }));
        }
    }

    #[test]
    fn accepts_more_keys_than_the_cache_holds() {
        let batch: Vec<_> = (0..MAX_CACHED_KEY_COUNT + 9)
            .map(|index| sign_digest(index, Digest([2; 32])))
            .collect();
        assert!(Ed25519.are_all_valid(&batch) && Ed25519.are_all_valid(&batch));
    }
}
