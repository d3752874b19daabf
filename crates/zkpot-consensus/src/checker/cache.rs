//! Verifies each signature once, although every peer forwards the certificates that contain it.

#![allow(clippy::disallowed_types, reason = "the sets are never iterated")]

use std::collections::HashSet;

use parking_lot::Mutex;
use zkpot_ledger::{Digest, PublicKey, Signature, SignatureScheme, SignedDigest};

/// A valid signature is remembered until at least this many others have followed it.
pub(super) const GENERATION_SIZE: usize = 12_000;

/// Fewer signatures leave most lanes of the vector arithmetic unused.
const MIN_QUICK_BATCH_SIZE: usize = 6;

/// A signature scheme that remembers recent valid signatures.
#[derive(Debug)]
pub(super) struct CachingScheme {
    scheme: &'static dyn SignatureScheme,
    /// The current generation and the previous one.
    pub(super) generations: Mutex<[HashSet<SignedDigest>; 2]>,
}

impl CachingScheme {
    pub fn new(scheme: &'static dyn SignatureScheme) -> Self {
        Self { scheme, generations: Mutex::default() }
    }

    /// Verifies the `signatures` that are not cached as one batch, and returns whether it is valid.
    pub fn cache_if_valid(&self, mut signatures: Vec<SignedDigest>) -> bool {
        if signatures.is_empty() {
            return true;
        }
        let generations = self.generations.lock();
        signatures.retain(|entry| !generations.iter().any(|set| set.contains(entry)));
        drop(generations);
        signatures.sort_unstable();
        signatures.dedup();
        let is_valid = self.verify_uncached(&signatures);
        if is_valid && !signatures.is_empty() {
            self.insert_signatures(&signatures);
        }
        is_valid
    }

    /// Verifies `signatures` as one batch, without the cache and its lock. Those of senders and of
    /// admission certificates seldom recur, and would only displace the ones that do.
    pub fn verify_uncached(&self, signatures: &[SignedDigest]) -> bool {
        match signatures {
            [] => true,
            [entry] => self.scheme.is_valid(&entry.digest, &entry.key, &entry.signature),
            entries => self.scheme.are_all_valid(entries),
        }
    }

    /// Likewise with the arithmetic for large batches. A result of false needs [`Self::verify_uncached`].
    pub fn verify_quickly(&self, signatures: &[SignedDigest]) -> bool {
        match signatures.len() {
            ..MIN_QUICK_BATCH_SIZE => self.verify_uncached(signatures),
            _ => self.scheme.are_votes_valid(signatures),
        }
    }

    pub fn insert_signatures(&self, valid_signatures: &[SignedDigest]) {
        let mut generations = self.generations.lock();
        if generations[0].len() >= GENERATION_SIZE {
            generations.swap(0, 1);
            generations[0].clear();
        }
        generations[0].extend(valid_signatures);
    }
}

impl SignatureScheme for CachingScheme {
    fn is_valid(&self, digest: &Digest, key: &PublicKey, signature: &Signature) -> bool {
        self.cache_if_valid(vec![SignedDigest {
            digest: *digest,
            key: *key,
            signature: *signature,
        }])
    }

    fn are_all_valid(&self, signatures: &[SignedDigest]) -> bool {
        self.cache_if_valid(signatures.to_vec())
    }
}
