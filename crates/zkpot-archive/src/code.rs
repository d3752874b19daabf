//! The erasure code of a committee.

use std::collections::BTreeMap;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use zkpot_erasure::ErasureCode;
use zkpot_ledger::{MAX_VALIDATOR_COUNT, get_fault_limit};

/// The most bytes that one shard has of one stripe. It is part of the stored format.
pub const MAX_PIECE_LENGTH: usize = 256 << 10;
/// `reed-solomon-simd` keeps its output stable across versions for multiples of this length.
const PIECE_ALIGNMENT: usize = 64;

/// A shard's index in its code. The validator with the same index in the committee holds it.
pub type ShardIndex = u16;

/// A systematic Reed-Solomon code of n shards, of which any f + 1 restore the data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct Code {
    shard_count: ShardIndex,
}

impl Code {
    /// Returns the code of `validator_count` validators, if a committee can have that size.
    pub fn new(validator_count: usize) -> Option<Self> {
        let is_valid = (1..=MAX_VALIDATOR_COUNT).contains(&validator_count);
        is_valid.then_some(Self { shard_count: validator_count as ShardIndex })
    }

    /// Returns n.
    pub fn get_shard_count(self) -> usize {
        self.shard_count.into()
    }

    /// Returns k = f + 1. The first k shards are the data itself.
    pub fn get_data_count(self) -> usize {
        get_fault_limit(self.get_shard_count()) + 1
    }

    /// Returns the most bytes of data in one stripe.
    pub fn get_max_stripe_length(self) -> usize {
        self.get_data_count() * MAX_PIECE_LENGTH
    }

    /// Returns the length of each piece of a stripe with `data_length` bytes.
    pub fn get_piece_length(self, data_length: usize) -> usize {
        data_length.div_ceil(self.get_data_count()).max(1).next_multiple_of(PIECE_ALIGNMENT)
    }

    /// Returns the n pieces of the stripe `data`, which is padded with zeros.
    pub fn encode_stripe(self, data: &[u8]) -> Vec<Vec<u8>> {
        self.get_stripe_code(data.len()).encode_pieces(data)
    }

    /// Returns the `data_length` bytes of a stripe, or `None` if `pieces` has fewer than k entries
    /// or a malformed one. A piece with wrong bytes gives wrong data.
    pub fn decode_stripe(
        self,
        data_length: usize,
        pieces: &BTreeMap<ShardIndex, impl AsRef<[u8]>>,
    ) -> Option<Vec<u8>> {
        let pieces = pieces.iter().map(|(index, piece)| (usize::from(*index), piece.as_ref()));
        let mut data = self.get_stripe_code(data_length).decode_pieces(pieces)?;
        data.truncate(data_length);
        Some(data)
    }

    fn get_stripe_code(self, data_length: usize) -> ErasureCode {
        let piece_length = self.get_piece_length(data_length);
        ErasureCode::new(self.get_data_count(), self.get_shard_count(), piece_length)
    }
}

impl BorshDeserialize for Code {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let count = ShardIndex::deserialize_reader(reader)?;
        Self::new(count.into()).ok_or_else(|| {
            let message =
                format!("the shard count is {count}, expected 1 to {MAX_VALIDATOR_COUNT}");
            io::Error::new(io::ErrorKind::InvalidData, message)
        })
    }
}
