//! The test cases of every batch verifier of Ed25519 signatures.

use std::collections::BTreeSet;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;

use crate::{
    Digest, Ed25519, PublicKey, SecretKey, Signature, SignatureScheme, SignedDigest, Signer,
};

/// The valid signatures that accompany each case.
const VALID_COUNT: usize = 21;

/// Returns the signature of key number `key_index` on a digest of `byte`.
pub fn sign_test_digest(key_index: usize, byte: u8) -> SignedDigest {
    let (key, digest) =
        (SecretKey::from_seed(Scalar::from(key_index as u64).to_bytes()), Digest([byte; 32]));
    SignedDigest { digest, key: key.get_public_key(), signature: key.sign_digest(&digest) }
}

/// Asserts that `are_all_valid` gives each case the verdict that ZIP 215 and `ed25519_zebra` give it.
pub fn assert_follows_zip_215(are_all_valid: impl Fn(&[SignedDigest]) -> bool) {
    let valid: Vec<_> = (0..VALID_COUNT).map(|index| sign_test_digest(index, 1)).collect();
    let entry = sign_test_digest(0, 2);
    let rejected = (0..8 * size_of::<SignedDigest>()).map(|bit| flip_bit(entry, bit));
    let rejected = rejected.chain([add_group_order(entry)]).map(|entry| (entry, false));
    let accepted =
        list_small_order_signatures().into_iter().chain([entry]).map(|entry| (entry, true));
    for (index, (entry, expected)) in rejected.chain(accepted).enumerate() {
        assert_eq!(Ed25519.is_valid(&entry.digest, &entry.key, &entry.signature), expected);
        let mut batch = valid.clone();
        batch.insert(index % (VALID_COUNT + 1), entry);
        assert_eq!(are_all_valid(&batch), expected, "{entry:?}");
    }
    let cancelling = [Scalar::ONE, -Scalar::ONE].map(|error| add_to_response(entry, error));
    assert!(!are_all_valid(&[&valid[..], &cancelling].concat()), "two errors cancel");
}

fn flip_bit(mut entry: SignedDigest, bit: usize) -> SignedDigest {
    let mut bytes = entry.digest.0.iter_mut().chain(&mut entry.key.0).chain(&mut entry.signature.0);
    *bytes.nth(bit / 8).expect("the bit is within the entry") ^= 1 << (bit % 8);
    entry
}

fn add_to_response(mut entry: SignedDigest, term: Scalar) -> SignedDigest {
    let response = &mut entry.signature.0.as_chunks_mut().0[1];
    *response = (Scalar::from_bytes_mod_order(*response) + term).to_bytes();
    entry
}

fn add_group_order(mut entry: SignedDigest) -> SignedDigest {
    let mut carry = true;
    for (byte, addend) in entry.signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        (*byte, carry) = byte.carrying_add(addend, carry);
    }
    entry
}

/// Returns a response of zero for each pair of the 14 encodings of points of small order.
fn list_small_order_signatures() -> Vec<SignedDigest> {
    // `y = 0` and `y = 1`, plus the modulus.
    let unreduced =
        [0xed, 0xee].map(|low| std::array::from_fn(|i| if i == 0 { low } else { 0xff }));
    let mut encodings = BTreeSet::new();
    for mut encoding in EIGHT_TORSION.map(|point| point.compress().0).into_iter().chain(unreduced) {
        encodings.insert(encoding);
        encoding[31] ^= 0x80;
        encodings.insert(encoding);
    }
    assert_eq!(encodings.len(), 14);
    let build_entry = |key: &[u8; 32], nonce: &[u8; 32]| {
        let signature = Signature(std::array::from_fn(|i| nonce.get(i).copied().unwrap_or(0)));
        SignedDigest { digest: Digest([2; 32]), key: PublicKey(*key), signature }
    };
    encodings.iter().flat_map(|key| encodings.iter().map(|nonce| build_entry(key, nonce))).collect()
}
