//! The layout and the hashes of one period's shards.
//!
//! Each blob is cut into stripes, and each stripe is encoded into one piece per shard. A shard is
//! the concatenation of its pieces.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_ledger::{Digest, Domain, Period, compute_hash};

use crate::{BlobId, Code, ShardIndex};

/// The result of encoding a period. It is a function of the period's records and the code, so
/// correct validators compute the same one independently.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Manifest {
    period: Period,
    code: Code,
    stripes: Vec<Stripe>,
}

/// Consecutive bytes of a blob that are encoded together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stripe {
    blob_id: BlobId,
    data_length: u32,
    /// Indexed by shard.
    piece_hashes: Vec<Digest>,
}

impl Stripe {
    /// Returns the blob that this stripe is part of.
    pub fn get_blob_id(&self) -> BlobId {
        self.blob_id
    }

    /// Returns the number of the blob's bytes in this stripe.
    pub fn get_data_length(&self) -> usize {
        self.data_length as usize
    }

    /// Returns whether `bytes` are the piece of shard `index`.
    pub fn is_piece(&self, index: ShardIndex, bytes: &[u8]) -> bool {
        self.piece_hashes.get(usize::from(index)) == Some(&compute_hash(Domain::Piece, bytes))
    }
}

impl Manifest {
    /// Creates the manifest of a period without blobs.
    pub fn new(period: Period, code: Code) -> Self {
        Self { period, code, stripes: Vec::new() }
    }

    /// Decodes `bytes` if they are a well-formed manifest of `period` and `code`, with `hash`.
    pub fn decode(bytes: &[u8], period: Period, code: Code, hash: Digest) -> Option<Self> {
        let (actual_period, actual_code, stripes) = borsh::from_slice(bytes).ok()?;
        let manifest = Self { period: actual_period, code: actual_code, stripes };
        let is_well_formed = |stripe: &Stripe| {
            (1..=code.get_max_stripe_length()).contains(&stripe.get_data_length())
                && stripe.piece_hashes.len() == code.get_shard_count()
        };
        let is_expected =
            (actual_period, actual_code, manifest.compute_hash()) == (period, code, hash);
        // Short stripes would let a liar make a reader wait for each byte.
        let mut blob_ids = BTreeSet::new();
        let is_one_blob = |stripes: &[Stripe]| {
            let is_full =
                |stripe: &Stripe| stripe.get_data_length() == code.get_max_stripe_length();
            blob_ids.insert(stripes[0].blob_id) && stripes.iter().rev().skip(1).all(is_full)
        };
        let has_full_stripes =
            manifest.stripes.chunk_by(|a, b| a.blob_id == b.blob_id).all(is_one_blob);
        (is_expected && has_full_stripes && manifest.stripes.iter().all(is_well_formed))
            .then_some(manifest)
    }

    /// Returns the hash that an inventory names.
    pub fn compute_hash(&self) -> Digest {
        compute_hash(Domain::ShardManifest, self)
    }

    /// Appends the blob `bytes` stripe by stripe, and yields the pieces of each, indexed by shard.
    pub fn encode_blob(
        &mut self,
        blob_id: BlobId,
        bytes: &[u8],
    ) -> impl Iterator<Item = Vec<Vec<u8>>> {
        bytes.chunks(self.code.get_max_stripe_length()).map(move |data| {
            let pieces = self.code.encode_stripe(data);
            let hashes = pieces.iter().map(|piece| compute_hash(Domain::Piece, &piece[..]));
            let (data_length, piece_hashes) = (data.len() as u32, hashes.collect());
            self.stripes.push(Stripe { blob_id, data_length, piece_hashes });
            pieces
        })
    }

    /// Returns whether the blob has been appended.
    pub fn contains_blob(&self, blob_id: BlobId) -> bool {
        self.stripes.iter().any(|stripe| stripe.blob_id == blob_id)
    }

    /// Iterates over the stripes, each with the offset and the length of its piece in a shard.
    pub fn iterate_stripes(&self) -> impl Iterator<Item = (&Stripe, u64, usize)> {
        self.stripes.iter().scan(0, |end_offset, stripe| {
            let (offset, length) =
                (*end_offset, self.code.get_piece_length(stripe.get_data_length()));
            *end_offset += length as u64;
            Some((stripe, offset, length))
        })
    }
}
