//! Verifies each signature once, although every peer forwards the certificates that contain it.

#![allow(clippy::disallowed_types, reason = "the sets are never iterated")]

use std::collections::HashSet;

use parking_lot::Mutex;
use zkpot_ledger::{Digest, PublicKey, Signature, SignatureScheme, SignedDigest};

/// A valid signature is remembered until at least this many others have followed it.
pub(super) const GENERATION_SIZE: usize = 12_000;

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
    pub fn cache_if_valid(&self, signatures: Vec<SignedDigest>) -> bool {
        self.verify_and_cache(signatures, |entries| self.scheme.are_all_valid(entries))
    }

    /// Likewise for the `votes` of admission certificates.
    pub fn cache_votes_if_valid(&self, votes: Vec<SignedDigest>) -> bool {
        self.verify_and_cache(votes, |entries| self.scheme.are_votes_valid(entries))
    }

    fn verify_and_cache(
        &self,
        mut signatures: Vec<SignedDigest>,
        are_all_valid: impl FnOnce(&[SignedDigest]) -> bool,
    ) -> bool {
        let generations = self.generations.lock();
        signatures.retain(|entry| !generations.iter().any(|set| set.contains(entry)));
        drop(generations);
        signatures.sort_unstable();
        signatures.dedup();
        let is_valid = match &signatures[..] {
            [] => return true,
            [entry] => self.scheme.is_valid(&entry.digest, &entry.key, &entry.signature),
            entries => are_all_valid(entries),
        };
        if is_valid {
            self.insert_signatures(&signatures);
        }
        is_valid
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
