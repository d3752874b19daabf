//! The byte strings that are encoded. They are the same on every validator.
//!
//! A transaction's id does not cover its signature, so a bank can leave different valid signatures
//! on different validators. Signatures therefore stay outside the blobs.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use zkpot_files::FileFormat;
use zkpot_ledger::{BenchmarkDigest, Digest, Domain, Record, Round, compute_hash};
use zkpot_model::{Benchmark, MAX_PROOF_LENGTH};

/// Names a blob within its period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum BlobId {
    /// The proofs of a round: a Borsh list in the order of the record's submissions.
    Proofs(Round),
    /// The file of a holdout.
    Holdout(BenchmarkDigest),
}

/// What a record says about a blob, which suffices to authenticate its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Blob {
    id: BlobId,
    proof_hashes: Vec<Digest>,
}

/// Returns the blobs that an audit of `record` needs: its proofs, and its holdout if it has one.
/// A round without a submission has none. A period encodes each blob once, at its first use.
pub fn list_blobs(record: &Record) -> Vec<Blob> {
    let proofs = Blob::describe_proofs(record);
    if proofs.proof_hashes.is_empty() {
        return Vec::new();
    }
    let holdout = record.header.benchmark.filter(|entry| entry.get_cutoff_round().is_some());
    [proofs].into_iter().chain(holdout.map(|entry| Blob::describe_holdout(entry.digest))).collect()
}

impl Blob {
    /// Returns the blob of the proofs of `record`.
    pub fn describe_proofs(record: &Record) -> Self {
        let submissions = record.entries.iter().filter_map(|entry| entry.header.get_submission());
        let proof_hashes = submissions.map(|submission| submission.proof_hash).collect();
        Self { id: BlobId::Proofs(record.header.round), proof_hashes }
    }

    /// Returns the blob of the holdout `digest`.
    pub fn describe_holdout(digest: BenchmarkDigest) -> Self {
        Self { id: BlobId::Holdout(digest), proof_hashes: Vec::new() }
    }

    /// Returns the blob's name.
    pub fn get_id(&self) -> BlobId {
        self.id
    }

    /// Returns the length in bytes that the authentic blob does not exceed.
    pub fn get_max_length(&self) -> u64 {
        match self.id {
            BlobId::Proofs(_) => {
                let max_entry_length = size_of::<u32>() + MAX_PROOF_LENGTH;
                (size_of::<u32>() + self.proof_hashes.len() * max_entry_length) as u64
            }
            BlobId::Holdout(_) => Benchmark::MAX_LENGTH,
        }
    }

    /// Returns whether `bytes` are this blob. Only one byte string is.
    pub fn is_authentic(&self, bytes: &Bytes) -> bool {
        match self.id {
            BlobId::Proofs(_) => Self::split_proofs(bytes).is_some_and(|proofs| {
                let hashes = proofs.iter().map(|p| compute_hash::<Digest>(Domain::Proof, &p[..]));
                hashes.eq(self.proof_hashes.iter().copied())
            }),
            BlobId::Holdout(digest) => {
                Benchmark::decode_file(bytes).is_ok_and(|holdout| holdout.get_digest() == digest.0)
            }
        }
    }

    /// Returns the bytes of the blob of `proofs`.
    pub fn join_proofs(proofs: &[Bytes]) -> Bytes {
        borsh::to_vec(proofs).expect("a Vec accepts every write").into()
    }

    /// Reverses [`Self::join_proofs`] without copying, or returns `None` for malformed `bytes`.
    pub fn split_proofs(bytes: &Bytes) -> Option<Vec<Bytes>> {
        let mut remainder = &bytes[..];
        let count = u32::deserialize(&mut remainder).ok()?;
        let take_proof = |_| {
            let length = u32::deserialize(&mut remainder).ok()?;
            Some(bytes.slice_ref(remainder.split_off(..length as usize)?))
        };
        let proofs = (0..count).map(take_proof).collect::<Option<_>>()?;
        remainder.is_empty().then_some(proofs)
    }
}
