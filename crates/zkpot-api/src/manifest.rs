//! The hashes by which a client checks each part of a large download.

use std::io::{self, Read};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use utoipa::ToSchema;
use zkpot_ledger::Digest;

/// A file's length, and the hashes of its chunks. A chunk has a 32nd of the file, rounded up, and at
/// least 32 KiB. The last one may be shorter.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema)]
pub struct Manifest {
    /// The length of the file, in bytes.
    pub length: u32,
    /// The SHA-256 hash of each chunk.
    pub chunk_hashes: Vec<Digest>,
}

impl Manifest {
    /// The limit on the length of its Borsh encoding.
    pub const MAX_ENCODED_LENGTH: usize = 8 + Self::MAX_CHUNK_COUNT * size_of::<Digest>();
    const MAX_CHUNK_COUNT: usize = 32;
    const MIN_CHUNK_LENGTH: usize = 32 << 10;

    /// Computes the manifest of the next `length` bytes of `reader`.
    pub fn from_reader(mut reader: impl Read, length: u64) -> io::Result<Self> {
        let length = length.try_into().map_err(|_| io::ErrorKind::FileTooLarge)?;
        let (mut manifest, mut chunk) = (Self { length, chunk_hashes: Vec::new() }, Vec::new());
        for index in 0..manifest.get_chunk_count() {
            chunk.resize(manifest.get_byte_range(index..index + 1).len(), 0);
            reader.read_exact(&mut chunk)?;
            manifest.chunk_hashes.push(Digest(Sha256::digest(&chunk).into()));
        }
        Ok(manifest)
    }

    /// Returns the length of every chunk but the last.
    pub fn get_chunk_length(&self) -> usize {
        (self.length as usize).div_ceil(Self::MAX_CHUNK_COUNT).max(Self::MIN_CHUNK_LENGTH)
    }

    /// Returns the number of chunks that `length` implies.
    pub fn get_chunk_count(&self) -> usize {
        (self.length as usize).div_ceil(self.get_chunk_length())
    }

    /// Returns the offsets of the chunks with `indexes`.
    pub fn get_byte_range(&self, indexes: Range<usize>) -> Range<usize> {
        let get_offset = |index: usize| (index * self.get_chunk_length()).min(self.length as usize);
        get_offset(indexes.start)..get_offset(indexes.end)
    }

    /// Returns whether `bytes` are the chunk at `index`.
    pub fn is_valid_chunk(&self, index: usize, bytes: &[u8]) -> bool {
        self.chunk_hashes.get(index) == Some(&Digest(Sha256::digest(bytes).into()))
    }
}
